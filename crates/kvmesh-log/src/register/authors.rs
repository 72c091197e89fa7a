//! Decides which of the members' own entries a register holds.
//!
//! The entries of a box that is not listed are *parked*: stored, but outside the digest and not
//! exchanged. Its membership record may be on a damaged segment, or its revocation may have arrived
//! before its [`Key::KeptNames`]. That entry ends the parking, and deletes what it does not list.

use std::cmp::Reverse;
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
use crate::names::{NameMarker, is_list_of_removal};

/// Puts the lists of kept names first, newest first. In another order, a list could delete a name
/// that a later list of the same batch admits.
pub fn sort_for_insertion(entries: &mut [Arc<Entry>]) {
    entries.sort_by_key(|entry| {
        let is_list = matches!(entry.body().key, Key::KeptNames(_));
        Reverse(is_list.then_some(entry.body().version))
    });
}

/// Of the concurrent `lists`, all count, unless one is a removal.
fn select_lists(lists: &[Arc<Entry>]) -> &[Arc<Entry>] {
    let removal = lists.iter().find(|list| is_list_of_removal(list));
    removal.map_or(lists, std::slice::from_ref)
}

fn collect_kept_ids(lists: &[Arc<Entry>]) -> BTreeSet<EntryId> {
    let ids = lists.iter().flat_map(|list| match &list.body().value {
        Value::Entries(ids) => &ids[..],
        _ => &[],
    });
    ids.copied().collect()
}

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
        self.iter().chain(self.iter_parked())
    }

    pub(crate) fn iter_parked(&self) -> impl Iterator<Item = &Arc<Entry>> {
        self.parked_entries.values().flatten()
    }

    /// Like [`Self::list_required_blobs`], with those of the parked entries, which are not fetched.
    pub fn list_stored_blobs(&self) -> BTreeSet<BlobRef> {
        let mut blobs = self.list_required_blobs();
        blobs.extend(self.iter_parked().filter_map(|entry| entry.blob()));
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

    /// Counts the lists of kept names, including superseded ones.
    pub fn count_lists(&self) -> usize {
        let authors = self.list_authors_with_lists().into_iter();
        authors
            .map(|author| self.list_entries(&Key::KeptNames(author)).len())
            .sum()
    }

    /// Returns the boxes that have a list of kept names, in ID order.
    pub fn list_authors_with_lists(&self) -> Vec<NodeId> {
        let keys = self.iter_keys(Key::KeptNames(NodeId::default())..);
        keys.map_while(|key| match key {
            Key::KeptNames(author) => Some(*author),
            _ => None,
        })
        .collect()
    }

    /// Returns the boxes whose list of kept names is [`Value::AllEntries`].
    pub fn list_authors_with_open_lists(&self) -> Vec<NodeId> {
        let mut authors = self.list_authors_with_lists();
        authors.retain(|author| self.has_open_list(*author));
        authors
    }

    /// Whether a list of kept names admits no further naming of `author`, even if it is a member.
    pub fn has_final_list(&self, author: NodeId) -> bool {
        self.get_effective(&Key::KeptNames(author)).is_some() && !self.has_open_list(author)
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
        let mut lists = select_lists(self.list_heads(&Key::KeptNames(author))).to_vec();
        if lists.is_empty() && !self.is_member(&author) {
            return None;
        }
        // A final list deletes withdrawals too, so once reopened it still ends the earlier namings.
        let is_open = self.has_open_list(author);
        if is_open {
            lists = select_lists(&self.list_reopened_lists(author)).to_vec();
        }
        // A read of the quorum brings the list without the revocation, so it applies to a member too.
        if let Some(list_time_ms) = lists.iter().map(|list| list.body().issued_unix_ms).max() {
            let kept_ids = collect_kept_ids(&lists);
            // The operator may have listed a name without having seen its withdrawal. An imported
            // one names no ID, and must outlast the naming that it deletes.
            let may_end_kept_name = |entry: &Entry| match entry.is_imported() {
                true => !kept_ids.is_empty(),
                false => (entry.body().supersedes.iter()).any(|id| kept_ids.contains(id)),
            };
            entries.retain(|entry| {
                kept_ids.contains(&entry.id())
                    || (is_open && NameMarker::new(entry).get_version() > list_time_ms)
                    || (entry.body().value == Value::Removed
                        && (is_open || may_end_kept_name(entry)))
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

    /// Returns the last final lists of `author` that a later list has superseded.
    fn list_reopened_lists(&self, author: NodeId) -> Vec<Arc<Entry>> {
        let key = Key::KeptNames(author);
        let mut lists = self.list_entries(&key).to_vec();
        lists.retain(|list| {
            list.body().value != Value::AllEntries && !self.list_heads(&key).contains(list)
        });
        let is_last = |list: &&Arc<Entry>| !lists.iter().any(|other| other.supersedes(list));
        lists.iter().filter(is_last).cloned().collect()
    }

    fn has_open_list(&self, author: NodeId) -> bool {
        let mut heads = select_lists(self.list_heads(&Key::KeptNames(author))).iter();
        heads.any(|head| head.body().value == Value::AllEntries)
    }

    fn is_member(&self, id: &NodeId) -> bool {
        self.members
            .as_ref()
            .is_none_or(|members| members.binary_search_by_key(id, |member| member.id).is_ok())
    }
}
