//! Delayed pushes of a batch's records over the links outside the tree, which a peer's
//! acknowledgement or push cancels. A trending text thus bypasses a dead box over nearby links,
//! and a confirmed record reaches every link as in a flood.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::timing::add_jitter;
use kvmesh_records::RecordId;

use super::tree::RelayedBatch;
use crate::mesh::handle::Mesh;
use crate::mesh::state::State;

/// Longer than a batch takes to reach both ends of a nearby link.
const URGENT_FALLBACK_DELAY: Duration = Duration::from_secs(4);
/// Spreads the pushes on distant links.
pub const FALLBACK_DELAY: Duration = Duration::from_secs(30);

/// Within this time of reaching one box, a paced batch has reached all. A record that overtook it
/// would start a flood.
pub fn compute_transit_time(chunk_count: usize) -> Duration {
    Duration::from_secs(12 + 2 * chunk_count.min(24) as u64)
}

impl State {
    /// Queues the published and named templates among `ids` on all links but those to `holders`.
    pub(super) fn queue_template_pushes(
        &mut self,
        ids: &[RecordId],
        holders: &BTreeSet<NodeId>,
        delay: Duration,
    ) {
        let peers: BTreeSet<_> = self.link_table.links.keys().copied().collect();
        for peer in peers.difference(holders) {
            let delay = add_jitter(delay, &mut self.rng);
            for record in ids.iter().filter_map(|id| self.records.get_by_id(id)) {
                if record.header.key.requires_confirmation() {
                    self.link_table.queue_push(peer, record.id, delay);
                }
            }
        }
        self.driver_wakeup.notify_one();
    }

    /// For a template of a series that arrived ahead of its batch. A flood would overtake the batch everywhere.
    pub(in crate::mesh) fn delay_template_pushes(&mut self, id: RecordId, holders: &[NodeId]) {
        self.queue_template_pushes(&[id], &holders.iter().copied().collect(), FALLBACK_DELAY);
    }

    fn queue_urgent_pushes(&mut self, ids: &[RecordId], holders: &BTreeSet<NodeId>) {
        let peers: BTreeSet<_> = self.link_table.links.keys().copied().collect();
        for peer in peers.difference(holders) {
            if self.link_table.is_nearby(peer) {
                let delay = add_jitter(URGENT_FALLBACK_DELAY, &mut self.rng);
                for id in ids.iter().filter(|id| self.records.get_by_id(id).is_some()) {
                    self.link_table.queue_push(peer, *id, delay);
                }
            }
        }
        self.queue_template_pushes(ids, holders, FALLBACK_DELAY);
    }
}

impl Mesh {
    pub(super) fn schedule_fallback_pushes(&self, batch: &Arc<RelayedBatch>) {
        if self.lock_state().broadcast.is_in_series() {
            // A push carries all pending records, so that of an earlier batch would overtake this one.
            let (mesh, batch) = (self.clone(), batch.clone());
            return self.inner.platform.spawn(async move {
                tokio::time::sleep(URGENT_FALLBACK_DELAY).await;
                let holders = batch.holders.lock().clone();
                (mesh.lock_state()).queue_template_pushes(
                    &batch.record_ids,
                    &holders,
                    FALLBACK_DELAY,
                );
            });
        }
        let (mut state, holders) = (self.lock_state(), batch.holders.lock());
        if batch.content.is_paced {
            // Batchers of 0.5.0 and 0.6.0 pace templates too.
            state.queue_template_pushes(&batch.record_ids, &holders, FALLBACK_DELAY);
        } else {
            state.queue_urgent_pushes(&batch.record_ids, &holders);
        }
    }
}
