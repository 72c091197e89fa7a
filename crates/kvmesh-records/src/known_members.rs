//! Keeps the operator from making a change through a box that takes itself for a whole, small mesh.

use std::collections::BTreeMap;

use kvmesh_core::identity::{NodeId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::error::MeshError;
use crate::record_set::REPLICA_COUNT;
use crate::view::MeshView;

/// The boxes that the operator's computer has seen listed, each with its invitation. This covers a
/// box with a new or old disk image, which cannot know what it lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownMembers(BTreeMap<NodeId, PublicKey>);

impl KnownMembers {
    /// Adds the members of `view`, and drops those that it shows to be revoked or excluded.
    pub fn update(&mut self, view: &MeshView) {
        (self.0).retain(|id, invitation| view.records.is_admitted(id, invitation));
        let members = view.records.members().values();
        (self.0).extend(members.map(|member| (member.id, member.invitation)));
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    /// Call before any change through the box of `view`. Fails if that box would take fewer copies
    /// for a quorum than the mesh can hold, or lacks most known boxes, as one in a separate mesh does.
    pub fn check_quorum(&self, view: &MeshView) -> Result<(), MeshError> {
        let is_small = view.records.members().len() < REPLICA_COUNT;
        let (listed, unlisted): (Vec<_>, Vec<_>) = (self.0.iter())
            .filter(|(id, invitation)| view.records.is_admitted(id, invitation))
            .partition(|(id, _)| view.records.members().contains_key(id));
        self.check_listed(view, |_| is_small || unlisted.len() > listed.len())
    }

    /// Call before closing `invitation`. Fails if the closure would expel a known box.
    pub fn check_closure(&self, view: &MeshView, invitation: &PublicKey) -> Result<(), MeshError> {
        self.check_listed(view, |other| other == invitation)
    }

    /// Call before the review of old closures. Fails if that would expel a known box.
    pub fn check_all_listed(&self, view: &MeshView) -> Result<(), MeshError> {
        self.check_listed(view, |invitation| view.is_invitation_closed(invitation))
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
