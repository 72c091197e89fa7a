//! Membership, and the signed records that every box stores.
//!
//! One replicated set carries the member list, the operator's records and the members' own. New
//! records are pushed over a few links per box, and digest comparisons repair what pushes miss.

mod address_search;
mod administration;
mod anti_entropy;
mod broadcast;
mod calls;
mod comparison;
mod directory;
mod download;
mod driver;
mod handle;
mod join;
mod join_schedule;
mod merge;
mod persistence;
mod revocations;
mod server;
mod start;
mod state;
mod sync;
mod template_wait;
#[cfg(test)]
mod tests;

pub use crate::operator::{ChangeError, Operator};
pub use handle::Mesh;
pub use kvmesh_log::templates::PublishedTemplate;
pub use kvmesh_records::{
    Credentials, InsertError, Invitation, KnownMembers, MAX_BOXES_PER_OPEN_INVITATION,
    MAX_LABEL_BYTES, MAX_MEMBER_COUNT, MAX_RECORD_BYTES, MAX_TEMPLATE_BYTES, Member, MemberRecord,
    MemberTopic, MeshError, MeshView, REPLICA_COUNT, RecordError, SignedChange, Urgency,
};
pub use state::{MeshChange, MeshConfig};
pub use template_wait::TextTimeout;
