//! The HTTP server's routes. [`openai`] and [`ollama`] only translate: both build a
//! [`generation::Generation`] and render the events of its answer.

mod access;
mod error;
mod generation;
mod metrics;
mod ollama;
mod openai;
mod request;
mod streaming;

use std::sync::Arc;

use axum::http::{Method, StatusCode, Uri};
use axum::routing::get;
use axum::{Json, Router, middleware};
use kvmesh_node::Node;
use kvmesh_platform::Platform;
use serde_json::json;

use crate::config::Config;
use error::ApiError;

struct Server {
    node: Node,
    default_temperature: f32,
    model_size_bytes: u64,
    /// Reported as the creation time of every model.
    start_time: jiff::Timestamp,
}

pub async fn create_router(
    node: Node,
    _platform: Platform,
    config: &Config,
    owner_token: String,
) -> Router {
    let server = Arc::new(Server {
        node: node.clone(),
        default_temperature: config.model.default_temperature,
        model_size_bytes: config
            .model
            .path
            .as_ref()
            .and_then(|path| path.metadata().ok())
            .map_or(0, |metadata| metadata.len()),
        start_time: jiff::Timestamp::now(),
    });
    let access_policy = Arc::new(access::AccessPolicy::new(&config.http, owner_token));
    let router = Router::new()
        .route("/healthz", get(async || Json(json!({"status": "ok"}))))
        .route("/metrics", get(metrics::get_metrics))
        .merge(openai::create_router())
        .merge(ollama::create_router())
        .with_state(server);
    router
        .fallback(async |uri: Uri| {
            ApiError::new(
                StatusCode::NOT_FOUND,
                format!("no route for {}", uri.path()),
            )
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            ApiError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                format!("{} does not accept {method}", uri.path()),
            )
        })
        .layer(middleware::from_fn_with_state(
            access_policy,
            access::enforce_access_policy,
        ))
        .layer(middleware::from_fn(error::translate_ollama_errors))
}
