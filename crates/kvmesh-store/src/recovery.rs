//! Rebuilding the index after a restart, and verifying the files in the background.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::key::{BlockKey, Scope};
use kvmesh_core::trace::Event;
use kvmesh_platform::{FileEntry, TEMPORARY_SUFFIX};
use tokio::time::{Instant, sleep};

use crate::StoredBlock;
use crate::format::{BLOCK_DIRECTORY, FileName};
use crate::store::Shared;

/// The blocks that are verified in this time reach the neighbors' catalogs within the promised 30 s.
const UNPACED_VERIFICATION_PERIOD: Duration = Duration::from_secs(20);
/// A timer takes at least 1 ms, ten times as long as the verification of a small block.
const MIN_VERIFICATION_GAP: Duration = Duration::from_millis(20);
/// A pause of the process counts as verification time, and must not delay the next block as well.
const MAX_VERIFICATION_GAP: Duration = Duration::from_millis(250);
/// Leaves a failing disk time to recover.
const SWEEP_DELAY: Duration = Duration::from_secs(600);

/// Fills the index, and spawns the task that deletes and verifies files.
pub(crate) async fn start_recovery(store: &Arc<Shared>) {
    let files = list_files(store).await;
    // Without a listing, the index lacks saved blocks, which a sweep would delete.
    if files.is_some() {
        store.platform.spawn(sweep_on_request(store.clone()));
    }
    let (mut blocks, mut stale_paths) = classify_files(store, files.unwrap_or_default());
    // Peers wait for shared blocks to be advertised, and a lowered budget keeps prefixes usable.
    blocks.sort_by_key(|block| (block.id.index, block.id.scope));
    let mut kept_keys = Vec::new();
    for block in blocks {
        let key = block.id.key;
        let mut index = store.index.lock();
        if index.get(&key).is_some() {
            stale_paths.push(store.get_path(block.id));
        } else if index.get_used_bytes() + block.size_bytes > store.config.budget_bytes {
            (store.platform.observer).record_event(Event::BlockRemoved { key });
            stale_paths.push(store.get_path(block.id));
        } else {
            index.insert(block);
            kept_keys.push((block.id.scope, key));
        }
    }
    kept_keys.sort_by_key(|(scope, _)| *scope == Scope::Private);

    let task_store = store.clone();
    store.platform.spawn(async move {
        for path in stale_paths {
            remove_stale_file(&task_store, &path).await;
        }
        verify_blocks(&task_store, kept_keys.into_iter().map(|(_, key)| key)).await;
        task_store.recovery_finished.cancel();
    });
}

async fn list_files(store: &Shared) -> Option<Vec<FileEntry>> {
    let disk = &store.platform.disk;
    let files = disk
        .list(BLOCK_DIRECTORY)
        .await
        .inspect_err(|error| {
            tracing::warn!(%error, "cannot list the block files; starting with an empty store");
        })
        .ok()?;
    // The previous process may have died between a rename and its sync.
    if !files.is_empty()
        && let Err(error) = disk.sync_directory(BLOCK_DIRECTORY).await
    {
        tracing::warn!(%error, "cannot sync the block directory");
    }
    Some(files)
}

/// Deletes the files that failed operations left behind, which no budget accounts for.
async fn sweep_on_request(store: Arc<Shared>) {
    loop {
        store.sweep_request.notified().await;
        sleep(SWEEP_DELAY).await;
        let Ok(files) = store.platform.disk.list(BLOCK_DIRECTORY).await else {
            store.sweep_request.notify_one();
            continue;
        };
        let (blocks, stale_paths) = classify_files(&store, files);
        let block_paths = blocks.iter().map(|block| store.get_path(block.id));
        for path in block_paths.chain(stale_paths) {
            remove_stale_file(&store, &path).await;
        }
    }
}

/// Returns the blocks of the store's fingerprint, and the paths of incomplete writes and of other
/// fingerprints' blocks. Files that the store did not write are left alone.
fn classify_files(store: &Shared, files: Vec<FileEntry>) -> (Vec<StoredBlock>, Vec<String>) {
    let (mut blocks, mut stale_paths) = (Vec::new(), Vec::new());
    for file in files {
        match FileName::parse(&file.name) {
            Some(name) if name.has_fingerprint(&store.config.fingerprint) => {
                blocks.push(StoredBlock {
                    id: name.id,
                    size_bytes: store.add_padding(file.size_bytes, &name.id),
                });
            }
            None if !file.name.ends_with(TEMPORARY_SUFFIX) => {}
            _ => stale_paths.push(format!("{BLOCK_DIRECTORY}/{}", file.name)),
        }
    }
    (blocks, stale_paths)
}

/// Removes `path`, unless a save since `open` has made it the file of a block again.
async fn remove_stale_file(store: &Shared, path: &str) {
    let name = path[BLOCK_DIRECTORY.len() + 1..].trim_end_matches(TEMPORARY_SUFFIX);
    let key = FileName::parse(name).map_or_else(BlockKey::default, |name| name.id.key);
    let _guard = store.lock_file(&key).await;
    let entry = store.get_entry(&key);
    if entry.is_none_or(|entry| store.get_path(entry.block.id) != path) {
        store.remove_file(path).await;
    }
}

/// After `UNPACED_VERIFICATION_PERIOD`, sleeps for as long as it works, which leaves half of the
/// disk's and the CPU's time to prompts on any hardware.
async fn verify_blocks(store: &Arc<Shared>, keys: impl Iterator<Item = BlockKey>) {
    // `elapsed` is zero for a future time.
    let mut batch_time = Instant::now() + UNPACED_VERIFICATION_PERIOD;
    for key in keys {
        if let Some(entry) = store.get_entry(&key).filter(|entry| !entry.is_verified) {
            store.read_entry(entry).await;
        }
        if batch_time.elapsed() >= MIN_VERIFICATION_GAP {
            sleep(batch_time.elapsed().min(MAX_VERIFICATION_GAP)).await;
            batch_time = Instant::now();
        }
    }
}
