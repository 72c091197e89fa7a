//! Resolves a version of a template to its text, or reports that the box may lack that text.
//!
//! A template and its earlier texts are separate records that arrive in any order, and some edits,
//! such as staging, replace no text. So a gap in the versions is either a missing record or such
//! an edit. The *index* tells them apart: it lists the versions that replaced no text. It is a
//! history record under a name that no template can have, which every release stores and forwards.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;

use super::record::{Content, RecordError, Topic, derive_slot};
use super::{
    HISTORY_LENGTH, MeshError, MeshView, Operator, SignedEdit, TemplateEdit, TemplateRevision,
    ViewScope,
};

/// Older versions resolve only if a stored text has exactly their number.
const MAX_INDEX_LENGTH: usize = 128;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum HistoryError {
    #[error("no earlier text is stored")]
    Empty,
    /// After a removal was undone, or after an aborted edit whose successor's index is missing.
    #[error(
        "the last stored text equals the one in effect; the box has those of {stored_versions:?}"
    )]
    Unchanged { stored_versions: Vec<u64> },
    #[error("the stored versions are {} to {}", .0.start(), .0.end())]
    OutOfRange(RangeInclusive<u64>),
    #[error("the box may lack the text of version {version}; it has those of {stored_versions:?}")]
    Incomplete {
        version: u64,
        stored_versions: Vec<u64>,
    },
}

struct StoredText {
    /// The last version in which `text` was in effect.
    last_version: u64,
    /// The version of the edit that replaced it.
    replacing_version: u64,
    slot_index: u8,
    text: Arc<str>,
}

pub struct TemplateHistory {
    name: String,
    /// The version of the template's record, or 0.
    pub version: u64,
    /// Exceeds `version` if the box has only some records of a later edit.
    pub latest_version: u64,
    /// The version of the last edit that has stored a backup, or 0.
    backup_version: u64,
    current_text: Option<Arc<str>>,
    /// Oldest first.
    earlier_texts: Vec<StoredText>,
    /// Whether a text may have been overwritten.
    is_full: bool,
    /// The versions that are known to have replaced no text.
    index: BTreeSet<u64>,
}

impl TemplateHistory {
    /// Returns the scopes whose records [`Self::new`] needs in its view.
    pub fn get_scopes(name: &str) -> [ViewScope; 2] {
        [format_index_name(name), name.to_owned()].map(ViewScope::Template)
    }

    pub fn new(view: &MeshView, name: &str) -> Self {
        let get_revision = |slot| {
            let record = (view.records).get_operator_record(Topic::TemplateHistory, slot)?;
            match &record.content {
                Content::TemplateHistory(revision) => Some((record.header.version, revision)),
                _ => None,
            }
        };
        let mut earlier_texts: Vec<_> = (0..HISTORY_LENGTH)
            .filter_map(|slot_index| {
                let (replacing_version, revision) = get_revision(derive_slot(&(name, slot_index)))?;
                Some(StoredText {
                    last_version: revision.version,
                    replacing_version,
                    slot_index,
                    text: revision.text.clone(),
                })
            })
            .collect();
        earlier_texts.sort_by_key(|stored| (stored.last_version, stored.replacing_version));
        let index_record = get_revision(derive_slot(&format_index_name(name)));
        let (template, version) = (view.get_template(name), view.get_template_version(name));
        let latest_version = (earlier_texts.iter().map(|stored| stored.last_version))
            .chain(index_record.map(|(version, _)| version))
            .fold(version, u64::max);
        let mut index: BTreeSet<u64> = match index_record {
            Some((_, revision)) => revision.text.split(' ').flat_map(str::parse).collect(),
            None => infer_index(&earlier_texts),
        };
        if template.is_some_and(|template| template.staged_text.is_some()) {
            index.insert(version);
        }
        let backup_version =
            (earlier_texts.iter().map(|stored| stored.replacing_version)).fold(0, u64::max);
        let is_full = earlier_texts.len() == usize::from(HISTORY_LENGTH);
        // These are the backups of edits that did not follow.
        earlier_texts.retain(|stored| {
            stored.last_version < version && !index.contains(&stored.replacing_version)
        });
        Self {
            name: name.to_owned(),
            version,
            latest_version,
            backup_version,
            current_text: template.and_then(|template| template.text.clone()),
            earlier_texts,
            is_full,
            index,
        }
    }

    /// Returns the text that was replaced last.
    pub fn find_previous_text(&self) -> Result<Arc<str>, HistoryError> {
        let stored = self.earlier_texts.last();
        // Version 1 has no predecessor to replace.
        let replacing_version = stored.map_or(1, |stored| stored.replacing_version);
        self.check_unchanged(replacing_version, self.version)?;
        let text = &stored.ok_or(HistoryError::Empty)?.text;
        if self.current_text.as_ref() == Some(text) {
            let stored_versions = self.list_versions();
            return Err(HistoryError::Unchanged { stored_versions });
        }
        Ok(text.clone())
    }

    /// Returns the text that was in effect at `version`, or else the next that was, and the last
    /// version in which it was.
    pub fn find_text(&self, version: u64) -> Result<(u64, Arc<str>), HistoryError> {
        let oldest_text = self.earlier_texts.first().filter(|_| self.is_full);
        let first_version = oldest_text.map_or(1, |stored| stored.last_version);
        let (last_version, _) = self.iter_texts().last().ok_or(HistoryError::Empty)?;
        let (last_version, text) = (self.iter_texts())
            .find(|(last_version, _)| (first_version..=*last_version).contains(&version))
            .ok_or(HistoryError::OutOfRange(first_version..=last_version))?;
        self.check_unchanged(version, last_version)?;
        Ok((last_version, text.clone()))
    }

    /// Returns the versions for which [`Self::find_text`] returns the text of `last_version`.
    pub fn find_range(&self, last_version: u64) -> RangeInclusive<u64> {
        let first_version = (2..=last_version).rfind(|version| !self.index.contains(version));
        first_version.unwrap_or(1)..=last_version
    }

    /// `view` is that of [`Self::new`]. The new version exceeds `signed_version` and `latest_version`.
    pub fn sign_edit(
        &self,
        operator: &Operator,
        view: &MeshView,
        edit: TemplateEdit,
        signed_version: u64,
    ) -> Result<SignedEdit, MeshError> {
        let new_text = match &edit {
            TemplateEdit::Publish(text) => Some(text.clone()),
            TemplateEdit::Stage(_) => self.current_text.clone(),
            TemplateEdit::Remove => None,
        };
        // A backup with a lower version than that of an aborted edit would be outdated at once.
        let latest_version =
            (signed_version.max(self.latest_version)).max(self.backup_version.saturating_sub(1));
        let SignedEdit { backup, mut change } =
            operator.sign_template_records(view, &self.name, edit, latest_version)?;
        let index_record = self.sign_index(operator, change.version, new_text.as_deref())?;
        change.encoded = [index_record, change.encoded].concat().into();
        Ok(SignedEdit { backup, change })
    }

    /// `new_text` is the text in effect after the edit `version`.
    fn sign_index(
        &self,
        operator: &Operator,
        version: u64,
        new_text: Option<&str>,
    ) -> Result<Bytes, RecordError> {
        let keeps_text = (self.current_text.as_deref()).is_none_or(|text| Some(text) == new_text);
        let versions = (self.index.iter().copied()).chain(keeps_text.then_some(version));
        let words: Vec<_> = (versions.rev().take(MAX_INDEX_LENGTH))
            .map(|version| version.to_string())
            .collect();
        let revision = TemplateRevision {
            name: format_index_name(&self.name),
            version,
            text: words.join(" ").into(),
        };
        let slot = derive_slot(&revision.name);
        operator.sign_record(Topic::TemplateHistory, slot, version, &revision)
    }

    /// Yields each text with its last version, oldest first.
    fn iter_texts(&self) -> impl Iterator<Item = (u64, &Arc<str>)> {
        (self.earlier_texts.iter())
            .map(|stored| (stored.last_version, &stored.text))
            .chain(self.current_text.iter().map(|text| (self.version, text)))
    }

    fn list_versions(&self) -> Vec<u64> {
        self.iter_texts().map(|(version, _)| version).collect()
    }

    /// Fails unless the edits after `first_version`, up to `last_version`, replaced no text.
    fn check_unchanged(&self, first_version: u64, last_version: u64) -> Result<(), HistoryError> {
        match (first_version..last_version).rfind(|version| !self.index.contains(&(version + 1))) {
            None => Ok(()),
            Some(version) => Err(HistoryError::Incomplete {
                version,
                stored_versions: self.list_versions(),
            }),
        }
    }
}

fn format_index_name(name: &str) -> String {
    format!("{name}/index")
}

/// For a template that only 0.1.0 or 0.2.0 has edited. Texts take the slots in turn, so none is
/// missing between two in consecutive slots, or before the first text of all.
fn infer_index(earlier_texts: &[StoredText]) -> BTreeSet<u64> {
    // In a history that has wrapped, slot 0 is the oldest only if the last slot is the newest.
    let can_have_wrapped =
        (earlier_texts.iter()).any(|stored| stored.slot_index == HISTORY_LENGTH - 1);
    let first_gap = (earlier_texts.first())
        .filter(|first| first.slot_index == 0 && !can_have_wrapped)
        .map(|first| 2..=first.last_version);
    let gaps = (earlier_texts.windows(2))
        .filter(|pair| pair[1].slot_index == (pair[0].slot_index + 1) % HISTORY_LENGTH)
        .map(|pair| pair[0].replacing_version + 1..=pair[1].last_version);
    let versions = first_gap.into_iter().chain(gaps).flatten();
    versions.rev().take(MAX_INDEX_LENGTH).collect()
}

#[cfg(test)]
mod tests {
    use kvmesh_core::identity::KeyPair;
    use proptest::prelude::*;

    use super::super::record::Record;
    use super::*;

    const NAME: &str = "house";

    fn decode_view(operator: &Operator, records: &[Bytes]) -> MeshView {
        let mut view = MeshView::decode(operator.public_key(), &[0; 32]).unwrap();
        for record in Record::verify_all(&view.operator, &records.concat()) {
            // A repeated backup is outdated.
            let _ = view.records.insert(&record.unwrap());
        }
        view
    }

    /// Returns the records of `edits`, and the text in effect at each version, starting at 0.
    /// The first `unindexed_count` edits are signed as 0.2.0 did. Each later one follows a removal
    /// that was aborted after its backup, if its index is a multiple of 3.
    fn sign_edits(
        operator: &Operator,
        edits: &[TemplateEdit],
        unindexed_count: usize,
    ) -> (Vec<Bytes>, Vec<Option<Arc<str>>>) {
        let (mut records, mut texts) = (Vec::new(), vec![None]);
        let sign_edit = |records: &[Bytes], edit| {
            // Each command is a new process.
            let (operator, view) = (
                Operator::new(operator.key_pair().clone()),
                decode_view(operator, records),
            );
            TemplateHistory::new(&view, NAME)
                .sign_edit(&operator, &view, edit, 0)
                .unwrap()
        };
        for (edit_index, edit) in edits.iter().enumerate() {
            let is_indexed = edit_index >= unindexed_count;
            if is_indexed && edit_index % 3 == 0 {
                records.extend(
                    sign_edit(&records, TemplateEdit::Remove)
                        .backup
                        .map(|backup| backup.encoded),
                );
            }
            let SignedEdit { backup, change } = sign_edit(&records, edit.clone());
            records.extend(backup.map(|backup| backup.encoded));
            let public_key = operator.public_key();
            let signed =
                Record::verify_all(&public_key, &change.encoded).skip(usize::from(!is_indexed));
            records.extend(signed.map(|record| record.unwrap().encoded.clone()));
            texts.push(match edit {
                TemplateEdit::Publish(text) => Some(text.clone()),
                TemplateEdit::Stage(_) => texts[edit_index].clone(),
                TemplateEdit::Remove => None,
            });
        }
        (records, texts)
    }

    fn generate_edits() -> impl Strategy<Value = Vec<TemplateEdit>> {
        let generate_text = || (0..5).prop_map(|index| Arc::from(format!("text {index}")));
        let edit = prop_oneof![
            4 => generate_text().prop_map(TemplateEdit::Publish),
            2 => generate_text().prop_map(TemplateEdit::Stage),
            1 => Just(TemplateEdit::Remove),
        ];
        prop::collection::vec(edit, 1..24)
    }

    fn find_expected_previous_text(texts: &[Option<Arc<str>>]) -> Option<Arc<str>> {
        let mut pairs = texts.windows(2);
        pairs.rfind(|pair| pair[0].is_some() && pair[0] != pair[1])?[0].clone()
    }

    fn find_expected_text(texts: &[Option<Arc<str>>], version: u64) -> Option<Arc<str>> {
        texts[version as usize..].iter().flatten().next().cloned()
    }

    proptest! {
        #[test]
        fn history_with_missing_records_never_returns_a_wrong_text(
            edits in generate_edits(),
            unindexed_count in 0..24usize,
            missing_indexes in prop::collection::vec(any::<prop::sample::Index>(), 0..6),
        ) {
            let operator = Operator::new(KeyPair::from_seed([1; 32]));
            let (mut records, texts) = sign_edits(&operator, &edits, unindexed_count);
            let template_record = records.pop().unwrap();
            for index in missing_indexes {
                if !records.is_empty() {
                    records.remove(index.index(records.len()));
                }
            }
            records.push(template_record);
            let history = TemplateHistory::new(&decode_view(&operator, &records), NAME);
            if let Ok(text) = history.find_previous_text() {
                prop_assert_eq!(Some(text), find_expected_previous_text(&texts));
            }
            for version in 1..=history.version {
                if let Ok((_, text)) = history.find_text(version) {
                    prop_assert_eq!(Some(text), find_expected_text(&texts, version));
                }
            }
        }

        #[test]
        fn complete_history_resolves_every_stored_version(edits in generate_edits()) {
            let operator = Operator::new(KeyPair::from_seed([1; 32]));
            let (records, texts) = sign_edits(&operator, &edits, 0);
            let history = TemplateHistory::new(&decode_view(&operator, &records), NAME);
            let expected = match find_expected_previous_text(&texts) {
                None => Err(HistoryError::Empty),
                text if text == history.current_text => {
                    Err(HistoryError::Unchanged { stored_versions: history.list_versions() })
                }
                Some(text) => Ok(text),
            };
            prop_assert_eq!(history.find_previous_text(), expected);
            for version in 1..=history.version {
                let result = history.find_text(version);
                prop_assert!(!matches!(result, Err(HistoryError::Incomplete { .. })), "{:?}", result);
            }
        }
    }

    #[test]
    fn aborted_edits_take_one_slot_and_change_no_lookup() {
        let operator = Operator::new(KeyPair::from_seed([1; 32]));
        let edits = ["a", "b"].map(|text| TemplateEdit::Publish(text.into()));
        let (mut records, _) = sign_edits(&operator, &edits, 0);
        // Each computer has another version in its journal.
        for signed_version in [0, 7, 0].repeat(HISTORY_LENGTH.into()) {
            let view = decode_view(&operator, &records);
            let history = TemplateHistory::new(&view, NAME);
            assert_eq!(
                (history.latest_version, history.find_previous_text()),
                (2, Ok("a".into()))
            );
            let edit = history
                .sign_edit(&operator, &view, TemplateEdit::Remove, signed_version)
                .unwrap();
            assert!(edit.change.version >= history.backup_version);
            records.push(edit.backup.unwrap().encoded);
        }
        assert_eq!(decode_view(&operator, &records).get_history(NAME).len(), 2);
    }

    #[test]
    fn staged_versions_without_an_index_resolve_by_their_slots() {
        let operator = Operator::new(KeyPair::from_seed([1; 32]));
        let edits = ["a", "b", "c"].map(|text| {
            [
                TemplateEdit::Publish(text.into()),
                TemplateEdit::Stage("next".into()),
            ]
        });
        let (records, _) = sign_edits(&operator, edits.as_flattened(), usize::MAX);
        let history = TemplateHistory::new(&decode_view(&operator, &records), NAME);
        for (version, last_version, text) in [(1, 2, "a"), (3, 4, "b"), (5, 6, "c")] {
            assert_eq!(history.find_text(version), Ok((last_version, text.into())));
            assert_eq!(history.find_range(last_version), version..=last_version);
        }
    }
}
