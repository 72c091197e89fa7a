//! Decides with whom a box compares revocations, and whom it may serve. It performs no I/O and reads
//! no clock: the driver passes in messages and the time, and starts the transmits.
//!
//! One rule covers every peer that this box hears from: on contact, compare unless the peer has
//! acknowledged the current revocations. Silent peers are found by peer sampling, after a start or a
//! loss of links (`search`) and after a new revocation (`dissemination`).
//! See journal/control-plane.md.

mod dissemination;
mod gate;
mod local_period;
mod sampling;
mod search;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::links::MIN_GOSSIP_MEMBER_COUNT;
use dissemination::Dissemination;
pub use gate::RevocationSyncGate;
pub use local_period::select_direct_peers;
pub use sampling::{ReconcilerInput, SAMPLING_DURATION, Transmit};
pub use search::MAX_SMALL_MESH_MEMBER_COUNT;
pub use search::PeerSearch;

/// Between two comparisons that the messages of one peer cause.
const MIN_COMPARISON_INTERVAL: Duration = Duration::from_secs(4);
/// A box that restarts or searches contacts dozens of peers. About this many of them compare the
/// revocations that they loaded from flash, which have long reached all connected boxes.
const COMPARING_PEER_COUNT: f64 = 6.0;

#[derive(Clone, Copy, Debug)]
pub enum Message {
    /// The peer asked for records or looked for neighbors.
    Contact(NodeId),
    /// The peer is back after an outage or a restart, perhaps with an old disk.
    Recovered(NodeId),
    /// The peer has the same revocations as this box.
    Acknowledged(NodeId),
    /// This box holds all revocations of the peer.
    Downloaded(NodeId),
    /// The peer also holds those of this box. The comparison began at this time.
    Compared(NodeId, Instant),
    /// This box holds all records of the peer.
    Synced(NodeId),
    NewRevocation,
    /// A closure that expels no known box has no deadline, and starts no peer sampling.
    NewClosure,
    /// A command has found several members silent. In a partition, scattered boxes receive nothing
    /// and hardly search, so this box must find them.
    PartitionSuspected,
    NewAddress(NodeId),
    /// The peer is at a join address.
    Identified(NodeId),
    Joined(NodeId),
    NeighborsLoaded,
    /// All links have failed, or this process was paused.
    LinksLost,
    /// This box receives nothing, or its channel is just recovering.
    ChannelOutage,
}

pub struct Reconciler {
    pub gate: RevocationSyncGate,
    pub search: PeerSearch,
    dissemination: Dissemination,
    /// The peers that had the same revocations as this box at some time after the last one.
    acknowledged_peers: BTreeSet<NodeId>,
    /// Whether this process has received a revocation.
    has_new_revocation: bool,
    /// Of the recent comparisons that contacts caused.
    comparison_times: BTreeMap<NodeId, Instant>,
    transmits: VecDeque<Transmit>,
}

impl Reconciler {
    pub fn new(
        now: Instant,
        local_id: NodeId,
        member_count: usize,
        is_join_pending: bool,
        rng: &mut StdRng,
    ) -> Self {
        Self {
            gate: RevocationSyncGate::new(now, local_id, is_join_pending),
            search: PeerSearch::new(now, member_count, rng),
            dissemination: Dissemination::default(),
            acknowledged_peers: BTreeSet::new(),
            has_new_revocation: false,
            comparison_times: BTreeMap::new(),
            transmits: VecDeque::new(),
        }
    }

    pub fn has_acknowledged(&self, peer: &NodeId) -> bool {
        self.acknowledged_peers.contains(peer)
    }

    /// Whether this box is offering a recent change to other members, or is about to.
    pub fn is_disseminating(&self) -> bool {
        self.dissemination.poll_timeout().is_some()
    }

    /// When this box last scheduled such offers.
    pub fn get_dissemination_time(&self) -> Option<Instant> {
        self.dissemination.schedule_time
    }

    pub fn handle_message(&mut self, message: Message, context: &mut ReconcilerInput) {
        let now = context.now;
        match message {
            Message::Contact(peer) => self.handle_contact(peer, context),
            Message::Recovered(peer) => {
                self.acknowledged_peers.remove(&peer);
                self.handle_contact(peer, context);
            }
            Message::Acknowledged(peer) => _ = self.acknowledged_peers.insert(peer),
            Message::Downloaded(peer) => self.search.add_respondent(peer),
            Message::Compared(peer, request_time) => {
                self.search.record_comparison(peer, request_time, now);
                if let Some(sampling) = &mut self.dissemination.sampling {
                    sampling.record_response(peer, request_time, now);
                }
            }
            Message::Synced(peer) => self.search.record_sync(peer),
            Message::NewRevocation => {
                self.has_new_revocation = true;
                self.acknowledged_peers.clear();
                self.dissemination.schedule(context);
            }
            Message::NewClosure => self.acknowledged_peers.clear(),
            Message::PartitionSuspected => {
                if context.records.members().len() >= MIN_GOSSIP_MEMBER_COUNT
                    && !self.is_disseminating()
                {
                    self.dissemination.schedule(context);
                }
            }
            Message::NewAddress(peer) => self.search.record_new_address(peer),
            Message::Identified(peer) => self.search.record_join_peer(peer, now),
            Message::Joined(peer) => {
                self.gate.is_join_pending = false;
                self.search.record_join(peer, now);
            }
            Message::NeighborsLoaded => self.search.record_loaded_neighbors(now),
            Message::ChannelOutage => self.dissemination.postpone_sampling(context),
            Message::LinksLost => self.search.record_link_loss(now),
        }
    }

    fn handle_contact(&mut self, peer: NodeId, context: &mut ReconcilerInput) {
        let may_lack_revocation =
            context.records.has_revocations() && !self.has_acknowledged(&peer);
        let needs_respondent =
            !self.gate.is_open_to(&peer, context.records) && !self.search.is_respondent(&peer);
        (self.comparison_times).retain(|_, time| context.now < *time + MIN_COMPARISON_INTERVAL);
        if !(may_lack_revocation || needs_respondent) || self.comparison_times.contains_key(&peer) {
            return;
        }
        self.comparison_times.insert(peer, context.now);
        let probability = (COMPARING_PEER_COUNT / context.neighbors.len() as f64).min(1.0);
        if needs_respondent || self.has_new_revocation || context.rng.random_bool(probability) {
            self.transmits.push_back(Transmit::CompareRevocations(peer));
        }
    }

    /// When [`Self::handle_timeout`] is due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = [
            self.search.poll_timeout(),
            self.dissemination.poll_timeout(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn handle_timeout(&mut self, context: &mut ReconcilerInput) {
        let is_downloading = self.gate.download_count > 0;
        (self.transmits).extend(self.search.handle_timeout(&mut self.gate, context));
        (self.transmits).extend(self.dissemination.handle_timeout(is_downloading, context));
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }
}
