//! This box's edges in the spanning tree. They carry batches in both directions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::protocol::{BatchId, Epoch, TreeStatus};
use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::rate_limiter::RateLimiter;
use kvmesh_records::RecordId;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::batch::{Batch, CompressedBatch};

/// By then a batch has crossed the mesh, or a failure has been reported.
pub const BATCH_LIFETIME: Duration = Duration::from_secs(60);
/// After this time, a box has received the attachments that its offers cause.
const CONSTRUCTION_DURATION: Duration = Duration::from_secs(20);
/// In trees. Like `RELAY_LIMIT`, it bounds the traffic that a dishonest member can cause.
const ADOPTION_LIMIT: BudgetLimit = BudgetLimit {
    burst: 4.0,
    refill_per_s: 1.0 / 45.0,
};
/// In chunks.
const RELAY_LIMIT: BudgetLimit = BudgetLimit {
    burst: 200.0,
    refill_per_s: 0.3,
};

pub struct RelayedBatch {
    pub id: BatchId,
    pub content: Batch,
    pub compressed: CompressedBatch,
    pub record_ids: Vec<RecordId>,
    pub arrival_time: Instant,
    /// The peers that sent or acknowledged it.
    pub holders: Mutex<BTreeSet<NodeId>>,
}

impl RelayedBatch {
    pub fn is_in_flight(&self) -> bool {
        self.arrival_time.elapsed() < BATCH_LIFETIME
    }
}

pub struct Tree {
    pub epoch: Epoch,
    pub nonce: u32,
    pub creation_time: Instant,
    /// Whether a batch of this box did not reach a subtree.
    pub is_broken: bool,
    /// The last known status of each peer.
    pub edges: BTreeMap<NodeId, TreeStatus>,
    /// The links whose peers offered this tree, and so need no offer.
    pub offering_peers: BTreeSet<NodeId>,
    /// For children that attach after it has passed.
    pub latest_batch: Option<Arc<RelayedBatch>>,
}

impl Tree {
    pub fn get_status(&self) -> TreeStatus {
        TreeStatus {
            nonce: self.nonce,
            is_leaf: self.edges.len() == 1 && self.creation_time.elapsed() > CONSTRUCTION_DURATION,
        }
    }

    /// Stores the `status` of `peer`. Returns whether it shows that `peer` has lost other edges.
    pub fn update_edge(&mut self, peer: NodeId, status: TreeStatus) -> bool {
        (self.edges.insert(peer, status))
            .is_some_and(|previous| !previous.is_leaf && previous.nonce != status.nonce)
    }
}

pub struct TreeLimiters {
    pub adoption: RateLimiter,
    pub relay: RateLimiter,
}

impl Default for TreeLimiters {
    fn default() -> Self {
        Self {
            adoption: RateLimiter::new(ADOPTION_LIMIT),
            relay: RateLimiter::new(RELAY_LIMIT),
        }
    }
}
