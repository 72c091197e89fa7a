//! The encoding of a batch, and its reassembly from chunks.

use std::collections::VecDeque;

use bytes::Bytes;
use kvmesh_control::protocol::{
    Announcement, BatchId, Chunk, DictionaryId, MAX_ANNOUNCEMENT_COUNT,
};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::compression::{compress, decompress};
use kvmesh_core::identity::NodeId;
use kvmesh_records::MAX_RECORD_BYTES;
use serde::{Deserialize, Serialize};

use crate::transport::MAX_DATAGRAM_BYTES;

/// Leaves room for the other fields of a [`Chunk`].
const MAX_CHUNK_BYTES: usize = MAX_DATAGRAM_BYTES - 24;
/// Also leaves room for a [`DictionaryId`].
pub const CHUNK_BYTES: usize = MAX_CHUNK_BYTES - 9;
/// Chunks per acknowledgement.
pub const WINDOW_SIZE: usize = 8;
/// The largest record, with the records and announcements that can accompany it.
const MAX_BATCH_BYTES: usize = MAX_RECORD_BYTES + (16 << 10);
const MAX_PARTIAL_BATCH_COUNT: usize = 8;
const MAX_COMPLETED_ID_COUNT: usize = 64;

#[derive(Serialize, Deserialize)]
pub struct Batch {
    pub source: NodeId,
    /// False for a batch of urgent records, which their origin broadcasts itself.
    pub is_paced: bool,
    /// Whether leaves acknowledge it too. Other boxes always do.
    pub is_reliable: bool,
    pub records: Bytes,
    /// Of earlier batches' records, for the boxes that missed them.
    pub announcements: Vec<Announcement>,
}

impl Batch {
    pub fn compress(&self, dictionary: &[u8]) -> Bytes {
        compress(&encode(self), dictionary).into()
    }

    pub fn decompress(compressed: &[u8], dictionary: &[u8]) -> Option<Self> {
        let encoded = decompress(compressed, dictionary, MAX_BATCH_BYTES)?;
        (decode::<Self>(&encoded).ok())
            .filter(|batch| batch.announcements.len() <= MAX_ANNOUNCEMENT_COUNT)
    }
}

#[derive(Clone)]
pub struct CompressedBatch {
    pub dictionary_id: Option<DictionaryId>,
    pub bytes: Bytes,
}

impl CompressedBatch {
    pub fn count_chunks(&self) -> usize {
        self.bytes.len().div_ceil(CHUNK_BYTES)
    }
}

/// A batch has other chunks with each dictionary.
type EncodingId = (BatchId, Option<DictionaryId>);

#[derive(Default)]
pub struct Reassembler {
    /// Newest first, like `completed_ids`.
    partial_batches: VecDeque<(EncodingId, Vec<Option<Bytes>>)>,
    completed_ids: VecDeque<BatchId>,
}

impl Reassembler {
    /// Returns the compressed batch if `chunk` completes it.
    pub fn add_chunk(
        &mut self,
        chunk: Chunk,
        dictionary_id: Option<DictionaryId>,
    ) -> Option<CompressedBatch> {
        let encoding_id = (chunk.batch_id, dictionary_id);
        if self.completed_ids.contains(&chunk.batch_id) {
            return None;
        }
        let index = (self.partial_batches.iter()).position(|(id, _)| *id == encoding_id);
        let index = index.unwrap_or_else(|| {
            let chunks = vec![None; chunk.chunk_count.into()];
            self.partial_batches.push_front((encoding_id, chunks));
            self.partial_batches.truncate(MAX_PARTIAL_BATCH_COUNT);
            0
        });
        let (_, chunks) = &mut self.partial_batches[index];
        *chunks.get_mut(usize::from(chunk.index))? =
            Some(chunk.data).filter(|data| data.len() <= MAX_CHUNK_BYTES);
        let parts: Vec<&[u8]> = chunks.iter().map(Option::as_deref).collect::<Option<_>>()?;
        let compressed = parts.concat();
        self.partial_batches.remove(index);
        self.mark_completed(chunk.batch_id);
        Some(CompressedBatch {
            dictionary_id,
            bytes: compressed.into(),
        })
    }

    pub fn mark_completed(&mut self, batch_id: BatchId) {
        self.completed_ids.push_front(batch_id);
        self.completed_ids.truncate(MAX_COMPLETED_ID_COUNT);
    }

    pub fn list_missing_indices(&self, encoding_id: EncodingId) -> Vec<u8> {
        (self.partial_batches.iter())
            .filter(|(id, _)| *id == encoding_id)
            .flat_map(|(_, chunks)| chunks.iter().zip(0..=u8::MAX))
            .filter_map(|(chunk, index)| chunk.is_none().then_some(index))
            .collect()
    }
}
