//! Divides the day's remaining flash writes among the missing blocks and those that are yet to appear.
//! See journal/write-price.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::decay::compute_decay_factor;
use kvmesh_core::key::KeyHash;
use kvmesh_core::template::{Advertisement, TemplateId};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::valuation::Valuation;
use crate::environment::Environment;

/// A new template predicts this many others, and half as many after each half-life: together, the
/// recent rate of new templates for about an hour. An overestimate only postpones the cheapest blocks.
const NOVELTY_FACTOR: f64 = 3.0;
const NOVELTY_HALF_LIFE: Duration = Duration::from_secs(800);
/// An edit predicts others within the period of the write budget, which void the same copies again.
const EDIT_PERIOD: Duration = Duration::from_secs(86_400);
/// The further edits that a box provides for if it cannot afford complete copies after each.
const MAX_EXPECTED_EDIT_COUNT: f64 = 4.0;

/// The events that predict further writes.
#[derive(Default)]
pub struct WriteForecast {
    /// When each advertised template appeared. `None` if this box had a copy by then, as after a restart.
    appearance_times: BTreeMap<TemplateId, Option<Instant>>,
    /// When each published text, by its anchor, replaced an earlier one.
    edit_times: BTreeMap<KeyHash, Instant>,
}

/// The writes that complete copies of all templates would take.
#[derive(Default)]
pub struct WriteDemand {
    /// The expected writes of each block and of its successors, in bytes.
    expected_bytes: FxHashMap<KeyHash, f64>,
    available_bytes: f64,
    all_blocks: BlockSizes,
    /// Those of the templates on recently edited texts.
    edited_blocks: BlockSizes,
}

#[derive(Default)]
struct BlockSizes {
    total_bytes: f64,
    missing_bytes: f64,
}

impl BlockSizes {
    fn add_block(&mut self, size_bytes: f64, missing_bytes: f64) {
        self.total_bytes += size_bytes;
        self.missing_bytes += missing_bytes;
    }
}

impl WriteForecast {
    pub fn record_edits(&mut self, anchors: impl Iterator<Item = KeyHash>) {
        (self.edit_times).retain(|_, time| time.elapsed() < EDIT_PERIOD);
        (self.edit_times).extend(anchors.map(|anchor| (anchor, Instant::now())));
    }

    pub fn forget_appearances(&mut self) {
        (self.appearance_times.values_mut()).for_each(|time| *time = None);
    }

    /// Falls from 1 at an edit of the template's base to 0.
    fn get_edit_recency(&self, template: &Advertisement) -> f64 {
        let edit_time = (template.base.filter(|_| template.is_marked()))
            .and_then(|base| self.edit_times.get(&base));
        edit_time.map_or(0.0, |time| {
            (1.0 - time.elapsed().div_duration_f64(EDIT_PERIOD)).max(0.0)
        })
    }

    /// `templates` are all advertised ones, and `available_bytes` is what the daily budget leaves.
    pub fn estimate_demand(
        &mut self,
        env: &Environment,
        templates: &[Arc<Advertisement>],
        available_bytes: f64,
    ) -> WriteDemand {
        let is_stored = |key_hash: &KeyHash| env.store.contains_hash(*key_hash);
        // An edit hides a template until its new advertisement arrives.
        if self
            .edit_times
            .values()
            .all(|time| time.elapsed() > NOVELTY_HALF_LIFE)
        {
            let ids = BTreeSet::from_iter(templates.iter().map(|template| template.version.id));
            self.appearance_times.retain(|id, _| ids.contains(id));
        }
        let mut demand = WriteDemand {
            available_bytes,
            ..WriteDemand::default()
        };
        let mut edited_blocks = Vec::new();
        for template in templates {
            let appearance_time = (self.appearance_times.entry(template.version.id))
                .or_insert_with(|| (!template.key_hashes.iter().any(is_stored)).then(Instant::now));
            let novelty = appearance_time.map_or(0.0, |time| {
                compute_decay_factor(
                    time.elapsed().as_secs_f64(),
                    NOVELTY_HALF_LIFE.as_secs_f64(),
                )
            });
            let edit_recency = self.get_edit_recency(template);
            for (key_hash, _, token_count) in template.iter_blocks() {
                if demand.expected_bytes.contains_key(&key_hash) {
                    continue;
                }
                let size_bytes = (token_count * env.model_info.state_bytes_per_token) as f64;
                let missing_bytes = size_bytes * f64::from(!is_stored(&key_hash));
                (demand.expected_bytes).insert(
                    key_hash,
                    missing_bytes + NOVELTY_FACTOR * novelty * size_bytes,
                );
                demand.all_blocks.add_block(size_bytes, missing_bytes);
                if edit_recency > 0.0 {
                    edited_blocks.push((key_hash, edit_recency * size_bytes));
                    demand.edited_blocks.add_block(size_bytes, missing_bytes);
                }
            }
        }
        // A single edit is the usual case, so a budget that covers two gets spent on complete copies.
        let BlockSizes {
            total_bytes,
            missing_bytes,
        } = demand.edited_blocks;
        let budget_bytes = available_bytes + total_bytes - missing_bytes;
        let edit_count =
            (4.0 * total_bytes / budget_bytes - 1.0).clamp(1.0, MAX_EXPECTED_EDIT_COUNT);
        for (key_hash, size_bytes) in edited_blocks {
            *demand.expected_bytes.entry(key_hash).or_default() += edit_count * size_bytes;
        }
        demand
    }
}

impl WriteDemand {
    fn compute_affordable_share(&self) -> f64 {
        (self.available_bytes / self.expected_bytes.values().sum::<f64>().max(1.0)).min(1.0)
    }

    /// The share of the bytes that this box has or can write: of all templates, or of those on edited
    /// texts if that is lower.
    pub fn compute_coverage(&self) -> f64 {
        let [all_share, edited_share] = [&self.all_blocks, &self.edited_blocks]
            .map(|sizes| sizes.missing_bytes / sizes.total_bytes.max(1.0));
        1.0 - (1.0 - self.compute_affordable_share()) * all_share.max(edited_share)
    }

    /// The value per token above which the expected writes fit the budget. `sample` has the
    /// templates whose values stand for all.
    pub fn compute_price(&self, valuation: &Valuation, sample: &[Arc<Advertisement>]) -> f64 {
        let affordable_share = self.compute_affordable_share();
        if affordable_share >= 1.0 {
            return 0.0;
        }
        let mut blocks: Vec<(f64, f64)> = (valuation.evaluate_complete_copies(sample).into_iter())
            .filter_map(|(key_hash, value)| Some((value, *self.expected_bytes.get(&key_hash)?)))
            .collect();
        blocks.sort_by(|left, right| right.0.total_cmp(&left.0).then(left.1.total_cmp(&right.1)));
        let mut free_bytes = affordable_share * blocks.iter().map(|block| block.1).sum::<f64>();
        let first_excess = blocks.iter().find(|(_, size_bytes)| {
            free_bytes -= size_bytes;
            free_bytes < 0.0
        });
        first_excess.map_or(0.0, |(value, _)| *value)
    }
}
