//! Times opening a store of 32,000 blocks, and looking a prompt up in it.
//!
//! Each block has 16 bytes of state per token: opening reads names, not contents.

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::block::{SLICE_TOKENS, VerifiedBlock, count_slices};
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, derive_shared_chain};
use kvmesh_platform::Disk;
use kvmesh_platform::os::{OsConfig, create_platform};
use kvmesh_store::format::{FileName, encode_block_file};
use kvmesh_store::{Store, StoreConfig};

const FINGERPRINT: Fingerprint = Fingerprint([1; 32]);
const PROMPT_COUNT: Token = 4000;
const BLOCKS_PER_PROMPT: usize = 8;

fn derive_prompt_blocks(prompt_index: Token) -> Vec<BlockId> {
    derive_shared_chain(
        &FINGERPRINT,
        &[prompt_index; BLOCKS_PER_PROMPT * BLOCK_TOKENS],
    )
}

fn read_peak_rss() -> Option<String> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(value.trim().to_owned())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::io::Result<()> {
    let directory = tempfile::tempdir()?;
    let platform = create_platform(OsConfig {
        data_directory: directory.path().to_owned(),
        listen_address: ([127, 0, 0, 1], 0).into(),
        relay_port: None,
        trace_file: None,
    })?;
    let key_pair = KeyPair::from_seed([2; 32]);
    for id in (0..PROMPT_COUNT).flat_map(derive_prompt_blocks) {
        let slices = vec![Bytes::from_static(&[0; 16 * SLICE_TOKENS]); count_slices(&id)];
        let parts = encode_block_file(&VerifiedBlock::sign(FINGERPRINT, id, slices, &key_pair));
        let path = FileName::new(&FINGERPRINT, id).to_path();
        platform.disk.write(&path, parts, false).await?;
    }

    let config = StoreConfig {
        fingerprint: FINGERPRINT,
        budget_bytes: u64::MAX,
        padding_bytes_per_token: 0,
    };
    let start_time = Instant::now();
    let store = Store::open(&platform, config).await;
    let open_duration = start_time.elapsed();
    println!(
        "open {} blocks: {open_duration:.0?}",
        store.list_blocks().len()
    );

    let start_time = Instant::now();
    for id in (0..PROMPT_COUNT).flat_map(derive_prompt_blocks) {
        assert!(store.get(&id.key).is_some(), "block {id:?} is missing");
        black_box(store.list_child_token_counts(&id.parent));
    }
    let lookup_duration = start_time.elapsed() / PROMPT_COUNT;
    println!("derive and look up {BLOCKS_PER_PROMPT} keys: {lookup_duration:.0?}");
    println!("peak RSS: {}", read_peak_rss().unwrap_or_default());
    Ok(())
}
