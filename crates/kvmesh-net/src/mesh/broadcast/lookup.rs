//! Gets a published template to a box that needs it before its batch.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::protocol::{Announcement, BroadcastRequest};
use kvmesh_control::push::MIN_GOSSIP_MEMBER_COUNT;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, Topic, derive_slot};
use tokio::time::{Instant, sleep, timeout};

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

    /// Templates wait only behind others, and only while batches keep carrying some.
    fn may_have_publication_backlog(&self) -> bool {
        let times = &self.broadcast.publication_times;
        self.records.members().len() >= MIN_GOSSIP_MEMBER_COUNT
            && times.len() == MAX_URGENT_PUBLICATION_COUNT
            && times[0].elapsed() < PUBLICATION_STALL_TIMEOUT
    }
}

impl Mesh {
    /// During a burst of publications, asks the batcher for the template `name` if this box has no
    /// record of it. At other times it sends nothing.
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
        let record = {
            let state = self.lock_state();
            (state
                .records
                .get_operator_record(Topic::Template, derive_slot(name))
                .cloned())
            .filter(|record| state.broadcast.awaits_batch(&record.id))
        };
        // Only a session shows the release of `peer`, and one before 0.5.0 would flood the record.
        if let Some(record) = record
            && (self.transport().has_session(&peer) || self.ping_peer(peer).await)
            && self.transport().is_legacy_peer(&peer) == Some(false)
        {
            self.wait_until_saved(peer, &[record]).await;
        }
    }

    /// Resolves once the batcher knows those of `records` that wait for a batch, or after
    /// [`LOOKUP_TIMEOUT`]. Until then, a lookup would report their templates as unknown.
    pub(in crate::mesh) async fn wait_until_submitted(&self, records: &[Arc<Record>]) {
        let deadline = Instant::now() + LOOKUP_TIMEOUT;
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
        while records.iter().any(is_pending) && Instant::now() < deadline {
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
            if let Ok(Some(response)) = timeout(QUERY_TIMEOUT, query).await {
                let announcement = response?;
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
