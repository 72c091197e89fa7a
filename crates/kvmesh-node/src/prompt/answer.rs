//! One prompt, from its first use of the engine to its last token.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::attestation::Provenance;
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_core::layout::Layout;
use kvmesh_core::trace::{Event, LookupId};
use kvmesh_engine::{EngineError, GeneratedToken};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cache::{BlockCache, WriteRequest};
use crate::client_profiles::ProfilePreparer;
use crate::environment::Environment;
use crate::household::Household;
use crate::prompt::last_blocks::LastBlocks;
use crate::prompt::monitor::WaitCause;
use crate::prompt::prefill::{Goal, Prefill, Prefiller, PromptGoal, SimilarBlock};
use crate::prompt::request::{CompletionEvent, FinishReason, TokenSources};
use crate::scheduling::jobs::{BackgroundJob, JobState, PromptJob, Purpose};
use crate::scheduling::priority::Progress;
use crate::scheduling::sequence::{EngineSequence, ReusablePrefix, SuspendedSequence};
use crate::scheduling::work_queue::WorkQueue;
use crate::trust::Trust;
use crate::trust::certification::Certifier;

/// How often a prefill compares itself with the waiting prompts, while there are any.
const PREEMPTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub enum Outcome {
    Finished,
    /// The engine's state must be erased.
    Failed,
    /// The job is suspended in favor of this waiting prompt.
    Preempted(LookupId),
}

/// Why a prefill or an answer stopped before its end.
enum Interruption {
    /// In favor of this waiting prompt.
    Preemption(LookupId),
    /// A signer of the engine's state was revoked, expelled or caught.
    UntrustedState,
}

#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct PromptRunner {
    env: Arc<Environment>,
    trust: Arc<Trust>,
    cache: Arc<BlockCache>,
    work: Arc<WorkQueue>,
    prefiller: Arc<Prefiller>,
    household: Arc<Household>,
    certifier: Arc<Certifier>,
    profile_preparer: Arc<ProfilePreparer>,
    #[new(default)]
    last_blocks: Mutex<LastBlocks>,
}

impl PromptRunner {
    pub async fn answer_prompt(
        &self,
        sequence: &mut EngineSequence,
        job: &mut PromptJob,
    ) -> Outcome {
        let started_at = Instant::now();
        job.monitor.start_run();
        job.state.read_deferral = None;
        let result = self.run_prompt(sequence, job, started_at).await;
        job.state.run_time += started_at.elapsed();
        if let Ok(Some(preemptor)) = result {
            self.env.record_event(Event::PromptSuspended {
                lookup_id: job.lookup_id,
            });
            job.monitor.set_cause(WaitCause::Queue);
            // It has waited for the operations in flight once. Private blocks do not count, because
            // other boxes can notice the deferral.
            let position = (sequence.get_reusable_prefix()).count_reusable_tokens(&job.layout);
            if job.state.generated_tokens == 0
                && position < job.layout.boundaries().count_shared_tokens()
                && (self.cache.find_cached_block(&job.layout, position)).is_some()
            {
                let deferral = self.env.platform.disk.defer_queued_operations();
                job.state.read_deferral.insert(deferral).resume_uploads();
            }
            return Outcome::Preempted(preemptor);
        }
        self.env.record_event(Event::PromptFinished {
            lookup_id: job.lookup_id,
        });
        let Err(error) = result else {
            // Lets the last token leave before the next turn is tokenized.
            tokio::task::yield_now().await;
            self.household.record_conversation(job).await;
            return Outcome::Finished;
        };
        job.send_event(CompletionEvent::Failed(error));
        // Wrong state can cause the error, and would then fail every retry.
        self.queue_audit(job, sequence);
        Outcome::Failed
    }

    /// Returns the waiting prompt for which `job` was suspended, or `None` if `job` has ended.
    async fn run_prompt(
        &self,
        sequence: &mut EngineSequence,
        job: &mut PromptJob,
        started_at: Instant,
    ) -> Result<Option<LookupId>, EngineError> {
        let preemptor = loop {
            if job.cancellation.is_cancelled() {
                return Ok(None);
            }
            let interruption = match self.prefill_prompt(sequence, job, started_at).await? {
                Some(interruption) => Some(interruption),
                None if job.cancellation.is_cancelled() => None,
                None => self.generate_answer(sequence, job, started_at).await?,
            };
            match interruption {
                None => break None,
                Some(Interruption::Preemption(preemptor)) => {
                    self.work.defer_disk_for_preemptor(preemptor);
                    break Some(preemptor);
                }
                Some(Interruption::UntrustedState) => {
                    self.record_restart(job, &sequence.get_provenance(usize::MAX), started_at);
                    sequence.erase_state().await?;
                }
            }
        };
        if preemptor.is_some() {
            let state = &mut job.state;
            (state.interruptions).record_interruption(
                sequence.tokens().len(),
                sequence.has_computed,
                started_at.elapsed(),
            );
            match &mut state.suspended {
                // It was interrupted before it had resumed.
                Some(suspended) => sequence.keep_omitted_state(suspended).await?,
                None => {
                    let max_tokens = self.work.count_free_snapshot_tokens();
                    state.suspended = Some(sequence.suspend(max_tokens).await?);
                }
            }
        }
        Ok(preemptor)
    }

    fn record_restart(&self, job: &PromptJob, provenance: &Provenance, started_at: Instant) {
        self.env.record_event(Event::PromptRestarted {
            lookup_id: job.lookup_id,
            discarded_time_s: (job.state.run_time + started_at.elapsed()).as_secs_f64(),
            lost_signers: (provenance.signers.iter().copied())
                .filter(|id| !self.trust.is_valid_signer(id))
                .collect(),
        });
    }

    /// Brings the engine to the end of the prompt, or to where its answer was suspended.
    async fn prefill_prompt(
        &self,
        sequence: &mut EngineSequence,
        job: &mut PromptJob,
        started_at: Instant,
    ) -> Result<Option<Interruption>, EngineError> {
        let is_answering = job.state.generated_tokens > 0;
        let mut suspended = job.state.suspended.take();
        let is_untrusted =
            |sequence: &mut SuspendedSequence| !self.trust.is_trusted(&sequence.provenance);
        if let Some(untrusted) = suspended.take_if(is_untrusted) {
            self.record_restart(job, &untrusted.provenance, started_at);
        }
        if suspended.is_none() {
            let state = &mut job.state;
            (state.sources, state.interruptions) = Default::default();
            (state.unchecked_tokens, state.unchecked_bytes) =
                (state.generated_tokens, state.answer.len());
            // Refuses an invalid schema before the prefill.
            sequence.set_sampling(&job.sampling).await?;
        }
        let disk_deferral = job.disk_deferral.take();
        let conversation = (suspended.as_ref()).and_then(SuspendedSequence::get_conversation);
        let layout = conversation.as_deref().unwrap_or(&job.layout);
        let tokens = layout.tokens();
        let position = (sequence.get_reusable_prefix()).count_reusable_tokens(layout);
        let (interrupt, step) = (
            job.cancellation.child_token(),
            Mutex::new((position..position, started_at)),
        );
        let goal = Goal::Prompt(PromptGoal {
            lookup_id: job.lookup_id,
            sampling: &job.sampling,
            step: &step,
            restoration_time: &job.state.interruptions.restoration_time,
            monitor: &job.monitor,
        });
        let mut prefill = Prefill {
            sources: job.state.sources,
            disk_deferral,
            similar_block: self.find_similar_block(&job.layout),
            ..Prefill::new(&self.prefiller, sequence, layout, goal, &interrupt)
        };
        let snapshot_range = (suspended.as_ref()).map(SuspendedSequence::find_decoded_range);
        if job.buffer.is_open() {
            let start = position.max(snapshot_range.as_ref().map_or(0, |range| range.end));
            let shared_range = start..job.layout.boundaries().count_shared_tokens();
            let token_count = self.cache.count_missing_tokens(&job.layout, shared_range);
            self.work.reclaim_fetch_memory(&job.buffer, token_count);
        }
        let mut preemptor = None;
        let watch_queue = async {
            while preemptor.is_none() {
                self.work.wait_for_prompt().await;
                let (range, step_started_at) = step.lock().clone();
                let computed_tokens =
                    step_started_at.elapsed().as_secs_f64() * self.env.get_prefill_tokens_per_s();
                let position = (range.start + computed_tokens as usize).min(range.end);
                let progress = Progress {
                    discarded_time: job.state.interruptions.get_discarded_time(range.start),
                    ..job.measure_progress(
                        &self.cache,
                        position,
                        snapshot_range.clone(),
                        started_at,
                    )
                };
                preemptor = self.work.find_preemptor(
                    ReusablePrefix {
                        tokens: &tokens[..position],
                        boundaries: job.layout.boundaries(),
                    },
                    progress,
                    started_at,
                );
                if preemptor.is_none() {
                    tokio::time::sleep(PREEMPTION_CHECK_INTERVAL).await;
                }
            }
            interrupt.cancel();
            std::future::pending::<Infallible>().await
        };
        job.buffer.set_suspended(false);
        tokio::select! {
            biased;
            result = prefill.run_with_fetch(&job.buffer, &mut suspended) => result?,
            never = watch_queue => match never {},
        }
        let (sources, has_import_failed) = (prefill.sources, prefill.has_import_failed);
        let is_complete = suspended.is_none() && sequence.tokens().len() >= tokens.len();
        let preemptor = preemptor.filter(|_| !is_complete && !job.cancellation.is_cancelled());
        (job.state.sources, job.state.suspended) = (sources, suspended);
        if !sequence.is_trusted() {
            return Ok(Some(Interruption::UntrustedState));
        }
        if preemptor.is_some() {
            job.buffer.set_suspended(true);
        } else {
            sequence.fetched_headers.extend(job.buffer.finish());
        }
        if has_import_failed {
            self.queue_audit(job, sequence);
        }
        if preemptor.is_some() || is_answering {
            return Ok(preemptor.map(Interruption::Preemption));
        }
        self.cache.lock_usage().start_prompt();
        if job.cancellation.is_cancelled() {
            // A client that timed out and retries continues from here.
            self.cache_prompt(sequence, job).await?;
        } else {
            self.record_prefill(job, sources, job.state.run_time + started_at.elapsed());
            job.send_event(CompletionEvent::Prefilled(sources));
        }
        Ok(None)
    }

    fn find_similar_block(&self, layout: &Layout) -> Option<SimilarBlock> {
        let cached_end =
            (self.cache).find_cached_end(layout, layout.boundaries().count_shared_tokens());
        let conversations =
            (self.last_blocks.lock()).list_layouts(&self.env.key_space, layout, cached_end);
        (self
            .cache
            .find_similar_block(layout, conversations.iter())
            .into_iter())
        .chain(self.household.find_similar_block(layout))
        .chain(self.profile_preparer.find_similar_block(layout))
        .max_by_key(|similar| similar.common_end)
    }

    async fn generate_answer(
        &self,
        sequence: &mut EngineSequence,
        job: &mut PromptJob,
        started_at: Instant,
    ) -> Result<Option<Interruption>, EngineError> {
        (job.monitor).record_provenance(sequence.get_provenance(usize::MAX));
        let mut finish_reason = FinishReason::Length;
        while job.state.generated_tokens - job.state.unchecked_tokens < job.max_tokens
            && !job.cancellation.is_cancelled()
        {
            if sequence.is_generating() {
                if sequence.tokens().len().is_multiple_of(BLOCK_TOKENS) {
                    let (layout, end) = (
                        sequence.create_layout(),
                        sequence.tokens().len() + BLOCK_TOKENS,
                    );
                    sequence.save_oversized_prompt(&layout, end).await?;
                }
                let progress =
                    job.measure_progress(&self.cache, sequence.tokens().len(), None, started_at);
                let preemptor =
                    self.work
                        .find_preemptor(sequence.get_reusable_prefix(), progress, started_at);
                if let Some(preemptor) = preemptor {
                    return Ok(Some(Interruption::Preemption(preemptor)));
                }
            }
            let generated = sequence.generate_token().await?;
            if !sequence.is_trusted() {
                return Ok(Some(Interruption::UntrustedState));
            }
            if job.state.unchecked_tokens > 0 {
                check_regenerated_token(&mut job.state, generated)?;
                continue;
            }
            let Some(generated) = generated else {
                finish_reason = FinishReason::Stop;
                break;
            };
            job.state.generated_tokens += 1;
            job.state.answer.extend(&generated.text);
            job.send_event(match generated.control_text {
                Some(text) => CompletionEvent::ControlToken(text),
                None => CompletionEvent::Token(generated.text),
            });
            if job.state.generated_tokens == 1 {
                (self.env).record_event(job.monitor.create_first_token_event());
                // Lets the first token leave before the export.
                tokio::task::yield_now().await;
                self.cache_prompt(sequence, job).await?;
            }
        }
        if !sequence.is_trusted() {
            return Ok(Some(Interruption::UntrustedState));
        }
        job.send_event(CompletionEvent::Finished(finish_reason));

        if job.state.generated_tokens == 0 {
            self.cache_prompt(sequence, job).await?;
        }
        let conversation = Layout::new(
            &self.env.key_space,
            sequence.get_reusable_prefix().tokens.to_vec(),
            job.layout.boundaries(),
        );
        self.cache
            .lock_usage()
            .record_conversation_blocks(&conversation);
        (self.last_blocks.lock()).record_conversation(&conversation, job.layout.tokens().len());
        let blocks = sequence.cache_blocks(&conversation).await?;
        self.work
            .defer_disk_for_waiting_prompts(sequence.has_deferred_blocks());
        self.cache.request_write(WriteRequest {
            blocks,
            is_background: false,
            template_use: None,
        });
        Ok(None)
    }

    /// Caches the prompt's template and preamble, and makes the template servable.
    async fn cache_prompt(
        &self,
        sequence: &mut EngineSequence,
        job: &PromptJob,
    ) -> Result<(), EngineError> {
        let boundaries = job.layout.boundaries();
        let (tokens, shared_count) = (job.layout.tokens(), boundaries.count_shared_tokens());
        let has_preamble =
            boundaries.preamble >= shared_count + kvmesh_core::layout::MIN_PRIVATE_PREAMBLE_TOKENS;
        let end = if has_preamble {
            boundaries.preamble.min(tokens.len())
        } else {
            shared_count
        };
        let layout = Layout::new(&self.env.key_space, tokens[..end].to_vec(), boundaries);
        self.cache.lock_usage().record_blocks(&layout);
        let blocks = sequence.cache_blocks(&layout).await?;
        let template = job.template.as_ref();
        self.cache.request_write(WriteRequest {
            blocks,
            is_background: false,
            template_use: template
                .filter(|_| !job.is_use_reported)
                .map(|template| (template.version, job.lookup.clone())),
        });
        if let Some(template) = template {
            let last_key = template.chain.last().map(|id| &id.key);
            let mut certificates = sequence
                .fetched_headers
                .iter()
                .flat_map(|fetched| &fetched.certificate);
            let certificate = certificates
                .find(|certificate| certificate.digests().last().map(|(key, _)| key) == last_key);
            if let Some(certificate) =
                certificate.filter(|_| !self.trust.is_attested(template.version))
            {
                self.trust
                    .store_certificate(template.version, (**certificate).clone());
            }
            self.certifier.start_certification(
                template.clone(),
                Some((job.lookup.clone(), job.submitted_at)),
            );
        }
        // This box's own certificate would have exposed wrong state before its import.
        let is_computed_here = template.is_some_and(|template| {
            self.trust
                .get_signed_certificate(template.version)
                .is_some()
        });
        if self.env.policy.attests && !is_computed_here {
            self.queue_audit(job, sequence);
        }
        Ok(())
    }

    /// Has the template recomputed when the box is idle, if this box has used other boxes' state of it.
    fn queue_audit(&self, job: &PromptJob, sequence: &EngineSequence) {
        let is_local =
            sequence.get_provenance(usize::MAX).is_local() && sequence.fetched_headers.is_empty();
        // Private blocks may rest on an earlier fetch, whose certificate this box has yet to compare.
        let was_fetched = |version| {
            self.trust.is_attested(version) && self.trust.get_signed_certificate(version).is_none()
        };
        if let Some(template) =
            (job.template.clone()).filter(|template| !is_local || was_fetched(template.version))
        {
            let mut job = BackgroundJob::new(Purpose::Attestation, template);
            job.fetched_headers = sequence.fetched_headers.clone();
            self.work.push_background_job(job);
        }
    }

    fn record_prefill(&self, job: &PromptJob, sources: TokenSources, run_time: Duration) {
        let mut status = self.env.lock_status();
        // A request without an answer only fills the cache, as when the page selects a template.
        status.prompt_count += u64::from(job.max_tokens > 0);
        status.token_sources += sources;
        let mut saved_time_s = 0.0;
        if sources.count_cached_tokens() > 0 && job.max_tokens > 0 {
            let uncached_time_s =
                sources.count_prompt_tokens() as f64 / status.prefill_tokens_per_s;
            saved_time_s = (uncached_time_s - run_time.as_secs_f64()).max(0.0);
        }
        status.saved_time_s += saved_time_s;
        job.monitor.finish_prefill(saved_time_s);
    }
}

/// After a restart, fails unless `generated` is the next token that the client already has.
fn check_regenerated_token(
    state: &mut JobState,
    generated: Option<GeneratedToken>,
) -> Result<(), EngineError> {
    let expected_text = &state.answer[state.answer.len() - state.unchecked_bytes..];
    state.unchecked_tokens -= 1;
    state.unchecked_bytes = generated
        .and_then(|generated| expected_text.strip_prefix(&generated.text[..]))
        .filter(|remainder| remainder.is_empty() || state.unchecked_tokens > 0)
        .ok_or_else(|| {
            EngineError::Internal(
                "the answer so far is wrong, because it used the state of a box that was just \
                 revoked or caught; send the request again"
                    .into(),
            )
        })?
        .len();
    Ok(())
}
