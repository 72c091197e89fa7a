//! The sources of wrong state, which are kept across restarts.

use kvmesh_core::attestation::Provenance;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::{Disk, HeaderOrder, StateFile};
use parking_lot::Mutex;

const BLOCKLIST_FILE: StateFile = StateFile {
    path: "state/blocklist",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 3,
};

/// The sources of state that this box found wrong. Another box's report is for the operator to
/// assess, because it could be a false accusation.
pub struct Blocklist(Mutex<Provenance>);

impl Blocklist {
    pub async fn load(disk: &dyn Disk) -> Self {
        Self(Mutex::new(
            BLOCKLIST_FILE.load(disk).await.unwrap_or_default(),
        ))
    }

    pub fn contains_box(&self, id: &NodeId) -> bool {
        self.0.lock().signers.contains(id)
    }

    /// Adds `sources` except for `local_id`, and returns whether any of them is new.
    pub fn insert_sources(&self, sources: &Provenance, local_id: &NodeId) -> bool {
        let mut blocked = self.0.lock();
        let previous = blocked.clone();
        blocked.merge(sources);
        // This box may have signed an earlier, correct block that the wrong one rests on.
        blocked.signers.remove(local_id);
        *blocked != previous
    }

    pub fn intersects(&self, provenance: &Provenance) -> bool {
        self.0.lock().intersects(provenance)
    }

    pub async fn save(&self, disk: &dyn Disk) {
        let sources = self.0.lock().clone();
        if !sources.is_local()
            && let Err(error) = BLOCKLIST_FILE.save(disk, &sources).await
        {
            tracing::warn!("cannot save {}: {error}", BLOCKLIST_FILE.path);
        }
    }
}
