//! How far congestion slows a box's datagrams. See journal/congestion-control.md.
//!
//! Radio loss and dead peers also leave requests unanswered, so only delay counts as congestion.
//! Radios take turns, so on a saturated channel a relay sends no more frames than any other box,
//! and its queue grows to a minute. Traffic therefore yields steeply, at the first sign of delay.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::queueing_delay::DelayEstimator;
use super::{MAX_DATAGRAM_BYTES, Service, Transport};

/// A few full-size frames on the slowest links. Only the delay above this slows anything down.
const TARGET_DELAY: Duration = Duration::from_millis(80);
const CONGESTED_DELAY: Duration = Duration::from_millis(300);
/// A wait is computed again after this time, because the delay changes.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Between a box's retransmissions to all peers together.
const RETRY_GAP: Backoff = Backoff {
    gain: 6.0,
    max_wait: Duration::from_secs(2),
};
/// Between two attempts of one message, by the present delay.
const LOSS_TIMEOUT: Backoff = Backoff {
    gain: 10.0,
    max_wait: Duration::from_secs(4),
};
/// The same by the peak delay, because a relay's queue may be growing unnoticed.
const PEAK_LOSS_TIMEOUT: Backoff = Backoff {
    gain: 4.0,
    max_wait: Duration::from_millis(1500),
};
/// After a full-size datagram of [`Priority::Background`].
const BACKGROUND_GAP: Backoff = Backoff {
    gain: 26.0,
    max_wait: Duration::from_secs(15),
};
/// After a full-size datagram of [`Priority::DistantBackground`].
const DISTANT_BACKGROUND_GAP: Backoff = Backoff {
    gain: 86.0,
    max_wait: Duration::from_secs(20),
};
/// Lets a box reach 24 neighbors in 10 s, however long the delay is.
const MAX_DEADLINE_GAP: Duration = Duration::from_millis(400);

/// A wait of `gain` times the delay above [`TARGET_DELAY`].
struct Backoff {
    gain: f64,
    max_wait: Duration,
}

impl Backoff {
    fn compute_wait(&self, delay: Duration, weight: f64) -> Duration {
        (delay
            .saturating_sub(TARGET_DELAY)
            .mul_f64(self.gain * weight))
        .min(self.max_wait)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Rare and small, so a first attempt never waits.
    Immediate,
    /// One request per delay, which spreads a burst but meets a deadline of seconds.
    Deadline,
    /// Has no deadline, and leaves a saturated channel to the others.
    Background,
    /// The same for a peer that is no neighbor. Such paths share a few relays, which congest first.
    DistantBackground,
}

const PRIORITY_COUNT: usize = Priority::DistantBackground as usize + 1;

impl Priority {
    pub fn select_background(is_distant: bool) -> Self {
        if is_distant {
            Self::DistantBackground
        } else {
            Self::Background
        }
    }

    pub(super) fn is_background(self) -> bool {
        matches!(self, Self::Background | Self::DistantBackground)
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
        let peak_delay = delays.get_peak_delay();
        match self {
            Self::Immediate => Duration::ZERO,
            Self::Deadline => MAX_DEADLINE_GAP.min(delay.mul_f64(2.0 * compute_weight(1000))),
            Self::Background => {
                BACKGROUND_GAP.compute_wait(delay.max(peak_delay / 2), compute_weight(200))
            }
            Self::DistantBackground => {
                DISTANT_BACKGROUND_GAP.compute_wait(delays.get_relay_delay(), compute_weight(1200))
            }
        }
    }
}

/// The right to send one request now. Others of its priority wait until it is used or dropped.
pub struct SendTurn {
    pub(super) priority: Priority,
    _guard: tokio::sync::OwnedMutexGuard<()>,
}

#[derive(Default)]
pub(super) struct CongestionState {
    pub delays: DelayEstimator,
    /// By [`Priority`]: the time of the last request, and its bytes with those of the responses since.
    last_sends: [Option<(Instant, usize)>; PRIORITY_COUNT],
    /// The sum of the rates that all [`RetryTimer`]s ask for.
    retry_rate_millihertz: u64,
}

impl CongestionState {
    pub fn record_request(&mut self, turn: SendTurn, size_bytes: usize) {
        self.last_sends[turn.priority as usize] = Some((Instant::now(), size_bytes));
    }

    /// A short request can have a long response, which delays the next request.
    pub fn record_response(&mut self, priority: Priority, size_bytes: usize) {
        if let Some((_, total_bytes)) = &mut self.last_sends[priority as usize] {
            *total_bytes += size_bytes;
        }
    }

    fn compute_send_wait(&self, peer: Option<&NodeId>, priority: Priority) -> Duration {
        self.last_sends[priority as usize].map_or(Duration::ZERO, |(time, size_bytes)| {
            (priority.compute_gap(&self.delays, peer, size_bytes)).saturating_sub(time.elapsed())
        })
    }

    fn compute_loss_timeout(&self, peer: &NodeId) -> Duration {
        let delays = &self.delays;
        (2 * (delays.get_base_time() + delays.compute_peer_delay(peer)))
            .max(LOSS_TIMEOUT.compute_wait(delays.compute_delay(), 1.0))
            .max(PEAK_LOSS_TIMEOUT.compute_wait(delays.get_peak_delay(), 1.0))
    }
}

#[derive(Default)]
pub(super) struct CongestionControl {
    pub state: Arc<Mutex<CongestionState>>,
    /// By [`Priority`]. Tokio's mutex serves in order of arrival.
    turns: [Arc<tokio::sync::Mutex<()>>; PRIORITY_COUNT],
}

/// The share of one unanswered message in the box's retransmissions, until it is dropped.
pub struct RetryTimer {
    state: Arc<Mutex<CongestionState>>,
    peer: NodeId,
    rate_millihertz: u64,
}

impl RetryTimer {
    /// Returns the time between two attempts, given the `interval` for an idle channel. If all
    /// timers together ask for too many attempts, each is slowed by the same factor.
    pub fn stretch_interval(&mut self, interval: Duration) -> Duration {
        let mut state = self.state.lock();
        state.retry_rate_millihertz -= self.rate_millihertz;
        self.rate_millihertz = 1_000_000 / (interval.as_millis() as u64).max(1);
        state.retry_rate_millihertz += self.rate_millihertz;
        let gap = RETRY_GAP.compute_wait(state.delays.compute_delay(), 1.0);
        let factor = state.retry_rate_millihertz as f64 / 1e3 * gap.as_secs_f64();
        (interval.mul_f64(factor.max(1.0))).max(state.compute_loss_timeout(&self.peer))
    }
}

impl Drop for RetryTimer {
    fn drop(&mut self) {
        self.state.lock().retry_rate_millihertz -= self.rate_millihertz;
    }
}

impl Transport {
    pub(super) fn lock_congestion_state(&self) -> parking_lot::MutexGuard<'_, CongestionState> {
        self.datagrams.congestion_control.state.lock()
    }

    /// Resolves when congestion allows the next request of `priority`, at once on an idle channel.
    /// With `peer`, congestion on the path to it counts too.
    pub async fn wait_for_turn(&self, peer: Option<&NodeId>, priority: Priority) -> SendTurn {
        let turn = self.datagrams.congestion_control.turns[priority as usize].clone();
        let _guard = turn.lock_owned().await;
        loop {
            let wait = self
                .lock_congestion_state()
                .compute_send_wait(peer, priority);
            if wait.is_zero() {
                return SendTurn { priority, _guard };
            }
            sleep(wait.min(POLL_INTERVAL)).await;
        }
    }

    /// Like [`Transport::send`], for a message that has waited for its `turn`.
    pub fn send_in_turn(&self, peer: NodeId, service: Service, payload: &[u8], turn: SendTurn) {
        self.lock_congestion_state()
            .record_request(turn, payload.len());
        self.send(peer, service, payload);
    }

    /// Uses up the turn of a full-size datagram of [`Priority::Background`], for a caller that sends
    /// it itself.
    pub async fn yield_to_congestion(&self) {
        let turn = self.wait_for_turn(None, Priority::Background).await;
        self.lock_congestion_state()
            .record_request(turn, MAX_DATAGRAM_BYTES);
    }

    /// For a message to `peer` that its sender repeats.
    pub fn create_retry_timer(&self, peer: NodeId) -> RetryTimer {
        RetryTimer {
            state: self.datagrams.congestion_control.state.clone(),
            peer,
            rate_millihertz: 0,
        }
    }

    /// Until this long after an attempt, the response of `peer` may still be in a queue.
    pub fn get_loss_timeout(&self, peer: &NodeId) -> Duration {
        self.lock_congestion_state().compute_loss_timeout(peer)
    }

    /// Whether the channel is saturated, or was a few seconds ago.
    pub fn is_congested(&self) -> bool {
        let delays = &self.lock_congestion_state().delays;
        delays.compute_delay().max(delays.get_peak_delay()) > CONGESTED_DELAY
    }

    /// Stays true for up to half a minute longer, while relays may still be draining their queues.
    pub fn was_recently_congested(&self) -> bool {
        self.is_congested() || self.lock_congestion_state().delays.get_peak_delay() > TARGET_DELAY
    }

    /// Whether a transfer from a distant box would probably add to a relay's long queue.
    pub fn are_relays_congested(&self) -> bool {
        self.lock_congestion_state().delays.get_relay_delay() > CONGESTED_DELAY
    }

    /// Slows background traffic and retransmissions for some seconds, when many boxes may begin to
    /// send at once and the first delays would be measured too late.
    pub fn expect_congestion(&self) {
        let mut state = self.lock_congestion_state();
        state.delays.raise_peak(CONGESTED_DELAY);
        for priority in [Priority::Background, Priority::DistantBackground] {
            state.last_sends[priority as usize] = Some((Instant::now(), MAX_DATAGRAM_BYTES));
        }
    }
}
