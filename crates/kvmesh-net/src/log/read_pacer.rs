//! Limits a box's requests to the quorum while the reads after a power cut congest the relays.
//! See journal/bugs/P115-simultaneous-quorum-reads.md.

use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_platform::rate_limiter::RateLimiter;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::transport::Transport;

/// One attempt for each quorum member, and then as many as a radio discovers paths under 802.11s.
const READ_LIMIT: BudgetLimit = BudgetLimit {
    burst: 15.0,
    refill_per_s: 1.0,
};
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Tokio's mutex serves in order of arrival, so the members take turns.
pub(super) struct ReadPacer(Mutex<RateLimiter>);

impl Default for ReadPacer {
    fn default() -> Self {
        Self(RateLimiter::new(READ_LIMIT).into())
    }
}

impl ReadPacer {
    pub async fn wait_for_permit(&self, transport: &Transport) {
        let mut limiter = self.0.lock().await;
        while !limiter.try_spend((), 1.0) && transport.are_relays_congested() {
            sleep(POLL_INTERVAL).await;
        }
    }
}
