//! Decides what `kvmesh template rollback` restores.

use std::sync::Arc;

use super::history::{HistoryError, TemplateHistory};
use super::revision::{Revision, RevisionId};
use super::{get_keys, has_same_text, has_text, is_same_edit};
use crate::body::Key;
use crate::entry::Entry;
use crate::values::Note;

/// The edit that undoes the last one. An entry stands for its text.
#[derive(Debug, PartialEq, Eq)]
pub enum Rollback<'a> {
    Publish(&'a Arc<Entry>),
    Stage(&'a Arc<Entry>),
    Unstage,
    Remove,
}

impl<'a> TemplateHistory<'a> {
    /// Drops a staged text or, if there is none, restores the previous or removed text. A second
    /// rollback undoes the first.
    pub fn plan_rollback(&self) -> Result<Rollback<'a>, HistoryError> {
        if self.current.staged_text.is_some() {
            return Ok(Rollback::Unstage);
        }
        let [text_key, _] = get_keys(self.name);
        if self.register.has_conflict(&text_key) {
            return Err(HistoryError::Concurrent(self.list_unresolved_ids()));
        }
        if let Some(entry) = self.find_dropped_staged_text()? {
            return Ok(Rollback::Stage(entry));
        }
        let current = self
            .register
            .get_effective(&text_key)
            .ok_or(HistoryError::Empty)?;
        let (first, previous) = self.find_change(current)?;
        let mut previous = previous.ok_or(HistoryError::Empty)?;
        if !has_text(previous) {
            if self.has_note(first, &Note::Rollback) {
                return Ok(Rollback::Remove);
            }
            previous = self.find_change(previous)?.1.ok_or(HistoryError::Empty)?;
        }
        if !has_same_text(previous, current) {
            Ok(Rollback::Publish(previous))
        } else if first.body().version == self.current.version {
            Ok(Rollback::Remove)
        } else {
            let stored_versions = self.list_stored_versions();
            Err(HistoryError::Unchanged { stored_versions })
        }
    }

    /// Returns the staged text that the last rollback dropped, if it left the text in effect alone.
    fn find_dropped_staged_text(&self) -> Result<Option<&'a Arc<Entry>>, HistoryError> {
        let [text_key, staging_key] = get_keys(self.name);
        let Some(current) = self.register.get_effective(&staging_key) else {
            return Ok(None);
        };
        let history = self.register.list_history(&text_key);
        let mut end = current;
        let staging = loop {
            let is_later_text = |entry: &&Arc<Entry>| entry.body().version >= end.body().version;
            let change_count = history.iter().copied().take_while(is_later_text).count();
            let mut entries = history.iter().take(change_count + 1);
            let is_text_unchanged = entries.all(|entry| has_same_text(entry, history[0]))
                && (change_count < history.len() || self.current.text.is_none());
            if !is_text_unchanged {
                return Ok(None);
            }
            // A missing edit may have changed the text in between.
            for entry in history[..change_count]
                .iter()
                .filter(|entry| !entry.is_imported())
            {
                self.find_predecessor(entry)?;
            }
            match self.find_predecessor(end) {
                // An earlier release did not keep the record that ended the staging.
                Ok(Some(entry))
                    if end.is_imported() && entry.body().version + 1 < end.body().version =>
                {
                    return Ok(None);
                }
                Ok(Some(entry)) if has_text(entry) => break entry,
                Ok(Some(entry)) => end = entry,
                Err(HistoryError::Incomplete { .. }) if end.is_imported() => return Ok(None),
                result => return result,
            }
        };
        let text_entries = self.register.list_entries(&text_key);
        let is_publication = text_entries.iter().any(|entry| is_same_edit(entry, end));
        if self.has_note(end, &Note::Discard) {
            Ok(None)
        } else if !is_publication
            || self.current.text.is_none()
            || self.has_note(end, &Note::Rollback)
        {
            Ok(Some(staging))
        } else if end.is_imported() {
            Err(HistoryError::Ambiguous {
                version: end.body().version,
                stored_versions: self.list_stored_versions(),
            })
        } else {
            Ok(None)
        }
    }

    /// Returns the entry that put the value of `last` into effect, and the entry that it replaced.
    fn find_change(
        &self,
        last: &'a Arc<Entry>,
    ) -> Result<(&'a Arc<Entry>, Option<&'a Arc<Entry>>), HistoryError> {
        let mut first = last;
        loop {
            match self.find_predecessor(first)? {
                Some(entry) if has_same_text(entry, last) => first = entry,
                previous => return Ok((first, previous)),
            }
        }
    }

    /// Returns the entry of the same key that was in effect when `entry` was signed.
    fn find_predecessor(&self, entry: &Entry) -> Result<Option<&'a Arc<Entry>>, HistoryError> {
        let body = entry.body();
        if !entry.is_imported() {
            let Some(id) = body.supersedes.first() else {
                return Ok(None);
            };
            let previous_version = RevisionId::from(body.version.saturating_sub(1));
            let predecessor = self.register.get(id);
            return predecessor
                .map(Some)
                .ok_or_else(|| self.create_incomplete_error(previous_version));
        }
        let history = self.register.list_history(&body.key);
        let is_earlier =
            |other: &&Arc<Entry>| other.is_imported() && other.body().version < body.version;
        let Some(predecessor) = history.into_iter().find(is_earlier) else {
            // Version 1 has no predecessor to replace.
            return self.check_unchanged(1, body.version).map(|()| None);
        };
        let version = predecessor.body().version;
        self.select_revision(
            version.into(),
            |left: &Revision, right: &Revision| match body.key {
                Key::Template(_) => left.get_text_ref() == right.get_text_ref(),
                _ => left.get_staged_text_ref() == right.get_staged_text_ref(),
            },
        )?;
        // If both have the same text, the missing edit after `predecessor` may have replaced it.
        let is_replaced = !has_same_text(predecessor, entry) || version + 1 == body.version;
        self.check_unchanged(version + u64::from(is_replaced), body.version)?;
        Ok(Some(predecessor))
    }

    fn has_note(&self, entry: &Entry, expected: &Note) -> bool {
        self.iter_notes().any(|(other, note)| {
            // An imported note has a record of its own, and so another nonce.
            let is_same_version = other.body().version == entry.body().version;
            note == expected
                && (is_same_edit(other, entry)
                    || (other.is_imported() && entry.is_imported() && is_same_version))
        })
    }
}
