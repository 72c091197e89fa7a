//! Bounds how long boxes that are cut off together call their templates current.
//!
//! A log that has merged with a read quorum has every change that was confirmed before that read, and
//! so does each log that has merged with it. The quorum's members read periodically, and responses
//! carry the age of that read. Its receiver counts from its own request, so no relay lowers an age and
//! no clocks are compared. See journal/bugs/W403-cut-off-together.md.

use std::time::{Duration, Instant};

use kvmesh_core::codec::deserialize_trailing_field;
use serde::{Deserialize, Serialize};

#[cfg(test)]
mod tests;

/// A box with an older log does not call its templates current.
pub const MAX_LOG_AGE: Duration = Duration::from_secs(15 * 60);
/// With its jitter, it leaves the comparisons three quarters of [`MAX_LOG_AGE`].
const RENEWAL_INTERVAL: Duration = Duration::from_secs(180);
/// Between the polls of a box with sharing off. One makes a member read, and the next returns the age
/// of that read, so an unknown name waits for two of these and the age's rounding.
pub const MEMBER_POLL_INTERVAL: Duration = Duration::from_secs(6);
/// Between the reads that polls cause. Each has the rest of [`MEMBER_POLL_INTERVAL`] to finish.
const POLLED_RENEWAL_INTERVAL: Duration = Duration::from_secs(4);
/// The same after a failed read, which has sent about four times the packets.
const POLLED_RETRY_INTERVAL: Duration = Duration::from_secs(20);

/// The sender has every change that was confirmed more than this long ago. Rounded up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogAges {
    /// For the entries of its zone's quorum.
    pub zone_age_s: Option<u16>,
    /// For the site-wide entries. Only the first zone takes part in every confirmation, because a
    /// command can remove any other.
    pub site_age_s: Option<u16>,
}

/// A response that describes the sender's log.
#[derive(Debug, Serialize, Deserialize)]
pub struct WithAges<T> {
    pub response: T,
    /// `None` from and to a box of 0.8.0.
    #[serde(
        skip_serializing_if = "Option::is_none",
        deserialize_with = "deserialize_trailing_field"
    )]
    pub ages: Option<LogAges>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ZoneRole {
    pub is_first_zone: bool,
    /// Whether this box reads periodically, so that its age spreads to the others.
    pub is_renewing: bool,
    /// Differs between boxes, so that the first one's read spares the others theirs.
    pub jitter: u8,
    /// Whether every member relays ages, which boxes of 0.8.0 do not. Until then no log expires.
    pub is_zone_upgraded: bool,
}

pub struct Freshness {
    role: ZoneRole,
    /// The times from which [`LogAges`] count.
    zone_time: Option<Instant>,
    site_time: Option<Instant>,
    /// Of the last start or pause. A suspend stops the clock, so earlier times tell no age. An unknown
    /// age counts from it, but is not relayed, or else restarts would keep a whole zone current.
    reset_time: Instant,
    /// When the zone last had a box of 0.8.0. No log expires within [`MAX_LOG_AGE`] of it.
    upgrade_time: Option<Instant>,
    /// Of the start of the last read.
    pub(super) attempt_time: Instant,
    has_verified_log: bool,
    /// Whether a poll has arrived since `attempt_time`.
    has_poll: bool,
}

impl Freshness {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            role: ZoneRole::default(),
            zone_time: None,
            site_time: None,
            reset_time: now,
            upgrade_time: None,
            attempt_time: now,
            has_verified_log: false,
            has_poll: false,
        }
    }

    pub fn set_role(&mut self, role: ZoneRole, now: Instant) {
        let had_old_member = self.upgrade_time.is_some() && !self.role.is_zone_upgraded;
        if had_old_member || !role.is_zone_upgraded {
            self.upgrade_time = Some(now);
        }
        self.role = role;
    }

    pub(super) fn record_pause(&mut self, now: Instant) {
        (self.zone_time, self.site_time) = (None, None);
        self.reset_time = now;
    }

    pub(super) fn record_attempt(&mut self, now: Instant) {
        (self.attempt_time, self.has_poll) = (now, false);
    }

    pub fn record_poll(&mut self) {
        self.has_poll = true;
    }

    pub(super) fn get_polled_renewal_time(&self) -> Option<Instant> {
        let interval = match self.has_changes_until(self.attempt_time) {
            true => POLLED_RENEWAL_INTERVAL,
            false => POLLED_RETRY_INTERVAL,
        };
        (self.has_poll && self.role.is_renewing).then(|| self.attempt_time + interval)
    }

    pub(super) fn record_read(&mut self, start_time: Instant) {
        let ages = LogAges {
            zone_age_s: Some(0),
            site_age_s: self.role.is_first_zone.then_some(0),
        };
        self.record_ages(ages, start_time);
    }

    /// Call once this box has the entries of a member of its zone, which has reported `ages` in
    /// response to a request of `request_time`.
    pub fn record_ages(&mut self, ages: LogAges, request_time: Instant) {
        if request_time < self.reset_time {
            return;
        }
        let compute_time =
            |age_s: Option<u16>| request_time.checked_sub(Duration::from_secs(age_s?.into()));
        self.zone_time = self.zone_time.max(compute_time(ages.zone_age_s));
        self.site_time = self.site_time.max(compute_time(ages.site_age_s));
        self.has_verified_log |= self.has_changes_until(self.reset_time);
    }

    /// Whether the log has every change that its zone confirmed before `time`.
    pub(super) fn has_changes_until(&self, time: Instant) -> bool {
        self.zone_time >= Some(time)
    }

    /// The same for the changes at `time` itself.
    pub(super) fn has_read_after(&self, time: Instant) -> bool {
        self.zone_time > Some(time)
    }

    /// Whether the log has all that this box stored before its start, whichever card it has.
    pub fn has_verified_log(&self) -> bool {
        self.has_verified_log
    }

    /// Like [`Self::record_ages`], for a gateway of another zone. One that reports no ages, because
    /// its zone has boxes of 0.8.0, counts as up to date.
    pub fn record_gateway_ages(&mut self, ages: Option<LogAges>, request_time: Instant) {
        let ages = LogAges {
            zone_age_s: None,
            site_age_s: ages.map_or(Some(0), |ages| ages.site_age_s),
        };
        self.record_ages(ages, request_time);
    }

    pub fn is_zone_upgraded(&self) -> bool {
        self.role.is_zone_upgraded
    }

    pub fn get_ages(&self, now: Instant) -> LogAges {
        let compute_age_s = |time: Option<Instant>| {
            u16::try_from((now - time?).as_nanos().div_ceil(1_000_000_000)).ok()
        };
        // A started box would give `None` a grace period, so an expired age saturates, even an unknown one.
        let is_saturated = self.site_time.is_some() || self.has_expired(now);
        LogAges {
            zone_age_s: compute_age_s(self.zone_time),
            site_age_s: compute_age_s(self.site_time).or(is_saturated.then_some(u16::MAX)),
        }
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        let time = (self.zone_time.min(self.site_time)).unwrap_or(self.reset_time);
        let time = time.max(self.upgrade_time.unwrap_or(time));
        self.role.is_zone_upgraded && now - time > MAX_LOG_AGE
    }

    /// A failed read is repeated no sooner than a successful one.
    pub(super) fn get_renewal_time(&self) -> Option<Instant> {
        let time = self.zone_time.max(Some(self.attempt_time))?;
        let interval = RENEWAL_INTERVAL + RENEWAL_INTERVAL / 4 * self.role.jitter.into() / 256;
        (self.role.is_renewing && self.role.is_zone_upgraded).then(|| time + interval)
    }
}
