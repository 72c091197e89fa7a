//! Splits a file into chunks, each of which is verified against the file's hash alone.
//!
//! An encoded chunk is a bao slice: the hash pairs on the path from the root, and then the data.

use std::io::{self, Read};

use bao_tree::io::outboard::PreOrderOutboard;
use bao_tree::io::sync::{
    CreateOutboard, DecodeResponseIter, ReadAt, encode_ranges_validated, truncate_ranges,
};
use bao_tree::iter::BaoChunk;
use bao_tree::{BaoTree, BlockSize, ChunkNum, ChunkRanges};
use bytes::Bytes;
use kvmesh_core::digest::Digest;
use kvmesh_core::file::FileId;

/// 128 KiB occupy a radio link for 0.15 to 0.6 s, and their proof adds 0.7 % in a file of 2 GB.
const BLOCK_SIZE: BlockSize = BlockSize::from_chunk_log(7);
pub const CHUNK_BYTES: usize = BLOCK_SIZE.bytes();
const HASH_PAIR_BYTES: usize = 64;
pub const MAX_ENCODED_CHUNK_BYTES: usize = CHUNK_BYTES + u64::BITS as usize * HASH_PAIR_BYTES;

pub fn count_chunks(id: &FileId) -> u64 {
    id.size_bytes.div_ceil(CHUNK_BYTES as u64).max(1)
}

/// Where one chunk is in a file, and its proof in the file of proofs.
pub(super) struct ChunkLayout {
    pub data_offset: u64,
    pub data_bytes: usize,
    pub proof_offset: u64,
    pub proof_bytes: usize,
}

impl ChunkLayout {
    /// `index` is below [`count_chunks`].
    pub fn new(id: &FileId, index: u64) -> Self {
        let (tree, ranges) = (create_tree(id), create_ranges(index));
        let nodes =
            tree.ranges_pre_order_chunks_iter_ref(truncate_ranges(&ranges, id.size_bytes), 0);
        let pair_count = (nodes.filter(|node| matches!(node, BaoChunk::Parent { .. }))).count();
        let max_pair_count = count_chunks(id).next_power_of_two().ilog2();
        let data_offset = index * CHUNK_BYTES as u64;
        Self {
            data_offset,
            data_bytes: (id.size_bytes - data_offset).min(CHUNK_BYTES as u64) as usize,
            proof_offset: index * u64::from(max_pair_count) * HASH_PAIR_BYTES as u64,
            proof_bytes: pair_count * HASH_PAIR_BYTES,
        }
    }
}

fn create_tree(id: &FileId) -> BaoTree {
    BaoTree::new(id.size_bytes, BLOCK_SIZE)
}

fn create_ranges(index: u64) -> ChunkRanges {
    let get_start = |index: u64| ChunkNum(index << BLOCK_SIZE.chunk_log());
    ChunkRanges::from(get_start(index)..get_start(index + 1))
}

pub struct VerifiedChunk {
    pub(super) index: u64,
    pub(super) layout: ChunkLayout,
    pub(super) encoded: Bytes,
}

/// Returns `None` unless `encoded` is chunk `index` of the file `id`.
pub fn verify_chunk(id: &FileId, index: u64, encoded: Bytes) -> Option<VerifiedChunk> {
    let layout = (index < count_chunks(id)).then(|| ChunkLayout::new(id, index))?;
    let ranges = create_ranges(index);
    let is_valid = encoded.len() == layout.proof_bytes + layout.data_bytes
        && DecodeResponseIter::new(id.hash.0.into(), create_tree(id), &encoded[..], &ranges)
            .all(|item| item.is_ok());
    is_valid.then_some(VerifiedChunk {
        index,
        layout,
        encoded,
    })
}

/// Encodes the chunks of a whole file. It keeps the hash tree, of 0.5 MB per GB, in memory.
pub struct ChunkEncoder(PreOrderOutboard<Vec<u8>>);

impl ChunkEncoder {
    /// Reads the first `size_bytes` of `content`.
    pub fn new(content: impl Read, size_bytes: u64) -> io::Result<Self> {
        PreOrderOutboard::create_sized(content, size_bytes, BLOCK_SIZE).map(Self)
    }

    pub fn get_file_id(&self) -> FileId {
        FileId {
            hash: Digest(self.0.root.into()),
            size_bytes: self.0.tree.size(),
        }
    }

    /// Fails if `content` has changed since [`Self::new`].
    pub fn encode_chunk(&self, content: impl ReadAt, index: u64) -> io::Result<Bytes> {
        let mut encoded = Vec::with_capacity(MAX_ENCODED_CHUNK_BYTES);
        encode_ranges_validated(content, &self.0, &create_ranges(index), &mut encoded)?;
        Ok(encoded.into())
    }
}

#[test]
fn only_the_exact_chunk_passes_verification() {
    for size_bytes in [
        0,
        1,
        1025,
        CHUNK_BYTES,
        CHUNK_BYTES + 1,
        5 * CHUNK_BYTES - 3000,
    ] {
        let content = Vec::from_iter((0..size_bytes).map(|offset| (offset % 251) as u8));
        let encoder = ChunkEncoder::new(&content[..], size_bytes as u64).unwrap();
        let id = encoder.get_file_id();
        assert_eq!(id, FileId::compute(&content[..]).unwrap());
        let mut actual_content = Vec::new();
        for index in 0..count_chunks(&id) {
            let encoded = encoder.encode_chunk(&content, index).unwrap();
            let chunk = verify_chunk(&id, index, encoded.clone()).unwrap();
            actual_content.extend_from_slice(&encoded[chunk.layout.proof_bytes..]);
            assert!(verify_chunk(&id, index + 1, encoded.clone()).is_none());
            assert!(verify_chunk(&id, index, [&encoded[..], &[0]].concat().into()).is_none());
            for offset in (0..encoded.len()).step_by(9973) {
                let mut damaged = encoded.to_vec();
                damaged[offset] ^= 1;
                assert!(verify_chunk(&id, index, damaged.into()).is_none());
            }
        }
        assert_eq!(actual_content, content);
    }
}
