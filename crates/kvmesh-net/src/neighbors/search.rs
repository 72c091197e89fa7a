//! Finds the nearest members with a number of probes that does not grow with the mesh.
//!
//! A random sample yields a few members that are fairly near. From there the search is best-first:
//! a peer's list bounds the distance to each entry by the sum of the two legs, and the entry with
//! the lowest bound is measured next.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::identity::NodeId;
use rand::seq::SliceRandom;

use super::messages::{IdPrefix, MAX_LISTED_PEERS, Message, PeerList, get_id_prefix};
use super::probe::Prober;

/// Members ranked with small probes, and how many of the nearest are then measured.
const SAMPLE_SIZE: usize = 12;
const SEED_COUNT: usize = 2;
/// Lists improve while other boxes search, so each round reads the nearest peers' lists again.
const MIN_ROUND_COUNT: usize = 5;
/// Further rounds follow while the search still finds nearer peers.
const MAX_ROUND_COUNT: usize = 10;
const LISTS_PER_ROUND: usize = 3;
/// Peers measured in the first rounds together, per neighbor slot.
const PROBES_PER_SLOT: f64 = 1.5;

struct Search<'a> {
    prober: &'a mut Prober,
    /// Members in random order, those with this box's fingerprint last.
    random_members: Vec<NodeId>,
    /// An upper bound of the probe time, in microseconds, of each peer seen in a list.
    bounds_us: BTreeMap<NodeId, u32>,
    probed_peers: BTreeSet<NodeId>,
    silent_peers: BTreeSet<NodeId>,
    /// The probe time of a typical member. Where all boxes share one radio cell, no bound is
    /// lower, and following lists would only send every box to the same few peers.
    typical_probe_us: u32,
}

/// Adds measurements to the peer table. Returns whether every probed peer answered.
pub async fn search_peers(prober: &mut Prober) -> bool {
    let shared = prober.shared.clone();
    let mut random_members: Vec<NodeId> = (shared.mesh.get_members().iter())
        .map(|member| member.id)
        .filter(|id| *id != shared.mesh.local_id())
        .collect();
    random_members.shuffle(&mut prober.rng);
    random_members.sort_by_cached_key(|id| shared.has_same_fingerprint(id));
    let probe_count = (shared.config.neighbor_count as f64 * PROBES_PER_SLOT) as usize;
    let is_exhaustive = random_members.len() <= probe_count + SAMPLE_SIZE;
    let mut search = Search {
        prober,
        random_members,
        bounds_us: BTreeMap::new(),
        probed_peers: BTreeSet::new(),
        silent_peers: BTreeSet::new(),
        typical_probe_us: u32::MAX,
    };
    if is_exhaustive {
        search.measure_candidates(usize::MAX).await;
    } else {
        search.measure_seeds().await;
        for round in 1..=MAX_ROUND_COUNT {
            let nearest = search.list_nearest(LISTS_PER_ROUND);
            for id in &nearest {
                search.exchange_lists(*id).await;
            }
            search
                .measure_candidates(probe_count.div_ceil(MIN_ROUND_COUNT))
                .await;
            if round >= MIN_ROUND_COUNT && search.list_nearest(LISTS_PER_ROUND) == nearest {
                break;
            }
        }
    }
    search.silent_peers.is_empty()
}

impl Search<'_> {
    async fn measure_seeds(&mut self) {
        let transport = self.prober.shared.mesh.transport().clone();
        // Round trips are comparable only if all include a handshake.
        let members = self
            .random_members
            .iter()
            .rev()
            .filter(|id| !transport.has_session(id));
        let mut sample = Vec::new();
        for id in members.take(SAMPLE_SIZE) {
            let round_trip_us = self.prober.time_small_probe(*id).await;
            sample.extend(round_trip_us.map(|round_trip_us| (round_trip_us, *id)));
        }
        sample.sort_unstable();
        if let Some((median_us, _)) = sample.get(sample.len() / 2) {
            self.typical_probe_us = median_us.saturating_add(median_us / 2);
        }
        for (_, id) in sample.into_iter().take(SEED_COUNT) {
            self.prober.measure_peer(id).await;
        }
    }

    async fn measure_candidates(&mut self, max_count: usize) {
        for _ in 0..max_count {
            let Some(id) = self.choose_candidate() else {
                break;
            };
            self.probed_peers.insert(id);
            if !self.prober.measure_peer(id).await {
                self.silent_peers.insert(id);
            } else if self
                .list_nearest(2 * self.prober.shared.config.neighbor_count)
                .contains(&id)
            {
                self.exchange_lists(id).await;
            }
        }
    }

    fn choose_candidate(&self) -> Option<NodeId> {
        let state = self.prober.shared.state.lock();
        // A probe time above the bound met contention, so it is measured again.
        let is_candidate = |id: &NodeId, bound_us: u32| {
            let peer = state.saved.table.peers.get(id);
            !self.probed_peers.contains(id)
                && peer.is_none_or(|peer| peer.measurement.probe_us > bound_us)
        };
        let listed = self.bounds_us.iter().filter(|(id, bound_us)| {
            **bound_us <= self.typical_probe_us && is_candidate(id, **bound_us)
        });
        let nearest = listed
            .min_by_key(|(_, bound_us)| **bound_us)
            .map(|(id, _)| *id);
        let mut random_members = self.random_members.iter().rev().copied();
        nearest.or_else(|| random_members.find(|id| is_candidate(id, u32::MAX)))
    }

    fn list_nearest(&self, count: usize) -> Vec<NodeId> {
        let shared = &self.prober.shared;
        let local_id = shared.mesh.local_id();
        let ranked = shared.state.lock().saved.table.rank_peers(&local_id);
        let ids = ranked.into_iter().map(|(id, _)| id);
        ids.filter(|id| !self.silent_peers.contains(id))
            .take(count)
            .collect()
    }

    /// Gives `peer` this box's measurement of it, and reads its list.
    async fn exchange_lists(&mut self, peer: NodeId) {
        let shared = self.prober.shared.clone();
        let Some(measurement) = shared.get_measurement(&peer) else {
            return;
        };
        let request = Message::ListPeers { measurement };
        let Some(list) = shared.call::<PeerList>(peer, &request).await else {
            self.silent_peers.insert(peer);
            return;
        };
        for (prefix, probe_us) in list.peers.into_iter().take(MAX_LISTED_PEERS) {
            if let Some(id) = self.find_member(prefix) {
                let bound_us = self.bounds_us.entry(id).or_insert(u32::MAX);
                *bound_us = measurement.probe_us.saturating_add(probe_us).min(*bound_us);
            }
        }
        // A box that lost its state regains its former neighbors as soon as it meets them.
        if list.is_neighbor && !shared.state.lock().is_neighbor(&peer) {
            shared.propose_link(peer, false).await;
        }
    }

    fn find_member(&self, prefix: IdPrefix) -> Option<NodeId> {
        let mesh = &self.prober.shared.mesh;
        let members = mesh.get_members();
        let index = members.binary_search_by_key(&prefix, |member| get_id_prefix(&member.id));
        Some(members[index.ok()?].id).filter(|id| *id != mesh.local_id())
    }
}
