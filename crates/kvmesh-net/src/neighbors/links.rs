//! Creating and ending the neighbor relation, and answering peers.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_core::trace::Event;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

use super::messages::{MAX_LISTED_PEERS, Message, PeerList, decode, encode, get_id_prefix};
use super::state::State;
use super::table::{Admission, compute_max_neighbor_count};
use super::{NeighborChange, Shared};
use crate::transport::{Datagram, Service};

const REQUEST_ATTEMPT_COUNT: u32 = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// How often one peer becomes a neighbor. Each time it can displace another, at the cost of snapshots.
pub(super) const ADMISSION_LIMIT: BudgetLimit = BudgetLimit {
    burst: 16.0,
    refill_per_s: 1.0 / 3600.0,
};

impl Shared {
    pub(super) async fn call<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        message: &Message,
    ) -> Option<T> {
        let payload = encode(message);
        let transport = self.mesh.transport();
        let call = transport.call(
            peer,
            Service::Neighbors,
            &payload,
            REQUEST_ATTEMPT_COUNT,
            REQUEST_TIMEOUT,
        );
        decode(&call.await.ok()?)
    }

    /// Proposes the relation to the measured `peer`, or sends a neighbor the latest measurement.
    pub(super) async fn propose_link(&self, peer: NodeId, is_isolated: bool) {
        let Some(measurement) = self.get_measurement(&peer) else {
            return;
        };
        let message = Message::Link {
            measurement,
            is_isolated,
        };
        self.state.lock().proposals.insert(peer);
        let answer: Option<bool> = self.call(peer, &message).await;
        // An `Unlink` that arrived meanwhile cancelled the proposal.
        let is_current = self.state.lock().proposals.remove(&peer);
        if answer == Some(true) && is_current {
            if self.admit_neighbor(peer, false) {
                self.send_distances([peer]);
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
    fn admit_neighbor(&self, peer: NodeId, uses_reserve: bool) -> bool {
        let mut state = self.state.lock();
        if state.is_neighbor(&peer) || self.config.fixed_neighbors.is_some() {
            return state.is_neighbor(&peer);
        }
        let table = &mut state.saved.table;
        let admission = table.decide_admission(&peer, self.config.neighbor_count, uses_reserve);
        if admission == Admission::Refuse || !self.admission_limiter.lock().try_spend(peer, 1.0) {
            return false;
        }
        table.neighbors.insert(peer);
        state.send_change(NeighborChange::Added(peer));
        if let Admission::Replace(replaced) = admission {
            self.remove_neighbor_locked(&mut state, &replaced);
        } else {
            self.report_neighbor_set(&state);
        }
        drop(state);
        if let Admission::Replace(replaced) = admission {
            self.send_unlink(replaced);
        }
        true
    }

    /// If every attempt is lost, `confirm_neighbor` repeats it when the peer next sends something.
    fn send_unlink(&self, peer: NodeId) {
        let transport = self.mesh.transport().clone();
        self.platform.spawn(async move {
            let payload = encode(&Message::Unlink);
            let _ = transport
                .call(
                    peer,
                    Service::Neighbors,
                    &payload,
                    REQUEST_ATTEMPT_COUNT,
                    REQUEST_TIMEOUT,
                )
                .await;
        });
    }

    fn remove_neighbor(&self, peer: &NodeId) {
        self.remove_neighbor_locked(&mut self.state.lock(), peer);
    }

    fn remove_neighbor_locked(&self, state: &mut State, peer: &NodeId) {
        if self.config.fixed_neighbors.is_none() && state.saved.table.neighbors.remove(peer) {
            state.unreachable.remove(peer);
            state.retry_history.remove_peer(peer);
            state.neighbor_distances.remove(peer);
            state.send_change(NeighborChange::Removed(*peer));
            self.report_neighbor_set(state);
        }
    }

    /// Drops a peer that was revoked or has been unreachable for long.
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
    }

    pub(super) fn confirm_neighbor(&self, peer: &NodeId) -> bool {
        self.mark_reachable(peer);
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
            let message = if may_have_lost_state {
                Message::RepeatLink
            } else {
                Message::Unlink
            };
            self.send(*peer, &message);
        }
        is_neighbor
    }

    pub(super) fn mark_reachable(&self, peer: &NodeId) {
        let mut state = self.state.lock();
        if state.unreachable.remove(peer).is_none() {
            return;
        }
        state.has_recovery = true;
        state.send_change(NeighborChange::Recovered(*peer));
        drop(state);
        self.recovery_wakeup.notify_one();
        self.announcement_wakeup.notify_one();
        self.mesh.report_peer_recovered(*peer);
    }

    pub(super) async fn answer_messages(self: Arc<Self>, mut datagrams: mpsc::Receiver<Datagram>) {
        while let Some(datagram) = datagrams.recv().await {
            let Some(message) = decode(&datagram.payload) else {
                continue;
            };
            let is_link = matches!(message, Message::Link { .. });
            let response = self.handle_message(datagram.peer, message);
            if let Some(responder) = datagram.responder {
                responder.respond(&response);
            }
            if is_link {
                self.send_distances([datagram.peer]);
            }
        }
    }

    fn handle_message(self: &Arc<Self>, peer: NodeId, message: Message) -> Vec<u8> {
        if !matches!(message, Message::Unlink) {
            self.mark_reachable(&peer);
        }
        match message {
            Message::Probe { .. } | Message::Pong => {}
            Message::ListPeers { measurement } => {
                self.record_measurement(peer, measurement);
                return encode(&self.create_peer_list(&peer));
            }
            Message::Link {
                measurement,
                is_isolated,
            } => {
                self.record_measurement(peer, measurement);
                self.announcement_wakeup.notify_one();
                return encode(&self.admit_neighbor(peer, is_isolated));
            }
            Message::Distances(distances) => self.record_distances(peer, distances),
            Message::RepeatLink => {
                let mut state = self.state.lock();
                if state.is_neighbor(&peer) && state.proposals.insert(peer) {
                    // The peer lost its distances too.
                    state.neighbor_distances.remove(&peer);
                    let shared = self.clone();
                    (self.platform).spawn(async move { shared.propose_link(peer, false).await });
                }
            }
            Message::Unlink => {
                let mut state = self.state.lock();
                state.proposals.remove(&peer);
                if state.is_neighbor(&peer) {
                    state.saved.table.record_refusal(&peer);
                    self.remove_neighbor_locked(&mut state, &peer);
                }
            }
            Message::Ping => {
                if self.confirm_neighbor(&peer) && self.state.lock().retry_history.record_ping(peer)
                {
                    self.send(peer, &Message::Pong);
                    let mut state = self.state.lock();
                    state.send_change(NeighborChange::Pinged(peer));
                    state.has_recovery = true;
                    self.recovery_wakeup.notify_one();
                }
            }
        }
        Vec::new()
    }

    fn create_peer_list(&self, requester: &NodeId) -> PeerList {
        let state = self.state.lock();
        let ranked = state.saved.table.rank_peers(&self.mesh.local_id());
        PeerList {
            peers: (ranked.iter().filter(|(id, _)| id != requester))
                .take(MAX_LISTED_PEERS)
                .map(|(id, peer)| (get_id_prefix(id), peer.measurement.probe_us))
                .collect(),
            is_neighbor: state.is_neighbor(requester),
        }
    }
}
