//! Stops the messages of a box that receives nothing, except those to peers within radio range.
//!
//! Under 802.11s, each other destination can flood the mesh, and a flooded channel is as silent as
//! a partition. Every protocol reacts to silence with retries or further destinations, which would
//! keep the channel flooded. So after an unanswered request, such messages wait for the response to
//! a [ping](super::silence_probes). Without one the breaker trips, and drops them until any packet
//! arrives. See journal/bugs/P58-outage-of-all-radios.md.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::reconcile::select_direct_peers;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::lookup_scope::get_current_lookup;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::known_neighbors::merge_neighbors;
use super::message::is_request;
use super::service::{PeerDirectory, Service};

/// From the first request after the last received packet, until messages wait.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1500);
/// From then until the breaker trips.
pub(super) const PING_TIMEOUT: Duration = Duration::from_millis(1500);
/// Messages between neighbors wait only after this many requests. Few of them flood, and dead
/// neighbors would otherwise cause many pings.
const MAX_NEIGHBOR_REQUEST_COUNT: u32 = 24;
/// After a start or a pause, a box must ask all members soon. `first_contact` paces that.
const MIN_RUNNING_TIME: Duration = Duration::from_secs(60);
/// A box with a response of a distant member, but with this many unanswered requests to direct peers, is in a
/// partition and not on a flooded channel. Its breaker then passes all messages for the period.
const MIN_PARTITION_REQUEST_COUNT: usize = 8;
const PARTITION_PERIOD: Duration = Duration::from_secs(60);
/// After a revocation, all boxes may be about to ping all members. So messages are dropped for this
/// long after a reset too, in which the others receive a packet.
const QUIET_PERIOD: Duration = Duration::from_millis(1500);
const DISSEMINATION_PERIOD: Duration = Duration::from_secs(120);
/// After a trip of this length, the others may be about to do so for a request.
const LONG_TRIP_DURATION: Duration = Duration::from_secs(20);
/// Further messages count as lost.
const MAX_WAITING_MESSAGE_COUNT: usize = 128;

pub(super) struct OutgoingMessage {
    pub peer: NodeId,
    pub service: Option<Service>,
    pub plaintext: Bytes,
}

pub(super) struct CircuitBreaker {
    directory: Arc<dyn PeerDirectory>,
    pub state: Mutex<BreakerState>,
    /// Each further reference is a [`BreakerExemption`].
    exemptions: Arc<()>,
    pub silence_wakeup: Notify,
    pub reset_wakeup: Notify,
}

pub(super) struct BreakerState {
    /// The start, or the end of the last pause.
    start_time: Instant,
    pub last_sender: Option<NodeId>,
    /// The requests since the last received packet, and the time of the first.
    request_count: u32,
    request_time: Option<Instant>,
    /// The requests to direct peers since the last datagram of one.
    direct_request_count: usize,
    /// When a distant member last responded although those were unanswered.
    partition_time: Option<Instant>,
    /// Messages wait until then, and are dropped afterwards. `None` while all are sent.
    pub trip_time: Option<Instant>,
    /// When a packet last reset the tripped breaker.
    pub reset_time: Option<Instant>,
    /// How long it had been tripped then.
    trip_duration: Duration,
    waiting_messages: Vec<OutgoingMessage>,
    /// Nearest first, followed by those that the directory omits since their timeout.
    pub neighbors: Vec<NodeId>,
}

/// The breaker passes all messages while one exists.
pub struct BreakerExemption {
    _reference: Arc<()>,
}

impl CircuitBreaker {
    pub fn new(directory: Arc<dyn PeerDirectory>) -> Self {
        Self {
            directory,
            state: Mutex::new(BreakerState {
                start_time: Instant::now(),
                last_sender: None,
                request_count: 0,
                request_time: None,
                direct_request_count: 0,
                partition_time: None,
                trip_time: None,
                reset_time: None,
                trip_duration: Duration::ZERO,
                waiting_messages: Vec::new(),
                neighbors: Vec::new(),
            }),
            exemptions: Arc::default(),
            silence_wakeup: Notify::new(),
            reset_wakeup: Notify::new(),
        }
    }

    /// Returns the waiting messages, which are due now.
    pub fn record_packet(&self) -> Vec<OutgoingMessage> {
        let mut state = self.state.lock();
        (state.request_count, state.request_time) = (0, None);
        let mut messages = std::mem::take(&mut state.waiting_messages);
        if let Some(trip_time) = state.trip_time.take() {
            self.reset_wakeup.notify_waiters();
            if trip_time <= Instant::now() {
                state.reset_time = Some(Instant::now());
                state.trip_duration = trip_time.elapsed();
                messages.clear();
            }
        }
        messages
    }

    pub fn record_sender(&self, peer: NodeId) {
        let mut state = self.state.lock();
        state.last_sender = Some(peer);
        if select_direct_peers(&state.neighbors).contains(&peer) {
            (state.direct_request_count, state.partition_time) = (0, None);
        }
    }

    pub fn record_response(&self, peer: &NodeId) {
        let mut state = self.state.lock();
        if state.direct_request_count >= MIN_PARTITION_REQUEST_COUNT
            && !state.neighbors.contains(peer)
        {
            state.partition_time = Some(Instant::now());
        }
    }

    pub fn record_request(&self, peer: &NodeId) {
        let mut state = self.state.lock();
        state.request_count = state.request_count.saturating_add(1);
        state.request_time.get_or_insert_with(Instant::now);
        if select_direct_peers(&state.neighbors).contains(peer) {
            state.direct_request_count = state.direct_request_count.saturating_add(1);
        }
    }

    pub fn record_resumption(&self) {
        self.state.lock().start_time = Instant::now();
        self.record_packet();
    }

    /// Returns `message` unless it must wait, or count as lost.
    pub fn filter_message(&self, message: OutgoingMessage) -> Option<OutgoingMessage> {
        // Lookups are few, and a prompt waits for them.
        if get_current_lookup().is_some() {
            return Some(message);
        }
        if is_request(&message.plaintext) {
            self.record_request(&message.peer);
        }
        if self.is_silence_beginning(message.service) {
            self.begin_silence(self.directory.list_breaker_neighbors());
        }
        let (reset_time, follows_long_trip) = {
            let state = self.state.lock();
            let is_reply = state.last_sender == Some(message.peer);
            (
                state.reset_time,
                state.trip_duration >= LONG_TRIP_DURATION && !is_reply,
            )
        };
        let is_quiet = reset_time.is_some_and(|time| time.elapsed() < QUIET_PERIOD)
            && (follows_long_trip
                || (self.directory.get_dissemination_time())
                    .is_some_and(|time| time.elapsed() < DISSEMINATION_PERIOD));
        let mut state = self.state.lock();
        if (state.trip_time.is_none() && !is_quiet)
            || self.has_exemption()
            || select_direct_peers(&state.neighbors).contains(&message.peer)
            // A partition may have left this box only a distant neighbor.
            || (message.service == Some(Service::Summaries) && !is_quiet)
        {
            return Some(message);
        }
        if !is_quiet && state.waiting_messages.len() < MAX_WAITING_MESSAGE_COUNT {
            state.waiting_messages.push(message);
        }
        None
    }

    fn is_silence_beginning(&self, service: Option<Service>) -> bool {
        let state = self.state.lock();
        let is_for_neighbor = matches!(service, Some(Service::Summaries | Service::Neighbors));
        state.trip_time.is_none()
            && (state.partition_time).is_none_or(|time| time.elapsed() >= PARTITION_PERIOD)
            && (state.request_time).is_some_and(|time| time.elapsed() >= RESPONSE_TIMEOUT)
            && (!is_for_neighbor || state.request_count > MAX_NEIGHBOR_REQUEST_COUNT)
    }

    fn begin_silence(&self, neighbors: Option<Vec<NodeId>>) {
        let Some(neighbors) = neighbors else {
            return;
        };
        let mut state = self.state.lock();
        merge_neighbors(&mut state.neighbors, neighbors);
        if !state.neighbors.is_empty() && state.start_time.elapsed() >= MIN_RUNNING_TIME {
            state.trip_time = Some(Instant::now() + PING_TIMEOUT);
            self.silence_wakeup.notify_one();
        }
    }

    pub fn is_tripped(&self) -> bool {
        (self.state.lock().trip_time).is_some_and(|time| time <= Instant::now())
            && !self.has_exemption()
    }

    pub fn is_neighbor(&self, peer: &NodeId) -> bool {
        self.state.lock().neighbors.contains(peer)
    }

    pub fn create_exemption(&self) -> BreakerExemption {
        BreakerExemption {
            _reference: self.exemptions.clone(),
        }
    }

    pub fn has_exemption(&self) -> bool {
        Arc::strong_count(&self.exemptions) > 1
    }
}
