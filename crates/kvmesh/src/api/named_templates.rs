//! The routes through which a resident names, lists and withdraws templates.
//!
//! They need no more than a chat does, because every client can already mark a text as shareable.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use kvmesh_core::template::MAX_TEMPLATE_TEXT_BYTES;
use kvmesh_net::log::names::{ListedName, NamingError};
use kvmesh_net::mesh::{ChangeError, Mesh};
use serde::{Deserialize, Serialize};

use super::body::JsonBody;
use super::json_limits::check_count;
use super::records::{check_named_text_size, get_mesh};
use super::{ApiError, Server};
use crate::client::UNCONFIRMED_CODE;
use crate::shared_texts::{check_shareable_text, save_withdrawals};
use crate::template_file::prepare_template_text;

pub const NAMED_TEMPLATES_PATH: &str = "/admin/named-templates";
pub const WITHDRAWAL_PATH: &str = "/admin/named-templates/withdrawal";

#[derive(Serialize, Deserialize)]
pub struct NamingRequest {
    pub title: String,
    pub text: String,
    /// By the client's clock, because a box has none. It orders the commands of a box's cards.
    #[serde(default)]
    pub issued_unix_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct WithdrawalRequest {
    pub name: String,
    #[serde(default)]
    pub issued_unix_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct TemplateName {
    pub name: String,
}

#[derive(Serialize, Deserialize)]
pub struct NamedTemplateSummary {
    pub name: String,
    pub size_bytes: usize,
    /// The start of the ID for a revoked box.
    pub author_label: String,
    pub is_author_revoked: bool,
    pub is_own: bool,
    pub is_removed: bool,
}

pub(super) fn create_router() -> Router<Arc<Server>> {
    Router::new()
        .route(
            NAMED_TEMPLATES_PATH,
            get(list_templates).post(name_template),
        )
        .route(WITHDRAWAL_PATH, post(withdraw_template))
}

/// Only its author still sees a template that the operator has removed.
async fn list_templates(State(server): State<Arc<Server>>) -> Json<Vec<NamedTemplateSummary>> {
    let Some(mesh) = server.node.mesh() else {
        return Json(Vec::new());
    };
    let summarize_name = |listed: ListedName| {
        let author = mesh.get_member(&listed.author);
        NamedTemplateSummary {
            name: listed.name.to_string(),
            size_bytes: listed.size_bytes,
            is_author_revoked: author.is_none(),
            author_label: author.map_or(format!("{:?}", listed.author), |author| {
                author.label.clone()
            }),
            is_own: listed.author == mesh.local_id(),
            is_removed: listed.is_removed,
        }
    };
    let summaries = mesh.names().list_names().into_iter().map(summarize_name);
    Json(Vec::from_iter(
        summaries.filter(|summary| summary.is_own || !summary.is_removed),
    ))
}

fn convert_error(mesh: &Mesh, error: NamingError) -> ApiError {
    let create_error = |message| ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message);
    match error {
        NamingError::Refused(error) => ApiError::bad_request(error.to_string()),
        NamingError::Unconfirmed(error) => {
            let error = ChangeError::Unconfirmed(mesh.describe_missing_quorum(&error));
            create_error(error.to_string()).with_code(UNCONFIRMED_CODE)
        }
        NamingError::Outdated(_) | NamingError::Unsaved(_) => create_error(error.to_string()),
    }
}

/// Runs `command` in a task of its own, so that a disconnect cannot separate its steps.
async fn run_to_completion(
    command: impl Future<Output = Result<String, ApiError>> + Send + 'static,
) -> Result<Json<TemplateName>, ApiError> {
    let result = tokio::spawn(command).await;
    let name = result
        .map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))??;
    Ok(Json(TemplateName { name }))
}

async fn name_template(
    State(server): State<Arc<Server>>,
    JsonBody(request): JsonBody<NamingRequest>,
) -> Result<Json<TemplateName>, ApiError> {
    let mesh = get_mesh(&server)?;
    if server.node.neighbors().is_none() {
        let message = "this box shares no text while mesh.sharing is false";
        return Err(ApiError::new(StatusCode::CONFLICT, message));
    }
    check_count(
        "the text",
        request.text.len(),
        MAX_TEMPLATE_TEXT_BYTES,
        "bytes",
    )?;
    let text = prepare_template_text(&request.text, "the template")
        .and_then(|text| check_shareable_text(&server.node, &text).map(|()| text))
        .and_then(|text| check_named_text_size(&server, mesh, &text).map(|()| text))
        .map_err(|error| ApiError::bad_request(error.to_string()))?;
    let mesh = mesh.clone();
    run_to_completion(async move {
        let naming = mesh
            .names()
            .name_template(&request.title, &text, request.issued_unix_ms);
        Ok(naming
            .await
            .map_err(|error| convert_error(&mesh, error))?
            .name()
            .to_owned())
    })
    .await
}

async fn withdraw_template(
    State(server): State<Arc<Server>>,
    JsonBody(request): JsonBody<WithdrawalRequest>,
) -> Result<Json<TemplateName>, ApiError> {
    run_to_completion(async move {
        let mesh = get_mesh(&server)?;
        let names = mesh.names();
        let withdrawal = names.save_withdrawal(&request.name, request.issued_unix_ms);
        let command = withdrawal
            .await
            .map_err(|error| convert_error(mesh, error))?;
        if let Some(text) = command.template.as_ref().map(|template| &**template.text()) {
            let is_own_offer =
                |listed: &ListedName| listed.author == mesh.local_id() && listed.has_text(text);
            let shared_texts = server.shared_texts.get_texts().await;
            if !shared_texts.values().any(|shared| shared == text)
                && !names.list_names().iter().any(is_own_offer)
            {
                server.node.withdraw_text(text);
            }
        }
        let save_result = save_withdrawals(&server.node).await;
        names
            .confirm_command(command)
            .await
            .map_err(|error| convert_error(mesh, error))?;
        save_result
            .map_err(|error| ApiError::new(StatusCode::SERVICE_UNAVAILABLE, error.to_string()))?;
        Ok(request.name)
    })
    .await
}
