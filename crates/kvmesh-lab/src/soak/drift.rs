//! Checks that a store's files, its index and the neighbors' copies of its summary agree.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::filter::BloomFilter;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, BlockKey, Scope};
use kvmesh_core::trace::Event;

use super::sample::NodeSample;
use crate::evidence::{Evidence, Timed};
use crate::fuzz::Findings;

/// A store or a neighbor list that has changed within this time may still be on its way.
const SETTLING_TIME_S: f64 = 600.0;

/// `samples` are by node index, and were taken at `time_s` while all nodes were connected.
pub fn check_drift(evidence: &Evidence, time_s: f64, samples: &[NodeSample], findings: &Findings) {
    let get_trace = |node: usize| {
        let trace = &evidence.traces[node];
        &trace[..trace.partition_point(|event| event.time_s <= time_s)]
    };
    let mut stable_blocks = BTreeMap::new();
    for (node, sample) in samples.iter().enumerate() {
        let has_changed = (get_trace(node).iter().rev())
            .take_while(|event| event.time_s > time_s - SETTLING_TIME_S)
            .any(|event| {
                matches!(
                    event.value,
                    Event::BlockSaved { .. }
                        | Event::BlockRemoved { .. }
                        | Event::BlockWithheld { .. }
                        | Event::BlockServable { .. }
                )
            });
        if has_changed {
            continue;
        }
        let list_keys = |ids: &[BlockId]| ids.iter().map(|id| id.key).collect::<BTreeSet<_>>();
        let (file_keys, index_keys) = (
            list_keys(&sample.file_blocks),
            list_keys(&sample.indexed_blocks),
        );
        findings.check("store_drift", file_keys == index_keys, || {
            format!(
                "at {time_s:.0} s, node {node} has {} block files that its index lacks, and {} entries without a file",
                file_keys.difference(&index_keys).count(),
                index_keys.difference(&file_keys).count(),
            )
        });
        let withheld_keys = list_withheld_keys(get_trace(node));
        let mut blocks = sample.indexed_blocks.clone();
        blocks.retain(|id| !withheld_keys.contains(&id.key));
        stable_blocks.insert(evidence.node_ids[node], (node, blocks));
    }
    for receiver in 0..samples.len() {
        let trace = get_trace(receiver);
        for neighbor in list_stable_neighbors(trace, time_s) {
            let Some((holder, blocks)) = stable_blocks.get(&neighbor) else {
                continue;
            };
            let summary = trace.iter().rev().find_map(|event| match &event.value {
                Event::SummaryUpdated {
                    neighbor: id,
                    summary,
                } if *id == neighbor => Some(summary),
                _ => None,
            });
            findings.check("summary_drift", is_exact_summary(summary, blocks), || {
                format!("at {time_s:.0} s, node {receiver}'s copy of node {holder}'s summary differs from that store")
            });
        }
    }
}

fn list_withheld_keys(trace: &[Timed<Event>]) -> BTreeSet<BlockKey> {
    let mut keys = BTreeSet::new();
    for event in trace {
        match event.value {
            Event::BlockWithheld { key } => keys.insert(key),
            Event::BlockServable { key } => keys.remove(&key),
            _ => continue,
        };
    }
    keys
}

/// The neighbors that the node has listed throughout the settling time.
fn list_stable_neighbors(trace: &[Timed<Event>], time_s: f64) -> Vec<NodeId> {
    let mut stable: Option<Vec<NodeId>> = None;
    for event in trace.iter().rev() {
        if let Event::NeighborsChanged { neighbors } = &event.value {
            (stable.get_or_insert_with(|| neighbors.clone())).retain(|id| neighbors.contains(id));
            if event.time_s <= time_s - SETTLING_TIME_S {
                break;
            }
        }
    }
    stable.unwrap_or_default()
}

fn is_exact_summary(summary: Option<&BloomFilter>, blocks: &[BlockId]) -> bool {
    let mut shared_blocks = blocks.iter().filter(|id| id.scope == Scope::Shared);
    let Some(summary) = summary.filter(|summary| summary.byte_count() > 0) else {
        return shared_blocks.next().is_none();
    };
    let key_hashes = shared_blocks.map(|id| id.key.to_key_hash());
    *summary == BloomFilter::from_keys(summary.byte_count(), key_hashes)
}
