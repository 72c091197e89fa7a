//! Records that a box stores but neither pushes nor lists, because a batch will carry them.
//! No I/O happens here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use tokio::time::Instant;

use super::batch::CHUNK_BYTES;
use super::budget::{BUDGET_WINDOW, compute_paced_duration};
use super::submission::RESUBMISSION_INTERVAL;
use crate::mesh::protocol::{Announcement, MAX_CHUNK_BYTES};
use crate::mesh::push::MIN_GOSSIP_MEMBER_COUNT;
use crate::mesh::record::{Record, RecordId, RecordKey, Topic};
use crate::mesh::state::State;
use crate::mesh::{MemberTopic, Mesh, Urgency};

/// Bounds the entries that peers can cause.
const MAX_ENTRY_COUNT: usize = 8192;
/// After no batcher responded, a box pushes its records over all links for this long.
const BATCHER_RETRY_INTERVAL: Duration = Duration::from_secs(600);
/// Bounds the delay that a dishonest batcher can cause. The box's own backlog adds to it.
const WITHHOLDING_TIMEOUT: Duration = Duration::from_secs(2 * 3600);
/// The same for an edit or removal of a template, whose earlier text is still in use.
const EDIT_WITHHOLDING_TIMEOUT: Duration = BUDGET_WINDOW;
const PUBLICATION_PRIORITY: u16 = 1;
/// Per box: the announcements of a flooded record, and their acknowledgements.
const FLOOD_PACKET_COUNT: usize = 6;

pub struct Entry {
    pub start_time: Instant,
    /// `Immediate` bypasses the pacing, and `Lazy` waits for a batch that other records cause.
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
    pub release_time: Instant,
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
                deadlines: None,
                submitter: None,
            })
        })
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

fn is_template_edit(record: &Record) -> bool {
    record.header.key.topic == Topic::Template && record.header.version > 1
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
            && state.clearance.is_complete()
            && (state.broadcast.batcher_failure_time)
                .is_none_or(|time| time.elapsed() > BATCHER_RETRY_INTERVAL)
    }
}

impl State {
    pub(in crate::mesh) fn is_withheld(&self, id: &RecordId) -> bool {
        self.broadcast.withheld_records.entries.contains_key(id)
    }

    /// Whether a batch will carry the record `id`, or is carrying it.
    pub(in crate::mesh) fn is_batched(&self, id: &RecordId) -> bool {
        self.is_withheld(id) || self.broadcast.is_in_flight(id)
    }

    /// Call before inserting a `record` that originates here.
    pub(in crate::mesh) fn withhold_new_record(&mut self, record: &Record) {
        let broadcast = &self.broadcast;
        let is_in_publication_burst = record.header.key.topic == Topic::Template
            && !is_template_edit(record)
            && (broadcast.publication_time).is_some_and(|time| time.elapsed() < BUDGET_WINDOW);
        let urgency = if is_in_publication_burst {
            Urgency::Normal
        } else {
            record.header.urgency
        };
        // A flood is faster than the construction of a tree.
        let is_flooded = urgency == Urgency::Immediate
            && broadcast.needs_tree()
            && broadcast.budget.allows_urgent_batch();
        if is_batchable(record) && !is_flooded && self.needs_record(&record.id) {
            self.schedule_submission(record.id, urgency, Duration::ZERO);
        }
    }

    /// Withholds a publication that this box confirms, and submits it later in case its origin fails.
    pub(super) fn withhold_replica(&mut self, announcement: Announcement) {
        if self.needs_record(&announcement.id) {
            self.schedule_submission(announcement.id, Urgency::Normal, RESUBMISSION_INTERVAL);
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
        if record.header.key.topic == Topic::Template {
            broadcast.publication_time = Some(Instant::now());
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
            }
            if let Some(deadlines) = &mut entry.deadlines
                && is_template_edit(record)
            {
                deadlines.release_time = Instant::now() + EDIT_WITHHOLDING_TIMEOUT;
            }
            broadcast.batcher_wakeup.notify_one();
            broadcast.submission_wakeup.notify_one();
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
            self.scheduler_wakeup.notify_one();
        }
    }
}
