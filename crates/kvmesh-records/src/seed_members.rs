//! Keeps a box that has lost its member list from passing for a whole, small mesh.
//!
//! Such a box would confirm a change on its own flash alone, and an invitation closed through it
//! would expel every other box. The join address does not help the box that it belongs to.

use std::io;
use std::sync::Arc;

use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::{Disk, read_optional_file};

use crate::record::Record;
use crate::record_file::{commit_record_file, decode_record_file};
use crate::record_set::{REPLICA_COUNT, RecordSet};
use crate::topic::Topic;

pub const SEED_MEMBERS_PATH: &str = "identity/seed-members";

/// The membership records of a few other boxes, kept beside the box's key. Without its other
/// records, the box still knows that it needs a quorum, and whom to sync with.
#[derive(Default)]
pub struct SeedMembers(pub Vec<Arc<Record>>);

impl SeedMembers {
    pub async fn load(disk: &dyn Disk, operator: &PublicKey) -> io::Result<Self> {
        let content = read_optional_file(disk, SEED_MEMBERS_PATH).await?;
        let file =
            content.and_then(|content| decode_record_file(SEED_MEMBERS_PATH, &content, operator));
        Ok(Self(file.map(|(records, _)| records).unwrap_or_default()))
    }

    /// Returns the next value, if one of these records is outdated or more are available.
    pub fn plan_update(&self, records: &RecordSet, local_id: NodeId) -> Option<Self> {
        let is_current = |record: &&Arc<Record>| records.get_by_id(&record.id).is_some();
        let is_new = |record: &&Arc<Record>| {
            record.header.key.signer != local_id && self.0.iter().all(|seed| seed.id != record.id)
        };
        let seeds: Vec<_> = (self.0.iter().filter(is_current))
            .chain(records.iter_topic(Topic::Membership).filter(is_new))
            .take(REPLICA_COUNT)
            .cloned()
            .collect();
        let is_unchanged = (seeds.iter().map(|seed| seed.id)).eq(self.0.iter().map(|seed| seed.id));
        (!is_unchanged).then_some(Self(seeds))
    }

    pub async fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        commit_record_file(disk, SEED_MEMBERS_PATH, &self.0).await
    }
}
