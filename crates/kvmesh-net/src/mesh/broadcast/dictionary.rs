//! The dictionary of a batch, so that it carries only the bytes that the boxes lack.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_control::protocol::DictionaryId;
use kvmesh_core::compression::compress;
use kvmesh_core::digest::Digest;
use kvmesh_records::Record;

use crate::mesh::state::State;

impl State {
    /// Consists of the members' IDs, because an advertisement names up to three members.
    pub(super) fn create_dictionary(&self) -> (DictionaryId, Bytes) {
        let ids: Vec<_> = self.records.members().keys().map(|id| id.0).collect();
        let digest = Digest::compute(ids.as_flattened());
        let prefix = *digest.0.first_chunk().expect("a digest has 32 bytes");
        (DictionaryId(prefix), ids.into_flattened().into())
    }

    pub(super) fn find_dictionary(&self, id: DictionaryId) -> Option<Bytes> {
        let (own_id, dictionary) = self.create_dictionary();
        (own_id == id).then_some(dictionary)
    }

    pub(super) fn measure_compressed_bytes(&self, records: &[Arc<Record>]) -> usize {
        let (_, dictionary) = self.create_dictionary();
        compress(&concatenate_records(records), &dictionary).len()
    }
}

pub fn concatenate_records(records: &[Arc<Record>]) -> Bytes {
    let parts: Vec<&[u8]> = records.iter().map(|record| &*record.encoded).collect();
    parts.concat().into()
}
