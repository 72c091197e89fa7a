//! Which blocks each node held at which times, according to its claims and its files.

use std::collections::BTreeMap;
use std::ops::Range;

use kvmesh_core::key::{BlockId, BlockKey};
use kvmesh_core::trace::Event;
use kvmesh_store::format::FileName;

use super::timeline::Timeline;
use crate::evidence::{BlockFile, Evidence};

/// A fault is recorded when it begins, so it can still affect a save this much later.
pub(super) const MAX_FAULT_DURATION_S: f64 = 5.0;

/// One file of a block, from its save to its removal.
pub(super) struct Holding {
    pub id: BlockId,
    /// The end is infinite if the block was never removed.
    pub period: Range<f64>,
    /// False for a file that the node has without a report: it died before reporting the save, or
    /// a power cut undid the removal.
    pub is_claimed: bool,
    /// When a `corrupt` fault damaged the file.
    pub damage_s: Option<f64>,
    /// Also set if a `corrupt` fault began just before the save.
    pub may_be_damaged: bool,
}

enum Change {
    Saved(BlockId),
    Listed(BlockId),
    Removed(BlockKey),
    Damaged(BlockKey),
    Reset,
}

/// `None` for a temporary file.
pub(super) fn parse_block_id(file: &BlockFile) -> Option<BlockId> {
    FileName::parse(&file.name).map(|name| name.id)
}

/// Returns each node's holdings in order of their start.
pub(super) fn list_holdings(evidence: &Evidence, timeline: &Timeline) -> Vec<Vec<Holding>> {
    let mut changes: Vec<Vec<_>> = evidence.traces.iter().map(|_| Vec::new()).collect();
    for (node, trace) in evidence.traces.iter().enumerate() {
        changes[node].extend(trace.iter().filter_map(|event| match event.value {
            Event::BlockSaved { id } => Some((event.time_s, Change::Saved(id))),
            Event::BlockRemoved { key } => Some((event.time_s, Change::Removed(key))),
            _ => None,
        }));
    }
    for listing in &evidence.disk_listings {
        let ids = listing.files.iter().filter_map(|file| file.verified_id);
        changes[listing.node].extend(ids.map(|id| (listing.time_s, Change::Listed(id))));
    }
    for corruption in &evidence.corrupted_files {
        let change = parse_block_id(&corruption.value.file).map(|id| Change::Damaged(id.key));
        changes[corruption.value.node].extend(change.map(|change| (corruption.time_s, change)));
    }
    let replay_node = |(node, mut changes): (usize, Vec<_>)| {
        for &reset_s in timeline.get_reset_times_s(node) {
            changes.push((reset_s, Change::Reset));
            // The process may still have saved blocks after the fault was recorded.
            let stops = timeline.get_stops(node).iter();
            let start_s = stops.map(|stop| stop.end).find(|&end_s| end_s >= reset_s);
            let latest_s = start_s
                .unwrap_or(f64::INFINITY)
                .min(reset_s + MAX_FAULT_DURATION_S);
            changes.push((latest_s, Change::Reset));
        }
        // A node that starts in the instant of a reset saves afterwards.
        changes.sort_by(|(left_s, left), (right_s, right)| {
            let is_later = |change: &Change| !matches!(change, Change::Reset);
            (left_s.total_cmp(right_s)).then(is_later(left).cmp(&is_later(right)))
        });
        replay_changes(changes)
    };
    changes.into_iter().enumerate().map(replay_node).collect()
}

fn replay_changes(changes: Vec<(f64, Change)>) -> Vec<Holding> {
    let mut holdings = Vec::<Holding>::new();
    let mut open_indexes = BTreeMap::new();
    let mut last_damage_s = BTreeMap::new();
    for (time_s, change) in changes {
        match change {
            Change::Listed(id) if open_indexes.contains_key(&id.key) => {}
            Change::Saved(id) | Change::Listed(id) => {
                if let Some(index) = open_indexes.insert(id.key, holdings.len()) {
                    holdings[index].period.end = time_s;
                }
                holdings.push(Holding {
                    id,
                    period: time_s..f64::INFINITY,
                    is_claimed: matches!(change, Change::Saved(_)),
                    damage_s: None,
                    may_be_damaged: (last_damage_s.get(&id.key))
                        .is_some_and(|damage_s| time_s - damage_s <= MAX_FAULT_DURATION_S),
                });
            }
            Change::Removed(key) => {
                if let Some(index) = open_indexes.remove(&key) {
                    holdings[index].period.end = time_s;
                }
            }
            Change::Damaged(key) => {
                last_damage_s.insert(key, time_s);
                if let Some(&index) = open_indexes.get(&key) {
                    holdings[index].damage_s.get_or_insert(time_s);
                    holdings[index].may_be_damaged = true;
                } else if let Some(holding) = (holdings.iter_mut())
                    .rfind(|holding| holding.id.key == key && holding.period.end == time_s)
                {
                    // In virtual time, a read can find the damage in the instant of its injection.
                    holding.may_be_damaged = true;
                }
            }
            Change::Reset => {
                for index in std::mem::take(&mut open_indexes).into_values() {
                    holdings[index].period.end = time_s;
                }
            }
        }
    }
    holdings
}
