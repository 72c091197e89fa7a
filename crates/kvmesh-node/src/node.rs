//! Starts a node's components and connects them.
#![allow(unused_variables, clippy::todo)] // INTERFACE STUB

use std::sync::Arc;

use async_trait::async_trait;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_core::key::BlockId;
use kvmesh_core::trace::LookupId;
use kvmesh_engine::{Model, ModelInfo, PromptError, Tokenizer};
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::{NeighborConfig, Neighbors};
use kvmesh_platform::Platform;
use kvmesh_store::Store;

use crate::{Completion, CompletionRequest, NodeStatus, Policy, SubmitError};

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
pub struct Node {}

impl Node {
    /// `mesh` is `None` on a box that is not enrolled: it then has only its local cache.
    pub async fn start(
        platform: &Platform,
        config: NodeConfig,
        model: Model,
        mesh: Option<Mesh>,
    ) -> Self {
        todo!()
    }

    /// Tokenizes and queues a request.
    pub fn submit(&self, request: CompletionRequest) -> Result<Completion, SubmitError> {
        todo!()
    }

    /// Replaces the texts that the resident registered as shareable on this box.
    pub fn set_resident_templates(&self, texts: &[String]) -> Result<(), PromptError> {
        todo!()
    }

    /// Fetches whole blocks from `holder`, as far as it serves them, for the lab's baselines.
    pub async fn fetch_blocks(&self, holder: NodeId, blocks: &[BlockId]) -> Vec<VerifiedBlock> {
        todo!()
    }

    pub fn model_info(&self) -> &ModelInfo {
        todo!()
    }

    pub fn tokenizer(&self) -> &Arc<dyn Tokenizer> {
        todo!()
    }

    pub fn store(&self) -> &Store {
        todo!()
    }

    pub fn mesh(&self) -> Option<&Mesh> {
        todo!()
    }

    /// `None` without a mesh or without [`Policy::uses_peers`].
    pub fn neighbors(&self) -> Option<&Neighbors> {
        todo!()
    }

    pub fn get_status(&self) -> NodeStatus {
        todo!()
    }

    /// Writes all state that is otherwise saved lazily, before an orderly stop.
    pub async fn flush(&self) {
        todo!()
    }
}
