//! Records that a box stores but neither pushes nor lists, because a batch will carry them.
//! No I/O happens here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_records::{MemberTopic, Record, RecordId, RecordKey, Topic, Urgency};
use tokio::time::Instant;

use super::BroadcastRequest;
use super::batch::CHUNK_BYTES;
use super::budget::{BUDGET_WINDOW, compute_paced_duration};
use super::submission::RESUBMISSION_INTERVAL;
use crate::mesh::Mesh;
use crate::mesh::protocol::MAX_CHUNK_BYTES;
use crate::mesh::push::MIN_GOSSIP_MEMBER_COUNT;
use crate::mesh::state::State;

/// Bounds the entries that peers can cause.
const MAX_ENTRY_COUNT: usize = 8192;
/// After no batcher responded, a box pushes its records over all links for this long.
const BATCHER_RETRY_INTERVAL: Duration = Duration::from_secs(600);
/// Bounds the delay that a dishonest batcher can cause. The box's own backlog adds to it.
const WITHHOLDING_TIMEOUT: Duration = Duration::from_secs(2 * 3600);
/// The same for a record whose batch is in flight.
const IN_FLIGHT_TIMEOUT: Duration = Duration::from_secs(5);
/// Withheld publications are pushed over all links once no batch has carried a new one for this
/// long. A working batcher needs at most `BUDGET_WINDOW`, its own delays and a tree construction.
const PUBLICATION_STALL_TIMEOUT: Duration = Duration::from_secs(480);
/// New templates per window that bypass the pacing.
const MAX_URGENT_PUBLICATION_COUNT: usize = 2;
const PUBLICATION_PRIORITY: u16 = 1;
/// Per box: the announcements of a flooded record, and their acknowledgements.
const FLOOD_PACKET_COUNT: usize = 6;

pub struct Entry {
    pub start_time: Instant,
    /// Whether this box broadcasts the record at once, without the batcher.
    pub is_direct: bool,
    /// `Lazy` waits for a batch that other records cause.
    pub urgency: Urgency,
    /// Orders records of equal urgency, highest first.
    pub priority: u16,
    /// Present on the boxes that must get the record broadcast.
    pub deadlines: Option<Deadlines>,
    /// Present on the batcher.
    pub submitter: Option<NodeId>,
}

pub struct Deadlines {
    pub submission_time: Instant,
    /// When the record is pushed over all links after all.
    release_time: Instant,
    /// The same for a publication, unless a batch carries another one before.
    stall_time: Option<Instant>,
}

impl Deadlines {
    pub fn get_release_time(&self) -> Instant {
        (self.stall_time).map_or(self.release_time, |time| time.min(self.release_time))
    }
}

#[derive(Default)]
pub struct WithheldRecords {
    pub(super) entries: BTreeMap<RecordId, Entry>,
    /// The records that are arriving with a batch.
    relayed_ids: BTreeSet<RecordId>,
}

impl WithheldRecords {
    /// Returns `None` if the table is full.
    pub(super) fn get_or_insert_entry(
        &mut self,
        id: RecordId,
        urgency: Urgency,
    ) -> Option<&mut Entry> {
        let has_room = self.entries.len() < MAX_ENTRY_COUNT || self.entries.contains_key(&id);
        has_room.then(|| {
            self.entries.entry(id).or_insert(Entry {
                start_time: Instant::now(),
                urgency,
                priority: 0,
                is_direct: false,
                deadlines: None,
                submitter: None,
            })
        })
    }

    pub(super) fn reset_stall_timeouts(&mut self) {
        let stall_times = (self.entries.values_mut())
            .filter_map(|entry| entry.deadlines.as_mut()?.stall_time.as_mut());
        for stall_time in stall_times {
            *stall_time = Instant::now() + PUBLICATION_STALL_TIMEOUT;
        }
    }

    pub(super) fn begin_relay(&mut self, ids: &[RecordId]) {
        self.relayed_ids.extend(ids);
    }

    pub(super) fn end_relay(&mut self, ids: &[RecordId]) {
        for id in ids {
            self.relayed_ids.remove(id);
            self.entries.remove(id);
        }
    }
}

pub fn is_batchable(record: &Record) -> bool {
    matches!(
        record.header.key.topic,
        Topic::Template | Topic::Member(MemberTopic::TemplateAdvertisement)
    )
}

pub fn is_new_template(record: &Record) -> bool {
    record.header.key.topic == Topic::Template && record.header.version == 1
}

impl Mesh {
    /// Call after publishing this box's advertisement `slot`. While the packet budget of a large mesh
    /// is exhausted, those with the highest `priority` are broadcast first. The default is 0, and a
    /// publication has 1.
    pub fn set_advertisement_priority(&self, slot: u16, priority: u16) {
        let key = RecordKey {
            topic: Topic::Member(MemberTopic::TemplateAdvertisement),
            signer: self.local_id(),
            slot: slot.into(),
        };
        let state = &mut *self.lock_state();
        if let Some(record) = state.records.get_by_key(&key)
            && let Some(entry) = state.broadcast.withheld_records.entries.get_mut(&record.id)
        {
            entry.priority = priority;
        }
    }

    /// Whether records that originate here may wait for a batch. Boxes before 0.5.0 push every
    /// record over all links, so a batch would gain nothing near them.
    pub(in crate::mesh) fn may_withhold_records(&self) -> bool {
        let has_legacy_link = !self.list_legacy_links().is_empty();
        let state = self.lock_state();
        !has_legacy_link
            && state.records.members().len() >= MIN_GOSSIP_MEMBER_COUNT
            && state.reconciler.gate.is_open()
            && (state.broadcast.batcher_failure_time)
                .is_none_or(|time| time.elapsed() > BATCHER_RETRY_INTERVAL)
    }
}

impl State {
    pub(in crate::mesh) fn is_withheld(&self, id: &RecordId) -> bool {
        self.broadcast.withheld_records.entries.contains_key(id)
    }

    /// Returns `None` unless a batch will carry `record`, or is carrying it.
    pub(in crate::mesh) fn create_withheld_confirmation(
        &self,
        record: &Record,
    ) -> Option<BroadcastRequest> {
        let entry = self.broadcast.withheld_records.entries.get(&record.id);
        (entry.is_some() || self.broadcast.is_in_flight(&record.id)).then(|| {
            BroadcastRequest::ConfirmWithheld {
                announcement: record.into(),
                is_in_flight: entry.is_none_or(|entry| entry.is_direct),
            }
        })
    }

    /// Call before inserting a `record` that originates here.
    pub(in crate::mesh) fn withhold_new_record(&mut self, record: &Record) {
        if !is_batchable(record) || !self.needs_record(&record.id) {
            return;
        }
        let broadcast = &mut self.broadcast;
        let is_publication_burst = (broadcast
            .publication_times
            .get(MAX_URGENT_PUBLICATION_COUNT - 1))
        .is_some_and(|time| time.elapsed() < BUDGET_WINDOW);
        let queued_urgency = match (record.header.key.topic, record.header.urgency) {
            // An edit never waits for the budget: boxes answer with the earlier text until they have it.
            (Topic::Template, _) => {
                (is_new_template(record) && is_publication_burst).then_some(Urgency::Normal)
            }
            (_, Urgency::Immediate) if broadcast.budget.allows_urgent_batch() => None,
            (_, urgency) => Some(urgency),
        };
        match queued_urgency {
            Some(urgency) => self.schedule_submission(record.id, urgency, Duration::ZERO),
            // A flood is faster than the construction of a tree.
            None if broadcast.needs_tree() => {}
            None => {
                if let Some(entry) =
                    (broadcast.withheld_records).get_or_insert_entry(record.id, Urgency::Immediate)
                {
                    entry.is_direct = true;
                }
            }
        }
    }

    /// Withholds a publication that this box confirms, and spreads it later in case its origin fails.
    pub(super) fn withhold_replica(&mut self, id: RecordId, is_in_flight: bool) {
        if !self.needs_record(&id) {
            return;
        }
        self.schedule_submission(id, Urgency::Normal, RESUBMISSION_INTERVAL);
        if let Some(entry) = self.broadcast.withheld_records.entries.get_mut(&id)
            && let Some(deadlines) = &mut entry.deadlines
            && is_in_flight
        {
            deadlines.release_time = Instant::now() + IN_FLIGHT_TIMEOUT;
        }
    }

    fn schedule_submission(&mut self, id: RecordId, urgency: Urgency, delay: Duration) {
        let withheld_records = &mut self.broadcast.withheld_records;
        let backlog_bytes: usize = (withheld_records.entries.iter())
            .filter(|(_, entry)| entry.deadlines.is_some())
            .filter_map(|(id, _)| Some(self.records.get_by_id(id)?.encoded.len()))
            .sum();
        // Other members' records may take half of the budget.
        let backlog_duration = 2 * compute_paced_duration(backlog_bytes / CHUNK_BYTES);
        if let Some(entry) = withheld_records.get_or_insert_entry(id, urgency) {
            entry.deadlines.get_or_insert(Deadlines {
                submission_time: Instant::now() + delay,
                release_time: Instant::now() + WITHHOLDING_TIMEOUT + backlog_duration,
                stall_time: None,
            });
        }
    }

    /// Accounts for an inserted `record`. Returns whether a batch carries it, instead of pushes.
    pub(in crate::mesh) fn register_for_broadcast(
        &mut self,
        record: &Record,
        removed_records: &[Arc<Record>],
    ) -> bool {
        let broadcast = &mut self.broadcast;
        if !is_batchable(record) {
            // No peer can make this box withhold a revocation.
            broadcast.withheld_records.end_relay(&[record.id]);
            return false;
        }
        let WithheldRecords {
            entries,
            relayed_ids,
        } = &mut broadcast.withheld_records;
        let is_batched = entries.contains_key(&record.id) || relayed_ids.contains(&record.id);
        if is_new_template(record) {
            broadcast.publication_times.push_front(Instant::now());
            broadcast
                .publication_times
                .truncate(MAX_URGENT_PUBLICATION_COUNT);
        }

        if record.header.urgency == Urgency::Immediate && !is_batched {
            let chunk_count = record.encoded.len().div_ceil(MAX_CHUNK_BYTES);
            (broadcast.budget).charge_unpaced(FLOOD_PACKET_COUNT + 2 * chunk_count);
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
            broadcast.batcher_wakeup.notify_one();
            broadcast.submission_wakeup.notify_one();
        }
        // An edit is not paced, and a box that has it needs the earlier revision for a rollback.
        for superseded in self.records.superseded().get_by_key(&record.header.key) {
            if let Some(entry) = entries.get_mut(&superseded.id)
                && let Some(deadlines) = &mut entry.deadlines
            {
                deadlines.release_time = Instant::now();
                broadcast.submission_wakeup.notify_one();
            }
        }
        is_batched
    }

    /// Removes the entries of records that were replaced, refused or not delivered.
    pub(super) fn prune_withheld_records(&mut self) {
        (self.broadcast.withheld_records.entries)
            .retain(|id, _| self.records.get_by_id(id).is_some() || self.pull_queue.contains(id));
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
            self.schedule_push(&record, &[], false);
            self.driver_wakeup.notify_one();
        }
    }
}
