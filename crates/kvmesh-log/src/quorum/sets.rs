//! Which sets count, given the entries that a replica has.

use std::collections::BTreeSet;

use kvmesh_core::identity::NodeId;
use serde::{Deserialize, Serialize};

use super::sizes::MIN_COPY_COUNT;
use crate::ZoneId;
use crate::body::{Key, SetPhase, Value};
use crate::id::EntryId;
use crate::register::Register;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumSet {
    pub entry_id: EntryId,
    pub members: Vec<NodeId>,
    pub phase: SetPhase,
}

/// The sets in each of which a read or a write needs a quorum: every head, and every set that a
/// proposed one has yet to take over from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ActiveSets {
    /// In the order of their entries' IDs.
    pub sets: Vec<QuorumSet>,
    /// A proposed set supersedes an entry that has not arrived, so no quorum is possible yet.
    pub has_unknown_set: bool,
}

impl ActiveSets {
    pub fn from_register(register: &Register, zone: ZoneId) -> Self {
        let key = Key::Quorum(zone);
        let heads = register.list_heads(&key);
        let mut pending_ids: Vec<_> = heads.iter().map(|entry| entry.id()).collect();
        let mut visited_ids = BTreeSet::new();
        let mut active = Self::default();
        while let Some(entry_id) = pending_ids.pop() {
            if !visited_ids.insert(entry_id) {
                continue;
            }
            let Some(entry) = register.get(&entry_id) else {
                active.has_unknown_set = true;
                continue;
            };
            if let Value::Members { members, phase } = &entry.body().value {
                if *phase == SetPhase::Proposed {
                    pending_ids.extend(&entry.body().supersedes);
                }
                active.sets.push(QuorumSet {
                    entry_id,
                    members: members.clone(),
                    phase: *phase,
                });
            }
        }
        active.sets.sort_by_key(|set| set.entry_id);
        active
    }

    pub fn collect_members(&self) -> BTreeSet<NodeId> {
        let members = self.sets.iter().flat_map(|set| &set.members);
        members.copied().collect()
    }

    /// Whether the members for which `is_present` holds are a quorum of `compute_size` in every set.
    pub fn has_quorum(
        &self,
        compute_size: fn(usize) -> usize,
        is_present: impl Fn(&NodeId) -> bool,
    ) -> bool {
        self.sets.iter().all(|set| {
            set.members.iter().filter(|id| is_present(id)).count()
                >= compute_size(set.members.len())
        })
    }

    pub fn is_named(&self) -> bool {
        !self.sets.is_empty()
    }

    /// False if no set is named, or only as few boxes as an old card of the first box names.
    pub fn is_usable(&self) -> bool {
        self.collect_members().len() >= MIN_COPY_COUNT
    }

    /// Returns the only set, unless there is none or a reconfiguration is unfinished.
    pub fn get_settled_set(&self) -> Option<&QuorumSet> {
        match &self.sets[..] {
            [set] if set.phase == SetPhase::Complete => Some(set),
            _ => None,
        }
    }
}
