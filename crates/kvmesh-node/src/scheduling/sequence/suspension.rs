//! An interruption is never refused, and discards no completed batch. A suspended sequence keeps its
//! last tokens in a snapshot. The others stay in the unused context while that has room, and in the
//! cache. See journal/preemption.md.

use std::ops::Range;
use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_core::attestation::Provenance;
use kvmesh_core::block::SLICE_TOKENS;
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_core::layout::{KeySpace, Layout};
use kvmesh_engine::{EngineError, Snapshot};

use super::EngineSequence;
use crate::cache::WriteRequest;
use crate::cache::decoded::{SuspendedBlock, SuspendedBlocks};
use crate::cache::memory::Retention;
use crate::trust::accepted_header::AcceptedHeader;

pub struct SuspendedSequence {
    snapshot: Snapshot,
    /// Of the prompt so far, or of the prompt and its answer.
    layout: Arc<Layout>,
    inverted_start: usize,
    pending_token: Option<Token>,
    /// Of the whole sequence, because the snapshot's state was computed from the prefix.
    pub provenance: Provenance,
    fetched_headers: Vec<Arc<AcceptedHeader>>,
    /// Of the tokens that precede the snapshot.
    decoded_blocks: SuspendedBlocks,
    /// Of the same tokens' blocks in the memory tier.
    retention: Option<Retention>,
}

impl SuspendedSequence {
    pub fn token_range(&self) -> Range<usize> {
        self.snapshot.token_range()
    }

    /// The snapshot's tokens, and those of the decoded blocks that adjoin it.
    pub fn find_decoded_range(&self) -> Range<usize> {
        let mut range = self.token_range();
        for block in self.decoded_blocks.lock().iter().rev() {
            if block.token_range().end == range.start {
                range.start = block.token_range().start;
            }
        }
        range
    }

    /// The start of the first decoded block that ends after `position`, or else of the snapshot.
    pub fn find_decoded_start(&self, position: usize) -> usize {
        (self.decoded_blocks.lock().iter())
            .map(SuspendedBlock::token_range)
            .find(|range| range.end > position)
            .map_or(self.token_range().start, |range| range.start)
    }

    /// The layout of the prompt and its answer, if that has begun.
    pub fn get_conversation(&self) -> Option<Arc<Layout>> {
        self.pending_token.map(|_| self.layout.clone())
    }
}

/// A snapshot starts at a multiple of this, so it may have this many tokens even if none are free.
pub fn count_min_snapshot_tokens(key_space: &KeySpace) -> usize {
    key_space.alignment_tokens.clamp(SLICE_TOKENS, BLOCK_TOKENS)
}

impl EngineSequence {
    /// Beyond `max_tokens`, the snapshot omits the leading tokens.
    pub async fn suspend(&mut self, max_tokens: usize) -> Result<SuspendedSequence, EngineError> {
        let (layout, token_count) = (Arc::new(self.create_layout()), self.tokens.len());
        let unit = count_min_snapshot_tokens(&self.env.key_space);
        // The cache keeps full blocks best, so the snapshot has the whole last one if that fits.
        let excess_tokens = token_count.saturating_sub(max_tokens);
        let min_start = Some(excess_tokens.next_multiple_of(BLOCK_TOKENS))
            .filter(|start| *start <= token_count)
            .unwrap_or(excess_tokens.next_multiple_of(unit));
        // Flash can lose its blocks, so a client that still waits relies on them only as far as
        // needed to leave half of `max_tokens` for further snapshots.
        let max_omitted_tokens = match self.is_generating() {
            true => usize::MAX,
            false => token_count.saturating_sub(max_tokens / 2),
        };
        let start = (self.cache.count_stored_tokens(&layout))
            .min(max_omitted_tokens)
            .max(min_start)
            .min(token_count.saturating_sub(self.is_generating().into()));
        let start = start - start % unit;
        let tier_tokens = &mut self.decoded_tier.snapshot_tokens;
        *tier_tokens = (max_tokens.saturating_sub(token_count - start)).min(*tier_tokens);
        self.reserve_context(token_count);
        let mut suspended = SuspendedSequence {
            snapshot: self.engine.suspend(start).await?,
            layout,
            inverted_start: self.inverted_start,
            pending_token: self.pending_token.take(),
            provenance: self.get_provenance(usize::MAX),
            fetched_headers: self.fetched_headers.clone(),
            decoded_blocks: SuspendedBlocks::default(),
            retention: None,
        };
        self.keep_omitted_state(&mut suspended).await?;
        Ok(suspended)
    }

    /// Keeps what the engine has of the tokens before the snapshot of `suspended`. Call this also if
    /// their restoration is interrupted.
    pub async fn keep_omitted_state(
        &mut self,
        suspended: &mut SuspendedSequence,
    ) -> Result<(), EngineError> {
        let (layout, start) = (&*suspended.layout, suspended.token_range().start);
        let unit = count_min_snapshot_tokens(&self.env.key_space);
        let end = start.min(self.tokens.len() - self.tokens.len() % unit);
        let list_chain = |end: usize| {
            let block_ends = (1..=end.div_ceil(BLOCK_TOKENS)).map(|count| count * BLOCK_TOKENS);
            Vec::from_iter(block_ends.map(|block_end| layout.derive_block(block_end.min(end))))
        };
        let ids = list_chain(end);
        // Staged copies and conversations would otherwise displace them (P280).
        let retained_ids = [list_chain(start), ids.clone()].concat();
        suspended.retention = Some(self.cache.lock_memory_tier().retain_blocks(&retained_ids));
        let mut unstored_ids = ids.clone();
        let stored_tokens = self.cache.count_stored_tokens(layout);
        unstored_ids.retain(|id| id.token_range().end > stored_tokens);
        let mut blocks = self.cache_selected_blocks(unstored_ids).await?;
        // Further suspended prompts need the other half.
        let max_bytes = self.cache.lock_memory_tier().capacity_bytes() / 2;
        if self.cache.count_payload_bytes(&blocks) > max_bytes {
            blocks.retain(|block| block.id().is_full());
            let ids = blocks.iter().map(|block| *block.id()).collect();
            self.cache.lock_usage().anticipate_first_use(layout, ids);
            self.cache.request_write(WriteRequest {
                blocks,
                is_background: false,
                template_use: None,
            });
        }
        if self.count_shareable_tokens() == 0 {
            return Ok(());
        }
        let mut decoded_blocks = Vec::new();
        for id in &ids {
            decoded_blocks.push(SuspendedBlock {
                block: self.copy_block(id).await?,
                is_cached: self.cache.count_missing_tokens(layout, id.token_range()) == 0,
            });
        }
        let mut blocks = suspended.decoded_blocks.lock();
        blocks.retain(|block| block.token_range().end > end);
        // A remaining block may contain the last of the new ones.
        let next_start = blocks
            .first()
            .map_or(end, |block| block.token_range().start);
        decoded_blocks.retain(|block| block.token_range().end <= next_start);
        blocks.splice(..0, decoded_blocks);
        self.decoded_tier.add_suspension(&suspended.decoded_blocks);
        Ok(())
    }

    /// Offers the computed blocks of `layout` to flash if a snapshot and the memory tier cannot hold
    /// the `token_count` tokens that the sequence will have. A suspension could otherwise discard them.
    pub async fn save_oversized_prompt(
        &mut self,
        layout: &Layout,
        token_count: usize,
    ) -> Result<(), EngineError> {
        let model_info = &self.env.model_info;
        let tier_tokens = self.cache.lock_memory_tier().capacity_bytes()
            / (BLOCK_TOKENS * model_info.state_bytes_per_token).max(1)
            * BLOCK_TOKENS;
        let can_suspend = self.env.policy.preempts && model_info.max_snapshot_tokens > 0;
        if !can_suspend || token_count <= model_info.max_snapshot_tokens + tier_tokens {
            return Ok(());
        }
        let mut ids = layout.list_blocks();
        ids.retain(|id| id.token_range().end <= self.tokens.len());
        self.cache
            .lock_usage()
            .anticipate_first_use(layout, ids.clone());
        self.deferred_blocks = ids;
        self.write_deferred_blocks().await
    }

    /// Precedes the restoration of the tokens before the snapshot of `suspended`.
    pub async fn start_restoration(
        &mut self,
        suspended: &SuspendedSequence,
    ) -> Result<(), EngineError> {
        self.keep_prefix(&suspended.layout, false).await?;
        self.inverted_start = suspended.inverted_start;
        // Its own blocks are part of the reserved tokens.
        (self.decoded_tier).remove_suspension(&suspended.decoded_blocks);
        self.reserve_context(suspended.token_range().end);
        Ok(())
    }

    /// Appends the decoded block of `suspended` that contains the current position. Returns whether
    /// there was one.
    pub async fn append_suspended_block(
        &mut self,
        suspended: &SuspendedSequence,
    ) -> Result<bool, EngineError> {
        let position = self.tokens.len();
        let block = {
            let mut blocks = suspended.decoded_blocks.lock();
            blocks.retain(|block| block.token_range().end > position);
            let is_next = |block: &&SuspendedBlock| block.token_range().start <= position;
            (blocks.first().filter(is_next)).map(|suspended| suspended.block.clone())
        };
        let Some(block) = block else {
            return Ok(false);
        };
        self.append_block(suspended.layout.tokens(), block).await?;
        Ok(true)
    }

    /// Requires at least the tokens before the snapshot of `suspended`.
    pub async fn resume(&mut self, suspended: SuspendedSequence) -> Result<(), EngineError> {
        let (start, tokens) = (suspended.token_range().start, suspended.layout.tokens());
        assert!(
            self.tokens[..start] == tokens[..start],
            "the tokens before position {start} differ"
        );
        self.start_import(start, &suspended.provenance).await?;
        self.engine.resume(suspended.snapshot).await?;
        (self.tokens, self.pending_token) = (tokens.to_vec(), suspended.pending_token);
        self.fetched_headers = suspended.fetched_headers;
        Ok(())
    }
}
