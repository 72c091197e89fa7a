//! Blocks that are not on flash: conversation tails and speculative copies.

use std::collections::VecDeque;

use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::{BlockId, BlockKey};

use super::count_payload_bytes;

/// 12 MB of stand-in state: a trending template and a fetched one, with their conversations.
const CAPACITY_TOKENS: usize = 3072;
/// The limit for a real model, whose state is larger: 1,456 tokens of SmolLM2-135M.
pub const MEMORY_TIER_BYTES: usize = 32 << 20;

pub struct MemoryTier {
    /// Oldest first.
    blocks: VecDeque<VerifiedBlock>,
    padding_bytes_per_token: usize,
}

impl MemoryTier {
    pub fn new(padding_bytes_per_token: usize) -> Self {
        Self {
            blocks: VecDeque::new(),
            padding_bytes_per_token,
        }
    }

    pub fn get(&self, key: &BlockKey) -> Option<VerifiedBlock> {
        self.blocks
            .iter()
            .find(|block| block.id().key == *key)
            .cloned()
    }

    pub fn list_children(&self, parent: &BlockKey) -> Vec<BlockId> {
        self.blocks
            .iter()
            .map(|block| *block.id())
            .filter(|id| id.parent == *parent)
            .collect()
    }

    pub fn insert(&mut self, block: VerifiedBlock) {
        self.remove(&block.id().key);
        self.blocks.push_back(block);
        while self.is_over_capacity() {
            self.blocks.pop_front();
        }
    }

    fn is_over_capacity(&self) -> bool {
        let blocks = self.blocks.iter();
        let token_counts = blocks
            .clone()
            .map(|block| usize::from(block.id().token_count));
        token_counts.sum::<usize>() > CAPACITY_TOKENS
            || count_payload_bytes(blocks, self.padding_bytes_per_token) > MEMORY_TIER_BYTES
    }

    pub fn remove(&mut self, key: &BlockKey) {
        self.blocks.retain(|block| block.id().key != *key);
    }
}
