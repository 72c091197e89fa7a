//! The daily limits of engine time and flash writes for background work.

use std::sync::Arc;

use derive_new::new;
use kvmesh_core::budget::{Budget, BudgetLimit, DailyTotal};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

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

/// What background work has spent. It survives a restart.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Spending {
    compute: Budget,
    writes: DailyTotal,
}

#[derive(new)]
pub struct BackgroundBudgets {
    env: Arc<Environment>,
    #[new(into)]
    spending: Mutex<Spending>,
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
        let written_bytes = (self.spending.lock().writes).sum_amounts(self.env.get_uptime_s());
        self.has_compute_budget(REPLICA_COMPUTE_LIMIT) && written_bytes < MAX_DAILY_REPLICA_BYTES
    }

    pub fn has_trending_budget(&self) -> bool {
        self.has_compute_budget(TRENDING_COMPUTE_LIMIT)
    }

    pub fn charge_compute(&self, duration_s: f64) {
        (self.spending.lock().compute).spend(COMPUTE_LIMIT, duration_s, self.env.get_uptime_s());
    }

    pub fn charge_write(&self, size_bytes: u64) {
        (self.spending.lock().writes).add_amount(size_bytes as f64, self.env.get_uptime_s());
    }

    pub fn get_spending(&self) -> Spending {
        self.spending.lock().clone()
    }
}
