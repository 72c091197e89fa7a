//! The resources that the nodes used on one day, and their limits.

use std::collections::BTreeSet;

use kvmesh_core::trace::Event;
use kvmesh_engine::stand_in::STATE_BYTES_PER_TOKEN;

use super::count_stable_nodes;
use super::sample::NodeSample;
use crate::evidence::Evidence;
use crate::fuzz::Findings;
use crate::report::{DAY_S, MAX_BACKGROUND_SHARE};

/// The documented limit of background writes, here applied to all writes.
const MAX_DAILY_WRITE_BYTES: f64 = 1e9;

#[derive(Debug, Default)]
pub struct DayReport {
    /// Of the stable nodes, at the end of the day.
    pub mean_heap_bytes: f64,
    pub max_heap_bytes: f64,
    pub mean_state_file_bytes: f64,
    /// The same without outdated records and the templates' histories.
    pub mean_current_state_bytes: f64,
    /// These are the maxima over all nodes.
    pub written_bytes: f64,
    pub background_compute_share: f64,
    pub control_airtime_share: f64,
}

impl DayReport {
    pub(super) fn new(
        evidence: &Evidence,
        end_s: f64,
        before: &[NodeSample],
        after: &[NodeSample],
    ) -> Self {
        let stable_nodes = &after[..count_stable_nodes(after.len())];
        let compute_mean = |get_bytes: fn(&NodeSample) -> u64| {
            stable_nodes.iter().map(get_bytes).sum::<u64>() as f64 / stable_nodes.len() as f64
        };
        let mut report = Self {
            mean_heap_bytes: compute_mean(|sample| sample.heap_bytes),
            max_heap_bytes: stable_nodes
                .iter()
                .map(|sample| sample.heap_bytes)
                .fold(0, u64::max) as f64,
            mean_state_file_bytes: compute_mean(|sample| sample.state_file_bytes),
            mean_current_state_bytes: compute_mean(|sample| {
                sample.state_file_bytes - sample.record_file_bytes + sample.current_record_bytes
            }),
            ..Self::default()
        };
        for ((trace, before), after) in evidence.traces.iter().zip(before).zip(after) {
            let (mut written_bytes, mut compute_s) =
                (after.written_bytes - before.written_bytes, 0.0);
            let mut staged_keys = BTreeSet::new();
            for event in trace
                .iter()
                .filter(|event| (end_s - DAY_S..end_s).contains(&event.time_s))
            {
                match event.value {
                    // The save of a staged block only renames its file.
                    Event::BlockSaved { id } if staged_keys.remove(&id.key) => {}
                    Event::BlockStaged { id } if !staged_keys.insert(id.key) => {}
                    Event::BlockSaved { id } | Event::BlockStaged { id } => {
                        written_bytes += u64::from(id.token_count) * STATE_BYTES_PER_TOKEN as u64
                    }
                    Event::StagedBlockRemoved { key } => drop(staged_keys.remove(&key)),
                    Event::BackgroundCompute { duration_s } => compute_s += duration_s,
                    _ => {}
                }
            }
            let airtime_s = after.control_airtime_s - before.control_airtime_s;
            report.written_bytes = report.written_bytes.max(written_bytes as f64);
            report.background_compute_share =
                report.background_compute_share.max(compute_s / DAY_S);
            report.control_airtime_share = report.control_airtime_share.max(airtime_s / DAY_S);
        }
        report
    }

    pub(super) fn check_limits(&self, day: u32, findings: &Findings) {
        for (kind, value, limit) in [
            ("flash_writes", self.written_bytes, MAX_DAILY_WRITE_BYTES),
            (
                "background_compute",
                self.background_compute_share,
                MAX_BACKGROUND_SHARE,
            ),
            (
                "control_airtime",
                self.control_airtime_share,
                MAX_BACKGROUND_SHARE,
            ),
        ] {
            findings.check(kind, value <= limit, || {
                format!("{value:.3} on day {day}; the limit is {limit}")
            });
        }
    }
}
