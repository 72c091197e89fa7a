//! Finds the nearest members with a number of probes that does not grow with the mesh.
//!
//! A random sample yields a few members that are fairly near. From there the search is best-first:
//! a peer's list bounds the distance to each entry by the sum of the two legs, and the entry with
//! the lowest bound is measured next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use rand::seq::SliceRandom;

use super::messages::{IdPrefix, MAX_LISTED_PEERS, Message, PeerList, decode, get_id_prefix};
use super::probe::{ANY_SAMPLE, NO_BOUND, Prober};
use super::service::NeighborService;
use super::table::Measurement;

/// Members ranked with small probes, and how many of the nearest are then measured.
const SAMPLE_SIZE: usize = 12;
const SEED_COUNT: usize = 2;
/// Up to this many other members per neighbor slot, all are measured.
const MAX_EXHAUSTIVE_MEMBERS_PER_SLOT: f64 = 1.5;
const MIN_ROUND_COUNT: usize = 3;
const MAX_ROUND_COUNT: usize = 10;
/// Lists improve while other boxes search, so each round reads the nearest peers' lists again.
const LISTS_PER_ROUND: usize = 2;
const SLOTS_PER_ROUND_PROBE: usize = 3;
/// A search may end with a round that finds no more than this many clearly better peers.
const MAX_FINAL_IMPROVEMENT_COUNT: usize = 1;
/// A newly measured peer's list is read if it ranks among this many. The others are not told the
/// measurement, so each takes its own sample, and one that met contention does not hide a pair.
const MAX_LIST_RANK: usize = 6;
/// A direct path is shorter than its two legs, so a sample just under the bound is suspect too.
const BOUND_MARGIN_DIVISOR: u32 = 10;

struct Search<'a> {
    service: &'a Arc<NeighborService>,
    prober: &'a mut Prober,
    /// Members in random order, those with this box's fingerprint last.
    random_members: Vec<NodeId>,
    /// An upper bound of the probe time, in microseconds, of each peer seen in a list.
    bounds_us: BTreeMap<NodeId, u32>,
    /// For each peer whose list was read, whether this box is as near as the list's last entry.
    is_within_list: BTreeMap<NodeId, bool>,
    probed_peers: BTreeSet<NodeId>,
    silent_peers: BTreeSet<NodeId>,
    /// The probe time of a typical member. Where all boxes share one radio cell, no bound is
    /// lower, and following lists would only send every box to the same few peers.
    typical_probe_us: u32,
}

/// Adds measurements to the peer table.
pub async fn search_peers(service: &Arc<NeighborService>, prober: &mut Prober) {
    let mut random_members: Vec<NodeId> = (service.mesh.get_members().iter())
        .filter(|member| member.is_sharing())
        .map(|member| member.id)
        .filter(|id| *id != service.mesh.local_id())
        .collect();
    random_members.shuffle(&mut service.platform.fork_rng());
    random_members.sort_by_cached_key(|id| service.has_same_fingerprint(id));
    let max_exhaustive_count = SAMPLE_SIZE
        + (service.config.neighbor_count as f64 * MAX_EXHAUSTIVE_MEMBERS_PER_SLOT) as usize;
    let mut search = Search {
        service,
        prober,
        random_members,
        bounds_us: BTreeMap::new(),
        is_within_list: BTreeMap::new(),
        probed_peers: BTreeSet::new(),
        silent_peers: BTreeSet::new(),
        typical_probe_us: u32::MAX,
    };
    if search.random_members.len() <= max_exhaustive_count {
        search.measure_all_members().await;
    } else {
        search.measure_seeds().await;
        search.run_rounds().await;
    }
}

impl Search<'_> {
    /// Follows no lists: if the member list was partial, they would lead to hundreds of peers.
    async fn measure_all_members(&mut self) {
        while let Some(id) = self.random_members.pop() {
            if self.needs_probe(&id, None) && self.measure_candidate(id, NO_BOUND).await {
                self.exchange_lists(id).await;
            }
        }
    }

    async fn measure_seeds(&mut self) {
        let transport = self.service.mesh.transport().clone();
        // Round trips are comparable only if all include a handshake.
        let members = self
            .random_members
            .iter()
            .rev()
            .filter(|id| !transport.has_session(id));
        let mut sample = Vec::new();
        for id in members.take(SAMPLE_SIZE) {
            let round_trip_us = self.prober.time_small_probe(*id, 0).await;
            sample.extend(round_trip_us.map(|round_trip_us| (round_trip_us, *id)));
        }
        sample.sort_unstable();
        if let Some((median_us, _)) = sample.get(sample.len() / 2) {
            self.typical_probe_us = median_us.saturating_add(median_us / 2);
        }
        for (_, id) in sample.into_iter().take(SEED_COUNT) {
            self.prober.measure_peer(id, ANY_SAMPLE).await;
        }
    }

    async fn run_rounds(&mut self) {
        let neighbor_count = self.service.config.neighbor_count;
        for round in 1..=MAX_ROUND_COUNT {
            for id in self.list_nearest(LISTS_PER_ROUND) {
                self.exchange_lists(id).await;
            }
            let max_cost = self
                .service
                .state
                .lock()
                .saved
                .table
                .compute_improvement_cost(neighbor_count);
            let mut improvement_count = 0;
            for _ in 0..neighbor_count.div_ceil(SLOTS_PER_ROUND_PROBE) {
                let Some((id, bound_us)) = self.choose_candidate() else {
                    break;
                };
                if self.measure_candidate(id, bound_us).await {
                    let cost = self.service.state.lock().saved.table.get_cost(&id);
                    improvement_count += usize::from(cost.is_some_and(|cost| cost < max_cost));
                    if self.list_nearest(MAX_LIST_RANK).contains(&id) {
                        self.exchange_lists(id).await;
                    }
                }
            }
            let nearest = self.list_nearest(1);
            // Otherwise the nearest peer has a whole list of nearer ones, and the descent goes on.
            let has_arrived =
                (nearest.first()).is_none_or(|id| self.is_within_list.get(id) == Some(&true));
            if round >= MIN_ROUND_COUNT
                && has_arrived
                && improvement_count <= MAX_FINAL_IMPROVEMENT_COUNT
            {
                return;
            }
            if has_arrived && self.prober.pacer.is_probing_alone() {
                self.propose_first_links().await;
            }
        }
    }

    /// Gives an isolated box neighbors before its search ends. Later rounds rarely displace the
    /// nearest peers. In a new mesh, their summaries would distort the other boxes' samples.
    async fn propose_first_links(&self) {
        let (service, neighbor_count) = (self.service, self.service.config.neighbor_count);
        while service.state.lock().saved.table.is_isolated(neighbor_count) {
            let Some((peer, false)) = service.choose_proposal() else {
                return;
            };
            service.propose_link(peer, false).await;
        }
    }

    /// Returns whether `peer` answered.
    async fn measure_candidate(&mut self, peer: NodeId, bound_us: u32) -> bool {
        self.probed_peers.insert(peer);
        let has_answered = self.prober.measure_peer(peer, bound_us).await;
        if !has_answered {
            self.silent_peers.insert(peer);
        }
        has_answered
    }

    /// Returns the listed peer with the lowest bound, or else a random member, and the longest
    /// sample of it that needs no second one.
    fn choose_candidate(&self) -> Option<(NodeId, u32)> {
        let listed = (self.bounds_us.iter())
            .filter(|(_, bound_us)| **bound_us <= self.typical_probe_us)
            .filter(|(id, bound_us)| self.needs_probe(id, Some(**bound_us)))
            .min_by_key(|(_, bound_us)| **bound_us);
        if let Some((id, bound_us)) = listed {
            return Some((*id, bound_us - bound_us / BOUND_MARGIN_DIVISOR));
        }
        let random = (self.random_members.iter()).rfind(|id| self.needs_probe(id, None));
        random.map(|id| (*id, ANY_SAMPLE))
    }

    /// A probe time above `bound_us` met contention, so it is measured again.
    fn needs_probe(&self, peer: &NodeId, bound_us: Option<u32>) -> bool {
        let is_doubtful = |measurement: Measurement| {
            measurement == Measurement::PLACEHOLDER
                || bound_us.is_some_and(|bound_us| measurement.probe_us > bound_us)
        };
        !self.probed_peers.contains(peer)
            && self.service.get_measurement(peer).is_none_or(is_doubtful)
    }

    fn list_nearest(&self, count: usize) -> Vec<NodeId> {
        let service = &self.service;
        let local_id = service.mesh.local_id();
        let ranked = service.state.lock().saved.table.rank_peers(&local_id);
        let ids = ranked.into_iter().map(|(id, _)| id);
        ids.filter(|id| !self.silent_peers.contains(id))
            .take(count)
            .collect()
    }

    /// Gives `peer` this box's measurement of it, and reads its list.
    async fn exchange_lists(&mut self, peer: NodeId) {
        let service = self.service.clone();
        let Some(measurement) = service.get_measurement(&peer) else {
            return;
        };
        let request = Message::ListPeers { measurement };
        let response = service.call(peer, &request).await;
        let Some(list) = response.and_then(|bytes| decode::<PeerList>(&bytes)) else {
            self.silent_peers.insert(peer);
            return;
        };
        let is_within_list =
            (list.peers.last()).is_some_and(|(_, probe_us)| measurement.probe_us <= *probe_us);
        self.is_within_list.insert(peer, is_within_list);
        for (prefix, probe_us) in list.peers.into_iter().take(MAX_LISTED_PEERS) {
            if let Some(id) = self.find_member(prefix) {
                let bound_us = self.bounds_us.entry(id).or_insert(u32::MAX);
                *bound_us = measurement.probe_us.saturating_add(probe_us).min(*bound_us);
            }
        }
        // A box that lost its state regains its former neighbors as soon as it meets them.
        if list.is_neighbor && !service.state.lock().is_neighbor(&peer) {
            service.propose_link(peer, false).await;
        }
    }

    fn find_member(&self, prefix: IdPrefix) -> Option<NodeId> {
        let mesh = &self.service.mesh;
        let members = mesh.get_members();
        let index = members.binary_search_by_key(&prefix, |member| get_id_prefix(&member.id));
        Some(members[index.ok()?].id).filter(|id| *id != mesh.local_id())
    }
}
