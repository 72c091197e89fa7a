//! Lowers the budget on a small or full disk, so that the cache leaves room for records.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use kvmesh_platform::Disk;

use crate::format::BLOCK_DIRECTORY;
use crate::state::StoreState;

/// Exceeds the records of a large mesh, including their revisions.
pub const MAX_RESERVE_BYTES: u64 = 128 << 20;
/// The store's own writes do not change the result, so it only has to follow other files.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) async fn follow_free_space(store: &Arc<StoreState>) {
    if update_budget(store).await {
        let shared = store.clone();
        store.platform.spawn(async move {
            loop {
                tokio::time::sleep(CHECK_INTERVAL).await;
                update_budget(&shared).await;
            }
        });
    }
}

/// Returns `false` if the disk does not know its free space.
pub(crate) async fn update_budget(store: &StoreState) -> bool {
    let result = store.platform.disk.count_free_bytes(BLOCK_DIRECTORY).await;
    let index = store.index.lock();
    if let Ok(Some(free_bytes)) = result {
        let usable_bytes = free_bytes.saturating_add(index.count_occupied_bytes());
        let limit_bytes = usable_bytes - MAX_RESERVE_BYTES.min(usable_bytes / 4);
        (store.space_limit_bytes).store(limit_bytes, Ordering::Relaxed);
        (store.budget_bytes).store(
            limit_bytes.min(store.get_own_budget_bytes()),
            Ordering::Relaxed,
        );
    }
    if index.get_used_bytes() > store.budget_bytes.load(Ordering::Relaxed) {
        store.budget_exceeded.notify_one();
    }
    !matches!(result, Ok(None))
}
