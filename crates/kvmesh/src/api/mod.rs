//! The HTTP server's routes. [`openai`] and [`ollama`] only translate: both build a
//! [`generation::Generation`] and render the events of its answer.

mod access;
mod admission;
mod body;
mod conversation;
mod dashboard;
mod error;
mod field_names;
mod files;
mod generation;
mod household_cost;
mod json_limits;
mod management;
mod memory_limits;
mod messages;
mod metrics;
pub(crate) mod named_templates;
mod ollama;
mod openai;
mod recording;
mod records;
mod request;
mod sampling;
mod schemas;
mod shutdown;
mod streaming;
mod tls;
mod tool_results;
mod tools;
mod unsupported;

use std::sync::Arc;

use axum::http::{Method, StatusCode, Uri};
use axum::routing::get;
use axum::{Json, Router, middleware};
use kvmesh_node::Node;
use kvmesh_platform::{Disk, Platform};
use kvmesh_schema::ProcessQueue;
use serde_json::json;

use crate::config::{Config, MeshSettings};
use crate::rollout::status::SharedStatus;
use crate::shared_texts::SharedTexts;
use crate::status::grant::GrantLedger;
use crate::status::probe::OutageProbe;
use crate::status::site::SiteViewer;
use crate::status::{Reporter, answer_status_requests};
use access::AccessPolicy;
use admission::Admission;
pub(crate) use error::ApiError;
use recording::Recorder;
pub use recording::parse_recording;
pub(crate) use records::MIN_CHAT_TOKENS;
pub use shutdown::Shutdown;
pub(crate) use tls::{create_plain_refusal_router, create_tls_router};

struct Server {
    node: Node,
    access_policy: Arc<AccessPolicy>,
    admission: Admission,
    schema_queue: ProcessQueue,
    disk: Arc<dyn Disk>,
    recorder: Recorder,
    reporter: Reporter,
    outage_probe: OutageProbe,
    grant_ledger: Arc<GrantLedger>,
    /// `None` on a box that is not enrolled.
    site_viewer: Option<SiteViewer>,
    shared_texts: SharedTexts,
    mesh_settings: MeshSettings,
    default_temperature: f32,
    model_size_bytes: u64,
    /// Reported as the creation time of every model.
    start_time: jiff::Timestamp,
}

/// Also starts answering the status requests of other boxes.
pub async fn create_router(
    node: Node,
    platform: Platform,
    config: &Config,
    owner_token: String,
) -> Router {
    create_router_with_rollouts(node, platform, config, owner_token, SharedStatus::default()).await
}

pub(crate) async fn create_router_with_rollouts(
    node: Node,
    platform: Platform,
    config: &Config,
    owner_token: String,
    rollout_status: SharedStatus,
) -> Router {
    let access_policy = Arc::new(AccessPolicy::new(&config.http, owner_token, node.mesh()));
    let reporter = Reporter::new(node.clone(), config.data_directory.clone(), rollout_status);
    let wait_log = reporter.wait_log.clone();
    let grant_ledger = Arc::new(GrantLedger::new(platform.disk.clone()));
    grant_ledger.check_file().await;
    if let Some(mesh) = node.mesh() {
        (mesh.currency()).set_wall_clock(|| read_wall_clock().as_millisecond());
        platform.spawn(mesh.currency().detect_short_pauses());
        platform.spawn((mesh.clone()).publish_context_size(node.model_info().context_tokens));
        platform.spawn(answer_status_requests(
            mesh.clone(),
            reporter.clone(),
            grant_ledger.clone(),
        ));
    }
    let site_viewer = (node.mesh()).map(|mesh| SiteViewer::new(mesh.clone(), reporter.clone()));
    if let Some(viewer) = site_viewer.clone() {
        platform.spawn(viewer.answer_requests(grant_ledger.clone()));
    }
    let server = Arc::new(Server {
        access_policy: access_policy.clone(),
        admission: Admission::new(config.http.queue_capacity),
        schema_queue: ProcessQueue::default(),
        disk: platform.disk.clone(),
        recorder: Recorder::default(),
        reporter,
        outage_probe: OutageProbe::default(),
        grant_ledger,
        site_viewer,
        shared_texts: SharedTexts::load(node.clone(), platform.disk).await,
        mesh_settings: config.mesh.clone(),
        node: node.clone(),
        default_temperature: config.model.default_temperature,
        model_size_bytes: config
            .model
            .path
            .as_deref()
            .map_or(0, kvmesh_llama::count_model_bytes),
        start_time: read_wall_clock(),
    });
    let generation_router = openai::create_generation_router()
        .merge(ollama::create_generation_router())
        .route_layer(middleware::from_fn_with_state(
            server.clone(),
            generation::measure_wait,
        ));
    let router = Router::new()
        .route("/healthz", get(async || Json(json!({"status": "ok"}))))
        .route("/metrics", get(metrics::get_metrics))
        .route("/metrics/building", get(metrics::get_building_metrics))
        .merge(generation_router)
        .merge(openai::create_router())
        .merge(ollama::create_router())
        .merge(dashboard::create_router())
        .merge(management::create_router())
        .merge(files::create_router())
        .merge(named_templates::create_router())
        .merge(household_cost::create_router())
        .merge(recording::create_router())
        .merge(records::create_router())
        .with_state(server);
    router
        .fallback(async |uri: Uri| {
            ApiError::new(
                StatusCode::NOT_FOUND,
                format!(
                    "no route for {}; a box has OpenAI's chat, completion and model routes under /v1, and Ollama's under /api",
                    uri.path()
                ),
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
        .layer(middleware::from_fn_with_state(wait_log, generation::count_unauthorized))
        .layer(middleware::from_fn(error::translate_ollama_errors))
}

/// For the `created` fields that the APIs require, and to detect a system suspend. It may be wrong by decades.
#[expect(clippy::disallowed_methods, reason = "no result depends on it")]
fn read_wall_clock() -> jiff::Timestamp {
    jiff::Timestamp::now()
}
