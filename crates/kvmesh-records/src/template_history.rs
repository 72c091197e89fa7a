//! Resolves a version of a template to its text, or reports why it cannot.
//!
//! Each edit is one record with the whole template. A gap in the versions is a record that the box
//! lacks, and two records of one version are concurrent edits.

mod legacy;
mod revision;
mod seen_revisions;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use crate::content::TemplateRevision;
use crate::record::derive_slot;
use crate::superseded::HISTORY_LENGTH;
use crate::topic::Topic;
use crate::view::{MeshView, ViewScope};
use legacy::{LegacyHistory, format_index_name};
pub use revision::{Revision, RevisionId};
use seen_revisions::MAX_REVISION_COUNT;
pub(crate) use seen_revisions::SeenRevisions;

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
    #[error("the concurrent edits {0:?} have the same version")]
    Concurrent(Vec<RevisionId>),
}

pub struct TemplateHistory {
    name: String,
    /// The version in effect, or 0.
    pub version: u64,
    /// Exceeds `version` if the box has only some records of a later edit by an older release.
    pub latest_version: u64,
    /// Oldest first. The last is in effect.
    revisions: Vec<Revision>,
    /// The versions that are known to have replaced no text.
    unchanged_versions: BTreeSet<u64>,
    /// The versions whose text is known to have been replaced, even if the next is not stored.
    replaced_versions: BTreeSet<u64>,
    seen_revisions: SeenRevisions,
    /// Of the last publication that only discarded a staged text.
    discard_version: Option<u64>,
    /// Of the last rollback that dropped a staged text or followed a removal.
    rollback_version: Option<u64>,
}

impl TemplateHistory {
    /// Returns the scopes whose records [`Self::new`] needs in its view.
    pub fn get_scopes(name: &str) -> [ViewScope; 2] {
        [format_index_name(name), name.to_owned()].map(ViewScope::Template)
    }

    pub fn new(view: &MeshView, name: &str) -> Self {
        let records = view
            .records
            .iter_operator_records(Topic::Template, derive_slot(name));
        let mut revisions: Vec<_> = records
            .filter_map(|record| {
                let template = record.decode_template()?;
                Some(Revision {
                    id: RevisionId::new(record.header.version, record),
                    text: template.text,
                    staged_text: template.staged_text,
                })
            })
            .collect();
        let legacy = LegacyHistory::new(view, name);
        let mut unchanged_versions = legacy.unchanged_versions;
        for revision in &revisions {
            let version = revision.id.version;
            unchanged_versions.extend(revision.staged_text.is_some().then_some(version));
            unchanged_versions.extend(version.checked_add(1).filter(|_| revision.text.is_none()));
        }
        let mut replaced_versions = BTreeSet::new();
        for backup in legacy.backups {
            replaced_versions.insert(backup.id.version);
            if !(revisions.iter())
                .any(|other| other.id.version == backup.id.version && other.text == backup.text)
            {
                revisions.push(backup);
            }
        }
        revisions.sort_by_key(|revision| revision.id.version);
        let version = view.get_template_version(name);
        let get_marker_version = |slot| {
            let marker = (view.records).get_operator_record(Topic::TemplateHistory, slot);
            marker.map(|record| record.header.version)
        };
        Self {
            name: name.to_owned(),
            version,
            latest_version: version.max(legacy.latest_version),
            revisions,
            unchanged_versions,
            replaced_versions,
            seen_revisions: SeenRevisions::load(&view.records, name, version),
            discard_version: get_marker_version(derive_discard_slot(name)),
            rollback_version: get_marker_version(derive_rollback_slot(name)),
        }
    }

    /// Returns the ID of the revision in effect.
    pub fn get_current_id(&self) -> Option<RevisionId> {
        self.revisions.last().map(|revision| revision.id)
    }

    /// Yields the revisions that differ from another of the same version, oldest first.
    pub fn iter_concurrent_edits(&self) -> impl Iterator<Item = &Revision> {
        self.iter_versions()
            .filter(|revisions| has_conflict(revisions) || self.is_unresolved(revisions))
            .flatten()
    }

    /// Whether there are concurrent edits that no later edit has seen.
    pub fn has_conflict(&self) -> bool {
        !self.list_unresolved_ids().is_empty()
    }

    pub fn list_unresolved_ids(&self) -> Vec<RevisionId> {
        let versions = (self.iter_versions()).filter(|revisions| self.is_unresolved(revisions));
        versions.flatten().map(|revision| revision.id).collect()
    }

    /// `revisions` are those of one version.
    fn is_unresolved(&self, revisions: &[Revision]) -> bool {
        let seen_ids = &self.seen_revisions.0;
        let is_evicted = |id: &RevisionId| {
            id.version == revisions[0].id.version && revisions.iter().all(|other| other.id != *id)
        };
        (revisions.iter()).any(|revision| !seen_ids.contains(&revision.id))
            && (has_conflict(revisions) || seen_ids.iter().any(is_evicted))
    }

    /// Returns the list that must accompany the edit with `next_version`, if that resolves a conflict,
    /// skips a version or can evict a revision.
    pub(crate) fn list_seen_revisions(
        &self,
        next_version: u64,
        own_ids: &[RevisionId],
        resolves_conflicts: bool,
    ) -> Option<SeenRevisions> {
        let unresolved_ids = self.list_unresolved_ids();
        let skipped_versions = self.version.saturating_add(1)..next_version;
        if unresolved_ids.is_empty()
            && skipped_versions.is_empty()
            && self.revisions.len() <= usize::from(HISTORY_LENGTH)
        {
            return None;
        }
        let mut seen_revisions = self.seen_revisions.clone();
        // Any other revision of a skipped version is then unresolved.
        for version in skipped_versions.rev().take(MAX_REVISION_COUNT) {
            let own_id = own_ids.iter().rfind(|id| id.version == version);
            seen_revisions
                .0
                .push(own_id.copied().unwrap_or(version.into()));
        }
        for Revision { id, .. } in &self.revisions {
            // The bare version equals none of its revisions, so they all stay unresolved.
            let is_seen = resolves_conflicts || !unresolved_ids.contains(id);
            seen_revisions
                .0
                .push(if is_seen { *id } else { id.version.into() });
        }
        Some(seen_revisions)
    }

    /// Returns the texts that were replaced, newest first.
    pub fn list_earlier_texts(&self) -> Vec<TemplateRevision> {
        let pairs = self.revisions.windows(2).rev();
        pairs
            .filter(|pair| self.is_replaced(&pair[0], &pair[1]))
            .filter_map(|pair| {
                Some(TemplateRevision {
                    name: self.name.clone(),
                    version: pair[0].id.version,
                    text: pair[0].text.clone()?,
                })
            })
            .collect()
    }

    /// Whether the stored revisions from `version` on all have the same texts.
    pub fn is_unchanged_since(&self, version: u64) -> bool {
        let index = (self.revisions).partition_point(|revision| revision.id.version < version);
        !has_conflict(&self.revisions[index..])
    }

    /// Returns the staged text that the last rollback dropped, if it left the text in effect alone.
    pub fn find_dropped_staged_text(&self) -> Result<Option<Arc<str>>, HistoryError> {
        let mut versions = self.iter_versions().rev();
        let current = select_revision(versions.next().ok_or(HistoryError::Empty)?)?;
        for (revisions, version) in versions.zip((0..current.id.version).rev()) {
            let revision = select_revision(revisions)?;
            if revision.id.version != version
                || revision.text != current.text
                || self.discard_version == Some(version + 1)
            {
                break;
            }
            if has_conflict(revisions) {
                return Err(create_concurrent_error(revisions));
            }
            if revision.staged_text.is_some() {
                if current.text.is_some() && self.rollback_version != Some(version + 1) {
                    return Err(HistoryError::Ambiguous {
                        version: version + 1,
                        stored_versions: self.list_versions(),
                    });
                }
                return Ok(revision.staged_text.clone());
            }
        }
        Ok(None)
    }

    /// Whether the last change put a removed text, or by a rollback any text, into effect again.
    pub fn is_removal_undone(&self) -> bool {
        let follows_removal = |version: u64| {
            let result = self.find_text(version.saturating_sub(1).into());
            matches!(result, Err(HistoryError::NoText(_)))
        };
        let result = self.find_previous_text();
        (matches!(result, Err(HistoryError::Unchanged { .. })) && follows_removal(self.version))
            || self.rollback_version.is_some_and(|version| {
                self.find_text(version.into()).is_ok()
                    && self.is_unchanged_since(version)
                    && follows_removal(version)
            })
    }

    /// Returns the text that was replaced last.
    pub fn find_previous_text(&self) -> Result<Arc<str>, HistoryError> {
        let mut versions = self.iter_versions().rev().map(select_revision);
        let current = versions.next().ok_or(HistoryError::Empty)??;
        let mut successor = current;
        for revision in versions {
            let revision = revision?;
            self.check_unchanged(revision.id.version + 1, successor.id.version)?;
            if let Some(text) = &revision.text
                && self.is_replaced(revision, successor)
            {
                if revision.text == current.text {
                    let stored_versions = self.list_versions();
                    return Err(HistoryError::Unchanged { stored_versions });
                }
                return Ok(text.clone());
            }
            if revision.id.version + 1 < successor.id.version {
                self.check_unchanged(revision.id.version, revision.id.version + 1)?;
            }
            successor = revision;
        }
        // Version 1 has no predecessor to replace.
        self.check_unchanged(1, successor.id.version)?;
        Err(HistoryError::Empty)
    }

    /// Returns the revision `id`, or `None` if it is not stored.
    pub fn find_revision(&self, id: RevisionId) -> Result<Option<&Revision>, HistoryError> {
        let revisions = self.get_revisions(id);
        if has_conflict(revisions) {
            return Err(create_concurrent_error(revisions));
        }
        Ok(revisions.last())
    }

    /// Returns the text that was in effect at `id`.
    pub fn find_text(&self, id: RevisionId) -> Result<Arc<str>, HistoryError> {
        let stored_versions = self.list_versions();
        let last_version = *stored_versions.last().ok_or(HistoryError::Empty)?;
        if id.record_id_prefix.is_some() {
            let revision = (self.get_revisions(id).last()).ok_or(HistoryError::Incomplete {
                id,
                stored_versions,
            })?;
            return revision.text.clone().ok_or(HistoryError::NoText(id));
        }
        let is_full = self.revisions.len() > usize::from(HISTORY_LENGTH);
        let first_version = if is_full { stored_versions[0] } else { 1 };
        let range_error = HistoryError::OutOfRange(first_version..=last_version);
        let Some(revisions) = (self.iter_versions())
            .find(|revisions| (1..=revisions[0].id.version).contains(&id.version))
        else {
            return Err(range_error);
        };
        let revision = select_revision(revisions)?;
        match self.check_unchanged(id.version, revision.id.version) {
            Err(_) if id.version < first_version => Err(range_error),
            result => result.and(revision.text.clone().ok_or(HistoryError::NoText(id))),
        }
    }

    /// Yields the revisions of each stored version, oldest first.
    fn iter_versions(&self) -> impl DoubleEndedIterator<Item = &[Revision]> {
        (self.revisions).chunk_by(|left, right| left.id.version == right.id.version)
    }

    fn get_revisions(&self, id: RevisionId) -> &[Revision] {
        let revisions = match id.record_id_prefix {
            Some(_) => self
                .revisions
                .chunks(1)
                .find(|revisions| revisions[0].id == id),
            None => self
                .iter_versions()
                .find(|revisions| revisions[0].id.version == id.version),
        };
        revisions.unwrap_or_default()
    }

    /// Returns the stored versions that have a text in effect.
    fn list_versions(&self) -> Vec<u64> {
        self.iter_versions()
            .filter(|revisions| revisions.iter().any(|revision| revision.text.is_some()))
            .map(|revisions| revisions[0].id.version)
            .collect()
    }

    fn is_replaced(&self, revision: &Revision, successor: &Revision) -> bool {
        revision.text != successor.text || self.replaced_versions.contains(&revision.id.version)
    }

    /// Fails unless the edits after `first_version`, up to `last_version`, replaced no text.
    fn check_unchanged(&self, first_version: u64, last_version: u64) -> Result<(), HistoryError> {
        let mut versions = first_version..last_version;
        match versions.rfind(|version| !self.unchanged_versions.contains(&(version + 1))) {
            None => Ok(()),
            Some(version) => Err(HistoryError::Incomplete {
                id: version.into(),
                stored_versions: self.list_versions(),
            }),
        }
    }
}

pub(crate) fn derive_discard_slot(name: &str) -> u128 {
    derive_slot(&(name, "discard"))
}

pub(crate) fn derive_rollback_slot(name: &str) -> u128 {
    derive_slot(&(name, "rollback"))
}

fn has_conflict(revisions: &[Revision]) -> bool {
    (revisions.windows(2))
        .any(|pair| pair[0].text != pair[1].text || pair[0].staged_text != pair[1].staged_text)
}

/// Returns the last of the `revisions` of one version, if all have the same text in effect.
fn select_revision(revisions: &[Revision]) -> Result<&Revision, HistoryError> {
    (revisions.last())
        .filter(|last| revisions.iter().all(|other| other.text == last.text))
        .ok_or_else(|| create_concurrent_error(revisions))
}

fn create_concurrent_error(revisions: &[Revision]) -> HistoryError {
    HistoryError::Concurrent(revisions.iter().map(|revision| revision.id).collect())
}
