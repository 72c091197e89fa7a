//! Reports the blocks with an unrecorded source as they are read, so that the store's owner can
//! quarantine them.

use std::collections::BTreeMap;

use kvmesh_core::block::{VerifiedBlock, VerifiedHeader};
use kvmesh_core::key::BlockKey;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::index::Entry;

/// One file of a block whose provenance has an unrecorded source.
pub struct LegacyBlock {
    pub header: VerifiedHeader,
    pub(crate) entry: Entry,
}

#[derive(Default)]
pub(crate) struct LegacyReads {
    blocks: Mutex<BTreeMap<BlockKey, LegacyBlock>>,
    block_added: Notify,
}

impl LegacyReads {
    pub fn record_read(&self, entry: Entry, block: &VerifiedBlock) {
        if block.provenance().has_unrecorded_source {
            let header = block.header().clone();
            (self.blocks.lock()).insert(block.id().key, LegacyBlock { header, entry });
            self.block_added.notify_one();
        }
    }

    pub fn take_blocks(&self) -> Vec<LegacyBlock> {
        let blocks = std::mem::take(&mut *self.blocks.lock());
        blocks.into_values().collect()
    }

    pub async fn wait_for_block(&self) {
        self.block_added.notified().await;
    }
}
