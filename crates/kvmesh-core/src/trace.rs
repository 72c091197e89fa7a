//! Events that a node reports to an outside observer, such as the lab's promise checker.
//! They contain no prompt text.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::filter::BloomFilter;
use crate::identity::NodeId;
use crate::key::{BlockId, BlockKey};

/// Groups the requests that one box makes for one prompt.
pub type LookupId = u64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The block and its checksum are on flash. Repeated when a suspended block is readable again.
    BlockSaved { id: BlockId },
    /// The store is about to delete the block, or suspends it after a read error.
    BlockRemoved { key: BlockKey },
    /// The copy is in a temporary file, which counts against the budget. Repeated after a start.
    BlockStaged { id: BlockId },
    /// The store is about to delete that file.
    StagedBlockRemoved { key: BlockKey },
    /// The saved shared block lacks the signatures that a requester needs, so no summary must have it.
    BlockWithheld { key: BlockKey },
    /// The saved shared block has those signatures. Repeated after a start.
    BlockServable { key: BlockKey },
    /// The whole neighbor set, reachable or not: at start, and after every change. The box drops
    /// the summaries of all other boxes.
    NeighborsChanged { neighbors: Vec<NodeId> },
    /// The summary that this box now holds of `neighbor`. A box holds none when it starts.
    SummaryUpdated {
        neighbor: NodeId,
        summary: BloomFilter,
    },
    /// The summary from before a restart of `neighbor` or of this box, which lookups use too.
    StaleSummaryChanged {
        neighbor: NodeId,
        summary: Option<BloomFilter>,
    },
    /// This box was asked for blocks, or for their holders, whatever it answered.
    LookupReceived {
        requester: NodeId,
        lookup_id: LookupId,
        keys: Vec<BlockKey>,
    },
    /// The simulator, and not the box, saw the first packet of a lookup to `destination`.
    LookupPacketSent {
        lookup_id: LookupId,
        destination: IpAddr,
    },
    /// This box gave up a transfer for a prompt.
    FetchAbandoned { lookup_id: LookupId, holder: NodeId },
    /// The engine began a run of prefill steps for a prompt, or its first decoding step.
    ComputeStarted { lookup_id: LookupId },
    /// The prompt was answered or cancelled.
    PromptFinished { lookup_id: LookupId },
    /// The prompt left the engine to another one.
    PromptSuspended { lookup_id: LookupId },
    /// A signer of a prompt's state was revoked or caught, so all its runs so far are void.
    PromptRestarted {
        lookup_id: LookupId,
        discarded_time_s: f64,
        #[serde(default)]
        lost_signers: Vec<NodeId>,
    },
    /// The engine spent `duration_s` on work that no prompt waited for.
    BackgroundCompute { duration_s: f64 },
    /// This box received a valid chunk of a rollout's file.
    ChunkReceived { source: NodeId },
    /// The file of a rollout is verified and synced. Repeated after a start and after a repair.
    FileCompleted { hash: Digest },
    /// The transport began to drop messages to or from `peer`. A ping has no `service_code`.
    PeerThrottled {
        peer: NodeId,
        service_code: Option<u8>,
    },
}
