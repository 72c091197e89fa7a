//! Answers the messages of other boxes.

use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::messages::{
    MAX_LISTED_PEERS, Message, PeerList, ProbeResponse, RELATION_QUERY, decode, encode,
    get_id_prefix,
};
use super::service::NeighborService;
use crate::transport::{Datagram, MAX_DATAGRAM_DELAY};

impl NeighborService {
    pub(super) async fn answer_messages(self: Arc<Self>, mut datagrams: mpsc::Receiver<Datagram>) {
        while let Some(datagram) = datagrams.recv().await {
            let Some(message) = decode(&datagram.payload) else {
                continue;
            };
            let response = self.handle_message(datagram.peer, message);
            if let Some(responder) = datagram.responder {
                responder.respond(&response);
            }
        }
    }

    fn handle_message(self: &Arc<Self>, peer: NodeId, message: Message) -> Vec<u8> {
        if matches!(message, Message::Probe { .. } | Message::ListPeers { .. }) {
            self.mesh.report_searching_peer(peer);
        }
        match message {
            Message::Probe { padding } => {
                let mut state = self.state.lock();
                // A lone joiner's first neighbors measure their links, which must not slow its search.
                let is_lone_joiner =
                    state.saved.searched_member_count == 0 && state.received_probes.is_idle();
                if !(is_lone_joiner && state.is_neighbor(&peer)) {
                    state.received_probes.record_probe();
                }
                if padding.first() == Some(&RELATION_QUERY) {
                    return encode(&ProbeResponse {
                        is_neighbor: state.is_neighbor(&peer),
                        has_free_slot: state.saved.table.neighbors.len()
                            < self.config.neighbor_count,
                    });
                }
            }
            Message::Pong => self.state.lock().response_time = Some(Instant::now()),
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
                    let service = self.clone();
                    self.platform.spawn(async move {
                        service.propose_link(peer, false).await;
                        service.state.lock().distance_recipients.insert(peer);
                        service.discovery_wakeup.notify_one();
                    });
                }
            }
            Message::Unlink => {
                let mut state = self.state.lock();
                state.proposals.remove(&peer);
                if state.is_neighbor(&peer) {
                    state.saved.table.record_refusal(&peer);
                    let link_time = state.link_times.get(&peer).copied();
                    self.remove_neighbor_locked(&mut state, &peer);
                    drop(state);
                    // The peer may have sent it before that link, and still list this box.
                    if link_time.is_some_and(|time| time.elapsed() < MAX_DATAGRAM_DELAY) {
                        self.send_unlink(peer);
                    }
                }
            }
            Message::Ping => {
                if self.confirm_neighbor(&peer) {
                    self.answer_ping(peer);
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
