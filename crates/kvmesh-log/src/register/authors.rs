//! Decides which of the members' own entries a register holds.
//!
//! The entries of a box that is not listed are *parked*: stored, but neither in effect nor
//! exchanged. Its membership record may be on a damaged segment, or its revocation may have arrived
//! before its [`Key::KeptNames`]. That entry ends the parking, and deletes what it does not list.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use kvmesh_records::Member;

use super::{InsertError, Insertion, Register};
use crate::blob::BlobRef;
use crate::body::{Key, Value};
use crate::entry::Entry;
use crate::id::{EntryId, NameHash};
use crate::names::retention::select_retained;

impl Register {
    /// Admits only the entries of `members`, which are in ID order, and the kept names of other boxes.
    /// Until the first call, every author counts as a member.
    pub fn set_members(&mut self, members: Arc<[Arc<Member>]>) {
        let parked_authors = self.parked_entries.keys().copied();
        let authors: BTreeSet<_> = parked_authors.chain(self.list_authors()).collect();
        let previous_states: Vec<_> = authors.iter().map(|id| self.is_member(id)).collect();
        self.members = Some(members);
        for (author, was_member) in authors.into_iter().zip(previous_states) {
            if self.is_member(&author) != was_member {
                self.update_author(author, None);
            }
        }
    }

    /// Like [`Self::insert`], for an entry from this replica's flash. That of an unlisted box is parked.
    pub fn restore(&mut self, entry: Arc<Entry>) {
        match entry.body().key.get_author() {
            Some(author) if !self.is_member(&author) => _ = self.update_author(author, Some(entry)),
            _ => _ = self.insert(entry),
        }
    }

    /// Whether [`Self::insert`] would add `entry`.
    pub fn is_insertable(&self, entry: &Arc<Entry>) -> bool {
        !self.contains(&entry.id())
            && entry.body().key.get_author().is_none_or(|author| {
                let entries = self.select_author_entries(author, Some(entry));
                entries.is_some_and(|entries| entries.contains(entry))
            })
    }

    /// Like [`Self::iter`], followed by the parked entries.
    pub fn iter_stored(&self) -> impl Iterator<Item = &Arc<Entry>> {
        self.iter().chain(self.parked_entries.values().flatten())
    }

    /// Like [`Self::list_required_blobs`], with those of the parked entries, which are not fetched.
    pub fn list_stored_blobs(&self) -> BTreeSet<BlobRef> {
        let parked_entries = self.parked_entries.values().flatten();
        let mut blobs = self.list_required_blobs();
        blobs.extend(parked_entries.filter_map(|entry| entry.blob()));
        blobs
    }

    /// Returns the boxes that have a naming or a withdrawal, in ID order.
    pub fn list_authors(&self) -> Vec<NodeId> {
        let first_key = Key::Name {
            author: NodeId::default(),
            name: NameHash([0; 16]),
        };
        let mut authors: Vec<_> = self
            .iter_keys(first_key..)
            .map_while(|key| match key {
                Key::Name { author, .. } => Some(*author),
                _ => None,
            })
            .collect();
        authors.dedup();
        authors
    }

    /// Returns the boxes whose list of kept names is [`Value::AllEntries`].
    pub fn list_authors_with_open_lists(&self) -> Vec<NodeId> {
        let keys = self.iter_keys(Key::KeptNames(NodeId::default())..);
        keys.map_while(|key| match key {
            Key::KeptNames(author) => Some(*author),
            _ => None,
        })
        .filter(|author| self.has_open_list(*author))
        .collect()
    }

    /// Returns the entries that `author` has signed, in an unspecified order.
    pub fn list_author_entries(&self, author: NodeId) -> Vec<&Arc<Entry>> {
        let checkpoints = self.list_entries(&Key::NameCheckpoint(author));
        self.iter_keys(Key::get_name_range(author))
            .flat_map(|key| self.list_entries(key))
            .chain(checkpoints)
            .collect()
    }

    pub(super) fn insert_author_entry(
        &mut self,
        author: NodeId,
        entry: Arc<Entry>,
    ) -> Result<Insertion, InsertError> {
        match self.select_author_entries(author, Some(&entry)) {
            None => Err(InsertError::UnlistedAuthor(author)),
            Some(entries) if entries.contains(&entry) => Ok(Insertion::Added {
                removed: self.replace_author_entries(author, entries),
            }),
            Some(_) => Ok(Insertion::Obsolete),
        }
    }

    /// Applies the current rules to the stored entries of `author` and to `restored_entry`. Returns
    /// those that have left the register.
    pub(super) fn update_author(
        &mut self,
        author: NodeId,
        restored_entry: Option<Arc<Entry>>,
    ) -> Vec<Arc<Entry>> {
        if let Some(entries) = self.select_author_entries(author, restored_entry.as_ref()) {
            return self.replace_author_entries(author, entries);
        }
        let entries = select_retained(self.collect_candidates(author, restored_entry.as_ref()));
        let removed_entries = self.replace_author_entries(author, Vec::new());
        self.parked_entries.insert(author, entries);
        removed_entries
    }

    /// Returns the entries that the register holds of `author` once it has seen `new_entry`, or `None`
    /// if it parks them.
    fn select_author_entries(
        &self,
        author: NodeId,
        new_entry: Option<&Arc<Entry>>,
    ) -> Option<Vec<Arc<Entry>>> {
        let mut entries = self.collect_candidates(author, new_entry);
        let kept_ids = self.list_kept_ids(author);
        if kept_ids.is_none() && !self.is_member(&author) {
            return None;
        }
        // A read of the quorum brings the list without the revocation, so it applies to a member too.
        if let Some(kept_ids) = kept_ids.filter(|_| !self.has_open_list(author)) {
            // The operator may have listed a name without having seen its withdrawal.
            entries.retain(|entry| {
                let body = entry.body();
                kept_ids.contains(&entry.id())
                    || (body.value == Value::Removed
                        && body.supersedes.iter().any(|id| kept_ids.contains(id)))
            });
        }
        Some(select_retained(entries))
    }

    fn collect_candidates(
        &self,
        author: NodeId,
        new_entry: Option<&Arc<Entry>>,
    ) -> Vec<Arc<Entry>> {
        let parked_entries = self.parked_entries.get(&author).into_iter().flatten();
        self.list_author_entries(author)
            .into_iter()
            .chain(parked_entries)
            .chain(new_entry)
            .cloned()
            .collect()
    }

    fn replace_author_entries(
        &mut self,
        author: NodeId,
        entries: Vec<Arc<Entry>>,
    ) -> Vec<Arc<Entry>> {
        self.parked_entries.remove(&author);
        let removed_entries: Vec<_> = self
            .list_author_entries(author)
            .into_iter()
            .filter(|entry| !entries.contains(entry))
            .cloned()
            .collect();
        for entry in &removed_entries {
            self.remove(&entry.id());
        }
        for entry in entries {
            if !self.contains(&entry.id()) {
                self.add_entry(entry);
            }
        }
        removed_entries
    }

    /// Returns `None` if the operator has listed none. Of concurrent lists, all count.
    fn list_kept_ids(&self, author: NodeId) -> Option<BTreeSet<EntryId>> {
        let heads = self.list_heads(&Key::KeptNames(author));
        let ids = heads.iter().flat_map(|head| match &head.body().value {
            Value::Entries(ids) => &ids[..],
            _ => &[],
        });
        (!heads.is_empty()).then(|| ids.copied().collect())
    }

    fn has_open_list(&self, author: NodeId) -> bool {
        let mut heads = self.list_heads(&Key::KeptNames(author)).iter();
        heads.any(|head| head.body().value == Value::AllEntries)
    }

    fn is_member(&self, id: &NodeId) -> bool {
        self.members
            .as_ref()
            .is_none_or(|members| members.binary_search_by_key(id, |member| member.id).is_ok())
    }
}
