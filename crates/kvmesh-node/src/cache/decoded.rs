//! Copies of the blocks that the household's next prompt most likely needs, in the engine's own
//! format, and those of suspended prompts. See journal/decoded-blocks.md. No I/O.

use std::ops::Range;
use std::sync::{Arc, Weak};

use kvmesh_core::attestation::Provenance;
use kvmesh_core::key::BlockKey;
use kvmesh_engine::StateCopy;
use parking_lot::Mutex;

/// Snapshots are brief, but these blocks stay. Half of the snapshots' memory keeps an idle 512 MB box
/// with SmolLM2-135M under 400 MB.
pub const SNAPSHOT_TOKENS_PER_DECODED_TOKEN: usize = 2;
/// The likely blocks take only half of the unused context, because a small box has little slack when all of it is in use.
const UNUSED_TOKENS_PER_DECODED_TOKEN: usize = 2;

#[derive(Clone)]
pub struct DecodedBlock {
    pub key: BlockKey,
    pub copy: StateCopy,
    pub provenance: Provenance,
    /// Whether the engine's sequence has the same memory, so that the copy takes none.
    pub is_shared: bool,
}

impl DecodedBlock {
    fn count_unshared_tokens(&self) -> usize {
        usize::from(!self.is_shared) * self.copy.token_range().len()
    }
}

pub struct SuspendedBlock {
    pub block: DecodedBlock,
    /// Whether the cache had its tokens at the suspension, so that dropping it costs only an import.
    pub is_cached: bool,
}

impl SuspendedBlock {
    pub fn token_range(&self) -> Range<usize> {
        self.block.copy.token_range()
    }
}

/// In ascending order. A suspended prompt owns them, and the tier drops those whose memory is needed.
pub type SuspendedBlocks = Arc<Mutex<Vec<SuspendedBlock>>>;

/// It uses part of the memory that snapshots and the engine's sequence leave free, and yields it to them.
#[derive(Default)]
pub struct DecodedTier {
    /// Most valuable first.
    blocks: Vec<DecodedBlock>,
    /// Oldest first. They get what `blocks` leave.
    suspensions: Vec<Weak<Mutex<Vec<SuspendedBlock>>>>,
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

    pub fn add_suspension(&mut self, blocks: &SuspendedBlocks) {
        self.suspensions.push(Arc::downgrade(blocks));
    }

    pub fn remove_suspension(&mut self, blocks: &SuspendedBlocks) {
        (self.suspensions).retain(|other| other.as_ptr() != Arc::as_ptr(blocks));
    }

    pub fn clear(&mut self) {
        for blocks in self.suspensions.iter().filter_map(Weak::upgrade) {
            blocks.lock().clear();
        }
        *self = Self::default();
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
        let update_block = |block: &mut DecodedBlock| {
            block.is_shared &= block.copy.token_range().end <= token_count;
        };
        self.blocks.iter_mut().for_each(update_block);
        for blocks in self.suspensions.iter().filter_map(Weak::upgrade) {
            (blocks.lock().iter_mut()).for_each(|suspended| update_block(&mut suspended.block));
        }
    }

    /// Drops the least valuable blocks until the rest fit `snapshot_tokens` and the `unused_tokens`
    /// of the context. Returns how many of the latter they take.
    pub fn shrink(&mut self, unused_tokens: usize) -> usize {
        let max_tokens = self.snapshot_tokens + unused_tokens / UNUSED_TOKENS_PER_DECODED_TOKEN;
        let mut token_count = 0;
        self.blocks.retain(|block| {
            token_count += block.count_unshared_tokens();
            block.is_shared || token_count <= max_tokens
        });
        self.suspensions.retain(|blocks| blocks.strong_count() > 0);
        let suspensions = Vec::from_iter(self.suspensions.iter().filter_map(Weak::upgrade));
        let count_tokens = |blocks: &SuspendedBlocks| -> usize {
            (blocks.lock().iter())
                .map(|suspended| suspended.block.count_unshared_tokens())
                .sum()
        };
        let mut token_count: usize = (self.blocks.iter().map(DecodedBlock::count_unshared_tokens))
            .chain(suspensions.iter().map(count_tokens))
            .sum();
        for is_cached in [true, false] {
            for blocks in &suspensions {
                blocks.lock().retain(|suspended| {
                    let is_dropped = token_count > self.snapshot_tokens + unused_tokens
                        && suspended.is_cached == is_cached
                        && !suspended.block.is_shared;
                    token_count -= usize::from(is_dropped) * suspended.token_range().len();
                    !is_dropped
                });
            }
        }
        token_count.saturating_sub(self.snapshot_tokens)
    }
}
