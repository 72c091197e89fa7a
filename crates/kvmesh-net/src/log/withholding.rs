//! The texts that this box has, but that only a quorum read can authorize it to send.
//! See journal/withheld-texts.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use kvmesh_log::{BlobRef, Entry};

use super::handle::Log;

pub(super) struct WithheldTexts {
    /// Of the namings that this box has loaded from flash, and may have withdrawn since.
    own_blobs: BTreeSet<BlobRef>,
    /// Whether it has texts from another zone, and may lack the revocations of its own.
    lacks_revocations: bool,
}

impl WithheldTexts {
    /// Omits the imported entries, because a merge needs their blobs, and two reads could deadlock.
    pub fn new(local_id: NodeId, stored_entries: &[Arc<Entry>]) -> Self {
        let own_entries = stored_entries.iter().filter(|entry| {
            entry.body().key.get_author() == Some(local_id) && !entry.is_imported()
        });
        Self {
            own_blobs: own_entries.filter_map(|entry| entry.blob()).collect(),
            lacks_revocations: false,
        }
    }
}

impl Log {
    /// While `lacks_revocations`, this box sends no text, because each could be the base of another.
    pub(crate) fn set_lacks_revocations(&self, lacks_revocations: bool) {
        self.inner.withheld_texts.lock().lacks_revocations = lacks_revocations;
    }

    /// Call after a quorum read, which has delivered each confirmed withdrawal.
    pub(super) fn release_own_texts(&self) {
        self.inner.withheld_texts.lock().own_blobs.clear();
    }

    pub(super) fn is_withheld(&self, blob: &BlobRef) -> bool {
        let texts = self.inner.withheld_texts.lock();
        texts.lacks_revocations || texts.own_blobs.contains(blob)
    }
}
