//! Answers peers' requests.

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;

use super::Mesh;
use super::protocol::{
    CompareResponse, JoinResponse, ListResponse, MAX_ANNOUNCEMENT_COUNT, MAX_CHUNK_BYTES, Request,
    decode_message, encode_message,
};
use super::record::{RecordId, RecordKey, Topic};
use super::record_set::{RecordSet, get_bucket_index};
use crate::transport::Datagram;

/// With the longest labels, three membership records fit in one datagram.
const JOIN_SAMPLE_COUNT: usize = 3;
/// These fit in one datagram beside a membership record.
const MAX_JOIN_REVOCATION_COUNT: usize = MAX_ANNOUNCEMENT_COUNT / 2;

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
            let mut state = self.lock_state();
            if state.record_contact(&peer) {
                state.schedule_sync(&peer);
            }
            drop(state);
            let is_join = matches!(request, Request::Join { .. });
            let response = self.handle_request(peer, request);
            if let Some(responder) = responder {
                responder.respond(&response);
            }
            if is_join {
                self.announce_revocations(peer);
            }
        }
    }

    /// A joining box would otherwise admit revoked ones until its first sync, which waits for
    /// every sampled member that is down. So would one that resumes from a pause, and whose links
    /// have replaced it.
    pub(super) fn announce_revocations(&self, peer: NodeId) {
        let state = self.lock_state();
        let revocations = state.records.iter_topic(Topic::Revocation);
        let announcements: Vec<_> = (revocations.take(MAX_JOIN_REVOCATION_COUNT))
            .map(|record| record.as_ref().into())
            .collect();
        let is_selected =
            (state.link_table.links.get(&peer)).is_some_and(|link| link.is_selected());
        // The join's response may be lost. With a revocation and no other member, `peer` would take
        // itself for the last box of its mesh.
        let own_key = RecordKey {
            topic: Topic::Membership,
            signer: state.local_id,
            slot: 0,
        };
        let own_record = state
            .records
            .get_by_key(&own_key)
            .map(|record| record.encoded.clone());
        drop(state);
        if let Some(records) = own_record
            && !announcements.is_empty()
        {
            self.send_request(
                peer,
                &Request::Push {
                    is_selected,
                    records,
                    announcements,
                },
            );
        }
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
                let is_linked = state.link_table.set_selected_by_peer(peer, is_selected);
                state.receive_records(peer, &records);
                drop(state);
                self.receive_announcements(peer, &announcements);
                if !is_linked {
                    // This box restarted, or its first `Unlink` was lost.
                    self.send_request(peer, &Request::Unlink);
                }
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
            } => {
                let observed_address = self.transport().get_peer_address(&peer);
                let mut state = self.lock_state();
                state.link_table.set_selected_by_peer(peer, is_selected);
                let mut bucket_digests = Vec::new();
                if digest != state.records.compute_digest() {
                    bucket_digests.extend(state.records.bucket_digests().map(u64::to_le_bytes));
                }
                encode_message(&CompareResponse {
                    observed_address,
                    bucket_digests,
                })
            }
            Request::List {
                bucket_mask,
                cursor,
            } => encode_message(&list_records(
                &self.lock_state().records,
                bucket_mask,
                cursor,
            )),
            Request::Pull { ids, offset } => encode_message(&read_chunk(
                &self.lock_state().records,
                &ids,
                offset as usize,
            )),
            Request::Confirm(announcement) => {
                self.receive_announcements(peer, &[announcement]);
                let state = self.lock_state();
                let is_stored = state.records.get_by_id(&announcement.id).is_some();
                encode_message(&(is_stored && !state.unsaved_ids.contains(&announcement.id)))
            }
        }
    }

    /// Returns the records of this box and of a few members other than `joining_peer`. Boxes that
    /// join at the same time could otherwise learn only of each other, and form a separate mesh.
    fn sample_membership_records(&self, joining_peer: NodeId) -> Bytes {
        let state = &mut *self.lock_state();
        let members = state.records.get_member_list();
        let local_id = state.local_id;
        let others = members
            .sample(&mut state.rng, JOIN_SAMPLE_COUNT + 2)
            .filter(|member| {
                ![joining_peer, local_id].contains(&member.id)
                    && !member.address.ip().is_unspecified()
            });
        let keys = std::iter::once(local_id)
            .chain(others.map(|member| member.id))
            .map(|signer| RecordKey {
                topic: Topic::Membership,
                signer,
                slot: 0,
            });
        let records = keys
            .filter_map(|key| state.records.get_by_key(&key))
            .take(JOIN_SAMPLE_COUNT);
        records
            .flat_map(|record| record.encoded.iter().copied())
            .collect()
    }
}

fn list_records(records: &RecordSet, bucket_mask: u128, cursor: Option<RecordKey>) -> ListResponse {
    let page: Vec<_> = records
        .iter_after(cursor)
        .filter(|record| bucket_mask >> get_bucket_index(record.id) & 1 == 1)
        .take(MAX_ANNOUNCEMENT_COUNT)
        .collect();
    ListResponse {
        announcements: page.iter().map(|record| record.as_ref().into()).collect(),
        next_cursor: page
            .get(MAX_ANNOUNCEMENT_COUNT - 1)
            .map(|record| record.header.key),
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
