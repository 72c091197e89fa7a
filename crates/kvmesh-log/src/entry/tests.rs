use super::*;
use crate::test_support::*;
use crate::{Key, MAX_LIST_LENGTH, NameHash, Value, ZoneId};

#[test]
fn entry_with_any_changed_bit_is_rejected() {
    let entry = sign_body(create_body(Some("text")));
    assert_eq!(
        Entry::verify(&get_operator_key(), entry.encoded()).unwrap(),
        entry
    );
    for bit_index in 0..8 * entry.encoded().len() {
        let mut encoded = entry.encoded().to_vec();
        encoded[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(
            Entry::verify(&get_operator_key(), &encoded).is_err(),
            "bit {bit_index}"
        );
    }
}

#[test]
fn entry_is_valid_only_from_its_signer_and_in_its_mesh() {
    let (operator, member) = (create_operator(), KeyPair::from_seed([2; 32]));
    let name_body = EntryBody {
        key: Key::Name {
            author: member.public_key(),
            name: NameHash::compute(NAME),
        },
        ..create_body(None)
    };
    let sign_as = |key_pair, body| Entry::sign(&operator.public_key(), key_pair, body);
    assert!(sign_as(&member, create_body(None)).is_err());
    assert!(sign_as(&operator, name_body.clone()).is_err());
    let name = sign_as(&member, name_body).unwrap();
    assert!(Entry::verify(&member.public_key(), name.encoded()).is_err());
}

#[test]
fn non_canonical_encoding_is_rejected() {
    let mut encoded = sign_body(create_body(None)).encoded().to_vec();
    // The index of the key's variant, as a varint of two bytes.
    encoded.splice(1..2, [0x80, 0]);
    assert!(Entry::verify(&get_operator_key(), &encoded).is_err());
}

#[test]
fn limits_admit_two_full_lists_and_nothing_longer() {
    let operator = create_operator();
    let sign_lists = |value_length, supersedes_length| {
        let body = EntryBody {
            key: Key::KeptNames(operator.public_key()),
            value: Value::Entries(vec![EntryId([7; 16]); value_length]),
            supersedes: vec![EntryId([8; 16]); supersedes_length],
            ..create_body(None)
        };
        Entry::sign(&operator.public_key(), &operator, body)
    };
    assert!(sign_lists(MAX_LIST_LENGTH, MAX_LIST_LENGTH).is_ok());
    assert!(sign_lists(MAX_LIST_LENGTH + 1, 0).is_err());
    assert!(sign_lists(0, MAX_LIST_LENGTH + 1).is_err());
}

#[test]
fn value_of_another_kind_of_key_is_rejected() {
    let operator = create_operator();
    let body = EntryBody {
        key: Key::Quorum(ZoneId::FIRST),
        ..create_body(Some("text"))
    };
    assert!(Entry::sign(&operator.public_key(), &operator, body).is_err());
}

#[test]
fn text_is_decoded_only_from_the_blob_of_the_entry_and_its_name() {
    let decode_text =
        |body, text| sign_body(body).decode_text(&get_operator_key(), &create_blob(text).encode());
    let body = create_body(Some("text"));
    assert_eq!(
        decode_text(body.clone(), "text").unwrap(),
        create_blob("text")
    );
    assert!(decode_text(body.clone(), "other text").is_err());
    let key = Key::Template(NameHash::compute("garden"));
    assert!(decode_text(EntryBody { key, ..body }, "text").is_err());
}

/// Stored entries and their signatures depend on these bytes.
#[test]
fn encoding_is_stable() {
    let entry = sign_body(create_body(Some("text")));
    assert_eq!(entry.id().to_string(), "7a76075bb97d0b37a9f8699a2d138cec");
}
