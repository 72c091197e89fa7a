//! Keeps the peer table in step with the member list: fingerprints, revocations, and boxes with sharing off.

use std::sync::Arc;

use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::NodeId;
use tokio::sync::mpsc;

use super::messages::Message;
use super::service::NeighborService;
use crate::mesh::MeshChange;

impl NeighborService {
    pub(super) async fn follow_members(
        self: Arc<Self>,
        mut changes: mpsc::UnboundedReceiver<MeshChange>,
    ) {
        while let Some(change) = changes.recv().await {
            let MeshChange::Member(id) = change else {
                continue;
            };
            if id == self.mesh.local_id() {
                self.refresh_fingerprints();
            } else if self.mesh.get_member(&id).is_some() {
                self.refresh_fingerprint(&id);
            } else {
                self.forget_peer(&id);
            }
            if self.state.lock().is_neighbor(&id) {
                // Its address may have changed.
                self.announcement_wakeup.notify_one();
            }
            self.discovery_wakeup.notify_one();
            self.fallback_wakeup.notify_one();
        }
    }

    pub(super) fn get_local_fingerprint(&self) -> Fingerprint {
        let member = self.mesh.get_member(&self.mesh.local_id());
        member.map(|member| member.fingerprint).unwrap_or_default()
    }

    /// A peer whose record has not arrived yet is assumed to match.
    pub(super) fn has_same_fingerprint(&self, id: &NodeId) -> bool {
        let member = self.mesh.get_member(id);
        member.is_none_or(|member| member.fingerprint == self.get_local_fingerprint())
    }

    /// Whether every member can be a neighbor, and so should be one.
    pub(super) fn is_small_mesh(&self) -> bool {
        self.mesh.get_members().len() <= self.config.neighbor_count + 1
    }

    /// The first `max_count` other members with this box's fingerprint.
    pub(super) fn list_matching_members(&self, max_count: usize) -> Vec<NodeId> {
        let (fingerprint, local_id) = (self.get_local_fingerprint(), self.mesh.local_id());
        (self.mesh.get_members().iter())
            .filter(|member| member.fingerprint == fingerprint && member.id != local_id)
            .map(|member| member.id)
            .take(max_count)
            .collect()
    }

    /// A revocation can reach flash before the table does.
    pub(super) fn forget_revoked_peers(&self) {
        for id in self.list_measured_peers() {
            if self.mesh.is_revoked(&id) {
                self.forget_peer(&id);
            }
        }
    }

    pub(super) fn refresh_fingerprints(&self) {
        for id in self.list_measured_peers() {
            self.refresh_fingerprint(&id);
        }
    }

    fn list_measured_peers(&self) -> Vec<NodeId> {
        Vec::from_iter(self.state.lock().saved.table.peers.keys().copied())
    }

    fn refresh_fingerprint(&self, id: &NodeId) {
        if (self.mesh.get_member(id)).is_some_and(|member| !member.is_sharing()) {
            let was_neighbor = self.state.lock().is_neighbor(id);
            self.forget_peer(id);
            // Such a box answers nothing. If its record is outdated, this restores the relation.
            if was_neighbor {
                self.send(*id, &Message::RepeatLink);
            }
            return;
        }
        let has_same_fingerprint = self.has_same_fingerprint(id);
        if let Some(peer) = self.state.lock().saved.table.peers.get_mut(id) {
            peer.has_same_fingerprint = has_same_fingerprint;
        }
    }
}
