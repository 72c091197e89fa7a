//! Chooses which offered blocks to save, and which stored ones to evict for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, BlockKey, KeyHash};
use kvmesh_core::template::Advertisement;
use kvmesh_store::StoredBlock;

use super::valuation::Valuation;
use crate::shared::Shared;

/// A new block must be this much more valuable than the one that it replaces. Every replacement
/// costs flash writes and a delta to each neighbor.
const REPLACEMENT_FACTOR: f64 = 2.5;
/// The same for starting a copy, which also costs a text pull and compute time.
const COPY_FACTOR: f64 = 4.0;
/// The value per token that a copy of an advertised template needs when the flash is nearly full.
/// It falls to 0 with the occupancy, so that the first templates do not take all of the flash.
const RESERVE_PRICE: f64 = 2e-5;
/// The budget at which the placement parameters were chosen: 48 MB of stand-in state.
const REFERENCE_BUDGET_TOKENS: f64 = 11_700.0;
/// A copy costs a delta to each neighbor whatever its size, so a box makes few and large ones.
const MIN_COPY_TOKENS: usize = 500;
/// How long an eviction price serves to screen templates.
const PRICE_LIFETIME_S: f64 = 600.0;

#[derive(Default)]
pub struct AdmissionPlan {
    pub admitted_keys: BTreeSet<BlockKey>,
    pub evicted_keys: Vec<BlockKey>,
}

pub fn plan_admission(shared: &Shared, offered_blocks: &[VerifiedBlock]) -> AdmissionPlan {
    if offered_blocks.is_empty() {
        return AdmissionPlan::default();
    }
    let offered_keys: BTreeSet<_> = offered_blocks.iter().map(|block| block.id().key).collect();
    let mut blocks = shared.store.list_blocks();
    // An offered block replaces a suspended one with its key.
    blocks.retain(|block| !offered_keys.contains(&block.id.key));
    let mut ranking = {
        let offered = offered_blocks.iter().map(|block| StoredBlock {
            id: *block.id(),
            size_bytes: shared.store.compute_size_bytes(block),
        });
        blocks.extend(offered);
        Ranking::new(shared, &blocks, offered_keys.clone())
    };
    let mut plan = AdmissionPlan {
        admitted_keys: offered_keys,
        evicted_keys: Vec::new(),
    };
    let mut used_bytes: u64 = blocks.iter().map(|block| block.size_bytes).sum();
    let reserve_price = if shared.policy.evicts_by_value {
        shared.get_reserve_price()
    } else {
        0.0
    };
    loop {
        let is_over_budget = used_bytes > shared.cache.budget_bytes;
        let weakest_offered = ranking.find_weakest(|key| plan.admitted_keys.contains(key));
        let victim = match weakest_offered {
            None => {
                plan.evicted_keys.clear();
                break;
            }
            Some((value, block)) if value < reserve_price => block,
            _ if is_over_budget => {
                ranking
                    .find_weakest(|_| true)
                    .expect("an offered block is left")
                    .1
            }
            _ => break,
        };
        ranking.remove_block(&victim.id);
        used_bytes -= victim.size_bytes;
        if !plan.admitted_keys.remove(&victim.id.key) {
            plan.evicted_keys.push(victim.id.key);
        }
    }
    *shared.cache.eviction_price.lock() = None;
    shared
        .cache
        .history
        .lock()
        .usage
        .prune_entries(blocks.len(), |key_hash| {
            ranking.held_blocks.contains(key_hash)
        });
    plan
}

type BlockValues = Vec<(KeyHash, f64)>;

/// Blocks by value. Removing one of a template's blocks changes the value of the others.
struct Ranking<'a> {
    valuation: Valuation<'a>,
    blocks: &'a [StoredBlock],
    offered_keys: BTreeSet<BlockKey>,
    held_blocks: BTreeSet<KeyHash>,
    values: BTreeMap<KeyHash, f64>,
    /// Each advertised template with a held block, and its part of `values`.
    templates: Vec<(Arc<Advertisement>, BlockValues)>,
}

impl<'a> Ranking<'a> {
    fn new(
        shared: &'a Shared,
        blocks: &'a [StoredBlock],
        offered_keys: BTreeSet<BlockKey>,
    ) -> Self {
        let ids: Vec<BlockId> = blocks.iter().map(|block| block.id).collect();
        let held_blocks: BTreeSet<_> = ids.iter().map(|id| id.key.to_key_hash()).collect();
        let valuation = Valuation::new(shared);
        if !shared.policy.evicts_by_value {
            let values = rank_by_recency(shared, &ids);
            return Self {
                valuation,
                blocks,
                offered_keys: BTreeSet::new(),
                held_blocks,
                values,
                templates: Vec::new(),
            };
        }
        let held_templates = shared
            .demand
            .advertisements
            .lock()
            .list_with_blocks(&held_blocks);
        let advertised_blocks = held_templates
            .iter()
            .flat_map(|template| {
                template
                    .key_hashes
                    .iter()
                    .map(|key_hash| (*key_hash, template.use_count))
            })
            .collect();
        let values = valuation.evaluate_own_use(&ids, &advertised_blocks);
        let templates = held_templates
            .into_iter()
            .map(|template| (template, Vec::new()))
            .collect();
        let mut ranking = Self {
            valuation,
            blocks,
            offered_keys,
            held_blocks,
            values,
            templates,
        };
        ranking.evaluate_templates(|_| true);
        ranking
    }

    fn evaluate_templates(&mut self, is_selected: impl Fn(&Advertisement) -> bool) {
        for (template, template_values) in self
            .templates
            .iter_mut()
            .filter(|(template, _)| is_selected(template))
        {
            let new_values = self
                .valuation
                .evaluate_template(template, &self.held_blocks);
            let old_values = std::mem::replace(template_values, new_values);
            for (key_hash, change) in old_values
                .iter()
                .map(|(key_hash, value)| (key_hash, -value))
                .chain(
                    template_values
                        .iter()
                        .map(|(key_hash, value)| (key_hash, *value)),
                )
            {
                *self.values.entry(*key_hash).or_default() += change;
            }
        }
    }

    /// Of equal blocks the last is weakest, because a prefix is useless without its front.
    fn find_weakest(&self, is_eligible: impl Fn(&BlockKey) -> bool) -> Option<(f64, StoredBlock)> {
        let get_value = |block: &StoredBlock| {
            let value = self
                .values
                .get(&block.id.key.to_key_hash())
                .map_or(0.0, |value| value.max(0.0));
            if self.offered_keys.contains(&block.id.key) {
                value / REPLACEMENT_FACTOR
            } else {
                value
            }
        };
        (self.blocks.iter())
            .filter(|block| {
                is_eligible(&block.id.key) && self.held_blocks.contains(&block.id.key.to_key_hash())
            })
            .map(|block| (get_value(block), *block))
            .min_by(|left, right| {
                left.0.total_cmp(&right.0).then(
                    right
                        .1
                        .id
                        .token_range()
                        .end
                        .cmp(&left.1.id.token_range().end),
                )
            })
    }

    fn remove_block(&mut self, id: &BlockId) {
        let key_hash = id.key.to_key_hash();
        self.held_blocks.remove(&key_hash);
        self.evaluate_templates(|template| template.key_hashes.contains(&key_hash));
    }
}

/// Least recently used first, except for published templates that the policy computes in advance.
fn rank_by_recency(shared: &Shared, blocks: &[BlockId]) -> BTreeMap<KeyHash, f64> {
    let pinned_blocks = shared.list_precomputed_blocks();
    let history = shared.cache.history.lock();
    (blocks.iter().map(|id| id.key.to_key_hash()))
        .filter_map(|key_hash| {
            Some((
                key_hash,
                history.usage.get(&key_hash)?.last_prompt_number as f64,
            ))
        })
        .chain(
            pinned_blocks
                .iter()
                .map(|id| (id.key.to_key_hash(), f64::INFINITY)),
        )
        .collect()
}

impl Shared {
    /// The cache budget as a multiple of [`REFERENCE_BUDGET_TOKENS`].
    pub fn get_relative_budget(&self) -> f64 {
        self.convert_to_tokens(self.cache.budget_bytes.max(1) as f64) / REFERENCE_BUDGET_TOKENS
    }

    /// The keys of the stored blocks, most valuable first.
    pub fn rank_stored_blocks(&self) -> Vec<BlockKey> {
        let blocks = self.store.list_blocks();
        let values = Ranking::new(self, &blocks, BTreeSet::new()).values;
        let get_value = |id: BlockId| {
            values
                .get(&id.key.to_key_hash())
                .map_or(0.0, |value| *value)
        };
        let mut ranked: Vec<_> = (blocks.iter())
            .map(|block| (get_value(block.id), block.id.index, block.id.key))
            .collect();
        ranked.sort_by(|left, right| right.0.total_cmp(&left.0).then(left.1.cmp(&right.1)));
        ranked.into_iter().map(|(.., key)| key).collect()
    }

    fn get_reserve_price(&self) -> f64 {
        let occupancy = self.store.get_used_bytes() as f64 / self.cache.budget_bytes.max(1) as f64;
        // A value is per prompt of one box, so it falls with the number of templates that fit.
        (RESERVE_PRICE / self.get_relative_budget().powi(2) * occupancy.sqrt())
            .max(f64::MIN_POSITIVE)
    }

    /// Predicts whether [`plan_admission`] would save enough of `template` to be worth a job.
    pub fn is_worth_computing(
        &self,
        valuation: &Valuation,
        template: &Advertisement,
        stored_blocks: &BTreeSet<KeyHash>,
    ) -> bool {
        let mut new_blocks: BTreeMap<_, _> = (template.iter_blocks())
            .filter(|(key_hash, ..)| !stored_blocks.contains(key_hash))
            .map(|(key_hash, token_count, _)| (key_hash, token_count))
            .collect();
        let mut held_blocks: BTreeSet<_> = template.key_hashes.iter().copied().collect();
        // The front of a short template is computed during the fetch, and is rarely worth a copy.
        let minimum_tokens = (new_blocks.values().sum::<usize>() / 2).clamp(1, MIN_COPY_TOKENS);
        let price = COPY_FACTOR
            * self.get_churn_factor()
            * self.get_reserve_price().max(self.get_eviction_price());
        while new_blocks.values().sum::<usize>() >= minimum_tokens {
            let values = valuation
                .evaluate_template(template, &held_blocks)
                .into_iter();
            let new_values = values.filter(|(key_hash, _)| new_blocks.contains_key(key_hash));
            let Some((key_hash, _)) = new_values
                .filter(|(_, value)| *value < price)
                .min_by(|left, right| left.1.total_cmp(&right.1))
            else {
                return true;
            };
            new_blocks.remove(&key_hash);
            held_blocks.remove(&key_hash);
        }
        false
    }

    /// The value of the last block that must go to make room for two full blocks, or 0.
    fn get_eviction_price(&self) -> f64 {
        let now_s = self.get_uptime_s();
        if let Some((price, _)) = self
            .cache
            .eviction_price
            .lock()
            .filter(|(_, at_s)| now_s - at_s < PRICE_LIFETIME_S)
        {
            return price;
        }
        let needed_bytes = (2 * BLOCK_TOKENS * self.model_info.state_bytes_per_token) as u64;
        let mut free_bytes = self
            .cache
            .budget_bytes
            .saturating_sub(self.store.get_used_bytes());
        let mut price = 0.0;
        if free_bytes < needed_bytes {
            let blocks = self.store.list_blocks();
            let mut ranking = Ranking::new(self, &blocks, BTreeSet::new());
            while let Some((value, block)) = ranking.find_weakest(|_| free_bytes < needed_bytes) {
                ranking.remove_block(&block.id);
                (price, free_bytes) = (value, free_bytes + block.size_bytes);
            }
        }
        *self.cache.eviction_price.lock() = Some((price, now_s));
        price
    }
}
