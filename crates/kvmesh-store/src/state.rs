//! What all operations of a store share: the index, the cipher and the locks of the files.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use futures::TryFutureExt;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::{BlockId, BlockKey, Scope};
use kvmesh_platform::{Disk, LockMap, Platform, READ_TIMEOUT, ReadPriority};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, OwnedMutexGuard, oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::StoreConfig;
use crate::cipher::Cipher;
use crate::format::{FileName, FormatError, decode_block_file};
use crate::index::{Entry, Index};
use crate::legacy::LegacyReads;
use crate::retry_queue::RetryQueue;
use crate::verification_queue::VerificationQueue;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ReadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Format(#[from] FormatError),
}

impl ReadError {
    pub fn proves_damage(&self) -> bool {
        use io::ErrorKind::{FileTooLarge, NotFound};
        match self {
            Self::Io(error) => matches!(error.kind(), NotFound | FileTooLarge),
            Self::Format(_) => true,
        }
    }
}

pub(crate) struct StoreState {
    pub platform: Platform,
    pub config: StoreConfig,
    /// The bytes of other fingerprints' blocks. `None` if those are deleted.
    pub retained_bytes: Option<AtomicU64>,
    /// That of [`Self::get_own_budget_bytes`], or less on a small or full disk.
    pub budget_bytes: AtomicU64,
    /// What the disk has room for, whatever the budget.
    pub space_limit_bytes: AtomicU64,
    pub is_eviction_suspended: AtomicBool,
    pub has_opened_with_blocks: AtomicBool,
    pub budget_exceeded: Notify,
    /// Set, and marked as changed, whenever a read finds a shared block damaged.
    pub damage: watch::Sender<bool>,
    pub index: Mutex<Index>,
    /// Serialize the changes to one key's file. Reads take no lock: they verify what they get.
    file_locks: LockMap<BlockKey>,
    cipher: OnceCell<Cipher>,
    /// Set once the cipher's key is known to survive a power cut.
    key_commit: OnceCell<()>,
    /// Set once the index has every file. Until then, no budget could be kept.
    pub listing: OnceCell<()>,
    /// The private files that the listing found, until each is known to hold no plaintext.
    pub unchecked_paths: Mutex<BTreeSet<String>>,
    /// The staged blocks whose files have their final names, until their group's save ends.
    pub renamed_keys: Mutex<BTreeSet<BlockKey>>,
    pub verification_queue: VerificationQueue,
    pub retry_queue: RetryQueue,
    pub legacy_reads: LegacyReads,
    /// Cancelled once recovery has finished.
    pub recovery_finished: CancellationToken,
    /// Notified when a failed operation may have left a file that the index lacks.
    pub sweep_request: Notify,
}

impl StoreState {
    pub fn new(platform: &Platform, config: StoreConfig) -> Self {
        Self {
            platform: platform.clone(),
            retained_bytes: None,
            budget_bytes: config.budget_bytes.into(),
            space_limit_bytes: u64::MAX.into(),
            is_eviction_suspended: false.into(),
            has_opened_with_blocks: false.into(),
            budget_exceeded: Notify::new(),
            damage: watch::Sender::default(),
            config,
            index: Mutex::default(),
            file_locks: Default::default(),
            cipher: OnceCell::new(),
            key_commit: OnceCell::new(),
            listing: OnceCell::new(),
            unchecked_paths: Mutex::default(),
            renamed_keys: Mutex::default(),
            verification_queue: VerificationQueue::default(),
            retry_queue: RetryQueue::default(),
            legacy_reads: LegacyReads::default(),
            recovery_finished: CancellationToken::new(),
            sweep_request: Notify::new(),
        }
    }

    pub async fn get_cipher(&self) -> io::Result<&Cipher> {
        let load_or_create = async || {
            if let Some(cipher) = Cipher::load(&*self.platform.disk).await? {
                return Ok(cipher);
            }
            let cipher = Cipher::create(&self.platform).await?;
            let _ = self.key_commit.set(());
            Ok(cipher)
        };
        self.cipher.get_or_try_init(load_or_create).await
    }

    pub async fn encrypt_content(&self, plaintext: &[u8]) -> io::Result<Vec<Bytes>> {
        let cipher = self.get_cipher().await?;
        (self.key_commit.get_or_try_init(|| self.commit_key(cipher))).await?;
        Ok(cipher.encrypt(&self.platform, plaintext))
    }

    /// A key that a saved block uses is durable, and needs no copy.
    async fn commit_key(&self, cipher: &Cipher) -> io::Result<()> {
        const MAX_READ_COUNT: usize = 3;
        let (disk, blocks) = (&*self.platform.disk, self.index.lock().list_blocks());
        let private_blocks = blocks
            .iter()
            .filter(|block| block.id.scope == Scope::Private);
        for block in private_blocks.take(MAX_READ_COUNT) {
            let path = self.get_path(block.id);
            let content =
                (disk.read_with_timeout(&path, ReadPriority::Background, READ_TIMEOUT)).await;
            if content.is_ok_and(|content| cipher.decrypt(&content).is_some()) {
                return Ok(());
            }
        }
        cipher.commit_copy(disk).await
    }

    pub async fn decrypt_content(&self, content: &[u8]) -> Result<Vec<u8>, ReadError> {
        let plaintext = self.get_cipher().await?.decrypt(content);
        let plaintext = plaintext.ok_or(FormatError::Undecryptable)?;
        // Nothing is encrypted before the key's commit has succeeded.
        let _ = self.key_commit.set(());
        Ok(plaintext)
    }

    pub async fn decrypt_block(
        &self,
        id: BlockId,
        content: &[u8],
    ) -> Result<VerifiedBlock, ReadError> {
        let plaintext = self.decrypt_content(content).await?.into();
        Ok(decode_block_file(plaintext, &self.config.fingerprint, &id)?)
    }

    pub fn get_entry(&self, key: &BlockKey) -> Option<Entry> {
        self.index.lock().get(key)
    }

    pub fn get_readable_entry(&self, key: &BlockKey) -> Option<Entry> {
        self.get_entry(key).filter(|entry| !entry.is_suspended)
    }

    pub fn add_padding(&self, file_bytes: u64, id: &BlockId) -> u64 {
        file_bytes + self.config.padding_bytes_per_token as u64 * u64::from(id.token_count)
    }

    pub fn get_path(&self, id: BlockId) -> String {
        FileName::new(&self.config.fingerprint, id).to_path()
    }

    /// The configured budget, without the retained blocks of other fingerprints.
    pub fn get_own_budget_bytes(&self) -> u64 {
        let retained_bytes =
            (self.retained_bytes.as_ref()).map_or(0, |bytes| bytes.load(Ordering::Relaxed));
        self.config.budget_bytes.saturating_sub(retained_bytes)
    }

    pub async fn lock_file(&self, key: &BlockKey) -> OwnedMutexGuard<()> {
        self.file_locks.lock_key(*key).await
    }

    /// Starts `operation` as a task, which runs even if the result is dropped. A cancelled caller
    /// then cannot release a file lock while a disk operation is in flight, or leave a file that
    /// the index lacks.
    pub fn run_to_completion<T: Send + 'static>(
        &self,
        operation: impl Future<Output = T> + Send + 'static,
    ) -> impl Future<Output = io::Result<T>> {
        let (sender, receiver) = oneshot::channel();
        self.platform.spawn(async move {
            let _ = sender.send(operation.await);
        });
        receiver.map_err(|_| io::Error::other("the node is shutting down"))
    }

    /// Does not sync: a file that reappears after a power cut is verified like any other.
    /// After a failure, `size_bytes` count against the budget.
    pub async fn remove_file(&self, path: &str, size_bytes: u64) {
        if let Err(error) = self.platform.disk.remove(path).await
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot remove a block file");
            return self.record_failed_deletion(path, size_bytes);
        }
        self.index.lock().undeleted_files.remove(path);
    }

    pub fn record_failed_deletion(&self, path: &str, size_bytes: u64) {
        if size_bytes > 0 {
            (self.index.lock().undeleted_files).insert(path.to_owned(), size_bytes);
        }
        self.sweep_request.notify_one();
    }
}
