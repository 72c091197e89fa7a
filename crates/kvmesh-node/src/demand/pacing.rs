//! Spreads the packets of background work over time and over the boxes.

use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::budget::{Budget, BudgetLimit};
use kvmesh_net::transport::Service;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::{Instant, sleep};

use crate::environment::Environment;

/// For all control traffic of all boxes together. 250 counts as flooding, and the rest is a margin
/// for the debts that boxes run up. See journal/first-copies.md.
const MESH_PACKETS_PER_S: f64 = 205.0;
/// Unpaced traffic comes in bursts and is seen late, so room is reserved for more of it.
const UNPACED_WEIGHT: f64 = 2.3;
/// In delta intervals. A box that relays or counts for many others must still get to save.
const MAX_WAIT_INTERVALS: f64 = 3.0;
/// Spreads one delta of every box over more than five minutes.
const MAX_JITTER_INTERVALS: f64 = 2.0;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(20);
/// The time for a saved copy to appear in its neighbors' summaries.
const SUMMARY_DELAY: Duration = Duration::from_secs(3);

#[derive(new)]
pub struct Pacer {
    env: Arc<Environment>,
    #[new(default)]
    packet_budget: Mutex<Budget>,
    #[new(default)]
    delta_time: Mutex<Option<Instant>>,
}

impl Pacer {
    fn get_packet_limit(&self) -> BudgetLimit {
        BudgetLimit {
            burst: 0.0,
            refill_per_s: MESH_PACKETS_PER_S / self.env.count_members() as f64,
        }
    }

    /// A request and a response for each neighbor.
    fn count_delta_packets(&self) -> f64 {
        2.0 * (self.env.peers.iter())
            .map(|peers| peers.neighbors.count_neighbors())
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

    /// Charges the control packets that nothing paces, so that background work leaves room for them.
    pub async fn charge_unpaced_packets(self: Arc<Self>) {
        let mut charged_count = self.count_unpaced_packets();
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let previous_count =
                std::mem::replace(&mut charged_count, self.count_unpaced_packets());
            if charged_count > previous_count {
                let free_time = (self.get_delta_interval().mul_f64(MAX_WAIT_INTERVALS))
                    .saturating_sub(self.get_packet_debt());
                let free_count = free_time.as_secs_f64() * self.get_packet_limit().refill_per_s;
                self.charge_packets(
                    free_count.min((charged_count - previous_count) as f64 * UNPACED_WEIGHT),
                );
            }
        }
    }

    /// Deltas and texts are charged in advance, with their responses, by the box that causes them.
    fn count_unpaced_packets(&self) -> u64 {
        self.env.mesh.as_ref().map_or(0, |mesh| {
            let paced_count = (mesh
                .transport()
                .get_service_traffic()
                .iter_datagram_packets())
            .filter(|(service, _)| matches!(service, Service::Summaries | Service::Texts))
            .map(|(_, packet_count)| packet_count)
            .sum();
            (mesh.transport().get_traffic().control.sent_packets).saturating_sub(paced_count)
        })
    }

    pub fn charge_delta(&self) {
        *self.delta_time.lock() = Some(Instant::now());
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

    /// Returns when this box has the packets for a delta. Without the jitter, an event that concerns
    /// all boxes of a quiet mesh would make them all send one at once.
    pub async fn wait_for_delta_budget(&self) {
        let interval = self.get_delta_interval();
        // A box that sends deltas continuously is out of step already, and jitter would waste its budget.
        let idle_time = (self.delta_time.lock()).map_or(Duration::MAX, |time| {
            time.elapsed().saturating_sub(interval)
        });
        let max_jitter = interval.mul_f64(MAX_JITTER_INTERVALS).min(idle_time);
        let jitter = max_jitter.mul_f64(self.env.lock_rng().random());
        let deadline = Instant::now() + interval.mul_f64(MAX_WAIT_INTERVALS);
        sleep(jitter).await;
        // The debt may grow meanwhile.
        loop {
            sleep(self.get_packet_debt()).await;
            if self.get_packet_debt().as_millis() == 0 || Instant::now() >= deadline {
                return;
            }
        }
    }

    /// All boxes of a neighborhood may want to do what one of them should, which takes `duration`.
    /// With this delay they go in stages of doubling size, and see the results of the earlier stages.
    pub fn draw_suppression_delay(&self, duration: Duration) -> Duration {
        let box_count = 2.0 + self.env.list_neighbor_rates().len() as f64;
        let stage = self.env.lock_rng().random_range(1.0..box_count).log2();
        (duration + SUMMARY_DELAY).mul_f64(stage)
    }
}
