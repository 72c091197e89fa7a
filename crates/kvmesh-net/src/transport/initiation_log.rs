//! The latest initiation of each peer's epoch, on flash. An initiation carries a message and needs no
//! session, so a recorded one would be accepted again once its replay window is gone.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::codec::encode;
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::rate_limiter::RateLimiter;
use kvmesh_platform::{Disk, HeaderOrder, StateFile, retry_until_success};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

const FILE: StateFile = StateFile {
    path: "state/handshakes",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 1,
};
/// The file then has about 40 KB.
const MAX_ENTRY_COUNT: usize = 4096;
/// How long a hung read may delay the first packet.
const LOAD_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// In saves. Members can send initiations at will.
const SAVE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 16.0,
    refill_per_s: 1.0 / 60.0,
};

#[derive(Serialize, Deserialize)]
struct Entry {
    /// A digest of the peer and its epoch.
    key: [u8; 8],
    highest_sequence: u32,
    /// Initiations up to this number preceded the current replay window.
    #[serde(skip)]
    max_refused_sequence: u32,
}

#[derive(Default)]
struct State {
    /// Least recently used first.
    entries: VecDeque<Entry>,
    is_loaded: bool,
    has_unsaved_entries: bool,
}

#[derive(Default)]
pub(super) struct InitiationLog {
    state: Mutex<State>,
    entries_changed: Notify,
    file_lock: tokio::sync::Mutex<()>,
}

fn derive_key(peer: NodeId, epoch: u64) -> [u8; 8] {
    let digest = Digest::compute(&encode(&(peer, epoch)));
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

impl InitiationLog {
    /// Call before `epoch` gets a new replay window, which knows none of them.
    pub fn refuse_earlier_initiations(&self, peer: NodeId, epoch: u64) {
        let (key, entries) = (derive_key(peer, epoch), &mut self.state.lock().entries);
        if let Some(entry) = entries.iter_mut().rfind(|entry| entry.key == key) {
            entry.max_refused_sequence = entry.highest_sequence;
        }
    }

    /// Returns false if an earlier replay window may have accepted `sequence`.
    pub fn insert(&self, peer: NodeId, epoch: u64, sequence: u32) -> bool {
        let key = derive_key(peer, epoch);
        let state = &mut *self.state.lock();
        let index = state.entries.iter().rposition(|entry| entry.key == key);
        let mut entry = (index.and_then(|index| state.entries.remove(index))).unwrap_or(Entry {
            key,
            highest_sequence: 0,
            max_refused_sequence: 0,
        });
        let is_new = sequence > entry.max_refused_sequence;
        if sequence > entry.highest_sequence {
            (entry.highest_sequence, state.has_unsaved_entries) = (sequence, true);
            self.entries_changed.notify_one();
        }
        if state.entries.len() >= MAX_ENTRY_COUNT {
            state.entries.pop_front();
        }
        state.entries.push_back(entry);
        is_new
    }

    /// Call before the first packet. [`Self::run_storage`] repeats a read that failed.
    pub async fn load_at_start(&self, disk: &dyn Disk) {
        _ = timeout(LOAD_TIMEOUT, self.load_file(disk)).await;
    }

    pub async fn run_storage(self: Arc<Self>, disk: Arc<dyn Disk>) {
        let mut limiter = RateLimiter::new(SAVE_LIMIT);
        retry_until_success("read the received handshakes", || self.load_file(&*disk)).await;
        loop {
            self.entries_changed.notified().await;
            while !limiter.try_spend((), 1.0) {
                sleep(MIN_SAVE_INTERVAL).await;
            }
            self.flush(&*disk).await;
            sleep(MIN_SAVE_INTERVAL).await;
        }
    }

    pub async fn flush(&self, disk: &dyn Disk) {
        let _guard = self.file_lock.lock().await;
        let save = {
            let state = &mut *self.state.lock();
            if !state.is_loaded || !std::mem::take(&mut state.has_unsaved_entries) {
                return;
            }
            FILE.save(disk, &state.entries)
        };
        if let Err(error) = save.await {
            self.state.lock().has_unsaved_entries = true;
            tracing::warn!("cannot save {}: {error}", FILE.path);
        }
    }

    async fn load_file(&self, disk: &dyn Disk) -> io::Result<()> {
        if self.state.lock().is_loaded {
            return Ok(());
        }
        let mut saved: VecDeque<Entry> = FILE.try_load(disk).await?.unwrap_or_default();
        for entry in &mut saved {
            entry.max_refused_sequence = entry.highest_sequence;
        }
        let state = &mut *self.state.lock();
        for mut entry in state.entries.drain(..) {
            let index = saved.iter().position(|other| other.key == entry.key);
            if let Some(other) = index.and_then(|index| saved.remove(index)) {
                entry.highest_sequence = entry.highest_sequence.max(other.highest_sequence);
                entry.max_refused_sequence = entry.max_refused_sequence.max(other.highest_sequence);
            }
            saved.push_back(entry);
        }
        saved.drain(..saved.len().saturating_sub(MAX_ENTRY_COUNT));
        (state.entries, state.is_loaded) = (saved, true);
        Ok(())
    }
}
