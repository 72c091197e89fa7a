//! Block transfers: the requester's plan and its execution, one download, and the holder's side.

mod download;
mod fetch;
mod inbox;
mod meters;
mod upload;

use std::time::Duration;

use kvmesh_core::attestation::Certificate;
use kvmesh_core::block::BlockHeader;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockKey;
use kvmesh_core::trace::LookupId;
use serde::{Deserialize, Serialize};

pub use download::{download_headers, download_whole_blocks};
pub use fetch::{Fetch, FetchTurn};
pub use inbox::{AcceptedHeader, Inbox};
pub use meters::ImportMeter;
pub use upload::run_upload_server;

/// A transfer without progress for this long is abandoned.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// The only frame that a requester sends.
#[derive(Debug, Serialize, Deserialize)]
struct Request {
    /// The holder treats a block without an acceptable certificate as missing.
    needs_certificate: bool,
    lookup_id: LookupId,
    /// The holder refuses if it has more uploads than this, so that a requester with an
    /// alternative finds an idle holder.
    max_upload_count: u8,
    ranges: Vec<SliceRange>,
}

/// Slices `start..end` of a block. The holder sends the last one first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct SliceRange {
    key: BlockKey,
    start: u8,
    end: u8,
}

/// Precedes the slices of each range. `Missing` and `Busy` end the transfer.
#[derive(Debug, Serialize, Deserialize)]
enum Response {
    Header(Box<BlockHeader>),
    Missing,
    Busy {
        other_holder: Option<NodeId>,
    },
    /// Precedes the first header that it covers.
    Certificate(Certificate),
}
