//! Selects the entries of one author that replicas store.
//!
//! The entries have a total order, and whether one is retained depends only on the retained ones
//! above it. An insertion can thus only raise a replica's sorted list, and the highest entry that
//! one of two replicas lacks is always accepted. So they converge, whatever the author signs.

use std::cmp::Reverse;
use std::sync::Arc;

use super::checkpoint::TAGGED_WITHDRAWAL_VERSION;
use crate::body::Value;
use crate::entry::Entry;
use crate::values::NameMarker;

/// An author signs a checkpoint at this number of entries.
pub(super) const CHECKPOINT_ENTRY_COUNT: usize = 28;
/// Holds the entries of two disks of one box that have nothing in common, with the withdrawals
/// that follow while neither can sign a checkpoint.
pub(super) const MAX_ENTRY_COUNT: usize =
    2 * (CHECKPOINT_ENTRY_COUNT + super::limits::MAX_NAME_COUNT);
/// Of the encoded entries.
pub(super) const MAX_ENCODED_BYTES: usize = 28 << 10;
/// Replicas keep the blob of each imported entry. This holds all that releases up to 0.7.0 stored.
const MAX_IMPORTED_BLOB_BYTES: usize = 320 << 10;

/// Imported entries rank above the namings from files, whose tags they may have published, and below
/// the withdrawals of such tags.
pub(super) fn get_rank(entry: &Entry) -> impl Ord + use<> {
    let body = entry.body();
    let version = match entry.is_imported() {
        true => TAGGED_WITHDRAWAL_VERSION,
        false => body.version,
    };
    let is_signed = !entry.is_imported();
    (version, is_signed, body.version, body.nonce, entry.id())
}

/// `entries` have one author.
pub(crate) fn select_retained(mut entries: Vec<Arc<Entry>>) -> Vec<Arc<Entry>> {
    entries.sort_by_key(|entry| Reverse(get_rank(entry)));
    entries.dedup();
    let mut retained_entries: Vec<Arc<Entry>> = Vec::new();
    let mut encoded_bytes = 0;
    let mut imported_blob_bytes = 0;
    for entry in entries {
        if retained_entries
            .iter()
            .any(|newer| has_ended(newer, &entry))
        {
            continue;
        }
        encoded_bytes += entry.encoded().len();
        if let Some(blob) = entry.blob().filter(|_| entry.is_imported()) {
            imported_blob_bytes += blob.size_bytes as usize;
        }
        let is_full = retained_entries.len() == MAX_ENTRY_COUNT
            || encoded_bytes > MAX_ENCODED_BYTES
            || imported_blob_bytes > MAX_IMPORTED_BLOB_BYTES;
        // A withdrawal ranks above its naming, so the naming goes first.
        if is_full {
            break;
        }
        retained_entries.push(entry);
    }
    retained_entries
}

fn has_ended(newer: &Entry, older: &Entry) -> bool {
    match &newer.body().value {
        Value::NameCheckpoint(checkpoint) => checkpoint.has_ended(older),
        _ => NameMarker::new(newer).covers(NameMarker::new(older)),
    }
}
