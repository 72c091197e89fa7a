//! The bytes that an entry refers to by their hash. Replicas keep them on flash.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::codec::{DecodeError, decode_versioned, encode_versioned};
use kvmesh_core::digest::Digest;
use serde::{Deserialize, Serialize};

/// The largest blob is an imported record, which has both a text and a staged text.
pub const MAX_BLOB_BYTES: usize = kvmesh_records::MAX_RECORD_BYTES;
const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobRef {
    pub digest: Digest,
    pub size_bytes: u32,
}

impl BlobRef {
    pub fn compute(blob: &[u8]) -> Self {
        Self {
            digest: Digest::compute(blob),
            size_bytes: u32::try_from(blob.len()).unwrap_or(u32::MAX),
        }
    }
}

/// The content of a published or named template.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextBlob {
    pub name: String,
    pub text: Arc<str>,
}

impl TextBlob {
    pub fn encode(&self) -> Bytes {
        encode_versioned(FORMAT_VERSION, self).into()
    }

    pub fn compute_ref(&self) -> BlobRef {
        BlobRef::compute(&self.encode())
    }

    pub(crate) fn decode(blob: &[u8]) -> Result<Self, DecodeError> {
        decode_versioned(FORMAT_VERSION, blob)
    }
}
