//! Membership, and the signed records that every box stores.
//!
//! One replicated set carries the member list, the operator's records and the members' own. New
//! records are pushed over a few links per box, and digest comparisons repair what pushes miss.

mod administration;
mod admission;
mod broadcast;
mod clearance;
mod credentials;
mod directory;
mod freshness;
mod join;
mod join_schedule;
mod known_members;
mod links;
mod named_templates;
mod operator;
mod peer_search;
mod protocol;
mod pull;
mod push;
mod quota;
mod record;
mod record_set;
mod relabeling;
mod revocations;
mod scheduler;
mod seed_members;
mod server;
mod spreading;
mod state;
mod storage;
mod superseded;
mod superseded_sync;
mod survey;
mod sync;
mod template_check;
mod template_download;
mod template_history;
mod view;

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::Platform;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::transport::{Service, Transport};
pub use administration::REPLICA_COUNT;
pub use admission::MAX_BOXES_PER_OPEN_INVITATION;
pub use credentials::{Credentials, Invitation, MAX_LABEL_BYTES};
pub use known_members::KnownMembers;
pub use named_templates::{NAME_SEPARATOR, NamedTemplate, NamedTemplateEntry};
pub use operator::{Operator, SignedChange, TemplateEdit};
use record::{Content, Topic};
pub use record::{MAX_RECORD_BYTES, MAX_TEMPLATE_BYTES, RecordError};
pub use record_set::InsertError;
use state::State;
use storage::Storage;
pub use superseded::HISTORY_LENGTH;
pub use template_history::{HistoryError, Revision, RevisionId, TemplateHistory};
pub use view::{MeshView, ViewScope};

/// After a power cut, the syncs of this many boxes saturate the channel that the summaries need.
const MIN_CONGESTING_MEMBER_COUNT: usize = 200;

#[derive(Clone)]
pub struct MeshConfig {
    pub credentials: Credentials,
    /// Tried in turn while the box knows no reachable member.
    pub join_addresses: Vec<SocketAddr>,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: NodeId,
    /// Names the flat.
    pub label: String,
    pub address: SocketAddr,
    pub fingerprint: Fingerprint,
    /// The invitation that enrolled the box.
    pub invitation: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedTemplate {
    pub name: String,
    pub version: u64,
    /// The text in effect. `None` while the first version is only staged.
    pub text: Option<Arc<str>>,
    /// An edit that boxes compute before it takes effect.
    pub staged_text: Option<Arc<str>>,
    /// The boxes that may sign this template's state as its origin.
    pub trusted_boxes: Vec<NodeId>,
}

/// An earlier text of a published template.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TemplateRevision {
    pub name: String,
    /// The last version in which `text` was in effect.
    pub version: u64,
    pub text: Arc<str>,
}

/// The kinds of record that any member may sign. Each has a limit of slots per member and of size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberTopic {
    /// Signed and read only by releases before 0.5.0. A box stores the same ones as they do, from
    /// trusted boxes only, because every sync in a mixed mesh would otherwise list the difference.
    DigestList,
    /// A marked template that several boxes have used. 24 slots of 64 KB, 128 KB in all. Each
    /// [`NamedTemplate`] has one of 8 further slots.
    TemplateAdvertisement,
    /// Proof that a box signed wrong state. 4 slots of 2 KB.
    Evidence,
}

impl MemberTopic {
    const ALL: [Self; 3] = [
        Self::DigestList,
        Self::TemplateAdvertisement,
        Self::Evidence,
    ];
}

/// How long each box may hold a record before passing it on. Whenever a box passes on one record,
/// all records pending for that peer go with it. In a large mesh, an advertisement instead waits
/// once, for a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// No delay.
    Immediate,
    /// About 1 s, or about 20 s on a distant link during a burst of member records. In a large
    /// mesh, a few boxes get an advertisement only with a later push or a repair.
    Normal,
    /// About an hour.
    Lazy,
}

/// The latest verified record in one slot of one member.
#[derive(Clone, Debug)]
pub struct MemberRecord {
    pub topic: MemberTopic,
    pub signer: NodeId,
    pub slot: u16,
    pub body: Bytes,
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

#[derive(Debug, thiserror::Error)]
pub enum MeshError {
    #[error("mesh records: {0}")]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    InvalidRecord(#[from] RecordError),
    #[error("record refused: {0}")]
    Refused(#[from] InsertError),
    #[error("invalid template: {0}")]
    InvalidTemplate(String),
    #[error("{0}")]
    Naming(String),
    #[error(
        "a concurrent change replaced this one; check the current state and repeat the command"
    )]
    Superseded,
    #[error(
        "only {reached_count} of the {required_count} required boxes responded; \
         check that the other boxes are running and repeat the command"
    )]
    NoQuorum {
        reached_count: usize,
        required_count: usize,
    },
    #[error(
        "this box does not list the member {0}, so it has lost its records or has yet to sync; \
         use another box, or repeat the command once `kvmesh members` lists all boxes"
    )]
    UnlistedMember(NodeId),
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
        let inner = Inner {
            platform: platform.clone(),
            transport: Transport::start(platform, &credentials.key_pair, state.clone()),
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
        platform.spawn(mesh.clone().run_scheduler());
        platform.spawn(mesh.clone().run_batcher());
        platform.spawn(mesh.clone().submit_withheld_records());
        platform.spawn(mesh.clone().keep_joined());
        platform.spawn(mesh.clone().retry_unread_segments());
        platform.spawn(mesh.clone().find_peers());
        platform.spawn(mesh.clone().spread_revocations());
        platform.spawn(mesh.clone().catch_up_after_pauses());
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
        if state.link_table.set_nearby_peers(peers) {
            state.schedule_link_selection();
        }
    }

    /// Tells the mesh that `peer` restarted or is reachable again, so it may have missed records.
    pub fn report_peer_recovered(&self, peer: NodeId) {
        self.lock_state().schedule_sync(&peer);
        // In a congested mesh, running peers seem to recover all the time.
        if !self.transport().is_congested() && self.lock_state().records.has_revocations() {
            self.start_revocation_comparison(peer);
        }
    }

    /// Writes state that is otherwise saved lazily.
    pub async fn flush(&self) {
        if let Err(error) = self.save_records().await {
            tracing::warn!(%error, "cannot save the mesh records");
        }
    }
}
