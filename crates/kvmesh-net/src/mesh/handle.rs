//! The handle through which the rest of a box reads and publishes records.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::reconcile::Message;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::templates::PublishedTemplate;
use kvmesh_platform::Platform;
use kvmesh_records::{
    Content, Member, MemberRecord, MemberTopic, MeshError, SetKind, Storage, Topic, Urgency,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::state::{MeshChange, State};
use crate::gateway::{Gateway, GatewayState};
use crate::log::names::Names;
use crate::log::{CurrencyMonitor, Log};
use crate::transport::Transport;

/// After a power cut, the syncs of this many boxes saturate the channel that the summaries need.
pub const MIN_CONGESTING_MEMBER_COUNT: usize = 200;

#[derive(Clone)]
pub struct Mesh {
    pub(super) inner: Arc<Inner>,
}

pub(super) struct Inner {
    pub platform: Platform,
    pub transport: Transport,
    /// It locks `state`, so that is never held during a call into it.
    pub log: Log,
    pub names: Names,
    pub gateway: Arc<GatewayState>,
    pub local_id: NodeId,
    pub operator_key: PublicKey,
    pub fingerprint: Mutex<Fingerprint>,
    pub join_addresses: Vec<SocketAddr>,
    /// Those at which this box has found itself.
    pub own_join_addresses: Mutex<BTreeSet<SocketAddr>>,
    /// The transport locks it too, so it is never held during a call into the transport.
    pub state: Arc<Mutex<State>>,
    pub storage: tokio::sync::Mutex<Storage>,
}

impl Mesh {
    /// Many boxes may start or resume at once.
    pub(super) fn expect_congestion(&self) {
        if self.get_members().len() >= MIN_CONGESTING_MEMBER_COUNT {
            self.transport().expect_congestion();
        }
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.inner.state.lock()
    }

    pub fn transport(&self) -> &Transport {
        &self.inner.transport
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
        self.inner.local_id
    }

    /// Replaces that of [`MeshConfig`](super::MeshConfig), for a mesh that started before its model.
    pub fn set_fingerprint(&self, fingerprint: Fingerprint) {
        if std::mem::replace(&mut *self.inner.fingerprint.lock(), fingerprint) != fingerprint {
            self.publish_membership(None);
        }
    }

    pub fn operator_key(&self) -> PublicKey {
        self.inner.operator_key
    }

    /// The members that are not revoked, this box included, in ID order. Cheap to call.
    pub fn get_members(&self) -> Arc<[Arc<Member>]> {
        self.lock_state().records.get_member_list()
    }

    pub fn get_member(&self, id: &NodeId) -> Option<Arc<Member>> {
        self.lock_state().records.members().get(id).cloned()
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
                || records.is_in_other_closure(id, &member.invitation)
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
        let may_withhold = self.may_withhold_records();
        self.lock_state().publish(
            Topic::Member(topic),
            slot.into(),
            body,
            urgency,
            may_withhold,
        )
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
        // In a congested mesh, running peers seem to recover all the time.
        let is_congested = self.transport().is_congested();
        let mut state = self.lock_state();
        state.schedule_sync(&peer);
        if !is_congested {
            state.reconcile(Message::Recovered(peer));
        }
    }

    /// Tells the mesh that `peer` is looking for neighbors. Until it has some, its few distant links
    /// may all be down, and the ring and the search for a revocation find it only by chance.
    pub fn report_searching_peer(&self, peer: NodeId) {
        self.lock_state().reconcile(Message::Contact(peer));
    }

    /// Writes state that is otherwise saved lazily.
    pub async fn flush(&self) {
        if let Err(error) = self.save_records().await {
            tracing::warn!(%error, "cannot save the mesh records");
        }
    }
}
