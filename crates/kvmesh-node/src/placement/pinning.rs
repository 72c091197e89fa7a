//! The published templates that every box keeps, whatever its neighbors hold.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use derive_new::new;
use kvmesh_core::digest::Digest;
use kvmesh_core::key::{BlockId, KeyHash};
use kvmesh_core::rank::compute_rank;

use crate::cache::BlockCache;
use crate::demand::advertisements::Advertisements;
use crate::environment::Environment;
use crate::scheduling::jobs::{BackgroundJob, Purpose};
use crate::scheduling::work_queue::WorkQueue;
use crate::templates::TemplateRegistry;

const PINNED_BUDGET_SHARE: f64 = 0.5;
/// Every box computes and saves a pinned text at once, outside the planner's packet budget.
const MAX_PINNED_TEXT_COUNT: usize = 8;

#[derive(new)]
pub struct Pinner {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    cache: Arc<BlockCache>,
    work: Arc<WorkQueue>,
    advertisements: Arc<Advertisements>,
}

impl Pinner {
    /// Pins a few texts, or else those with at least an eighth of the published texts' demand. Without
    /// the planner, the budget is filled with the texts used last and then with a box's own choice.
    pub fn update_pinned_blocks(&self) -> Arc<BTreeSet<KeyHash>> {
        let mut texts = self.templates.get_published_texts();
        texts.retain(|_| self.env.policy.precomputes_published || self.env.policy.evicts_by_value);
        let mut free_tokens =
            PINNED_BUDGET_SHARE * self.env.convert_to_tokens(self.cache.budget_bytes() as f64);
        let text_count = texts.iter().filter(|text| !text.is_staged).count();
        let fits = self.templates.get_published_index().count_tokens() as f64 <= free_tokens;
        let mut demands = self.advertisements.get_index().sum_demands(&texts);
        let published = self.templates.get_published_index();
        for (text, demand) in texts.iter().zip(&mut demands) {
            *demand += published.count_extensions(text) as f64;
        }
        drop(published);
        let total_demand: f64 = (texts.iter().zip(&demands))
            .filter_map(|(text, demand)| (!text.is_staged).then_some(demand))
            .sum();
        let is_selective =
            self.env.policy.evicts_by_value && (!fits || text_count > MAX_PINNED_TEXT_COUNT);
        let mut texts: Vec<_> = (texts.into_iter().zip(demands))
            .filter(|(_, demand)| {
                !is_selective || demand * MAX_PINNED_TEXT_COUNT as f64 >= total_demand
            })
            .collect();
        texts.sort_by_cached_key(|(text, demand)| {
            let usage = self.cache.lock_usage().get(&text.get_anchor());
            (
                text.is_staged,
                Reverse(*demand as u64),
                Reverse(usage.map(|usage| usage.last_prompt_number)),
                compute_rank(&Digest(text.get_last_block().key.0), &self.env.local_id()),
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
        self.cache.set_pinned_blocks(key_hashes.clone());
        key_hashes
    }

    /// Whether a template with `anchor` is published and has no certificate here.
    fn lacks_certificate(&self, anchor: KeyHash) -> bool {
        let version = (self
            .templates
            .get_published_index()
            .find_canonical_text(anchor))
        .map(|text| text.get_version());
        version.is_some_and(|version| self.templates.library().get_certificate(version).is_none())
    }

    /// Queues the published templates that this box should hold but does not. With
    /// `includes_unsigned`, also those that it holds without a certificate.
    pub fn queue_published_jobs(&self, includes_unsigned: bool) {
        let pinned_blocks = self.update_pinned_blocks();
        let is_missing =
            |id: &BlockId| pinned_blocks.contains(&id.key.to_key_hash()) && !self.cache.is_held(id);
        for text in self.templates.get_published_texts() {
            // A text that only extends a pinned one is left to the planner.
            let is_missing = self.env.policy.precomputes_published
                && text.blocks.iter().any(is_missing)
                && (pinned_blocks.contains(&text.get_anchor())
                    || self
                        .templates
                        .get_published_index()
                        .find_base(text.text.strip_suffix(|_| true).unwrap_or(""))
                        .is_none_or(|base| !base.blocks.iter().any(is_missing)));
            let is_unsigned = includes_unsigned
                && self.env.policy.attests
                && self.cache.is_held(text.get_last_block())
                && self.lacks_certificate(text.get_anchor());
            if (is_missing || is_unsigned)
                && let Some(layout) = self.templates.lay_out_text(&text.text)
            {
                let template = self.templates.resolve_published(text.get_anchor());
                self.work.push_background_job(BackgroundJob {
                    purpose: Purpose::Published,
                    layout,
                    template,
                    fetched_headers: Vec::new(),
                    omitted_blocks: Vec::new(),
                    finished: None,
                    compute_time_s: Arc::default(),
                });
            }
        }
    }
}
