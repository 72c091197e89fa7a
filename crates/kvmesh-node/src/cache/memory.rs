//! Blocks that are not on flash: conversation tails, trending templates and staged copies.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::{BlockId, BlockKey, KeyHash, Scope};
use kvmesh_engine::ModelInfo;

/// While it exists, the memory tier evicts the blocks with these keys last.
pub type Retention = Arc<BTreeSet<BlockKey>>;

pub struct MemoryTier {
    /// Oldest first.
    blocks: VecDeque<VerifiedBlock>,
    /// The blocks that wait to be saved as a group, and are not evicted.
    staged_keys: BTreeSet<BlockKey>,
    retentions: Vec<Weak<BTreeSet<BlockKey>>>,
    /// The blocks of the latest trending template.
    trending_keys: Weak<BTreeSet<BlockKey>>,
    padding_bytes_per_token: usize,
    capacity_bytes: usize,
}

impl MemoryTier {
    pub fn new(model_info: &ModelInfo) -> Self {
        Self {
            blocks: VecDeque::new(),
            staged_keys: BTreeSet::new(),
            retentions: Vec::new(),
            trending_keys: Weak::new(),
            padding_bytes_per_token: model_info.padding_bytes_per_token,
            capacity_bytes: model_info.max_unsaved_bytes,
        }
    }

    pub fn capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    pub fn get(&self, key: &BlockKey) -> Option<VerifiedBlock> {
        self.blocks
            .iter()
            .find(|block| block.id().key == *key)
            .cloned()
    }

    pub fn get_staged(&self, key: &BlockKey) -> Option<VerifiedBlock> {
        self.staged_keys.contains(key).then(|| self.get(key))?
    }

    pub fn list_children(&self, parent: &BlockKey) -> Vec<BlockId> {
        self.blocks
            .iter()
            .map(|block| *block.id())
            .filter(|id| id.parent == *parent)
            .collect()
    }

    pub fn insert(&mut self, block: VerifiedBlock) {
        self.blocks.retain(|other| other.id() != block.id());
        self.blocks.push_back(block);
        let protected_keys = self.list_protected_keys();
        // A quarter of the capacity always remains for the progress of a background job.
        let max_bytes =
            (self.count_protected_bytes() + self.capacity_bytes / 4).max(self.capacity_bytes);
        while count_payload_bytes(&self.blocks, self.padding_bytes_per_token) > max_bytes {
            let mut ids = (self.blocks.iter().map(VerifiedBlock::id))
                .filter(|id| !protected_keys.contains(&id.key));
            // The oldest staged blocks are the most valuable, because they were computed first.
            let victim = ids
                .clone()
                .find(|id| !self.is_staged(id))
                .or_else(|| ids.next_back());
            let key = victim.expect("protected blocks fit the tier").key;
            self.remove(&key);
        }
    }

    /// Covers blocks that are inserted later, too.
    pub fn retain_blocks(&mut self, ids: &[BlockId]) -> Retention {
        let retention = Arc::new(ids.iter().map(|id| id.key).collect());
        self.retentions.retain(|other| other.strong_count() > 0);
        self.retentions.push(Arc::downgrade(&retention));
        retention
    }

    /// Like [`Self::retain_blocks`], but for half of the capacity at most, and after private blocks.
    /// Ends the previous trend's retention.
    pub fn retain_trending_blocks(&mut self, ids: &[BlockId]) -> Retention {
        let retention = Arc::new(ids.iter().map(|id| id.key).collect());
        self.trending_keys = Arc::downgrade(&retention);
        retention
    }

    fn iter_trending_blocks(&self) -> impl Iterator<Item = &VerifiedBlock> {
        let (keys, mut total_bytes) = (self.trending_keys.upgrade(), 0);
        (self.blocks.iter())
            .filter(move |block| {
                keys.as_ref()
                    .is_some_and(|keys| keys.contains(&block.id().key))
            })
            .filter(|block| !self.is_staged(block.id()))
            .take_while(move |block| {
                total_bytes += count_payload_bytes([*block], self.padding_bytes_per_token);
                total_bytes <= self.capacity_bytes / 2
            })
    }

    /// The retained blocks, the newest private ones and then the trending ones. No other block evicts them.
    fn list_protected_keys(&self) -> BTreeSet<BlockKey> {
        let retentions: Vec<_> = self.retentions.iter().filter_map(Weak::upgrade).collect();
        let is_retained =
            |block: &&VerifiedBlock| (retentions.iter()).any(|keys| keys.contains(&block.id().key));
        let private_blocks = (self.blocks.iter().rev())
            .filter(|block| block.id().scope == Scope::Private && !is_retained(block));
        let mut total_bytes = 0;
        (self.blocks.iter().rev().filter(is_retained))
            .chain(private_blocks)
            .chain(
                self.iter_trending_blocks()
                    .filter(|block| !is_retained(block)),
            )
            .take_while(|block| {
                total_bytes += count_payload_bytes([*block], self.padding_bytes_per_token);
                total_bytes <= self.capacity_bytes
            })
            .map(|block| block.id().key)
            .collect()
    }

    fn count_protected_bytes(&self) -> usize {
        let keys = self.list_protected_keys();
        let blocks = (self.blocks.iter()).filter(|block| keys.contains(&block.id().key));
        count_payload_bytes(blocks, self.padding_bytes_per_token)
    }

    pub fn remove(&mut self, key: &BlockKey) {
        self.blocks.retain(|block| block.id().key != *key);
        self.staged_keys.remove(key);
    }

    pub fn is_staged(&self, id: &BlockId) -> bool {
        self.staged_keys.contains(&id.key)
    }

    pub fn list_staged(&self) -> Vec<VerifiedBlock> {
        self.blocks
            .iter()
            .filter(|block| self.is_staged(block.id()))
            .cloned()
            .collect()
    }

    pub fn list_staged_hashes(&self) -> BTreeSet<KeyHash> {
        self.staged_keys.iter().map(BlockKey::to_key_hash).collect()
    }

    /// Whether `size_bytes` more can be staged.
    pub fn has_staging_room(&self, size_bytes: usize) -> bool {
        let staged_bytes = count_payload_bytes(&self.list_staged(), self.padding_bytes_per_token);
        let free_bytes =
            (self.capacity_bytes - self.count_protected_bytes()).max(self.capacity_bytes / 4);
        // An eighth is left for conversations.
        staged_bytes + size_bytes <= (self.capacity_bytes / 8 * 7).min(free_bytes)
    }

    /// Returns `false`, and stages nothing, if `blocks` do not fit.
    pub fn stage_blocks(&mut self, blocks: &[VerifiedBlock]) -> bool {
        let new_blocks = blocks.iter().filter(|block| !self.is_staged(block.id()));
        let fits = self.has_staging_room(count_payload_bytes(
            new_blocks,
            self.padding_bytes_per_token,
        ));
        for block in blocks.iter().filter(|_| fits) {
            self.staged_keys.insert(block.id().key);
            self.insert(block.clone());
        }
        fits
    }

    pub fn unstage_blocks(&mut self, blocks: &[VerifiedBlock]) {
        for block in blocks {
            self.staged_keys.remove(&block.id().key);
        }
    }
}

pub fn count_payload_bytes<'a>(
    blocks: impl IntoIterator<Item = &'a VerifiedBlock>,
    padding_bytes_per_token: usize,
) -> usize {
    (blocks.into_iter().map(|block| {
        block.header().count_payload_bytes()
            + usize::from(block.id().token_count) * padding_bytes_per_token
    }))
    .sum()
}
