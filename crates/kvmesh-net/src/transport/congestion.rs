//! How far congestion slows a box's datagrams. See journal/congestion-control.md and
//! journal/slow-mesh.md.
//!
//! Radio loss and dead peers also leave requests unanswered, so only delay counts as congestion.
//! Radios take turns, so on a saturated channel a relay sends no more frames than any other box,
//! and its queue grows to a minute. Traffic therefore yields steeply, at the first sign of delay.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::queueing_delay::DelayEstimator;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::MAX_DATAGRAM_BYTES;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A few full-size frames on the slowest links.
pub(super) const TARGET_DELAY: Duration = Duration::from_millis(80);
pub(super) const CONGESTED_DELAY: Duration = Duration::from_millis(300);
/// A wait is computed again after this time, because the delay changes.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Between a box's retransmissions to all peers together.
const RETRY_GAP: Backoff = Backoff::new(6.0, Duration::from_secs(2));
/// Between two attempts of one message, by the present delay.
const LOSS_TIMEOUT: Backoff = Backoff::new(10.0, Duration::from_secs(4));
/// The same by the peak delay, because a relay's queue may be growing unnoticed.
const PEAK_LOSS_TIMEOUT: Backoff = Backoff::new(4.0, Duration::from_millis(1500));
/// After a full-size datagram of [`Priority::Expedited`].
const EXPEDITED_GAP: Backoff = Backoff::new(26.0, Duration::from_secs(15));
/// After a full-size datagram of [`Priority::Background`]. Downloads over one slow hop saturate the
/// channel, and starve the relays, while they measure less than `TARGET_DELAY`.
const BACKGROUND_GAP: Backoff = Backoff {
    target_delay: Duration::from_millis(50),
    ..Backoff::new(100.0, Duration::from_secs(20))
};
/// The least gap after a large datagram while the relay delay exceeds `MIN_RECENT_RELAY_DELAY`.
/// `BACKGROUND_GAP` keeps a slow channel saturated. The target is one full-size frame on such links.
const RELAY_DRAIN_GAP: Backoff = Backoff {
    target_delay: Duration::from_millis(25),
    ..Backoff::new(200.0, Duration::from_secs(4))
};
const MIN_RECENT_RELAY_DELAY: Duration = Duration::from_millis(40);
/// After a full-size datagram of [`Priority::DistantExpedited`].
const DISTANT_EXPEDITED_GAP: Backoff = Backoff::new(86.0, Duration::from_secs(20));
/// After a full-size datagram of [`Priority::DistantBackground`]. A starved relay forwards 10 frames
/// a second for the whole building, and drops the requests whose delay would show it.
const DISTANT_BACKGROUND_GAP: Backoff = Backoff {
    gain: 400.0,
    max_wait: Duration::from_secs(60),
    ..BACKGROUND_GAP
};
/// Lets a box reach 24 neighbors in 12 s, however long the delay is.
const MAX_DEADLINE_GAP: Duration = Duration::from_millis(500);
/// The same in 17 s, of the 60 s that a revocation may take.
const MAX_REVOCATION_GAP: Duration = Duration::from_millis(700);
/// Relative to a first retransmission of another priority.
const BACKGROUND_RETRY_WEIGHT: f64 = 0.05;

/// A wait of `gain` times the delay above `target_delay`.
struct Backoff {
    target_delay: Duration,
    gain: f64,
    max_wait: Duration,
}

impl Backoff {
    const fn new(gain: f64, max_wait: Duration) -> Self {
        Self {
            target_delay: TARGET_DELAY,
            gain,
            max_wait,
        }
    }

    fn compute_wait(&self, delay: Duration, weight: f64) -> Duration {
        (delay
            .saturating_sub(self.target_delay)
            .mul_f64(self.gain * weight))
        .min(self.max_wait)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Rare and small, so a first attempt never waits, and none waits for its admission after a start.
    Immediate,
    /// One request per two delays, which spreads a burst but meets a deadline of seconds.
    Deadline,
    /// Like `Deadline`, in a queue of its own, so that neither waits for the other.
    Revocation,
    /// Background traffic that is rare and awaited: a joining box's hundreds of datagrams over long
    /// paths, or a trending text.
    Expedited,
    /// Has no deadline, and leaves a saturated channel to the others.
    Background,
    /// `Expedited` for a peer that is no neighbor. Such paths share a few relays, which congest first.
    DistantExpedited,
    /// `Background` for such a peer.
    DistantBackground,
}

pub(super) const BACKGROUND_PRIORITIES: [Priority; 4] = [
    Priority::Expedited,
    Priority::Background,
    Priority::DistantExpedited,
    Priority::DistantBackground,
];
const PRIORITY_COUNT: usize = Priority::DistantBackground as usize + 1;

impl Priority {
    pub(super) fn is_background(self) -> bool {
        BACKGROUND_PRIORITIES.contains(&self)
    }

    /// The share of a request in the retransmissions after `attempt_count` attempts. With each
    /// one it is likelier that the peer is down, and then must not use up the attempts of others.
    pub(super) fn compute_retry_weight(self, attempt_count: u32) -> f64 {
        let weight = if self.is_background() {
            BACKGROUND_RETRY_WEIGHT
        } else {
            1.0
        };
        weight / f64::from(attempt_count)
    }

    /// The time between a request that moved `size_bytes` in both directions and the next one.
    fn compute_gap(
        self,
        delays: &DelayEstimator,
        peer: Option<&NodeId>,
        size_bytes: usize,
    ) -> Duration {
        // Relative to a full-size datagram. `overhead_bytes` stands for the cost of the frames.
        let compute_weight = |overhead_bytes: usize| {
            (size_bytes + overhead_bytes) as f64 / (MAX_DATAGRAM_BYTES + overhead_bytes) as f64
        };
        let delay = peer.map_or_else(
            || delays.compute_delay(),
            |peer| delays.compute_peer_delay(peer),
        );
        let deadline_gap = delay.mul_f64(4.0 * compute_weight(1000));
        let lasting_delay = delay.max(delays.get_peak_delay() / 2);
        match self {
            Self::Immediate => Duration::ZERO,
            Self::Deadline => MAX_DEADLINE_GAP.min(deadline_gap),
            // A box without samples may be cut off, and must then ask every member within seconds.
            Self::Revocation if delay <= TARGET_DELAY => Duration::ZERO,
            Self::Revocation => MAX_REVOCATION_GAP.min(deadline_gap),
            Self::Expedited => EXPEDITED_GAP.compute_wait(lasting_delay, compute_weight(200)),
            Self::Background => {
                let gap = BACKGROUND_GAP.compute_wait(lasting_delay, compute_weight(200));
                if size_bytes < MAX_DATAGRAM_BYTES / 2
                    || delays.get_relay_delay() <= MIN_RECENT_RELAY_DELAY
                {
                    return gap;
                }
                gap.max(RELAY_DRAIN_GAP.compute_wait(lasting_delay, compute_weight(200)))
            }
            Self::DistantExpedited => {
                DISTANT_EXPEDITED_GAP.compute_wait(delays.get_relay_delay(), compute_weight(1200))
            }
            Self::DistantBackground => DISTANT_BACKGROUND_GAP
                .compute_wait(delay.max(delays.get_relay_delay()), compute_weight(1200)),
        }
    }
}

/// The right to send one request now. Others of its priority wait until it is used or dropped.
pub struct SendPermit {
    pub(super) priority: Priority,
    pub(super) _guard: tokio::sync::OwnedMutexGuard<()>,
}

#[derive(Default)]
pub(super) struct CongestionState {
    pub delays: DelayEstimator,
    /// By [`Priority`]: the time of the last request, and its bytes with those of the responses since.
    pub(super) last_sends: [Option<(Instant, usize)>; PRIORITY_COUNT],
    /// The sum over all [`RetryTimer`]s. An integer, so that it returns to zero exactly.
    retry_weight_ppm: u64,
}

impl CongestionState {
    pub fn record_request(&mut self, permit: SendPermit, size_bytes: usize) {
        self.last_sends[permit.priority as usize] = Some((Instant::now(), size_bytes));
    }

    /// A short request can have a long response, which delays the next request.
    pub fn record_response(&mut self, priority: Priority, size_bytes: usize) {
        if let Some((_, total_bytes)) = &mut self.last_sends[priority as usize] {
            *total_bytes += size_bytes;
        }
    }

    pub(super) fn compute_send_wait(&self, peer: Option<&NodeId>, priority: Priority) -> Duration {
        self.last_sends[priority as usize].map_or(Duration::ZERO, |(time, size_bytes)| {
            (priority.compute_gap(&self.delays, peer, size_bytes)).saturating_sub(time.elapsed())
        })
    }

    pub(super) fn compute_loss_timeout(&self, peer: &NodeId) -> Duration {
        let delays = &self.delays;
        (2 * (delays.get_base_time() + delays.compute_peer_delay(peer)))
            .max(LOSS_TIMEOUT.compute_wait(delays.compute_current_delay(), 1.0))
            .max(PEAK_LOSS_TIMEOUT.compute_wait(delays.get_peak_delay(), 1.0))
    }
}

#[derive(Default)]
pub(super) struct CongestionControl {
    pub state: Arc<Mutex<CongestionState>>,
    /// By [`Priority`]. Tokio's mutex serves in order of arrival.
    pub(super) permit_locks: [Arc<tokio::sync::Mutex<()>>; PRIORITY_COUNT],
}

/// The share of one unanswered message in the box's retransmissions, until it is dropped.
pub struct RetryTimer {
    pub(super) state: Arc<Mutex<CongestionState>>,
    pub(super) peer: NodeId,
    pub(super) weight_ppm: u64,
}

impl RetryTimer {
    /// Returns the time between two attempts, given the `interval` for an idle channel. In
    /// congestion, the timers share the box's retransmissions in proportion to their `weight`.
    pub fn stretch_interval(&mut self, interval: Duration, weight: f64) -> Duration {
        let mut state = self.state.lock();
        state.retry_weight_ppm -= self.weight_ppm;
        self.weight_ppm = ((weight * 1e6) as u64).max(1);
        state.retry_weight_ppm += self.weight_ppm;
        let gap = RETRY_GAP.compute_wait(state.delays.compute_current_delay(), 1.0);
        let shared_interval = gap.mul_f64(state.retry_weight_ppm as f64 / self.weight_ppm as f64);
        (interval.max(shared_interval)).max(state.compute_loss_timeout(&self.peer))
    }
}

impl Drop for RetryTimer {
    fn drop(&mut self) {
        self.state.lock().retry_weight_ppm -= self.weight_ppm;
    }
}
