//! The names that are in effect.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use kvmesh_records::IdPrefix;

use super::NameMarker;
use super::limits::{MAX_AUTHOR_BYTES, MAX_NAME_COUNT};
use super::retention::get_rank;
use crate::blob::BlobRef;
use crate::body::{Key, Value};
use crate::entry::Entry;
use crate::id::NameHash;
use crate::register::Register;
use crate::roster;

/// Four times what a box names itself, because a box with an old disk does not see its other names.
pub(super) const MAX_LISTED_AUTHOR_BYTES: usize = 4 * MAX_AUTHOR_BYTES + (16 << 10);
/// Three times what boxes name themselves, because they do not see the namings across a partition.
const MAX_LISTED_TOTAL_BYTES: usize = 3 * super::limits::MAX_TOTAL_BYTES;
/// The memory and flash of a name besides its text.
pub(super) const NAME_OVERHEAD_BYTES: usize = 768;

pub(super) fn get_text_bytes(entry: &Entry) -> usize {
    let blob = entry.body().value.get_text_ref();
    blob.map_or(0, |blob| blob.size_bytes as usize)
}

/// Returns the namings of `author` that no later entry has replaced, oldest first.
pub fn list_author_namings(register: &Register, author: NodeId) -> Vec<&Arc<Entry>> {
    let mut namings: Vec<_> = register
        .iter_keys(Key::get_name_range(author))
        .filter_map(|key| register.get_effective(key))
        .filter(|entry| entry.body().value.get_text_ref().is_some())
        .collect();
    namings.sort_by_key(|entry| get_rank(entry));
    namings
}

/// Returns the namings whose texts this replica stores. If they exceed the space, those of the roster
/// that are within their author's limits come first, then those whose texts it has, and then those of
/// the authors who store the least. A displaced text that it has stays in a second space of that size.
pub fn list_namings(register: &Register) -> Vec<&Arc<Entry>> {
    let closures = roster::list_closures(register);
    let mut ranked_namings = Vec::new();
    for author in register.list_authors() {
        let mut text_bytes = 0;
        let mut namings = list_author_namings(register, author);
        if register.get_effective(&Key::KeptNames(author)).is_some() {
            // A revoked box cannot withdraw the names that the operator has removed.
            namings.retain(|entry| {
                let name = entry.body().key.get_name_hash();
                name.is_none_or(|name| !is_name_removed(register, name))
            });
        }
        let is_in_roster = closures.iter().any(|closure| {
            let ids = &closure.admitted_boxes;
            ids.binary_search(&IdPrefix::from(&author)).is_ok()
        });
        for (index, entry) in namings.into_iter().enumerate() {
            text_bytes += get_text_bytes(entry);
            let author_bytes = text_bytes + (index + 1) * NAME_OVERHEAD_BYTES;
            if author_bytes <= MAX_LISTED_AUTHOR_BYTES {
                let is_within_limits = index < MAX_NAME_COUNT && text_bytes <= MAX_AUTHOR_BYTES;
                let is_stored = (entry.blob()).is_some_and(|blob| register.is_blob_stored(&blob));
                let priority = Reverse((is_in_roster && is_within_limits, is_stored));
                ranked_namings.push(((priority, author_bytes), entry));
            }
        }
    }
    ranked_namings.sort_by_key(|(rank, _)| *rank);
    let (mut total_bytes, mut displaced_bytes, mut listed_blobs) = (0, 0, BTreeSet::new());
    let mut namings = Vec::new();
    for ((Reverse((_, is_stored)), _), entry) in ranked_namings {
        // Anyone can refer to a stored text, which must not count twice.
        let is_new = !listed_blobs.contains(&entry.blob());
        let size_bytes = usize::from(is_new) * get_text_bytes(entry) + NAME_OVERHEAD_BYTES;
        total_bytes += size_bytes;
        if total_bytes > MAX_LISTED_TOTAL_BYTES {
            if !is_stored || !is_new || displaced_bytes + size_bytes > MAX_LISTED_TOTAL_BYTES {
                continue;
            }
            displaced_bytes += size_bytes;
        }
        listed_blobs.insert(entry.blob());
        namings.push(entry);
    }
    namings
}

/// Whether any author offers `name`, even beyond the space of [`list_namings`].
pub fn is_name_offered(register: &Register, name: NameHash) -> bool {
    let has_naming = |author| {
        let entry = register.get_effective(&Key::Name { author, name });
        entry.is_some_and(|entry| entry.body().value != Value::Removed)
    };
    !is_name_removed(register, name) && register.list_authors().into_iter().any(has_naming)
}

/// Returns the namings of the boxes that are neither members nor have a list of kept names yet.
pub fn list_parked_namings(register: &Register) -> Vec<Arc<Entry>> {
    let parked_entries = Register::from_iter(register.iter_parked().cloned());
    list_namings(&parked_entries).into_iter().cloned().collect()
}

impl Register {
    /// Returns the blobs that a replica fetches and keeps. It may delete any other.
    pub fn list_required_blobs(&self) -> BTreeSet<BlobRef> {
        let namings = list_namings(self).into_iter();
        self.iter_keys(..)
            .flat_map(|key| self.list_required_blobs_of(key))
            .chain(namings.filter_map(|entry| entry.blob()))
            .collect()
    }
}

/// Whether the operator has removed `name`. That is permanent, and applies to all its authors.
pub fn is_name_removed(register: &Register, name: NameHash) -> bool {
    register.get_effective(&Key::Template(name)).is_some()
}

/// Whether `author` has signed the file with `tag`, or its withdrawal.
pub fn has_tagged_entry(register: &Register, author: NodeId, tag: u32) -> bool {
    let mut entries = register.list_author_entries(author).into_iter();
    entries.any(|entry| match &entry.body().value {
        Value::NameCheckpoint(checkpoint) => checkpoint.lists_marker(NameMarker::Tagged(tag)),
        _ => NameMarker::new(entry).covers(NameMarker::Tagged(tag)),
    })
}

/// Whether `author` has ended `name`, which was a file with `tag`, or has forgotten whether it has.
pub fn has_withdrawal(register: &Register, author: NodeId, name: &str, tag: u32) -> bool {
    let name = NameHash::compute(name);
    match register.get_effective(&Key::Name { author, name }) {
        Some(entry) => entry.body().value == Value::Removed,
        None => {
            let mut checkpoints = register.list_entries(&Key::NameCheckpoint(author)).iter();
            has_tagged_entry(register, author, tag)
                || checkpoints.any(|entry| {
                    matches!(&entry.body().value, Value::NameCheckpoint(list) if list.min_version > 0)
                })
        }
    }
}
