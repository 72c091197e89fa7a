//! The in-memory index of the block files, and the subscribers to its changes.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::key::{BlockKey, KeyHash};
use rustc_hash::FxHashSet;
use tokio::sync::mpsc;

use crate::{StoreChange, StoredBlock};

#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub block: StoredBlock,
    /// Distinguishes this file from an earlier or later file of the same block.
    pub generation: u64,
    pub is_verified: bool,
    /// A read failed without proof of damage, or the block is quarantined. It is a miss, but keeps
    /// its file and its bytes.
    pub is_suspended: bool,
    /// The block is in its temporary file, and was never reported as saved.
    pub is_staged: bool,
}

#[derive(Default)]
pub(crate) struct Index {
    entries: BTreeMap<BlockKey, Entry>,
    /// The parent, token count and key of each block.
    edges: BTreeSet<(BlockKey, u16, BlockKey)>,
    /// Of `entries`. The planner looks up every advertised block.
    key_hashes: FxHashSet<KeyHash>,
    staged_keys: BTreeSet<BlockKey>,
    stored_bytes: u64,
    /// Charged for saves in progress.
    pub reserved_bytes: u64,
    /// The size of each file whose deletion failed, by path.
    pub undeleted_files: BTreeMap<String, u64>,
    /// The lower generations are those of the files that the start found.
    pub recovered_count: u64,
    next_generation: u64,
    subscribers: Vec<mpsc::UnboundedSender<StoreChange>>,
}

impl Index {
    pub fn get(&self, key: &BlockKey) -> Option<Entry> {
        self.entries.get(key).copied()
    }

    pub fn contains_hash(&self, key_hash: KeyHash) -> bool {
        self.key_hashes.contains(&key_hash)
    }

    fn has_entry_with_hash(&self, key_hash: KeyHash) -> bool {
        let mut lowest_key = BlockKey([0; 32]);
        lowest_key.0[..key_hash.0.len()].copy_from_slice(&key_hash.0);
        (self.entries.range(lowest_key..).next())
            .is_some_and(|(key, _)| key.to_key_hash() == key_hash)
    }

    /// Whether the file of `entry` has been neither removed nor replaced.
    pub fn is_current(&self, entry: &Entry) -> bool {
        (self.get(&entry.block.id.key))
            .is_some_and(|current| current.generation == entry.generation)
    }

    pub fn list_blocks(&self) -> Vec<StoredBlock> {
        self.entries.values().map(|entry| entry.block).collect()
    }

    pub fn list_child_token_counts(&self, parent: &BlockKey) -> Vec<u16> {
        let find_next_count = |min_count| {
            let edge = self
                .edges
                .range((*parent, min_count, BlockKey([0; 32]))..)
                .next()?;
            (edge.0 == *parent).then_some(edge.1)
        };
        std::iter::successors(find_next_count(0), |count| find_next_count(count + 1)).collect()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.stored_bytes + self.reserved_bytes
    }

    pub fn count_occupied_bytes(&self) -> u64 {
        self.get_used_bytes() + self.undeleted_files.values().sum::<u64>()
    }

    /// Adds an unverified block. The index must not have its key.
    pub fn insert(&mut self, block: StoredBlock) -> Entry {
        let entry = Entry {
            block,
            generation: self.next_generation,
            is_verified: false,
            is_suspended: false,
            is_staged: false,
        };
        self.next_generation += 1;
        self.stored_bytes += block.size_bytes;
        self.edges
            .insert((block.id.parent, block.id.token_count, block.id.key));
        self.key_hashes.insert(block.id.key.to_key_hash());
        self.entries.insert(block.id.key, entry);
        entry
    }

    /// The index must not have the key of `block`.
    pub fn insert_staged(&mut self, block: StoredBlock) {
        let entry = Entry {
            is_staged: true,
            ..self.insert(block)
        };
        self.entries.insert(block.id.key, entry);
        self.staged_keys.insert(block.id.key);
    }

    pub fn finish_recovery(&mut self) {
        self.recovered_count = self.next_generation;
    }

    /// In the order of their keys.
    pub fn list_staged(&self) -> Vec<Entry> {
        (self.staged_keys.iter().map(|key| self.entries[key])).collect()
    }

    /// Announces the block of `entry`, unless it is announced already, staged, or its file is gone.
    pub fn mark_verified(&mut self, entry: &Entry) {
        if let Some(current) = self.entries.get_mut(&entry.block.id.key)
            && current.generation == entry.generation
            && !(current.is_verified || current.is_staged)
        {
            current.is_verified = true;
            self.publish_change(StoreChange::Added(entry.block.id));
        }
    }

    /// Retracts the announcement of `entry`, which must be current and not staged. The result has a new
    /// generation, so that earlier reads cannot announce it.
    pub fn set_suspended(&mut self, entry: &Entry, is_suspended: bool) -> Entry {
        self.remove(&entry.block.id.key);
        let entry = Entry {
            is_suspended,
            ..self.insert(entry.block)
        };
        self.entries.insert(entry.block.id.key, entry);
        entry
    }

    pub fn remove(&mut self, key: &BlockKey) {
        let Some(entry) = self.entries.remove(key) else {
            return;
        };
        if !self.has_entry_with_hash(key.to_key_hash()) {
            self.key_hashes.remove(&key.to_key_hash());
        }
        self.staged_keys.remove(key);
        self.stored_bytes -= entry.block.size_bytes;
        self.edges
            .remove(&(entry.block.id.parent, entry.block.id.token_count, *key));
        if entry.is_verified {
            self.publish_change(StoreChange::Removed(entry.block.id));
        }
    }

    pub fn subscribe(&mut self) -> mpsc::UnboundedReceiver<StoreChange> {
        let (sender, receiver) = mpsc::unbounded_channel();
        for entry in self.entries.values().filter(|entry| entry.is_verified) {
            // Cannot fail: the receiver is still here.
            let _ = sender.send(StoreChange::Added(entry.block.id));
        }
        self.subscribers.push(sender);
        receiver
    }

    fn publish_change(&mut self, change: StoreChange) {
        self.subscribers
            .retain(|subscriber| subscriber.send(change).is_ok());
    }
}
