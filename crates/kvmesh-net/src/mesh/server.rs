//! Answers peers' requests.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_control::protocol::{
    JoinResponse, ListResponse, MAX_CHUNK_BYTES, MAX_RANGE_COUNT, Request, decode_message,
    encode_message,
};
use kvmesh_control::reconcile::Message;
use kvmesh_core::codec::encode;
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{IdRange, Listing, Offer, encode_entry_page};
use kvmesh_records::{RecordId, SetKind};
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;

use super::broadcast::Broadcaster;
use super::comparison::Comparer;
use super::replica::RecordReplica;
use super::state::State;
use crate::transport::Datagram;

/// With the longest labels, three membership records fit in one datagram.
const JOIN_SAMPLE_COUNT: usize = 3;

pub(super) struct RecordServer {
    pub replica: Arc<RecordReplica>,
    pub comparer: Arc<Comparer>,
    pub broadcaster: Broadcaster,
}

impl RecordServer {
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
            let response = self.handle_request(peer, request);
            if let Some((responder, response)) = responder.zip(response) {
                responder.respond(&response);
            }
        }
    }

    /// A request that the gate refuses has no response, which `peer` would take for an empty set.
    fn handle_request(&self, peer: NodeId, request: Request) -> Option<Vec<u8>> {
        if !matches!(request, Request::Compare { .. }) {
            self.replica.lock_state().sync_if_recovered(&peer);
        }
        // A download can take minutes in a congested mesh, which a revocation cannot wait for.
        if matches!(request, Request::Join { .. } | Request::Get { .. }) {
            self.replica.lock_state().reconcile(Message::Contact(peer));
        }
        Some(match request {
            Request::Join { record } => {
                let observed_address = self.replica.transport.get_peer_address(&peer);
                let records = self.sample_membership_records(peer);
                self.replica.lock_state().receive_records(peer, &record);
                encode_message(&JoinResponse {
                    observed_address,
                    records,
                })
            }
            Request::Push {
                is_selected,
                set,
                offer,
            } => {
                let mut state = self.replica.lock_state();
                state.record_link_use(peer, is_selected);
                state.receive_offer(peer, set, offer);
                encode_message(&())
            }
            Request::Introduce {
                record,
                revocations,
            } => {
                let mut state = self.replica.lock_state();
                state.receive_records(peer, &record);
                state.receive_offer(peer, SetKind::Revocations, revocations);
                return None;
            }
            Request::Unlink => {
                (self.replica.lock_state().link_table).set_selected_by_peer(peer, false);
                encode_message(&())
            }
            Request::Compare {
                is_selected,
                last_set,
                digests,
            } => {
                (self.replica.lock_state().link_table).set_selected_by_peer(peer, is_selected);
                encode_message(&self.comparer.answer_comparison(peer, last_set, &digests))
            }
            Request::List { set, ranges } => encode_message(&list_ranges(
                &mut self.replica.lock_state(),
                &peer,
                set,
                &ranges,
            )?),
            Request::Get { ids, offset } => encode_message(&read_page(
                &mut self.replica.lock_state(),
                &peer,
                &ids,
                offset,
            )?),
            Request::Confirm(ids) => {
                let mut state = self.replica.lock_state();
                let is_saved =
                    |id| state.records.get_by_id(id).is_some() && !state.unsaved_ids.contains(id);
                let are_saved = ids.iter().all(is_saved);
                state.receive_offer(peer, SetKind::Revocations, Offer::Ids(ids));
                encode_message(&are_saved)
            }
            Request::Broadcast(request) => self.broadcaster.handle_broadcast_request(peer, request),
        })
    }

    /// Returns the records of this box and of a few members other than `joining_peer`. Boxes that
    /// join at the same time could otherwise learn only of each other, and form a separate mesh.
    fn sample_membership_records(&self, joining_peer: NodeId) -> Bytes {
        let state = &mut *self.replica.lock_state();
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

fn list_ranges(
    state: &mut State,
    peer: &NodeId,
    set: SetKind,
    ranges: &[IdRange],
) -> Option<ListResponse> {
    (set.is_revoking() || state.admit_exchange(peer)).then_some(())?;
    let list_ids = |ids| {
        let mut ids = state.records.list_ids(set, ids);
        ids.retain(|id| set != SetKind::MemberRecords || !state.broadcast.is_withheld(id));
        ids
    };
    let mut size_bytes = 0;
    let mut listings: Vec<_> = (ranges.iter().take(MAX_RANGE_COUNT))
        .map(|range| Listing::create(&list_ids, *range))
        .take_while(|listing| {
            size_bytes += encode(listing).len();
            size_bytes + size_of::<RecordId>() <= MAX_CHUNK_BYTES
        })
        .collect();
    // A joining box with a revocation and no other member would take itself for the last box of its mesh.
    if let Some(Listing::Ids(ids)) = listings.first_mut().filter(|_| set.is_revoking())
        && let Some(record) = state.records.get_membership_record(state.local_id)
    {
        ids.insert(0, record.id);
    }
    Some(ListResponse(listings))
}

/// Until the gate is open to `peer`, it gets only revocations and this box's membership record.
fn read_page(state: &mut State, peer: &NodeId, ids: &[RecordId], offset: u32) -> Option<Bytes> {
    let mut records = ids.iter().filter_map(|id| state.records.get_by_id(id));
    let is_public = records.all(|record| {
        let (set, signer) = (record.header.key.topic.get_set(), record.header.key.signer);
        set.is_revoking() || (set, signer) == (SetKind::Members, state.local_id)
    });
    (is_public || state.admit_exchange(peer)).then_some(())?;
    let records = ids
        .iter()
        .map(|id| Some(&state.records.get_by_id(id)?.encoded));
    Some(encode_entry_page(records, offset as usize))
}
