//! Repeats the reads that failed without proof of damage, such as with EIO or EMFILE.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_platform::ReadPriority;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::index::Entry;
use crate::store::StoreState;

/// Doubles after each failed retry.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The delay stops doubling at 256 s. The retries never end, because the file may be intact.
const MAX_RETRY_COUNT: u32 = 8;
/// Gives the retries after a failed commit a constant delay of 64 s.
const FAILED_COMMIT_RETRY_COUNT: u32 = 6;

#[derive(Default)]
pub(crate) struct RetryQueue {
    /// Each suspended entry and its number of failed retries, by deadline and generation.
    retries: Mutex<BTreeMap<(Instant, u64), (Entry, u32)>>,
    retry_added: Notify,
}

impl RetryQueue {
    pub fn schedule_retry(&self, entry: Entry, retry_count: u32) {
        let deadline = Instant::now() + FIRST_RETRY_DELAY * (1 << retry_count);
        (self.retries.lock()).insert((deadline, entry.generation), (entry, retry_count));
        self.retry_added.notify_one();
    }

    async fn wait_for_retry(&self) -> (Entry, u32) {
        loop {
            let deadline = match self.retries.lock().first_entry() {
                Some(first) if first.key().0 <= Instant::now() => return first.remove(),
                first => first.map(|first| first.key().0),
            };
            match deadline {
                Some(deadline) => drop(timeout_at(deadline, self.retry_added.notified()).await),
                None => self.retry_added.notified().await,
            }
        }
    }
}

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
