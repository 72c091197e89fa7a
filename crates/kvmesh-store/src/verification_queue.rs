//! The order in which a restart verifies files, and the reads that this yields to.

use std::collections::{BTreeMap, VecDeque};

use kvmesh_core::key::{BlockId, BlockKey, Scope};
use kvmesh_platform::Deferral;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::index::Entry;

#[derive(Default)]
pub(crate) struct VerificationQueue {
    /// The blocks that remain, shared ones first, each with the number of times that it was postponed.
    pub queue: Mutex<VecDeque<(Scope, BlockKey, u8)>>,
    /// Verified, and not yet announced.
    pub batch: Mutex<Vec<Entry>>,
    pub foreground_read_count: watch::Sender<usize>,
    pub deferral_count: watch::Sender<usize>,
}

impl VerificationQueue {
    pub fn enqueue_blocks(&self, ids: Vec<BlockId>) {
        self.queue
            .lock()
            .extend(ids.iter().map(|id| (id.scope, id.key, 0)));
        self.prioritize_blocks(&[]);
    }

    /// Blocks that are not in `keys` follow those that are, in their previous order.
    pub fn prioritize_blocks(&self, keys: &[BlockKey]) {
        let ranks: BTreeMap<_, _> = keys.iter().zip(0..).collect();
        (self.queue.lock().make_contiguous()).sort_by_cached_key(|(scope, key, count)| {
            let rank = ranks.get(key).copied().unwrap_or(usize::MAX);
            (*scope == Scope::Private, *count, rank)
        });
    }

    pub fn postpone_blocks(&self, is_postponed: impl Fn(&BlockKey) -> bool) {
        for (_, key, count) in self.queue.lock().iter_mut() {
            *count = count.saturating_add(is_postponed(key).into());
        }
        self.prioritize_blocks(&[]);
    }

    pub fn defer_for_read(&self) -> Deferral {
        Deferral::new(&self.foreground_read_count)
    }

    pub fn defer_for_prompt(&self) -> Deferral {
        Deferral::new(&self.deferral_count)
    }
}
