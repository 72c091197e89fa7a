//! Chooses the dictionary of a batch, so that it carries only the bytes that the boxes lack.

use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_control::protocol::DictionaryId;
use kvmesh_core::compression::compress;
use kvmesh_core::digest::Digest;
use kvmesh_records::{Record, Topic, derive_slot};

use crate::mesh::state::State;

/// Common prefixes are compared in these units, so that a chance match decides nothing.
const PREFIX_UNIT_BYTES: usize = 256;

fn count_common_units(left: &str, right: &str) -> usize {
    let [left, right] = [left, right].map(|text| text.as_bytes().chunks_exact(PREFIX_UNIT_BYTES));
    left.zip(right)
        .take_while(|(left, right)| left == right)
        .count()
}

impl State {
    /// The previous version of the template in `record`, or else the shortest template with the
    /// longest common prefix. It has been broadcast already.
    fn find_similar_record(&self, record: &Record) -> Option<&Arc<Record>> {
        let template = record.decode_template()?;
        let is_known =
            |other: &&Arc<Record>| other.id != record.id && !self.broadcast.awaits_batch(&other.id);
        let earlier_versions = self.records.superseded().get_by_key(&record.header.key);
        let previous_version =
            (earlier_versions.iter().filter(is_known)).max_by_key(|other| other.header.version);
        previous_version.or_else(|| {
            let text = template.staged_text.or(template.text)?;
            let candidates = self.records.iter_templates().filter_map(|other| {
                let unit_count = count_common_units(&text, other.text.as_ref()?);
                let slot = (unit_count > 0).then(|| derive_slot(&other.name))?;
                let other = self.records.get_operator_record(Topic::Template, slot);
                Some((unit_count, other.filter(is_known)?))
            });
            let best = candidates.max_by_key(|(count, other)| (*count, Reverse(other.body.len())));
            best.map(|(_, other)| other)
        })
    }

    /// An advertisement names up to three members.
    fn create_member_dictionary(&self) -> (DictionaryId, Bytes) {
        let ids: Vec<_> = self.records.members().keys().map(|id| id.0).collect();
        let digest = Digest::compute(ids.as_flattened());
        let prefix = *digest.0.first_chunk().expect("a digest has 32 bytes");
        (DictionaryId::Members(prefix), ids.into_flattened().into())
    }

    pub(super) fn select_dictionary(&self, records: &[Arc<Record>]) -> (DictionaryId, Bytes) {
        match (records.iter()).find_map(|record| self.find_similar_record(record)) {
            Some(similar) => (DictionaryId::Record(similar.id), similar.encoded.clone()),
            None => self.create_member_dictionary(),
        }
    }

    pub(super) fn find_dictionary(&self, id: DictionaryId) -> Option<Bytes> {
        if let DictionaryId::Record(record_id) = id {
            return Some(self.records.get_by_id(&record_id)?.encoded.clone());
        }
        let (own_id, dictionary) = self.create_member_dictionary();
        (own_id == id).then_some(dictionary)
    }

    pub(super) fn measure_compressed_bytes(&self, records: &[Arc<Record>]) -> usize {
        let (_, dictionary) = self.select_dictionary(records);
        compress(&concatenate_records(records), &dictionary).len()
    }
}

pub fn concatenate_records(records: &[Arc<Record>]) -> Bytes {
    let parts: Vec<&[u8]> = records.iter().map(|record| &*record.encoded).collect();
    parts.concat().into()
}
