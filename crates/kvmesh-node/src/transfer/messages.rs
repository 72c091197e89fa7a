//! The frames of a block transfer.

use std::time::Duration;

use kvmesh_core::attestation::Certificate;
use kvmesh_core::block::BlockHeader;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockKey;
use kvmesh_core::trace::LookupId;
use serde::{Deserialize, Serialize};

/// A transfer without progress for this long is abandoned.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// The only frame that a requester sends.
#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    /// The holder treats a block without an acceptable certificate as missing.
    pub needs_certificate: bool,
    pub lookup_id: LookupId,
    /// The holder refuses if it has more uploads than this, so that a requester with an
    /// alternative finds an idle holder.
    pub max_upload_count: u8,
    pub ranges: Vec<SliceRange>,
}

/// Slices `start..end` of a block. The holder sends the last one first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SliceRange {
    pub key: BlockKey,
    pub start: u8,
    pub end: u8,
}

/// Precedes the slices of each range. `Missing` and `Busy` end the transfer.
#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    Header(Box<BlockHeader>),
    Missing,
    Busy {
        other_holder: Option<NodeId>,
    },
    /// Precedes the first header that it covers.
    Certificate(Certificate),
}
