//! Entries of the log: their encoding, which is the same on the wire and on flash, and the checks
//! that need no other entry.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use kvmesh_core::codec::{DecodeError, decode_versioned, encode_versioned};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::{KeyPair, NodeId, PublicKey, Signature, SignatureError};
use kvmesh_records::ZoneId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::blob::{BlobRef, MAX_BLOB_BYTES, TextBlob};
use crate::legacy;
use crate::names::NameCheckpoint;
use crate::templates::Note;
use crate::zones::Zone;

/// Of each list in an entry.
pub const MAX_LIST_LENGTH: usize = 256;
/// Above an entry with two full lists of entry IDs.
pub const MAX_ENTRY_BYTES: usize = 9 << 10;

const FORMAT_VERSION: u8 = 1;
const SIGNATURE_CONTEXT: &str = "log entry 1";

#[derive(Debug, thiserror::Error)]
pub enum EntryError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error("invalid log entry: {0}")]
    Invalid(String),
    /// Pass this blob to [`Entry::verify_with_blob`].
    #[error("an imported log entry can only be verified with its blob {0:?}")]
    BlobRequired(BlobRef),
}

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

/// What an entry is about. The order of the variants is part of the encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    /// The text in effect of a published template, or the operator's removal of a named one.
    Template(NameHash),
    /// A separate key, so that staging through an outdated box cannot restore a replaced text.
    StagedTemplate(NameHash),
    Quorum(ZoneId),
    /// The names that outlive the revocation of this box.
    KeptNames(NodeId),
    /// A resident's naming or withdrawal. Its `author` signs it.
    Name {
        author: NodeId,
        name: NameHash,
    },
    /// Facts about the edits of a published template.
    TemplateNote(NameHash),
    /// The entries that this box has ended. It signs them.
    NameCheckpoint(NodeId),
    /// The public parts of one client's requests. Its text is JSON.
    ClientProfile(NameHash),
    /// The name and the gateways of a zone.
    Zone(ZoneId),
}

impl Key {
    /// Whether gateways pass its entries to the other zones.
    pub fn is_site_wide(&self) -> bool {
        match self {
            Self::Template(_)
            | Self::StagedTemplate(_)
            | Self::TemplateNote(_)
            | Self::ClientProfile(_)
            | Self::Zone(_) => true,
            Self::Quorum(_) | Self::KeptNames(_) | Self::Name { .. } | Self::NameCheckpoint(_) => {
                false
            }
        }
    }

    pub fn get_signer<'a>(&'a self, operator: &'a PublicKey) -> &'a PublicKey {
        match self {
            Self::Name { author, .. } | Self::NameCheckpoint(author) => author,
            _ => operator,
        }
    }

    /// Returns `None` for a key that the operator signs.
    pub fn get_author(&self) -> Option<NodeId> {
        match *self {
            Self::Name { author, .. } | Self::NameCheckpoint(author) => Some(author),
            _ => None,
        }
    }

    /// Returns the range of all [`Key::Name`] of `author`.
    pub fn get_name_range(author: NodeId) -> RangeInclusive<Self> {
        let create_key = |byte| Self::Name {
            author,
            name: NameHash([byte; 16]),
        };
        create_key(0)..=create_key(u8::MAX)
    }

    pub fn get_name_hash(&self) -> Option<NameHash> {
        match *self {
            Self::Template(name)
            | Self::StagedTemplate(name)
            | Self::Name { name, .. }
            | Self::ClientProfile(name) => Some(name),
            Self::Quorum(_)
            | Self::Zone(_)
            | Self::KeptNames(_)
            | Self::TemplateNote(_)
            | Self::NameCheckpoint(_) => None,
        }
    }
}

/// The order of the variants is part of the encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    Removed,
    Text {
        /// Of the encoded [`TextBlob`], so equal texts of one name have equal references. To read
        /// the text, use [`Entry::blob`], which differs for an imported entry.
        blob: BlobRef,
        /// The boxes that may sign a published template's state as its origin.
        trusted_boxes: Vec<NodeId>,
    },
    /// A quorum set.
    Members {
        members: Vec<NodeId>,
        phase: SetPhase,
    },
    Entries(Vec<EntryId>),
    Note(Note),
    NameCheckpoint(Box<NameCheckpoint>),
    /// An open list of kept names. It accompanies a revocation, until [`Self::Entries`] replaces it.
    AllEntries,
    /// Drops a staged text, but only together with the [`Key::Template`] entry of the same edit.
    StagingEnd,
    Zone(Box<Zone>),
}

/// A quorum set is replaced in two steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetPhase {
    Proposed,
    Complete,
}

impl Value {
    /// Identifies the name and the text.
    pub fn get_text_ref(&self) -> Option<BlobRef> {
        match self {
            Self::Text { blob, .. } => Some(*blob),
            _ => None,
        }
    }

    /// Equal texts do not conflict, whichever boxes they trust.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        match (self.get_text_ref(), other.get_text_ref()) {
            (Some(text), Some(other_text)) => text != other_text,
            _ => self != other && !(self.is_removal() && other.is_removal()),
        }
    }

    fn is_removal(&self) -> bool {
        matches!(self, Self::Removed | Self::StagingEnd)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryBody {
    pub key: Key,
    pub value: Value,
    /// Shown to users. It orders only imported entries, and a box's names for their retention.
    pub version: u64,
    /// Entries of the same key that the signer had seen. See [`crate::Register::list_seen_ids`].
    pub supersedes: Vec<EntryId>,
    /// By the clock of the client that issued the command, or 0. It orders only concurrent entries.
    pub issued_unix_ms: u64,
    /// Makes a repeated command a new entry.
    pub nonce: [u8; 16],
}

impl EntryBody {
    fn validate(&self) -> Result<(), EntryError> {
        let list_length = match (&self.key, &self.value) {
            (Key::Quorum(_), Value::Members { members, .. }) if !members.is_empty() => {
                members.len()
            }
            (Key::KeptNames(_), Value::Entries(ids)) => ids.len(),
            (Key::KeptNames(_), Value::AllEntries) => 0,
            (key, Value::Text { trusted_boxes, .. }) if key.get_name_hash().is_some() => {
                trusted_boxes.len()
            }
            (key, Value::Removed) if key.get_name_hash().is_some() => 0,
            (Key::StagedTemplate(_), Value::StagingEnd) => 0,
            (Key::TemplateNote(_), Value::Note(_)) | (Key::Zone(_), Value::Removed) => 0,
            (Key::Zone(id), Value::Zone(zone)) => zone.validate(*id).map(|()| 0)?,
            (Key::NameCheckpoint(_), Value::NameCheckpoint(checkpoint)) => {
                checkpoint.get_list_length()
            }
            (key, value) => {
                return Err(EntryError::Invalid(format!(
                    "key {key:?} cannot have the value {value:?}"
                )));
            }
        };
        check_limit("value list length", list_length, MAX_LIST_LENGTH)?;
        check_limit("supersedes length", self.supersedes.len(), MAX_LIST_LENGTH)?;
        let blob_size_bytes = self.value.get_text_ref().map_or(0, |blob| blob.size_bytes);
        check_limit("blob size_bytes", blob_size_bytes as usize, MAX_BLOB_BYTES)
    }
}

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

    /// Like [`Self::verify`], but also accepts an imported entry that is derived from `blob`.
    pub fn verify_with_blob(
        operator: &PublicKey,
        encoded: &[u8],
        blob: &[u8],
    ) -> Result<Arc<Self>, EntryError> {
        match Self::verify(operator, encoded) {
            Err(EntryError::BlobRequired(expected)) => legacy::derive_entries(operator, blob)?
                .into_iter()
                .find(|entry| entry.encoded == encoded)
                .ok_or_else(|| {
                    EntryError::Invalid(format!("it is not derived from the blob {expected:?}"))
                }),
            result => result,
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

    /// Returns the name and the text of this entry, from the bytes of [`Self::blob`].
    pub fn decode_text(&self, operator: &PublicKey, blob: &[u8]) -> Result<TextBlob, EntryError> {
        let candidates = match self.proof {
            Proof::Signature(_) => vec![TextBlob::decode(blob)?],
            Proof::Imported(_) => legacy::decode_texts(operator, blob)?,
        };
        candidates
            .into_iter()
            .find(|text| {
                Some(text.compute_ref()) == self.body.value.get_text_ref()
                    && Some(NameHash::compute(&text.name)) == self.body.key.get_name_hash()
            })
            .ok_or_else(|| {
                EntryError::Invalid(format!("the blob lacks the text of entry {:?}", self.id))
            })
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

fn check_limit(parameter: &str, actual: usize, limit: usize) -> Result<(), EntryError> {
    if actual > limit {
        return Err(EntryError::Invalid(format!(
            "{parameter} {actual} exceeds the limit of {limit}"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests;
