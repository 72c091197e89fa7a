//! Keeps this box's summary current at its neighbors, and theirs here.

mod exchange;
mod messages;
mod replica;
mod task;

use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use kvmesh_core::key::KeyHash;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::Neighbors;
use kvmesh_platform::Platform;
use kvmesh_store::Store;
use parking_lot::Mutex;
use rand::RngExt;

use self::replica::Replica;

#[derive(Clone)]
pub struct Summaries {
    replica: Arc<Mutex<Replica>>,
}

impl Summaries {
    /// Advertises the shared blocks of `store` if `is_advertising`, and an empty summary otherwise.
    pub fn start(
        platform: &Platform,
        mesh: &Mesh,
        neighbors: &Neighbors,
        store: &Store,
        is_advertising: bool,
    ) -> Self {
        let replica = Arc::new(Mutex::new(Replica::new(
            platform.fork_rng().random(),
            neighbors.get_max_neighbor_count(),
            platform.observer.clone(),
        )));
        let task = task::SyncTask::new(platform, mesh, neighbors, replica.clone());
        platform.spawn(task.run(is_advertising.then(|| store.clone())));
        Self { replica }
    }

    /// The neighbors whose summaries contain `key_hash`, reachable or not. Sends nothing.
    pub fn find_holders(&self, key_hash: KeyHash) -> Vec<NodeId> {
        self.replica.lock().catalog.find_holders(key_hash)
    }

    /// Increases whenever a neighbor's summary changes.
    pub fn get_change_count(&self) -> u64 {
        self.replica.lock().catalog.change_count()
    }
}
