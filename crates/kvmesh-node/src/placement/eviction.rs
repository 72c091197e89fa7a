//! Values the stored and offered blocks, and decides which of them stay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use derive_new::new;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::eviction::{
    ValuedBlock, demote_excess_private_blocks, select_victims_with_protection, sort_by_value,
};
use kvmesh_core::key::{BlockId, BlockKey, KeyHash, Scope};
use rustc_hash::FxHashMap;

use super::pinning::Pinner;
use super::valuation::{Valuation, Valuator};
use crate::cache::BlockCache;
use crate::environment::Environment;
use crate::templates::TemplateRegistry;

/// A new block must be this much more valuable than the one that it replaces. Every replacement
/// costs flash writes and a delta to each neighbor.
const REPLACEMENT_FACTOR: f64 = 2.0;
/// Ranks popular blocks above all other unpinned ones, and keeps their order.
const POPULARITY_FACTOR: f64 = 1e100;

pub struct AdmissionPlan {
    pub admitted_keys: BTreeSet<BlockKey>,
    pub evicted_keys: Vec<BlockKey>,
    /// Whether one of those is a shared block with a value, whose loss the neighbors must learn of.
    pub needs_delta: bool,
}

#[derive(new)]
pub struct Evictor {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    cache: Arc<BlockCache>,
    pinner: Arc<Pinner>,
    valuator: Arc<Valuator>,
}

impl Evictor {
    pub fn plan_admission(&self, offered_blocks: &[VerifiedBlock]) -> AdmissionPlan {
        let offered_blocks: &Vec<_> = &(offered_blocks.iter())
            .filter(|block| !block.id().is_provisional())
            .cloned()
            .collect();
        let mut plan = AdmissionPlan {
            admitted_keys: offered_blocks.iter().map(|block| block.id().key).collect(),
            evicted_keys: Vec::new(),
            needs_delta: false,
        };
        let sizes = (offered_blocks.iter()).map(|block| self.env.store.compute_size_bytes(block));
        let mut budget_bytes = self.env.store.get_eviction_budget_bytes();
        if self.env.store.get_used_bytes() + sizes.sum::<u64>() <= budget_bytes {
            return plan;
        }
        if let Some(limit_bytes) = self.env.store.get_suspended_eviction_limit() {
            if !offered_blocks.is_empty() || self.env.store.get_used_bytes() <= limit_bytes {
                plan.admitted_keys.clear();
                return plan;
            }
            budget_bytes = limit_bytes;
        }
        let mut blocks = self.rank_blocks(offered_blocks);
        let usage_table = self.cache.lock_usage();
        let is_popular = |id: &BlockId| usage_table.is_popular(&id.key.to_key_hash());
        let is_budget_lowered = self.env.store.get_used_bytes() > budget_bytes;
        for block in &mut blocks {
            if is_budget_lowered && is_popular(&block.id) {
                block.value = (block.value + 1.0) * POPULARITY_FACTOR;
            } else if block.is_offered && self.env.policy.evicts_by_value {
                block.value /= REPLACEMENT_FACTOR;
            }
        }
        let is_one_off = |id: &BlockId| usage_table.is_one_off(&id.key.to_key_hash());
        let victims = select_victims_with_protection(blocks, budget_bytes, is_one_off, is_popular);
        for victim in victims {
            if !plan.admitted_keys.remove(&victim.id.key) {
                plan.evicted_keys.push(victim.id.key);
                plan.needs_delta |= victim.id.scope == Scope::Shared && victim.value > 0.0;
            }
        }
        plan
    }

    /// Least recently used first.
    fn evaluate_recency(&self, blocks: &[BlockId]) -> FxHashMap<KeyHash, f64> {
        let usage_table = self.cache.lock_usage();
        (blocks.iter().map(|id| id.key.to_key_hash()))
            .filter_map(|key_hash| {
                Some((
                    key_hash,
                    usage_table.get(&key_hash)?.last_prompt_number as f64,
                ))
            })
            .collect()
    }

    /// The stored blocks and `offered_blocks`, least valuable first.
    pub fn rank_blocks(&self, offered_blocks: &[VerifiedBlock]) -> Vec<ValuedBlock> {
        let stored = (self.env.store.list_blocks().into_iter())
            .map(|block| (block.id, (block.size_bytes, false)));
        let offered = (offered_blocks.iter()).map(|block| {
            (
                *block.id(),
                (self.env.store.compute_size_bytes(block), true),
            )
        });
        // An offered block replaces a suspended one with its key.
        let sizes: BTreeMap<_, _> = stored.chain(offered).collect();
        let ids: Vec<_> = sizes.keys().copied().collect();
        let pinned_blocks = self.pinner.update_pinned_blocks();
        let values = if self.env.policy.evicts_by_value {
            Valuation::new(&self.valuator).evaluate_held_blocks(&ids)
        } else {
            self.evaluate_recency(&ids)
        };
        let create_block = |(id, (size_bytes, is_offered)): (BlockId, _)| {
            let key_hash = id.key.to_key_hash();
            let value = if pinned_blocks.contains(&key_hash) {
                f64::INFINITY
            } else if self.cache.is_profile_block(&id) {
                f64::MAX
            } else {
                values.get(&key_hash).copied().unwrap_or(0.0)
            };
            ValuedBlock {
                id,
                size_bytes,
                value,
                is_offered,
            }
        };
        let mut blocks: Vec<_> = sizes.into_iter().map(create_block).collect();
        sort_by_value(&mut blocks);
        if self.env.policy.evicts_by_value {
            let published = self.templates.get_published_index();
            let is_published = |id: &BlockId| published.contains_block(id);
            demote_excess_private_blocks(&mut blocks, self.cache.budget_bytes(), is_published);
        }
        blocks
    }
}
