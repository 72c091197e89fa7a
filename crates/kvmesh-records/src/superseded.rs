//! The operator records that a newer one of the same key has superseded, and that boxes retain.
//!
//! Boxes before 0.5.0 store one record per key, and would download these again at every sync. So
//! they have their own digests and listing. See journal/template-history.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use crate::buckets::{BUCKET_COUNT, get_bucket_index, is_in_buckets};
use crate::content::Content;
use crate::record::{COMPATIBILITY_CLOSURE_VERSION, Record, RecordId};
use crate::template_history::SeenRevisions;
use crate::topic::RecordKey;

/// Boxes retain this many earlier revisions of each template, and this many earlier texts.
pub const HISTORY_LENGTH: u8 = 8;

pub struct SupersededRecords {
    /// Newest first.
    records_by_key: BTreeMap<RecordKey, Vec<Arc<Record>>>,
    records_by_id: BTreeMap<RecordId, Arc<Record>>,
    bucket_digests: [u64; BUCKET_COUNT],
}

impl SupersededRecords {
    pub(crate) fn new() -> Self {
        Self {
            records_by_key: BTreeMap::new(),
            records_by_id: BTreeMap::new(),
            bucket_digests: [0; BUCKET_COUNT],
        }
    }

    /// Call [`Self::evict_records`] afterwards.
    pub(crate) fn insert(&mut self, record: Arc<Record>) {
        self.toggle_digests(&record);
        self.records_by_id.insert(record.id, record.clone());
        let records = self.records_by_key.entry(record.header.key).or_default();
        records.push(record);
        records.sort_by_key(|record| Reverse((record.header.version, record.id)));
    }

    /// Removes and returns the records that `latest` supersedes and that are not retained.
    ///
    /// Whether a record is retained depends only on the newer ones and on `seen_revisions`. So boxes
    /// that exchange their records retain the same ones, whatever the order of arrival.
    pub(crate) fn evict_records(
        &mut self,
        latest: &Record,
        seen_revisions: &SeenRevisions,
    ) -> Vec<Arc<Record>> {
        let records = self.records_by_key.entry(latest.header.key).or_default();
        let max_count = usize::from(HISTORY_LENGTH) + 1;
        let (mut revision_count, mut text_digests) = (0, BTreeSet::new());
        let mut is_retained = |record: &Record| match &record.content {
            // Staging and republishing repeat a text, and must not evict an earlier one.
            Content::Template(template) => {
                revision_count += 1;
                let has_new_text =
                    (template.text_digest).is_some_and(|digest| text_digests.insert(digest));
                revision_count <= max_count || (has_new_text && text_digests.len() <= max_count)
            }
            _ => record.header.version != COMPATIBILITY_CLOSURE_VERSION,
        };
        is_retained(latest);
        let evicted: Vec<_> = records
            .extract_if(.., |record| {
                !is_retained(record) && !seen_revisions.is_unresolved(record)
            })
            .collect();
        self.remove_ids(&evicted);
        evicted
    }

    fn toggle_digests(&mut self, record: &Record) {
        let bits = u64::from_le_bytes(record.id.0);
        self.bucket_digests[get_bucket_index(record.id)] ^= bits;
    }

    fn remove_ids(&mut self, records: &[Arc<Record>]) {
        for record in records {
            self.toggle_digests(record);
            self.records_by_id.remove(&record.id);
        }
    }

    /// Newest first.
    pub fn get_by_key(&self, key: &RecordKey) -> &[Arc<Record>] {
        self.records_by_key.get(key).map_or(&[], Vec::as_slice)
    }

    pub fn get_by_id(&self, id: &RecordId) -> Option<&Arc<Record>> {
        self.records_by_id.get(id)
    }

    /// Iterates in ID order over the records in the buckets of `bucket_mask`, after `cursor`.
    pub fn iter_buckets(
        &self,
        bucket_mask: u128,
        cursor: Option<RecordId>,
    ) -> impl Iterator<Item = &Arc<Record>> {
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        (self.records_by_id.range((start, Bound::Unbounded)))
            .filter(move |(id, _)| is_in_buckets(**id, bucket_mask))
            .map(|(_, record)| record)
    }

    pub fn compute_digest(&self) -> u64 {
        (self.bucket_digests.iter()).fold(0, |digest, bucket| digest ^ bucket)
    }

    pub fn bucket_digests(&self) -> &[u64; BUCKET_COUNT] {
        &self.bucket_digests
    }
}

#[cfg(test)]
mod tests;
