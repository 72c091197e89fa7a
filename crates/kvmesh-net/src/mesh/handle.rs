//! The handle through which the rest of a box reads and publishes records.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::reconcile::Message;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::templates::PublishedTemplate;
use kvmesh_records::{
    Content, Member, MemberRecord, MemberTopic, MeshError, SetKind, Topic, Urgency,
};
use parking_lot::MutexGuard;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::broadcast::Broadcaster;
use super::comparison::Comparer;
use super::join::Joiner;
use super::membership::OwnMembership;
use super::persistence::RecordStore;
use super::replica::RecordReplica;
use super::state::{MeshChange, State};
use crate::gateway::{Gateway, GatewayState};
use crate::log::names::Names;
use crate::log::{CurrencyMonitor, Log};
use crate::transport::Transport;

#[derive(Clone)]
pub struct Mesh {
    pub(super) inner: Arc<Inner>,
}

pub(super) struct Inner {
    pub replica: Arc<RecordReplica>,
    pub log: Log,
    pub names: Names,
    pub gateway: Arc<GatewayState>,
    pub membership: Arc<OwnMembership>,
    pub comparer: Arc<Comparer>,
    pub joiner: Arc<Joiner>,
    pub store: Arc<RecordStore>,
    pub broadcaster: Broadcaster,
}

impl Mesh {
    pub(super) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.inner.replica.lock_state()
    }

    pub fn transport(&self) -> &Transport {
        &self.inner.replica.transport
    }

    pub fn currency(&self) -> CurrencyMonitor {
        self.lock_state().currency.clone()
    }

    pub fn log(&self) -> &Log {
        &self.inner.log
    }

    pub fn names(&self) -> &Names {
        &self.inner.names
    }

    pub fn gateway(&self) -> Gateway {
        Gateway {
            mesh: self.clone(),
            state: self.inner.gateway.clone(),
        }
    }

    pub fn local_id(&self) -> NodeId {
        self.inner.replica.local_id
    }

    /// Replaces that of [`MeshConfig`](super::MeshConfig), for a mesh that started before its model.
    pub fn set_fingerprint(&self, fingerprint: Fingerprint) {
        self.inner.membership.set_fingerprint(fingerprint);
    }

    pub fn operator_key(&self) -> PublicKey {
        self.inner.replica.operator_key
    }

    /// The members that are not revoked, this box included, in ID order. Cheap to call.
    pub fn get_members(&self) -> Arc<[Arc<Member>]> {
        self.inner.replica.get_members()
    }

    pub fn get_member(&self, id: &NodeId) -> Option<Arc<Member>> {
        self.inner.replica.get_member(id)
    }

    pub fn is_revoked(&self, id: &NodeId) -> bool {
        self.lock_state().records.is_revoked(id)
    }

    pub fn is_invitation_closed(&self, invitation: &PublicKey) -> bool {
        self.lock_state().records.is_invitation_closed(invitation)
    }

    /// Whether the operator has listed the member `id` when closing an invitation.
    pub fn is_confirmed_member(&self, id: &NodeId) -> bool {
        let records = &self.lock_state().records;
        (records.members().get(id)).is_some_and(|member| {
            records.is_invitation_closed(&member.invitation)
                || records.roster().is_in_other_closure(id, &member.invitation)
        })
    }

    /// In name order.
    pub fn get_published_templates(&self) -> Vec<PublishedTemplate> {
        self.log().get_published_templates()
    }

    pub fn get_records(&self, topic: MemberTopic) -> Vec<MemberRecord> {
        let state = self.lock_state();
        let records = state.records.iter_topic(Topic::Member(topic));
        records
            .filter_map(|record| match &record.content {
                Content::Member(record) => Some(record.clone()),
                _ => None,
            })
            .collect()
    }

    /// Signs `body` as the next version of this box's `slot`, and spreads it. An unchanged body
    /// has no effect.
    pub fn publish_record(
        &self,
        topic: MemberTopic,
        slot: u16,
        body: Bytes,
        urgency: Urgency,
    ) -> Result<(), MeshError> {
        let may_withhold = self.inner.broadcaster.may_withhold_records();
        self.lock_state().publish(
            Topic::Member(topic),
            slot.into(),
            body,
            urgency,
            may_withhold,
        )
    }

    /// Call after publishing this box's advertisement `slot`. While the packet budget of a large mesh
    /// is exhausted, those with the highest `priority` are broadcast first. The default is 0.
    pub fn set_advertisement_priority(&self, slot: u16, priority: u16) {
        self.inner
            .broadcaster
            .set_advertisement_priority(slot, priority);
    }

    /// The next box on the tree's path to the batcher. `None` on the batcher, and before the first batch.
    pub fn get_upstream_peer(&self) -> Option<NodeId> {
        self.inner.broadcaster.get_upstream_peer()
    }

    /// Whether the last five minutes' batches took under a third of their budget.
    pub fn are_advertisements_rare(&self) -> bool {
        self.inner.broadcaster.are_advertisements_rare()
    }

    /// Whether a series of new templates is arriving in a large mesh.
    pub fn is_importing(&self) -> bool {
        self.lock_state().broadcast.is_importing()
    }

    /// Whether the mesh is too small for batches, and so has no tree.
    pub fn floods_advertisements(&self) -> bool {
        self.inner.broadcaster.floods_advertisements()
    }

    pub fn subscribe(&self) -> mpsc::UnboundedReceiver<MeshChange> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.lock_state().subscribers.push(sender);
        receiver
    }

    /// Whether this box is joining or comparing records, so that its member list may be partial.
    pub fn is_catching_up(&self) -> bool {
        self.lock_state().is_catching_up()
    }

    /// Whether this box joined over a very lossy path, and has yet to download a whole member list.
    pub fn is_in_lossy_join(&self) -> bool {
        let state = self.lock_state();
        state.has_lossy_join_path && !state.has_synced
    }

    /// Whether announced records have yet to arrive. Congestion can pause their download.
    pub fn is_downloading(&self) -> bool {
        let state = self.lock_state();
        SetKind::ALL.iter().any(|set| state.sync.is_pulling(*set))
    }

    /// The requests since the start that this box sends even in an idle mesh, and their responses.
    pub fn count_periodic_packets(&self) -> u64 {
        self.lock_state().periodic_packet_count
    }

    /// Whether this box has reached none of the other members for a minute.
    pub fn is_isolated(&self) -> bool {
        let state = self.lock_state();
        let contact = state.reconciler.contact();
        contact.has_isolation_timed_out(Instant::now()) && state.records.members().len() > 1
    }

    /// Replaces that minute, and the one for which requests wait after a start, for tests.
    pub fn set_isolation_timeout(&self, timeout: Duration) {
        self.lock_state().reconciler.set_isolation_timeout(timeout);
        self.currency()
            .update_tracker(|tracker, _| tracker.set_start_timeout(timeout));
    }

    /// Tells the mesh its reachable neighbors, nearest first. Records travel over a few of them.
    pub fn set_nearby_peers(&self, peers: Vec<NodeId>) {
        let mut state = self.lock_state();
        if !std::mem::replace(&mut state.link_table.has_loaded_nearby_peers, true) {
            state.reconcile(Message::NeighborsLoaded);
        }
        if state.link_table.set_nearby_peers(peers) {
            state.schedule_link_selection();
        }
    }

    /// Tells the mesh that `peer` restarted or is reachable again, so it may have missed records.
    pub fn report_peer_recovered(&self, peer: NodeId) {
        self.inner.comparer.handle_recovery(peer);
    }

    /// Tells the mesh that `peer` is looking for neighbors. Until it has some, its few distant links
    /// may all be down, and the ring and the search for a revocation find it only by chance.
    pub fn report_searching_peer(&self, peer: NodeId) {
        self.lock_state().reconcile(Message::Contact(peer));
    }

    /// Returns a join address whose box is unlisted, identifies itself and ignores this box. Its
    /// mesh has then closed this box's invitation without it, or has another operator.
    pub fn find_refusing_join_address(&self) -> Option<SocketAddr> {
        self.inner.joiner.find_refusing_join_address()
    }

    /// Writes state that is otherwise saved lazily.
    pub async fn flush(&self) {
        self.inner.store.flush().await;
    }
}
