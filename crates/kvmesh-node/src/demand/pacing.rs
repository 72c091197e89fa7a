//! Limits the airtime and the packets of a box's background work. See journal/airtime-budget.md.
//!
//! The budget's unit is time: each transmission costs the time in which the box earns it.

use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::budget::{Budget, BudgetLimit};
use kvmesh_core::identity::NodeId;
use kvmesh_core::path::{LANDMARK_COUNT, MAX_DATAGRAM_TIME, Position, compute_goodput};
use kvmesh_log::publications::ChannelEstimate;
use kvmesh_net::transport::Service;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::{Instant, sleep};

use crate::environment::Environment;

/// Of a channel, for the control traffic of all boxes that share it.
const AIRTIME_SHARE: f64 = 0.08;
/// 250 packets/s among 600 boxes count as flooding. The rest is a margin for the debts that boxes run
/// up. The boxes of a larger mesh each get as much as one of 600.
const MESH_PACKETS_PER_S: f64 = 180.0;
/// What remains of that during an import, whose packets exceed [`MAX_UNPACED_SHARE`].
const IMPORT_PACKET_SHARE: f64 = 0.5;
pub const MAX_SHARING_MEMBER_COUNT: usize = 600;
/// The airtime of a frame's headers and channel access, in bytes at the path's goodput.
const FRAME_OVERHEAD_BYTES: f64 = 200.0;
/// Of the delta of a full group, with its response.
const DELTA_BYTES: f64 = 600.0;
/// A comparison of records is smaller, and a chunk of a batch larger.
const UNPACED_PACKET_BYTES: f64 = 150.0;
/// A radio defers to others at up to this multiple of the distance to its neighbors.
const INTERFERENCE_RANGE_FACTOR: f64 = 2.0;
/// In a large mesh, this many landmarks can be within that range by chance.
const INCIDENTAL_LANDMARK_COUNT: usize = 2;
const TIME_LIMIT: BudgetLimit = BudgetLimit {
    burst: 0.0,
    refill_per_s: 1.0,
};
/// In delta intervals. A box that relays or counts for many others must still get to save.
const MAX_WAIT_INTERVALS: f64 = 3.0;
/// Of a delta, before it is sent. A box is then as often ahead of its budget as behind it, so the
/// debts of all boxes do not add up to a burst when they begin to save.
const PREPAID_SHARE: f64 = 0.5;
/// Spreads one delta of every box over more than five minutes.
const MAX_JITTER_INTERVALS: f64 = 2.0;
/// Of the budget, in the long run. A box that relays or counts for many others must still get to copy.
const MAX_UNPACED_SHARE: f64 = 0.7;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(20);
/// The time for a saved copy to appear in its neighbors' summaries.
const SUMMARY_DELAY: Duration = Duration::from_secs(3);

/// What one box may send, and the goodputs of its neighbors, fastest first.
struct Channel {
    packets_per_s: f64,
    airtime_share: f64,
    neighbor_rates: Vec<f64>,
}

impl Channel {
    fn new(member_count: usize, neighbor_rates: Vec<f64>, position: &Position) -> Self {
        // Landmarks are a random sample of the members. If all are in range, so is the whole mesh.
        let min_rate = (neighbor_rates.last()).map_or(0.0, |rate| rate / INTERFERENCE_RANGE_FACTOR);
        let near_count = (position.iter_landmark_bytes_per_s())
            .filter(|rate| *rate >= min_rate)
            .count();
        let sampled_count = member_count * near_count.saturating_sub(INCIDENTAL_LANDMARK_COUNT)
            / (LANDMARK_COUNT - INCIDENTAL_LANDMARK_COUNT);
        // A frame occupies the channels around both of its ends.
        let radio_count = (2 * (neighbor_rates.len() + 1)).max(sampled_count);
        Self {
            packets_per_s: MESH_PACKETS_PER_S / member_count.min(MAX_SHARING_MEMBER_COUNT) as f64,
            airtime_share: AIRTIME_SHARE / radio_count.min(member_count) as f64,
            neighbor_rates,
        }
    }

    /// The cost of `packet_count` packets with `size_bytes` in all, over a path of `bytes_per_s`.
    fn compute_cost(&self, packet_count: f64, size_bytes: f64, bytes_per_s: f64) -> Duration {
        let bytes_per_s = bytes_per_s.max(compute_goodput(MAX_DATAGRAM_TIME));
        let airtime_s = (size_bytes + packet_count * FRAME_OVERHEAD_BYTES) / bytes_per_s;
        Duration::from_secs_f64(
            (packet_count / self.packets_per_s).max(airtime_s / self.airtime_share),
        )
    }

    /// A request and a response for each neighbor.
    fn compute_delta_cost(&self) -> Duration {
        (self.neighbor_rates.iter())
            .map(|rate| self.compute_cost(2.0, DELTA_BYTES, *rate))
            .sum()
    }
}

#[derive(new)]
pub struct Pacer {
    env: Arc<Environment>,
    #[new(default)]
    budget: Mutex<Budget>,
    #[new(default)]
    delta_time: Mutex<Option<Instant>>,
    /// The part of the next delta that has been charged.
    #[new(default)]
    prepaid_cost: Mutex<Duration>,
}

impl Pacer {
    fn measure_channel(&self) -> Channel {
        let neighbors = self.env.peers.as_ref().map(|peers| &peers.neighbors);
        let neighbor_rates = (neighbors.iter().flat_map(|handle| handle.get_neighbors()))
            .map(|neighbor| neighbor.path.bytes_per_s)
            .collect();
        let position = neighbors.map(|handle| handle.get_position());
        let mut channel = Channel::new(
            self.env.count_members(),
            neighbor_rates,
            &position.unwrap_or_default(),
        );
        if (self.env.mesh.as_ref()).is_some_and(|mesh| mesh.is_importing()) {
            channel.packets_per_s *= IMPORT_PACKET_SHARE;
        }
        channel
    }

    /// The time in which this box earns one delta.
    pub fn get_delta_interval(&self) -> Duration {
        self.measure_channel().compute_delta_cost()
    }

    fn charge_cost(&self, cost: Duration) {
        // Boxes that spent their budgets on the same event would otherwise resume at the same time.
        let cost_s = cost.as_secs_f64() * self.env.lock_rng().random_range(0.5..1.5);
        (self.budget.lock()).spend(TIME_LIMIT, cost_s, self.env.get_uptime_s());
    }

    /// Charges `packet_count` packets to or from `peer`, with `size_bytes` in all.
    pub fn charge_exchange(&self, peer: &NodeId, packet_count: usize, size_bytes: usize) {
        let bytes_per_s = self.env.peers.as_ref().and_then(|peers| {
            (peers.neighbors.get_path(peer).map(|path| path.bytes_per_s))
                .or_else(|| (peers.neighbors.get_position()).estimate_typical_bytes_per_s())
        });
        let channel = self.measure_channel();
        let bytes_per_s = bytes_per_s.unwrap_or(f64::INFINITY);
        let cost = channel.compute_cost(packet_count as f64, size_bytes as f64, bytes_per_s);
        // The root of the tree pulls every text from a distant box, on behalf of the whole mesh.
        let max_debt = channel.compute_delta_cost().mul_f64(MAX_WAIT_INTERVALS);
        self.charge_cost(cost.min(max_debt.saturating_sub(self.get_debt())));
    }

    /// Charges the control packets that nothing paces, so that background work leaves room for them.
    pub async fn charge_unpaced_packets(self: Arc<Self>) {
        let mut charged_counts = self.count_unpaced_packets();
        let mut charged_costs = Budget::default();
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let previous_counts =
                std::mem::replace(&mut charged_counts, self.count_unpaced_packets());
            let [sent_count, received_count] =
                [0, 1].map(|index| charged_counts[index].saturating_sub(previous_counts[index]));
            // The leaves of the tree send little, but their requests set the pace of all relays.
            let packet_count = sent_count.max(received_count) as f64;
            let channel = self.measure_channel();
            // Most go to the nearest neighbors.
            if let Some(rate) = (channel.neighbor_rates).get(channel.neighbor_rates.len() / 4) {
                self.report_channel(&channel, *rate);
                let cost =
                    channel.compute_cost(packet_count, packet_count * UNPACED_PACKET_BYTES, *rate);
                // A burst, such as a publication, is charged at once.
                let limit = BudgetLimit {
                    burst: channel
                        .compute_delta_cost()
                        .max(SAMPLE_INTERVAL)
                        .as_secs_f64(),
                    refill_per_s: MAX_UNPACED_SHARE,
                };
                let now_s = self.env.get_uptime_s();
                let free_s = (limit.burst - charged_costs.get_debt(limit, now_s)).max(0.0);
                let cost = cost.min(Duration::from_secs_f64(free_s));
                charged_costs.spend(limit, cost.as_secs_f64(), now_s);
                self.charge_cost(cost);
            }
        }
    }

    /// Lets the log pace the operator's publications by their airtime.
    fn report_channel(&self, channel: &Channel, near_bytes_per_s: f64) {
        if let Some(peers) = &self.env.peers {
            let position = peers.neighbors.get_position();
            peers.mesh.log().set_channel_estimate(ChannelEstimate {
                neighbor_count: channel.neighbor_rates.len(),
                near_bytes_per_s,
                far_bytes_per_s: *(channel.neighbor_rates.last()).unwrap_or(&near_bytes_per_s),
                typical_bytes_per_s: position.estimate_typical_bytes_per_s(),
            });
        }
    }

    /// The sent and the received ones. Deltas and texts are charged with their responses, by the box
    /// that causes them. A rendezvous call counts twice, because a busy server's charges are capped.
    fn count_unpaced_packets(&self) -> [u64; 2] {
        self.env.mesh.as_ref().map_or([0; 2], |mesh| {
            let total = mesh.transport().get_traffic().control;
            let services = mesh.transport().get_service_traffic();
            let [summaries, texts, rendezvous] =
                [Service::Summaries, Service::Texts, Service::Rendezvous]
                    .map(|id| services.get_packet_counts(id));
            let totals = [total.sent_packets, total.received_packets];
            [0, 1].map(|index| {
                (totals[index] + rendezvous[index]).saturating_sub(summaries[index] + texts[index])
            })
        })
    }

    pub fn charge_delta(&self) {
        *self.delta_time.lock() = Some(Instant::now());
        let interval = self.get_delta_interval();
        let max_debt = interval.mul_f64(MAX_WAIT_INTERVALS + 1.0);
        let cost = interval.saturating_sub(std::mem::take(&mut *self.prepaid_cost.lock()));
        self.charge_cost(cost.min(max_debt.saturating_sub(self.get_debt())));
    }

    /// The time until this box has earned what it has spent.
    pub fn get_debt(&self) -> Duration {
        let budget = *self.budget.lock();
        Duration::from_secs_f64(budget.get_debt(TIME_LIMIT, self.env.get_uptime_s()))
    }

    /// Returns when this box can afford a delta. Without the jitter, an event that concerns
    /// all boxes of a quiet mesh would make them all send one at once.
    pub async fn wait_for_delta_budget(&self) {
        let interval = self.get_delta_interval();
        let prepaid_cost = interval.mul_f64(PREPAID_SHARE);
        if std::mem::replace(&mut *self.prepaid_cost.lock(), prepaid_cost).is_zero() {
            self.charge_cost(prepaid_cost);
        }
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
            sleep(self.get_debt()).await;
            if self.get_debt().as_millis() == 0 || Instant::now() >= deadline {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// With 24 neighbors at `neighbor_bytes_per_s`, and all landmarks `distance_factor` times as far.
    fn create_channel(
        member_count: usize,
        neighbor_bytes_per_s: f64,
        distance_factor: f64,
    ) -> Channel {
        let distance_s =
            distance_factor * compute_goodput(Duration::from_secs(1)) / neighbor_bytes_per_s;
        let distances = (0..8).map(|tag| ([tag; 2], Duration::from_secs_f64(distance_s)));
        Channel::new(
            member_count,
            vec![neighbor_bytes_per_s; 24],
            &Position::new(distances),
        )
    }

    #[test]
    fn budget_of_a_large_multi_hop_mesh_does_not_depend_on_its_size() {
        let costs =
            [600, 1200, 4000].map(|count| create_channel(count, 5e5, 8.0).compute_delta_cost());
        assert_eq!(costs, [costs[0]; 3]);
    }

    #[test]
    fn boxes_that_share_one_channel_together_stay_within_the_airtime_share() {
        for member_count in [30, 600, 4000] {
            let channel = create_channel(member_count, 7e5, 1.5);
            let cost_s = channel.compute_cost(1.0, 1200.0, 7e5).as_secs_f64();
            let total_share = member_count as f64 * (1200.0 / 7e5) / cost_s;
            assert!(
                total_share <= AIRTIME_SHARE,
                "total_share is {total_share} with {member_count} members"
            );
        }
    }

    #[test]
    fn slow_path_costs_in_proportion_to_its_airtime() {
        let channel = create_channel(600, 5e5, 8.0);
        let [slow_cost, slower_cost] =
            [1e5, 5e4].map(|rate| channel.compute_cost(1.0, 1200.0, rate));
        assert!((slower_cost.div_duration_f64(slow_cost) - 2.0).abs() < 1e-6);
    }
}
