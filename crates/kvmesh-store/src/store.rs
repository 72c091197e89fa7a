//! The interface of the store.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::BoxFuture;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::key::{BlockKey, KeyHash, PrivateSalt, Scope};
use kvmesh_platform::{
    Deferral, DiskScheduler, Platform, ReadPriority, StateFile, commit_file, read_optional_file,
    retry_until_success,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

use crate::cipher::{ENCRYPTED_MAGIC, OVERHEAD_BYTES};
use crate::format::count_block_file_bytes;
use crate::legacy::LegacyBlock;
use crate::state::{ReadError, StoreState};
use crate::suspension::retry_suspended_blocks;
use crate::{StoreChange, StoreConfig, StoreError, StoredBlock, free_space, recovery};

#[derive(Clone)]
pub struct Store(Arc<StoreState>);

enum WriteMode {
    Save,
    Replace,
    Stage,
}

impl Store {
    /// Builds the index from file names and starts verifying the files in the background.
    /// Blocks can be read at once. Until the files can be listed, the store is empty and saves nothing.
    pub async fn open(platform: &Platform, config: StoreConfig) -> Self {
        Self::start(StoreState::new(platform, config)).await
    }

    /// For a model that replaces another only temporarily. The other models' blocks keep their
    /// files, and count against the budget.
    pub async fn open_retaining_other_models(platform: &Platform, config: StoreConfig) -> Self {
        let mut state = StoreState::new(platform, config);
        state.retained_bytes = Some(0.into());
        Self::start(state).await
    }

    async fn start(state: StoreState) -> Self {
        let shared = Arc::new(state);
        recovery::start_recovery(&shared).await;
        (shared.platform).spawn(retry_suspended_blocks(shared.clone()));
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

    /// Whether blocks of other models take a part of the budget.
    pub fn has_retained_blocks(&self) -> bool {
        self.0.get_own_budget_bytes() < self.0.config.budget_bytes
    }

    /// Follows the disk's free space now instead of within seconds.
    pub async fn update_budget(&self) {
        free_space::update_budget(&self.0).await;
    }

    /// For an owner that does not know its true budget. See [`Self::get_suspended_eviction_limit`].
    pub fn set_eviction_suspended(&self, is_suspended: bool) {
        (self.0.is_eviction_suspended).store(is_suspended, Ordering::Relaxed);
    }

    /// While eviction is suspended and the store has opened with blocks, returns what the disk has
    /// room for. The owner then removes blocks only to keep that limit, and refuses new ones instead.
    pub fn get_suspended_eviction_limit(&self) -> Option<u64> {
        let flags = [
            &self.0.is_eviction_suspended,
            &self.0.has_opened_with_blocks,
        ];
        (flags.iter().all(|flag| flag.load(Ordering::Relaxed)))
            .then(|| self.0.space_limit_bytes.load(Ordering::Relaxed))
    }

    /// What the indexed blocks may use beside undeleted files. Those count up to a quarter of the
    /// budget, so that a disk that deletes nothing does not lose the whole cache.
    pub fn get_eviction_budget_bytes(&self) -> u64 {
        let undeleted_bytes: u64 = self.0.index.lock().undeleted_files.values().sum();
        let budget_bytes = self.0.get_own_budget_bytes();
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
        let _deferral = self.0.verification_queue.defer_for_read();
        let block = self.0.read_entry(entry, priority).await?;
        self.0.index.lock().mark_verified(&entry);
        Some(block)
    }

    /// Returns once the block is durable. Does nothing if `get` returns it, even if it is only staged.
    pub async fn save(&self, block: &VerifiedBlock) -> Result<(), StoreError> {
        self.write_block(block, WriteMode::Save).await
    }

    /// Writes a shared block to a temporary file. It is then stored like any other, but neither
    /// durable nor announced before [`Store::save_staged_blocks`]. A suspended block is saved at once.
    pub async fn stage(&self, block: &VerifiedBlock) -> Result<(), StoreError> {
        assert_eq!(block.id().scope, Scope::Shared);
        self.write_block(block, WriteMode::Stage).await
    }

    pub fn list_staged_blocks(&self) -> Vec<StoredBlock> {
        let entries = self.0.index.lock().list_staged();
        entries.iter().map(|entry| entry.block).collect()
    }

    /// Returns once the staged blocks are durable. After an error, they are removed.
    pub async fn save_staged_blocks(&self) -> io::Result<()> {
        let shared = self.0.clone();
        let operation = async move { shared.save_staged_blocks().await };
        self.0.run_to_completion(operation).await?
    }

    /// Atomically overwrites the file of a stored block with `block`, which has another provenance.
    /// Does nothing if the block is not saved. After a failure, the block stays stored.
    pub async fn replace(&self, block: &VerifiedBlock) -> Result<(), StoreError> {
        self.write_block(block, WriteMode::Replace).await
    }

    async fn write_block(&self, block: &VerifiedBlock, mode: WriteMode) -> Result<(), StoreError> {
        let size_bytes = self.compute_size_bytes(block);
        let (shared, block) = (self.0.clone(), block.clone());
        let operation = async move {
            recovery::load_index(&shared).await?;
            recovery::retry_deletions(&shared).await;
            match mode {
                WriteMode::Save => shared.commit_block(&block, size_bytes, false).await,
                WriteMode::Replace => shared.commit_block(&block, size_bytes, true).await,
                WriteMode::Stage => shared.stage_block(&block, size_bytes).await,
            }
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

    /// Changes whenever a read has removed a damaged shared block.
    /// Its value tells whether that has happened since `open`.
    pub fn subscribe_to_damage(&self) -> tokio::sync::watch::Receiver<bool> {
        self.0.damage.subscribe()
    }

    /// Verifies the shared blocks among `keys` before the others that `open` found, in this order.
    /// Postponed blocks stay behind the rest.
    pub fn prioritize_verification(&self, keys: &[BlockKey]) {
        self.0.verification_queue.prioritize_blocks(keys);
    }

    /// Verifies the blocks that satisfy `is_postponed` after the others, and otherwise keeps the order.
    pub fn postpone_verification(&self, is_postponed: impl Fn(&BlockKey) -> bool) {
        self.0.verification_queue.postpone_blocks(is_postponed);
    }

    /// Leaves the disk and the CPU to a prompt, except in the first 60 s of verification, which
    /// yields only to reads.
    pub fn defer_verification(&self) -> Deferral {
        self.0.verification_queue.defer_for_prompt()
    }

    /// Resolves once every block found by `open` has been verified, suspended or removed.
    pub async fn wait_until_verified(&self) {
        self.0.recovery_finished.cancelled().await;
    }
}
