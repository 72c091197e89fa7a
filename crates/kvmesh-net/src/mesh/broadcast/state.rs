//! Decides which records wait for a batch, and when the tree must be replaced. No I/O happens here.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::protocol::{Epoch, MAX_CHUNK_BYTES};
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, RecordId, RecordSet, Urgency};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::batch::{CHUNK_BYTES, Reassembler};
use super::budget::{PacketBudget, compute_paced_duration};
use super::tree::{BATCH_LIFETIME, Tree, TreeLimiters};
use super::withheld::{Deadlines, WithheldRecords, is_batchable};

/// While boxes keep failing, tree constructions take at most half of the budget.
const MIN_TREE_AGE: Duration = Duration::from_secs(90);
/// Links change, and a tree can lose a subtree unnoticed.
const MAX_TREE_AGE: Duration = Duration::from_secs(6 * 3600);
/// Bounds the delay that a dishonest batcher can cause. The box's own backlog adds to it.
const WITHHOLDING_TIMEOUT: Duration = Duration::from_secs(2 * 3600);
/// An import has ended after this time without a new template.
const IMPORT_TIMEOUT: Duration = Duration::from_secs(150);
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
    /// When the latest paced batch will have reached all boxes, and its records.
    pub(super) transit: Option<(Instant, Vec<RecordId>)>,
    /// When this box last was the source of a batch.
    pub(super) own_batch_time: Option<Instant>,
    /// Whether that batch may have missed many boxes.
    pub(super) needs_repair_batch: bool,
    /// The source of the latest paced batch. Submissions go there first.
    pub(super) batcher: Option<NodeId>,
    /// The peer that passed that batch on to this box.
    pub(super) upstream_peer: Option<NodeId>,
    /// When no candidate for the batcher responded.
    pub(super) batcher_failure_time: Option<Instant>,
    /// When a new template last arrived as part of a series.
    pub(in crate::mesh) import_time: Option<Instant>,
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

    pub(in crate::mesh) fn compute_load(&self) -> f64 {
        self.budget.compute_load()
    }

    pub(in crate::mesh) fn is_importing(&self) -> bool {
        (self.import_time).is_some_and(|time| time.elapsed() < IMPORT_TIMEOUT)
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

    /// Call before inserting a `record` that originates here.
    pub(in crate::mesh) fn withhold_new_record(&mut self, record: &Record, records: &RecordSet) {
        if !is_batchable(record) || records.get_by_id(&record.id).is_some() {
            return;
        }
        let urgency = record.header.urgency;
        if urgency != Urgency::Immediate || !self.budget.allows_urgent_batch() {
            return self.schedule_submission(record.id, urgency, records);
        }
        // A flood is faster than the construction of a tree.
        if !self.needs_tree()
            && let Some(entry) = self
                .withheld_records
                .get_or_insert_entry(record.id, urgency)
        {
            entry.is_direct = true;
        }
    }

    fn schedule_submission(&mut self, id: RecordId, urgency: Urgency, records: &RecordSet) {
        let withheld_records = &mut self.withheld_records;
        let backlog_bytes: usize = (withheld_records.entries.iter())
            .filter(|(_, entry)| entry.deadlines.is_some())
            .filter_map(|(id, _)| Some(records.get_by_id(id)?.encoded.len()))
            .sum();
        // Other members' records may take half of the budget.
        let backlog_duration = 2 * compute_paced_duration(backlog_bytes / CHUNK_BYTES);
        if let Some(entry) = withheld_records.get_or_insert_entry(id, urgency) {
            entry.deadlines.get_or_insert(Deadlines {
                submission_time: Instant::now(),
                release_time: Instant::now() + WITHHOLDING_TIMEOUT + backlog_duration,
            });
        }
    }

    /// Accounts for an inserted `record`. Returns the urgency of its pushes, or `None` if a batch
    /// carries it instead.
    pub(in crate::mesh) fn register_record(
        &mut self,
        record: &Record,
        removed_records: &[Arc<Record>],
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
        let urgency = record.header.urgency;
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
            self.batcher_wakeup.notify_one();
            self.submission_wakeup.notify_one();
        }
        (!is_batched).then_some(urgency)
    }
}
