//! Keeps a box that has lost its member list from passing for a whole, small mesh.
//!
//! Such a box would confirm a change on its own flash alone, and an invitation closed through it
//! would expel every other box. The join address does not help the box that it belongs to.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::{Disk, commit_file};
use serde::{Deserialize, Serialize};

use super::administration::REPLICA_COUNT;
use super::record::{Record, Topic};
use super::record_set::RecordSet;
use super::storage::FORMAT_HEADER;
use super::{MeshError, MeshView};

const SEED_MEMBERS_PATH: &str = "identity/seed-members";

/// The membership records of a few other boxes, kept beside the box's key. Without its other
/// records, the box still knows that it needs a quorum, and whom to sync with.
#[derive(Default)]
pub(super) struct SeedMembers(pub Vec<Arc<Record>>);

impl SeedMembers {
    pub async fn load(disk: &dyn Disk, operator: &PublicKey) -> Self {
        let content = disk.read(SEED_MEMBERS_PATH).await.unwrap_or_default();
        let encoded = content.strip_prefix(FORMAT_HEADER).unwrap_or_default();
        Self(Record::verify_all(operator, encoded).flatten().collect())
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

/// The boxes that the operator's computer has seen listed, each with its invitation. This covers a
/// box with a new or old disk image, which cannot know what it lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownMembers(BTreeMap<NodeId, PublicKey>);

impl KnownMembers {
    /// Adds the members of `view`, which has [`super::ViewScope::Members`], and drops those that it
    /// shows to be revoked or excluded.
    pub fn update(&mut self, view: &MeshView) {
        (self.0).retain(|id, invitation| view.records.is_admitted(id, invitation));
        let members = view.records.members().values();
        (self.0).extend(members.map(|member| (member.id, member.invitation)));
    }

    /// Call before any change through the box of `view`. Fails if that box would take fewer copies
    /// for a quorum than the mesh can hold.
    pub fn check_quorum(&self, view: &MeshView) -> Result<(), MeshError> {
        let is_small = view.records.members().len() < REPLICA_COUNT;
        self.check_listed(view, |_| is_small)
    }

    /// Call before closing `invitation`. Fails if the closure would expel a known box.
    pub fn check_closure(&self, view: &MeshView, invitation: &PublicKey) -> Result<(), MeshError> {
        self.check_listed(view, |other| other == invitation)
    }

    fn check_listed(
        &self,
        view: &MeshView,
        is_required: impl Fn(&PublicKey) -> bool,
    ) -> Result<(), MeshError> {
        let missing = self.0.iter().find(|(id, invitation)| {
            is_required(invitation)
                && view.records.is_admitted(id, invitation)
                && !view.records.members().contains_key(id)
        });
        missing.map_or(Ok(()), |(id, _)| Err(MeshError::UnlistedMember(*id)))
    }
}
