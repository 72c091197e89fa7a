//! Spreads the packets of background work over time and over the boxes.

use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::budget::{Budget, BudgetLimit};
use parking_lot::Mutex;
use rand::RngExt;

use crate::environment::Environment;

/// For the texts and deltas of all boxes together: half of the rate that counts as flooding.
const BACKGROUND_PACKETS_PER_S: f64 = 125.0;
/// The time for a saved copy to appear in its neighbors' summaries.
const SUMMARY_DELAY: Duration = Duration::from_secs(3);

#[derive(new)]
pub struct Pacer {
    env: Arc<Environment>,
    #[new(default)]
    packet_budget: Mutex<Budget>,
}

impl Pacer {
    fn get_packet_limit(&self) -> BudgetLimit {
        BudgetLimit {
            burst: 0.0,
            refill_per_s: BACKGROUND_PACKETS_PER_S / self.env.count_members() as f64,
        }
    }

    /// A request and a response for each neighbor.
    fn count_delta_packets(&self) -> f64 {
        2.0 * (self.env.peers.iter())
            .map(|peers| peers.neighbors.get_neighbors().len())
            .sum::<usize>() as f64
    }

    /// The time in which this box earns the packets of one delta.
    pub fn get_delta_interval(&self) -> Duration {
        Duration::from_secs_f64(self.count_delta_packets() / self.get_packet_limit().refill_per_s)
    }

    pub fn charge_packets(&self, packet_count: f64) {
        // Boxes that spent their budgets on the same event would otherwise resume at the same time.
        let cost = packet_count * self.env.lock_rng().random_range(0.5..1.5);
        (self.packet_budget.lock()).spend(self.get_packet_limit(), cost, self.env.get_uptime_s());
    }

    pub fn charge_delta(&self) {
        self.charge_packets(self.count_delta_packets());
    }

    /// The time until this box has earned the packets that it has spent.
    pub fn get_packet_debt(&self) -> Duration {
        let limit = self.get_packet_limit();
        let debt = self
            .packet_budget
            .lock()
            .get_debt(limit, self.env.get_uptime_s());
        Duration::from_secs_f64(debt / limit.refill_per_s)
    }

    pub async fn wait_for_packet_budget(&self) {
        tokio::time::sleep(self.get_packet_debt()).await;
    }

    /// All boxes of a neighborhood may want to do what one of them should, which takes `duration`.
    /// With this delay they go in stages of doubling size, and see the results of the earlier stages.
    pub fn draw_suppression_delay(&self, duration: Duration) -> Duration {
        let box_count = 2.0 + self.env.list_neighbor_rates().len() as f64;
        let stage = self.env.lock_rng().random_range(1.0..box_count).log2();
        (duration + SUMMARY_DELAY).mul_f64(stage)
    }
}
