//! Sends a request in as many datagrams as its update needs, one at a time, and repeats each.
//!
//! A QUIC handshake is larger than most snapshots, and one per pair of neighbors congests the mesh
//! after a power cut.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_core::identity::NodeId;
use kvmesh_net::neighbors::{MAX_RETRY_FACTOR, Neighbors};
use kvmesh_net::transport::{Service, Transport};
use tokio::time::{sleep, timeout};

use super::messages::{Request, Response, decode, encode};

/// How long a datagram is repeated. With the wait for a publication, this is the promised 30 s.
const PART_TIMEOUT: Duration = Duration::from_secs(24);
/// The same while the neighbor is heard from.
const RUNNING_PART_TIMEOUT: Duration = Duration::from_secs(48);
/// The same for a neighbor that has timed out before, and is being pinged.
const UNREACHABLE_PART_TIMEOUT: Duration = Duration::from_millis(750);
/// Leaves 10 attempts without any evidence of loss. On a link that loses a quarter of the packets,
/// they all fail for one delta in a million.
const MAX_UNCONGESTED_INTERVAL: Duration = Duration::from_millis(2750);
/// The base intervals, which the retry factor divides.
const INITIAL_ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_secs(4);
/// The least interval between attempts, and the period at which the retry factor is read again.
const TICK: Duration = Duration::from_millis(250);
/// How long the response to one attempt is accepted.
const RESPONSE_TIMEOUT: Duration = PART_TIMEOUT;
/// A box starts this many exchanges per round trip, so that 24 do not deepen a congestion at once.
const EXCHANGES_PER_ROUND_TRIP: u32 = 4;
const MAX_EXCHANGE_GAP: Duration = Duration::from_millis(750);
/// Between a box's retransmissions to all neighbors together, at a retry factor of 1. Many silent
/// neighbors mean a partition or a power cut, and each gets fewer extra attempts.
const RETRANSMISSION_GAP: Duration = Duration::from_millis(800);
const MAX_SHARED_ATTEMPT_INTERVAL: Duration = Duration::from_secs(7);
/// A neighbor is running if it was heard from since this long before the first attempt.
const CONTACT_LEAD_TIME: Duration = Duration::from_secs(4);
/// Datagrams above this size are sent one at a time, so that snapshots slow down in a busy mesh.
const MAX_UNPACED_BYTES: usize = 512;
/// Summaries are small and have a deadline, so congestion slows their retransmissions no further
/// than to this gap for all neighbors together, or this interval for one.
const CONGESTED_RETRANSMISSION_GAP: Duration = Duration::from_millis(300);
const CONGESTED_ATTEMPT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Requester {
    transport: Transport,
    neighbors: Neighbors,
    /// The datagrams that are awaiting a response.
    part_count: Arc<AtomicU32>,
    start_lock: Arc<tokio::sync::Mutex<()>>,
    pacing_lock: Arc<tokio::sync::Mutex<()>>,
}

/// Counts one datagram until its exchange ends or is cancelled.
struct PartRegistration<'a>(&'a AtomicU32);

impl<'a> PartRegistration<'a> {
    fn new(part_count: &'a AtomicU32) -> Self {
        part_count.fetch_add(1, Ordering::Relaxed);
        Self(part_count)
    }
}

impl Drop for PartRegistration<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Requester {
    pub fn new(transport: Transport, neighbors: Neighbors) -> Self {
        Self {
            transport,
            neighbors,
            part_count: Arc::default(),
            start_lock: Arc::default(),
            pacing_lock: Arc::default(),
        }
    }

    /// Returns the response to the last of `parts`, or `None` after a timeout.
    pub async fn send_request(&self, peer: NodeId, parts: Vec<Request>) -> Option<Response> {
        let start_guard = self.start_lock.lock().await;
        let gap = self.transport.get_recent_round_trip_time() / EXCHANGES_PER_ROUND_TRIP;
        sleep(gap.min(MAX_EXCHANGE_GAP)).await;
        drop(start_guard);
        let mut response = Bytes::new();
        for part in parts {
            response = self.send_part(peer, &encode(&part)).await?;
        }
        decode(&response)
    }

    async fn send_part(&self, peer: NodeId, payload: &[u8]) -> Option<Bytes> {
        let is_large = payload.len() > MAX_UNPACED_BYTES;
        let mut pacing_guard = match is_large {
            true => Some(self.pacing_lock.lock().await),
            false => None,
        };
        let _registration = PartRegistration::new(&self.part_count);
        // Each attempt is a call of its own, so that a late response gives a correct sample.
        let send_attempt = |attempt_count: u32| async move {
            let call =
                (self.transport).call(peer, Service::Summaries, payload, 1, RESPONSE_TIMEOUT);
            Some((call.await.ok()?, attempt_count))
        };
        let mut attempts = FuturesUnordered::from_iter([send_attempt(1)]);
        let mut attempt_count = 1;
        // Sums of ticks, so that a pause of this process uses up no attempts.
        let (mut total_wait, mut attempt_wait) = (Duration::ZERO, Duration::ZERO);
        loop {
            let next_response = async {
                while let Some(result) = attempts.next().await {
                    if let Some(response) = result {
                        return response;
                    }
                }
                std::future::pending().await
            };
            if let Ok((response, attempt_count)) = timeout(TICK, next_response).await {
                // Drops from full queues are no reason to retry faster.
                let is_congested = self.transport.is_congested();
                (self.neighbors)
                    .report_success(&peer, if is_congested { 1 } else { attempt_count });
                return Some(response);
            }
            total_wait += TICK;
            attempt_wait += TICK;
            let contact_period = PART_TIMEOUT.min(total_wait + CONTACT_LEAD_TIME);
            let is_running = self.neighbors.is_running(&peer, contact_period);
            let (part_timeout, retry_factor) = self.choose_retry_policy(&peer, is_running);
            if total_wait >= part_timeout {
                return None;
            }
            if attempt_wait < self.get_loss_timeout() {
                continue;
            }
            pacing_guard.take();
            let part_count = self.part_count.load(Ordering::Relaxed);
            if attempt_wait >= compute_attempt_interval(attempt_count, part_count, retry_factor) {
                attempt_count += 1;
                attempts.push(send_attempt(attempt_count));
                attempt_wait = Duration::ZERO;
            }
        }
    }

    /// Returns the timeout of a part and the retry factor.
    fn choose_retry_policy(&self, peer: &NodeId, is_running: bool) -> (Duration, f64) {
        if is_running {
            (RUNNING_PART_TIMEOUT, MAX_RETRY_FACTOR)
        } else if self.neighbors.is_reachable(peer) {
            (PART_TIMEOUT, self.neighbors.get_retry_factor(peer))
        } else {
            (
                UNREACHABLE_PART_TIMEOUT,
                self.neighbors.get_retry_factor(peer),
            )
        }
    }

    /// The least interval between attempts. It leaves a box about two retransmissions per round trip
    /// for all neighbors together, which slows all boxes down as their queues grow.
    pub fn get_loss_timeout(&self) -> Duration {
        let part_count = self.part_count.load(Ordering::Relaxed);
        (self.transport.get_recent_round_trip_time() * (part_count / 2).max(2))
            .min(CONGESTED_ATTEMPT_INTERVAL.max(CONGESTED_RETRANSMISSION_GAP * part_count))
    }
}

/// Returns the wait after attempt number `attempt_count`, while `part_count` datagrams are unanswered.
fn compute_attempt_interval(attempt_count: u32, part_count: u32, retry_factor: f64) -> Duration {
    let base_interval = match attempt_count {
        1 => INITIAL_ATTEMPT_INTERVAL,
        _ => (INITIAL_ATTEMPT_INTERVAL * (attempt_count - 1))
            .min(MAX_ATTEMPT_INTERVAL)
            .max(MAX_SHARED_ATTEMPT_INTERVAL.min(RETRANSMISSION_GAP * part_count)),
    };
    MAX_UNCONGESTED_INTERVAL.min(base_interval.div_f64(retry_factor))
}

#[test]
fn silent_neighbor_gets_ten_attempts_however_many_others_are_silent() {
    for part_count in 1..=27 {
        let tenth_attempt_time: Duration = (1..10)
            .map(|attempt_count| compute_attempt_interval(attempt_count, part_count, 1.0))
            .sum();
        assert!(
            tenth_attempt_time < PART_TIMEOUT,
            "part_count is {part_count}"
        );
    }
}
