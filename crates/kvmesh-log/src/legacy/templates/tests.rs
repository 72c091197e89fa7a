use kvmesh_core::codec::encode;
use kvmesh_records::{Header, RecordKey, Urgency};
use proptest::prelude::*;

use super::*;
use crate::legacy::{derive_entries, import_records};
use crate::templates::tests::*;
use crate::templates::{EditError, HistoryError, Rollback, TemplateEdit, sign_edit};
use crate::test_support::*;
use crate::{BlobRef, Entry, EntryError, Register};

fn sign_record(topic: Topic, slot: u128, version: u64, body: &impl Serialize) -> Arc<Record> {
    let signer = get_operator_key();
    let header = Header {
        key: RecordKey {
            topic,
            signer,
            slot,
        },
        version,
        urgency: Urgency::Immediate,
    };
    Record::sign(&signer, &create_operator(), header, encode(body).into()).unwrap()
}

fn sign_template(version: u64, text: Option<&str>, staged_text: Option<&str>) -> Arc<Record> {
    let body = TemplateBody {
        name: NAME.into(),
        version,
        text: text.map(Arc::from),
        staged_text: staged_text.map(Arc::from),
        trusted_boxes: vec![get_operator_key()],
    };
    sign_record(Topic::Template, derive_slot(NAME), version, &body)
}

/// The index has no `kind`.
fn sign_note(kind: Option<&str>, version: u64, text: &str) -> Arc<Record> {
    let body = HistoryBody {
        name: format!("{NAME}{NOTE_SUFFIX}"),
        version,
        text: text.into(),
    };
    let slot = kind.map_or(derive_slot(&body.name), |kind| derive_slot(&(NAME, kind)));
    sign_record(Topic::TemplateHistory, slot, version, &body)
}

fn import_register(records: &[Arc<Record>]) -> Register {
    let (entries, _) = import_records(&get_operator_key(), records).unwrap();
    entries.into_iter().collect()
}

/// Returns the records of `edits`, of which release 0.4.0 has signed the first `backup_count`. Every
/// third of those follows a removal that was aborted after its backup.
fn sign_edits(edits: &[TemplateEdit], backup_count: usize) -> Vec<Arc<Record>> {
    let texts = list_expected_texts(edits);
    let (mut backups, mut templates, mut index) = (Vec::new(), Vec::new(), None);
    let mut unchanged_versions = Vec::new();
    for (edit_index, edit) in edits.iter().enumerate() {
        let (version, old_text, text) = (
            edit_index as u64 + 1,
            texts[edit_index],
            texts[edit_index + 1],
        );
        if edit_index < backup_count {
            templates.clear();
            let is_replaced = old_text.is_some() && old_text != text;
            if let Some(old_text) = old_text.filter(|_| is_replaced || edit_index % 3 == 0) {
                let body = HistoryBody {
                    name: NAME.into(),
                    version: version - 1,
                    text: old_text.into(),
                };
                let slot = derive_slot(&(NAME, backups.len() as u8));
                backups.push(sign_record(Topic::TemplateHistory, slot, version, &body));
            }
            unchanged_versions.extend((!is_replaced).then(|| version.to_string()));
            index = Some(sign_note(None, version, &unchanged_versions.join(" ")));
        }
        let staged_text = match edit {
            TemplateEdit::Stage(text) => Some(&**text),
            _ => None,
        };
        templates.push(sign_template(version, text, staged_text));
    }
    backups.into_iter().chain(index).chain(templates).collect()
}

/// The records of the first `backup_count` edits do not show whether a version had no text or the next one.
fn find_expected_text<'a>(
    texts: &[Option<&'a str>],
    version: usize,
    backup_count: usize,
) -> Option<&'a str> {
    let last_version = backup_count.clamp(version, texts.len() - 1);
    texts[version..=last_version].iter().find_map(|text| *text)
}

proptest! {
    #[test]
    fn imported_history_resolves_every_version(
        edits in generate_edits(),
        backup_count in prop_oneof![Just(0), 0..24usize],
    ) {
        let (mut register, texts) = (import_register(&sign_edits(&edits, backup_count)), list_expected_texts(&edits));
        let history = get_history(&register);
        prop_assert_eq!(history.current.version, edits.len() as u64);
        prop_assert_eq!(get_texts(&register)[0], texts[edits.len()]);
        prop_assert_eq!(history.current.staged_text.is_some(), matches!(edits.last(), Some(TemplateEdit::Stage(_))));
        prop_assert!(!history.has_conflict());
        for version in 1..=edits.len() {
            let actual = history.find_text((version as u64).into()).ok().map(get_text);
            prop_assert_eq!(actual, find_expected_text(&texts, version, backup_count), "version {}", version);
        }
        let expected = find_replaced_text(&texts);
        prop_assert_eq!(history.list_earlier_texts().first().map(|(_, entry)| get_text(entry)), expected);
        match history.plan_rollback() {
            Ok(Rollback::Publish(entry)) => prop_assert_eq!(Some(get_text(entry)), expected),
            Ok(_) | Err(HistoryError::Ambiguous { .. }) => {}
            Err(error) => prop_assert!(expected.is_none() || expected == texts[edits.len()], "{}", error),
        }

        let previous_text = texts[edits.len()];
        apply_edits(&mut register, [create_publication("l")]);
        prop_assert_eq!(get_texts(&register), [Some("l"), None]);
        prop_assert!(!get_history(&register).has_conflict());
        if previous_text.is_some() {
            prop_assert_eq!(roll_back(&mut register), Ok(()));
            prop_assert_eq!(get_texts(&register), [previous_text, None]);
        }
    }

    #[test]
    fn imported_history_with_missing_records_never_returns_a_wrong_text(
        edits in generate_edits(),
        backup_count in prop_oneof![Just(0), 0..24usize],
        missing_indexes in prop::collection::vec(any::<prop::sample::Index>(), 1..6),
    ) {
        let (mut records, texts) = (sign_edits(&edits, backup_count), list_expected_texts(&edits));
        for index in missing_indexes {
            if records.len() > 1 {
                records.remove(index.index(records.len() - 1));
            }
        }
        let register = import_register(&records);
        let history = get_history(&register);
        if let Ok(Rollback::Publish(entry)) = history.plan_rollback() {
            prop_assert_eq!(Some(get_text(entry)), find_replaced_text(&texts));
        }
        for version in 1..=edits.len() {
            if let Ok(entry) = history.find_text((version as u64).into()) {
                prop_assert_eq!(Some(get_text(entry)), find_expected_text(&texts, version, backup_count));
            }
        }
    }
}

#[test]
fn imported_entry_is_accepted_only_with_the_record_that_it_is_derived_from() {
    let (operator, record) = (get_operator_key(), sign_template(2, Some("a"), Some("b")));
    let entries = derive_entries(&operator, &record.encoded).unwrap();
    let decode_text = |entry: &Arc<Entry>| entry.decode_text(&operator, &record.encoded).unwrap();
    assert_eq!(
        Vec::from_iter(entries.iter().map(decode_text)),
        ["a", "b"].map(create_blob)
    );
    let (entry, blob) = (&entries[0], entries[0].blob().unwrap());
    let verify_entry =
        |entry: &Entry, blob: &[u8]| Entry::verify_with_blob(&operator, entry.encoded(), blob);
    assert_eq!(verify_entry(entry, &record.encoded).unwrap(), *entry);
    // The process has the entry in memory, which must not replace the proof.
    assert!(
        matches!(Entry::verify(&operator, entry.encoded()), Err(EntryError::BlobRequired(actual)) if actual == blob)
    );
    assert!(verify_entry(entry, &sign_template(2, Some("a"), None).encoded).is_err());
    let forged_body = EntryBody {
        version: 3,
        ..entry.body().clone()
    };
    assert!(
        verify_entry(
            &Entry::import(&operator, &forged_body, blob).unwrap(),
            &record.encoded
        )
        .is_err()
    );
    assert!(derive_entries(&operator, &[&record.encoded[..], &[0]].concat()).is_err());
}

#[test]
fn concurrent_records_keep_their_winner_their_ids_and_their_flag() {
    let mut records = ["a", "b", "c", "d"]
        .map(|text| sign_template(1, Some(text), None))
        .to_vec();
    let format_id = |record: &Arc<Record>| format!("1.{}", hex::encode(&record.id.0[..4]));
    let register = import_register(&records);
    let history = get_history(&register);
    for (record, text) in records.iter().zip(["a", "b", "c", "d"]) {
        let id = format_id(record).parse().unwrap();
        assert_eq!(history.find_text(id).map(get_text), Ok(text));
        assert_eq!(
            history.is_in_effect(id),
            records.iter().all(|other| !other.is_newer_than(record))
        );
    }
    let seen_ids = Vec::from_iter(records.iter().map(format_id)).join(" ");
    records.push(sign_template(2, Some("e"), None));
    let mut register = import_register(&records);
    assert!(get_history(&register).has_conflict());
    apply_edits(&mut register, [create_publication("e")]);
    assert!(!get_history(&register).has_conflict());
    records.push(sign_note(Some("seen"), 2, &seen_ids));
    assert!(!get_history(&import_register(&records)).has_conflict());
}

#[test]
fn record_of_a_separate_mesh_stays_flagged_beside_a_long_history() {
    let mut records =
        Vec::from_iter((4..=12).map(|version| sign_template(version, Some("a"), None)));
    records.push(sign_note(Some("early"), 1, ""));
    assert!(!get_history(&import_register(&records)).has_conflict());
    records.push(sign_template(1, Some("b"), None));
    assert!(get_history(&import_register(&records)).has_conflict());
}

#[test]
fn notes_decide_what_the_first_rollback_after_the_upgrade_restores() {
    let records = [
        sign_template(1, Some("a"), None),
        sign_template(2, Some("b"), None),
        sign_template(3, Some("b"), Some("c")),
        sign_template(4, Some("b"), None),
    ];
    let result = roll_back(&mut import_register(&records));
    assert!(matches!(
        result,
        Err(HistoryError::Ambiguous { version: 4, .. })
    ));
    for (kind, expected_texts) in [
        ("rollback", [Some("b"), Some("c")]),
        ("discard", [Some("a"), None]),
    ] {
        let mut register =
            import_register(&[&records[..], &[sign_note(Some(kind), 4, "")]].concat());
        roll_back(&mut register).unwrap();
        assert_eq!(get_texts(&register), expected_texts);
    }
}

#[test]
fn record_that_arrives_after_a_later_edit_is_flagged_and_not_in_effect() {
    let mut register = import_register(&[sign_template(1, Some("a"), None)]);
    apply_edits(&mut register, [create_publication("b")]);
    register.extend(
        import_register(&[sign_template(9, Some("c"), None)])
            .iter()
            .cloned(),
    );
    assert_eq!(get_texts(&register), [Some("b"), None]);
    assert!(get_history(&register).has_conflict());
}

/// Bug L401. The side of 0.7.0 confirms "c" after the upgraded side has confirmed "b".
#[test]
#[should_panic(expected = "the last edit is not in effect")]
fn known_issue_last_edit_is_in_effect_although_boxes_of_0_7_0_have_confirmed_it() {
    let mut register = import_register(&[sign_template(1, Some("a"), None)]);
    apply_edits(&mut register, [create_publication("b")]);
    let old_side = import_register(&[sign_template(2, Some("c"), None)]);
    register.extend(old_side.iter().cloned());
    assert!(get_history(&register).has_conflict());
    let texts = get_texts(&register);
    assert_eq!(texts, [Some("c"), None], "the last edit is not in effect");
}

#[test]
fn copy_of_an_imported_entry_comes_with_its_own_blob() {
    let register = import_register(&[sign_template(2, Some("a"), Some("b"))]);
    let mut request = create_request(&register, TemplateEdit::Republish, 0);
    let result = sign_edit(&create_operator(), &register, &request);
    assert!(matches!(result, Err(EditError::MissingText(2))));
    request.current_texts = vec!["a".into(), "b".into()];
    let change = sign_edit(&create_operator(), &register, &request)
        .unwrap()
        .change;
    let actual_blobs: Vec<_> = change
        .blobs
        .iter()
        .map(|blob| Some(BlobRef::compute(blob)))
        .collect();
    assert_eq!(
        actual_blobs,
        Vec::from_iter(change.entries.iter().map(|entry| entry.blob()))
    );
}
