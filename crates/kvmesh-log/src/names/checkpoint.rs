//! An author's list of its ended entries, which lets replicas delete them without forgetting a
//! withdrawal. A marker takes about 11 bytes instead of an entry's 200, and the oldest markers
//! become one number.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::body::Value;
use crate::entry::Entry;
use crate::id::EntryId;
use crate::legacy;
use crate::values::{NameCheckpoint, NameMarker};

/// The markers that remain when `min_version` rises. An entry of another disk of the author's box
/// is deleted only if the box has not seen it throughout this many later entries.
const RETAINED_MARKER_COUNT: usize = 128;
/// The surplus is for the commands that cannot read the quorum.
const MAX_MARKER_COUNT: usize = 2 * RETAINED_MARKER_COUNT;

/// The `version` of a naming that is signed from a file, and of its withdrawal. See [`NameMarker::Tagged`].
pub(super) const TAGGED_NAMING_VERSION: u64 = 0;
pub(super) const TAGGED_WITHDRAWAL_VERSION: u64 = 1;

impl NameMarker {
    pub fn new(entry: &Entry) -> Self {
        let body = entry.body();
        if entry.is_imported() {
            Self::Imported {
                slot: legacy::names::get_slot(body),
                version: body.version,
            }
        } else if body.version <= TAGGED_WITHDRAWAL_VERSION {
            let tag = body.nonce.first_chunk().expect("a nonce has 16 bytes");
            Self::Tagged(u32::from_le_bytes(*tag))
        } else {
            Self::Signed {
                version: body.version,
                id_prefix: *entry.id().0.first_chunk().expect("an ID has 16 bytes"),
            }
        }
    }

    /// Returns the value that [`NameCheckpoint::min_version`] is compared with.
    pub fn get_version(self) -> u64 {
        match self {
            Self::Signed { version, .. } => version,
            Self::Tagged(_) | Self::Imported { .. } => 0,
        }
    }

    /// Whether the entry `other` is this one, or one that this one has replaced.
    pub fn covers(self, other: Self) -> bool {
        self == other || legacy::names::is_replaced(other, self)
    }
}

impl NameCheckpoint {
    /// Returns a checkpoint that ends `ended_entries`, and what their checkpoints have ended.
    ///
    /// Only a box that `has_read_quorum` knows all its confirmed names, and may raise `min_version`.
    /// Any other gets `None` once the list of markers is full.
    pub(super) fn create(
        ended_entries: &[&Arc<Entry>],
        kept_entries: &[&Arc<Entry>],
        has_read_quorum: bool,
    ) -> Option<Self> {
        let mut markers = BTreeSet::new();
        let mut min_version = 0;
        for entry in ended_entries {
            markers.insert(NameMarker::new(entry));
            if let Value::NameCheckpoint(checkpoint) = &entry.body().value {
                markers.extend(&checkpoint.ended_markers);
                min_version = min_version.max(checkpoint.min_version);
            }
        }
        if has_read_quorum && let Some(marker) = markers.iter().nth_back(RETAINED_MARKER_COUNT) {
            min_version = min_version.max(marker.get_version().saturating_add(1));
        }
        markers.retain(|marker| marker.get_version() >= min_version);
        let kept_ids = kept_entries
            .iter()
            .filter(|entry| NameMarker::new(entry).get_version() < min_version)
            .map(|entry| entry.id());
        (markers.len() <= MAX_MARKER_COUNT).then(|| Self {
            ended_markers: markers.into_iter().collect(),
            min_version,
            kept_ids: kept_ids.collect(),
        })
    }

    pub(super) fn has_ended(&self, entry: &Entry) -> bool {
        let marker = NameMarker::new(entry);
        let is_kept = |id: &EntryId| *id == entry.id() || entry.body().supersedes.contains(id);
        (marker.get_version() < self.min_version && !self.kept_ids.iter().any(is_kept))
            || self.lists_marker(marker)
    }

    pub(super) fn lists_marker(&self, marker: NameMarker) -> bool {
        self.ended_markers.iter().any(|ended| ended.covers(marker))
    }

    /// Returns the length of its longest list.
    pub(crate) fn get_list_length(&self) -> usize {
        self.ended_markers.len().max(self.kept_ids.len())
    }
}
