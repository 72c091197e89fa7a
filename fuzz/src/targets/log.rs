//! Entries of the log, the records that they are imported from, and the histories that they form.

use std::sync::Arc;
use std::time::Instant;

use arbitrary::{Result, Unstructured};
use kvmesh_core::codec::{decode_prefix, encode};
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_log::legacy::derive_entries;
use kvmesh_log::legacy::names::{decode_body, encode_body};
use kvmesh_log::names::NamedTemplate;
use kvmesh_log::sync::{
    BaseChoice, BlobDownloads, Chunk, EncodedBlob, IdRange, Listing, MAX_REQUESTED_ENTRY_COUNT,
    MissingBlob, decode_entry_pages,
};
use kvmesh_log::templates::{EditRequest, TemplateEdit, TemplateHistory, sign_edit};
use kvmesh_log::{BlobRef, Entry, EntryBody, Key, NameHash, Register, TextBlob, Value};
use kvmesh_records::{Header, Record, RecordKey, Topic, Urgency, derive_slot};

use crate::simulated_mesh::create_operator;

const NAME: &str = "house";
/// Fewer than an edit can supersede.
const MAX_ENTRY_COUNT: usize = 64;

/// Reads `input` as an entry and as a blob. Then reads it as a history that the operator signs.
pub fn check_log_entries(input: &[u8]) {
    let operator = create_operator();
    let operator_key = operator.public_key();
    let _ = derive_entries(&operator_key, input);
    if let Ok(entry) = Entry::load(&operator_key, input) {
        assert_eq!(entry.encoded(), input);
        let _ = entry.decode_text(&operator_key, input);
    }
    check_name_entries(input);

    let (mut input, mut entries) = (Unstructured::new(input), Vec::new());
    while !input.is_empty()
        && entries.len() < MAX_ENTRY_COUNT
        && let Ok(new_entries) = generate_entries(&mut input, &entries)
    {
        entries.extend(new_entries);
    }
    let mut register: Register = entries.into_iter().collect();
    let name = NameHash::compute(NAME);
    let history = TemplateHistory::new(&register, name);
    let _ = history.plan_rollback();
    history.list_earlier_texts();
    history.list_concurrent_edits();
    for revision in history.revisions() {
        let _ = history.find_text(revision.id);
        let _ = history.find_text(revision.id.version.wrapping_sub(1).into());
    }
    let edit = TemplateEdit::Publish("edit".into());
    let request = EditRequest::new(&register, NAME, edit, operator_key, 0, [u8::MAX; 16]);
    let edit = sign_edit(operator.key_pair(), &register, &request).expect("the edit is valid");
    register.extend(edit.change.entries.iter().cloned());
    let history = TemplateHistory::new(&register, name);
    assert_eq!(history.current.text, edit.change.entries.first());
    assert!(history.current.staged_text.is_none() && !history.has_conflict());
}

/// Reads `input` as a named text. Then reads it as the entries that a dishonest member signs.
fn check_name_entries(mut input: &[u8]) {
    let operator_key = create_operator().public_key();
    let _ = NamedTemplate::decode_blob(&operator_key, input);
    if let Some(template) = decode_body(input) {
        assert_eq!(encode_body(&template), input);
    }
    let key_pair = KeyPair::from_seed([1; 32]);
    let author = key_pair.public_key();
    let mut entries: Vec<Arc<Entry>> = Vec::new();
    while entries.len() < 2 * MAX_ENTRY_COUNT
        && let Ok(((name_index, version, value), rest)) = postcard::take_from_bytes(input)
    {
        input = rest;
        let name = NameHash([name_index; 16]);
        let parent = entries.get(usize::from(name_index >> 2));
        let body = EntryBody {
            key: match value {
                Value::NameCheckpoint(_) => Key::NameCheckpoint(author),
                _ => Key::Name { author, name },
            },
            value,
            version,
            supersedes: Vec::from_iter(parent.map(|parent| parent.id())),
            issued_unix_ms: version,
            nonce: name.0,
        };
        entries.extend(Entry::sign(&operator_key, &key_pair, body));
    }
    let mut left: Register = entries.iter().cloned().collect();
    let mut right: Register = entries.iter().rev().cloned().collect();
    // Each exchange settles at least the highest entry in which the two differ.
    for _ in 0..entries.len() {
        if left.digest() != right.digest() {
            left.extend(right.iter().cloned());
            right.extend(left.iter().cloned());
        }
    }
    assert_eq!(left.digest(), right.digest());
    left.list_required_blobs();
}

/// Reads `input` as a listing, as pages of entries, and as the chunks of a holder.
pub fn check_log_sync(input: &[u8]) {
    let register = Register::default();
    if let Some(((range, listing), _)) = decode_prefix::<(IdRange, Listing)>(input) {
        for subrange in listing.compare(&register, range).1 {
            Listing::create(&register, subrange);
        }
    }
    decode_entry_pages(input, MAX_REQUESTED_ENTRY_COUNT);

    let (base, text) = (b"base text ".repeat(300), b"base text".repeat(300));
    let missing = MissingBlob {
        blob: BlobRef::compute(&text),
        rank: 0,
        base: BaseChoice::Similar,
    };
    let (peer, now) = (NodeId::default(), Instant::now());
    let mut downloads = BlobDownloads::default();
    downloads.insert_blob(missing, now);
    let valid_chunk = EncodedBlob::encode(&text, &base)
        .get_chunk(0)
        .expect("a blob has a chunk");
    let mut rest = input;
    while let Some(((index, chunk_count, data), next)) = decode_prefix(rest) {
        rest = next;
        downloads.add_holder(peer, &missing.blob);
        downloads.poll_query(|_| true, false, now);
        let chunk = Chunk {
            index,
            chunk_count,
            data,
            ..valid_chunk
        };
        if let Some(encoding) = downloads.handle_chunk(peer, chunk, now) {
            assert!(encoding.decode(&base).is_none_or(|bytes| bytes == text));
            downloads.reject_encoding(peer, &missing.blob, encoding.get_base().is_some());
        }
    }
}

/// Returns a signed entry that supersedes some of `earlier`, or the entries of an old record.
fn generate_entries(input: &mut Unstructured, earlier: &[Arc<Entry>]) -> Result<Vec<Arc<Entry>>> {
    let operator = create_operator();
    let (kind, version, text_index, parameter): (u8, i8, u8, u8) = input.arbitrary()?;
    // A negative value gives one of the highest versions.
    let version = i64::from(version).cast_unsigned();
    let create_text = |index: u8| (!index.is_multiple_of(16)).then(|| (index % 16).to_string());
    let (text, name) = (create_text(text_index), NameHash::compute(NAME));
    let (topic, slot, body) = match kind % 5 {
        kind @ 0..2 => {
            let key = [Key::Template(name), Key::StagedTemplate(name)][usize::from(kind)];
            let parents = earlier.iter().rev().filter(|entry| entry.body().key == key);
            let parents = parents
                .zip(0..4)
                .filter(|(_, bit)| parameter >> bit & 1 == 1);
            let body = EntryBody {
                key,
                value: text.map_or(Value::Removed, |text| Value::Text {
                    blob: TextBlob {
                        name: NAME.into(),
                        text: text.into(),
                    }
                    .compute_ref(),
                    trusted_boxes: Vec::new(),
                }),
                version,
                supersedes: parents.map(|(entry, _)| entry.id()).collect(),
                issued_unix_ms: u64::from(parameter >> 4),
                nonce: [text_index >> 4; 16],
            };
            let entry = Entry::sign(&operator.public_key(), operator.key_pair(), body);
            return Ok(vec![entry.expect("the body is valid")]);
        }
        2 => {
            let body = (
                NAME,
                version,
                text,
                create_text(parameter),
                Vec::<NodeId>::new(),
            );
            (Topic::Template, derive_slot(NAME), encode(&body))
        }
        3 => {
            let body = (NAME, version, text.unwrap_or_default());
            (
                Topic::TemplateHistory,
                derive_slot(&(NAME, parameter)),
                encode(&body),
            )
        }
        _ => {
            let note_name = format!("{NAME}/index");
            let kinds = ["seen", "early", "discard", "rollback"];
            let kind = kinds.get(usize::from(parameter % 5));
            let slot = kind.map_or(derive_slot(&note_name), |kind| derive_slot(&(NAME, kind)));
            let body = (note_name, version, text.unwrap_or_default());
            (Topic::TemplateHistory, slot, encode(&body))
        }
    };
    let signer = operator.public_key();
    let header = Header {
        key: RecordKey {
            topic,
            signer,
            slot,
        },
        version,
        urgency: Urgency::Immediate,
    };
    let record = Record::sign(&signer, operator.key_pair(), header, body.into());
    let record = record.expect("the record is valid");
    Ok(derive_entries(&signer, &record.encoded).expect("a valid record can be imported"))
}
