//! Sends a request in as many datagrams as its update needs, one at a time.
//!
//! A QUIC handshake is larger than most snapshots, and one per pair of neighbors congests the mesh
//! after a power cut.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_net::transport::{Service, Transport};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::messages::{Request, Response, decode, encode};

/// At 25 % loss, all attempts are lost for 1 delta in 16,000. A dead neighbor costs them once.
const ATTEMPT_COUNT: u32 = 7;
/// A neighbor that timed out may only be lossy. It gets the two packets that a live one costs.
const UNREACHABLE_ATTEMPT_COUNT: u32 = 2;
const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// Datagrams above this size are sent one at a time, so that snapshots slow down in a busy mesh.
const MAX_UNPACED_BYTES: usize = 512;
/// The least time that such a datagram delays the next one while it is unanswered.
const MIN_LOSS_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_LOSS_TIMEOUT: Duration = Duration::from_secs(3);
/// Every other box may be starting too.
const INITIAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Requester {
    transport: Transport,
    /// A moving average over all neighbors: queueing on the shared channel dominates it.
    round_trip_time: Arc<Mutex<Duration>>,
    pacing_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Requester {
    pub fn new(transport: Transport) -> Self {
        Self {
            transport,
            round_trip_time: Arc::new(Mutex::new(INITIAL_ROUND_TRIP_TIME)),
            pacing_lock: Arc::default(),
        }
    }

    /// Returns the response to the last of `parts`, or `None` after a timeout.
    pub async fn send_request(
        &self,
        peer: NodeId,
        is_reachable: bool,
        parts: Vec<Request>,
    ) -> Option<Response> {
        let mut attempt_count = if is_reachable {
            ATTEMPT_COUNT
        } else {
            UNREACHABLE_ATTEMPT_COUNT
        };
        let mut response = Bytes::new();
        for part in parts {
            response = self.send_part(peer, &encode(&part), attempt_count).await?;
            attempt_count = ATTEMPT_COUNT;
        }
        decode(&response)
    }

    async fn send_part(&self, peer: NodeId, payload: &[u8], attempt_count: u32) -> Option<Bytes> {
        let pacing_guard = if payload.len() > MAX_UNPACED_BYTES {
            Some(self.pacing_lock.lock().await)
        } else {
            None
        };
        let loss_timeout =
            (*self.round_trip_time.lock() * 4).clamp(MIN_LOSS_TIMEOUT, MAX_LOSS_TIMEOUT);
        let attempt_interval = loss_timeout.max(MIN_ATTEMPT_INTERVAL);
        let call_timeout = attempt_interval * attempt_count;
        let start_time = Instant::now();
        let mut call = pin!(self.transport.call(
            peer,
            Service::Summaries,
            payload,
            attempt_count,
            call_timeout
        ));
        let early_result = timeout(loss_timeout, &mut call).await;
        drop(pacing_guard);
        let response = match early_result {
            Ok(result) => result.ok()?,
            Err(_) => call.await.ok()?,
        };
        // A later response may belong to a retransmission.
        if start_time.elapsed() < attempt_interval {
            let mut round_trip_time = self.round_trip_time.lock();
            *round_trip_time = (*round_trip_time * 3 + start_time.elapsed()) / 4;
        }
        Some(response)
    }
}
