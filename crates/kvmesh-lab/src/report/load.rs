//! The traffic and compute of a run, for the mesh and by node.

use anyhow::{Result, ensure};
use kvmesh_core::trace::Event;
use serde::Serialize;

use super::prompts::iterate_measured_prompts;
use crate::evidence::{Evidence, PromptOutcome};
use crate::links::TrafficCounters;
use crate::workload::Workload;

pub(crate) const DAY_S: f64 = 86_400.0;
/// Of airtime and of compute, for the history's background work.
pub(crate) const MAX_BACKGROUND_SHARE: f64 = 0.1;

#[derive(Debug, Serialize)]
pub struct MeshRates {
    pub packets_per_s: f64,
    pub bytes_per_s: f64,
    pub control_packets_per_s: f64,
    pub control_bytes_per_s: f64,
    /// The mean number of frames on the air.
    pub airtime_s_per_s: f64,
    pub path_floods_per_s: f64,
}

/// Of the history's span, or of a day if that is longer, at the busiest node.
#[derive(Debug, Serialize)]
pub struct HistoryShares {
    pub airtime_share: f64,
    pub background_compute_share: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeLoad {
    pub prompt_count: usize,
    pub computed_tokens: usize,
    pub received_lookup_count: usize,
    pub saved_tokens: usize,
    pub background_compute_s: f64,
    pub sent_bytes: u64,
}

impl MeshRates {
    pub(super) fn new(start: &TrafficCounters, end: &TrafficCounters, duration_s: f64) -> Self {
        let compute_rate = |get_count: fn(&TrafficCounters) -> u64| {
            (get_count(end) - get_count(start)) as f64 / duration_s
        };
        Self {
            packets_per_s: compute_rate(|counters| {
                counters.control_packets + counters.block_packets
            }),
            bytes_per_s: compute_rate(|counters| counters.control_bytes + counters.block_bytes),
            control_packets_per_s: compute_rate(|counters| counters.control_packets),
            control_bytes_per_s: compute_rate(|counters| counters.control_bytes),
            path_floods_per_s: compute_rate(|counters| counters.path_floods),
            airtime_s_per_s: (end.airtime_s - start.airtime_s) / duration_s,
        }
    }
}

impl HistoryShares {
    pub(super) fn check_budgets(&self) -> Result<()> {
        ensure!(
            self.airtime_share.max(self.background_compute_share) < MAX_BACKGROUND_SHARE,
            "the history's airtime_share {:.3} and background_compute_share {:.3} must be under {MAX_BACKGROUND_SHARE}",
            self.airtime_share,
            self.background_compute_share,
        );
        Ok(())
    }
}

pub(super) fn compute_history_shares(workload: &Workload, evidence: &Evidence) -> HistoryShares {
    let available_s = workload
        .events
        .first()
        .map_or(0.0, |event| -event.at_s)
        .max(DAY_S);
    let airtimes_s = evidence
        .history_traffic
        .nodes
        .iter()
        .map(|node| node.control_airtime_s);
    let compute_times_s = evidence.traces.iter().map(|trace| {
        let history = trace.iter().filter(|item| item.time_s < 0.0);
        history.fold(0.0, |sum_s, item| match item.value {
            Event::BackgroundCompute { duration_s, .. } => sum_s + duration_s,
            _ => sum_s,
        })
    });
    HistoryShares {
        airtime_share: airtimes_s.fold(0.0, f64::max) / available_s,
        background_compute_share: compute_times_s.fold(0.0, f64::max) / available_s,
    }
}

pub(super) fn compute_node_loads(
    evidence: &Evidence,
    start: &TrafficCounters,
    end: &TrafficCounters,
) -> Vec<NodeLoad> {
    let mut loads = vec![NodeLoad::default(); evidence.traces.len()];
    for prompt in iterate_measured_prompts(evidence) {
        loads[prompt.node].prompt_count += 1;
        if let PromptOutcome::Answered { sources, .. } = &prompt.outcome {
            loads[prompt.node].computed_tokens += sources.computed_tokens;
        }
    }
    for (node, load) in loads.iter_mut().enumerate() {
        load.sent_bytes = end.nodes[node].sent_bytes - start.nodes[node].sent_bytes;
        for item in evidence.traces[node]
            .iter()
            .filter(|item| item.time_s >= 0.0)
        {
            match &item.value {
                Event::LookupReceived { .. } => load.received_lookup_count += 1,
                Event::BlockSaved { id, .. } => load.saved_tokens += usize::from(id.token_count),
                Event::BackgroundCompute { duration_s, .. } => {
                    load.background_compute_s += duration_s
                }
                _ => {}
            }
        }
    }
    loads
}
