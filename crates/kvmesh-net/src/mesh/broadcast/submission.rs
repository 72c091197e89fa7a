//! Hands withheld records to the batcher, until a batch has carried them.

use std::time::Duration;

use kvmesh_control::backoff::Backoff;
use kvmesh_control::links::LARGE_MESH_MEMBER_COUNT;
use kvmesh_control::protocol::{BroadcastRequest, MAX_ANNOUNCEMENT_BYTES, Submission};
use kvmesh_core::identity::NodeId;
use kvmesh_records::{MemberTopic, RecordKey, Topic, Urgency};
use tokio::time::{Instant, timeout_at};

use super::Broadcaster;
use super::batch::CHUNK_BYTES;
use super::withheld::{Deadlines, is_batchable};
use crate::mesh::calls::RetryPolicy;
use crate::mesh::state::State;

/// The batcher is one of this many members with the lowest IDs.
const BATCHER_CANDIDATE_COUNT: usize = 4;
/// After no batcher responded, a box pushes its records over all links for this long.
const BATCHER_RETRY_INTERVAL: Duration = Duration::from_secs(600);

impl State {
    /// Removes the entries of records that were replaced, refused or not delivered.
    pub(super) fn prune_withheld_records(&mut self) {
        (self.broadcast.withheld_records.entries)
            .retain(|id, _| self.records.get_by_id(id).is_some() || self.sync.is_announced(id));
    }

    /// Pushes the records whose deadlines satisfy `is_released` over all links.
    pub(super) fn release_records(&mut self, is_released: impl Fn(&Deadlines) -> bool) {
        let records: Vec<_> = (self.broadcast.withheld_records.entries)
            .extract_if(.., |_, entry| {
                entry.deadlines.as_ref().is_some_and(&is_released)
            })
            .filter_map(|(id, _)| self.records.get_by_id(&id).cloned())
            .collect();
        for record in records {
            self.schedule_push(&record, record.header.urgency, None, false);
            self.driver_wakeup.notify_one();
        }
    }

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
                    Backoff::SUBMISSION.max_interval
                } else {
                    Backoff::SUBMISSION.compute_interval_after(age)
                };
            if let Some(record) = self.records.get_by_id(id) {
                announcements.push((record.as_ref().into(), entry.urgency, entry.priority));
                if age < Backoff::SUBMISSION.min_interval
                    && size_bytes + record.encoded.len() <= CHUNK_BYTES
                {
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
            .map(|deadlines| deadlines.submission_time.min(deadlines.release_time))
            .min()
    }

    /// Returns the current batcher first, and the others in ID order.
    pub(super) fn list_batcher_candidates(&self) -> Vec<NodeId> {
        let ids = self.records.members().keys().copied();
        let mut candidates: Vec<_> = ids.take(BATCHER_CANDIDATE_COUNT).collect();
        candidates.sort_by_key(|id| Some(*id) != self.broadcast.batcher);
        candidates
    }
}

impl Broadcaster {
    pub fn set_advertisement_priority(&self, slot: u16, priority: u16) {
        let key = RecordKey {
            topic: Topic::Member(MemberTopic::TemplateAdvertisement),
            signer: self.replica.local_id,
            slot: slot.into(),
        };
        let state = &mut *self.replica.lock_state();
        if let Some(record) = state.records.get_by_key(&key)
            && let Some(entry) = state.broadcast.withheld_records.entries.get_mut(&record.id)
        {
            entry.priority = priority;
        }
    }

    pub fn are_advertisements_rare(&self) -> bool {
        (self.replica.lock_state().broadcast.budget).allows_lazy_records()
    }

    pub fn floods_advertisements(&self) -> bool {
        self.replica.get_members().len() < LARGE_MESH_MEMBER_COUNT
    }

    /// Whether records that originate here may wait for a batch.
    pub(in crate::mesh) fn may_withhold_records(&self) -> bool {
        let state = self.replica.lock_state();
        state.records.members().len() >= LARGE_MESH_MEMBER_COUNT
            && state.reconciler.gate().is_open()
            && (state.broadcast.batcher_failure_time)
                .is_none_or(|time| time.elapsed() > BATCHER_RETRY_INTERVAL)
    }

    pub(in crate::mesh) async fn submit_withheld_records(self) {
        let wakeup = self
            .replica
            .lock_state()
            .broadcast
            .submission_wakeup
            .clone();
        loop {
            let (submission, deadline) = {
                let mut state = self.replica.lock_state();
                state.prune_withheld_records();
                state.release_records(|deadlines| deadlines.release_time <= Instant::now());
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
        let candidates = self.replica.lock_state().list_batcher_candidates();
        for candidate in candidates {
            let request = BroadcastRequest::Submit(submission.clone());
            let call = self.call_member(candidate, request, RetryPolicy::EXPEDITED);
            if call.await.is_some() {
                self.replica.lock_state().broadcast.batcher = Some(candidate);
                return;
            }
        }
        let mut state = self.replica.lock_state();
        state.broadcast.batcher_failure_time = Some(Instant::now());
        state.release_records(|_| true);
    }

    pub(super) fn receive_submission(&self, peer: NodeId, submission: &Submission) {
        let mut state = self.replica.lock_state();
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
        self.replica.receive_announcements(peer, &announcements);
        wakeup.notify_one();
    }
}
