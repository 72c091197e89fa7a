//! Repeats the reads that failed without proof of damage, such as with EIO or EMFILE.

use std::sync::Arc;

use kvmesh_platform::ReadPriority;

use crate::state::StoreState;

/// The delay stops doubling at 256 s. The retries never end, because the file may be intact.
const MAX_RETRY_COUNT: u32 = 8;
/// Gives the retries after a failed commit a constant delay of 64 s.
const FAILED_COMMIT_RETRY_COUNT: u32 = 6;

/// Reads one block at a time, so that the retries of a whole cache cannot fill the disk's queue.
pub(crate) async fn retry_suspended_blocks(store: Arc<StoreState>) {
    loop {
        let (entry, retry_count) = store.retry_queue.wait_for_retry().await;
        if !store.index.lock().is_current(&entry) {
            continue;
        }
        match store.read_file(&entry, ReadPriority::Background).await {
            Ok(_) => {
                if store.resume_entry(&entry).await.is_err() {
                    (store.retry_queue).schedule_retry(entry, FAILED_COMMIT_RETRY_COUNT);
                }
            }
            Err(error) if error.proves_damage() => {
                (store.remove_unreadable_entry(entry, &error, ReadPriority::Background)).await;
            }
            Err(_) => store
                .retry_queue
                .schedule_retry(entry, MAX_RETRY_COUNT.min(retry_count + 1)),
        }
    }
}
