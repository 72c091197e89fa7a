//! Copies of the blocks that the household's next prompt most likely needs, in the engine's own
//! format. See journal/decoded-blocks.md. No I/O.

use kvmesh_core::attestation::Provenance;
use kvmesh_core::key::BlockKey;
use kvmesh_engine::StateCopy;

/// Snapshots are brief, but these blocks stay. Half of the snapshots' memory keeps an idle 512 MB box
/// with SmolLM2-135M under 400 MB.
pub const SNAPSHOT_TOKENS_PER_DECODED_TOKEN: usize = 2;
/// The tier takes only half of the unused context, because a small box has little slack when all of it is in use.
pub const UNUSED_TOKENS_PER_DECODED_TOKEN: usize = 2;

#[derive(Clone)]
pub struct DecodedBlock {
    pub key: BlockKey,
    pub copy: StateCopy,
    pub provenance: Provenance,
    /// Whether the engine's sequence has the same memory, so that the copy takes none.
    pub is_shared: bool,
}

/// It uses part of the memory that snapshots and the engine's sequence leave free, and yields it to them.
#[derive(Default)]
pub struct DecodedTier {
    /// Most valuable first.
    blocks: Vec<DecodedBlock>,
    /// The tier's part of the snapshots' memory.
    pub snapshot_tokens: usize,
}

impl DecodedTier {
    pub fn get(&self, key: &BlockKey) -> Option<&DecodedBlock> {
        self.blocks.iter().find(|block| block.key == *key)
    }

    pub fn push(&mut self, block: DecodedBlock) {
        self.blocks.push(block);
    }

    /// Keeps the blocks for which `get_rank` returns a rank, and orders them by it.
    pub fn retain_ranked(&mut self, get_rank: impl Fn(&DecodedBlock) -> Option<usize>) {
        self.blocks.retain(|block| get_rank(block).is_some());
        self.blocks.sort_by_cached_key(get_rank);
    }

    pub fn mark_shared(&mut self, key: &BlockKey) {
        (self.blocks.iter_mut()).for_each(|block| block.is_shared |= block.key == *key);
    }

    /// Records that the engine's sequence has at most `token_count` tokens left.
    pub fn record_truncation(&mut self, token_count: usize) {
        for block in &mut self.blocks {
            block.is_shared &= block.copy.token_range().end <= token_count;
        }
    }

    /// Drops the least valuable blocks until the rest fit `snapshot_tokens` and `context_tokens`.
    pub fn shrink(&mut self, context_tokens: usize) {
        let (mut token_count, max_tokens) = (0, self.snapshot_tokens + context_tokens);
        self.blocks.retain(|block| {
            token_count += usize::from(!block.is_shared) * block.copy.token_range().len();
            block.is_shared || token_count <= max_tokens
        });
    }
}
