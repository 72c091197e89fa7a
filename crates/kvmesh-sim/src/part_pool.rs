//! Deduplicates the contents of simulated disks, so that 1,000 nodes fit in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

pub(crate) const MIN_POOLED_PART_BYTES: usize = 1024;
const MIN_POOL_SWEEP_SIZE: usize = 1024;

/// Keeps one copy of equal parts for all disks that share it.
#[derive(Clone, Default)]
pub struct PartPool(Arc<Mutex<PoolState>>);

#[derive(Default)]
struct PoolState {
    /// Keyed by length and last bytes, which avoids hashing whole parts.
    parts: BTreeMap<(usize, [u8; 32]), Bytes>,
    next_sweep_size: usize,
}

impl PartPool {
    pub(crate) fn intern_part(&self, part: &[u8]) -> Bytes {
        let Some(&suffix) = part
            .last_chunk()
            .filter(|_| part.len() >= MIN_POOLED_PART_BYTES)
        else {
            return Bytes::copy_from_slice(part);
        };
        let mut state = self.0.lock();
        if state.parts.len() >= state.next_sweep_size {
            state.parts.retain(|_, part| !part.is_unique());
            state.next_sweep_size = state.parts.len() * 5 / 4 + MIN_POOL_SWEEP_SIZE;
        }
        // A copy, because a slice would keep its whole buffer alive and never become unique.
        let entry = state.parts.entry((part.len(), suffix));
        let pooled = entry.or_insert_with(|| Bytes::copy_from_slice(part));
        if *pooled == part {
            pooled.clone()
        } else {
            Bytes::copy_from_slice(part)
        }
    }
}
