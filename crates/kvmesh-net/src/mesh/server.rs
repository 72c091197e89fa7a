//! Answers peers' requests.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_control::protocol::{
    Announcement, CompareResponse, JoinResponse, ListResponse, MAX_CHUNK_BYTES, Request,
    decode_message, encode_message,
};
use kvmesh_control::reconcile::Message;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, RecordId, RecordSet, Topic, is_in_buckets};
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;

use super::handle::Mesh;
use crate::transport::Datagram;

/// With the longest labels, three membership records fit in one datagram.
const JOIN_SAMPLE_COUNT: usize = 3;

impl Mesh {
    pub(super) async fn serve_requests(self, mut datagrams: mpsc::Receiver<Datagram>) {
        while let Some(Datagram {
            peer,
            payload,
            responder,
        }) = datagrams.recv().await
        {
            let Some(request) = decode_message(&payload) else {
                continue;
            };
            // A download can take minutes in a congested mesh, which a revocation cannot wait for.
            if matches!(
                request,
                Request::Join { .. } | Request::List { .. } | Request::Pull { .. }
            ) {
                self.lock_state().reconcile(Message::Contact(peer));
            }
            if self.is_withheld(peer, &request) {
                self.refuse_request(peer, &request);
                continue;
            }
            // A box that has not caught up sends these requests, and would refuse a sync.
            if !matches!(
                request,
                Request::ListRevocations { .. } | Request::QueryChanges { .. }
            ) {
                self.lock_state().sync_if_recovered(&peer);
            }
            let response = self.handle_request(peer, request);
            if let Some(responder) = responder {
                responder.respond(&response);
            }
        }
    }

    /// Until the gate is open to `peer`, it gets only revocations and this box's membership record.
    fn is_withheld(&self, peer: NodeId, request: &Request) -> bool {
        let state = self.lock_state();
        let is_public = |record: &Arc<Record>| {
            let key = record.header.key;
            key.topic.is_revocation_topic()
                || (key.topic, key.signer) == (Topic::Membership, state.local_id)
        };
        !state.may_serve_records(&peer)
            && match request {
                Request::Compare { .. } | Request::List { .. } => true,
                Request::Pull { ids, .. } => {
                    !(ids.iter().filter_map(|id| state.records.get_by_id(id))).all(is_public)
                }
                _ => false,
            }
    }

    /// Sends no response, because `peer` would take a partial one for a complete sync. The
    /// revocations that the sync would have exchanged travel in a comparison instead.
    fn refuse_request(&self, peer: NodeId, request: &Request) {
        let mut state = self.lock_state();
        if let Request::Compare { is_selected, .. } = request {
            state.link_table.set_selected_by_peer(peer, *is_selected);
        }
        if let Some(link) = state.link_table.links.get_mut(&peer) {
            link.has_refused_request = true;
        }
        state.reconcile(Message::Contact(peer));
    }

    fn handle_request(&self, peer: NodeId, request: Request) -> Vec<u8> {
        match request {
            Request::Join { record } => {
                let observed_address = self.transport().get_peer_address(&peer);
                let records = self.sample_membership_records(peer);
                self.lock_state().receive_records(peer, &record);
                encode_message(&JoinResponse {
                    observed_address,
                    records,
                })
            }
            Request::Push {
                is_selected,
                records,
                announcements,
            } => {
                let mut state = self.lock_state();
                state.record_link_use(peer, is_selected);
                state.receive_records(peer, &records);
                drop(state);
                self.receive_announcements(peer, &announcements);
                encode_message(&())
            }
            Request::Unlink => {
                self.lock_state()
                    .link_table
                    .set_selected_by_peer(peer, false);
                encode_message(&())
            }
            Request::Compare {
                is_selected,
                digest,
                log_summary,
            } => {
                self.log().handle_summary(peer, &log_summary);
                let observed_address = self.transport().get_peer_address(&peer);
                let mut state = self.lock_state();
                state.link_table.set_selected_by_peer(peer, is_selected);
                let mut bucket_digests = Vec::new();
                if digest != state.records.compute_digest() {
                    bucket_digests.extend(state.records.bucket_digests().map(u64::to_le_bytes));
                }
                state.reconcile(if bucket_digests.is_empty() {
                    Message::Acknowledged(peer)
                } else {
                    Message::Contact(peer)
                });
                drop(state);
                self.offer_tree_if_nearby(peer);
                encode_message(&CompareResponse {
                    observed_address,
                    bucket_digests,
                    log_summary: self.log().create_summary(peer),
                })
            }
            Request::List {
                bucket_mask,
                cursor,
            } => {
                let state = self.lock_state();
                let records = (state.records.iter_after(cursor))
                    .filter(|record| is_in_buckets(record.id, bucket_mask))
                    .filter(|record| !state.broadcast.is_withheld(&record.id));
                encode_message(&ListResponse::create_page(records))
            }
            Request::ListRevocations { digest, cursor } => {
                encode_message(&self.lock_state().list_revocations(&peer, digest, cursor))
            }
            Request::QueryChanges {
                log_summary,
                digest,
            } => encode_message(&self.answer_change_query(peer, digest, &log_summary)),
            Request::Pull { ids, offset } => encode_message(&read_chunk(
                &self.lock_state().records,
                &ids,
                offset as usize,
            )),
            Request::Confirm(announcement) => {
                encode_message(&self.confirm_record(peer, announcement))
            }
            Request::Broadcast(request) => self.handle_broadcast_request(peer, request),
        }
    }

    /// Downloads the announced record from `peer`. Returns whether it is on flash already.
    pub(super) fn confirm_record(&self, peer: NodeId, announcement: Announcement) -> bool {
        self.receive_urgent_announcements(peer, &[announcement]);
        let state = self.lock_state();
        state.records.get_by_id(&announcement.id).is_some()
            && !state.unsaved_ids.contains(&announcement.id)
    }

    /// Returns the records of this box and of a few members other than `joining_peer`. Boxes that
    /// join at the same time could otherwise learn only of each other, and form a separate mesh.
    fn sample_membership_records(&self, joining_peer: NodeId) -> Bytes {
        let state = &mut *self.lock_state();
        let members = state.records.get_member_list();
        let local_id = state.local_id;
        let sample_count = if state.may_serve_records(&joining_peer) {
            JOIN_SAMPLE_COUNT
        } else {
            1
        };
        let others = members
            .sample(&mut state.rng, JOIN_SAMPLE_COUNT + 2)
            .filter(|member| {
                ![joining_peer, local_id].contains(&member.id)
                    && !member.address.ip().is_unspecified()
            });
        let records = std::iter::once(local_id)
            .chain(others.map(|member| member.id))
            .filter_map(|id| state.records.get_membership_record(id))
            .take(sample_count);
        records
            .flat_map(|record| record.encoded.iter().copied())
            .collect()
    }
}

fn read_chunk(records: &RecordSet, ids: &[RecordId], mut offset: usize) -> Bytes {
    let mut chunk = Vec::new();
    for record in ids.iter().filter_map(|id| records.get_by_id(id)) {
        let remaining = record.encoded.get(offset..).unwrap_or_default();
        offset = offset.saturating_sub(record.encoded.len());
        chunk.extend_from_slice(&remaining[..remaining.len().min(MAX_CHUNK_BYTES - chunk.len())]);
    }
    chunk.into()
}
