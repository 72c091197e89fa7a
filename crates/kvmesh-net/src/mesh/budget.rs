//! A token bucket per member.

use std::collections::BTreeMap;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use tokio::time::Instant;

/// Small messages cost packets and signature checks too.
const MIN_COST_BYTES: usize = 1000;

pub struct MemberBudgets {
    bytes_per_s: f64,
    burst_bytes: usize,
    /// When each member's bucket is full again.
    refill_times: BTreeMap<NodeId, Instant>,
}

impl MemberBudgets {
    pub fn new(bytes_per_s: f64, burst_bytes: usize) -> Self {
        Self {
            bytes_per_s,
            burst_bytes,
            refill_times: BTreeMap::new(),
        }
    }

    /// Deducts `size_bytes` from the budget of `member`, unless it is too small.
    pub fn try_charge(&mut self, member: NodeId, size_bytes: usize) -> bool {
        let convert_bytes = |bytes: usize| Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        let now = Instant::now();
        let refill_time = self.refill_times.entry(member).or_insert(now);
        let next_refill_time =
            now.max(*refill_time) + convert_bytes(size_bytes.max(MIN_COST_BYTES));
        let is_covered = next_refill_time <= now + convert_bytes(self.burst_bytes);
        if is_covered {
            *refill_time = next_refill_time;
        }
        is_covered
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_core::identity::PublicKey;

    use super::*;

    #[test]
    fn each_member_has_a_burst_and_a_rate() {
        kvmesh_sim::run_simulation(async {
            let mut budgets = MemberBudgets::new(1000.0, 5000);
            let mut count_charges = |index| {
                (0..100)
                    .filter(|_| budgets.try_charge(PublicKey([index; 32]), 1))
                    .count()
            };
            assert_eq!(
                [count_charges(1), count_charges(1), count_charges(2)],
                [5, 0, 5]
            );
            tokio::time::sleep(Duration::from_secs(2)).await;
            assert_eq!(count_charges(1), 2);
        });
    }
}
