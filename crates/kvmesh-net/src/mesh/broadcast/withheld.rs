//! Records that a box stores but neither pushes nor lists, because a batch will carry them.
//! No I/O happens here.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::identity::NodeId;
use kvmesh_records::{MemberTopic, Record, RecordId, Topic, Urgency};
use tokio::time::Instant;

/// Bounds the entries that peers can cause.
const MAX_ENTRY_COUNT: usize = 8192;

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
    pub release_time: Instant,
}

#[derive(Default)]
pub struct WithheldRecords {
    pub(super) entries: BTreeMap<RecordId, Entry>,
    /// The records that are arriving with a batch.
    pub(super) relayed_ids: BTreeSet<RecordId>,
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
    record.header.key.topic == Topic::Member(MemberTopic::TemplateAdvertisement)
}
