//! Decides which records wait for a batch, and when the tree must be replaced. No I/O happens here.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::backoff::Backoff;
use kvmesh_control::protocol::{BroadcastRequest, Epoch, MAX_CHUNK_BYTES};
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, RecordId, RecordSet, Topic, Urgency};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::batch::{CHUNK_BYTES, Reassembler};
use super::budget::{BUDGET_WINDOW, PacketBudget, compute_paced_duration};
use super::tree::{BATCH_LIFETIME, Tree, TreeLimiters};
use super::withheld::{
    Deadlines, PUBLICATION_STALL_TIMEOUT, WithheldRecords, is_batchable, is_new_template,
};

/// While boxes keep failing, tree constructions take at most half of the budget.
const MIN_TREE_AGE: Duration = Duration::from_secs(90);
/// Links change, and a tree can lose a subtree unnoticed.
const MAX_TREE_AGE: Duration = Duration::from_secs(6 * 3600);
/// Bounds the delay that a dishonest batcher can cause. The box's own backlog adds to it.
const WITHHOLDING_TIMEOUT: Duration = Duration::from_secs(2 * 3600);
/// The same for a record whose batch is in flight.
const IN_FLIGHT_TIMEOUT: Duration = Duration::from_secs(5);
/// Above the interval of the batches of a bulk publication.
const BULK_BATCH_TIMEOUT: Duration = Duration::from_secs(180);
/// New templates per window that bypass the pacing.
pub const MAX_URGENT_PUBLICATION_COUNT: usize = 2;
const PUBLICATION_PRIORITY: u16 = 1;
/// Per box: the announcements of a flooded record, and their acknowledgements.
const FLOOD_PACKET_COUNT: usize = 6;

#[derive(Default)]
pub struct BroadcastState {
    pub(super) withheld_records: WithheldRecords,
    pub(super) budget: PacketBudget,
    pub(super) tree: Option<Tree>,
    pub(super) limiters: TreeLimiters,
    pub(super) reassembler: Reassembler,
    /// The records of the latest batches with their arrival times, newest first.
    pub(super) recent_records: VecDeque<(RecordId, Instant)>,
    /// When this box accepted the latest new templates, newest first.
    pub(super) publication_times: VecDeque<Instant>,
    /// Whether the latest paced batch had only new templates.
    pub(super) defers_publications: bool,
    /// When a paced batch with several records and windows of chunks last arrived.
    pub(super) bulk_batch_time: Option<Instant>,
    /// When a paced batch with new templates last arrived.
    pub(super) series_batch_time: Option<Instant>,
    /// When the latest paced batch will have reached all boxes, and its records.
    pub(super) transit: Option<(Instant, Vec<RecordId>)>,
    /// When this box last was the source of a batch.
    pub(super) own_batch_time: Option<Instant>,
    /// Whether that batch may have missed many boxes.
    pub(super) needs_repair_batch: bool,
    /// The source of the latest paced batch. Submissions go there first.
    pub(super) batcher: Option<NodeId>,
    /// When no candidate for the batcher responded.
    pub(super) batcher_failure_time: Option<Instant>,
    pub(super) batcher_wakeup: Arc<Notify>,
    pub(super) submission_wakeup: Arc<Notify>,
}

impl BroadcastState {
    pub(super) fn record_broken_tree(&mut self, epoch: Epoch) {
        if let Some(tree) = self.tree.as_mut().filter(|tree| tree.epoch == epoch) {
            tree.is_broken = true;
            self.needs_repair_batch = true;
            self.batcher_wakeup.notify_one();
        }
    }

    /// Call after another box's tree replaced that in which a batch of this box may be in flight.
    pub(super) fn repeat_recent_batch(&mut self) {
        if (self.own_batch_time).is_some_and(|time| time.elapsed() < BATCH_LIFETIME) {
            self.needs_repair_batch = true;
            self.batcher_wakeup.notify_one();
        }
    }

    pub(super) fn needs_tree(&self) -> bool {
        (self.tree.as_ref())
            .is_none_or(|tree| tree.is_broken || tree.creation_time.elapsed() > MAX_TREE_AGE)
    }

    pub(super) fn is_in_flight(&self, record_id: &RecordId) -> bool {
        (self.recent_records.iter())
            .any(|(id, time)| id == record_id && time.elapsed() < BATCH_LIFETIME)
    }

    /// Returns the time until a broken tree may be replaced.
    pub(super) fn compute_tree_delay(&self) -> Duration {
        (self.tree.as_ref().filter(|tree| tree.is_broken)).map_or(Duration::ZERO, |tree| {
            MIN_TREE_AGE.saturating_sub(tree.creation_time.elapsed())
        })
    }

    /// Whether a sync must not offer the record `id`, because it would overtake its batch.
    pub(in crate::mesh) fn is_withheld(&self, id: &RecordId) -> bool {
        self.awaits_batch(id)
            || (self.transit.as_ref())
                .is_some_and(|(end_time, ids)| Instant::now() < *end_time && ids.contains(id))
    }

    pub(super) fn awaits_batch(&self, id: &RecordId) -> bool {
        self.withheld_records.entries.contains_key(id)
    }

    /// Returns `None` unless a batch will carry `record`, or is carrying it.
    pub(in crate::mesh) fn create_withheld_confirmation(
        &self,
        record: &Record,
    ) -> Option<BroadcastRequest> {
        let entry = self.withheld_records.entries.get(&record.id);
        (entry.is_some() || self.is_in_flight(&record.id)).then(|| {
            BroadcastRequest::ConfirmWithheld {
                announcement: record.into(),
                is_in_flight: entry.is_none_or(|entry| entry.is_direct),
            }
        })
    }

    /// Call before inserting a `record` that originates here.
    pub(in crate::mesh) fn withhold_new_record(&mut self, record: &Record, records: &RecordSet) {
        if !is_batchable(record) || records.get_by_id(&record.id).is_some() {
            return;
        }
        let is_publication_burst = (self.publication_times.get(MAX_URGENT_PUBLICATION_COUNT - 1))
            .is_some_and(|time| time.elapsed() < BUDGET_WINDOW);
        let queued_urgency = match (record.header.key.topic, record.header.urgency) {
            // An edit never waits for the budget: boxes answer with the earlier text until they have it.
            (Topic::Template, _) => {
                (is_new_template(record) && is_publication_burst).then_some(Urgency::Normal)
            }
            (_, Urgency::Immediate) if self.budget.allows_urgent_batch() => None,
            (_, urgency) => Some(urgency),
        };
        match queued_urgency {
            Some(urgency) => self.schedule_submission(record.id, urgency, Duration::ZERO, records),
            // A flood is faster than the construction of a tree.
            None if self.needs_tree() => {}
            None => {
                if let Some(entry) =
                    (self.withheld_records).get_or_insert_entry(record.id, Urgency::Immediate)
                {
                    entry.is_direct = true;
                }
            }
        }
    }

    /// Withholds a publication that this box confirms, and spreads it later in case its origin fails.
    pub(super) fn withhold_replica(
        &mut self,
        id: RecordId,
        is_in_flight: bool,
        records: &RecordSet,
    ) {
        if records.get_by_id(&id).is_some() {
            return;
        }
        self.schedule_submission(
            id,
            Urgency::Normal,
            Backoff::SUBMISSION.min_interval,
            records,
        );
        if let Some(entry) = self.withheld_records.entries.get_mut(&id)
            && let Some(deadlines) = &mut entry.deadlines
            && is_in_flight
        {
            deadlines.release_time = Instant::now() + IN_FLIGHT_TIMEOUT;
        }
    }

    fn schedule_submission(
        &mut self,
        id: RecordId,
        urgency: Urgency,
        delay: Duration,
        records: &RecordSet,
    ) {
        let withheld_records = &mut self.withheld_records;
        let backlog_bytes: usize = (withheld_records.entries.iter())
            .filter(|(_, entry)| entry.deadlines.is_some())
            .filter_map(|(id, _)| Some(records.get_by_id(id)?.encoded.len()))
            .sum();
        // Other members' records may take half of the budget.
        let backlog_duration = 2 * compute_paced_duration(backlog_bytes / CHUNK_BYTES);
        if let Some(entry) = withheld_records.get_or_insert_entry(id, urgency) {
            entry.deadlines.get_or_insert(Deadlines {
                submission_time: Instant::now() + delay,
                release_time: Instant::now() + WITHHOLDING_TIMEOUT + backlog_duration,
                stall_time: None,
                is_submitted: false,
            });
        }
    }

    /// Accounts for an inserted `record`. Returns the urgency of its pushes, or `None` if a batch
    /// carries it instead.
    pub(in crate::mesh) fn register_record(
        &mut self,
        record: &Record,
        removed_records: &[Arc<Record>],
        records: &RecordSet,
    ) -> Option<Urgency> {
        if !is_batchable(record) {
            // No peer can make this box withhold a revocation.
            self.withheld_records.end_relay(&[record.id]);
            return Some(record.header.urgency);
        }
        let WithheldRecords {
            entries,
            relayed_ids,
        } = &mut self.withheld_records;
        let is_batched = entries.contains_key(&record.id) || relayed_ids.contains(&record.id);
        let mut urgency = record.header.urgency;
        if is_new_template(record) {
            // It has probably overtaken its batch. The fallback pushes of later batches take it along.
            if (self.bulk_batch_time).is_some_and(|time| time.elapsed() < BULK_BATCH_TIMEOUT) {
                urgency = Urgency::Lazy;
            }
            self.publication_times.push_front(Instant::now());
            self.publication_times
                .truncate(MAX_URGENT_PUBLICATION_COUNT);
        }

        if urgency == Urgency::Immediate && !is_batched {
            let chunk_count = record.encoded.len().div_ceil(MAX_CHUNK_BYTES);
            self.budget
                .charge_unpaced(FLOOD_PACKET_COUNT + 2 * chunk_count);
        }
        let replaced_entry = (removed_records.iter())
            .find(|removed| removed.header.key == record.header.key)
            .and_then(|removed| entries.get(&removed.id))
            .map(|entry| (entry.start_time, entry.urgency));
        if let Some(entry) = entries.get_mut(&record.id) {
            // A lazy update must not delay a record that no box has seen yet.
            if let Some((start_time, urgency)) = replaced_entry {
                (entry.start_time, entry.urgency) = (start_time, urgency.min(entry.urgency));
            }
            if record.header.key.topic == Topic::Template {
                entry.priority = PUBLICATION_PRIORITY;
                if let Some(deadlines) = &mut entry.deadlines {
                    deadlines.stall_time = Some(Instant::now() + PUBLICATION_STALL_TIMEOUT);
                }
            }
            self.batcher_wakeup.notify_one();
            self.submission_wakeup.notify_one();
        }
        // An edit is not paced, and a box that has it needs the earlier revision for a rollback.
        for superseded in records.superseded().get_by_key(&record.header.key) {
            if let Some(entry) = entries.get_mut(&superseded.id)
                && let Some(deadlines) = &mut entry.deadlines
            {
                deadlines.release_time = Instant::now();
                self.submission_wakeup.notify_one();
            }
        }
        (!is_batched).then_some(urgency)
    }
}
