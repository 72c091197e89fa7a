//! Promise 4: a block that was reported saved is intact on flash after a crash.

use std::collections::BTreeSet;

use super::Run;
use super::holdings::{MAX_FAULT_DURATION_S, parse_block_id};
use crate::evidence::DiskListing;

pub(super) fn find_lost_blocks(run: &Run) -> Vec<String> {
    let corrupted_names: BTreeSet<_> = (run.evidence.corrupted_files.iter())
        .map(|corruption| (corruption.value.node, &corruption.value.file.name))
        .collect();
    let mut descriptions = Vec::new();
    for listing in &run.evidence.disk_listings {
        let DiskListing { node, time_s, .. } = *listing;
        let mut listed_keys = BTreeSet::new();
        for file in &listing.files {
            let Some(id) = parse_block_id(file) else {
                continue;
            };
            listed_keys.insert(id.key);
            if file.verified_id.is_none() && !corrupted_names.contains(&(node, &file.name)) {
                descriptions.push(format!(
                    "node {node} had committed a damaged file of block {:?} at {time_s:.1} s",
                    id.key
                ));
            }
        }
        let is_after_reset = (run.timeline.get_reset_times_s(node).iter())
            .any(|reset_s| (0.0..=MAX_FAULT_DURATION_S).contains(&(time_s - reset_s)));
        for holding in &run.holdings[node] {
            if holding.is_claimed
                && holding.period.contains(&time_s)
                && !holding.may_be_damaged
                && !is_after_reset
            {
                run.count_cases("durability", 1);
                if listed_keys.contains(&holding.id.key) {
                    continue;
                }
                descriptions.push(format!(
                    "node {node} reported block {:?} saved at {:.1} s, but had no file of it at \
                     {time_s:.1} s",
                    holding.id.key, holding.period.start
                ));
            }
        }
    }
    descriptions
}
