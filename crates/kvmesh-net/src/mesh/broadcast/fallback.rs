//! Delayed pushes of a batch's records over the links outside the tree, which a peer's
//! acknowledgement or push cancels. A trending text thus bypasses a dead box over nearby links,
//! and a template reaches every link as in a flood.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::timing::add_jitter;
use kvmesh_records::{RecordId, Topic};
use tokio::time::{Instant, sleep};

use super::budget::BUDGET_WINDOW;
use super::tree::RelayedBatch;
use super::withheld::is_new_template;
use crate::mesh::handle::Mesh;
use crate::mesh::state::State;

/// Longer than a batch takes to reach both ends of a nearby link.
const URGENT_FALLBACK_DELAY: Duration = Duration::from_secs(4);
/// Spreads the pushes on distant links.
pub const FALLBACK_DELAY: Duration = Duration::from_secs(30);
/// Lets a series of paced batches share one push.
const SERIES_FALLBACK_DELAY: Duration = Duration::from_secs(240);

/// Within this time of reaching one box, a paced batch has reached all. A record that overtook it
/// would start a flood.
pub fn compute_transit_time(chunk_count: usize) -> Duration {
    Duration::from_secs(12 + 2 * chunk_count.min(24) as u64)
}

impl State {
    /// Queues the templates among `ids` on all links but those to `holders`.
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
                if record.header.key.topic == Topic::Template {
                    self.link_table.queue_push(peer, record.id, delay);
                }
            }
        }
        self.driver_wakeup.notify_one();
    }

    fn queue_urgent_pushes(&mut self, ids: &[RecordId], holders: &BTreeSet<NodeId>) {
        let is_publication = |id: &RecordId| {
            (self.records.get_by_id(id)).is_none_or(|record| is_new_template(record))
        };
        // The batches of consecutive publications queue behind each other, so that pushes after
        // `URGENT_FALLBACK_DELAY` would overtake them.
        let is_overlapping = ids.iter().all(is_publication)
            && (self.broadcast.publication_times.get(1))
                .is_some_and(|time| time.elapsed() < FALLBACK_DELAY);
        let peers: BTreeSet<_> = self.link_table.links.keys().copied().collect();
        for peer in peers.difference(holders) {
            if is_overlapping {
                if let Some(link) = self.link_table.links.get_mut(peer)
                    && link.pending_ids.iter().all(is_publication)
                {
                    link.push_deadline =
                        link.push_deadline.map(|_| Instant::now() + FALLBACK_DELAY);
                }
            } else if self.link_table.is_nearby(peer) {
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
        let mut state = self.lock_state();
        if !batch.content.is_paced {
            return state.queue_urgent_pushes(&batch.record_ids, &batch.holders.lock());
        }
        let templates: Vec<_> = (batch.record_ids.iter())
            .filter_map(|id| state.records.get_by_id(id))
            .filter(|record| record.header.key.topic == Topic::Template)
            .collect();
        if templates.is_empty() {
            return;
        }
        let is_series = templates.into_iter().all(|record| is_new_template(record))
            && (state.broadcast.series_batch_time.replace(Instant::now()))
                .is_some_and(|time| time.elapsed() < BUDGET_WINDOW);
        let delay = if is_series {
            SERIES_FALLBACK_DELAY
        } else {
            FALLBACK_DELAY
        };
        let (mesh, batch) = (self.clone(), batch.clone());
        self.inner.platform.spawn(async move {
            // Any earlier push on a link would take the queued records along.
            sleep(compute_transit_time(batch.compressed.count_chunks())).await;
            (mesh.lock_state()).queue_template_pushes(
                &batch.record_ids,
                &batch.holders.lock(),
                delay,
            );
        });
    }

    /// Boxes before 0.5.0 are not in the tree.
    pub(super) fn push_to_legacy_peers(&self, ids: &[RecordId]) {
        for peer in self.list_legacy_links() {
            let mut state = self.lock_state();
            for id in ids {
                state.link_table.queue_push(&peer, *id, Duration::ZERO);
            }
            state.driver_wakeup.notify_one();
        }
    }

    pub(super) fn list_legacy_links(&self) -> Vec<NodeId> {
        let mut peers: Vec<_> = self.lock_state().link_table.links.keys().copied().collect();
        peers.retain(|peer| self.transport().is_legacy_peer(peer) == Some(true));
        peers
    }
}
