//! The announced records that this box lacks, and which holder it asks for each.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{MAX_RECORD_BYTES, RecordId};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::links::LinkTable;
use crate::protocol::{Announcement, MAX_CHUNK_BYTES, MIN_RECORD_BYTES};

const MAX_QUEUED_COUNT_PER_PEER: usize = 8192;
/// A box that missed a few minutes lacks fewer records, and one that is joining lacks more.
const BULK_RECORD_COUNT: usize = 100;
/// In chunks. An occasional large record, such as a trending text, spreads fast, and a stream of
/// them cannot saturate slow links.
pub const EXPEDITED_LIMIT: BudgetLimit = BudgetLimit {
    burst: 12.0,
    refill_per_s: 0.05,
};
const MAX_HOLDER_COUNT: usize = 16;

struct Holder {
    id: NodeId,
    /// As this holder announced it.
    size_bytes: usize,
}

struct MissingRecord {
    /// Never empty. The first is being asked, and the others are the fallback.
    holders: Vec<Holder>,
    /// Whether an operator's or a resident's command waits for the record.
    is_urgent: bool,
}

#[derive(Default)]
pub struct PullQueue {
    missing_records: BTreeMap<RecordId, MissingRecord>,
    /// A peer has an entry while its download task runs.
    queues: BTreeMap<NodeId, VecDeque<RecordId>>,
    /// Peers whose download task has yet to be started.
    pub new_peers: Vec<NodeId>,
    /// When each peer last failed to deliver records that it had announced.
    pub failure_times: BTreeMap<NodeId, Instant>,
    /// Whether `BULK_RECORD_COUNT` records were missing since the queue was last empty.
    is_bulk: bool,
    /// Held while closures are downloaded ahead of the queues.
    pub closure_lock: Arc<Mutex<()>>,
}

/// Records that fit in one chunk, or one larger record.
pub struct PullGroup {
    pub ids: Vec<RecordId>,
    pub size_bytes: usize,
}

impl PullQueue {
    pub fn is_empty(&self) -> bool {
        self.missing_records.is_empty()
    }

    /// Whether this box is downloading a member list.
    pub fn is_bulk(&self) -> bool {
        self.is_bulk && !self.is_empty()
    }

    pub fn contains(&self, id: &RecordId) -> bool {
        self.missing_records.contains_key(id)
    }

    pub fn mark_urgent(&mut self, id: RecordId) {
        (self.missing_records.entry(id)).and_modify(|missing| missing.is_urgent = true);
    }

    pub fn is_urgent(&self, id: &RecordId) -> bool {
        (self.missing_records.get(id)).is_some_and(|missing| missing.is_urgent)
    }

    pub fn has_failed_since(&self, peer: &NodeId, time: Instant) -> bool {
        (self.failure_times.get(peer)).is_some_and(|failure_time| *failure_time >= time)
    }

    /// Returns the peers that announced `id`.
    pub fn complete(&mut self, id: &RecordId) -> Vec<NodeId> {
        self.missing_records
            .remove(id)
            .map(|missing| missing.holders.iter().map(|holder| holder.id).collect())
            .unwrap_or_default()
    }

    /// A nearby holder takes over from a distant one.
    pub fn add_holder(&mut self, peer: NodeId, announcement: Announcement, link_table: &LinkTable) {
        let size_bytes = announcement.size_bytes as usize;
        if !(MIN_RECORD_BYTES..=MAX_RECORD_BYTES).contains(&size_bytes) {
            return;
        }
        let holder = Holder {
            id: peer,
            size_bytes,
        };
        self.is_bulk = self.is_bulk() || self.missing_records.len() >= BULK_RECORD_COUNT;
        let is_queue_full = self
            .queues
            .get(&peer)
            .is_some_and(|queue| queue.len() >= MAX_QUEUED_COUNT_PER_PEER);
        match self.missing_records.entry(announcement.id) {
            Entry::Occupied(entry) => {
                let holders = &mut entry.into_mut().holders;
                if holders.len() == MAX_HOLDER_COUNT
                    || holders.iter().any(|holder| holder.id == peer)
                {
                    return;
                }
                if !is_queue_full
                    && link_table.is_nearby(&peer)
                    && !link_table.is_nearby(&holders[0].id)
                {
                    holders.insert(0, holder);
                    self.enqueue(peer, announcement.id);
                } else {
                    holders.push(holder);
                }
            }
            Entry::Vacant(entry) => {
                if !is_queue_full {
                    entry.insert(MissingRecord {
                        holders: vec![holder],
                        is_urgent: false,
                    });
                    self.enqueue(peer, announcement.id);
                }
            }
        }
    }

    fn enqueue(&mut self, peer: NodeId, id: RecordId) {
        let create_queue = || {
            self.new_peers.push(peer);
            VecDeque::new()
        };
        self.queues
            .entry(peer)
            .or_insert_with(create_queue)
            .push_back(id);
    }

    /// Passes `id` to its next holder, if it is still missing after a request to `peer`.
    pub fn remove_holder(&mut self, peer: &NodeId, id: RecordId) {
        let Some(missing) = self.missing_records.get_mut(&id) else {
            return;
        };
        let was_first = missing.holders[0].id == *peer;
        missing.holders.retain(|holder| holder.id != *peer);
        match missing.holders.first().map(|holder| holder.id) {
            Some(next_peer) if was_first => self.enqueue(next_peer, id),
            Some(_) => {}
            None => drop(self.missing_records.remove(&id)),
        }
    }

    /// Makes `peer` the last holder of the records that wait for it and have another.
    pub fn rotate_holders(&mut self, peer: &NodeId) {
        let mut moves = Vec::new();
        for (id, MissingRecord { holders, .. }) in &mut self.missing_records {
            if holders.len() > 1 && holders[0].id == *peer {
                holders.rotate_left(1);
                moves.push((holders[0].id, *id));
            }
        }
        for (next_peer, id) in moves {
            self.enqueue(next_peer, id);
        }
        if let Some(queue) = self.queues.get_mut(peer) {
            queue.retain(|id| {
                (self.missing_records.get(id)).is_some_and(|missing| missing.holders[0].id == *peer)
            });
        }
    }

    /// Returns `None` once the queue of `peer` is empty. Its download task must then end.
    pub fn take_group(&mut self, peer: &NodeId) -> Option<PullGroup> {
        let queue = self.queues.get_mut(peer)?;
        let mut group = PullGroup {
            ids: Vec::new(),
            size_bytes: 0,
        };
        while let Some(id) = queue.front() {
            if let Some(missing) = self.missing_records.get(id)
                && let Holder {
                    id: holder,
                    size_bytes,
                } = missing.holders[0]
                && holder == *peer
            {
                if !group.ids.is_empty() && group.size_bytes + size_bytes > MAX_CHUNK_BYTES {
                    break;
                }
                group.ids.push(*id);
                group.size_bytes += size_bytes;
            }
            queue.pop_front();
        }
        if group.ids.is_empty() {
            self.queues.remove(peer);
            return None;
        }
        Some(group)
    }
}
