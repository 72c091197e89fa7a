//! What a box reports about itself. It contains no prompt text.

use std::path::PathBuf;
use std::sync::Arc;

use kvmesh_core::digest::Fingerprint;
use kvmesh_engine::StateReuse;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::Neighbor;
use kvmesh_node::{Node, NodeStatus};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::failures::RecentFailures;
use super::inventory::TemplateReport;
use super::waits::{WaitLog, WaitReport, get_percentile_s};
use crate::rollout::status::{RolloutReport, SharedStatus};

/// Room for a few blocks of a real model and for the operator's records.
pub const MIN_FLASH_FREE_BYTES: u64 = 50_000_000;
pub const MAX_NAME_BYTES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BoxReport {
    pub version: String,
    pub model_name: String,
    pub fingerprint: Fingerprint,
    pub uptime_s: u64,
    pub is_sharing: bool,
    pub can_reuse_state: bool,
    pub cache_budget_bytes: u64,
    pub flash_free_bytes: Option<u64>,
    pub failed_save_count: u64,
    pub failed_audit_count: u64,
    pub neighbor_count: usize,
    pub reachable_neighbor_count: usize,
    /// Staged texts first, because the basic format truncates the list.
    pub templates: Vec<TemplateReport>,
    #[serde(default)]
    pub rollouts: Vec<RolloutReport>,
    /// It reveals when a household uses its box, so `redact_usage` restricts it.
    pub usage: Option<Usage>,
}

impl BoxReport {
    pub fn is_low_on_flash(&self) -> bool {
        self.flash_free_bytes
            .is_some_and(|bytes| bytes < MIN_FLASH_FREE_BYTES)
    }

    /// Unless the box shares and the viewer `has_grant`, removes every figure that a prompt changes,
    /// and keeps the problems. Free flash, for one, reveals each private prompt's time and length.
    pub fn redact_usage(&mut self, has_grant: bool) {
        if self.is_sharing && has_grant {
            return;
        }
        self.usage = None;
        self.flash_free_bytes = self.is_low_on_flash().then_some(0);
        self.failed_save_count = self.failed_save_count.min(1);
        self.failed_audit_count = self.failed_audit_count.min(1);
    }

    /// For a box that does not share, also removes the flags that a prompt can change: it caches a
    /// template, fills the card, fails a save, or recomputes a block of an earlier release.
    pub fn redact_prompt_effects(&mut self) {
        if self.is_sharing {
            return;
        }
        for template in &mut self.templates {
            template.is_cached = false;
        }
        (
            self.flash_free_bytes,
            self.failed_save_count,
            self.failed_audit_count,
        ) = (None, 0, 0);
    }

    /// Whether the report of another box is fit to be summed and shown.
    pub fn is_well_formed(&self) -> bool {
        self.version.len().max(self.model_name.len()) <= MAX_NAME_BYTES
            && (self.usage.as_ref()).is_none_or(|usage| {
                let mut ttfts_s = usage.median_ttft_s.into_iter().chain(usage.p95_ttft_s);
                usage.saved_time_s.abs() < f64::from(f32::MAX) && ttfts_s.all(f32::is_finite)
            })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub prompt_count: u64,
    pub median_ttft_s: Option<f32>,
    pub p95_ttft_s: Option<f32>,
    pub saved_time_s: f64,
    pub cache_used_bytes: u64,
    pub fetched_bytes: u64,
    pub uploaded_bytes: u64,
    /// All that the box has sent to the mesh, which is its airtime.
    pub sent_bytes: u64,
    pub recent_failures: Option<RecentFailures>,
}

#[derive(Clone)]
pub struct Reporter {
    pub node: Node,
    pub wait_log: Arc<Mutex<WaitLog>>,
    pub rollouts: SharedStatus,
    data_directory: PathBuf,
    start_time: Instant,
}

impl Reporter {
    pub fn new(node: Node, data_directory: PathBuf, rollouts: SharedStatus) -> Self {
        Self {
            node,
            rollouts,
            wait_log: Arc::default(),
            data_directory,
            start_time: Instant::now(),
        }
    }

    pub fn report_waits(&self) -> Option<WaitReport> {
        self.wait_log.lock().create_report()
    }

    pub fn create_report(&self, status: &NodeStatus) -> BoxReport {
        let info = self.node.model_info();
        let neighbors = list_neighbors(&self.node);
        let free_space = rustix::fs::statvfs(&self.data_directory).ok();
        let mut templates = Vec::from_iter(&status.published_templates);
        templates.sort_by_key(|template| !template.is_staged);
        let is_log_failing = self
            .node
            .mesh()
            .is_some_and(|mesh| mesh.log().is_save_failing());
        BoxReport {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            model_name: info.name[..info.name.floor_char_boundary(MAX_NAME_BYTES)].to_owned(),
            fingerprint: info.fingerprint,
            uptime_s: self.start_time.elapsed().as_secs(),
            is_sharing: self.node.neighbors().is_some(),
            can_reuse_state: !matches!(info.state_reuse, StateReuse::Unsupported { .. }),
            cache_budget_bytes: status.cache_budget_bytes,
            flash_free_bytes: free_space.map(|space| space.f_bavail.saturating_mul(space.f_frsize)),
            failed_save_count: status.failed_save_count + u64::from(is_log_failing),
            failed_audit_count: status.failed_audit_count,
            neighbor_count: neighbors.len(),
            reachable_neighbor_count: count_reachable(&neighbors),
            templates: templates.into_iter().map(TemplateReport::from).collect(),
            rollouts: self.rollouts.lock().reports.clone(),
            usage: Some(summarize_usage(
                status,
                &self.wait_log.lock(),
                self.node.mesh(),
            )),
        }
    }
}

/// Returns no neighbors if the box is not enrolled, or does not share.
pub fn list_neighbors(node: &Node) -> Vec<Neighbor> {
    (node.neighbors()).map_or_else(Vec::new, |neighbors| neighbors.get_neighbors())
}

pub fn count_reachable(neighbors: &[Neighbor]) -> usize {
    let is_reachable = |neighbor: &&Neighbor| neighbor.is_reachable;
    neighbors.iter().filter(is_reachable).count()
}

fn summarize_usage(status: &NodeStatus, wait_log: &WaitLog, mesh: Option<&Mesh>) -> Usage {
    let waits = wait_log.create_report();
    let get_percentile =
        |percent| Some(get_percentile_s(&waits.as_ref()?.centiseconds, percent)? as f32);
    Usage {
        recent_failures: wait_log.failures.summarize_recent(),
        prompt_count: status.prompt_count,
        median_ttft_s: get_percentile(50),
        p95_ttft_s: get_percentile(95),
        saved_time_s: status.saved_time_s,
        cache_used_bytes: status.shared_bytes + status.private_bytes,
        fetched_bytes: status.fetched_bytes,
        uploaded_bytes: status.uploaded_bytes,
        sent_bytes: mesh
            .map(|mesh| mesh.transport().get_traffic())
            .map_or(0, |traffic| {
                traffic.control.sent_bytes + traffic.block.sent_bytes
            }),
    }
}
