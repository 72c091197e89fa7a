//! Keeps the prefixes that the next prompt most likely has in the engine, or decoded beside it.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::key::{BlockId, BlockKey};
use kvmesh_core::layout::Layout;
use kvmesh_engine::EngineError;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{Conversation, Household, State};
use crate::prompt::prefill::{Goal, Prefill, SimilarBlock};
use crate::scheduling::sequence::{EngineSequence, ReusablePrefix};

impl State {
    fn iter_open_conversations(&self) -> impl Iterator<Item = &Conversation> + Clone {
        (self.conversations.iter()).filter(|conversation| conversation.is_open())
    }

    /// The prefixes that the next prompt may have, each with its relative likelihood. One-offs
    /// are texts that were seen once, and conversations that no one is expected to continue.
    fn list_candidates(&self, includes_one_offs: bool) -> Vec<(&Layout, f64)> {
        let mut candidates = Vec::new();
        let entries = self.prefixes.entries.iter();
        for entry in entries.filter(|entry| includes_one_offs || entry.is_recurring) {
            // Most text is never seen a second time.
            let weight = entry.use_count * if entry.is_recurring { 1.0 } else { 0.5 };
            let targets = (entry.targets.iter().flatten()).filter(|target| !target.is_staged);
            candidates.extend(targets.map(|target| (&target.layout, weight)));
        }
        // A follow-up is taken to be half as likely as a new conversation, and likelier after a long
        // answer than after a title or a tag.
        let total_weight: f64 = candidates.iter().map(|(_, weight)| weight).sum();
        let weight = total_weight.max(1.0) / 2.0;
        let conversations = (self.iter_open_conversations())
            .filter(|conversation| includes_one_offs || conversation.is_urgent);
        let total_bytes: usize = (conversations.clone())
            .map(|conversation| conversation.answer_bytes)
            .sum();
        for conversation in conversations {
            let share = conversation.answer_bytes as f64 / total_bytes as f64;
            candidates.push((&conversation.next_turn.layout, weight * share));
        }
        candidates
    }
}

impl Household {
    /// Imports the cached prefix that is expected to save the next prompt the most tokens. Returns the
    /// time at which that choice may change.
    pub async fn preload_prefix(
        &self,
        sequence: &mut EngineSequence,
        interrupt: &CancellationToken,
    ) -> Result<Option<Instant>, EngineError> {
        // Reading a prefix again costs far less than computing one again.
        if !self.env.policy.preloads_prefix || sequence.has_uncached_state() {
            return Ok(None);
        }
        let (layout, expiry) = self.select_prefix(sequence.get_reusable_prefix());
        if let Some(layout) = layout {
            Prefill::new(&self.prefiller, sequence, &layout, Goal::Prefix, interrupt)
                .restore_prefix()
                .await?;
        }
        Ok(expiry)
    }

    /// Returns the best cached prefix, unless `engine_prefix` are as good, and when that choice expires.
    fn select_prefix(&self, engine_prefix: ReusablePrefix) -> (Option<Layout>, Option<Instant>) {
        let state = self.state.lock();
        let candidates = state.list_candidates(true);
        let estimate_saving = |prefix: ReusablePrefix| -> f64 {
            (candidates.iter())
                .map(|(layout, weight)| weight * prefix.count_reusable_tokens(layout) as f64)
                .sum()
        };
        let mut best = (estimate_saving(engine_prefix), None);
        for (layout, _) in &candidates {
            let saving = estimate_saving(ReusablePrefix {
                tokens: &layout.tokens()[..self.cache.find_cached_end(layout, 0)],
                boundaries: layout.boundaries(),
            });
            if saving > best.0 {
                best = (saving, Some(*layout));
            }
        }
        let expiry = (state.iter_open_conversations())
            .map(|conversation| conversation.follow_up_deadline)
            .min();
        (best.1.cloned(), expiry)
    }

    /// Finds the cached private block of an earlier prompt that has the most tokens in common with
    /// `layout`. Its key covers all of its tokens, so `layout` cannot derive it.
    pub fn find_similar_block(&self, layout: &Layout) -> Option<SimilarBlock> {
        let state = self.state.lock();
        let candidates = state.list_candidates(true).into_iter();
        (self.cache).find_similar_block(layout, candidates.map(|(other, _)| other))
    }

    /// The cached blocks that the next prompt most likely needs, best first, with at most
    /// `max_tokens` and `spare_tokens` more. A block precedes its children.
    ///
    /// Prompts come in series, so the last prompt's prefix is first among the spare tokens.
    pub fn rank_blocks(&self, max_tokens: usize, spare_tokens: usize) -> Vec<BlockId> {
        let state = self.state.lock();
        let mut weights = BTreeMap::<BlockKey, (BlockId, f64)>::new();
        for (layout, weight) in state.list_candidates(false) {
            for id in self.cache.iter_cached_blocks(layout, 0) {
                weights.entry(id.key).or_insert((id, 0.0)).1 += weight;
            }
        }
        let mut blocks = Vec::from_iter(weights.into_values());
        blocks.sort_by(|(left, left_weight), (right, right_weight)| {
            (right_weight.total_cmp(left_weight)).then(left.index.cmp(&right.index))
        });
        let mut ids = Vec::from_iter(blocks.into_iter().map(|(id, _)| id));
        let other_ids = ids.split_off(count_fitting_blocks(&ids, max_tokens));
        if spare_tokens > 0 {
            let latest_ids = (state.prefixes.entries.iter())
                .filter(|entry| entry.is_latest)
                .flat_map(|entry| entry.targets.iter().flatten())
                .filter(|target| !target.is_staged)
                .flat_map(|target| self.cache.iter_cached_blocks(&target.layout, 0));
            let mut keys = BTreeSet::from_iter(ids.iter().map(|id| id.key));
            ids.extend(latest_ids.chain(other_ids).filter(|id| keys.insert(id.key)));
            ids.truncate(count_fitting_blocks(&ids, max_tokens + spare_tokens));
        }
        ids
    }
}

/// The number of leading `ids` that have at most `max_tokens` together.
fn count_fitting_blocks(ids: &[BlockId], max_tokens: usize) -> usize {
    let mut token_count = 0;
    let fits = |id: &&BlockId| {
        token_count += usize::from(id.token_count);
        token_count <= max_tokens
    };
    ids.iter().take_while(fits).count()
}
