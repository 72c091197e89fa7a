//! The dashboard's files, and the routes behind it and the local commands.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};

use super::access::Caller;
use super::request::JsonBody;
use super::{ApiError, Server};
use crate::shared_texts::SharedTextChange;
use crate::status::building::BuildingStatus;
use crate::status::local::LocalStatus;

pub const BUILDING_PATH: &str = "/admin/building";
/// Path, content type and content.
pub const DASHBOARD_FILES: [(&str, &str, &str); 3] = [
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("dashboard/index.html"),
    ),
    (
        "/dashboard.css",
        "text/css; charset=utf-8",
        include_str!("dashboard/dashboard.css"),
    ),
    (
        "/dashboard.js",
        "text/javascript; charset=utf-8",
        include_str!("dashboard/dashboard.js"),
    ),
];
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";

pub fn create_router() -> Router<Arc<Server>> {
    let router = Router::new()
        .route("/status", get(get_local_status))
        .route(BUILDING_PATH, get(get_building_status))
        .route("/admin/shared-texts", post(change_shared_text));
    DASHBOARD_FILES
        .into_iter()
        .fold(router, |router, (path, content_type, content)| {
            let headers = [
                (header::CONTENT_TYPE, content_type),
                (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
                (header::CACHE_CONTROL, "no-cache"),
            ];
            router.route(path, get((headers, content)))
        })
}

async fn get_local_status(State(server): State<Arc<Server>>) -> Json<LocalStatus> {
    let shared_texts = server.shared_texts.list_names().await;
    Json(LocalStatus::collect(
        &server.reporter,
        shared_texts,
        server.expects_peers,
    ))
}

async fn get_building_status(
    State(server): State<Arc<Server>>,
    headers: HeaderMap,
) -> Result<Json<BuildingStatus>, ApiError> {
    let grant = match server.access_policy.identify_caller(&headers) {
        Caller::Operator(grant) => Some(grant),
        Caller::Owner => None,
        Caller::Client | Caller::Anonymous => {
            let message = "the building view needs the operator's key or the box's owner; open the link that `kvmesh dashboard` prints";
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
    };
    let Some((mesh, poller)) = server.node.mesh().zip(server.poller.as_ref()) else {
        return Err(ApiError::new(
            StatusCode::CONFLICT,
            "this box is not enrolled; run `kvmesh join` first",
        ));
    };
    Ok(Json(BuildingStatus::collect(
        mesh,
        &server.reporter,
        poller,
        grant.as_ref(),
    )))
}

async fn change_shared_text(
    State(server): State<Arc<Server>>,
    headers: HeaderMap,
    JsonBody(change): JsonBody<SharedTextChange>,
) -> Result<Json<Value>, ApiError> {
    if !matches!(
        server.access_policy.identify_caller(&headers),
        Caller::Owner
    ) {
        let message = "only the box's owner may change what it shares; run `kvmesh template share` on the box";
        return Err(ApiError::new(StatusCode::FORBIDDEN, message));
    }
    // A task of its own, so that a disconnect cannot separate the file from the node's state.
    let task =
        tokio::spawn(async move { server.shared_texts.set_text(change.name, change.text).await });
    match task.await.unwrap_or_else(|error| Err(error.into())) {
        Ok(()) => Ok(Json(json!({"status": "ok"}))),
        Err(error) if error.is::<std::io::Error>() => Err(ApiError::new(
            StatusCode::INTERNAL_SERVER_ERROR,
            format!("{error:#}"),
        )),
        Err(error) => Err(ApiError::bad_request(error.to_string())),
    }
}
