//! A token bucket.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug)]
pub struct BudgetLimit {
    pub burst: f64,
    pub refill_per_s: f64,
}

/// Work may start while the debt is below the burst, so its cost need not be known in advance.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Budget {
    debt: f64,
    updated_at_s: f64,
}

impl Budget {
    pub fn spend(&mut self, limit: BudgetLimit, amount: f64, now_s: f64) {
        *self = Self {
            debt: self.get_debt(limit, now_s) + amount,
            updated_at_s: now_s,
        };
    }

    pub fn is_exhausted(&self, limit: BudgetLimit, now_s: f64) -> bool {
        self.get_debt(limit, now_s) >= limit.burst
    }

    pub fn get_debt(&self, limit: BudgetLimit, now_s: f64) -> f64 {
        (self.debt - limit.refill_per_s * (now_s - self.updated_at_s).max(0.0)).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_refills_but_saves_no_more_than_its_burst() {
        let limit = BudgetLimit {
            burst: 10.0,
            refill_per_s: 1.0,
        };
        let mut budget = Budget::default();
        budget.spend(limit, 12.0, 1000.0);
        assert!(budget.is_exhausted(limit, 1002.0));
        assert!(!budget.is_exhausted(limit, 1002.5));
    }
}
