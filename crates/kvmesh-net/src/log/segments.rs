//! Stores entries in immutable segment files. A save writes the new entries together with the
//! segments that are not much larger, so the segments' number and each entry's rewrites are
//! logarithmic, and removed entries leave the flash.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::PublicKey;
use kvmesh_log::{Entry, EntryId};
use kvmesh_platform::{Disk, commit_file_via};
use serde::{Deserialize, Serialize};

/// The log shares the directory of the records, so that a backup or a reset covers both.
pub(super) const DIRECTORY: &str = "records";
/// Of segments and blobs. The records' storage deletes it at the start.
pub(super) const TEMPORARY_PATH: &str = "records/log.tmp";
const NAME_PREFIX: &str = "log-";
const FORMAT_HEADER: &[u8] = b"kvmesh log 1\n";
const CHECKSUM_BYTES: usize = 16;

/// The first frame of a segment. The others are entries.
#[derive(Serialize, Deserialize)]
struct Manifest {
    is_voter: bool,
    entry_count: u64,
    /// The segments with the other entries, by which a lost file is noticed.
    earlier_indices: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Segments {
    ids_by_index: BTreeMap<u64, Vec<EntryId>>,
    next_index: u64,
    /// The segments whose read failed. Their files stay, because one may have a last copy.
    pub unread_indices: BTreeSet<u64>,
    /// Replaced segments whose removal failed. The next save repeats it.
    undeleted_indices: Vec<u64>,
    /// The index of the latest segment that was read or written, and its manifest.
    latest: Option<(u64, Manifest)>,
    /// Whether a segment was damaged, and no save has replaced it.
    is_damaged: bool,
}

pub(super) fn format_segment_path(index: u64) -> String {
    format!("{DIRECTORY}/{NAME_PREFIX}{index:010}")
}

pub(super) fn parse_segment_name(name: &str) -> Option<u64> {
    let index = name.strip_prefix(NAME_PREFIX)?.parse().ok()?;
    format_segment_path(index).ends_with(name).then_some(index)
}

/// An imported entry has no signature, so only this key keeps it out of another operator's mesh.
fn compute_checksum(operator: &PublicKey, data: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::keyed_hash(&operator.0, data);
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn encode_frame(operator: &PublicKey, data: &[u8]) -> Bytes {
    let checksum = &compute_checksum(operator, data)[..];
    [&(data.len() as u32).to_le_bytes(), checksum, data]
        .concat()
        .into()
}

/// Yields `None` for a damaged frame.
fn decode_frames<'a>(
    operator: &PublicKey,
    mut bytes: &'a [u8],
) -> impl Iterator<Item = Option<&'a [u8]>> {
    std::iter::from_fn(move || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_at_checked(CHECKSUM_BYTES)?;
        let (data, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        bytes = rest;
        Some((checksum == compute_checksum(operator, data)).then_some(data))
    })
}

impl Segments {
    /// Returns the intact entries of the segment `index`, whose read has given `content`.
    pub fn add_segment(
        &mut self,
        index: u64,
        content: io::Result<Bytes>,
        operator: &PublicKey,
    ) -> Vec<Arc<Entry>> {
        self.next_index = self.next_index.max(index.wrapping_add(1));
        let path = format_segment_path(index);
        let content = match content {
            Ok(content) => content,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Bytes::new(),
            Err(error) => {
                if self.unread_indices.insert(index) {
                    tracing::warn!(path, %error, "cannot read a log segment; retrying");
                }
                return Vec::new();
            }
        };
        self.unread_indices.remove(&index);
        let mut frames = decode_frames(
            operator,
            content.get(FORMAT_HEADER.len()..).unwrap_or_default(),
        );
        let manifest = frames.next().flatten();
        let manifest = manifest.and_then(|frame| decode::<Manifest>(frame).ok());
        let entries: Vec<_> = frames
            .filter_map(|frame| Entry::load(operator, frame?).ok())
            .collect();
        match manifest.filter(|manifest| manifest.entry_count == entries.len() as u64) {
            Some(_)
                if self
                    .latest
                    .as_ref()
                    .is_some_and(|(other, _)| *other > index) => {}
            Some(manifest) => self.latest = Some((index, manifest)),
            None => {
                tracing::warn!(
                    path,
                    "skipping log entries that are damaged or belong to another operator"
                );
                self.is_damaged = true;
            }
        }
        let ids = entries.iter().map(|entry| entry.id()).collect();
        self.ids_by_index.insert(index, ids);
        entries
    }

    /// Whether the flash has the whole log of a voter.
    pub fn is_voter(&self) -> bool {
        !self.has_unread_segment() && self.may_be_voter()
    }

    /// Whether the log includes a segment that could not be read.
    pub fn has_unread_segment(&self) -> bool {
        self.iter_required_unread_indices().next().is_some()
    }

    /// Omits the segments that a later manifest has dropped.
    fn iter_required_unread_indices(&self) -> impl Iterator<Item = &u64> {
        self.unread_indices.iter().filter(|index| {
            self.latest.as_ref().is_none_or(|(latest_index, manifest)| {
                *index > latest_index || manifest.earlier_indices.contains(index)
            })
        })
    }

    fn may_be_voter(&self) -> bool {
        let exists =
            |index| self.ids_by_index.contains_key(index) || self.unread_indices.contains(index);
        !self.is_damaged
            && self.latest.as_ref().is_some_and(|(_, manifest)| {
                manifest.is_voter && manifest.earlier_indices.iter().all(exists)
            })
    }

    /// Durably adds `new_ids` to the segments, and drops from those that it rewrites the entries
    /// that `stored_entries` lacks. Returns the IDs that it has written. With `marks_voter`, other
    /// boxes have supplied the confirmed entries of the unread segments, so the manifest drops those.
    pub async fn save(
        &mut self,
        disk: &dyn Disk,
        operator: &PublicKey,
        new_ids: &BTreeSet<EntryId>,
        stored_entries: &BTreeMap<EntryId, Arc<Entry>>,
        marks_voter: bool,
    ) -> io::Result<BTreeSet<EntryId>> {
        let mut ids = new_ids.clone();
        let mut replaced_indices = Vec::new();
        for (index, segment_ids) in self.ids_by_index.iter().rev() {
            if !self.is_damaged && segment_ids.len() > 2 * ids.len() {
                break;
            }
            ids.extend(segment_ids);
            replaced_indices.push(*index);
        }
        ids.retain(|id| stored_entries.contains_key(id));
        let unread_indices = self.iter_required_unread_indices().filter(|_| !marks_voter);
        let earlier_indices = self.ids_by_index.keys().chain(unread_indices);
        let manifest = Manifest {
            is_voter: marks_voter || self.may_be_voter(),
            entry_count: ids.len() as u64,
            earlier_indices: earlier_indices
                .filter(|index| !replaced_indices.contains(index))
                .copied()
                .collect(),
        };
        let frames = ids
            .iter()
            .map(|id| encode_frame(operator, stored_entries[id].encoded()));
        let parts = [
            FORMAT_HEADER.into(),
            encode_frame(operator, &encode(&manifest)),
        ];
        let mut index = self.next_index;
        // A stray file with a huge index can make the counter wrap.
        while self.ids_by_index.contains_key(&index)
            || self.unread_indices.contains(&index)
            || self.undeleted_indices.contains(&index)
        {
            index = index.wrapping_add(1);
        }
        let parts = parts.into_iter().chain(frames).collect();
        commit_file_via(disk, TEMPORARY_PATH, &format_segment_path(index), parts).await?;
        self.next_index = index.wrapping_add(1);
        self.ids_by_index
            .retain(|index, _| !replaced_indices.contains(index));
        self.ids_by_index
            .insert(index, ids.iter().copied().collect());
        self.latest = Some((index, manifest));
        self.is_damaged = false;
        replaced_indices.append(&mut self.undeleted_indices);
        for index in replaced_indices {
            let result = disk.remove(&format_segment_path(index)).await;
            if result.is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
                self.undeleted_indices.push(index);
            }
        }
        Ok(ids)
    }
}
