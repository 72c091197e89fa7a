//! What every component of a node needs: its identity, model, store, mesh, clock and counters.

use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_core::key::KeyHash;
use kvmesh_core::layout::KeySpace;
use kvmesh_core::trace::Event;
use kvmesh_engine::{ModelInfo, Tokenizer};
use kvmesh_net::mesh::{MemberTopic, Mesh, Urgency};
use kvmesh_net::neighbors::Neighbors;
use kvmesh_platform::Platform;
use kvmesh_store::Store;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use crate::policy::Policy;
use crate::prompt::padding::TimePadding;
use crate::status::NodeStatus;
use crate::summaries::Summaries;

/// A computation that takes more than this many times as long as expected was paused.
const MAX_SLOWDOWN_FACTOR: f64 = 8.0;

/// Present if the box is enrolled and its policy uses peers.
pub struct Peers {
    pub mesh: Mesh,
    pub neighbors: Neighbors,
    pub summaries: Summaries,
}

/// The public fields are constants, and handles of services that guard their own state.
#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct Environment {
    pub platform: Platform,
    pub policy: Policy,
    pub key_pair: KeyPair,
    pub key_space: KeySpace,
    pub model_info: ModelInfo,
    pub tokenizer: Arc<dyn Tokenizer>,
    pub store: Store,
    pub mesh: Option<Mesh>,
    pub peers: Option<Peers>,
    #[new(default)]
    pub padding: TimePadding,
    /// The transfers of blocks in both directions, to which a rollout's chunks yield.
    #[new(default)]
    pub block_transfer_count: watch::Sender<usize>,
    /// The total of earlier runs.
    previous_uptime_s: f64,
    #[new(value = "Instant::now()")]
    started_at: Instant,
    status: Mutex<NodeStatus>,
    rng: Mutex<StdRng>,
    #[new(default)]
    state_writer: tokio::sync::Mutex<()>,
}

impl Environment {
    /// The box's clock for ages and budgets. Calendar time is unusable without a real-time clock.
    pub fn get_uptime_s(&self) -> f64 {
        self.previous_uptime_s + self.started_at.elapsed().as_secs_f64()
    }

    /// Whether the saved state of an earlier process was loaded.
    pub fn has_previous_uptime(&self) -> bool {
        self.previous_uptime_s > 0.0
    }

    pub fn local_id(&self) -> NodeId {
        self.key_pair.public_key()
    }

    pub fn count_members(&self) -> usize {
        self.mesh
            .as_ref()
            .map_or(1, |mesh| mesh.get_members().len().max(1))
    }

    pub fn get_prefill_tokens_per_s(&self) -> f64 {
        self.lock_status().prefill_tokens_per_s
    }

    /// Limits the `duration` of computing `token_count` tokens, which includes any pause of the process.
    pub fn limit_compute_time_s(&self, duration: Duration, token_count: usize) -> f64 {
        let expected_time_s = token_count as f64 / self.get_prefill_tokens_per_s();
        duration
            .as_secs_f64()
            .min(MAX_SLOWDOWN_FACTOR * expected_time_s.max(1.0))
    }

    pub fn convert_to_tokens(&self, bytes: f64) -> f64 {
        bytes / self.model_info.state_bytes_per_token.max(1) as f64
    }

    /// Runs `computation`, such as tokenizing, on another thread. A stall of the node's own would delay
    /// every stream and packet, and count as a pause. It continues if the future is dropped.
    /// Returns `None` if it panics.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        computation: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        (self.platform.spawner).spawn_blocking(Box::new(move || _ = sender.send(computation())));
        receiver.await.ok()
    }

    pub fn record_event(&self, event: Event) {
        self.platform.observer.record_event(event);
    }

    /// The reachable neighbors with their fetch rates in tokens per second, fastest first.
    pub fn list_neighbor_rates(&self) -> Vec<(NodeId, f64)> {
        (self
            .peers
            .iter()
            .flat_map(|peers| peers.neighbors.get_neighbors()))
        .filter(|neighbor| neighbor.is_reachable)
        .map(|neighbor| {
            (
                neighbor.id,
                self.convert_to_tokens(neighbor.path.bytes_per_s),
            )
        })
        .collect()
    }

    pub fn find_holders(&self, key_hash: KeyHash) -> Vec<NodeId> {
        self.peers
            .as_ref()
            .map_or_else(Vec::new, |peers| peers.summaries.find_holders(key_hash))
    }

    pub fn publish_record(&self, topic: MemberTopic, slot: u16, body: Vec<u8>, urgency: Urgency) {
        if let Some(Err(error)) = self
            .mesh
            .as_ref()
            .map(|mesh| mesh.publish_record(topic, slot, body.into(), urgency))
        {
            tracing::warn!("cannot publish a record of {topic:?}: {error}");
        }
    }

    pub fn lock_status(&self) -> MutexGuard<'_, NodeStatus> {
        self.status.lock()
    }

    pub fn lock_rng(&self) -> MutexGuard<'_, StdRng> {
        self.rng.lock()
    }

    /// Held while a file of the node's state is written.
    pub async fn lock_state_files(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.state_writer.lock().await
    }
}
