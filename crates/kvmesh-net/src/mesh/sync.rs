//! Repairs differences between two boxes by comparing digests. Equal boxes exchange two packets.

use std::collections::BTreeSet;
use std::time::Duration;

use kvmesh_control::protocol::{CompareResponse, ListResponse, Request};
use kvmesh_control::reconcile::Message;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{RecordId, RecordKey, compare_buckets, is_in_buckets};
use tokio::time::{Instant, sleep, timeout};

use super::calls::RetryPolicy;
use super::handle::Mesh;

/// Bounds the memory and the requests of one sync, at about 60,000 records.
pub const MAX_PAGE_COUNT: usize = 512;
/// A peer that answers slowly must not keep a box from getting a revocation from another.
const SYNC_LOCK_TIMEOUT: Duration = Duration::from_secs(20);
pub const DOWNLOAD_POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Mesh {
    /// Downloads the records that only `peer` has, and offers it those that it lacks.
    /// Returns `None` if `peer` is unreachable.
    pub(super) async fn sync_with_peer(&self, peer: NodeId, policy: RetryPolicy) -> Option<()> {
        self.exchange_records(peer, policy).await?;
        let mut state = self.lock_state();
        state.has_synced = true;
        state.reconcile(Message::Synced(peer));
        Some(())
    }

    async fn exchange_records(&self, peer: NodeId, policy: RetryPolicy) -> Option<()> {
        let digests = self.compare_digests(peer, policy).await?;
        if digests.is_empty() {
            return Some(());
        }
        self.offer_tree_if_nearby(peer);
        // One listing at a time: the first peer usually has all that the others would list.
        let lock_timeout = SYNC_LOCK_TIMEOUT * u32::from(!policy.is_urgent);
        let _guard = timeout(lock_timeout, self.inner.sync_lock.lock()).await;
        self.exchange_latest_records(peer, &digests, policy.is_urgent)
            .await
    }

    /// A distant peer attaches to one of its own neighbors.
    pub(super) fn offer_tree_if_nearby(&self, peer: NodeId) {
        if !self.lock_state().link_table.is_distant(&peer) {
            self.offer_tree(peer);
        }
    }

    async fn exchange_latest_records(
        &self,
        peer: NodeId,
        peer_digests: &[[u8; 8]],
        is_urgent: bool,
    ) -> Option<()> {
        let bucket_mask = compare_buckets(self.lock_state().records.bucket_digests(), peer_digests);
        if bucket_mask == 0 {
            return Some(());
        }

        let create_request = |cursor| Request::List {
            bucket_mask,
            cursor,
        };
        let policy = RetryPolicy::NORMAL.with_urgency(is_urgent);
        let page: ListResponse = self.call_peer(peer, &create_request(None), policy).await?;
        if is_urgent {
            // The operator's records come first.
            self.receive_urgent_announcements(peer, &page.announcements);
        }
        // Downloading first keeps an old disk from offering its outdated records.
        let peer_ids = self
            .download_listing(peer, page, false, create_request)
            .await?;
        let mut state = self.lock_state();
        let missing_ids: Vec<_> = state
            .records
            .iter_after(None)
            .map(|record| record.id)
            .filter(|id| is_in_buckets(*id, bucket_mask) && !peer_ids.contains(id))
            .filter(|id| !state.broadcast.is_withheld(id))
            .collect();
        for id in missing_ids {
            state.link_table.queue_push(&peer, id, Duration::ZERO);
        }
        state.driver_wakeup.notify_one();
        Some(())
    }

    /// Downloads the records of `page` and of the later pages, and returns their IDs. Returns
    /// `None` if `peer` became unreachable, so that this box may still lack some.
    pub(super) async fn download_listing(
        &self,
        peer: NodeId,
        mut page: ListResponse,
        lists_revocations: bool,
        create_request: impl Fn(Option<RecordKey>) -> Request,
    ) -> Option<BTreeSet<RecordId>> {
        let start_time = Instant::now();
        let mut ids = BTreeSet::new();
        for page_count in 1.. {
            if lists_revocations {
                self.download_revocations(peer, &page.announcements).await?;
            }
            self.receive_announcements(peer, &page.announcements);
            ids.extend((page.announcements.iter()).map(|announcement| announcement.id));
            if page.next_cursor.is_none() || page_count == MAX_PAGE_COUNT {
                break;
            }
            let request = create_request(page.next_cursor);
            let policy = RetryPolicy::NORMAL.with_urgency(lists_revocations);
            page = self.call_peer(peer, &request, policy).await?;
        }
        self.wait_for_downloads(&ids).await;
        let state = self.lock_state();
        let is_complete = !state.pull_queue.has_failed_since(&peer, start_time)
            || ids.iter().all(|id| state.records.get_by_id(id).is_some());
        is_complete.then_some(ids)
    }

    pub(super) async fn wait_for_downloads(&self, ids: impl IntoIterator<Item = &RecordId>) {
        for id in ids {
            while self.lock_state().pull_queue.contains(id) {
                sleep(DOWNLOAD_POLL_INTERVAL).await;
            }
        }
    }

    /// Returns the bucket digests of `peer`, or none if all equal those of this box.
    pub(super) async fn compare_digests(
        &self,
        peer: NodeId,
        policy: RetryPolicy,
    ) -> Option<Vec<[u8; 8]>> {
        let log_summary = self.log().create_summary(peer);
        let request = {
            let state = self.lock_state();
            Request::Compare {
                is_selected: state.link_table.is_selected(&peer),
                digest: state.records.compute_digest(),
                log_summary,
            }
        };
        let response: CompareResponse = self.call_peer(peer, &request, policy).await?;
        self.log().handle_summary(peer, &response.log_summary);
        self.publish_membership(Some(peer).zip(response.observed_address));
        let mut state = self.lock_state();
        state.record_contact(&peer);
        state.record_response(peer);
        if response.bucket_digests.is_empty() {
            state.reconcile(Message::Acknowledged(peer));
        }
        Some(response.bucket_digests)
    }
}
