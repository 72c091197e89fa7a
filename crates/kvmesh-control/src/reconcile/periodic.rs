//! Compares digests periodically, which delivers whatever pushes missed, and shows a box that it is
//! cut off. See journal/bugs/W3-missed-records.md.
//!
//! A box that has compared with nobody for a while asks its neighbors, which is cheap. It also asks
//! its successors in ID order until one responds. That ring connects all running boxes, whichever
//! are off, but its paths are long, so a large mesh uses it rarely unless requests fail.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::Instant;

use super::walk::Walk;
use super::{Action, Purpose, ReconcilerInput};
use crate::links::{LARGE_MESH_MEMBER_COUNT, iter_successors};

/// Leaves a reconnected box 10 of its 30 s for retries and the download.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(20);
/// A peer's request with equal digests postpones a comparison by at most this time.
const MAX_COMPARISON_DELAY: Duration = Duration::from_secs(10);
/// Shorter, so that a box that uses the ring need not ask a neighbor too.
pub const RING_INTERVAL: Duration = Duration::from_secs(18);
/// Of a large mesh without failures, which then sends two distant requests a second.
const RING_PERIOD_PER_MEMBER: Duration = Duration::from_millis(500);
/// Of the whole mesh, if each box has as many silent successors as this one.
const MAX_RING_REQUESTS_PER_S: u32 = 60;
/// A box whose silent successors suggest a group of at most this size has no such limit. Few boxes
/// ask for it, and only their requests can find another group.
const MAX_SPARSE_GROUP_SIZE: usize = 32;
/// Between the requests to two peers, while none responds.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const ISOLATED_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// After this many successors, the interval shrinks, so that 180 take 18 s and 600 take 40 s.
const SLOW_SUCCESSOR_COUNT: u32 = 3;
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// A box is isolated if it has asked for this long, and has heard no member.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(6);
/// Since the last response, if it hears members. Then congestion is likelier than a one-way partition.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(48);
/// A box that has reached no member for this long reports itself as cut off.
pub const ISOLATION_TIMEOUT: Duration = Duration::from_secs(60);

/// The comparison with a near peer, and when this box last reached a member.
pub struct NearComparison {
    /// The last response of a member, or else the start or the end of a long pause.
    contact_time: Instant,
    contact_peer: Option<NodeId>,
    /// When a member last sent this box's digests. That does not show that it hears this box.
    equal_request_time: Instant,
    /// Whether a comparison has reached no member since `contact_time`.
    is_isolated: bool,
    isolation_timeout: Duration,
    interval: Duration,
    /// No request is sent earlier.
    request_time: Instant,
    /// With its start time.
    walk: Option<(Walk, Instant)>,
    /// Whether a peer has left a request unanswered since the last pass of the ring.
    has_unanswered_request: bool,
}

impl NearComparison {
    pub(super) fn new(now: Instant, rng: &mut StdRng) -> Self {
        Self {
            contact_time: now,
            contact_peer: None,
            equal_request_time: now,
            is_isolated: false,
            isolation_timeout: ISOLATION_TIMEOUT,
            interval: COMPARISON_INTERVAL.mul_f64(rng.random_range(0.95..1.0)),
            request_time: now,
            walk: None,
            has_unanswered_request: false,
        }
    }

    pub fn contact_time(&self) -> Instant {
        self.contact_time
    }

    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    pub fn has_isolation_timed_out(&self, now: Instant) -> bool {
        self.is_isolated && now - self.contact_time >= self.isolation_timeout
    }

    pub(super) fn set_isolation_timeout(&mut self, timeout: Duration) {
        self.isolation_timeout = timeout;
    }

    pub(super) fn record_equal_request(&mut self, now: Instant) {
        self.equal_request_time = now;
    }

    /// Notes a response of `peer`, or else the end of a pause. Returns whether this box was isolated.
    pub(super) fn record_contact(&mut self, peer: Option<NodeId>, now: Instant) -> bool {
        self.contact_time = now;
        self.contact_peer = peer.or(self.contact_peer);
        self.walk = None;
        std::mem::take(&mut self.is_isolated)
    }

    pub(super) fn poll_timeout(&self) -> Instant {
        if self.walk.is_some() || self.is_isolated {
            return self.request_time;
        }
        let delay = MAX_COMPARISON_DELAY.min(self.equal_request_time - self.contact_time);
        (self.contact_time + delay + self.interval).max(self.request_time)
    }

    pub(super) fn handle_timeout(
        &mut self,
        input: &mut ReconcilerInput,
        actions: &mut VecDeque<Action>,
    ) {
        let (now, local_id) = (input.now, input.local_id);
        if now < self.poll_timeout() {
            return;
        }
        self.request_time = now + SILENCE_TIMEOUT;
        self.has_unanswered_request |= self.walk.is_some();
        let walk = self.walk.take();
        let (mut walk, start_time) = walk.unwrap_or_else(|| (self.create_walk(input), now));
        let members = input.records.get_member_list();
        let is_eligible = |id: &NodeId| *id != local_id && input.records.members().contains_key(id);
        let peer = walk.take_peer(&members, is_eligible);
        let Some(mut peer) = peer.filter(|_| !input.is_joining) else {
            return;
        };
        let peers = &input.links.peers;
        // After an outage of all radios, distant requests would flood the channel.
        if input.channel.had_recent_outage && !input.links.nearby_peers().contains(&peer) {
            let senders = peers.list_senders_since(now - RING_INTERVAL);
            peer = *senders.choose(input.rng).unwrap_or(&peer);
        }
        // A join can delay the first request.
        let earliest_time =
            start_time + RESPONSE_TIMEOUT - COMPARISON_INTERVAL - MAX_COMPARISON_DELAY;
        let is_overdue = now >= earliest_time.max(self.contact_time + RESPONSE_TIMEOUT);
        let is_silent =
            now >= start_time + SILENCE_TIMEOUT && peers.list_senders_since(start_time).is_empty();
        if (is_overdue || is_silent) && !std::mem::replace(&mut self.is_isolated, true) {
            actions.push_back(Action::ReportIsolation);
        }
        // Until the first sync, the search keeps asking the silent members.
        if input.has_synced || !self.has_isolation_timed_out(now) {
            actions.push_back(Action::Compare(peer, Purpose::Periodic));
        }
        let mut interval = REQUEST_INTERVAL;
        if self.is_isolated {
            interval = ISOLATED_REQUEST_INTERVAL;
            let senders = peers.list_senders_since(now - interval);
            let sender = senders.choose(input.rng).filter(|id| **id != peer);
            actions.extend(sender.map(|id| Action::Compare(*id, Purpose::Periodic)));
        }
        self.request_time = now + interval.max((input.get_loss_timeout)(&peer));
        // The next pass begins with the current neighbors.
        self.walk = (!is_overdue || walk.completed_pass_count == 0).then_some((walk, start_time));
    }

    /// Neighbors, then links, each in random order, and then the members from a random one on.
    fn create_walk(&mut self, input: &mut ReconcilerInput) -> Walk {
        self.interval = COMPARISON_INTERVAL.mul_f64(input.rng.random_range(0.95..1.0));
        let neighbors = input.links.nearby_peers();
        let links = input.links.links.keys();
        let mut peers = neighbors.to_vec();
        peers.extend(links.filter(|id| !neighbors.contains(id)));
        peers[..neighbors.len()].shuffle(input.rng);
        peers[neighbors.len()..].shuffle(input.rng);
        // Third, because all neighbors may be off. An earlier position would exclude the others.
        if let Some(peer) = self.contact_peer
            && !peers.iter().take(2).any(|id| *id == peer)
        {
            peers.retain(|id| *id != peer);
            peers.insert(peers.len().min(2), peer);
        }
        Walk::new(peers, input.select_random_id())
    }
}

/// The comparison with the first successor that responds.
pub(super) struct Ring {
    /// Of the next request, or of the next decision on a pass.
    deadline: Instant,
    pass: Option<RingPass>,
    /// Of the running or the last pass.
    asked_peers: BTreeSet<NodeId>,
    end_time: Instant,
    /// Of the log and the revocations at its start.
    digest: u64,
}

struct RingPass {
    walk: Walk,
    start_time: Instant,
    /// Whether it carries a new revocation.
    is_urgent: bool,
}

impl Ring {
    pub fn new(now: Instant, rng: &mut StdRng) -> Self {
        Self {
            deadline: now + draw_ring_interval(rng),
            pass: None,
            asked_peers: BTreeSet::new(),
            end_time: now,
            digest: 0,
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.deadline
    }

    /// The requests of a running pass that carries a new revocation.
    pub fn count_urgent_requests(&self) -> Option<usize> {
        let is_urgent = self.pass.as_ref()?.is_urgent;
        is_urgent.then_some(self.asked_peers.len())
    }

    pub fn start_pass(&mut self, is_urgent: bool, input: &ReconcilerInput) {
        self.pass = Some(RingPass {
            walk: Walk::new(Vec::new(), input.local_id),
            start_time: input.now,
            is_urgent,
        });
        self.asked_peers.clear();
        self.digest = input.change_digest;
        self.deadline = input.now;
    }

    pub fn record_response(&mut self, peer: &NodeId, input: &mut ReconcilerInput) {
        if self.asked_peers.contains(peer) {
            self.end_pass(input);
        }
    }

    pub fn end_pass(&mut self, input: &mut ReconcilerInput) {
        let Some(pass) = self.pass.take() else {
            return;
        };
        // A long pass counts toward the interval.
        let is_long = self.asked_peers.len() > SLOW_SUCCESSOR_COUNT as usize;
        let start_time = if is_long { pass.start_time } else { input.now };
        self.deadline =
            (start_time + draw_ring_interval(input.rng)).max(input.now + REQUEST_INTERVAL);
        self.end_time = input.now;
    }

    pub fn handle_timeout(
        &mut self,
        near: &mut NearComparison,
        input: &mut ReconcilerInput,
    ) -> Option<Action> {
        if input.now < self.deadline {
            return None;
        }
        if input.channel.had_recent_outage && self.count_urgent_requests().is_none() {
            // That explains the unanswered requests, which all boxes may have had.
            near.has_unanswered_request = false;
            if self.pass.take().is_some() {
                self.asked_peers.clear();
            }
        } else if self.pass.is_none() && self.is_pass_due(near, input) {
            near.has_unanswered_request = false;
            self.start_pass(false, input);
        }
        let Some(pass) = &mut self.pass else {
            self.deadline = input.now + draw_ring_interval(input.rng);
            return None;
        };
        let members = input.records.get_member_list();
        // Congested relays look like dead successors, and more requests would keep them so.
        let is_congested =
            members.len() >= LARGE_MESH_MEMBER_COUNT && input.channel.are_relays_congested;
        let peer = pass.walk.take_peer(&members, |id| *id != input.local_id);
        let is_ended = pass.walk.completed_pass_count > 0 || (is_congested && !pass.is_urgent);
        let Some(peer) = peer.filter(|_| !is_ended) else {
            self.end_pass(input);
            return None;
        };
        self.asked_peers.insert(peer);
        let request_count = if is_congested {
            1
        } else {
            self.asked_peers.len() as u32
        };
        // One request per round trip fills no link.
        let timeout_divisor = 1 + u32::from(request_count > SLOW_SUCCESSOR_COUNT);
        let interval = (REQUEST_INTERVAL * SLOW_SUCCESSOR_COUNT / request_count)
            .clamp(MIN_REQUEST_INTERVAL, REQUEST_INTERVAL)
            .max((input.get_loss_timeout)(&peer) / timeout_divisor);
        self.deadline = input.now + interval;
        Some(Action::Compare(peer, Purpose::Periodic))
    }

    fn is_pass_due(&self, near: &NearComparison, input: &mut ReconcilerInput) -> bool {
        let members = input.records.get_member_list();
        let successor = iter_successors(&members, input.local_id).next();
        let link = successor.and_then(|id| input.links.links.get(&id));
        let request_count = self.asked_peers.len();
        let has_failure = request_count > 1
            || near.has_unanswered_request
            || link.is_some_and(|link| !link.is_up());
        let period = RING_PERIOD_PER_MEMBER * members.len() as u32;
        let is_due = has_failure
            || members.len() < LARGE_MESH_MEMBER_COUNT
            || input
                .rng
                .random_bool(RING_INTERVAL.div_duration_f64(period));
        let min_interval =
            Duration::from_secs((members.len() * request_count) as u64) / MAX_RING_REQUESTS_PER_S;
        let is_affordable = input.now - self.end_time >= min_interval
            || request_count * MAX_SPARSE_GROUP_SIZE >= members.len()
            || self.digest != input.change_digest;
        // Before its first sync and in a long isolation, a box asks all members anyway.
        is_due && is_affordable && input.has_synced && !near.has_isolation_timed_out(input.now)
    }
}

fn draw_ring_interval(rng: &mut StdRng) -> Duration {
    RING_INTERVAL.mul_f64(rng.random_range(0.9..1.0))
}
