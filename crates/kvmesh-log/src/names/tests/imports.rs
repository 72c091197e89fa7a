//! The names of releases 0.5.0 to 0.7.0.

use bytes::Bytes;
use kvmesh_records::{Header, MemberTopic, Record, RecordKey, Topic, Urgency};

use super::*;
use crate::legacy::import_records;
use crate::legacy::names::encode_body;

/// Returns the version of a naming of 0.7.0.
fn create_version(generation: u64, root: u64, tag: u64, parent: u64) -> u64 {
    (((generation << 8 | root) << 21 | tag) << 21 | parent) << 2
}

fn import_body(slot: u128, version: u64, body: Bytes) -> Vec<Arc<Entry>> {
    let key_pair = create_key_pair(1);
    let header = Header {
        key: RecordKey {
            topic: Topic::Member(MemberTopic::TemplateAdvertisement),
            signer: key_pair.public_key(),
            slot,
        },
        version,
        urgency: Urgency::Immediate,
    };
    let record = Record::sign(&get_operator(), &key_pair, header, body).unwrap();
    let (entries, blobs) = import_records(&get_operator(), [&record]).unwrap();
    for (entry, blob) in std::iter::zip(&entries, &blobs) {
        let verified = Entry::verify_with_blob(&get_operator(), entry.encoded(), blob).unwrap();
        assert_eq!(verified.id(), entry.id());
    }
    entries
}

/// An empty `text` is a withdrawal.
fn import_text(slot: u128, version: u64, text: &str) -> Arc<Entry> {
    let body = (!text.is_empty()).then(|| encode_body(&create_template(text)));
    import_body(slot, version, body.unwrap_or_default()).remove(0)
}

/// Inserts `entries` in both directions.
fn assert_texts(entries: &[Arc<Entry>], expected_texts: &[&str]) {
    let forward = Register::from_iter(entries.iter().cloned());
    let backward = Register::from_iter(entries.iter().rev().cloned());
    assert_eq!(forward.digest(), backward.digest());
    assert_eq!(
        list_namings(&forward).len(),
        expected_texts.len(),
        "{entries:?}"
    );
    assert!(expected_texts.iter().all(|text| is_named(&forward, text)));
}

#[test]
fn higher_version_replaces_a_lower_one_of_its_slot_unless_they_are_concurrent() {
    let first = create_version(1, 5, 100, 0);
    let check_records = |records: &[(u128, u64, &str)], expected_texts: &[&str]| {
        let entries = records
            .iter()
            .map(|(slot, version, text)| import_text(*slot, *version, text));
        assert_texts(&Vec::from_iter(entries), expected_texts);
    };
    check_records(&[(24, 1, "soup"), (24, 2, ""), (25, 1, "cake")], &["cake"]);
    check_records(&[(24, 1, "soup"), (24, 3, "cake")], &["cake"]);
    check_records(&[(24, 1, "soup"), (25, 1, "soup"), (25, 2, "")], &["soup"]);
    check_records(&[(31, first, "soup"), (31, first + 1, "")], &[]);
    let successor = create_version(2, 5, 200, 100);
    check_records(&[(31, first, "soup"), (31, successor, "cake")], &["cake"]);
    let concurrent = create_version(1, 6, 200, 0);
    check_records(
        &[(31, first, "soup"), (31, concurrent, "cake")],
        &["cake", "soup"],
    );
    check_records(&[(31, first, "soup"), (31, concurrent + 1, "")], &["soup"]);
    // 0.7.0 has seen the withdrawal with version 2, but not the naming with version 3.
    let upgraded = create_version(1, 0, 200, 2);
    check_records(&[(24, 1, "soup"), (24, upgraded, "cake")], &["cake"]);
    check_records(
        &[(24, 3, "soup"), (24, upgraded, "cake")],
        &["cake", "soup"],
    );
}

#[test]
fn advertisements_are_no_names() {
    assert_eq!(import_body(24, 9, vec![1; 700].into()), []);
    assert_eq!(
        import_body(23, 9, encode_body(&create_template("soup"))),
        []
    );
    assert_eq!(import_body(23, 9, Bytes::new()), []);
}

#[test]
fn old_cards_revive_no_imported_name_after_any_number_of_commands() {
    let old_entries = [(24, 1, "soup"), (25, 1, "cake"), (26, 1, "tea")]
        .map(|(slot, version, text)| import_text(slot, version, text));
    let mut card = Card::new(1);
    card.has_clock = false;
    card.register.extend(old_entries[1..].iter().cloned());
    card.register.extend([import_text(24, 2, "")]);
    card.withdraw_text("cake").unwrap();
    for _ in 0..20 {
        card.name_and_withdraw_drafts(7);
        card.register.extend(old_entries.clone());
        assert!(is_named(&card.register, "tea"));
        assert_eq!(list_namings(&card.register).len(), 1);
    }
}

#[test]
fn pending_name_is_signed_once_and_yields_to_the_records_with_its_tag() {
    let sign_file = |text: Option<&str>| {
        let template = text.map(create_template);
        let sign = |command: NameCommand| command.sign_tagged(100, template.as_ref());
        Card::new(1).run_command(sign).unwrap()
    };
    let (naming, withdrawal) = (sign_file(Some("soup")), sign_file(None));
    assert_eq!(naming, sign_file(Some("soup")));
    let version = create_version(1, 5, 100, 0);
    let other_version = create_version(1, 6, 200, 0);
    let published = import_text(31, version, "soup");
    assert_texts(&[naming.clone(), published.clone()], &["soup"]);
    assert_texts(&[naming.clone(), withdrawal.clone()], &[]);
    assert_texts(&[naming.clone(), import_text(31, version + 1, "")], &[]);
    assert_texts(&[naming, import_text(31, other_version + 1, "")], &["soup"]);
    assert_texts(&[withdrawal.clone(), published], &[]);
    assert_texts(
        &[withdrawal, import_text(31, other_version, "soup")],
        &["soup"],
    );
}

#[test]
fn withdrawal_that_the_operator_had_not_seen_ends_a_kept_name() {
    let [soup, withdrawal, cake] = [(24, 1, "soup"), (24, 2, ""), (25, 1, "cake")]
        .map(|(slot, version, text)| import_text(slot, version, text));
    let (author, ids) = (create_key_pair(1).public_key(), vec![soup.id(), cake.id()]);
    let value = crate::Value::Entries(ids);
    let list = sign_kept_names(
        &create_key_pair(0),
        &Register::default(),
        author,
        value,
        0,
        [0; 16],
    );
    assert_texts(
        &[soup.clone(), list.unwrap(), withdrawal, cake, soup],
        &["cake"],
    );
}
