//! The decoded bodies of records.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::codec::{DecodeError, decode};
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::{NodeId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::credentials::Certificate;
use crate::topic::MemberTopic;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: NodeId,
    /// Names the flat.
    pub label: String,
    pub address: SocketAddr,
    pub fingerprint: Fingerprint,
    /// The invitation that enrolled the box.
    pub invitation: PublicKey,
    /// The highest that the box spoke when it was last heard of. 1 for releases up to 0.7.0.
    pub protocol_version: u8,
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

/// The latest verified record in one slot of one member.
#[derive(Clone, Debug)]
pub struct MemberRecord {
    pub topic: MemberTopic,
    pub signer: NodeId,
    pub slot: u16,
    pub body: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct MembershipBody {
    pub certificate: Certificate,
    pub address: SocketAddr,
    pub fingerprint: Fingerprint,
    pub protocol_version: u8,
}

impl MembershipBody {
    /// The bodies of releases up to 0.7.0 end before `protocol_version`.
    pub(crate) fn decode(body: &[u8]) -> Result<Self, DecodeError> {
        decode(body).or_else(|_| decode(&[body, &[1]].concat()))
    }
}

#[derive(Serialize, Deserialize)]
pub struct InvitationClosure {
    pub invitation: PublicKey,
    pub admitted_boxes: Vec<NodeId>,
}

/// Omits the texts, so that a retained revision has them in memory only once, in its encoding.
pub struct TemplateMetadata {
    pub name: String,
    /// Of the text in effect.
    pub text_digest: Option<Digest>,
}

/// The decoded body of a record.
pub enum Content {
    Revocation(NodeId),
    InvitationClosure(InvitationClosure),
    Template(TemplateMetadata),
    /// Signed only by releases before 0.5.0.
    TemplateHistory(TemplateRevision),
    Membership(Arc<Member>),
    Member(MemberRecord),
}
