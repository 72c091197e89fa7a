//! Creating and ending the neighbor relation.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_core::trace::Event;
use tokio::time::{Instant, sleep};

use super::messages::{Message, decode, encode};
use super::service::NeighborService;
use super::state::State;
use super::table::{LinkDecision, compute_max_neighbor_count};
use super::types::NeighborChange;
use crate::transport::{CallProgress, Priority, RetryStep, Service};

const REQUEST_ATTEMPT_COUNT: u32 = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// An `Unlink` is repeated for each duration at that interval, like a summary and then the pings to
/// an unreachable neighbor. The peer then learns of it within 30 s, also of a heal.
const UNLINK_SCHEDULE: [(Duration, Duration); 3] = [
    (Duration::from_secs(30), Duration::from_millis(750)),
    (Duration::from_secs(600), Duration::from_secs(3)),
    (Duration::from_secs(6 * 3600), Duration::from_secs(14)),
];
/// How often one peer becomes a neighbor. Each time it can displace another, at the cost of snapshots.
pub(super) const ADMISSION_LIMIT: BudgetLimit = BudgetLimit {
    burst: 16.0,
    refill_per_s: 1.0 / 3600.0,
};

impl NeighborService {
    /// Returns the payload of the response. Callers pace their first attempts themselves.
    pub(super) async fn call(&self, peer: NodeId, message: &Message) -> Option<Bytes> {
        let (transport, payload) = (self.mesh.transport(), encode(message));
        let call = transport.call_with_priority(
            peer,
            Service::Neighbors,
            &payload,
            REQUEST_ATTEMPT_COUNT,
            REQUEST_TIMEOUT,
            Priority::Immediate,
        );
        call.await
    }

    /// Returns the next peer to propose to, and whether to ask it for a reserve slot.
    pub(super) fn choose_proposal(&self) -> Option<(NodeId, bool)> {
        let local_id = self.mesh.local_id();
        let table = &self.state.lock().saved.table;
        table.choose_proposal(&local_id, self.config.neighbor_count)
    }

    /// Proposes the relation to the measured `peer`, or sends a neighbor the latest measurement.
    pub(super) async fn propose_link(self: &Arc<Self>, peer: NodeId, is_isolated: bool) {
        let Some(measurement) = self.get_measurement(&peer) else {
            return;
        };
        let message = Message::Link {
            measurement,
            is_isolated,
        };
        self.state.lock().proposals.insert(peer);
        let answer: Option<bool> =
            (self.call(peer, &message).await).and_then(|bytes| decode(&bytes));
        // An `Unlink` that arrived meanwhile cancelled the proposal.
        let is_current = self.state.lock().proposals.remove(&peer);
        if answer == Some(true) && is_current {
            if self.admit_neighbor(peer, false) {
                return;
            }
            // Cheaper peers took the slot during the call.
            self.send_unlink(peer);
        } else if answer == Some(false) {
            self.remove_neighbor(&peer);
        }
        self.state.lock().saved.table.record_refusal(&peer);
    }

    /// Adds `peer` if there is a slot or a neighbor to replace. Returns whether it is a neighbor.
    pub(super) fn admit_neighbor(self: &Arc<Self>, peer: NodeId, uses_reserve: bool) -> bool {
        let mut state = self.state.lock();
        if state.is_neighbor(&peer) {
            state.link_times.insert(peer, Instant::now());
        }
        if state.is_neighbor(&peer) || self.config.fixed_neighbors.is_some() {
            return state.is_neighbor(&peer);
        }
        let table = &mut state.saved.table;
        let admission = table.decide_admission(&peer, self.config.neighbor_count, uses_reserve);
        if admission == LinkDecision::Refuse || !self.admission_limiter.lock().try_spend(peer, 1.0)
        {
            return false;
        }
        table.neighbors.insert(peer);
        state.distance_recipients.insert(peer);
        state.link_times.insert(peer, Instant::now());
        state.send_change(NeighborChange::Added(peer));
        if let LinkDecision::Replace(replaced) = admission {
            self.remove_neighbor_locked(&mut state, &replaced);
        } else {
            self.report_neighbor_set(&state);
        }
        drop(state);
        if let LinkDecision::Replace(replaced) = admission {
            self.send_unlink(replaced);
        }
        true
    }

    /// A path of many hops may lose too many packets to keep a catalog current. A peer that has no
    /// nearer box proposes again.
    pub(super) fn unlink_distant_neighbors(self: &Arc<Self>) {
        let (local_id, neighbor_count) = (self.mesh.local_id(), self.config.neighbor_count);
        let find_peer =
            || (self.state.lock().saved.table).find_distant_neighbor(&local_id, neighbor_count);
        while let Some(peer) = find_peer() {
            self.remove_neighbor(&peer);
            self.send_unlink(peer);
        }
    }

    /// Until the peer learns of it, its catalog of this box goes stale unnoticed. If every call
    /// fails, `confirm_neighbor` repeats it when the peer next sends something.
    pub(super) fn send_unlink(self: &Arc<Self>, peer: NodeId) {
        let service = self.clone();
        self.platform.spawn(async move {
            let is_obsolete =
                || service.mesh.is_revoked(&peer) || service.state.lock().is_neighbor(&peer);
            // A new proposal only suspends the attempts, because it may time out.
            let is_proposed = || service.state.lock().proposals.contains(&peer);
            let (transport, payload) = (service.mesh.transport(), encode(&Message::Unlink));
            let mut copy_count = service
                .state
                .lock()
                .saved
                .table
                .compute_max_copy_count(&peer);
            for (duration, interval) in UNLINK_SCHEDULE {
                let choose_step = |progress: CallProgress| {
                    if progress.total_wait >= duration || is_obsolete() {
                        return RetryStep::FailAfter(Duration::ZERO);
                    }
                    RetryStep::RetryAfter(if is_proposed() { duration } else { interval })
                };
                while is_proposed() {
                    sleep(interval).await;
                }
                let permit = transport.acquire_permit(None, Priority::Immediate).await;
                let call = transport.call_with_copies(
                    peer,
                    Service::Neighbors,
                    &payload,
                    permit,
                    copy_count,
                    choose_step,
                );
                if is_obsolete() || call.await.is_some() {
                    return;
                }
                copy_count = 1;
            }
        });
    }

    fn remove_neighbor(&self, peer: &NodeId) {
        self.remove_neighbor_locked(&mut self.state.lock(), peer);
    }

    pub(super) fn remove_neighbor_locked(&self, state: &mut State, peer: &NodeId) {
        if self.config.fixed_neighbors.is_none() && state.saved.table.neighbors.remove(peer) {
            state.ping_times.remove(peer);
            state.link_times.remove(peer);
            state.goodput_history.remove_peer(peer);
            state.neighbor_distances.remove(peer);
            state.distance_recipients.remove(peer);
            state.send_change(NeighborChange::Removed(*peer));
            self.report_neighbor_set(state);
        }
    }

    /// Drops a peer that was revoked, has turned sharing off, or has been unreachable for long.
    pub(super) fn forget_peer(&self, peer: &NodeId) {
        let mut state = self.state.lock();
        self.remove_neighbor_locked(&mut state, peer);
        if !state.is_neighbor(peer) {
            state.saved.table.peers.remove(peer);
        }
    }

    /// Applies a `neighbor_count` that was lowered since the state was saved.
    pub(super) fn trim_neighbors(&self) {
        let ranked = self
            .state
            .lock()
            .saved
            .table
            .rank_peers(&self.mesh.local_id());
        let max_count = compute_max_neighbor_count(self.config.neighbor_count);
        for (id, _) in ranked.iter().rev() {
            if self.state.lock().saved.table.neighbors.len() > max_count {
                self.remove_neighbor(id);
            }
        }
    }

    pub(super) fn report_neighbor_set(&self, state: &State) {
        let neighbors = state.saved.table.neighbors.iter().copied().collect();
        self.platform
            .observer
            .record_event(Event::NeighborsChanged { neighbors });
        self.announcement_wakeup.notify_one();
        self.discovery_wakeup.notify_one();
        self.fallback_wakeup.notify_one();
    }

    pub(super) fn confirm_neighbor(&self, peer: &NodeId) -> bool {
        let has_slot_for_all = self.config.uses_discovery() && self.is_small_mesh();
        let mut state = self.state.lock();
        let (is_neighbor, is_proposed) = (state.is_neighbor(peer), state.proposals.contains(peer));
        let has_searched = state.saved.searched_member_count > 0;
        // A neighbor is always measured, so this box has lost that state.
        let may_have_lost_state = !has_searched || !state.saved.table.peers.contains_key(peer);
        if !has_searched && !is_neighbor && !is_proposed {
            state.former_neighbors.insert(*peer);
        }
        drop(state);
        if !is_neighbor && !is_proposed {
            let message = if may_have_lost_state || has_slot_for_all {
                Message::RepeatLink
            } else {
                Message::Unlink
            };
            self.send(*peer, &message);
        }
        is_neighbor
    }
}
