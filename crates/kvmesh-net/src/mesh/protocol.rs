//! The datagrams of [`Service::Records`].

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Mesh;
use super::record::{Record, RecordId, RecordKey};
use crate::transport::{MAX_DATAGRAM_BYTES, Service};

const PROTOCOL_VERSION: u8 = 1;
const INITIAL_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(150);
const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_RESPONSE_TIMEOUT: Duration = Duration::from_secs(20);
/// The encoded records in one datagram.
pub const MAX_CHUNK_BYTES: usize = MAX_DATAGRAM_BYTES - 16;
pub const MAX_ANNOUNCEMENT_BYTES: usize = 11;
/// Leaves 54 bytes for a cursor.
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
    /// Asks for the revocations and invitation closures. The response is a [`ListResponse`], which
    /// is empty if `digest` is that of the receiver's. Boxes before 0.3.0 do not respond.
    ListRevocations {
        digest: u64,
        cursor: Option<RecordKey>,
    },
}

impl Request {
    pub fn create_announcement_push(is_selected: bool, announcements: Vec<Announcement>) -> Self {
        Self::Push {
            is_selected,
            records: Bytes::new(),
            announcements,
        }
    }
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

#[derive(Default, Serialize, Deserialize)]
pub struct ListResponse {
    pub announcements: Vec<Announcement>,
    pub next_cursor: Option<RecordKey>,
}

impl ListResponse {
    pub fn create_page<'a>(records: impl Iterator<Item = &'a Arc<Record>>) -> Self {
        let page: Vec<_> = records.take(MAX_ANNOUNCEMENT_COUNT).collect();
        Self {
            announcements: page.iter().map(|record| record.as_ref().into()).collect(),
            next_cursor: (page.get(MAX_ANNOUNCEMENT_COUNT - 1)).map(|record| record.header.key),
        }
    }
}

/// How often a request is sent before its peer counts as unreachable.
#[derive(Clone, Copy)]
pub struct RetryPolicy {
    attempt_count: u32,
}

impl RetryPolicy {
    pub const NORMAL: Self = Self { attempt_count: 6 };
    /// For a peer that is probably down.
    pub const PROBE: Self = Self { attempt_count: 1 };
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    encode(&(PROTOCOL_VERSION, message))
}

pub fn decode_message<T: DeserializeOwned>(payload: &[u8]) -> Option<T> {
    decode(payload.strip_prefix(&[PROTOCOL_VERSION])?).ok()
}

impl Mesh {
    /// Returns `None` on a timeout or a malformed response. The retry interval follows the measured
    /// round-trip time and doubles, because fixed intervals collapse a congested mesh.
    pub(super) async fn call_peer<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        request: &Request,
        policy: RetryPolicy,
    ) -> Option<T> {
        let payload = encode_message(request);
        let round_trip_time = self
            .lock_state()
            .link_table
            .round_trip_times
            .get(&peer)
            .copied();
        // The last sample of this peer may be from before the congestion began.
        let recent_time = self.transport().get_recent_round_trip_time();
        // A box far from a congested relay sees no other sign of it.
        let is_distant = self.lock_state().link_table.is_distant(&peer);
        let min_interval = if is_distant {
            INITIAL_RETRY_INTERVAL
        } else {
            Duration::ZERO
        };
        let mut interval = round_trip_time
            .map_or(INITIAL_RETRY_INTERVAL, |time| 2 * time + MIN_RETRY_INTERVAL)
            .max(3 * recent_time)
            .max(min_interval);
        // A timeout replaces the link, and the sync with the next peer adds to the congestion.
        let response_timeout = (3 * recent_time).clamp(MIN_RESPONSE_TIMEOUT, MAX_RESPONSE_TIMEOUT);
        let mut delay = Duration::ZERO;
        // Each attempt is a call of its own, so that a late response gives a correct sample.
        let mut attempts = FuturesUnordered::new();
        for _ in 0..policy.attempt_count {
            let payload = &payload;
            attempts.push(async move {
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                let start_time = Instant::now();
                let response = self
                    .transport()
                    .call(peer, Service::Records, payload, 1, response_timeout)
                    .await;
                response.map(|response| (response, start_time.elapsed()))
            });
            delay += interval.min(response_timeout);
            interval *= 2;
        }
        loop {
            if let Ok((response, sample)) = attempts.next().await? {
                let smoothed =
                    round_trip_time.map_or(sample, |time| sample.max((3 * time + sample) / 4));
                self.lock_state()
                    .link_table
                    .round_trip_times
                    .insert(peer, smoothed);
                return decode_message(&response);
            }
        }
    }

    pub(super) fn send_request(&self, peer: NodeId, request: &Request) {
        self.transport()
            .send(peer, Service::Records, &encode_message(request));
    }
}
