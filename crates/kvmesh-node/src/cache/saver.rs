//! Writes blocks to flash, off the path of any prompt.
//!
//! A save costs a delta to each neighbor, however many blocks it has. A prompt's blocks are saved at
//! once. Copies are staged in memory, where this box's prompts can use them, and saved in groups.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::Scope;
use rand::RngExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use super::eviction::plan_admission;
use super::{BACKGROUND_WRITE_LIMIT, Offer, count_payload_bytes};
use crate::shared::Shared;

/// In delta intervals: half an hour with 600 boxes. A power cut loses the copies of that time.
const MAX_GROUP_AGE_INTERVALS: f64 = 8.0;
/// In delta intervals.
const MAX_JITTER_INTERVALS: f64 = 0.5;

pub async fn run_saver(shared: Arc<Shared>, mut offers: mpsc::Receiver<Offer>) {
    shared.platform.spawn(save_staged_groups(shared.clone()));
    while let Some(mut offer) = offers.recv().await {
        let payload_bytes =
            count_payload_bytes(&offer.blocks, shared.cache.padding_bytes_per_token);
        // A prompt that uses a staged copy, perhaps before private text, does not hasten its delta.
        offer
            .blocks
            .retain(|block| !shared.cache.memory.lock().is_staged(block.id()));
        // Staged copies share the delta that this save causes anyway.
        if shared.save_blocks(offer.blocks, offer.is_background).await {
            shared.save_staged_blocks().await;
        }
        (shared.cache.offered_bytes).send_modify(|bytes| *bytes -= payload_bytes);
        let is_stored = |key_hash: &_| shared.store.contains_hash(*key_hash);
        shared.cache.history.lock().usage.prune_entries(is_stored);
        if let Some((version, lookup_id)) = offer.template_use {
            shared.report_use(version, lookup_id);
        }
    }
}

/// Saves a group when it is full, when it has a neighborhood's first copy, or when it is old.
async fn save_staged_groups(shared: Arc<Shared>) {
    let cache = &shared.cache;
    loop {
        while !cache.memory.lock().has_staged_blocks() {
            cache.staging_changed.notified().await;
        }
        let age_factor = MAX_GROUP_AGE_INTERVALS * shared.rng.lock().random_range(0.5..1.5);
        let deadline = Instant::now() + shared.get_delta_interval().mul_f64(age_factor);
        while cache.memory.lock().has_staged_blocks() {
            if cache.memory.lock().is_group_full() || Instant::now() >= deadline {
                // All boxes may have computed the same templates, and be here at once.
                let jitter = shared.rng.lock().random_range(0.0..MAX_JITTER_INTERVALS);
                let earliest_time = Instant::now() + shared.get_delta_interval().mul_f64(jitter);
                shared.wait_for_packet_budget().await;
                tokio::time::sleep_until(earliest_time + Duration::from_secs(1)).await;
            } else if shared.has_first_copy() {
                shared.wait_for_packet_budget().await;
                sleep(shared.draw_suppression_delay(Duration::ZERO)).await;
                if !shared.has_first_copy() {
                    continue;
                }
            } else {
                let _ = timeout_at(deadline, cache.staging_changed.notified()).await;
                continue;
            }
            shared.save_staged_blocks().await;
            break;
        }
    }
}

impl Shared {
    /// Whether neighbors need a staged block soon. If flash is scarce, each copy was made for them.
    fn has_first_copy(&self) -> bool {
        let pinned_blocks = self.cache.pinned_blocks.lock().clone();
        let is_scarce = self.is_flash_scarce();
        let blocks = self.cache.memory.lock().list_staged();
        (blocks.iter().map(|block| block.id().key.to_key_hash())).any(|key_hash| {
            (is_scarce && !pinned_blocks.contains(&key_hash))
                || self.find_holders(key_hash).is_empty()
        })
    }

    pub async fn save_staged_blocks(self: &Arc<Self>) {
        let blocks = self.cache.memory.lock().list_staged();
        self.save_blocks(blocks.clone(), true).await;
        self.cache.memory.lock().unstage_blocks(&blocks);
        self.cache.group_saved.notify_one();
    }

    /// Saves those of `blocks` that are worth their flash. Returns whether any of them is shared.
    async fn save_blocks(
        self: &Arc<Self>,
        mut blocks: Vec<VerifiedBlock>,
        is_background: bool,
    ) -> bool {
        let _writer = self.cache.writer.lock().await;
        blocks.retain(|block| self.store.get(&block.id().key).is_none());
        if blocks.is_empty() {
            return false;
        }
        let plan = plan_admission(self, &blocks);
        blocks.retain(|block| plan.admitted_keys.contains(&block.id().key));
        let holdings = self.list_holdings(plan.evicted_keys.iter().chain(&plan.admitted_keys));
        let has_shared_block = blocks.iter().any(|block| block.id().scope == Scope::Shared);
        if has_shared_block {
            self.charge_delta();
        }
        for key in &plan.evicted_keys {
            self.store.remove(key).await;
        }
        for block in &blocks {
            if let Err(error) = self.store.save(block).await {
                tracing::warn!("cannot save block {:?}: {error}", block.id().key);
                self.status.lock().failed_save_count += 1;
                continue;
            }
            self.cache.memory.lock().remove(&block.id().key);
            let size_bytes = self.store.compute_size_bytes(block);
            self.status.lock().flash_written_bytes += size_bytes;
            if is_background {
                let writes = &mut self.cache.history.lock().background_writes;
                writes.spend(
                    BACKGROUND_WRITE_LIMIT,
                    size_bytes as f64,
                    self.get_uptime_s(),
                );
            }
        }
        self.report_changed_holdings(holdings);
        has_shared_block
    }
}
