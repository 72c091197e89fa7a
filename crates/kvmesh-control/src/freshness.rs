//! Whether this box may lack a confirmed record, after a start, a pause or an outage.
//! See journal/template-freshness.md.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::rate_limiter::RateLimiter;
use kvmesh_records::RecordId;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::pending_edits::PendingEdits;

/// This long after its first sync, the links of a box have brought it what the mesh holds.
pub const CONVERGENCE_PERIOD: Duration = Duration::from_secs(60);
/// A box that has reached no member for this long inserts the texts that it has.
pub const ISOLATION_TIMEOUT: Duration = Duration::from_secs(60);
pub const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A push takes about as long to reach a running box.
pub const MIN_PAUSE: Duration = Duration::from_millis(750);
/// Downloads progress if they get this many chunks per period, which is 12 kbit/s.
const MIN_PROGRESS_CHUNK_COUNT: usize = 4;
const PROGRESS_PERIOD: Duration = Duration::from_secs(4);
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
    /// Whether a check or a periodic comparison has reached no member since `contact_time`.
    pub is_isolated: bool,
    pub isolation_timeout: Duration,
    /// Wakes the task that asks members until one responds.
    pub isolation_wakeup: Arc<Notify>,
    /// The last response of a member to a comparison, or else the start or the end of a long pause.
    pub contact_time: Instant,
    pub contact_peer: Option<NodeId>,
    /// When this box last began to ping all members, because it was isolated.
    pub member_search_time: Option<Instant>,
    pub is_searching_members: bool,
    /// When this box last got a new published template or an edit.
    pub publication_time: Option<Instant>,
    /// When a member last sent this box's digest. That does not show that it hears this box.
    pub equal_query_time: Instant,
    /// When a member that this box hears last left a periodic comparison unanswered.
    pub unresponsive_sender_time: Option<Instant>,
    /// Whether any peer has done so since this box last asked its successors.
    pub has_unanswered_query: bool,
    /// This box's extended digest after its last periodic comparison.
    pub compared_digest: u64,
    pub periodic_packet_count: u64,
    /// Whether checks start without a request, and never because of one.
    pub is_eager: bool,
    /// The peers that have listed records, since the last successful check, that this box still lacks.
    pub newer_peers: BTreeSet<NodeId>,
    /// The records whose first chunk from a peer had an earlier version than this box holds.
    pub obsolete_records: BTreeSet<(NodeId, RecordId)>,
    pub pending_edits: PendingEdits,
    /// When the last chunks of a check's downloads arrived, oldest first.
    pub chunk_times: [Option<Instant>; MIN_PROGRESS_CHUNK_COUNT],
    /// The start of the last successful check.
    pub checked_time: Option<Instant>,
    pub verified_time: Option<Instant>,
    /// The start of the last check that has asked all members, even if it still waits for silent ones.
    pub provisional_time: Option<Instant>,
    /// The peers that have reported such a check to the running one.
    pub provisional_peers: BTreeSet<NodeId>,
    /// Whether requests needed the running check at its start. They then do until it ends.
    pub is_check_required: bool,
    /// Whether the last such check timed out before all members were asked. The next one asks them
    /// itself, so that no coordinator can stall it again.
    pub has_incomplete_check: bool,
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
            isolation_timeout: ISOLATION_TIMEOUT,
            isolation_wakeup: Arc::default(),
            contact_time: Instant::now(),
            contact_peer: None,
            member_search_time: None,
            is_searching_members: false,
            publication_time: None,
            equal_query_time: Instant::now(),
            unresponsive_sender_time: None,
            has_unanswered_query: false,
            compared_digest: 0,
            periodic_packet_count: 0,
            is_eager: false,
            newer_peers: BTreeSet::new(),
            obsolete_records: BTreeSet::new(),
            pending_edits: PendingEdits::default(),
            chunk_times: Default::default(),
            checked_time: None,
            verified_time: None,
            provisional_time: None,
            provisional_peers: BTreeSet::new(),
            is_check_required: false,
            has_incomplete_check: false,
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
        self.required_time = Some(Instant::now());
    }

    /// Notes the end of a pause that broke the links. The network may have changed meanwhile.
    pub fn record_resumption(&mut self) {
        self.record_pause();
        (self.first_sync_time, self.contact_time, self.is_isolated) = (None, Instant::now(), false);
    }

    /// Notes that the records that `peer` listed in a comparison are late.
    pub fn record_late_download(&mut self, peer: NodeId) {
        if self.get_uncovered_time().is_none() || self.newer_peers.is_empty() {
            self.required_time = Some(Instant::now());
        }
        self.newer_peers.insert(peer);
    }

    pub fn record_isolation(&mut self) {
        (self.first_sync_time, self.is_isolated) = (None, true);
        self.isolation_wakeup.notify_one();
    }

    /// Notes a comparison with `peer`. Returns whether it ends an isolation.
    pub fn record_contact(&mut self, peer: NodeId) -> bool {
        (self.contact_time, self.contact_peer) = (Instant::now(), Some(peer));
        if self.is_isolated {
            self.record_pause();
        }
        std::mem::take(&mut self.is_isolated)
    }

    pub fn record_chunk(&mut self) {
        self.chunk_times[0] = Some(Instant::now());
        self.chunk_times.rotate_left(1);
    }

    /// Whether a check is downloading. A second download would only take its share of a slow link.
    pub fn is_download_progressing(&self) -> bool {
        self.running_check.is_some()
            && self.chunk_times[0].is_some_and(|time| time.elapsed() < PROGRESS_PERIOD)
    }

    pub fn has_isolation_timed_out(&self) -> bool {
        self.is_isolated && self.contact_time.elapsed() >= self.isolation_timeout
    }

    /// The time that a check must cover before this box inserts a text, if one is needed.
    pub fn get_uncovered_time(&self) -> Option<Instant> {
        if self.is_isolated {
            return Some(Instant::now());
        }
        (self.required_time).filter(|time| {
            !self.is_current()
                || time.elapsed() < CONVERGENCE_PERIOD
                || !self.newer_peers.is_empty()
                || (self.is_check_required && !self.has_provisional_result(*time))
        })
    }

    /// Whether all members were asked since `required_time`, by this box or its coordinators.
    pub fn has_provisional_result(&self, required_time: Instant) -> bool {
        self.provisional_time >= Some(required_time)
    }

    pub fn record_heartbeat(&mut self) {
        let previous_time = self.heartbeat_time.replace(Instant::now());
        if previous_time.is_some_and(|time| time.elapsed() > MIN_PAUSE) {
            self.record_pause();
        }
    }

    /// Whether pushes keep this box up to date.
    pub fn is_current(&self) -> bool {
        (self.first_sync_time).is_some_and(|time| time.elapsed() >= CONVERGENCE_PERIOD)
    }

    pub fn finish_check(&mut self, check: CheckTimes, result: CheckResult) {
        self.has_incomplete_check = self.is_check_required
            && matches!(result, CheckResult::TimedOut)
            && !self.has_provisional_result(check.required_time);
        (self.running_check, self.is_check_required) = (None, self.has_incomplete_check);
        self.provisional_peers.clear();
        match result {
            CheckResult::Verified(time) => {
                (self.verified_time, self.checked_time) = (Some(time), Some(check.start_time));
                self.newer_peers.clear();
                (self.required_time).take_if(|time| *time <= check.start_time);
            }
            CheckResult::Isolated if self.contact_time <= check.start_time => {
                self.record_isolation();
            }
            CheckResult::Isolated | CheckResult::TimedOut => {}
        }
    }
}
