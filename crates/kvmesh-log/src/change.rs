//! What one command submits to a box.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_records::SignedChange;

use crate::entry::{Entry, Key};

/// Its parts are confirmed together.
#[derive(Clone, Debug, Default)]
pub struct Change {
    /// The concatenated records of revocations and closures.
    pub records: Vec<u8>,
    pub entries: Vec<Arc<Entry>>,
    pub blobs: Vec<Bytes>,
}

impl Change {
    /// Whether it only revokes boxes or closes invitations.
    pub fn is_revocation(&self) -> bool {
        let mut keys = self.entries.iter().map(|entry| entry.body().key);
        !self.records.is_empty() && keys.all(|key| matches!(key, Key::KeptNames(_)))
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
