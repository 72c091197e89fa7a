//! Reads the operator's template records. Each has a whole template: its text and its staged text.

use std::sync::Arc;

use kvmesh_records::{Content, Record};

use super::ImportedValue;
use crate::blob::TextBlob;
use crate::entry::{Key, NameHash};

pub(super) fn decode_values(record: &Record) -> Vec<ImportedValue> {
    let create_blob = |name: &str, text: Arc<str>| TextBlob {
        name: name.to_owned(),
        text,
    };
    if let Some(template) = record.decode_template() {
        let name_hash = NameHash::compute(&template.name);
        // The higher record ID won among concurrent edits. A backup ranks below all of them.
        let mut nonce = [u8::MAX; 16];
        nonce[..record.id.0.len()].copy_from_slice(&record.id.0);
        let texts = [
            (Key::Template(name_hash), template.text),
            (Key::StagedTemplate(name_hash), template.staged_text),
        ];
        return Vec::from(texts.map(|(key, text)| ImportedValue {
            key,
            text: text.map(|text| create_blob(&template.name, text)),
            trusted_boxes: template.trusted_boxes.clone(),
            version: record.header.version,
            nonce,
        }));
    }
    match &record.content {
        // Releases before 0.5.0 copied each replaced text into a backup.
        Content::TemplateHistory(backup) if !backup.name.contains('/') => vec![ImportedValue {
            key: Key::Template(NameHash::compute(&backup.name)),
            text: Some(create_blob(&backup.name, backup.text.clone())),
            trusted_boxes: Vec::new(),
            version: backup.version,
            nonce: [0; 16],
        }],
        _ => Vec::new(),
    }
}
