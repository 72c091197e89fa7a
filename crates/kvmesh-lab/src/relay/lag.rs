//! Decides whether the relay kept up with real time.

use std::fmt;
use std::time::Duration;

/// Small against the 250 ms after which the transport's shortest timers fire.
const LATE_THRESHOLD: Duration = Duration::from_millis(50);
const MAX_LATE_SHARE: f64 = 0.01;
/// One stall of this length can abandon every running fetch.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// Far below the loss of any lossy link.
const MAX_DROPPED_SHARE: f64 = 0.001;

/// Delays that the relay added to the link model's, sampled at each reception and delivery.
#[derive(Clone, Copy, Debug, Default)]
pub struct LagStatistics {
    sample_count: u64,
    late_count: u64,
    total_delay: Duration,
    max_delay: Duration,
    pub dropped_count: u64,
}

impl LagStatistics {
    pub fn record_delay(&mut self, delay: Duration) {
        self.sample_count += 1;
        self.late_count += u64::from(delay > LATE_THRESHOLD);
        self.total_delay += delay;
        self.max_delay = self.max_delay.max(delay);
    }

    pub fn has_fallen_behind(&self) -> bool {
        let exceeds_share =
            |count: u64, share: f64| count as f64 > self.sample_count as f64 * share;
        self.max_delay > MAX_DELAY
            || exceeds_share(self.late_count, MAX_LATE_SHARE)
            || exceeds_share(self.dropped_count, MAX_DROPPED_SHARE)
    }
}

impl fmt::Display for LagStatistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "mean delay {:.3} ms, maximum {:.1} ms, {} of {} samples over {LATE_THRESHOLD:?}, {} packets dropped by the kernel",
            self.total_delay.as_secs_f64() * 1e3 / self.sample_count.max(1) as f64,
            self.max_delay.as_secs_f64() * 1e3,
            self.late_count,
            self.sample_count,
            self.dropped_count,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_statistics(late_count: usize, late_delay_ms: u64) -> LagStatistics {
        let mut statistics = LagStatistics::default();
        for index in 0..10_000 {
            let delay_ms = if index < late_count { late_delay_ms } else { 1 };
            statistics.record_delay(Duration::from_millis(delay_ms));
        }
        statistics
    }

    #[test]
    fn each_limit_invalidates_a_run() {
        assert!(!create_statistics(100, 900).has_fallen_behind());
        assert!(create_statistics(101, 51).has_fallen_behind());
        assert!(create_statistics(1, 1001).has_fallen_behind());
        let overflowed = LagStatistics {
            dropped_count: 11,
            ..create_statistics(0, 0)
        };
        assert!(overflowed.has_fallen_behind());
    }
}
