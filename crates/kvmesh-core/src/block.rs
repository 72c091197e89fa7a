//! Blocks of model state, and their verification.
//!
//! A block is a signed header and one slice per [`SLICE_TOKENS`] tokens. Each slice has its own
//! digest, so a requester can use the end of a block while it computes the start. The `Verified*`
//! types have private fields: state reaches an engine only through the checks in this file.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::attestation::Provenance;
use crate::codec::encode;
use crate::digest::{Digest, Fingerprint};
use crate::identity::{KeyPair, NodeId, Signature, SignatureError};
use crate::key::{BLOCK_TOKENS, BlockId, BlockKey};

/// Tokens in a slice: 64 KB of stand-in state, or 0.1 to 0.3 s on one link.
pub const SLICE_TOKENS: usize = 16;
/// Allows 1 MiB of state per token. A 13B model without grouped keys has 800 KiB with f16.
pub const MAX_SLICE_BYTES: usize = 16 << 20;
/// Upper bound of an encoded [`BlockHeader`].
pub const MAX_HEADER_BYTES: usize = 1024;

const SIGNATURE_CONTEXT: &str = "block header";

#[derive(Debug, thiserror::Error)]
pub enum BlockError {
    #[error("block {key:?}: fingerprint mismatch: expected {expected:?}, actual {actual:?}")]
    FingerprintMismatch {
        key: BlockKey,
        expected: Fingerprint,
        actual: Fingerprint,
    },
    #[error("block ID mismatch: expected {expected:?}, actual {actual:?}")]
    IdMismatch {
        expected: Box<BlockId>,
        actual: Box<BlockId>,
    },
    #[error("block {key:?}: the slice table does not fit {token_count} tokens")]
    InvalidSliceTable { key: BlockKey, token_count: u16 },
    #[error("block {key:?}: slice {slice_index} does not match its digest")]
    SliceMismatch { key: BlockKey, slice_index: usize },
    #[error("block {key:?}: payload length mismatch: expected {expected}, actual {actual}")]
    LengthMismatch {
        key: BlockKey,
        expected: usize,
        actual: usize,
    },
    #[error(transparent)]
    Signature(#[from] SignatureError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceEntry {
    pub length_bytes: u32,
    pub digest: Digest,
}

/// A header as read or received. Nothing in it is trusted before [`BlockHeader::verify`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHeader {
    pub fingerprint: Fingerprint,
    pub id: BlockId,
    pub slices: Vec<SliceEntry>,
    /// The box that computed the state.
    pub producer: NodeId,
    pub signature: Signature,
}

impl BlockHeader {
    pub fn verify(
        self,
        fingerprint: &Fingerprint,
        expected_id: &BlockId,
    ) -> Result<VerifiedHeader, BlockError> {
        let BlockId {
            key, token_count, ..
        } = *expected_id;
        if self.fingerprint != *fingerprint {
            return Err(BlockError::FingerprintMismatch {
                key,
                expected: *fingerprint,
                actual: self.fingerprint,
            });
        }
        if self.id != *expected_id {
            return Err(BlockError::IdMismatch {
                expected: Box::new(*expected_id),
                actual: Box::new(self.id),
            });
        }
        if usize::from(token_count) > BLOCK_TOKENS
            || self.slices.len() != count_slices(&self.id)
            || self
                .slices
                .iter()
                .any(|slice| slice.length_bytes as usize > MAX_SLICE_BYTES)
        {
            return Err(BlockError::InvalidSliceTable { key, token_count });
        }
        let content = (&self.fingerprint, &self.id, &self.slices);
        self.producer
            .verify(SIGNATURE_CONTEXT, &content, &self.signature)?;
        Ok(VerifiedHeader(Arc::new(self)))
    }

    /// Equal on all boxes that computed the block correctly.
    pub fn compute_payload_digest(&self) -> Digest {
        Digest::compute(&encode(&self.slices))
    }

    pub fn count_payload_bytes(&self) -> usize {
        self.slices
            .iter()
            .map(|slice| slice.length_bytes as usize)
            .sum()
    }
}

pub fn count_slices(id: &BlockId) -> usize {
    usize::from(id.token_count).div_ceil(SLICE_TOKENS)
}

/// The token positions of a block's slice.
pub fn get_slice_range(id: &BlockId, slice_index: usize) -> Range<usize> {
    let block_range = id.token_range();
    let start = block_range.start + slice_index * SLICE_TOKENS;
    start..block_range.end.min(start + SLICE_TOKENS)
}

/// A header with the expected fingerprint and ID, and its producer's signature.
#[derive(Clone, Debug)]
pub struct VerifiedHeader(Arc<BlockHeader>);

impl std::ops::Deref for VerifiedHeader {
    type Target = BlockHeader;

    fn deref(&self) -> &BlockHeader {
        &self.0
    }
}

impl VerifiedHeader {
    pub fn verify_slice(
        &self,
        slice_index: usize,
        bytes: Bytes,
    ) -> Result<VerifiedSlice, BlockError> {
        match self.slices.get(slice_index) {
            Some(entry) if entry.digest == Digest::compute(&bytes) => Ok(VerifiedSlice {
                token_range: get_slice_range(&self.id, slice_index),
                bytes,
            }),
            _ => Err(BlockError::SliceMismatch {
                key: self.id.key,
                slice_index,
            }),
        }
    }

    /// Verifies `payload`, the concatenation of all slices.
    pub fn verify_payload(self, mut payload: Bytes) -> Result<VerifiedBlock, BlockError> {
        let expected = self.count_payload_bytes();
        if payload.len() != expected {
            return Err(BlockError::LengthMismatch {
                key: self.id.key,
                expected,
                actual: payload.len(),
            });
        }
        let slices = (self.slices.iter().enumerate())
            .map(|(index, entry)| {
                self.verify_slice(index, payload.split_to(entry.length_bytes as usize))
            })
            .collect::<Result<_, _>>()?;
        Ok(VerifiedBlock {
            header: self,
            slices,
            provenance: Provenance::default(),
        })
    }
}

/// The state of a token range, matching the digest in a [`VerifiedHeader`].
#[derive(Clone, Debug)]
pub struct VerifiedSlice {
    token_range: Range<usize>,
    bytes: Bytes,
}

impl VerifiedSlice {
    pub fn token_range(&self) -> Range<usize> {
        self.token_range.clone()
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// A verified header with all of its slices. Cloning copies no state.
#[derive(Clone, Debug)]
pub struct VerifiedBlock {
    header: VerifiedHeader,
    slices: Arc<[VerifiedSlice]>,
    provenance: Provenance,
}

impl VerifiedBlock {
    /// Signs state that this box's engine exported, one element of `slices` per slice of `id`.
    pub fn sign(
        fingerprint: Fingerprint,
        id: BlockId,
        slices: Vec<Bytes>,
        key_pair: &KeyPair,
    ) -> Self {
        assert_eq!(slices.len(), count_slices(&id), "slice count of {id:?}");
        let entries: Vec<_> = (slices.iter())
            .map(|bytes| SliceEntry {
                length_bytes: bytes.len() as u32,
                digest: Digest::compute(bytes),
            })
            .collect();
        let signature = key_pair.sign(SIGNATURE_CONTEXT, &(&fingerprint, &id, &entries));
        let header = BlockHeader {
            fingerprint,
            id,
            slices: entries,
            producer: key_pair.public_key(),
            signature,
        };
        let slices = (slices.into_iter().enumerate())
            .map(|(index, bytes)| VerifiedSlice {
                token_range: get_slice_range(&id, index),
                bytes,
            })
            .collect();
        Self {
            header: VerifiedHeader(Arc::new(header)),
            slices,
            provenance: Provenance::default(),
        }
    }

    pub fn with_provenance(self, provenance: Provenance) -> Self {
        Self { provenance, ..self }
    }

    /// Takes a fetched `header` if it describes the same state, so that the box that computed it
    /// stays named. The block then rests on `provenance` alone, whatever preceded it here.
    pub fn adopt_header(&mut self, header: &VerifiedHeader, provenance: &Provenance) {
        if (header.id, &header.slices) == (self.header.id, &self.header.slices) {
            (self.header, self.provenance) = (header.clone(), provenance.clone());
        }
    }

    pub fn provenance(&self) -> &Provenance {
        &self.provenance
    }

    pub fn id(&self) -> &BlockId {
        &self.header.id
    }

    pub fn header(&self) -> &VerifiedHeader {
        &self.header
    }

    pub fn slices(&self) -> &[VerifiedSlice] {
        &self.slices
    }
}
