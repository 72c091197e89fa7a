//! Compares revocations and invitation closures with one peer. Equal boxes exchange two small
//! packets, and a box answers even before it has caught up.

use std::sync::Arc;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;

use super::Mesh;
use super::protocol::{Announcement, ListResponse, MAX_ANNOUNCEMENT_COUNT, Request, RetryPolicy};
use super::record::{Record, RecordKey};
use super::state::State;

/// Per peer, for the comparisons that the peer's own messages cause.
pub const COMPARISON_LIMIT: BudgetLimit = BudgetLimit {
    burst: 1.0,
    refill_per_s: 0.25,
};

impl State {
    /// The revocations after `cursor`, preceded by this box's membership record. A joining box
    /// with a revocation and no other member would take itself for the last box of its mesh.
    fn iter_offered_revocations(
        &self,
        cursor: Option<RecordKey>,
    ) -> impl Iterator<Item = &Arc<Record>> {
        let own_record = self.records.get_membership_record(self.local_id);
        (own_record.into_iter()).chain(self.records.iter_revocations(cursor))
    }

    /// Answers [`Request::ListRevocations`].
    pub fn list_revocations(
        &mut self,
        peer: &NodeId,
        digest: u64,
        cursor: Option<RecordKey>,
    ) -> ListResponse {
        if digest == self.records.compute_revocation_digest() {
            self.link_table.record_equal_revocations(peer);
            return ListResponse::default();
        }
        ListResponse::create_page(self.iter_offered_revocations(cursor))
    }
}

impl Mesh {
    /// Downloads the revocations that only `peer` has, and offers it those that it lacks. Sends
    /// one request, and returns `None` if that or a download fails.
    pub(super) async fn compare_revocations(&self, peer: NodeId) -> Option<()> {
        let digest = self.lock_state().records.compute_revocation_digest();
        let create_request = |cursor| Request::ListRevocations { digest, cursor };
        let page: ListResponse = (self.call_peer(
            peer,
            &create_request(None),
            RetryPolicy::PROBE.with_urgency(true),
        ))
        .await?;
        if page.announcements.is_empty() {
            let mut state = self.lock_state();
            if digest == state.records.compute_revocation_digest() {
                state.link_table.record_equal_revocations(&peer);
            }
            state.peer_search.add_respondent(peer);
            return Some(());
        }

        self.lock_state().clearance.download_count += 1;
        let peer_ids = self.download_listing(peer, page, create_request).await;
        self.lock_state().clearance.download_count -= 1;
        let peer_ids = peer_ids?;
        let (is_selected, announcements) = {
            let mut state = self.lock_state();
            state.peer_search.add_respondent(peer);
            if (state.records.iter_revocations(None)).all(|record| peer_ids.contains(&record.id)) {
                return Some(());
            }
            let announcements: Vec<_> = (state.iter_offered_revocations(None))
                .map(|record| Announcement::from(record.as_ref()))
                .filter(|announcement| !peer_ids.contains(&announcement.id))
                .collect();
            (state.link_table.is_selected(&peer), announcements)
        };
        for chunk in announcements.chunks(MAX_ANNOUNCEMENT_COUNT) {
            let request = Request::create_announcement_push(is_selected, chunk.to_vec());
            (self.call_peer::<()>(peer, &request, RetryPolicy::NORMAL.with_urgency(true))).await?;
        }
        Some(())
    }

    /// Compares in the background, within [`COMPARISON_LIMIT`].
    pub(super) fn start_revocation_comparison(&self, peer: NodeId) {
        if self.lock_state().comparison_limiter.try_spend(peer, 1.0) {
            let mesh = self.clone();
            self.inner.platform.spawn(async move {
                mesh.compare_revocations(peer).await;
            });
        }
    }
}
