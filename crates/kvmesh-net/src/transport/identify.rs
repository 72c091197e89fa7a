//! The cleartext exchange by which a joining box learns the ID at an address, and the loss on the
//! path from there. A plain request gets one response, and a loss probe [`MAX_COPY_COUNT`] copies.

use std::collections::BTreeMap;
use std::future::pending;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::rate_limiter::{NestedRateLimiter, RateLimiter};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::sync::broadcast;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::limits::create_packet_limiter;
use super::packet::{PacketSocket, take_array};
use super::packet_kind::PacketKind;
use super::repetition::{COPY_INTERVAL, MAX_COPY_COUNT};

/// Makes a plain request as long as its response, which prevents amplification. Releases up to 0.7.0
/// send and answer only paddings that are one byte shorter, so their boxes look switched off.
const REQUEST_PADDING: [u8; 33] = [0; 33];
/// Makes a loss probe a third as long as its responses, which is QUIC's limit on amplification.
const PROBE_PADDING: [u8; 222] = [0; 222];
/// The gap after a loss probe is at least this multiple of its time in the send queue. So probes keep
/// their rate on an idle, fast channel, and those of many boxes yield to each other.
const PROBE_GAP_FACTOR: u32 = 40;
const MAX_PROBE_GAP: Duration = Duration::from_secs(2);
/// Above this round-trip time, full queues may have dropped the copies, and more would add to them.
const MAX_UNCONGESTED_ROUND_TRIP_TIME: Duration = Duration::from_millis(600);
/// A path that delivers this many of the copies needs no repetition.
const MIN_HEALTHY_ARRIVAL_COUNT: usize = 11;
/// The copies of a repeated packet that are expected to arrive.
const TARGET_ARRIVAL_COUNT: f64 = 1.5;
/// In a congested mesh, a response arrives during a later identification of its address.
const REQUEST_LIFETIME: Duration = Duration::from_secs(30);
const RESPONSE_QUEUE_CAPACITY: usize = 64;
/// The probes that get copies. Others get one response.
const ADDRESS_PROBE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 12.0,
    refill_per_s: 0.25,
};
/// Copies that overflow this box's own queues would look like loss, and cause more copies.
const TOTAL_PROBE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 12.0,
    refill_per_s: 3.0,
};
/// The requests of all boxes together. A late join of a tenth of a building stays below it.
const NORMAL_LOAD_LIMIT: BudgetLimit = BudgetLimit {
    burst: 150.0,
    refill_per_s: 6.0,
};
/// Relative to a plain request. A few dozen boxes on lossy paths must not look like hundreds.
const PROBE_LOAD_WEIGHT: f64 = 0.25;
const OVERLOAD_PERIOD: Duration = Duration::from_secs(10);

type Nonce = [u8; 8];

/// When to send requests. Each kind is spread evenly over `duration`.
#[derive(Clone, Copy, Debug)]
pub struct IdentifySchedule {
    pub duration: Duration,
    pub request_count: u32,
    /// The first probe follows after one interval, so that a healthy path needs none.
    pub probe_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identification {
    /// Not authenticated.
    pub id: NodeId,
    /// How many copies of each packet the path needs. 1 unless a loss probe was answered.
    pub copy_count: u8,
    pub path_load: PathLoad,
    /// Whether the box refuses new members, at least those of one open invitation.
    pub is_full: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathLoad {
    Normal,
    /// The response was late. After a power cut, that lasts for seconds.
    Congested,
    /// Hundreds of boxes are joining through this address, which takes minutes.
    Overloaded,
}

#[derive(Clone, Copy)]
struct Request {
    nonce: Nonce,
    address: SocketAddr,
    send_time: Instant,
}

#[derive(Clone, Copy)]
struct Response {
    request: Request,
    id: NodeId,
    kind: ResponseKind,
}

/// Told by the bytes after the ID.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ResponseKind {
    /// No bytes.
    Single,
    /// The byte 0. Hundreds of boxes are joining through the sender.
    Overloaded,
    /// The byte 1. See [`Identification::is_full`].
    Full,
    /// A checksum of two bytes. One of the copies that answer a loss probe.
    Copy,
}

/// Decides whether and how a request is answered.
struct ResponseLimiter {
    requests: NestedRateLimiter<SocketAddr>,
    probes: NestedRateLimiter<SocketAddr>,
    normal_load: RateLimiter,
    overload_time: Option<Instant>,
}

impl ResponseLimiter {
    fn new() -> Self {
        Self {
            requests: create_packet_limiter(),
            probes: NestedRateLimiter::new(ADDRESS_PROBE_LIMIT, TOTAL_PROBE_LIMIT),
            normal_load: RateLimiter::new(NORMAL_LOAD_LIMIT),
            overload_time: None,
        }
    }

    fn admit_request(
        &mut self,
        source: SocketAddr,
        is_probe: bool,
        is_congested: bool,
    ) -> Option<ResponseKind> {
        if !self.requests.try_spend(source, 1.0) {
            return None;
        }
        if !(self.normal_load).try_spend((), if is_probe { PROBE_LOAD_WEIGHT } else { 1.0 }) {
            self.overload_time = Some(Instant::now());
        }
        let is_overloaded =
            (self.overload_time).is_some_and(|time| time.elapsed() < OVERLOAD_PERIOD);
        Some(if is_overloaded {
            ResponseKind::Overloaded
        } else if is_probe && !is_congested && self.probes.try_spend(source, 1.0) {
            ResponseKind::Copy
        } else {
            ResponseKind::Single
        })
    }
}

pub(super) struct Identifier {
    local_id: NodeId,
    socket: Arc<PacketSocket>,
    rng: Mutex<StdRng>,
    limiter: Mutex<ResponseLimiter>,
    requests: Mutex<BTreeMap<Nonce, Request>>,
    next_probe_time: Mutex<Instant>,
    responses: broadcast::Sender<Response>,
}

impl Identifier {
    pub fn new(local_id: NodeId, socket: Arc<PacketSocket>, rng: StdRng) -> Self {
        Self {
            local_id,
            socket,
            rng: Mutex::new(rng),
            limiter: Mutex::new(ResponseLimiter::new()),
            requests: Mutex::default(),
            next_probe_time: Mutex::new(Instant::now()),
            responses: broadcast::Sender::new(RESPONSE_QUEUE_CAPACITY),
        }
    }

    pub async fn identify_peer(
        &self,
        address: SocketAddr,
        schedule: IdentifySchedule,
    ) -> Option<Identification> {
        let mut responses = self.responses.subscribe();
        let send_requests = async |padding: &[u8], indices: Range<u32>| {
            let start_time = Instant::now();
            for index in indices.clone() {
                if index > 0 {
                    sleep_until(start_time + schedule.duration * index / indices.end).await;
                }
                if padding.len() != PROBE_PADDING.len() {
                    self.send_request(address, padding);
                } else if *self.next_probe_time.lock() <= Instant::now() {
                    self.send_probe(address).await;
                }
            }
            pending().await
        };
        let is_expected = |request: &Request| request.address == address;
        let first = tokio::select! {
            biased;
            response = wait_for_response(&mut responses, is_expected) => Some(response),
            () = sleep(schedule.duration) => None,
            never = send_requests(&REQUEST_PADDING, 0..schedule.request_count) => never,
            never = send_requests(&PROBE_PADDING, 1..schedule.probe_count + 1) => never,
        }?;
        // On a very lossy path, the first copy to arrive may be the last that was sent.
        let copy_delay = COPY_INTERVAL * (MAX_COPY_COUNT - 1).into();
        let max_round_trip_time = MAX_UNCONGESTED_ROUND_TRIP_TIME
            + copy_delay * (first.kind == ResponseKind::Copy).into();
        let path_load = if first.kind == ResponseKind::Overloaded {
            PathLoad::Overloaded
        } else if first.request.send_time.elapsed() > max_round_trip_time {
            PathLoad::Congested
        } else {
            PathLoad::Normal
        };
        let copy_count = if first.kind == ResponseKind::Copy && path_load == PathLoad::Normal {
            measure_copy_count(first, responses).await
        } else {
            1
        };
        // The next measurement must not count the remaining copies.
        (self.requests.lock()).retain(|_, request| !is_expected(request));
        Some(Identification {
            id: first.id,
            copy_count,
            path_load,
            is_full: first.kind == ResponseKind::Full,
        })
    }

    async fn send_probe(&self, address: SocketAddr) {
        let send_time = Instant::now();
        let send = || self.send_request(address, &PROBE_PADDING);
        let wait = self
            .socket
            .time_departure(MAX_PROBE_GAP / PROBE_GAP_FACTOR, send)
            .await;
        *self.next_probe_time.lock() = send_time + PROBE_GAP_FACTOR * wait;
    }

    fn send_request(&self, address: SocketAddr, padding: &[u8]) {
        let request = Request {
            nonce: self.rng.lock().random(),
            address,
            send_time: Instant::now(),
        };
        let mut requests = self.requests.lock();
        requests.retain(|_, request| request.send_time.elapsed() < REQUEST_LIFETIME);
        requests.insert(request.nonce, request);
        drop(requests);
        (self.socket).send_packet(
            address,
            PacketKind::IdentifyRequest,
            &[&request.nonce, padding],
        );
    }

    pub fn receive_request(
        &self,
        source: SocketAddr,
        mut body: &[u8],
        is_congested: bool,
        is_full: impl FnOnce() -> bool,
    ) {
        let Some::<Nonce>(nonce) = take_array(&mut body) else {
            return;
        };
        // The content of the padding is ignored, so that a damaged probe is still answered.
        let is_probe = body.len() == PROBE_PADDING.len();
        if !is_probe && body.len() != REQUEST_PADDING.len() {
            return;
        }
        let Some(kind) = self
            .limiter
            .lock()
            .admit_request(source, is_probe, is_congested)
        else {
            return;
        };
        let (trailer, copy_count): (&[u8], _) = match kind {
            ResponseKind::Single if !is_full() => (&[], 1),
            ResponseKind::Single | ResponseKind::Full => (&[1], 1),
            ResponseKind::Overloaded => (&[0], 1),
            ResponseKind::Copy => (&compute_checksum(&self.local_id), MAX_COPY_COUNT),
        };
        let header = [PacketKind::IdentifyResponse as u8];
        let payload = [&header[..], &nonce, &self.local_id.0, trailer].concat();
        self.socket.send_copies(source, payload, copy_count);
    }

    pub fn receive_response(&self, mut body: &[u8]) -> Option<()> {
        let nonce: Nonce = take_array(&mut body)?;
        let request = *self.requests.lock().get(&nonce)?;
        let id = PublicKey(take_array(&mut body)?);
        let kind = match body {
            [] => ResponseKind::Single,
            [1] => ResponseKind::Full,
            [_] => ResponseKind::Overloaded,
            _ if body == compute_checksum(&id) => ResponseKind::Copy,
            _ => return None,
        };
        self.responses.send(Response { request, id, kind }).ok()?;
        Some(())
    }
}

async fn wait_for_response(
    responses: &mut broadcast::Receiver<Response>,
    is_expected: impl Fn(&Request) -> bool,
) -> Response {
    loop {
        // The `Identifier` keeps the queue open, so an error is an overflow, which equals loss.
        if let Ok(response) = responses.recv().await
            && is_expected(&response.request)
        {
            return response;
        }
    }
}

/// Makes a damaged copy count as lost.
fn compute_checksum(id: &NodeId) -> [u8; 2] {
    let digest = Digest::compute(&id.0);
    [digest.0[0], digest.0[1]]
}

/// Counts the copies that follow `first`.
async fn measure_copy_count(first: Response, mut responses: broadcast::Receiver<Response>) -> u8 {
    let mut arrival_count = 1;
    let count_arrivals = async {
        while arrival_count < MIN_HEALTHY_ARRIVAL_COUNT {
            wait_for_response(&mut responses, |request| {
                request.nonce == first.request.nonce
            })
            .await;
            arrival_count += 1;
        }
    };
    let counting_period = 2 * COPY_INTERVAL * MAX_COPY_COUNT.into();
    if timeout(counting_period, count_arrivals).await.is_ok() {
        return 1;
    }
    let delivery_share = arrival_count as f64 / f64::from(MAX_COPY_COUNT);
    MAX_COPY_COUNT.min((TARGET_ARRIVAL_COUNT / delivery_share).round() as u8)
}
