//! Limits on a rate: a token bucket, and a sliding window.

use std::collections::VecDeque;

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

    pub fn refund(&mut self, limit: BudgetLimit, amount: f64, now_s: f64) {
        self.spend(limit, -amount.min(self.get_debt(limit, now_s)), now_s);
    }

    pub fn is_exhausted(&self, limit: BudgetLimit, now_s: f64) -> bool {
        self.get_debt(limit, now_s) >= limit.burst
    }

    pub fn get_debt(&self, limit: BudgetLimit, now_s: f64) -> f64 {
        (self.debt - limit.refill_per_s * (now_s - self.updated_at_s).max(0.0)).max(0.0)
    }
}

const HOUR_S: f64 = 3600.0;
const DAY_S: f64 = 24.0 * HOUR_S;

/// The amounts of the last 24 hours. A token bucket cannot allow a day's total at once without
/// allowing twice that in one day.
///
/// It is encoded like a [`Budget`], as one amount and its time, which can only delay its expiry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "(f64, f64)", into = "(f64, f64)")]
pub struct DailyTotal {
    /// Oldest first, one per hour: the amount, and the time of its latest part.
    entries: VecDeque<(f64, f64)>,
}

impl DailyTotal {
    pub fn add_amount(&mut self, amount: f64, now_s: f64) {
        self.entries.retain(|(_, time_s)| now_s - time_s < DAY_S);
        match self.entries.back_mut() {
            Some(entry) if (entry.1 / HOUR_S).floor() >= (now_s / HOUR_S).floor() => {
                *entry = (entry.0 + amount, now_s);
            }
            _ => self.entries.push_back((amount, now_s)),
        }
    }

    /// Yields each hour's amount and time, for [`Self::add_amount`] after a restart.
    pub fn iter_entries(&self) -> impl Iterator<Item = (f64, f64)> {
        self.entries.iter().copied()
    }

    pub fn sum_amounts(&self, now_s: f64) -> f64 {
        let entries = self.entries.iter();
        let recent_entries = entries.filter(|(_, time_s)| now_s - time_s < DAY_S);
        recent_entries.map(|(amount, _)| amount).sum()
    }
}

impl From<(f64, f64)> for DailyTotal {
    fn from(entry: (f64, f64)) -> Self {
        Self {
            entries: [entry].into(),
        }
    }
}

impl From<DailyTotal> for (f64, f64) {
    fn from(total: DailyTotal) -> Self {
        let time_s = total.entries.back().map_or(0.0, |(_, time_s)| *time_s);
        (total.sum_amounts(time_s), time_s)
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

    #[test]
    fn amounts_expire_after_a_day_and_no_earlier_after_a_restart() {
        let mut total = DailyTotal::default();
        total.add_amount(5.0, 100.0);
        total.add_amount(2.0, 10.0 * HOUR_S);
        assert_eq!(total.sum_amounts(DAY_S), 7.0);
        assert_eq!(total.sum_amounts(DAY_S + 100.0), 2.0);
        let content = crate::codec::encode(&total);
        let restored: DailyTotal = crate::codec::decode(&content).unwrap();
        assert_eq!(restored.sum_amounts(DAY_S + 100.0), 7.0);
        assert_eq!(restored.sum_amounts(DAY_S + 10.0 * HOUR_S), 0.0);
        assert_eq!(crate::codec::decode::<Budget>(&content).unwrap().debt, 7.0);
    }
}
