//! Decides when one read or write has reached its quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use kvmesh_core::identity::NodeId;
use serde::{Deserialize, Serialize};

use super::sets::{ActiveSets, QuorumSet};
use super::sizes::{MIN_COPY_COUNT, compute_handover_size, compute_read_size, compute_write_size};
use crate::id::EntryId;
use crate::sync::PeerState;

/// What the responses must establish. A response to any goal includes a merge with the peer, after
/// whatever is stored on it, so that the caller discovers the sets that the peer knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// The caller has every change that was confirmed before the first request.
    Read,
    /// Every later read sees the change.
    Write,
    /// Like `Write`, but all members that are not revoked also suffice: the revoked ones may be gone.
    Revocation,
    /// The read before a revocation, with the same exception.
    RevocationRead,
    /// Every later write discovers the proposed set of this entry, and the caller has every earlier one.
    Handover(EntryId),
    /// The members of a new set have the caller's log.
    Transfer,
}

/// What the caller knows of the mesh.
#[derive(Clone, Debug, Default)]
pub struct Membership {
    /// Of the boxes that are not revoked.
    pub box_count: usize,
    /// Needs to list only members of the sets.
    pub revoked_ids: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub struct NoQuorum {
    pub reached_count: usize,
    /// 0 if no number of boxes suffices, because no set is named.
    pub required_count: usize,
    /// Those of the set that lacks its quorum. Empty if any further box would help.
    pub silent_members: Vec<NodeId>,
}

impl fmt::Display for NoQuorum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (reached_count, required_count) = (self.reached_count, self.required_count);
        let responders = match self.silent_members[..] {
            _ if self.is_without_set() => return formatter.write_str("this box knows no quorum"),
            [] => "boxes",
            _ => "quorum members",
        };
        write!(
            formatter,
            "only {reached_count} of the {required_count} required {responders} responded"
        )
    }
}

impl NoQuorum {
    pub fn is_without_set(&self) -> bool {
        self.required_count == 0
    }

    /// Whether the members that have responded suffice to replace the silent ones.
    pub fn permits_handover(&self) -> bool {
        self.reached_count >= compute_handover_size(self.reached_count + self.silent_members.len())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuorumTracker {
    goal: Goal,
    active: ActiveSets,
    responses: BTreeMap<NodeId, PeerState>,
}

impl QuorumTracker {
    pub fn new(goal: Goal, active: ActiveSets) -> Self {
        Self {
            goal,
            active,
            responses: BTreeMap::new(),
        }
    }

    pub fn active_sets(&self) -> &ActiveSets {
        &self.active
    }

    /// Call before each [`Self::check_quorum`]. Returns whether the sets have changed. Then all
    /// responses are discarded, and the caller must discard its running requests: a member may
    /// have responded before it received the log of its predecessors.
    pub fn update_sets(&mut self, active: ActiveSets) -> bool {
        let has_changed = self.active != active;
        if has_changed {
            *self = Self::new(self.goal, active);
        }
        has_changed
    }

    /// The caller records itself like any other box.
    pub fn record_state(&mut self, id: NodeId, state: PeerState) {
        self.responses.insert(id, state);
    }

    /// Like [`Self::record_state`], for a box that has read all of its flash.
    pub fn record_response(&mut self, id: NodeId, is_voter: bool) {
        let state = PeerState {
            is_voter,
            ..PeerState::default()
        };
        self.record_state(id, state);
    }

    /// Whether the member `id` of `set` counts toward its quorum, unless it is revoked.
    pub fn is_counted(&self, set: &QuorumSet, id: &NodeId) -> bool {
        self.is_voter(id) == Some(true) || self.has_all_logs(&set.members)
    }

    /// Once every member has responded with all that its flash has, a blank card can learn nothing
    /// by waiting.
    fn has_all_logs<'a>(&self, ids: impl IntoIterator<Item = &'a NodeId>) -> bool {
        let mut states = ids.into_iter().map(|id| self.responses.get(id));
        states.all(|state| state.is_some_and(|state| !state.has_unread_segment))
    }

    /// Returns `None` if `id` has not responded.
    pub fn is_voter(&self, id: &NodeId) -> Option<bool> {
        self.responses.get(id).map(|state| state.is_voter)
    }

    /// Returns each set that needs a quorum, and the size of that quorum.
    pub fn list_required_sets(&self) -> impl Iterator<Item = (&QuorumSet, usize)> {
        let sets = self.active.sets.iter();
        sets.filter(|set| self.goal != Goal::Handover(set.entry_id))
            .map(|set| match self.goal {
                Goal::Read | Goal::RevocationRead => (set, compute_read_size(set.members.len())),
                Goal::Handover(_) => (set, compute_handover_size(set.members.len())),
                _ => (set, compute_write_size(set.members.len())),
            })
    }

    pub fn check_quorum(&self, membership: &Membership) -> Result<(), NoQuorum> {
        for (set, required_count) in self.list_required_sets() {
            self.check_set(set, required_count, &membership.revoked_ids)?;
        }
        // An unread segment may have the entry of a set.
        let is_read = matches!(self.goal, Goal::Read | Goal::RevocationRead);
        let responders = self.responses.keys();
        let reached_count = responders
            .filter(|id| !membership.revoked_ids.contains(id))
            .filter(|id| !is_read || self.has_all_logs([*id]))
            .count();
        let required_count = match self.goal {
            _ if self.active.has_unknown_set => reached_count + 1,
            Goal::Read | Goal::RevocationRead if self.active.is_usable() => 0,
            Goal::Read | Goal::RevocationRead => {
                compute_read_size(membership.box_count).min(MIN_COPY_COUNT)
            }
            Goal::Write | Goal::Revocation => membership.box_count.min(MIN_COPY_COUNT),
            Goal::Handover(_) | Goal::Transfer => 0,
        };
        if reached_count >= required_count {
            return Ok(());
        }
        Err(NoQuorum {
            reached_count,
            required_count,
            silent_members: Vec::new(),
        })
    }

    /// Call after a resident's write has its quorum. The operator's next step names a set, but here
    /// any three other boxes could later become the first set.
    pub fn check_named_set(&self) -> Result<(), NoQuorum> {
        self.active.is_named().then_some(()).ok_or(NoQuorum {
            reached_count: self.responses.len(),
            required_count: 0,
            silent_members: Vec::new(),
        })
    }

    fn check_set(
        &self,
        set: &QuorumSet,
        required_count: usize,
        revoked_ids: &BTreeSet<NodeId>,
    ) -> Result<(), NoQuorum> {
        let (revoked, remaining): (Vec<&NodeId>, Vec<_>) =
            set.members.iter().partition(|id| revoked_ids.contains(id));
        let mut silent_members = set.members.clone();
        silent_members.retain(|id| revoked_ids.contains(id) || self.is_voter(id) != Some(true));
        let reached_count = set.members.len() - silent_members.len();
        let has_all_remaining = self.has_all_logs(remaining);
        let may_omit_revoked = match self.goal {
            Goal::Read | Goal::Write | Goal::Transfer => revoked.is_empty(),
            Goal::Revocation | Goal::RevocationRead => true,
            // Then every read quorum has a member that knows the new set.
            Goal::Handover(_) => revoked.len() < compute_read_size(set.members.len()),
        };
        if reached_count >= required_count || (has_all_remaining && may_omit_revoked) {
            return Ok(());
        }
        Err(NoQuorum {
            reached_count,
            required_count,
            silent_members,
        })
    }
}

#[cfg(test)]
mod tests;
