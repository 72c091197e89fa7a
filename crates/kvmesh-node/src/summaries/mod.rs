//! Keeps this box's summary current at its neighbors, and theirs here.
#![allow(unused_variables, clippy::todo)] // INTERFACE STUB

use kvmesh_core::identity::NodeId;
use kvmesh_core::key::KeyHash;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::Neighbors;
use kvmesh_platform::Platform;
use kvmesh_store::Store;

#[derive(Clone)]
pub struct Summaries {}

impl Summaries {
    /// Advertises the shared blocks of `store` if `is_advertising`, and an empty summary otherwise.
    pub fn start(
        platform: &Platform,
        mesh: &Mesh,
        neighbors: &Neighbors,
        store: &Store,
        is_advertising: bool,
    ) -> Self {
        todo!()
    }

    /// The neighbors whose summaries contain `key_hash`, reachable or not. Sends nothing.
    pub fn find_holders(&self, key_hash: KeyHash) -> Vec<NodeId> {
        todo!()
    }

    /// Increases whenever a neighbor's summary changes.
    pub fn get_change_count(&self) -> u64 {
        todo!()
    }
}
