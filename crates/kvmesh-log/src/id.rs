//! The hashes that stand for an entry and for a name.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The first 128 bits of the hash of an encoded entry, keyed with the operator's public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId(pub [u8; 16]);

impl fmt::Display for EntryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for EntryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self:.8}")
    }
}

/// Stands for a template's name, so that a peer that may be revoked can be sent any entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NameHash(pub [u8; 16]);

impl NameHash {
    pub fn compute(name: &str) -> Self {
        let hash = blake3::derive_key("kvmesh log name 1", name.as_bytes());
        Self(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}
