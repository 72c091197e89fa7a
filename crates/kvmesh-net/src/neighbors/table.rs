//! Measured peers, and the rules for which of them are neighbors. No I/O.
//!
//! Both ends of a pair rank it by the same measurement, and a box replaces a neighbor only with a
//! clearly cheaper one. So proposals end in a stable matching.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvmesh_control::retry_factor;
use kvmesh_core::identity::NodeId;
use kvmesh_core::path::{PathEstimate, compute_goodput};
use serde::{Deserialize, Serialize};

/// Datagrams in a goodput measurement.
pub const TRAIN_LENGTH: u32 = 3;
/// An allowance for the reply to a probe on a short path.
const MAX_REPLY_US: u32 = 1500;
/// A short path's reply is under a quarter of its probe time, so its train takes a little longer.
const TRAIN_MARGIN_DIVISOR: u32 = 10;
/// Multiplies the cost of a peer with another fingerprint, whose blocks this box cannot use.
const OTHER_FINGERPRINT_FACTOR: f64 = 4.0;
/// A peer replaces a neighbor only below this share of its cost, so that noise causes no churn.
const REPLACEMENT_COST_RATIO: f64 = 0.88;
/// A free slot is not worth a peer above this multiple of the cost of the last preferred one.
const MAX_COST_RATIO: f64 = 1.6;
/// After a search, a neighbor above this multiple is unlinked. The margin covers noise.
const UNLINK_COST_RATIO: f64 = 2.0 * MAX_COST_RATIO;

/// The shortest times observed, because contention only adds delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurement {
    /// The round trip of one full-size datagram and a small reply.
    pub probe_us: u32,
    /// The same for [`TRAIN_LENGTH`] datagrams. Measured for neighbors only.
    pub train_us: Option<u32>,
}

impl Measurement {
    /// Stands in for the measurement of a neighbor that was linked without one.
    pub const PLACEHOLDER: Self = Self {
        probe_us: 100_000,
        train_us: None,
    };

    pub fn from_probe_us(probe_us: u32) -> Self {
        Self {
            probe_us,
            train_us: None,
        }
    }

    /// Also bounds the probe time, which corrects a probe that met contention.
    pub fn from_train_us(train_us: u32) -> Self {
        Self {
            probe_us: (train_us / TRAIN_LENGTH).saturating_add(MAX_REPLY_US),
            train_us: Some(train_us),
        }
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            probe_us: self.probe_us.min(other.probe_us),
            train_us: self.train_us.into_iter().chain(other.train_us).min(),
        }
    }

    /// The interval at which the path delivers full-size datagrams. Nearby hops share a channel,
    /// so it is also about the one-way time of one.
    pub fn compute_datagram_us(self) -> u32 {
        let from_probe_us = self.probe_us - self.probe_us / 4;
        // A train that took longer than its datagrams would one by one met contention.
        let from_train_us = |train_us: u32| {
            (train_us.saturating_sub(self.probe_us - from_probe_us) / TRAIN_LENGTH)
                .min(self.probe_us)
        };
        self.train_us.map_or(from_probe_us, from_train_us)
    }

    /// The longest that a train takes on an idle path with this probe time.
    pub fn compute_train_bound_us(self) -> u32 {
        let datagram_us = Self::from_probe_us(self.probe_us).compute_datagram_us();
        let train_us = (datagram_us.saturating_mul(TRAIN_LENGTH - 1)).saturating_add(self.probe_us);
        train_us.saturating_add(train_us / TRAIN_MARGIN_DIVISOR)
    }

    pub fn to_path(self) -> PathEstimate {
        PathEstimate {
            bytes_per_s: compute_goodput(Duration::from_micros(self.compute_datagram_us().into())),
            round_trip_time: Duration::from_micros(self.probe_us.into()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Peer {
    pub measurement: Measurement,
    pub has_same_fingerprint: bool,
    /// How often the peer declined or ended the relation since the last search began.
    pub refusal_count: u8,
}

impl Peer {
    fn compute_cost(&self) -> f64 {
        let factor = if self.has_same_fingerprint {
            1.0
        } else {
            OTHER_FINGERPRINT_FACTOR
        };
        f64::from(self.measurement.probe_us.max(1)) * factor
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkDecision {
    Accept,
    Replace(NodeId),
    Refuse,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerTable {
    /// Members only, which bounds its size.
    pub peers: BTreeMap<NodeId, Peer>,
    /// Each is a key of `peers`.
    pub neighbors: BTreeSet<NodeId>,
}

/// A box with fewer neighbors is isolated, and asks for reserve slots.
pub fn compute_min_neighbor_count(neighbor_count: usize) -> usize {
    neighbor_count.div_ceil(3)
}

/// `neighbor_count` plus the reserve for boxes that are nobody's nearest.
pub fn compute_max_neighbor_count(neighbor_count: usize) -> usize {
    neighbor_count + compute_reserve_count(neighbor_count)
}

/// The size of the reserve, and the number of neighbors with its own fingerprint that a box keeps
/// at any distance.
pub fn compute_reserve_count(neighbor_count: usize) -> usize {
    neighbor_count.div_ceil(8)
}

impl PeerTable {
    pub fn record_measurement(
        &mut self,
        id: NodeId,
        measurement: Measurement,
        has_same_fingerprint: bool,
    ) {
        let peer = self.peers.entry(id).or_insert(Peer {
            measurement,
            has_same_fingerprint,
            refusal_count: 0,
        });
        peer.measurement = peer.measurement.merge(measurement);
    }

    pub fn record_refusal(&mut self, id: &NodeId) {
        if let Some(peer) = self.peers.get_mut(id) {
            peer.refusal_count = peer.refusal_count.saturating_add(1);
        }
    }

    /// Forgets the refusals of `id` if it has turned out clearly nearer than `previous`.
    pub fn reconsider_refusal(&mut self, id: &NodeId, previous: Measurement) {
        let max_probe_us = f64::from(previous.probe_us) * REPLACEMENT_COST_RATIO;
        if let Some(peer) = self.peers.get_mut(id)
            && f64::from(peer.measurement.probe_us) < max_probe_us
        {
            peer.refusal_count = 0;
        }
    }

    /// Cheapest first. Ties are ordered differently at each box, or all would choose the same peers.
    pub fn rank_peers(&self, local_id: &NodeId) -> Vec<(NodeId, Peer)> {
        let get_tie_break = |id: &NodeId| [id.0[4] ^ local_id.0[4], id.0[5] ^ local_id.0[5]];
        let mut peers: Vec<_> = self.peers.iter().map(|(id, peer)| (*id, *peer)).collect();
        peers.sort_by_cached_key(|(id, peer)| (peer.compute_cost() as u64, get_tie_break(id)));
        peers
    }

    pub fn get_cost(&self, id: &NodeId) -> Option<f64> {
        self.peers.get(id).map(Peer::compute_cost)
    }

    /// The cost below which a peer would replace one of the `neighbor_count` cheapest.
    pub fn compute_improvement_cost(&self, neighbor_count: usize) -> f64 {
        let mut costs: Vec<_> = self.peers.values().map(Peer::compute_cost).collect();
        costs.sort_by(f64::total_cmp);
        (costs.get(neighbor_count.saturating_sub(1)))
            .map_or(f64::INFINITY, |cost| cost * REPLACEMENT_COST_RATIO)
    }

    /// Whether `id` is too distant for a free slot, and a neighbor only by its rare fingerprint.
    pub fn is_distant(&self, id: &NodeId, neighbor_count: usize) -> bool {
        let measurement = self.peers[id].measurement;
        let max_near_us = f64::from(measurement.probe_us) / MAX_COST_RATIO;
        let is_near = |peer: &&Peer| {
            !peer.has_same_fingerprint && f64::from(peer.measurement.probe_us) < max_near_us
        };
        measurement != Measurement::PLACEHOLDER
            && self.peers.values().filter(is_near).count() >= neighbor_count.max(1)
    }

    /// The copies of each later attempt of a request to `id`, which need not be a neighbor.
    pub fn compute_max_copy_count(&self, id: &NodeId) -> u8 {
        let other_probes_us = (self.neighbors.iter().filter(|other| *other != id))
            .map(|other| self.peers[other].measurement.probe_us);
        self.peers.get(id).map_or(1, |peer| {
            retry_factor::compute_max_copy_count(peer.measurement.probe_us, other_probes_us)
        })
    }

    pub fn is_isolated(&self, neighbor_count: usize) -> bool {
        self.neighbors.len() < compute_min_neighbor_count(neighbor_count)
    }

    /// Counts the neighbors with this box's fingerprint.
    pub fn count_matching_neighbors(&self) -> usize {
        let is_matching = |id: &&NodeId| self.peers[id].has_same_fingerprint;
        self.neighbors.iter().filter(is_matching).count()
    }

    /// Decides whether the measured peer `id` may be a neighbor.
    pub fn decide_admission(
        &self,
        id: &NodeId,
        neighbor_count: usize,
        uses_reserve: bool,
    ) -> LinkDecision {
        let Some(peer) = self.peers.get(id) else {
            return LinkDecision::Refuse;
        };
        // A free reserve slot comes before a replacement, or isolated boxes would evict each other.
        let slot_count = if uses_reserve {
            compute_max_neighbor_count(neighbor_count)
        } else {
            neighbor_count
        };
        if self.neighbors.contains(id) || self.neighbors.len() < slot_count {
            return LinkDecision::Accept;
        }
        let matching_count = self.count_matching_neighbors();
        let min_matching_count = compute_reserve_count(neighbor_count);
        let is_needed = peer.has_same_fingerprint && matching_count < min_matching_count;
        let keeps_matching =
            is_needed || (!peer.has_same_fingerprint && matching_count <= min_matching_count);
        let mut costs: Vec<_> = (self.neighbors.iter())
            .filter(|neighbor| !(keeps_matching && self.peers[neighbor].has_same_fingerprint))
            .map(|neighbor| (*neighbor, self.peers[neighbor].compute_cost()))
            .collect();
        costs.sort_by(|left, right| left.1.total_cmp(&right.1));
        // The costliest neighbors hold the reserve slots, which an ordinary peer must not take over.
        let reserved_count = self.neighbors.len() - slot_count;
        match costs.into_iter().nth_back(reserved_count) {
            Some((neighbor, cost))
                if is_needed || peer.compute_cost() < cost * REPLACEMENT_COST_RATIO =>
            {
                LinkDecision::Replace(neighbor)
            }
            _ => LinkDecision::Refuse,
        }
    }

    /// Returns a neighbor that is far more distant than the preferred peers, if this box has enough
    /// others. A link from before the search is otherwise replaced only once all slots are full.
    pub fn find_distant_neighbor(
        &self,
        local_id: &NodeId,
        neighbor_count: usize,
    ) -> Option<NodeId> {
        let ranked = self.rank_peers(local_id);
        let (_, last_preferred) = ranked.get(neighbor_count.checked_sub(1)?)?;
        let max_probe_us = last_preferred.compute_cost() * UNLINK_COST_RATIO;
        let has_enough_neighbors = self.neighbors.len()
            > compute_min_neighbor_count(neighbor_count)
            && self.count_matching_neighbors() > compute_reserve_count(neighbor_count);
        (self.neighbors.iter().copied())
            .find(|id| f64::from(self.peers[id].measurement.probe_us) > max_probe_us)
            .filter(|_| has_enough_neighbors)
    }

    /// Returns the next peer to propose to, and whether to ask it for a reserve slot.
    pub fn choose_proposal(
        &self,
        local_id: &NodeId,
        neighbor_count: usize,
    ) -> Option<(NodeId, bool)> {
        let ranked = self.rank_peers(local_id);
        let last_preferred = ranked
            .get(neighbor_count.saturating_sub(1))
            .or(ranked.last())?;
        let max_cost = last_preferred.1.compute_cost() * MAX_COST_RATIO;
        let mut candidates = ranked.iter().filter(|(id, _)| !self.neighbors.contains(id));
        // A refusal implies that of every costlier peer with the same fingerprint.
        let mut is_refused = [false; 2];
        let regular = candidates.clone().find(|(id, peer)| {
            let is_refused = &mut is_refused[usize::from(peer.has_same_fingerprint)];
            // Boxes with another fingerprint rank this box last, so all that are full refuse it.
            *is_refused |= !peer.has_same_fingerprint
                && peer.refusal_count > 0
                && ranked.len() > neighbor_count;
            if *is_refused || peer.refusal_count > 0 || peer.compute_cost() > max_cost {
                return false;
            }
            *is_refused = self.decide_admission(id, neighbor_count, false) == LinkDecision::Refuse;
            !*is_refused
        });
        if let Some((id, _)) = regular {
            return Some((*id, false));
        }
        let is_isolated = self.is_isolated(neighbor_count);
        let needs_matching =
            self.count_matching_neighbors() < compute_reserve_count(neighbor_count);
        let reserve = candidates.find(|(_, peer)| {
            peer.refusal_count <= 1
                && (is_isolated || (needs_matching && peer.has_same_fingerprint))
        });
        reserve.map(|(id, _)| (*id, true))
    }
}

#[test]
fn isolated_peer_takes_a_free_reserve_slot_before_it_replaces_a_neighbor() {
    let create_id = |index: u8| kvmesh_core::identity::PublicKey([index; 32]);
    let mut table = PeerTable::default();
    for (index, probe_us) in [(0, 9000), (1, 3000), (2, 3000)] {
        table.record_measurement(create_id(index), Measurement::from_probe_us(probe_us), true);
    }
    table.neighbors.insert(create_id(0));
    let replacement = LinkDecision::Replace(create_id(0));
    assert_eq!(table.decide_admission(&create_id(1), 1, false), replacement);
    assert_eq!(
        table.decide_admission(&create_id(1), 1, true),
        LinkDecision::Accept
    );
    table.neighbors.insert(create_id(1));
    assert_eq!(table.decide_admission(&create_id(2), 1, true), replacement);
}

#[test]
fn fallback_neighbor_is_unlinked_only_once_nearer_neighbors_suffice() {
    let create_id = |index: u8| kvmesh_core::identity::PublicKey([index; 32]);
    let (mut table, local_id, fallback_id) = (PeerTable::default(), create_id(100), create_id(101));
    table.record_measurement(fallback_id, Measurement::PLACEHOLDER, true);
    for index in 0..24 {
        table.record_measurement(create_id(index), Measurement::from_probe_us(9000), true);
    }
    table.neighbors = (0..7).map(create_id).chain([fallback_id]).collect();
    assert_eq!(table.find_distant_neighbor(&local_id, 24), None);
    table.neighbors.insert(create_id(7));
    assert_eq!(
        table.find_distant_neighbor(&local_id, 24),
        Some(fallback_id)
    );
}

#[test]
fn ordinary_peer_does_not_take_over_a_reserve_slot() {
    let create_id = |index: u8| kvmesh_core::identity::PublicKey([index; 32]);
    let mut table = PeerTable::default();
    for (index, probe_us) in [(0, 5000), (1, 100_000), (2, 5000), (3, 3000)] {
        table.record_measurement(create_id(index), Measurement::from_probe_us(probe_us), true);
    }
    table.neighbors = [0, 1].map(create_id).into();
    let decisions = [2, 3].map(|index| table.decide_admission(&create_id(index), 1, false));
    assert_eq!(
        decisions,
        [LinkDecision::Refuse, LinkDecision::Replace(create_id(0))]
    );
}
