//! The local cache: a small memory tier in front of the store, and the queue of blocks that wait
//! for flash.

mod coverage;
pub mod decoded;
pub mod memory;
pub mod usage;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::fetch::Lookup;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, BlockKey, KeyHash, Scope};
use kvmesh_core::layout::Layout;
use kvmesh_core::template::TemplateVersion;
use kvmesh_platform::ReadPriority;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{mpsc, watch};

use self::memory::{MemoryTier, count_payload_bytes};
use self::usage::UsageTable;
use crate::environment::Environment;
use crate::trust::Trust;

/// Write requests that may wait for slow flash or for time padding. Further ones are dropped.
const WRITE_QUEUE_CAPACITY: usize = 32;

/// Blocks that the cache may save if they are worth their flash.
pub struct WriteRequest {
    pub blocks: Vec<VerifiedBlock>,
    pub is_background: bool,
    /// A use to report to the rendezvous box once the blocks are saved.
    pub template_use: Option<(TemplateVersion, Lookup)>,
}

pub enum QueuedWrite {
    Save(WriteRequest),
    /// Copies that wait on flash for the next group.
    Stage(Vec<VerifiedBlock>),
}

/// Finds and reads cached blocks. The saver decides which of them reach flash.
pub struct BlockCache {
    env: Arc<Environment>,
    trust: Arc<Trust>,
    memory: Mutex<MemoryTier>,
    usage: Mutex<UsageTable>,
    pinned_blocks: Mutex<Arc<BTreeSet<KeyHash>>>,
    /// `None` until the client profiles are tokenized after the start.
    profile_blocks: Mutex<Option<BTreeSet<KeyHash>>>,
    staging_changes: watch::Sender<()>,
    write_requests: mpsc::Sender<QueuedWrite>,
    /// The payload of the write requests that the saver has not finished.
    pending_write_bytes: watch::Sender<usize>,
}

impl BlockCache {
    /// Also returns the receiver of the write requests, for the saver.
    pub fn new(
        env: Arc<Environment>,
        trust: Arc<Trust>,
        usage: UsageTable,
    ) -> (Self, mpsc::Receiver<QueuedWrite>) {
        let (write_requests, receiver) = mpsc::channel(WRITE_QUEUE_CAPACITY);
        let cache = Self {
            memory: Mutex::new(MemoryTier::new(&env.model_info)),
            env,
            trust,
            usage: Mutex::new(usage),
            pinned_blocks: Mutex::default(),
            profile_blocks: Mutex::default(),
            staging_changes: watch::Sender::new(()),
            write_requests,
            pending_write_bytes: watch::Sender::new(0),
        };
        (cache, receiver)
    }

    pub fn budget_bytes(&self) -> u64 {
        self.env.store.get_budget_bytes()
    }

    pub fn lock_usage(&self) -> MutexGuard<'_, UsageTable> {
        self.usage.lock()
    }

    pub fn lock_memory_tier(&self) -> MutexGuard<'_, MemoryTier> {
        self.memory.lock()
    }

    pub fn get_pinned_blocks(&self) -> Arc<BTreeSet<KeyHash>> {
        self.pinned_blocks.lock().clone()
    }

    pub fn set_pinned_blocks(&self, key_hashes: Arc<BTreeSet<KeyHash>>) {
        *self.pinned_blocks.lock() = key_hashes;
    }

    /// Whether every box keeps the block for a client profile. Until those blocks are known, that is
    /// assumed of each private block that no prompt has used. Locks the usage table.
    pub fn is_profile_block(&self, id: &BlockId) -> bool {
        let key_hash = id.key.to_key_hash();
        match &*self.profile_blocks.lock() {
            Some(key_hashes) => key_hashes.contains(&key_hash),
            None => id.scope == Scope::Private && self.lock_usage().get(&key_hash).is_none(),
        }
    }

    pub fn set_profile_blocks(&self, key_hashes: BTreeSet<KeyHash>) {
        *self.profile_blocks.lock() = Some(key_hashes);
    }

    pub fn notify_staging_change(&self) {
        self.staging_changes.send_replace(());
    }

    pub fn subscribe_to_staging(&self) -> watch::Receiver<()> {
        self.staging_changes.subscribe()
    }

    pub fn count_payload_bytes(&self, blocks: &[VerifiedBlock]) -> usize {
        count_payload_bytes(blocks, self.env.model_info.padding_bytes_per_token)
    }

    /// Declares that the saver has finished a write request with `payload_bytes`.
    pub fn finish_write_request(&self, payload_bytes: usize) {
        self.pending_write_bytes
            .send_modify(|bytes| *bytes -= payload_bytes);
    }

    /// Keeps copies for the next group: in memory if they fit, and otherwise on flash.
    pub fn stage_blocks(&self, blocks: Vec<VerifiedBlock>) {
        if !self.memory.lock().stage_blocks(&blocks) {
            self.queue_write(QueuedWrite::Stage(blocks));
        }
        self.notify_staging_change();
    }

    /// The staged blocks in memory and on flash.
    pub fn list_staged_hashes(&self) -> BTreeSet<KeyHash> {
        let mut key_hashes = self.memory.lock().list_staged_hashes();
        let blocks = self.env.store.list_staged_blocks();
        key_hashes.extend(blocks.iter().map(|block| block.id.key.to_key_hash()));
        key_hashes
    }

    pub fn request_write(&self, request: WriteRequest) {
        self.queue_write(QueuedWrite::Save(request));
    }

    fn queue_write(&self, write: QueuedWrite) {
        let Ok(permit) = self.write_requests.try_reserve() else {
            tracing::debug!("flash is too slow; blocks stay unsaved");
            return;
        };
        let (QueuedWrite::Save(WriteRequest { blocks, .. }) | QueuedWrite::Stage(blocks)) = &write;
        let payload_bytes = self.count_payload_bytes(blocks);
        self.pending_write_bytes
            .send_modify(|bytes| *bytes += payload_bytes);
        permit.send(write);
    }

    /// The state that waits for flash exceeds its limit by at most one block. The rest stays in the engine.
    pub fn count_free_write_bytes(&self) -> usize {
        let max_pending_bytes = self.memory.lock().capacity_bytes() / 4 * 3;
        max_pending_bytes.saturating_sub(*self.pending_write_bytes.borrow())
    }

    pub fn has_pending_writes(&self) -> bool {
        *self.pending_write_bytes.borrow() > 0
    }

    pub async fn wait_for_pending_writes(&self) {
        // The sender is a field, so the channel cannot close.
        let _ = self
            .pending_write_bytes
            .subscribe()
            .wait_for(|bytes| *bytes == 0)
            .await;
    }

    /// The longest cached block of `layout` that contains `position`.
    pub fn find_cached_block(&self, layout: &Layout, position: usize) -> Option<BlockId> {
        let start = position - position % BLOCK_TOKENS;
        let get_if_cached = |end: usize| {
            let id = (position < end && end <= layout.tokens().len())
                .then(|| layout.derive_block(end))?;
            self.is_cached(&id).then_some(id)
        };
        get_if_cached(start + BLOCK_TOKENS).or_else(|| {
            let parent = layout.get_parent(position);
            let unsaved_siblings = self.memory.lock().list_children(&parent);
            let ends: BTreeSet<usize> =
                (self.env.store.list_child_token_counts(&parent).into_iter())
                    .chain(unsaved_siblings.iter().map(|id| id.token_count))
                    .map(|token_count| start + usize::from(token_count))
                    .collect();
            ends.into_iter().rev().find_map(get_if_cached)
        })
    }

    /// Whether the block is on flash, or staged for it.
    pub fn is_held(&self, id: &BlockId) -> bool {
        self.env.store.get(&id.key).is_some() || self.memory.lock().is_staged(id)
    }

    pub fn find_held_block(&self, key: &BlockKey) -> Option<BlockId> {
        let stored_id = self.env.store.get(key).map(|stored| stored.id);
        stored_id.or_else(|| Some(*self.memory.lock().get_staged(key)?.id()))
    }

    /// Reads a block for another box. The rest of the memory tier would reveal this box's prompts.
    pub async fn read_held_block(&self, key: &BlockKey) -> Option<VerifiedBlock> {
        let staged_block = self.memory.lock().get_staged(key);
        match staged_block {
            Some(block) => Some(block),
            None => self.env.store.read(key).await,
        }
    }

    pub fn is_cached(&self, id: &BlockId) -> bool {
        self.env.store.get(&id.key).is_some() || self.memory.lock().get(&id.key).is_some()
    }

    /// A block that rests on an untrusted signer is a miss, and is removed if that is permanent.
    pub async fn read_cached_block(
        &self,
        id: &BlockId,
        priority: ReadPriority,
    ) -> Option<VerifiedBlock> {
        let block = self.read_block(id, priority).await?;
        if self.trust.is_trusted(block.provenance()) {
            return Some(block);
        }
        if !self.trust.blocklist().is_loaded() {
            return None;
        }
        let is_revoked = |id| self.env.mesh.iter().any(|mesh| mesh.is_revoked(id));
        if self.trust.blocklist().intersects(block.provenance())
            || block.provenance().signers.iter().any(is_revoked)
        {
            // The first poll updates the index. The deletion queues behind the prompt that is reading.
            self.remove_cached_block(id).now_or_never();
        } else {
            // An expelled signer looks like one whose records are unreadable or have yet to arrive.
            self.memory.lock().remove(&id.key);
            // Only a prompt's fetch and save need the miss. A background job replaces the block.
            if priority != ReadPriority::Background {
                self.env.store.suspend_block(&id.key);
            }
        }
        None
    }

    /// Removes no block, because the delta would tell other boxes what a prompt's private text is.
    pub async fn read_pasted_block(&self, id: &BlockId) -> Option<VerifiedBlock> {
        let block = self.read_block(id, ReadPriority::Prompt).await;
        block.filter(|block| self.trust.is_trusted(block.provenance()))
    }

    /// A quarantined block is a miss, and keeps its file.
    async fn read_block(&self, id: &BlockId, priority: ReadPriority) -> Option<VerifiedBlock> {
        let stored_block = self.env.store.read_with_priority(&id.key, priority).await;
        self.trust.quarantine_legacy_blocks();
        let stored_block = stored_block.filter(|block| {
            !block.provenance().has_unrecorded_source || self.env.store.get(&id.key).is_some()
        });
        stored_block.or_else(|| self.memory.lock().get(&id.key))
    }

    pub async fn remove_cached_block(&self, id: &BlockId) {
        self.memory.lock().remove(&id.key);
        self.env.store.remove(&id.key).await;
    }
}
