//! When each saved block had the signatures that a requester needs, according to its holder.
//! `fuzz::serving` compares these claims with what the holder serves.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kvmesh_core::filter::BloomFilter;
use kvmesh_core::key::{BlockKey, Scope};
use kvmesh_core::trace::Event;

use super::holdings::Holding;
use super::summary_bits::{ReceivedSummary, group_summaries_by_holder};
use super::{Intervals, Run, subtract_periods};

/// A block that loses its signatures stays in the summary for up to this long per member.
const REMOVAL_DELAY_PER_NODE_S: f64 = 2.0;
/// For the publication of that removal, and for packets in flight.
const REMOVAL_MARGIN_S: f64 = 60.0;

fn list_withheld_periods(run: &Run, node: usize) -> BTreeMap<BlockKey, Intervals> {
    let mut withheld_periods = BTreeMap::<_, Intervals>::new();
    for event in &run.evidence.traces[node] {
        if let Event::BlockWithheld { key } | Event::BlockServable { key } = event.value {
            let is_withheld = matches!(event.value, Event::BlockWithheld { .. });
            (withheld_periods.entry(key).or_default()).set_active(event.time_s, is_withheld);
        }
    }
    withheld_periods
}

/// The holdings of `node`, without the periods in which it withheld their blocks.
pub(super) fn list_servable_holdings(run: &Run, node: usize) -> Vec<Holding> {
    let withheld_periods = list_withheld_periods(run, node);
    let mut holdings = Vec::new();
    for holding in &run.holdings[node] {
        let excluded = (withheld_periods.get(&holding.id.key).into_iter())
            .flat_map(|periods| periods.iter().cloned());
        let periods = subtract_periods([holding.period.clone()].into(), excluded);
        holdings.extend((periods.into_iter()).map(|period| Holding { period, ..*holding }));
    }
    holdings
}

/// Reports, once per holder, a received summary with bits that only withheld blocks explain.
pub(super) fn find_advertised_withheld_blocks(run: &Run) -> Vec<String> {
    let node_count = run.settings.get_zone_nodes(0).len();
    let max_staleness_s = REMOVAL_MARGIN_S + REMOVAL_DELAY_PER_NODE_S * node_count as f64;
    let check_holder = |(holder, summaries): (usize, Vec<ReceivedSummary>)| {
        let withheld_periods = list_withheld_periods(run, holder);
        let mut first_servable_times_s = BTreeMap::new();
        for event in &run.evidence.traces[holder] {
            if let Event::BlockServable { key } = event.value {
                first_servable_times_s.entry(key).or_insert(event.time_s);
            }
        }
        summaries.into_iter().find_map(
            |ReceivedSummary {
                 time_s,
                 receiver,
                 summary,
             }| {
                let is_forbidden = |key: &BlockKey, period: &Range<f64>| {
                    let may_be_stale = time_s < period.start + max_staleness_s
                        || [holder, receiver].iter().any(|node| {
                            run.timeline
                                .was_paused(*node, &(time_s - max_staleness_s..time_s))
                        });
                    let was_servable =
                        (first_servable_times_s.get(key)).is_some_and(|first_s| *first_s <= time_s);
                    period.contains(&time_s) && !(was_servable && may_be_stale)
                };
                let forbidden_keys: BTreeSet<_> = (withheld_periods.iter())
                    .filter(|(key, periods)| periods.iter().any(|period| is_forbidden(key, period)))
                    .map(|(key, _)| *key)
                    .collect();
                run.count_cases("withheld_block", forbidden_keys.len());
                let mut keys = forbidden_keys
                    .iter()
                    .filter(|key| summary.contains(key.to_key_hash()))
                    .peekable();
                keys.peek()?;
                let other_hashes = (run.holdings[holder].iter().map(|holding| holding.id))
                    .filter(|id| id.scope == Scope::Shared && !forbidden_keys.contains(&id.key))
                    .map(|id| id.key.to_key_hash());
                let explained = BloomFilter::from_keys(summary.byte_count(), other_hashes);
                let key = keys.find(|key| !explained.contains(key.to_key_hash()))?;
                Some(format!(
                    "node {holder} advertised block {key:?}, which lacks its signatures, to node \
                 {receiver} at {time_s:.1} s"
                ))
            },
        )
    };
    (group_summaries_by_holder(run).into_iter().enumerate())
        .filter_map(check_holder)
        .collect()
}
