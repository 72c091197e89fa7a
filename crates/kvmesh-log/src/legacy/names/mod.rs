//! Reads residents' names of releases 0.5.0 to 0.7.0. Each was a record in one of its author's last
//! eight advertisement slots, and a withdrawal was an empty record in that slot.

mod version;

use std::ops::Range;

use kvmesh_records::{MemberTopic, Record, Topic};

use self::version::{NameVersion, are_concurrent_versions};
use super::ImportedValue;
use crate::entry::{EntryBody, Key, NameHash};
use crate::names::{NameMarker, NamedTemplate};

const NAMED_SLOTS: Range<u128> = 24..32;
/// A body is this, the title, a newline and the text.
const BODY_PREFIX: &str = "kvmesh named template 1\n";

/// Returns `None` unless `body` has a valid title and a text.
pub fn decode_body(body: &[u8]) -> Option<NamedTemplate> {
    let content = str::from_utf8(body.strip_prefix(BODY_PREFIX.as_bytes())?).ok()?;
    let (title, text) = content.split_once('\n')?;
    NamedTemplate::new(title, text).ok()
}

/// Releases before 0.5.0 put advertisements into the same slots. Those yield no value.
pub(super) fn decode_values(record: &Record) -> Vec<ImportedValue> {
    let key = record.header.key;
    if key.topic != Topic::Member(MemberTopic::TemplateAdvertisement)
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
