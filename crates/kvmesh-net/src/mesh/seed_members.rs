//! Keeps a box that has lost its member list from passing for a whole, small mesh.
//!
//! Such a box would confirm a change on its own flash alone, and an invitation closed through it
//! would expel every other box. The join address does not help the box that it belongs to.

use std::io;
use std::sync::Arc;

use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::{Disk, commit_file};

use super::administration::REPLICA_COUNT;
use super::record::{Record, Topic};
use super::record_set::RecordSet;
use super::storage::{FORMAT_HEADER, warn_if_damaged};

const SEED_MEMBERS_PATH: &str = "identity/seed-members";

/// The membership records of a few other boxes, kept beside the box's key. Without its other
/// records, the box still knows that it needs a quorum, and whom to sync with.
#[derive(Default)]
pub(super) struct SeedMembers(pub Vec<Arc<Record>>);

impl SeedMembers {
    pub async fn load(disk: &dyn Disk, operator: &PublicKey) -> Self {
        let content = disk.read(SEED_MEMBERS_PATH).await.unwrap_or_default();
        let encoded = content.strip_prefix(FORMAT_HEADER).unwrap_or_default();
        let records: Vec<_> = Record::verify_all(operator, encoded).flatten().collect();
        warn_if_damaged(SEED_MEMBERS_PATH, &content, &records);
        Self(records)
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
        let records = self.0.iter().map(|record| record.encoded.clone());
        let parts = [FORMAT_HEADER.into()].into_iter().chain(records).collect();
        commit_file(disk, SEED_MEMBERS_PATH, parts).await
    }
}
