//! The replicated log: signed entries, and the rules by which replicas merge and confirm them.
//! Nothing here performs I/O or reads a clock. `kvmesh-net` stores and replicates the entries.

mod blob;
mod change;
pub mod client_profiles;
pub mod currency;
mod entry;
pub mod legacy;
pub mod names;
pub mod quorum;
mod register;
pub mod sync;
pub mod templates;
#[cfg(test)]
mod test_support;
pub mod zones;

pub use blob::{BlobRef, MAX_BLOB_BYTES, TextBlob};
pub use change::Change;
pub use entry::{
    Entry, EntryBody, EntryError, EntryId, Key, MAX_ENTRY_BYTES, MAX_LIST_LENGTH, NameHash,
    SetPhase, Value,
};
pub use kvmesh_records::ZoneId;
pub use register::{HISTORY_LENGTH, InsertError, Insertion, Register};
