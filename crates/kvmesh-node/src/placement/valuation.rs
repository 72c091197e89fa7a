//! The value of a block: the wait cost that it saves per prompt and per token of flash, for this
//! box and its neighbors. See journal/planner.md.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use derive_new::new;
use kvmesh_core::catalog::RankedSummaries;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, KeyHash};
use kvmesh_core::placement::{
    BlockSupply, DESIGNATION_PERIOD, Neighborhood, TemplateDemand, compute_wait_cost,
    is_designated_holder,
};
use kvmesh_core::template::Advertisement;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::cache::BlockCache;
use crate::cache::usage::BlockRole;
use crate::demand::advertisements::Advertisements;
use crate::environment::Environment;
use crate::policy::FetchMode;

/// A template is known only once it was used, and its count is advertised in steps.
pub const PRIOR_USE_COUNT: f64 = 1.0;
/// The share of a rare template's later uses that depend on its only user's copy.
const RESERVE_FACTOR: f64 = 0.2;
/// Blocks that were used only once keep their value up to this share of the budget, newest first.
const PROBATION_BUDGET_SHARE: f64 = 0.4;
/// The probability that the latest conversation continues, relative to a repeat of its preamble.
const FOLLOW_UP_FACTOR: f64 = 0.2;

/// The sources of a [`Valuation`].
#[derive(new)]
pub struct Valuator {
    env: Arc<Environment>,
    cache: Arc<BlockCache>,
    advertisements: Arc<Advertisements>,
    #[new(default)]
    uses_designated_holders: AtomicBool,
}

impl Valuator {
    /// For boxes that all have flash for every template. They copy at the same time, and so would
    /// all omit the same blocks if they went by each other's summaries.
    pub fn set_designated_holder_use(&self, is_used: bool) {
        (self.uses_designated_holders).store(is_used, Ordering::Relaxed);
    }
}

/// A snapshot of what the value of a block depends on.
pub struct Valuation<'a> {
    valuator: &'a Valuator,
    /// Fastest first.
    neighbor_rates: Vec<(NodeId, f64)>,
    /// Of `neighbor_rates`, from the first lookup on.
    summaries: OnceCell<RankedSummaries>,
    neighborhood: Neighborhood,
    total_use_count: f64,
    pinned_blocks: Arc<BTreeSet<KeyHash>>,
    uses_designated_holders: bool,
}

/// What a copy of a template would add to this box's cache.
#[derive(Clone, Default)]
pub struct CopyGain {
    /// The fall of the wait cost, less the price of the flash.
    pub gain: f64,
    /// The missing tokens, all of which are computed.
    pub token_count: usize,
    /// The stored tokens and the value per token of each missing block.
    pub blocks: Vec<(KeyHash, usize, f64)>,
}

impl<'a> Valuation<'a> {
    pub fn new(valuator: &'a Valuator) -> Self {
        let peers = (valuator.env.peers.as_ref())
            .filter(|_| valuator.env.policy.fetch_mode != FetchMode::Disabled);
        let neighbor_rates = peers.map_or_else(Vec::new, |_| valuator.env.list_neighbor_rates());
        let uses_designated_holders = valuator.uses_designated_holders.load(Ordering::Relaxed);
        // A wait for a few blocks is not worth the airtime of a distant transfer.
        let distant_bytes_per_s = peers
            .filter(|_| !uses_designated_holders)
            .and_then(|peers| {
                peers
                    .neighbors
                    .get_position()
                    .estimate_typical_bytes_per_s()
            });
        let rates: Vec<f64> = neighbor_rates.iter().map(|(_, rate)| *rate).collect();
        // Without a prior, the first templates would seem more popular than this box's own texts.
        let prior_use_count = valuator.env.count_members() as f64;
        Self {
            valuator,
            neighborhood: Neighborhood::new(
                valuator.env.get_prefill_tokens_per_s(),
                &rates,
                valuator
                    .env
                    .convert_to_tokens(distant_bytes_per_s.unwrap_or(0.0)),
            )
            .with_import_time(valuator.env.model_info.import_s_per_token),
            uses_designated_holders,
            neighbor_rates,
            summaries: OnceCell::new(),
            total_use_count: valuator.advertisements.get_index().total_use_count + prior_use_count,
            pinned_blocks: valuator.cache.get_pinned_blocks(),
        }
    }

    /// The stored tokens and the value per token of each held block of `template`. Every box has the
    /// pinned blocks, which are therefore left out. May be empty if all blocks together save less than
    /// `min_saving`.
    fn evaluate_template(
        &self,
        template: &Advertisement,
        min_saving: f64,
        is_held: impl Fn(&KeyHash) -> bool,
    ) -> Vec<(KeyHash, usize, f64)> {
        let blocks: Vec<_> = (template.iter_blocks())
            .filter(|(key_hash, ..)| !self.pinned_blocks.contains(key_hash))
            .collect();
        let (Some(peers), Some((last_key_hash, ..))) = (&self.valuator.env.peers, blocks.last())
        else {
            return Vec::new();
        };
        let summaries =
            (self.summaries).get_or_init(|| peers.summaries.rank_summaries(&self.neighbor_rates));
        let is_designated = |id: &NodeId| {
            self.uses_designated_holders && is_designated_holder(&template.version.id, id)
        };
        let is_designated_locally = is_designated(&self.valuator.env.local_id());
        let designated_rate = (self.neighbor_rates.iter().find(|(id, _)| is_designated(id)))
            .map_or(0.0, |(_, rate)| *rate);
        let create_supply = |&(key_hash, token_count, stored_token_count)| BlockSupply {
            token_count,
            stored_token_count,
            is_local: is_held(&key_hash),
            neighbor_tokens_per_s: match is_designated_locally {
                true => 0.0,
                false => (summaries.find_first_holder(key_hash))
                    .map_or(designated_rate, |(_, rate)| rate.max(designated_rate)),
            },
        };
        let supply: Vec<_> = blocks.iter().map(create_supply).collect();
        let use_count = f64::from(template.use_count) + PRIOR_USE_COUNT;
        let box_count = match is_designated_locally {
            true => f64::from(DESIGNATION_PERIOD),
            false => 1.0,
        };
        let demand = TemplateDemand {
            mesh_share: box_count * use_count / self.total_use_count,
            preference_share: self
                .valuator
                .cache
                .lock_usage()
                .estimate_preference(last_key_hash),
        };
        if min_saving > 0.0 && self.neighborhood.compute_max_saving(&supply, demand) < min_saving {
            return Vec::new();
        }
        (self
            .neighborhood
            .evaluate_local_blocks(supply, demand)
            .into_iter())
        .map(|(index, value)| (blocks[index].0, blocks[index].2, value))
        .collect()
    }

    /// `price` is the value per token that a block needs to displace a stored one. A gain of at most
    /// `min_gain` may be reported as 0.
    pub fn evaluate_copy(
        &self,
        template: &Advertisement,
        price: f64,
        min_gain: f64,
        is_held: impl Fn(&KeyHash) -> bool,
    ) -> CopyGain {
        let missing_blocks: Vec<_> = (template.iter_blocks())
            .filter(|(key_hash, ..)| !is_held(key_hash))
            .collect();
        if missing_blocks.is_empty() {
            return CopyGain::default();
        }
        let reserve_value = self.evaluate_reserve(template, false);
        // A copy with any gain pays for at least one block.
        let min_token_count =
            (missing_blocks.iter()).fold(BLOCK_TOKENS, |min, block| min.min(block.2));
        let min_saving = if reserve_value > 0.0 {
            0.0
        } else {
            min_gain + price * min_token_count as f64
        };
        let blocks: Vec<_> = (self
            .evaluate_template(template, min_saving, |_| true)
            .into_iter())
        .filter(|(key_hash, ..)| missing_blocks.iter().any(|block| block.0 == *key_hash))
        .map(|(key_hash, token_count, value)| (key_hash, token_count, value + reserve_value))
        .collect();
        let gains = (blocks.iter())
            .map(|(_, token_count, value)| *token_count as f64 * (value - price).max(0.0));
        CopyGain {
            gain: gains.sum(),
            blocks,
            token_count: missing_blocks
                .iter()
                .map(|(.., token_count)| token_count)
                .sum(),
        }
    }

    /// The value per token of the blocks of `templates`, if this box held them all.
    pub fn evaluate_complete_copies(
        &self,
        templates: &[Arc<Advertisement>],
    ) -> FxHashMap<KeyHash, f64> {
        let mut values = FxHashMap::default();
        for template in templates {
            let reserve_value = self.evaluate_reserve(template, false);
            for (key_hash, _, value) in self.evaluate_template(template, 0.0, |_| true) {
                *values.entry(key_hash).or_default() += value + reserve_value;
            }
        }
        values
    }

    /// The value per token of each of `blocks`, if this box holds them all.
    pub fn evaluate_held_blocks(&self, blocks: &[BlockId]) -> FxHashMap<KeyHash, f64> {
        let key_hashes: FxHashSet<_> = (blocks.iter().map(|id| id.key.to_key_hash()))
            .filter(|key_hash| !self.pinned_blocks.contains(key_hash))
            .collect();
        let is_valued = |key_hash: &KeyHash| key_hashes.contains(key_hash);
        let mut values = FxHashMap::default();
        for template in self.valuator.advertisements.list_by_block(is_valued) {
            let is_used = (template.key_hashes.last())
                .is_some_and(|key_hash| self.valuator.cache.lock_usage().get(key_hash).is_some());
            let reserve_value = self.evaluate_reserve(&template, is_used);
            for (key_hash, _, value) in self.evaluate_template(&template, 0.0, is_valued) {
                *values.entry(key_hash).or_default() += value + reserve_value;
            }
        }
        let other_blocks = blocks
            .iter()
            .filter(|id| !values.contains_key(&id.key.to_key_hash()));
        let own_values = self.evaluate_own_use(other_blocks);
        values.extend(own_values);
        values
    }

    /// The value per token of a complete copy, which rendezvous boxes name to the whole mesh.
    /// Neighborhoods count on such copies, and keep only the back of a rare template. Its advertiser
    /// makes sure that there is one, and its users add nearer ones.
    fn evaluate_reserve(&self, template: &Advertisement, is_used: bool) -> f64 {
        let current = self
            .valuator
            .advertisements
            .get_index()
            .get(&template.version);
        let is_advertiser =
            current.is_some_and(|(signer, _)| signer == self.valuator.env.local_id());
        // In a small mesh, the catalog shows when the advertiser has no room for it.
        let env = &self.valuator.env;
        let is_sole_copy = !template.is_marked()
            && self.neighbor_rates.len() + 1 >= env.count_members()
            && (template.key_hashes.last()).is_some_and(|hash| env.find_holders(*hash).is_empty());
        let factor = match (is_advertiser || is_sole_copy, is_used) {
            (true, _) => 1.0,
            (false, true) => RESERVE_FACTOR,
            (false, false) => return 0.0,
        };
        let front_tokens = 2.0 * BLOCK_TOKENS as f64;
        let saving = compute_wait_cost(front_tokens / self.valuator.env.get_prefill_tokens_per_s())
            / front_tokens;
        // The demand grows with the count, but the other users' copies serve most of it.
        let use_count = f64::from(template.use_count) + PRIOR_USE_COUNT;
        let share = self.valuator.env.count_members() as f64 / self.total_use_count / use_count;
        factor * share * saving
    }

    /// The value per token of blocks that no other box can supply.
    fn evaluate_own_use<'b>(
        &self,
        blocks: impl Iterator<Item = &'b BlockId>,
    ) -> Vec<(KeyHash, f64)> {
        let valuator = self.valuator;
        let prefill_tokens_per_s = valuator.env.get_prefill_tokens_per_s();
        let mut probation_tokens = PROBATION_BUDGET_SHARE
            * valuator
                .env
                .convert_to_tokens(valuator.cache.budget_bytes() as f64);
        let mut values = Vec::new();
        let usage_table = valuator.cache.lock_usage();
        let mut used_blocks: Vec<_> = blocks
            .filter_map(|id| Some((id, usage_table.get(&id.key.to_key_hash())?)))
            .collect();
        used_blocks.sort_by_key(|(id, usage)| {
            (
                usage.role != BlockRole::Preamble,
                std::cmp::Reverse(usage.last_prompt_number),
                id.index,
            )
        });
        for (id, usage) in used_blocks {
            let age_prompts = usage_table.get_prompt_count() - usage.last_prompt_number;
            let mut share = usage_table.estimate_share(&usage);
            if usage.role == BlockRole::Conversation {
                share *= FOLLOW_UP_FACTOR * 0.1f64.powi(age_prompts.min(9) as i32);
            } else if !usage.is_reused {
                probation_tokens -= f64::from(id.token_count);
                if probation_tokens < 0.0 {
                    continue;
                }
            }
            let part_tokens = f64::from(usage.part_token_count.max(1));
            // A block at the start of a short part also stores the tokens before that part.
            let saving = compute_wait_cost(part_tokens / prefill_tokens_per_s)
                / part_tokens.max(f64::from(id.token_count));
            values.push((id.key.to_key_hash(), share * saving));
        }
        values
    }
}
