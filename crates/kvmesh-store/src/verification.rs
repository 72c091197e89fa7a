//! Verifies the files that a restart found, at the disk's speed, and announces them in batches.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::key::Scope;
use kvmesh_platform::ReadPriority;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::state::StoreState;
use crate::verification_queue::VerificationQueue;

/// The first batch precedes a box's first summary, which waits 3 s for it.
const FIRST_BATCH_DELAY: Duration = Duration::from_millis(2500);
/// The second batch is the last that reaches the neighbors' catalogs within the promised 30 s.
const SECOND_BATCH_DELAY: Duration = Duration::from_secs(20);
/// If at most this many shared blocks remain after the second batch, most can still be on time, and
/// their deltas are small. They follow at `SMALL_BATCH_INTERVAL`.
const MAX_SMALL_REMAINDER_COUNT: usize = 64;
const SMALL_BATCH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_BATCH_INTERVAL: Duration = Duration::from_secs(640);
/// A [`Deferral`] has no effect until verification has read for this long. A prompt would otherwise
/// make a cache miss the 60 s that are promised after a power cut. A full default one takes 50 s.
const UNDEFERRABLE_READ_TIME: Duration = Duration::from_secs(60);
/// A longer read was a pause of the process, which must not use up `UNDEFERRABLE_READ_TIME`.
const MAX_COUNTED_READ_TIME: Duration = Duration::from_secs(1);
/// Exceeds the gap between two reads of one prompt.
const FOREGROUND_IDLE_TIME: Duration = Duration::from_millis(100);
/// Keeps a foreground read that hangs from stopping verification.
const FOREGROUND_READ_TIMEOUT: Duration = Duration::from_secs(3);

impl VerificationQueue {
    /// Returns once every queued block is announced, suspended or removed.
    pub async fn verify_blocks(&self, store: &Arc<StoreState>) {
        tokio::select! {
            biased;
            () = self.read_queued_blocks(store) => self.announce_batch(store),
            never = self.announce_periodically(store) => match never {},
        }
    }

    async fn read_queued_blocks(&self, store: &Arc<StoreState>) {
        let mut foreground_read_count = self.foreground_read_count.subscribe();
        let mut deferral_count = self.deferral_count.subscribe();
        let (mut read_time, mut is_postponed) = (Duration::ZERO, false);
        while !self.queue.lock().is_empty() {
            let idle = wait_until_idle(&mut foreground_read_count);
            let _ = timeout(FOREGROUND_READ_TIMEOUT, idle).await;
            if read_time >= UNDEFERRABLE_READ_TIME {
                // The sender is a field, so the channel cannot close.
                let _ = deferral_count.wait_for(|count| *count == 0).await;
            }
            let start_time = Instant::now();
            self.read_next_block(store, &mut is_postponed).await;
            read_time += start_time.elapsed().min(MAX_COUNTED_READ_TIME);
        }
        self.queue.lock().shrink_to_fit();
    }

    /// `is_postponed` describes the block that was read last.
    async fn read_next_block(
        &self,
        store: &Arc<StoreState>,
        is_postponed: &mut bool,
    ) -> Option<()> {
        let (scope, key, postponement_count) = self.queue.lock().pop_front()?;
        // The blocks with a deadline wait for neither the postponed nor the private ones.
        let was_postponed = std::mem::replace(is_postponed, postponement_count > 0);
        if scope == Scope::Private || (*is_postponed && !was_postponed) {
            self.announce_batch(store);
        }
        let entry = (store.get_readable_entry(&key)).filter(|entry| !entry.is_verified)?;
        store.read_entry(entry, ReadPriority::Background).await?;
        self.batch.lock().push(entry);
        Some(())
    }

    /// Each batch costs every neighbor a snapshot of the summary. Batches that double its size keep
    /// the total at about twice the last snapshot.
    async fn announce_periodically(&self, store: &StoreState) -> Infallible {
        let start_time = Instant::now();
        sleep(FIRST_BATCH_DELAY).await;
        self.announce_batch(store);
        sleep(SECOND_BATCH_DELAY - FIRST_BATCH_DELAY).await;
        let max_interval = match self.queue.lock().get(MAX_SMALL_REMAINDER_COUNT) {
            Some((Scope::Shared, ..)) => MAX_BATCH_INTERVAL,
            _ => SMALL_BATCH_INTERVAL,
        };
        loop {
            self.announce_batch(store);
            sleep(start_time.elapsed().min(max_interval)).await;
        }
    }

    fn announce_batch(&self, store: &StoreState) {
        let batch = std::mem::take(&mut *self.batch.lock());
        let mut index = store.index.lock();
        batch.iter().for_each(|entry| index.mark_verified(entry));
    }
}

/// Returns at once if no read has begun or ended since the last call, and none is in progress.
async fn wait_until_idle(read_count: &mut watch::Receiver<usize>) {
    while read_count.has_changed().unwrap_or(false) || *read_count.borrow() > 0 {
        let _ = read_count.wait_for(|count| *count == 0).await;
        sleep(FOREGROUND_IDLE_TIME).await;
    }
}
