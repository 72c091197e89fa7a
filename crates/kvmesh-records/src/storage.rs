//! Stores records in immutable segment files. A save writes the new records, and rewrites only
//! segments that are largely outdated or too numerous.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use kvmesh_core::identity::PublicKey;
use kvmesh_platform::{Disk, TEMPORARY_SUFFIX};

use crate::record::{Record, RecordId};
use crate::record_file::{commit_record_file, decode_record_file};
use crate::seed_members::SeedMembers;
use crate::topic::Topic;

pub(crate) const DIRECTORY: &str = "records";
const SMALL_SEGMENT_BYTES: usize = 64 << 10;
const MAX_SMALL_SEGMENT_COUNT: usize = 16;
/// Of a segment's size to that of its current records. A save rewrites a segment beyond it.
const MAX_SEGMENT_OVERHEAD: f64 = 1.6;
/// The same for all segments. Beyond it, a save is due at once, so that the files stay within twice
/// the current records, with their headers.
const MAX_TOTAL_OVERHEAD: f64 = 1.8;

struct Segment {
    ids: Vec<RecordId>,
    size_bytes: usize,
    /// Below this `removed_bytes`, the segment is certainly within [`MAX_SEGMENT_OVERHEAD`].
    next_check_removed_bytes: u64,
    /// Whether the next save replaces it, however much of it is current.
    is_expired: bool,
}

#[derive(Default)]
pub struct Storage {
    segments: BTreeMap<u64, Segment>,
    next_segment_index: u64,
    /// Replaced segments whose removal failed. The next save repeats it.
    undeleted_indexes: Vec<u64>,
    /// The segments whose read failed at the start.
    pub unread_indexes: Vec<u64>,
    pub seed_members: SeedMembers,
}

pub fn format_segment_path(segment_index: u64) -> String {
    format!("{DIRECTORY}/{segment_index:010}")
}

fn count_members(records: &[Arc<Record>]) -> usize {
    let keys = records.iter().map(|record| record.header.key);
    BTreeSet::from_iter(keys.filter(|key| key.topic == Topic::Membership)).len()
}

impl Storage {
    /// Returns the intact records in key order. Peers replace the damaged ones.
    pub async fn load(
        disk: &dyn Disk,
        operator: &PublicKey,
    ) -> io::Result<(Self, Vec<Arc<Record>>)> {
        let mut storage = Self::default();
        let mut records = Vec::new();
        for file in disk.list(DIRECTORY).await? {
            let path = format!("{DIRECTORY}/{}", file.name);
            if file.name.ends_with(TEMPORARY_SUFFIX) {
                // A read-only disk must not prevent the start.
                let _ = disk.remove(&path).await;
            }
            let Ok(index) = file.name.parse::<u64>() else {
                continue;
            };
            storage.next_segment_index = storage.next_segment_index.max(index.wrapping_add(1));
            match disk.read(&path).await {
                Ok(content) => records.extend(storage.add_segment(index, &content, operator)),
                Err(error) => {
                    tracing::warn!(path, %error, "cannot read a record segment; retrying");
                    storage.unread_indexes.push(index);
                }
            }
        }
        storage.seed_members = match SeedMembers::load(disk, operator).await {
            // The file only repeats records of the segments.
            Err(_) if storage.unread_indexes.is_empty() && count_members(&records) > 1 => {
                SeedMembers::default()
            }
            result => result?,
        };
        records.extend(storage.seed_members.0.iter().cloned());
        records.sort_by_key(|record| (record.header.key, std::cmp::Reverse(record.header.version)));
        Ok((storage, records))
    }

    /// Returns the intact records of `content`.
    pub fn add_segment(
        &mut self,
        index: u64,
        content: &[u8],
        operator: &PublicKey,
    ) -> Vec<Arc<Record>> {
        let Some((intact, size_bytes)) =
            decode_record_file(&format_segment_path(index), content, operator)
        else {
            return Vec::new();
        };
        let segment = Segment {
            ids: intact.iter().map(|record| record.id).collect(),
            size_bytes,
            next_check_removed_bytes: 0,
            is_expired: false,
        };
        self.segments.insert(index, segment);
        intact
    }

    /// Once the current records are smaller than this, a save is due.
    pub fn compute_min_current_bytes(&self) -> usize {
        let sizes = self.segments.values().map(|segment| segment.size_bytes);
        (sizes.sum::<usize>() as f64 / MAX_TOTAL_OVERHEAD) as usize
    }

    /// Makes the next save replace the segments that have any of `ids`.
    pub fn expire_segments(&mut self, ids: &BTreeSet<RecordId>) {
        for segment in self.segments.values_mut() {
            segment.is_expired |= segment.ids.iter().any(|id| ids.contains(id));
        }
    }

    /// Returns the segments that the next save should replace, and the records in them for which
    /// `get_current` returns a record. `removed_bytes` sums all records that ever ceased to be current.
    pub fn plan_compaction(
        &mut self,
        removed_bytes: u64,
        get_current: impl Fn(&RecordId) -> Option<Arc<Record>>,
    ) -> (Vec<u64>, Vec<Arc<Record>>) {
        let is_small = |segment: &Segment| segment.size_bytes < SMALL_SEGMENT_BYTES;
        let merges_small = self
            .segments
            .values()
            .filter(|segment| is_small(segment))
            .count()
            >= MAX_SMALL_SEGMENT_COUNT;
        let (mut indices, mut records) = (Vec::new(), Vec::new());
        for (&index, segment) in &mut self.segments {
            let is_merged = segment.is_expired || (merges_small && is_small(segment));
            if !is_merged && removed_bytes < segment.next_check_removed_bytes {
                continue;
            }
            let current: Vec<_> = segment.ids.iter().filter_map(&get_current).collect();
            let current_bytes: usize = current.iter().map(|record| record.encoded.len()).sum();
            let min_current_bytes = (segment.size_bytes as f64 / MAX_SEGMENT_OVERHEAD) as usize;
            if current_bytes <= min_current_bytes || is_merged {
                indices.push(index);
                records.extend(current);
            } else {
                let margin_bytes = current_bytes - min_current_bytes;
                segment.next_check_removed_bytes = removed_bytes + margin_bytes as u64;
            }
        }
        (indices, records)
    }

    /// Writes `records` durably, and then deletes the segments `replaced_indices`.
    pub async fn save(
        &mut self,
        disk: &dyn Disk,
        mut records: Vec<Arc<Record>>,
        replaced_indices: &[u64],
    ) -> io::Result<()> {
        let mut ids = BTreeSet::new();
        records.retain(|record| ids.insert(record.id));
        let mut index = self.next_segment_index;
        // A stray file with a huge index can make the counter wrap.
        while self.segments.contains_key(&index) || self.undeleted_indexes.contains(&index) {
            index = index.wrapping_add(1);
        }
        commit_record_file(disk, &format_segment_path(index), &records).await?;
        // A retry reuses the index. Otherwise each failed save could leave another temporary file,
        // and removing them all would delay the next start.
        self.next_segment_index = index.wrapping_add(1);
        let size_bytes = records.iter().map(|record| record.encoded.len()).sum();
        self.segments.insert(
            index,
            Segment {
                ids: ids.into_iter().collect(),
                size_bytes,
                next_check_removed_bytes: 0,
                is_expired: false,
            },
        );
        let undeleted_indexes = std::mem::take(&mut self.undeleted_indexes);
        for index in undeleted_indexes.iter().chain(replaced_indices) {
            self.segments.remove(index);
            // A segment that survives is loaded again, and loses to the newer versions.
            let result = disk.remove(&format_segment_path(*index)).await;
            if result.is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
                self.undeleted_indexes.push(*index);
            }
        }
        Ok(())
    }
}
