//! Reads the operator's records that closed invitations.

use std::sync::Arc;

use kvmesh_core::codec::decode;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_records::{IdPrefix, Record, Topic};

use super::import_records;
use crate::body::EntryBody;
use crate::change::Change;
use crate::roster::create_body;

pub(super) fn decode_closure(record: &Record) -> Option<EntryBody> {
    is_closure(record).then_some(())?;
    let (invitation, ids): (PublicKey, Vec<NodeId>) = decode(&record.body).ok()?;
    Some(create_body(
        invitation,
        ids.iter().map(IdPrefix::from),
        record.header.version,
    ))
}

fn is_closure(record: &Record) -> bool {
    record.header.key.topic == Topic::InvitationClosure
}

/// Releases 0.5.0 to 0.7.0 signed each closure twice. Of those in `records`, only one is imported.
pub fn is_closure_copy(record: &Record, records: &[Arc<Record>]) -> bool {
    let is_original = |other: &Arc<Record>| {
        is_closure(other) && other.body == record.body && other.is_newer_than(record)
    };
    is_closure(record) && records.iter().any(is_original)
}

/// Like [`import_records`], for the closures among `records`.
pub fn import_closures(operator: &PublicKey, records: &[Arc<Record>]) -> Change {
    let mut change = Change::default();
    for record in records {
        if is_closure(record)
            && !is_closure_copy(record, records)
            && let Ok((entries, blobs)) = import_records(operator, [record])
        {
            change.entries.extend(entries);
            change.blobs.extend(blobs);
        }
    }
    change
}
