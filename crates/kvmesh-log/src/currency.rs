//! Whether a box is current, when it reads the quorum, and how long a request waits for that.
//!
//! A box is current once it has merged with a read quorum of a named set, in a read that began after
//! its last start, pause or noticed outage. Only such a read proves that a name is absent. Any other
//! result just ends waits. Reads are numbered, so that their order needs no clock.
//! See journal/quorum-reads.md.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use kvmesh_core::identity::NodeId;
use rand::RngExt;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use crate::quorum::{
    ActiveSets, MIN_COPY_COUNT, compute_handover_size, compute_read_size, compute_write_size,
};
use crate::sync::PeerState;
pub use freshness::{Freshness, LogAges, MAX_LOG_AGE, MEMBER_POLL_INTERVAL, WithAges, ZoneRole};

mod freshness;
#[cfg(test)]
mod histories;
#[cfg(test)]
mod tests;

/// Requests wait for at most this long after a start or a pause.
pub const START_TIMEOUT: Duration = Duration::from_secs(60);
/// How long any other request waits for a read. It leaves a tenth of the promised 2 s for the answer.
pub const READ_WAIT_TIMEOUT: Duration = Duration::from_millis(1800);
/// Ends that wait in a lasting outage, unless a packet has arrived. It covers a distant handshake.
pub const OUTAGE_WAIT_TIMEOUT: Duration = Duration::from_millis(500);
/// Under 802.11s, a radio discovers one path a second, and a read needs eight.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Without requests, the whole mesh begins about one read in this time.
const READ_PERIOD_PER_MEMBER: Duration = Duration::from_secs(1);
/// The delay after a failed read doubles up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(320);
/// Between the reads for unknown names, which a client can repeat without end.
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// Of the wait for such a read, during which the change may still be loading the channel.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);
/// Between the periodic reads of a box with sharing off. With its jitter, it leaves a read a third of
/// [`MAX_SPREAD_TIME`].
const MIN_READ_PERIOD: Duration = Duration::from_secs(8);
/// A generous time for a change to reach every box, and its bounds.
const SPREAD_TIME_PER_MEMBER: Duration = Duration::from_millis(75);
const MIN_SPREAD_TIME: Duration = Duration::from_millis(500);
const MAX_SPREAD_TIME: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Currency {
    Current,
    Starting,
    Resumed,
    AfterOutage,
    /// The last read found no set. Blank or old cards look the same as a new building.
    WithoutQuorumSet,
}

/// A quorum read that the caller runs for as long as [`CurrencyTracker::poll_read`] returns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Read {
    number: u64,
    /// Whether requests may be waiting for it.
    pub is_urgent: bool,
}

/// What one request waits for. A later event hides only changes that are concurrent with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    /// `None` if only the deadline ends the wait.
    min_read_number: Option<u64>,
    /// Of a lookup, which another box's read also ends if it began later.
    lookup_time: Option<Instant>,
    pub deadline: Instant,
}

/// The arrival of a request. Only a read that began later has every change confirmed before it.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    min_read_number: u64,
    time: Instant,
}

enum Schedule {
    Idle,
    Due(Instant),
    Running { read: Read, deadline: Instant },
}

pub struct CurrencyTracker {
    currency: Currency,
    /// When `currency` was last set.
    change_time: Instant,
    /// Of the last start, pause, outage or first set.
    event_time: Instant,
    /// Whether each read since then could have missed a handover.
    is_inconclusive: bool,
    /// Of the last start or pause, until a read has covered it.
    start_time: Option<Instant>,
    start_timeout: Duration,
    /// Whether reads begin without a request, and never because of one.
    is_eager: bool,
    member_count: usize,
    /// The count with which the time of the next read was drawn.
    scheduled_member_count: usize,
    /// Whether the box is still looking for its mesh, which a read without a request cannot speed up.
    has_yet_to_join: bool,
    /// Whether no member has responded since the outage. The periodic comparisons look for one.
    is_cut_off: bool,
    schedule: Schedule,
    retry_delay: Duration,
    /// Reads are numbered from 1.
    next_read_number: u64,
    /// Of the first read that began after the last event.
    required_read_number: u64,
    /// Of the last read whose waits have ended, with or without a quorum.
    released_read_number: u64,
    /// Of the last read that has merged with a read quorum of a named set.
    finished_read_number: u64,
    /// When the first urgent read since the last event began.
    urgent_read_time: Option<Instant>,
    /// Whether a status request has waited since the last event.
    has_check: bool,
    /// The earliest time of the next read for an unknown name, and whether a request waits for it.
    lookup_time: Instant,
    has_pending_lookup: bool,
    pub freshness: Freshness,
    rng: StdRng,
}

impl CurrencyTracker {
    pub fn new(now: Instant, member_count: usize, rng: StdRng) -> Self {
        let mut tracker = Self {
            currency: Currency::Starting,
            change_time: now,
            event_time: now,
            is_inconclusive: false,
            start_time: Some(now),
            start_timeout: START_TIMEOUT,
            is_eager: false,
            member_count,
            scheduled_member_count: member_count,
            has_yet_to_join: false,
            is_cut_off: false,
            schedule: Schedule::Idle,
            retry_delay: READ_TIMEOUT,
            next_read_number: 1,
            required_read_number: 1,
            released_read_number: 0,
            finished_read_number: 0,
            urgent_read_time: None,
            has_check: false,
            lookup_time: now,
            has_pending_lookup: false,
            freshness: Freshness::new(now),
            rng,
        };
        tracker.schedule_read(now);
        tracker
    }

    pub fn currency(&self) -> Currency {
        self.currency
    }

    /// Returns the time of the last start, pause, outage or first set.
    pub fn get_event_time(&self) -> Instant {
        self.event_time
    }

    /// Whether responses may call the templates current. Unlike [`Self::currency`], it causes no wait.
    pub fn are_templates_current(&self, now: Instant) -> bool {
        self.currency == Currency::Current
            && !self.may_lack_handover()
            && !self.freshness.has_expired(now)
    }

    /// A peer that has had a conclusive read since the last event ends that state too.
    pub fn may_lack_handover(&self) -> bool {
        self.is_inconclusive && !self.freshness.has_changes_until(self.event_time)
    }

    pub fn get_current_duration(&self, now: Instant) -> Option<Duration> {
        (self.currency == Currency::Current).then(|| now - self.change_time)
    }

    /// Whether a read has ended since the last event, so that this box has no reason for another.
    pub fn has_completed_read(&self) -> bool {
        matches!(
            self.currency,
            Currency::Current | Currency::WithoutQuorumSet
        )
    }

    /// Call after each change of the log. The first set needs a read of its own.
    pub fn update_sets(&mut self, sets: &ActiveSets, now: Instant) {
        if self.currency == Currency::WithoutQuorumSet && sets.is_named() {
            self.record_event(Currency::Starting, now);
        }
    }

    pub fn set_membership(&mut self, member_count: usize, has_yet_to_join: bool) {
        self.has_yet_to_join = has_yet_to_join;
        self.member_count = member_count;
    }

    pub fn set_start_timeout(&mut self, start_timeout: Duration) {
        self.start_timeout = start_timeout;
    }

    /// For a box with sharing off, whose packets must not reveal the time of a request.
    pub fn enable_eager_reads(&mut self, now: Instant) {
        self.is_eager = true;
        match self.has_completed_read() {
            true => self.schedule_periodic_read(now),
            false => self.schedule_read(now),
        }
    }

    pub fn is_eager(&self) -> bool {
        self.is_eager
    }

    pub fn record_pause(&mut self, now: Instant) {
        self.start_time = Some(now);
        self.freshness.record_pause(now);
        self.record_event(Currency::Resumed, now);
    }

    /// Call once per outage, when the box notices it.
    pub fn record_outage(&mut self, now: Instant) {
        self.record_event(Currency::AfterOutage, now);
    }

    /// Call when a member responds after an outage.
    pub fn record_reconnection(&mut self, now: Instant) {
        self.is_cut_off = false;
        self.retry_delay = READ_TIMEOUT;
        if !self.has_completed_read() && !self.is_reading() {
            self.schedule_read(now);
        }
    }

    fn record_event(&mut self, currency: Currency, now: Instant) {
        self.currency = currency;
        self.is_cut_off = currency == Currency::AfterOutage;
        (self.change_time, self.event_time) = (now, now);
        self.is_inconclusive = false;
        self.required_read_number = self.next_read_number;
        self.urgent_read_time = None;
        self.has_check = false;
        self.retry_delay = READ_TIMEOUT;
        match self.schedule {
            // Its requests still wait, and the new read covers them.
            Schedule::Running { read, deadline } if read.is_urgent => {
                self.start_read(true, deadline, now);
            }
            // Frequent pauses must not postpone the read without end.
            Schedule::Due(_) if !self.is_eager => {}
            _ => self.schedule_read(now),
        }
    }

    fn schedule_read(&mut self, now: Instant) {
        let period = READ_PERIOD_PER_MEMBER * self.member_count as u32;
        let delay = match self.is_eager {
            true => Duration::ZERO,
            // The boots after a power cut need the channel first, unless the mesh is small.
            false if period > 3 * START_TIMEOUT => self.rng.random_range(START_TIMEOUT..period),
            false => period.mul_f64(self.rng.random()),
        };
        self.schedule = Schedule::Due(now + delay);
        self.scheduled_member_count = self.member_count;
    }

    /// Whether this box must poll a quorum member every [`MEMBER_POLL_INTERVAL`]. With sharing off no
    /// request may start a read, so only periodic ones prove that a name is absent.
    pub fn needs_polls(&self) -> bool {
        self.is_eager && self.currency == Currency::Current && self.freshness.is_zone_upgraded()
    }

    /// Members of 0.8.0 answer no poll, so a box with sharing off reads for itself in their zone.
    fn schedule_periodic_read(&mut self, now: Instant) {
        self.schedule = Schedule::Idle;
        if self.may_lack_handover() {
            let delay = (now - self.event_time).clamp(MIN_LOOKUP_INTERVAL, MAX_RETRY_DELAY);
            self.schedule = Schedule::Due(now + delay);
        } else if self.is_eager && self.currency == Currency::Current {
            let period = MIN_READ_PERIOD.max(READ_PERIOD_PER_MEMBER * self.member_count as u32);
            self.schedule = Schedule::Due(now + period.mul_f64(self.rng.random_range(1.0..1.25)));
        }
    }

    /// The read lasts until `min_deadline`, or for [`READ_TIMEOUT`] if that is longer.
    fn start_read(&mut self, is_urgent: bool, min_deadline: Instant, now: Instant) {
        if is_urgent {
            self.urgent_read_time.get_or_insert(now);
            // The read begins after every pending lookup.
            self.has_pending_lookup = false;
        }
        let deadline = min_deadline.max(now + READ_TIMEOUT);
        let number = self.next_read_number;
        self.next_read_number += 1;
        self.freshness.record_attempt(now);
        let read = Read { number, is_urgent };
        self.schedule = Schedule::Running { read, deadline };
    }

    /// `None` once requests no longer wait because of the last start or pause.
    fn get_start_deadline(&self, now: Instant) -> Option<Instant> {
        let deadline = self.start_time? + self.start_timeout;
        (now < deadline).then_some(deadline)
    }

    /// Whether an earlier request of this outage has waited in vain. A request then stops waiting
    /// after [`OUTAGE_WAIT_TIMEOUT`] without any packet.
    pub fn is_outage_lasting(&self, now: Instant) -> bool {
        self.is_cut_off
            && self.currency == Currency::AfterOutage
            && self.get_start_deadline(now).is_none()
            && (self.urgent_read_time).is_some_and(|time| now >= time + READ_WAIT_TIMEOUT)
    }

    /// Returns `None` if the request need not wait.
    pub fn begin_request(&mut self, now: Instant) -> Option<Wait> {
        if self.released_read_number >= self.required_read_number {
            return None;
        }
        // Another box has read since this one failed to, so the quorum is back before the backoff ends.
        if !self.is_reading() && self.freshness.has_read_after(self.freshness.attempt_time) {
            self.urgent_read_time = None;
        }
        let deadline = match self.get_start_deadline(now) {
            Some(deadline) => deadline,
            None if self.is_eager && !self.is_reading() => {
                return None;
            }
            // The network may have returned.
            None if self.currency == Currency::AfterOutage => now + READ_WAIT_TIMEOUT,
            // The random time of the first read may have yet to come.
            None => Some(self.urgent_read_time.unwrap_or(now) + READ_WAIT_TIMEOUT)
                .filter(|deadline| now < *deadline)?,
        };
        let read_deadline = deadline.max(now + READ_TIMEOUT);
        // The next attempt of a running read could come after the shorter wait.
        let needs_attempt =
            self.is_outage_lasting(now) && now >= self.freshness.attempt_time + MIN_LOOKUP_INTERVAL;
        match &mut self.schedule {
            _ if self.is_eager => {}
            Schedule::Running { read, deadline } if read.is_urgent && !needs_attempt => {
                *deadline = read_deadline.max(*deadline);
            }
            _ => self.start_read(true, read_deadline, now),
        }
        Some(Wait {
            min_read_number: Some(self.required_read_number),
            lookup_time: None,
            deadline,
        })
    }

    /// Like [`Self::begin_request`], for a name that rarely has a template. The wait ends
    /// [`READ_WAIT_TIMEOUT`] after the first urgent read since the last event began.
    pub fn begin_base_request(&mut self, now: Instant) -> Option<Wait> {
        let deadline = self.urgent_read_time.unwrap_or(now) + READ_WAIT_TIMEOUT;
        let wait = (now < deadline).then(|| self.begin_request(now))??;
        Some(Wait {
            deadline: deadline.min(wait.deadline),
            ..wait
        })
    }

    pub fn get_arrival(&self, now: Instant) -> Arrival {
        Arrival {
            min_read_number: self.next_read_number,
            time: now,
        }
    }

    /// Whether this box has every change that was confirmed before `arrival`.
    pub fn has_read_since(&self, arrival: Arrival) -> bool {
        self.finished_read_number >= arrival.min_read_number
            || self.freshness.has_read_after(arrival.time)
    }

    /// Whether a name that this box lacks after the wait of [`Self::begin_lookup`] does not exist.
    pub fn is_absence_proven(&self, arrival: Arrival) -> bool {
        self.currency == Currency::Current && self.has_read_since(arrival)
    }

    /// For a request for a name that the box lacks. A change can be confirmed before it has
    /// reached every box, so this wait needs a read that begins after the request. Without
    /// `has_quorum_set`, it lasts until the change has spread instead.
    pub fn begin_lookup(&mut self, has_quorum_set: bool, now: Instant) -> Wait {
        if !has_quorum_set {
            let spread_time = SPREAD_TIME_PER_MEMBER * self.member_count as u32;
            return Wait {
                min_read_number: None,
                lookup_time: None,
                deadline: now + spread_time.clamp(MIN_SPREAD_TIME, MAX_SPREAD_TIME),
            };
        }
        self.has_pending_lookup = !self.is_eager;
        let timeout = match self.is_eager {
            true => MAX_SPREAD_TIME,
            false => LOOKUP_TIMEOUT,
        };
        Wait {
            min_read_number: Some(self.next_read_number),
            lookup_time: Some(now),
            deadline: now + timeout,
        }
    }

    /// For a status request, which should not report a box as outdated before it has tried to read.
    /// Only the first after an event waits, unless `is_forced`.
    pub fn begin_check(&mut self, is_forced: bool, now: Instant) -> Option<Wait> {
        let has_check = std::mem::replace(&mut self.has_check, true);
        if self.has_completed_read() || (has_check && !is_forced) {
            return None;
        }
        if !self.is_eager {
            let deadline = match self.schedule {
                Schedule::Running { deadline, .. } => deadline,
                _ => now,
            };
            self.start_read(true, deadline, now);
        }
        Some(Wait {
            min_read_number: Some(self.required_read_number.max(self.released_read_number + 1)),
            lookup_time: None,
            deadline: now + READ_WAIT_TIMEOUT,
        })
    }

    pub fn has_wait_ended(&self, wait: Wait, now: Instant) -> bool {
        let is_released = |number| self.released_read_number >= number;
        wait.min_read_number.is_some_and(is_released)
            || (wait.lookup_time).is_some_and(|time| self.freshness.has_read_after(time))
            || now >= wait.deadline
    }

    /// Returns the read that must be running now. The caller cancels any other.
    pub fn poll_read(&mut self, now: Instant) -> Option<Read> {
        match self.schedule {
            _ if self.get_lookup_time().is_some_and(|time| time <= now) => {
                self.lookup_time = now + MIN_LOOKUP_INTERVAL;
                self.start_read(true, now, now);
            }
            _ if self.get_renewal_time().is_some_and(|time| time <= now) => {
                self.start_read(false, now, now);
            }
            Schedule::Due(_) if self.is_cut_off && !self.is_eager => self.schedule = Schedule::Idle,
            Schedule::Due(time) if time <= now && !self.is_eager && self.is_joining() => {
                self.schedule_read(now + READ_TIMEOUT);
            }
            Schedule::Due(time)
                if time <= now && self.needs_polls() && !self.may_lack_handover() =>
            {
                self.schedule_periodic_read(now);
            }
            Schedule::Due(time) if time <= now => {
                let start_deadline = self.get_start_deadline(now).filter(|_| self.is_eager);
                let is_urgent = self.is_eager && !self.has_completed_read();
                self.start_read(is_urgent, start_deadline.unwrap_or(now), now);
            }
            Schedule::Running { deadline, .. } if deadline <= now => self.handle_read_timeout(now),
            _ => {}
        }
        match self.schedule {
            Schedule::Running { read, .. } => Some(read),
            _ => None,
        }
    }

    fn handle_read_timeout(&mut self, now: Instant) {
        if self.has_completed_read() {
            self.schedule_periodic_read(now);
        } else {
            self.schedule_read(now + self.retry_delay);
            // No request makes such a box try again, so only these reads find a distant quorum member.
            if !(self.is_eager && self.is_cut_off) {
                self.retry_delay = MAX_RETRY_DELAY.min(2 * self.retry_delay);
            }
        }
    }

    /// Hundreds of boxes can join at once, each with a time that was drawn for a mesh of one.
    fn is_joining(&self) -> bool {
        self.has_yet_to_join || self.member_count > 2 * self.scheduled_member_count
    }

    fn get_lookup_time(&self) -> Option<Instant> {
        (self.has_pending_lookup && self.currency == Currency::Current).then_some(self.lookup_time)
    }

    fn is_reading(&self) -> bool {
        matches!(self.schedule, Schedule::Running { .. })
    }

    fn get_renewal_time(&self) -> Option<Instant> {
        let time =
            (self.freshness.get_renewal_time()).filter(|_| self.currency == Currency::Current);
        let times = time
            .into_iter()
            .chain(self.freshness.get_polled_renewal_time());
        times.min().filter(|_| !self.is_reading())
    }

    /// When [`Self::poll_read`] must be called again.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let time = match self.schedule {
            Schedule::Idle => None,
            Schedule::Due(time) | Schedule::Running { deadline: time, .. } => Some(time),
        };
        let times = [time, self.get_lookup_time(), self.get_renewal_time()];
        times.into_iter().flatten().min()
    }

    /// Notes that `read` has merged with a read quorum of `sets`, or with other boxes if those are empty.
    pub fn handle_read_result(&mut self, read: Read, sets: &ActiveSets, now: Instant) {
        match sets.is_named() {
            true => self.finish_read(read, now),
            false => self.end_read(read, Currency::WithoutQuorumSet, now),
        }
    }

    /// For a read quorum for which [`is_read_conclusive`] is false. The box then waits for nothing,
    /// but flags its answers and proves no absence.
    pub fn handle_inconclusive_read(&mut self, read: Read, now: Instant) {
        self.is_inconclusive |=
            read.number >= self.required_read_number && self.currency != Currency::Current;
        self.end_read(read, Currency::Current, now);
    }

    fn finish_read(&mut self, read: Read, now: Instant) {
        self.finished_read_number = self.finished_read_number.max(read.number);
        if read.number + 1 == self.next_read_number {
            self.freshness.record_read(self.freshness.attempt_time);
        }
        self.end_read(read, Currency::Current, now);
    }

    fn end_read(&mut self, read: Read, currency: Currency, now: Instant) {
        self.release_waits(read);
        if read.number < self.required_read_number {
            return;
        }
        if self.currency != currency {
            self.currency = currency;
            self.change_time = now;
        }
        self.start_time = None;
        if !matches!(self.schedule, Schedule::Running { read: other, .. } if other.number > read.number)
        {
            self.schedule_periodic_read(now);
        }
    }

    /// Notes that three current peers have responded during `read`. The box is not current for that.
    pub fn record_fallback(&mut self, read: Read, now: Instant) {
        self.release_waits(read);
        if let Schedule::Running {
            read: running_read,
            deadline,
        } = &mut self.schedule
            && *running_read == read
        {
            *deadline = (now + READ_TIMEOUT).min(*deadline);
        }
    }

    fn release_waits(&mut self, read: Read) {
        self.released_read_number = self.released_read_number.max(read.number);
    }
}

/// Whether the read quorum `responses` has found every handover despite one restored card. Two members
/// of three hand over, so a read of two can share only one with them. That suffices if it has a
/// verified log. See
/// journal/bugs/W870-closure-hands-over-with-two.md.
pub fn is_read_conclusive(sets: &ActiveSets, responses: &BTreeMap<NodeId, PeerState>) -> bool {
    sets.sets.iter().all(|set| {
        let set_size = set.members.len();
        let count_members = |is_counted: fn(&&PeerState) -> bool| {
            let states = set.members.iter().filter_map(|id| responses.get(id));
            states.filter(is_counted).count()
        };
        compute_handover_size(set_size) == compute_write_size(set_size)
            || count_members(|state| !state.has_unread_segment) == set_size
            || count_members(|state| state.has_verified_log) >= compute_read_size(set_size)
    })
}

/// Whether a read must first merge with the box at a join address. An old or blank card can know no
/// set, or one that it satisfies alone.
pub fn needs_join_address(sets: &ActiveSets, member_count: usize) -> bool {
    !sets.is_usable() || member_count < MIN_COPY_COUNT
}

/// Returns how many boxes, the reader included, stand in for silent join addresses. `is_last_box`
/// tells that revocations explain the silence.
pub fn compute_substitute_count(member_count: usize, is_last_box: bool) -> usize {
    member_count.clamp(if is_last_box { 1 } else { 2 }, MIN_COPY_COUNT)
}
