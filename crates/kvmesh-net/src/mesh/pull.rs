//! Downloads announced records, each from one peer at a time.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{MAX_RECORD_BYTES, RecordId};
use tokio::time::Instant;

use super::Mesh;
use super::links::LinkTable;
use super::protocol::{Announcement, MAX_CHUNK_BYTES, Request, RetryPolicy};
use super::state::State;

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
/// Chunks of one record in flight. A 7 KB record takes one round trip.
const NEARBY_WINDOW_SIZE: usize = 6;
/// Distant downloads share the same few radios.
const DISTANT_WINDOW_SIZE: usize = 2;
/// No record is shorter, so a request for one chunk has few IDs.
pub const MIN_RECORD_BYTES: usize = 100;
/// Records pass to their next holder this often, so that a slow or dishonest one cannot keep them.
const HOLDER_ROTATION_INTERVAL: Duration = Duration::from_secs(20);

struct Holder {
    id: NodeId,
    /// As this holder announced it.
    size_bytes: usize,
}

struct MissingRecord {
    /// Never empty. The first is being asked, and the others are the fallback.
    holders: Vec<Holder>,
}

#[derive(Default)]
pub struct PullQueue {
    missing_records: BTreeMap<RecordId, MissingRecord>,
    /// A peer has an entry while its download task runs.
    queues: BTreeMap<NodeId, VecDeque<RecordId>>,
    /// Peers whose download task has yet to be started.
    new_peers: Vec<NodeId>,
    /// When each peer last failed to deliver records that it had announced.
    failure_times: BTreeMap<NodeId, Instant>,
    /// Whether `BULK_RECORD_COUNT` records were missing since the queue was last empty.
    is_bulk: bool,
}

/// Records that fit in one chunk, or one larger record.
struct PullGroup {
    ids: Vec<RecordId>,
    size_bytes: usize,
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
    fn add_holder(&mut self, peer: NodeId, announcement: Announcement, link_table: &LinkTable) {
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
    fn remove_holder(&mut self, peer: &NodeId, id: RecordId) {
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
    fn rotate_holders(&mut self, peer: &NodeId) {
        let mut moves = Vec::new();
        for (id, MissingRecord { holders }) in &mut self.missing_records {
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
    fn take_group(&mut self, peer: &NodeId) -> Option<PullGroup> {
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

impl State {
    pub fn needs_record(&self, id: &RecordId) -> bool {
        self.records.get_by_id(id).is_none() && !self.admission.is_excess_membership(id)
    }
}

impl Mesh {
    /// Notes that `peer` has the announced records, and downloads those that this box lacks.
    pub(super) fn receive_announcements(&self, peer: NodeId, announcements: &[Announcement]) {
        let mut guard = self.lock_state();
        let state = &mut *guard;
        for announcement in announcements {
            state.cancel_push(&peer, &announcement.id);
            if state.needs_record(&announcement.id) {
                state
                    .pull_queue
                    .add_holder(peer, *announcement, &state.link_table);
            }
        }
        drop(guard);
        self.start_downloads();
    }

    fn start_downloads(&self) {
        let peers = std::mem::take(&mut self.lock_state().pull_queue.new_peers);
        for peer in peers {
            self.inner
                .platform
                .spawn(self.clone().download_records(peer));
        }
    }

    async fn download_records(self, peer: NodeId) {
        let rotate_periodically = async {
            loop {
                tokio::time::sleep(HOLDER_ROTATION_INTERVAL).await;
                self.lock_state().pull_queue.rotate_holders(&peer);
                self.start_downloads();
            }
        };
        tokio::select! {
            biased;
            () = self.download_queue(peer) => {}
            () = rotate_periodically => {}
        }
    }

    async fn download_queue(&self, peer: NodeId) {
        let mut is_reachable = true;
        loop {
            let Some(group) = self.lock_state().pull_queue.take_group(&peer) else {
                return;
            };
            if is_reachable && self.download_group(peer, &group).await.is_none() {
                is_reachable = false;
                let mut state = self.lock_state();
                state.pull_queue.failure_times.insert(peer, Instant::now());
                state.record_failure(&peer);
            }
            for id in group.ids {
                self.lock_state().pull_queue.remove_holder(&peer, id);
            }
            self.start_downloads();
        }
    }

    /// Downloads a record that a resident waits for, ahead of the queue and despite congestion.
    pub(super) async fn download_urgently(
        &self,
        peer: NodeId,
        announcement: Announcement,
    ) -> Option<()> {
        let group = PullGroup {
            ids: vec![announcement.id],
            size_bytes: MAX_RECORD_BYTES.min(announcement.size_bytes as usize),
        };
        (self.pull_chunks(peer, &group, RetryPolicy::NORMAL.with_urgency(true))).await
    }

    async fn download_group(&self, peer: NodeId, group: &PullGroup) -> Option<()> {
        let chunk_count = group.size_bytes.div_ceil(MAX_CHUNK_BYTES);
        let is_expedited = chunk_count > 1
            && (self.lock_state().expedited_limiter).try_spend((), chunk_count as f64);
        let policy = if is_expedited {
            RetryPolicy::EXPEDITED
        } else {
            RetryPolicy::NORMAL
        };
        self.pull_chunks(peer, group, policy).await
    }

    async fn pull_chunks(
        &self,
        peer: NodeId,
        group: &PullGroup,
        policy: RetryPolicy,
    ) -> Option<()> {
        let is_nearby = self.lock_state().link_table.is_nearby(&peer);
        let mut calls = Vec::new();
        for offset in (0..group.size_bytes as u32).step_by(MAX_CHUNK_BYTES) {
            let request = Request::Pull {
                ids: group.ids.clone(),
                offset,
            };
            calls.push(async move { self.call_peer::<Bytes>(peer, &request, policy).await });
        }
        let window_size = if self.transport().is_congested() {
            1
        } else if is_nearby {
            NEARBY_WINDOW_SIZE
        } else {
            DISTANT_WINDOW_SIZE
        };
        let mut responses = stream::iter(calls).buffered(window_size);
        let mut encoded = Vec::new();
        while let Some(chunk) = responses.next().await {
            encoded.extend_from_slice(&chunk?);
            let state = self.lock_state();
            let is_missing =
                |id| state.pull_queue.contains(id) || (policy.is_urgent && state.needs_record(id));
            if !group.ids.iter().any(is_missing) {
                return Some(());
            }
        }
        self.lock_state().receive_records(peer, &encoded);
        Some(())
    }
}
