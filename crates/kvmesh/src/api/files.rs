//! Accepts the chunks of a rollout's files. The hash that the operator has signed authorizes them.

use std::sync::Arc;

use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use kvmesh_core::digest::Digest;
use kvmesh_node::distribution::AddError;

use super::body::receive_body;
use super::{ApiError, Server};
use crate::admin_messages::FILES_PATH;

pub fn create_router() -> Router<Arc<Server>> {
    Router::new().route(&format!("{FILES_PATH}/{{hash}}/{{index}}"), post(add_chunk))
}

async fn add_chunk(
    State(server): State<Arc<Server>>,
    Path((hash, index)): Path<(Digest, u64)>,
    request: Request,
) -> Result<Json<u64>, ApiError> {
    let encoded = receive_body(request).await?.into();
    let result = server.node.files().add_chunk(hash, index, encoded).await;
    result.map(Json).map_err(|error| {
        let status = match error {
            AddError::NotRequired(_) => StatusCode::CONFLICT,
            AddError::InvalidChunk { .. } => StatusCode::BAD_REQUEST,
            AddError::NoSpace { .. } | AddError::Io(_) => StatusCode::INSUFFICIENT_STORAGE,
        };
        ApiError::new(status, error.to_string())
    })
}
