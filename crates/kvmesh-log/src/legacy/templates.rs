//! Reads the operator's records of templates.
//!
//! Each edit was one record with the whole template. Records of [`Topic::TemplateHistory`]
//! accompanied it: notes, and before 0.5.0 a backup of the replaced text.

use std::sync::Arc;

use kvmesh_core::codec::decode;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, Topic, derive_slot};
use serde::{Deserialize, Serialize};

use super::ImportedValue;
use crate::blob::TextBlob;
use crate::body::{EntryBody, Key, Value};
use crate::id::NameHash;
use crate::templates::Note;

/// Follows the template's name in a note. No template can have it in its name.
pub(super) const NOTE_SUFFIX: &str = "/index";

/// The body of a record of [`Topic::Template`].
#[derive(Serialize, Deserialize)]
pub(super) struct TemplateBody {
    pub name: String,
    pub version: u64,
    pub text: Option<Arc<str>>,
    pub staged_text: Option<Arc<str>>,
    pub trusted_boxes: Vec<NodeId>,
}

/// The body of a record of [`Topic::TemplateHistory`].
#[derive(Serialize, Deserialize)]
pub(super) struct HistoryBody {
    pub name: String,
    /// In a backup, the last version in which `text` was in effect.
    pub version: u64,
    /// In a note, words that are separated by spaces.
    pub text: Arc<str>,
}

pub(super) fn decode_values(record: &Record) -> Vec<ImportedValue> {
    let create_blob = |name: &str, text| TextBlob {
        name: name.to_owned(),
        text,
    };
    if record.header.key.topic == Topic::Template
        && let Ok(template) = decode::<TemplateBody>(&record.body)
    {
        let name = NameHash::compute(&template.name);
        let texts = [
            (Key::Template(name), template.text),
            (Key::StagedTemplate(name), template.staged_text),
        ];
        return Vec::from(texts.map(|(key, text)| ImportedValue {
            key,
            text: text.map(|text| create_blob(&template.name, text)),
            trusted_boxes: template.trusted_boxes.clone(),
            version: record.header.version,
            nonce: derive_nonce(record),
        }));
    }
    let backup = decode_history_body(record).filter(|body| !body.name.ends_with(NOTE_SUFFIX));
    Vec::from_iter(backup.map(|backup| ImportedValue {
        key: Key::Template(NameHash::compute(&backup.name)),
        text: Some(create_blob(&backup.name, backup.text)),
        trusted_boxes: Vec::new(),
        version: backup.version,
        // Ranks below the record of its version, which also has the trusted boxes.
        nonce: [0; 16],
    }))
}

pub(super) fn decode_note(record: &Record) -> Option<EntryBody> {
    let body = decode_history_body(record)?;
    let name = body.name.strip_suffix(NOTE_SUFFIX)?;
    let words = body.text.split(' ');
    let has_slot = |kind: &str| record.header.key.slot == derive_slot(&(name, kind));
    let note = if record.header.key.slot == derive_slot(&body.name) {
        Note::UnchangedVersions(words.flat_map(str::parse).collect())
    } else if has_slot("seen") {
        Note::SeenRevisions(words.flat_map(str::parse).collect())
    } else if has_slot("early") {
        Note::EarlyRevision
    } else if has_slot("discard") {
        Note::Discard
    } else {
        has_slot("rollback").then_some(Note::Rollback)?
    };
    Some(EntryBody {
        key: Key::TemplateNote(NameHash::compute(name)),
        value: Value::Note(note),
        version: record.header.version,
        supersedes: Vec::new(),
        issued_unix_ms: 0,
        nonce: derive_nonce(record),
    })
}

fn decode_history_body(record: &Record) -> Option<HistoryBody> {
    let is_history = record.header.key.topic == Topic::TemplateHistory;
    is_history.then(|| decode(&record.body).ok())?
}

/// Of two records with one version, the one with the higher ID was in effect.
fn derive_nonce(record: &Record) -> [u8; 16] {
    let mut nonce = [u8::MAX; 16];
    nonce[..record.id.0.len()].copy_from_slice(&record.id.0);
    nonce
}

#[cfg(test)]
mod tests;
