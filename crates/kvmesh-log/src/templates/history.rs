//! Resolves a version of a template to the entry with its text, or reports why it cannot.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::revision::{Revision, RevisionId};
use super::{TemplateEntries, get_keys, has_same_text, has_text, is_same_edit};
use crate::blob::BlobRef;
use crate::body::{Key, Value};
use crate::entry::Entry;
use crate::id::NameHash;
use crate::register::{HISTORY_LENGTH, Register};
use crate::values::Note;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum HistoryError {
    #[error("no earlier text is stored")]
    Empty,
    /// After a removal was undone.
    #[error(
        "the last stored text equals the one in effect; the box has those of {stored_versions:?}"
    )]
    Unchanged { stored_versions: Vec<u64> },
    #[error("the stored versions are {} to {}", .0.start(), .0.end())]
    OutOfRange(RangeInclusive<u64>),
    #[error("the box may lack the text of version {id}; it has those of {stored_versions:?}")]
    Incomplete {
        id: RevisionId,
        stored_versions: Vec<u64>,
    },
    #[error(
        "an earlier release did not record whether version {version} is a rollback; the box has the texts of {stored_versions:?}"
    )]
    Ambiguous {
        version: u64,
        stored_versions: Vec<u64>,
    },
    #[error("no text was in effect at version {0}")]
    NoText(RevisionId),
    #[error("the edits {0:?} are concurrent")]
    Concurrent(Vec<RevisionId>),
}

pub struct TemplateHistory<'a> {
    pub current: TemplateEntries<'a>,
    pub(super) register: &'a Register,
    pub(super) name: NameHash,
    /// Oldest first.
    pub(super) revisions: Vec<Revision<'a>>,
    /// Those that boxes keep.
    required_blobs: BTreeSet<BlobRef>,
}

impl<'a> TemplateHistory<'a> {
    pub fn new(register: &'a Register, name: NameHash) -> Self {
        Self {
            current: TemplateEntries::new(register, name),
            register,
            name,
            revisions: list_revisions(register, name),
            required_blobs: get_keys(name)
                .iter()
                .flat_map(|key| register.list_required_blobs_of(key))
                .collect(),
        }
    }

    /// Oldest first.
    pub fn revisions(&self) -> &[Revision<'a>] {
        &self.revisions
    }

    /// Iterates over the entries of both keys that no other supersedes.
    pub fn iter_heads(&self) -> impl Iterator<Item = &'a Arc<Entry>> {
        get_keys(self.name)
            .into_iter()
            .flat_map(|key| self.register.list_heads(&key))
    }

    /// Returns the highest version, which may be that of a concurrent edit that is not in effect.
    pub fn get_latest_version(&self) -> u64 {
        let versions = self.revisions.iter().map(|revision| revision.id.version);
        versions.max().unwrap_or(0)
    }

    /// Whether there are concurrent edits that no later edit has seen.
    pub fn has_conflict(&self) -> bool {
        !self.list_unresolved_ids().is_empty()
    }

    pub fn list_unresolved_ids(&self) -> Vec<RevisionId> {
        let keys = get_keys(self.name);
        let conflicting_heads: Vec<_> = keys
            .iter()
            .filter(|key| self.register.has_conflict(key))
            .flat_map(|key| self.register.list_heads(key))
            .map(|head| RevisionId::new(head))
            .collect();
        let imported_versions = self.list_unresolved_imported_versions();
        self.revisions
            .iter()
            .map(|revision| revision.id)
            .filter(|id| conflicting_heads.contains(id) || imported_versions.contains(&id.version))
            .collect()
    }

    /// A higher imported version supersedes both edits of a lower one. If the earlier release
    /// flagged those, they stay flagged until the first edit after the upgrade.
    fn list_unresolved_imported_versions(&self) -> Vec<u64> {
        if self
            .revisions
            .iter()
            .any(|revision| !revision.entry.is_imported())
        {
            return Vec::new();
        }
        let find_latest_note = |is_selected: fn(&Note) -> bool| {
            let notes = self.iter_notes().filter(|(_, note)| is_selected(note));
            notes.max_by_key(|(entry, _)| entry.get_rank())
        };
        let mut seen_ids = match find_latest_note(|note| matches!(note, Note::SeenRevisions(_))) {
            Some((_, Note::SeenRevisions(ids))) => ids.clone(),
            _ => Vec::new(),
        };
        // A later edit of the same history would have listed an early revision by now.
        if let Some((entry, _)) = find_latest_note(|note| *note == Note::EarlyRevision) {
            let version = entry.body().version;
            let is_listed = seen_ids.iter().any(|id| id.version <= version);
            if !is_listed && self.current.version.saturating_sub(version) > HISTORY_LENGTH as u64 {
                seen_ids.push(version.into());
            }
        }
        let is_unresolved = |revision: &&Revision| {
            let version = revision.id.version;
            !seen_ids.contains(&revision.id)
                && (self.has_concurrent_version(revision)
                    || seen_ids.iter().any(|id| id.version == version))
        };
        let revisions = self.revisions.iter().filter(is_unresolved);
        revisions.map(|revision| revision.id.version).collect()
    }

    fn has_concurrent_version(&self, revision: &Revision) -> bool {
        self.select_revisions(revision.id.version.into())
            .any(|other| !other.has_same_texts(revision))
    }

    /// Returns the unresolved edits, and the stored ones that share their version, oldest first.
    pub fn list_concurrent_edits(&self) -> Vec<Revision<'a>> {
        let unresolved_ids = self.list_unresolved_ids();
        let is_listed = |revision: &&Revision| {
            let mut entries = revision.text.into_iter().chain(revision.staged_text);
            unresolved_ids.contains(&revision.id)
                || (self.has_concurrent_version(revision)
                    && entries.all(|entry| self.is_stored(entry)))
        };
        self.revisions.iter().filter(is_listed).copied().collect()
    }

    /// Whether the edit `id` decides the text in effect or the staged one.
    pub fn is_in_effect(&self, id: RevisionId) -> bool {
        let [text_key, staging_key] = get_keys(self.name);
        let is_edit = |entry: &Arc<Entry>| RevisionId::new(entry) == id;
        let key = match self.register.list_entries(&text_key).iter().any(is_edit) {
            true if self.register.has_conflict(&text_key) => text_key,
            true if !self.register.has_conflict(&staging_key) => text_key,
            _ => staging_key,
        };
        self.register.get_effective(&key).is_some_and(is_edit)
    }

    /// Returns the texts that were replaced, newest first, each with the last version in which it
    /// was in effect. Beyond the first [`HISTORY_LENGTH`], a text is listed only once.
    pub fn list_earlier_texts(&self) -> Vec<(u64, &'a Arc<Entry>)> {
        let mut texts: Vec<(u64, &Arc<Entry>)> = Vec::new();
        for pair in self.revisions.windows(2).rev() {
            if let Some(entry) = pair[0].text
                && self.is_replaced(&pair[0], &pair[1])
                && self.is_stored(entry)
                && (texts.len() < HISTORY_LENGTH
                    || !texts.iter().any(|(_, other)| has_same_text(entry, other)))
            {
                texts.push((pair[0].id.version, entry));
            }
        }
        texts
    }

    fn is_replaced(&self, revision: &Revision, successor: &Revision) -> bool {
        // Releases before 0.5.0 stored a backup of a replaced text, and no record of its removal.
        let is_backup = revision.entry.is_imported() && revision.id.nonce_prefix == Some(0);
        revision.get_text_ref() != successor.get_text_ref()
            || (is_backup && !self.is_unchanged_version(revision.id.version.saturating_add(1)))
    }

    /// Whether the stored revisions from `version` on all have the same texts.
    pub fn is_unchanged_since(&self, version: u64) -> bool {
        let index = self
            .revisions
            .iter()
            .position(|revision| revision.id.version >= version);
        let revisions = &self.revisions[index.unwrap_or(self.revisions.len())..];
        revisions
            .windows(2)
            .all(|pair| pair[0].has_same_texts(&pair[1]))
    }

    /// Returns the revision `id`, or `None` if it is not stored.
    pub fn find_revision(&self, id: RevisionId) -> Result<Option<Revision<'a>>, HistoryError> {
        self.select_revision(id, |left, right| left.has_same_texts(right))
    }

    /// Returns the entry with the text that was in effect at `id`.
    pub fn find_text(&self, id: RevisionId) -> Result<&'a Arc<Entry>, HistoryError> {
        let stored_versions = self.list_stored_versions();
        let last_version = *stored_versions.last().ok_or(HistoryError::Empty)?;
        let is_full = self.revisions.len() > HISTORY_LENGTH;
        let first_version = if is_full { stored_versions[0] } else { 1 };
        let range_error = || HistoryError::OutOfRange(first_version..=last_version);
        let is_same_text =
            |left: &Revision, right: &Revision| left.get_text_ref() == right.get_text_ref();
        let revision = match self.select_revision(id, is_same_text)? {
            Some(revision) => revision,
            None if id.nonce_prefix.is_some() => return Err(self.create_incomplete_error(id)),
            None => {
                let versions = self.revisions.iter().map(|revision| revision.id.version);
                let next_version = versions
                    .filter(|version| (1..*version).contains(&id.version))
                    .min()
                    .ok_or_else(range_error)?;
                match self.check_unchanged(id.version, next_version) {
                    Err(_) if id.version < first_version => return Err(range_error()),
                    result => result?,
                }
                self.select_revision(next_version.into(), is_same_text)?
                    .expect("`next_version` is that of a revision")
            }
        };
        if matches!(revision.entry.body().key, Key::StagedTemplate(_)) {
            self.check_staging_base(&revision)?;
        }
        let entry = revision.text.ok_or(HistoryError::NoText(id))?;
        self.is_stored(entry)
            .then_some(entry)
            .ok_or_else(range_error)
    }

    /// Fails if an edit is missing between `staging` and the entry with the text then in effect.
    fn check_staging_base(&self, staging: &Revision) -> Result<(), HistoryError> {
        let base_version = staging.text.map_or(0, |entry| entry.body().version);
        let is_missing = |version: &u64| self.select_revisions((*version).into()).next().is_none();
        match (base_version.saturating_add(1)..staging.id.version).rfind(is_missing) {
            Some(version) => Err(self.create_incomplete_error(version.into())),
            None => Ok(()),
        }
    }

    fn select_revisions(&self, id: RevisionId) -> impl Iterator<Item = &Revision<'a>> {
        self.revisions
            .iter()
            .filter(move |revision| id.selects(&revision.id))
    }

    /// Returns the last of the revisions that `id` selects, unless two of them fail `is_equal`.
    pub(super) fn select_revision(
        &self,
        id: RevisionId,
        is_equal: impl Fn(&Revision, &Revision) -> bool,
    ) -> Result<Option<Revision<'a>>, HistoryError> {
        let revisions: Vec<_> = self.select_revisions(id).copied().collect();
        if revisions
            .windows(2)
            .all(|pair| is_equal(&pair[0], &pair[1]))
        {
            return Ok(revisions.last().copied());
        }
        let ids = revisions.iter().map(|revision| revision.id);
        Err(HistoryError::Concurrent(ids.collect()))
    }

    /// Whether boxes keep the blob of `entry`.
    pub fn is_stored(&self, entry: &Entry) -> bool {
        entry
            .blob()
            .is_some_and(|blob| self.required_blobs.contains(&blob))
    }

    /// Returns the versions at which a stored text was in effect, in ascending order.
    pub(super) fn list_stored_versions(&self) -> Vec<u64> {
        let has_stored_text =
            |revision: &&Revision| revision.text.is_some_and(|entry| self.is_stored(entry));
        let revisions = self.revisions.iter().filter(has_stored_text);
        let versions: BTreeSet<_> = revisions.map(|revision| revision.id.version).collect();
        versions.into_iter().collect()
    }

    pub fn create_incomplete_error(&self, id: RevisionId) -> HistoryError {
        let mut stored_versions = self.list_stored_versions();
        stored_versions.retain(|version| *version != id.version);
        HistoryError::Incomplete {
            id,
            stored_versions,
        }
    }

    /// Fails unless the edits after `first_version`, up to `last_version`, replaced no text.
    pub(super) fn check_unchanged(
        &self,
        first_version: u64,
        last_version: u64,
    ) -> Result<(), HistoryError> {
        match (first_version..last_version).rfind(|version| !self.is_unchanged_version(version + 1))
        {
            Some(version) => Err(self.create_incomplete_error(version.into())),
            None => Ok(()),
        }
    }

    /// Whether imported entries show that the edit of `version` replaced no text.
    fn is_unchanged_version(&self, version: u64) -> bool {
        let is_proof = |revision: &Revision| {
            revision.entry.is_imported()
                && ((revision.id.version == version && revision.staged_text.is_some())
                    || (revision.id.version.checked_add(1) == Some(version)
                        && revision.text.is_none()))
        };
        self.revisions.iter().any(is_proof)
            || self.iter_notes().any(|(_, note)| {
                matches!(note, Note::UnchangedVersions(versions) if versions.contains(&version))
            })
    }

    pub(super) fn iter_notes(&self) -> impl Iterator<Item = (&'a Arc<Entry>, &'a Note)> + use<'a> {
        let entries = self.register.list_entries(&Key::TemplateNote(self.name));
        entries
            .iter()
            .filter_map(|entry| match &entry.body().value {
                Value::Note(note) => Some((entry, note)),
                _ => None,
            })
    }
}

/// Merges the histories of both keys, oldest first. Versions place the stagings between the others.
fn list_revisions(register: &Register, name: NameHash) -> Vec<Revision<'_>> {
    let [entries, stagings] = get_keys(name).map(|key| register.list_history(&key));
    let mut separate_stagings = stagings
        .iter()
        .filter(|staging| staging.body().value != Value::StagingEnd)
        .filter(|staging| !entries.iter().any(|entry| is_same_edit(entry, staging)))
        .peekable();
    let mut edits = Vec::new();
    for entry in &entries {
        let is_later = |staging: &&&Arc<Entry>| staging.body().version > entry.body().version;
        edits.extend(std::iter::from_fn(|| separate_stagings.next_if(is_later)));
        edits.push(entry);
    }
    edits.extend(separate_stagings);
    let mut revisions: Vec<Revision> = Vec::new();
    for entry in edits.into_iter().rev().copied() {
        let text = match entry.body().key {
            Key::Template(_) => Some(entry).filter(|entry| has_text(entry)),
            _ => revisions.last().and_then(|previous| previous.text),
        };
        let staging = stagings.iter().find(|staging| is_same_edit(entry, staging));
        let revision = Revision {
            id: RevisionId::new(entry),
            text,
            staged_text: staging.copied().filter(|staging| has_text(staging)),
            entry,
        };
        // A backup of a release before 0.5.0 may repeat a revision that is stored itself.
        revisions.pop_if(|previous| {
            previous.id.nonce_prefix == Some(0)
                && previous.id.version == revision.id.version
                && previous.get_text_ref() == revision.get_text_ref()
        });
        revisions.push(revision);
    }
    revisions
}
