//! The signed records that every box stores: the member list, revocations and the
//! members' own. This crate verifies, merges and saves them. `kvmesh-net` replicates them.

mod admission;
mod certificate;
mod content;
mod credentials;
mod error;
mod known_members;
mod operator;
mod own_records;
mod quota;
mod record;
mod record_file;
mod record_set;
mod relabeling;
mod roster;
mod seed_members;
mod storage;
mod topic;
mod view;
mod zone;

pub use admission::{Admission, MAX_BOXES_PER_OPEN_INVITATION, is_invitation_full, is_zone_full};
pub use certificate::{Certificate, Invitation, MAX_LABEL_BYTES};
pub use content::{Content, Member, MemberRecord, MembershipBody, derive_non_sharing_fingerprint};
pub use credentials::Credentials;
pub use error::{InsertError, MeshError, RecordError};
pub use known_members::KnownMembers;
pub use operator::Operator;
pub use own_records::OwnRecords;
pub use record::{
    Header, MAX_MEMBER_COUNT, MAX_RECORD_BYTES, MAX_TEMPLATE_BYTES, Record, RecordId, derive_slot,
};
pub use record_file::commit_record_file;
pub use record_set::{REPLICA_COUNT, RecordSet};
pub use roster::{Closure, IdPrefix, Roster};
pub use seed_members::SEED_MEMBERS_PATH;
pub use storage::{Storage, format_segment_path};
pub use topic::{CONTEXT_SIZE_SLOT, MemberTopic, RecordKey, SetKind, Topic, Urgency};
pub use view::{MeshView, SignedChange, encode_view};
pub use zone::ZoneId;
