//! Checks that members exchange no lookup or summary with a revoked node: while they have the
//! revocation, and send it none while they catch up after a restart on a disk that lacks it.

use std::ops::Range;

use kvmesh_core::trace::Event;

use super::Findings;
use crate::checker::{Intervals, MAX_PACKET_DELAY_S, Timeline, subtract_periods};
use crate::evidence::{Evidence, Timed};

/// This long after its start, a node that reaches no third node sends its summary to any neighbor.
const CATCH_UP_TIMEOUT_S: f64 = 10.0;

pub struct ContactChecker<'a> {
    pub evidence: &'a Evidence,
    pub timeline: &'a Timeline,
    pub revoked_node: usize,
    /// By node index: when its process had the revocation.
    pub known_periods: &'a [Intervals],
}

impl ContactChecker<'_> {
    pub fn check_members(&self, findings: &Findings) {
        for member in self.list_members() {
            for period in self.known_periods[member].iter() {
                self.check_informed_period(member, period, findings);
            }
            for stop in self.timeline.get_stops(member) {
                self.check_catch_up(member, stop, findings);
            }
        }
    }

    fn check_informed_period(&self, member: usize, period: &Range<f64>, findings: &Findings) {
        // An earlier packet may be in flight, or in the socket of a paused node.
        let is_excused = |time_s: f64| {
            let sending_period = time_s - MAX_PACKET_DELAY_S..time_s;
            sending_period.start < period.start
                || [member, self.revoked_node]
                    .iter()
                    .any(|node| self.timeline.was_paused(*node, &sending_period))
        };
        let contact = (self.list_contacts(member, self.revoked_node))
            .chain(self.list_contacts(self.revoked_node, member))
            .find(|event| period.contains(&event.time_s) && !is_excused(event.time_s));
        findings.check("revoked_contact", contact.is_none(), || {
            format!(
                "node {member} had the revocation of node {} since {:.1} s, but they exchanged {contact:?}",
                self.revoked_node, period.start
            )
        });
    }

    /// Covers the process that began at the end of `stop`, for as long as every other running
    /// member had the revocation, so that any member that it asked would have told it.
    fn check_catch_up(&self, member: usize, stop: &Range<f64>, findings: &Findings) {
        let start_s = stop.end;
        let others = || self.list_members().filter(|other| *other != member);
        let has_source =
            others().any(|other| self.known_periods[other].overlaps(&(start_s..start_s)));
        if !has_source || self.may_have_packets_in_flight(member, stop) {
            return;
        }
        let next_stop_s = (self.timeline.get_stops(member).iter())
            .find(|next| next.start > start_s)
            .map_or(self.evidence.end_s, |next| next.start);
        let end_s = others()
            .filter_map(|other| self.find_uninformed_time_s(other, start_s))
            .fold(next_stop_s, f64::min);
        if end_s <= start_s {
            return;
        }
        let is_excused = |event: &Timed<Event>| {
            let period = start_s..event.time_s;
            let is_connected = |other| {
                self.timeline
                    .subtract_outages([member, other], [period.clone()].into())
                    == [period.clone()]
            };
            matches!(event.value, Event::SummaryUpdated { .. })
                && event.time_s >= start_s + CATCH_UP_TIMEOUT_S
                && !others().any(is_connected)
        };
        // The node may still receive messages, but must not send any.
        let contact = (self.list_contacts(self.revoked_node, member))
            .find(|event| (start_s..end_s).contains(&event.time_s) && !is_excused(event));
        findings.check("revoked_contact_after_start", contact.is_none(), || {
            format!(
                "node {member} started at {start_s:.1} s, when all other running members had the \
                 revocation of node {}, but sent it {contact:?}",
                self.revoked_node
            )
        });
    }

    /// Whether the process that ended with `stop` may have sent a packet that arrived after it.
    fn may_have_packets_in_flight(&self, member: usize, stop: &Range<f64>) -> bool {
        let earliest_s = stop.end - MAX_PACKET_DELAY_S;
        self.find_uninformed_time_s(member, earliest_s)
            .is_some_and(|time_s| time_s < stop.start)
            || self
                .timeline
                .was_paused(self.revoked_node, &(earliest_s..stop.end))
    }

    /// Returns the first time from `start_s` on at which `member` ran without the revocation.
    fn find_uninformed_time_s(&self, member: usize, start_s: f64) -> Option<f64> {
        let excluded = self.known_periods[member]
            .iter()
            .chain(self.timeline.get_stops(member));
        let periods = subtract_periods([start_s..self.evidence.end_s].into(), excluded.cloned());
        periods.first().map(|period| period.start)
    }

    fn list_members(&self) -> impl Iterator<Item = usize> {
        (0..self.known_periods.len()).filter(|node| *node != self.revoked_node)
    }

    fn list_contacts(&self, receiver: usize, sender: usize) -> impl Iterator<Item = &Timed<Event>> {
        self.evidence.traces[receiver].iter().filter(move |event| {
            matches!(event.value,
                Event::LookupReceived { requester: id, .. } | Event::SummaryUpdated { neighbor: id, .. }
                    if id == self.evidence.node_ids[sender])
        })
    }
}
