//! Gives the one engine to prompts, then to jobs that other boxes wait for, then to the household's
//! idle work, and last to copies of templates.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::Token;
use kvmesh_core::trace::LookupId;
use kvmesh_engine::EngineError;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::SubmitError;
use crate::answer::{Outcome, PromptJob, answer_prompt};
use crate::background::{BackgroundJob, Purpose, run_background_job};
use crate::context::{Context, count_min_snapshot_tokens};
use crate::household::{
    Preparation, find_preparation, lay_out_next_prefix, preload_prefix, run_preparation,
};
use crate::priority::Progress;
use crate::shared::Shared;

/// The least urgent job is dropped beyond this.
const MAX_BACKGROUND_JOB_COUNT: usize = 64;
/// How long a prompt waits for the previous job's deferred blocks, which are then not saved.
const DEFERRED_BLOCK_GRACE_PERIOD: Duration = Duration::from_millis(200);
/// Keeps flash that hangs from stopping background work.
const DEFERRED_BLOCK_TIMEOUT: Duration = Duration::from_secs(120);
/// Each has a sampler and a grammar, besides its share of the snapshot tokens.
const MAX_SUSPENDED_PROMPT_COUNT: usize = 6;
/// Background jobs come in series, and a preload between two of them would be wasted.
const PRELOAD_DELAY: Duration = Duration::from_millis(500);

pub struct WorkQueue {
    prompt_capacity: usize,
    state: Mutex<QueueState>,
    prompt_added: Notify,
}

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
}

enum Work {
    Prompt(Box<PromptJob>),
    Background(BackgroundJob, CancellationToken),
    Preparation(Preparation, CancellationToken),
    Idle(CancellationToken),
}

impl WorkQueue {
    pub fn new(prompt_capacity: usize) -> Self {
        Self {
            prompt_capacity,
            state: Mutex::default(),
            prompt_added: Notify::new(),
        }
    }

    pub fn count_prompts(&self) -> usize {
        self.state.lock().prompts.len()
    }

    /// Whether a new prompt would wait for nothing but the interruption of a background job.
    pub fn has_only_background_job(&self) -> bool {
        let state = self.state.lock();
        state.running_job.is_some() && state.prompts.is_empty()
    }

    pub fn push_prompt(&self, job: PromptJob) -> Result<(), SubmitError> {
        let mut state = self.state.lock();
        state.prompts.retain(|job| !job.cancellation.is_cancelled());
        if state.prompts.len() >= self.prompt_capacity.max(1) {
            return Err(SubmitError::QueueFull {
                queue_capacity: self.prompt_capacity,
            });
        }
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
        let index = state
            .background_jobs
            .partition_point(|other| other.purpose <= job.purpose);
        state.background_jobs.insert(index, job);
        state.background_jobs.truncate(MAX_BACKGROUND_JOB_COUNT);
        state.idle_period.cancel();
    }

    /// Makes an idle scheduler look for work again.
    pub fn wake_scheduler(&self) {
        self.state.lock().idle_period.cancel();
    }

    /// The tokens that one more snapshot may hold.
    pub fn count_free_snapshot_tokens(&self, shared: &Shared) -> usize {
        let state = self.state.lock();
        let sequences = state
            .prompts
            .iter()
            .filter_map(|job| job.state.suspended.as_ref());
        if sequences.clone().count() >= MAX_SUSPENDED_PROMPT_COUNT {
            return 0;
        }
        let held_tokens = sequences.map(|sequence| sequence.token_range().len()).sum();
        shared
            .model_info
            .max_snapshot_tokens
            .saturating_sub(held_tokens)
    }

    /// The waiting prompt that should interrupt the `running` one, which got the engine at
    /// `started_at` and needs a snapshot of at least `snapshot_tokens`.
    pub fn find_preemptor(
        &self,
        shared: &Shared,
        engine_tokens: &[Token],
        running: Progress,
        snapshot_tokens: usize,
        started_at: Instant,
    ) -> Option<LookupId> {
        let required_tokens = snapshot_tokens.max(count_min_snapshot_tokens(shared));
        if !shared.policy.preempts || self.count_free_snapshot_tokens(shared) < required_tokens {
            return None;
        }
        let state = self.state.lock();
        let is_eligible = |job: &PromptJob, progress: &Progress| {
            !job.cancellation.is_cancelled() && progress.may_preempt(&running, started_at.elapsed())
        };
        let index = state.select_prompt(shared, engine_tokens, is_eligible)?;
        Some(state.prompts[index].lookup_id)
    }

    /// An interrupted job resumes before others of its priority: the engine may still hold its state.
    fn return_background_job(&self, job: BackgroundJob) {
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

    fn pop_work(
        &self,
        shared: &Shared,
        engine_tokens: &[Token],
        preemptor: Option<LookupId>,
    ) -> Work {
        let mut state = self.state.lock();
        (state.running_job, state.preparation) = (None, None);
        let index = match state
            .prompts
            .iter()
            .position(|job| Some(job.lookup_id) == preemptor)
        {
            None if shared.policy.preempts && state.prompts.len() > 1 => {
                state.select_prompt(shared, engine_tokens, |_, _| true)
            }
            index => index,
        };
        if let Some(job) = state.prompts.remove(index.unwrap_or(0)) {
            return Work::Prompt(Box::new(job));
        }
        let interrupt = CancellationToken::new();
        let has_urgent_job = state
            .background_jobs
            .front()
            .is_some_and(|job| precedes_household(job.purpose));
        if !has_urgent_job && let Some(preparation) = find_preparation(shared) {
            state.preparation = Some(interrupt.clone());
            Work::Preparation(preparation, interrupt)
        } else if let Some(job) = state.background_jobs.pop_front() {
            state.running_job = Some((job.purpose, interrupt.clone()));
            Work::Background(job, interrupt)
        } else {
            state.idle_period = interrupt.clone();
            Work::Idle(interrupt)
        }
    }
}

impl QueueState {
    /// The index of the eligible prompt with the lowest rank.
    fn select_prompt(
        &self,
        shared: &Shared,
        engine_tokens: &[Token],
        is_eligible: impl Fn(&PromptJob, &Progress) -> bool,
    ) -> Option<usize> {
        let ranks = self.prompts.iter().enumerate().filter_map(|(index, job)| {
            let progress = job.predict_progress(shared, engine_tokens);
            is_eligible(job, &progress).then(|| {
                (
                    progress.compute_rank(shared.get_prefill_tokens_per_s()),
                    index,
                )
            })
        });
        ranks
            .min_by(|left, right| left.0.total_cmp(&right.0))
            .map(|(_, index)| index)
    }
}

/// Other boxes see when these jobs end, which therefore must not depend on private prefixes.
fn precedes_household(purpose: Purpose) -> bool {
    purpose < Purpose::Replica
}

pub async fn run_scheduler(shared: Arc<Shared>, mut context: Context) {
    let mut preemptor = None;
    loop {
        while shared.work.count_prompts() == 0 && lay_out_next_prefix(&shared) {
            tokio::task::yield_now().await;
        }
        let work = shared
            .work
            .pop_work(&shared, context.get_reusable_tokens(), preemptor.take());
        let has_failed = match work {
            Work::Prompt(mut job) => {
                let _deferral = shared.store.defer_verification();
                let outcome = answer_prompt(&shared, &mut context, &mut job).await;
                if let Outcome::Preempted(lookup_id) = outcome {
                    preemptor = Some(lookup_id);
                    shared.work.state.lock().prompts.push_front(*job);
                    // They are offered again when the answer ends.
                    context.discard_deferred_blocks();
                }
                matches!(outcome, Outcome::Failed)
            }
            Work::Background(job, interrupt) => {
                match run_background_job(&shared, &mut context, &job, &interrupt).await {
                    Ok(is_finished) => {
                        if !is_finished {
                            shared.work.return_background_job(job);
                        }
                        false
                    }
                    Err(error) => log_engine_error(&error),
                }
            }
            Work::Preparation(preparation, interrupt) => {
                run_preparation(&shared, &mut context, preparation, &interrupt)
                    .await
                    .is_err_and(|error| log_engine_error(&error))
            }
            Work::Idle(interrupt) => {
                run_idle_period(&shared, &mut context, &interrupt).await;
                false
            }
        };
        let has_failed = has_failed
            || (save_deferred_blocks(&shared, &mut context).await)
                .is_err_and(|error| log_engine_error(&error));
        if has_failed {
            erase_state(&mut context).await;
        }
        // An engine without delay never suspends, and would starve the node's other tasks.
        tokio::task::yield_now().await;
    }
}

/// Keeps the most likely prefix in the engine until `interrupt` is cancelled.
async fn run_idle_period(
    shared: &Arc<Shared>,
    context: &mut Context,
    interrupt: &CancellationToken,
) {
    let mut preload_at = Some(Instant::now() + PRELOAD_DELAY);
    while let Some(deadline) = preload_at.take()
        && interrupt
            .run_until_cancelled(sleep_until(deadline))
            .await
            .is_some()
    {
        match preload_prefix(shared, context, interrupt).await {
            Ok(expiry) => preload_at = expiry,
            Err(error) => {
                log_engine_error(&error);
                erase_state(context).await;
            }
        }
    }
    interrupt.cancelled().await;
}

async fn erase_state(context: &mut Context) {
    if let Err(error) = context.erase_state().await {
        log_engine_error(&error);
    }
}

/// Keeps the engine's state until flash has taken the blocks that did not fit the offer queue.
async fn save_deferred_blocks(
    shared: &Arc<Shared>,
    context: &mut Context,
) -> Result<(), EngineError> {
    let mut interrupt = std::pin::pin!(async {
        let prompt = shared.work.wait_for_prompt();
        let _ = tokio::time::timeout(DEFERRED_BLOCK_TIMEOUT, prompt).await;
        sleep(DEFERRED_BLOCK_GRACE_PERIOD).await;
    });
    while context.has_deferred_blocks() {
        tokio::select! {
            biased;
            () = &mut interrupt => context.discard_deferred_blocks(),
            () = shared.cache.wait_for_offered_blocks() => {
                context.offer_deferred_blocks(shared).await?;
            }
        }
    }
    Ok(())
}

fn log_engine_error(error: &EngineError) -> bool {
    tracing::error!("{error}");
    true
}
