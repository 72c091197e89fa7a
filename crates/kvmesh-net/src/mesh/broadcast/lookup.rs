//! Gets a published template to a box that needs it before its batch.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_control::protocol::{Announcement, BroadcastRequest};
use kvmesh_control::push::MIN_GOSSIP_MEMBER_COUNT;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, Topic, derive_slot};
use tokio::time::{sleep, timeout};

use super::state::MAX_URGENT_PUBLICATION_COUNT;
use super::withheld::PUBLICATION_STALL_TIMEOUT;
use crate::mesh::calls::RetryPolicy;
use crate::mesh::handle::Mesh;
use crate::mesh::state::State;

/// Per candidate for the batcher.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(15);
const SUBMISSION_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl State {
    pub(super) fn announce_template(&self, peer: &NodeId, slot: u128) -> Option<Announcement> {
        let record = self.records.get_operator_record(Topic::Template, slot)?;
        self.may_serve_records(peer).then(|| record.as_ref().into())
    }

    /// Templates wait only behind others. If the batches stall, they wait for the stall timeout,
    /// and then for their flood.
    fn may_have_publication_backlog(&self) -> bool {
        let times = &self.broadcast.publication_times;
        self.records.members().len() >= MIN_GOSSIP_MEMBER_COUNT
            && times.len() == MAX_URGENT_PUBLICATION_COUNT
            && times[0].elapsed() < 2 * PUBLICATION_STALL_TIMEOUT
    }
}

impl Mesh {
    /// During a burst of publications, asks the batcher and its substitutes for the template `name`
    /// if this box has no record of it. At other times it sends nothing.
    pub async fn download_queued_template(&self, name: &str) {
        let slot = derive_slot(name);
        let is_needed = {
            let state = self.lock_state();
            state.may_have_publication_backlog()
                && (state.records.get_operator_record(Topic::Template, slot)).is_none()
        };
        if is_needed {
            let _ = timeout(LOOKUP_TIMEOUT, self.download_from_batcher(slot)).await;
        }
    }

    /// Sends the published template `name` to `peer`, if it still waits for its batch.
    pub async fn send_queued_template(&self, name: &str, peer: NodeId) {
        let slot = derive_slot(name);
        let record = (self.lock_state().records)
            .get_operator_record(Topic::Template, slot)
            .cloned();
        self.send_queued_records(record.as_slice(), peer).await;
    }

    /// Returns whether `peer` has saved those of `records` that wait for a batch.
    async fn send_queued_records(&self, records: &[Arc<Record>], peer: NodeId) -> bool {
        let mut records = records.to_vec();
        records.retain(|record| self.lock_state().broadcast.awaits_batch(&record.id));
        if records.is_empty() {
            return true;
        }
        // Only a session shows the release of `peer`, and one before 0.5.0 would flood the record.
        (self.transport().has_session(&peer) || self.ping_peer(peer).await)
            && self.transport().is_legacy_peer(&peer) == Some(false)
            && self.wait_until_saved(peer, &records).await.is_some()
    }

    /// Resolves once the batcher and one of its substitutes know those of `records` that wait for a
    /// batch, or after [`LOOKUP_TIMEOUT`]. Until then, one failure could hide them from lookups.
    pub(in crate::mesh) async fn wait_until_findable(&self, records: &[Arc<Record>]) {
        let distribute_records = async {
            self.wait_until_submitted(records).await;
            let candidates = self.lock_state().list_batcher_candidates();
            if !(records.iter()).any(|record| self.lock_state().broadcast.awaits_batch(&record.id))
            {
                return;
            }
            // The first to respond gets the records. Each further copy would cross the relays.
            let mut pings: FuturesUnordered<_> = (candidates.into_iter().skip(1))
                .filter(|substitute| *substitute != self.local_id())
                .map(async |substitute| (substitute, self.ping_peer(substitute).await))
                .collect();
            while let Some((substitute, is_running)) = pings.next().await {
                if is_running && self.send_queued_records(records, substitute).await {
                    return;
                }
            }
        };
        let _ = timeout(LOOKUP_TIMEOUT, distribute_records).await;
    }

    async fn wait_until_submitted(&self, records: &[Arc<Record>]) {
        let is_pending = |record: &Arc<Record>| {
            (self
                .lock_state()
                .broadcast
                .withheld_records
                .entries
                .get(&record.id))
            .and_then(|entry| entry.deadlines.as_ref())
            .is_some_and(|deadlines| !deadlines.is_submitted)
        };
        while records.iter().any(is_pending) {
            sleep(SUBMISSION_POLL_INTERVAL).await;
        }
    }

    async fn download_from_batcher(&self, slot: u128) -> Option<()> {
        let candidates = self.lock_state().list_batcher_candidates();
        let request = BroadcastRequest::FindTemplate { slot }.into();
        for batcher in candidates {
            let query = self.call_peer::<Option<Announcement>>(
                batcher,
                &request,
                RetryPolicy::NORMAL.with_urgency(true),
            );
            // A candidate without the record may have lost its disk.
            if let Ok(Some(Some(announcement))) = timeout(QUERY_TIMEOUT, query).await {
                {
                    let state = &mut *self.lock_state();
                    (state.broadcast).withhold_replica(announcement.id, false, &state.records);
                }
                return self.download_urgently(batcher, announcement).await;
            }
        }
        None
    }
}
