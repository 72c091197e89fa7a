//! Promise 5: a saved block appears in the neighbors' copies of the summary within 30 s.
//!
//! A summary is owed while two nodes list each other as neighbors, both run, and packets can travel
//! between them. The 30 s count from the save, or from the start of such a period.

use std::collections::BTreeMap;
use std::ops::Range;

use kvmesh_core::filter::BloomFilter;
use kvmesh_core::key::{BlockId, Scope};
use kvmesh_core::trace::Event;

use super::Run;

const MAX_CATALOG_DELAY_S: f64 = 30.0;
/// For the blocks from before a power cut of all nodes, after which every catalog is rebuilt at once.
const MAX_POWER_CUT_RECOVERY_S: f64 = 60.0;

/// What one node knew of one neighbor.
#[derive(Default)]
struct NeighborView<'a> {
    /// When the node listed the neighbor.
    listed_periods: Vec<Range<f64>>,
    /// The node's copy of the neighbor's summary from each time on, in order of time.
    summaries: Vec<(f64, Option<&'a BloomFilter>)>,
}

impl NeighborView<'_> {
    fn set_listed(&mut self, time_s: f64, is_listed: bool) {
        let last_period = self.listed_periods.last_mut();
        match last_period.filter(|period| period.end.is_infinite()) {
            Some(period) if !is_listed => {
                period.end = time_s;
                self.summaries.push((time_s, None));
            }
            None if is_listed => self.listed_periods.push(time_s..f64::INFINITY),
            _ => {}
        }
    }

    fn describe_arrival(&self, id: &BlockId, deadline_s: f64) -> String {
        let arrival = self.summaries.iter().find(|(time_s, summary)| {
            *time_s > deadline_s
                && summary.is_some_and(|summary| summary.contains(id.key.to_key_hash()))
        });
        arrival.map_or("it never arrived".into(), |(time_s, _)| {
            format!("it arrived {:.1} s late", time_s - deadline_s)
        })
    }

    fn get_summary(&self, time_s: f64) -> Option<&BloomFilter> {
        let count = (self.summaries).partition_point(|(update_s, _)| *update_s <= time_s);
        self.summaries[..count].last()?.1
    }
}

/// Returns the views of `node`, by the neighbor's index.
fn list_views<'a>(run: &Run<'a>, node: usize) -> BTreeMap<usize, NeighborView<'a>> {
    let mut views = BTreeMap::<_, NeighborView>::new();
    let stops = run.timeline.get_stops(node).iter();
    let mut start_times_s = stops.map(|stop| stop.end).peekable();
    for event in &run.evidence.traces[node] {
        // A new process has no neighbors and no summaries until it reports them.
        while let Some(start_s) = start_times_s.next_if(|&start_s| start_s <= event.time_s) {
            (views.values_mut()).for_each(|view| view.set_listed(start_s, false));
        }
        match &event.value {
            Event::NeighborsChanged { neighbors } => {
                let indexes = neighbors.iter().filter_map(|id| run.node_indexes.get(id));
                let indexes: Vec<usize> = indexes.copied().collect();
                for &neighbor in &indexes {
                    views.entry(neighbor).or_default();
                }
                for (neighbor, view) in &mut views {
                    view.set_listed(event.time_s, indexes.contains(neighbor));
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
    views
}

/// Returns the periods in which `holder` owed its summary to `receiver`.
fn list_connected_periods(
    run: &Run,
    [holder, receiver]: [usize; 2],
    [holder_view, receiver_view]: [&NeighborView; 2],
) -> Vec<Range<f64>> {
    let mut periods = Vec::new();
    for first in &holder_view.listed_periods {
        for second in &receiver_view.listed_periods {
            let end_s = first.end.min(second.end).min(run.evidence.end_s);
            periods.push(first.start.max(second.start)..end_s);
        }
    }
    run.timeline.subtract_outages([holder, receiver], periods)
}

fn compute_deadline_s(run: &Run, saved_s: f64, connected_s: f64) -> f64 {
    (run.timeline.get_power_cuts().iter())
        .filter(|cut| saved_s <= cut.start && cut.end <= connected_s)
        .map(|cut| cut.end + MAX_POWER_CUT_RECOVERY_S)
        .fold(saved_s.max(connected_s) + MAX_CATALOG_DELAY_S, f64::max)
}

/// Reports at most one block per pair of nodes and connected period.
pub(super) fn find_late_summaries(run: &Run) -> Vec<String> {
    let views: Vec<_> = (0..run.holdings.len())
        .map(|node| list_views(run, node))
        .collect();
    let mut descriptions = Vec::new();
    for (holder, holder_views) in views.iter().enumerate() {
        let owed_holdings: Vec<_> = (run.holdings[holder].iter())
            .filter(|holding| holding.id.scope == Scope::Shared)
            .filter(|holding| holding.is_claimed && !holding.may_be_damaged)
            .collect();
        for (&receiver, holder_view) in holder_views {
            let Some(receiver_view) = views[receiver].get(&holder) else {
                continue;
            };
            let pair_views = [holder_view, receiver_view];
            for period in list_connected_periods(run, [holder, receiver], pair_views) {
                descriptions.extend(owed_holdings.iter().find_map(|holding| {
                    let deadline_s = compute_deadline_s(run, holding.period.start, period.start);
                    let is_due = deadline_s < holding.period.end.min(period.end);
                    run.count_cases("catalog_delay", is_due.into());
                    let is_late = is_due
                        && !(receiver_view.get_summary(deadline_s))
                            .is_some_and(|summary| summary.contains(holding.id.key.to_key_hash()));
                    is_late.then(|| {
                        let arrival = receiver_view.describe_arrival(&holding.id, deadline_s);
                        format!(
                            "at {deadline_s:.1} s, node {receiver}'s catalog lacked block {:?}, \
                             which its neighbor {holder} saved at {:.1} s; they were connected \
                             since {:.1} s; {arrival}",
                            holding.id.key, holding.period.start, period.start
                        )
                    })
                }));
            }
        }
    }
    descriptions
}
