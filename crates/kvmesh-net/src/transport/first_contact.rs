//! Decides when a starting box may send to a peer that it has not heard, and that may be out of radio
//! range. No I/O; [`contact_pacing`](super::contact_pacing) does the waiting.
//!
//! Under 802.11s, such a packet can flood the mesh, and does so again and again while the peer is
//! off. The floods of a power cut would block the channel. So each admission of a peer needs a fast
//! response just before it, and lasts for one path discovery. See journal/boot-path-discovery.md.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::Instant;

/// From the first datagram that this process receives.
const PACING_PERIOD: Duration = Duration::from_secs(80);
/// Covers the neighbors and the links. A box with more destinations is asking all members.
const MAX_PACED_PEER_COUNT: usize = 48;
/// A flood takes about as long to cross the mesh.
const RESPONSE_LIFETIME: Duration = Duration::from_millis(50);
/// A box counts as booting for this long, which covers the boots after one power cut.
pub(super) const BOOT_PERIOD: Duration = Duration::from_secs(60);
/// Afterwards no [`AdmissionRule::hold_time`] applies. A box in a corner has a dozen neighbors out of
/// range, and needs the rest of the catalogs' 30 s for them.
const HOLD_PERIOD: Duration = Duration::from_secs(18);
/// A discovery takes 3 s to fail, and the packets of that time share its floods.
pub(super) const ADMISSION_LIFETIME: Duration = Duration::from_millis(2500);
/// Between two admissions of one peer, once a response has been slow. A peer that boots later
/// contacts this box itself, so these only make up for loss, twice within the catalogs' deadline.
const READMISSION_INTERVAL: Duration = Duration::from_secs(12);
/// A box that has heard nobody for this long after its start may have no working radio yet.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// It then sends to other than direct peers in bursts, this far apart. When the radios come up, the
/// boxes hear each other before more than a few have sent a burst.
pub(super) const BURST_INTERVAL: Duration = Duration::from_secs(12);

/// Which responses admit a peer.
struct AdmissionRule {
    /// The longest fast round trip. It grows with the running time, so that a box on slow links
    /// proceeds too.
    max_round_trip_time: Duration,
    growth_divisor: u32,
    /// A fast response counts only this long after a slow one, such as that of a discovery.
    hold_time: Duration,
    /// It admits one more peer for each such period without a slow one. Dead peers would otherwise
    /// cost a ping interval each.
    credit_growth_period: Duration,
}

impl AdmissionRule {
    /// Allows a few floods per round trip.
    const DEFAULT: Self = Self {
        max_round_trip_time: Duration::from_millis(40),
        growth_divisor: 100,
        hold_time: Duration::ZERO,
        credit_growth_period: Duration::from_secs(3),
    };
    /// While the direct peers are booting too. Boxes at a building's edge have the most neighbors out
    /// of range, and see only part of the load that their floods cause inside.
    const POWER_CUT: Self = Self {
        max_round_trip_time: Duration::from_millis(25),
        growth_divisor: 1000,
        hold_time: Duration::from_millis(1500),
        credit_growth_period: PACING_PERIOD,
    };
}

pub(super) struct ContactPacer {
    pub start_time: Instant,
    /// Of the bursts, from `start_time`.
    burst_offset: Duration,
    /// The peers that have waited for an admission, and the time of their last.
    admission_times: BTreeMap<NodeId, Option<Instant>>,
    /// Of the last fast response.
    response_time: Option<Instant>,
    /// The peers that this response still admits.
    credit_count: u32,
    slow_response_time: Option<Instant>,
    /// Of the first datagram.
    pub reception_time: Option<Instant>,
    /// As at the start, because the directory omits those that have timed out.
    pub direct_peers: Vec<NodeId>,
    /// Whether each peer that this box has heard was booting at its first handshake.
    boot_flags: BTreeMap<NodeId, bool>,
    /// The first sources of packets other than neighbors.
    pub distant_sources: Vec<SocketAddr>,
    has_response: bool,
    pub rng: StdRng,
}

impl ContactPacer {
    pub fn new(mut rng: StdRng) -> Self {
        Self {
            start_time: Instant::now(),
            burst_offset: BURST_INTERVAL.mul_f64(rng.random()),
            admission_times: BTreeMap::new(),
            response_time: None,
            credit_count: 0,
            slow_response_time: None,
            reception_time: None,
            direct_peers: Vec::new(),
            boot_flags: BTreeMap::new(),
            distant_sources: Vec::new(),
            has_response: false,
            rng,
        }
    }

    pub fn record_datagram(&mut self) {
        self.reception_time.get_or_insert_with(Instant::now);
    }

    pub fn record_handshake(&mut self, peer: NodeId, is_booting: bool) {
        if self.is_pacing() {
            self.boot_flags.entry(peer).or_insert(is_booting);
        }
    }

    /// Of those that this box has heard. `None` before the first.
    pub fn are_direct_peers_booting(&self) -> Option<bool> {
        let flags = self
            .direct_peers
            .iter()
            .filter_map(|id| self.boot_flags.get(id));
        flags.copied().reduce(|left, right| left && right)
    }

    /// Whether only other than direct peers respond, which no flooded channel causes.
    fn is_partitioned(&self) -> bool {
        self.has_response
            && self.has_silence_timed_out()
            && self.are_direct_peers_booting().is_none()
    }

    /// Returns whether the response admits a peer.
    pub fn record_response(&mut self, round_trip_time: Duration) -> bool {
        let now = Instant::now();
        self.has_response = true;
        let reception_time = self.reception_time.unwrap_or(now);
        let rule = match self.are_direct_peers_booting() {
            Some(true) => AdmissionRule::POWER_CUT,
            _ => AdmissionRule::DEFAULT,
        };
        if round_trip_time > rule.max_round_trip_time + (now - reception_time) / rule.growth_divisor
        {
            self.slow_response_time = Some(now);
            return false;
        }
        let is_held = (self.slow_response_time).is_some_and(|time| now - time < rule.hold_time);
        if is_held && now - reception_time < HOLD_PERIOD {
            return false;
        }
        let free_period = now - self.slow_response_time.unwrap_or(reception_time);
        self.credit_count = 1 + free_period.div_duration_f64(rule.credit_growth_period) as u32;
        self.response_time = Some(now);
        true
    }

    pub fn is_pacing(&self) -> bool {
        (self.reception_time).is_none_or(|time| time.elapsed() < PACING_PERIOD)
    }

    /// Whether a message to `peer`, which this box has not heard, must wait.
    pub fn needs_admission(&self, peer: &NodeId) -> bool {
        let is_admitted = self.admission_times.len() > MAX_PACED_PEER_COUNT
            || self.is_partitioned()
            || self.was_admitted_within(peer, ADMISSION_LIFETIME);
        !self.direct_peers.is_empty()
            && !self.direct_peers.contains(peer)
            && (self.is_silent() || !is_admitted)
    }

    /// Returns false if `peer` has left its last admission unanswered, and the next is not due.
    pub fn request_admission(&mut self, peer: NodeId) -> bool {
        self.admission_times.entry(peer).or_default();
        self.slow_response_time.is_none() || !self.was_admitted_within(&peer, READMISSION_INTERVAL)
    }

    pub fn admit_peer(&mut self, peer: NodeId) {
        self.admission_times.insert(peer, Some(Instant::now()));
    }

    pub fn take_credit(&mut self) -> bool {
        let has_credit = self.credit_count > 0
            && (self.response_time).is_some_and(|time| time.elapsed() <= RESPONSE_LIFETIME);
        self.credit_count -= u32::from(has_credit);
        has_credit
    }

    pub fn is_silent(&self) -> bool {
        self.reception_time.is_none() && self.has_silence_timed_out()
    }

    pub fn compute_next_burst_time(&self) -> Instant {
        let first_time = self.start_time + self.burst_offset;
        let burst_count = first_time.elapsed().div_duration_f64(BURST_INTERVAL).ceil();
        first_time + BURST_INTERVAL.mul_f64(burst_count)
    }

    fn has_silence_timed_out(&self) -> bool {
        !self.direct_peers.is_empty() && self.start_time.elapsed() >= SILENCE_TIMEOUT
    }

    fn was_admitted_within(&self, peer: &NodeId, period: Duration) -> bool {
        let admission_time = self.admission_times.get(peer).copied().flatten();
        admission_time.is_some_and(|time| time.elapsed() < period)
    }
}
