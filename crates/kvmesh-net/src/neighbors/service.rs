//! What the tasks of this module share, and the queries that several of them need.

use kvmesh_control::peers::PeerStatus;
use kvmesh_control::retry_factor;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::Platform;
use kvmesh_platform::rate_limiter::RateLimiter;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::messages;
use super::messages::Message;
use super::state::State;
use super::storage::Files;
use super::table::Measurement;
use super::types::{Neighbor, NeighborConfig};
use crate::mesh::Mesh;
use crate::transport::Service;

pub struct NeighborService {
    pub platform: Platform,
    pub mesh: Mesh,
    pub config: NeighborConfig,
    pub state: Mutex<State>,
    /// The content on flash. The lock also serializes writes.
    pub files: tokio::sync::Mutex<Files>,
    pub admission_limiter: Mutex<RateLimiter<NodeId>>,
    pub discovery_wakeup: Notify,
    pub fallback_wakeup: Notify,
    pub recovery_wakeup: Notify,
    pub announcement_wakeup: Notify,
}

impl NeighborService {
    pub fn list_neighbors(&self) -> Vec<Neighbor> {
        let state = self.state.lock();
        let table = &state.saved.table;
        let describe_neighbor = |id: &NodeId| {
            Some(Neighbor {
                id: *id,
                path: state.estimate_path(id)?,
                is_reachable: self.get_status(id).is_reachable(),
            })
        };
        let mut neighbors: Vec<_> = table
            .neighbors
            .iter()
            .filter_map(describe_neighbor)
            .collect();
        neighbors.sort_by(|left, right| right.path.bytes_per_s.total_cmp(&left.path.bytes_per_s));
        neighbors
    }

    pub fn get_status(&self, id: &NodeId) -> PeerStatus {
        self.mesh.transport().peers().get_status(id)
    }

    pub fn has_outbound_failure(&self) -> bool {
        self.mesh.transport().peers().has_outbound_failure()
    }

    pub fn get_measurement(&self, id: &NodeId) -> Option<Measurement> {
        Some(self.state.lock().saved.table.peers.get(id)?.measurement)
    }

    pub fn get_prior_factor(&self, id: &NodeId) -> f64 {
        let probe_us = self.get_measurement(id).map_or(0, |path| path.probe_us);
        retry_factor::compute_prior_factor(self.mesh.get_members().len(), probe_us)
    }

    pub fn get_retry_factor(&self, id: &NodeId) -> f64 {
        let prior_factor = self.get_prior_factor(id);
        (self.state.lock().shared_loss).compute_retry_factor(self.get_status(id), prior_factor)
    }

    pub fn record_measurement(&self, id: NodeId, measurement: Measurement) {
        let has_same_fingerprint = self.has_same_fingerprint(&id);
        let table = &mut self.state.lock().saved.table;
        table.record_measurement(id, measurement, has_same_fingerprint);
    }

    pub fn send(&self, peer: NodeId, message: &Message) {
        let transport = self.mesh.transport();
        transport.send(peer, Service::Neighbors, &messages::encode(message));
    }
}
