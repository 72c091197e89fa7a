//! The bounded, symmetric set of nearby members, chosen by measurement.
#![allow(unused_variables, clippy::todo)] // INTERFACE STUB

use kvmesh_core::identity::NodeId;
use kvmesh_core::path::{PathEstimate, Position};
use kvmesh_platform::Platform;

use crate::mesh::Mesh;

#[derive(Clone, Debug)]
pub struct NeighborConfig {
    pub neighbor_count: usize,
    /// Replaces discovery, for the lab's `central` baseline.
    pub fixed_neighbors: Option<Vec<NodeId>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbor {
    pub id: NodeId,
    pub path: PathEstimate,
    pub is_reachable: bool,
}

#[derive(Clone)]
pub struct Neighbors {}

impl Neighbors {
    pub async fn start(platform: &Platform, mesh: &Mesh, config: NeighborConfig) -> Self {
        todo!()
    }

    /// Fastest first.
    pub fn get_neighbors(&self) -> Vec<Neighbor> {
        todo!()
    }

    /// The estimate for any peer that this box has measured.
    pub fn get_path(&self, peer: &NodeId) -> Option<PathEstimate> {
        todo!()
    }

    pub fn get_position(&self) -> Position {
        todo!()
    }

    /// Reports that a request to `peer` timed out. A neighbor then counts as unreachable until it
    /// is heard from or answers a retry.
    pub fn report_timeout(&self, peer: &NodeId) {
        todo!()
    }

    /// Writes state that is otherwise saved lazily.
    pub async fn flush(&self) {
        todo!()
    }
}
