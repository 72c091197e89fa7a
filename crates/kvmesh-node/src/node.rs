//! Starts a node's components and connects them.

use std::sync::Arc;

use async_trait::async_trait;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, PrivateSalt, Scope};
use kvmesh_core::layout::{KeySpace, LegacyKeys};
use kvmesh_core::trace::LookupId;
use kvmesh_engine::{Model, ModelInfo, PromptError, StateReuse, Tokenizer};
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::{NeighborConfig, Neighbors};
use kvmesh_net::transport::Service;
use kvmesh_platform::Platform;
use kvmesh_store::{Store, StoreConfig};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cache::{Cache, run_saver};
use crate::context::Context;
use crate::demand::{Demand, run_planner, run_rendezvous_server, run_text_server};
use crate::household::{Household, run_prefix_saver};
use crate::maintenance::{load_node_state, run_maintenance};
use crate::mesh_records::follow_mesh_changes;
use crate::scheduler::{WorkQueue, run_scheduler};
use crate::shared::{Peers, Shared};
use crate::submission::submit_prompt;
use crate::summaries::Summaries;
use crate::task_set::TaskSet;
use crate::templates::Library;
use crate::transfer::{download_whole_blocks, run_upload_server};
use crate::trust::{Blocklist, Quarantine, recompute_legacy_blocks};
use crate::{Completion, CompletionRequest, NodeStatus, Policy, SubmitError, TemplateStatus};

/// Keeps the rate finite for an engine without compute delay.
const MAX_PREFILL_TOKENS_PER_S: f64 = 1e6;

#[derive(Clone)]
pub struct NodeConfig {
    pub key_pair: KeyPair,
    /// A resident who turns sharing off gets [`Policy::LOCAL_PRECOMPUTE`].
    pub policy: Policy,
    pub cache_budget_bytes: u64,
    /// Requests that may wait behind the running one.
    pub queue_capacity: usize,
    pub neighbors: NeighborConfig,
    /// Replaces the lookup in neighbors' summaries, for the lab's baselines.
    pub locator: Option<Arc<dyn HolderLocator>>,
}

/// A peer that probably holds `blocks`.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub peer: NodeId,
    pub blocks: Vec<BlockId>,
}

#[async_trait]
pub trait HolderLocator: Send + Sync {
    async fn locate_holders(
        &self,
        node: &Node,
        lookup_id: LookupId,
        blocks: &[BlockId],
    ) -> Vec<Candidate>;
}

#[derive(Clone)]
pub struct Node(Arc<Shared>);

impl Node {
    /// `mesh` is `None` on a box that is not enrolled: it then has only its local cache.
    pub async fn start(
        platform: &Platform,
        config: NodeConfig,
        model: Model,
        mesh: Option<Mesh>,
    ) -> Self {
        let NodeConfig {
            key_pair,
            policy,
            cache_budget_bytes,
            queue_capacity,
            neighbors,
            locator,
        } = config;
        let Model {
            info,
            tokenizer,
            engine,
        } = model;
        let store_config = StoreConfig {
            fingerprint: info.fingerprint,
            budget_bytes: cache_budget_bytes,
            padding_bytes_per_token: info.padding_bytes_per_token,
        };
        let store = Store::open(platform, store_config).await;
        let salt = store.load_private_salt().await;
        let legacy_keys =
            LegacyKeys::new(&key_pair, store.list_blocks().iter().map(|block| block.id));
        let peers = match mesh.clone().filter(|_| policy.uses_peers) {
            Some(mesh) => {
                let neighbors = Neighbors::start(platform, &mesh, neighbors).await;
                let summaries = Summaries::start(platform, &mesh, &neighbors, &store);
                Some(Peers {
                    mesh,
                    neighbors,
                    summaries,
                })
            }
            None => None,
        };
        let (previous_uptime_s, cache_history, rendezvous_table) = load_node_state(&store).await;
        let (cache, offers) = Cache::new(
            cache_budget_bytes,
            info.padding_bytes_per_token,
            cache_history,
        );
        let prefill_tokens_per_s = info.prefill_tokens_per_s.min(MAX_PREFILL_TOKENS_PER_S);
        let household = Household::load(&*platform.disk, &store).await;
        let shared = Arc::new(Shared {
            platform: platform.clone(),
            policy,
            key_space: create_key_space(&info, salt, legacy_keys, policy),
            key_pair,
            model_info: info,
            tokenizer,
            store,
            cache,
            work: WorkQueue::new(queue_capacity),
            household,
            fetch_turn: tokio::sync::Mutex::default(),
            import_meter: Mutex::default(),
            mesh,
            peers,
            locator,
            published: Mutex::default(),
            resident_texts: Mutex::default(),
            library: Library::default(),
            blocklist: Blocklist::load(&*platform.disk).await,
            quarantine: Quarantine::default(),
            certifications: TaskSet::default(),
            verifications: TaskSet::default(),
            evidence_collections: TaskSet::default(),
            demand: Demand::new(rendezvous_table),
            status: Mutex::new(NodeStatus {
                prefill_tokens_per_s,
                cache_budget_bytes,
                ..NodeStatus::default()
            }),
            rng: Mutex::new(platform.fork_rng()),
            state_writer: tokio::sync::Mutex::default(),
            started_at: Instant::now(),
            previous_uptime_s,
        });
        if let Some(mesh) = &shared.mesh {
            platform.spawn(follow_mesh_changes(shared.clone(), mesh.subscribe()));
        }
        shared.load_records();
        if let Some(peers) = &shared.peers {
            let transport = peers.mesh.transport();
            platform.spawn(run_upload_server(
                shared.clone(),
                transport.accept_streams(Service::Blocks),
            ));
            platform.spawn(run_rendezvous_server(
                shared.clone(),
                transport.receive_datagrams(Service::Rendezvous),
            ));
            platform.spawn(run_text_server(
                shared.clone(),
                transport.receive_datagrams(Service::Texts),
            ));
            if policy.replicates {
                platform.spawn(run_planner(shared.clone()));
            }
        }
        platform.spawn(run_saver(shared.clone(), offers));
        platform.spawn(run_scheduler(shared.clone(), Context::new(engine)));
        platform.spawn(run_prefix_saver(shared.clone()));
        platform.spawn(run_maintenance(shared.clone()));
        platform.spawn(recompute_legacy_blocks(shared.clone()));
        Self(shared)
    }

    pub(crate) fn from_shared(shared: &Arc<Shared>) -> Self {
        Self(shared.clone())
    }

    /// Tokenizes and queues a request.
    pub fn submit(&self, request: CompletionRequest) -> Result<Completion, SubmitError> {
        submit_prompt(&self.0, request)
    }

    /// Replaces the texts that the resident registered as shareable on this box. The box stops
    /// serving those that are left out; [`Node::save_templates`] makes that durable.
    pub fn set_resident_templates(&self, texts: &[String]) -> Result<(), PromptError> {
        texts
            .iter()
            .try_for_each(|text| self.0.tokenizer.encode_template(text).map(drop))?;
        let previous_texts = std::mem::replace(&mut *self.0.resident_texts.lock(), texts.to_vec());
        for text in previous_texts.iter().filter(|text| !texts.contains(text)) {
            self.0.withdraw_text(text);
        }
        self.0.quarantine.resident_texts_changed.notify_one();
        Ok(())
    }

    /// Stops serving a marked `text` and its state, until a prompt of this box marks it again.
    pub fn withdraw_text(&self, text: &str) {
        self.0.withdraw_text(text);
    }

    /// Returns whether the texts, certificates and withdrawals of this box are on flash.
    pub async fn save_templates(&self) -> bool {
        self.0.library.save_changes(&*self.0.platform.disk).await
    }

    /// The texts that this box marked, by a header or by registration, and still serves.
    pub fn list_marked_texts(&self) -> Vec<Arc<str>> {
        (self.0.library.list_marked_texts().iter())
            .map(|(_, text)| {
                self.0
                    .join_text(text)
                    .map_or_else(|| text.suffix.clone(), |(text, _)| text)
                    .into()
            })
            .collect()
    }

    /// Fetches whole blocks from `holder`, as far as it serves them, for the lab's baselines.
    pub async fn fetch_blocks(&self, holder: NodeId, blocks: &[BlockId]) -> Vec<VerifiedBlock> {
        download_whole_blocks(&self.0, holder, blocks).await
    }

    pub fn model_info(&self) -> &ModelInfo {
        &self.0.model_info
    }

    pub fn tokenizer(&self) -> &Arc<dyn Tokenizer> {
        &self.0.tokenizer
    }

    pub fn store(&self) -> &Store {
        &self.0.store
    }

    pub fn mesh(&self) -> Option<&Mesh> {
        self.0.mesh.as_ref()
    }

    /// `None` without a mesh or without [`Policy::uses_peers`].
    pub fn neighbors(&self) -> Option<&Neighbors> {
        self.0.peers.as_ref().map(|peers| &peers.neighbors)
    }

    /// `None` whenever [`Node::neighbors`] is.
    pub fn summaries(&self) -> Option<&Summaries> {
        self.0.peers.as_ref().map(|peers| &peers.summaries)
    }

    pub fn get_status(&self) -> NodeStatus {
        let shared = &self.0;
        let mut status = shared.status.lock().clone();
        status.queued_prompt_count = shared.work.count_prompts();
        for block in shared.store.list_blocks() {
            let (block_count, bytes) = match block.id.scope {
                Scope::Shared => (&mut status.shared_block_count, &mut status.shared_bytes),
                Scope::Private => (&mut status.private_block_count, &mut status.private_bytes),
            };
            *block_count += 1;
            *bytes += block.size_bytes;
        }
        for published in shared.get_published_texts().iter() {
            let saved_blocks = published.blocks.iter().filter(|id| shared.is_held(id));
            let staged_name = (true, published.name.clone());
            status.published_templates.push(TemplateStatus {
                name: published.name.clone(),
                version: published.version,
                is_staged: published.is_staged,
                has_staged_edit: !published.is_staged
                    && shared.published.lock().get(&staged_name).is_some(),
                token_count: published.get_last_block().token_range().end,
                saved_token_count: saved_blocks.map(|id| usize::from(id.token_count)).sum(),
            });
        }
        status
    }

    /// Writes all state that is otherwise saved lazily, before an orderly stop.
    pub async fn flush(&self) {
        self.0.save_staged_blocks().await;
        self.0.save_node_state().await;
        self.0.save_prefixes().await;
        self.save_templates().await;
        if let Some(neighbors) = self.neighbors() {
            neighbors.flush().await;
        }
        if let Some(mesh) = self.mesh() {
            mesh.flush().await;
        }
    }
}

fn create_key_space(
    info: &ModelInfo,
    salt: PrivateSalt,
    legacy_keys: Option<LegacyKeys>,
    policy: Policy,
) -> KeySpace {
    let engine_alignment = match info.state_reuse {
        StateReuse::AnyPosition => 1,
        StateReuse::Aligned { tokens, .. } => tokens,
        StateReuse::Unsupported { .. } => usize::MAX,
    };
    KeySpace {
        fingerprint: info.fingerprint,
        salt,
        legacy_keys: legacy_keys.map(Arc::new),
        alignment_tokens: engine_alignment.max(if policy.uses_partial_blocks {
            1
        } else {
            BLOCK_TOKENS
        }),
    }
}
