//! The jobs that wait for the engine.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::fetch::Lookup;
use kvmesh_core::key::KeyHash;
use kvmesh_core::layout::{KeySpace, Layout};
use kvmesh_core::trace::LookupId;
use kvmesh_engine::{Prompt, Sampling};
use kvmesh_platform::DiskDeferral;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::cache::BlockCache;
use crate::prompt::monitor::PromptMonitor;
use crate::prompt::request::{CompletionEvent, TokenSources};
use crate::scheduling::priority::{InterruptionHistory, Progress};
use crate::scheduling::sequence::{ReusablePrefix, SuspendedSequence};
use crate::templates::Template;
use crate::transfer::reorder_buffer::ReorderBuffer;
use crate::trust::accepted_header::AcceptedHeader;

pub struct PromptJob {
    pub layout: Layout,
    pub template: Option<Arc<Template>>,
    /// The use of `template` was reported at the submission.
    pub is_use_reported: bool,
    pub lookup_id: LookupId,
    pub lookup: Lookup,
    pub prompt: Prompt,
    pub shared_prefix_bytes: usize,
    /// The leading tokens that repeat a recent conversation with its last answer.
    pub continued_tokens: usize,
    pub state: JobState,
    pub sampling: Sampling,
    pub max_tokens: usize,
    pub is_streamed: bool,
    pub submitted_at: Instant,
    /// The share of a token's compute time that importing it saves.
    pub saved_share: f64,
    pub events: mpsc::UnboundedSender<CompletionEvent>,
    pub monitor: Arc<PromptMonitor>,
    pub cancellation: CancellationToken,
    pub buffer: Arc<ReorderBuffer>,
    /// Lets the disk finish its operations while the engine finishes a background job's step.
    pub disk_deferral: Option<DiskDeferral>,
    pub _close_buffer_on_drop: DropGuard,
}

/// What a prompt has reached in its runs so far.
#[derive(Default)]
pub struct JobState {
    /// Of the background operations, while the job is suspended before the end of its reads.
    pub read_deferral: Option<DiskDeferral>,
    pub suspended: Option<SuspendedSequence>,
    pub sources: TokenSources,
    pub generated_tokens: usize,
    pub answer: Vec<u8>,
    pub run_time: Duration,
    /// The end of `answer` that is still to be generated again after a restart.
    pub unchecked_tokens: usize,
    pub unchecked_bytes: usize,
    /// See [`Progress`].
    pub was_long_prefill: bool,
    pub has_overtaken: bool,
    pub interruptions: InterruptionHistory,
}

impl PromptJob {
    /// The progress of a waiting job, if it got an engine that holds `engine_prefix`.
    pub fn predict_progress(
        &self,
        key_space: &KeySpace,
        cache: &BlockCache,
        engine_prefix: ReusablePrefix,
    ) -> Progress {
        let position = key_space.align_down(engine_prefix.count_reusable_tokens(&self.layout));
        let snapshot_range = self
            .state
            .suspended
            .as_ref()
            .map(SuspendedSequence::find_decoded_range);
        self.measure_progress(cache, position, snapshot_range, Instant::now())
    }

    pub fn measure_progress(
        &self,
        cache: &BlockCache,
        position: usize,
        snapshot_range: Option<Range<usize>>,
        started_at: Instant,
    ) -> Progress {
        let Range { start, end } = snapshot_range.unwrap_or_default();
        let start = start.min(self.layout.tokens().len());
        let count_missing_tokens = |position: usize| {
            cache.count_missing_tokens(&self.layout, position..start)
                + cache.count_missing_tokens(
                    &self.layout,
                    position.max(end)..self.layout.tokens().len(),
                )
        };
        let missing_tokens = count_missing_tokens(position.max(self.continued_tokens));
        // While slices still arrive, the link does the work, and the engine is left to others.
        let buffered_tokens = self.buffer.count_buffered_tokens();
        let private_tokens =
            self.layout.tokens().len() - self.layout.boundaries().count_shared_tokens();
        let is_fetched =
            buffered_tokens + private_tokens >= missing_tokens || !self.buffer.is_receiving();
        let saved_tokens = (usize::from(is_fetched) * buffered_tokens) as f64 * self.saved_share;
        Progress {
            withholding: self.monitor.get_withholding(),
            missing_tokens: missing_tokens.saturating_sub(saved_tokens as usize),
            unprepared_tokens: match position < self.continued_tokens {
                true => count_missing_tokens(position).saturating_sub(missing_tokens),
                false => 0,
            },
            is_streamed: self.is_streamed,
            is_suspended: self.state.suspended.is_some(),
            was_long_prefill: self.state.was_long_prefill,
            has_overtaken: self.state.has_overtaken,
            generated_tokens: self.state.generated_tokens,
            wait: (started_at - self.submitted_at).saturating_sub(self.state.run_time),
            age: started_at - self.submitted_at,
            discarded_time: self.state.interruptions.get_discarded_time(position),
        }
    }

    pub fn send_event(&self, event: CompletionEvent) {
        // A client that left has cancelled the job.
        let _ = self.events.send(event);
    }
}

/// In order of urgency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Published,
    /// For another box. The copy reaches flash like any other, if it is worth that.
    Verification,
    /// Of a template that this box used or is trusted for.
    Attestation,
    /// Serves only this box, whereas the whole mesh waits for a signature.
    /// Stays in memory until demand appears here, so that 600 copies cause no deltas.
    Trending,
    Replica,
}

pub struct BackgroundJob {
    pub purpose: Purpose,
    pub layout: Layout,
    /// `None` for a staged text, which no box serves yet.
    pub template: Option<Arc<Template>>,
    /// Audited even if their blocks were not cached.
    pub fetched_headers: Vec<Arc<AcceptedHeader>>,
    /// Computed and signed like the others, but not worth a write.
    pub omitted_blocks: Vec<KeyHash>,
    /// Fires when the job has ended or was dropped.
    pub finished: Option<DropGuard>,
    /// The engine time of its runs so far.
    pub compute_time_s: Arc<Mutex<f64>>,
}

impl BackgroundJob {
    pub fn new(purpose: Purpose, template: Arc<Template>) -> Self {
        Self {
            purpose,
            layout: template.layout.clone(),
            template: Some(template),
            fetched_headers: Vec::new(),
            omitted_blocks: Vec::new(),
            finished: None,
            compute_time_s: Arc::default(),
        }
    }

    pub fn is_duplicate(&self, other: &Self) -> bool {
        other.finished.is_none()
            && other.fetched_headers.is_empty()
            && self.purpose == other.purpose
            && self.layout.tokens() == other.layout.tokens()
    }
}
