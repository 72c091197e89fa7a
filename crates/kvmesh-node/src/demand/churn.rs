//! Makes copies rarer while the neighbors' summaries change often, as after many restarts.
//! See journal/placement.md.

use crate::shared::Shared;

/// In the whole mesh: about the rate of 600 boxes at the peak. A small mesh stays far below it.
const NORMAL_DELTAS_PER_S: f64 = 21.6;
/// An edit of a published template also causes churn, and the copies that it needs must go on.
const MAX_CHURN_FACTOR: f64 = 3.0;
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
    /// How much more than in a quiet mesh a copy must be worth.
    pub fn get_churn_factor(&self) -> f64 {
        let Some(peers) = &self.peers else { return 1.0 };
        let deltas_per_s = self.demand.churn.lock().update_rate(
            peers.summaries.get_change_count(),
            self.started_at.elapsed().as_secs_f64(),
        );
        let member_count = peers.mesh.get_members().len() as f64;
        (deltas_per_s * member_count / NORMAL_DELTAS_PER_S)
            .powi(2)
            .clamp(1.0, MAX_CHURN_FACTOR)
    }
}

#[test]
fn rate_follows_a_burst_and_decays_however_rarely_it_is_read() {
    let (mut frequent, mut rare) = (ChurnMeter::default(), ChurnMeter::default());
    for change_count in 1..300 {
        frequent.update_rate(change_count, change_count as f64);
    }
    for meter in [&mut frequent, &mut rare] {
        assert!((meter.update_rate(300, 300.0) - 0.632).abs() < 0.001);
        assert!(meter.update_rate(300, 1800.0) < 0.005);
    }
}
