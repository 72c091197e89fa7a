//! Membership, and the signed records that every box stores.
//!
//! One replicated set carries the member list, the operator's records and the members' own. New
//! records are pushed over a few links per box, and digest comparisons repair what pushes miss.

mod administration;
mod broadcast;
mod directory;
mod driver;
mod freshness;
mod join;
mod join_schedule;
mod links;
mod named_templates;
mod persistence;
mod protocol;
mod pull;
mod push;
mod reconcile;
mod revocations;
mod server;
mod state;
mod superseded_sync;
mod sync;
mod template_check;
mod template_download;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::Platform;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::transport::{Service, Transport};
use kvmesh_records::{Content, Storage, Topic};
pub use kvmesh_records::{
    Credentials, HISTORY_LENGTH, HistoryError, InsertError, Invitation, KnownMembers,
    MAX_BOXES_PER_OPEN_INVITATION, MAX_LABEL_BYTES, MAX_RECORD_BYTES, MAX_TEMPLATE_BYTES, Member,
    MemberRecord, MemberTopic, MeshError, MeshView, NAME_SEPARATOR, NamedTemplate,
    NamedTemplateEntry, Operator, PublishedTemplate, REPLICA_COUNT, RecordError, Revision,
    RevisionId, SignedChange, TemplateEdit, TemplateHistory, TemplateRevision, Urgency, ViewScope,
};
use reconcile::Message;
use state::State;

/// After a power cut, the syncs of this many boxes saturate the channel that the summaries need.
const MIN_CONGESTING_MEMBER_COUNT: usize = 200;

#[derive(Clone)]
pub struct MeshConfig {
    pub credentials: Credentials,
    /// Tried in turn while the box knows no reachable member.
    pub join_addresses: Vec<SocketAddr>,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Debug)]
pub enum MeshChange {
    /// The member joined, changed its address or fingerprint, or was revoked.
    Member(NodeId),
    PublishedTemplates,
    /// Includes this box's own records. Loaded records cause no change. The body is empty if the
    /// record was removed, with its signer or for lack of space.
    Record(MemberRecord),
}

#[derive(Clone)]
pub struct Mesh {
    inner: Arc<Inner>,
}

struct Inner {
    platform: Platform,
    transport: Transport,
    local_id: NodeId,
    operator_key: PublicKey,
    fingerprint: Fingerprint,
    join_addresses: Vec<SocketAddr>,
    /// The transport locks it too, so it is never held during a call into the transport.
    state: Arc<Mutex<State>>,
    storage: tokio::sync::Mutex<Storage>,
    sync_lock: tokio::sync::Mutex<()>,
}

impl Mesh {
    /// Loads the stored records and starts the transport. Joining continues in the background.
    pub async fn start(platform: &Platform, config: MeshConfig) -> Result<Self, MeshError> {
        let credentials = &config.credentials;
        let (storage, records) = Storage::load(&*platform.disk, &credentials.operator).await?;
        let mut state = State::new(&config, &records, platform.fork_rng());
        // A segment whose sync failed before a kill is readable, but no later sync makes it durable.
        // So this box confirms no loaded record before it has written it again.
        let loaded_records = state.records.iter_after(None);
        let operator_records =
            loaded_records.filter(|record| record.header.key.topic.is_operator_topic());
        state.unsaved_ids = operator_records.map(|record| record.id).collect();
        state.save_deadline = (!state.unsaved_ids.is_empty()).then(Instant::now);
        let state = Arc::new(Mutex::new(state));
        let transport = Transport::start(platform, &credentials.key_pair, state.clone());
        state.lock().link_table.peers = transport.peers().clone();
        let inner = Inner {
            platform: platform.clone(),
            transport,
            local_id: credentials.key_pair.public_key(),
            operator_key: credentials.operator,
            fingerprint: config.fingerprint,
            join_addresses: config.join_addresses,
            state,
            storage: storage.into(),
            sync_lock: tokio::sync::Mutex::default(),
        };
        let mesh = Self {
            inner: Arc::new(inner),
        };
        mesh.expect_congestion();
        mesh.publish_membership(None);
        mesh.lock_state().schedule_link_selection();
        let datagrams = mesh.transport().receive_datagrams(Service::Records);
        platform.spawn(mesh.clone().serve_requests(datagrams));
        platform.spawn(mesh.clone().run_driver());
        platform.spawn(mesh.clone().run_batcher());
        platform.spawn(mesh.clone().submit_withheld_records());
        platform.spawn(mesh.clone().keep_joined());
        platform.spawn(mesh.clone().retry_unread_segments());
        Ok(mesh)
    }

    /// Many boxes may start or resume at once.
    fn expect_congestion(&self) {
        if self.get_members().len() >= MIN_CONGESTING_MEMBER_COUNT {
            self.transport().expect_congestion();
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.inner.state.lock()
    }

    pub fn transport(&self) -> &Transport {
        &self.inner.transport
    }

    pub fn local_id(&self) -> NodeId {
        self.inner.local_id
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

    /// Whether the operator has listed the member `id` when closing its invitation.
    pub fn is_confirmed_member(&self, id: &NodeId) -> bool {
        let records = &self.lock_state().records;
        (records.members().get(id))
            .is_some_and(|member| records.is_invitation_closed(&member.invitation))
    }

    /// In name order.
    pub fn get_published_templates(&self) -> Vec<PublishedTemplate> {
        let state = self.lock_state();
        let mut templates = state.records.get_templates();
        for template in &mut templates {
            template
                .trusted_boxes
                .retain(|id| !state.records.is_revoked(id));
        }
        templates
    }

    /// See [`kvmesh_records::RecordSet::has_trusted_only`].
    pub fn is_sole_trusted_box(&self) -> bool {
        let local_id = self.local_id();
        self.lock_state().records.has_trusted_only(&local_id)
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
        self.lock_state().is_joining || self.inner.sync_lock.try_lock().is_err()
    }

    /// Whether this box joined over a very lossy path, and has yet to download a whole member list.
    pub fn is_in_lossy_join(&self) -> bool {
        let state = self.lock_state();
        state.has_lossy_join_path && !state.has_synced
    }

    /// Whether announced records have yet to arrive. Congestion can pause their download.
    pub fn is_downloading(&self) -> bool {
        !self.lock_state().pull_queue.is_empty()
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
    /// may all be down, and the dissemination of a revocation finds it only by chance.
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
