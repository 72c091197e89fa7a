//! Finds damaged shared blocks before a prompt needs them. See journal/repairs-and-edits.md.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::key::Scope;
use kvmesh_platform::ReadPriority;
use kvmesh_platform::timing::add_jitter;
use rand::seq::IteratorRandom;
use tokio::time::timeout;

use crate::environment::Environment;
use crate::placement::eviction::Evictor;

/// Reads about 1 GB a day, in 0.1 % of the card's time.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(60);

/// Reads a random block now and then. Damage rarely affects only one file, so after any that a read
/// finds, it reads all blocks, the most valuable first.
pub async fn scrub_blocks(env: Arc<Environment>, evictor: Arc<Evictor>) {
    let store = &env.store;
    store.wait_until_verified().await;
    let mut damage = store.subscribe_to_damage();
    loop {
        let interval = add_jitter(SAMPLE_INTERVAL, &mut env.lock_rng());
        if timeout(interval, damage.changed()).await.is_err() {
            let blocks = store.list_blocks().into_iter();
            let shared_blocks = blocks.filter(|block| block.id.scope == Scope::Shared);
            let sample = shared_blocks.choose(&mut *env.lock_rng());
            if let Some(block) = sample {
                (store.read_with_priority(&block.id.key, ReadPriority::Background)).await;
            }
            continue;
        }
        for block in evictor.rank_blocks(&[]).iter().rev() {
            if block.id.scope == Scope::Shared {
                (store.read_with_priority(&block.id.key, ReadPriority::Background)).await;
            }
        }
        damage.mark_unchanged();
    }
}
