//! Repairs differences between two boxes by comparing digests. Equal boxes exchange two packets.

use std::collections::BTreeSet;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use tokio::time::timeout;

use super::Mesh;
use super::protocol::{CompareResponse, ListResponse, Request, RetryPolicy};
use super::record_set::get_bucket_index;

/// Bounds the memory and the requests of one sync, at about 60,000 records.
const MAX_PAGE_COUNT: usize = 512;
/// A peer that answers slowly must not keep a box from getting a revocation from another.
const SYNC_LOCK_TIMEOUT: Duration = Duration::from_secs(20);
const DOWNLOAD_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The links get this long for the first sync after a start.
const FIRST_SYNC_CHECK_INTERVAL: Duration = Duration::from_secs(9);

impl Mesh {
    /// A box with an old or empty disk may have all its links, and its join address, across a
    /// partition. It then gets the records, such as revocations, from any member that it hears.
    pub(super) async fn ensure_first_sync(self) {
        let (mut tried_time, mut tried_peer) = (None, None);
        loop {
            tokio::time::sleep(FIRST_SYNC_CHECK_INTERVAL).await;
            if self.lock_state().has_synced {
                return;
            }
            let Some((time, sender)) = self.transport().find_latest_sender() else {
                continue;
            };
            if self.is_catching_up() || tried_time.replace(time) == Some(time) {
                continue;
            }
            // Across a one-way partition, the busiest senders do not hear this box.
            let responder = (self.transport().get_latest_responder())
                .filter(|responder| tried_peer != Some(*responder));
            let peer = *tried_peer.insert(responder.unwrap_or(sender));
            let result = self.sync_with_peer(peer, RetryPolicy::NORMAL).await;
            self.lock_state().has_synced |= result.is_some();
        }
    }

    /// Downloads the records that only `peer` has, and offers it those that it lacks.
    /// Returns `None` if `peer` is unreachable.
    pub(super) async fn sync_with_peer(&self, peer: NodeId, policy: RetryPolicy) -> Option<()> {
        let mut bucket_mask = self.compare_digests(peer, policy).await?;
        if bucket_mask == 0 {
            return Some(());
        }
        // One listing at a time: the first peer usually has all that the others would list.
        let _guard = match self.inner.sync_lock.try_lock() {
            Ok(guard) => Some(guard),
            Err(_) => {
                let guard = timeout(SYNC_LOCK_TIMEOUT, self.inner.sync_lock.lock())
                    .await
                    .ok();
                bucket_mask = self.compare_digests(peer, RetryPolicy::NORMAL).await?;
                guard
            }
        };
        if bucket_mask == 0 {
            return Some(());
        }

        let mut peer_ids = BTreeSet::new();
        let mut cursor = None;
        for _ in 0..MAX_PAGE_COUNT {
            let request = Request::List {
                bucket_mask,
                cursor,
            };
            let page: ListResponse = self.call_peer(peer, &request, RetryPolicy::NORMAL).await?;
            self.receive_announcements(peer, &page.announcements);
            peer_ids.extend(
                page.announcements
                    .iter()
                    .map(|announcement| announcement.id),
            );
            cursor = page.next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        // Downloading first keeps an old disk from offering its outdated records.
        for id in &peer_ids {
            while self.lock_state().pull_queue.contains(id) {
                tokio::time::sleep(DOWNLOAD_POLL_INTERVAL).await;
            }
        }
        let mut state = self.lock_state();
        let missing_ids: Vec<_> = state
            .records
            .iter_after(None)
            .map(|record| record.id)
            .filter(|id| bucket_mask >> get_bucket_index(*id) & 1 == 1 && !peer_ids.contains(id))
            .collect();
        for id in missing_ids {
            state.queue_push(&peer, id, Duration::ZERO);
        }
        state.scheduler_wakeup.notify_one();
        Some(())
    }

    /// Returns a bit for each bucket that differs.
    async fn compare_digests(&self, peer: NodeId, policy: RetryPolicy) -> Option<u128> {
        let request = {
            let state = self.lock_state();
            let is_selected = state
                .link_table
                .links
                .get(&peer)
                .is_some_and(|link| link.is_selected());
            Request::Compare {
                is_selected,
                digest: state.records.compute_digest(),
            }
        };
        let response: CompareResponse = self.call_peer(peer, &request, policy).await?;
        self.publish_membership(Some(peer).zip(response.observed_address));
        let mut state = self.lock_state();
        state.record_contact(&peer);
        if let Some(link) = state.link_table.links.get_mut(&peer) {
            link.has_all_revocations |= response.bucket_digests.is_empty();
        }
        let pairs = state
            .records
            .bucket_digests()
            .iter()
            .zip(response.bucket_digests);
        let bits = pairs.map(|(own, other)| u128::from(own.to_le_bytes() != other));
        Some(
            bits.enumerate()
                .fold(0, |mask, (index, bit)| mask | bit << index),
        )
    }
}
