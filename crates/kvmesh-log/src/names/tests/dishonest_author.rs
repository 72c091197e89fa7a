//! An author that signs whatever it likes.

use proptest::prelude::*;

use super::super::retention::{MAX_ENCODED_BYTES, MAX_ENTRY_COUNT};
use super::super::view::MAX_LISTED_AUTHOR_BYTES;
use super::*;
use crate::{BlobRef, EntryBody, EntryId, Key, NameHash, TextBlob, Value};

fn sign_body(seed: u8, body: EntryBody) -> Arc<Entry> {
    Entry::sign(&get_operator(), &create_key_pair(seed), body).unwrap()
}

fn create_body(seed: u8, name_index: u8, size_bytes: u32, version: u64) -> EntryBody {
    EntryBody {
        key: Key::Name {
            author: create_key_pair(seed).public_key(),
            name: NameHash([name_index; 16]),
        },
        value: Value::Text {
            blob: BlobRef {
                size_bytes,
                ..BlobRef::compute(&[seed, name_index])
            },
            trusted_boxes: Vec::new(),
        },
        version,
        supersedes: Vec::new(),
        issued_unix_ms: 0,
        nonce: [name_index; 16],
    }
}

fn sum_blob_bytes(register: &Register) -> usize {
    let blobs = register.list_required_blobs();
    blobs.iter().map(|blob| blob.size_bytes as usize).sum()
}

/// The kind of entry, its name, its version, its padding, and the earlier entries that it refers to.
fn generate_entries() -> impl Strategy<Value = Vec<(u8, u8, u64, usize, prop::sample::Index)>> {
    let padding_id_count = prop_oneof![9 => Just(0), 1 => 0..250_usize];
    let fields = (
        0..10_u8,
        0..100_u8,
        0..200_u64,
        padding_id_count,
        any::<prop::sample::Index>(),
    );
    prop::collection::vec(fields, 1..200)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn replicas_converge_on_bounded_entries_and_keep_the_other_names(
        fields in generate_entries(),
        orders in [(); 2].map(|()| Just(Vec::from_iter(0..200_usize)).prop_shuffle()),
    ) {
        let mut honest_card = Card::new(1);
        honest_card.name_text("soup").unwrap();
        let mut entries = Vec::from_iter(honest_card.register.iter().cloned());
        for (kind, name_index, version, padding_id_count, index) in fields {
            let mut body = create_body(2, name_index, 60_000, version);
            let target = index.get(&entries);
            body.supersedes = vec![EntryId([0; 16]); padding_id_count];
            body.supersedes.push(target.id());
            if kind == 0 {
                let ended_entries = Vec::from_iter(entries.iter().step_by(1 + index.index(9)));
                let checkpoint = NameCheckpoint::create(&ended_entries, &[target], true).unwrap();
                body.key = Key::NameCheckpoint(create_key_pair(2).public_key());
                body.value = Value::NameCheckpoint(Box::new(checkpoint));
            } else if kind < 4 {
                body.value = Value::Removed;
            }
            entries.push(sign_body(2, body));
        }
        // Each replica gets a part of the entries, in its own order.
        let [mut left, mut right] = orders.map(|order| {
            let entries = order[..150].iter().chain([&0]).filter_map(|index| entries.get(*index));
            Register::from_iter(entries.cloned())
        });
        exchange_entries(&mut left, &mut right);
        prop_assert!(is_named(&left, "soup"));
        prop_assert!(left.len() <= 1 + MAX_ENTRY_COUNT);
        let encoded_bytes: usize = left.iter().map(|entry| entry.encoded().len()).sum();
        prop_assert!(encoded_bytes <= 300 + MAX_ENCODED_BYTES);
        prop_assert!(sum_blob_bytes(&left) <= MAX_LISTED_AUTHOR_BYTES);
    }
}

#[test]
fn many_authors_beyond_their_limits_fill_bounded_flash_and_displace_no_smaller_author() {
    let mut honest_card = Card::new(1);
    for index in 0..8 {
        let text = index.to_string().repeat(8000);
        honest_card.name_text(&text).unwrap();
    }
    let mut register = honest_card.register;
    for seed in 2..150 {
        let bodies = (0..8).map(|index| create_body(seed, index, 65_000, 2 + u64::from(index)));
        register.extend(bodies.map(|body| sign_body(seed, body)));
    }
    assert!(sum_blob_bytes(&register) <= 24 << 20);
    assert!((0..8).all(|index| is_named(&register, &index.to_string().repeat(8000))));
}

/// Adds 1,500 authors, each with one text of `size_bytes`.
fn add_new_authors(register: &mut Register, size_bytes: u32) {
    for index in 0..1500_u16 {
        let mut seed = [7; 32];
        seed[..2].copy_from_slice(&index.to_le_bytes());
        let key_pair = KeyPair::from_seed(seed);
        let body = EntryBody {
            key: Key::Name {
                author: key_pair.public_key(),
                name: NameHash([0; 16]),
            },
            value: Value::Text {
                blob: BlobRef {
                    size_bytes,
                    ..BlobRef::compute(&seed)
                },
                trusted_boxes: Vec::new(),
            },
            ..create_body(2, 0, 0, 2)
        };
        register.extend([Entry::sign(&get_operator(), &key_pair, body).unwrap()]);
    }
}

#[test]
fn new_authors_displace_no_name_that_is_stored_or_of_the_roster() {
    let texts = ["a".repeat(30_000), "b".repeat(30_000)];
    for is_in_roster in [false, true] {
        let mut card = Card::new(1);
        for text in &texts {
            card.name_text(text).unwrap();
        }
        let mut register = card.register;
        if is_in_roster {
            let ids = [(&card.key_pair.public_key()).into()];
            let closure = crate::roster::sign_closure(&create_key_pair(0), get_operator(), ids);
            register.extend([closure.unwrap()]);
        } else {
            register.set_stored_blobs(register.list_required_blobs());
        }
        add_new_authors(&mut register, 20_000);
        assert!(sum_blob_bytes(&register) <= 24 << 20);
        assert!(texts.iter().all(|text| is_named(&register, text)));
    }
}

#[test]
fn roster_that_fills_the_space_displaces_no_stored_name() {
    let text = "a".repeat(30_000);
    let mut card = Card::new(1);
    card.name_text(&text).unwrap();
    let mut register = card.register;
    register.set_stored_blobs(register.list_required_blobs());
    add_new_authors(&mut register, 20_000);
    let mut authors = register.list_authors();
    authors.retain(|author| *author != card.key_pair.public_key());
    let ids = authors.iter().map(Into::into);
    let closure = crate::roster::sign_closure(&create_key_pair(0), get_operator(), ids);
    register.extend([closure.unwrap()]);
    for _ in 0..2 {
        assert!(is_named(&register, &text));
        assert!(sum_blob_bytes(&register) <= (24 << 20) + 31_000);
        register.set_stored_blobs(register.list_required_blobs());
    }
}

#[test]
fn blob_cannot_give_a_name_another_text() {
    let name = create_template("soup").name().to_owned();
    let other_title_name = name.replace("recipes", "<b>");
    let empty_text_name = format!("recipes:{}", NamedTemplate::format_digest(""));
    for (name, text, is_valid) in [
        (&*name, "soup", true),
        (&name, "other", false),
        ("recipes", "soup", false),
        (&other_title_name, "soup", false),
        (&empty_text_name, "", false),
    ] {
        let blob = TextBlob {
            name: name.to_owned(),
            text: text.into(),
        };
        let template = NamedTemplate::decode_blob(&get_operator(), &blob.encode());
        assert_eq!(template.is_some(), is_valid, "{blob:?}");
    }
}
