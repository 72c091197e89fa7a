//! Prices a copy by how often the neighbors' summaries have changed lately.
//!
//! Each copy costs a delta to every neighbor. A quiet mesh can afford small improvements of the
//! placement, and a busy one only large ones. See journal/placement.md.

use crate::shared::Shared;

/// The price of a copy in a quiet mesh, in tokens of flash.
const QUIET_PRICE_TOKENS: f64 = 150.0;
/// The price grows by a factor of e with each such rate of deltas from one neighbor.
const DELTAS_PER_S_SCALE: f64 = 0.001;
const AVERAGING_TIME_S: f64 = 300.0;

/// An exponential moving average, updated when it is read.
#[derive(Default)]
pub struct ChurnMeter {
    deltas_per_s: f64,
    change_count: u64,
    updated_at_s: f64,
}

impl ChurnMeter {
    fn update_rate(&mut self, change_count: u64, now_s: f64) -> f64 {
        let elapsed_s = now_s - self.updated_at_s;
        if elapsed_s > 0.0 {
            let interval_rate = (change_count - self.change_count) as f64 / elapsed_s;
            let weight = -(-elapsed_s / AVERAGING_TIME_S).exp_m1();
            self.deltas_per_s += weight * (interval_rate - self.deltas_per_s);
            (self.change_count, self.updated_at_s) = (change_count, now_s);
        }
        self.deltas_per_s
    }
}

impl Shared {
    /// A copy must gain as much as this many tokens of the least valuable flash.
    pub fn get_copy_price_tokens(&self) -> f64 {
        let Some(peers) = &self.peers else {
            return QUIET_PRICE_TOKENS;
        };
        let deltas_per_s = self.demand.churn.lock().update_rate(
            peers.summaries.get_change_count(),
            self.started_at.elapsed().as_secs_f64(),
        );
        let neighbor_count = self.list_neighbor_rates().len().max(1) as f64;
        QUIET_PRICE_TOKENS * (deltas_per_s / neighbor_count / DELTAS_PER_S_SCALE).exp()
    }
}
