//! Assigns the start times of publications, so that a zone stays within its capacity.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::delivery_tree::SeriesDetector;
use super::{PublicationClass, Ticket, ZoneCapacity};

/// After a quiet period, publications start at once until their costs add up to this.
const BURST_DURATION: Duration = Duration::from_secs(30);
/// The limits hold for any five minutes, so one such window must not contain a burst and a whole
/// series before it.
const QUIET_PERIOD: Duration = Duration::from_secs(300);
/// A request is repeated if its response is lost.
const MAX_RESERVATION_COUNT: usize = 1024;

#[derive(Default)]
struct ClassSchedule {
    /// When the zone has earned the reservations of this class and of the earlier ones.
    free_time: Option<Instant>,
    /// The start of the last publication that had to wait.
    delayed_time: Option<Instant>,
}

#[derive(Default)]
pub struct Schedule {
    /// By [`PublicationClass`].
    classes: [ClassSchedule; 3],
    additions: SeriesDetector,
    /// The ID of each ticket, and its start time. Newest first.
    reservations: VecDeque<(u64, Instant)>,
}

impl Schedule {
    /// Returns how long the publication of `ticket` must wait. A repeated call reserves nothing.
    pub fn reserve_slot(&mut self, ticket: Ticket, zone: &ZoneCapacity, now: Instant) -> Duration {
        if let Some((_, time)) = self.reservations.iter().find(|(id, _)| *id == ticket.id) {
            return time.saturating_duration_since(now);
        }
        let class = &mut self.classes[ticket.class as usize];
        let free_time = class.free_time.map_or(now, |time| time.max(now));
        let may_burst = (class.delayed_time).is_none_or(|time| now >= time + QUIET_PERIOD);
        let start_time = match may_burst && free_time < now + BURST_DURATION {
            true => now,
            false => free_time,
        };
        if start_time > now {
            class.delayed_time = Some(start_time);
        }
        let uses_tree = ticket.class == PublicationClass::Addition
            && (self.additions).record_publication(zone.member_count, start_time);
        let cost = zone.compute_cost(ticket.chunk_count, uses_tree);
        for class in &mut self.classes[ticket.class as usize..] {
            class.free_time = Some(class.free_time.map_or(now, |time| time.max(now)) + cost);
        }
        self.reservations.push_front((ticket.id, start_time));
        self.reservations.truncate(MAX_RESERVATION_COUNT);
        start_time - now
    }
}
