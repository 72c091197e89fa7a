//! Predicts what a copy of a block saves this box and its neighbors. See journal/placement.md.

/// Waits shorter than this are not in the tail, and cost little.
const TOLERATED_WAIT_S: f64 = 7.0;
/// Every wait that is spent fetching also takes airtime from the transfers nearby.
const SHORT_WAIT_WEIGHT: f64 = 0.35;
/// Small, because a percentile counts a long wait once. Larger weights spend the flash on a few
/// long templates.
const QUADRATIC_WEIGHT: f64 = 0.02;
/// Transfers contend, and a neighbor is on average further from a third box than this box is.
const NEIGHBOR_RATE_FACTOR: f64 = 0.85;
/// Neighbors are modeled in groups of this many, by link rate.
const GROUP_SIZE: usize = 8;

/// Convex, so that one long wait outweighs several short ones.
pub fn compute_wait_cost(wait_s: f64) -> f64 {
    let excess_s = (wait_s - TOLERATED_WAIT_S).max(0.0);
    SHORT_WAIT_WEIGHT * wait_s + excess_s + QUADRATIC_WEIGHT * excess_s * excess_s
}

/// Where one block of a template is available.
#[derive(Clone, Copy, Debug)]
pub struct BlockSupply {
    /// The tokens that a prompt needs from this block.
    pub token_count: usize,
    pub is_local: bool,
    /// The fetch rate from the best neighbor that holds it, or 0.
    pub neighbor_tokens_per_s: f64,
}

/// This box's compute rate and its links.
#[derive(Clone, Debug)]
pub struct Neighborhood {
    prefill_tokens_per_s: f64,
    /// The size and the mean fetch rate of each group of neighbors.
    groups: Vec<(f64, f64)>,
    /// The fetch rate from a typical member, which a rendezvous box can name.
    distant_tokens_per_s: f64,
}

impl Neighborhood {
    /// `link_tokens_per_s` has the fetch rate of each neighbor, fastest first.
    pub fn new(
        prefill_tokens_per_s: f64,
        link_tokens_per_s: &[f64],
        distant_tokens_per_s: f64,
    ) -> Self {
        let groups = (link_tokens_per_s.chunks(GROUP_SIZE))
            .map(|rates| {
                (
                    rates.len() as f64,
                    rates.iter().sum::<f64>() / rates.len() as f64,
                )
            })
            .collect();
        Self {
            prefill_tokens_per_s,
            groups,
            distant_tokens_per_s,
        }
    }

    /// The summed cost if this box and each neighbor use the template once.
    pub fn estimate_cost(&self, blocks: &[BlockSupply]) -> f64 {
        let estimate_cost_at = |local_tokens_per_s: f64| {
            let get_rate = |block: &BlockSupply| {
                let rate = (block.neighbor_tokens_per_s * NEIGHBOR_RATE_FACTOR)
                    .max(self.distant_tokens_per_s);
                if block.is_local {
                    rate.max(local_tokens_per_s)
                } else {
                    rate
                }
            };
            compute_wait_cost(self.estimate_wait_s(blocks, get_rate))
        };
        let neighbor_costs = self
            .groups
            .iter()
            .map(|(size, rate)| size * estimate_cost_at(*rate));
        estimate_cost_at(f64::INFINITY) + neighbor_costs.sum::<f64>()
    }

    /// The time until computing from the front meets fetching from the back, plus the time for the
    /// blocks behind that point that nobody holds. An infinite rate means a local block.
    fn estimate_wait_s(
        &self,
        blocks: &[BlockSupply],
        get_rate: impl Fn(&BlockSupply) -> f64,
    ) -> f64 {
        let get_compute_s =
            |block: &BlockSupply| block.token_count as f64 / self.prefill_tokens_per_s;
        let missing_blocks = blocks.iter().filter(|block| get_rate(block).is_finite());
        let mut front_s: f64 = missing_blocks.clone().map(get_compute_s).sum();
        let (mut back_s, mut gap_s) = (0.0, 0.0);
        for block in missing_blocks.rev() {
            let (compute_s, rate) = (get_compute_s(block), get_rate(block));
            if rate > 0.0 {
                let fetch_s = block.token_count as f64 / rate;
                let fetched_share = (front_s - back_s) / (fetch_s + compute_s);
                if fetched_share <= 1.0 {
                    return front_s - fetched_share.max(0.0) * compute_s + gap_s;
                }
                back_s += fetch_s;
            } else if front_s - compute_s < back_s {
                return front_s + gap_s;
            } else {
                gap_s += compute_s;
            }
            front_s -= compute_s;
        }
        gap_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_blocks(rates: &[f64]) -> Vec<BlockSupply> {
        let create_block = |rate: &f64| BlockSupply {
            token_count: 200,
            is_local: false,
            neighbor_tokens_per_s: *rate,
        };
        rates.iter().map(create_block).collect()
    }

    #[test]
    fn wait_matches_hand_calculated_cases() {
        let cases: [(&[f64], f64); 5] = [
            (&[0.0, 0.0, 0.0], 12.0),
            (&[150.0, 150.0, 150.0], 3.0),
            (&[0.0, 200.0, 200.0], 4.0),
            (&[150.0, 150.0, 0.0], 6.0),
            (&[f64::INFINITY, 0.0, f64::INFINITY], 4.0),
        ];
        for (rates, expected_s) in cases {
            let actual_s = Neighborhood::new(50.0, &[], 0.0)
                .estimate_wait_s(&create_blocks(rates), |block| block.neighbor_tokens_per_s);
            assert!(
                (actual_s - expected_s).abs() < 1e-9,
                "{rates:?}: {actual_s}"
            );
        }
    }

    #[test]
    fn first_copy_in_a_neighborhood_saves_more_than_the_second() {
        let neighborhood = Neighborhood::new(43.0, &[150.0; 24], 0.0);
        let estimate_saving = |rate: f64| {
            let mut blocks = create_blocks(&[rate; 5]);
            let cost = neighborhood.estimate_cost(&blocks);
            blocks.iter_mut().for_each(|block| block.is_local = true);
            cost - neighborhood.estimate_cost(&blocks)
        };
        assert!(estimate_saving(0.0) > 10.0 * estimate_saving(150.0));
    }
}
