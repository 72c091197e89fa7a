//! When the next batch may start. Every box sees every broadcast, so each can keep this account.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::batch::WINDOW_SIZE;

pub const BUDGET_WINDOW: Duration = Duration::from_secs(300);
/// Per box and window. A very large record may exceed it. Path MTU probes, losses and
/// submissions add about a quarter, and with small caches the elected copies three times as much.
const MAX_PACKET_COUNT: usize = 24;
/// One trending text and a tree construction can take a whole window, and the next stampede
/// must not wait for that.
const MAX_URGENT_PACKET_COUNT: usize = 64;
/// Below this, advertisements count as rare.
const RARE_PACKET_COUNT: usize = MAX_PACKET_COUNT / 3;
/// Paced batches get this many packets per window, however many the others take.
const MIN_PACED_PACKET_COUNT: usize = 5;

/// The packets per box of recent broadcasts, oldest first.
#[derive(Default)]
struct CostLog(VecDeque<(Instant, usize)>);

impl CostLog {
    fn add_cost(&mut self, packet_count: usize) {
        // Each entry costs at least a packet, so older ones cannot change a result.
        if self.0.len() == MAX_URGENT_PACKET_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((Instant::now(), packet_count));
    }

    fn sum_window(&self) -> usize {
        let costs = (self.0.iter()).filter(|(time, _)| time.elapsed() < BUDGET_WINDOW);
        costs.map(|(_, packet_count)| packet_count).sum()
    }
}

#[derive(Default)]
pub struct PacketBudget {
    paced_costs: CostLog,
    /// Of floods, tree constructions and urgent batches.
    unpaced_costs: CostLog,
}

/// Returns how long paced batches of `packet_count` packets take if they have the whole budget.
pub fn compute_paced_duration(packet_count: usize) -> Duration {
    BUDGET_WINDOW.mul_f64(packet_count as f64 / MAX_PACKET_COUNT as f64)
}

impl PacketBudget {
    pub fn charge_unpaced(&mut self, packet_count: usize) {
        self.unpaced_costs.add_cost(packet_count);
    }

    pub fn charge_paced(&mut self, packet_count: usize) {
        self.paced_costs.add_cost(packet_count);
    }

    /// Returns the packets per window that remain for paced batches.
    fn compute_paced_limit(&self) -> usize {
        (MAX_PACKET_COUNT.saturating_sub(self.unpaced_costs.sum_window()))
            .max(MIN_PACED_PACKET_COUNT)
    }

    /// The chunks of the largest batch that fits in the window, with its acknowledgements.
    pub fn count_free_chunks(&self) -> usize {
        let packet_count =
            (self.compute_paced_limit()).saturating_sub(self.paced_costs.sum_window());
        packet_count * WINDOW_SIZE / (WINDOW_SIZE + 1)
    }

    pub fn allows_lazy_records(&self) -> bool {
        self.paced_costs.sum_window() + self.unpaced_costs.sum_window() < RARE_PACKET_COUNT
    }

    /// Returns 0 while advertisements are rare, and 1 once they take the whole budget.
    pub fn compute_load(&self) -> f64 {
        let packet_count = self.paced_costs.sum_window() + self.unpaced_costs.sum_window();
        let excess_count = packet_count
            .min(MAX_PACKET_COUNT)
            .saturating_sub(RARE_PACKET_COUNT);
        excess_count as f64 / (MAX_PACKET_COUNT - RARE_PACKET_COUNT) as f64
    }

    pub fn allows_urgent_batch(&self) -> bool {
        self.unpaced_costs.sum_window() < MAX_URGENT_PACKET_COUNT
    }

    /// Returns an upper bound on the time until the next paced batch. A full one would gain nothing
    /// by waiting for more records, so it may use up the window at once.
    pub fn compute_pacing_delay(&self, may_burst: bool) -> Duration {
        let limit = self.compute_paced_limit();
        match self.paced_costs.0.back() {
            _ if self.paced_costs.sum_window() + MIN_PACED_PACKET_COUNT > limit => BUDGET_WINDOW,
            Some((time, packet_count)) if !may_burst => (BUDGET_WINDOW
                .mul_f64(*packet_count as f64 / limit as f64))
            .saturating_sub(time.elapsed()),
            _ => Duration::ZERO,
        }
    }
}
