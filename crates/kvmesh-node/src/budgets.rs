//! The daily limits of engine time and flash writes for background work.

use std::sync::Arc;

use derive_new::new;
use kvmesh_core::budget::{Budget, BudgetLimit};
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
/// Background work can fill the default cache at once, and then writes at most 0.8 GB a day.
const BACKGROUND_WRITE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 1200e6,
    refill_per_s: 800e6 / 86_400.0,
};

/// What background work has spent. It survives a restart.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Spending {
    compute: Budget,
    writes: Budget,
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
        let writes = self.spending.lock().writes;
        self.has_compute_budget(REPLICA_COMPUTE_LIMIT)
            && !writes.is_exhausted(BACKGROUND_WRITE_LIMIT, self.env.get_uptime_s())
    }

    pub fn has_trending_budget(&self) -> bool {
        self.has_compute_budget(TRENDING_COMPUTE_LIMIT)
    }

    pub fn charge_compute(&self, duration_s: f64) {
        (self.spending.lock().compute).spend(COMPUTE_LIMIT, duration_s, self.env.get_uptime_s());
    }

    pub fn charge_write(&self, size_bytes: u64) {
        (self.spending.lock().writes).spend(
            BACKGROUND_WRITE_LIMIT,
            size_bytes as f64,
            self.env.get_uptime_s(),
        );
    }

    pub fn get_spending(&self) -> Spending {
        *self.spending.lock()
    }
}
