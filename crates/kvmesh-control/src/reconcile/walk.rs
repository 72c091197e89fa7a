//! The order in which a box asks members until enough of them respond.

use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use kvmesh_records::Member;

/// Cycles through some leading peers, and then all members in ID order. A step does not scan the list.
pub struct Walk {
    leading_peers: Vec<NodeId>,
    /// The members begin after this ID.
    start_id: NodeId,
    index: usize,
    pub completed_pass_count: u32,
}

impl Walk {
    pub fn new(leading_peers: Vec<NodeId>, start_id: NodeId) -> Self {
        Self {
            leading_peers,
            start_id,
            index: 0,
            completed_pass_count: 0,
        }
    }

    pub fn count_remaining_leading_peers(&self) -> usize {
        self.leading_peers.len().saturating_sub(self.index)
    }

    /// Returns the next peer that satisfies `is_eligible`, or `None` if a whole pass has none.
    pub fn take_peer(
        &mut self,
        members: &[Arc<Member>],
        is_eligible: impl Fn(&NodeId) -> bool,
    ) -> Option<NodeId> {
        let start_index = members.partition_point(|member| member.id <= self.start_id);
        let pass_length = self.leading_peers.len() + members.len();
        (0..pass_length).find_map(|_| {
            if self.index >= pass_length {
                self.index = 0;
                self.completed_pass_count += 1;
            }
            let peer = match self.index.checked_sub(self.leading_peers.len()) {
                None => Some(self.leading_peers[self.index]),
                Some(offset) => Some(members[(start_index + offset) % members.len()].id)
                    .filter(|id| !self.leading_peers.contains(id)),
            };
            self.index += 1;
            peer.filter(&is_eligible)
        })
    }
}
