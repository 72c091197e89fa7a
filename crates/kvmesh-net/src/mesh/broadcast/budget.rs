//! When the next batch may start. Every box sees every broadcast, so each can keep this account.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

pub const BUDGET_WINDOW: Duration = Duration::from_secs(300);
/// Per box and window. One batch may exceed it, and path MTU probes and losses add about a sixth.
const MAX_PACKET_COUNT: usize = 32;
/// Paced batches get this many packets per window, however many the others take.
const MIN_PACED_PACKET_COUNT: usize = MAX_PACKET_COUNT / 6;

/// Counts packets per box.
#[derive(Default)]
pub struct PacketBudget {
    /// Of floods, tree constructions and urgent batches, oldest first.
    unpaced_costs: VecDeque<(Instant, usize)>,
    last_paced_cost: Option<(Instant, usize)>,
}

/// Returns how long paced batches of `packet_count` packets take if they have the whole budget.
pub fn compute_paced_duration(packet_count: usize) -> Duration {
    BUDGET_WINDOW.mul_f64(packet_count as f64 / MAX_PACKET_COUNT as f64)
}

impl PacketBudget {
    pub fn charge_unpaced(&mut self, packet_count: usize) {
        // Each entry costs at least a packet, so older ones cannot change a result.
        if self.unpaced_costs.len() == MAX_PACKET_COUNT {
            self.unpaced_costs.pop_front();
        }
        self.unpaced_costs.push_back((Instant::now(), packet_count));
    }

    pub fn charge_paced(&mut self, packet_count: usize) {
        self.last_paced_cost = Some((Instant::now(), packet_count));
    }

    fn count_remaining_packets(&self) -> usize {
        let costs = (self.unpaced_costs.iter()).filter(|(time, _)| time.elapsed() < BUDGET_WINDOW);
        MAX_PACKET_COUNT.saturating_sub(costs.map(|(_, packet_count)| packet_count).sum())
    }

    pub fn allows_urgent_batch(&self) -> bool {
        self.count_remaining_packets() > MIN_PACED_PACKET_COUNT
    }

    /// Returns the time until the next paced batch. It can shrink as unpaced costs expire.
    pub fn compute_pacing_delay(&self) -> Duration {
        let available_count = self.count_remaining_packets().max(MIN_PACED_PACKET_COUNT);
        self.last_paced_cost
            .map_or(Duration::ZERO, |(time, packet_count)| {
                (BUDGET_WINDOW.mul_f64(packet_count as f64 / available_count as f64))
                    .saturating_sub(time.elapsed())
            })
    }
}
