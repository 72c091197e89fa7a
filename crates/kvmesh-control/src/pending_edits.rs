//! The edits of published templates that this box knows of, but has yet to download.
//! See journal/bugs/W50-long-edit-on-lossy-link.md.

use std::collections::BTreeMap;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_core::signed_prefix::SignedPrefix;
use kvmesh_records::{RecordId, RecordKey, RecordSet};
use tokio::time::Instant;

use crate::protocol::{EditNotice, MAX_ANNOUNCEMENT_COUNT};

/// From the last evidence that any box holds the text. An unconfirmed edit can be lost with its box,
/// and must not block its template permanently.
pub const EDIT_LIFETIME: Duration = Duration::from_secs(240);
/// Between the queries of two peers about one record.
const SOURCE_INTERVAL: Duration = Duration::from_secs(3);
/// Further IDs are ignored. Listings begin with the templates.
const MAX_CANDIDATE_COUNT_PER_PEER: usize = 512;

pub struct PendingEdit {
    pub id: RecordId,
    pub version: u64,
    pub proof: SignedPrefix,
    pub expiry_time: Instant,
}

/// A missing record that may be an edit.
#[derive(Clone, Copy)]
pub struct Candidate {
    /// When this box asks for the proof, unless it has the record by then.
    pub query_time: Instant,
    /// From then on, the links are notified of it.
    pub late_time: Instant,
    pub expiry_time: Instant,
}

#[derive(Default)]
pub struct PendingEdits {
    edits: BTreeMap<RecordKey, PendingEdit>,
    /// A peer has an entry while the task that queries it runs.
    pub candidates: BTreeMap<NodeId, BTreeMap<RecordId, Candidate>>,
    /// When a peer last sent a notice of an edit that this box did not know.
    pub notice_time: Option<Instant>,
    /// When this box last sent its notices over its links, or will next.
    pub push_time: Option<Instant>,
}

impl PendingEdits {
    pub fn add_candidate(&mut self, peer: NodeId, id: RecordId, mut candidate: Candidate) {
        let earlier_sources = self.candidates.values().filter(|ids| ids.contains_key(&id));
        candidate.query_time += SOURCE_INTERVAL * earlier_sources.count() as u32;
        let candidates = self.candidates.entry(peer).or_default();
        if candidates.len() < MAX_CANDIDATE_COUNT_PER_PEER {
            candidates.entry(id).or_insert(candidate).expiry_time = candidate.expiry_time;
        }
    }

    pub fn remove_candidate(&mut self, id: &RecordId) {
        for candidates in self.candidates.values_mut() {
            candidates.remove(id);
        }
    }

    /// Returns false if `id` is no pending edit.
    pub fn extend_lifetime(&mut self, id: RecordId, expiry_time: Instant) -> bool {
        let edit = self.edits.values_mut().find(|edit| edit.id == id);
        edit.map(|edit| edit.expiry_time = edit.expiry_time.max(expiry_time))
            .is_some()
    }

    /// Returns false if this box holds or knows of a version that is at least as high.
    pub fn insert_edit(&mut self, key: RecordKey, edit: PendingEdit, records: &RecordSet) -> bool {
        let known_version = self.get_edits(records).get(&key).map(|known| known.version);
        if known_version >= Some(edit.version) {
            return false;
        }
        self.edits.insert(key, edit);
        self.get_edits(records).contains_key(&key)
    }

    /// First drops those that have expired, or that `records` has caught up with.
    pub fn get_edits(&mut self, records: &RecordSet) -> &BTreeMap<RecordKey, PendingEdit> {
        self.edits.retain(|key, edit| {
            Instant::now() < edit.expiry_time
                && (records.get_by_key(key))
                    .is_none_or(|stored| stored.header.version < edit.version)
        });
        &self.edits
    }

    /// Returns one list per datagram.
    pub fn list_notices(&mut self, records: &RecordSet) -> Vec<Vec<EditNotice>> {
        let notices = Vec::from_iter(self.get_edits(records).values().map(|edit| EditNotice {
            id: edit.id,
            lifetime_s: (edit.expiry_time - Instant::now()).as_secs() as u8,
        }));
        Vec::from_iter(notices.chunks(MAX_ANNOUNCEMENT_COUNT).map(<[_]>::to_vec))
    }
}
