//! The datagrams of the service `Records`.

use std::net::SocketAddr;

use bytes::Bytes;
use kvmesh_core::codec::{decode_versioned, encode_versioned};
use kvmesh_log::sync::{IdRange, Listing, Offer, Summary};
use kvmesh_platform::MAX_DATAGRAM_BYTES;
use kvmesh_records::{Record, RecordId, SetKind, Urgency};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const PROTOCOL_VERSION: u8 = 1;
/// The encoded records in one datagram.
pub const MAX_CHUNK_BYTES: usize = MAX_DATAGRAM_BYTES - 16;
pub const MAX_ANNOUNCEMENT_BYTES: usize = 11;
/// Fills a datagram.
pub const MAX_ANNOUNCEMENT_COUNT: usize = 118;
/// Of one [`Request::List`].
pub const MAX_RANGE_COUNT: usize = 64;

/// Offers a record without its content.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Announcement {
    pub id: RecordId,
    pub size_bytes: u32,
}

impl From<&Record> for Announcement {
    fn from(record: &Record) -> Self {
        Self {
            id: record.id,
            size_bytes: record.encoded.len() as u32,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Carries the sender's membership record. The response is a [`JoinResponse`].
    Join {
        record: Bytes,
    },
    /// New records of one set. `is_selected` tells whether the sender selected the receiver as a
    /// link. The response, if requested, is `()`.
    Push {
        is_selected: bool,
        set: SetKind,
        offer: Offer<RecordId>,
    },
    /// The sender no longer selects the receiver as a link. There is no response.
    Unlink,
    /// Asks for the digests of the sets up to `last_set`. The response is a [`CompareResponse`].
    Compare {
        is_selected: bool,
        last_set: SetKind,
        digests: Digests,
    },
    /// The response is a [`ListResponse`].
    List {
        set: SetKind,
        ranges: Vec<IdRange>,
    },
    /// The response is `Bytes`: one page, from `offset`, of the concatenated `Option<Bytes>` of the
    /// records `ids`.
    Get {
        ids: Vec<RecordId>,
        offset: u32,
    },
    /// Offers revocations. The response is whether all are on the receiver's flash.
    Confirm(Vec<RecordId>),
    Broadcast(BroadcastRequest),
    /// Travels in the response to the handshake of a box that does not list the sender. Without the
    /// sender's membership `record`, a joining box would take itself for the last box of its mesh.
    /// There is no response.
    Introduce {
        record: Bytes,
        revocations: Offer<RecordId>,
    },
}

/// What a box has. Each end of a comparison pulls what it lacks.
#[derive(Default, Serialize, Deserialize)]
pub struct Digests {
    pub log: Summary,
    /// Of the first sets of [`SetKind::ALL`]. While the gate is closed to the receiver, those are
    /// the revocations and the closures.
    pub records: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct JoinResponse {
    pub observed_address: Option<SocketAddr>,
    /// A few membership records, so that joining boxes do not all download from one.
    pub records: Bytes,
}

#[derive(Default, Serialize, Deserialize)]
pub struct CompareResponse {
    pub observed_address: Option<SocketAddr>,
    pub digests: Digests,
    /// Whether the sender is still looking for a synced peer. Its response then proves no contact
    /// with the mesh.
    pub is_starting: bool,
}

/// The listings of as many of the first ranges as fit a datagram.
#[derive(Default, Serialize, Deserialize)]
pub struct ListResponse(pub Vec<Listing<RecordId>>);

#[derive(Serialize, Deserialize)]
pub enum BroadcastRequest {
    /// The sender is in the tree of this epoch. There is no response.
    OfferTree(Epoch, TreeStatus),
    /// Adds the sender as a child. The response is whether the receiver is in that tree.
    Attach(Epoch, TreeStatus),
    /// The response, if requested, is an `Option<ChunkResponse>`, `None` if the edge is unknown.
    Chunk(Chunk),
    /// Tells the source of a batch that it did not reach a subtree. The response is `()`.
    ReportBrokenTree(Epoch),
    /// Asks the batcher to broadcast records. The response is `()`.
    Submit(Submission),
    /// Like `Chunk`, but the response is also `None` if the receiver lacks the dictionary.
    DictionaryChunk(DictionaryId, Chunk),
}

/// Identifies the list of the members' IDs, with which a batch is compressed, by the start of its digest.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DictionaryId(pub [u8; 8]);

impl From<BroadcastRequest> for Request {
    fn from(request: BroadcastRequest) -> Self {
        Self::Broadcast(request)
    }
}

/// Identifies a tree.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub counter: u32,
    pub tie_breaker: u32,
}

impl Epoch {
    /// Uses serial number arithmetic, so that no epoch is the last.
    pub fn is_newer_than(self, other: Self) -> bool {
        let difference = self.counter.wrapping_sub(other.counter) as i32;
        (difference, self.tie_breaker) > (0, other.tie_breaker)
    }
}

/// What one end of an edge tells the other.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TreeStatus {
    /// Changes when a restart has deleted the box's edges.
    pub nonce: u32,
    pub is_leaf: bool,
}

pub type BatchId = [u8; 8];

#[derive(Serialize, Deserialize)]
pub struct Chunk {
    pub sender_status: TreeStatus,
    pub batch_id: BatchId,
    pub index: u8,
    pub chunk_count: u8,
    pub data: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct ChunkResponse {
    pub status: TreeStatus,
    pub missing_indices: Vec<u8>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Submission {
    /// Each with its urgency and priority in the queue.
    pub announcements: Vec<(Announcement, Urgency, u16)>,
    /// Some of the announced records. The batcher downloads the others.
    pub records: Bytes,
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    encode_versioned(PROTOCOL_VERSION, message)
}

pub fn decode_message<T: DeserializeOwned>(payload: &[u8]) -> Option<T> {
    decode_versioned(PROTOCOL_VERSION, payload).ok()
}
