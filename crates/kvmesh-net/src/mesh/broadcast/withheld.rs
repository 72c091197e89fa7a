//! Records that a box stores but neither pushes nor lists, because a batch will carry them.
//! No I/O happens here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_records::{MemberTopic, Record, RecordId, Topic, Urgency};
use tokio::time::Instant;

/// Bounds the entries that peers can cause.
const MAX_ENTRY_COUNT: usize = 8192;
/// Withheld publications are pushed over all links once no batch has carried a new one for this
/// long. A working batcher needs at most `BUDGET_WINDOW`, its own delays and a tree construction.
pub const PUBLICATION_STALL_TIMEOUT: Duration = Duration::from_secs(480);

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
    /// The same for a publication, unless a batch carries another one before.
    pub stall_time: Option<Instant>,
    /// Whether a batcher has acknowledged a submission.
    pub is_submitted: bool,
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
