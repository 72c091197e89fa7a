//! Selects the saved blocks for this box's summary: those whose signatures a requester would accept.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::key::{BlockId, BlockKey, Scope};
use kvmesh_core::template::TemplateId;
use kvmesh_core::trace::Event;
use kvmesh_platform::timing::{advance_deadline, take_expired};
use kvmesh_store::StoreChange;
use rand::RngExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::demand::advertisements::Advertisements;
use crate::demand::pacing::Pacer;
use crate::environment::Environment;
use crate::templates::TemplateRegistry;
use crate::trust::Trust;
use crate::trust::certification::Certifier;

/// One advertisement or closure can complete the certificates of all boxes at once.
const ADDITION_JITTER_PER_MEMBER: Duration = Duration::from_millis(10);
const MAX_ADDITION_JITTER: Duration = Duration::from_secs(6);
/// An edit or a revocation voids a certificate on all boxes at once. A stale entry costs only a
/// miss, so it leaves with the next addition, or within one to two times this.
const REMOVAL_DELAY_PER_MEMBER: Duration = Duration::from_secs(1);
/// A review ranks all members for each template, and members change in bursts.
const REVIEW_INTERVAL_PER_TEMPLATE: Duration = Duration::from_millis(100);
const MAX_REVIEW_INTERVAL: Duration = Duration::from_secs(20);

#[derive(new)]
pub struct ServableBlocks {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    trust: Arc<Trust>,
    advertisements: Arc<Advertisements>,
    certifier: Arc<Certifier>,
    pacer: Arc<Pacer>,
    summary_changes: mpsc::UnboundedSender<StoreChange>,
    /// The blocks that each certificate makes servable.
    #[new(default)]
    keys_by_template: BTreeMap<TemplateId, Vec<BlockKey>>,
    /// The number of occurrences in `keys_by_template`.
    #[new(default)]
    certificate_counts: BTreeMap<BlockKey, usize>,
    /// The verified shared blocks on flash.
    #[new(default)]
    saved_blocks: BTreeMap<BlockKey, SavedBlock>,
    /// The blocks whose `is_servable` may be outdated.
    #[new(default)]
    changed_keys: BTreeSet<BlockKey>,
    /// The blocks whose `is_servable` the summary does not reflect yet.
    #[new(default)]
    unpublished_ids: BTreeSet<BlockId>,
    #[new(default)]
    publication_time: Option<Instant>,
    /// Whether `unpublished_ids` has a newly saved block, whose delta the saver has charged.
    #[new(default)]
    is_delta_charged: bool,
}

struct SavedBlock {
    id: BlockId,
    /// `None` while its certificate may be in an unread file.
    is_servable: Option<bool>,
}

impl ServableBlocks {
    /// Cancels `recovered` once it has sent the blocks of earlier runs.
    pub async fn follow_changes(mut self, recovered: CancellationToken) {
        let (env, templates, trust) =
            (self.env.clone(), self.templates.clone(), self.trust.clone());
        let library = templates.library();
        let (mut store_changes, mut template_changes) =
            (env.store.subscribe(), library.subscribe());
        let (mut review_time, mut earliest_review_time) = (None, Instant::now());
        let mut is_library_loaded = false;
        loop {
            let deadline = review_time.into_iter().chain(self.publication_time).min();
            tokio::select! {
                biased;
                Some(id) = template_changes.recv() => self.review_template(id),
                Some(change) = store_changes.recv() => self.handle_store_change(change),
                () = library.wait_until_loaded(), if !is_library_loaded => {
                    is_library_loaded = true;
                    // A block without its signatures has no deadline.
                    let counts = &self.certificate_counts;
                    env.store.postpone_verification(|key| !counts.contains_key(key));
                    self.changed_keys.extend(self.saved_blocks.keys());
                }
                () = env.store.wait_until_verified(),
                    if is_library_loaded && !recovered.is_cancelled() => recovered.cancel(),
                () = trust.wait_for_signer_change() => review_time = Some(earliest_review_time),
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {}
            }
            if take_expired(&mut review_time, Instant::now()) {
                let ids: Vec<_> = self.keys_by_template.keys().copied().collect();
                earliest_review_time = Instant::now()
                    + (REVIEW_INTERVAL_PER_TEMPLATE * ids.len() as u32).min(MAX_REVIEW_INTERVAL);
                for id in ids {
                    self.review_template(id);
                    tokio::task::yield_now().await;
                }
            }
            self.update_blocks(is_library_loaded);
            if take_expired(&mut self.publication_time, Instant::now()) {
                self.publish_changes();
            }
        }
    }

    fn review_template(&mut self, id: TemplateId) {
        for key in self.keys_by_template.remove(&id).into_iter().flatten() {
            if let Some(count @ 2..) = self.certificate_counts.remove(&key) {
                self.certificate_counts.insert(key, count - 1);
            }
            self.changed_keys.insert(key);
        }
        let Some((version, certificate)) = self.templates.library().get_latest_certificate(id)
        else {
            return;
        };
        let keys = self.trust.list_certified_keys(&certificate);
        if keys.is_empty() {
            // A crash may have lost signatures that the advertisement still has.
            self.advertisements.apply_advertised_attestations(version);
        }
        for key in &keys {
            *self.certificate_counts.entry(*key).or_default() += 1;
        }
        self.changed_keys.extend(&keys);
        self.keys_by_template.insert(id, keys);
    }

    fn handle_store_change(&mut self, change: StoreChange) {
        match change {
            StoreChange::Added(id) if id.scope == Scope::Shared => {
                let is_servable = None;
                (self.saved_blocks).insert(id.key, SavedBlock { id, is_servable });
                self.changed_keys.insert(id.key);
            }
            StoreChange::Added(_) => {}
            StoreChange::Removed(id) => {
                self.certifier.set_block_withheld(id.key, false);
                // A withheld block is not in the summary, or already waits to leave it.
                let block = self.saved_blocks.remove(&id.key);
                let is_servable = block.and_then(|block| block.is_servable);
                if is_servable == Some(true) && self.is_obsolete(&id) {
                    // Staged copies may displace it, whose delta follows later.
                    self.unpublished_ids.insert(id);
                    self.schedule_publication(self.get_removal_delay_range());
                } else if is_servable != Some(false) {
                    self.unpublished_ids.remove(&id);
                    self.send_change(change);
                }
            }
        }
    }

    /// Whether the block belongs to no advertised template, so that hardly any box will look for it.
    fn is_obsolete(&self, id: &BlockId) -> bool {
        let key_hash = id.key.to_key_hash();
        self.env.policy.replicates
            && (self
                .advertisements
                .list_by_block(|other| *other == key_hash))
            .is_empty()
    }

    fn get_removal_delay_range(&self) -> (Duration, Duration) {
        let delay = REMOVAL_DELAY_PER_MEMBER * self.env.count_members() as u32;
        (delay, 2 * delay)
    }

    fn schedule_publication(&mut self, (min_delay, max_delay): (Duration, Duration)) {
        let delay = self.env.lock_rng().random_range(min_delay..=max_delay);
        advance_deadline(&mut self.publication_time, Instant::now() + delay);
    }

    fn update_blocks(&mut self, is_library_loaded: bool) {
        let mut min_delay_range = None;
        for key in std::mem::take(&mut self.changed_keys) {
            let is_servable =
                !self.env.policy.attests || self.certificate_counts.contains_key(&key);
            let Some(block) = self.saved_blocks.get_mut(&key) else {
                continue;
            };
            if block.is_servable == Some(is_servable) || !(is_servable || is_library_loaded) {
                continue;
            }
            let (id, is_new) = (block.id, block.is_servable.replace(is_servable).is_none());
            self.certifier.set_block_withheld(key, !is_servable);
            self.env.record_event(match is_servable {
                true => Event::BlockServable { key },
                false => Event::BlockWithheld { key },
            });
            // After an edit, the unchanged blocks regain their signatures before they leave the summary.
            if !is_new && self.unpublished_ids.remove(&id) {
                continue;
            }
            let member_count = self.env.count_members() as u32;
            let delay_range = match (is_servable, is_new) {
                (true, true) => (Duration::ZERO, Duration::ZERO),
                (true, false) => {
                    let jitter = ADDITION_JITTER_PER_MEMBER * member_count;
                    (Duration::ZERO, jitter.min(MAX_ADDITION_JITTER))
                }
                (false, false) => self.get_removal_delay_range(),
                (false, true) => continue,
            };
            min_delay_range = min_delay_range.into_iter().chain([delay_range]).min();
            self.unpublished_ids.insert(id);
            self.is_delta_charged |= is_new;
        }
        if let Some(delay_range) = min_delay_range {
            self.schedule_publication(delay_range);
        }
    }

    fn publish_changes(&mut self) {
        if !std::mem::take(&mut self.is_delta_charged) && !self.unpublished_ids.is_empty() {
            self.pacer.charge_delta();
        }
        for id in std::mem::take(&mut self.unpublished_ids) {
            let block = self.saved_blocks.get(&id.key);
            self.send_change(match block.and_then(|block| block.is_servable) {
                Some(true) => StoreChange::Added(id),
                _ => StoreChange::Removed(id),
            });
        }
    }

    fn send_change(&self, change: StoreChange) {
        // A lab baseline may have stopped the summaries.
        let _ = self.summary_changes.send(change);
    }
}
