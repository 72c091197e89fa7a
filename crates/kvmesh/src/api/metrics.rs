//! The node's counters in the OpenMetrics text format, for Prometheus.

use std::fmt::{self, Write};
use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::encoding::text::{encode, encode_eof, encode_registry};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde::Serialize;

use super::management::require_viewer;
use super::{ApiError, Server};
use crate::status::building::BoxFilter;
use crate::status::failures::FailureCause;
use crate::status::waits::{WaitLog, WaitSummary};
use crate::status::{count_reachable, list_neighbors};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn get_metrics(State(server): State<Arc<Server>>) -> impl IntoResponse {
    let wait_log = server.reporter.wait_log.lock().clone();
    let mut text = String::new();
    encode_registry(&mut text, &collect_metrics(&server, &wait_log))
        .and_then(|()| encode_wait_summary(&mut text, &wait_log))
        .and_then(|()| encode_eof(&mut text))
        .expect("writing to a String cannot fail");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)
}

/// Polls the zone's boxes for some seconds, and returns the results so far. It names no flat.
pub async fn get_building_metrics(
    State(server): State<Arc<Server>>,
) -> Result<impl IntoResponse, ApiError> {
    let viewer = require_viewer(&server)?;
    let status = viewer.collect_status(None, &BoxFilter::default()).await;
    #[rustfmt::skip]
    let gauges = [
        ("boxes", status.totals.box_count, "Members of this box's zone"),
        ("pending_boxes", status.pending_count, "Boxes whose poll is due or running"),
        ("problem_boxes", status.totals.problem_box_count, "Boxes with any problem"),
        ("warnings", status.warnings.len(), "Warnings of the building view"),
    ];
    let mut registry = Registry::with_prefix("kvmesh_building");
    for (name, value, help) in gauges {
        registry.register(name, help, ConstGauge::new(value as u64));
    }
    let problems = Family::<_, Gauge>::default();
    for group in &status.problem_groups {
        (problems.get_or_create(&create_label("code", group.code))).set(group.box_count as i64);
    }
    registry.register("problems", "Boxes with each problem", problems);
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a String cannot fail");
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], text))
}

/// The encoder appends `_total` to a counter's name.
fn collect_metrics(server: &Server, wait_log: &WaitLog) -> Registry {
    let node = &server.node;
    let status = node.get_status();
    let sources = status.token_sources;
    let neighbors = list_neighbors(node);
    let reachable_count = count_reachable(&neighbors);
    let member_count = node.mesh().map_or(0, |mesh| mesh.get_members().len());
    let traffic = node
        .mesh()
        .map(|mesh| mesh.transport().get_traffic())
        .unwrap_or_default();
    #[rustfmt::skip]
    let counters = [
        ("prompts", status.prompt_count, "Prompts processed"),
        ("abandoned_prompts", wait_log.total_abandoned_count, "Prompts that ended before their client got a token"),
        ("local_tokens", sources.local_tokens as u64, "Prompt tokens whose state this box held"),
        ("fetched_tokens", sources.fetched_tokens as u64, "Prompt tokens whose state was fetched"),
        ("computed_tokens", sources.computed_tokens as u64, "Prompt tokens that were computed"),
        ("flash_written_bytes", status.flash_written_bytes, "Block bytes written to flash"),
        ("failed_saves", status.failed_save_count, "Blocks that could not be saved"),
        ("fetched_bytes", status.fetched_bytes, "State received from other boxes"),
        ("failed_fetches", status.failed_fetch_count, "Fetches that failed"),
        ("uploaded_bytes", status.uploaded_bytes, "State sent to other boxes"),
        ("refused_uploads", status.refused_upload_count, "Requests of other boxes that were refused"),
        ("audited_blocks", status.audited_block_count, "Fetched blocks that were recomputed"),
        ("failed_audits", status.failed_audit_count, "Fetched blocks that differed from their recomputation"),
        ("control_sent_packets", traffic.control.sent_packets, "Packets sent, except those of block transfers"),
        ("control_sent_bytes", traffic.control.sent_bytes, "Bytes sent, except those of block transfers"),
        ("block_sent_bytes", traffic.block.sent_bytes, "Bytes sent in block transfers, with overhead"),
    ];
    #[rustfmt::skip]
    let time_counters = [
        ("saved_seconds", status.saved_time_s, "Estimated prefill time saved by cached state"),
        ("background_compute_seconds", status.background_compute_s, "Engine time that no prompt waited for"),
    ];
    #[rustfmt::skip]
    let gauges = [
        ("queued_prompts", status.queued_prompt_count as u64, "Prompts in the queue"),
        ("cache_budget_bytes", status.cache_budget_bytes, "Limit of the cache's size"),
        ("shared_blocks", status.shared_block_count as u64, "Saved blocks of templates"),
        ("shared_bytes", status.shared_bytes, "Size of the saved blocks of templates"),
        ("private_blocks", status.private_block_count as u64, "Saved private blocks"),
        ("private_bytes", status.private_bytes, "Size of the saved private blocks"),
        ("members", member_count as u64, "Known members of the mesh, including this box"),
        ("neighbors", neighbors.len() as u64, "Neighbors"),
        ("reachable_neighbors", reachable_count as u64, "Neighbors that are reachable"),
    ];
    let mut registry = Registry::with_prefix("kvmesh");
    for (name, value, help) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    for (name, value, help) in time_counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    for (name, value, help) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    registry.register(
        "prefill_tokens_per_second",
        "Measured prefill rate",
        ConstGauge::new(status.prefill_tokens_per_s),
    );
    let failures = Family::<_, Counter>::default();
    for cause in FailureCause::ALL {
        let count = wait_log.failures.total_counts.get(&cause).unwrap_or(&0);
        (failures.get_or_create(&create_label("cause", cause))).inc_by(*count);
    }
    registry.register(
        "failed_requests",
        "Requests that were refused or failed",
        failures,
    );
    registry
}

/// The label's value is the variant's name in JSON.
fn create_label(name: &'static str, variant: impl Serialize) -> [(&'static str, String); 1] {
    let value = serde_json::json!(variant);
    [(name, value.as_str().unwrap_or_default().to_owned())]
}

/// `prometheus-client` has no summary type.
fn encode_wait_summary(text: &mut String, log: &WaitLog) -> fmt::Result {
    let name = "kvmesh_ttft_seconds";
    let help = "Time from a request's arrival to its first token or its abandonment.";
    writeln!(text, "# HELP {name} {help}\n# TYPE {name} summary")?;
    if let Some(summary) = WaitSummary::pool_reports(&log.create_report()) {
        for (quantile, value) in [(0.5, summary.p50_s), (0.99, summary.p99_s)] {
            writeln!(text, "{name}{{quantile=\"{quantile}\"}} {value}")?;
        }
    }
    writeln!(text, "{name}_sum {}", log.total_ttft_s)?;
    writeln!(text, "{name}_count {}", log.total_count)
}
