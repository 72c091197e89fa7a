//! The crash-safe block store: one file per block, within a byte budget.
//!
//! The store decides nothing about value. Its owner removes blocks to make room.

mod cipher;
pub mod format;
mod index;
mod legacy;
mod migration;
mod recovery;
mod store;
mod suspension;
mod verification;

use kvmesh_core::digest::Fingerprint;
use kvmesh_core::key::BlockId;

pub use cipher::{Cipher, ENCRYPTED_MAGIC, KEY_DIRECTORY};
pub use format::{BLOCK_DIRECTORY, verify_block_file};
pub use legacy::LegacyBlock;
pub use store::Store;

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
    /// The block was saved, or verified after a restart or a read error.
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
