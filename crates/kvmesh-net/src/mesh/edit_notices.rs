//! Sends the fact that a template was edited ahead of a text that is late.
//!
//! A box that still lacks an announced record asks for a proof of its header, which fits a datagram
//! and carries the operator's signature. It notifies its links, and every peer that compares with
//! it, and they fetch the proof in turn. Requests for that template then wait for the text.
//! See journal/bugs/W50-long-edit-on-lossy-link.md.

use std::time::Duration;

use kvmesh_control::freshness::POLL_INTERVAL;
use kvmesh_control::pending_edits::{Candidate, EDIT_LIFETIME, PendingEdit};
use kvmesh_control::protocol::{
    Announcement, ChangeProof, EditNotice, MAX_ANNOUNCEMENT_COUNT, MAX_CHUNK_BYTES, Request,
    encode_message,
};
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, RecordId, RecordKey, Topic, derive_slot};
use tokio::time::{Instant, sleep, sleep_until};

use super::calls::RetryPolicy;
use super::confirmed_sync::LATE_DOWNLOAD_TIME;
use super::first_sync::REQUEST_TIMEOUT;
use super::handle::{MIN_CONGESTING_MEMBER_COUNT, Mesh};
use super::state::State;
use super::sync::DOWNLOAD_POLL_INTERVAL;
use crate::transport::Service;

/// How long a notice delays a request without a proof.
const PROOF_TIMEOUT: Duration = Duration::from_secs(1);
/// A burst of publications takes about as long to spread, and proofs would add to its congestion.
const LARGE_MESH_LATE_DOWNLOAD_TIME: Duration = Duration::from_secs(25);
const MIN_PUSH_INTERVAL: Duration = Duration::from_secs(5);
/// The proof of such a record is fetched at once. On a slow link, it would later queue behind the chunks.
const MIN_LONG_RECORD_BYTES: usize = 8 * MAX_CHUNK_BYTES;

impl State {
    /// Answers [`Request::ProveChange`].
    pub(super) fn prove_change(&mut self, ids: &[RecordId]) -> Option<(RecordId, ChangeProof)> {
        let edits = self.freshness.pending_edits.get_edits(&self.records);
        let create_proof = |id: &RecordId| match self.records.get_by_id(id) {
            None => (edits.values().find(|edit| edit.id == *id))
                .map(|edit| ChangeProof::Header(edit.proof.clone())),
            Some(record) if record.encoded.len() <= MAX_CHUNK_BYTES => (record
                .requires_confirmation())
            .then(|| ChangeProof::Record(record.encoded.clone())),
            Some(record) if record.header.key.topic == Topic::Template => {
                record.prove_operator_header().map(ChangeProof::Header)
            }
            Some(_) => None,
        };
        ids.iter().find_map(|id| Some((*id, create_proof(id)?)))
    }
}

impl Mesh {
    /// Resolves once this box has the edit of the published template `name` that it knows of, if any,
    /// or has reached no member for a minute. Returns false if neither holds a minute after `request_time`.
    pub async fn wait_for_pending_edit(&self, name: &str, request_time: Instant) -> bool {
        let deadline = request_time + REQUEST_TIMEOUT;
        // The check after a start ends right after its peers' notices arrive.
        let notice_time = self.lock_state().freshness.pending_edits.notice_time;
        if let Some(time) = notice_time.filter(|time| time.elapsed() < PROOF_TIMEOUT) {
            sleep_until(deadline.min(time + PROOF_TIMEOUT)).await;
        }
        let key = RecordKey {
            topic: Topic::Template,
            signer: self.operator_key(),
            slot: derive_slot(name),
        };
        let mut required_version = None;
        let mut is_pending = || {
            let state = &mut *self.lock_state();
            let edits = state.freshness.pending_edits.get_edits(&state.records);
            // Later edits are concurrent with the request.
            edits.get(&key).is_some_and(|edit| {
                state.records.get_template_version(name)
                    < *required_version.get_or_insert(edit.version)
            }) && !state.freshness.has_isolation_timed_out()
        };
        while is_pending() {
            if Instant::now() >= deadline {
                return false;
            }
            sleep_until(deadline.min(Instant::now() + POLL_INTERVAL)).await;
        }
        true
    }

    fn is_large(&self) -> bool {
        self.get_members().len() >= MIN_CONGESTING_MEMBER_COUNT
    }

    /// Asks `peer` for proofs of those of its records that are long or late.
    pub(super) fn watch_announcements(&self, peer: NodeId, announcements: &[Announcement]) {
        // A joining box has no text that an edit could replace, and lacks hundreds of records.
        if self.lock_state().records.iter_templates().next().is_some() {
            let now = Instant::now();
            let late_time = now
                + if self.is_large() {
                    LARGE_MESH_LATE_DOWNLOAD_TIME
                } else {
                    LATE_DOWNLOAD_TIME
                };
            let candidates = announcements.iter().map(|item| {
                let is_long = item.size_bytes as usize >= MIN_LONG_RECORD_BYTES;
                let candidate = Candidate {
                    query_time: if is_long { now } else { late_time },
                    late_time,
                    expiry_time: now + EDIT_LIFETIME,
                };
                (item.id, candidate)
            });
            self.add_candidates(peer, candidates);
        }
    }

    pub(super) fn receive_edit_notices(&self, peer: NodeId, notices: &[EditNotice]) {
        let now = Instant::now();
        let candidates = notices.iter().map(|notice| {
            let candidate = Candidate {
                query_time: now,
                late_time: now,
                expiry_time: now + Duration::from_secs(notice.lifetime_s.into()),
            };
            (notice.id, candidate)
        });
        if self.add_candidates(peer, candidates) {
            self.lock_state().freshness.pending_edits.notice_time = Some(now);
        }
    }

    /// Returns whether any of the records is unknown.
    fn add_candidates(
        &self,
        peer: NodeId,
        candidates: impl Iterator<Item = (RecordId, Candidate)>,
    ) -> bool {
        let mut state = self.lock_state();
        let has_task = state.freshness.pending_edits.candidates.contains_key(&peer);
        let mut has_unknown_record = false;
        for (id, candidate) in candidates {
            if state.needs_record(&id)
                && !(state.freshness.pending_edits).extend_lifetime(id, candidate.expiry_time)
            {
                (state.freshness.pending_edits).add_candidate(peer, id, candidate);
                has_unknown_record = true;
            }
        }
        drop(state);
        if has_unknown_record && !has_task {
            self.inner.platform.spawn(self.clone().fetch_proofs(peer));
        }
        has_unknown_record
    }

    async fn fetch_proofs(self, peer: NodeId) {
        while let Some(ids) = self.list_due_candidates(peer) {
            if !ids.is_empty() {
                let resolved_ids = self.fetch_proof(peer, ids).await;
                let mut state = self.lock_state();
                (state.freshness.pending_edits.candidates.entry(peer))
                    .and_modify(|candidates| candidates.retain(|id, _| !resolved_ids.contains(id)));
            }
            sleep(DOWNLOAD_POLL_INTERVAL).await;
        }
    }

    /// Returns `None` once `peer` has no candidates. Its task must then end.
    fn list_due_candidates(&self, peer: NodeId) -> Option<Vec<RecordId>> {
        let (mut state, now) = (self.lock_state(), Instant::now());
        let mut candidates = state.freshness.pending_edits.candidates.remove(&peer)?;
        candidates.retain(|id, candidate| state.needs_record(id) && now < candidate.expiry_time);
        candidates.first_key_value()?;
        let ids = (candidates.iter())
            .filter_map(|(id, candidate)| (candidate.query_time <= now).then_some(*id))
            .take(MAX_ANNOUNCEMENT_COUNT)
            .collect();
        (state.freshness.pending_edits.candidates).insert(peer, candidates);
        Some(ids)
    }

    /// Returns those of `ids` about which `peer` need not be asked again.
    async fn fetch_proof(&self, peer: NodeId, ids: Vec<RecordId>) -> Vec<RecordId> {
        let request = Request::ProveChange {
            revocation_digest: self.lock_state().records.compute_revocation_digest(),
            ids: ids.clone(),
        };
        // In a large mesh, the proofs for all boxes would delay the texts.
        let policy = RetryPolicy::EXPEDITED.with_urgency(!self.is_large());
        let mut response = self.call_peer(peer, &request, policy).await;
        if response.is_none()
            && self.is_peer_running(&peer)
            && !self.transport().was_recently_congested()
        {
            response = self
                .call_peer(peer, &request, RetryPolicy::PERSISTENT)
                .await;
        }
        match response {
            None if self.is_peer_running(&peer) => Vec::new(),
            None | Some(None) => ids,
            Some(Some((id, proof))) => {
                (self.accept_proof(peer, id, proof)).map_or(ids, |()| vec![id])
            }
        }
    }

    /// Returns `None` if the proof is invalid.
    fn accept_proof(&self, peer: NodeId, id: RecordId, proof: ChangeProof) -> Option<()> {
        let state = &mut *self.lock_state();
        let pending_edits = &mut state.freshness.pending_edits;
        let candidate = pending_edits.candidates.get(&peer)?.get(&id).copied();
        match (proof, candidate) {
            (ChangeProof::Record(encoded), _) => state.receive_records(peer, &encoded),
            (ChangeProof::Header(proof), Some(candidate)) => {
                let header = Record::verify_operator_header(&self.operator_key(), &proof)
                    .filter(|header| header.key.topic == Topic::Template)?;
                let edit = PendingEdit {
                    id,
                    version: header.version,
                    proof,
                    expiry_time: candidate.expiry_time,
                };
                if pending_edits.insert_edit(header.key, edit, &state.records) {
                    pending_edits.remove_candidate(&id);
                    self.schedule_notice_push(state, candidate.late_time);
                }
            }
            // Another peer was faster.
            (ChangeProof::Header(_), None) => {}
        }
        Some(())
    }

    fn schedule_notice_push(&self, state: &mut State, late_time: Instant) {
        let (push_time, now) = (&mut state.freshness.pending_edits.push_time, Instant::now());
        if *push_time > Some(now) {
            return;
        }
        let time = push_time
            .map_or(now, |time| now.max(time + MIN_PUSH_INTERVAL))
            .max(late_time);
        *push_time = Some(time);
        let mesh = self.clone();
        self.inner.platform.spawn(async move {
            sleep_until(time).await;
            let peers = Vec::from_iter(mesh.lock_state().link_table.links.keys().copied());
            for peer in peers {
                // Distant links share a few relays.
                if !mesh.is_large() || !mesh.lock_state().link_table.is_distant(&peer) {
                    mesh.send_edit_notices(peer);
                }
            }
        });
    }

    /// Other links and the periodic comparisons make up for a loss.
    pub(super) fn send_edit_notices(&self, peer: NodeId) {
        let lists = {
            let state = &mut *self.lock_state();
            if !state.may_serve_records(&peer) {
                return;
            }
            state.freshness.pending_edits.list_notices(&state.records)
        };
        for notices in lists {
            let payload = encode_message(&Request::NotifyEdits(notices));
            self.transport().send(peer, Service::Records, &payload);
        }
    }
}
