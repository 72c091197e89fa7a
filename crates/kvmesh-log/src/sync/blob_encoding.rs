//! The form in which a blob travels: compressed, and if possible as its difference from a base.

use std::collections::BTreeSet;

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::compression::{compress, decompress};
use kvmesh_core::digest::Digest;
use serde::{Deserialize, Serialize};

use super::messages::{Chunk, MAX_CHUNK_BYTES, compute_blob_id};
use crate::{BlobRef, MAX_BLOB_BYTES};

/// Covers the header, and DEFLATE's expansion of incompressible data.
pub const MAX_CHUNK_COUNT: usize = MAX_BLOB_BYTES / MAX_CHUNK_BYTES + 2;
const _: () = assert!(MAX_CHUNK_COUNT <= u8::MAX as usize);

const SHINGLE_BYTES: usize = 32;
const SKETCH_LENGTH: usize = 16;

#[derive(Serialize, Deserialize)]
struct Difference {
    base: Option<BlobRef>,
    /// The bytes in common with the base. DEFLATE's window reaches only 32 KB of it.
    prefix_length: u32,
    suffix_length: u32,
    /// Compressed with the rest of the base as its dictionary.
    middle: Bytes,
}

impl Difference {
    fn compute(blob: &[u8], base: &[u8]) -> Self {
        let is_equal = |(left, right): &(&u8, &u8)| left == right;
        let prefix_length = blob.iter().zip(base).take_while(is_equal).count();
        let [blob_rest, base_rest] = [blob, base].map(|bytes| &bytes[prefix_length..]);
        let pairs = blob_rest.iter().rev().zip(base_rest.iter().rev());
        let suffix_length = pairs.take_while(is_equal).count();
        let [middle, dictionary] =
            [blob_rest, base_rest].map(|bytes| &bytes[..bytes.len() - suffix_length]);
        Self {
            base: (!base.is_empty()).then(|| BlobRef::compute(base)),
            prefix_length: prefix_length as u32,
            suffix_length: suffix_length as u32,
            middle: compress(middle, dictionary).into(),
        }
    }
}

#[derive(Clone)]
pub struct EncodedBlob {
    blob: BlobRef,
    id: [u8; 4],
    bytes: Bytes,
}

impl EncodedBlob {
    /// Uses `base`, which may be empty, only if that saves a chunk.
    pub fn encode(blob: &[u8], base: &[u8]) -> Self {
        let mut bytes = encode(&Difference::compute(blob, &[]));
        let count_chunks = |bytes: &[u8]| bytes.len().div_ceil(MAX_CHUNK_BYTES);
        if !base.is_empty() && count_chunks(&bytes) > 1 {
            let difference = encode(&Difference::compute(blob, base));
            if count_chunks(&difference) < count_chunks(&bytes) {
                bytes = difference;
            }
        }
        Self::from_bytes(BlobRef::compute(blob), bytes.into())
    }

    pub(super) fn from_bytes(blob: BlobRef, bytes: Bytes) -> Self {
        let digest = Digest::compute(&bytes);
        let id = *digest.0.first_chunk().expect("a digest has 32 bytes");
        Self { blob, id, bytes }
    }

    pub fn blob(&self) -> BlobRef {
        self.blob
    }

    pub fn count_chunks(&self) -> usize {
        self.bytes.len().div_ceil(MAX_CHUNK_BYTES)
    }

    /// Returns the blob that [`Self::decode`] needs.
    pub fn get_base(&self) -> Option<BlobRef> {
        decode::<Difference>(&self.bytes).ok()?.base
    }

    /// Returns `None` unless the result is [`Self::blob`].
    pub fn decode(&self, base: &[u8]) -> Option<Bytes> {
        let difference: Difference = decode(&self.bytes).ok()?;
        let (prefix, rest) = base.split_at_checked(difference.prefix_length as usize)?;
        let dictionary_length = rest.len().checked_sub(difference.suffix_length as usize)?;
        let (dictionary, suffix) = rest.split_at(dictionary_length);
        let max_bytes = MAX_BLOB_BYTES.min(self.blob.size_bytes as usize);
        let middle = decompress(&difference.middle, dictionary, max_bytes)?;
        let blob = [prefix, &middle, suffix].concat();
        (BlobRef::compute(&blob) == self.blob).then(|| blob.into())
    }

    pub fn get_chunk(&self, index: u8) -> Option<Chunk> {
        let data = self.bytes.chunks(MAX_CHUNK_BYTES).nth(index.into())?;
        Some(Chunk {
            blob_id: compute_blob_id(&self.blob),
            encoding_id: self.id,
            index,
            chunk_count: self.count_chunks() as u8,
            data: self.bytes.slice_ref(data),
        })
    }
}

/// The smallest hashes of a blob's substrings (MinHash). Blobs with a long common part share some.
#[derive(Clone)]
pub struct BlobSketch(Vec<u32>);

impl BlobSketch {
    pub fn compute(blob: &[u8]) -> Self {
        /// 2^64 divided by the golden ratio.
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let mut hashes = BTreeSet::new();
        for shingle in blob.array_windows::<SHINGLE_BYTES>() {
            let words = shingle.as_chunks().0.iter();
            let hash = words.fold(0, |hash: u64, word| {
                (hash.rotate_left(29) ^ u64::from_le_bytes(*word)).wrapping_mul(MULTIPLIER)
            });
            let hash = (hash >> 32) as u32;
            if hashes.len() < SKETCH_LENGTH {
                hashes.insert(hash);
            } else if hashes.last() > Some(&hash) && hashes.insert(hash) {
                hashes.pop_last();
            }
        }
        Self(hashes.into_iter().collect())
    }

    pub fn count_common_hashes(&self, other: &Self) -> usize {
        self.0.iter().filter(|hash| other.0.contains(hash)).count()
    }
}
