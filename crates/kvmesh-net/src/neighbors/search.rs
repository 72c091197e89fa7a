//! Finds the nearest members with a number of probes that does not grow with the mesh.
//!
//! A random sample yields a few members that are fairly near. From there the search is best-first:
//! a peer's list bounds the distance to each entry by the sum of the two legs, and the entry with
//! the lowest bound is measured next.
//!
//! A box that has lost its state measures only until it meets a former neighbor. It then finds the
//! others with small probes, and gets their measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use rand::seq::SliceRandom;

use super::messages::{IdPrefix, MAX_LISTED_PEERS, Message, PeerList, decode, get_id_prefix};
use super::probe::{ANY_SAMPLE, NO_BOUND, Prober};
use super::service::NeighborService;
use super::table::{Measurement, compute_min_neighbor_count, compute_reserve_count};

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
/// The lists of this many former neighbors name nearly all the others.
const FORMER_NEIGHBOR_LIST_COUNT: usize = 4;
/// After this many peers in a row that are no former neighbors, few remain. After a mass wipe few
/// exist, so each one that is found allows only some of those probes.
const MAX_MISS_COUNT: usize = 12;
const MISSES_PER_FORMER_NEIGHBOR: usize = 4;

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
    has_sought_former_neighbors: bool,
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
        has_sought_former_neighbors: false,
    };
    if search.random_members.len() <= max_exhaustive_count {
        search.measure_all_members().await;
    } else if search.measure_seeds().await.is_continue() {
        let _ = search.run_rounds().await;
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

    async fn measure_seeds(&mut self) -> ControlFlow<()> {
        let transport = self.service.mesh.transport().clone();
        // Round trips are comparable only if all include a handshake.
        let members =
            (self.random_members.clone().into_iter().rev()).filter(|id| !transport.has_session(id));
        let mut sample = Vec::new();
        for id in members.take(SAMPLE_SIZE) {
            self.regain_neighbors().await?;
            let round_trip_us = self.prober.time_small_probe(id, 0).await;
            sample.extend(round_trip_us.map(|round_trip_us| (round_trip_us, id)));
        }
        sample.sort_unstable();
        if let Some((median_us, _)) = sample.get(sample.len() / 2) {
            self.typical_probe_us = median_us.saturating_add(median_us / 2);
        }
        for (_, id) in sample.into_iter().take(SEED_COUNT) {
            self.regain_neighbors().await?;
            self.prober.measure_peer(id, ANY_SAMPLE).await;
        }
        ControlFlow::Continue(())
    }

    async fn run_rounds(&mut self) -> ControlFlow<()> {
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
                self.regain_neighbors().await?;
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
                break;
            }
            if has_arrived && self.prober.pacer.is_probing_alone() {
                self.propose_first_links().await;
            }
        }
        ControlFlow::Continue(())
    }

    /// Acts once, after the first former neighbor has linked again. Breaks if enough others follow.
    async fn regain_neighbors(&mut self) -> ControlFlow<()> {
        if !self.prober.has_lost_state
            || self.has_sought_former_neighbors
            || self.list_regained_neighbors().is_empty()
        {
            return ControlFlow::Continue(());
        }
        self.has_sought_former_neighbors = true;
        let open_peers = self.probe_listed_peers().await;
        let neighbor_count = self.service.config.neighbor_count;
        if self.list_regained_neighbors().len() < compute_min_neighbor_count(neighbor_count) {
            return ControlFlow::Continue(());
        }
        // Among them are the former neighbors that have lost their state too. A few slots stay free
        // for those in no list, which link again with their next summary update.
        let used_count = self.service.state.lock().saved.table.neighbors.len();
        let free_count =
            neighbor_count.saturating_sub(used_count + compute_reserve_count(neighbor_count));
        for (id, bound_us) in open_peers.into_iter().take(free_count) {
            if self.needs_probe(&id, None) {
                self.measure_candidate(id, bound_us).await;
            }
        }
        ControlFlow::Break(())
    }

    /// Sends small probes to the peers in the lists of former neighbors, which makes further ones link
    /// again. Returns the other peers that have a free slot, with their bounds.
    async fn probe_listed_peers(&mut self) -> Vec<(NodeId, u32)> {
        let (mut contacted_peers, mut open_peers) = (BTreeSet::new(), Vec::new());
        let (mut read_peers, mut miss_count) = (BTreeSet::new(), 0);
        let mut max_miss_count = MISSES_PER_FORMER_NEIGHBOR;
        while miss_count < max_miss_count && self.has_free_slot() {
            for id in (self.list_regained_neighbors().into_iter()).take(FORMER_NEIGHBOR_LIST_COUNT)
            {
                if read_peers.insert(id) {
                    self.exchange_lists(id).await;
                }
            }
            let is_known = |id: &NodeId| {
                contacted_peers.contains(id)
                    || self.probed_peers.contains(id)
                    || self.service.state.lock().is_neighbor(id)
            };
            let candidates = (self.bounds_us.iter()).filter(|(id, _)| !is_known(id));
            let Some((&id, &bound_us)) = candidates.min_by_key(|(_, bound_us)| **bound_us) else {
                break;
            };
            contacted_peers.insert(id);
            if self.prober.time_small_probe(id, 0).await.is_none() {
                self.prober.time_small_probe(id, 1).await;
            }
            miss_count += 1;
            match &self.prober.last_response {
                Some(response) if response.is_neighbor => {
                    miss_count = 0;
                    max_miss_count =
                        MAX_MISS_COUNT.min(max_miss_count + MISSES_PER_FORMER_NEIGHBOR);
                }
                Some(response) if response.has_free_slot => open_peers.push((id, bound_us)),
                _ => {}
            }
        }
        open_peers
    }

    /// The former neighbors that have linked again, nearest first.
    fn list_regained_neighbors(&self) -> Vec<NodeId> {
        let state = self.service.state.lock();
        let table = &state.saved.table;
        let mut ids =
            Vec::from_iter((state.former_neighbors.intersection(&table.neighbors)).copied());
        ids.sort_by_key(|id| table.peers[id].measurement.probe_us);
        ids
    }

    fn has_free_slot(&self) -> bool {
        self.service.state.lock().saved.table.neighbors.len() < self.service.config.neighbor_count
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
