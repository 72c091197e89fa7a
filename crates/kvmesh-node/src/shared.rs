//! The state that a node's tasks share. Only `fetch_turn` and `state_writer` are held across an await.

use std::sync::Arc;

use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_core::key::KeyHash;
use kvmesh_core::layout::KeySpace;
use kvmesh_core::template::TemplateVersion;
use kvmesh_core::trace::Event;
use kvmesh_engine::{ModelInfo, Tokenizer};
use kvmesh_net::mesh::{MemberTopic, Mesh, Urgency};
use kvmesh_net::neighbors::Neighbors;
use kvmesh_platform::Platform;
use kvmesh_store::Store;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::cache::Cache;
use crate::demand::Demand;
use crate::household::Household;
use crate::scheduler::WorkQueue;
use crate::summaries::Summaries;
use crate::task_set::TaskSet;
use crate::templates::{Library, PublishedTexts};
use crate::transfer::{FetchTurn, ImportMeter};
use crate::trust::{Blocklist, Quarantine};
use crate::{HolderLocator, NodeStatus, Policy};

/// Present if the box is enrolled and its policy uses peers.
pub struct Peers {
    pub mesh: Mesh,
    pub neighbors: Neighbors,
    pub summaries: Summaries,
}

pub struct Shared {
    pub platform: Platform,
    pub policy: Policy,
    pub key_pair: KeyPair,
    pub key_space: KeySpace,
    pub model_info: ModelInfo,
    pub tokenizer: Arc<dyn Tokenizer>,
    pub store: Store,
    pub cache: Cache,
    pub work: WorkQueue,
    pub household: Household,
    pub fetch_turn: FetchTurn,
    pub import_meter: Mutex<ImportMeter>,
    pub mesh: Option<Mesh>,
    pub peers: Option<Peers>,
    pub locator: Option<Arc<dyn HolderLocator>>,
    pub published: Mutex<PublishedTexts>,
    pub resident_texts: Mutex<Vec<String>>,
    pub library: Library,
    pub blocklist: Blocklist,
    pub quarantine: Quarantine,
    pub certifications: TaskSet<TemplateVersion>,
    /// With the requester of each.
    pub verifications: TaskSet<(TemplateVersion, NodeId)>,
    pub evidence_collections: TaskSet<NodeId>,
    pub demand: Demand,
    pub status: Mutex<NodeStatus>,
    pub rng: Mutex<StdRng>,
    pub state_writer: tokio::sync::Mutex<()>,
    pub started_at: Instant,
    /// The total of earlier runs.
    pub previous_uptime_s: f64,
}

impl Shared {
    /// The box's clock for ages and budgets. Calendar time is unusable without a real-time clock.
    pub fn get_uptime_s(&self) -> f64 {
        self.previous_uptime_s + self.started_at.elapsed().as_secs_f64()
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
        self.status.lock().prefill_tokens_per_s
    }

    pub fn convert_to_tokens(&self, bytes: f64) -> f64 {
        bytes / self.model_info.state_bytes_per_token.max(1) as f64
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
}
