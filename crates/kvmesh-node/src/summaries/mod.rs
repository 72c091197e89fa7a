//! Keeps this box's summary current at its neighbors, and theirs here.

mod exchange;
mod messages;
mod stale;
mod state;
mod storage;
mod task;

use std::sync::Arc;

use kvmesh_core::catalog::RankedSummaries;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::KeyHash;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::Neighbors;
use kvmesh_platform::Platform;
use kvmesh_store::{Store, StoreChange};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use self::state::SyncState;

#[derive(Clone)]
pub struct Summaries {
    state: Arc<Mutex<SyncState>>,
    stop_token: CancellationToken,
}

impl Summaries {
    /// Advertises the shared blocks of `store`.
    pub fn start(platform: &Platform, mesh: &Mesh, neighbors: &Neighbors, store: &Store) -> Self {
        let (changes, shared) = (store.subscribe(), store.clone());
        let recovery = async move { shared.wait_until_verified().await };
        Self::start_with_changes(platform, mesh, neighbors, store, changes, recovery)
    }

    /// Advertises the shared blocks of `changes`, which has those of earlier runs when `recovery` resolves.
    pub fn start_with_changes(
        platform: &Platform,
        mesh: &Mesh,
        neighbors: &Neighbors,
        store: &Store,
        changes: mpsc::UnboundedReceiver<StoreChange>,
        recovery: impl Future<Output = ()> + Send + 'static,
    ) -> Self {
        let mut state = SyncState::new(
            platform.fork_rng().random(),
            neighbors.get_max_neighbor_count(),
            platform.observer.clone(),
        );
        state.local.set_partial(true);
        (neighbors.get_neighbors().iter()).for_each(|neighbor| state.add_neighbor(neighbor.id));
        let state = Arc::new(Mutex::new(state));
        platform.spawn(storage::run_storage(state.clone(), store.clone()));
        let task = task::SyncTask::new(platform, mesh, neighbors, state.clone());
        let stop_token = CancellationToken::new();
        let run = stop_token.clone().run_until_cancelled_owned(task.run(
            changes,
            recovery,
            store.subscribe_to_damage(),
        ));
        platform.spawn(async move {
            run.await;
        });
        Self { state, stop_token }
    }

    /// Ends all exchanges, for a lab baseline that finds holders without summaries.
    pub fn stop(&self) {
        self.stop_token.cancel();
    }

    /// The neighbors whose summaries contain `key_hash`, reachable or not. Sends nothing.
    pub fn find_holders(&self, key_hash: KeyHash) -> Vec<NodeId> {
        self.state.lock().catalog.find_holders(key_hash)
    }

    /// The summaries of `neighbor_rates`, in that order.
    pub fn rank_summaries(&self, neighbor_rates: &[(NodeId, f64)]) -> RankedSummaries {
        self.state.lock().catalog.rank_summaries(neighbor_rates)
    }

    /// Whether `neighbor` lacks this box's summary, or has yet to answer an exchange.
    pub fn needs_exchange(&self, neighbor: &NodeId) -> bool {
        self.state.lock().needs_exchange(neighbor)
    }

    /// Increases whenever a neighbor's summary changes.
    pub fn get_change_count(&self) -> u64 {
        self.state.lock().catalog.change_count()
    }
}
