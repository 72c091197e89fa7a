//! The datagrams of the rendezvous protocol.

use kvmesh_core::attestation::Attestation;
use kvmesh_core::codec::decode_versioned;
use kvmesh_core::key::BlockKey;
use kvmesh_core::path::Position;
use kvmesh_core::template::TemplateVersion;
use kvmesh_core::trace::LookupId;
use serde::{Deserialize, Serialize};

use crate::demand::advertiser::holders::Hint;

pub const FORMAT_VERSION: u8 = 1;
/// The second box has the same table, and takes over when the first does not answer.
pub const RENDEZVOUS_BOX_COUNT: usize = 2;

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub version: TemplateVersion,
    pub lookup_id: LookupId,
    pub position: Position,
    pub kind: RequestKind,
}

/// The receiver counts a use once per `lookup_id`, and keeps a set of attestations. A replay of the
/// other requests would undo later ones.
pub fn is_idempotent(payload: &[u8]) -> bool {
    use RequestKind::{Attest, GetAttestations, Lookup, Report};
    decode_versioned(FORMAT_VERSION, payload).is_ok_and(|request: Request| {
        matches!(
            request.kind,
            Lookup { .. } | Report { .. } | Attest(_) | GetAttestations
        )
    })
}

#[derive(Serialize, Deserialize)]
pub enum RequestKind {
    /// A prompt is waiting for these blocks.
    Lookup { keys: Vec<BlockKey> },
    /// A prompt used the template. A backup only records it.
    Report { is_holder: bool, is_backup: bool },
    /// A box completed its copy of the template while idle, or evicted part of it.
    Holding { is_holder: bool },
    /// The requester computed the template, and needs the receiver's attestation.
    /// `lookup_id` is as in a handover.
    Attest(Box<Attestation>),
    /// The requester was the rendezvous box before an edit of the base or a change of the members.
    /// Or it is still computing the template, and needs a verifier. It has no lookup, so `lookup_id` holds the seconds since the last use.
    Handover { use_count: f32 },
    /// The requester's resident stopped sharing the text.
    Withdraw,
    /// The receiver's summary lists the template, whose signatures the requester lacks. Not in 0.8.0.
    GetAttestations,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Reply {
    pub hints: Vec<Hint>,
    pub attestations: Vec<Attestation>,
    /// The receiver is computing the template on time or, for a lookup, has heard of no holder since its start.
    pub is_pending: bool,
}
