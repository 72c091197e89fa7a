//! Membership, and the signed records that every box stores.
#![allow(unused_variables, clippy::todo)] // INTERFACE STUB

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::Platform;
use tokio::sync::mpsc;

use crate::transport::Transport;

mod credentials;
mod operator;

pub use credentials::{Credentials, Invitation, MAX_LABEL_BYTES};
pub use operator::Operator;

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
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublishedTemplate {
    pub name: String,
    pub version: u64,
    /// The text in effect. `None` while the first version is only staged.
    pub text: Option<Arc<str>>,
    /// An edit that boxes compute before it takes effect.
    pub staged_text: Option<Arc<str>>,
    /// The boxes whose digest lists vouch for this template's state.
    pub trusted_boxes: Vec<NodeId>,
}

/// The kinds of record that any member may sign. Each has a limit of slots per member and of size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemberTopic {
    /// Payload digests of a published template. 1,024 slots of 4 KB, from trusted boxes only.
    DigestList,
    /// A marked template that several boxes have used. 32 slots of 64 KB, 128 KB in all.
    TemplateAdvertisement,
    /// Proof that a box signed wrong state. 4 slots of 64 KB.
    Evidence,
}

/// How long each box may hold a record before passing it on. Whenever a box passes on one record,
/// all records pending for that peer go with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// No delay.
    Immediate,
    /// About 1 s.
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
    /// Includes this box's own records. Loaded records cause no change.
    Record(MemberRecord),
}

#[derive(Debug, thiserror::Error)]
pub enum MeshError {
    #[error("mesh records: {0}")]
    Io(#[from] std::io::Error),
}

#[derive(Clone)]
pub struct Mesh {}

impl Mesh {
    /// Loads the stored records and starts the transport. Joining continues in the background.
    pub async fn start(platform: &Platform, config: MeshConfig) -> Result<Self, MeshError> {
        todo!()
    }

    pub fn transport(&self) -> &Transport {
        todo!()
    }

    pub fn local_id(&self) -> NodeId {
        todo!()
    }

    /// The members that are not revoked, this box included, in ID order. Cheap to call.
    pub fn get_members(&self) -> Arc<[Arc<Member>]> {
        todo!()
    }

    pub fn get_member(&self, id: &NodeId) -> Option<Arc<Member>> {
        todo!()
    }

    pub fn get_published_templates(&self) -> Vec<PublishedTemplate> {
        todo!()
    }

    pub fn get_records(&self, topic: MemberTopic) -> Vec<MemberRecord> {
        todo!()
    }

    /// Signs `body` as the next version of this box's `slot`, and spreads it.
    pub fn publish_record(
        &self,
        topic: MemberTopic,
        slot: u16,
        body: Bytes,
        urgency: Urgency,
    ) -> Result<(), MeshError> {
        todo!()
    }

    pub fn subscribe(&self) -> mpsc::UnboundedReceiver<MeshChange> {
        todo!()
    }

    /// Tells the mesh its reachable neighbors, nearest first. Records travel over a few of them.
    pub fn set_nearby_peers(&self, peers: Vec<NodeId>) {
        todo!()
    }

    /// Tells the mesh that `peer` restarted or is reachable again, so it may have missed records.
    pub fn report_peer_recovered(&self, peer: NodeId) {
        todo!()
    }

    /// Writes state that is otherwise saved lazily.
    pub async fn flush(&self) {
        todo!()
    }
}
