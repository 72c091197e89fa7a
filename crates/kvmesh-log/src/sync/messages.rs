//! The datagrams of the service `Log`. Every request is idempotent.

use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode_prefix, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::{NodeId, Signature};
use serde::{Deserialize, Serialize};

use super::listing::{IdRange, ItemId, Listing};
use super::machine::SetDigest;
use crate::publications::SignedTicket;
use crate::{BlobRef, EntryId, Register};

/// The data of a chunk or of a page of entries. Its packet crosses every path unfragmented.
pub const MAX_CHUNK_BYTES: usize = 1170;
/// With a summary, an offer of this many IDs fits one datagram.
pub const MAX_OFFERED_ID_COUNT: usize = 48;
/// Entries of a larger total size are offered by ID, so that a box downloads them only once.
pub const MAX_INLINE_BYTES: usize = 700;
/// About two pages of typical entries.
pub const MAX_REQUESTED_ENTRY_COUNT: usize = 8;
pub const MAX_WINDOW_SIZE: usize = 8;

pub type BlobId = [u8; 8];

pub fn compute_set_digest(register: &Register) -> SetDigest {
    EntryId::from_prefix(&register.digest().0).0
}

/// What a box has. Every comparison and push carries one in each direction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub digest: SetDigest,
    pub missing_blobs: Vec<BlobNotice>,
    /// Whether `missing_blobs` omits some.
    pub is_truncated: bool,
}

impl Summary {
    pub fn lists_as_missing(&self, blob: &BlobRef) -> bool {
        let blob_id = compute_blob_id(blob);
        (self.missing_blobs.iter()).any(|notice| notice.blob_id == blob_id)
    }
}

/// A blob that the sender requires and lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobNotice {
    pub blob_id: BlobId,
    /// Since any box last offered it, rounded up, or `u16::MAX` if no offer is known. Boxes without
    /// the blob thus cannot renew it.
    pub offer_age_s: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Offer<Id = EntryId> {
    Entries(Vec<Bytes>),
    Ids(Vec<Id>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// `is_selected` tells whether the sender has selected the receiver as a link. The response is a
    /// [`Summary`], unless a request of the receiver acknowledges the push.
    Push {
        is_selected: bool,
        summary: Summary,
        offer: Offer,
    },
    /// The response is a [`ListResponse`].
    List { summary: Summary, range: IdRange },
    /// Lists only the closures, which must not wait for other entries. The response is a [`Listing`].
    ListRoster(IdRange),
    /// The response is `Bytes`: one page, from `offset`, of the concatenated `Option<Bytes>` of
    /// the entries `ids`.
    GetEntries { ids: Vec<EntryId>, offset: u32 },
    /// Asks for the author of an entry. The response is its membership record, an `Option<Bytes>`.
    GetMember(NodeId),
    /// The response is a [`ChunkResponse`] with the first chunk. Each other is a [`Request::Chunk`].
    GetChunks(ChunkRequest),
    /// There is no response.
    Chunk(Chunk),
    /// Like `Push`, but the response has a [`StoreStatus`] per entry. The blobs of the offered entries must be
    /// stored too, except those of `blobless_ids`, which the sender of a whole log lacks.
    Store {
        summary: Summary,
        offer: Offer,
        blobless_ids: Vec<EntryId>,
    },
    /// Makes the receiver a voter, once it has stored the sender's whole log. The response is a
    /// [`StoreStatus`].
    MarkVoter(Summary),
    /// The response is `Bytes`: one page, from `offset`, of an encoded `Option` of a naming and its
    /// blob. Boxes of 0.8.0 do not respond.
    GetFormerNaming(FormerNamingRequest),
    /// Makes a quorum member read soon, for a box with sharing off. The response is a [`Summary`] with
    /// its ages. Boxes of 0.8.0 do not respond.
    Renew,
    /// The response is the `Duration` for which the publication must wait. Boxes of 0.8.0 do not respond.
    ReserveSlot(SignedTicket),
}

/// Asks for a naming that the sender has signed in the mesh of a former operator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FormerNamingRequest {
    /// The sender's ID in that mesh.
    pub author: NodeId,
    /// The sender's former IDs, newest first, each with its signature of the next.
    pub signatures: Vec<(NodeId, Signature)>,
    /// The tags of the namings to skip.
    pub known_tags: Vec<u32>,
    pub offset: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListResponse {
    pub summary: Summary,
    pub state: PeerState,
    /// `None` if the digests are equal.
    pub listing: Option<Listing>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedPeerState", into = "EncodedPeerState")]
pub struct PeerState {
    /// False for a blank card.
    pub is_voter: bool,
    /// Such a box confirms nothing, so it must not stay in the quorum.
    pub is_save_failing: bool,
    /// Unlike a blank card, such a box may yet find a confirmed entry on its flash.
    pub has_unread_segment: bool,
    /// Such a member has yet to ask other boxes whether a recovery has replaced its set.
    pub is_asking_witnesses: bool,
    /// Whether the peer has caught up since its start, so that its card has hidden nothing.
    pub has_verified_log: bool,
    /// How long the peer has been current, if it is.
    pub current_duration: Option<Duration>,
}

/// Every listing carries the state, so its flags share a byte.
type EncodedPeerState = (u8, Option<Duration>);

const VOTER_FLAG: u8 = 1;
const SAVE_FAILING_FLAG: u8 = 2;
const UNREAD_SEGMENT_FLAG: u8 = 4;
const ASKING_WITNESSES_FLAG: u8 = 8;
const VERIFIED_LOG_FLAG: u8 = 128;

impl From<PeerState> for EncodedPeerState {
    fn from(state: PeerState) -> Self {
        let flags = u8::from(state.is_voter) * VOTER_FLAG
            + u8::from(state.is_save_failing) * SAVE_FAILING_FLAG
            + u8::from(state.has_unread_segment) * UNREAD_SEGMENT_FLAG
            + u8::from(state.is_asking_witnesses) * ASKING_WITNESSES_FLAG
            + u8::from(state.has_verified_log) * VERIFIED_LOG_FLAG;
        (flags, state.current_duration)
    }
}

impl From<EncodedPeerState> for PeerState {
    fn from((flags, current_duration): EncodedPeerState) -> Self {
        Self {
            is_voter: flags & VOTER_FLAG != 0,
            is_save_failing: flags & SAVE_FAILING_FLAG != 0,
            has_unread_segment: flags & UNREAD_SEGMENT_FLAG != 0,
            is_asking_witnesses: flags & ASKING_WITNESSES_FLAG != 0,
            has_verified_log: flags & VERIFIED_LOG_FLAG != 0,
            current_duration,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreStatus {
    Stored,
    Pending,
    /// The receiver does not admit the entry.
    Refused,
    WriteFailed,
}

/// The blob whose difference from the requested one is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BaseChoice {
    None,
    /// The holder selects a similar blob, which the requester probably has.
    Similar,
    Blob(BlobRef),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkRequest {
    pub blob: BlobRef,
    pub base: BaseChoice,
    /// A box that lacks a revocation gets no blob, because it would pass it to the revoked box.
    pub revocation_digest: u64,
    /// Ascending. If none of them exists, the first chunk is sent.
    pub indices: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChunkResponse {
    Chunk(Chunk),
    Missing,
    /// The receiver has the blob, but the revocation gate is closed to the sender.
    Withheld,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub blob_id: BlobId,
    /// Equal for the chunks of one [`super::EncodedBlob`], whichever holder sends them.
    pub encoding_id: [u8; 4],
    pub index: u8,
    pub chunk_count: u8,
    pub data: Bytes,
}

/// A hash of the whole reference, because a member can sign any digest with any size.
pub(super) fn compute_blob_id(blob: &BlobRef) -> BlobId {
    let digest = Digest::compute(&encode(blob));
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

/// Returns one page, from `offset`, of the requested `items`.
pub fn encode_entry_page<'a>(
    items: impl Iterator<Item = Option<&'a Bytes>>,
    offset: usize,
) -> Bytes {
    let encodings = items
        .take(MAX_REQUESTED_ENTRY_COUNT)
        .map(|item| encode(&item));
    encodings
        .flatten()
        .skip(offset)
        .take(MAX_CHUNK_BYTES)
        .collect()
}

/// Returns up to `max_count` complete items of the concatenated `pages`, and the rest.
pub fn decode_entry_pages(mut pages: &[u8], max_count: usize) -> (Vec<Option<Bytes>>, &[u8]) {
    let mut items = Vec::new();
    while items.len() < max_count
        && let Some((item, rest)) = decode_prefix(pages)
    {
        items.push(item);
        pages = rest;
    }
    (items, pages)
}
