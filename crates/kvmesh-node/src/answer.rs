//! One prompt, from its request to its last token.

use std::sync::Arc;

use kvmesh_core::layout::{Boundaries, Layout, count_common_tokens};
use kvmesh_core::trace::{Event, LookupId};
use kvmesh_engine::{EngineError, Prompt, Role, Sampling};
use kvmesh_platform::Deferral;
use rand::RngExt;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::background::{BackgroundJob, Purpose};
use crate::cache::Offer;
use crate::context::Context;
use crate::prefill::{Prefill, PromptGoal};
use crate::shared::Shared;
use crate::templates::Template;
use crate::transfer::{Fetch, Inbox};
use crate::{
    Completion, CompletionEvent, CompletionRequest, FinishReason, SubmitError, TokenSources,
};

const RECENT_TTFT_COUNT: usize = 32;
/// Two colluding signers are caught after this many of their fetches in the whole mesh, on average.
const FETCHES_PER_AUDIT: u32 = 8;

pub struct PromptJob {
    layout: Layout,
    template: Option<Arc<Template>>,
    lookup_id: LookupId,
    sampling: Sampling,
    max_tokens: usize,
    submitted_at: Instant,
    events: mpsc::UnboundedSender<CompletionEvent>,
    pub cancellation: CancellationToken,
    inbox: Arc<Inbox>,
    /// Lets the disk finish its operations while the engine finishes a background job's step.
    disk_deferral: Option<Deferral>,
    _close_inbox_on_drop: DropGuard,
}

pub fn submit_prompt(
    shared: &Arc<Shared>,
    request: CompletionRequest,
) -> Result<Completion, SubmitError> {
    let submitted_at = Instant::now();
    let marked_text = find_marked_text(shared, &request)?;
    let encoded = shared.tokenizer.encode_prompt(&request.prompt)?;
    let (prompt_tokens, context_tokens) = (encoded.tokens.len(), shared.model_info.context_tokens);
    if prompt_tokens >= context_tokens {
        return Err(SubmitError::ContextExceeded {
            prompt_tokens,
            context_tokens,
        });
    }
    let marked_tokens = if marked_text.is_empty() {
        Vec::new()
    } else {
        shared.tokenizer.encode_template(marked_text)?
    };
    // If the system message is not first, a matching part would reveal how the prompt begins.
    let is_prefix = count_common_tokens(&marked_tokens, &encoded.tokens) == marked_tokens.len();
    let boundaries = Boundaries {
        published: shared.count_published_tokens(&encoded.tokens),
        marked: if is_prefix {
            shared.key_space.align_down(marked_tokens.len())
        } else {
            0
        },
        preamble: encoded.preamble_token_count,
    };
    let layout = Layout::new(&shared.key_space, encoded.tokens, boundaries);
    let template = find_template(shared, &layout, marked_text);
    let (events, receiver) = mpsc::unbounded_channel();
    let cancellation = CancellationToken::new();
    let lookup_id = shared.rng.lock().random();
    let inbox_closed = cancellation.child_token();
    let fetch = Fetch {
        shared: shared.clone(),
        layout,
        lookup_id,
        version: template.as_ref().map(|template| template.version),
        inbox: Arc::new(Inbox::new(inbox_closed.clone())),
        submitted_at,
    };
    shared.work.push_prompt(PromptJob {
        layout: fetch.layout.clone(),
        template,
        lookup_id,
        sampling: request.sampling,
        max_tokens: request
            .max_tokens
            .unwrap_or(usize::MAX)
            .min(context_tokens - prompt_tokens),
        submitted_at,
        events,
        cancellation: cancellation.clone(),
        inbox: fetch.inbox.clone(),
        disk_deferral: (shared.work.has_only_background_job())
            .then(|| shared.platform.disk.defer_queued_operations()),
        _close_inbox_on_drop: inbox_closed.drop_guard(),
    })?;
    shared.platform.spawn(fetch.run());
    Ok(Completion {
        events: receiver,
        _cancel_on_drop: cancellation.drop_guard(),
    })
}

/// The marked or published template that a prompt begins with, if other boxes may learn of its use.
fn find_template(shared: &Shared, layout: &Layout, marked_text: &str) -> Option<Arc<Template>> {
    if !shared.policy.uses_rendezvous || shared.peers.is_none() {
        return None;
    }
    let is_marked = layout.boundaries().is_marked();
    let template = if is_marked {
        shared.resolve_template(shared.split_marked_text(marked_text))?
    } else {
        shared.resolve_published(layout.get_anchor()?)?
    };
    let is_new = shared.library.get_text(&template.version.id).is_none();
    (shared.library).insert_text(
        template.version.id,
        &template.text,
        is_marked,
        shared.get_uptime_s(),
    );
    if is_new {
        shared.remove_expired_texts();
    }
    Some(template)
}

/// The start of the first system message that the request or the resident marked as shareable.
fn find_marked_text<'a>(
    shared: &Shared,
    request: &'a CompletionRequest,
) -> Result<&'a str, SubmitError> {
    let system_message = match &request.prompt {
        Prompt::Chat { messages, .. } => {
            messages.iter().find(|message| message.role == Role::System)
        }
        Prompt::Raw(_) => None,
    };
    let message = system_message.map_or("", |message| &message.content);
    let prefix_bytes = request.shared_prefix_bytes;
    if !message.is_char_boundary(prefix_bytes) {
        return Err(SubmitError::InvalidSharedPrefix {
            prefix_bytes,
            message_bytes: message.len(),
        });
    }
    Ok(&message[..prefix_bytes.max(shared.count_registered_bytes(message))])
}

/// Returns `false` after an engine error.
pub async fn answer_prompt(
    shared: &Arc<Shared>,
    context: &mut Context,
    mut job: PromptJob,
) -> bool {
    let disk_deferral = job.disk_deferral.take();
    let result = generate_answer(shared, context, &job, disk_deferral).await;
    shared.record_event(Event::PromptFinished {
        lookup_id: job.lookup_id,
    });
    let Err(error) = result else { return true };
    job.send_event(CompletionEvent::Failed(error));
    // Wrong state can cause the error, and would then fail every retry.
    job.queue_audit(shared, context);
    false
}

async fn generate_answer(
    shared: &Arc<Shared>,
    context: &mut Context,
    job: &PromptJob,
    disk_deferral: Option<Deferral>,
) -> Result<(), EngineError> {
    let PromptJob {
        layout,
        lookup_id,
        cancellation,
        ..
    } = job;
    if cancellation.is_cancelled() {
        return Ok(());
    }
    // Refuses an invalid schema before the prefill.
    context.set_sampling(&job.sampling).await?;
    let started_at = Instant::now();
    let goal = Some(PromptGoal {
        lookup_id: *lookup_id,
        sampling: &job.sampling,
    });
    let mut prefill = Prefill {
        shared,
        context,
        layout,
        goal,
        interrupt: cancellation,
        sources: TokenSources::default(),
        has_import_failed: false,
        disk_deferral,
    };
    let fetched_headers = prefill.run_with_inbox(&job.inbox).await?;
    let (sources, has_import_failed) = (prefill.sources, prefill.has_import_failed);
    context.fetched_headers = fetched_headers;
    if has_import_failed {
        job.queue_audit(shared, context);
    }
    shared.cache.history.lock().usage.start_prompt();
    if cancellation.is_cancelled() {
        // A client that timed out and retries continues from here.
        return cache_prompt(shared, context, job).await;
    }
    job.record_prefill(shared, sources, started_at);
    job.send_event(CompletionEvent::Prefilled(sources));

    let mut finish_reason = FinishReason::Length;
    let mut is_prompt_cached = false;
    for _ in 0..job.max_tokens {
        let Some(generated) = context.generate_token(shared).await? else {
            finish_reason = FinishReason::Stop;
            break;
        };
        job.send_event(CompletionEvent::Token(generated.text));
        if !std::mem::replace(&mut is_prompt_cached, true) {
            // Lets the first token leave before the export.
            tokio::task::yield_now().await;
            cache_prompt(shared, context, job).await?;
        }
        if cancellation.is_cancelled() {
            break;
        }
    }
    job.send_event(CompletionEvent::Finished(finish_reason));

    if !is_prompt_cached {
        cache_prompt(shared, context, job).await?;
    }
    let conversation = Layout::new(
        &shared.key_space,
        context.tokens().to_vec(),
        layout.boundaries(),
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
    Ok(())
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

    fn record_prefill(&self, shared: &Shared, sources: TokenSources, started_at: Instant) {
        let mut status = shared.status.lock();
        status.prompt_count += 1;
        status.token_sources += sources;
        if sources.count_cached_tokens() > 0 {
            let uncached_time_s =
                sources.count_prompt_tokens() as f64 / status.prefill_tokens_per_s;
            status.saved_time_s += (uncached_time_s - started_at.elapsed().as_secs_f64()).max(0.0);
        }
        if status.recent_ttfts_s.len() == RECENT_TTFT_COUNT {
            status.recent_ttfts_s.remove(0);
        }
        status
            .recent_ttfts_s
            .push(self.submitted_at.elapsed().as_secs_f32());
    }
}
