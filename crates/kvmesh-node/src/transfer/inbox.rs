//! Holds fetched slices until the engine reaches them: it can import only in ascending order.

use std::collections::BTreeMap;
use std::ops::Range;

use kvmesh_core::block::{SLICE_TOKENS, VerifiedHeader, VerifiedSlice};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

#[derive(Default)]
pub struct Inbox(Mutex<State>);

#[derive(Default)]
struct State {
    is_open: bool,
    was_abandoned: bool,
    /// By first token. The header is present if the slice needs an audit.
    slices: BTreeMap<usize, (VerifiedSlice, Option<VerifiedHeader>)>,
    headers: Vec<VerifiedHeader>,
    /// The tokens that the engine is computing. It has all earlier ones.
    step: Range<usize>,
    step_interrupt: CancellationToken,
}

impl Inbox {
    pub fn open(position: usize) -> Self {
        Self(Mutex::new(State {
            is_open: true,
            step: position..position,
            ..State::default()
        }))
    }

    pub fn close(&self) {
        self.0.lock().is_open = false;
    }

    pub fn is_open(&self) -> bool {
        self.0.lock().is_open
    }

    pub fn set_abandoned_flag(&self) {
        self.0.lock().was_abandoned = true;
    }

    pub fn take_abandoned_flag(&self) -> bool {
        std::mem::take(&mut self.0.lock().was_abandoned)
    }

    /// `interrupt` is cancelled if the state of all of `step` arrives first.
    pub fn start_step(&self, step: Range<usize>, interrupt: &CancellationToken) {
        let mut state = self.0.lock();
        (state.step, state.step_interrupt) = (step, interrupt.clone());
    }

    /// The first token that the engine neither has nor is computing.
    pub fn get_front(&self) -> usize {
        self.0.lock().step.end
    }

    /// Whether the slice with `token_range` would still save the engine any work.
    pub fn is_needed(&self, token_range: &Range<usize>) -> bool {
        let state = self.0.lock();
        token_range.end > state.step.end
            && state
                .slices
                .get(&token_range.start)
                .is_none_or(|(slice, _)| slice.token_range().end < token_range.end)
    }

    pub fn insert_slice(&self, slice: VerifiedSlice, header: &VerifiedHeader, needs_audit: bool) {
        let range = slice.token_range();
        if !self.is_needed(&range) {
            return;
        }
        let mut state = self.0.lock();
        if state.headers.last().is_none_or(|last| **last != **header) {
            state.headers.push(header.clone());
        }
        if range.start <= state.step.start {
            state.step_interrupt.cancel();
        }
        state
            .slices
            .insert(range.start, (slice, needs_audit.then(|| header.clone())));
    }

    /// Removes the contiguous slices from the one that contains `position` to a multiple of
    /// `alignment_tokens`. Also returns the headers of those that need an audit.
    pub fn take_run(
        &self,
        position: usize,
        alignment_tokens: usize,
    ) -> (Vec<VerifiedSlice>, Vec<VerifiedHeader>) {
        let mut state = self.0.lock();
        let mut run = Vec::new();
        let mut start = position - position % SLICE_TOKENS;
        while let Some(entry) = state
            .slices
            .remove(&start)
            .filter(|(slice, _)| slice.token_range().end > position)
        {
            start = entry.0.token_range().end;
            run.push(entry);
        }
        while run
            .pop_if(|(slice, _)| !slice.token_range().end.is_multiple_of(alignment_tokens))
            .is_some()
        {}
        if let Some((slice, _)) = run.last() {
            state.step = slice.token_range().end..slice.token_range().end;
        }
        let (slices, headers): (_, Vec<_>) = run.into_iter().unzip();
        (slices, headers.into_iter().flatten().collect())
    }

    /// The start of the first slice after `position`, or `usize::MAX`.
    pub fn find_next_start(&self, position: usize) -> usize {
        self.0
            .lock()
            .slices
            .range(position + 1..)
            .next()
            .map_or(usize::MAX, |(start, _)| *start)
    }

    pub fn take_headers(&self) -> Vec<VerifiedHeader> {
        std::mem::take(&mut self.0.lock().headers)
    }
}
