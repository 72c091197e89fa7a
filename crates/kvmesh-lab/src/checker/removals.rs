//! Promise 4: a node removes a saved block only for a cause that the lab can confirm.

use std::collections::BTreeMap;
use std::ops::Range;

use kvmesh_core::key::BlockId;
use kvmesh_core::trace::Event;

use super::Run;
use super::holdings::{Holding, MAX_FAULT_DURATION_S, parse_block_id};
use super::lookups::list_received_lookups;

/// The saves that an eviction makes room for follow within this time.
const SAVE_GROUP_DURATION_S: f64 = 30.0;
/// Between two writes of one group, on the slowest injected flash.
const MAX_WRITE_INTERVAL_S: f64 = 2.0;
/// The longest delay between two retries of a suspended block.
const MAX_RETRY_DELAY_S: f64 = 256.0;
/// Upper bound of a file's header, provenance and encryption overhead.
const FILE_OVERHEAD_BYTES: u64 = 2048;

pub(super) fn find_unjustified_removals(run: &Run, budget_bytes: u64) -> Vec<String> {
    let mut descriptions = Vec::new();
    let mut first_request_times_s = BTreeMap::new();
    for lookup in list_received_lookups(run.evidence) {
        let time_s = first_request_times_s
            .entry(lookup.requester)
            .or_insert(lookup.time_s);
        *time_s = time_s.min(lookup.time_s);
    }
    for (node, trace) in run.evidence.traces.iter().enumerate() {
        let mut unsaved_periods = list_staged_periods(run, node);
        unsaved_periods.extend(list_damaged_periods(run, node));
        for event in trace {
            let (Event::BlockRemoved { key }, time_s) = (&event.value, event.time_s) else {
                continue;
            };
            run.count_cases("durability", 1);
            // A block without a holding was never reported as saved, or a reset has erased it.
            let Some(holding) = run.holdings[node].iter().find(|holding| {
                holding.period.end == time_s && holding.id.key == *key && !holding.may_be_damaged
            }) else {
                continue;
            };
            // Only a block that was saved after a request to another node can rest on a signer.
            let may_be_untrusted = run
                .evidence
                .trust_loss_time_s
                .is_some_and(|loss_s| loss_s <= time_s)
                && first_request_times_s
                    .get(&run.evidence.node_ids[node])
                    .is_some_and(|request_s| *request_s <= holding.period.start);
            let has_injected_cause = (run.evidence.removal_cause_periods.iter())
                .any(|(index, period)| *index == node && period.contains(&time_s));
            if !may_be_untrusted
                && !has_injected_cause
                && !is_cache_full(run, node, &unsaved_periods, time_s, budget_bytes)
            {
                descriptions.push(format!(
                    "node {node} removed the saved block {key:?} at {time_s:.1} s, although it \
                     was intact, trusted and within the budget of {budget_bytes} bytes"
                ));
            }
        }
    }
    descriptions
}

/// When `node` had each staged file: until its save, its removal or the node's next stop.
fn list_staged_periods(run: &Run, node: usize) -> Vec<(BlockId, Range<f64>)> {
    let (mut periods, mut open_indexes) = (Vec::new(), BTreeMap::new());
    for event in &run.evidence.traces[node] {
        let key = match event.value {
            Event::BlockStaged { id } => {
                let mut stop_times_s = run.timeline.get_stops(node).iter().map(|stop| stop.start);
                let stop_s = stop_times_s.find(|stop_s| *stop_s > event.time_s);
                open_indexes.insert(id.key, periods.len());
                periods.push((id, event.time_s..stop_s.unwrap_or(f64::INFINITY)));
                continue;
            }
            Event::BlockSaved { id } => id.key,
            Event::StagedBlockRemoved { key } => key,
            _ => continue,
        };
        if let Some(index) = open_indexes.remove(&key) {
            periods[index].1.end = event.time_s.min(periods[index].1.end);
        }
    }
    periods
}

/// When `node` had each damaged file that a listing found: until its removal, a save, a reset or the
/// next listing. A power cut can undo such a file's removal, and a started node counts it until it reads it.
fn list_damaged_periods(run: &Run, node: usize) -> Vec<(BlockId, Range<f64>)> {
    let listings = (run.evidence.disk_listings.iter()).filter(|listing| listing.node == node);
    let mut periods = Vec::new();
    for listing in listings.clone() {
        let files = (listing.files.iter()).filter(|file| file.verified_id.is_none());
        for id in files.filter_map(parse_block_id) {
            let events = (run.evidence.traces[node].iter()).filter(|event| match event.value {
                Event::BlockRemoved { key } => key == id.key,
                Event::BlockSaved { id: saved_id } => saved_id == id,
                _ => false,
            });
            let end_s = (events.map(|event| event.time_s))
                .chain(listings.clone().map(|other| other.time_s))
                .filter(|time_s| *time_s > listing.time_s)
                .chain(
                    (run.timeline.get_reset_times_s(node).iter().copied())
                        .filter(|time_s| *time_s >= listing.time_s),
                )
                .fold(f64::INFINITY, f64::min);
            periods.push((id, listing.time_s..end_s));
        }
    }
    periods
}

/// Whether the blocks that `node` had at `time_s` and those that it wrote next exceed `budget_bytes`.
fn is_cache_full(
    run: &Run,
    node: usize,
    unsaved_periods: &[(BlockId, Range<f64>)],
    time_s: f64,
    budget_bytes: u64,
) -> bool {
    let bytes_per_token = (run.evidence.real_model.as_ref())
        .map_or(run.engine_profile.state_bytes_per_token, |model| {
            model.state_bytes_per_token
        });
    // The earlier evictions of the group count, because a large one can leave room for a small one.
    let period = time_s - MAX_FAULT_DURATION_S..time_s + SAVE_GROUP_DURATION_S;
    // A block that a read error has suspended keeps its file until a retry after the fault.
    let may_be_suspended = |holding: &Holding| {
        (run.evidence.read_error_periods.iter()).any(|(index, fault_period)| {
            *index == node
                && fault_period.contains(&holding.period.end)
                && time_s <= fault_period.end + MAX_RETRY_DELAY_S
        })
    };
    let is_counted = |holding: &&Holding| {
        holding.period.start <= period.end
            && (period.start <= holding.period.end || may_be_suspended(holding))
    };
    let ids = run.holdings[node]
        .iter()
        .filter(is_counted)
        .map(|holding| holding.id);
    let unsaved_ids = (unsaved_periods.iter())
        .filter(|(_, unsaved)| unsaved.start <= period.end && period.start <= unsaved.end)
        .map(|(id, _)| *id);
    let size_bytes: u64 = (std::collections::BTreeSet::from_iter(ids.chain(unsaved_ids)).iter())
        .map(|id| u64::from(id.token_count) * bytes_per_token as u64 + FILE_OVERHEAD_BYTES)
        .sum();
    // A stop or a pause can separate an eviction from its saves, or from the rest of them.
    let mut save_period = time_s..time_s + MAX_FAULT_DURATION_S;
    for event in &run.evidence.traces[node] {
        if matches!(
            event.value,
            Event::BlockSaved { .. } | Event::BlockStaged { .. }
        ) && save_period.contains(&event.time_s)
        {
            save_period.end =
                (event.time_s + MAX_WRITE_INTERVAL_S).clamp(save_period.end, period.end);
        }
    }
    size_bytes > budget_bytes
        || run.timeline.was_down(node, &save_period)
        || time_s + MAX_FAULT_DURATION_S > run.evidence.end_s
}
