//! The value of a block: the wait cost that it saves per prompt and per token of flash, for this
//! box and its neighbors. See journal/placement.md.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, KeyHash};
use kvmesh_core::placement::{BlockSupply, Neighborhood, compute_wait_cost};
use kvmesh_core::template::Advertisement;

use super::usage::BlockRole;
use crate::FetchMode;
use crate::shared::Shared;

/// Published templates come first, up to this share of the budget.
const PUBLISHED_BUDGET_SHARE: f64 = 0.5;
/// Blocks that were used only once keep their value up to this share of the budget, newest first.
const PROBATION_BUDGET_SHARE: f64 = 0.4;
/// The assumed share of prompts that use an advertised template.
const ADVERTISED_PROMPT_SHARE: f64 = 0.4;
/// The probability that the latest conversation continues, relative to a repeat of its preamble.
const FOLLOW_UP_FACTOR: f64 = 0.2;
/// Added to the total demand, so that values rise as demand accumulates. Otherwise the first
/// templates look popular, fill every box, and are replaced later at the cost of many deltas.
const PRIOR_USES_PER_MEMBER: f64 = 2.0;
/// A user's copy of a rare template is what rendezvous boxes name to the whole mesh.
const SOLE_COPY_FACTOR: f64 = 4.0;
/// No other box can supply a private preamble.
const PREAMBLE_FACTOR: f64 = 4.0;

/// A snapshot of what the value of a marked template's block depends on.
pub struct Valuation<'a> {
    shared: &'a Shared,
    neighbor_rates: BTreeMap<NodeId, f64>,
    neighborhood: Neighborhood,
    total_use_count: f64,
}

impl<'a> Valuation<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        let is_fetching = shared.policy.fetch_mode != FetchMode::Disabled;
        let neighbor_rates = if is_fetching {
            shared.list_neighbor_rates()
        } else {
            Vec::new()
        };
        let peers = shared.peers.as_ref();
        let distant_bytes_per_s = peers.filter(|_| is_fetching).and_then(|peers| {
            peers
                .neighbors
                .get_position()
                .estimate_typical_bytes_per_s()
        });
        let prior_use_count =
            PRIOR_USES_PER_MEMBER * peers.map_or(1, |peers| peers.mesh.get_members().len()) as f64;
        let rates: Vec<f64> = neighbor_rates.iter().map(|(_, rate)| *rate).collect();
        Self {
            shared,
            neighborhood: Neighborhood::new(
                shared.get_prefill_tokens_per_s(),
                &rates,
                shared.convert_to_tokens(distant_bytes_per_s.unwrap_or(0.0)),
            ),
            neighbor_rates: neighbor_rates.into_iter().collect(),
            total_use_count: shared.demand.advertisements.lock().total_use_count + prior_use_count,
        }
    }

    /// The value per token of each block of `template` that is in `held_blocks`, given the others.
    pub fn evaluate_template(
        &self,
        template: &Advertisement,
        held_blocks: &BTreeSet<KeyHash>,
    ) -> Vec<(KeyHash, f64)> {
        let create_supply = |(key_hash, token_count, _)| {
            let holders = self.shared.find_holders(key_hash);
            let rates = holders
                .iter()
                .filter_map(|holder| self.neighbor_rates.get(holder).copied());
            BlockSupply {
                token_count,
                is_local: held_blocks.contains(&key_hash),
                neighbor_tokens_per_s: rates.fold(0.0, f64::max),
            }
        };
        let mut supply: Vec<_> = template.iter_blocks().map(create_supply).collect();
        let share = ADVERTISED_PROMPT_SHARE * f64::from(template.use_count) / self.total_use_count;
        let cost = self.neighborhood.estimate_cost(&supply);
        let mut values = Vec::new();
        for (index, (key_hash, _, stored_token_count)) in template.iter_blocks().enumerate() {
            if std::mem::take(&mut supply[index].is_local) {
                let saving = self.neighborhood.estimate_cost(&supply) - cost;
                supply[index].is_local = true;
                values.push((
                    key_hash,
                    share * saving.max(0.0) / stored_token_count as f64,
                ));
            }
        }
        values
    }

    /// The value per token of each of `blocks` from this box's own use and from being published.
    pub fn evaluate_own_use(
        &self,
        blocks: &[BlockId],
        advertised_use_counts: &BTreeMap<KeyHash, f32>,
    ) -> BTreeMap<KeyHash, f64> {
        let shared = self.shared;
        let prefill_tokens_per_s = shared.get_prefill_tokens_per_s();
        let mut probation_tokens =
            PROBATION_BUDGET_SHARE * shared.convert_to_tokens(shared.cache.budget_bytes as f64);
        let mut values = BTreeMap::new();
        let history = shared.cache.history.lock();
        let mut used_blocks: Vec<_> = blocks
            .iter()
            .filter_map(|id| Some((id, history.usage.get(&id.key.to_key_hash())?)))
            .collect();
        used_blocks.sort_by_key(|(id, usage)| {
            (
                usage.role != BlockRole::Preamble,
                std::cmp::Reverse(usage.last_prompt_number),
                id.index,
            )
        });
        for (id, usage) in used_blocks {
            let key_hash = id.key.to_key_hash();
            let age_prompts = history.usage.get_prompt_count() - usage.last_prompt_number;
            let mesh_use_count = advertised_use_counts
                .get(&key_hash)
                .map(|count| f64::from(*count));
            let factor = match usage.role {
                // The more boxes have used a template, the less the mesh depends on this copy.
                BlockRole::Template => {
                    SOLE_COPY_FACTOR
                        * mesh_use_count.map_or(1.0, |count| (2.0 / count.max(2.0)).powi(2))
                }
                BlockRole::Preamble => PREAMBLE_FACTOR,
                BlockRole::Conversation => {
                    FOLLOW_UP_FACTOR * 0.1f64.powi(age_prompts.min(9) as i32)
                }
            };
            if !usage.is_reused && mesh_use_count.is_none() && usage.role != BlockRole::Conversation
            {
                probation_tokens -= f64::from(id.token_count);
                if probation_tokens < 0.0 {
                    continue;
                }
            }
            let part_tokens = f64::from(usage.part_token_count.max(1));
            // A block at the start of a short part also stores the tokens before that part.
            let saving = compute_wait_cost(part_tokens / prefill_tokens_per_s)
                / part_tokens.max(f64::from(id.token_count));
            values.insert(
                key_hash,
                factor * history.usage.estimate_share(&usage) * saving,
            );
        }
        drop(history);
        values.extend(
            shared
                .list_pinned_blocks()
                .iter()
                .map(|id| (id.key.to_key_hash(), f64::INFINITY)),
        );
        values
    }
}

impl Shared {
    /// The pinned blocks, if the policy computes them in advance.
    pub fn list_precomputed_blocks(&self) -> Vec<BlockId> {
        if self.policy.precomputes_published {
            self.list_pinned_blocks()
        } else {
            Vec::new()
        }
    }

    /// The blocks of published templates that this box keeps regardless of use. If they do not all
    /// fit, the templates that it used last come first, and the rest differ from box to box, so
    /// that a neighborhood holds them all.
    fn list_pinned_blocks(&self) -> Vec<BlockId> {
        let published = self.get_published_texts();
        let mut texts: Vec<_> = published
            .iter()
            .filter(|text| !text.blocks.is_empty())
            .collect();
        let local_id = self.local_id();
        texts.sort_by_cached_key(|text| {
            let last_key = text.blocks[text.blocks.len() - 1].key;
            let usage = self.cache.history.lock().usage.get(&last_key.to_key_hash());
            let rank = kvmesh_core::template::compute_rank(
                &kvmesh_core::digest::Digest(last_key.0),
                &local_id,
            );
            (
                text.is_staged,
                std::cmp::Reverse(usage.map(|usage| usage.last_prompt_number)),
                rank,
            )
        });
        let mut free_tokens =
            PUBLISHED_BUDGET_SHARE * self.convert_to_tokens(self.cache.budget_bytes as f64);
        let mut seen_keys = BTreeSet::new();
        let take_tokens = |id: &BlockId| {
            free_tokens -= f64::from(id.token_count);
            free_tokens >= 0.0
        };
        (texts.iter().flat_map(|text| text.blocks.iter().copied()))
            .filter(|id| seen_keys.insert(id.key))
            .take_while(take_tokens)
            .collect()
    }
}
