//! Compares revocations and invitation closures with one peer. Equal boxes exchange two small
//! packets, and a box answers even before it has caught up.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::protocol::{
    Announcement, ListResponse, MAX_CHUNK_BYTES, MIN_RECORD_BYTES, Request, group_into_chunks,
};
use kvmesh_control::push::create_revocation_pushes;
use kvmesh_control::reconcile::Message;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, RecordKey};
use tokio::time::{Instant, sleep};

use super::calls::RetryPolicy;
use super::handle::Mesh;
use super::state::State;

/// In congestion, urgent requests are at most 0.7 s apart.
const STALL_PERIOD: Duration = Duration::from_secs(6);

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
        if digest == self.records.revocation_digest() {
            self.reconcile(Message::Acknowledged(*peer));
            return ListResponse::default();
        }
        ListResponse::create_page(self.iter_offered_revocations(cursor))
    }
}

impl Mesh {
    pub(super) async fn compare_revocations(self, peer: NodeId) {
        let request_time = Instant::now();
        if self
            .exchange_revocations(peer, RetryPolicy::PROBE.with_urgency(true))
            .await
            .is_some()
        {
            (self.lock_state()).reconcile(Message::Compared(peer, request_time));
        }
    }

    /// Downloads the revocations that only `peer` has, and offers it those that it lacks. The
    /// first request follows `policy`. Returns `None` if that or a download fails.
    pub(super) async fn exchange_revocations(
        &self,
        peer: NodeId,
        policy: RetryPolicy,
    ) -> Option<()> {
        let digest = self.lock_state().records.revocation_digest();
        let create_request = |cursor| Request::ListRevocations { digest, cursor };
        let page: ListResponse = (self.call_peer(peer, &create_request(None), policy)).await?;
        if page.announcements.is_empty() {
            let mut state = self.lock_state();
            if digest == state.records.revocation_digest() {
                state.reconcile(Message::Acknowledged(peer));
            }
            state.reconcile(Message::Downloaded(peer));
            return Some(());
        }

        self.lock_state().reconciler.gate.download_count += 1;
        let announcements = page.announcements.clone();
        let download_closures = async {
            self.download_first_closures(peer, &announcements).await;
            pending().await
        };
        let peer_ids = tokio::select! {
            biased;
            ids = self.download_listing(peer, page, true, create_request) => ids,
            never = download_closures => never,
        };
        self.lock_state().reconciler.gate.download_count -= 1;
        let peer_ids = peer_ids?;
        let requests = {
            let mut state = self.lock_state();
            state.reconcile(Message::Downloaded(peer));
            if (state.records.iter_revocations(None)).all(|record| peer_ids.contains(&record.id)) {
                return Some(());
            }
            let records = (state.iter_offered_revocations(None))
                .filter(|record| !peer_ids.contains(&record.id));
            create_revocation_pushes(state.link_table.is_selected(&peer), records)
        };
        for request in requests {
            (self.call_peer::<()>(peer, &request, RetryPolicy::NORMAL.with_urgency(true))).await?;
        }
        Some(())
    }

    /// Until it has the closures, a box sends no summary, and in the queue of `pull` they could take
    /// minutes. So one peer at a time delivers them urgently. If it stalls, the next that has responded does.
    async fn download_first_closures(
        &self,
        peer: NodeId,
        announcements: &[Announcement],
    ) -> Option<()> {
        let lock = self.lock_state().pull_queue.closure_lock.clone();
        let _guard = lock.lock().await;
        (!self.lock_state().reconciler.gate.has_synced_peer()).then_some(())?;
        for item in announcements {
            if item.size_bytes as usize > MAX_CHUNK_BYTES
                && self.lock_state().needs_record(&item.id)
            {
                tokio::select! {
                    biased;
                    result = self.download_urgently(peer, *item, RetryPolicy::NORMAL) => result?,
                    () = self.wait_for_stall() => return None,
                }
            }
        }
        Some(())
    }

    /// Resolves once urgent downloads have got fewer than four chunks in a [`STALL_PERIOD`].
    async fn wait_for_stall(&self) {
        loop {
            let start_time = Instant::now();
            sleep(STALL_PERIOD).await;
            if self.lock_state().urgent_chunk_times[0] < Some(start_time) {
                return;
            }
        }
    }

    /// Downloads the revocations of `peer` that fit a datagram. The first request follows `policy`.
    pub(super) async fn fetch_small_revocations(
        &self,
        peer: NodeId,
        policy: RetryPolicy,
    ) -> Option<()> {
        let digest = self.lock_state().records.revocation_digest();
        let request = Request::ListRevocations {
            digest,
            cursor: None,
        };
        let page: ListResponse = self.call_peer(peer, &request, policy).await?;
        self.download_revocations(peer, &page.announcements).await?;
        let mut state = self.lock_state();
        let is_missing = |announcement: &Announcement| state.needs_record(&announcement.id);
        if page.next_cursor.is_none() && !page.announcements.iter().any(is_missing) {
            state.reconcile(Message::Downloaded(peer));
        }
        Some(())
    }

    /// Downloads the listed records that fit a datagram. In the queue of `pull`, they could wait
    /// for minutes behind other downloads.
    pub(super) async fn download_revocations(
        &self,
        peer: NodeId,
        announcements: &[Announcement],
    ) -> Option<()> {
        let (missing, has_synced_peer) = {
            let state = self.lock_state();
            let missing: Vec<_> = (announcements.iter())
                .map(|announcement| (announcement.id, announcement.size_bytes as usize))
                .filter(|(id, size_bytes)| {
                    (MIN_RECORD_BYTES..=MAX_CHUNK_BYTES).contains(size_bytes)
                        && state.needs_record(id)
                })
                .collect();
            (missing, state.reconciler.gate.has_synced_peer())
        };
        let policy = if has_synced_peer {
            RetryPolicy::NORMAL.with_urgency(true)
        } else {
            RetryPolicy::PERSISTENT
        };
        for ids in group_into_chunks(missing) {
            let request = Request::Pull { ids, offset: 0 };
            let encoded: Bytes = self.call_peer(peer, &request, policy).await?;
            self.lock_state().receive_records(peer, &encoded);
        }
        Some(())
    }
}
