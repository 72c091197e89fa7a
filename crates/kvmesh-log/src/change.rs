//! What one command submits to a box.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_records::SignedChange;

use crate::entry::Entry;

/// Its parts are confirmed together.
#[derive(Clone, Debug, Default)]
pub struct Change {
    /// The concatenated records of revocations and closures.
    pub records: Vec<u8>,
    pub entries: Vec<Arc<Entry>>,
    pub blobs: Vec<Bytes>,
}

impl From<SignedChange> for Change {
    fn from(change: SignedChange) -> Self {
        Self {
            records: change.encoded.into(),
            ..Self::default()
        }
    }
}
