//! The state that the tasks of this module share.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvmesh_control::retry_factor::SharedLoss;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::NodeId;
use kvmesh_core::path::PathEstimate;
use kvmesh_platform::timing::compute_decay_since;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::goodput::GoodputHistory;
use super::messages::Distances;
use super::table::PeerTable;
use super::types::NeighborChange;

const RECEIVED_PROBE_HALF_LIFE: Duration = Duration::from_secs(20);

/// What survives a restart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedState {
    pub table: PeerTable,
    /// The number of members, and this box's fingerprint, at the last completed search.
    pub searched_member_count: usize,
    pub searched_fingerprint: Fingerprint,
    pub distances: Distances,
}

#[derive(Default)]
pub struct State {
    pub saved: SavedState,
    pub shared_loss: SharedLoss,
    /// When each neighbor last pinged this box.
    pub ping_times: BTreeMap<NodeId, Instant>,
    /// When the relation with each neighbor was last agreed.
    pub link_times: BTreeMap<NodeId, Instant>,
    /// When any neighbor last answered a ping or a summary.
    pub response_time: Option<Instant>,
    pub goodput_history: GoodputHistory,
    /// A neighbor recovered, so the other unreachable ones may have too.
    pub has_recovery: bool,
    /// Peers whose answer to a proposal is outstanding. They may already act as neighbors.
    pub proposals: BTreeSet<NodeId>,
    /// The last distances that each neighbor sent.
    pub neighbor_distances: BTreeMap<NodeId, Distances>,
    /// The neighbors that have not been offered this box's current distances.
    pub distance_recipients: BTreeSet<NodeId>,
    pub received_probes: ReceivedProbes,
    /// The peers that were sent `RepeatLink` before the first search.
    pub former_neighbors: BTreeSet<NodeId>,
    pub is_settled: bool,
    pub subscribers: Vec<mpsc::UnboundedSender<NeighborChange>>,
}

impl State {
    pub fn is_neighbor(&self, id: &NodeId) -> bool {
        self.saved.table.neighbors.contains(id)
    }

    pub fn estimate_path(&self, id: &NodeId) -> Option<PathEstimate> {
        let mut path = self.saved.table.peers.get(id)?.measurement.to_path();
        if self.is_neighbor(id) {
            path.bytes_per_s = self.goodput_history.estimate_rate(id, path.bytes_per_s);
        }
        Some(path)
    }

    pub fn send_change(&mut self, change: NeighborChange) {
        self.subscribers
            .retain(|subscriber| subscriber.send(change).is_ok());
    }
}

/// The probes that other boxes sent to this one, as a count that decays exponentially.
#[derive(Default)]
pub struct ReceivedProbes {
    count: f64,
    update_time: Option<Instant>,
}

impl ReceivedProbes {
    pub fn record_probe(&mut self) {
        self.count = self.compute_count() + 1.0;
        self.update_time = Some(Instant::now());
    }

    pub fn is_idle(&self) -> bool {
        self.compute_count() < 0.5
    }

    pub fn compute_count(&self) -> f64 {
        self.update_time.map_or(0.0, |time| {
            self.count * compute_decay_since(time, RECEIVED_PROBE_HALF_LIFE)
        })
    }
}
