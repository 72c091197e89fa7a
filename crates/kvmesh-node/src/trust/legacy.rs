//! Blocks that releases up to 0.4.0 stored, and those that 0.5.0 computed from them.
//!
//! Those releases accepted published state with one signature, and recorded no source. Such state
//! could reach any later block, because the engine keeps the tokens that consecutive prompts have in
//! common. So each block is a miss until this box has computed it again. See journal/trust.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::attestation::Provenance;
use kvmesh_core::block::{VerifiedBlock, VerifiedHeader};
use kvmesh_core::key::{BlockId, BlockKey};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::background::Purpose;
use crate::shared::Shared;
use crate::templates::Template;

/// Each pass tokenizes the marked texts, and the store reports blocks for minutes after a start.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(1);
const UNRECORDED_SOURCE: Provenance = Provenance {
    signers: BTreeSet::new(),
    has_unrecorded_source: true,
};

#[derive(Default)]
pub struct Quarantine {
    /// Of the blocks that are not recomputed yet.
    headers: Mutex<BTreeMap<BlockKey, VerifiedHeader>>,
    pub resident_texts_changed: Notify,
}

impl Quarantine {
    fn contains_any(&self, ids: &[BlockId]) -> bool {
        let headers = self.headers.lock();
        ids.iter().any(|id| headers.contains_key(&id.key))
    }
}

impl Shared {
    /// Whether no other box's state can have reached a block with an unrecorded source.
    pub(super) fn has_only_own_legacy_state(&self) -> bool {
        self.mesh.is_none()
    }

    /// Quarantines the legacy blocks that the store has read, unless they are this box's own work.
    pub fn quarantine_legacy_blocks(self: &Arc<Self>) {
        let blocks = self.store.take_legacy_blocks();
        // Another box's header, or that of an earlier identity, disproves the claim for all blocks.
        if (blocks.iter()).any(|block| block.header.producer != self.local_id()) {
            self.block_sources(&UNRECORDED_SOURCE);
        }
        if blocks.is_empty() || self.is_trusted(&UNRECORDED_SOURCE) {
            return;
        }
        for block in blocks {
            if self.store.quarantine_block(&block) {
                (self.quarantine.headers.lock()).insert(block.header.id.key, block.header);
            }
        }
    }

    /// Compares the `exported` block with the quarantined one that it will replace, if any.
    pub fn audit_legacy_block(self: &Arc<Self>, exported: &VerifiedBlock) {
        let header = self.quarantine.headers.lock().remove(&exported.id().key);
        let Some(header) = header.filter(|_| exported.provenance().is_local()) else {
            return;
        };
        self.status.lock().audited_block_count += 1;
        let digest = exported.header().compute_payload_digest();
        if header.compute_payload_digest() != digest {
            self.report_wrong_state(&header, digest, &UNRECORDED_SOURCE);
        }
    }

    fn list_quarantined_templates(&self) -> Vec<Arc<Template>> {
        let published_templates = (self.get_published_texts().into_iter())
            .filter(|text| self.quarantine.contains_any(&text.blocks))
            .filter_map(|text| self.resolve_published(text.get_anchor()));
        let marked_templates = (self.list_own_texts().into_iter())
            .filter_map(|text| self.resolve_template(text))
            .filter(|template| self.quarantine.contains_any(&template.chain));
        published_templates.chain(marked_templates).collect()
    }
}

/// Recomputes the quarantined blocks whose tokens this box knows, as the store finds them. A prompt
/// that needs one of the others computes and replaces it.
pub async fn recompute_legacy_blocks(shared: Arc<Shared>) {
    shared.library.wait_until_loaded().await;
    loop {
        tokio::select! {
            biased;
            () = shared.store.wait_for_legacy_block() => shared.quarantine_legacy_blocks(),
            () = shared.quarantine.resident_texts_changed.notified() => {}
        }
        if shared.quarantine.headers.lock().is_empty() {
            continue;
        }
        for template in shared.list_quarantined_templates() {
            shared.run_job(Purpose::Attestation, template).await;
        }
        shared.queue_published_jobs(false);
        shared.rebuild_prefixes_with(|ids| shared.quarantine.contains_any(ids));
        tokio::time::sleep(MIN_PASS_INTERVAL).await;
    }
}
