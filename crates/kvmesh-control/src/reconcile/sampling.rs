//! Peer sampling: a box that cannot rely on its links compares revocations with more and more
//! members, neighbors first, until enough of them have responded. See journal/revocation.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_records::RecordSet;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::links::iter_successors;
use crate::peers::PeerTable;

/// A round ends earlier once all its requests are answered. Later responses still count.
const ROUND_DURATION: Duration = Duration::from_millis(1500);
/// The requests per round double up to this number, or until `MAX_ROUNDS_PER_PASS` cover all members.
const MAX_WINDOW_SIZE: usize = 40;
const MAX_ROUNDS_PER_PASS: usize = 15;
/// While a download is running. A dishonest peer can prolong it, so the sampling does not stop.
const WAITING_ROUNDS_PER_DISTANT_REQUEST: u32 = 8;
/// On an idle channel. An honest download has ended by then, and the rest still covers 600 members.
const MAX_WAITING_ROUND_COUNT: u32 = 6;
pub const SAMPLING_DURATION: Duration = Duration::from_secs(45);

/// What the driver tells the state machine about the rest of the box.
pub struct ReconcilerInput<'a> {
    pub now: Instant,
    pub local_id: NodeId,
    pub records: &'a RecordSet,
    pub peers: &'a PeerTable,
    /// The reachable ones, nearest first.
    pub neighbors: &'a [NodeId],
    pub rng: &'a mut StdRng,
    pub is_congested: bool,
    /// Whether a join or a sync is running.
    pub is_catching_up: bool,
}

impl ReconcilerInput<'_> {
    /// The other members in ID order, from this box on.
    pub fn list_successors(&self) -> Vec<NodeId> {
        iter_successors(&self.records.get_member_list(), self.local_id).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transmit {
    CompareRevocations(NodeId),
    /// Compares all records.
    Sync(NodeId),
    /// Exchanges observed addresses and a few membership records, which needs no synced peer.
    ExchangeAddresses(NodeId),
}

pub struct Sampling {
    start_time: Instant,
    attempt_counts: BTreeMap<NodeId, u32>,
    pub respondents: BTreeSet<NodeId>,
    pub window_size: usize,
    window_count: u32,
    waiting_round_count: u32,
    /// The peers of the current round that have yet to respond.
    pending_peers: BTreeSet<NodeId>,
    pub round_deadline: Instant,
}

impl Sampling {
    /// The first round is due at `start_time`.
    pub fn new(start_time: Instant, window_size: usize) -> Self {
        Self {
            start_time,
            attempt_counts: BTreeMap::new(),
            respondents: BTreeSet::new(),
            window_size,
            window_count: 0,
            waiting_round_count: 0,
            pending_peers: BTreeSet::new(),
            round_deadline: start_time,
        }
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        now >= self.start_time + SAMPLING_DURATION
    }

    pub fn count_asked_peers(&self) -> usize {
        self.attempt_counts.len()
    }

    /// Returns the next members to ask: those with the fewest attempts, `neighbors` in rounds of
    /// their own and then the rest in random order. The window grows unless the channel is congested.
    pub fn select_window(
        &mut self,
        mut neighbors: Vec<NodeId>,
        is_downloading: bool,
        context: &mut ReconcilerInput,
    ) -> Vec<NodeId> {
        let mut others = context.list_successors();
        others.retain(|id| !neighbors.contains(id));
        others.shuffle(context.rng);
        // A box that lost its records lists only some of its neighbors.
        neighbors.retain(|id| !context.records.is_revoked(id));
        let unasked_count = (neighbors.iter())
            .filter(|id| !self.attempt_counts.contains_key(id))
            .count();
        // A peer whose revocations are being downloaded has responded, though it does not count yet.
        let is_waiting = unasked_count == 0
            && is_downloading
            && self.waiting_round_count < MAX_WAITING_ROUND_COUNT;
        self.waiting_round_count += u32::from(is_waiting && !context.is_congested);
        self.window_count += 1;
        if is_waiting
            && !(self.window_count).is_multiple_of(WAITING_ROUNDS_PER_DISTANT_REQUEST)
            && neighbors.iter().any(|id| !self.respondents.contains(id))
        {
            others.clear();
        }
        let max_count = match unasked_count {
            _ if is_waiting => 1,
            0 => self.window_size,
            count => self.window_size.min(count),
        };
        let peers = self.select_least_asked([neighbors, others].concat(), max_count);
        if !context.is_congested && !peers.is_empty() && !is_waiting {
            let max_size =
                MAX_WINDOW_SIZE.max(context.records.members().len() / MAX_ROUNDS_PER_PASS);
            self.window_size = max_size.min(2 * self.window_size);
        }
        peers
    }

    /// Returns up to `max_count` of `peers` that have not responded, those with the fewest attempts.
    pub fn select_least_asked(&self, mut peers: Vec<NodeId>, max_count: usize) -> Vec<NodeId> {
        peers.retain(|id| !self.respondents.contains(id));
        peers.sort_by_key(|id| self.attempt_counts.get(id));
        peers.truncate(max_count);
        peers
    }

    pub fn start_round(&mut self, peers: BTreeSet<NodeId>, now: Instant) -> Vec<Transmit> {
        for &peer in &peers {
            *self.attempt_counts.entry(peer).or_default() += 1;
        }
        (self.pending_peers, self.round_deadline) = (peers, now + ROUND_DURATION);
        (self.pending_peers.iter().copied())
            .map(Transmit::CompareRevocations)
            .collect()
    }

    /// A comparison that preceded this sampling may lack the revocation that caused it.
    pub fn record_response(&mut self, peer: NodeId, request_time: Instant, now: Instant) {
        if request_time >= self.start_time && self.attempt_counts.contains_key(&peer) {
            self.respondents.insert(peer);
            if self.pending_peers.remove(&peer) && self.pending_peers.is_empty() {
                self.round_deadline = now;
            }
        }
    }
}
