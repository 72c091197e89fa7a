//! The neighbors as the transport needs them, including those that have timed out.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::reconcile::select_direct_peers;
use kvmesh_core::identity::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::service::PeerDirectory;

const MAX_NEIGHBOR_COUNT: usize = 32;
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// Replaces `known` by the `reachable` neighbors, followed by those that the directory omits since
/// their timeout.
pub(super) fn merge_neighbors(known: &mut Vec<NodeId>, mut reachable: Vec<NodeId>) {
    known.retain(|id| !reachable.contains(id));
    reachable.append(known);
    reachable.truncate(MAX_NEIGHBOR_COUNT);
    *known = reachable;
}

pub(super) struct KnownNeighbors {
    directory: Arc<dyn PeerDirectory>,
    /// Nearest first, with the time of the last update.
    state: Mutex<(Vec<NodeId>, Option<Instant>)>,
}

impl KnownNeighbors {
    pub fn new(directory: Arc<dyn PeerDirectory>) -> Self {
        let state = Mutex::default();
        Self { directory, state }
    }

    /// `inspect` must take no lock.
    fn read<T>(&self, inspect: impl FnOnce(&[NodeId]) -> T) -> T {
        let update_time = self.state.lock().1;
        if update_time.is_none_or(|time| time.elapsed() >= UPDATE_INTERVAL) {
            let reachable = self.directory.list_neighbors();
            let (neighbors, update_time) = &mut *self.state.lock();
            merge_neighbors(neighbors, reachable);
            // They may be about to load.
            *update_time = (!neighbors.is_empty()).then(Instant::now);
        }
        inspect(&self.state.lock().0)
    }

    pub fn list_all(&self) -> Vec<NodeId> {
        self.read(<[NodeId]>::to_vec)
    }

    pub fn contains(&self, peer: &NodeId) -> bool {
        self.read(|neighbors| neighbors.contains(peer))
    }

    pub fn is_direct(&self, peer: &NodeId) -> bool {
        self.read(|neighbors| select_direct_peers(neighbors).contains(peer))
    }
}
