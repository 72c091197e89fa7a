//! Copies of the blocks that the household's next prompt most likely needs, in the engine's own
//! format. See journal/decoded-blocks.md. No I/O.

use kvmesh_core::attestation::Provenance;
use kvmesh_core::key::BlockKey;
use kvmesh_engine::StateCopy;

/// Snapshots are brief, but these blocks stay. Half of the snapshots' memory keeps an idle 512 MB box
/// with SmolLM2-135M under 400 MB.
pub const SNAPSHOT_TOKENS_PER_DECODED_TOKEN: usize = 2;

#[derive(Clone)]
pub struct DecodedBlock {
    pub key: BlockKey,
    pub copy: StateCopy,
    pub provenance: Provenance,
}

/// It uses part of the memory that snapshots leave free, and yields it to them.
#[derive(Default)]
pub struct DecodedTier {
    /// Most valuable first.
    blocks: Vec<DecodedBlock>,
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

    /// Drops the least valuable blocks until the rest have at most `max_tokens`.
    pub fn shrink_to(&mut self, max_tokens: usize) {
        let mut token_count = 0;
        self.blocks.retain(|block| {
            token_count += block.copy.token_range().len();
            token_count <= max_tokens
        });
    }
}
