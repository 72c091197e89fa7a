//! Sends a request in as many datagrams as its update needs, one at a time, and repeats each.
//!
//! A QUIC handshake is larger than most snapshots, and one per pair of neighbors congests the mesh
//! after a power cut.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::Neighbors;
use kvmesh_net::transport::{CallProgress, Priority, RetryStep, SendPermit, Service, Transport};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::messages::{Request, Response, decode, encode};

/// How long a datagram is repeated. With the wait for a publication, this is the promised 30 s.
const PART_TIMEOUT: Duration = Duration::from_secs(24);
/// The same while the neighbor is heard from.
const RUNNING_PART_TIMEOUT: Duration = Duration::from_secs(48);
/// The same for a neighbor that is being pinged after the timeout of an exchange. The timeouts of
/// other services follow too few attempts to tell a dead neighbor from a lossy path.
const UNREACHABLE_PART_TIMEOUT: Duration = Duration::from_millis(750);
/// Leaves 13 attempts without any evidence of loss. Through a relay whose two links lose a quarter
/// of the packets, they all fail for one delta in 46,000.
const MAX_UNCONGESTED_INTERVAL: Duration = Duration::from_secs(2);
/// The retry factor divides that interval by at most this. Over three such links, the 18 attempts
/// fail for one delta in 19,000.
const MAX_UNSHARED_RETRY_FACTOR: f64 = 1.5;
/// For this long after a start or a pause, no interval is longer than the first. The box knows
/// nothing of its paths' loss yet, and its first attempts begin up to 11 s into the deadline.
const START_PERIOD: Duration = Duration::from_secs(30);
/// A starting box may send to a peer that it has not heard only in short admissions, whose packets
/// share one path discovery. It sends the attempts of the time until the next admission in advance.
const ADVANCE_ATTEMPT_COUNT: u32 = 10;
/// The base intervals, which the retry factor divides.
const INITIAL_ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_millis(4500);
const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_millis(250);
/// A reachable neighbor gets this many attempts, however long congestion makes them take.
const MIN_ATTEMPT_COUNT: u32 = 10;
/// Between a box's retransmissions to all neighbors together, at a retry factor of 1. Many silent
/// neighbors mean a partition or a power cut, and each gets fewer extra attempts.
const RETRANSMISSION_GAP: Duration = Duration::from_millis(900);
const MAX_SHARED_ATTEMPT_INTERVAL: Duration = Duration::from_secs(7);
/// Gives 60 more attempts, which all fail for one delta in 500 on a link that begins to lose 90 %.
const DENSE_ATTEMPT_INTERVAL: Duration = Duration::from_millis(330);
/// Ordinary loss rarely needs more attempts than this.
const SPARSE_ATTEMPT_COUNT: u32 = 3;
/// Each box of a mesh of this size can afford dense attempts for all its neighbors at once.
const MAX_SMALL_MESH_MEMBER_COUNT: usize = 25;
/// Gives such a mesh up to 110 attempts, which all fail for one such delta in 100,000.
const MIN_SMALL_MESH_LOAD: f64 = 0.55;
/// Each box of a mesh of this size can afford dense attempts for one datagram at a time.
const DENSE_ATTEMPT_MEMBER_COUNT: f64 = 600.0;
/// On a box that hears its neighbors' pings, but gets no response from any member. The mesh notices
/// the end of that within seconds, which ends this wait too.
const ISOLATED_ATTEMPT_INTERVAL: Duration = Duration::from_secs(15);
/// A neighbor is running if it was heard from since this long before the first attempt.
const CONTACT_LEAD_TIME: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub struct Requester {
    transport: Transport,
    mesh: Mesh,
    neighbors: Neighbors,
    /// The datagrams that are awaiting a response.
    part_count: Arc<AtomicU32>,
    /// When an exchange with each peer last timed out. Has entries only for members.
    timeout_times: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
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
    pub fn new(mesh: Mesh, neighbors: Neighbors) -> Self {
        Self {
            transport: mesh.transport().clone(),
            mesh,
            neighbors,
            part_count: Arc::default(),
            timeout_times: Arc::default(),
        }
    }

    /// Returns the response to the last of `parts`, or `None` after a timeout.
    pub async fn send_request(
        &self,
        peer: NodeId,
        parts: Vec<Request>,
        permit: SendPermit,
    ) -> Option<Response> {
        let (first_part, later_parts) = parts.split_first()?;
        let mut response = self.send_part(peer, &encode(first_part), permit).await?;
        for part in later_parts {
            response = self
                .send_part(peer, &encode(part), self.acquire_part_permit().await)
                .await?;
        }
        decode(&response)
    }

    pub fn acquire_permit(&self) -> BoxFuture<'static, SendPermit> {
        let transport = self.transport.clone();
        Box::pin(async move { transport.acquire_permit(None, Priority::Deadline).await })
    }

    /// A part follows the response to the previous one, which paces it unless the channel is
    /// congested. The snapshots of a full card, 1,600 parts for 24 neighbors, would otherwise be late.
    async fn acquire_part_permit(&self) -> SendPermit {
        let priority = if self.transport.is_congested() {
            Priority::Deadline
        } else {
            Priority::Immediate
        };
        self.transport.acquire_permit(None, priority).await
    }

    async fn send_part(&self, peer: NodeId, payload: &[u8], permit: SendPermit) -> Option<Bytes> {
        let _registration = PartRegistration::new(&self.part_count);
        let max_copy_count = self.neighbors.get_max_copy_count(&peer);
        let is_paced = AtomicBool::new(self.transport.needs_pacing(&peer));
        let choose_step = |progress| {
            is_paced.fetch_or(self.transport.needs_pacing(&peer), Ordering::Relaxed);
            self.choose_step(&peer, progress, is_paced.load(Ordering::Relaxed))
        };
        let response = (self.transport)
            .call_with_copies(
                peer,
                Service::Summaries,
                payload,
                permit,
                max_copy_count,
                choose_step,
            )
            .await;
        let Some(response) = response else {
            self.timeout_times.lock().insert(peer, Instant::now());
            return None;
        };
        // Drops from full queues are no reason to retry faster.
        let is_congested = self.transport.is_congested();
        let attempt_count = if is_congested {
            1
        } else {
            response.attempt_number
        };
        self.neighbors.report_success(&peer, attempt_count);
        Some(response.payload)
    }

    fn choose_step(&self, peer: &NodeId, progress: CallProgress, is_paced: bool) -> RetryStep {
        let contact_period = PART_TIMEOUT.min(progress.total_wait + CONTACT_LEAD_TIME);
        let status = self.transport.peers().get_status(peer);
        let is_running = status.is_running(contact_period);
        let has_timed_out = self.timeout_times.lock().get(peer).copied() > status.receive_time;
        let (timeout, min_attempt_count) = if is_running {
            (RUNNING_PART_TIMEOUT, MIN_ATTEMPT_COUNT)
        } else if !has_timed_out {
            (PART_TIMEOUT, MIN_ATTEMPT_COUNT)
        } else {
            (UNREACHABLE_PART_TIMEOUT, 1)
        };
        if progress.total_wait >= timeout && progress.attempt_count >= min_attempt_count {
            return RetryStep::FailAfter(Duration::ZERO);
        }
        // Over a path that needs copies, a minute without a response is no evidence of a one-way partition.
        let may_be_loss = is_running
            && self.neighbors.get_max_copy_count(peer) > 1
            && !self.transport.peers().has_outbound_failure();
        if self.neighbors.is_box_isolated() && !has_timed_out && !may_be_loss {
            return RetryStep::RetryAfter(ISOLATED_ATTEMPT_INTERVAL);
        }
        let due_count = (progress.total_wait).div_duration_f64(INITIAL_ATTEMPT_INTERVAL) as u32;
        if is_paced
            && progress.attempt_count > 1
            && progress.sent_count < due_count + ADVANCE_ATTEMPT_COUNT
        {
            return RetryStep::RetryAfter(MIN_ATTEMPT_INTERVAL);
        }
        let retry_factor = self.neighbors.get_retry_factor(peer, is_running);
        let part_count = self.part_count.load(Ordering::Relaxed);
        let interval = compute_attempt_interval(progress.attempt_count, part_count, retry_factor);
        if self.transport.get_running_time() < START_PERIOD {
            return RetryStep::RetryAfter(interval.min(INITIAL_ATTEMPT_INTERVAL));
        }
        let member_count = self.mesh.get_members().len();
        // One-way loss of several boxes would otherwise flood the mesh.
        let is_affordable = part_count == 1 || member_count <= MAX_SMALL_MESH_MEMBER_COUNT;
        if progress.attempt_count < SPARSE_ATTEMPT_COUNT || !is_affordable {
            return RetryStep::RetryAfter(interval);
        }
        let mesh_share = member_count as f64 / DENSE_ATTEMPT_MEMBER_COUNT;
        let min_load = match member_count <= MAX_SMALL_MESH_MEMBER_COUNT {
            true => MIN_SMALL_MESH_LOAD,
            false => 1.0,
        };
        let load = (f64::from(part_count) * mesh_share).max(min_load);
        RetryStep::RetryAfter(interval.min(DENSE_ATTEMPT_INTERVAL.mul_f64(load)))
    }
}

/// Returns the wait after attempt number `attempt_count`, while `part_count` datagrams are unanswered.
fn compute_attempt_interval(attempt_count: u32, part_count: u32, retry_factor: f64) -> Duration {
    // In a burst, such as after a heal, the first delays are measured only after this time.
    if attempt_count == 1 {
        return INITIAL_ATTEMPT_INTERVAL;
    }
    let base_interval = (INITIAL_ATTEMPT_INTERVAL * (attempt_count - 1))
        .min(MAX_ATTEMPT_INTERVAL)
        .max(MAX_SHARED_ATTEMPT_INTERVAL.min(RETRANSMISSION_GAP * part_count));
    let max_interval =
        MAX_UNCONGESTED_INTERVAL.div_f64(retry_factor.min(MAX_UNSHARED_RETRY_FACTOR));
    (base_interval.div_f64(retry_factor)).clamp(MIN_ATTEMPT_INTERVAL, max_interval)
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

#[test]
fn neighbor_behind_a_lossy_path_gets_more_attempts_however_many_others_are_silent() {
    for (retry_factor, expected_count) in [(1.0, 13), (1.5, 18)] {
        let last_attempt_time: Duration = (1..expected_count)
            .map(|attempt_count| compute_attempt_interval(attempt_count, 27, retry_factor))
            .sum();
        assert!(last_attempt_time < PART_TIMEOUT);
    }
}
