//! Promise 5: a saved block appears in the neighbors' copies of the summary within 30 s, and
//! stays in them.
//!
//! A summary is owed while two nodes list each other as neighbors, both run, and packets can travel
//! between them. The 30 s count from the save, or from the start of such a period.

use std::collections::BTreeMap;
use std::ops::Range;

use kvmesh_core::filter::{BloomFilter, FilterKey};
use kvmesh_core::key::Scope;
use kvmesh_core::trace::Event;

use super::holdings::Holding;
use super::servability::list_servable_holdings;
use super::{Intervals, Run};

const MAX_CATALOG_DELAY_S: f64 = 30.0;
/// For the blocks from before a power cut of all nodes, after which every catalog is rebuilt at once.
const MAX_POWER_CUT_RECOVERY_S: f64 = 60.0;

/// What one node knew of one neighbor.
#[derive(Default)]
struct NeighborView<'a> {
    /// When the node listed the neighbor.
    listed_periods: Intervals,
    /// The node's copy of the neighbor's summary from each time on, in order of time.
    summaries: Vec<(f64, Option<&'a BloomFilter>)>,
    /// The elements of `summaries` that may lack a key of their predecessor.
    shrinking_summaries: Vec<(f64, Option<&'a BloomFilter>)>,
}

impl NeighborView<'_> {
    fn set_listed(&mut self, time_s: f64, is_listed: bool) {
        if !is_listed && self.listed_periods.is_active() {
            self.summaries.push((time_s, None));
        }
        self.listed_periods.set_active(time_s, is_listed);
    }

    fn count_updates_until(&self, time_s: f64) -> usize {
        (self.summaries).partition_point(|(update_s, _)| *update_s <= time_s)
    }

    fn index_shrinking_summaries(&mut self) {
        let may_lose_key = |pair: &&[(f64, Option<&BloomFilter>)]| {
            (pair[0].1.zip(pair[1].1)).is_none_or(|(old, new)| {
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
        let has_block = |(_, summary): &&(f64, Option<&BloomFilter>)| contains_block(*summary, key);
        let (earlier, later) = self
            .summaries
            .split_at(self.count_updates_until(period.end));
        let during = &earlier[self.count_updates_until(period.start).saturating_sub(1)..];
        let arrival = (during.iter().rev().take_while(has_block).last())
            .or_else(|| later.iter().find(has_block));
        arrival.map(|(time_s, _)| time_s.max(period.start))
    }
}

fn contains_block(summary: Option<&BloomFilter>, key: FilterKey) -> bool {
    summary.is_some_and(|summary| summary.contains(key))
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
            (views.values_mut()).for_each(|view| view.set_listed(start_s, false));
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
                for (neighbor, view) in &mut views {
                    view.set_listed(time_s, indexes.contains(neighbor));
                }
            }
            Event::SummaryUpdated { neighbor, summary } => {
                if let Some(&neighbor) = run.node_indexes.get(neighbor) {
                    let view = views.entry(neighbor).or_default();
                    view.summaries.push((event.time_s, Some(summary)));
                }
            }
            _ => {}
        }
    }
    (views.values_mut()).for_each(NeighborView::index_shrinking_summaries);
    views
}

/// Returns the periods in which `holder` owed its summary to `receiver`.
fn list_connected_periods(
    run: &Run,
    [holder, receiver]: [usize; 2],
    [holder_view, receiver_view]: [&NeighborView; 2],
) -> Vec<Range<f64>> {
    let mut periods = Vec::new();
    for first in holder_view.listed_periods.iter() {
        for second in receiver_view.listed_periods.iter() {
            let end_s = first.end.min(second.end).min(run.evidence.end_s);
            periods.push(first.start.max(second.start)..end_s);
        }
    }
    run.timeline.subtract_outages([holder, receiver], periods)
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
            for period in list_connected_periods(run, [holder, receiver], pair_views) {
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
