//! The node's counters in Prometheus's text format.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;

use super::Server;
use crate::status::waits::{WaitLog, WaitSummary};
use crate::status::{count_reachable, list_neighbors};

pub async fn get_metrics(State(server): State<Arc<Server>>) -> impl IntoResponse {
    let node = &server.node;
    let status = node.get_status();
    let wait_log = server.reporter.wait_log.lock().clone();
    let sources = status.token_sources;
    let neighbors = list_neighbors(node);
    let reachable_count = count_reachable(&neighbors);
    let member_count = node.mesh().map_or(0, |mesh| mesh.get_members().len());
    let traffic = node
        .mesh()
        .map(|mesh| mesh.transport().get_traffic())
        .unwrap_or_default();
    #[rustfmt::skip]
    let metrics = [
        ("prompts_total", status.prompt_count as f64, "Prompts processed."),
        ("abandoned_prompts_total", wait_log.total_abandoned_count as f64, "Prompts that ended before their client got a token."),
        ("queued_prompts", status.queued_prompt_count as f64, "Prompts in the queue."),
        ("local_tokens_total", sources.local_tokens as f64, "Prompt tokens whose state this box held."),
        ("fetched_tokens_total", sources.fetched_tokens as f64, "Prompt tokens whose state was fetched."),
        ("computed_tokens_total", sources.computed_tokens as f64, "Prompt tokens that were computed."),
        ("saved_seconds_total", status.saved_time_s, "Estimated prefill time saved by cached state."),
        ("prefill_tokens_per_second", status.prefill_tokens_per_s, "Measured prefill rate."),
        ("cache_budget_bytes", status.cache_budget_bytes as f64, "Limit of the cache's size."),
        ("shared_blocks", status.shared_block_count as f64, "Saved blocks of templates."),
        ("shared_bytes", status.shared_bytes as f64, "Size of the saved blocks of templates."),
        ("private_blocks", status.private_block_count as f64, "Saved private blocks."),
        ("private_bytes", status.private_bytes as f64, "Size of the saved private blocks."),
        ("flash_written_bytes_total", status.flash_written_bytes as f64, "Block bytes written to flash."),
        ("failed_saves_total", status.failed_save_count as f64, "Blocks that could not be saved."),
        ("fetched_bytes_total", status.fetched_bytes as f64, "State received from other boxes."),
        ("failed_fetches_total", status.failed_fetch_count as f64, "Fetches that failed."),
        ("uploaded_bytes_total", status.uploaded_bytes as f64, "State sent to other boxes."),
        ("refused_uploads_total", status.refused_upload_count as f64, "Requests of other boxes that were refused."),
        ("background_compute_seconds_total", status.background_compute_s, "Engine time that no prompt waited for."),
        ("audited_blocks_total", status.audited_block_count as f64, "Fetched blocks that were recomputed."),
        ("failed_audits_total", status.failed_audit_count as f64, "Fetched blocks that differed from their recomputation."),
        ("control_sent_packets_total", traffic.control.sent_packets as f64, "Packets sent, except those of block transfers."),
        ("control_sent_bytes_total", traffic.control.sent_bytes as f64, "Bytes sent, except those of block transfers."),
        ("block_sent_bytes_total", traffic.block.sent_bytes as f64, "Bytes sent in block transfers, with overhead."),
        ("members", member_count as f64, "Known members of the mesh, including this box."),
        ("neighbors", neighbors.len() as f64, "Neighbors."),
        ("reachable_neighbors", reachable_count as f64, "Neighbors that are reachable."),
    ];
    let text = metrics.map(|(name, value, help)| {
        let metric_type = if name.ends_with("_total") { "counter" } else { "gauge" };
        format!("# HELP kvmesh_{name} {help}\n# TYPE kvmesh_{name} {metric_type}\nkvmesh_{name} {value}\n")
    });
    (
        [(
            header::CONTENT_TYPE,
            "text/plain; version=0.0.4; charset=utf-8",
        )],
        text.concat() + &format_wait_summary(&wait_log),
    )
}

fn format_wait_summary(log: &WaitLog) -> String {
    let name = "kvmesh_ttft_seconds";
    let mut text = format!(
        "# HELP {name} Time from a request's arrival to its first token or its abandonment.\n# TYPE {name} summary\n"
    );
    if let Some(summary) = WaitSummary::pool_reports(&log.create_report()) {
        for (quantile, value) in [(0.5, summary.p50_s), (0.99, summary.p99_s)] {
            text += &format!("{name}{{quantile=\"{quantile}\"}} {value}\n");
        }
    }
    text + &format!(
        "{name}_sum {}\n{name}_count {}\n",
        log.total_ttft_s, log.total_count
    )
}
