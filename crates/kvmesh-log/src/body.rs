//! What an entry says, and the checks that need neither its proof nor another entry.

use std::ops::RangeInclusive;
use std::sync::Arc;

use kvmesh_core::codec::DecodeError;
use kvmesh_core::identity::{NodeId, PublicKey, SignatureError};
use kvmesh_records::{IdPrefix, MAX_MEMBER_COUNT, ZoneId};
use serde::{Deserialize, Serialize};

use crate::blob::{BlobRef, MAX_BLOB_BYTES};
use crate::id::{EntryId, NameHash};
use crate::values::{DeferredRevocation, NameCheckpoint, Note, Rollout, RolloutKind, Zone};

/// Of each list in an entry.
pub const MAX_LIST_LENGTH: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum EntryError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error("invalid log entry: {0}")]
    Invalid(String),
    /// Pass this blob to [`crate::Entry::verify_with_blob`].
    #[error("an imported log entry can only be verified with its blob {0:?}")]
    BlobRequired(BlobRef),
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
    /// The closures of this invitation.
    Roster(PublicKey),
    /// The model or the settings of every box.
    Rollout(RolloutKind),
    /// The revocation of this box, which was signed while its zone was unreachable.
    DeferredRevocation(ZoneId, NodeId),
}

impl Key {
    /// Whether gateways pass its entries to the other zones.
    pub fn is_site_wide(&self) -> bool {
        match self {
            Self::Template(_)
            | Self::StagedTemplate(_)
            | Self::TemplateNote(_)
            | Self::ClientProfile(_)
            | Self::Rollout(_)
            | Self::DeferredRevocation(..)
            | Self::Zone(_) => true,
            Self::Quorum(_)
            | Self::Roster(_)
            | Self::KeptNames(_)
            | Self::Name { .. }
            | Self::NameCheckpoint(_) => false,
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
            | Self::Roster(_)
            | Self::Zone(_)
            | Self::Rollout(_)
            | Self::DeferredRevocation(..)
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
        /// Of the encoded [`crate::TextBlob`], so equal texts of one name have equal references. To read
        /// the text, use [`crate::Entry::blob`], which differs for an imported entry.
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
    /// The boxes that a closed invitation admits, in ascending order.
    Roster(Arc<[IdPrefix]>),
    Rollout(Box<Rollout>),
    DeferredRevocation(Box<DeferredRevocation>),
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

    pub(crate) fn is_removal(&self) -> bool {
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
    pub(crate) fn validate(&self) -> Result<(), EntryError> {
        let list_length = match (&self.key, &self.value) {
            (Key::Quorum(_), Value::Members { members, .. }) if !members.is_empty() => {
                members.len()
            }
            (Key::KeptNames(_), Value::Entries(ids)) => ids.len(),
            (Key::KeptNames(_), Value::AllEntries) => 0,
            (Key::Roster(_), Value::Roster(ids)) if ids.is_sorted() => {
                check_limit("roster length", ids.len(), MAX_MEMBER_COUNT).map(|()| 0)?
            }
            (key, Value::Text { trusted_boxes, .. }) if key.get_name_hash().is_some() => {
                trusted_boxes.len()
            }
            (key, Value::Removed) if key.get_name_hash().is_some() => 0,
            (Key::StagedTemplate(_), Value::StagingEnd) => 0,
            (Key::DeferredRevocation(..), Value::DeferredRevocation(_)) => 0,
            (Key::TemplateNote(_), Value::Note(_)) | (Key::Zone(_), Value::Removed) => 0,
            (Key::Zone(id), Value::Zone(zone)) => zone.validate(*id).map(|()| 0)?,
            (Key::Rollout(kind), Value::Rollout(rollout)) => rollout.validate(*kind).map(|()| 0)?,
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

pub(crate) fn check_limit(parameter: &str, actual: usize, limit: usize) -> Result<(), EntryError> {
    if actual > limit {
        return Err(EntryError::Invalid(format!(
            "{parameter} {actual} exceeds the limit of {limit}"
        )));
    }
    Ok(())
}
