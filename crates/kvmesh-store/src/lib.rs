//! The crash-safe block store: one file per block, within a byte budget.
//!
//! The store decides nothing about value. Its owner removes blocks to make room.
//!
//! Blocks can be recomputed, so any doubt about a file makes it a cache miss.
//!
//! | Event | Result |
//! | --- | --- |
//! | Power cut during a save | The block is absent or intact |
//! | Power cut before a staged block is saved | The block is absent or still staged |
//! | Failed write or fsync | The file is deleted |
//! | Damaged or missing file | The block is removed when it is next read |
//! | Any other read error, or a timeout | The block is a miss until a background task has read and saved it again |
//! | Failed listing | The store is empty and saves nothing until a retry succeeds |
//! | Failed deletion | The file counts against the budget until a retry succeeds |
//! | Another model or tokenizer | The old blocks are deleted, except by [`Store::open_retaining_other_models`] |
//! | Unusable disk | The box computes every prompt |

mod cipher;
mod entries;
pub mod format;
mod free_space;
mod index;
mod legacy;
mod migration;
mod recovery;
mod retry_queue;
mod staging;
mod state;
mod store;
mod suspension;
mod verification;
mod verification_queue;

use kvmesh_core::digest::Fingerprint;
use kvmesh_core::key::BlockId;

pub use cipher::{Cipher, ENCRYPTED_MAGIC, KEY_DIRECTORY};
pub use format::{BLOCK_DIRECTORY, verify_block_file};
pub use free_space::MAX_RESERVE_BYTES;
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
