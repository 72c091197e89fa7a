//! Simulated boxes that run a store, the mesh, neighbor discovery and summaries.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_core::key::{BlockId, BlockKey, PrivateSalt};
use kvmesh_net::mesh::{Credentials, Mesh, MeshConfig, Operator};
use kvmesh_net::neighbors::{NeighborConfig, Neighbors};
use kvmesh_node::summaries::Summaries;
use kvmesh_platform::Platform;
use kvmesh_sim::{LinkConfig, SimNetwork, get_node_address, run_simulation};
use kvmesh_store::{Store, StoreConfig};
use tokio::time::{Instant, sleep};

pub const PROMISED_DELAY_S: u64 = 30;

pub struct TestNode {
    pub mesh: Mesh,
    pub neighbors: Neighbors,
    pub store: Store,
    pub summaries: Summaries,
}

pub struct Cluster {
    pub network: SimNetwork,
    pub nodes: Vec<TestNode>,
    pub fingerprints: Vec<Fingerprint>,
    pub neighbor_count: usize,
}

fn create_key_pair(index: usize) -> KeyPair {
    KeyPair::from_seed(Digest::compute(&index.to_le_bytes()).0)
}

pub fn create_operator() -> Operator {
    Operator::new(KeyPair::from_seed([2; 32]))
}

pub async fn start_mesh(platform: &Platform, index: usize, fingerprint: Fingerprint) -> Mesh {
    let invitation = create_operator().create_invitation([3; 32]);
    let config = MeshConfig {
        credentials: Credentials::enrol(&invitation, create_key_pair(index), "flat"),
        join_addresses: vec![get_node_address(0)],
        fingerprint,
    };
    Mesh::start(platform, config).await.unwrap()
}

pub async fn sleep_seconds(duration_s: u64) {
    sleep(Duration::from_secs(duration_s)).await;
}

/// Runs `test` in one simulation per seed, so that it cannot pass by the timing of a single one.
pub fn run_with_seeds(test: impl AsyncFn(u64)) {
    for seed in 1..=3 {
        println!("seed is {seed}");
        run_simulation(test(seed));
    }
}

impl Cluster {
    /// Starts no node.
    pub fn new(config: LinkConfig, neighbor_count: usize) -> Self {
        Self {
            fingerprints: vec![Fingerprint::default(); config.node_count],
            network: SimNetwork::new(config),
            nodes: Vec::new(),
            neighbor_count,
        }
    }

    /// Starts all nodes, and waits until the mesh is silent.
    pub async fn start(config: LinkConfig, neighbor_count: usize) -> Self {
        let node_count = config.node_count;
        let mut cluster = Self::new(config, neighbor_count);
        cluster.start_nodes(0..node_count).await;
        cluster.wait_until_settled(600).await;
        sleep_seconds(30).await;
        cluster
    }

    /// Starts or restarts nodes. New ones must start in index order.
    pub async fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            let platform = self.network.start_node(index);
            let fingerprint = self.fingerprints[index];
            let store_config = StoreConfig {
                fingerprint,
                budget_bytes: u64::MAX,
                padding_bytes_per_token: 0,
            };
            let neighbor_config = NeighborConfig {
                neighbor_count: self.neighbor_count,
                fixed_neighbors: None,
            };
            let store = Store::open(&platform, store_config).await;
            let mesh = start_mesh(&platform, index, fingerprint).await;
            let neighbors = Neighbors::start(&platform, &mesh, neighbor_config).await;
            let summaries = Summaries::start(&platform, &mesh, &neighbors, &store);
            let node = TestNode {
                mesh,
                neighbors,
                store,
                summaries,
            };
            match self.nodes.get_mut(index) {
                Some(previous) => *previous = node,
                None => self.nodes.push(node),
            }
        }
    }

    /// Returns the virtual time until `condition` held.
    pub async fn wait_until(&self, timeout_s: u64, condition: impl Fn() -> bool) -> Duration {
        let start_time = Instant::now();
        while !condition() {
            assert!(
                start_time.elapsed().as_secs() < timeout_s,
                "condition is false after {timeout_s} s"
            );
            sleep(Duration::from_millis(250)).await;
        }
        start_time.elapsed()
    }

    pub async fn wait_until_settled(&self, timeout_s: u64) -> Duration {
        let is_settled = |node: &TestNode| {
            node.mesh.get_members().len() == self.nodes.len()
                && node.neighbors.is_settled()
                && !node.neighbors.get_neighbors().is_empty()
        };
        self.wait_until(timeout_s, || self.nodes.iter().all(is_settled))
            .await
    }

    pub fn get_id(&self, index: usize) -> NodeId {
        self.nodes[index].mesh.local_id()
    }

    pub fn find_index(&self, id: &NodeId) -> usize {
        (0..self.nodes.len())
            .find(|index| self.get_id(*index) == *id)
            .unwrap()
    }

    /// Fastest first.
    pub fn list_neighbors(&self, index: usize) -> Vec<usize> {
        let neighbors = self.nodes[index].neighbors.get_neighbors();
        neighbors
            .iter()
            .map(|neighbor| self.find_index(&neighbor.id))
            .collect()
    }

    /// The pairs in which only the first lists the second.
    pub fn list_asymmetric_pairs(&self) -> Vec<(usize, usize)> {
        let sets: Vec<_> = (0..self.nodes.len())
            .map(|index| self.list_neighbors(index))
            .collect();
        let pairs = sets
            .iter()
            .enumerate()
            .flat_map(|(index, set)| set.iter().map(move |peer| (index, *peer)));
        pairs
            .filter(|(index, peer)| !sets[*peer].contains(index))
            .collect()
    }

    /// The true airtime of a full-size frame, in seconds.
    pub fn compute_airtime_s(&self, source: usize, destination: usize) -> f64 {
        let airtime = self
            .network
            .access_model(|model| model.compute_path_airtime(source, destination));
        airtime.unwrap().as_secs_f64()
    }

    /// Saves a one-token block for each of `tokens`.
    pub async fn save_blocks(
        &self,
        index: usize,
        tokens: Range<u32>,
        salt: Option<&PrivateSalt>,
    ) -> Vec<BlockKey> {
        let fingerprint = self.fingerprints[index];
        let key_pair = create_key_pair(index);
        let mut keys = Vec::new();
        for token in tokens {
            let id = BlockId::derive(BlockKey::derive_root(&fingerprint), 0, &[token], salt);
            let block = VerifiedBlock::sign(fingerprint, id, vec![Bytes::from("state")], &key_pair);
            self.nodes[index].store.save(&block).await.unwrap();
            keys.push(id.key);
        }
        keys
    }

    pub fn is_in_catalog(&self, index: usize, holder: usize, key: &BlockKey) -> bool {
        let holders = self.nodes[index].summaries.find_holders(key.to_key_hash());
        holders.contains(&self.get_id(holder))
    }

    /// Whether each of `indexes` has all stored blocks of its neighbors among `indexes` in its catalog.
    pub fn are_catalogs_current(&self, indexes: Range<usize>) -> bool {
        indexes.clone().all(|holder| {
            let blocks = self.nodes[holder].store.list_blocks();
            let mut neighbors = self
                .list_neighbors(holder)
                .into_iter()
                .filter(|index| indexes.contains(index));
            neighbors.all(|index| {
                blocks
                    .iter()
                    .all(|block| self.is_in_catalog(index, holder, &block.id.key))
            })
        })
    }

    /// Omits the periodic requests of the mesh and their responses, up to the rate of a healthy mesh.
    pub async fn count_packets_during(&self, duration_s: u64) -> u64 {
        let iter_counts = || (self.nodes.iter()).map(|node| node.mesh.count_periodic_packets());
        self.network.take_counters();
        let initial_count: u64 = iter_counts().sum();
        sleep_seconds(duration_s).await;
        let counters = self.network.take_counters();
        let senders = counters
            .nodes
            .iter()
            .filter(|node| node.sent[0].packets > 0);
        let max_count = senders.count() as u64 * (duration_s / 8 + 2);
        let periodic_count = iter_counts().sum::<u64>() - initial_count;
        (counters.count_packets()).saturating_sub(periodic_count.min(max_count))
    }
}
