//! Gives the one engine to prompts, then to jobs that other boxes wait for, then to the household's
//! idle work, to copies of templates, and last to the prefixes of client profiles.

use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_engine::EngineError;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::background::runner::JobRunner;
use crate::cache::BlockCache;
use crate::cache::decoded::SNAPSHOT_TOKENS_PER_DECODED_TOKEN;
use crate::client_profiles::ProfilePreparer;
use crate::environment::Environment;
use crate::household::Household;
use crate::prompt::answer::{Outcome, PromptRunner};
use crate::scheduling::sequence::EngineSequence;
use crate::scheduling::work_queue::{Work, WorkQueue};

/// How long a prompt waits for the previous job's deferred blocks, which are then not saved.
const DEFERRED_BLOCK_GRACE_PERIOD: Duration = Duration::from_millis(200);
/// Keeps flash that hangs from stopping background work.
const DEFERRED_BLOCK_TIMEOUT: Duration = Duration::from_secs(120);
/// Background jobs come in series, and a preload between two of them would be wasted.
const PRELOAD_DELAY: Duration = Duration::from_millis(500);

#[derive(new)]
pub struct Scheduler {
    env: Arc<Environment>,
    cache: Arc<BlockCache>,
    work: Arc<WorkQueue>,
    household: Arc<Household>,
    prompt_runner: Arc<PromptRunner>,
    job_runner: Arc<JobRunner>,
    profile_preparer: Arc<ProfilePreparer>,
}

impl Scheduler {
    pub async fn run_scheduler(self: Arc<Self>, mut sequence: EngineSequence) {
        let mut preemptor = None;
        loop {
            while self.work.count_prompts() == 0 && self.household.lay_out_next_prefix().await {
                tokio::task::yield_now().await;
            }
            if preemptor.is_none() {
                self.copy_likely_blocks(&mut sequence).await;
            }
            let work = self.work.pop_work(
                sequence.get_reusable_prefix(),
                preemptor.take(),
                |max_tokens| self.household.find_urgent_preparation(max_tokens),
                || self.household.find_preparation(),
            );
            (self.env.padding).set_engine_idle(matches!(work, Work::Idle(_)));
            let has_failed = match work {
                Work::Prompt(mut job) => {
                    let _deferral = self.env.store.defer_verification();
                    let outcome = self
                        .prompt_runner
                        .answer_prompt(&mut sequence, &mut job)
                        .await;
                    if let Outcome::Preempted(lookup_id) = outcome {
                        preemptor = Some(lookup_id);
                        self.work.return_prompt(*job);
                        // They are offered again when the answer ends.
                        sequence.discard_deferred_blocks();
                    }
                    matches!(outcome, Outcome::Failed)
                }
                Work::Background(job, interrupt) => {
                    match self
                        .job_runner
                        .run_background_job(&mut sequence, &job, &interrupt)
                        .await
                    {
                        Ok(is_finished) => {
                            if !is_finished {
                                self.work.return_background_job(*job);
                            }
                            false
                        }
                        Err(error) => log_engine_error(&error),
                    }
                }
                Work::Preparation(preparation, interrupt) => self
                    .household
                    .run_preparation(&mut sequence, preparation, &interrupt)
                    .await
                    .is_err_and(|error| log_engine_error(&error)),
                Work::Idle(interrupt) => {
                    let idle_period = self.run_idle_period(&mut sequence, &interrupt);
                    tokio::join!(biased; self.wake_after_padding(&interrupt), idle_period);
                    false
                }
            };
            let has_failed = has_failed
                || (self.save_deferred_blocks(&mut sequence).await)
                    .is_err_and(|error| log_engine_error(&error));
            if has_failed {
                erase_state(&mut sequence).await;
            }
            // An engine without delay never suspends, and would starve the node's other tasks.
            tokio::task::yield_now().await;
        }
    }

    /// Prepares the client profiles, and then keeps the most likely prefix in the engine until `interrupt` is cancelled.
    async fn run_idle_period(&self, sequence: &mut EngineSequence, interrupt: &CancellationToken) {
        if let Err(error) = (self.profile_preparer.prepare_blocks(sequence, interrupt)).await {
            log_engine_error(&error);
            erase_state(sequence).await;
        }
        let mut preload_at = Some(Instant::now() + PRELOAD_DELAY);
        while let Some(deadline) = preload_at.take()
            && interrupt
                .run_until_cancelled(sleep_until(deadline))
                .await
                .is_some()
        {
            match self.household.preload_prefix(sequence, interrupt).await {
                Ok(expiry) => {
                    preload_at = expiry;
                    if !interrupt.is_cancelled() {
                        self.copy_likely_blocks(sequence).await;
                    }
                }
                Err(error) => {
                    log_engine_error(&error);
                    erase_state(sequence).await;
                }
            }
        }
        interrupt.cancelled().await;
    }

    async fn wake_after_padding(&self, idle_period: &CancellationToken) {
        if self.env.padding.is_active() {
            (idle_period.run_until_cancelled(self.env.padding.delay_action())).await;
            idle_period.cancel();
        }
    }

    /// Keeps the likely blocks of the engine's sequence, before other work replaces it.
    async fn copy_likely_blocks(&self, sequence: &mut EngineSequence) {
        if !self.env.policy.keeps_decoded_blocks || sequence.is_background() {
            return;
        }
        let max_tokens =
            self.env.model_info.max_snapshot_tokens / SNAPSHOT_TOKENS_PER_DECODED_TOKEN;
        let snapshot_tokens = max_tokens.min(self.work.count_free_snapshot_tokens());
        let ids = (self.household).rank_blocks(snapshot_tokens, sequence.count_shareable_tokens());
        if let Err(error) = sequence.update_decoded_tier(&ids, snapshot_tokens).await {
            log_engine_error(&error);
            erase_state(sequence).await;
        }
    }
}

async fn erase_state(sequence: &mut EngineSequence) {
    sequence.clear_decoded_tier();
    if let Err(error) = sequence.erase_state().await {
        log_engine_error(&error);
    }
}

impl Scheduler {
    /// Keeps the engine's state until flash has taken the blocks that did not fit the write queue.
    async fn save_deferred_blocks(&self, sequence: &mut EngineSequence) -> Result<(), EngineError> {
        let mut interrupt = std::pin::pin!(async {
            let prompt = self.work.wait_for_prompt();
            let _ = tokio::time::timeout(DEFERRED_BLOCK_TIMEOUT, prompt).await;
            // A suspended prompt would wait once for each of its preemptors.
            if !self.work.has_suspended_prefill() {
                sleep(DEFERRED_BLOCK_GRACE_PERIOD).await;
            }
        });
        while sequence.has_deferred_blocks() {
            tokio::select! {
                biased;
                () = &mut interrupt => sequence.discard_deferred_blocks(),
                () = self.cache.wait_for_pending_writes() => {
                    sequence.write_deferred_blocks().await?;
                }
            }
        }
        Ok(())
    }
}

fn log_engine_error(error: &EngineError) -> bool {
    tracing::error!("{error}");
    true
}
