//! The replicated log: signed entries, and the rules by which replicas merge and confirm them.
//! Nothing here performs I/O or reads a clock. `kvmesh-net` stores and replicates the entries.

mod blob;
mod body;
mod change;
pub mod client_profiles;
pub mod currency;
mod entry;
mod id;
pub mod legacy;
pub mod names;
pub mod publications;
pub mod quorum;
mod register;
pub mod rollouts;
pub mod roster;
pub mod sync;
pub mod templates;
#[cfg(test)]
mod test_support;
mod values;
pub mod zones;

pub use blob::{BlobRef, MAX_BLOB_BYTES, TextBlob};
pub use body::{EntryBody, EntryError, Key, MAX_LIST_LENGTH, SetPhase, Value};
pub use change::Change;
pub use entry::{Entry, MAX_ENTRY_BYTES};
pub use id::{EntryId, NameHash};
pub use kvmesh_records::ZoneId;
pub use register::{HISTORY_LENGTH, InsertError, Insertion, Register, sort_for_insertion};
