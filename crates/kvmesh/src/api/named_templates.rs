//! The routes through which a resident names, lists and withdraws templates.
//!
//! They need no more than a chat does, because every client can already mark a text as shareable.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use kvmesh_core::template::MAX_TEMPLATE_TEXT_BYTES;
use serde::{Deserialize, Serialize};

use super::body::JsonBody;
use super::json_limits::check_count;
use super::records::{check_named_text_size, convert_error, get_mesh};
use super::{ApiError, Server};
use crate::shared_texts::{check_shareable_text, save_withdrawals};
use crate::template_file::prepare_template_text;

pub const NAMED_TEMPLATES_PATH: &str = "/admin/named-templates";
pub const WITHDRAWAL_PATH: &str = "/admin/named-templates/withdrawal";

#[derive(Serialize, Deserialize)]
pub struct NamingRequest {
    pub title: String,
    pub text: String,
}

#[derive(Serialize, Deserialize)]
pub struct TemplateName {
    pub name: String,
}

#[derive(Serialize, Deserialize)]
pub struct NamedTemplateSummary {
    pub name: String,
    pub size_bytes: usize,
    pub author_label: String,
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
    let summaries = (mesh.list_named_templates().into_iter())
        .map(|entry| NamedTemplateSummary {
            name: entry.template.name().to_owned(),
            size_bytes: entry.template.text().len(),
            author_label: entry.author.label.clone(),
            is_own: entry.author.id == mesh.local_id(),
            is_removed: entry.is_removed,
        })
        .filter(|summary| summary.is_own || !summary.is_removed);
    Json(summaries.collect())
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
    let template = (mesh.name_template(&request.title, &text).await).map_err(convert_error)?;
    Ok(Json(TemplateName {
        name: template.name().to_owned(),
    }))
}

async fn withdraw_template(
    State(server): State<Arc<Server>>,
    JsonBody(request): JsonBody<TemplateName>,
) -> Result<Json<TemplateName>, ApiError> {
    // A task of its own, so that a disconnect cannot separate the record from the node's state.
    let task = tokio::spawn(async move {
        let mesh = get_mesh(&server)?;
        let template =
            (mesh.withdraw_named_template(&request.name).await).map_err(convert_error)?;
        let text = template.text();
        let is_still_shared = (server.shared_texts.get_texts().await.values())
            .any(|shared| shared == text)
            || (mesh.list_named_templates().iter())
                .any(|entry| entry.author.id == mesh.local_id() && entry.template.text() == text);
        if !is_still_shared {
            server.node.withdraw_text(text);
            save_withdrawals(&server.node).await.map_err(|error| {
                ApiError::new(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
            })?;
        }
        Ok(Json(request))
    });
    (task.await)
        .map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?
}
