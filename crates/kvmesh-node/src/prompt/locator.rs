//! The interface through which the lab's baselines replace the lookup in neighbors' summaries.

use async_trait::async_trait;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockId;
use kvmesh_core::trace::LookupId;
use kvmesh_engine::ModelInfo;

use crate::environment::Peers;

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
        peers: &Peers,
        model_info: &ModelInfo,
        lookup_id: LookupId,
        blocks: &[BlockId],
    ) -> Vec<Candidate>;
}
