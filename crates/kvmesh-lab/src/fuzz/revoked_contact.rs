//! Checks that members exchange no lookup or summary with a revoked node: while they have the
//! revocation, and send it none while they catch up after a restart on a disk that lacks it.

use std::ops::Range;

use kvmesh_core::trace::Event;

use super::Findings;
use crate::checker::{Intervals, MAX_PACKET_DELAY_S, Timeline, subtract_periods};
use crate::evidence::{Evidence, Timed};

/// Covers a start on slow flash, and the 10 s after which its gate times out.
const MAX_QUEUE_DELAY_S: f64 = 60.0;

pub struct ContactChecker<'a> {
    pub evidence: &'a Evidence,
    pub timeline: &'a Timeline,
    pub revoked_node: usize,
    pub zone_nodes: Range<usize>,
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
        let sent_contacts = (self.list_contacts(self.revoked_node, member))
            .filter(|event| !self.may_have_been_queued_before(event, period.start));
        let contact = (self.list_contacts(member, self.revoked_node))
            .chain(sent_contacts)
            .find(|event| period.contains(&event.time_s) && !is_excused(event.time_s));
        findings.check("revoked_contact", contact.is_none(), || {
            format!(
                "node {member} had the revocation of node {} since {:.1} s, but they exchanged {contact:?}",
                self.revoked_node, period.start
            )
        });
    }

    /// Whether `event` of the revoked node may have arrived before `time_s`. A started node queues
    /// summaries until its gate opens or times out, and then applies all of them at once.
    fn may_have_been_queued_before(&self, event: &Timed<Event>, time_s: f64) -> bool {
        let is_summary =
            |event: &&Timed<Event>| matches!(event.value, Event::SummaryUpdated { .. });
        let mut stops = self.timeline.get_stops(self.revoked_node).iter();
        let stop = stops.rfind(|stop| stop.end <= event.time_s);
        is_summary(&event)
            && stop.is_some_and(|stop| {
                let mut summaries = self.evidence.traces[self.revoked_node]
                    .iter()
                    .filter(is_summary);
                let first = summaries.find(|other| other.time_s >= stop.end);
                stop.end < time_s
                    && event.time_s < stop.end + MAX_QUEUE_DELAY_S
                    && first.is_some_and(|first| first.time_s == event.time_s)
            })
    }

    /// Covers the process that began at the end of `stop`, for as long as every member that it
    /// could reach had the revocation, so that any member that it asked would have told it.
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
            .flat_map(|other| {
                self.timeline.subtract_outages(
                    [member, other],
                    self.list_uninformed_periods(other, start_s),
                )
            })
            .map(|period| period.start)
            .fold(next_stop_s, f64::min);
        if end_s <= start_s {
            return;
        }
        // The node may still receive messages, but must not send any.
        let contact = (self.list_contacts(self.revoked_node, member))
            .find(|event| (start_s..end_s).contains(&event.time_s));
        findings.check("revoked_contact_after_start", contact.is_none(), || {
            format!(
                "node {member} started at {start_s:.1} s, when all reachable members had the \
                 revocation of node {}, but sent it {contact:?}",
                self.revoked_node
            )
        });
    }

    /// Whether the process that ended with `stop` may have sent a packet that arrived after it.
    fn may_have_packets_in_flight(&self, member: usize, stop: &Range<f64>) -> bool {
        let earliest_s = stop.end - MAX_PACKET_DELAY_S;
        (self.list_uninformed_periods(member, earliest_s).first())
            .is_some_and(|period| period.start < stop.start)
            || self
                .timeline
                .was_paused(self.revoked_node, &(earliest_s..stop.end))
    }

    /// Returns the periods from `start_s` on in which `member` ran without the revocation.
    fn list_uninformed_periods(&self, member: usize, start_s: f64) -> Vec<Range<f64>> {
        let excluded = self.known_periods[member]
            .iter()
            .chain(self.timeline.get_stops(member));
        subtract_periods([start_s..self.evidence.end_s].into(), excluded.cloned())
    }

    fn list_members(&self) -> impl Iterator<Item = usize> {
        self.zone_nodes
            .clone()
            .filter(|node| *node != self.revoked_node)
    }

    fn list_contacts(&self, receiver: usize, sender: usize) -> impl Iterator<Item = &Timed<Event>> {
        self.evidence.traces[receiver].iter().filter(move |event| {
            matches!(event.value,
                Event::LookupReceived { requester: id, .. } | Event::SummaryUpdated { neighbor: id, .. }
                    if id == self.evidence.node_ids[sender])
        })
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_core::filter::BloomFilter;
    use kvmesh_core::identity::PublicKey;

    use super::*;
    use crate::fuzz::{Case, generate_case};
    use crate::workload::{Fault, FaultAction, LinkFault};

    /// The node 0 restarts in a partition with `side`, and sends the revoked node 1 a summary.
    /// Only the node 2 has the revocation.
    fn count_failures(side: &[usize]) -> usize {
        let faults = [
            (10.0, FaultAction::Kill, &[0][..]),
            (30.0, FaultAction::Link(LinkFault::Partition), side),
            (100.0, FaultAction::Start, &[0]),
        ];
        check_history(faults, &[120.0], 2, 20.0)
    }

    /// Returns the number of failures if the revoked node 1 applies summaries of the node 0 at
    /// `summary_times_s`, and only `informed_node` has the revocation, from `informed_time_s` on.
    fn check_history<const FAULT_COUNT: usize>(
        faults: [(f64, FaultAction, &[usize]); FAULT_COUNT],
        summary_times_s: &[f64],
        informed_node: usize,
        informed_time_s: f64,
    ) -> usize {
        let case = Case::parse(&generate_case(0, Some(4))).unwrap();
        let mut evidence = Evidence {
            node_ids: (0..4).map(|node| PublicKey([node; 32])).collect(),
            traces: vec![Vec::new(); 4],
            faults: (faults.map(|(time_s, action, nodes)| Timed {
                time_s,
                value: Fault {
                    action,
                    nodes: nodes.to_vec(),
                },
            }))
            .into(),
            end_s: 300.0,
            ..Evidence::default()
        };
        evidence.traces[1].extend(summary_times_s.iter().map(|&time_s| Timed {
            time_s,
            value: Event::SummaryUpdated {
                neighbor: evidence.node_ids[0],
                summary: BloomFilter::from_keys(
                    64,
                    [kvmesh_core::key::BlockKey::default().to_key_hash()],
                ),
            },
        }));
        let mut known_periods = vec![Intervals::default(); 4];
        known_periods[informed_node].set_active(informed_time_s, true);
        let findings = Findings::default();
        let checker = ContactChecker {
            evidence: &evidence,
            timeline: &Timeline::new(&case.workload.scenario, &evidence),
            revoked_node: 1,
            zone_nodes: 0..4,
            known_periods: &known_periods,
        };
        checker.check_members(&findings);
        findings.failures.into_inner().len()
    }

    #[test]
    fn first_summary_of_a_started_node_is_excused_only_if_its_sender_was_uninformed_since() {
        let faults = || {
            [
                (10.0, FaultAction::Kill, &[1][..]),
                (100.0, FaultAction::Start, &[1]),
            ]
        };
        assert_eq!(check_history(faults(), &[112.0], 0, 100.1), 0);
        assert_eq!(check_history(faults(), &[112.0], 0, 99.9), 1);
        assert_eq!(check_history(faults(), &[200.0], 0, 100.1), 1);
        assert_eq!(check_history(faults(), &[112.0, 112.1], 0, 100.1), 1);
    }

    #[test]
    fn summary_after_a_start_is_excused_only_by_a_reachable_uninformed_member() {
        assert_eq!(count_failures(&[0, 1]), 1);
        assert_eq!(count_failures(&[0, 1, 3]), 0);
    }
}
