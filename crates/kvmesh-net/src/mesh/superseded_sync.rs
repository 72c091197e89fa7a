//! The part of a sync that exchanges superseded records.

use std::collections::BTreeSet;
use std::time::Duration;

use kvmesh_control::protocol::{Announcement, ListResponse, MAX_ANNOUNCEMENT_COUNT, Request};
use kvmesh_core::identity::NodeId;
use kvmesh_records::compare_buckets;

use super::calls::RetryPolicy;
use super::handle::Mesh;
use super::sync::MAX_PAGE_COUNT;

impl Mesh {
    /// Call after the latest records were downloaded, which usually makes the digests equal.
    pub(super) async fn exchange_superseded_records(
        &self,
        peer: NodeId,
        peer_digest: [u8; 8],
    ) -> Option<()> {
        if self
            .lock_state()
            .records
            .superseded()
            .compute_digest()
            .to_le_bytes()
            == peer_digest
        {
            return Some(());
        }
        let peer_digests: Vec<[u8; 8]> =
            (self.call_peer(peer, &Request::CompareSuperseded, RetryPolicy::NORMAL)).await?;
        let bucket_mask = compare_buckets(
            self.lock_state().records.superseded().bucket_digests(),
            &peer_digests,
        );
        if bucket_mask == 0 {
            return Some(());
        }
        let (mut peer_ids, mut cursor) = (BTreeSet::new(), None);
        for _ in 0..MAX_PAGE_COUNT {
            let create_request = move |_| Request::ListSuperseded {
                bucket_mask,
                cursor,
            };
            let announcements: Vec<Announcement> =
                (self.call_peer(peer, &create_request(None), RetryPolicy::NORMAL)).await?;
            cursor = (announcements.get(MAX_ANNOUNCEMENT_COUNT - 1)).map(|last| last.id);
            let page = ListResponse {
                announcements,
                next_cursor: None,
            };
            peer_ids.extend(
                self.download_listing(peer, page, false, create_request)
                    .await?,
            );
            if cursor.is_none() {
                break;
            }
        }
        let mut state = self.lock_state();
        let missing_ids: Vec<_> = (state.records.superseded().iter_buckets(bucket_mask, None))
            .map(|record| record.id)
            .filter(|id| !peer_ids.contains(id) && !state.broadcast.is_withheld(id))
            .collect();
        for id in missing_ids {
            state.link_table.queue_push(&peer, id, Duration::ZERO);
        }
        state.driver_wakeup.notify_one();
        Some(())
    }
}
