//! Encrypts the private blocks that releases up to 0.4.0 stored as plaintext.
//!
//! A plaintext file keeps its name until it is overwritten, so a later start or reset finds it after
//! any crash or error. Meanwhile an encrypted copy holds the block.
//! See journal/private-state-encryption.md.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::BlockId;
use kvmesh_platform::{Disk, ReadPriority, TEMPORARY_SUFFIX, commit_file};

use crate::cipher::{ENCRYPTED_MAGIC, ignore_missing_file};
use crate::format::{BLOCK_DIRECTORY, decode_block_file, encode_block_file};
use crate::state::{ReadError, StoreState};

/// Of the encrypted copy of a file that is being overwritten.
pub(crate) const COPY_SUFFIX: &str = ".encrypted";

impl StoreState {
    /// Returns the private block `id`, whose file has the unencrypted `content`, and encrypts it.
    pub async fn migrate_block(
        self: &Arc<Self>,
        id: BlockId,
        content: Bytes,
        priority: ReadPriority,
    ) -> Result<VerifiedBlock, ReadError> {
        let block = match decode_block_file(content, &self.config.fingerprint, &id) {
            Ok(block) => block,
            Err(_) => {
                self.decrypt_block(id, &self.read_copy(id, priority).await?)
                    .await?
            }
        };
        let encryption = (self.clone().encrypt_file(block.clone()))
            .unwrap_or_else(|error| tracing::warn!(%error, "cannot encrypt a private block"));
        let completion = self.run_to_completion(encryption);
        // Keeps the verification after a start from holding all such blocks in memory.
        if priority != ReadPriority::Prompt {
            completion.await?;
        }
        Ok(block)
    }

    async fn read_copy(&self, id: BlockId, priority: ReadPriority) -> io::Result<Bytes> {
        let (disk, path) = (&self.platform.disk, self.get_path(id));
        match (disk.read_with_priority(&format!("{path}{COPY_SUFFIX}"), priority)).await {
            // The copy may have replaced the file just now.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                disk.read_with_priority(&path, priority).await
            }
            result => result,
        }
    }

    async fn encrypt_file(self: Arc<Self>, block: VerifiedBlock) -> io::Result<()> {
        let _guard = self.lock_file(&block.id().key).await;
        // A removal or another read may have held the lock first.
        if self.may_be_plaintext(&self.get_path(*block.id())) {
            self.write_private_file(&block).await?;
        }
        Ok(())
    }

    /// The caller holds the file's lock.
    pub async fn write_private_file(&self, block: &VerifiedBlock) -> io::Result<()> {
        let (disk, path) = (&*self.platform.disk, self.get_path(*block.id()));
        let parts = self
            .encrypt_content(&encode_block_file(block).concat())
            .await?;
        if !self.may_be_plaintext(&path) {
            self.overwrite_plaintext(&format!("{path}{TEMPORARY_SUFFIX}"))
                .await?;
            return commit_file(disk, &path, parts).await;
        }
        let copy_path = format!("{path}{COPY_SUFFIX}");
        commit_file(disk, &copy_path, parts).await?;
        ignore_missing_file(disk.overwrite_file(&path).await)?;
        let _guard = disk.lock_directory(BLOCK_DIRECTORY).await;
        disk.rename(&copy_path, &path).await?;
        self.unchecked_paths.lock().remove(&path);
        disk.sync_directory(BLOCK_DIRECTORY).await
    }

    /// `path` belongs to a private block.
    pub fn may_be_plaintext(&self, path: &str) -> bool {
        self.unchecked_paths.lock().contains(path)
    }

    /// Must succeed before the private file `path` is removed or replaced.
    pub async fn overwrite_plaintext(&self, path: &str) -> io::Result<()> {
        let disk = &*self.platform.disk;
        if self.may_be_plaintext(path)
            && !(disk.read(path).await).is_ok_and(|content| content.starts_with(&ENCRYPTED_MAGIC))
        {
            ignore_missing_file(disk.overwrite_file(path).await)?;
        }
        self.unchecked_paths.lock().remove(path);
        Ok(())
    }
}
