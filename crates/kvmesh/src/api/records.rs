//! The routes of operator commands. A change is authorized by the signatures on its records.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_net::mesh::{MAX_TEMPLATE_BYTES, Mesh};
use kvmesh_net::operator::{ChangeTarget, ContextGroup};

use super::body::JsonBody;
use super::household_cost::list_excluded_clients;
use super::json_limits::check_count;
use super::{ApiError, Server};
use crate::admin_messages::{
    COMMAND_PATH, CommandMessage, PREVIEW_PATH, Preview, PreviewRequest, SmallContexts,
};
use crate::model::check_context;

/// Room for the chat format, a short question and a short answer.
pub const MIN_CHAT_TOKENS: usize = 32;
/// The labels in one error message.
const MAX_LISTED_LABEL_COUNT: usize = 10;

pub fn create_router() -> Router<Arc<Server>> {
    Router::new()
        .route(COMMAND_PATH, post(answer_command))
        .route(PREVIEW_PATH, post(preview_edit))
}

pub(super) fn get_mesh(server: &Server) -> Result<&Mesh, ApiError> {
    let message = "this box is not enrolled; stop it, run `kvmesh join`, and start it again";
    server.node.check_mesh_files()?;
    (server.node.mesh()).ok_or_else(|| ApiError::new(StatusCode::CONFLICT, message))
}

async fn answer_command(
    State(server): State<Arc<Server>>,
    JsonBody(message): JsonBody<CommandMessage>,
) -> Result<Json<CommandMessage>, ApiError> {
    let decode_request = || anyhow::Ok(decode(&hex::decode(message.message_hex)?)?);
    let request =
        decode_request().map_err(|error| ApiError::bad_request(format!("message_hex: {error}")))?;
    let result = get_mesh(&server)?.send_request(request).await;
    Ok(Json(CommandMessage {
        message_hex: hex::encode(encode(&result)),
    }))
}

async fn preview_edit(
    State(server): State<Arc<Server>>,
    JsonBody(request): JsonBody<PreviewRequest>,
) -> Result<Json<Preview>, ApiError> {
    let encode_text = |text: &str| {
        check_count("the text", text.len(), MAX_TEMPLATE_BYTES, "bytes")?;
        let result = server.node.tokenizer().encode_template(text);
        result.map_err(|error| {
            ApiError::bad_request(format!("cannot tokenize the template: {error}"))
        })
    };
    let tokens = encode_text(&request.new_text)?;
    let model = server.node.model_info();
    check_context(tokens.len(), model).map_err(|error| ApiError::bad_request(error.to_string()))?;
    // A rollout can give the model the name of a template, which must stay editable.
    if request.name.as_ref() == Some(&model.name) && request.old_text.is_none() {
        return Err(ApiError::bad_request(format!(
            "{:?} is the name of the model; pass another --name",
            model.name
        )));
    }
    let old_tokens = request
        .old_text
        .as_deref()
        .map(encode_text)
        .transpose()?
        .unwrap_or_default();
    let contexts = server.list_contexts(request.other_zone_contexts);
    let checked_contexts = match request.ignores_small_contexts {
        true => &contexts[..1],
        false => &contexts,
    };
    check_member_contexts(checked_contexts, tokens.len(), old_tokens.len())?;
    let block_pairs = tokens
        .chunks(BLOCK_TOKENS)
        .zip(old_tokens.chunks(BLOCK_TOKENS));
    let reused_token_count: usize = block_pairs
        .take_while(|(new, old)| new == old)
        .map(|(new, _)| new.len())
        .sum();
    let tokens_per_s = server.node.get_status().prefill_tokens_per_s;
    let free_token_count = (server.node.model_info().context_tokens).saturating_sub(tokens.len());
    let name = request.name.as_deref().unwrap_or_default();
    Ok(Json(Preview {
        household_costs: server
            .predict_costs_of_edit(name, &request.new_text, &contexts)
            .await,
        excluded_clients: list_excluded_clients(&contexts, tokens.len(), old_tokens.len()),
        token_count: tokens.len(),
        reused_token_count,
        invalidated_token_count: old_tokens.len() - reused_token_count,
        compute_time_s: Some((tokens.len() - reused_token_count) as f64 / tokens_per_s),
        context_time_s: Some(free_token_count as f64 / tokens_per_s),
    }))
}

/// Fails if a box could chat with a text of `old_token_count` tokens, but not with one of `token_count`.
fn check_member_contexts(
    contexts: &[ContextGroup],
    token_count: usize,
    old_token_count: usize,
) -> Result<(), ApiError> {
    let groups = contexts.iter().filter(|group| {
        let max_token_count = group.context_tokens.saturating_sub(MIN_CHAT_TOKENS);
        (old_token_count..token_count).contains(&max_token_count)
    });
    let small_contexts: SmallContexts = groups.clone().collect();
    let Some(min_tokens) = small_contexts.min_context_tokens else {
        return Ok(());
    };
    let labels = groups.flat_map(|group| &group.labels);
    Err(ApiError::bad_request(format!(
        "the text has {token_count} tokens, which leaves no room for a question in model.context_tokens ({min_tokens}) on {} of the boxes, such as {:?}; \
         shorten it, or pass --ignore-small-contexts if only other boxes are affected",
        small_contexts.small_context_box_count,
        Vec::from_iter(labels.take(MAX_LISTED_LABEL_COUNT))
    )))
}

/// Fails if this box or most boxes could not chat with `text`. A few must not prevent a naming.
pub(super) fn check_named_text_size(
    server: &Server,
    mesh: &Mesh,
    text: &str,
) -> anyhow::Result<()> {
    let token_count = server.node.tokenizer().encode_template(text)?.len();
    let (small, large): (Vec<_>, Vec<_>) = (mesh.list_context_sizes().into_iter())
        .partition(|(_, context_tokens)| token_count + MIN_CHAT_TOKENS > *context_tokens);
    anyhow::ensure!(
        small.len() < large.len().max(1)
            && small.iter().all(|(member, _)| member.id != mesh.local_id()),
        "the text has {token_count} tokens, which leaves no room for a question in model.context_tokens on {} of the boxes; shorten it",
        small.len()
    );
    Ok(())
}
