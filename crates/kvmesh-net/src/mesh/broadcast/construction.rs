//! Builds the spanning tree. An offer floods the links, and each box attaches to the first peer that
//! it gets it from. A broken tree is replaced, not repaired.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvmesh_control::protocol::{BroadcastRequest, Epoch, TreeStatus};
use kvmesh_core::identity::NodeId;
use kvmesh_platform::timing::add_jitter;
use rand::RngExt;
use tokio::time::{Instant, sleep};

use super::Broadcaster;
use super::tree::Tree;
use crate::mesh::calls::RetryPolicy;
use crate::mesh::state::State;

/// With independent delays, the two ends of a link rarely both send an offer.
const NEARBY_OFFER_DELAY: Duration = Duration::from_millis(100);
/// A distant link becomes an edge only where the nearby links are disconnected.
const DISTANT_OFFER_DELAY: Duration = Duration::from_secs(12);
/// The same in congestion and for a minute after a start, when the nearby offers spread slowly.
/// Every batch would otherwise cross the relays of the distant edges.
const CONGESTED_OFFER_DELAY: Duration = Duration::from_secs(48);
const START_PERIOD: Duration = Duration::from_secs(60);
/// Per box: about three offers, an attachment and its response.
const CONSTRUCTION_PACKET_COUNT: usize = 5;
impl State {
    pub(super) fn get_tree(&mut self, epoch: Epoch) -> Option<&mut Tree> {
        (self.broadcast.tree.as_mut()).filter(|tree| tree.epoch == epoch)
    }

    fn replace_tree(&mut self, epoch: Epoch) -> &mut Tree {
        (self.broadcast.budget).charge_unpaced(CONSTRUCTION_PACKET_COUNT);
        self.broadcast.tree.insert(Tree {
            epoch,
            nonce: self.rng.random(),
            creation_time: Instant::now(),
            is_broken: false,
            edges: BTreeMap::new(),
            offering_peers: BTreeSet::new(),
            latest_batch: None,
        })
    }
}

impl Broadcaster {
    /// Starts a new tree from this box.
    pub(super) fn build_tree(&self) {
        let mut state = self.replica.lock_state();
        let previous_tree = state.broadcast.tree.as_ref();
        let epoch = Epoch {
            counter: previous_tree.map_or(0, |tree| tree.epoch.counter.wrapping_add(1)),
            tie_breaker: state.rng.random(),
        };
        state.replace_tree(epoch);
        drop(state);
        self.schedule_tree_offers(epoch);
    }

    /// Lets `peer` attach, in case it started or was cut off since the tree was built.
    pub(in crate::mesh) fn offer_tree(&self, peer: NodeId) {
        let offer = (self.replica.lock_state().broadcast.tree.as_ref())
            .map(|tree| BroadcastRequest::OfferTree(tree.epoch, tree.get_status()));
        if let Some(offer) = offer {
            let broadcaster = self.clone();
            (self.replica.platform).spawn(async move {
                broadcaster
                    .replica
                    .send_expedited(peer, &offer.into())
                    .await
            });
        }
    }

    fn schedule_tree_offers(&self, epoch: Epoch) {
        let transport = &self.replica.transport;
        let is_congested = transport.is_congested() || transport.get_running_time() < START_PERIOD;
        let state = &mut *self.replica.lock_state();
        for &peer in state.link_table.links.keys() {
            let delay = if state.link_table.is_nearby(&peer) {
                NEARBY_OFFER_DELAY
            } else if is_congested {
                CONGESTED_OFFER_DELAY
            } else {
                DISTANT_OFFER_DELAY
            };
            let (broadcaster, delay) = (self.clone(), add_jitter(delay, &mut state.rng));
            self.replica.platform.spawn(async move {
                sleep(delay).await;
                let needs_offer =
                    (broadcaster.replica.lock_state().get_tree(epoch)).is_some_and(|tree| {
                        !tree.offering_peers.contains(&peer) && !tree.edges.contains_key(&peer)
                    });
                if needs_offer {
                    broadcaster.offer_tree(peer);
                }
            });
        }
    }

    pub(super) fn receive_tree_offer(&self, peer: NodeId, epoch: Epoch, status: TreeStatus) {
        let mut state = self.replica.lock_state();
        // A joining box has only distant links, which its join needs. A later sync attaches it.
        if !state.has_synced && !state.link_table.has_nearby_peers() {
            return;
        }
        let is_linked = state.link_table.links.contains_key(&peer);
        if let Some(tree) = &mut state.broadcast.tree
            && !epoch.is_newer_than(tree.epoch)
        {
            if tree.epoch.is_newer_than(epoch) {
                drop(state);
                self.offer_tree(peer);
            } else if is_linked {
                tree.offering_peers.insert(peer);
            }
            return;
        }
        if state.broadcast.limiters.adoption.try_spend((), 1.0) {
            let tree = state.replace_tree(epoch);
            tree.update_edge(
                peer,
                TreeStatus {
                    is_leaf: false,
                    ..status
                },
            );
            let request = BroadcastRequest::Attach(epoch, tree.get_status());
            (self.replica.platform).spawn(self.clone().attach_to_parent(peer, epoch, request));
        }
    }

    async fn attach_to_parent(self, parent: NodeId, epoch: Epoch, request: BroadcastRequest) {
        let is_attached = (self
            .replica
            .call_peer(parent, &request.into(), RetryPolicy::EXPEDITED))
        .await;
        let mut state = self.replica.lock_state();
        if is_attached != Some(true) {
            state.broadcast.tree.take_if(|tree| tree.epoch == epoch);
            return;
        }
        state.broadcast.repeat_recent_batch();
        drop(state);
        self.schedule_tree_offers(epoch);
    }

    /// Returns whether this box is in the tree `epoch`.
    pub(super) fn add_child(&self, peer: NodeId, epoch: Epoch, status: TreeStatus) -> bool {
        let mut state = self.replica.lock_state();
        let Some(tree) = state.get_tree(epoch) else {
            return false;
        };
        // A restarted child keeps its earlier status, so that the next batch detects its lost edges.
        if !tree.edges.contains_key(&peer) {
            tree.update_edge(peer, status);
            if let Some(batch) = tree
                .latest_batch
                .clone()
                .filter(|batch| batch.is_in_flight())
            {
                (self.replica.platform).spawn(self.clone().relay_batch(peer, epoch, batch));
            }
        }
        true
    }
}
