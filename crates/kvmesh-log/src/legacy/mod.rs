//! Reads the records of releases 0.4.0 to 0.7.0 as entries.
//!
//! No box can sign the operator's records again. So the blob of an imported entry is the signed
//! record itself, and every replica derives the same entry from it.

mod closures;
pub mod names;
mod templates;

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::identity::PublicKey;
use kvmesh_records::Record;

use crate::blob::{BlobRef, TextBlob};
use crate::body::{EntryBody, EntryError, Key, Value};
use crate::entry::Entry;
use crate::id::NameHash;
use crate::names::NamedTemplate;
pub use closures::{import_closures, is_closure_copy};

/// What a record says about one key.
struct ImportedValue {
    key: Key,
    /// `None` for a removal or a withdrawal.
    text: Option<TextBlob>,
    trusted_boxes: Vec<PublicKey>,
    version: u64,
    /// Of values with equal `version`, the one with the highest `nonce` is in effect.
    nonce: [u8; 16],
}

/// Returns the entries that `records` stand for, and their blobs. Records of other topics are skipped.
pub fn import_records<'a>(
    operator: &PublicKey,
    records: impl IntoIterator<Item = &'a Arc<Record>>,
) -> Result<(Vec<Arc<Entry>>, Vec<Bytes>), EntryError> {
    let (mut entries, mut blobs) = (Vec::new(), Vec::new());
    for record in records {
        let derived_entries = derive_entries(operator, &record.encoded)?;
        if !derived_entries.is_empty() {
            entries.extend(derived_entries);
            blobs.push(record.encoded.clone());
        }
    }
    Ok((entries, blobs))
}

/// Returns the entries that the records in `blob` stand for.
pub fn derive_entries(operator: &PublicKey, blob: &[u8]) -> Result<Vec<Arc<Entry>>, EntryError> {
    let records = verify_records(operator, blob)?;
    let textless_body = match &records[..] {
        [record] => templates::decode_note(record).or_else(|| closures::decode_closure(record)),
        _ => None,
    };
    let create_body = |imported: ImportedValue| EntryBody {
        key: imported.key,
        value: imported.text.map_or(Value::Removed, |text| Value::Text {
            blob: text.compute_ref(),
            trusted_boxes: imported.trusted_boxes,
        }),
        version: imported.version,
        supersedes: Vec::new(),
        issued_unix_ms: 0,
        nonce: imported.nonce,
    };
    let blob_ref = BlobRef::compute(blob);
    let bodies = decode_values(&records).into_iter().map(create_body);
    bodies
        .chain(textless_body)
        .map(|body| Entry::import(operator, &body, blob_ref))
        .collect()
}

pub(crate) fn decode_texts(operator: &PublicKey, blob: &[u8]) -> Result<Vec<TextBlob>, EntryError> {
    let values = decode_values(&verify_records(operator, blob)?);
    Ok(values.into_iter().filter_map(|value| value.text).collect())
}

fn verify_records(operator: &PublicKey, blob: &[u8]) -> Result<Vec<Arc<Record>>, EntryError> {
    let records: Vec<_> = Record::verify_all(operator, blob)
        .collect::<Result<_, _>>()
        .map_err(|error| EntryError::Invalid(error.to_string()))?;
    // Otherwise anyone could derive entries with new IDs, by appending to a blob.
    let record_bytes: usize = records.iter().map(|record| record.encoded.len()).sum();
    if record_bytes != blob.len() {
        return Err(EntryError::Invalid(format!(
            "its blob has {} bytes, but the records in it {record_bytes}",
            blob.len()
        )));
    }
    Ok(records)
}

fn decode_values(records: &[Arc<Record>]) -> Vec<ImportedValue> {
    match records {
        [record] if record.header.key.topic.is_operator_topic() => templates::decode_values(record),
        [record] => names::decode_values(record),
        _ => Vec::new(),
    }
}

/// These accept the blobs of every release.
impl Entry {
    /// Like [`Self::verify`], but also accepts an imported entry that is derived from `blob`.
    pub fn verify_with_blob(
        operator: &PublicKey,
        encoded: &[u8],
        blob: &[u8],
    ) -> Result<Arc<Self>, EntryError> {
        match Self::verify(operator, encoded) {
            Err(EntryError::BlobRequired(expected)) => derive_entries(operator, blob)?
                .into_iter()
                .find(|entry| entry.encoded() == encoded)
                .ok_or_else(|| {
                    EntryError::Invalid(format!("it is not derived from the blob {expected:?}"))
                }),
            result => result,
        }
    }

    /// Returns the name and the text of this entry, from the bytes of [`Self::blob`].
    pub fn decode_text(&self, operator: &PublicKey, blob: &[u8]) -> Result<TextBlob, EntryError> {
        let candidates = match self.is_imported() {
            false => vec![TextBlob::decode(blob)?],
            true => decode_texts(operator, blob)?,
        };
        candidates
            .into_iter()
            .find(|text| {
                Some(text.compute_ref()) == self.body().value.get_text_ref()
                    && Some(NameHash::compute(&text.name)) == self.body().key.get_name_hash()
            })
            .ok_or_else(|| {
                EntryError::Invalid(format!("the blob lacks the text of entry {:?}", self.id()))
            })
    }
}

impl NamedTemplate {
    /// Like [`Self::decode`], for the blob of any naming, imported or not.
    pub fn decode_blob(operator: &PublicKey, blob: &[u8]) -> Option<Self> {
        let imported_text = || decode_texts(operator, blob).ok()?.pop();
        Self::verify(&TextBlob::decode(blob).ok().or_else(imported_text)?)
    }
}
