//! The rules by which a read sees every confirmed change. See journal/quorum.md.
//!
//! The log names a *set* of boxes. A write is confirmed on a write quorum of it, and a read merges
//! with a read quorum. A new set is first *proposed*, which makes it count beside the sets that it
//! supersedes, and is *complete* once it holds their log.

mod selection;
mod sets;
mod sizes;
mod tracker;

pub use selection::{Candidate, select_members};
pub use sets::{ActiveSets, QuorumSet};
pub use sizes::{
    MAX_SET_SIZE, MIN_COPY_COUNT, compute_handover_size, compute_read_size, compute_write_size,
    is_at_risk,
};
pub use tracker::{Goal, Membership, NoQuorum, QuorumTracker};
