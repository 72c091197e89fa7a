//! Hands withheld records to the batcher, until a batch has carried them.

use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_records::Urgency;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::BroadcastRequest;
use super::batch::CHUNK_BYTES;

use super::withheld::is_batchable;
use crate::mesh::Mesh;
use crate::mesh::protocol::{Announcement, MAX_ANNOUNCEMENT_BYTES, RetryPolicy};
use crate::mesh::state::State;

/// The batcher keeps its queue in memory, and may have failed.
pub const RESUBMISSION_INTERVAL: Duration = Duration::from_secs(120);
const MAX_RESUBMISSION_INTERVAL: Duration = Duration::from_secs(1200);
/// The batcher is one of this many members with the lowest IDs.
const BATCHER_CANDIDATE_COUNT: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
pub struct Submission {
    /// Each with its urgency and priority in the queue.
    announcements: Vec<(Announcement, Urgency, u16)>,
    /// Some of the announced records. The batcher downloads the others.
    records: Bytes,
}

impl State {
    /// Returns one datagram of the records that are due, and schedules their resubmission.
    fn take_submission(&mut self) -> Option<Submission> {
        let (mut announcements, mut records) = (Vec::new(), Vec::new());
        let now = Instant::now();
        for (id, entry) in &mut self.broadcast.withheld_records.entries {
            let size_bytes =
                records.len() + (announcements.len() + 1) * (MAX_ANNOUNCEMENT_BYTES + 4);
            if size_bytes > CHUNK_BYTES {
                break;
            }
            let Some(deadlines) =
                (entry.deadlines.as_mut()).filter(|deadlines| deadlines.submission_time <= now)
            else {
                continue;
            };
            let age = now - entry.start_time;
            deadlines.submission_time = now
                + if entry.urgency == Urgency::Lazy {
                    MAX_RESUBMISSION_INTERVAL
                } else {
                    age.clamp(RESUBMISSION_INTERVAL, MAX_RESUBMISSION_INTERVAL)
                };
            if let Some(record) = self.records.get_by_id(id) {
                announcements.push((record.as_ref().into(), entry.urgency, entry.priority));
                if age < RESUBMISSION_INTERVAL && size_bytes + record.encoded.len() <= CHUNK_BYTES {
                    records.extend_from_slice(&record.encoded);
                }
            }
        }
        (!announcements.is_empty()).then(|| Submission {
            announcements,
            records: records.into(),
        })
    }

    fn get_next_submission_deadline(&self) -> Option<Instant> {
        (self.broadcast.withheld_records.entries.values())
            .filter_map(|entry| entry.deadlines.as_ref())
            .map(|deadlines| deadlines.submission_time.min(deadlines.get_release_time()))
            .min()
    }

    /// Returns the current batcher first, and the others in ID order.
    fn list_batcher_candidates(&self) -> Vec<NodeId> {
        let ids = self.records.members().keys().copied();
        let mut candidates: Vec<_> = ids.take(BATCHER_CANDIDATE_COUNT).collect();
        candidates.sort_by_key(|id| Some(*id) != self.broadcast.batcher);
        candidates
    }
}

impl Mesh {
    pub(in crate::mesh) async fn submit_withheld_records(self) {
        let wakeup = self.lock_state().broadcast.submission_wakeup.clone();
        loop {
            let (submission, deadline) = {
                let mut state = self.lock_state();
                state.prune_withheld_records();
                state.release_records(|deadlines| deadlines.get_release_time() <= Instant::now());
                (
                    state.take_submission(),
                    state.get_next_submission_deadline(),
                )
            };
            match (submission, deadline) {
                (Some(submission), _) => self.send_submission(submission).await,
                (None, Some(deadline)) => drop(timeout_at(deadline, wakeup.notified()).await),
                (None, None) => wakeup.notified().await,
            }
        }
    }

    async fn send_submission(&self, submission: Submission) {
        let candidates = self.lock_state().list_batcher_candidates();
        for candidate in candidates {
            let request = BroadcastRequest::Submit(submission.clone());
            if self.transport().is_legacy_peer(&candidate) != Some(true)
                && (self
                    .call_member(candidate, request, RetryPolicy::EXPEDITED)
                    .await)
                    .is_some()
            {
                self.lock_state().broadcast.batcher = Some(candidate);
                return;
            }
        }
        let mut state = self.lock_state();
        state.broadcast.batcher_failure_time = Some(Instant::now());
        state.release_records(|_| true);
    }

    pub(super) fn receive_submission(&self, peer: NodeId, submission: &Submission) {
        let mut state = self.lock_state();
        let mut announcements = Vec::new();
        for &(announcement, urgency, priority) in &submission.announcements {
            if !state.broadcast.is_in_flight(&announcement.id)
                && (state.records.get_by_id(&announcement.id))
                    .is_none_or(|record| is_batchable(record))
                && let Some(entry) =
                    (state.broadcast.withheld_records).get_or_insert_entry(announcement.id, urgency)
            {
                if *entry.submitter.get_or_insert(peer) == peer {
                    entry.priority = priority;
                }
                announcements.push(announcement);
            }
        }
        state.receive_records(peer, &submission.records);
        let wakeup = state.broadcast.batcher_wakeup.clone();
        drop(state);
        self.receive_announcements(peer, &announcements);
        wakeup.notify_one();
    }
}
