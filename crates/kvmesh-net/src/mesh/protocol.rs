//! The datagrams of [`Service::Records`].

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode_versioned, encode_versioned};
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, RecordId, RecordKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Mesh;
use super::broadcast::BroadcastRequest;
use crate::transport::{CallProgress, MAX_DATAGRAM_BYTES, Priority, RetryStep, SendTurn, Service};

const PROTOCOL_VERSION: u8 = 1;
const INITIAL_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(150);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);
/// A larger request is repeated no sooner than `INITIAL_RETRY_INTERVAL`. Its record reaches many
/// boxes at once, so the last round trip predicts little.
const MAX_SMALL_REQUEST_BYTES: usize = 512;
/// How long a message that is sent only once waits for its turn, before it is dropped. Other links
/// and later rounds make up for it.
const TURN_TIMEOUT: Duration = Duration::from_secs(30);
const DISTANT_TURN_TIMEOUT: Duration = Duration::from_secs(2);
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
    Join {
        record: Bytes,
    },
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
    Compare {
        is_selected: bool,
        digest: u64,
    },
    /// Asks for the records in the buckets of `bucket_mask`. The response is a [`ListResponse`].
    List {
        bucket_mask: u128,
        cursor: Option<RecordKey>,
    },
    /// The response is one chunk, from `offset`, of the concatenation of the records in `ids` that
    /// the receiver has.
    Pull {
        ids: Vec<RecordId>,
        offset: u32,
    },
    /// Offers a record. The response is whether it is on the receiver's flash.
    Confirm(Announcement),
    /// Asks for the revocations and invitation closures. The response is a [`ListResponse`], which
    /// is empty if `digest` is that of the receiver's. Boxes before 0.3.0 do not respond.
    ListRevocations {
        digest: u64,
        cursor: Option<RecordKey>,
    },
    /// The response is a [`TemplateResponse`]. Boxes before 0.5.0 do not respond.
    QueryTemplates(TemplateQuery),
    /// Makes a box that delegated its check repeat its query now. No response.
    TemplateCheckEnded,
    /// Asks for a later page of a [`TemplateResponse`]. The response is a [`ListResponse`].
    ListTemplates {
        cursor: Option<RecordKey>,
    },
    /// The response has the bucket digests of the superseded records. Boxes before 0.5.0 do not respond.
    CompareSuperseded,
    /// Asks for the superseded records in the buckets of `bucket_mask`. The response is a
    /// `Vec<Announcement>` in ID order. Boxes before 0.5.0 do not respond.
    ListSuperseded {
        bucket_mask: u128,
        cursor: Option<RecordId>,
    },
    Broadcast(BroadcastRequest),
}

#[derive(Serialize, Deserialize)]
pub struct TemplateQuery {
    /// Of the sender's published templates.
    pub digest: u64,
    /// The time since the sender's start or pause. An older check says nothing about what it missed.
    pub max_age_ms: u64,
    pub delegation: Delegation,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delegation {
    None,
    /// As `Subscribe`, but an idle receiver starts a check unless it is verified.
    Start,
    /// Asks for [`Request::TemplateCheckEnded`], if the receiver is running a check.
    Subscribe,
}

#[derive(Serialize, Deserialize)]
pub struct TemplateResponse {
    /// Whether the sender has had links for so long that pushes keep it up to date.
    pub is_current: bool,
    /// The sender holds the templates that the reachable boxes held this long ago.
    pub verified_age_ms: Option<u64>,
    /// Whether the sender is running a check.
    pub is_checking: bool,
    pub member_count: u32,
    /// Empty if the digests are equal. `None` until the sender has a synced peer.
    pub page: Option<ListResponse>,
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
    /// Empty if the digests are equal. One digest of all superseded records follows the buckets;
    /// boxes before 0.5.0 neither send nor read it.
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
    max_interval: Duration,
    pub is_urgent: bool,
    is_expedited: bool,
}

impl RetryPolicy {
    pub const NORMAL: Self = Self {
        attempt_count: 6,
        max_interval: RESPONSE_TIMEOUT,
        is_urgent: false,
        is_expedited: false,
    };
    /// For a download that yields less to congestion.
    pub const EXPEDITED: Self = Self {
        is_expedited: true,
        ..Self::NORMAL
    };
    /// For a peer that is probably down.
    pub const PROBE: Self = Self {
        attempt_count: 1,
        ..Self::NORMAL
    };
    /// For a revocation that a running peer has just listed, on a box that may reach no other.
    pub const PERSISTENT: Self = Self {
        attempt_count: 30,
        max_interval: Duration::from_millis(500),
        is_urgent: true,
        is_expedited: false,
    };

    /// For a join with repeated packets, whose round trip takes up to 0.6 s.
    pub const REPEATED: Self = Self {
        attempt_count: 10,
        max_interval: Duration::from_millis(1500),
        is_urgent: true,
        is_expedited: false,
    };

    /// For small requests with a deadline, such as those of a revocation, which must not wait
    /// behind downloads in a congested mesh.
    pub const fn with_urgency(self, is_urgent: bool) -> Self {
        Self { is_urgent, ..self }
    }
}

/// Groups `items`, each with its size in bytes, so that a group fits one datagram. Keeps the order.
pub fn group_into_chunks<T>(items: impl IntoIterator<Item = (T, usize)>) -> Vec<Vec<T>> {
    let (mut groups, mut free_bytes) = (Vec::<Vec<T>>::new(), 0);
    for (item, size_bytes) in items {
        match groups.last_mut() {
            Some(group) if size_bytes <= free_bytes => group.push(item),
            _ => {
                groups.push(vec![item]);
                free_bytes = MAX_CHUNK_BYTES;
            }
        }
        free_bytes = free_bytes.saturating_sub(size_bytes);
    }
    groups
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    encode_versioned(PROTOCOL_VERSION, message)
}

pub fn decode_message<T: DeserializeOwned>(payload: &[u8]) -> Option<T> {
    decode_versioned(PROTOCOL_VERSION, payload).ok()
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
        let round_trip_time = self.transport().peers().get_status(&peer).round_trip_time;
        let is_distant = self.lock_state().link_table.is_distant(&peer);
        // A box far from a congested relay sees no sign of it.
        let interval = (round_trip_time
            .filter(|_| !is_distant && payload.len() < MAX_SMALL_REQUEST_BYTES))
        .map_or(INITIAL_RETRY_INTERVAL, |time| 2 * time + MIN_RETRY_INTERVAL);
        let choose_step = |CallProgress { attempt_count, .. }| {
            if attempt_count < policy.attempt_count {
                RetryStep::RetryAfter(
                    policy
                        .max_interval
                        .min(interval * (1 << (attempt_count - 1))),
                )
            } else {
                RetryStep::FailAfter(RESPONSE_TIMEOUT)
            }
        };
        let transport = self.transport();
        let is_distant_sample =
            is_distant && policy.attempt_count == 1 && self.lock_state().reconciler.gate.is_open();
        let turn = if !policy.is_urgent {
            transport
                .wait_for_turn(
                    Some(&peer),
                    self.select_background_priority(&peer, policy.is_expedited),
                )
                .await
        } else if is_distant_sample && transport.was_recently_congested() {
            // Peer sampling takes congested relays for a partition, and would add to their queues.
            self.wait_for_turn_briefly(peer).await?
        } else {
            transport.wait_for_turn(None, Priority::Revocation).await
        };
        let response = transport
            .call_with_retries(peer, Service::Records, &payload, turn, choose_step)
            .await?;
        // Its small packets would make a distant peer look like a fast link.
        if !matches!(request, Request::ListRevocations { .. }) {
            (transport.peers()).record_round_trip(&peer, response.round_trip_time);
        }
        decode_message(&response.payload)
    }

    /// Sends `request` once, unless congestion lasts.
    pub(super) fn send_request(&self, peer: NodeId, request: &Request) {
        let (mesh, payload) = (self.clone(), encode_message(request));
        self.inner.platform.spawn(async move {
            if let Some(turn) = mesh.wait_for_turn_briefly(peer).await {
                mesh.transport()
                    .send_in_turn(peer, Service::Records, &payload, turn);
            }
        });
    }

    /// Sends `request` once, as soon as congestion allows.
    pub(super) async fn send_expedited(&self, peer: NodeId, request: &Request) {
        let (transport, priority) = (
            self.transport(),
            self.select_background_priority(&peer, true),
        );
        let turn = transport.wait_for_turn(Some(&peer), priority).await;
        transport.send_in_turn(peer, Service::Records, &encode_message(request), turn);
    }

    fn select_background_priority(&self, peer: &NodeId, is_expedited: bool) -> Priority {
        let state = self.lock_state();
        if state.pull_queue.is_bulk() || !state.link_table.has_nearby_peers() {
            return Priority::Expedited;
        }
        match (state.link_table.is_distant(peer), is_expedited) {
            (false, true) => Priority::Expedited,
            (false, false) => Priority::Background,
            (true, true) => Priority::DistantExpedited,
            (true, false) => Priority::DistantBackground,
        }
    }

    async fn wait_for_turn_briefly(&self, peer: NodeId) -> Option<SendTurn> {
        let is_distant = self.lock_state().link_table.is_distant(&peer);
        let timeout = if is_distant {
            DISTANT_TURN_TIMEOUT
        } else {
            TURN_TIMEOUT
        };
        let turn = self
            .transport()
            .wait_for_turn(Some(&peer), self.select_background_priority(&peer, false));
        tokio::time::timeout(timeout, turn).await.ok()
    }
}
