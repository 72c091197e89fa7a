//! Measures a node with 32,000 blocks and 24 neighbors' summaries of 32,000 keys each: the time from
//! its start to its first answer, the lookup time of a 2,000-token prompt, and its peak RSS.
//!
//! The node runs in a child process. The parent hosts the neighbors, which send their summaries over
//! loopback UDP. They hold the same keys as the node, so a lookup tests every bit of every summary.

use std::error::Error;
use std::hint::black_box;
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::block::{VerifiedBlock, count_slices, get_slice_range};
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::{BlockId, derive_shared_chain};
use kvmesh_engine::stand_in::{StandInConfig, load_model};
use kvmesh_engine::{Message, Model, Prompt, Role, Sampling};
use kvmesh_net::mesh::{Credentials, Mesh, MeshConfig, Operator};
use kvmesh_net::neighbors::{NeighborConfig, Neighbors};
use kvmesh_node::summaries::Summaries;
use kvmesh_node::{CompletionEvent, CompletionRequest, Node, NodeConfig, Policy};
use kvmesh_platform::Platform;
use kvmesh_platform::os::{OsConfig, create_platform};
use kvmesh_store::format::{FileName, encode_block_file};
use kvmesh_store::{Store, StoreConfig};
use tokio::time::{Instant, sleep, timeout};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Each prompt has 8 blocks.
const PROMPT_COUNT: Token = 4000;
const PROMPT_TOKENS: usize = 2000;
const COMPACT_BYTES_PER_TOKEN: usize = 8;
/// The neighbors have the indexes 1 to `NEIGHBOR_COUNT`.
const NEIGHBOR_COUNT: u8 = 24;
const MEASURED_INDEX: u8 = 0;
const RESTART_COUNT: usize = 2;
const CATALOG_TIMEOUT: Duration = Duration::from_secs(180);

fn load_compact_model() -> Model {
    load_model(StandInConfig {
        is_compact: true,
        ..StandInConfig::default().without_delay()
    })
}

fn create_key_pair(index: u8) -> KeyPair {
    KeyPair::from_seed([index; 32])
}

fn get_address(index: u8, port: u16) -> SocketAddr {
    ([127, 77, 0, index + 1], port).into()
}

fn derive_prompt_blocks(fingerprint: &Fingerprint, prompt_index: Token) -> Vec<BlockId> {
    derive_shared_chain(fingerprint, &[prompt_index; PROMPT_TOKENS])
}

fn open_platform(directory: &Path, index: u8, port: u16) -> Result<Platform> {
    Ok(create_platform(OsConfig {
        data_directory: directory.join(index.to_string()),
        listen_address: get_address(index, port),
        relay_port: None,
        trace_file: None,
    })?)
}

async fn start_mesh(platform: &Platform, index: u8, port: u16) -> Result<Mesh> {
    let invitation = Operator::new(create_key_pair(u8::MAX)).create_invitation([1; 32]);
    let config = MeshConfig {
        credentials: Credentials::enrol(&invitation, create_key_pair(index), index.to_string()),
        join_addresses: vec![get_address(1, port)],
        fingerprint: load_compact_model().info.fingerprint,
    };
    Ok(Mesh::start(platform, config).await?)
}

fn create_neighbor_config(indexes: impl IntoIterator<Item = u8>) -> NeighborConfig {
    let ids = indexes
        .into_iter()
        .map(|index| create_key_pair(index).public_key());
    NeighborConfig {
        fixed_neighbors: Some(ids.collect()),
        ..NeighborConfig::default()
    }
}

fn write_blocks(data_directory: &Path, fingerprint: Fingerprint) -> Result<()> {
    let key_pair = create_key_pair(MEASURED_INDEX);
    std::fs::create_dir_all(data_directory.join("blocks"))?;
    for id in (0..PROMPT_COUNT).flat_map(|index| derive_prompt_blocks(&fingerprint, index)) {
        let slices = (0..count_slices(&id))
            .map(|index| get_slice_range(&id, index).len() * COMPACT_BYTES_PER_TOKEN)
            .map(|byte_count| Bytes::from(vec![0; byte_count]))
            .collect();
        let parts = encode_block_file(&VerifiedBlock::sign(fingerprint, id, slices, &key_pair));
        let path = data_directory.join(FileName::new(&fingerprint, id).to_path());
        std::fs::write(path, parts.concat())?;
    }
    Ok(())
}

async fn run_parent() -> Result<()> {
    let temporary_directory = tempfile::tempdir()?;
    let directory = temporary_directory.path();
    let port = UdpSocket::bind(get_address(0, 0))?.local_addr()?.port();
    let info = load_compact_model().info;
    for index in [MEASURED_INDEX, 1] {
        write_blocks(&directory.join(index.to_string()), info.fingerprint)?;
    }
    let platforms = (1..=NEIGHBOR_COUNT)
        .map(|index| open_platform(directory, index, port))
        .collect::<Result<Vec<_>>>()?;
    let store_config = StoreConfig {
        fingerprint: info.fingerprint,
        budget_bytes: u64::MAX,
        padding_bytes_per_token: info.padding_bytes_per_token,
    };
    // All neighbors advertise this one store.
    let store = Store::open(&platforms[0], store_config).await;
    let mut components = Vec::new();
    for (index, platform) in (1..).zip(&platforms) {
        let mesh = start_mesh(platform, index, port).await?;
        let config = create_neighbor_config([MEASURED_INDEX]);
        let neighbors = Neighbors::start(platform, &mesh, config).await;
        let summaries = Summaries::start(platform, &mesh, &neighbors, &store);
        components.push((mesh, neighbors, summaries));
    }
    for start_index in 0..=RESTART_COUNT {
        println!("start {start_index} (0 joins the mesh, and the others are restarts)");
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg(directory)
            .args([port.to_string(), start_index.to_string()]);
        let status = tokio::task::spawn_blocking(move || command.status()).await??;
        if !status.success() {
            return Err(format!("the measured process failed: {status}").into());
        }
    }
    Ok(())
}

/// Answers a marked prompt that no node has cached.
async fn answer_prompt(node: &Node, start_index: &str) -> Result<()> {
    let text = format!("start{start_index} ").repeat(PROMPT_TOKENS);
    let mut completion = node.submit(CompletionRequest {
        shared_prefix_bytes: text.len(),
        prompt: Prompt::Chat {
            messages: vec![
                Message::new(Role::System, &text),
                Message::new(Role::User, "hello"),
            ],
            tools: Vec::new(),
        },
        cache_salt: None,
        sampling: Sampling::default(),
        max_tokens: Some(8),
        is_streamed: true,
    })?;
    loop {
        match completion
            .next_event()
            .await
            .ok_or("the completion has no result")?
        {
            CompletionEvent::Finished(_) => return Ok(()),
            CompletionEvent::Failed(error) => return Err(error.into()),
            _ => {}
        }
    }
}

/// Returns the number of hits, in the store and in the summaries.
fn look_up_prompt(node: &Node, summaries: &Summaries, prompt_index: Token) -> usize {
    let count_hits = |id: &BlockId| {
        black_box(node.store().list_child_token_counts(&id.parent));
        usize::from(node.store().get(&id.key).is_some())
            + summaries.find_holders(id.key.to_key_hash()).len()
    };
    let blocks = derive_prompt_blocks(&node.model_info().fingerprint, prompt_index);
    blocks.iter().map(count_hits).sum()
}

async fn run_measured_node(directory: &Path, port: u16, start_index: &str) -> Result<()> {
    let start_time = Instant::now();
    let platform = open_platform(directory, MEASURED_INDEX, port)?;
    let mesh = start_mesh(&platform, MEASURED_INDEX, port).await?;
    let config = NodeConfig {
        key_pair: create_key_pair(MEASURED_INDEX),
        policy: Policy::DEFAULT,
        cache_budget_bytes: 64_000_000_000,
        queue_capacity: 2,
        neighbors: create_neighbor_config(1..=NEIGHBOR_COUNT),
        locator: None,
    };
    let node = Node::start(&platform, config, load_compact_model(), Some(mesh)).await;
    answer_prompt(&node, start_index).await?;
    println!("  first answer: {:.0?}", start_time.elapsed());

    // A node advertises a block only after it has verified the file.
    node.store().wait_until_verified().await;
    println!("  all blocks verified: {:.1?}", start_time.elapsed());

    let summaries = node.summaries().ok_or("the node has no summaries")?;
    let expected_hit_count = 8 * (1 + usize::from(NEIGHBOR_COUNT));
    let wait_for_catalog = async {
        for prompt_index in 0..PROMPT_COUNT {
            while look_up_prompt(&node, summaries, prompt_index) < expected_hit_count {
                sleep(Duration::from_millis(100)).await;
            }
        }
    };
    timeout(CATALOG_TIMEOUT, wait_for_catalog).await?;
    println!("  all summaries received: {:.1?}", start_time.elapsed());

    let mut durations = Vec::new();
    for prompt_index in 0..PROMPT_COUNT {
        let lookup_start = Instant::now();
        let hit_count = look_up_prompt(&node, summaries, prompt_index);
        durations.push(lookup_start.elapsed());
        assert_eq!(hit_count, expected_hit_count, "prompt {prompt_index}");
    }
    durations.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
    println!("  lookup: p50 {p50:.0?}, p99 {p99:.0?}");

    // Includes the background work that follows a start in the peak RSS.
    sleep(Duration::from_secs(5)).await;
    println!("  shared blocks: {}", node.get_status().shared_block_count);
    node.flush().await;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak_rss = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    println!("  peak RSS: {}", peak_rss.ok_or("VmHWM is missing")?.trim());
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [] => run_parent().await,
        [directory, port, start_index] => {
            run_measured_node(Path::new(directory), port.parse()?, start_index).await
        }
        _ => Err("lookup_benchmark takes no arguments".into()),
    }
}
