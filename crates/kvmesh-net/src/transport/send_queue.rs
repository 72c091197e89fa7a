//! Derives a backoff from the time for which the channel has refused this box's packets. No I/O.
//!
//! Responses measure only a channel that still delivers some. Under 802.11s, path frames go first,
//! so a flooded channel is as silent as a partition. The socket's send queue tells them apart: across
//! a partition packets leave this box, and on a flooded channel they do not.

use std::time::Duration;

use kvmesh_platform::timing::compute_decay_since;
use tokio::time::Instant;

/// The send queue is stalled once it has not shrunk for this long after a message to a direct peer.
/// That is one full-size frame at 0.5 Mbps, or two floods of a building.
const STALL_TIMEOUT: Duration = Duration::from_millis(25);
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The backoff grows by this multiple of the stalled time. With the half-life, it stays at its
/// maximum while the queue is stalled for a third of the time.
const BACKOFF_GAIN: u32 = 3;
const BACKOFF_HALF_LIFE: Duration = Duration::from_secs(15);
/// Leaves a silent neighbor a second admission within the catalogs' 30 s.
const MAX_BACKOFF: Duration = Duration::from_secs(20);
/// More than a box has neighbors. If none of this many messages leaves, their peers are hardly all off.
const MIN_STALLED_MESSAGE_COUNT: u32 = 32;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Backpressure {
    /// Between two admissions of one silent peer.
    pub backoff: Duration,
    pub is_stalled: bool,
}

#[derive(Default)]
pub(super) struct SendQueueMonitor {
    queued_bytes: usize,
    /// Of the first message since the queue last shrank.
    wait_start_time: Option<Instant>,
    /// Since then.
    message_count: u32,
    /// Until the queue shrinks, the time after this one is stalled time that the backoff lacks.
    stall_time: Option<Instant>,
    /// With the time of the last sample that showed a stall.
    last_backoff: Option<(Duration, Instant)>,
}

impl SendQueueMonitor {
    /// Call after a message that is still queued. One to a running direct peer shows a stall at once,
    /// while the others also wait for their path or address, even on an idle channel.
    pub fn record_message(&mut self, queued_bytes: usize, is_direct: bool) {
        self.record_sample(queued_bytes);
        if queued_bytes > 0 {
            let now = Instant::now();
            if self.wait_start_time.is_none() {
                (self.wait_start_time, self.message_count) = (Some(now), 0);
            }
            self.message_count += 1;
            if is_direct || self.message_count >= MIN_STALLED_MESSAGE_COUNT {
                self.stall_time.get_or_insert(now + STALL_TIMEOUT);
            }
        }
    }

    /// While this is true, the monitor needs a sample before and after each packet.
    pub fn is_waiting(&self) -> bool {
        self.wait_start_time.is_some()
    }

    /// Whether packets are waiting, and only a message to a direct peer can tell for what.
    pub fn needs_direct_message(&self) -> bool {
        self.stall_time.is_none()
            && (self.wait_start_time).is_some_and(|time| time.elapsed() >= SAMPLE_INTERVAL)
    }

    /// Call after a packet. One that has left at once shows that the others wait for something else.
    pub fn record_packet(&mut self, queued_bytes: usize) {
        if queued_bytes <= self.queued_bytes {
            (self.wait_start_time, self.stall_time) = (None, None);
        }
        self.record_sample(queued_bytes);
    }

    pub fn record_sample(&mut self, queued_bytes: usize) {
        let now = Instant::now();
        if queued_bytes < std::mem::replace(&mut self.queued_bytes, queued_bytes) {
            (self.wait_start_time, self.stall_time) = (None, None);
        } else if let Some(time) = self.stall_time.filter(|time| *time < now) {
            // A longer time between two samples is a pause of this process.
            let increase = BACKOFF_GAIN * (now - time).min(2 * SAMPLE_INTERVAL);
            let backoff = MAX_BACKOFF.min(self.compute_backpressure().backoff + increase);
            (self.last_backoff, self.stall_time) = (Some((backoff, now)), Some(now));
        }
    }

    pub fn compute_backpressure(&self) -> Backpressure {
        let decay = |(backoff, time): (Duration, Instant)| {
            backoff.mul_f64(compute_decay_since(time, BACKOFF_HALF_LIFE))
        };
        Backpressure {
            backoff: self.last_backoff.map_or(Duration::ZERO, decay),
            is_stalled: self.stall_time.is_some_and(|time| time <= Instant::now()),
        }
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_sim::run_simulation;
    use tokio::time::sleep;

    use super::*;

    /// Returns the backoff after a second, in which each sample differs by `change_bytes`.
    async fn measure_backoff(is_direct: bool, change_bytes: isize) -> Duration {
        let mut monitor = SendQueueMonitor::default();
        monitor.record_message(2000, is_direct);
        for index in 1..=10 {
            sleep(SAMPLE_INTERVAL).await;
            let queued_bytes = (2000 + index * change_bytes) as usize;
            monitor.record_message(queued_bytes, is_direct);
        }
        monitor.compute_backpressure().backoff
    }

    #[test]
    fn backoff_needs_a_direct_message_in_a_queue_that_does_not_shrink() {
        run_simulation(async {
            assert_eq!(measure_backoff(true, 100).await.as_secs(), 2);
            assert_eq!(measure_backoff(true, -100).await, Duration::ZERO);
            assert_eq!(measure_backoff(false, 100).await, Duration::ZERO);
        });
    }

    #[test]
    fn packet_that_leaves_at_once_ends_a_stall() {
        run_simulation(async {
            let mut monitor = SendQueueMonitor::default();
            monitor.record_message(2000, true);
            monitor.record_packet(2000);
            sleep(SAMPLE_INTERVAL).await;
            monitor.record_sample(2000);
            assert_eq!(monitor.compute_backpressure().backoff, Duration::ZERO);
        });
    }

    #[test]
    fn pause_is_no_long_stall_and_backoff_decays() {
        run_simulation(async {
            let mut monitor = SendQueueMonitor::default();
            monitor.record_message(2000, true);
            sleep(Duration::from_secs(60)).await;
            monitor.record_sample(2000);
            monitor.record_sample(0);
            sleep(BACKOFF_HALF_LIFE).await;
            let backpressure = monitor.compute_backpressure();
            assert_eq!(backpressure.backoff, Duration::from_millis(300));
            assert!(!backpressure.is_stalled);
        });
    }
}
