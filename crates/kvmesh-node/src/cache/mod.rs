//! The local cache: a small memory tier in front of the store, and the task that decides which
//! blocks reach flash.

mod eviction;
mod memory;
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
use tokio::sync::{mpsc, watch};

pub use memory::MEMORY_TIER_BYTES;
pub use usage::UsageTable;

use crate::shared::Shared;
use memory::MemoryTier;

/// Offers that may wait for slow flash. Further ones are dropped, because each pins its blocks.
const OFFER_QUEUE_CAPACITY: usize = 4;
/// The state that may wait for flash, exceeded by at most one block. The rest stays in the engine.
const MAX_OFFERED_BYTES: usize = 24 << 20;
/// Background work writes at most 1 GB a day.
pub const BACKGROUND_WRITE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 300e6,
    refill_per_s: 700e6 / 86_400.0,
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
    /// The value per token of the block that would be evicted next, and when that was computed.
    eviction_price: Mutex<Option<(f64, f64)>>,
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
                eviction_price: Mutex::default(),
                offers,
                offered_bytes: watch::Sender::new(0),
            },
            receiver,
        )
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

    pub fn list_stored_key_hashes(&self) -> BTreeSet<KeyHash> {
        self.store
            .list_blocks()
            .iter()
            .map(|block| block.id.key.to_key_hash())
            .collect()
    }

    pub fn is_cached(&self, id: &BlockId) -> bool {
        self.store.get(&id.key).is_some() || self.cache.memory.lock().get(&id.key).is_some()
    }

    /// Removes a block that rests on a signer that is no longer trusted.
    pub async fn read_cached_block(
        &self,
        id: &BlockId,
        priority: ReadPriority,
    ) -> Option<VerifiedBlock> {
        let stored_block = self.store.read_with_priority(&id.key, priority).await;
        let block = stored_block.or_else(|| self.cache.memory.lock().get(&id.key))?;
        if self.is_block_trusted(&block) {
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

/// Saves offered blocks, off the path of any prompt.
pub async fn run_saver(shared: Arc<Shared>, mut offers: mpsc::Receiver<Offer>) {
    while let Some(mut offer) = offers.recv().await {
        let payload_bytes =
            count_payload_bytes(&offer.blocks, shared.cache.padding_bytes_per_token);
        offer
            .blocks
            .retain(|block| shared.store.get(&block.id().key).is_none());
        let plan = eviction::plan_admission(&shared, &offer.blocks);
        let changed_keys = plan.evicted_keys.iter().chain(&plan.admitted_keys);
        let mut holdings = shared.list_holdings(changed_keys);
        for key in &plan.evicted_keys {
            shared.store.remove(key).await;
        }
        for block in offer
            .blocks
            .iter()
            .filter(|block| plan.admitted_keys.contains(&block.id().key))
        {
            if let Err(error) = shared.store.save(block).await {
                tracing::warn!("cannot save block {:?}: {error}", block.id().key);
                shared.status.lock().failed_save_count += 1;
                continue;
            }
            shared.cache.memory.lock().remove(&block.id().key);
            let size_bytes = shared.store.compute_size_bytes(block);
            shared.status.lock().flash_written_bytes += size_bytes;
            if offer.is_background {
                let writes = &mut shared.cache.history.lock().background_writes;
                writes.spend(
                    BACKGROUND_WRITE_LIMIT,
                    size_bytes as f64,
                    shared.get_uptime_s(),
                );
            }
        }
        (shared.cache.offered_bytes).send_modify(|bytes| *bytes -= payload_bytes);
        if let Some((version, lookup_id)) = offer.template_use {
            holdings.retain(|holding| holding.template.version != version);
            shared.report_use(version, lookup_id);
        }
        shared.report_changed_holdings(holdings);
    }
}
