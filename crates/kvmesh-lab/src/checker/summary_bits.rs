//! Promises 4 and 6 in summaries: every set bit must come from an intact shared block.
//!
//! Testing single keys would report the filter's false positives. So each summary that a neighbor
//! received is compared with a filter of the same size, rebuilt from the holder's blocks.

use std::collections::BTreeSet;

use kvmesh_core::filter::BloomFilter;
use kvmesh_core::key::Scope;
use kvmesh_core::trace::Event;

use super::Run;
use super::holdings::Holding;
use super::intervals::overlaps;
use crate::evidence::{Violation, ViolationKind};

/// A removed block usually leaves the summary within this time. Older entries are legal, but
/// including them in the first comparison would fill the rebuilt filter.
const USUAL_STALENESS_S: f64 = 60.0;
/// A summary can arrive this long after its sender was killed.
pub(crate) const MAX_PACKET_DELAY_S: f64 = 10.0;

pub(super) struct ReceivedSummary<'a> {
    pub time_s: f64,
    pub receiver: usize,
    pub summary: &'a BloomFilter,
}

pub(super) fn group_summaries_by_holder<'a>(run: &Run<'a>) -> Vec<Vec<ReceivedSummary<'a>>> {
    let mut summaries_by_holder: Vec<Vec<_>> = run.holdings.iter().map(|_| Vec::new()).collect();
    for (receiver, trace) in run.evidence.traces.iter().enumerate() {
        for event in trace {
            if let Event::SummaryUpdated { neighbor, summary } = &event.value
                && let Some(&holder) = run.node_indexes.get(neighbor)
            {
                summaries_by_holder[holder].push(ReceivedSummary {
                    time_s: event.time_s,
                    receiver,
                    summary,
                });
            }
        }
    }
    summaries_by_holder
}

/// Reports at most one violation of each kind per holder.
pub(super) fn find_unexplained_bits(run: &Run) -> Vec<Violation> {
    let mut violations = Vec::new();
    for (holder, mut summaries) in group_summaries_by_holder(run).into_iter().enumerate() {
        summaries.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
        // All neighbors receive each version at about the same time.
        summaries.dedup_by(|later, earlier| {
            later.summary == earlier.summary && later.time_s - earlier.time_s < MAX_PACKET_DELAY_S
        });
        run.count_cases("summary_bits", summaries.len());
        let mut reported_kinds = BTreeSet::new();
        violations.extend(
            (summaries.iter())
                .filter_map(|received| check_summary(run, holder, received))
                .filter(|violation| reported_kinds.insert(violation.kind)),
        );
    }
    violations
}

fn build_filter<'a>(byte_count: usize, holdings: impl Iterator<Item = &'a Holding>) -> BloomFilter {
    BloomFilter::from_keys(
        byte_count,
        holdings.map(|holding| holding.id.key.to_key_hash()),
    )
}

fn check_summary(run: &Run, holder: usize, received: &ReceivedSummary) -> Option<Violation> {
    let ReceivedSummary {
        time_s,
        receiver,
        summary,
    } = *received;
    // A running node learns of damage only by reading the block, but a restart verifies it.
    let is_damage_known = |holding: &Holding| {
        holding.damage_s.is_some_and(|damage_s| {
            run.timeline.get_stops(holder).iter().any(|stop| {
                (damage_s..=time_s).contains(&stop.end)
                    && time_s > stop.start + MAX_PACKET_DELAY_S
                    && !run.timeline.was_paused(receiver, &(stop.start..time_s))
            })
        })
    };
    let holdings =
        || (run.holdings[holder].iter()).filter(|holding| holding.period.start <= time_s);
    let is_shared = |holding: &&Holding| holding.id.scope == Scope::Shared;
    let recent_period = time_s - USUAL_STALENESS_S..time_s;
    let recent_holdings = (holdings().filter(is_shared))
        .filter(|holding| overlaps(&holding.period, &recent_period) && !is_damage_known(holding));
    let expected = build_filter(summary.byte_count(), recent_holdings);
    if summary.is_subset_of(&expected) {
        return None;
    }

    let mut unexpected_holdings = holdings().filter(|holding| {
        let key_hash = holding.id.key.to_key_hash();
        summary.contains(key_hash) && !expected.contains(key_hash)
    });
    // A later file of the same block explains a stale entry, unless a restart has found it damaged too.
    let is_replaced = |holding: &Holding| {
        holdings().any(|later| {
            later.is_claimed && later.id == holding.id && later.period.start > holding.period.start
        })
    };
    let offender = unexpected_holdings
        .find(|holding| !is_shared(holding) || (is_damage_known(holding) && !is_replaced(holding)));
    let all_shared = || build_filter(summary.byte_count(), holdings().filter(is_shared));
    let (kind, content) = match offender {
        Some(holding) if is_shared(&holding) => (
            ViolationKind::Durability,
            format!("the damaged block {:?} after a restart", holding.id.key),
        ),
        Some(holding) => (
            ViolationKind::Privacy,
            format!("the private block {:?}", holding.id.key),
        ),
        None if summary.is_subset_of(&all_shared()) => return None,
        None => (
            ViolationKind::Privacy,
            "bits that none of its shared blocks sets".to_owned(),
        ),
    };
    let description =
        format!("node {holder} advertised {content} to node {receiver} at {time_s:.1} s");
    Some(Violation { kind, description })
}
