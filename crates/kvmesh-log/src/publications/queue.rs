//! The publications that wait at one box. Only the first of each class has a reservation, so that
//! interrupted commands leave few unused slots, and waiting ones send no packet.

use std::time::{Duration, Instant};

use super::Ticket;

/// Of the time between two polls of a command.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Per earlier ticket, so that commands poll in the order of the queue.
const POLL_SPACING: Duration = Duration::from_millis(50);
/// A command whose poll is this late counts as interrupted, and loses its position.
const EXPIRY_DELAY: Duration = Duration::from_secs(5);

/// When a slot was reserved, and how long after that it starts.
pub type Reservation = (Instant, Duration);

struct QueuedTicket {
    ticket: Ticket,
    poll_time: Instant,
    reservation: Option<Reservation>,
}

#[derive(Default)]
pub struct TicketQueue(Vec<QueuedTicket>);

impl TicketQueue {
    /// Appends `ticket` unless it is queued. Returns the number of earlier tickets of its class, and
    /// the reservation of the first.
    pub fn insert_ticket(&mut self, ticket: Ticket, now: Instant) -> (usize, Option<Reservation>) {
        (self.0).retain(|other| other.ticket == ticket || now < other.poll_time + EXPIRY_DELAY);
        if self.find_ticket(ticket).is_none() {
            self.0.push(QueuedTicket {
                ticket,
                poll_time: now,
                reservation: None,
            });
        }
        let class_tickets = (self.0.iter()).filter(|other| other.ticket.class == ticket.class);
        let reservation = class_tickets
            .clone()
            .next()
            .and_then(|first| first.reservation);
        let earlier_tickets = class_tickets.take_while(|other| other.ticket != ticket);
        (earlier_tickets.count(), reservation)
    }

    pub fn set_reservation(&mut self, ticket: Ticket, time: Instant, delay: Duration) {
        if let Some(queued) = self.find_ticket(ticket) {
            queued.reservation = Some((time, delay));
        }
    }

    /// Keeps `ticket` queued until shortly after `time`.
    pub fn set_poll_time(&mut self, ticket: Ticket, time: Instant) {
        if let Some(queued) = self.find_ticket(ticket) {
            queued.poll_time = time;
        }
    }

    /// Returns when a command polls again, if the first of `earlier_count` starts after `delay`.
    pub fn compute_poll_interval(earlier_count: usize, delay: Duration) -> Duration {
        MAX_POLL_INTERVAL.min(delay + POLL_SPACING * earlier_count as u32)
    }

    pub fn remove_ticket(&mut self, ticket: Ticket) {
        self.0.retain(|other| other.ticket != ticket);
    }

    fn find_ticket(&mut self, ticket: Ticket) -> Option<&mut QueuedTicket> {
        self.0.iter_mut().find(|other| other.ticket == ticket)
    }
}
