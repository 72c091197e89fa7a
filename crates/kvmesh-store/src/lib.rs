//! The crash-safe block store: one file per block, within a byte budget.
//!
//! The store decides nothing about value. Its owner removes blocks to make room.
#![allow(unused_variables, clippy::todo)] // INTERFACE STUB

use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::key::{BlockId, BlockKey};
use kvmesh_platform::Platform;
use tokio::sync::mpsc;

#[derive(Clone, Debug)]
pub struct StoreConfig {
    pub fingerprint: Fingerprint,
    pub budget_bytes: u64,
    /// Charged to the budget on top of a file's size; see `ModelInfo::padding_bytes_per_token`.
    pub padding_bytes_per_token: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredBlock {
    pub id: BlockId,
    /// As charged to the budget.
    pub size_bytes: u64,
}

/// A change of the set of blocks that may be advertised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreChange {
    /// The block was saved, or verified after a restart.
    Added(BlockId),
    /// Follows only an `Added` of the same block.
    Removed(BlockId),
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("a block of {size_bytes} bytes exceeds the {free_bytes} free bytes of the budget")]
    BudgetExceeded { size_bytes: u64, free_bytes: u64 },
    #[error("block store: {0}")]
    Io(#[from] std::io::Error),
}

#[derive(Clone)]
pub struct Store {}

impl Store {
    /// Builds the index from file names and starts verifying the files in the background.
    /// Blocks can be read at once. Works, as an empty store, on an unusable disk.
    pub async fn open(platform: &Platform, config: StoreConfig) -> Self {
        todo!()
    }

    pub fn get(&self, key: &BlockKey) -> Option<StoredBlock> {
        todo!()
    }

    pub fn list_blocks(&self) -> Vec<StoredBlock> {
        todo!()
    }

    /// The blocks whose parent is `parent`.
    pub fn list_children(&self, parent: &BlockKey) -> Vec<BlockId> {
        todo!()
    }

    pub fn get_used_bytes(&self) -> u64 {
        todo!()
    }

    /// What `save` would charge for `block`.
    pub fn compute_size_bytes(&self, block: &VerifiedBlock) -> u64 {
        todo!()
    }

    /// Reads and verifies a block. A missing or damaged one is removed, and is a miss.
    pub async fn read(&self, key: &BlockKey) -> Option<VerifiedBlock> {
        todo!()
    }

    /// Returns once the block is durable. Does nothing if the store has it.
    pub async fn save(&self, block: &VerifiedBlock) -> Result<(), StoreError> {
        todo!()
    }

    pub async fn remove(&self, key: &BlockKey) {
        todo!()
    }

    /// Yields `Added` for every block verified so far, and then every change.
    pub fn subscribe(&self) -> mpsc::UnboundedReceiver<StoreChange> {
        todo!()
    }

    /// Resolves once every block found by `open` has been verified or removed.
    pub async fn wait_until_verified(&self) {
        todo!()
    }
}
