//! One [`Budget`] per key, on the node's clock.

use std::collections::BTreeMap;

use kvmesh_core::budget::{Budget, BudgetLimit};
use tokio::time::Instant;

/// Full budgets are forgotten when the table reaches this size, or twice its last size.
const MIN_PRUNE_KEY_COUNT: usize = 64;

/// Its memory is proportional to the keys that have not yet repaid their cost.
pub struct RateLimiter<Key = ()> {
    limit: BudgetLimit,
    start_time: Instant,
    budgets: BTreeMap<Key, Budget>,
    prune_key_count: usize,
}

impl<Key: Ord> RateLimiter<Key> {
    pub fn new(limit: BudgetLimit) -> Self {
        Self {
            limit,
            start_time: Instant::now(),
            budgets: BTreeMap::new(),
            prune_key_count: MIN_PRUNE_KEY_COUNT,
        }
    }

    /// Spends `amount` unless the budget of `key` is exhausted.
    pub fn try_spend(&mut self, key: Key, amount: f64) -> bool {
        let is_allowed = !self.is_exhausted(&key);
        if is_allowed {
            self.spend(key, amount);
        }
        is_allowed
    }

    pub fn is_exhausted(&self, key: &Key) -> bool {
        self.budgets
            .get(key)
            .is_some_and(|budget| budget.is_exhausted(self.limit, self.get_time_s()))
    }

    /// Spends `amount`, even beyond the burst.
    pub fn spend(&mut self, key: Key, amount: f64) {
        let (limit, now_s) = (self.limit, self.get_time_s());
        if self.budgets.len() >= self.prune_key_count {
            self.budgets
                .retain(|_, budget| budget.get_debt(limit, now_s) > 0.0);
            self.prune_key_count = MIN_PRUNE_KEY_COUNT.max(2 * self.budgets.len());
        }
        let budget = self.budgets.entry(key).or_default();
        budget.spend(limit, amount, now_s);
    }

    fn get_time_s(&self) -> f64 {
        self.start_time.elapsed().as_secs_f64()
    }
}

/// A limit per key within a limit for all keys, where one party can have many keys. What a key's
/// own limit refuses costs the other keys nothing.
pub struct NestedRateLimiter<Key> {
    per_key: RateLimiter<Key>,
    total: RateLimiter,
}

impl<Key: Ord> NestedRateLimiter<Key> {
    pub fn new(key_limit: BudgetLimit, total_limit: BudgetLimit) -> Self {
        Self {
            per_key: RateLimiter::new(key_limit),
            total: RateLimiter::new(total_limit),
        }
    }

    /// Spends `amount` unless either budget is exhausted.
    pub fn try_spend(&mut self, key: Key, amount: f64) -> bool {
        !self.total.is_exhausted(&())
            && self.per_key.try_spend(key, amount)
            && self.total.try_spend((), amount)
    }

    pub fn is_exhausted(&self, key: &Key) -> bool {
        self.total.is_exhausted(&()) || self.per_key.is_exhausted(key)
    }

    /// Spends `amount` of both budgets, even beyond their bursts.
    pub fn spend(&mut self, key: Key, amount: f64) {
        self.per_key.spend(key, amount);
        self.total.spend((), amount);
    }

    /// Counts work that cannot be refused, against `key` alone.
    pub fn charge_key(&mut self, key: Key, amount: f64) {
        self.per_key.spend(key, amount);
    }

    /// Returns the amount that `key` has spent and has yet to repay.
    pub fn get_key_debt(&self, key: &Key) -> f64 {
        let limiter = &self.per_key;
        (limiter.budgets.get(key)).map_or(0.0, |budget| {
            budget.get_debt(limiter.limit, limiter.get_time_s())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const LIMIT: BudgetLimit = BudgetLimit {
        burst: 5.0,
        refill_per_s: 1.0,
    };

    #[tokio::test(start_paused = true)]
    async fn each_key_has_a_burst_and_a_rate() {
        let mut limiter = RateLimiter::new(LIMIT);
        let mut count_allowed = |key| (0..100).filter(|_| limiter.try_spend(key, 1.0)).count();
        assert_eq!(
            [count_allowed(1), count_allowed(1), count_allowed(2)],
            [5, 0, 5]
        );
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(count_allowed(1), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn only_keys_with_a_debt_take_memory() {
        let mut limiter = RateLimiter::new(LIMIT);
        limiter.spend(0, 1e6);
        for key in 1..10_000 {
            limiter.spend(key, 1.0);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert!(limiter.budgets.len() <= MIN_PRUNE_KEY_COUNT);
        assert!(limiter.is_exhausted(&0));
    }
}
