//! Keeps the catalog across a power cut, as stale entries until each neighbor has verified its blocks.
//! See journal/bugs/P6-late-catalogs.md.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::catalog::SummaryVersion;
use kvmesh_core::digest::Digest;
use kvmesh_core::filter::BloomFilter;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::KeyHash;
use kvmesh_platform::{HeaderOrder, StateFile, commit_file, retry_until_success};
use kvmesh_store::Store;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::state::SyncState;

const CATALOG_FILE: StateFile = StateFile {
    path: "state/catalog",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 1,
};
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(300);
/// 35 MB a day. The summaries of 27 neighbors with 1 GB each still get `MIN_SAVE_INTERVAL`.
const MAX_WRITE_BYTES_PER_S: f64 = 400.0;
/// A version reaches a neighbor within one interval, and its flash within another.
const SETTLING_INTERVAL_COUNT: usize = 2;

/// A version of this box's summary that its neighbors have probably saved, and keys that it has.
#[derive(Clone, Serialize, Deserialize)]
pub struct SettledSummary {
    pub version: SummaryVersion,
    pub key_hashes: BTreeSet<KeyHash>,
}

#[derive(Default, Serialize, Deserialize)]
struct SavedCatalog {
    summaries: Vec<(NodeId, SummaryVersion, BloomFilter)>,
    settled_summary: Option<SettledSummary>,
}

/// Loads the file, and then saves its changes.
pub async fn run_storage(state: Arc<Mutex<SyncState>>, store: Store) {
    let disk = store.disk();
    let saved: SavedCatalog =
        retry_until_success("read the catalog", || CATALOG_FILE.try_load(disk))
            .await
            .unwrap_or_default();
    let mut saved_digest = Digest::compute(&CATALOG_FILE.encode_content(&saved));
    let mut settled_summary = saved.settled_summary;
    if let Some(settled) = &settled_summary {
        // Only the other blocks can be missing from the neighbors' catalogs.
        store.postpone_verification(|key| settled.key_hashes.contains(&key.to_key_hash()));
    }
    (state.lock()).restore_catalog(saved.summaries, settled_summary.clone());
    let (mut versions, mut interval) = (VecDeque::new(), MIN_SAVE_INTERVAL);
    loop {
        sleep(interval).await;
        let content = {
            let state = state.lock();
            versions.extend(Some(state.local.version()).filter(|_| !state.local.is_partial()));
            if versions.len() > SETTLING_INTERVAL_COUNT {
                settled_summary = versions.pop_front().map(|version| SettledSummary {
                    version,
                    key_hashes: state.local.list_keys_of_version(version.sequence),
                });
            }
            CATALOG_FILE.encode_content(&SavedCatalog {
                summaries: state.catalog.list_complete_summaries(),
                settled_summary: settled_summary.clone(),
            })
        };
        interval = Duration::from_secs_f64(content.len() as f64 / MAX_WRITE_BYTES_PER_S)
            .max(MIN_SAVE_INTERVAL);
        let digest = Digest::compute(&content);
        if digest != saved_digest {
            match commit_file(disk, CATALOG_FILE.path, vec![content.into()]).await {
                Ok(()) => saved_digest = digest,
                Err(error) => tracing::warn!("cannot save {}: {error}", CATALOG_FILE.path),
            }
        }
    }
}
