//! Membership, and the signed records that every box stores.
//!
//! The sync protocol replicates the revocations, the member list and the members' own
//! records: a new record is pushed over a few links, and comparisons of digests repair what pushes miss.

mod address_search;
mod administration;
mod broadcast;
mod calls;
mod comparison;
mod directory;
mod driver;
mod exchange;
mod handle;
mod join;
mod join_schedule;
mod membership;
mod merge;
mod persistence;
mod replica;
mod server;
mod start;
mod state;
mod template_wait;
#[cfg(test)]
mod tests;

pub use crate::operator::{ChangeError, Operator};
pub use handle::Mesh;
pub use kvmesh_log::templates::PublishedTemplate;
pub use kvmesh_records::{
    Credentials, InsertError, Invitation, KnownMembers, MAX_BOXES_PER_OPEN_INVITATION,
    MAX_LABEL_BYTES, MAX_MEMBER_COUNT, MAX_RECORD_BYTES, MAX_TEMPLATE_BYTES, Member, MemberRecord,
    MemberTopic, MeshError, MeshView, REPLICA_COUNT, Record, RecordError, SEED_MEMBERS_PATH,
    SignedChange, Urgency, derive_non_sharing_fingerprint,
};
pub use persistence::load_view;
pub use state::{MeshChange, MeshConfig};
pub use template_wait::TextTimeout;
