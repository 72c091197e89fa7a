//! Passes changes of the state on to the mesh and to flash.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::rate_limiter::RateLimiter;
use tokio::time::{sleep, timeout};

use super::service::NeighborService;

use super::table::Measurement;

/// Batches changes before they reach the mesh and the disk.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(2);
/// A member can change the state without end, by sending new measurements.
const SUSTAINED_SAVE_INTERVAL: Duration = Duration::from_secs(300);
/// The burst covers a discovery.
const SAVE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 200.0,
    refill_per_s: 1.0 / SUSTAINED_SAVE_INTERVAL.as_secs_f64(),
};

impl NeighborService {
    /// The neighbors that records should travel over. An unmeasured one may be far away.
    pub(super) fn list_nearby_peers(&self) -> Vec<NodeId> {
        (self.list_neighbors().into_iter())
            .filter_map(|neighbor| neighbor.is_reachable.then_some(neighbor.id))
            .filter(|id| self.get_measurement(id) != Some(Measurement::PLACEHOLDER))
            .collect()
    }

    pub(super) async fn announce_changes(self: Arc<Self>) {
        let mut announced_peers = self.list_nearby_peers();
        let mut save_limiter = RateLimiter::new(SAVE_LIMIT);
        let mut is_save_overdue = false;
        loop {
            let wakeup = self.announcement_wakeup.notified();
            if is_save_overdue {
                let _ = timeout(SUSTAINED_SAVE_INTERVAL, wakeup).await;
            } else {
                wakeup.await;
            }
            sleep(ANNOUNCEMENT_DELAY).await;
            let peers = self.list_nearby_peers();
            if peers != announced_peers {
                self.mesh.set_nearby_peers(peers.clone());
                announced_peers = peers;
            }
            is_save_overdue = save_limiter.is_exhausted(&());
            if !is_save_overdue && self.save_state().await {
                save_limiter.spend((), 1.0);
            }
        }
    }

    /// Returns whether the state had changed.
    pub(super) async fn save_state(&self) -> bool {
        let mut files = self.files.lock().await;
        let changed_state = {
            let state = &self.state.lock().saved;
            (*state != files.state).then(|| state.clone())
        };
        let neighbors = &changed_state
            .as_ref()
            .unwrap_or(&files.state)
            .table
            .neighbors;
        let get_address = |id: &NodeId| {
            let listed_address = self.mesh.get_member(id).map(|member| member.address);
            // Two joining boxes link before either has the other's record.
            let address = listed_address.or_else(|| self.mesh.transport().get_peer_address(id));
            Some((*id, address.or(files.addresses.get(id).copied())?))
        };
        let addresses = neighbors.iter().filter_map(get_address).collect();
        let has_changed = changed_state.is_some() || addresses != files.addresses;
        if let Err(error) = files
            .update(&*self.platform.disk, addresses, changed_state)
            .await
        {
            tracing::warn!(%error, "cannot save the neighbor set");
        }
        has_changed
    }
}
