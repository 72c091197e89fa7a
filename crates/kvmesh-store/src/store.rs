//! Saving, reading and removing blocks.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::{BlockId, BlockKey, KeyHash, PrivateSalt, Scope};
use kvmesh_core::trace::Event;
use kvmesh_platform::{
    Deferral, Disk, DiskScheduler, LockMap, Platform, READ_TIMEOUT, ReadPriority, StateFile,
    commit_file, read_optional_file, retry_until_success,
};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, OnceCell, OwnedMutexGuard, mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use crate::cipher::{Cipher, ENCRYPTED_MAGIC, OVERHEAD_BYTES};
use crate::format::{
    FileName, FormatError, count_block_file_bytes, decode_block_file, encode_block_file,
};
use crate::index::{Entry, Index};
use crate::legacy::{LegacyBlock, LegacyReads};
use crate::suspension::{RetryQueue, retry_suspended_blocks};
use crate::verification::Verifier;
use crate::{StoreChange, StoreConfig, StoreError, StoredBlock, recovery};

/// Extends the read timeout for the blocks of large models. A tenth of an SD card's rate.
const MIN_READ_BYTES_PER_S: u64 = 2_000_000;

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

#[derive(Clone)]
pub struct Store(Arc<StoreState>);

pub(crate) struct StoreState {
    pub platform: Platform,
    pub config: StoreConfig,
    /// That of `config`, or less on a small or full disk.
    pub budget_bytes: AtomicU64,
    pub budget_exceeded: Notify,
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
    pub verifier: Verifier,
    pub retry_queue: RetryQueue,
    legacy_reads: LegacyReads,
    /// Cancelled once recovery has finished.
    pub recovery_finished: CancellationToken,
    /// Notified when a failed operation may have left a file that the index lacks.
    pub sweep_request: Notify,
}

impl Store {
    /// Builds the index from file names and starts verifying the files in the background.
    /// Blocks can be read at once. Until the files can be listed, the store is empty and saves nothing.
    pub async fn open(platform: &Platform, config: StoreConfig) -> Self {
        let shared = Arc::new(StoreState {
            platform: platform.clone(),
            budget_bytes: config.budget_bytes.into(),
            budget_exceeded: Notify::new(),
            config,
            index: Mutex::default(),
            file_locks: Default::default(),
            cipher: OnceCell::new(),
            key_commit: OnceCell::new(),
            listing: OnceCell::new(),
            unchecked_paths: Mutex::default(),
            verifier: Verifier::default(),
            retry_queue: RetryQueue::default(),
            legacy_reads: LegacyReads::default(),
            recovery_finished: CancellationToken::new(),
            sweep_request: Notify::new(),
        });
        recovery::start_recovery(&shared).await;
        platform.spawn(retry_suspended_blocks(shared.clone()));
        Self(shared)
    }

    /// The salt of private keys, which a reset destroys with the cipher's key. It is empty until that
    /// key has been read or created.
    pub async fn load_private_salt(&self) -> Arc<OnceLock<PrivateSalt>> {
        if let Ok(cipher) = self.0.get_cipher().await {
            return cipher.get_salt().into();
        }
        let salt = Arc::new(OnceLock::new());
        let (shared, shared_salt) = (self.0.clone(), salt.clone());
        self.0.platform.spawn(async move {
            let action = "load the key of private blocks";
            let cipher = retry_until_success(action, || shared.get_cipher()).await;
            shared_salt.get_or_init(|| cipher.get_salt());
        });
        salt
    }

    /// Returns the parts of a file that is as private as a private block.
    pub async fn encrypt(&self, plaintext: &[u8]) -> io::Result<Vec<Bytes>> {
        self.0.encrypt_content(plaintext).await
    }

    /// Fails with `InvalidData` if `content` is damaged or has another key.
    pub async fn decrypt(&self, content: &[u8]) -> io::Result<Vec<u8>> {
        (self.0.decrypt_content(content).await).map_err(|error| match error {
            ReadError::Io(error) => error,
            ReadError::Format(error) => io::Error::new(io::ErrorKind::InvalidData, error),
        })
    }

    /// Returns the plaintext of a file that is encrypted or was saved by an earlier release. It is
    /// empty if the file is damaged, and `None` if the file is missing.
    pub async fn read_private_file(&self, path: &str) -> io::Result<Option<Bytes>> {
        match read_optional_file(&*self.0.platform.disk, path).await? {
            Some(content) if content.starts_with(&ENCRYPTED_MAGIC) => {
                match self.decrypt(&content).await {
                    Err(error) if error.kind() != io::ErrorKind::InvalidData => Err(error),
                    result => Ok(Some(result.unwrap_or_default().into())),
                }
            }
            content => Ok(content),
        }
    }

    /// Like [`StateFile::try_load`], for a file that may be encrypted.
    pub async fn load_private_state<T: DeserializeOwned>(
        &self,
        file: &StateFile<'_>,
    ) -> io::Result<Option<T>> {
        let content = self.read_private_file(file.path).await?;
        Ok(content.and_then(|content| file.decode_content(&content)))
    }

    /// Like [`StateFile::save`], but encrypts the file.
    pub fn save_private_state<'a>(
        &'a self,
        file: &StateFile<'a>,
        value: &impl Serialize,
    ) -> BoxFuture<'a, io::Result<()>> {
        let (path, plaintext) = (file.path, file.encode_content(value));
        Box::pin(async move {
            commit_file(
                &*self.0.platform.disk,
                path,
                self.encrypt(&plaintext).await?,
            )
            .await
        })
    }

    pub fn disk(&self) -> &DiskScheduler {
        &self.0.platform.disk
    }

    /// Returns `None` for a suspended block.
    pub fn get(&self, key: &BlockKey) -> Option<StoredBlock> {
        self.0.get_readable_entry(key).map(|entry| entry.block)
    }

    /// Includes suspended blocks.
    pub fn contains_hash(&self, key_hash: KeyHash) -> bool {
        self.0.index.lock().contains_hash(key_hash)
    }

    /// Includes suspended blocks, which use the budget and can be removed.
    pub fn list_blocks(&self) -> Vec<StoredBlock> {
        self.0.index.lock().list_blocks()
    }

    /// The distinct token counts of the children of `parent`, ascending. The cost does not grow
    /// with the number of children, of which the root has one per template.
    pub fn list_child_token_counts(&self, parent: &BlockKey) -> Vec<u16> {
        self.0.index.lock().list_child_token_counts(parent)
    }

    /// Includes saves in progress.
    pub fn get_used_bytes(&self) -> u64 {
        self.0.index.lock().get_used_bytes()
    }

    /// The configured budget, or less if the disk would otherwise have no room for other files.
    pub fn get_budget_bytes(&self) -> u64 {
        self.0.budget_bytes.load(Ordering::Relaxed)
    }

    /// What the indexed blocks may use beside undeleted files. Those count up to a quarter of the
    /// budget, so that a disk that deletes nothing does not lose the whole cache.
    pub fn get_eviction_budget_bytes(&self) -> u64 {
        let undeleted_bytes: u64 = self.0.index.lock().undeleted_files.values().sum();
        let budget_bytes = self.0.config.budget_bytes;
        (self.get_budget_bytes()).min(budget_bytes - undeleted_bytes.min(budget_bytes / 4))
    }

    /// Repeats failed deletions. Call this before an eviction, so that a deletable file displaces no block.
    pub async fn retry_deletions(&self) {
        if !self.0.index.lock().undeleted_files.is_empty() {
            let shared = self.0.clone();
            let operation = async move { recovery::retry_deletions(&shared).await };
            // Fails only at shutdown.
            let _ = self.0.run_to_completion(operation).await;
        }
    }

    /// Resolves when the budget has fallen below the used bytes. The owner then removes blocks.
    pub async fn wait_for_exceeded_budget(&self) {
        self.0.budget_exceeded.notified().await;
    }

    /// What `save` would charge for `block`.
    pub fn compute_size_bytes(&self, block: &VerifiedBlock) -> u64 {
        let file_bytes = count_block_file_bytes(block);
        let overhead_bytes = OVERHEAD_BYTES * usize::from(block.id().scope == Scope::Private);
        self.0
            .add_padding((file_bytes + overhead_bytes) as u64, block.id())
    }

    /// Reads with the priority of an upload.
    pub async fn read(&self, key: &BlockKey) -> Option<VerifiedBlock> {
        self.read_with_priority(key, ReadPriority::Upload).await
    }

    /// Reads and verifies a block. A missing or damaged one is removed. After any other error it
    /// is suspended: a miss, and not announced, until a retry in the background succeeds.
    pub async fn read_with_priority(
        &self,
        key: &BlockKey,
        priority: ReadPriority,
    ) -> Option<VerifiedBlock> {
        let entry = self.0.get_readable_entry(key)?;
        let _deferral = self.0.verifier.defer_for_read();
        let block = self.0.read_entry(entry, priority).await?;
        self.0.index.lock().mark_verified(&entry);
        Some(block)
    }

    /// Returns once the block is durable. Does nothing if `get` returns it.
    pub async fn save(&self, block: &VerifiedBlock) -> Result<(), StoreError> {
        self.write_block(block, false).await
    }

    /// Atomically overwrites the file of a stored block with `block`, which has another provenance.
    /// Does nothing if the block is not stored. After a failure, the block stays stored.
    pub async fn replace(&self, block: &VerifiedBlock) -> Result<(), StoreError> {
        self.write_block(block, true).await
    }

    async fn write_block(
        &self,
        block: &VerifiedBlock,
        is_replacement: bool,
    ) -> Result<(), StoreError> {
        let size_bytes = self.compute_size_bytes(block);
        let (shared, block) = (self.0.clone(), block.clone());
        let operation = async move {
            recovery::load_index(&shared).await?;
            recovery::retry_deletions(&shared).await;
            shared
                .commit_block(&block, size_bytes, is_replacement)
                .await
        };
        self.0.run_to_completion(operation).await?
    }

    pub async fn remove(&self, key: &BlockKey) {
        if let Some(deletion) = self
            .0
            .get_entry(key)
            .and_then(|entry| self.0.remove_entry(entry))
        {
            deletion.await;
        }
    }

    /// The blocks with an unrecorded source that were read or verified since the last call.
    pub fn take_legacy_blocks(&self) -> Vec<LegacyBlock> {
        self.0.legacy_reads.take_blocks()
    }

    /// Resolves once such a block was read since the last call resolved.
    pub async fn wait_for_legacy_block(&self) {
        self.0.legacy_reads.wait_for_block().await;
    }

    /// Suspends `block` until `save` replaces its file. Returns `false` if that file is gone.
    pub fn quarantine_block(&self, block: &LegacyBlock) -> bool {
        self.0.suspend_entry(&block.entry).is_some()
    }

    /// Makes the block a miss that keeps its file, until `save` replaces it or the process ends.
    pub fn suspend_block(&self, key: &BlockKey) {
        if let Some(entry) = self.0.get_readable_entry(key) {
            self.0.suspend_entry(&entry);
        }
    }

    /// Yields `Added` for every block verified so far, and then every change. Private blocks are
    /// included: a subscriber that advertises blocks must check their scope.
    pub fn subscribe(&self) -> mpsc::UnboundedReceiver<StoreChange> {
        self.0.index.lock().subscribe()
    }

    /// Verifies the shared blocks among `keys` before the others that `open` found, in this order.
    pub fn prioritize_verification(&self, keys: &[BlockKey]) {
        self.0.verifier.prioritize_blocks(keys);
    }

    /// Verifies the blocks that satisfy `is_postponed` after the others, and otherwise keeps the order.
    pub fn postpone_verification(&self, is_postponed: impl Fn(&BlockKey) -> bool) {
        self.0.verifier.postpone_blocks(is_postponed);
    }

    /// Leaves the disk and the CPU to a prompt, except in the first 60 s of verification, which
    /// yields only to reads.
    pub fn defer_verification(&self) -> Deferral {
        self.0.verifier.defer_for_prompt()
    }

    /// Resolves once every block found by `open` has been verified, suspended or removed.
    pub async fn wait_until_verified(&self) {
        self.0.recovery_finished.cancelled().await;
    }
}

impl StoreState {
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

    /// A power cut during the renames can lose the key, so one that a saved block uses keeps its name.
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
        Cipher::repeat_commit(disk).await
    }

    async fn decrypt_content(&self, content: &[u8]) -> Result<Vec<u8>, ReadError> {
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

    async fn commit_block(
        &self,
        block: &VerifiedBlock,
        size_bytes: u64,
        is_replacement: bool,
    ) -> Result<(), StoreError> {
        let id = *block.id();
        let _guard = self.lock_file(&id.key).await;
        let previous_entry = self.get_entry(&id.key);
        if previous_entry.map_or(is_replacement, |entry| {
            !(is_replacement || entry.is_suspended)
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

    fn reserve_bytes(&self, size_bytes: u64) -> Result<(), StoreError> {
        let mut index = self.index.lock();
        let free_bytes = (self.config.budget_bytes).saturating_sub(index.count_occupied_bytes());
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
        (disk.read_with_timeout(&path, priority, READ_TIMEOUT.max(transfer_time))).await
    }

    /// Returns the suspended entry, or `None` if `entry` is not current.
    fn suspend_entry(&self, entry: &Entry) -> Option<Entry> {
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
            // The deletion queues behind the operations that a prompt defers.
            if priority != ReadPriority::Prompt {
                deletion.await;
            }
        }
    }

    /// If `entry` is current, removes it from the index and starts the deletion of its file.
    fn remove_entry(self: &Arc<Self>, entry: Entry) -> Option<impl Future<Output = ()>> {
        let (mut index, id) = (self.index.lock(), entry.block.id);
        if !index.is_current(&entry) {
            return None;
        }
        // A suspension has recorded the event already.
        if !entry.is_suspended {
            (self.platform.observer).record_event(Event::BlockRemoved { key: id.key });
        }
        index.remove(&id.key);
        drop(index);
        let deletion =
            recovery::remove_stale_file(self.clone(), self.get_path(id), entry.block.size_bytes);
        // Fails only at shutdown.
        Some(self.run_to_completion(deletion).map(drop))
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
