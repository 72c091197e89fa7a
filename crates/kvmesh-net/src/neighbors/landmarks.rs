//! Distances to the landmarks, computed from neighbors' distances (Bellman-Ford).
//!
//! Probing a landmark directly would cost airtime on every hop, and measure mostly the queues
//! around it. Routes take the least airtime, so a sum over measured neighbor paths is as good.
//! A box tells one neighbor at a time, so that improvements in quick succession share a message.

use std::time::Duration;

use kvmesh_control::peers::PeerTable;
use kvmesh_core::identity::NodeId;
use kvmesh_core::path::{LANDMARK_COUNT, Position};

use super::messages::{Distances, IdPrefix, Message, get_id_prefix};
use super::service::NeighborService;
use super::state::State;

const MIN_NOISE_US: u32 = 500;

/// Whether `distance_us` is worth a message to a box that knows `known_us`. `noise_us` is the error
/// of a measurement.
fn is_improvement(distance_us: u32, known_us: Option<&u32>, noise_us: u32) -> bool {
    let margin_us = (distance_us / 32).saturating_add(noise_us);
    known_us.is_none_or(|known_us| distance_us.saturating_add(margin_us) < *known_us)
}

/// Jitter grows with the time of a hop, which is at most that of the nearest neighbor.
fn estimate_noise_us(state: &State) -> u32 {
    let paths_us = (state.saved.table.neighbors.iter()).map(|id| get_path_us(state, id));
    (paths_us.min().unwrap_or(0) / 3).max(MIN_NOISE_US)
}

pub fn create_position(distances: &Distances) -> Position {
    let convert_entry = |(prefix, distance_us): (&IdPrefix, &u32)| {
        (
            [prefix[2], prefix[3]],
            Duration::from_micros((*distance_us).into()),
        )
    };
    Position::new(distances.iter().map(convert_entry))
}

impl NeighborService {
    pub(super) fn record_distances(&self, peer: NodeId, distances: Distances) {
        let mut state = self.state.lock();
        if state.is_neighbor(&peer) && distances.len() <= LANDMARK_COUNT {
            state.neighbor_distances.insert(peer, distances);
            self.discovery_wakeup.notify_one();
        }
    }

    /// Returns this box's distances if they have improved enough to tell neighbors.
    fn compute_better_distances(&self) -> Option<Distances> {
        let members = self.mesh.get_members();
        let local_id = self.mesh.local_id();
        let state = self.state.lock();
        let mut distances = Distances::new();
        let neighbor_distances: Vec<_> = (state.neighbor_distances.iter())
            .map(|(id, known)| (get_path_us(&state, id), known))
            .collect();
        // IDs are uniformly random, so the lowest ones are a sample on which all boxes agree.
        for landmark in members.iter().take(LANDMARK_COUNT) {
            let prefix = get_id_prefix(&landmark.id);
            let through_neighbors = (neighbor_distances.iter())
                .filter_map(|(path_us, known)| Some(known.get(&prefix)?.saturating_add(*path_us)));
            let candidates = through_neighbors
                .chain(state.saved.distances.get(&prefix).copied())
                .chain((landmark.id == local_id).then_some(0));
            distances.extend(candidates.min().map(|distance_us| (prefix, distance_us)));
        }
        let (saved, noise_us) = (&state.saved.distances, estimate_noise_us(&state));
        let has_improved = (distances.iter())
            .any(|(prefix, distance_us)| is_improvement(*distance_us, saved.get(prefix), noise_us));
        has_improved.then_some(distances)
    }

    /// Adopts better distances, and returns whether there were any.
    pub(super) fn update_distances(&self) -> bool {
        let Some(distances) = self.compute_better_distances() else {
            return false;
        };
        let state = &mut *self.state.lock();
        state.saved.distances = distances;
        state.distance_recipients = state.saved.table.neighbors.clone();
        true
    }

    pub(super) fn has_distance_recipient(&self) -> bool {
        choose_recipient(&mut self.state.lock(), self.mesh.transport().peers()).is_some()
    }

    /// Sends this box's distances to one neighbor. Nothing is retransmitted, because each box
    /// hears from many neighbors.
    pub(super) fn send_distances(&self) {
        let mut state = self.state.lock();
        let Some(peer) = choose_recipient(&mut state, self.mesh.transport().peers()) else {
            return;
        };
        state.distance_recipients.remove(&peer);
        let distances = state.saved.distances.clone();
        let path_us = get_path_us(&state, &peer);
        // The peer is at least this near from now on, so a small change is not sent again.
        let known = state.neighbor_distances.entry(peer).or_default();
        known.retain(|prefix, _| distances.contains_key(prefix));
        for (prefix, distance_us) in &distances {
            let known_us = known.entry(*prefix).or_insert(u32::MAX);
            *known_us = distance_us.saturating_add(path_us).min(*known_us);
        }
        drop(state);
        self.send(peer, &Message::Distances(distances));
    }
}

fn get_path_us(state: &State, neighbor: &NodeId) -> u32 {
    (state.saved.table.peers[neighbor].measurement).compute_datagram_us()
}

/// Drops the recipients that would gain nothing, and returns the one that gains the most.
fn choose_recipient(state: &mut State, peers: &PeerTable) -> Option<NodeId> {
    if state.distance_recipients.is_empty() {
        return None;
    }
    let noise_us = estimate_noise_us(state);
    let gains: Vec<_> = (state.distance_recipients.iter())
        .filter(|id| peers.get_status(id).is_reachable())
        .map(|id| (*id, compute_gain_us(state, id, noise_us)))
        .filter(|(_, gain_us)| *gain_us > 0)
        .collect();
    state.distance_recipients = gains.iter().map(|(id, _)| *id).collect();
    (gains.into_iter().max_by_key(|(_, gain_us)| *gain_us)).map(|(id, _)| id)
}

/// Returns by how much this box's distances shorten those of `peer`, if it is a neighbor.
fn compute_gain_us(state: &State, peer: &NodeId, noise_us: u32) -> u64 {
    if !state.is_neighbor(peer) {
        return 0;
    }
    let path_us = get_path_us(state, peer);
    let known = state.neighbor_distances.get(peer);
    let compute_landmark_gain_us = |(prefix, distance_us): (&IdPrefix, &u32)| {
        let offered_us = distance_us.saturating_add(path_us);
        let known_us = known.and_then(|known| known.get(prefix));
        let gain_us = known_us.unwrap_or(&u32::MAX).saturating_sub(offered_us);
        is_improvement(offered_us, known_us, noise_us).then_some(u64::from(gain_us))
    };
    state
        .saved
        .distances
        .iter()
        .filter_map(compute_landmark_gain_us)
        .sum()
}
