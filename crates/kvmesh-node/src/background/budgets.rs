//! The daily limits of engine time and flash writes for background work.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::budget::{Budget, BudgetLimit, DailyTotal};
use kvmesh_platform::{Disk, HeaderOrder, StateFile, retry_until_success};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::environment::Environment;

/// In seconds of engine time: at most 9.1 % of any day, and one job more.
const COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 6000.0,
    refill_per_s: 0.021,
};
/// Any member can declare a template trending, and must not thereby prevent attestations.
const TRENDING_COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 5700.0,
    ..COMPUTE_LIMIT
};
/// Copies stop earlier, so that attestations and urgent templates always find some budget left.
const REPLICA_COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 5400.0,
    ..COMPUTE_LIMIT
};
/// For all background work, in any 24 hours.
const MAX_DAILY_WRITE_BYTES: f64 = 940e6;
/// The rest is left to published templates.
const MAX_DAILY_REPLICA_BYTES: f64 = 900e6;
/// The copy in the node's statistics is saved whenever the spending has grown by this share of a limit.
const MAX_UNSAVED_SHARE: f64 = 0.02;
/// Unlike the statistics, it is small enough to be saved after each charge.
const SPENDING_FILE: StateFile = StateFile {
    path: "state/spending",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 1,
};
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(2);

/// The uptime in seconds, the engine time, and each hour's flash writes.
type SavedSpending = (f64, Budget, Vec<(f64, f64)>);

/// What background work has spent. It survives a restart.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Spending {
    compute: Budget,
    writes: DailyTotal,
    /// No saved spending could be read yet, so the budget of copies may be spent.
    #[serde(skip)]
    pub is_incomplete: bool,
}

impl Spending {
    /// Returns the spending with the uptime of its save.
    pub async fn load(disk: &dyn Disk) -> io::Result<Option<(f64, Self)>> {
        let saved: Option<SavedSpending> = SPENDING_FILE.try_load(disk).await?;
        let saved = saved.filter(|(uptime_s, ..)| Duration::try_from_secs_f64(*uptime_s).is_ok());
        Ok(saved.map(|(uptime_s, compute, writes)| {
            let mut spending = Self {
                compute,
                ..Self::default()
            };
            for (size_bytes, time_s) in writes {
                spending.writes.add_amount(size_bytes, time_s);
            }
            (uptime_s, spending)
        }))
    }

    /// Whether this has a charge that `other` lacks, which was saved at `other_uptime_s`.
    pub fn is_newer_than(&self, other: &Self, other_uptime_s: f64) -> bool {
        let [debt_s, other_debt_s] =
            [self, other].map(|spending| spending.compute.get_debt(COMPUTE_LIMIT, other_uptime_s));
        debt_s > other_debt_s
            || (self.writes.iter_entries()).any(|(_, time_s)| time_s > other_uptime_s)
    }

    /// 0 until half of the engine time or of the flash writes for copies is spent, and 1 once all is.
    fn compute_scarcity(&self, now_s: f64) -> f64 {
        if self.is_incomplete {
            return 1.0;
        }
        let compute_share =
            self.compute.get_debt(REPLICA_COMPUTE_LIMIT, now_s) / REPLICA_COMPUTE_LIMIT.burst;
        let write_share = self.writes.sum_amounts(now_s) / MAX_DAILY_REPLICA_BYTES;
        (2.0 * compute_share.max(write_share) - 1.0).clamp(0.0, 1.0)
    }
}

#[derive(new)]
pub struct BackgroundBudgets {
    env: Arc<Environment>,
    #[new(into)]
    spending: Mutex<Spending>,
    #[new(default)]
    unsaved_share: Mutex<f64>,
    #[new(default)]
    save_request: Notify,
    #[new(default)]
    spending_changed: Notify,
    /// Whether the file could be read, and so may be overwritten. Held during a save.
    #[new(default)]
    is_file_read: tokio::sync::Mutex<bool>,
}

impl BackgroundBudgets {
    fn has_compute_budget(&self, limit: BudgetLimit) -> bool {
        let budget = self.spending.lock().compute;
        !budget.is_exhausted(limit, self.env.get_uptime_s())
    }

    pub fn has_attestation_budget(&self) -> bool {
        self.has_compute_budget(COMPUTE_LIMIT)
    }

    pub fn has_replica_budget(&self) -> bool {
        self.get_scarcity() < 1.0
    }

    /// Whether the budget of copies allows `duration_s` of engine time now.
    pub fn can_afford_copies(&self, duration_s: f64) -> bool {
        let (spending, now_s) = (self.spending.lock(), self.env.get_uptime_s());
        let debt_s = spending.compute.get_debt(REPLICA_COMPUTE_LIMIT, now_s);
        !spending.is_incomplete && debt_s + duration_s < REPLICA_COMPUTE_LIMIT.burst
    }

    /// What the daily budget leaves for copies.
    pub fn count_replica_bytes(&self) -> f64 {
        let written_bytes = (self.spending.lock().writes).sum_amounts(self.env.get_uptime_s());
        (MAX_DAILY_REPLICA_BYTES - written_bytes).max(0.0)
    }

    pub fn count_writable_bytes(&self) -> u64 {
        let written_bytes = (self.spending.lock().writes).sum_amounts(self.env.get_uptime_s());
        (MAX_DAILY_WRITE_BYTES - written_bytes) as u64
    }

    pub fn get_scarcity(&self) -> f64 {
        self.spending
            .lock()
            .compute_scarcity(self.env.get_uptime_s())
    }

    pub fn has_trending_budget(&self) -> bool {
        let is_incomplete = self.spending.lock().is_incomplete;
        !is_incomplete && self.has_compute_budget(TRENDING_COMPUTE_LIMIT)
    }

    pub fn charge_compute(&self, duration_s: f64) {
        (self.spending.lock().compute).spend(COMPUTE_LIMIT, duration_s, self.env.get_uptime_s());
        self.add_unsaved_share(duration_s / COMPUTE_LIMIT.burst);
    }

    pub fn charge_write(&self, size_bytes: u64) {
        (self.spending.lock().writes).add_amount(size_bytes as f64, self.env.get_uptime_s());
        self.add_unsaved_share(size_bytes as f64 / MAX_DAILY_REPLICA_BYTES);
    }

    /// Adds the spending that an earlier process saved at its `uptime_s`, unless this process has loaded it.
    pub fn merge_spending(&self, saved: &Spending, uptime_s: f64) {
        if !std::mem::take(&mut self.spending.lock().is_incomplete) {
            return;
        }
        self.charge_compute(saved.compute.get_debt(COMPUTE_LIMIT, uptime_s));
        self.charge_write(saved.writes.sum_amounts(uptime_s) as u64);
    }

    fn add_unsaved_share(&self, share: f64) {
        self.spending_changed.notify_one();
        let mut unsaved_share = self.unsaved_share.lock();
        *unsaved_share += share;
        if *unsaved_share >= MAX_UNSAVED_SHARE {
            *unsaved_share = 0.0;
            self.save_request.notify_one();
        }
    }

    pub async fn save_spending_changes(self: Arc<Self>) {
        // A box reports a file as unreadable until a read succeeds.
        let disk = &*self.env.platform.disk;
        retry_until_success("read the spending", || SPENDING_FILE.read_content(disk)).await;
        *self.is_file_read.lock().await = true;
        loop {
            self.spending_changed.notified().await;
            self.save_spending().await;
            tokio::time::sleep(MIN_SAVE_INTERVAL).await;
        }
    }

    pub async fn save_spending(&self) {
        let (is_file_read, disk) = (self.is_file_read.lock().await, &*self.env.platform.disk);
        let Spending {
            compute,
            writes,
            is_incomplete,
        } = self.get_spending();
        let saved: SavedSpending = (
            self.env.get_uptime_s(),
            compute,
            writes.iter_entries().collect(),
        );
        if *is_file_read
            && !is_incomplete
            && let Err(error) = SPENDING_FILE.save(disk, &saved).await
        {
            tracing::warn!("cannot save {}: {error}", SPENDING_FILE.path);
        }
    }

    pub async fn wait_for_save_request(&self) {
        self.save_request.notified().await;
    }

    pub fn get_spending(&self) -> Spending {
        self.spending.lock().clone()
    }
}

#[test]
fn scarcity_follows_the_scarcer_budget_and_ends_with_time() {
    let mut spending = Spending::default();
    spending
        .writes
        .add_amount(0.4 * MAX_DAILY_REPLICA_BYTES, 0.0);
    assert_eq!(spending.compute_scarcity(0.0), 0.0);
    spending
        .compute
        .spend(COMPUTE_LIMIT, 0.75 * REPLICA_COMPUTE_LIMIT.burst, 0.0);
    assert_eq!(spending.compute_scarcity(0.0), 0.5);
    spending.writes.add_amount(MAX_DAILY_REPLICA_BYTES, 0.0);
    assert_eq!(spending.compute_scarcity(0.0), 1.0);
    assert_eq!(spending.compute_scarcity(86_400.0), 0.0);
}

#[test]
fn saved_writes_expire_each_after_its_own_day() {
    kvmesh_sim::run_simulation(async {
        let disk = kvmesh_sim::SimDisk::new(1);
        let writes = vec![(MAX_DAILY_REPLICA_BYTES, 0.0), (1e6, 50_000.0)];
        let saved: SavedSpending = (50_000.0, Budget::default(), writes);
        SPENDING_FILE.save(&disk, &saved).await.unwrap();
        let (uptime_s, spending) = Spending::load(&disk).await.unwrap().unwrap();
        let scarcities = [86_399.0, 86_400.0].map(|time_s| spending.compute_scarcity(time_s));
        assert_eq!(scarcities, [1.0, 0.0]);
        let content = kvmesh_core::codec::encode(&spending);
        let mut copy: Spending = kvmesh_core::codec::decode(&content).unwrap();
        assert!(!copy.is_newer_than(&spending, uptime_s));
        copy.writes.add_amount(1.0, 50_001.0);
        assert!(copy.is_newer_than(&spending, uptime_s));
    });
}
