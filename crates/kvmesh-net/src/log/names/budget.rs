//! Limits the traffic and the flash writes that a member's names cause on all boxes.
//!
//! A receiver defers an entry beyond its limit. An honest author stays below a third of that, and
//! saves its debt, because its receivers keep running while it restarts.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_log::{Entry, Register, Value};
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
/// A receiver's burst then covers all entries of an author, which a joining box gets at once.
const MAX_RECEIVER_BOX_COUNT: usize = 600;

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

pub(in crate::log) struct ReceiverBudget(NestedRateLimiter<NodeId>);

impl ReceiverBudget {
    pub fn new() -> Self {
        Self(create_limiter(RECEIVER_FACTOR))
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
        let blob_bytes = entry.blob().map_or(0, |blob| blob.size_bytes as usize);
        let box_count = member_count.min(MAX_RECEIVER_BOX_COUNT);
        let cost = compute_cost(entry.encoded().len() + blob_bytes, box_count);
        self.0.try_spend(author, cost)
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
