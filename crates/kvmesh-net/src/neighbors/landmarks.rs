//! Distances to the landmarks, computed from neighbors' distances (Bellman-Ford).
//!
//! Probing a landmark directly would cost airtime on every hop, and measure mostly the queues
//! around it. Routes take the least airtime, so a sum over measured neighbor paths is as good.

use std::collections::BTreeMap;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_core::path::{LANDMARK_COUNT, Position};

use super::Shared;
use super::messages::{IdPrefix, Message, get_id_prefix};

/// The time that a full-size datagram takes to each landmark, in microseconds.
pub type Distances = BTreeMap<IdPrefix, u32>;

/// Whether `distance_us` is worth a message to a box that knows `known_us`.
fn is_improvement(distance_us: u32, known_us: Option<&u32>) -> bool {
    known_us.is_none_or(|known_us| distance_us.saturating_add(distance_us / 32 + 500) < *known_us)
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

impl Shared {
    pub(super) fn record_distances(&self, peer: NodeId, distances: Distances) {
        let mut state = self.state.lock();
        if state.is_neighbor(&peer) && distances.len() <= LANDMARK_COUNT {
            state.neighbor_distances.insert(peer, distances);
            self.discovery_wakeup.notify_one();
        }
    }

    /// Returns this box's distances if they have improved enough to tell neighbors.
    pub(super) fn compute_better_distances(&self) -> Option<Distances> {
        let members = self.mesh.get_members();
        let local_id = self.mesh.local_id();
        let state = self.state.lock();
        let mut distances = Distances::new();
        // IDs are uniformly random, so the lowest ones are a sample on which all boxes agree.
        for landmark in members.iter().take(LANDMARK_COUNT) {
            let prefix = get_id_prefix(&landmark.id);
            let through_neighbors = state.neighbor_distances.iter().filter_map(|(id, known)| {
                let path_us = state
                    .saved
                    .table
                    .peers
                    .get(id)?
                    .measurement
                    .compute_datagram_us();
                Some(known.get(&prefix)?.saturating_add(path_us))
            });
            let candidates = through_neighbors
                .chain(state.saved.distances.get(&prefix).copied())
                .chain((landmark.id == local_id).then_some(0));
            distances.extend(candidates.min().map(|distance_us| (prefix, distance_us)));
        }
        let saved = &state.saved.distances;
        let has_improved = (distances.iter())
            .any(|(prefix, distance_us)| is_improvement(*distance_us, saved.get(prefix)));
        has_improved.then_some(distances)
    }

    /// Sends this box's distances to the neighbors whose own they may improve. Nothing is
    /// retransmitted, because each box hears from many neighbors.
    pub(super) fn send_distances(&self, ids: impl IntoIterator<Item = NodeId>) {
        let state = self.state.lock();
        let distances = state.saved.distances.clone();
        let is_interested = |id: &NodeId| {
            let path_us = state.saved.table.peers[id]
                .measurement
                .compute_datagram_us();
            let known = state.neighbor_distances.get(id);
            distances.iter().any(|(prefix, distance_us)| {
                let known_us = known.and_then(|known| known.get(prefix));
                is_improvement(distance_us.saturating_add(path_us), known_us)
            })
        };
        let ids: Vec<_> = ids
            .into_iter()
            .filter(|id| state.is_neighbor(id) && is_interested(id))
            .collect();
        drop(state);
        let message = Message::Distances(distances);
        for id in ids {
            self.send(id, &message);
        }
    }
}
