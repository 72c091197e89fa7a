//! Which boxes the closed invitations admit. The log stores the closures. See journal/roster.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kvmesh_core::identity::{NodeId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::record::RecordId;

/// The first 128 bits of a box's ID. No search finds a key with one of a few thousand given prefixes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdPrefix([u8; 16]);

impl From<&NodeId> for IdPrefix {
    fn from(id: &NodeId) -> Self {
        Self(*id.0.first_chunk().expect("an ID has 32 bytes"))
    }
}

/// Ends the enrolment with one invitation.
#[derive(Clone, Debug)]
pub struct Closure {
    /// Identifies its entry.
    pub id: RecordId,
    pub invitation: PublicKey,
    /// In ascending order.
    pub admitted_boxes: Arc<[IdPrefix]>,
    /// Whether a release up to 0.6.0 signed it, which revoked no relabeled box that it expelled.
    pub is_unreviewed: bool,
}

#[derive(Default)]
pub struct Roster {
    /// For each closed invitation, the boxes that all its closures list, in ascending order.
    admitted_boxes: BTreeMap<PublicKey, Arc<[IdPrefix]>>,
    reviewed_invitations: BTreeSet<PublicKey>,
}

impl Roster {
    pub(crate) fn insert(&mut self, closure: &Closure) {
        let narrow = |ids: &mut Arc<[IdPrefix]>| {
            let is_listed = |id: &IdPrefix| closure.admitted_boxes.binary_search(id).is_ok();
            *ids = ids.iter().copied().filter(is_listed).collect();
        };
        self.admitted_boxes
            .entry(closure.invitation)
            .and_modify(narrow)
            .or_insert_with(|| closure.admitted_boxes.clone());
        if !closure.is_unreviewed {
            self.reviewed_invitations.insert(closure.invitation);
        }
    }

    pub fn is_closed(&self, invitation: &PublicKey) -> bool {
        self.admitted_boxes.contains_key(invitation)
    }

    /// Whether only releases up to 0.6.0 have closed `invitation`.
    pub fn is_unreviewed(&self, invitation: &PublicKey) -> bool {
        self.is_closed(invitation) && !self.reviewed_invitations.contains(invitation)
    }

    pub fn is_excluded(&self, id: &NodeId, invitation: &PublicKey) -> bool {
        let ids = self.admitted_boxes.get(invitation);
        ids.is_some_and(|ids| ids.binary_search(&id.into()).is_err())
    }

    /// Whether a closed invitation other than `invitation` admits the box `id`.
    pub fn is_in_other_closure(&self, id: &NodeId, invitation: &PublicKey) -> bool {
        let mut invitations = self.admitted_boxes.keys();
        invitations.any(|other| other != invitation && !self.is_excluded(id, other))
    }

    pub fn admitted_boxes(&self) -> &BTreeMap<PublicKey, Arc<[IdPrefix]>> {
        &self.admitted_boxes
    }
}
