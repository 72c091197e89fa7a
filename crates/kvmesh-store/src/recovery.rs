//! Rebuilds the index after a restart, and deletes the files that it lacks.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join;
use kvmesh_core::key::Scope;
use kvmesh_core::trace::Event;
use kvmesh_platform::{Disk, FileEntry, TEMPORARY_SUFFIX, retry_until_success};
use tokio::time::sleep;

use crate::StoredBlock;
use crate::entries::{parse_block_id, remove_stale_file};
use crate::format::{BLOCK_DIRECTORY, FileName};
use crate::free_space::follow_free_space;
use crate::migration::COPY_SUFFIX;
use crate::staging::STAGING_SUFFIX;
use crate::state::StoreState;

/// Leaves a failing disk time to recover.
const SWEEP_DELAY: Duration = Duration::from_secs(600);

/// A path and its size in bytes.
type StaleFile = (String, u64);

/// Loads the index, in the background if the first attempt fails.
pub(crate) async fn start_recovery(store: &Arc<StoreState>) {
    if load_index(store).await.is_err() {
        store.recovery_finished.cancel();
        let shared = store.clone();
        store.platform.spawn(async move {
            retry_until_success("list the block files", || load_index(&shared)).await;
        });
    }
}

/// Does nothing after its first success.
pub(crate) async fn load_index(store: &Arc<StoreState>) -> io::Result<()> {
    let load = async || {
        index_files(store, list_files(store).await?).await;
        Ok(())
    };
    store.listing.get_or_try_init(load).await.copied()
}

/// Fills the index, and spawns the tasks that delete and verify files.
async fn index_files(store: &Arc<StoreState>, files: Vec<FileEntry>) {
    store.platform.spawn(sweep_on_request(store.clone()));
    let paths = files
        .iter()
        .map(|file| format!("{BLOCK_DIRECTORY}/{}", file.name));
    *store.unchecked_paths.lock() = paths
        .filter(|path| parse_block_id(path).is_some_and(|id| id.scope == Scope::Private))
        .collect();
    let staged_blocks = list_staged_files(store, &files);
    if let Some(retained_bytes) = &store.retained_bytes {
        let sizes = files.iter().filter_map(|file| {
            let name = FileName::parse(&file.name)?;
            (!name.has_fingerprint(&store.config.fingerprint)).then_some(file.size_bytes)
        });
        retained_bytes.store(sizes.sum(), Ordering::Relaxed);
        (store.budget_bytes).store(store.get_own_budget_bytes(), Ordering::Relaxed);
    }
    let (mut blocks, mut stale_files) = classify_files(store, files);
    // The start of a prefix is verified first.
    blocks.sort_by_key(|block| (block.id.index, block.id.scope));
    let mut kept_ids = Vec::new();
    for block in blocks {
        let mut index = store.index.lock();
        if index.get(&block.id.key).is_some() {
            stale_files.push((store.get_path(block.id), block.size_bytes));
        } else {
            index.insert(block);
            kept_ids.push(block.id);
        }
    }
    // Their files are among `stale_files`, but are kept for as long as they have an entry.
    for block in staged_blocks {
        let mut index = store.index.lock();
        if index.get(&block.id.key).is_none() {
            (store.platform.observer).record_event(Event::BlockStaged { id: block.id });
            index.insert_staged(block);
        }
    }
    (store.has_opened_with_blocks).store(!kept_ids.is_empty(), Ordering::Relaxed);
    store.index.lock().finish_recovery();
    follow_free_space(store).await;
    if kept_ids.iter().any(|id| id.scope == Scope::Private) {
        // After an error, each read of a private block tries again.
        let _ = store.get_cipher().await;
    }
    store.verification_queue.enqueue_blocks(kept_ids);
    (store.platform).spawn(finish_recovery(store.clone(), stale_files));
}

/// Another model can leave thousands of `stale_files`, for which verification must not wait.
async fn finish_recovery(store: Arc<StoreState>, stale_files: Vec<StaleFile>) {
    join(
        remove_stale_files(&store, stale_files),
        store.verification_queue.verify_blocks(&store),
    )
    .await;
    store.recovery_finished.cancel();
}

async fn list_files(store: &StoreState) -> io::Result<Vec<FileEntry>> {
    let disk = &store.platform.disk;
    let files = disk.list(BLOCK_DIRECTORY).await?;
    // The previous process may have died between a rename and its sync.
    if !files.is_empty()
        && let Err(error) = disk.sync_directory(BLOCK_DIRECTORY).await
    {
        tracing::warn!(%error, "cannot sync the block directory");
    }
    Ok(files)
}

/// Deletes the files that failed operations left behind, which no budget accounts for.
async fn sweep_on_request(store: Arc<StoreState>) {
    loop {
        store.sweep_request.notified().await;
        sleep(SWEEP_DELAY).await;
        let Ok(files) = store.platform.disk.list(BLOCK_DIRECTORY).await else {
            store.sweep_request.notify_one();
            continue;
        };
        let (blocks, stale_files) = classify_files(&store, files);
        let block_files = blocks
            .iter()
            .map(|block| (store.get_path(block.id), block.size_bytes));
        remove_stale_files(&store, block_files.chain(stale_files).collect()).await;
    }
}

/// Returns the blocks of the store's fingerprint, and the paths of incomplete writes and of other
/// fingerprints' blocks, unless those are retained. Files that the store did not write are left alone.
fn classify_files(store: &StoreState, files: Vec<FileEntry>) -> (Vec<StoredBlock>, Vec<StaleFile>) {
    let (mut blocks, mut stale_files) = (Vec::new(), Vec::new());
    for file in files {
        match FileName::parse(&file.name) {
            Some(name) if name.has_fingerprint(&store.config.fingerprint) => {
                blocks.push(StoredBlock {
                    id: name.id,
                    size_bytes: store.add_padding(file.size_bytes, &name.id),
                });
            }
            Some(_) if store.retained_bytes.is_some() => {}
            None if !file.name.ends_with(TEMPORARY_SUFFIX) && !file.name.ends_with(COPY_SUFFIX) => {
            }
            _ => stale_files.push((format!("{BLOCK_DIRECTORY}/{}", file.name), file.size_bytes)),
        }
    }
    (blocks, stale_files)
}

fn list_staged_files(store: &StoreState, files: &[FileEntry]) -> Vec<StoredBlock> {
    let parse_file = |file: &FileEntry| {
        let name = FileName::parse(file.name.strip_suffix(STAGING_SUFFIX)?)?;
        (name.has_fingerprint(&store.config.fingerprint) && name.id.scope == Scope::Shared).then(
            || StoredBlock {
                id: name.id,
                size_bytes: store.add_padding(file.size_bytes, &name.id),
            },
        )
    };
    files.iter().filter_map(parse_file).collect()
}

async fn remove_stale_files(store: &Arc<StoreState>, files: Vec<StaleFile>) {
    for (path, size_bytes) in files {
        remove_stale_file(store.clone(), path, size_bytes).await;
    }
}

/// Repeats failed deletions, until one fails again.
pub(crate) async fn retry_deletions(store: &Arc<StoreState>) {
    let files = store.index.lock().undeleted_files.clone();
    for (path, size_bytes) in files {
        remove_stale_file(store.clone(), path.clone(), size_bytes).await;
        if store.index.lock().undeleted_files.contains_key(&path) {
            return;
        }
    }
}
