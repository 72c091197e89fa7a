//! What this box knows about the path to each peer. Every protocol reads and updates this one table,
//! so that a timeout or a datagram of one service informs the others. See journal/control-plane.md.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::Instant;

/// A running peer that timed out this often in a row is behind a one-way partition.
const MAX_TIMEOUT_COUNT: u32 = 2;
/// On a path that completes one round trip in 16, this many requests in a row fail once in 16,000 times.
const MAX_UNANSWERED_COUNT: u32 = 150;
/// A peer that was heard from within this time would respond, unless packets are lost.
const RUNNING_PERIOD: Duration = Duration::from_secs(24);

#[derive(Clone, Copy, Default)]
pub struct PeerStatus {
    /// When the last authenticated datagram arrived, for any service.
    pub receive_time: Option<Instant>,
    /// The first timeout since `receive_time`. The peer counts as unreachable while there is one.
    pub timeout_time: Option<Instant>,
    /// Of requests for records. It follows a rise at once, and a fall slowly.
    pub round_trip_time: Option<Duration>,
    /// The attempts that recent exchanges needed: a maximum that decays with each exchange.
    pub attempt_count: f64,
    /// Since the last successful exchange.
    timeout_count: u32,
}

impl PeerStatus {
    pub fn is_reachable(&self) -> bool {
        self.timeout_time.is_none()
    }

    pub fn was_heard_within(&self, period: Duration) -> bool {
        (self.receive_time).is_some_and(|time| time.elapsed() < period)
    }

    /// Whether the peer was heard from within `period`, and no one-way partition is evident. Its
    /// silence is then loss.
    pub fn is_running(&self, period: Duration) -> bool {
        self.was_heard_within(period) && self.timeout_count < MAX_TIMEOUT_COUNT
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerChange {
    Unreachable(NodeId),
    /// An unreachable peer was heard from.
    Recovered(NodeId),
}

/// Has entries only for members. Its methods take no other lock, so any lock may be held during a call.
#[derive(Clone, Default)]
pub struct PeerTable(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    statuses: FxHashMap<NodeId, PeerStatus>,
    subscribers: Vec<mpsc::UnboundedSender<PeerChange>>,
    /// The requests to running peers since the last response of any peer.
    unanswered_count: u32,
}

impl Table {
    fn send_change(&mut self, change: PeerChange) {
        (self.subscribers).retain(|subscriber| subscriber.send(change).is_ok());
    }
}

impl PeerTable {
    pub fn get_status(&self, peer: &NodeId) -> PeerStatus {
        self.0
            .lock()
            .statuses
            .get(peer)
            .copied()
            .unwrap_or_default()
    }

    /// The peers whose last authenticated datagram arrived at or after `time`, in ID order.
    pub fn list_senders_since(&self, time: Instant) -> Vec<NodeId> {
        let mut peers: Vec<_> = (self.0.lock().statuses.iter())
            .filter_map(|(peer, status)| (status.receive_time? >= time).then_some(*peer))
            .collect();
        peers.sort_unstable();
        peers
    }

    /// The peers that were heard from within `period`, in ID order.
    pub fn list_recent_senders(&self, period: Duration) -> Vec<NodeId> {
        self.list_senders_since(Instant::now() - period)
    }

    /// The peers that have a round-trip time, nearest first.
    pub fn list_measured_peers(&self) -> Vec<NodeId> {
        let mut peers: Vec<_> = (self.0.lock().statuses.iter())
            .filter_map(|(peer, status)| Some((status.round_trip_time?, *peer)))
            .collect();
        peers.sort();
        peers.into_iter().map(|(_, peer)| peer).collect()
    }

    pub fn subscribe(&self) -> mpsc::UnboundedReceiver<PeerChange> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.0.lock().subscribers.push(sender);
        receiver
    }

    pub fn record_datagram(&self, peer: NodeId) {
        let table = &mut *self.0.lock();
        let status = table.statuses.entry(peer).or_default();
        status.receive_time = Some(Instant::now());
        if status.timeout_time.take().is_some() {
            table.send_change(PeerChange::Recovered(peer));
        }
    }

    pub fn record_request(&self, peer: &NodeId) {
        let table = &mut *self.0.lock();
        let is_running = (table.statuses.get(peer))
            .is_some_and(|status| status.was_heard_within(RUNNING_PERIOD));
        table.unanswered_count = table.unanswered_count.saturating_add(is_running.into());
    }

    pub fn record_response(&self) {
        self.0.lock().unanswered_count = 0;
    }

    /// Whether this box hears its peers, but evidently none of them hears it. Faster retries are
    /// then useless.
    pub fn has_outbound_failure(&self) -> bool {
        self.0.lock().unanswered_count >= MAX_UNANSWERED_COUNT
    }

    pub fn record_timeout(&self, peer: NodeId) {
        let table = &mut *self.0.lock();
        let status = table.statuses.entry(peer).or_default();
        if status.is_reachable() {
            status.timeout_time = Some(Instant::now());
            status.timeout_count = status.timeout_count.saturating_add(1);
            table.send_change(PeerChange::Unreachable(peer));
        }
    }

    /// Notes that `peer` answered attempt number `attempt_count` of a request.
    pub fn record_success(&self, peer: &NodeId, attempt_count: u32) {
        if let Some(status) = self.0.lock().statuses.get_mut(peer) {
            status.attempt_count = f64::from(attempt_count).max(status.attempt_count * 0.75);
            status.timeout_count = 0;
        }
    }

    pub fn record_round_trip(&self, peer: &NodeId, sample: Duration) {
        if let Some(status) = self.0.lock().statuses.get_mut(peer) {
            let smoothed = (status.round_trip_time).map_or(sample, |time| (3 * time + sample) / 4);
            status.round_trip_time = Some(sample.max(smoothed));
        }
    }

    pub fn remove_peer(&self, peer: &NodeId) {
        self.0.lock().statuses.remove(peer);
    }
}
