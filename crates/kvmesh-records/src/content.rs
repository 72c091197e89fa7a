//! The decoded bodies of records.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::codec::{DecodeError, decode};
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::{NodeId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::certificate::Certificate;
use crate::topic::MemberTopic;
use crate::zone::ZoneId;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: NodeId,
    /// Names the flat.
    pub label: String,
    pub address: SocketAddr,
    pub fingerprint: Fingerprint,
    /// The invitation that enrolled the box.
    pub invitation: PublicKey,
    pub zone: ZoneId,
    /// The highest that the box spoke when it was last heard of. 1 for releases up to 0.7.0.
    pub protocol_version: u8,
}

impl Member {
    pub fn is_sharing(&self) -> bool {
        self.fingerprint != derive_non_sharing_fingerprint(&self.id)
    }
}

/// What a box with sharing off declares in the member list. No other box has the same.
pub fn derive_non_sharing_fingerprint(id: &NodeId) -> Fingerprint {
    Fingerprint(Digest::compute(&id.0).0)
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

/// The decoded body of a record.
pub enum Content {
    Revocation(NodeId),
    Membership(Arc<Member>),
    Member(MemberRecord),
    /// Only releases up to 0.7.0 signed it, and no box stores it. The log imports some of these.
    Obsolete,
}
