//! Limits a box's requests to distant quorum members after a power cut, until a fast response shows
//! that the relays have room. See journal/bugs/P115-simultaneous-quorum-reads.md.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_platform::rate_limiter::RateLimiter;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::transport::Transport;

/// One attempt for each quorum member. The relays of a building carry about 800 such requests a second.
const READ_LIMIT: BudgetLimit = BudgetLimit {
    burst: 15.0,
    refill_per_s: 1.3,
};
/// Requests that waited for the boot make all boxes read at once, and the relays drop most of a
/// larger burst. Later requests are spread out, so the rest of the burst accrues after the start.
const INITIAL_PERMIT_COUNT: f64 = 4.0;
/// A handshake across an idle building takes about half of this.
const MAX_FAST_ROUND_TRIP_TIME: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct ReadPacer {
    /// Tokio's mutex serves in order of arrival, so the members take turns.
    limiter: Mutex<RateLimiter>,
    /// Of the last response of a distant member.
    is_response_fast: AtomicBool,
}

impl Default for ReadPacer {
    fn default() -> Self {
        let mut limiter = RateLimiter::new(READ_LIMIT);
        limiter.spend((), READ_LIMIT.burst - INITIAL_PERMIT_COUNT);
        Self {
            limiter: limiter.into(),
            is_response_fast: AtomicBool::new(false),
        }
    }
}

impl ReadPacer {
    pub async fn wait_for_permit(&self, transport: &Transport) {
        let mut limiter = self.limiter.lock().await;
        while !limiter.try_spend((), 1.0)
            && transport.may_follow_power_cut()
            && (!self.is_response_fast.load(Ordering::Relaxed) || transport.are_relays_congested())
        {
            sleep(POLL_INTERVAL).await;
        }
    }

    pub fn record_response(&self, round_trip_time: Duration) {
        let is_fast = round_trip_time <= MAX_FAST_ROUND_TRIP_TIME;
        self.is_response_fast.store(is_fast, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn full_burst_accrues_after_the_start() {
        let count_permits = async |uptime| {
            let pacer = ReadPacer::default();
            sleep(uptime).await;
            let mut limiter = pacer.limiter.lock().await;
            (0..100).take_while(|_| limiter.try_spend((), 1.0)).count()
        };
        assert!(count_permits(Duration::ZERO).await <= 5);
        assert!(count_permits(Duration::from_secs(10)).await >= 15);
    }
}
