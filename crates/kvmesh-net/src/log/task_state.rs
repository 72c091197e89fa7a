//! What the tasks of the log share, besides its replica.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::sync::{BaseChoice, BlobSketch, EncodedBlob, PeerState, StoreStatus, Summary};
use kvmesh_log::{BlobRef, Entry, EntryId, TextBlob};
use kvmesh_platform::LockMap;
use kvmesh_platform::rate_limiter::RateLimiter;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::read_pacer::ReadPacer;
use super::segments::Segments;

/// What a start has read from flash.
pub(crate) struct StoredLog {
    pub operator_key: PublicKey,
    pub(super) segments: Segments,
    pub entries: Vec<Arc<Entry>>,
    pub(super) blobs: Vec<BlobRef>,
}

pub(super) struct EncodingCache {
    pub limiter: RateLimiter<NodeId>,
    /// With the base that was requested. Newest first.
    pub encodings: VecDeque<(BaseChoice, EncodedBlob)>,
    pub sketches: BTreeMap<BlobRef, BlobSketch>,
}

/// Lets concurrent merges with one peer share their requests.
#[derive(Default)]
pub(super) struct SharedMerges {
    pub locks: LockMap<NodeId>,
    /// Held by the merge of a read that is downloading entries.
    pub download_lock: tokio::sync::Mutex<()>,
    /// The same among the pulls that nothing waits for.
    pub background_download_lock: tokio::sync::Mutex<()>,
    /// The number of the last finished merge with each peer, and its result.
    pub results: Mutex<BTreeMap<NodeId, (u64, Option<PeerState>)>>,
    pub started_count: AtomicU64,
    pub read_pacer: ReadPacer,
}

/// A member's merges with boxes outside its sets, once per start, pause or outage.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum WitnessCheck {
    #[default]
    Idle,
    Running,
    /// Has the time of the event that it covers.
    Finished(std::time::Instant),
}

/// The pushes that await their acknowledgement.
pub(super) type PendingPushes = BTreeMap<NodeId, PendingPush>;

pub(super) struct PendingPush {
    pub summary: Summary,
    /// Of the only entry or publication.
    pub blob: Option<BlobRef>,
    /// Dropping it acknowledges the push.
    pub _sender: oneshot::Sender<()>,
}

/// A peer has a queue while a task polls it.
pub(super) type StoreQueues = BTreeMap<NodeId, VecDeque<PendingStore>>;

pub(super) struct PendingStore {
    pub id: EntryId,
    /// Whether the entry counts as stored without a blob that this box lacks.
    pub may_omit_blob: bool,
    pub sender: oneshot::Sender<StoreStatus>,
}

#[derive(Default)]
pub(super) struct TemplateTexts {
    /// By [`kvmesh_log::Value::get_text_ref`]. Locked after the replica.
    pub texts: Mutex<BTreeMap<BlobRef, TextBlob>>,
    pub load_lock: tokio::sync::Mutex<()>,
    /// Keeps concurrent requests from multiplying the checks of a missing text.
    pub check_lock: tokio::sync::Mutex<()>,
}
