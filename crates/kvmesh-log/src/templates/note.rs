//! Facts about a template's edits that their values do not show.

use serde::{Deserialize, Serialize};

use super::revision::RevisionId;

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
