//! Gives the one engine to prompts in order of arrival, and to background jobs when none waits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_engine::EngineError;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::SubmitError;
use crate::answer::{PromptJob, answer_prompt};
use crate::background::{BackgroundJob, Purpose, run_background_job};
use crate::context::Context;
use crate::shared::Shared;

/// The least urgent job is dropped beyond this.
const MAX_BACKGROUND_JOB_COUNT: usize = 64;
/// How long a prompt waits for the previous job's deferred blocks, which are then not saved.
const DEFERRED_BLOCK_GRACE_PERIOD: Duration = Duration::from_millis(200);
/// Keeps flash that hangs from stopping background work.
const DEFERRED_BLOCK_TIMEOUT: Duration = Duration::from_secs(120);

pub struct WorkQueue {
    prompt_capacity: usize,
    state: Mutex<QueueState>,
    work_added: Notify,
}

#[derive(Default)]
struct QueueState {
    prompts: VecDeque<PromptJob>,
    /// Most urgent first.
    background_jobs: VecDeque<BackgroundJob>,
    running_job: Option<(Purpose, CancellationToken)>,
}

enum Work {
    Prompt(Box<PromptJob>),
    Background(BackgroundJob, CancellationToken),
}

impl WorkQueue {
    pub fn new(prompt_capacity: usize) -> Self {
        Self {
            prompt_capacity,
            state: Mutex::default(),
            work_added: Notify::new(),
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
        self.work_added.notify_one();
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
        let index = state
            .background_jobs
            .partition_point(|other| other.purpose <= job.purpose);
        state.background_jobs.insert(index, job);
        state.background_jobs.truncate(MAX_BACKGROUND_JOB_COUNT);
        self.work_added.notify_one();
    }

    /// An interrupted job resumes before others of its priority: the engine may still hold its state.
    fn return_background_job(&self, job: BackgroundJob) {
        let mut state = self.state.lock();
        let index = state
            .background_jobs
            .partition_point(|other| other.purpose < job.purpose);
        state.background_jobs.insert(index, job);
    }

    async fn wait_for_prompt(&self) {
        while self.count_prompts() == 0 {
            self.work_added.notified().await;
        }
    }

    fn pop_work(&self) -> Option<Work> {
        let mut state = self.state.lock();
        state.running_job = None;
        if let Some(job) = state.prompts.pop_front() {
            return Some(Work::Prompt(Box::new(job)));
        }
        let job = state.background_jobs.pop_front()?;
        let interrupt = CancellationToken::new();
        state.running_job = Some((job.purpose, interrupt.clone()));
        Some(Work::Background(job, interrupt))
    }
}

pub async fn run_scheduler(shared: Arc<Shared>, mut context: Context) {
    loop {
        let has_failed = match shared.work.pop_work() {
            Some(Work::Prompt(job)) => {
                let _deferral = shared.store.defer_verification();
                !answer_prompt(&shared, &mut context, *job).await
            }
            Some(Work::Background(job, interrupt)) => {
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
            None => {
                shared.work.work_added.notified().await;
                false
            }
        };
        let has_failed = has_failed
            || (save_deferred_blocks(&shared, &mut context).await)
                .is_err_and(|error| log_engine_error(&error));
        if has_failed && let Err(error) = context.erase_state().await {
            log_engine_error(&error);
        }
        // An engine without delay never suspends, and would starve the node's other tasks.
        tokio::task::yield_now().await;
    }
}

/// Keeps the engine's state until flash has taken the blocks that did not fit the offer queue.
async fn save_deferred_blocks(shared: &Shared, context: &mut Context) -> Result<(), EngineError> {
    let mut interrupt = std::pin::pin!(async {
        let prompt = shared.work.wait_for_prompt();
        let _ = tokio::time::timeout(DEFERRED_BLOCK_TIMEOUT, prompt).await;
        tokio::time::sleep(DEFERRED_BLOCK_GRACE_PERIOD).await;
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
