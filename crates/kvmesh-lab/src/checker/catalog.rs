//! Promise 5: a saved block appears in the neighbors' copies of the summary within 30 s, and
//! stays in them.
//!
//! A summary is owed from when two nodes list each other as neighbors until the receiver drops the
//! holder, while both run and packets can travel between them. The 30 s count from the save, or from
//! the start of such a period. Dropping a neighbor only pauses them.

use std::collections::BTreeMap;
use std::ops::Range;

use kvmesh_core::filter::{BloomFilter, FilterKey};
use kvmesh_core::key::Scope;
use kvmesh_core::trace::Event;

use super::holdings::Holding;
use super::servability::list_servable_holdings;
use super::{Intervals, Run, subtract_periods};

const MAX_CATALOG_DELAY_S: f64 = 30.0;
/// For the blocks from before a power cut of all nodes, after which every catalog is rebuilt at once.
const MAX_POWER_CUT_RECOVERY_S: f64 = 60.0;
/// A pair that is unlinked after a block has waited this long has evaded its deadline, unless
/// another neighbor took the slot. A first exchange or a publication begins within 11 s.
const MAX_WAIT_BEFORE_UNLINK_S: f64 = 15.0;
/// A shorter connection may end before its first exchange. On slow flash, a node sends its first
/// packet seconds after its start.
const MIN_CONNECTION_S: f64 = 10.0;

/// What a node's lookups search for one neighbor's blocks.
#[derive(Clone, Copy, Default)]
struct HeldSummaries<'a> {
    current: Option<&'a BloomFilter>,
    /// From before a restart.
    stale: Option<&'a BloomFilter>,
}

/// What one node knew of one neighbor.
#[derive(Default)]
struct NeighborView<'a> {
    /// When the node listed the neighbor.
    listed_periods: Intervals,
    restart_times_s: Vec<f64>,
    /// When the node gave the neighbor's slot to another.
    replacement_times_s: Vec<f64>,
    /// The node's copy of the neighbor's summary from each time on, in order of time.
    summaries: Vec<(f64, HeldSummaries<'a>)>,
    /// The elements of `summaries` that may lack a key of their predecessor.
    shrinking_summaries: Vec<(f64, HeldSummaries<'a>)>,
}

impl<'a> NeighborView<'a> {
    fn update_summaries(&mut self, time_s: f64, change: impl FnOnce(&mut HeldSummaries<'a>)) {
        let mut held = self.summaries.last().copied().unwrap_or_default().1;
        change(&mut held);
        self.summaries.push((time_s, held));
    }

    fn set_listed(&mut self, time_s: f64, is_listed: bool) {
        if !is_listed && self.listed_periods.is_active() {
            self.summaries.push((time_s, HeldSummaries::default()));
        }
        self.listed_periods.set_active(time_s, is_listed);
    }

    fn count_updates_until(&self, time_s: f64) -> usize {
        (self.summaries).partition_point(|(update_s, _)| *update_s <= time_s)
    }

    fn index_shrinking_summaries(&mut self) {
        let may_lose_key = |pair: &&[(f64, HeldSummaries)]| {
            pair[0].1.stale.is_some()
                || (pair[0].1.current.zip(pair[1].1.current)).is_none_or(|(old, new)| {
                    old.byte_count() != new.byte_count() || !old.is_subset_of(new)
                })
        };
        let pairs = self.summaries.windows(2).filter(may_lose_key);
        self.shrinking_summaries = pairs.map(|pair| pair[1]).collect();
    }

    /// Returns the first time within `period` at which an update lacked `key`. The summary must
    /// contain `key` at `period.start`.
    fn find_loss_s(&self, key: FilterKey, period: &Range<f64>) -> Option<f64> {
        let summaries = &self.shrinking_summaries;
        (summaries[summaries.partition_point(|(time_s, _)| *time_s <= period.start)..].iter())
            .take_while(|(time_s, _)| *time_s < period.end)
            .find(|(_, summary)| !contains_block(*summary, key))
            .map(|(time_s, _)| *time_s)
    }

    /// Returns since when the summary has had `key` at the end of `period`, but not a time before
    /// its start. If it lacked `key` then, returns when `key` arrived afterwards.
    fn find_arrival_s(&self, key: FilterKey, period: &Range<f64>) -> Option<f64> {
        let has_block = |(_, summary): &&(f64, HeldSummaries)| contains_block(*summary, key);
        let (earlier, later) = self
            .summaries
            .split_at(self.count_updates_until(period.end));
        let during = &earlier[self.count_updates_until(period.start).saturating_sub(1)..];
        let arrival = (during.iter().rev().take_while(has_block).last())
            .or_else(|| later.iter().find(has_block));
        arrival.map(|(time_s, _)| time_s.max(period.start))
    }
}

fn contains_block(held: HeldSummaries, key: FilterKey) -> bool {
    (held.current.iter().chain(&held.stale)).any(|summary| summary.contains(key))
}

/// Returns the views of `node`, by the neighbor's index.
fn list_views<'a>(run: &Run<'a>, node: usize) -> BTreeMap<usize, NeighborView<'a>> {
    let mut views = BTreeMap::<_, NeighborView>::new();
    let stops = run.timeline.get_stops(node).iter();
    let mut start_times_s = stops.map(|stop| stop.end).peekable();
    // Set from a start until the process first reports its neighbors.
    let mut restart_s = None;
    for event in &run.evidence.traces[node] {
        // A new process has no neighbors and no summaries until it reports them.
        while let Some(start_s) = start_times_s.next_if(|&start_s| start_s <= event.time_s) {
            for view in views.values_mut() {
                view.set_listed(start_s, false);
                view.restart_times_s.push(start_s);
            }
            // Before time 0, `run` launches all processes at once, which can take its machine minutes.
            restart_s = (start_s >= 0.0).then_some(start_s);
        }
        match &event.value {
            Event::NeighborsChanged { neighbors } => {
                let indexes = neighbors.iter().filter_map(|id| run.node_indexes.get(id));
                let indexes: Vec<usize> = indexes.copied().collect();
                for &neighbor in &indexes {
                    views.entry(neighbor).or_default();
                }
                // The time that a process takes to load its neighbors counts as delay.
                let time_s = restart_s.take().unwrap_or(event.time_s);
                let has_new_neighbor =
                    (indexes.iter()).any(|neighbor| !views[neighbor].listed_periods.is_active());
                for (neighbor, view) in &mut views {
                    let is_listed = indexes.contains(neighbor);
                    if has_new_neighbor && !is_listed && view.listed_periods.is_active() {
                        view.replacement_times_s.push(time_s);
                    }
                    view.set_listed(time_s, is_listed);
                }
            }
            Event::SummaryUpdated { neighbor, summary } => {
                if let Some(&neighbor) = run.node_indexes.get(neighbor) {
                    let view = views.entry(neighbor).or_default();
                    view.update_summaries(event.time_s, |held| held.current = Some(summary));
                }
            }
            Event::StaleSummaryChanged { neighbor, summary } => {
                if let Some(&neighbor) = run.node_indexes.get(neighbor) {
                    let view = views.entry(neighbor).or_default();
                    view.update_summaries(event.time_s, |held| held.stale = summary.as_ref());
                }
            }
            _ => {}
        }
    }
    (views.values_mut()).for_each(NeighborView::index_shrinking_summaries);
    views
}

/// A period in which a holder owed its summary to a receiver.
struct ConnectedPeriod {
    period: Range<f64>,
    end_cause: EndCause,
}

#[derive(Clone, Copy, PartialEq)]
enum EndCause {
    /// An injected fault, or the end of the run.
    Outage,
    /// One of the nodes gave the slot to another neighbor.
    Replacement,
    Unlink,
}

/// A node that has never run is no member. It counts as one from when it can reach the join address,
/// or lists a neighbor.
fn find_join_time_s(run: &Run, node: usize) -> f64 {
    if !run
        .timeline
        .get_stops(node)
        .iter()
        .any(|stop| stop.contains(&0.0))
    {
        return f64::NEG_INFINITY;
    }
    (run.evidence.traces[node].iter())
        .find(|event| matches!(&event.value, Event::NeighborsChanged { neighbors } if !neighbors.is_empty()))
        .map_or(run.evidence.end_s, |event| event.time_s)
        .min(find_connection_time_s(run, [node, run.settings.get_zone_nodes(node).start], 0.0))
}

/// The start of the first connection of `nodes` after `time_s` that lasted [`MIN_CONNECTION_S`].
fn find_connection_time_s(run: &Run, nodes: [usize; 2], time_s: f64) -> f64 {
    let periods = (run.timeline).subtract_outages(nodes, [time_s..f64::INFINITY].into());
    (periods.iter())
        .find(|period| period.end - period.start >= MIN_CONNECTION_S)
        .map_or(f64::INFINITY, |period| period.start)
}

/// From each start of `restarted` until it was connected to a third member, or sent `peer` a summary.
/// Meanwhile it cannot tell whether `peer` is revoked, and must exchange no summary with it.
fn list_unconfirmed_periods(
    run: &Run,
    [restarted, peer]: [usize; 2],
    peer_view: &NeighborView,
) -> Vec<Range<f64>> {
    let list_period = |stop: &Range<f64>| {
        let mut end_s = None::<f64>;
        let member_s = stop.end.max(find_join_time_s(run, restarted));
        for other in (run.settings.get_zone_nodes(restarted))
            .filter(|node| ![restarted, peer].contains(node))
        {
            let earliest_s = member_s.max(find_join_time_s(run, other));
            let time_s = find_connection_time_s(run, [restarted, other], earliest_s);
            if time_s <= stop.end {
                return None;
            }
            end_s = Some(end_s.map_or(time_s, |end_s| end_s.min(time_s)));
        }
        let summary_s = (peer_view.summaries[peer_view.count_updates_until(stop.end)..].iter())
            .find(|(_, held)| held.current.is_some())
            .map_or(f64::INFINITY, |(time_s, _)| *time_s);
        Some(stop.end..end_s?.min(summary_s))
    };
    (run.timeline.get_stops(restarted).iter())
        .filter_map(list_period)
        .collect()
}

/// Returns the periods in which `holder` owed its summary to `receiver`, in order of time.
fn list_connected_periods(
    run: &Run,
    [holder, receiver]: [usize; 2],
    [holder_view, receiver_view]: [&NeighborView; 2],
) -> Vec<ConnectedPeriod> {
    let mut periods = Vec::new();
    let mut previous_end_s = f64::NEG_INFINITY;
    for second in receiver_view.listed_periods.iter() {
        for first in holder_view.listed_periods.iter() {
            let start_s = first.start.max(second.start);
            if start_s >= first.end.min(second.end) || start_s < previous_end_s {
                continue;
            }
            // A holder that drops the receiver must tell it. One that lost its state cannot.
            let restart_s = (holder_view.restart_times_s.iter().copied())
                .find(|time_s| *time_s >= first.end)
                .unwrap_or(f64::INFINITY);
            let linked = start_s..second.end.min(restart_s).min(run.evidence.end_s);
            previous_end_s = linked.end;
            let is_replaced = ([holder_view, receiver_view].iter())
                .flat_map(|view| &view.replacement_times_s)
                .any(|time_s| (linked.start..=linked.end).contains(time_s));
            let owed = subtract_periods(
                vec![linked],
                [
                    list_unconfirmed_periods(run, [holder, receiver], receiver_view),
                    list_unconfirmed_periods(run, [receiver, holder], holder_view),
                ]
                .concat(),
            );
            for period in (run.timeline).subtract_outages([holder, receiver], owed) {
                let is_outage =
                    period.end < second.end || receiver_view.restart_times_s.contains(&period.end);
                let end_cause = match (is_outage, is_replaced) {
                    (true, _) => EndCause::Outage,
                    (false, true) => EndCause::Replacement,
                    (false, false) => EndCause::Unlink,
                };
                periods.push(ConnectedPeriod { period, end_cause });
            }
        }
    }
    periods.retain(|connected| !connected.period.is_empty());
    periods
}

/// The time in which a block must reach a catalog.
struct Allowance {
    check_name: &'static str,
    start_s: f64,
    limit_s: f64,
}

impl Allowance {
    fn new(run: &Run, saved_s: f64, connected_s: f64) -> Self {
        let usual = Self {
            check_name: "catalog_delay",
            start_s: saved_s.max(connected_s),
            limit_s: MAX_CATALOG_DELAY_S,
        };
        (run.timeline.get_power_cuts().iter())
            .rfind(|cut| saved_s <= cut.start && cut.end <= connected_s)
            .map(|cut| Self {
                check_name: "power_cut_recovery",
                start_s: cut.end,
                limit_s: MAX_POWER_CUT_RECOVERY_S,
            })
            .filter(|recovery| recovery.get_deadline_s() > usual.get_deadline_s())
            .unwrap_or(usual)
    }

    fn get_deadline_s(&self) -> f64 {
        self.start_s + self.limit_s
    }
}

/// Measures when `holding` reached `view` in a `connected_period`. Describes it if that was late,
/// or if it left the view again while it was owed.
fn check_arrival(
    run: &Run,
    [holder, receiver]: [usize; 2],
    view: &NeighborView,
    connected_period: &Range<f64>,
    holding: &Holding,
) -> Option<String> {
    let (saved_s, connected_s) = (holding.period.start, connected_period.start);
    let allowance = Allowance::new(run, saved_s, connected_s);
    let (start_s, deadline_s) = (allowance.start_s, allowance.get_deadline_s());
    let owed_until_s = holding.period.end.min(connected_period.end);
    if deadline_s >= owed_until_s {
        return None;
    }
    run.count_cases("catalog_delay", 1);
    let key = FilterKey::from(holding.id.key.to_key_hash());
    let arrival_s = view.find_arrival_s(key, &(start_s..deadline_s));
    let delay_s = arrival_s.unwrap_or(f64::INFINITY).min(owed_until_s) - start_s;
    (run.worst_delays.borrow_mut()).record(
        allowance.check_name,
        delay_s,
        allowance.limit_s,
        || format!("node {holder} to {receiver}, from {start_s:.1} s"),
    );
    let (time_s, outcome) = match arrival_s {
        Some(arrival_s) if arrival_s <= deadline_s => {
            let loss_s = view.find_loss_s(key, &(deadline_s..owed_until_s))?;
            (loss_s, "an update removed it".into())
        }
        Some(arrival_s) => (
            deadline_s,
            format!("it arrived {:.1} s late", arrival_s - deadline_s),
        ),
        None => (deadline_s, "it never arrived".into()),
    };
    Some(format!(
        "at {time_s:.1} s, node {receiver}'s catalog lacked block {:?}, which its neighbor \
         {holder} saved at {saved_s:.1} s; they were connected since {connected_s:.1} s; {outcome}",
        holding.id.key
    ))
}

/// Describes a wait for `holding` that the nodes ended or divided by dropping each other.
fn check_unlinks(
    [holder, receiver]: [usize; 2],
    view: &NeighborView,
    periods: &[ConnectedPeriod],
    holding: &Holding,
) -> Option<String> {
    let key = FilterKey::from(holding.id.key.to_key_hash());
    let mut earlier_wait_s = 0.0;
    for ConnectedPeriod { period, end_cause } in periods {
        let owed = period.start.max(holding.period.start)..period.end.min(holding.period.end);
        if owed.is_empty() || (earlier_wait_s == 0.0 && *end_cause == EndCause::Outage) {
            continue;
        }
        let arrival_s = (view.find_arrival_s(key, &(owed.start..owed.start)))
            .filter(|time_s| *time_s <= owed.end);
        let time_s = arrival_s.unwrap_or(owed.end);
        let wait_s = earlier_wait_s + time_s - owed.start;
        let is_unlinked =
            arrival_s.is_none() && owed.end == period.end && *end_cause == EndCause::Unlink;
        if (is_unlinked && wait_s > MAX_WAIT_BEFORE_UNLINK_S)
            || (earlier_wait_s > 0.0 && wait_s > MAX_CATALOG_DELAY_S)
        {
            return Some(format!(
                "at {time_s:.1} s, node {receiver}'s catalog had lacked block {:?} of node {holder} \
                 for {wait_s:.1} s as its neighbor, and they were unlinked during that wait",
                holding.id.key
            ));
        }
        let is_pending = arrival_s.is_none() && *end_cause != EndCause::Outage;
        earlier_wait_s = if is_pending { wait_s } else { 0.0 };
    }
    None
}

/// Reports at most one block per pair of nodes and connected period.
pub(super) fn find_late_summaries(run: &Run) -> Vec<String> {
    let views: Vec<_> = (0..run.holdings.len())
        .map(|node| list_views(run, node))
        .collect();
    let mut descriptions = Vec::new();
    for (holder, holder_views) in views.iter().enumerate() {
        let holdings = list_servable_holdings(run, holder);
        let owed_holdings: Vec<_> = (holdings.iter())
            .filter(|holding| holding.id.scope == Scope::Shared)
            .filter(|holding| holding.is_claimed && !holding.may_be_damaged)
            .collect();
        for (&receiver, holder_view) in holder_views {
            let Some(receiver_view) = views[receiver].get(&holder) else {
                continue;
            };
            let pair_views = [holder_view, receiver_view];
            let periods = list_connected_periods(run, [holder, receiver], pair_views);
            descriptions.extend(owed_holdings.iter().find_map(|holding| {
                check_unlinks([holder, receiver], receiver_view, &periods, holding)
            }));
            for ConnectedPeriod { period, .. } in periods {
                let late_arrivals: Vec<_> = (owed_holdings.iter())
                    .filter_map(|holding| {
                        check_arrival(run, [holder, receiver], receiver_view, &period, holding)
                    })
                    .collect();
                descriptions.extend(late_arrivals.into_iter().next());
            }
        }
    }
    descriptions
}
