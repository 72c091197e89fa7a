//! Reads residents' names of releases 0.5.0 to 0.7.0. Each was a record in one of its author's last
//! eight advertisement slots, and a withdrawal was an empty record in that slot.

mod version;

use std::ops::Range;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{MemberTopic, Record, RecordKey, Topic, derive_slot};

use self::version::{
    NameVersion, are_concurrent_versions, hash_ended_versions, hash_tag, hash_version,
};
use super::ImportedValue;
use crate::body::{EntryBody, Key, Value};
use crate::entry::Entry;
use crate::id::NameHash;
use crate::names::{NAME_SEPARATOR, NameMarker, NamedTemplate};

const NAMED_TOPIC: Topic = Topic::Member(MemberTopic::TemplateAdvertisement);
const NAMED_SLOTS: Range<u128> = 24..32;
/// A body is this, the title, a newline and the text.
const BODY_PREFIX: &str = "kvmesh named template 1\n";

pub fn encode_body(template: &NamedTemplate) -> Bytes {
    let title = template
        .name()
        .split(NAME_SEPARATOR)
        .next()
        .unwrap_or_default();
    format!("{BODY_PREFIX}{title}\n{}", template.text()).into()
}

/// Returns `None` unless `body` has a valid title and a text.
pub fn decode_body(body: &[u8]) -> Option<NamedTemplate> {
    let content = str::from_utf8(body.strip_prefix(BODY_PREFIX.as_bytes())?).ok()?;
    let (title, text) = content.split_once('\n')?;
    NamedTemplate::new(title, text).ok()
}

/// Releases before 0.5.0 put advertisements into the same slots. Those yield no value.
pub(super) fn decode_values(record: &Record) -> Vec<ImportedValue> {
    let key = record.header.key;
    if key.topic != NAMED_TOPIC
        || !NAMED_SLOTS.contains(&key.slot)
        || !(record.body.is_empty() || record.body.starts_with(BODY_PREFIX.as_bytes()))
    {
        return Vec::new();
    }
    let template = decode_body(&record.body);
    // A withdrawal does not say which name it ends.
    let name = match &template {
        Some(template) => template.name().to_owned(),
        None => format!("slot {}", key.slot),
    };
    // The higher record ID won among equal versions of a slot.
    let mut nonce = [0; 16];
    nonce[0] = key.slot as u8;
    nonce[1..=record.id.0.len()].copy_from_slice(&record.id.0);
    vec![ImportedValue {
        key: Key::Name {
            author: key.signer,
            name: NameHash::compute(&name),
        },
        text: template.map(|template| template.blob().clone()),
        trusted_boxes: Vec::new(),
        version: record.header.version,
        nonce,
    }]
}

pub(crate) fn get_slot(imported_body: &EntryBody) -> u8 {
    imported_body.nonce[0]
}

/// Whether `newer` replaces `older` by the rules of 0.7.0.
pub(crate) fn is_replaced(older: NameMarker, newer: NameMarker) -> bool {
    use NameMarker::{Imported, Tagged};
    match (older, newer) {
        (
            Imported { slot, version },
            Imported {
                slot: newer_slot,
                version: newer_version,
            },
        ) => {
            slot == newer_slot
                && version < newer_version
                && !are_concurrent_versions(version, newer_version)
        }
        // Another copy of the disk with a pending name has published it.
        (Tagged(tag), Imported { version, .. }) => NameVersion::decode(version).contains_tag(tag),
        (Imported { version, .. }, Tagged(tag)) => NameVersion::decode(version).has_tag(tag),
        _ => false,
    }
}

/// Identifies `naming` after a change of the operator. A withdrawal of 0.7.0, and that of a file,
/// know no name, so boxes publish this hash of it instead.
pub fn hash_naming(naming: &Entry) -> u32 {
    let signer = naming.body().key.get_author().unwrap_or_default();
    match NameMarker::new(naming) {
        NameMarker::Imported { slot, version } => hash_version(create_key(signer, slot), version),
        NameMarker::Tagged(tag) => hash_tag(signer, tag.into()),
        NameMarker::Signed { .. } => derive_slot(&naming.id()) as u32,
    }
}

/// Returns the [`hash_naming`] of the last namings that `entry` has ended without knowing their names.
pub fn hash_ended_namings(entry: &Entry) -> Vec<u32> {
    let signer = entry.body().key.get_author().unwrap_or_default();
    let is_withdrawal = entry.body().value == Value::Removed;
    match NameMarker::new(entry) {
        NameMarker::Imported { slot, version } => {
            hash_ended_versions(create_key(signer, slot), version, is_withdrawal)
        }
        NameMarker::Tagged(tag) if is_withdrawal => vec![hash_tag(signer, tag.into())],
        _ => Vec::new(),
    }
}

fn create_key(signer: NodeId, slot: u8) -> RecordKey {
    RecordKey {
        topic: NAMED_TOPIC,
        signer,
        slot: slot.into(),
    }
}
