//! The local cache: a small memory tier in front of the store, and the task that decides which
//! blocks reach flash.

mod eviction;
mod memory;
mod pinning;
mod saver;
mod usage;
pub mod valuation;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::budget::{Budget, BudgetLimit};
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, KeyHash};
use kvmesh_core::layout::Layout;
use kvmesh_core::template::TemplateVersion;
use kvmesh_core::trace::LookupId;
use kvmesh_platform::ReadPriority;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc, watch};

pub use memory::MEMORY_TIER_BYTES;
pub use saver::run_saver;
pub use usage::UsageTable;

use crate::shared::Shared;
use memory::MemoryTier;

/// Offers that may wait for slow flash. Further ones are dropped, because each pins its blocks.
const OFFER_QUEUE_CAPACITY: usize = 4;
/// The state that may wait for flash, exceeded by at most one block. The rest stays in the engine.
const MAX_OFFERED_BYTES: usize = 24 << 20;
/// Background work can fill the default cache at once, and then writes at most 0.8 GB a day.
pub const BACKGROUND_WRITE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 1200e6,
    refill_per_s: 800e6 / 86_400.0,
};

/// The part of the cache that survives a restart.
#[derive(Default, Serialize, Deserialize)]
pub struct CacheHistory {
    pub usage: UsageTable,
    pub background_compute: Budget,
    pub background_writes: Budget,
}

/// Blocks that the cache may save if they are worth their flash.
pub struct Offer {
    pub blocks: Vec<VerifiedBlock>,
    pub is_background: bool,
    /// A use to report to the rendezvous box once the blocks are saved.
    pub template_use: Option<(TemplateVersion, LookupId)>,
}

pub struct Cache {
    pub budget_bytes: u64,
    padding_bytes_per_token: usize,
    pub memory: Mutex<MemoryTier>,
    pub history: Mutex<CacheHistory>,
    pub pinned_blocks: Mutex<Arc<BTreeSet<KeyHash>>>,
    pub staging_changed: Notify,
    pub group_saved: Notify,
    /// Held from an admission decision until its last write.
    writer: tokio::sync::Mutex<()>,
    offers: mpsc::Sender<Offer>,
    /// The payload of the offers that the saver has not finished.
    offered_bytes: watch::Sender<usize>,
}

impl Cache {
    pub fn new(
        budget_bytes: u64,
        padding_bytes_per_token: usize,
        history: CacheHistory,
    ) -> (Self, mpsc::Receiver<Offer>) {
        let (offers, receiver) = mpsc::channel(OFFER_QUEUE_CAPACITY);
        let history = Mutex::new(history);
        (
            Self {
                budget_bytes,
                padding_bytes_per_token,
                memory: Mutex::new(MemoryTier::new(padding_bytes_per_token)),
                history,
                pinned_blocks: Mutex::default(),
                staging_changed: Notify::new(),
                group_saved: Notify::new(),
                writer: tokio::sync::Mutex::default(),
                offers,
                offered_bytes: watch::Sender::new(0),
            },
            receiver,
        )
    }

    /// Keeps copies for the next group, or offers them at once if they do not fit it.
    pub fn stage_blocks(&self, blocks: Vec<VerifiedBlock>) {
        if !self.memory.lock().stage_blocks(&blocks) {
            self.offer_blocks(Offer {
                blocks,
                is_background: true,
                template_use: None,
            });
        }
        self.staging_changed.notify_one();
    }

    pub fn offer_blocks(&self, offer: Offer) {
        let Ok(permit) = self.offers.try_reserve() else {
            tracing::debug!("flash is too slow; blocks stay unsaved");
            return;
        };
        let payload_bytes = count_payload_bytes(&offer.blocks, self.padding_bytes_per_token);
        self.offered_bytes
            .send_modify(|bytes| *bytes += payload_bytes);
        permit.send(offer);
    }

    pub fn count_free_offer_bytes(&self) -> usize {
        MAX_OFFERED_BYTES.saturating_sub(*self.offered_bytes.borrow())
    }

    pub fn has_offered_blocks(&self) -> bool {
        *self.offered_bytes.borrow() > 0
    }

    pub async fn wait_for_offered_blocks(&self) {
        // The sender is a field, so the channel cannot close.
        let _ = self
            .offered_bytes
            .subscribe()
            .wait_for(|bytes| *bytes == 0)
            .await;
    }
}

fn count_payload_bytes<'a>(
    blocks: impl IntoIterator<Item = &'a VerifiedBlock>,
    padding_bytes_per_token: usize,
) -> usize {
    (blocks.into_iter().map(|block| {
        block.header().count_payload_bytes()
            + usize::from(block.id().token_count) * padding_bytes_per_token
    }))
    .sum()
}

impl Shared {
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
            let unsaved_siblings = self.cache.memory.lock().list_children(&parent);
            let ends: BTreeSet<usize> = (self.store.list_child_token_counts(&parent).into_iter())
                .chain(unsaved_siblings.iter().map(|id| id.token_count))
                .map(|token_count| start + usize::from(token_count))
                .collect();
            ends.into_iter().rev().find_map(get_if_cached)
        })
    }

    /// Whether the block is on flash, or staged for it.
    pub fn is_held(&self, id: &BlockId) -> bool {
        self.store.get(&id.key).is_some() || self.cache.memory.lock().is_staged(id)
    }

    pub fn is_cached(&self, id: &BlockId) -> bool {
        self.store.get(&id.key).is_some() || self.cache.memory.lock().get(&id.key).is_some()
    }

    /// Removes a block that rests on a signer that is no longer trusted. A quarantined block is a
    /// miss, and keeps its file.
    pub async fn read_cached_block(
        self: &Arc<Self>,
        id: &BlockId,
        priority: ReadPriority,
    ) -> Option<VerifiedBlock> {
        let stored_block = self.store.read_with_priority(&id.key, priority).await;
        self.quarantine_legacy_blocks();
        let stored_block = stored_block.filter(|block| {
            !block.provenance().has_unrecorded_source || self.store.get(&id.key).is_some()
        });
        let block = stored_block.or_else(|| self.cache.memory.lock().get(&id.key))?;
        if self.is_trusted(block.provenance()) {
            return Some(block);
        }
        // The first poll updates the index. The deletion queues behind the prompt that is reading.
        self.remove_cached_block(id).now_or_never();
        None
    }

    pub async fn remove_cached_block(&self, id: &BlockId) {
        self.cache.memory.lock().remove(&id.key);
        self.store.remove(&id.key).await;
    }
}
