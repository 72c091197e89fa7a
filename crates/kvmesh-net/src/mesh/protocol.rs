//! The datagrams of [`Service::Records`].

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Mesh;
use super::record::{Record, RecordId, RecordKey};
use crate::transport::{MAX_DATAGRAM_BYTES, Service};

const PROTOCOL_VERSION: u8 = 1;
/// The encoded records in one datagram.
pub const MAX_CHUNK_BYTES: usize = MAX_DATAGRAM_BYTES - 16;
/// An announcement takes at most 11 bytes, and a cursor 54.
pub const MAX_ANNOUNCEMENT_COUNT: usize = 118;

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
    Join { record: Bytes },
    /// New records. `is_selected` tells whether the sender selected the receiver as a link.
    /// The response, if requested, is `()`.
    Push {
        is_selected: bool,
        records: Bytes,
        announcements: Vec<Announcement>,
    },
    /// The sender no longer selects the receiver as a link. There is no response.
    Unlink,
    /// The response is a [`CompareResponse`].
    Compare { is_selected: bool, digest: u64 },
    /// Asks for the records in the buckets of `bucket_mask`. The response is a [`ListResponse`].
    List {
        bucket_mask: u128,
        cursor: Option<RecordKey>,
    },
    /// The response is one chunk, from `offset`, of the concatenation of the records in `ids` that
    /// the receiver has.
    Pull { ids: Vec<RecordId>, offset: u32 },
    /// Offers a record. The response is whether it is on the receiver's flash.
    Confirm(Announcement),
}

#[derive(Serialize, Deserialize)]
pub struct JoinResponse {
    pub observed_address: Option<SocketAddr>,
    /// A few membership records, so that joining boxes do not all download from one.
    pub records: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct CompareResponse {
    pub observed_address: Option<SocketAddr>,
    /// Empty if the digests are equal.
    pub bucket_digests: Vec<[u8; 8]>,
}

#[derive(Serialize, Deserialize)]
pub struct ListResponse {
    pub announcements: Vec<Announcement>,
    pub next_cursor: Option<RecordKey>,
}

/// How often, and for how long in total, a request is sent.
#[derive(Clone, Copy)]
pub struct RetryPolicy {
    attempt_count: u32,
    timeout: Duration,
}

impl RetryPolicy {
    /// For the first attempts of a request that someone waits for.
    pub const FAST: Self = Self {
        attempt_count: 3,
        timeout: Duration::from_millis(1200),
    };
    /// Spaced widely enough not to add to congestion.
    pub const NORMAL: Self = Self {
        attempt_count: 4,
        timeout: Duration::from_secs(8),
    };
    /// For a peer that is probably down.
    pub const PROBE: Self = Self {
        attempt_count: 1,
        timeout: Duration::from_secs(2),
    };
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    encode(&(PROTOCOL_VERSION, message))
}

pub fn decode_message<T: DeserializeOwned>(payload: &[u8]) -> Option<T> {
    decode(payload.strip_prefix(&[PROTOCOL_VERSION])?).ok()
}

impl Mesh {
    /// Returns `None` on a timeout or a malformed response.
    pub(super) async fn call_peer<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        request: &Request,
        policy: RetryPolicy,
    ) -> Option<T> {
        let payload = encode_message(request);
        let call = self.transport().call(
            peer,
            Service::Records,
            &payload,
            policy.attempt_count,
            policy.timeout,
        );
        decode_message(&call.await.ok()?)
    }

    pub(super) fn send_request(&self, peer: NodeId, request: &Request) {
        self.transport()
            .send(peer, Service::Records, &encode_message(request));
    }
}
