//! The settings of neighbor discovery, and what it tells its users.

use kvmesh_core::identity::NodeId;
use kvmesh_core::path::PathEstimate;

#[derive(Clone, Debug)]
pub struct NeighborConfig {
    /// The target. A box accepts an eighth more from boxes that would otherwise be isolated.
    pub neighbor_count: usize,
    /// Replaces discovery, for the lab's `central` baseline.
    pub fixed_neighbors: Option<Vec<NodeId>>,
}

impl NeighborConfig {
    pub(super) fn uses_discovery(&self) -> bool {
        self.fixed_neighbors.is_none() && self.neighbor_count > 0
    }
}

impl Default for NeighborConfig {
    fn default() -> Self {
        Self {
            neighbor_count: 24,
            fixed_neighbors: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbor {
    pub id: NodeId,
    pub path: PathEstimate,
    pub is_reachable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NeighborChange {
    Added(NodeId),
    Removed(NodeId),
    /// An unreachable neighbor was heard from.
    Recovered(NodeId),
    /// The neighbor counts this box as unreachable.
    Pinged(NodeId),
    /// Another neighbor counts this box as unreachable, and this one may too.
    Silent(NodeId),
}
