//! Commits, reads, suspends and removes one block's file and its entry in the index.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::{BlockId, BlockKey, Scope};
use kvmesh_core::trace::Event;
use kvmesh_platform::{READ_TIMEOUT, ReadPriority, TEMPORARY_SUFFIX, commit_file};

use crate::cipher::ENCRYPTED_MAGIC;
use crate::format::{BLOCK_DIRECTORY, FileName, decode_block_file, encode_block_file};
use crate::index::Entry;
use crate::migration::COPY_SUFFIX;
use crate::staging::STAGING_SUFFIX;
use crate::state::{ReadError, StoreState};
use crate::{StoreError, StoredBlock};

/// Extends the read timeout for the blocks of large models. A tenth of an SD card's rate.
const MIN_READ_BYTES_PER_S: u64 = 2_000_000;

impl StoreState {
    pub async fn commit_block(
        &self,
        block: &VerifiedBlock,
        size_bytes: u64,
        is_replacement: bool,
    ) -> Result<(), StoreError> {
        let id = *block.id();
        let _guard = self.lock_file(&id.key).await;
        let previous_entry = self.get_entry(&id.key);
        if previous_entry.map_or(is_replacement, |entry| {
            entry.is_staged || !(is_replacement || entry.is_suspended)
        }) {
            return Ok(());
        }
        let previous_bytes = previous_entry.map_or(0, |entry| entry.block.size_bytes);
        let added_bytes = size_bytes.saturating_sub(previous_bytes);
        self.reserve_bytes(added_bytes)?;
        let path = self.get_path(id);
        let result = match id.scope {
            Scope::Shared => {
                commit_file(&*self.platform.disk, &path, encode_block_file(block)).await
            }
            Scope::Private => self.write_private_file(block).await,
        };
        if result.is_err() {
            // The rename may have succeeded, and no budget accounts for that file. But the file of
            // a suspended block was reported as saved, and the sweep overwrites plaintext.
            if previous_entry.is_none() && !self.may_be_plaintext(&path) {
                self.remove_file(&path, 0).await;
            }
            // A temporary file may remain too.
            self.sweep_request.notify_one();
        }
        let mut index = self.index.lock();
        index.reserved_bytes -= added_bytes;
        result?;
        if is_replacement && index.get(&id.key).is_none() {
            // The block was removed during the write, and its deletion waits for the file's lock.
            return Ok(());
        }
        (self.platform.observer).record_event(Event::BlockSaved { id });
        index.remove(&id.key);
        index.undeleted_files.remove(&path);
        let entry = index.insert(StoredBlock { id, size_bytes });
        index.mark_verified(&entry);
        Ok(())
    }

    pub fn reserve_bytes(&self, size_bytes: u64) -> Result<(), StoreError> {
        let mut index = self.index.lock();
        let free_bytes = (self.get_own_budget_bytes()).saturating_sub(index.count_occupied_bytes());
        if size_bytes > free_bytes {
            return Err(StoreError::BudgetExceeded {
                size_bytes,
                free_bytes,
            });
        }
        index.reserved_bytes += size_bytes;
        Ok(())
    }

    /// Removes or suspends a block that is unreadable, but does not announce an intact one.
    pub async fn read_entry(
        self: &Arc<Self>,
        entry: Entry,
        priority: ReadPriority,
    ) -> Option<VerifiedBlock> {
        match self.read_file(&entry, priority).await {
            Ok(block) => {
                self.legacy_reads.record_read(entry, &block);
                return Some(block);
            }
            Err(error) if error.proves_damage() => {
                self.remove_unreadable_entry(entry, &error, priority).await;
            }
            Err(error) => {
                if let Some(entry) = self.suspend_entry(&entry) {
                    let key = entry.block.id.key;
                    tracing::warn!(?key, %error, "suspending a block until it is readable");
                    self.retry_queue.schedule_retry(entry, 0);
                }
            }
        }
        None
    }

    pub async fn read_file(
        self: &Arc<Self>,
        entry: &Entry,
        priority: ReadPriority,
    ) -> Result<VerifiedBlock, ReadError> {
        let (id, path) = (entry.block.id, self.get_path(entry.block.id));
        let content = self.read_content(entry, priority).await?;
        if id.scope == Scope::Shared {
            Ok(decode_block_file(content, &self.config.fingerprint, &id)?)
        } else if content.starts_with(&ENCRYPTED_MAGIC) {
            self.unchecked_paths.lock().remove(&path);
            self.decrypt_block(id, &content).await
        } else {
            self.migrate_block(id, content, priority).await
        }
    }

    async fn read_content(&self, entry: &Entry, priority: ReadPriority) -> io::Result<Bytes> {
        let transfer_time = Duration::from_secs(entry.block.size_bytes / MIN_READ_BYTES_PER_S);
        let (disk, path) = (&self.platform.disk, self.get_path(entry.block.id));
        let timeout = READ_TIMEOUT.max(transfer_time);
        if entry.is_staged && !self.renamed_keys.lock().contains(&entry.block.id.key) {
            let staging_path = self.get_staging_path(entry.block.id);
            match disk
                .read_with_timeout(&staging_path, priority, timeout)
                .await
            {
                // The file may have been renamed meanwhile.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => return result,
            }
        }
        disk.read_with_timeout(&path, priority, timeout).await
    }

    /// Returns the suspended entry, or `None` if `entry` is not current. Removes a staged block.
    pub fn suspend_entry(self: &Arc<Self>, entry: &Entry) -> Option<Entry> {
        if entry.is_staged {
            drop(self.remove_entry(*entry));
            return None;
        }
        let (mut index, key) = (self.index.lock(), entry.block.id.key);
        index.is_current(entry).then(|| {
            (self.platform.observer).record_event(Event::BlockRemoved { key });
            index.set_suspended(entry, true)
        })
    }

    /// Commits the file again, because it may stem from an earlier process whose fsync failed.
    pub async fn resume_entry(&self, entry: &Entry) -> io::Result<()> {
        let (id, disk) = (entry.block.id, &*self.platform.disk);
        let (_guard, path) = (self.lock_file(&id.key).await, self.get_path(id));
        if self.index.lock().is_current(entry) {
            let content = self.read_content(entry, ReadPriority::Background).await?;
            commit_file(disk, &path, vec![content]).await?;
        }
        let mut index = self.index.lock();
        if index.is_current(entry) {
            (self.platform.observer).record_event(Event::BlockSaved { id });
            let entry = index.set_suspended(entry, false);
            index.mark_verified(&entry);
        }
        Ok(())
    }

    pub async fn remove_unreadable_entry(
        self: &Arc<Self>,
        entry: Entry,
        error: &ReadError,
        priority: ReadPriority,
    ) {
        // A concurrent removal also fails the read, and is no damage.
        if let Some(deletion) = self.remove_entry(entry) {
            tracing::warn!(key = ?entry.block.id.key, %error, "removing an unreadable block");
            if entry.block.id.scope == Scope::Shared {
                self.damage.send_replace(true);
            }
            // The deletion queues behind the operations that a prompt defers.
            if priority != ReadPriority::Prompt {
                deletion.await;
            }
        }
    }

    /// If `entry` is current, removes it from the index and starts the deletion of its file.
    pub fn remove_entry(self: &Arc<Self>, entry: Entry) -> Option<impl Future<Output = ()>> {
        let (mut index, id) = (self.index.lock(), entry.block.id);
        if !index.is_current(&entry) {
            return None;
        }
        if entry.is_staged {
            (self.platform.observer).record_event(Event::StagedBlockRemoved { key: id.key });
        } else if !entry.is_suspended {
            // A suspension has recorded the event already.
            (self.platform.observer).record_event(Event::BlockRemoved { key: id.key });
        }
        index.remove(&id.key);
        drop(index);
        let (store, size_bytes) = (self.clone(), entry.block.size_bytes);
        let deletion = async move {
            // A concurrent save may give a staged block's file its final name.
            if entry.is_staged {
                remove_stale_file(store.clone(), store.get_staging_path(id), size_bytes).await;
            }
            remove_stale_file(store.clone(), store.get_path(id), size_bytes).await;
        };
        // Fails only at shutdown.
        Some(self.run_to_completion(deletion).map(drop))
    }
}

/// Removes `path` unless an indexed block needs it, as it does after a new save.
pub(crate) async fn remove_stale_file(store: Arc<StoreState>, path: String, size_bytes: u64) {
    let id = parse_block_id(&path);
    let key = id.map_or_else(BlockKey::default, |id| id.key);
    let _guard = store.lock_file(&key).await;
    if let Some(entry) = store.get_entry(&key) {
        let block_path = store.get_path(entry.block.id);
        match path.strip_prefix(&block_path) {
            Some("") => return,
            Some(STAGING_SUFFIX) if entry.is_staged => return,
            Some(COPY_SUFFIX) if store.may_be_plaintext(&block_path) => {
                return store.sweep_request.notify_one();
            }
            _ => {}
        }
    }
    if id.is_some_and(|id| id.scope == Scope::Private) && store.may_be_plaintext(&path) {
        if let Err(error) = store.overwrite_plaintext(&path).await {
            tracing::warn!(%error, "cannot overwrite a private block file");
            return store.record_failed_deletion(&path, size_bytes);
        }
        store.remove_file(&format!("{path}{COPY_SUFFIX}"), 0).await;
    }
    store.remove_file(&path, size_bytes).await;
}

/// `path` is a block's file, its staged file, its copy, or a temporary file of those.
pub(crate) fn parse_block_id(path: &str) -> Option<BlockId> {
    let name = path[BLOCK_DIRECTORY.len() + 1..].trim_end_matches(STAGING_SUFFIX);
    let name = name.trim_end_matches(TEMPORARY_SUFFIX);
    Some(FileName::parse(name.trim_end_matches(COPY_SUFFIX))?.id)
}
