//! What one command submits to a box.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_records::SignedChange;

use crate::blob::BlobRef;
use crate::body::Key;
use crate::entry::Entry;

/// Its parts are confirmed together.
#[derive(Clone, Debug, Default)]
pub struct Change {
    /// The concatenated records of revocations.
    pub records: Vec<u8>,
    pub entries: Vec<Arc<Entry>>,
    pub blobs: Vec<Bytes>,
}

impl Change {
    /// Returns the entries that pass between zones, with their blobs.
    pub fn select_site_wide_part(&self) -> Self {
        let mut entries = self.entries.clone();
        entries.retain(|entry| entry.body().key.is_site_wide());
        let mut blobs = self.blobs.clone();
        blobs.retain(|blob| {
            let blob = Some(BlobRef::compute(blob));
            entries.iter().any(|entry| entry.blob() == blob)
        });
        Self {
            records: Vec::new(),
            entries,
            blobs,
        }
    }

    pub fn has_closure(&self) -> bool {
        self.entries
            .iter()
            .any(|entry| matches!(entry.body().key, Key::Roster(_)))
    }

    /// Whether it only revokes boxes or closes invitations.
    pub fn is_revocation(&self) -> bool {
        let mut keys = self.entries.iter().map(|entry| entry.body().key);
        (!self.records.is_empty() || self.has_closure())
            && keys.all(|key| matches!(key, Key::Roster(_) | Key::KeptNames(_) | Key::Zone(_)))
    }
}

impl From<Arc<Entry>> for Change {
    fn from(entry: Arc<Entry>) -> Self {
        Self {
            entries: vec![entry],
            ..Self::default()
        }
    }
}

impl From<SignedChange> for Change {
    fn from(change: SignedChange) -> Self {
        Self {
            records: change.encoded.into(),
            ..Self::default()
        }
    }
}
