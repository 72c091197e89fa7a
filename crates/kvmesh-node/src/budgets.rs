//! The daily limits of engine time and flash writes for background work.

use std::sync::Arc;

use derive_new::new;
use kvmesh_core::budget::{Budget, BudgetLimit, DailyTotal};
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
/// In any 24 hours. The rest of 1 GB is left to published templates and to the staged copies.
const MAX_DAILY_REPLICA_BYTES: f64 = 900e6;
/// The spending is saved whenever it has grown by this share of a limit, so a crash forgets little.
const MAX_UNSAVED_SHARE: f64 = 0.02;

/// What background work has spent. It survives a restart.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Spending {
    compute: Budget,
    writes: DailyTotal,
}

impl Spending {
    /// 0 until half of the engine time or of the flash writes for copies is spent, and 1 once all is.
    fn compute_scarcity(&self, now_s: f64) -> f64 {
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

    pub fn get_scarcity(&self) -> f64 {
        self.spending
            .lock()
            .compute_scarcity(self.env.get_uptime_s())
    }

    pub fn has_trending_budget(&self) -> bool {
        self.has_compute_budget(TRENDING_COMPUTE_LIMIT)
    }

    pub fn charge_compute(&self, duration_s: f64) {
        (self.spending.lock().compute).spend(COMPUTE_LIMIT, duration_s, self.env.get_uptime_s());
        self.add_unsaved_share(duration_s / COMPUTE_LIMIT.burst);
    }

    pub fn charge_write(&self, size_bytes: u64) {
        (self.spending.lock().writes).add_amount(size_bytes as f64, self.env.get_uptime_s());
        self.add_unsaved_share(size_bytes as f64 / MAX_DAILY_REPLICA_BYTES);
    }

    /// Adds the spending that an earlier process saved at its `uptime_s`.
    pub fn merge_spending(&self, saved: &Spending, uptime_s: f64) {
        self.charge_compute(saved.compute.get_debt(COMPUTE_LIMIT, uptime_s));
        self.charge_write(saved.writes.sum_amounts(uptime_s) as u64);
    }

    fn add_unsaved_share(&self, share: f64) {
        let mut unsaved_share = self.unsaved_share.lock();
        *unsaved_share += share;
        if *unsaved_share >= MAX_UNSAVED_SHARE {
            *unsaved_share = 0.0;
            self.save_request.notify_one();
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
