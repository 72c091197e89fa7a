//! Expires the node's soft state, and keeps it across restarts.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_platform::{HeaderOrder, StateFile};
use kvmesh_store::Store;
use rand::RngExt;

use crate::cache::CacheHistory;
use crate::demand::RendezvousTable;
use crate::shared::Shared;

const STATE_FILE: StateFile = StateFile {
    path: "state/node",
    header_order: HeaderOrder::VersionFirst,
    max_read_count: 1,
};
/// A crash loses at most this much of the usage statistics, and none of the blocks.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1800);
/// Keeps requests to verifiers out of the first minutes after a power cut.
const START_DELAY_RANGE_S: std::ops::Range<u64> = 120..600;

/// The uptime in seconds, and the tables that refer to it.
pub async fn load_node_state(store: &Store) -> (f64, CacheHistory, RendezvousTable) {
    let state: (f64, CacheHistory, _) = store
        .load_private_state(&STATE_FILE)
        .await
        .unwrap_or_default();
    let (uptime_s, history, _) = &state;
    if Duration::try_from_secs_f64(*uptime_s).is_ok() && history.usage.is_consistent() {
        state
    } else {
        Default::default()
    }
}

impl Shared {
    pub fn remove_expired_texts(&self) {
        (self.library).remove_expired(self.get_uptime_s(), |key| self.store.get(key).is_some());
    }

    pub async fn save_node_state(&self) {
        let _writer = self.state_writer.lock().await;
        self.blocklist.save(&*self.platform.disk).await;
        let save = self.store.save_private_state(
            &STATE_FILE,
            &(
                self.get_uptime_s(),
                &*self.cache.history.lock(),
                &*self.demand.rendezvous_table.lock(),
            ),
        );
        if let Err(error) = save.await {
            tracing::warn!("cannot save {}: {error}", STATE_FILE.path);
        }
    }
}

pub async fn run_maintenance(shared: Arc<Shared>) {
    shared
        .platform
        .spawn(supervise_verification(shared.clone()));
    let storage = shared.clone();
    (shared.platform)
        .spawn(async move { storage.library.run_storage(&*storage.platform.disk).await });
    shared.queue_published_jobs(false);
    let start_delay_s = shared.rng.lock().random_range(START_DELAY_RANGE_S);
    tokio::time::sleep(Duration::from_secs(start_delay_s)).await;
    loop {
        shared.certify_own_templates();
        shared.hand_over_templates(None);
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        shared.queue_published_jobs(true);
        shared.withdraw_expired_advertisements();
        shared.remove_expired_texts();
        shared.save_node_state().await;
    }
}

/// Verifying a large cache takes many minutes, so the most valuable blocks go first.
async fn supervise_verification(shared: Arc<Shared>) {
    let keys: Vec<_> = shared
        .rank_blocks(&[])
        .iter()
        .rev()
        .map(|block| block.id.key)
        .collect();
    shared.store.prioritize_verification(&keys);
    shared.store.wait_until_verified().await;
    shared.library.wait_until_loaded().await;
    // Verification may have found published blocks damaged.
    shared.queue_published_jobs(true);
}
