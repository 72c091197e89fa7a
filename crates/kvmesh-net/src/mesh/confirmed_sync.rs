//! Compares the confirmed records with one peer. Equal boxes exchange two small packets, even while
//! their advertisements differ.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::protocol::{
    Delegation, ListResponse, Request, TemplateQuery, TemplateResponse, WITHHELD_SIZE_BYTES,
};
use kvmesh_control::push::create_announcement_pushes;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, RecordId, RecordKey, Topic};
use tokio::time::timeout;

use super::calls::RetryPolicy;
use super::handle::Mesh;
use super::state::State;

/// From then on, requests wait for the records that a comparison found.
pub(super) const LATE_DOWNLOAD_TIME: Duration = Duration::from_secs(10);

impl State {
    /// Covers the confirmed records, their earlier versions and the member list.
    pub(super) fn compute_extended_digest(&self) -> u64 {
        let records = &self.records;
        records.iter_topic(Topic::Membership).fold(
            records.compute_confirmed_digest() ^ records.superseded().compute_digest(),
            |digest, record| digest ^ u64::from_le_bytes(record.id.0),
        )
    }

    /// The confirmed records after `cursor` that a request depends on, with the membership records
    /// that authorize the named templates among them.
    pub(super) fn iter_offered_changes(
        &self,
        cursor: Option<RecordKey>,
    ) -> impl Iterator<Item = &Arc<Record>> {
        let signers: BTreeSet<_> = (self.records.iter_confirmed(None))
            .map(|record| record.header.key.signer)
            .collect();
        let records = self.records.iter_with_concurrent_names(cursor);
        records.filter(move |record| {
            let key = record.header.key;
            match key.topic {
                Topic::Membership => signers.contains(&key.signer),
                Topic::TemplateHistory => false,
                _ => key.requires_confirmation(),
            }
        })
    }

    /// The first page for a peer whose digest differs. This box's own record keeps it from being empty.
    pub(super) fn list_changes(&self) -> ListResponse {
        let own_record = self.records.get_membership_record(self.local_id);
        ListResponse::create_page(
            own_record
                .into_iter()
                .chain(self.iter_offered_changes(None)),
        )
    }

    /// Tells a check that the digests are equal. An empty page may also come from a box up to 0.6.0.
    pub(super) fn list_own_record(&self) -> ListResponse {
        ListResponse::create_page(
            self.records
                .get_membership_record(self.local_id)
                .into_iter(),
        )
    }

    /// Whether a listing of `peer` that begins with `first_id` evidently covers all confirmed records.
    /// Boxes up to 0.6.0 list neither revocations nor named templates.
    pub(super) fn lists_all_changes(&self, peer: NodeId, first_id: Option<RecordId>) -> bool {
        (self.records.get_membership_record(peer)).is_some_and(|record| Some(record.id) == first_id)
    }
}

impl Mesh {
    /// Returns an empty page if `peer` has `digest`, and `None` if it is unreachable or has yet to
    /// catch up.
    pub(super) async fn query_changes(
        &self,
        peer: NodeId,
        digest: u64,
        policy: RetryPolicy,
    ) -> Option<ListResponse> {
        if self.transport().is_legacy_peer(&peer) == Some(true) {
            self.sync_with_peer(peer, policy).await?;
            return Some(ListResponse::default());
        }
        let request = Request::QueryTemplates(TemplateQuery {
            digest,
            max_age_ms: 0,
            delegation: Delegation::None,
        });
        let response: TemplateResponse = self.call_peer(peer, &request, policy).await?;
        let page = response.page?;
        self.lock_state().record_response(peer);
        Some(page)
    }

    /// Whether `page` or a later one of a withheld listing shows a change that this box lacks.
    async fn lacks_withheld_change(&self, peer: NodeId, mut page: ListResponse) -> Option<bool> {
        while !self.lock_state().lacks_withheld_template(&page) {
            let cursor @ Some(_) = page.next_cursor else {
                return Some(false);
            };
            let request = Request::ListTemplates { cursor };
            page = self.call_peer(peer, &request, RetryPolicy::NORMAL).await?;
        }
        Some(true)
    }

    /// Downloads the records of `page` and of the later pages, and offers `peer` those that it lacks.
    pub(super) async fn exchange_changes(&self, peer: NodeId, page: ListResponse) -> Option<()> {
        let first_id = page.announcements.first().map(|item| item.id);
        let is_complete = self.lock_state().lists_all_changes(peer, first_id);
        if !is_complete {
            if (self.compare_digests(peer, RetryPolicy::NORMAL).await?).is_empty() {
                return Some(());
            }
            self.exchange_revocations(peer, RetryPolicy::NORMAL).await?;
        }
        let create_request = |cursor| Request::ListTemplates { cursor };
        let (announcements, has_more_pages) =
            (page.announcements.clone(), page.next_cursor.is_some());
        if self.lock_state().lacks_withheld_template(&page)
            || (has_more_pages
                && (announcements.iter()).any(|item| item.size_bytes == WITHHELD_SIZE_BYTES))
        {
            // A check reads the pages that fail here.
            let result = timeout(LATE_DOWNLOAD_TIME, self.lacks_withheld_change(peer, page)).await;
            if result != Ok(Some(false)) {
                self.lock_state().freshness.record_late_download(peer);
            }
            return None;
        }
        let may_lack_change = || {
            has_more_pages
                || (announcements.iter()).any(|item| self.lock_state().lacks_change(peer, item.id))
        };
        let mut download = pin!(self.download_listing(peer, page, is_complete, create_request));
        let result = timeout(LATE_DOWNLOAD_TIME, &mut download).await;
        if !matches!(result, Ok(Some(_))) && may_lack_change() {
            self.lock_state().freshness.record_late_download(peer);
        }
        let peer_ids = match result {
            Ok(ids) => ids?,
            Err(_) => download.await?,
        };
        let requests: Vec<_> = {
            let state = self.lock_state();
            let records: Vec<_> = (state.iter_offered_changes(None))
                .filter(|record| !peer_ids.contains(&record.id) && state.may_serve_records(&peer))
                .collect();
            create_announcement_pushes(state.link_table.is_selected(&peer), &records).collect()
        };
        for request in requests {
            (self.call_peer::<()>(peer, &request, RetryPolicy::NORMAL)).await?;
        }
        Some(())
    }
}
