//! Tells the transport and the log who is a member, where it is and what it may get.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_control::links::{LARGE_MESH_MEMBER_COUNT, iter_successors};
use kvmesh_control::protocol::{Request, encode_message};
use kvmesh_control::reconcile::{Message, select_direct_peers};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{Link, Offer};
use kvmesh_platform::timing::advance_deadline;
use kvmesh_records::{
    Certificate, Closure, MAX_MEMBER_COUNT, Member, Topic, is_invitation_full, is_zone_full,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::state::State;
use crate::log::MemberDirectory;
use crate::transport::{PeerDirectory, Service};

/// Covers the excluded side of a split building.
const MAX_EXCLUDED_PEER_COUNT: usize = 1000;

impl PeerDirectory for Mutex<State> {
    fn get_credential(&self) -> Bytes {
        encode(&self.lock().own_records.credentials.certificate).into()
    }

    fn authorize_peer(&self, peer: &NodeId, credential: &[u8]) -> bool {
        let mut state = self.lock();
        if state.records.members().contains_key(peer) || state.unlisted_peers.contains_key(peer) {
            return true;
        }
        if let Some(is_accepted) = state.zone_boundary.authorize_peer(peer, credential) {
            return is_accepted;
        }
        let Ok(certificate) = decode::<Certificate>(credential) else {
            return false;
        };
        let invitation = &certificate.invitation;
        if !state.records.accepts_certificate(peer, invitation) {
            if !state.excluded_peers.contains(peer) {
                state.excluded_peers.push_front(*peer);
                state.excluded_peers.truncate(MAX_EXCLUDED_PEER_COUNT);
            }
            return false;
        }
        let is_member = state
            .unlisted_peers
            .len()
            .max(state.records.members().len())
            < MAX_MEMBER_COUNT
            && !is_invitation_full(
                &state.records,
                &certificate.invitation,
                state.unlisted_peers.values(),
            )
            && certificate.is_valid(&state.own_records.credentials.operator, peer);
        if is_member {
            state.unlisted_peers.insert(*peer, certificate.invitation);
        }
        is_member
    }

    fn record_refusal(&self, peer: &NodeId, credential: &[u8], source: SocketAddr) {
        let state = self.lock();
        let operator = &state.own_records.credentials.operator;
        let has_certificate = || {
            decode::<Certificate>(credential)
                .is_ok_and(|certificate| certificate.is_valid(operator, peer))
        };
        if state.may_have_unshared_edits(peer)
            && (state.records.is_revoked(peer) || has_certificate())
        {
            state.former_members.insert_peer(*peer, source, false);
        }
    }

    /// Saves a joining box the round trips of a comparison, a listing and usually a download.
    /// See journal/bugs/S28-late-revocations.md.
    fn create_introduction(&self, peer: &NodeId, capacity_bytes: usize) -> Option<Vec<u8>> {
        let state = self.lock();
        let revocations = Vec::from_iter(state.records.iter_topic(Topic::Revocation));
        if revocations.is_empty() || state.zone_boundary.contains_peer(peer) {
            return None;
        }
        let own_record = state.records.get_membership_record(state.local_id)?;
        let encode_offer = |revocations| {
            let record = own_record.encoded.clone();
            let payload = encode_message(&Request::Introduce {
                record,
                revocations,
            });
            (payload.len() <= capacity_bytes).then_some(payload)
        };
        let encodings = revocations.iter().map(|record| record.encoded.clone());
        let ids = revocations.iter().map(|record| record.id);
        encode_offer(Offer::Entries(encodings.collect()))
            .or_else(|| encode_offer(Offer::Ids(ids.collect())))
    }

    fn may_serve(&self, peer: &NodeId, service: Service) -> bool {
        let state = self.lock();
        match service {
            _ if state.zone_boundary.contains_peer(peer) => {
                matches!(service, Service::Gateway | Service::Files)
            }
            // The sessions of an expelled box outlast its membership until the driver runs.
            _ if state.records.is_revoked(peer) || state.removed_peers.contains(peer) => false,
            // The mesh and the log filter their messages, and neighbor discovery carries only distances.
            Service::Records | Service::Log | Service::Neighbors => true,
            _ => state.may_serve_records(peer),
        }
    }

    fn is_foreign_peer(&self, peer: &NodeId) -> bool {
        self.lock().zone_boundary.contains_peer(peer)
    }

    fn is_full(&self) -> bool {
        let state = self.lock();
        is_zone_full(&state.records, state.unlisted_peers.values())
    }

    fn list_direct_peers(&self) -> Vec<NodeId> {
        let state = self.lock();
        if !state.reconciler.paces_first_contacts() {
            return Vec::new();
        }
        select_direct_peers(state.link_table.nearby_peers()).to_vec()
    }

    fn list_neighbors(&self) -> Vec<NodeId> {
        self.lock().link_table.nearby_peers().to_vec()
    }

    fn list_breaker_neighbors(&self) -> Option<Vec<NodeId>> {
        let state = self.lock();
        (state.records.members().len() >= LARGE_MESH_MEMBER_COUNT)
            .then(|| state.link_table.nearby_peers().to_vec())
    }

    fn is_disseminating(&self) -> bool {
        self.lock().reconciler.is_disseminating()
    }

    fn get_dissemination_time(&self) -> Option<Instant> {
        self.lock().reconciler.get_dissemination_time()
    }

    fn list_other_members(&self) -> Vec<NodeId> {
        let state = self.lock();
        iter_successors(&state.records.get_member_list(), state.local_id).collect()
    }

    fn get_address(&self, peer: &NodeId) -> Option<SocketAddr> {
        let state = self.lock();
        let listed_address = state
            .records
            .members()
            .get(peer)
            .map(|member| member.address);
        listed_address
            .filter(|address| !address.ip().is_unspecified())
            .or_else(|| state.zone_boundary.get_address(peer))
    }
}

impl MemberDirectory for Mutex<State> {
    fn list_members(&self) -> Arc<[Arc<Member>]> {
        self.lock().records.get_member_list()
    }

    fn is_revoked(&self, id: &NodeId) -> bool {
        self.lock().records.is_revoked(id)
    }

    fn is_join_pending(&self) -> bool {
        self.lock().reconciler.gate().is_join_pending()
    }

    fn has_yet_to_join(&self) -> bool {
        let state = self.lock();
        state.reconciler.gate().has_yet_to_join(&state.records)
    }

    fn is_last_box(&self) -> bool {
        let state = self.lock();
        state.records.iter_revoked_ids().next().is_some()
            && state.records.may_be_last_box(&state.local_id)
    }

    fn list_nearby_peers(&self) -> Vec<NodeId> {
        self.lock().link_table.nearby_peers().to_vec()
    }

    fn list_working_links(&self) -> Vec<Link> {
        self.lock().link_table.list_working_links(true)
    }

    fn is_link_selected(&self, peer: &NodeId) -> bool {
        self.lock().link_table.is_selected(peer)
    }

    fn record_link_use(&self, peer: NodeId, is_selected: bool) {
        let mut state = self.lock();
        state.record_link_use(peer, is_selected);
        state.sync_if_recovered(&peer);
    }

    fn record_link_failure(&self, peer: &NodeId) {
        self.lock().record_failure(peer);
    }

    fn record_quorum_read(&self, peer: Option<NodeId>) {
        let mut state = self.lock();
        if let Some(peer) = peer.filter(|_| state.reconciler.contact().is_isolated()) {
            state.reconcile(Message::Responded(peer));
        }
        if !state.has_synced {
            state.select_links_now();
        }
    }

    fn apply_closures(&self, closures: &[Closure]) {
        self.lock().apply_closures(closures);
    }

    fn get_revocation_digest(&self) -> u64 {
        self.lock().records.revocation_digest()
    }

    fn admit_blob_request(&self, peer: &NodeId, revocation_digest: u64) -> bool {
        let mut state = self.lock();
        let has_revocations = !state.records.has_revocations()
            || revocation_digest == state.records.revocation_digest()
            || state.reconciler.has_acknowledged(peer);
        let is_admitted = has_revocations && state.may_serve_records(peer);
        if !is_admitted {
            state.reconcile(Message::Contact(*peer));
        }
        is_admitted
    }

    fn may_serve_records(&self, peer: &NodeId) -> bool {
        self.lock().may_serve_records(peer)
    }

    fn get_membership_record(&self, id: &NodeId) -> Option<Bytes> {
        let state = self.lock();
        Some(state.records.get_membership_record(*id)?.encoded.clone())
    }

    fn request_membership_save(&self, id: &NodeId) -> bool {
        let state = &mut *self.lock();
        let record = state.records.get_membership_record(*id);
        let is_unsaved = record.is_some_and(|record| state.unsaved_ids.contains(&record.id));
        if is_unsaved {
            advance_deadline(&mut state.save_deadline, Instant::now());
            state.driver_wakeup.notify_one();
        }
        !is_unsaved
    }

    fn start_record_save(&self) {
        let mut state = self.lock();
        advance_deadline(&mut state.save_deadline, Instant::now());
        state.driver_wakeup.notify_one();
    }

    fn record_import(&self) {
        self.lock().broadcast.import_time = Some(Instant::now());
    }

    fn compute_advertisement_load(&self) -> f64 {
        self.lock().broadcast.compute_load()
    }

    fn receive_records(&self, peer: NodeId, encoded: &[u8]) {
        self.lock().receive_records(peer, encoded);
    }
}
