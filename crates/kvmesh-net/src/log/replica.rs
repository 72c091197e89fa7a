//! The entries and blobs of this box, and what follows from a change of them. No I/O happens here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{
    BaseChoice, BlobDownloads, Link, MAX_INLINE_BYTES, MAX_OFFERED_ID_COUNT, MissingBlob, Offer,
    Summary, SyncMachine, compute_set_digest,
};
use kvmesh_log::{BlobRef, Entry, EntryId, InsertError, Insertion, Key, Register};
use kvmesh_records::Member;
use rand::rngs::StdRng;

use super::names::ReceiverBudget;
use super::segments::Segments;

/// The order of downloads: what requests insert comes before what only a rollback needs.
/// Holders withhold all of that from a box that lacks a closure.
const CLOSURE_RANK: u8 = 0;
const PUBLISHED_TEXT_RANK: u8 = 1;
const OTHER_HEAD_RANK: u8 = 2;
const HISTORY_RANK: u8 = 3;

const MAX_REJECTION_COUNT: usize = 256;
const MAX_RECOVERED_BLOB_COUNT: usize = 8;
/// After this time, an entry or a text beyond its author's rate limit is fetched again.
const DEFERRAL_DURATION: Duration = Duration::from_secs(60);

pub(super) fn get_time() -> Instant {
    tokio::time::Instant::now().into_std()
}

pub(super) struct Topology {
    pub links: Vec<Link>,
    pub member_count: usize,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum BlobState {
    /// Only in memory.
    Unsaved(Bytes),
    /// Written by an earlier process. If its sync failed before a kill, it is readable but not durable.
    Loaded,
    Durable,
    /// The last read failed. The file may be intact, so it stays while a copy is downloaded.
    Unreadable,
}

/// Why an entry of a peer was not inserted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rejection {
    Obsolete,
    Refused,
}

/// A blob that would prove an imported entry.
#[derive(Default)]
struct Candidate {
    /// The pulls that wait for it.
    pull_count: usize,
    bytes: Option<Bytes>,
}

pub(super) struct Replica {
    pub register: Register,
    pub machine: SyncMachine<EntryId>,
    pub downloads: BlobDownloads,
    pub blobs: BTreeMap<BlobRef, BlobState>,
    required_blobs: BTreeSet<BlobRef>,
    /// Files without the content of their name, until they are replaced or deleted.
    pub damaged_blobs: BTreeSet<BlobRef>,
    /// The latest downloaded blobs, each with the base of its encoding. Newest first.
    pub similar_bases: VecDeque<(BlobRef, Option<BlobRef>)>,
    candidates: BTreeMap<BlobRef, Candidate>,
    pub unsaved_ids: BTreeSet<EntryId>,
    /// The entries that only an earlier process has written. See [`BlobState::Loaded`].
    pub loaded_ids: BTreeSet<EntryId>,
    /// Newest first.
    pub rejections: VecDeque<(EntryId, Rejection)>,
    pub is_voter: bool,
    pub has_unread_segment: bool,
    /// The files that a start has found, and that no entry has required since. A damaged, lost or
    /// unread segment may have had the entry of any of them.
    pub unclaimed_blobs: BTreeSet<BlobRef>,
    /// Whether the last attempt to write the unsaved entries and blobs has failed.
    pub is_save_failing: bool,
    members: Arc<[Arc<Member>]>,
    pub name_budget: ReceiverBudget,
    deferral_end_time: Option<Instant>,
    /// The latest downloads that replaced an unreadable file, whose new copy may be unreadable too.
    recovered_blobs: VecDeque<(BlobRef, Bytes)>,
}

impl Replica {
    pub fn new(stored_blobs: Vec<BlobRef>, members: Arc<[Arc<Member>]>, rng: StdRng) -> Self {
        let register = Register::default();
        let mut replica = Self {
            machine: SyncMachine::new(compute_set_digest(&register), rng),
            register,
            downloads: BlobDownloads::default(),
            unclaimed_blobs: stored_blobs.iter().copied().collect(),
            blobs: stored_blobs
                .into_iter()
                .map(|blob| (blob, BlobState::Loaded))
                .collect(),
            required_blobs: BTreeSet::new(),
            damaged_blobs: BTreeSet::new(),
            similar_bases: VecDeque::new(),
            candidates: BTreeMap::new(),
            unsaved_ids: BTreeSet::new(),
            loaded_ids: BTreeSet::new(),
            rejections: VecDeque::new(),
            is_voter: false,
            has_unread_segment: false,
            is_save_failing: false,
            members: Arc::default(),
            name_budget: ReceiverBudget::new(),
            deferral_end_time: None,
            recovered_blobs: VecDeque::new(),
        };
        // An empty list equals the default one, so `set_members` would skip it.
        replica.register.set_members(members.clone());
        replica.set_members(members);
        replica
    }

    /// Call after each change of `segments`.
    pub fn update_flash_state(&mut self, segments: &Segments) {
        self.is_voter = segments.is_voter();
        self.has_unread_segment = segments.has_unread_segment();
    }

    /// Inserts entries from this box's flash.
    pub fn restore_entries(&mut self, mut entries: Vec<Arc<Entry>>) {
        kvmesh_log::sort_for_insertion(&mut entries);
        for entry in entries {
            if !self.register.contains(&entry.id()) {
                self.loaded_ids.insert(entry.id());
            }
            self.register.restore(entry);
        }
        self.apply_changes();
    }

    /// Like [`Self::restore_entries`], for entries that no segment has yet.
    pub fn import_entries(&mut self, entries: Vec<Arc<Entry>>, blobs: &[Bytes]) {
        self.unsaved_ids
            .extend(entries.iter().map(|entry| entry.id()));
        for bytes in blobs {
            let state = BlobState::Unsaved(bytes.clone());
            self.blobs.insert(BlobRef::compute(bytes), state);
        }
        self.restore_entries(entries);
    }

    pub fn has_members(&self, members: &Arc<[Arc<Member>]>) -> bool {
        Arc::ptr_eq(&self.members, members)
    }

    /// Returns whether that has changed the entries.
    pub fn set_members(&mut self, members: Arc<[Arc<Member>]>) -> bool {
        if self.has_members(&members) {
            return false;
        }
        self.register.set_members(members.clone());
        self.members = members;
        let has_changed = compute_set_digest(&self.register) != self.machine.digest();
        if has_changed {
            self.apply_changes();
        }
        self.machine.forget_comparisons();
        has_changed
    }

    /// The entries that belong on flash.
    pub fn list_stored_entries(&self) -> BTreeMap<EntryId, Arc<Entry>> {
        let entries = self.register.iter_stored();
        entries.map(|entry| (entry.id(), entry.clone())).collect()
    }

    /// The blobs that belong on flash.
    pub fn list_retained_blobs(&self) -> BTreeSet<BlobRef> {
        self.register.list_stored_blobs()
    }

    pub fn has_blob(&self, blob: &BlobRef) -> bool {
        self.blobs.contains_key(blob)
    }

    pub fn get_rejection(&self, id: &EntryId) -> Option<Rejection> {
        let (_, rejection) = self.rejections.iter().find(|(other, _)| other == id)?;
        (!self.register.contains(id)).then_some(*rejection)
    }

    pub fn record_rejection(&mut self, id: EntryId, rejection: Rejection) {
        self.rejections.push_front((id, rejection));
        self.rejections.truncate(MAX_REJECTION_COUNT);
    }

    pub fn get_recovered_blob(&self, blob: &BlobRef) -> Option<Bytes> {
        let (_, bytes) = self
            .recovered_blobs
            .iter()
            .find(|(other, _)| other == blob)?;
        self.has_blob(blob).then(|| bytes.clone())
    }

    pub fn is_required(&self, blob: &BlobRef) -> bool {
        self.required_blobs.contains(blob)
    }

    pub fn insert_entries(
        &mut self,
        source: Option<NodeId>,
        entries: &[Arc<Entry>],
        blobs: &[Bytes],
        topology: &Topology,
    ) -> Vec<Result<Insertion, InsertError>> {
        let results: Vec<_> = entries
            .iter()
            .map(|entry| self.insert_entry(entry, source.is_some()))
            .collect();
        for (entry, result) in std::iter::zip(entries, &results) {
            if *result == Ok(Insertion::Obsolete) {
                self.record_rejection(entry.id(), Rejection::Obsolete);
            }
        }
        let new_entries: Vec<_> = std::iter::zip(entries, &results)
            .filter(|(_, result)| matches!(result, Ok(Insertion::Added { .. })))
            .map(|(entry, _)| entry)
            .collect();
        let new_ids: Vec<_> = new_entries.iter().map(|entry| entry.id()).collect();
        if !new_ids.is_empty() {
            self.unsaved_ids.extend(&new_ids);
            self.apply_changes();
        }
        for bytes in blobs {
            self.insert_blob(bytes, &topology.links);
        }
        // Their offers will not be fetched now, and they may be nearer than `source`.
        for peer in self.machine.list_announcers(&new_ids) {
            for blob in new_entries.iter().filter_map(|entry| entry.blob()) {
                self.downloads.add_holder(peer, &blob);
            }
        }
        let mut new_blobs = new_entries.iter().filter_map(|entry| entry.blob());
        let is_held = new_blobs.any(|blob| self.downloads.is_missing(&blob));
        let links = topology.links.iter().copied();
        let links: Vec<_> = links.filter(|link| Some(link.peer) != source).collect();
        // The peers probably have the entries of a catch-up, and the push's digest shows any other.
        let max_count = source.map_or(usize::MAX, |_| MAX_OFFERED_ID_COUNT);
        let (offered_ids, other_ids) = new_ids.split_at(new_ids.len().min(max_count));
        self.machine.add_items(
            offered_ids,
            &links,
            topology.member_count,
            is_held,
            get_time(),
        );
        self.machine.cancel_fetches(other_ids);
        results
    }

    fn insert_entry(
        &mut self,
        entry: &Arc<Entry>,
        is_from_peer: bool,
    ) -> Result<Insertion, InsertError> {
        let member_count = self.members.len();
        if is_from_peer
            && !self
                .name_budget
                .admit_entry(entry, &self.register, member_count)
        {
            self.deferral_end_time
                .get_or_insert(get_time() + DEFERRAL_DURATION);
            return Err(InsertError::RateLimitExceeded);
        }
        self.register.insert(entry.clone())
    }

    /// Discards `bytes` unless an entry requires them.
    fn insert_blob(&mut self, bytes: &Bytes, links: &[Link]) {
        let blob = BlobRef::compute(bytes);
        if self.downloads.is_missing(&blob) {
            (self.name_budget).charge_text(blob, &self.register, self.members.len());
        }
        let notified_peers = self.downloads.remove_blob(&blob);
        if let Some(candidate) = self.candidates.get_mut(&blob) {
            candidate.bytes = Some(bytes.clone());
        }
        if self.is_required(&blob) && self.blobs.get(&blob) != Some(&BlobState::Durable) {
            let previous_state = self.blobs.insert(blob, BlobState::Unsaved(bytes.clone()));
            if previous_state == Some(BlobState::Unreadable) {
                self.recovered_blobs.push_front((blob, bytes.clone()));
                self.recovered_blobs.truncate(MAX_RECOVERED_BLOB_COUNT);
            }
            self.machine.release_pushes(
                links,
                &notified_peers,
                self.downloads.count_active() > 0,
                get_time(),
            );
        }
    }

    /// Updates the digest and the downloads after a change of the entries.
    fn apply_changes(&mut self) {
        self.machine
            .set_digest(compute_set_digest(&self.register), get_time());
        (self.register).set_stored_blobs(self.blobs.keys().copied().collect());
        self.required_blobs = self.register.list_required_blobs();
        self.update_downloads();
    }

    /// Downloads exactly the blobs that are required or candidates, and not readable.
    pub fn update_downloads(&mut self) {
        let is_missing = |blob: &BlobRef| {
            let state = self.blobs.get(blob);
            self.candidates
                .get(blob)
                .is_some_and(|candidate| candidate.bytes.is_none())
                || (self.required_blobs.contains(blob)
                    && state.is_none_or(|state| *state == BlobState::Unreadable))
        };
        for blob in self.downloads.list_missing() {
            if !is_missing(&blob) {
                self.downloads.remove_blob(&blob);
            }
        }
        for entry in self.register.iter() {
            if let Some(blob) = entry.blob()
                && is_missing(&blob)
                && !self.downloads.is_missing(&blob)
                && let Some(is_admitted) = self.name_budget.admit_download(entry, &self.register)
            {
                if is_admitted {
                    let missing = self.describe_missing_blob(entry, blob);
                    self.downloads.insert_blob(missing, get_time());
                } else {
                    self.deferral_end_time
                        .get_or_insert(get_time() + DEFERRAL_DURATION);
                }
            }
        }
    }

    fn describe_missing_blob(&self, entry: &Arc<Entry>, blob: BlobRef) -> MissingBlob {
        let key = entry.body().key;
        let rank = match (self.register.list_heads(&key).contains(entry), key) {
            (true, Key::Template(_)) => PUBLISHED_TEXT_RANK,
            (true, _) => OTHER_HEAD_RANK,
            (false, _) => HISTORY_RANK,
        };
        let related_keys = key.get_name_hash().map(Key::Template);
        let base = [key]
            .into_iter()
            .chain(related_keys)
            .flat_map(|key| self.register.list_history(&key))
            .filter_map(|other| other.blob())
            .find(|other| *other != blob && self.has_blob(other));
        MissingBlob {
            blob,
            rank,
            base: base.map_or(BaseChoice::Similar, BaseChoice::Blob),
        }
    }

    /// Downloads `blob` from `peer`, although no entry requires it yet.
    pub fn add_candidate(&mut self, peer: NodeId, blob: BlobRef, is_closure: bool) {
        let candidate = self.candidates.entry(blob).or_default();
        candidate.pull_count += 1;
        if candidate.bytes.is_none() {
            let missing = MissingBlob {
                blob,
                rank: if is_closure {
                    CLOSURE_RANK
                } else {
                    OTHER_HEAD_RANK
                },
                base: BaseChoice::None,
            };
            self.downloads.insert_blob(missing, get_time());
            self.downloads.add_holder(peer, &blob);
        }
    }

    pub fn get_candidate(&self, blob: &BlobRef) -> Option<Bytes> {
        self.candidates.get(blob)?.bytes.clone()
    }

    pub fn remove_candidate(&mut self, blob: &BlobRef) {
        if let Some(candidate) = self.candidates.get_mut(blob) {
            candidate.pull_count -= 1;
        }
        self.candidates
            .retain(|_, candidate| candidate.pull_count > 0);
        if self.downloads.is_missing(blob) {
            self.update_downloads();
        }
    }

    /// While writes fail, memory holds only the blobs that are still required.
    pub fn drop_obsolete_unsaved_blobs(&mut self) {
        let retained_blobs = self.list_retained_blobs();
        self.blobs.retain(|blob, state| {
            retained_blobs.contains(blob) || !matches!(state, BlobState::Unsaved(_))
        });
    }

    pub fn create_summary(&mut self, peer: NodeId) -> Summary {
        self.downloads
            .create_summary(peer, self.machine.digest(), get_time())
    }

    /// `peer` has sent `summary` together with `ids`, after this box has inserted those.
    pub fn handle_summary(&mut self, peer: NodeId, summary: &Summary, ids: &[EntryId]) {
        if self
            .deferral_end_time
            .take_if(|time| *time <= get_time())
            .is_some()
        {
            self.rejections
                .retain(|(_, rejection)| *rejection == Rejection::Obsolete);
            self.machine.forget_comparisons();
            self.update_downloads();
        }
        let is_missing =
            |id: &&EntryId| !self.register.contains(id) && self.get_rejection(id).is_none();
        let missing_ids: Vec<_> = ids.iter().filter(is_missing).copied().collect();
        self.machine
            .handle_offer(peer, ids, |id| missing_ids.contains(id));
        self.machine.handle_digest(peer, summary.digest, get_time());
        self.add_holder(peer, summary, ids);
    }

    /// Notes which of the missing blobs `peer` has. It has the entries `ids`.
    pub fn add_holder(&mut self, peer: NodeId, summary: &Summary, ids: &[EntryId]) {
        let entries = ids.iter().filter_map(|id| self.register.get(id));
        let offered_blobs: BTreeSet<_> = entries.filter_map(|entry| entry.blob()).collect();
        let has_all_entries = summary.digest == self.machine.digest() && !summary.is_truncated;
        let has_entry = |blob: &BlobRef| {
            offered_blobs.contains(blob) || (has_all_entries && self.required_blobs.contains(blob))
        };
        self.downloads
            .handle_summary(peer, summary, has_entry, get_time());
    }

    /// Omits those of `ids` that this box lacks.
    pub fn create_offer(&self, ids: &[EntryId]) -> Offer {
        let entries = ids.iter().filter_map(|id| self.register.get(id));
        let size_bytes: usize = entries.clone().map(|entry| entry.encoded().len()).sum();
        if size_bytes > MAX_INLINE_BYTES || entries.clone().any(|entry| entry.is_imported()) {
            return Offer::Ids(entries.map(|entry| entry.id()).collect());
        }
        Offer::Entries(entries.map(|entry| entry.encoded().clone()).collect())
    }
}
