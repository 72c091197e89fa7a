//! Whether this box may lack a published template, after a start or a pause.
//! See journal/template-freshness.md.

use std::collections::BTreeSet;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::rate_limiter::RateLimiter;
use tokio::time::Instant;

/// This long after its first sync, the links of a box have brought it what the mesh holds.
pub const CONVERGENCE_PERIOD: Duration = Duration::from_secs(60);
pub const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A push takes about as long to reach a running box.
pub const MIN_PAUSE: Duration = Duration::from_millis(750);
/// Per peer, for the checks that it delegates to this box.
const DELEGATION_LIMIT: BudgetLimit = BudgetLimit {
    burst: 3.0,
    refill_per_s: 1.0 / 60.0,
};

#[derive(Clone, Copy)]
pub struct CheckTimes {
    pub start_time: Instant,
    /// The check must find the templates that other boxes held at this time.
    pub required_time: Instant,
}

pub enum CheckResult {
    /// This box holds the templates that the reachable boxes held at this time.
    Verified(Instant),
    Isolated,
    TimedOut,
}

pub struct Freshness {
    /// The start, or the end of a pause or of an isolation, unless a check has covered it.
    pub required_time: Option<Instant>,
    /// Whether the last check heard no member.
    pub is_isolated: bool,
    pub verified_time: Option<Instant>,
    /// Of the first sync since the start, or since the last pause that broke the links.
    pub first_sync_time: Option<Instant>,
    pub heartbeat_time: Option<Instant>,
    pub running_check: Option<CheckTimes>,
    pub delegation_limiter: RateLimiter<NodeId>,
    /// The peers that wait for the running check.
    pub delegating_peers: BTreeSet<NodeId>,
    /// The peers that have reported the end of a check since this box last queried them.
    pub finished_peers: BTreeSet<NodeId>,
}

impl Default for Freshness {
    fn default() -> Self {
        Self {
            required_time: Some(Instant::now()),
            is_isolated: false,
            verified_time: None,
            first_sync_time: None,
            heartbeat_time: None,
            running_check: None,
            delegation_limiter: RateLimiter::new(DELEGATION_LIMIT),
            delegating_peers: BTreeSet::new(),
            finished_peers: BTreeSet::new(),
        }
    }
}

impl Freshness {
    pub fn record_pause(&mut self) {
        (self.required_time, self.is_isolated) = (Some(Instant::now()), false);
    }

    pub fn record_heartbeat(&mut self) {
        let previous_time = self.heartbeat_time.replace(Instant::now());
        if previous_time.is_some_and(|time| time.elapsed() > MIN_PAUSE) {
            self.record_pause();
        }
    }

    pub fn was_paused_since(&self, time: Instant) -> bool {
        self.required_time > Some(time)
    }

    /// Whether pushes keep this box up to date.
    pub fn is_current(&self) -> bool {
        (self.first_sync_time).is_some_and(|time| time.elapsed() >= CONVERGENCE_PERIOD)
    }

    pub fn finish_check(&mut self, check: CheckTimes, result: CheckResult) {
        self.running_check = None;
        if self.was_paused_since(check.start_time) {
            return;
        }
        self.is_isolated = matches!(result, CheckResult::Isolated);
        self.required_time = self.is_isolated.then(Instant::now);
        if let CheckResult::Verified(time) = result {
            self.verified_time = Some(time);
        }
    }
}
