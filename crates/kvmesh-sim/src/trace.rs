//! The events that simulated nodes report.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvmesh_core::filter::BloomFilter;
use kvmesh_core::identity::NodeId;
use kvmesh_core::trace::Event;

/// Neighbors receive each version of a summary at about the same time.
const RECENT_SUMMARY_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq)]
pub struct TracedEvent {
    /// Since the network was created.
    pub time: Duration,
    pub node: usize,
    pub event: Event,
}

#[derive(Default)]
pub(crate) struct Trace {
    pub events: Vec<TracedEvent>,
    /// By holder, newest first. The events of all its neighbors share these allocations.
    recent_summaries: BTreeMap<NodeId, VecDeque<BloomFilter>>,
}

impl Trace {
    /// Appends a copy of `event` that shares no memory with the node.
    pub fn copy_event(&mut self, time: Duration, node: usize, event: &Event) {
        let mut event = event.clone();
        if let Event::SummaryUpdated { neighbor, summary }
        | Event::StaleSummaryChanged {
            neighbor,
            summary: Some(summary),
        } = &mut event
        {
            let recent = self.recent_summaries.entry(*neighbor).or_default();
            let index = recent.iter().position(|other| other == summary);
            if index.is_none() {
                recent.truncate(RECENT_SUMMARY_COUNT - 1);
                recent.push_front(summary.copy_bits());
            }
            *summary = recent[index.unwrap_or(0)].clone();
        }
        self.events.push(TracedEvent { time, node, event });
    }
}
