//! The sync protocol. A box pushes each new item over its links at once, and pulls whatever a
//! peer's digest shows that it lacks. Blobs follow their entries from neighbor to neighbor.
//! The state machines take the time as a parameter. See journal/sync.md.

mod blob_encoding;
mod downloads;
mod listing;
mod machine;
mod messages;
#[cfg(test)]
mod tests;
mod window;

pub use blob_encoding::{BlobSketch, EncodedBlob, MAX_CHUNK_COUNT};
pub use downloads::{BlobDownloads, ChunkQuery, MAX_QUERY_COUNT_PER_PEER, MissingBlob};
pub use listing::{IdRange, ItemId, ItemSet, Listing};
pub use machine::{Link, PushTiming, SetDigest, SyncLimits, SyncMachine, Transmit};
pub use messages::*;
pub use window::RequestWindow;
