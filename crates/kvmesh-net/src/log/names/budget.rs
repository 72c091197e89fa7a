//! Limits the traffic and the flash writes that a member's names cause on all boxes.
//!
//! A receiver defers an entry or a text beyond its limit. An honest author stays below a third of that, and
//! saves its debt, because its receivers keep running while it restarts.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_log::{BlobRef, Entry, Key, NameHash, Register, Value};
use kvmesh_platform::rate_limiter::NestedRateLimiter;
use kvmesh_platform::{Disk, HeaderOrder, StateFile};

const FILE: StateFile = StateFile {
    path: "records/naming-debt",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 3,
};
/// A box has no reliable clock, so a restart undoes up to this time of refills.
pub(super) const SAVE_INTERVAL: Duration = Duration::from_secs(3600);

/// In bytes times boxes, because every box receives a name. With 600 boxes that is 166 short names
/// at once and then one every 200 s.
const AUTHOR_LIMIT: BudgetLimit = BudgetLimit {
    burst: 100e6,
    refill_per_s: 3000.0,
};
/// The holder of an open invitation can be many authors.
const TOTAL_LIMIT: BudgetLimit = BudgetLimit {
    burst: 10e9,
    refill_per_s: 100_000.0,
};
/// Covers the withdrawals and checkpoints that accompany the namings, and different arrival times.
const RECEIVER_FACTOR: f64 = 3.0;
/// A smaller entry takes as many packets.
const MIN_CHARGED_BYTES: usize = 1000;
/// Bounds the flash writes in a small mesh.
const MIN_CHARGED_BOX_COUNT: usize = 100;
/// A receiver's burst then covers all entries and live texts of an author, which a joining box gets
/// at once.
const MAX_RECEIVER_BOX_COUNT: usize = 600;
/// Per author. An honest one retains fewer namings.
const MAX_DEFERRED_NAMING_COUNT: usize = 36;

fn create_limiter(factor: f64) -> NestedRateLimiter<NodeId> {
    let [author_limit, total_limit] = [AUTHOR_LIMIT, TOTAL_LIMIT].map(|limit| BudgetLimit {
        burst: factor * limit.burst,
        refill_per_s: factor * limit.refill_per_s,
    });
    NestedRateLimiter::new(author_limit, total_limit)
}

fn compute_cost(size_bytes: usize, member_count: usize) -> f64 {
    (size_bytes.max(MIN_CHARGED_BYTES) * member_count.max(MIN_CHARGED_BOX_COUNT)) as f64
}

pub(in crate::log) struct ReceiverBudget {
    limiter: NestedRateLimiter<NodeId>,
    /// The names and versions of each author's deferred namings, newest first.
    deferred_namings: BTreeMap<NodeId, VecDeque<(NameHash, u64)>>,
}

/// Returns the author of `entry`, if that is a naming in effect whose text follows it.
fn get_text_author(entry: &Arc<Entry>, register: &Register) -> Option<NodeId> {
    let key = entry.body().key;
    let is_live = || !entry.is_imported() && register.get_effective(&key) == Some(entry);
    key.get_author().filter(|_| is_live())
}

impl ReceiverBudget {
    pub fn new() -> Self {
        Self {
            limiter: create_limiter(RECEIVER_FACTOR),
            deferred_namings: BTreeMap::new(),
        }
    }

    /// Returns whether a peer's `entry` may be inserted now. A later comparison brings a deferred one.
    pub fn admit_entry(
        &mut self,
        entry: &Arc<Entry>,
        register: &Register,
        member_count: usize,
    ) -> bool {
        let body = entry.body();
        let Some(author) = body.key.get_author() else {
            return true;
        };
        let is_ended_naming =
            |head: &Arc<Entry>| head.body().value != Value::Removed && entry.supersedes(head);
        // That naming was charged.
        let is_withdrawal = body.value == Value::Removed
            && register.list_heads(&body.key).iter().any(is_ended_naming);
        // Anyone can replay an obsolete entry, which must cost its author nothing.
        if is_withdrawal || !register.is_insertable(entry) {
            return true;
        }
        // Any other text is charged at its download, which a withdrawn one never has.
        let proof = entry.blob().filter(|_| entry.is_imported());
        let blob_bytes = proof.map_or(0, |blob| blob.size_bytes as usize);
        let box_count = member_count.min(MAX_RECEIVER_BOX_COUNT);
        let cost = compute_cost(entry.encoded().len() + blob_bytes, box_count);
        let is_admitted = self.limiter.try_spend(author, cost);
        if let Some(name) = body.key.get_name_hash() {
            let naming = (name, body.version);
            let namings = self.deferred_namings.entry(author).or_default();
            namings.retain(|other| *other != naming);
            if !is_admitted && body.value != Value::Removed {
                namings.push_front(naming);
                namings.truncate(MAX_DEFERRED_NAMING_COUNT);
            } else if namings.is_empty() {
                self.deferred_namings.remove(&author);
            }
        }
        is_admitted
    }

    /// Whether a naming of `name` was deferred, and `register` has no later entry that may end it.
    pub fn has_deferred_naming(&self, name: NameHash, register: &Register) -> bool {
        self.deferred_namings.iter().any(|(&author, namings)| {
            let mut namings = namings.iter().filter(|(other, _)| *other == name);
            namings.any(|(_, version)| {
                let entries = register.list_entries(&Key::Name { author, name });
                !register.has_final_list(author)
                    && entries.iter().all(|entry| entry.body().version < *version)
            })
        })
    }

    /// Returns whether the download of the blob of `entry` may start, or `None` if it is a replaced
    /// naming, which is no reason for one.
    pub fn admit_download(&self, entry: &Arc<Entry>, register: &Register) -> Option<bool> {
        if entry.is_imported() || entry.body().key.get_author().is_none() {
            return Some(true);
        }
        get_text_author(entry, register).map(|author| !self.limiter.is_exhausted(&author))
    }

    /// Charges the downloaded `blob` to an author that offers it.
    pub fn charge_text(&mut self, blob: BlobRef, register: &Register, member_count: usize) {
        let namings = register.iter().filter(|entry| entry.blob() == Some(blob));
        let box_count = member_count.clamp(MIN_CHARGED_BOX_COUNT, MAX_RECEIVER_BOX_COUNT);
        let cost = f64::from(blob.size_bytes) * box_count as f64;
        let authors = namings.filter_map(|entry| get_text_author(entry, register));
        if let Some(author) = authors.min_by_key(|author| self.limiter.is_exhausted(author)) {
            self.limiter.spend(author, cost);
        }
    }
}

pub(super) struct AuthorBudget {
    limiter: NestedRateLimiter<NodeId>,
    author: NodeId,
    saved_debt: f64,
}

impl AuthorBudget {
    pub async fn load(disk: &dyn Disk, author: NodeId) -> Self {
        // The receivers' higher limit covers the loss of the file.
        let saved_debt = FILE.try_load(disk).await.ok().flatten().unwrap_or(0.0);
        let mut limiter = create_limiter(1.0);
        limiter.charge_key(author, saved_debt);
        Self {
            limiter,
            author,
            saved_debt,
        }
    }

    pub fn try_spend(&mut self, size_bytes: usize, member_count: usize) -> bool {
        let cost = compute_cost(size_bytes, member_count);
        self.limiter.try_spend(self.author, cost)
    }

    pub async fn save(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let debt = self.limiter.get_key_debt(&self.author);
        if debt != self.saved_debt {
            FILE.save(disk, &debt).await?;
            self.saved_debt = debt;
        }
        Ok(())
    }
}
