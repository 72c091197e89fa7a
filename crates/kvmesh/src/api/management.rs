//! The routes behind the dashboard and the local commands.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};

use super::access::Caller;
use super::body::JsonBody;
use super::{ApiError, Server};
use crate::admin_messages::{BUILDING_PATH, GRANT_PATH, GrantRequest};
use crate::shared_texts::{SHARED_TEXTS_PATH, SharedTextChange, TextsByName};
use crate::status::building::{BoxFilter, BuildingStatus};
use crate::status::grant::PollGrant;
use crate::status::local::{LocalStatus, STATUS_PATH};
use crate::status::probe::ProbeResult;
use crate::status::site::SiteViewer;

pub fn create_router() -> Router<Arc<Server>> {
    Router::new()
        .route(STATUS_PATH, get(get_local_status))
        .route(BUILDING_PATH, get(get_building_status))
        .route(GRANT_PATH, post(activate_grant))
        .route(
            SHARED_TEXTS_PATH,
            get(get_shared_texts).post(change_shared_text),
        )
}

#[derive(Deserialize)]
struct StatusQuery {
    /// Contact every neighbor and write to flash.
    #[serde(default)]
    probe: bool,
}

fn parse_query<T>(query: Result<Query<T>, QueryRejection>) -> Result<T, ApiError> {
    query
        .map(|query| query.0)
        .map_err(|error| ApiError::bad_request(error.body_text()))
}

async fn get_local_status(
    State(server): State<Arc<Server>>,
    headers: HeaderMap,
    query: Result<Query<StatusQuery>, QueryRejection>,
) -> Result<Json<LocalStatus>, ApiError> {
    let is_probe = parse_query(query)?.probe;
    if let Some(mesh) = server.node.mesh() {
        mesh.currency().check_currency(is_probe).await;
    }
    let (node, join_addresses) = (&server.node, &server.mesh_settings.join_addresses);
    let probe = match is_probe {
        true => Some(Arc::new(
            ProbeResult::measure(node, &*server.disk, join_addresses).await,
        )),
        false => server
            .outage_probe
            .poll_result(node, &server.disk, join_addresses),
    };
    let texts = server.shared_texts.get_loaded_texts();
    // Any client can mark a text, and so may read those that clients marked.
    let marked_texts = match (server.access_policy.identify_caller(&headers), &texts) {
        (Caller::Owner | Caller::Resident, _) => server.node.list_marked_texts(&[]),
        (_, Some(texts)) => server
            .node
            .list_marked_texts(&Vec::from_iter(texts.values().cloned())),
        (_, None) => Vec::new(),
    };
    let mut status = LocalStatus::collect(
        &server.reporter,
        texts.unwrap_or_default().into_keys().collect(),
        marked_texts,
        &server.mesh_settings,
        probe.as_deref(),
    );
    status.session_id = Some(server.access_policy.derive_session_id());
    status.recording_time_s = (server.recorder.get_remaining_time()).map(|time| time.as_secs());
    status.plain_http_warning = server.access_policy.describe_plain_exposure();
    Ok(Json(status))
}

/// Returns the operator's grant, or `None` for the box's owner.
async fn authorize_viewer(
    server: &Server,
    headers: &HeaderMap,
) -> Result<Option<PollGrant>, ApiError> {
    let message = match server.access_policy.identify_caller(headers) {
        Caller::Owner | Caller::Resident => return Ok(None),
        Caller::Operator(grant) => match server
            .grant_ledger
            .admit_token(&grant, server.access_policy.derive_session_id())
            .await
        {
            Ok(true) => return Ok(Some(grant.poll_grant)),
            Ok(false) => "this link has expired; run `kvmesh dashboard` for a new one",
            Err(error) => {
                let message = format!("this box cannot write to flash; use another: {error}");
                return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message));
            }
        },
        Caller::Client | Caller::Anonymous => {
            "the building view needs the operator's key or the box's owner; open the link that `kvmesh dashboard` prints"
        }
    };
    Err(ApiError::new(StatusCode::FORBIDDEN, message))
}

/// Starts the lifetime of the caller's grant, without polling.
async fn activate_grant(
    State(server): State<Arc<Server>>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<GrantRequest>,
) -> Result<Json<Value>, ApiError> {
    let grant = authorize_viewer(&server, &headers).await?;
    if let Some((viewer, grant)) = server.site_viewer.as_ref().zip(grant) {
        viewer.add_tokens(&grant, request.gateway_tokens);
    }
    Ok(Json(json!({"status": "ok"})))
}

async fn get_building_status(
    State(server): State<Arc<Server>>,
    headers: HeaderMap,
    query: Result<Query<BoxFilter>, QueryRejection>,
) -> Result<Json<BuildingStatus>, ApiError> {
    let grant = authorize_viewer(&server, &headers).await?;
    let viewer = require_viewer(&server)?;
    Ok(Json(
        viewer.collect_status(grant, &parse_query(query)?).await,
    ))
}

pub(super) fn require_viewer(server: &Server) -> Result<&SiteViewer, ApiError> {
    let message = "this box is not enrolled; run `kvmesh join` first";
    (server.site_viewer.as_ref()).ok_or_else(|| ApiError::new(StatusCode::CONFLICT, message))
}

fn require_owner(server: &Server, headers: &HeaderMap) -> Result<(), ApiError> {
    if matches!(server.access_policy.identify_caller(headers), Caller::Owner) {
        return Ok(());
    }
    let message = "only the box's owner may change what it shares, or read its shared texts; run `kvmesh template` on the box, without --url";
    Err(ApiError::new(StatusCode::FORBIDDEN, message))
}

async fn get_shared_texts(
    State(server): State<Arc<Server>>,
    headers: HeaderMap,
) -> Result<Json<TextsByName>, ApiError> {
    require_owner(&server, &headers)?;
    (server.shared_texts.load_texts().await.map(Json))
        .map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))
}

async fn change_shared_text(
    State(server): State<Arc<Server>>,
    headers: HeaderMap,
    JsonBody(change): JsonBody<SharedTextChange>,
) -> Result<Json<Value>, ApiError> {
    require_owner(&server, &headers)?;
    // A task of its own, so that a disconnect cannot separate the file from the node's state.
    let task =
        tokio::spawn(async move { server.shared_texts.set_text(change.name, change.text).await });
    match task.await.unwrap_or_else(|error| Err(error.into())) {
        Ok(removal) => {
            let mut response = json!(removal);
            response["status"] = json!("ok");
            Ok(Json(response))
        }
        Err(error) if error.is::<std::io::Error>() => Err(ApiError::new(
            StatusCode::INTERNAL_SERVER_ERROR,
            format!("{error:#}"),
        )),
        Err(error) => Err(ApiError::bad_request(error.to_string())),
    }
}
