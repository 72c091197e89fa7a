//! A file of records: a header, and their concatenated encodings.

use std::io;
use std::sync::Arc;

use kvmesh_core::identity::PublicKey;
use kvmesh_platform::{Disk, commit_file};

use crate::record::Record;

const FORMAT_HEADER: &[u8] = b"kvmesh records 1\n";

/// Returns the intact records of `content` and the size of all its records in bytes, or `None` if
/// it lacks the header.
pub fn decode_record_file(
    path: &str,
    content: &[u8],
    operator: &PublicKey,
) -> Option<(Vec<Arc<Record>>, usize)> {
    let Some(encoded) = content.strip_prefix(FORMAT_HEADER) else {
        tracing::warn!(path, "skipping an unreadable record segment");
        return None;
    };
    let records: Vec<_> = Record::verify_all(operator, encoded).flatten().collect();
    if records
        .iter()
        .map(|record| record.encoded.len())
        .sum::<usize>()
        < encoded.len()
    {
        tracing::warn!(
            path,
            "skipping records that are damaged or belong to another operator"
        );
    }
    Some((records, encoded.len()))
}

pub async fn commit_record_file(
    disk: &dyn Disk,
    path: &str,
    records: &[Arc<Record>],
) -> io::Result<()> {
    let encodings = records.iter().map(|record| record.encoded.clone());
    let parts = [FORMAT_HEADER.into()]
        .into_iter()
        .chain(encodings)
        .collect();
    commit_file(disk, path, parts).await
}
