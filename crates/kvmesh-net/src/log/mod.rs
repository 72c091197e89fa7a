//! This box's replica of the log: its entries in memory and on flash, their blobs on flash, and the
//! exchanges that replicate both. See journal/sync.md.

mod blobs;
mod calls;
mod currency;
mod currency_driver;
mod directory;
mod driver;
mod entry_source;
mod handle;
mod member_polls;
pub mod names;
mod persistence;
mod publications;
mod pull;
mod push;
mod quorum;
mod read_pacer;
mod replica;
mod segments;
mod server;
mod store;
mod store_server;
mod task_state;
mod templates;
mod withholding;

pub use currency::CurrencyMonitor;
pub(crate) use currency_driver::CurrencyDriver;
pub(crate) use directory::MemberDirectory;
pub use handle::{AppendError, Log};
pub use kvmesh_log::currency::Currency;
pub use kvmesh_log::sync::PeerState;
pub(crate) use quorum::QuorumOptions;
pub use quorum::{QUORUM_TIMEOUT, ReadOutcome};
pub(crate) use task_state::StoredLog;
