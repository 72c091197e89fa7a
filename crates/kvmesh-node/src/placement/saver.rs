//! Writes blocks to flash, off the path of any prompt.
//!
//! A save costs a delta to each neighbor, however many blocks it has. A prompt's blocks are saved at
//! once. Copies are staged, in memory and then in temporary files, and saved in groups. Prompts can use
//! and fetch them meanwhile. See journal/staged-files.md.

use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::Scope;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use super::eviction::Evictor;
use crate::background::budgets::BackgroundBudgets;
use crate::cache::{BlockCache, QueuedWrite};
use crate::demand::advertisements::Advertisements;
use crate::demand::pacing::Pacer;
use crate::demand::rendezvous::client::RendezvousClient;
use crate::environment::Environment;
use crate::templates::TemplateRegistry;

/// In delta intervals: 20 minutes with 600 boxes. Neighbors lack the copies of that time.
pub const MAX_GROUP_AGE_INTERVALS: f64 = 8.0;
/// Texts are often published together, or corrected at once.
const PINNED_WRITE_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum CopyMode {
    /// Every box copies what the write budget allows of every template.
    #[default]
    Complete,
    /// Flash or the daily budgets do not allow that, so neighbors depend on each other's copies.
    Divided,
    /// This box is new or has lost blocks. Only its engine paces its copies.
    CatchingUp,
}

#[derive(Clone, Copy, PartialEq)]
enum WriteMode {
    Prompt,
    /// Counts against the daily budget.
    Background,
    /// Does so too, and stages the blocks for a save that follows at once.
    Group,
    /// Stages them for a later save, unless that would cause a delta now.
    Staging,
}

#[derive(PartialEq)]
enum WriteOutcome {
    NoSharedBlock,
    SharedBlocks,
    /// Staging wrote nothing.
    NeedsDelta,
}

#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct Saver {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    cache: Arc<BlockCache>,
    budgets: Arc<BackgroundBudgets>,
    advertisements: Arc<Advertisements>,
    pacer: Arc<Pacer>,
    rendezvous: Arc<RendezvousClient>,
    evictor: Arc<Evictor>,
    /// Held from an admission decision until its last write.
    #[new(default)]
    writer: tokio::sync::Mutex<()>,
    #[new(default)]
    copy_mode: Mutex<CopyMode>,
}

impl Saver {
    pub async fn run_saver(self: Arc<Self>, mut writes: mpsc::Receiver<QueuedWrite>) {
        self.env.platform.spawn(self.clone().save_staged_groups());
        (self.env.platform).spawn(self.clone().stage_pinned_blocks_on_flash());
        while let Some(write) = writes.recv().await {
            self.env.padding.delay_action().await;
            let is_copy = matches!(write, QueuedWrite::Stage(_));
            let (mut blocks, mode, template_use) = match write {
                QueuedWrite::Save(request) if request.is_background => {
                    (request.blocks, WriteMode::Background, request.template_use)
                }
                QueuedWrite::Save(request) => {
                    (request.blocks, WriteMode::Prompt, request.template_use)
                }
                QueuedWrite::Stage(blocks) => (blocks, WriteMode::Background, None),
            };
            let payload_bytes = self.cache.count_payload_bytes(&blocks);
            if is_copy && self.stage_on_flash(&blocks).await {
                blocks.clear();
            }
            // A prompt that uses a staged copy, perhaps before private text, does not hasten its delta.
            blocks.retain(|block| !self.cache.lock_memory_tier().is_staged(block.id()));
            // Staged copies share the delta that this save causes anyway.
            if self.write_blocks(blocks, mode).await == WriteOutcome::SharedBlocks {
                self.save_group(false).await;
            }
            self.cache.finish_write_request(payload_bytes);
            let is_stored = |key_hash: &_| self.env.store.contains_hash(*key_hash);
            self.cache.lock_usage().prune_entries(is_stored);
            if let Some((version, lookup)) = template_use {
                self.rendezvous.report_use(version, lookup);
            }
        }
    }

    /// Saves a group when it has a neighborhood's first copy, or when it is old.
    async fn save_staged_groups(self: Arc<Self>) {
        let cache = &self.cache;
        let mut changes = cache.subscribe_to_staging();
        loop {
            while cache.list_staged_hashes().is_empty() {
                let _ = changes.changed().await;
            }
            let age_factor = MAX_GROUP_AGE_INTERVALS * self.env.lock_rng().random_range(0.5..1.5);
            let deadline = Instant::now() + self.pacer.get_delta_interval().mul_f64(age_factor);
            while !cache.list_staged_hashes().is_empty() {
                if Instant::now() >= deadline {
                    self.pacer.wait_for_delta_budget().await;
                    sleep(Duration::from_secs(1)).await;
                } else if self.has_first_copy() {
                    self.pacer.wait_for_delta_budget().await;
                    sleep(self.pacer.draw_suppression_delay(Duration::ZERO)).await;
                    if !self.has_first_copy() {
                        continue;
                    }
                } else {
                    let _ = timeout_at(deadline, changes.changed()).await;
                    continue;
                }
                self.save_group(true).await;
                break;
            }
        }
    }

    pub fn get_copy_mode(&self) -> CopyMode {
        match self.advertisements.is_flash_scarce() {
            true => CopyMode::Divided,
            false => *self.copy_mode.lock(),
        }
    }

    /// Takes effect while flash suffices for all templates.
    pub fn set_copy_mode(&self, mode: CopyMode) {
        *self.copy_mode.lock() = mode;
    }

    /// Whether neighbors need a staged block soon. If flash is scarce, each copy was made for them.
    fn has_first_copy(&self) -> bool {
        if self.get_copy_mode() != CopyMode::Divided {
            return false;
        }
        let pinned_blocks = self.cache.get_pinned_blocks();
        let is_scarce = self.advertisements.is_flash_scarce();
        (self.cache.list_staged_hashes().into_iter()).any(|key_hash| {
            (is_scarce && !pinned_blocks.contains(&key_hash))
                || self.env.find_holders(key_hash).is_empty()
        })
    }

    /// After an edit, spares flash the copies on the old text that are still in memory.
    pub fn unstage_superseded_copies(&self) {
        let key_hashes =
            &self.advertisements.list_superseded_blocks() - &self.cache.get_pinned_blocks();
        let mut blocks = self.cache.lock_memory_tier().list_staged();
        blocks.retain(|block| key_hashes.contains(&block.id().key.to_key_hash()));
        self.cache.lock_memory_tier().unstage_blocks(&blocks);
    }

    /// Most prompts need them, so a crash must not lose them. This sends no packet, and so does not
    /// wait with their group for the budget of a delta (P432).
    async fn stage_pinned_blocks_on_flash(self: Arc<Self>) {
        let mut changes = self.cache.subscribe_to_staging();
        let list_blocks = || {
            let pinned_blocks = self.cache.get_pinned_blocks();
            let mut blocks = self.cache.lock_memory_tier().list_staged();
            blocks.retain(|block| pinned_blocks.contains(&block.id().key.to_key_hash()));
            blocks
        };
        loop {
            if !list_blocks().is_empty() {
                sleep(PINNED_WRITE_DELAY).await;
                self.stage_on_flash(&list_blocks()).await;
            }
            let _ = changes.changed().await;
        }
    }

    /// Returns `false`, and writes nothing, if that would cause a delta.
    async fn stage_on_flash(&self, blocks: &[VerifiedBlock]) -> bool {
        let outcome = self.write_blocks(blocks.to_vec(), WriteMode::Staging).await;
        if outcome != WriteOutcome::NeedsDelta {
            self.cache.lock_memory_tier().unstage_blocks(blocks);
        }
        outcome != WriteOutcome::NeedsDelta
    }

    /// Moves the staged blocks from memory to flash. If that needs a delta, `is_paced` waits for its budget.
    pub async fn flush_staged_blocks(&self, is_paced: bool) {
        let blocks = self.cache.lock_memory_tier().list_staged();
        if !self.stage_on_flash(&blocks).await {
            drop(blocks);
            if is_paced {
                self.pacer.wait_for_delta_budget().await;
            }
            self.save_group(true).await;
        }
    }

    async fn save_group(&self, needs_delta: bool) {
        let blocks = self.cache.lock_memory_tier().list_staged();
        self.write_blocks(blocks.clone(), WriteMode::Group).await;
        self.cache.lock_memory_tier().unstage_blocks(&blocks);
        drop(blocks);
        let _writer = self.writer.lock().await;
        if !self.env.store.list_staged_blocks().is_empty() {
            if needs_delta {
                self.pacer.charge_delta();
            }
            self.save_texts().await;
            if let Err(error) = self.env.store.save_staged_blocks().await {
                tracing::warn!("cannot save the staged blocks: {error}");
                self.env.lock_status().failed_save_count += 1;
            }
        }
        self.rendezvous.withdraw_unsaved_copies();
    }

    /// After a power cut, a block without its text could never be served.
    async fn save_texts(&self) {
        (self
            .templates
            .library()
            .save_changes(&*self.env.platform.disk))
        .await;
    }

    /// Writes those of `blocks` that are worth their flash.
    async fn write_blocks(&self, mut blocks: Vec<VerifiedBlock>, mode: WriteMode) -> WriteOutcome {
        let _writer = self.writer.lock().await;
        let is_background = mode != WriteMode::Prompt;
        blocks.retain(|block| self.env.store.get(&block.id().key).is_none());
        if is_background {
            let (writable_bytes, mut total_bytes) = (self.budgets.count_writable_bytes(), 0);
            blocks.retain(|block| {
                total_bytes += self.env.store.compute_size_bytes(block);
                total_bytes <= writable_bytes
            });
        }
        if blocks.is_empty() {
            return WriteOutcome::NoSharedBlock;
        }
        self.env.store.retry_deletions().await;
        let plan = self.evictor.plan_admission(&blocks);
        if mode == WriteMode::Staging && plan.needs_delta {
            return WriteOutcome::NeedsDelta;
        }
        let is_staged = matches!(mode, WriteMode::Group | WriteMode::Staging);
        let is_admitted = |block: &VerifiedBlock| plan.admitted_keys.contains(&block.id().key);
        // Flash is then about to evict the admitted blocks of that conversation too (P231).
        let keeps_private_blocks =
            (blocks.iter()).any(|block| block.id().scope == Scope::Private && !is_admitted(block));
        blocks.retain(is_admitted);
        let holdings = self
            .rendezvous
            .list_holdings(plan.evicted_keys.iter().chain(&plan.admitted_keys));
        let has_shared_block = blocks.iter().any(|block| block.id().scope == Scope::Shared);
        if has_shared_block && !is_staged {
            self.pacer.charge_delta();
            self.save_texts().await;
        }
        for key in &plan.evicted_keys {
            self.env.store.remove(key).await;
        }
        for block in &blocks {
            let result = match (is_staged, block.id().scope) {
                (true, Scope::Shared) => self.env.store.stage(block).await,
                _ => self.env.store.save(block).await,
            };
            if let Err(error) = result {
                tracing::warn!("cannot save block {:?}: {error}", block.id().key);
                self.env.lock_status().failed_save_count += 1;
                continue;
            }
            if !(keeps_private_blocks && block.id().scope == Scope::Private) {
                self.cache.lock_memory_tier().remove(&block.id().key);
            }
            let size_bytes = self.env.store.compute_size_bytes(block);
            self.env.lock_status().flash_written_bytes += size_bytes;
            if is_background {
                self.budgets.charge_write(size_bytes);
            }
        }
        self.rendezvous.report_changed_holdings(holdings);
        self.cache.notify_staging_change();
        match has_shared_block {
            true => WriteOutcome::SharedBlocks,
            false => WriteOutcome::NoSharedBlock,
        }
    }
}
