//! A multi-value register for each key. Replicas merge by union, so no result depends on the order
//! of insertion. See journal/register.md.

mod authors;

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::RangeBounds;
use std::sync::{Arc, OnceLock};

use kvmesh_core::digest::Digest;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_records::Member;

use crate::blob::BlobRef;
use crate::body::{EntryBody, EntryError, Key, MAX_LIST_LENGTH};
use crate::entry::Entry;
use crate::id::EntryId;
pub use authors::sort_for_insertion;

/// Replicas keep this many earlier texts of each published template.
pub const HISTORY_LENGTH: usize = 8;
/// Beside the heads, an entry lists earlier entries up to this total. A replica that has missed
/// some edits then still knows that its own head is superseded, whatever the clocks say.
const SEEN_ID_COUNT: usize = 16;

#[derive(Debug, PartialEq, Eq)]
pub enum Insertion {
    Added {
        /// The entries that the new one has made obsolete.
        removed: Vec<Arc<Entry>>,
    },
    Duplicate,
    /// The register has replaced the entry, and does not store it.
    Obsolete,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InsertError {
    #[error("the author {0:?} is not a member")]
    UnlistedAuthor(NodeId),
    #[error("its author has signed too many entries recently")]
    RateLimitExceeded,
}

#[derive(Clone, Default)]
pub struct Register {
    entries_by_id: BTreeMap<EntryId, Arc<Entry>>,
    entries_by_key: BTreeMap<Key, KeyEntries>,
    digest: OnceLock<Digest>,
    /// See [`Self::set_members`].
    members: Option<Arc<[Arc<Member>]>>,
    parked_entries: BTreeMap<NodeId, Vec<Arc<Entry>>>,
    stored_blobs: BTreeSet<BlobRef>,
}

#[derive(Clone, Default)]
struct KeyEntries {
    all: Vec<Arc<Entry>>,
    /// The entries that no other supersedes, by descending rank.
    heads: Vec<Arc<Entry>>,
    /// See [`Register::list_history_blobs`].
    history_blobs: OnceLock<Box<[BlobRef]>>,
}

impl KeyEntries {
    fn insert(&mut self, entry: Arc<Entry>) {
        self.history_blobs.take();
        self.heads.retain(|head| !entry.supersedes(head));
        if !self.all.iter().any(|other| other.supersedes(&entry)) {
            let rank = entry.get_rank();
            let index = self.heads.partition_point(|head| head.get_rank() > rank);
            self.heads.insert(index, entry.clone());
        }
        self.all.push(entry);
    }
}

impl Register {
    pub fn insert(&mut self, entry: Arc<Entry>) -> Result<Insertion, InsertError> {
        if self.contains(&entry.id()) {
            return Ok(Insertion::Duplicate);
        }
        let key = entry.body().key;
        if let Some(author) = key.get_author() {
            return self.insert_author_entry(author, entry);
        }
        self.add_entry(entry);
        let removed = match key {
            Key::KeptNames(author) => self.update_author(author, None),
            _ => Vec::new(),
        };
        Ok(Insertion::Added { removed })
    }

    fn add_entry(&mut self, entry: Arc<Entry>) {
        self.digest.take();
        self.entries_by_id.insert(entry.id(), entry.clone());
        let key = entry.body().key;
        self.entries_by_key.entry(key).or_default().insert(entry);
    }

    /// The entries that only this one superseded become heads again.
    pub fn remove(&mut self, id: &EntryId) -> Option<Arc<Entry>> {
        let entry = self.entries_by_id.remove(id)?;
        self.digest.take();
        let key = entry.body().key;
        let previous = self.entries_by_key.remove(&key).unwrap_or_default();
        for other in previous.all.into_iter().filter(|other| other.id() != *id) {
            self.entries_by_key.entry(key).or_default().insert(other);
        }
        Some(entry)
    }

    /// Sets the blobs that this replica has, whose names then keep their space.
    pub fn set_stored_blobs(&mut self, blobs: BTreeSet<BlobRef>) {
        self.stored_blobs = blobs;
    }

    pub(crate) fn is_blob_stored(&self, blob: &BlobRef) -> bool {
        self.stored_blobs.contains(blob)
    }

    pub fn get(&self, id: &EntryId) -> Option<&Arc<Entry>> {
        self.entries_by_id.get(id)
    }

    pub fn contains(&self, id: &EntryId) -> bool {
        self.entries_by_id.contains_key(id)
    }

    pub fn len(&self) -> usize {
        self.entries_by_id.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries_by_id.is_empty()
    }

    /// Iterates in ID order.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Entry>> {
        self.entries_by_id.values()
    }

    /// Iterates in ID order.
    pub fn iter_range(&self, ids: impl RangeBounds<EntryId>) -> impl Iterator<Item = &Arc<Entry>> {
        self.entries_by_id.range(ids).map(|(_, entry)| entry)
    }

    /// Iterates in order over those of `keys` that have an entry.
    pub fn iter_keys(&self, keys: impl RangeBounds<Key>) -> impl Iterator<Item = &Key> {
        self.entries_by_key.range(keys).map(|(key, _)| key)
    }

    /// Equal for equal sets of entries. Unlike an XOR of IDs, no member can sign a collision.
    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| {
            let ids: Vec<_> = self.entries_by_id.keys().map(|id| id.0).collect();
            Digest::compute(ids.as_flattened())
        })
    }

    /// Returns the entries of `key` in an unspecified order.
    pub fn list_entries(&self, key: &Key) -> &[Arc<Entry>] {
        self.entries_by_key
            .get(key)
            .map_or(&[], |entries| &entries.all)
    }

    /// Returns the entries of `key` that no other supersedes. The first is in effect.
    pub fn list_heads(&self, key: &Key) -> &[Arc<Entry>] {
        self.entries_by_key
            .get(key)
            .map_or(&[], |entries| &entries.heads)
    }

    pub fn get_effective(&self, key: &Key) -> Option<&Arc<Entry>> {
        self.list_heads(key).first()
    }

    /// Whether concurrent entries have different values, and no later entry has seen them all.
    pub fn has_conflict(&self, key: &Key) -> bool {
        self.list_heads(key)
            .windows(2)
            .any(|pair| pair[0].body().value.conflicts_with(&pair[1].body().value))
    }

    /// Returns all entries of `key`, newest first: each would be in effect without those before it.
    pub fn list_history(&self, key: &Key) -> Vec<&Arc<Entry>> {
        let convert_id = |id: &EntryId| u128::from_be_bytes(id.0);
        let mut entries = Vec::from_iter(self.list_entries(key));
        entries.sort_by_cached_key(|entry| convert_id(&entry.id()));
        // A search among integers is several times faster, which a key with a long history needs.
        let ids = Vec::from_iter(entries.iter().map(|entry| convert_id(&entry.id())));
        let iter_predecessors = |index: usize| {
            let superseded_ids = entries[index].body().supersedes.iter();
            superseded_ids.filter_map(|id| ids.binary_search(&convert_id(id)).ok())
        };
        let mut successor_counts = vec![0; entries.len()];
        for index in (0..entries.len()).flat_map(iter_predecessors) {
            successor_counts[index] += 1;
        }
        // The rank alone orders imported entries.
        let mut candidates: BinaryHeap<_> = (0..entries.len())
            .filter(|index| successor_counts[*index] == 0)
            .map(|index| (entries[index].get_rank(), index))
            .collect();
        let mut history = Vec::with_capacity(entries.len());
        while let Some((_, successor_index)) = candidates.pop() {
            history.push(entries[successor_index]);
            for index in iter_predecessors(successor_index) {
                successor_counts[index] -= 1;
                if successor_counts[index] == 0 {
                    candidates.push((entries[index].get_rank(), index));
                }
            }
        }
        history
    }

    /// Returns the `supersedes` of the next entry of `key`: its heads, then its latest other entries.
    pub fn list_seen_ids(&self, key: &Key) -> Vec<EntryId> {
        let heads = self.list_heads(key);
        let earlier_entries = self
            .list_history(key)
            .into_iter()
            .filter(|entry| !heads.contains(entry))
            .take(SEEN_ID_COUNT.saturating_sub(heads.len()));
        let entries = heads.iter().take(MAX_LIST_LENGTH).chain(earlier_entries);
        entries.map(|entry| entry.id()).collect()
    }

    /// Signs `body` with the operator's `key_pair` as the next entry of its key.
    pub fn renew_entry(
        &self,
        key_pair: &KeyPair,
        body: EntryBody,
        issued_unix_ms: u64,
    ) -> Result<Arc<Entry>, EntryError> {
        let body = EntryBody {
            supersedes: self.list_seen_ids(&body.key),
            issued_unix_ms,
            ..body
        };
        Entry::sign(&key_pair.public_key(), key_pair, body)
    }

    /// Returns the operator's entries that another replica lacks, or whose blob it lacks, each with
    /// the blob that it requires. The newest come first, so that no replaced text is in effect meanwhile.
    pub fn list_missing_entries(
        &self,
        has_entry: impl Fn(&EntryId) -> bool,
        lacks_blob: impl Fn(&BlobRef) -> bool,
    ) -> Vec<(Arc<Entry>, Option<BlobRef>)> {
        let required_blobs = self.list_required_blobs();
        let keys = self.iter_keys(..).filter(|key| key.get_author().is_none());
        keys.flat_map(|key| self.list_history(key))
            .filter_map(|entry| {
                let blob = entry.blob().filter(|blob| required_blobs.contains(blob));
                let is_missing = !has_entry(&entry.id()) || blob.as_ref().is_some_and(&lacks_blob);
                is_missing.then(|| (entry.clone(), blob))
            })
            .collect()
    }

    /// Returns the blobs of the heads of `key`, of its imported entries, which no peer accepts
    /// without them, and of a published template's [`HISTORY_LENGTH`] earlier texts. A member's
    /// heads are left out, because [`crate::names::list_namings`] selects among them.
    pub fn list_required_blobs_of(&self, key: &Key) -> BTreeSet<BlobRef> {
        let imported_entries = self
            .list_entries(key)
            .iter()
            .filter(|entry| entry.is_imported());
        let heads = self.list_heads(key).iter();
        let mut blobs: BTreeSet<_> = imported_entries
            .chain(heads.filter(|_| key.get_author().is_none()))
            .filter_map(|entry| entry.blob())
            .collect();
        if matches!(key, Key::Template(_) | Key::StagedTemplate(_))
            && let Some(entries) = self.entries_by_key.get(key)
        {
            blobs.extend((entries.history_blobs).get_or_init(|| self.list_history_blobs(key)));
        }
        blobs
    }

    /// Returns the blobs of the latest text of `key`, and of its [`HISTORY_LENGTH`] earlier ones.
    fn list_history_blobs(&self, key: &Key) -> Box<[BlobRef]> {
        let (mut texts, mut blobs) = (BTreeSet::new(), BTreeSet::new());
        for entry in self.list_history(key) {
            texts.extend(entry.body().value.get_text_ref());
            if texts.len() > HISTORY_LENGTH + 1 {
                break;
            }
            blobs.extend(entry.blob());
        }
        blobs.into_iter().collect()
    }
}

/// Skips the entries that [`Register::insert`] refuses.
impl Extend<Arc<Entry>> for Register {
    fn extend<T: IntoIterator<Item = Arc<Entry>>>(&mut self, entries: T) {
        let mut entries = Vec::from_iter(entries);
        sort_for_insertion(&mut entries);
        for entry in entries {
            let _ = self.insert(entry);
        }
    }
}

impl FromIterator<Arc<Entry>> for Register {
    fn from_iter<T: IntoIterator<Item = Arc<Entry>>>(entries: T) -> Self {
        let mut register = Self::default();
        register.extend(entries);
        register
    }
}

#[cfg(test)]
mod tests;
