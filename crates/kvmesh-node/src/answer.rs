//! One prompt, from its first use of the engine to its last token.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::Token;
use kvmesh_core::layout::{Layout, count_common_tokens};
use kvmesh_core::trace::{Event, LookupId};
use kvmesh_engine::{EngineError, Prompt, Sampling};
use kvmesh_platform::Deferral;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::background::{BackgroundJob, Purpose};
use crate::cache::Offer;
use crate::context::{Context, SuspendedSequence, count_min_snapshot_tokens};
use crate::prefill::{Goal, Prefill, PromptGoal};
use crate::priority::Progress;
use crate::shared::Shared;
use crate::templates::Template;
use crate::transfer::Inbox;
use crate::{CompletionEvent, FinishReason, PromptMonitor, TokenSources, WaitCause};

/// Two colluding signers are caught after this many of their fetches in the whole mesh, on average.
const FETCHES_PER_AUDIT: u32 = 8;
/// How often a prefill compares itself with the waiting prompts, while there are any.
const PREEMPTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct PromptJob {
    pub layout: Layout,
    pub template: Option<Arc<Template>>,
    pub lookup_id: LookupId,
    pub prompt: Prompt,
    pub shared_prefix_bytes: usize,
    /// The leading tokens that repeat a recent conversation with its last answer.
    pub continued_tokens: usize,
    pub state: JobState,
    pub sampling: Sampling,
    pub max_tokens: usize,
    pub submitted_at: Instant,
    pub events: mpsc::UnboundedSender<CompletionEvent>,
    pub monitor: Arc<PromptMonitor>,
    pub cancellation: CancellationToken,
    pub inbox: Arc<Inbox>,
    /// Lets the disk finish its operations while the engine finishes a background job's step.
    pub disk_deferral: Option<Deferral>,
    pub _close_inbox_on_drop: DropGuard,
}

/// What a prompt has reached in its runs so far.
#[derive(Default)]
pub struct JobState {
    pub suspended: Option<SuspendedSequence>,
    sources: TokenSources,
    generated_tokens: usize,
    answer: Vec<u8>,
    run_time: Duration,
}

pub enum Outcome {
    Finished,
    /// The engine's state must be erased.
    Failed,
    /// The job is suspended in favor of this waiting prompt.
    Preempted(LookupId),
}

pub async fn answer_prompt(
    shared: &Arc<Shared>,
    context: &mut Context,
    job: &mut PromptJob,
) -> Outcome {
    let started_at = Instant::now();
    job.monitor.start_run();
    let result = run_prompt(shared, context, job, started_at).await;
    job.state.run_time += started_at.elapsed();
    if let Ok(Some(preemptor)) = result {
        shared.record_event(Event::PromptSuspended {
            lookup_id: job.lookup_id,
        });
        job.monitor.set_cause(WaitCause::Queue);
        return Outcome::Preempted(preemptor);
    }
    shared.record_event(Event::PromptFinished {
        lookup_id: job.lookup_id,
    });
    let Err(error) = result else {
        // Lets the last token leave before the next turn is tokenized.
        tokio::task::yield_now().await;
        let answer = String::from_utf8_lossy(&job.state.answer);
        shared.record_conversation(&job.prompt, job.shared_prefix_bytes, &answer);
        return Outcome::Finished;
    };
    job.send_event(CompletionEvent::Failed(error));
    // Wrong state can cause the error, and would then fail every retry.
    job.queue_audit(shared, context);
    Outcome::Failed
}

/// Returns the waiting prompt for which `job` was suspended, or `None` if `job` has ended.
async fn run_prompt(
    shared: &Arc<Shared>,
    context: &mut Context,
    job: &mut PromptJob,
    started_at: Instant,
) -> Result<Option<LookupId>, EngineError> {
    if job.cancellation.is_cancelled() {
        return Ok(None);
    }
    let preemptor = match prefill_prompt(shared, context, job, started_at).await? {
        Some(preemptor) => Some(preemptor),
        None if job.cancellation.is_cancelled() => None,
        None => generate_answer(shared, context, job, started_at).await?,
    };
    // A job that was interrupted before it had resumed keeps its earlier snapshot.
    if preemptor.is_some() && job.state.suspended.is_none() {
        let max_tokens = shared.work.count_free_snapshot_tokens(shared);
        job.state.suspended = Some(context.suspend(shared, &job.layout, max_tokens).await?);
    }
    Ok(preemptor)
}

/// Brings the engine to the end of the prompt, or to where its answer was suspended. Returns the
/// waiting prompt that interrupted this, if any.
async fn prefill_prompt(
    shared: &Arc<Shared>,
    context: &mut Context,
    job: &mut PromptJob,
    started_at: Instant,
) -> Result<Option<LookupId>, EngineError> {
    let is_answering = job.state.generated_tokens > 0;
    // An answer that has begun cannot start again, and continues as an uninterrupted one would.
    let mut suspended = (job.state.suspended.take())
        .filter(|sequence| is_answering || shared.is_trusted(&sequence.provenance));
    if suspended.is_none() {
        job.state.sources = TokenSources::default();
        // Refuses an invalid schema before the prefill.
        context.set_sampling(&job.sampling).await?;
    }
    let disk_deferral = job.disk_deferral.take();
    let tokens = job.layout.tokens();
    let position = count_common_tokens(context.get_reusable_tokens(), tokens);
    let (interrupt, step) = (
        job.cancellation.child_token(),
        Mutex::new((position..position, started_at)),
    );
    let goal = Goal::Prompt(PromptGoal {
        lookup_id: job.lookup_id,
        sampling: &job.sampling,
        step: &step,
        monitor: &job.monitor,
    });
    let mut prefill = Prefill {
        sources: job.state.sources,
        disk_deferral,
        ..Prefill::new(shared, context, &job.layout, goal, &interrupt)
    };
    let snapshot_range = suspended.as_ref().map(SuspendedSequence::token_range);
    let mut preemptor = None;
    let watch_queue = async {
        while preemptor.is_none() {
            shared.work.wait_for_prompt().await;
            let (range, step_started_at) = step.lock().clone();
            let computed_tokens =
                step_started_at.elapsed().as_secs_f64() * shared.get_prefill_tokens_per_s();
            let position = (range.start + computed_tokens as usize).min(range.end);
            let progress =
                job.measure_progress(shared, position, snapshot_range.clone(), started_at);
            let snapshot_tokens = snapshot_range.as_ref().map_or(0, Range::len);
            preemptor = shared.work.find_preemptor(
                shared,
                &tokens[..position],
                progress,
                snapshot_tokens,
                started_at,
            );
            if preemptor.is_none() {
                tokio::time::sleep(PREEMPTION_CHECK_INTERVAL).await;
            }
        }
        interrupt.cancel();
        std::future::pending::<Infallible>().await
    };
    job.inbox.set_suspended(false);
    tokio::select! {
        biased;
        result = prefill.run_with_inbox(&job.inbox, &mut suspended) => result?,
        never = watch_queue => match never {},
    }
    let (sources, has_import_failed) = (prefill.sources, prefill.has_import_failed);
    let is_complete = suspended.is_none() && context.tokens().len() >= tokens.len();
    let preemptor = preemptor.filter(|_| !is_complete && !job.cancellation.is_cancelled());
    (job.state.sources, job.state.suspended) = (sources, suspended);
    if preemptor.is_some() {
        job.inbox.set_suspended(true);
    } else {
        context.fetched_headers.extend(job.inbox.finish());
    }
    if has_import_failed {
        job.queue_audit(shared, context);
    }
    if preemptor.is_some() || is_answering {
        return Ok(preemptor);
    }
    shared.cache.history.lock().usage.start_prompt();
    if job.cancellation.is_cancelled() {
        // A client that timed out and retries continues from here.
        cache_prompt(shared, context, job).await?;
    } else {
        job.record_prefill(shared, sources, job.state.run_time + started_at.elapsed());
        job.send_event(CompletionEvent::Prefilled(sources));
    }
    Ok(None)
}

/// Returns the waiting prompt that interrupted the answer, if any.
async fn generate_answer(
    shared: &Arc<Shared>,
    context: &mut Context,
    job: &mut PromptJob,
    started_at: Instant,
) -> Result<Option<LookupId>, EngineError> {
    let mut finish_reason = FinishReason::Length;
    while job.state.generated_tokens < job.max_tokens && !job.cancellation.is_cancelled() {
        if job.state.generated_tokens > 0 {
            let progress = job.measure_progress(shared, context.tokens().len(), None, started_at);
            let snapshot_tokens = count_min_snapshot_tokens(shared) + job.state.generated_tokens;
            let preemptor = shared.work.find_preemptor(
                shared,
                context.tokens(),
                progress,
                snapshot_tokens,
                started_at,
            );
            if preemptor.is_some() {
                return Ok(preemptor);
            }
        }
        let Some(generated) = context.generate_token(shared).await? else {
            finish_reason = FinishReason::Stop;
            break;
        };
        job.state.generated_tokens += 1;
        job.state.answer.extend(&generated.text);
        job.send_event(CompletionEvent::Token(generated.text));
        if job.state.generated_tokens == 1 {
            // Lets the first token leave before the export.
            tokio::task::yield_now().await;
            cache_prompt(shared, context, job).await?;
        }
    }
    job.send_event(CompletionEvent::Finished(finish_reason));

    if job.state.generated_tokens == 0 {
        cache_prompt(shared, context, job).await?;
    }
    let conversation = Layout::new(
        &shared.key_space,
        context.tokens().to_vec(),
        job.layout.boundaries(),
    );
    shared
        .cache
        .history
        .lock()
        .usage
        .record_blocks(&conversation);
    let blocks = context.cache_blocks(shared, &conversation).await?;
    shared.cache.offer_blocks(Offer {
        blocks,
        is_background: false,
        template_use: None,
    });
    Ok(None)
}

/// Caches the prompt's template and preamble, and makes the template servable.
async fn cache_prompt(
    shared: &Arc<Shared>,
    context: &mut Context,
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
    let layout = Layout::new(&shared.key_space, tokens[..end].to_vec(), boundaries);
    shared.cache.history.lock().usage.record_blocks(&layout);
    let blocks = context.cache_blocks(shared, &layout).await?;
    let template = job.template.as_ref();
    shared.cache.offer_blocks(Offer {
        blocks,
        is_background: false,
        template_use: template.map(|template| (template.version, job.lookup_id)),
    });
    if let Some(template) = template {
        let last_key = template.chain.last().map(|id| &id.key);
        let mut certificates = context
            .fetched_headers
            .iter()
            .flat_map(|fetched| &fetched.certificate);
        let certificate = certificates
            .find(|certificate| certificate.digests().last().map(|(key, _)| key) == last_key);
        if let Some(certificate) = certificate.filter(|_| !shared.is_attested(template.version)) {
            shared.store_certificate(template.version, (**certificate).clone());
        }
        shared.start_certification(template.clone());
    }
    if !context.fetched_headers.is_empty() && shared.rng.lock().random_ratio(1, FETCHES_PER_AUDIT) {
        job.queue_audit(shared, context);
    }
    Ok(())
}

impl PromptJob {
    /// The progress of a waiting job, if it got an engine that holds `engine_tokens`.
    pub fn predict_progress(&self, shared: &Shared, engine_tokens: &[Token]) -> Progress {
        let position = shared
            .key_space
            .align_down(count_common_tokens(engine_tokens, self.layout.tokens()));
        let snapshot_range = self
            .state
            .suspended
            .as_ref()
            .map(SuspendedSequence::token_range);
        // Someone waits for a next turn, although the box may have had no idle time to prepare it.
        let position = match snapshot_range {
            Some(_) => position,
            None => position.max(self.continued_tokens),
        };
        self.measure_progress(shared, position, snapshot_range, Instant::now())
    }

    fn measure_progress(
        &self,
        shared: &Shared,
        position: usize,
        snapshot_range: Option<Range<usize>>,
        started_at: Instant,
    ) -> Progress {
        let Range { start, end } = snapshot_range.unwrap_or_default();
        let ranges = [
            position..start,
            position.max(end)..self.layout.tokens().len(),
        ];
        Progress {
            missing_tokens: ranges
                .into_iter()
                .map(|range| shared.count_missing_tokens(&self.layout, range))
                .sum(),
            generated_tokens: self.state.generated_tokens,
            wait: (started_at - self.submitted_at).saturating_sub(self.state.run_time),
        }
    }

    /// Has the template recomputed when the box is idle, if the prompt used other boxes' state.
    fn queue_audit(&self, shared: &Shared, context: &Context) {
        let is_local =
            context.get_provenance(usize::MAX).is_local() && context.fetched_headers.is_empty();
        if let Some(template) = self.template.clone().filter(|_| !is_local) {
            let mut job = BackgroundJob::new(Purpose::Attestation, template);
            job.fetched_headers = context.fetched_headers.clone();
            shared.work.push_background_job(job);
        }
    }

    fn send_event(&self, event: CompletionEvent) {
        // A client that left has cancelled the job.
        let _ = self.events.send(event);
    }

    fn record_prefill(&self, shared: &Shared, sources: TokenSources, run_time: Duration) {
        let mut status = shared.status.lock();
        status.prompt_count += 1;
        status.token_sources += sources;
        let mut saved_time_s = 0.0;
        if sources.count_cached_tokens() > 0 && self.max_tokens > 0 {
            let uncached_time_s =
                sources.count_prompt_tokens() as f64 / status.prefill_tokens_per_s;
            saved_time_s = (uncached_time_s - run_time.as_secs_f64()).max(0.0);
        }
        status.saved_time_s += saved_time_s;
        self.monitor.finish_prefill(saved_time_s);
    }
}
