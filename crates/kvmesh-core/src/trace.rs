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
    /// The engine sampled a prompt's first token. `durations_s` add up to the time since its submission.
    FirstTokenGenerated {
        prompt_tokens: usize,
        durations_s: Vec<(PromptActivity, f64)>,
    },
    /// A request has waited for a quorum read or for a newer text. Its prompt may have run meanwhile.
    TemplateAwaited { duration_s: f64 },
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
    /// Lasts until the next such event, or the end of the process.
    PlannerActivityChanged { activity: PlannerActivity },
    /// This box has the text of a published template. Repeated after a start.
    PublishedTextLoaded {
        name: String,
        version: u64,
        token_count: usize,
        last_key: BlockKey,
    },
    /// A quorum read has made this box current.
    BecameCurrent,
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

/// What a prompt spends time on before its first token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PromptActivity {
    Queue,
    /// The part of the reads that no import overlaps.
    FlashRead,
    /// Decoding cached or fetched state into the engine.
    Import,
    /// Computing shared tokens while the fetch is idle: it knows no holder that is worth a transfer.
    SharedPrefill,
    /// The same, while the template's rendezvous box knows of no signed copy yet.
    Signatures,
    /// The same, while a rendezvous box is asked for holders.
    Lookup,
    /// The same, while the box waits for a holder's response, or after a failed transfer.
    HolderWait,
    /// The same, while slices arrive.
    Transfer,
    PrivatePrefill,
    Generation,
    /// On the engine, in none of the above.
    Other,
}

/// What the planner of copies is doing or waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PlannerActivity {
    /// No advertised template is missing and worth a copy.
    NoDemand,
    /// The daily writes are spent, or no missing block is worth their price.
    WriteBudget,
    ComputeBudget,
    AirtimeBudget,
    /// The random delay that lets neighbors go first, or the backoff after a failed attempt.
    CopyDelay,
    /// Moving staged copies to flash, which may wait for the airtime of a delta.
    Flush,
    TextDownload,
    /// A copy is queued for the engine, or running.
    CopyJob,
}
