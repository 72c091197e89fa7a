//! Blocks that releases up to 0.4.0 stored, and those that 0.5.0 computed from them.
//!
//! Those releases accepted published state with one signature, and recorded no source. Such state
//! could reach any later block, because the engine keeps the tokens that consecutive prompts have in
//! common. So each block is a miss until this box has computed it again. See journal/trust.md.

use std::collections::BTreeSet;

use kvmesh_core::attestation::Provenance;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::BlockId;

use super::Trust;

const UNRECORDED_SOURCE: Provenance = Provenance {
    signers: BTreeSet::new(),
    has_unrecorded_source: true,
};

impl Trust {
    /// Whether no other box's state can have reached a block with an unrecorded source.
    pub fn has_only_own_legacy_state(&self) -> bool {
        self.env.mesh.is_none()
    }

    /// Quarantines the legacy blocks that the store has read, unless they are this box's own work.
    pub fn quarantine_legacy_blocks(&self) {
        let blocks = self.env.store.take_legacy_blocks();
        // Another box's header, or that of an earlier identity, disproves the claim for all blocks.
        if (blocks.iter()).any(|block| block.header.producer != self.env.local_id()) {
            self.block_sources(&UNRECORDED_SOURCE);
        }
        if blocks.is_empty() || self.is_trusted(&UNRECORDED_SOURCE) {
            return;
        }
        for block in blocks {
            if self.env.store.quarantine_block(&block) {
                (self.quarantined_headers.lock()).insert(block.header.id.key, block.header);
            }
        }
    }

    /// Compares the `exported` block with the quarantined one that it will replace, if any.
    pub fn audit_legacy_block(&self, exported: &VerifiedBlock) {
        let header = self.quarantined_headers.lock().remove(&exported.id().key);
        let Some(header) = header.filter(|_| exported.provenance().is_local()) else {
            return;
        };
        self.env.lock_status().audited_block_count += 1;
        let digest = exported.header().compute_payload_digest();
        if header.compute_payload_digest() != digest {
            self.report_wrong_state(&header, digest, &UNRECORDED_SOURCE);
        }
    }

    pub fn has_quarantined_blocks(&self) -> bool {
        !self.quarantined_headers.lock().is_empty()
    }

    pub fn is_any_quarantined(&self, ids: &[BlockId]) -> bool {
        let headers = self.quarantined_headers.lock();
        ids.iter().any(|id| headers.contains_key(&id.key))
    }
}
