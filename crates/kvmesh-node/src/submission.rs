//! Turns a request into a queued prompt and its fetch.

use std::sync::Arc;

use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_core::layout::{Boundaries, Layout, count_common_tokens};
use kvmesh_engine::{Prompt, Role};
use rand::RngExt;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::answer::{JobState, PromptJob};
use crate::shared::Shared;
use crate::templates::{PublishedText, Template};
use crate::transfer::{Fetch, Inbox};
use crate::{Completion, CompletionRequest, PromptMonitor, SubmitError};

pub fn submit_prompt(
    shared: &Arc<Shared>,
    request: CompletionRequest,
) -> Result<Completion, SubmitError> {
    let submitted_at = Instant::now();
    let marked_text = find_marked_text(shared, &request.prompt, request.shared_prefix_bytes)?;
    let layout = lay_out_prompt(shared, &request.prompt, request.shared_prefix_bytes)?;
    let free_tokens = shared.model_info.context_tokens - layout.tokens().len();
    let template = find_template(shared, &layout, marked_text);
    let (events, receiver) = mpsc::unbounded_channel();
    let cancellation = CancellationToken::new();
    let lookup_id = shared.rng.lock().random();
    let inbox_closed = cancellation.child_token();
    let monitor = Arc::new(PromptMonitor::new(
        layout.tokens().len(),
        layout.boundaries().count_shared_tokens(),
        shared.get_prefill_tokens_per_s(),
    ));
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
        prompt: request.prompt,
        shared_prefix_bytes: request.shared_prefix_bytes,
        sampling: request.sampling,
        continued_tokens: shared
            .household
            .count_continued_tokens(fetch.layout.tokens()),
        state: JobState::default(),
        max_tokens: request.max_tokens.unwrap_or(usize::MAX).min(free_tokens),
        submitted_at,
        events,
        monitor: monitor.clone(),
        cancellation: cancellation.clone(),
        inbox: fetch.inbox.clone(),
        disk_deferral: (shared.work.has_only_background_job())
            .then(|| shared.platform.disk.defer_queued_operations()),
        _close_inbox_on_drop: inbox_closed.drop_guard(),
    })?;
    shared.platform.spawn(fetch.run());
    Ok(Completion {
        monitor,
        events: receiver,
        _cancel_on_drop: cancellation.drop_guard(),
    })
}

pub fn lay_out_prompt(
    shared: &Shared,
    prompt: &Prompt,
    shared_prefix_bytes: usize,
) -> Result<Layout, SubmitError> {
    let marked_text = find_marked_text(shared, prompt, shared_prefix_bytes)?;
    let tool_offset = find_tool_offset(shared, prompt, marked_text);
    let encoded = shared
        .tokenizer
        .encode_with_tool_offset(prompt, tool_offset)?;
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
    Ok(Layout::new(&shared.key_space, encoded.tokens, boundaries))
}

/// Tools follow the shareable text, and precede the private text, whose end is often volatile. The
/// offset depends on the request and on published and registered texts, but never on the cache.
fn find_tool_offset(shared: &Shared, prompt: &Prompt, marked_text: &str) -> usize {
    let message = match prompt {
        Prompt::Chat { messages, tools } if !tools.is_empty() => messages.first(),
        _ => None,
    };
    let Some(message) = message else { return 0 };
    // Staged texts count, so that a prefix that was rebuilt on one is unchanged by its activation.
    let texts = shared.get_published_texts();
    let offset = (texts.iter())
        .filter(|published| message.content.starts_with(&*published.text))
        .fold(marked_text.len(), |offset, published| {
            offset.max(published.text.len())
        });
    // An edited copy of a published text still shares its leading blocks.
    let shares_more = |published: &Arc<PublishedText>| {
        let prefix = published.text.as_bytes().get(..offset + BLOCK_TOKENS);
        !published.is_staged
            && prefix.is_some_and(|prefix| message.content.as_bytes().starts_with(prefix))
    };
    if texts.iter().any(shares_more) {
        usize::MAX
    } else {
        offset
    }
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
    prompt: &'a Prompt,
    prefix_bytes: usize,
) -> Result<&'a str, SubmitError> {
    let system_message = match prompt {
        Prompt::Chat { messages, .. } => {
            messages.iter().find(|message| message.role == Role::System)
        }
        Prompt::Raw(_) => None,
    };
    let message = system_message.map_or("", |message| &message.content);
    if !message.is_char_boundary(prefix_bytes) {
        return Err(SubmitError::InvalidSharedPrefix {
            prefix_bytes,
            message_bytes: message.len(),
        });
    }
    Ok(&message[..prefix_bytes.max(shared.count_registered_bytes(message))])
}
