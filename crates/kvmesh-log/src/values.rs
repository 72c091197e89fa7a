//! The structured values of entries. Their encodings are stored. The modules of templates, names,
//! zones and rollouts interpret them.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use kvmesh_core::file::FileId;
use kvmesh_core::identity::{NodeId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::id::EntryId;

/// The value of a [`crate::Key::TemplateNote`]. Notes do not supersede each other. All variants
/// but the first are only imported. Their order is part of the encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// The edit of this version is a rollback, which the next rollback undoes.
    Rollback,
    /// The edit of this version dropped a staged text, and is no rollback.
    Discard,
    /// These versions replaced no text. Releases before 0.5.0 stored only those that did.
    UnchangedVersions(Vec<u64>),
    /// The edit of this version had seen these revisions, and no other of their versions.
    SeenRevisions(Vec<RevisionId>),
    /// The edit of this version had seen too few revisions to list them.
    EarlyRevision,
}

/// A version such as `2`, or one of its concurrent edits, such as `2.9f86d081`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionId {
    pub version: u64,
    /// An imported entry's nonce begins with its record's ID, so an upgrade changes no revision ID.
    pub(crate) nonce_prefix: Option<u32>,
}

/// Identifies an entry among those of its author. The order of the variants is part of the encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum NameMarker {
    /// A naming that was a file on its author's disk first, or its withdrawal. Every copy of that
    /// disk has the same tag, and signs the same entry.
    Tagged(u32),
    Imported {
        slot: u8,
        version: u64,
    },
    Signed {
        version: u64,
        id_prefix: [u8; 4],
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameCheckpoint {
    pub(crate) ended_markers: Vec<NameMarker>,
    /// Every entry with a lower version has ended, except `kept_ids` and their successors.
    pub(crate) min_version: u64,
    pub(crate) kept_ids: Vec<EntryId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayListing {
    pub address: SocketAddr,
    /// The member that last responded at `address` during a command.
    pub id: Option<NodeId>,
}

/// What the other zones know of a zone. They have neither its members nor its revocations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zone {
    pub name: String,
    pub gateways: Vec<GatewayListing>,
    /// A box of these open invitations is sent the log if it responds at a gateway's address.
    pub invitations: Vec<PublicKey>,
    /// Revoked boxes that the other fields could admit.
    pub excluded_ids: Vec<NodeId>,
    /// Whether the zone's quorum has every confirmed change of the site. Its boxes are current only then.
    pub is_linked: bool,
}

/// The two kinds are independent, so that a box which cannot load a model still gets the settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutKind {
    Model,
    Config,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolloutFile {
    /// Without a directory.
    pub name: String,
    pub id: FileId,
}

/// All that a box uses in place of its configuration file, so that it can skip any earlier rollout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    /// The model, followed by its further parts and its calibration.
    pub files: Vec<RolloutFile>,
    /// By the key of the configuration file.
    pub settings: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollout {
    /// Random. It orders the boxes, and their reports and failures count only for this ID.
    pub id: u64,
    pub target: Target,
    /// What a rollback restores. Boxes keep its files.
    pub previous_target: Target,
    pub is_rollback: bool,
    pub is_paused: bool,
    /// The rollout pauses once this share of one wave has reported a failure.
    pub pause_percent: u8,
    pub min_wave_time_s: u32,
    /// Replaces the default share of the airtime for the files.
    pub airtime_percent: Option<u8>,
}

/// What the boxes of one zone store when a gateway brings it. The operator has signed both parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredRevocation {
    /// The encoded revocation.
    pub record: bytes::Bytes,
    /// The encoded entry of [`crate::Key::KeptNames`].
    pub kept_names: bytes::Bytes,
}
