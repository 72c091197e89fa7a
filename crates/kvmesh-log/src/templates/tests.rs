use proptest::prelude::*;

use super::*;
use crate::HISTORY_LENGTH;
use crate::test_support::*;

const BOX_ID: NodeId = kvmesh_core::identity::PublicKey([9; 32]);
/// All that the tests use.
const TEXTS: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];

pub(crate) fn get_text(entry: &Arc<Entry>) -> &'static str {
    let is_text =
        |text: &&str| Some(create_blob(text).compute_ref()) == entry.body().value.get_text_ref();
    TEXTS.into_iter().find(is_text).unwrap()
}

pub(crate) fn get_history(register: &Register) -> TemplateHistory<'_> {
    TemplateHistory::new(register, NameHash::compute(NAME))
}

/// Returns the text in effect and the staged one.
pub(crate) fn get_texts(register: &Register) -> [Option<&'static str>; 2] {
    let current = get_history(register).current;
    [current.text, current.staged_text].map(|entry| entry.map(get_text))
}

pub(crate) fn create_request(
    register: &Register,
    edit: TemplateEdit,
    time_ms: u64,
) -> EditRequest<'static> {
    let nonce = u128::from(time_ms + 1).to_le_bytes();
    EditRequest::new(register, NAME, edit, BOX_ID, time_ms, nonce)
}

pub(crate) fn apply_request(register: &mut Register, request: &EditRequest) {
    let edit = sign_edit(&create_operator(), register, request).unwrap();
    register.extend(edit.change.entries);
}

/// Each edit's time follows those of the earlier ones in `register`.
pub(crate) fn apply_edits(register: &mut Register, edits: impl IntoIterator<Item = TemplateEdit>) {
    for edit in edits {
        apply_request(
            register,
            &create_request(register, edit, register.len() as u64),
        );
    }
}

pub(crate) fn roll_back(register: &mut Register) -> Result<(), HistoryError> {
    let edit = match get_history(register).plan_rollback()? {
        Rollback::Publish(entry) => create_publication(get_text(entry)),
        Rollback::Stage(entry) => create_staging(get_text(entry)),
        Rollback::Unstage => TemplateEdit::Unstage,
        Rollback::Remove => TemplateEdit::Remove,
    };
    apply_rollback(register, edit);
    Ok(())
}

fn apply_rollback(register: &mut Register, edit: TemplateEdit) {
    let request = EditRequest {
        is_rollback: true,
        ..create_request(register, edit, register.len() as u64)
    };
    apply_request(register, &request);
}

pub(crate) fn create_publication(text: &str) -> TemplateEdit {
    TemplateEdit::Publish(text.into())
}

pub(crate) fn create_staging(text: &str) -> TemplateEdit {
    TemplateEdit::Stage(text.into())
}

fn create_register(edits: impl IntoIterator<Item = TemplateEdit>) -> Register {
    let mut register = Register::default();
    apply_edits(&mut register, edits);
    register
}

/// Returns `register` merged with a copy of `base` on which `edit` was signed at `time_ms`.
fn merge_concurrent_edit(
    register: &Register,
    base: &Register,
    edit: TemplateEdit,
    time_ms: u64,
) -> Register {
    let mut other = base.clone();
    apply_request(&mut other, &create_request(base, edit, time_ms));
    other.extend(register.iter().cloned());
    other
}

pub(crate) fn generate_edits() -> impl Strategy<Value = Vec<TemplateEdit>> {
    let generate_text = || prop::sample::select(&TEXTS[..5]);
    let edit = prop_oneof![
        4 => generate_text().prop_map(create_publication),
        2 => generate_text().prop_map(create_staging),
        1 => Just(TemplateEdit::Remove),
    ];
    prop::collection::vec(edit, 1..24)
}

/// Returns the text in effect at each version of `edits`, starting at 0.
pub(crate) fn list_expected_texts(edits: &[TemplateEdit]) -> Vec<Option<&str>> {
    let mut texts = vec![None];
    for edit in edits {
        texts.push(match edit {
            TemplateEdit::Publish(text) => Some(&**text),
            TemplateEdit::Remove => None,
            _ => texts[texts.len() - 1],
        });
    }
    texts
}

/// Returns the last of `texts` that was replaced.
pub(crate) fn find_replaced_text<'a>(texts: &[Option<&'a str>]) -> Option<&'a str> {
    texts
        .windows(2)
        .rfind(|pair| pair[0].is_some() && pair[0] != pair[1])?[0]
}

proptest! {
    #[test]
    fn complete_history_resolves_every_version(edits in generate_edits()) {
        let (register, texts) = (create_register(edits.clone()), list_expected_texts(&edits));
        let history = get_history(&register);
        prop_assert_eq!(history.current.version, edits.len() as u64);
        prop_assert!(history.list_concurrent_edits().is_empty());
        for (version, expected) in texts.iter().enumerate() {
            prop_assert_eq!(history.find_text((version as u64).into()).ok().map(get_text), *expected);
        }
        let earlier_texts = history.list_earlier_texts();
        prop_assert_eq!(earlier_texts.first().map(|(_, entry)| get_text(entry)), find_replaced_text(&texts));
        for (version, entry) in earlier_texts {
            prop_assert_eq!(texts[version as usize], Some(get_text(entry)));
            prop_assert_ne!(texts[version as usize], texts[version as usize + 1]);
        }
        if let Ok(Rollback::Publish(entry)) = history.plan_rollback() {
            prop_assert_eq!(Some(get_text(entry)), find_replaced_text(&texts));
        }
    }

    #[test]
    fn history_with_missing_entries_never_returns_a_wrong_text(
        edits in generate_edits(),
        missing_versions in prop::collection::vec(1..24u64, 1..4),
    ) {
        let (complete, texts) = (create_register(edits.clone()), list_expected_texts(&edits));
        // A read of the quorum brings at least the last entry of each key.
        let is_kept = |entry: &&Arc<Entry>| {
            let mut heads = get_keys(NameHash::compute(NAME)).into_iter().flat_map(|key| complete.list_heads(&key));
            heads.any(|head| is_same_edit(head, entry)) || !missing_versions.contains(&entry.body().version)
        };
        let register: Register = complete.iter().filter(is_kept).cloned().collect();
        let history = get_history(&register);
        for (version, expected) in texts.iter().enumerate() {
            if let Ok(entry) = history.find_text((version as u64).into()) {
                prop_assert_eq!(Some(get_text(entry)), *expected);
            }
        }
        if let Ok(rollback) = history.plan_rollback() {
            prop_assert_eq!(Ok(rollback), get_history(&complete).plan_rollback());
        }
    }

    #[test]
    fn second_rollback_undoes_the_first(edits in generate_edits(), is_republished: bool) {
        let mut register = create_register(edits);
        let mut states = vec![get_texts(&register)];
        // The first rollback of a template without an earlier text fails.
        if roll_back(&mut register).is_ok() {
            states.push(get_texts(&register));
            prop_assert_ne!(states[0], states[1]);
            for index in 0..4 {
                if is_republished && get_texts(&register) != [None; 2] {
                    apply_edits(&mut register, [TemplateEdit::Republish]);
                }
                prop_assert_eq!(roll_back(&mut register), Ok(()));
                prop_assert_eq!(get_texts(&register), states[index % 2]);
            }
        }
    }
}

#[test]
fn rollback_undoes_only_a_rollback_of_a_removal_or_of_a_staging() {
    let removal = [
        create_publication("a"),
        create_publication("b"),
        TemplateEdit::Remove,
    ];
    let staging = [
        create_publication("a"),
        create_publication("b"),
        create_staging("c"),
    ];
    for (edits, text, is_rollback, expected_texts) in [
        (&removal, "a", true, [None, None]),
        (&removal, "a", false, [Some("b"), None]),
        (&staging, "b", true, [Some("b"), Some("c")]),
        (&staging, "b", false, [Some("a"), None]),
    ] {
        let mut register = create_register(edits.clone());
        match is_rollback {
            true => apply_rollback(&mut register, create_publication(text)),
            false => apply_edits(&mut register, [create_publication(text)]),
        }
        roll_back(&mut register).unwrap();
        assert_eq!(
            get_texts(&register),
            expected_texts,
            "{edits:?}, is_rollback: {is_rollback}"
        );
    }
}

#[test]
fn staging_evicts_none_of_the_last_eight_texts() {
    let edits = TEXTS
        .into_iter()
        .flat_map(|text| [create_publication(text), create_staging("l")]);
    let register = create_register(edits);
    let history = get_history(&register);
    let texts: Vec<_> = history
        .list_earlier_texts()
        .into_iter()
        .map(|(_, entry)| get_text(entry))
        .collect();
    assert_eq!(texts, ["k", "j", "i", "h", "g", "f", "e", "d"]);
    assert_eq!(texts.len(), HISTORY_LENGTH);
    assert_eq!(
        history.find_text(3.into()),
        Err(HistoryError::OutOfRange(7..=24))
    );
}

#[test]
fn losing_edit_stays_stored_and_flagged_until_an_edit_has_seen_it() {
    let base = create_register([create_publication("a")]);
    for edit_count in [1, 2, 9, 10, 110] {
        let mut register = base.clone();
        let texts = TEXTS[2..].iter().cycle().take(edit_count);
        apply_edits(&mut register, texts.map(|text| create_publication(text)));
        let expected_texts = get_texts(&register);
        let mut register = merge_concurrent_edit(&register, &base, create_publication("b"), 0);
        for _ in 0..12 {
            let history = get_history(&register);
            assert!(history.has_conflict(), "{edit_count} edits");
            let lost_edit = history.list_concurrent_edits()[0];
            assert_eq!(history.find_text(lost_edit.id).map(get_text), Ok("b"));
            assert!(
                matches!(history.plan_rollback(), Err(HistoryError::Concurrent(ids)) if ids.contains(&lost_edit.id))
            );
            assert_eq!(get_texts(&register), expected_texts);
            apply_edits(&mut register, [TemplateEdit::Republish]);
        }
        for edit in [
            create_publication("a"),
            create_staging("a"),
            TemplateEdit::Remove,
        ] {
            let mut register = register.clone();
            apply_edits(&mut register, [edit]);
            assert!(!get_history(&register).has_conflict());
        }
    }
}

/// Bug L39. The edit "c" is the last, but its computer's clock is behind.
#[test]
#[should_panic(expected = "the last edit is not in effect")]
fn known_issue_edit_on_blank_cards_is_in_effect_although_its_clock_is_behind() {
    let blank = Register::default();
    let building = merge_concurrent_edit(&blank, &blank, create_publication("a"), 200);
    let register = merge_concurrent_edit(&building, &blank, create_publication("c"), 100);
    assert!(get_history(&register).has_conflict());
    let texts = get_texts(&register);
    assert_eq!(texts, [Some("c"), None], "the last edit is not in effect");
}

#[test]
fn later_edit_on_blank_cards_is_in_effect_beside_a_longer_history() {
    let building = create_register([
        create_publication("a"),
        create_staging("b"),
        create_publication("b"),
    ]);
    let mut register = merge_concurrent_edit(
        &building,
        &Register::default(),
        create_publication("c"),
        100,
    );
    assert_eq!(get_texts(&register), [Some("c"), None]);
    let history = get_history(&register);
    assert_eq!(history.current.version, 1);
    let describe_edit = |edit: Revision| {
        (
            edit.id.version,
            edit.text.map(get_text),
            history.is_in_effect(edit.id),
        )
    };
    let edits: Vec<_> = history
        .list_concurrent_edits()
        .into_iter()
        .map(describe_edit)
        .collect();
    assert_eq!(
        edits,
        [
            (1, Some("a"), false),
            (3, Some("b"), false),
            (1, Some("c"), true)
        ]
    );

    apply_edits(&mut register, [create_publication("d")]);
    assert_eq!(get_history(&register).current.version, 4);
    roll_back(&mut register).unwrap();
    assert_eq!(get_texts(&register), [Some("c"), None]);
}

#[test]
fn staging_or_republication_through_an_outdated_box_restores_no_text() {
    let base = create_register([create_publication("a")]);
    let register = merge_concurrent_edit(&base, &base, create_publication("b"), 50);
    let staged = merge_concurrent_edit(&register, &base, create_staging("c"), 100);
    assert_eq!(get_texts(&staged), [Some("b"), Some("c")]);
    let republished = merge_concurrent_edit(&register, &base, TemplateEdit::Republish, 100);
    assert_eq!(get_texts(&republished), [Some("b"), None]);
}

#[test]
fn box_without_the_text_in_effect_serves_the_last_one_unless_that_was_removed() {
    let select_text = |edits: &[TemplateEdit]| {
        let register = create_register(edits.to_vec());
        let is_available = |entry: &Entry| {
            entry.body().value.get_text_ref() != Some(create_blob("c").compute_ref())
        };
        let entries =
            TemplateEntries::select_available(&register, NameHash::compute(NAME), is_available);
        (
            entries.text.map(get_text),
            entries.staged_text.map(get_text),
        )
    };
    let [first, second, missing] = ["a", "b", "c"].map(create_publication);
    assert_eq!(
        select_text(&[first.clone(), second, missing.clone()]),
        (Some("b"), None)
    );
    assert_eq!(
        select_text(&[first.clone(), TemplateEdit::Remove, missing]),
        (None, None)
    );
    assert_eq!(
        select_text(&[first, create_staging("c")]),
        (Some("a"), None)
    );
}

#[test]
fn edit_trusts_its_box_and_three_earlier_ones_but_no_earlier_substitute() {
    let create_ids = |indexes: &[u8]| {
        Vec::from_iter(
            indexes
                .iter()
                .map(|index| kvmesh_core::identity::PublicKey([*index; 32])),
        )
    };
    for (earlier, expected) in [
        (&[1, 2, 3, 4][..], &[9, 1, 2, 3][..]),
        (&[1, 9, 2], &[9, 1, 2]),
        (&[1, 2, 1, 5, 6], &[9, 1, 2]),
    ] {
        let mut register = Register::default();
        let request = EditRequest {
            trusted_boxes: create_ids(earlier),
            ..create_request(&register, create_publication("a"), 0)
        };
        apply_request(&mut register, &request);
        assert_eq!(
            list_trusted_boxes(&register, NAME, BOX_ID),
            create_ids(expected)
        );
    }
}

#[test]
fn base_is_outdated_only_by_an_edit_that_the_signer_had_not_seen() {
    let mut register = create_register([create_publication("a")]);
    let outdated_box = register.clone();
    apply_edits(&mut register, [create_publication("b")]);
    let base = EditBase::new(&register, NAME);
    assert!(base.check(&outdated_box).is_ok() && base.check(&register).is_ok());
    apply_edits(&mut register, [create_staging("c")]);
    assert!(matches!(
        base.check(&register),
        Err(EditError::Outdated { version: 3, .. })
    ));
}

#[test]
fn invalid_name_or_text_is_refused() {
    let register = Register::default();
    let long_text = "a".repeat(kvmesh_records::MAX_TEMPLATE_BYTES + 1);
    let long_name = "a".repeat(MAX_TEMPLATE_NAME_BYTES + 1);
    for (name, text) in [
        ("", "a"),
        ("a:b", "a"),
        (&long_name, "a"),
        (NAME, ""),
        (NAME, &long_text),
    ] {
        let request = EditRequest {
            name,
            ..create_request(&register, create_publication(text), 0)
        };
        let result = sign_edit(&create_operator(), &register, &request);
        assert!(
            matches!(result, Err(EditError::Name(_) | EditError::TextSize(_))),
            "{name:?}"
        );
    }
}

#[test]
fn interrupted_publication_ends_a_staging_only_together_with_its_text() {
    let base = create_register([create_publication("a"), create_staging("b")]);
    let request = create_request(&base, create_publication("c"), 10);
    let edit = sign_edit(&create_operator(), &base, &request).unwrap();
    let expected_texts = [[Some("c"), None], [Some("a"), Some("b")]];
    assert_eq!(edit.change.entries.len(), expected_texts.len());
    for (entry, expected) in edit.change.entries.into_iter().zip(expected_texts) {
        let mut register = base.clone();
        register.extend([entry]);
        assert_eq!(get_texts(&register), expected);
        // Its clock is behind those of all other edits.
        let request = create_request(&register, create_publication("d"), 0);
        apply_request(&mut register, &request);
        assert_eq!(get_texts(&register), [Some("d"), None]);
    }
}

#[test]
fn publication_ends_an_earlier_concurrent_staging() {
    let staged = create_register([create_staging("a")]);
    let merged = merge_concurrent_edit(&staged, &Register::default(), create_publication("b"), 10);
    assert_eq!(get_texts(&merged), [Some("b"), None]);
}

#[test]
fn staging_with_a_slow_clock_outlasts_the_publication_that_it_has_seen() {
    let empty = Register::default();
    let published = merge_concurrent_edit(&empty, &empty, create_publication("a"), 10);
    let staged = merge_concurrent_edit(&published, &published, create_staging("b"), 0);
    assert_eq!(get_texts(&staged), [Some("a"), Some("b")]);
}

#[test]
fn publication_whose_text_is_lost_ends_no_staging() {
    let register = create_register([create_staging("a"), create_publication("b")]);
    let lost_text = create_blob("b").compute_ref();
    let is_available = |entry: &Entry| entry.body().value.get_text_ref() != Some(lost_text);
    let served =
        TemplateEntries::select_available(&register, NameHash::compute(NAME), is_available);
    assert!(served.text.is_none());
    assert_eq!(served.staged_text.map(get_text), Some("a"));
}

#[test]
fn staging_whose_text_is_lost_keeps_the_previous_staged_text_and_its_version() {
    let lost_text = create_blob("c").compute_ref();
    let is_available = |entry: &Entry| entry.body().value.get_text_ref() != Some(lost_text);
    for (second_edit, expected_text, expected_version) in [
        (create_staging("b"), Some("b"), 2),
        (create_publication("b"), None, 3),
    ] {
        let register = create_register([create_staging("a"), second_edit, create_staging("c")]);
        let served =
            TemplateEntries::select_available(&register, NameHash::compute(NAME), is_available);
        assert_eq!(served.staged_text.map(get_text), expected_text);
        assert_eq!(served.version, expected_version);
    }
}

#[test]
fn published_and_staged_texts_have_a_total_limit() {
    let mut register = Register::default();
    let mut apply_edit = |index: u64, edit| {
        let name = format!("t{index:03}");
        let request = EditRequest::new(&register, &name, edit, BOX_ID, index, [1; 16]);
        let signed = sign_edit(&create_operator(), &register, &request);
        signed.map(|signed| register.extend(signed.change.entries))
    };
    let text: Arc<str> = "a".repeat(60_000).into();
    let (publish, stage) = (
        TemplateEdit::Publish(text.clone()),
        TemplateEdit::Stage(text),
    );
    let count = MAX_PUBLISHED_BYTES / 60_000;
    (0..count).for_each(|index| apply_edit(index, publish.clone()).unwrap());
    for (index, edit) in [(count, &publish), (0, &stage)] {
        let error = apply_edit(index, edit.clone()).unwrap_err();
        assert!(
            matches!(
                error,
                EditError::TotalSize {
                    free_bytes: 50_000..52_000,
                    ..
                }
            ),
            "{error}"
        );
    }
    apply_edit(0, publish.clone()).unwrap();
    apply_edit(1, TemplateEdit::Remove).unwrap();
    apply_edit(0, stage).unwrap();
    assert!(apply_edit(1, publish.clone()).is_err());
    apply_edit(0, publish.clone()).unwrap();
    apply_edit(1, publish).unwrap();
}

#[test]
fn later_rollback_of_a_staging_outranks_a_concurrent_activation() {
    let base = create_register([create_publication("a"), create_staging("b")]);
    let first_staging = create_register([create_staging("b")]);
    for (base, expected_text) in [(base, Some("a")), (first_staging, None)] {
        let activated = merge_concurrent_edit(&base, &base, create_publication("b"), 50);
        let merged = merge_concurrent_edit(&activated, &base, TemplateEdit::Unstage, 100);
        assert_eq!(get_texts(&merged), [expected_text, None]);
        assert!(get_history(&merged).has_conflict());
    }
}

#[test]
fn rollback_of_a_staging_through_an_outdated_box_restores_no_text() {
    let base = create_register([create_publication("a"), create_staging("b")]);
    let mut register = merge_concurrent_edit(&base, &base, create_publication("c"), 50);
    let request = EditRequest {
        may_be_outdated: true,
        ..create_request(&base, TemplateEdit::Unstage, 100)
    };
    register.extend(
        sign_edit(&create_operator(), &base, &request)
            .unwrap()
            .change
            .entries,
    );
    assert_eq!(get_texts(&register), [Some("c"), None]);
}

#[test]
fn later_edit_ends_any_number_of_concurrent_stagings() {
    let base = create_register([create_publication("a")]);
    let mut staged = base.clone();
    apply_edits(&mut staged, ["b", "c", "d"].map(create_staging));
    for (edit, expected_text) in [
        (create_publication("e"), Some("e")),
        (TemplateEdit::Remove, None),
    ] {
        let merged = merge_concurrent_edit(&staged, &base, edit, 100);
        assert_eq!(get_texts(&merged), [expected_text, None]);
        assert!(get_history(&merged).has_conflict());
    }
}

proptest! {
    #[test]
    fn renewal_changes_only_the_rank(edits in generate_edits(), rollback_count in 0..3, may_be_outdated: bool) {
        let mut register = create_register(edits);
        (0..rollback_count).for_each(|_| _ = roll_back(&mut register));
        if get_texts(&register)[1].is_some() {
            let request = create_request(&register, TemplateEdit::Unstage, 500);
            apply_request(&mut register, &EditRequest { is_rollback: true, may_be_outdated, ..request });
        }
        let mut renewed = register.clone();
        renewed.extend(renew_entries(&create_operator(), &register, NAME, 1000).unwrap());
        for edit in [create_publication("l"), create_staging("l")] {
            let merged = merge_concurrent_edit(&renewed, &register, edit, 900);
            prop_assert_eq!(get_texts(&merged), get_texts(&register));
        }
        for _ in 0..3 {
            let describe_state = |register| {
                let history = get_history(register);
                let texts = history.list_earlier_texts().into_iter();
                let texts = Vec::from_iter(texts.map(|(version, entry)| (version, get_text(entry))));
                (get_texts(register), history.current.version, texts, history.list_concurrent_edits().len())
            };
            prop_assert_eq!(describe_state(&renewed), describe_state(&register));
            prop_assert_eq!(roll_back(&mut renewed), roll_back(&mut register));
        }
    }
}

#[test]
fn dropped_staging_stays_dropped_once_the_text_of_its_publication_is_deleted() {
    let mut register = Register::default();
    // Its clock is ahead.
    let request = create_request(&register, create_staging("a"), 1000);
    apply_request(&mut register, &request);
    apply_edits(&mut register, [create_publication("b")]);
    // 0.8.0 signed no further end.
    let request = create_request(&register, create_publication("c"), 10);
    let edit = sign_edit(&create_operator(), &register, &request).unwrap();
    register.extend(edit.change.entries.into_iter().take(1));
    let deleted_text = create_blob("b").compute_ref();
    let is_available = |entry: &Entry| entry.body().value.get_text_ref() != Some(deleted_text);
    let served =
        TemplateEntries::select_available(&register, NameHash::compute(NAME), is_available);
    assert_eq!(
        [served.text, served.staged_text].map(|entry| entry.map(get_text)),
        [Some("c"), None]
    );
}
