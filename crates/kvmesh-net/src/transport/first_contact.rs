//! Paces the first requests of a starting box to peers that may be out of radio range.
//!
//! Under 802.11s, such a request can flood the mesh, and the floods of a power cut would block the
//! channel. So each one needs a fast response just before it, which shows that the channel is free.
//! See journal/bugs/H20-power-cut-under-hwmp.md and journal/bugs/H33-late-radios-under-hwmp.md.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::lookup_scope::get_current_lookup;
use kvmesh_platform::timing::add_jitter;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::handle::Transport;
use super::silence_probes::CHANNEL_CHECK_DURATION;

/// From the first datagram that this process receives.
const PACING_PERIOD: Duration = Duration::from_secs(80);
/// Covers the neighbors and the links. A box with more destinations is asking all members.
const MAX_PACED_PEER_COUNT: usize = 48;
/// A few floods. The limit grows with the running time, so that a box on slow links proceeds too.
const MAX_FAST_ROUND_TRIP: Duration = Duration::from_millis(40);
const ROUND_TRIP_GROWTH_DIVISOR: u32 = 100;
/// A flood takes about as long to cross the mesh.
const RESPONSE_LIFETIME: Duration = Duration::from_millis(50);
const PING_INTERVAL: Duration = Duration::from_millis(750);
/// A fast response admits one more peer for each such period without a slow one. Dead peers would
/// otherwise cost a ping interval each.
const CREDIT_GROWTH_PERIOD: Duration = Duration::from_secs(3);
/// The wait for a fast response, per peer. Peers that timed out together would block a full channel.
const TIMEOUT_RANGE: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(18);
/// A box that has heard nobody for this long after its start may have no working radio yet.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// It then sends to other than direct peers in bursts, this far apart. When the radios come up, the
/// boxes hear each other before more than a few have sent a burst.
const BURST_INTERVAL: Duration = Duration::from_secs(12);
/// Within a burst. A radio discovers one path a second, so those to the neighbors must come first.
const NEIGHBOR_LEAD_TIME: Duration = Duration::from_millis(2);

pub(super) struct ContactPacer {
    start_time: Instant,
    /// Of the bursts, from `start_time`.
    burst_offset: Duration,
    state: Mutex<PacerState>,
    /// Held by the request that is next. Tokio's mutex serves in order of arrival.
    queue_lock: tokio::sync::Mutex<()>,
    wakeup: Notify,
}

struct PacerState {
    requested_peers: BTreeSet<NodeId>,
    admitted_peers: BTreeSet<NodeId>,
    /// Of the last fast response.
    response_time: Option<Instant>,
    /// The peers that this response still admits.
    credit_count: u32,
    slow_response_time: Option<Instant>,
    /// Of the first datagram.
    reception_time: Option<Instant>,
    /// As at the start, because the directory omits those that have timed out.
    direct_peers: Vec<NodeId>,
    rng: StdRng,
}

impl ContactPacer {
    pub fn new(mut rng: StdRng) -> Self {
        Self {
            start_time: Instant::now(),
            burst_offset: BURST_INTERVAL.mul_f64(rng.random()),
            state: Mutex::new(PacerState {
                requested_peers: BTreeSet::new(),
                admitted_peers: BTreeSet::new(),
                response_time: None,
                credit_count: 0,
                slow_response_time: None,
                reception_time: None,
                direct_peers: Vec::new(),
                rng,
            }),
            queue_lock: tokio::sync::Mutex::default(),
            wakeup: Notify::new(),
        }
    }

    pub fn fork_rng(&self) -> StdRng {
        StdRng::from_rng(&mut self.state.lock().rng)
    }

    pub fn record_response(&self, round_trip_time: Duration) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let reception_time = state.reception_time.unwrap_or(now);
        if round_trip_time
            > MAX_FAST_ROUND_TRIP + (now - reception_time) / ROUND_TRIP_GROWTH_DIVISOR
        {
            state.slow_response_time = Some(now);
            return;
        }
        let free_period = now - state.slow_response_time.unwrap_or(reception_time);
        state.credit_count = 1 + free_period.div_duration_f64(CREDIT_GROWTH_PERIOD) as u32;
        state.response_time = Some(now);
        self.wakeup.notify_one();
    }

    pub fn record_datagram(&self) {
        self.state
            .lock()
            .reception_time
            .get_or_insert_with(Instant::now);
    }

    pub fn is_silent(&self) -> bool {
        let state = self.state.lock();
        state.reception_time.is_none()
            && !state.direct_peers.is_empty()
            && self.start_time.elapsed() >= SILENCE_TIMEOUT
    }

    fn compute_next_burst_time(&self) -> Instant {
        let first_time = self.start_time + self.burst_offset;
        let burst_count = first_time.elapsed().div_duration_f64(BURST_INTERVAL).ceil();
        first_time + BURST_INTERVAL.mul_f64(burst_count)
    }

    /// Resolves at the next burst, or soon after the silence ends.
    pub async fn wait_for_burst(&self) {
        let deadline = self.compute_next_burst_time();
        while self.is_silent() && Instant::now() < deadline {
            sleep(PING_INTERVAL.min(deadline - Instant::now())).await;
        }
    }

    fn take_credit(&self) -> bool {
        let mut state = self.state.lock();
        let has_credit = state.credit_count > 0
            && (state.response_time).is_some_and(|time| time.elapsed() <= RESPONSE_LIFETIME);
        state.credit_count -= u32::from(has_credit);
        has_credit
    }
}

impl Transport {
    /// If the radios have just come up, a response prevents the burst.
    pub(super) async fn ping_before_bursts(self) {
        let pacer = &self.datagrams.contact_pacer;
        while pacer.state.lock().reception_time.is_none() {
            sleep_until(pacer.compute_next_burst_time() - CHANNEL_CHECK_DURATION).await;
            if pacer.is_silent() {
                let peers = pacer.state.lock().direct_peers.clone();
                self.check_channel(&peers).await;
            }
            sleep(BURST_INTERVAL / 2).await;
        }
    }

    /// Resolves when a message to `peer` is due. Returns false if it must count as lost instead.
    pub async fn pace_first_contact(&self, peer: NodeId) -> bool {
        let pacer = &self.datagrams.contact_pacer;
        if self.needs_pacing(&peer) && !pacer.is_silent() {
            Box::pin(self.wait_for_admission(peer)).await;
        }
        if !(self.needs_pacing(&peer) && pacer.is_silent()) {
            return true;
        }
        pacer.wait_for_burst().await;
        if !(self.datagrams.circuit_breaker.state.lock().neighbors).contains(&peer) {
            sleep(NEIGHBOR_LEAD_TIME).await;
        }
        // The messages that all boxes have accumulated would block the channel that has just come up.
        pacer.is_silent() || !self.needs_pacing(&peer)
    }

    async fn wait_for_admission(&self, peer: NodeId) {
        let pacer = &self.datagrams.contact_pacer;
        pacer.state.lock().requested_peers.insert(peer);
        pacer.wakeup.notify_one();
        let wait_for_turn = async {
            let _guard = pacer.queue_lock.lock().await;
            let max_wait = pacer.state.lock().rng.random_range(TIMEOUT_RANGE);
            let _ = timeout(max_wait, self.wait_for_fast_response(&peer)).await;
            pacer.state.lock().admitted_peers.insert(peer);
        };
        let wait_for_exemption = async {
            while self.needs_pacing(&peer) && !pacer.is_silent() {
                sleep(PING_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_exemption => {}
            () = wait_for_turn => {}
        }
    }

    pub fn needs_pacing(&self, peer: &NodeId) -> bool {
        let pacer = &self.datagrams.contact_pacer;
        let reception_time = pacer.state.lock().reception_time;
        // A lookup must neither wait, nor contact a further peer with a ping.
        if reception_time.is_some_and(|time| time.elapsed() >= PACING_PERIOD)
            || get_current_lookup().is_some()
            || *peer == self.datagrams.local_id
            || self.peers().get_status(peer).receive_time.is_some()
        {
            return false;
        }
        if pacer.state.lock().direct_peers.is_empty() {
            let peers = self.directory.list_direct_peers();
            pacer.state.lock().direct_peers = peers;
        }
        let (is_silent, state) = (pacer.is_silent(), pacer.state.lock());
        let is_admitted = state.requested_peers.len() > MAX_PACED_PEER_COUNT
            || state.admitted_peers.contains(peer);
        !state.direct_peers.is_empty()
            && !state.direct_peers.contains(peer)
            && (is_silent || !is_admitted)
    }

    async fn wait_for_fast_response(&self, peer: &NodeId) {
        let pacer = &self.datagrams.contact_pacer;
        while self.needs_pacing(peer) && !pacer.take_credit() {
            let interval = add_jitter(PING_INTERVAL, &mut pacer.state.lock().rng);
            if timeout(interval, pacer.wakeup.notified()).await.is_err() {
                self.ping_running_peer().await;
            }
        }
    }

    async fn ping_running_peer(&self) {
        let pacer = &self.datagrams.contact_pacer;
        let senders = self.peers().list_senders_since(pacer.start_time);
        let peer = senders.choose(&mut pacer.state.lock().rng);
        if let Some(peer) = peer {
            let _ = self
                .datagrams
                .call(*peer, None, &[], 1, PING_INTERVAL)
                .await;
        }
    }
}
