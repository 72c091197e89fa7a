//! The prompts and background jobs that wait for the engine, and which of them runs next.

use std::collections::VecDeque;
use std::sync::Arc;

use derive_new::new;
use kvmesh_core::trace::LookupId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::cache::BlockCache;
use crate::environment::Environment;
use crate::prompt::request::SubmitError;
use crate::scheduling::jobs::{BackgroundJob, PromptJob, Purpose};
use crate::scheduling::priority::{MAX_PREEMPTING_TOKENS, Progress, select_next};
use crate::scheduling::sequence::{ReusablePrefix, count_min_snapshot_tokens};
use crate::templates::Template;
use crate::transfer::reorder_buffer::ReorderBuffer;

/// The least urgent job is dropped beyond this.
const MAX_BACKGROUND_JOB_COUNT: usize = 64;
/// Each has a sampler and a grammar, besides its share of the snapshot tokens.
const MAX_SUSPENDED_PROMPT_COUNT: usize = 6;
/// A long prompt waits for a next turn's preparation of at most this many times its own tokens.
const MAX_DEFERRAL_RATIO: usize = 4;

#[derive(Default)]
struct QueueState {
    prompts: VecDeque<PromptJob>,
    /// Most urgent first.
    background_jobs: VecDeque<BackgroundJob>,
    running_job: Option<(Purpose, CancellationToken)>,
    /// Interrupts the household's running preparation.
    preparation: Option<CancellationToken>,
    /// Ends the idle period, with its preload.
    idle_period: CancellationToken,
    /// Cancelled the next time that the engine is free and no prompt waits.
    drained: CancellationToken,
}

impl QueueState {
    /// A prompt that does not run next must not keep other disk operations waiting.
    fn release_disk(&mut self) {
        for job in &mut self.prompts {
            job.disk_deferral = None;
        }
    }
}

/// `Preparation` is a step of the household's idle work.
pub enum Work<Preparation> {
    Prompt(Box<PromptJob>),
    Background(Box<BackgroundJob>, CancellationToken),
    Preparation(Preparation, CancellationToken),
    Idle(CancellationToken),
}

#[derive(new)]
pub struct WorkQueue {
    env: Arc<Environment>,
    cache: Arc<BlockCache>,
    prompt_capacity: usize,
    #[new(default)]
    state: Mutex<QueueState>,
    #[new(default)]
    prompt_added: Notify,
}

impl WorkQueue {
    /// Returns the job's engine time in seconds, when this box has computed and signed `template`, or
    /// has skipped the job.
    pub async fn run_job(&self, purpose: Purpose, template: Arc<Template>) -> f64 {
        (self.run_background_job(BackgroundJob::new(purpose, template))).await
    }

    /// Like [`WorkQueue::run_job`], for a job with options.
    pub async fn run_background_job(&self, job: BackgroundJob) -> f64 {
        let (finished, compute_time_s) = (CancellationToken::new(), Arc::new(Mutex::new(0.0)));
        self.push_background_job(BackgroundJob {
            finished: Some(finished.clone().drop_guard()),
            compute_time_s: compute_time_s.clone(),
            ..job
        });
        finished.cancelled().await;
        *compute_time_s.lock()
    }

    /// Returns once the running work has ended, and no prompt is left.
    pub async fn wait_until_drained(&self) {
        let drained = self.state.lock().drained.clone();
        self.wake_scheduler();
        drained.cancelled().await;
    }

    pub fn count_prompts(&self) -> usize {
        self.state.lock().prompts.len()
    }

    pub fn has_suspended_prefill(&self) -> bool {
        self.state.lock().prompts.iter().any(is_suspended_prefill)
    }

    /// Call this before a finished prompt's save, which would else precede the next prompt's reads.
    /// With `has_deferred_blocks`, only a suspended prefill does not wait for that save anyway.
    pub fn defer_disk_for_waiting_prompts(&self, has_deferred_blocks: bool) {
        let mut state = self.state.lock();
        let jobs = state.prompts.iter_mut();
        for job in jobs.filter(|job| !has_deferred_blocks || is_suspended_prefill(job)) {
            job.disk_deferral = Some(self.env.platform.disk.defer_queued_operations());
        }
    }

    /// Call this at a preemption. Queued operations would else start before the preemptor's reads.
    pub fn defer_disk_for_preemptor(&self, lookup_id: LookupId) {
        let mut state = self.state.lock();
        if let Some(job) = (state.prompts.iter_mut()).find(|job| job.lookup_id == lookup_id) {
            job.disk_deferral = Some(self.env.platform.disk.defer_queued_operations());
        }
    }

    /// Discards fetched state of waiting prompts, as far as `buffer` needs room for `token_count` tokens.
    pub fn reclaim_fetch_memory(&self, buffer: &ReorderBuffer, token_count: usize) {
        for job in self.state.lock().prompts.iter().rev() {
            buffer.reclaim_memory(&job.buffer, token_count);
        }
    }

    /// Whether a new prompt would wait for nothing but the interruption of a background job.
    pub fn has_only_background_job(&self) -> bool {
        let state = self.state.lock();
        state.running_job.is_some() && state.prompts.is_empty()
    }

    /// Whether `job` has more to compute than a prompt that may interrupt another.
    pub fn is_long_prefill(&self, job: &PromptJob) -> bool {
        (job.measure_progress(&self.cache, 0, None, Instant::now())).is_long_prefill()
    }

    /// A short prompt overtakes the long ones, so only other short ones can leave it no room.
    pub fn push_prompt(&self, mut job: PromptJob) -> Result<(), SubmitError> {
        let mut state = self.state.lock();
        state.prompts.retain(|job| !job.cancellation.is_cancelled());
        let is_long = self.is_long_prefill(&job);
        let competitors =
            (state.prompts.iter()).filter(|job| is_long || !self.is_long_prefill(job));
        if competitors.count() >= self.prompt_capacity.max(1) {
            return Err(SubmitError::QueueFull {
                queue_capacity: self.prompt_capacity,
            });
        }
        job.state.was_long_prefill = is_long;
        state.prompts.push_back(job);
        state
            .running_job
            .iter()
            .for_each(|(_, interrupt)| interrupt.cancel());
        state.preparation.iter().for_each(CancellationToken::cancel);
        state.idle_period.cancel();
        self.prompt_added.notify_one();
        Ok(())
    }

    pub fn push_background_job(&self, job: BackgroundJob) {
        let mut state = self.state.lock();
        if state
            .background_jobs
            .iter()
            .any(|other| other.is_duplicate(&job))
        {
            return;
        }
        let preempted_job = state
            .running_job
            .iter()
            .filter(|(priority, _)| job.purpose < *priority);
        preempted_job.for_each(|(_, interrupt)| interrupt.cancel());
        if precedes_household(job.purpose) {
            state.preparation.iter().for_each(CancellationToken::cancel);
        }
        // A text that was used last is the likeliest to be used again soon.
        let precedes_equals = job.purpose == Purpose::Verification;
        let index = state.background_jobs.partition_point(|other| {
            other.purpose < job.purpose || (other.purpose == job.purpose && !precedes_equals)
        });
        state.background_jobs.insert(index, job);
        state.background_jobs.truncate(MAX_BACKGROUND_JOB_COUNT);
        state.idle_period.cancel();
    }

    /// Makes an idle scheduler look for work again.
    pub fn wake_scheduler(&self) {
        self.state.lock().idle_period.cancel();
    }

    /// The tokens that one more snapshot may hold.
    pub fn count_free_snapshot_tokens(&self) -> usize {
        let state = self.state.lock();
        let sequences = state
            .prompts
            .iter()
            .filter_map(|job| job.state.suspended.as_ref());
        if sequences.clone().count() >= MAX_SUSPENDED_PROMPT_COUNT {
            return 0;
        }
        let held_tokens = sequences.map(|sequence| sequence.token_range().len()).sum();
        self.env
            .model_info
            .max_snapshot_tokens
            .saturating_sub(held_tokens)
    }

    /// The waiting prompt that should interrupt the `running` one, which got the engine at
    /// `started_at`.
    pub fn find_preemptor(
        &self,
        engine_prefix: ReusablePrefix,
        running: Progress,
        started_at: Instant,
    ) -> Option<LookupId> {
        let state = self.state.lock();
        let suspended_jobs = (state.prompts.iter()).filter(|job| job.state.suspended.is_some());
        if !self.env.policy.preempts
            || self.env.model_info.max_snapshot_tokens
                < count_min_snapshot_tokens(&self.env.key_space)
            || suspended_jobs.count() >= MAX_SUSPENDED_PROMPT_COUNT
        {
            return None;
        }
        let prefill_rate = self.env.get_prefill_tokens_per_s();
        let is_eligible = |job: &PromptJob, progress: &Progress| {
            !job.cancellation.is_cancelled()
                && progress.may_preempt(&running, started_at.elapsed(), prefill_rate)
        };
        let index = self.select_prompt(&state, engine_prefix, is_eligible)?;
        Some(state.prompts[index].lookup_id)
    }

    /// An interrupted job resumes before others of its priority: the engine may still hold its state.
    pub fn return_background_job(&self, job: BackgroundJob) {
        let mut state = self.state.lock();
        let index = state
            .background_jobs
            .partition_point(|other| other.purpose < job.purpose);
        state.background_jobs.insert(index, job);
    }

    pub async fn wait_for_prompt(&self) {
        while self.count_prompts() == 0 {
            self.prompt_added.notified().await;
        }
    }

    pub fn return_prompt(&self, job: PromptJob) {
        self.state.lock().prompts.push_front(job);
    }

    pub fn pop_work<Preparation>(
        &self,
        engine_prefix: ReusablePrefix,
        preemptor: Option<LookupId>,
        find_urgent_preparation: impl FnOnce(usize) -> Option<Preparation>,
        find_preparation: impl FnOnce() -> Option<Preparation>,
    ) -> Work<Preparation> {
        let mut state = self.state.lock();
        (state.running_job, state.preparation) = (None, None);
        let interrupt = CancellationToken::new();
        if preemptor.is_none()
            && let Some(token_count) = self.count_deferrable_tokens(&state, engine_prefix)
            && let Some(preparation) = find_urgent_preparation(token_count)
        {
            state.release_disk();
            state.preparation = Some(interrupt.clone());
            return Work::Preparation(preparation, interrupt);
        }
        let index = match state
            .prompts
            .iter()
            .position(|job| Some(job.lookup_id) == preemptor)
        {
            None if self.env.policy.preempts && state.prompts.len() > 1 => {
                self.select_prompt(&state, engine_prefix, |_, _| true)
            }
            index => index,
        };
        if let Some(mut job) = state.prompts.remove(index.unwrap_or(0)) {
            job.state.has_overtaken = (state.prompts.iter())
                .any(|other| other.state.suspended.is_none() && !other.state.was_long_prefill);
            state.release_disk();
            return Work::Prompt(Box::new(job));
        }
        std::mem::take(&mut state.drained).cancel();
        let is_padding = self.env.padding.is_active();
        let has_urgent_job = !is_padding
            && state
                .background_jobs
                .front()
                .is_some_and(|job| precedes_household(job.purpose));
        if !has_urgent_job && let Some(preparation) = find_preparation() {
            state.preparation = Some(interrupt.clone());
            Work::Preparation(preparation, interrupt)
        } else if !is_padding && let Some(job) = state.background_jobs.pop_front() {
            state.running_job = Some((job.purpose, interrupt.clone()));
            Work::Background(Box::new(job), interrupt)
        } else {
            state.idle_period = interrupt.clone();
            Work::Idle(interrupt)
        }
    }
}

fn is_suspended_prefill(job: &PromptJob) -> bool {
    job.state.suspended.is_some() && job.state.generated_tokens == 0
}

/// Other boxes see when these jobs end, which therefore must not depend on private prefixes.
fn precedes_household(purpose: Purpose) -> bool {
    purpose < Purpose::Replica
}

impl WorkQueue {
    /// How many tokens of a next turn may precede the waiting prompts: none, unless all of them are
    /// unstreamed and have much private text to compute, like a client's own requests after an answer.
    fn count_deferrable_tokens(
        &self,
        state: &QueueState,
        engine_prefix: ReusablePrefix,
    ) -> Option<usize> {
        let count_private_tokens = |job: &PromptJob| {
            let progress = job.predict_progress(&self.env.key_space, &self.cache, engine_prefix);
            if progress.is_unread() {
                return usize::MAX;
            }
            if job.is_streamed {
                return 0;
            }
            let shared_count = job.layout.boundaries().count_shared_tokens();
            (progress.missing_tokens).min(job.layout.tokens().len() - shared_count)
        };
        let token_count = state.prompts.iter().map(count_private_tokens).min()?;
        (self.env.policy.preempts && token_count > MAX_PREEMPTING_TOKENS)
            .then_some(token_count.saturating_mul(MAX_DEFERRAL_RATIO))
    }

    /// The index of the eligible prompt that runs next.
    fn select_prompt(
        &self,
        state: &QueueState,
        engine_prefix: ReusablePrefix,
        is_eligible: impl Fn(&PromptJob, &Progress) -> bool,
    ) -> Option<usize> {
        let candidates = state.prompts.iter().enumerate().filter_map(|(index, job)| {
            let progress = job.predict_progress(&self.env.key_space, &self.cache, engine_prefix);
            is_eligible(job, &progress).then_some((index, progress))
        });
        select_next(candidates.collect(), self.env.get_prefill_tokens_per_s())
    }
}
