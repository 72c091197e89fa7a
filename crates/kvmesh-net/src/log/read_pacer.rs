//! Limits a box's requests to distant quorum members after a power cut, until a fast response shows
//! that the relays have room. See journal/bugs/P115-simultaneous-quorum-reads.md.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_platform::rate_limiter::RateLimiter;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::transport::Transport;

/// The relays of a building carry about 800 such requests a second, and drop most of a larger burst.
const READ_LIMIT: BudgetLimit = BudgetLimit {
    burst: 4.0,
    refill_per_s: 1.3,
};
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
        Self {
            limiter: RateLimiter::new(READ_LIMIT).into(),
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
