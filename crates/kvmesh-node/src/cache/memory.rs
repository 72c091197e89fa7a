//! Blocks that are not on flash: conversation tails, speculative copies and unaudited state.

use std::collections::VecDeque;

use kvmesh_core::block::{VerifiedBlock, VerifiedHeader};
use kvmesh_core::key::{BlockId, BlockKey};

use super::count_payload_bytes;

/// 12 MB of stand-in state: a trending template and a fetched one, with their conversations.
const CAPACITY_TOKENS: usize = 3072;
/// The limit for a real model, whose state is larger: 1,456 tokens of SmolLM2-135M.
pub const MEMORY_TIER_BYTES: usize = 32 << 20;

#[derive(Clone)]
pub struct CachedBlock {
    pub block: VerifiedBlock,
    /// The fetched blocks that this state is built on, and that this box has not yet recomputed.
    pub unaudited_headers: Vec<VerifiedHeader>,
}

pub struct MemoryTier {
    /// Oldest first.
    entries: VecDeque<CachedBlock>,
    padding_bytes_per_token: usize,
}

impl MemoryTier {
    pub fn new(padding_bytes_per_token: usize) -> Self {
        Self {
            entries: VecDeque::new(),
            padding_bytes_per_token,
        }
    }

    pub fn get(&self, key: &BlockKey, allows_unaudited: bool) -> Option<CachedBlock> {
        let entry = self
            .entries
            .iter()
            .find(|entry| entry.block.id().key == *key)?;
        (allows_unaudited || entry.unaudited_headers.is_empty()).then(|| entry.clone())
    }

    pub fn list_children(&self, parent: &BlockKey) -> Vec<BlockId> {
        self.entries
            .iter()
            .map(|entry| *entry.block.id())
            .filter(|id| id.parent == *parent)
            .collect()
    }

    pub fn insert(&mut self, entry: CachedBlock) {
        self.remove(&entry.block.id().key);
        self.entries.push_back(entry);
        while self.is_over_capacity() {
            self.entries.pop_front();
        }
    }

    fn is_over_capacity(&self) -> bool {
        let blocks = self.entries.iter().map(|entry| &entry.block);
        let token_counts = blocks
            .clone()
            .map(|block| usize::from(block.id().token_count));
        token_counts.sum::<usize>() > CAPACITY_TOKENS
            || count_payload_bytes(blocks, self.padding_bytes_per_token) > MEMORY_TIER_BYTES
    }

    pub fn remove(&mut self, key: &BlockKey) {
        self.entries.retain(|entry| entry.block.id().key != *key);
    }

    /// Applies the audit of `header`. If it failed, discards all state built on it.
    /// Returns the blocks that thereby became audited.
    pub fn settle_audit(
        &mut self,
        header: &VerifiedHeader,
        has_passed: bool,
    ) -> Vec<VerifiedBlock> {
        let mut audited_blocks = Vec::new();
        self.entries.retain_mut(|entry| {
            let Some(index) = entry
                .unaudited_headers
                .iter()
                .position(|other| **other == **header)
            else {
                return true;
            };
            entry.unaudited_headers.swap_remove(index);
            if has_passed && entry.unaudited_headers.is_empty() {
                audited_blocks.push(entry.block.clone());
            }
            has_passed
        });
        audited_blocks
    }
}
