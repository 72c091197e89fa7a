//! The store on a simulated disk, in virtual time.

mod crashes;
mod erasure;
mod format;
mod model;
mod read_errors;
mod recovery;
mod staging;
mod verification;

use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::block::{VerifiedBlock, count_slices};
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::{BlockId, BlockKey, PrivateSalt};
use kvmesh_sim::{DiskFaults, LinkConfig, SimDisk, SimNetwork};
use kvmesh_store::format::FileName;
use kvmesh_store::{Store, StoreChange, StoreConfig};

const FINGERPRINT: Fingerprint = Fingerprint([1; 32]);
const CONFIG: StoreConfig = StoreConfig {
    fingerprint: FINGERPRINT,
    budget_bytes: 1 << 20,
    padding_bytes_per_token: 0,
};

/// Returns a block of three slices at position `number`. Odd numbers are private.
fn create_block(number: u8) -> VerifiedBlock {
    create_block_of_length(number, 40)
}

/// Two consecutive numbers share a parent.
fn create_block_of_length(number: u8, token_count: usize) -> VerifiedBlock {
    let salt = (number % 2 == 1).then_some(PrivateSalt([2; 32]));
    let parent = BlockKey([number / 2; 32]);
    let id = BlockId::derive(
        parent,
        number.into(),
        &vec![number.into(); token_count],
        salt.as_ref(),
    );
    let slices = (0..count_slices(&id)).map(|index| Bytes::from(vec![number ^ index as u8; 100]));
    VerifiedBlock::sign(
        FINGERPRINT,
        id,
        slices.collect(),
        &KeyPair::from_seed([3; 32]),
    )
}

fn get_path(block: &VerifiedBlock) -> String {
    FileName::new(&FINGERPRINT, *block.id()).to_path()
}

fn concatenate_slices(block: &VerifiedBlock) -> Vec<u8> {
    block
        .slices()
        .iter()
        .flat_map(|slice| slice.bytes().to_vec())
        .collect()
}

/// Returns the blocks that a new subscriber is told of, in order of position.
fn list_announced_blocks(store: &Store) -> Vec<BlockId> {
    let mut changes = store.subscribe();
    let mut ids = Vec::new();
    while let Ok(StoreChange::Added(id)) = changes.try_recv() {
        ids.push(id);
    }
    ids.sort_by_key(|id| id.index);
    ids
}

/// Removes `blocks` from the index at once, as an owner does under a lowered budget. Their deletions
/// continue in the background.
fn start_eviction(store: &Store, blocks: &[VerifiedBlock]) {
    for block in blocks {
        futures::FutureExt::now_or_never(store.remove(&block.id().key));
    }
}

/// One box, whose disk takes 1 ms per operation.
struct Host {
    network: SimNetwork,
    disk: SimDisk,
}

impl Host {
    fn new(seed: u64) -> Self {
        let network = SimNetwork::new(LinkConfig {
            seed,
            ..LinkConfig::flat(1)
        });
        let disk = network.get_disk(0);
        let host = Self { network, disk };
        host.set_error_shares(0.0, 0.0);
        host
    }

    fn set_error_shares(&self, read_error_share: f64, write_error_share: f64) {
        self.disk.set_faults(DiskFaults {
            latency: Duration::from_millis(1),
            read_error_share,
            write_error_share,
            ..DiskFaults::default()
        });
    }

    /// Kills the previous process, if any.
    async fn open_store(&self, config: StoreConfig) -> Store {
        self.network.kill_node(0);
        Store::open(&self.network.start_node(0), config).await
    }

    async fn save_blocks(&self, block_count: u8) -> Vec<VerifiedBlock> {
        let store = self.open_store(CONFIG).await;
        let blocks: Vec<_> = (0..block_count).map(create_block).collect();
        for block in &blocks {
            store.save(block).await.unwrap();
        }
        blocks
    }

    fn truncate_file(&self, block: &VerifiedBlock) {
        let content = self.disk.get_file(&get_path(block)).unwrap();
        self.disk
            .set_file(&get_path(block), content.slice(..content.len() - 1));
    }

    fn list_paths_except_key(&self) -> Vec<String> {
        let mut paths = self.disk.list_paths("");
        paths.retain(|path| !path.starts_with("keys/private-state"));
        paths
    }

    fn count_file_bytes(&self) -> u64 {
        let paths = self.list_paths_except_key();
        paths
            .iter()
            .map(|path| self.disk.get_file(path).unwrap().len() as u64)
            .sum()
    }
}
