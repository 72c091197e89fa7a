//! Holds fetched slices until the engine reaches them: it can import only in ascending order.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use kvmesh_core::attestation::Provenance;
use kvmesh_core::block::{SLICE_TOKENS, VerifiedSlice};
use kvmesh_core::key::BLOCK_TOKENS;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::transfer::messages::STALL_TIMEOUT;
use crate::trust::accepted_header::AcceptedHeader;

/// The size of the slices in all buffers of a node.
pub type BufferedBytes = Arc<AtomicUsize>;

pub struct ReorderBuffer {
    buffered_bytes: BufferedBytes,
    max_buffered_bytes: usize,
    state: Mutex<State>,
    started: CancellationToken,
    is_suspended: AtomicBool,
    closed: CancellationToken,
}

/// The latest slice.
#[derive(Clone, Copy)]
struct Arrival {
    start: usize,
    time: Instant,
    /// Since the slice before it.
    interval: Duration,
}

#[derive(Default)]
struct State {
    last_arrival: Option<Arrival>,
    was_abandoned: bool,
    /// By first token.
    slices: BTreeMap<usize, (VerifiedSlice, Arc<AcceptedHeader>)>,
    /// This buffer's part of `buffered_bytes`.
    held_bytes: usize,
    headers: Vec<Arc<AcceptedHeader>>,
    /// The tokens that the engine is computing. It has all earlier ones.
    step: Range<usize>,
    step_interrupt: CancellationToken,
}

impl State {
    fn contains_slice(&self, token_range: &Range<usize>) -> bool {
        (self.slices.get(&token_range.start))
            .is_some_and(|(slice, _)| slice.token_range().end >= token_range.end)
    }

    fn contains_step(&self) -> bool {
        let Range { start, end } = self.step;
        (start - start % SLICE_TOKENS..end)
            .step_by(SLICE_TOKENS)
            .all(|start| self.contains_slice(&(start..end.min(start + SLICE_TOKENS))))
    }
}

impl ReorderBuffer {
    /// No slice arrives once `closed` is cancelled.
    pub fn new(
        closed: CancellationToken,
        buffered_bytes: BufferedBytes,
        max_buffered_bytes: usize,
    ) -> Self {
        Self {
            buffered_bytes,
            max_buffered_bytes,
            state: Mutex::default(),
            started: CancellationToken::new(),
            is_suspended: AtomicBool::new(false),
            closed,
        }
    }

    pub fn new_closed() -> Self {
        let buffer = Self::new(CancellationToken::new(), BufferedBytes::default(), 0);
        buffer.close();
        buffer
    }

    /// Assumes, until [`ReorderBuffer::start`], that the engine will have the tokens before `position`.
    pub fn predict_position(&self, position: usize) {
        let mut state = self.state.lock();
        if !self.is_started() {
            state.step = position..position;
        }
    }

    /// Declares that the engine works on this prompt, and has the tokens before `position`.
    pub fn start(&self, position: usize) {
        let mut state = self.state.lock();
        state.step = position..position;
        self.started.cancel();
    }

    /// A suspended prompt fetches like a queued one.
    pub fn set_suspended(&self, is_suspended: bool) {
        self.is_suspended.store(is_suspended, Ordering::Relaxed);
    }

    pub fn is_started(&self) -> bool {
        self.started.is_cancelled() && !self.is_suspended.load(Ordering::Relaxed)
    }

    pub async fn wait_until_started(&self) {
        self.started.cancelled().await;
    }

    /// Waiting prompts leave half of the memory to the running one.
    pub fn count_free_bytes(&self) -> usize {
        let limit_bytes = self.max_buffered_bytes / if self.is_started() { 1 } else { 2 };
        limit_bytes.saturating_sub(self.buffered_bytes.load(Ordering::Relaxed))
    }

    pub fn is_full(&self) -> bool {
        self.count_free_bytes() == 0
    }

    /// A suspended prompt may hold all the memory. Discards the first slices of `other`, which
    /// arrived last, until `token_count` tokens or half of the memory are left to this buffer.
    pub fn reclaim_memory(&self, other: &Self, token_count: usize) {
        let held_bytes = self.state.lock().held_bytes;
        let mut state = other.state.lock();
        while token_count > 0
            && let Some((_, (slice, _))) = state.slices.first_key_value()
        {
            let required_bytes = (token_count * slice.bytes().len() / slice.token_range().len())
                .min(self.max_buffered_bytes / 2);
            let buffered_bytes = self.buffered_bytes.load(Ordering::Relaxed);
            if buffered_bytes + required_bytes <= self.max_buffered_bytes + held_bytes {
                break;
            }
            state.slices.pop_first();
            other.update_buffered_bytes(&mut state);
        }
    }

    pub fn close(&self) {
        self.closed.cancel();
    }

    pub fn is_open(&self) -> bool {
        !self.closed.is_cancelled()
    }

    pub async fn wait_until_closed(&self) {
        self.closed.cancelled().await;
    }

    pub fn set_abandoned_flag(&self) {
        self.state.lock().was_abandoned = true;
    }

    pub fn take_abandoned_flag(&self) -> bool {
        std::mem::take(&mut self.state.lock().was_abandoned)
    }

    /// `interrupt` is cancelled if the state of all of `step` arrives first.
    pub fn start_step(&self, step: Range<usize>, interrupt: &CancellationToken) {
        let mut state = self.state.lock();
        (state.step, state.step_interrupt) = (step, interrupt.clone());
    }

    /// The engine has all tokens before this position.
    pub fn get_position(&self) -> usize {
        self.state.lock().step.start
    }

    /// Whether the slice with `token_range` has tokens that are neither here nor being computed.
    pub fn is_needed(&self, token_range: &Range<usize>) -> bool {
        let state = self.state.lock();
        token_range.end > state.step.end && !state.contains_slice(token_range)
    }

    pub fn is_receiving(&self) -> bool {
        (self.state.lock().last_arrival).is_some_and(|last| last.time.elapsed() < STALL_TIMEOUT)
    }

    pub fn count_buffered_tokens(&self) -> usize {
        let state = self.state.lock();
        (state.slices.range(state.step.end..))
            .map(|(_, (slice, _))| slice.token_range().len())
            .sum()
    }

    pub fn insert_slice(&self, slice: VerifiedSlice, header: &Arc<AcceptedHeader>) {
        let range = slice.token_range();
        let mut state = self.state.lock();
        if range.end <= state.step.start || state.contains_slice(&range) {
            return;
        }
        if state
            .headers
            .last()
            .is_none_or(|last| !Arc::ptr_eq(last, header))
        {
            state.headers.push(header.clone());
        }
        state.last_arrival = Some(Arrival {
            start: range.start,
            time: Instant::now(),
            interval: (state.last_arrival).map_or(Duration::ZERO, |last| last.time.elapsed()),
        });
        state.slices.insert(range.start, (slice, header.clone()));
        self.update_buffered_bytes(&mut state);
        if state.contains_step() {
            state.step_interrupt.cancel();
        }
    }

    /// Removes the contiguous slices from the one that contains `position` to a multiple of
    /// `alignment_tokens` in the same block. Also returns what they rest on.
    pub fn take_run(
        &self,
        position: usize,
        alignment_tokens: usize,
    ) -> (Vec<VerifiedSlice>, Provenance) {
        let mut state = self.state.lock();
        let mut run = Vec::new();
        let mut start = position - position % SLICE_TOKENS;
        while let Some(entry) = state
            .slices
            .remove(&start)
            .filter(|(slice, _)| slice.token_range().end > position)
        {
            start = entry.0.token_range().end;
            run.push(entry);
            // An import cannot be interrupted.
            if start.is_multiple_of(BLOCK_TOKENS) {
                break;
            }
        }
        while run
            .pop_if(|(slice, _)| !slice.token_range().end.is_multiple_of(alignment_tokens))
            .is_some()
        {}
        if let Some((slice, _)) = run.last() {
            state.step = slice.token_range().end..slice.token_range().end;
        }
        self.update_buffered_bytes(&mut state);
        let mut provenance = Provenance::default();
        run.iter()
            .for_each(|(_, header)| provenance.merge(&header.provenance));
        (
            run.into_iter().map(|(slice, _)| slice).collect(),
            provenance,
        )
    }

    /// Where a step from `position` should end at the latest: at the next slice, or where it will
    /// meet a running transfer. The prompt would otherwise wait for a step that it no longer needs.
    pub fn find_step_limit(&self, position: usize, prefill_tokens_per_s: f64) -> usize {
        let state = self.state.lock();
        let Some((&start, _)) = state.slices.range(position + 1..).next() else {
            return usize::MAX;
        };
        let arrival = (state.last_arrival)
            .filter(|last| last.start == start && last.time.elapsed() < 2 * last.interval);
        arrival.map_or(start, |Arrival { interval, .. }| {
            let tokens_per_slice = prefill_tokens_per_s * interval.as_secs_f64();
            let computed_share = tokens_per_slice / (tokens_per_slice + SLICE_TOKENS as f64);
            let token_count = ((start - position) as f64 * computed_share) as usize;
            position + token_count.max(1)
        })
    }

    /// Ends the fetch and frees the unused slices. Returns the headers of all that arrived.
    pub fn finish(&self) -> Vec<Arc<AcceptedHeader>> {
        self.close();
        let mut state = self.state.lock();
        state.slices.clear();
        self.update_buffered_bytes(&mut state);
        std::mem::take(&mut *state).headers
    }

    fn update_buffered_bytes(&self, state: &mut State) {
        self.buffered_bytes
            .fetch_sub(state.held_bytes, Ordering::Relaxed);
        state.held_bytes = state
            .slices
            .values()
            .map(|(slice, _)| slice.bytes().len())
            .sum();
        self.buffered_bytes
            .fetch_add(state.held_bytes, Ordering::Relaxed);
    }
}

impl Drop for ReorderBuffer {
    fn drop(&mut self) {
        self.finish();
    }
}
