//! The sources of wrong state, which are kept across restarts.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use kvmesh_core::attestation::Provenance;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::{Disk, HeaderOrder, StateFile};
use parking_lot::Mutex;

use super::Trust;

/// Two copies, because nothing else could replace a damaged one. A reset keeps them.
pub const BLOCKLIST_PATHS: [&str; 2] = ["state/blocklist", "state/blocklist.copy"];

/// The sources of state that this box found wrong. Another box's report is for the operator to
/// assess, because it could be a false accusation.
#[derive(Default)]
pub struct Blocklist {
    sources: Mutex<Provenance>,
    /// Until both files have been read, any box may be in them, so all count as blocked.
    is_loaded: AtomicBool,
    /// The content of each of `BLOCKLIST_PATHS`, or `None` until it has been read.
    saved_sources: tokio::sync::Mutex<[Option<Provenance>; 2]>,
}

impl Trust {
    pub fn blocklist(&self) -> &Blocklist {
        &self.blocklist
    }
}

impl Blocklist {
    /// After a read error, [`Blocklist::update_files`] completes the load.
    pub async fn load(disk: &dyn Disk) -> Self {
        let blocklist = Self::default();
        let _ = blocklist.read_files(disk).await;
        blocklist
    }

    async fn read_files(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut saved_sources = self.saved_sources.lock().await;
        for (path, saved) in BLOCKLIST_PATHS.into_iter().zip(&mut *saved_sources) {
            if saved.is_none() {
                let sources = open_file(path).try_load(disk).await?.unwrap_or_default();
                self.sources.lock().merge(saved.insert(sources));
            }
        }
        self.is_loaded.store(true, Ordering::Relaxed);
        Ok(())
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded.load(Ordering::Relaxed)
    }

    pub fn contains_box(&self, id: &NodeId) -> bool {
        !self.is_loaded() || self.sources.lock().signers.contains(id)
    }

    /// Adds `sources` except for `local_id`, and returns whether any of them is new.
    pub fn insert_sources(&self, sources: &Provenance, local_id: &NodeId) -> bool {
        let mut blocked = self.sources.lock();
        let previous = blocked.clone();
        blocked.merge(sources);
        // This box may have signed an earlier, correct block that the wrong one rests on.
        blocked.signers.remove(local_id);
        *blocked != previous
    }

    pub fn intersects(&self, provenance: &Provenance) -> bool {
        !(self.is_loaded() || provenance.is_local()) || self.sources.lock().intersects(provenance)
    }

    /// Reads the files that are unread, and then replaces those that lack a source.
    pub async fn update_files(&self, disk: &dyn Disk) -> io::Result<()> {
        self.read_files(disk).await?;
        let mut saved_sources = self.saved_sources.lock().await;
        let sources = self.sources.lock().clone();
        for (path, saved) in BLOCKLIST_PATHS.into_iter().zip(&mut *saved_sources) {
            if saved.as_ref() != Some(&sources) {
                open_file(path).save(disk, &sources).await?;
                *saved = Some(sources.clone());
            }
        }
        Ok(())
    }

    pub async fn save(&self, disk: &dyn Disk) {
        if let Err(error) = self.update_files(disk).await {
            tracing::warn!("cannot save the blocklist: {error}");
        }
    }
}

fn open_file(path: &str) -> StateFile<'_> {
    StateFile {
        path,
        header_order: HeaderOrder::ChecksumFirst,
        max_read_count: 3,
    }
}
