//! Compares the confirmed records with one peer. Equal boxes exchange two small packets, even while
//! their advertisements differ.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_control::protocol::{ListResponse, Request};
use kvmesh_control::push::create_announcement_pushes;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, RecordId, RecordKey, Topic};
use tokio::time::Instant;

use super::calls::RetryPolicy;
use super::handle::Mesh;
use super::state::State;

impl State {
    /// Covers the confirmed records and the member list.
    pub(super) fn compute_extended_digest(&self) -> u64 {
        self.records.compute_confirmed_digest() ^ self.records.membership_digest()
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
        let records = self.records.iter_after(cursor);
        records.filter(move |record| {
            let key = record.header.key;
            match key.topic {
                Topic::Membership => signers.contains(&key.signer),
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
        let log_summary = self.log().create_summary(peer);
        let request = Request::QueryChanges {
            log_summary,
            digest,
        };
        let (page, log_summary): (Option<ListResponse>, _) =
            self.call_peer(peer, &request, policy).await?;
        self.log().handle_summary(peer, &log_summary);
        let page = page?;
        self.lock_state().record_response(peer);
        Some(page)
    }

    /// Answers [`Request::QueryChanges`].
    pub(super) fn answer_change_query(&self, peer: NodeId, digest: u64) -> Option<ListResponse> {
        let observed_address = self.transport().get_peer_address(&peer);
        let state = &mut *self.lock_state();
        let mut is_equal = digest == state.records.compute_confirmed_digest();
        if !is_equal && digest == state.compute_extended_digest() {
            // A difference makes `peer` sync, from which it learns its new address.
            let member = state.records.members().get(&peer);
            let listed_ip = member.map(|member| member.address.ip());
            is_equal = listed_ip == observed_address.map(|address| address.ip());
            state.contact.equal_query_time = Instant::now();
        }
        if !state.may_serve_records(&peer) {
            // An empty page still shows `peer` that it is not cut off.
            let is_overdue = state.reconciler.gate.is_overdue(Instant::now());
            return is_overdue.then(ListResponse::default);
        }
        Some(match is_equal {
            true => ListResponse::default(),
            false => state.list_changes(),
        })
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
        let peer_ids = self
            .download_listing(peer, page, is_complete, create_request)
            .await?;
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
