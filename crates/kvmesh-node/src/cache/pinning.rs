//! The published templates that every box keeps, whatever its neighbors hold.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::digest::Digest;
use kvmesh_core::key::KeyHash;
use kvmesh_core::template::compute_rank;

use crate::shared::Shared;

const PINNED_BUDGET_SHARE: f64 = 0.5;
/// Every box computes and saves a pinned text at once, outside the planner's packet budget.
const MAX_PINNED_TEXT_COUNT: usize = 8;

impl Shared {
    /// Pins a few texts, or else those with at least an eighth of the published texts' demand. Without
    /// the planner, the budget is filled with the texts used last and then with a box's own choice.
    pub fn update_pinned_blocks(&self) -> Arc<BTreeSet<KeyHash>> {
        let mut texts = self.get_published_texts();
        texts.retain(|_| self.policy.precomputes_published || self.policy.evicts_by_value);
        let mut free_tokens =
            PINNED_BUDGET_SHARE * self.convert_to_tokens(self.cache.budget_bytes as f64);
        let text_count = texts.iter().filter(|text| !text.is_staged).count();
        let fits = self.published.lock().count_tokens() as f64 <= free_tokens;
        let mut demands = self.demand.advertisements.lock().sum_demands(&texts);
        for (text, demand) in texts.iter().zip(&mut demands) {
            *demand += self.published.lock().count_extensions(text) as f64;
        }
        let total_demand: f64 = (texts.iter().zip(&demands))
            .filter_map(|(text, demand)| (!text.is_staged).then_some(demand))
            .sum();
        let is_selective =
            self.policy.evicts_by_value && (!fits || text_count > MAX_PINNED_TEXT_COUNT);
        let mut texts: Vec<_> = (texts.into_iter().zip(demands))
            .filter(|(_, demand)| {
                !is_selective || demand * MAX_PINNED_TEXT_COUNT as f64 >= total_demand
            })
            .collect();
        texts.sort_by_cached_key(|(text, demand)| {
            let usage = self.cache.history.lock().usage.get(&text.get_anchor());
            (
                text.is_staged,
                Reverse(*demand as u64),
                Reverse(usage.map(|usage| usage.last_prompt_number)),
                compute_rank(&Digest(text.get_last_block().key.0), &self.local_id()),
            )
        });
        let mut key_hashes = BTreeSet::new();
        for id in texts.iter().flat_map(|(text, _)| &text.blocks) {
            if !key_hashes.contains(&id.key.to_key_hash()) {
                free_tokens -= f64::from(id.token_count);
                key_hashes.extend((free_tokens >= 0.0).then(|| id.key.to_key_hash()));
            }
        }
        let key_hashes = Arc::new(key_hashes);
        *self.cache.pinned_blocks.lock() = key_hashes.clone();
        key_hashes
    }
}
