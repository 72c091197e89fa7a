use bytes::Bytes;
use kvmesh_core::identity::KeyPair;
use proptest::prelude::*;

use super::*;
use crate::{Operator, Record, RecordSet, TemplateEdit, encode_view};

const NAME: &str = "house";

/// Each command is a new process, which remembers no signed version.
fn create_operator() -> Operator {
    Operator::new(KeyPair::from_seed([1; 32]))
}

fn decode_view(records: &[Bytes]) -> MeshView {
    let mut view = MeshView::decode(create_operator().public_key(), &[0; 32]).unwrap();
    for record in Record::verify_all(&view.operator, &records.concat()) {
        // A repeated backup is outdated.
        let _ = view.records.insert(&record.unwrap());
    }
    view
}

fn sign_legacy_record(
    slot: u128,
    version: u64,
    name: String,
    last_version: u64,
    text: Arc<str>,
) -> Bytes {
    let body = TemplateRevision {
        name,
        version: last_version,
        text,
    };
    (create_operator().sign_record(Topic::TemplateHistory, slot, version, &body)).unwrap()
}

/// Returns the records of `edits`, and the text in effect at each version, starting at 0.
///
/// The first `legacy_count` edits are stored as by 0.4.0, and the first `unindexed_count` of those
/// as by 0.2.0. Every third edit of 0.4.0 follows a removal that was aborted after its backup.
fn sign_edits(
    edits: &[TemplateEdit],
    legacy_count: usize,
    unindexed_count: usize,
) -> (Vec<Bytes>, Vec<Option<Arc<str>>>) {
    let (mut records, mut revisions, mut texts) = (Vec::new(), Vec::new(), vec![None::<Arc<str>>]);
    let (mut backup_count, mut index_words) = (0u8, Vec::new());
    for (edit_index, edit) in edits.iter().enumerate() {
        let change =
            create_operator().sign_template_edit(&decode_view(&revisions), NAME, edit.clone(), 0);
        let (version, old_text) = (edit_index as u64 + 1, texts[edit_index].clone());
        let text = match edit {
            TemplateEdit::Publish(text) => Some(text.clone()),
            TemplateEdit::Stage(_) => old_text.clone(),
            TemplateEdit::Remove => None,
        };
        if edit_index < legacy_count {
            revisions.clear();
            let is_indexed = edit_index >= unindexed_count;
            let replaces_text = old_text.is_some() && old_text != text;
            if let Some(old_text) =
                old_text.filter(|_| replaces_text || (is_indexed && edit_index % 3 == 0))
            {
                let slot = derive_slot(&(NAME, backup_count % 8));
                records.push(sign_legacy_record(
                    slot,
                    version,
                    NAME.into(),
                    version - 1,
                    old_text,
                ));
            }
            backup_count += u8::from(replaces_text);
            index_words.extend((!replaces_text).then(|| version.to_string()));
            if is_indexed {
                let name = format_index_name(NAME);
                records.push(sign_legacy_record(
                    derive_slot(&name),
                    version,
                    name,
                    version,
                    index_words.join(" ").into(),
                ));
            }
        }
        revisions.push(change.unwrap().encoded);
        texts.push(text);
    }
    ([records, revisions].concat(), texts)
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

/// Returns the last version whose text was replaced.
fn find_replaced_version(texts: &[Option<Arc<str>>]) -> Option<usize> {
    (texts.windows(2)).rposition(|pair| pair[0].is_some() && pair[0] != pair[1])
}

/// The records of the first `legacy_count` edits do not show whether a version had no text or the next one.
fn find_expected_text(
    texts: &[Option<Arc<str>>],
    version: u64,
    legacy_count: usize,
) -> Option<Arc<str>> {
    let last_version = legacy_count.clamp(version as usize, texts.len() - 1);
    texts[version as usize..=last_version]
        .iter()
        .flatten()
        .next()
        .cloned()
}

proptest! {
    #[test]
    fn history_with_missing_records_never_returns_a_wrong_text(
        edits in generate_edits(),
        legacy_count in prop_oneof![Just(0), 0..24usize],
        unindexed_count in 0..24usize,
        missing_indexes in prop::collection::vec(any::<prop::sample::Index>(), 0..6),
    ) {
        let (mut records, texts) = sign_edits(&edits, legacy_count, unindexed_count);
        let template_record = records.pop().unwrap();
        for index in missing_indexes {
            if !records.is_empty() {
                records.remove(index.index(records.len()));
            }
        }
        records.push(template_record);
        let history = TemplateHistory::new(&decode_view(&records), NAME);
        if let Ok(text) = history.find_previous_text() {
            prop_assert_eq!(&Some(text), &texts[find_replaced_version(&texts).unwrap()]);
        }
        for version in 1..=history.version {
            if let Ok(text) = history.find_text(version.into()) {
                prop_assert_eq!(Some(text), find_expected_text(&texts, version, legacy_count));
            }
        }
    }

    #[test]
    fn complete_history_resolves_every_version_within_its_length(
        edits in generate_edits(),
        legacy_count in prop_oneof![Just(0), 0..24usize],
    ) {
        let (records, texts) = sign_edits(&edits, legacy_count, 0);
        let history = TemplateHistory::new(&decode_view(&records), NAME);
        let expected = match find_replaced_version(&texts).and_then(|version| texts[version].clone()) {
            None => Err(HistoryError::Empty),
            text if text == texts[edits.len()] => {
                Err(HistoryError::Unchanged { stored_versions: history.list_versions() })
            }
            Some(text) => Ok(text),
        };
        let first_version = history.version.saturating_sub(HISTORY_LENGTH.into()).max(1);
        if find_replaced_version(&texts).unwrap_or(1) as u64 >= first_version {
            prop_assert_eq!(history.find_previous_text(), expected);
        } else {
            // A gap of evicted stagings may cause a refusal, but the text itself must remain.
            let actual = history.find_previous_text();
            let is_incomplete = matches!(actual, Err(HistoryError::Incomplete { .. }));
            prop_assert!(is_incomplete || actual == expected, "{:?}", actual);
            if let Ok(text) = expected {
                prop_assert_eq!(&history.list_earlier_texts()[0].text, &text);
            }
        }
        for version in (first_version..=history.version).chain(history.list_versions()) {
            prop_assert_eq!(history.find_text(version.into()).ok(), find_expected_text(&texts, version, legacy_count));
        }
    }
}

fn create_staged_edits(text_count: usize) -> Vec<TemplateEdit> {
    let create_edits = |index| {
        [
            TemplateEdit::Publish(format!("text {index}").into()),
            TemplateEdit::Stage("next".into()),
        ]
    };
    (0..text_count).flat_map(create_edits).collect()
}

#[test]
fn staged_versions_without_an_index_resolve_by_their_slots() {
    let (records, texts) = sign_edits(&create_staged_edits(3), usize::MAX, usize::MAX);
    let history = TemplateHistory::new(&decode_view(&records), NAME);
    for version in 1..=6 {
        assert_eq!(
            history.find_text(version.into()).ok(),
            texts[version as usize]
        );
    }
}

#[test]
fn staging_evicts_none_of_the_last_eight_texts() {
    let (records, _) = sign_edits(&create_staged_edits(20), 0, 0);
    let texts = TemplateHistory::new(&decode_view(&records), NAME).list_earlier_texts();
    let expected_texts = (11..19).rev().map(|index| format!("text {index}"));
    assert!(
        texts
            .iter()
            .map(|revision| &*revision.text)
            .eq(expected_texts),
        "{texts:?}"
    );
}

/// Appends an edit to `records`, as a command does that sees them.
fn append_edit(records: &mut Vec<Bytes>, text: &str, resolves_conflicts: bool) {
    let (operator, view) = (create_operator(), decode_view(records));
    let change = operator.sign_template_edit(&view, NAME, TemplateEdit::Publish(text.into()), 0);
    let change = operator.sign_seen_revisions(&view, NAME, change.unwrap(), resolves_conflicts);
    records.push(change.unwrap().encoded);
}

/// Returns the history that a command gets for `scopes` from a box that has loaded `records`.
fn load_history(records: &[Bytes], scopes: &[ViewScope]) -> TemplateHistory {
    let operator = create_operator().public_key();
    let mut stored: Vec<_> = Record::verify_all(&operator, &records.concat())
        .flatten()
        .collect();
    stored.sort_by_key(|record| record.header.key);
    let records = RecordSet::from_stored(operator, &stored);
    let encoded = MeshView::concatenate(
        scopes
            .iter()
            .map(|scope| encode_view(operator, &records, scope)),
    );
    TemplateHistory::new(&MeshView::decode(operator, &encoded).unwrap(), NAME)
}

#[test]
fn losing_edit_stays_stored_and_flagged_until_an_edit_has_seen_it() {
    for edit_count in [1, 2, 8, 9, 10, 30] {
        let mut records = Vec::new();
        append_edit(&mut records, "first", true);
        let mut other_records = records.clone();
        append_edit(&mut other_records, "urgent", true);
        for index in 0..edit_count {
            append_edit(&mut records, &format!("text {index}"), true);
        }
        let is_flagged =
            |records: &[Bytes]| load_history(records, &[ViewScope::Templates]).has_conflict();
        assert!(!is_flagged(&records));
        records.extend(other_records);
        for index in 0..12 {
            let history = load_history(&records, &TemplateHistory::get_scopes(NAME));
            assert!(
                is_flagged(&records) && history.has_conflict(),
                "{edit_count} edits"
            );
            assert!(
                (history.iter_concurrent_edits())
                    .any(|revision| revision.text.as_deref() == Some("urgent"))
            );
            append_edit(&mut records, &format!("later text {index}"), false);
        }
        for _ in 0..12 {
            append_edit(&mut records, "resolution", true);
            assert!(!is_flagged(&records));
        }
    }
}

/// Asserts that the edit with "urgent" is flagged until an edit other than a republication.
fn assert_flagged_until_resolved(mut records: Vec<Bytes>) {
    for resolves_conflicts in [false, true] {
        assert!(load_history(&records, &[ViewScope::Templates]).has_conflict());
        let history = load_history(&records, &TemplateHistory::get_scopes(NAME));
        assert!(
            (history.iter_concurrent_edits())
                .any(|revision| revision.text.as_deref() == Some("urgent"))
        );
        append_edit(&mut records, "later text", resolves_conflicts);
    }
    assert!(!load_history(&records, &[ViewScope::Templates]).has_conflict());
}

#[test]
fn edit_in_a_skipped_version_is_flagged_unless_the_same_computer_signed_it() {
    let (mut records, operator) = (Vec::new(), create_operator());
    append_edit(&mut records, "first", true);
    let view = decode_view(&records);
    let sign_edit = |edit| operator.sign_template_edit(&view, NAME, edit, 0).unwrap();
    let skipped = sign_edit(TemplateEdit::Publish("urgent".into()));
    records.push(skipped.encoded.clone());
    let append_staging = |operator: Operator| {
        let change = create_operator().sign_template_edit(
            &view,
            NAME,
            TemplateEdit::Stage("draft".into()),
            2,
        );
        let change = operator.sign_seen_revisions(&view, NAME, change.unwrap(), true);
        [&records[..], &[change.unwrap().encoded]].concat()
    };
    assert_flagged_until_resolved(append_staging(create_operator()));
    let own_ids = Vec::from_iter(skipped.find_revision_id(&operator.public_key()));
    let records = append_staging(operator.with_own_revisions(own_ids));
    assert!(!load_history(&records, &[ViewScope::Templates]).has_conflict());
}

#[test]
fn edit_of_a_separate_mesh_is_flagged_beside_a_long_history_of_an_earlier_release() {
    let edits =
        Vec::from_iter((0..12).map(|index| TemplateEdit::Publish(format!("text {index}").into())));
    // Boxes have evicted the first three.
    let mut records = sign_edits(&edits, 0, 0).0.split_off(3);
    assert!(!load_history(&records, &[ViewScope::Templates]).has_conflict());
    let operator = create_operator();
    let blank_view = MeshView::decode(operator.public_key(), &[7; 32]).unwrap();
    let change =
        operator.sign_template_edit(&blank_view, NAME, TemplateEdit::Publish("urgent".into()), 0);
    let change = operator.sign_early_revision_marker(NAME, change.unwrap());
    records.push(change.unwrap().encoded);
    assert_flagged_until_resolved(records);
}

#[test]
fn edit_of_a_separate_mesh_is_flagged_beside_more_versions_than_the_list_holds() {
    let (mut records, mut other_records) = (Vec::new(), Vec::new());
    for index in 0..110 {
        append_edit(&mut records, &format!("text {index}"), true);
        records.drain(..records.len().saturating_sub(9));
    }
    append_edit(&mut other_records, "urgent", true);
    assert_flagged_until_resolved([records, other_records].concat());
}
