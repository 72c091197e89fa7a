//! Authentic entries of the log, and their encoding, which is the same on the wire and on flash.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use kvmesh_core::codec::{decode_versioned, encode_versioned};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::{KeyPair, PublicKey, Signature};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::blob::{BlobRef, MAX_BLOB_BYTES};
use crate::body::{EntryBody, EntryError, check_limit};
use crate::id::EntryId;

/// Above the closure of a full zone. The limits of its lists keep any other entry under 13 KB.
pub const MAX_ENTRY_BYTES: usize = 72 << 10;

const FORMAT_VERSION: u8 = 1;
const SIGNATURE_CONTEXT: &str = "log entry 1";

#[derive(Clone, Serialize, Deserialize)]
enum Proof {
    Signature(Signature),
    /// The blob has the signed records of an earlier release, from which the entry is derived.
    Imported(BlobRef),
}

/// An authentic entry.
pub struct Entry {
    id: EntryId,
    body: EntryBody,
    proof: Proof,
    encoded: Bytes,
    hash: Digest,
}

/// All live entries of the process, by hash. A box verifies a signature once however often it
/// arrives, and the boxes of a simulation share one copy. Results do not depend on it.
static LIVE_ENTRIES: Mutex<BTreeMap<Digest, Weak<Entry>>> = Mutex::new(BTreeMap::new());

impl Drop for Entry {
    fn drop(&mut self) {
        LIVE_ENTRIES.lock().remove(&self.hash);
    }
}

impl Entry {
    /// The signature covers `operator`, so that an entry is valid in one mesh only.
    pub fn sign(
        operator: &PublicKey,
        key_pair: &KeyPair,
        body: EntryBody,
    ) -> Result<Arc<Self>, EntryError> {
        let signature = key_pair.sign(SIGNATURE_CONTEXT, &(operator, &body));
        Self::verify(
            operator,
            &encode_fields(&body, &Proof::Signature(signature)),
        )
    }

    /// Fails with [`EntryError::BlobRequired`] for an imported entry.
    pub fn verify(operator: &PublicKey, encoded: &[u8]) -> Result<Arc<Self>, EntryError> {
        let entry = Self::load(operator, encoded)?;
        match entry.proof {
            Proof::Signature(_) => Ok(entry),
            Proof::Imported(blob) => Err(EntryError::BlobRequired(blob)),
        }
    }

    /// Like [`Self::verify`], but accepts an imported entry without proof. Only for entries that
    /// this replica has verified and stored itself.
    pub fn load(operator: &PublicKey, encoded: &[u8]) -> Result<Arc<Self>, EntryError> {
        check_limit("encoded length", encoded.len(), MAX_ENTRY_BYTES)?;
        let hash = Digest(blake3::keyed_hash(&operator.0, encoded).into());
        let cached = LIVE_ENTRIES.lock().get(&hash).and_then(Weak::upgrade);
        if let Some(entry) = cached {
            return Ok(entry);
        }
        let (body, proof): (EntryBody, Proof) = decode_versioned(FORMAT_VERSION, encoded)?;
        // Otherwise anyone could derive an entry with a new ID from a signed one.
        if encoded != encode_fields(&body, &proof) {
            return Err(EntryError::Invalid("non-canonical encoding".into()));
        }
        body.validate()?;
        match &proof {
            Proof::Signature(signature) => {
                let signer = body.key.get_signer(operator);
                signer.verify(SIGNATURE_CONTEXT, &(operator, &body), signature)?;
            }
            Proof::Imported(blob) => {
                check_limit("blob size_bytes", blob.size_bytes as usize, MAX_BLOB_BYTES)?;
            }
        }
        let entry = Arc::new(Self {
            id: EntryId(*hash.0.first_chunk().expect("a digest has 32 bytes")),
            body,
            proof,
            encoded: Bytes::copy_from_slice(encoded),
            hash,
        });
        LIVE_ENTRIES.lock().insert(hash, Arc::downgrade(&entry));
        Ok(entry)
    }

    /// The caller has derived `body` from the verified records in `blob`.
    pub(crate) fn import(
        operator: &PublicKey,
        body: &EntryBody,
        blob: BlobRef,
    ) -> Result<Arc<Self>, EntryError> {
        Self::load(operator, &encode_fields(body, &Proof::Imported(blob)))
    }

    pub fn id(&self) -> EntryId {
        self.id
    }

    pub fn body(&self) -> &EntryBody {
        &self.body
    }

    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// Whether the entry stands for a record of releases 0.4.0 to 0.7.0.
    pub fn is_imported(&self) -> bool {
        matches!(self.proof, Proof::Imported(_))
    }

    /// The blob that replicas store with this entry: its text, or the records that it is imported
    /// from.
    pub fn blob(&self) -> Option<BlobRef> {
        match self.proof {
            Proof::Signature(_) => self.body.value.get_text_ref(),
            Proof::Imported(blob) => Some(blob),
        }
    }

    /// Whether this entry replaces `other`, which has the same key.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.body.supersedes.contains(&other.id)
            || (self.is_imported() && other.is_imported() && self.body.version > other.body.version)
    }

    /// Of concurrent entries, the one with the highest rank is in effect.
    pub(crate) fn get_rank(&self) -> impl Ord + use<> {
        let body = &self.body;
        // A naming without a client clock outranks a withdrawal.
        let tie_rank = match self.proof {
            Proof::Signature(_) => u64::from(!body.value.is_removal()),
            Proof::Imported(_) => body.version,
        };
        let is_signed = !self.is_imported();
        (
            is_signed,
            body.issued_unix_ms,
            tie_rank,
            body.nonce,
            self.id,
        )
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for Entry {}

impl fmt::Debug for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {:?}", self.id, self.body)
    }
}

fn encode_fields(body: &EntryBody, proof: &Proof) -> Vec<u8> {
    encode_versioned(FORMAT_VERSION, &(body, proof))
}

#[cfg(test)]
mod tests;
