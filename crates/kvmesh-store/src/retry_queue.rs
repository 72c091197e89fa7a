//! The suspended blocks, by the time of their next read.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::index::Entry;

/// Doubles after each failed retry.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);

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

    pub async fn wait_for_retry(&self) -> (Entry, u32) {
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
