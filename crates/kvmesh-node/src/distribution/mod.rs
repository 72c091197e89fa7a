//! Obtains the files of rollouts from the nearest boxes that have them, and serves them.
//! See journal/rollout-distribution.md.
//!
//! A box obtains a file's chunks in order, so its progress is one number. When its airtime budget
//! allows the next chunk, it asks its few nearest sources in turn.

mod airtime;
pub mod chunk;
mod download;
mod messages;
mod server;
mod sources;
mod storage;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::digest::Digest;
use kvmesh_core::file::FileId;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::{DiskScheduler, retry_until_success};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::environment::Environment;
use chunk::{CHUNK_BYTES, ChunkEncoder, VerifiedChunk, count_chunks, verify_chunk};
use storage::Space;

/// Of each radio channel, for the chunks of all boxes that share it.
pub const DEFAULT_AIRTIME_SHARE: f64 = 0.1;
/// For the cache to make room for the next chunk.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(20);
const EVICTION_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileState {
    /// The box reads what it has on flash.
    Verifying,
    Downloading,
    /// The file is incomplete, and its airtime share is 0.
    Paused,
    /// No box that this one has asked has the next chunk.
    NoSource,
    NoSpace {
        missing_bytes: u64,
    },
    DiskError(String),
    /// Verified and synced since this process started.
    Complete,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileStatus {
    pub verified_bytes: u64,
    pub state: FileState,
    /// At this box's airtime budget. `None` while the share is 0, and before any link is measured.
    pub remaining_time: Option<Duration>,
}

#[derive(Debug, thiserror::Error)]
pub enum AddError {
    #[error("no rollout that this box knows has a file with the hash {0}")]
    NotRequired(Digest),
    #[error("chunk {index} does not match the hash {hash}")]
    InvalidChunk { hash: Digest, index: u64 },
    #[error("the box lacks {missing_bytes} bytes of free space for the file")]
    NoSpace { missing_bytes: u64 },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// One required file.
struct Transfer {
    id: FileId,
    /// The length of the verified prefix.
    chunk_count: watch::Sender<u64>,
    airtime_share: watch::Sender<f64>,
    state: Mutex<FileState>,
    /// When a chunk last came from [`Files::add_chunk`].
    addition_time: Mutex<Option<Instant>>,
    /// The last peer that reported a longer prefix.
    offering_peer: Mutex<Option<NodeId>>,
    offer_wakeup: Notify,
    announcement_wakeup: Notify,
    removal: CancellationToken,
}

impl Transfer {
    fn get_chunk_count(&self) -> u64 {
        *self.chunk_count.borrow()
    }

    /// Extends the verified prefix, if chunk `index` is the next.
    fn record_chunk(&self, index: u64) {
        if index == self.get_chunk_count() {
            self.chunk_count.send_replace(index + 1);
        }
    }
}

struct Distributor {
    env: Arc<Environment>,
    disk: Arc<DiskScheduler>,
    transfers: Mutex<BTreeMap<Digest, Arc<Transfer>>>,
    /// Keeps a write from recreating a deleted file.
    write_lock: tokio::sync::Mutex<()>,
    deletion_wakeup: Notify,
    changes: watch::Sender<()>,
    budget: airtime::AirtimeBudget,
}

#[derive(Clone)]
pub struct Files(Arc<Distributor>);

impl Files {
    pub(crate) fn start(env: Arc<Environment>) -> Self {
        let distributor = Arc::new(Distributor {
            budget: airtime::AirtimeBudget::new(env.clone()),
            // With sharing off, the times of packets must not show that a prompt has deferred a chunk.
            disk: match env.policy.uses_peers {
                true => env.platform.disk.clone(),
                false => env.platform.disk.create_sibling().into(),
            },
            env,
            transfers: Mutex::default(),
            write_lock: Default::default(),
            deletion_wakeup: Notify::new(),
            changes: watch::Sender::default(),
        });
        let platform = &distributor.env.platform;
        platform.spawn(distributor.clone().run_deletions());
        if let Some(mesh) = &distributor.env.mesh {
            server::start_server(distributor.clone(), mesh);
        }
        Self(distributor)
    }

    /// Sets the files that this box obtains, keeps intact and serves, and deletes all others.
    /// Each has its airtime share, from 0, which downloads nothing, to 1.
    pub fn set_required_files(&self, airtime_shares: BTreeMap<FileId, f64>) {
        self.set_transfers(airtime_shares);
        self.0.deletion_wakeup.notify_one();
    }

    /// Like [`Self::set_required_files`], but deletes nothing.
    pub(crate) fn set_transfers(&self, airtime_shares: BTreeMap<FileId, f64>) {
        let mut transfers = self.0.transfers.lock();
        let is_obsolete =
            |_: &_, transfer: &mut Arc<Transfer>| !airtime_shares.contains_key(&transfer.id);
        for (_, transfer) in transfers.extract_if(.., is_obsolete) {
            transfer.removal.cancel();
        }
        for (id, share) in airtime_shares {
            let transfer = transfers.entry(id.hash).or_insert_with(|| {
                let transfer = Arc::new(Transfer {
                    id,
                    chunk_count: Default::default(),
                    airtime_share: Default::default(),
                    state: Mutex::new(FileState::Verifying),
                    addition_time: Mutex::default(),
                    offering_peer: Mutex::default(),
                    offer_wakeup: Notify::new(),
                    announcement_wakeup: Notify::new(),
                    removal: CancellationToken::new(),
                });
                download::start_transfer(self.0.clone(), transfer.clone());
                transfer
            });
            let share = if share > 0.0 { share.min(1.0) } else { 0.0 };
            (transfer.airtime_share).send_if_modified(|old| std::mem::replace(old, share) != share);
        }
    }

    /// Returns `None` unless the file is required.
    pub fn get_status(&self, id: &FileId) -> Option<FileStatus> {
        let transfer = self.0.get_transfer(&id.hash)?;
        let chunk_count = transfer.get_chunk_count();
        let remaining_chunk_count = count_chunks(&transfer.id) - chunk_count;
        let interval = (self.0.budget).estimate_chunk_interval(*transfer.airtime_share.borrow());
        Some(FileStatus {
            verified_bytes: (chunk_count * CHUNK_BYTES as u64).min(id.size_bytes),
            state: transfer.state.lock().clone(),
            remaining_time: interval.and_then(|interval| {
                Duration::try_from_secs_f64(interval.as_secs_f64() * remaining_chunk_count as f64)
                    .ok()
            }),
        })
    }

    /// Verifies a file again, and replaces its damaged chunks.
    pub fn repair_file(&self, id: &FileId) {
        if let Some(transfer) = self.0.get_transfer(&id.hash) {
            self.0.truncate_prefix(&transfer, 0);
        }
    }

    /// Changes with the [`FileState`] of any file.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.0.changes.subscribe()
    }

    /// Stores a chunk from [`ChunkEncoder`], if it is the next. Returns the index of the next one.
    pub async fn add_chunk(
        &self,
        hash: Digest,
        index: u64,
        encoded: Bytes,
    ) -> Result<u64, AddError> {
        let transfer = (self.0.get_transfer(&hash)).ok_or(AddError::NotRequired(hash))?;
        let chunk = verify_chunk(&transfer.id, index, encoded)
            .ok_or(AddError::InvalidChunk { hash, index })?;
        if index == transfer.get_chunk_count() {
            self.0.check_space(&transfer).await?;
            *transfer.addition_time.lock() = Some(Instant::now());
            self.0.store_chunk(&transfer, &chunk).await?;
        }
        Ok(transfer.get_chunk_count())
    }

    /// Copies a required file from memory, for the simulator and for tests.
    pub async fn add_content(&self, content: &[u8]) -> Result<(), AddError> {
        let encoder = ChunkEncoder::new(content, content.len() as u64)?;
        let (id, mut index) = (encoder.get_file_id(), 0);
        while index < count_chunks(&id) {
            let encoded = encoder.encode_chunk(content, index)?;
            index = self.add_chunk(id.hash, index, encoded).await?;
        }
        Ok(())
    }
}

impl Distributor {
    fn get_transfer(&self, hash: &Digest) -> Option<Arc<Transfer>> {
        self.transfers.lock().get(hash).cloned()
    }

    /// Returns whether `state` is new.
    fn set_state(&self, transfer: &Transfer, state: FileState) -> bool {
        let is_new = std::mem::replace(&mut *transfer.state.lock(), state.clone()) != state;
        if is_new {
            tracing::debug!(hash = ?transfer.id.hash, ?state, "the state of a file has changed");
            self.changes.send_replace(());
        }
        is_new
    }

    async fn check_space(&self, transfer: &Transfer) -> Result<(), AddError> {
        let (store, deadline) = (&self.env.store, Instant::now() + EVICTION_TIMEOUT);
        loop {
            let space = storage::measure_space(&*self.disk, &transfer.id, store.get_used_bytes());
            match space.await? {
                Space::Sufficient => return Ok(()),
                // A copy can fill the disk faster than the store notices by itself.
                Space::Evictable { .. } if Instant::now() < deadline => store.update_budget().await,
                Space::Evictable { missing_bytes } | Space::Insufficient { missing_bytes } => {
                    return Err(AddError::NoSpace { missing_bytes });
                }
            }
            tokio::time::sleep(EVICTION_POLL_INTERVAL).await;
        }
    }

    async fn store_chunk(&self, transfer: &Transfer, chunk: &VerifiedChunk) -> io::Result<()> {
        let _guard = self.write_lock.lock().await;
        if transfer.removal.is_cancelled() {
            return Ok(());
        }
        storage::write_chunk(&*self.disk, &transfer.id, chunk).await?;
        if chunk.index == transfer.get_chunk_count() {
            // Neighbors may have searched in vain since the previous chunk.
            if self.set_state(transfer, FileState::Downloading) {
                transfer.announcement_wakeup.notify_one();
            }
            transfer.record_chunk(chunk.index);
        }
        Ok(())
    }

    /// Reads a chunk of the verified prefix. If it is damaged, the prefix ends there until its repair.
    async fn read_held_chunk(&self, transfer: &Transfer, index: u64) -> Option<VerifiedChunk> {
        let read_chunk = || storage::read_chunk(&*self.disk, &transfer.id, index);
        // One failed read is not worth verifying the rest of the file again.
        let chunk = match read_chunk().await {
            None => read_chunk().await,
            chunk => chunk,
        };
        if chunk.is_none() && index < transfer.get_chunk_count() {
            tracing::warn!(
                "chunk {index} of {} is damaged or unreadable",
                transfer.id.get_path()
            );
            self.truncate_prefix(transfer, index);
        }
        chunk
    }

    fn truncate_prefix(&self, transfer: &Transfer, chunk_count: u64) {
        if chunk_count < transfer.get_chunk_count() {
            self.set_state(transfer, FileState::Verifying);
            transfer.chunk_count.send_replace(chunk_count);
        }
    }

    async fn run_deletions(self: Arc<Self>) {
        loop {
            self.deletion_wakeup.notified().await;
            retry_until_success("delete the files of earlier rollouts", || async {
                let _guard = self.write_lock.lock().await;
                let is_required = |hash: &_| self.get_transfer(hash).is_some();
                storage::delete_other_files(&*self.disk, is_required).await
            })
            .await;
        }
    }
}
