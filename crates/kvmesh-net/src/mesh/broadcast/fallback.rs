//! Delayed pushes of a batch's records over the links outside the tree, which a peer's
//! acknowledgement or push cancels. A trending text thus bypasses a dead box over nearby links.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::record_sync::create_push_timing;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{RecordId, SetKind};
use tokio::time::Instant;

use super::Broadcaster;
use super::tree::RelayedBatch;
use crate::mesh::state::State;

/// Longer than a batch takes to reach both ends of a nearby link.
const URGENT_FALLBACK_DELAY: Duration = Duration::from_secs(4);

/// Within this time of reaching one box, a paced batch has reached all. A record that overtook it
/// would start a flood.
pub fn compute_transit_time(chunk_count: usize) -> Duration {
    Duration::from_secs(12 + 2 * chunk_count.min(24) as u64)
}

impl State {
    fn queue_urgent_pushes(&mut self, ids: &[RecordId], holders: &BTreeSet<NodeId>) {
        let mut links = self.link_table.list_working_links(false);
        links.retain(|link| link.is_nearby && !holders.contains(&link.peer));
        let timing = create_push_timing(URGENT_FALLBACK_DELAY);
        let (member_count, now) = (self.records.members().len(), Instant::now().into_std());
        let machine = self.sync.get_machine(SetKind::MemberRecords);
        machine.schedule_pushes(ids, &links, member_count, timing, now);
        self.driver_wakeup.notify_one();
    }
}

impl Broadcaster {
    pub(super) fn schedule_fallback_pushes(&self, batch: &Arc<RelayedBatch>) {
        if !batch.content.is_paced {
            let (mut state, holders) = (self.replica.lock_state(), batch.holders.lock());
            state.queue_urgent_pushes(&batch.record_ids, &holders);
        }
    }
}
