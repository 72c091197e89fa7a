//! How fast a rollout's file has spread, and at what cost.

use std::collections::BTreeMap;

use kvmesh_core::trace::Event;
use kvmesh_node::distribution::chunk::count_chunks;
use serde::Serialize;

use crate::evidence::{Evidence, Timed};

#[derive(Debug, Serialize)]
pub struct RolloutTotals {
    /// From the event until each node first had the file, by node index.
    pub completion_times_s: Vec<Option<f64>>,
    /// The chunks that all nodes received, in copies of the file.
    pub received_copy_count: f64,
    /// The same for the chunks that the busiest holder sent.
    pub max_sent_copy_count: f64,
    /// The longest time for which one radio waited for chunks and blocks in the measured period,
    /// between the event and the last chunk.
    pub busiest_domain_airtime_s: f64,
    /// That, as a share of that period.
    pub busiest_domain_share: f64,
}

impl RolloutTotals {
    pub(super) fn new(evidence: &Evidence) -> Option<Self> {
        let Timed {
            time_s: start_s,
            value: event,
        } = evidence.rollouts.last()?;
        let id = event.compute_file_id();
        let completion_times_s = Vec::from_iter(evidence.traces.iter().map(|trace| {
            let completion = Event::FileCompleted { hash: id.hash };
            Some(trace.iter().find(|item| item.value == completion)?.time_s - start_s)
        }));
        let (mut sent_copy_counts, mut end_s) = (BTreeMap::<_, f64>::new(), *start_s);
        for item in (evidence.traces.iter().flatten()).filter(|item| item.time_s >= *start_s) {
            if let Event::ChunkReceived { source } = item.value {
                end_s = end_s.max(item.time_s);
                *sent_copy_counts.entry(source).or_default() += 1.0 / count_chunks(&id) as f64;
            }
        }
        let samples = &evidence.traffic_samples;
        let last_index = samples.len() - 1;
        let first = &samples[samples
            .partition_point(|sample| sample.time_s <= *start_s)
            .saturating_sub(1)];
        let last = &samples[samples
            .partition_point(|sample| sample.time_s <= end_s)
            .min(last_index)];
        let airtime_s = std::iter::zip(&first.value.nodes, &last.value.nodes)
            .map(|(first, last)| last.transfer_airtime_s - first.transfer_airtime_s)
            .fold(0.0, f64::max);
        Some(Self {
            completion_times_s,
            received_copy_count: sent_copy_counts.values().sum(),
            max_sent_copy_count: sent_copy_counts.into_values().fold(0.0, f64::max),
            busiest_domain_airtime_s: airtime_s,
            busiest_domain_share: airtime_s / (last.time_s - first.time_s).max(f64::MIN_POSITIVE),
        })
    }

    pub fn format_summary(&self) -> String {
        let times_s = self.completion_times_s.iter().flatten().copied();
        format!(
            "rollout: {} of {} nodes have the file, the last after {:.0} s; {:.1} copies were sent, at most {:.1} by one node; \
             transfers took {:.1} % of the busiest collision domain",
            times_s.clone().count(),
            self.completion_times_s.len(),
            times_s.fold(0.0, f64::max),
            self.received_copy_count,
            self.max_sent_copy_count,
            100.0 * self.busiest_domain_share,
        )
    }
}
