//! Staged blocks: shared blocks in temporary files, which wait to be saved together.
//!
//! They can be read and count against the budget, but are not announced, and a power cut may lose them.

use std::io;
use std::sync::Arc;

use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::BlockId;
use kvmesh_core::trace::Event;
use kvmesh_platform::{Disk, ReadPriority, TEMPORARY_SUFFIX};

use crate::format::{BLOCK_DIRECTORY, encode_block_file};
use crate::index::Entry;
use crate::state::StoreState;
use crate::{StoreError, StoredBlock};

/// A file gets this suffix after the fsync of its content. Earlier releases delete it.
pub(crate) const STAGING_SUFFIX: &str = ".staged.tmp";

impl StoreState {
    pub fn get_staging_path(&self, id: BlockId) -> String {
        self.get_path(id) + STAGING_SUFFIX
    }

    pub async fn stage_block(
        &self,
        block: &VerifiedBlock,
        size_bytes: u64,
    ) -> Result<(), StoreError> {
        let id = *block.id();
        let guard = self.lock_file(&id.key).await;
        if self.get_entry(&id.key).is_some() {
            drop(guard);
            // The file of a suspended block was reported as saved, and so must be replaced atomically.
            return self.commit_block(block, size_bytes, false).await;
        }
        self.reserve_bytes(size_bytes)?;
        let (disk, path) = (&self.platform.disk, self.get_staging_path(id));
        let temporary_path = self.get_path(id) + TEMPORARY_SUFFIX;
        let write = async {
            (disk.write(&temporary_path, encode_block_file(block), true)).await?;
            disk.rename(&temporary_path, &path).await
        };
        let result = write.await;
        if result.is_err() {
            self.remove_file(&temporary_path, 0).await;
            // The rename may have succeeded.
            self.sweep_request.notify_one();
        }
        let mut index = self.index.lock();
        index.reserved_bytes -= size_bytes;
        result?;
        index.undeleted_files.remove(&path);
        (self.platform.observer).record_event(Event::BlockStaged { id });
        index.insert_staged(StoredBlock { id, size_bytes });
        Ok(())
    }

    /// Announces all blocks in one instant. After an error, they are removed.
    pub async fn save_staged_blocks(self: &Arc<Self>) -> io::Result<()> {
        let (mut entries, mut guards) = (self.index.lock().list_staged(), Vec::new());
        let recovered_count = self.index.lock().recovered_count;
        for entry in entries
            .iter()
            .filter(|entry| entry.generation < recovered_count)
        {
            // Removes the block unless it is intact.
            self.read_entry(*entry, ReadPriority::Background).await;
        }
        // In the order of the keys. All other operations hold one lock at a time.
        for entry in &entries {
            guards.push(self.lock_file(&entry.block.id.key).await);
        }
        entries.retain(|entry| self.index.lock().is_current(entry));
        let result = self.rename_staged_files(&entries).await;
        for entry in entries {
            self.renamed_keys.lock().remove(&entry.block.id.key);
            let mut index = self.index.lock();
            if result.is_err() {
                drop(index);
                drop(self.remove_entry(entry));
            } else if index.is_current(&entry) {
                let id = entry.block.id;
                (self.platform.observer).record_event(Event::BlockSaved { id });
                index.remove(&id.key);
                let entry = index.insert(entry.block);
                index.mark_verified(&entry);
            }
        }
        result
    }

    async fn rename_staged_files(&self, entries: &[Entry]) -> io::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let disk = &self.platform.disk;
        // If another commit's sync failed after these renames, this one's would succeed without them.
        let _guard = disk.lock_directory(BLOCK_DIRECTORY).await;
        for id in entries.iter().map(|entry| entry.block.id) {
            (disk.rename(&self.get_staging_path(id), &self.get_path(id))).await?;
            self.renamed_keys.lock().insert(id.key);
        }
        disk.sync_directory(BLOCK_DIRECTORY).await
    }
}
