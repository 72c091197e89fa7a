//! Predicts what a copy of a block saves this box and its neighbors. See journal/planner.md.

use crate::identity::NodeId;
use crate::rank::compute_rank;
use crate::template::TemplateId;

/// For placement and for fetching.
pub const WAIT_COST_EXPONENT: i32 = 5;
/// The competitors for the first copy of a template of median length. Fewer cost more text packets.
const ELECTION_SIZE: f64 = 20.0;
/// A holder among this many nearest neighbors is about as fast as the nearest.
const MIN_ELECTION_SIZE: usize = 6;
/// A box plans for this many nearest neighbors. The others mostly have nearer holders that it cannot
/// see. See journal/local-valuation.md.
pub const NEAR_NEIGHBOR_COUNT: usize = 8;

/// One box in this many is a template's designated holder, so most have one among their near neighbors.
pub const DESIGNATION_PERIOD: u8 = 5;
/// The round trips before the first slice of a transfer arrives.
const REQUEST_TIME_S: f64 = 0.1;

/// Convex, so that one long wait outweighs several short ones, and without a scale of its own.
pub fn compute_wait_cost(wait_s: f64) -> f64 {
    wait_s.powi(WAIT_COST_EXPONENT)
}

/// Whether `own_id` makes its neighborhood's first copy of a template: it has the lowest rank among
/// its nearest `neighbors`, so no messages are needed. A longer template needs a nearer holder, so
/// `relative_length`, its length over the median, divides the number of competitors.
pub fn is_elected(
    template_id: &TemplateId,
    relative_length: f64,
    own_id: &NodeId,
    neighbors: impl Iterator<Item = NodeId>,
) -> bool {
    let own_rank = compute_rank(template_id, own_id);
    let competitor_count = (ELECTION_SIZE / relative_length).round() as usize;
    (neighbors.take(competitor_count.max(MIN_ELECTION_SIZE)))
        .all(|id| own_rank < compute_rank(template_id, &id))
}

/// Whether `id` keeps the blocks of a template that its neighbors omit. They need no message to know that.
pub fn is_designated_holder(template_id: &TemplateId, id: &NodeId) -> bool {
    compute_rank(template_id, id)[0].is_multiple_of(DESIGNATION_PERIOD)
}

/// The shares of prompts that use a template.
#[derive(Clone, Copy, Debug)]
pub struct TemplateDemand {
    /// Of any box's prompts.
    pub mesh_share: f64,
    /// Of this box's prompts, beyond `mesh_share`.
    pub preference_share: f64,
}

/// Where one block of a template is available.
#[derive(Clone, Copy, Debug)]
pub struct BlockSupply {
    /// The tokens that a prompt needs from this block.
    pub token_count: usize,
    /// More if the block begins with the end of a base.
    pub stored_token_count: usize,
    pub is_local: bool,
    /// The fetch rate from the best neighbor that holds it, or 0.
    pub neighbor_tokens_per_s: f64,
}

/// This box's compute rate and its links.
#[derive(Clone, Debug)]
pub struct Neighborhood {
    prefill_tokens_per_s: f64,
    import_s_per_token: f64,
    /// The number and the mean fetch rate of the near neighbors.
    near_count: f64,
    near_tokens_per_s: f64,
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
        let near_rates = link_tokens_per_s.iter().take(NEAR_NEIGHBOR_COUNT);
        let near_count = near_rates.len() as f64;
        Self {
            prefill_tokens_per_s,
            import_s_per_token: 0.0,
            near_count,
            near_tokens_per_s: near_rates.sum::<f64>() / near_count.max(1.0),
            distant_tokens_per_s,
        }
    }

    /// Adds the time to restore a template's state to its wait.
    pub fn with_import_time(self, import_s_per_token: f64) -> Self {
        Self {
            import_s_per_token,
            ..self
        }
    }

    /// Returns the index of each local block with its value per stored token. The least valuable block
    /// is removed first, and then the next. Blocks that are useful only together share their mean.
    pub fn evaluate_local_blocks(
        &self,
        mut blocks: Vec<BlockSupply>,
        demand: TemplateDemand,
    ) -> Vec<(usize, f64)> {
        let mut cost = self.estimate_cost(&blocks, demand);
        // The indexes, the added cost and the tokens of each group.
        let mut groups: Vec<(Vec<usize>, f64, f64)> = Vec::new();
        // Waits are shortest with one run of blocks, so only its ends are tried.
        while let Some(first) = blocks.iter().position(|block| block.is_local) {
            let last = blocks
                .iter()
                .rposition(|block| block.is_local)
                .unwrap_or(first);
            let [front, back] = [first, last].map(|index| {
                blocks[index].is_local = false;
                let loss = (self.estimate_cost(&blocks, demand) - cost).max(0.0);
                blocks[index].is_local = true;
                (index, loss, blocks[index].stored_token_count as f64)
            });
            let (index, loss, token_count) = if front.1 / front.2 <= back.1 / back.2 {
                front
            } else {
                back
            };
            (blocks[index].is_local, cost) = (false, cost + loss);
            let mut group = (vec![index], loss, token_count);
            while let Some(earlier) =
                groups.pop_if(|earlier| earlier.1 / earlier.2 > group.1 / group.2)
            {
                group = (
                    [earlier.0, group.0].concat(),
                    earlier.1 + group.1,
                    earlier.2 + group.2,
                );
            }
            groups.push(group);
        }
        (groups.into_iter())
            .flat_map(|(indexes, loss, token_count)| {
                indexes
                    .into_iter()
                    .map(move |index| (index, loss / token_count))
            })
            .collect()
    }

    /// An upper bound on the sum of value times stored tokens over [`Self::evaluate_local_blocks`]:
    /// the cost without any local block. It needs one wait estimate instead of dozens.
    pub fn compute_max_saving(&self, blocks: &[BlockSupply], demand: TemplateDemand) -> f64 {
        // Where blocks have no holder, a slow one can lengthen the wait, so that cost is no bound.
        if self.distant_tokens_per_s <= 0.0 {
            return f64::INFINITY;
        }
        let get_rate =
            |block: &BlockSupply| block.neighbor_tokens_per_s.max(self.distant_tokens_per_s);
        let (own_weight, near_weight) = self.compute_weights(demand);
        (own_weight + near_weight) * compute_wait_cost(self.estimate_wait_s(blocks, get_rate))
    }

    /// The weights of this box's wait and of a near neighbor's. Only the first wait is known, and the
    /// second is a guess from the same holders, so this box counts as much as all those neighbors.
    fn compute_weights(&self, demand: TemplateDemand) -> (f64, f64) {
        (
            demand.mesh_share * self.near_count.max(1.0) + demand.preference_share,
            demand.mesh_share * self.near_count,
        )
    }

    fn estimate_cost(&self, blocks: &[BlockSupply], demand: TemplateDemand) -> f64 {
        let estimate_cost_at = |local_tokens_per_s: f64| {
            let get_rate = |block: &BlockSupply| {
                let rate = block.neighbor_tokens_per_s.max(self.distant_tokens_per_s);
                if block.is_local {
                    rate.max(local_tokens_per_s)
                } else {
                    rate
                }
            };
            compute_wait_cost(self.estimate_wait_s(blocks, get_rate))
        };
        let (own_weight, near_weight) = self.compute_weights(demand);
        own_weight * estimate_cost_at(f64::INFINITY)
            + near_weight * estimate_cost_at(self.near_tokens_per_s)
    }

    /// An infinite rate means a local block.
    fn estimate_wait_s(
        &self,
        blocks: &[BlockSupply],
        get_rate: impl Fn(&BlockSupply) -> f64,
    ) -> f64 {
        let get_import_s = |block: &BlockSupply| block.token_count as f64 * self.import_s_per_token;
        let import_s: f64 = blocks.iter().map(get_import_s).sum();
        let Some(gap_index) = blocks.iter().position(|block| get_rate(block).is_finite()) else {
            return import_s;
        };
        let head_start_s = blocks[..gap_index].iter().map(get_import_s).sum();
        let gap_s = self.estimate_gap_s(&blocks[gap_index..], head_start_s, get_rate);
        import_s + gap_s.max(REQUEST_TIME_S)
    }

    /// The time until computing from the front meets fetching from the back, which began `head_start_s`
    /// earlier, plus the time for the blocks behind that point that nobody holds.
    fn estimate_gap_s(
        &self,
        blocks: &[BlockSupply],
        head_start_s: f64,
        get_rate: impl Fn(&BlockSupply) -> f64,
    ) -> f64 {
        let get_compute_s =
            |block: &BlockSupply| block.token_count as f64 / self.prefill_tokens_per_s;
        let missing_blocks = blocks.iter().filter(|block| get_rate(block).is_finite());
        let mut front_s: f64 = missing_blocks.clone().map(get_compute_s).sum();
        let (mut back_s, mut gap_s) = (-head_start_s, 0.0);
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
    use crate::digest::Digest;
    use crate::identity::PublicKey;

    const DEMAND: TemplateDemand = TemplateDemand {
        mesh_share: 1.0,
        preference_share: 0.0,
    };

    fn create_blocks(rates: &[f64]) -> Vec<BlockSupply> {
        let create_block = |rate: &f64| BlockSupply {
            token_count: 200,
            stored_token_count: 200,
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
    fn election_chooses_one_box_per_neighborhood_and_more_for_a_long_template() {
        let ids: Vec<NodeId> = (0..=20).map(|index| PublicKey([index; 32])).collect();
        let count_elected = |seed: u8, relative_length: f64| {
            let is_elected = |index: &usize| {
                let neighbors = (1..ids.len()).map(|offset| ids[(index + offset) % ids.len()]);
                is_elected(
                    &Digest([seed; 32]),
                    relative_length,
                    &ids[*index],
                    neighbors,
                )
            };
            (0..ids.len()).filter(is_elected).count()
        };
        assert!((0..100).all(|seed| count_elected(seed, 1.0) == 1));
        // Each of 21 boxes competes with 6.
        let long_count: usize = (0..100).map(|seed| count_elected(seed, 4.0)).sum();
        assert!(
            (270..330).contains(&long_count),
            "long_count is {long_count}"
        );
    }

    #[test]
    fn neighbors_need_the_back_of_a_template_more_than_its_front() {
        let mut blocks = create_blocks(&[0.0; 6]);
        blocks.iter_mut().for_each(|block| block.is_local = true);
        let values =
            Neighborhood::new(43.0, &[100.0; 24], 0.0).evaluate_local_blocks(blocks, DEMAND);
        assert!(values.is_sorted_by(|left, right| left.1 <= right.1));
        assert_eq!((values.len(), values[0].0), (6, 0));
        assert!(values[5].1 > 10.0 * values[0].1, "{values:?}");
    }

    proptest::proptest! {
        #[test]
        fn values_of_local_blocks_sum_to_at_most_the_max_saving(
            supplies in proptest::collection::vec((1..=256_usize, -200.0..400.0_f64), 1..12),
            link_rates in proptest::collection::vec(1.0..400.0, 0..30),
            distant_rate in 0.1..100.0,
        ) {
            let create_block = |&(token_count, rate): &(usize, f64)| BlockSupply {
                token_count,
                stored_token_count: 256,
                is_local: true,
                neighbor_tokens_per_s: rate.max(0.0),
            };
            let blocks: Vec<_> = supplies.iter().map(create_block).collect();
            let neighborhood = Neighborhood::new(43.0, &link_rates, distant_rate);
            let max_saving = neighborhood.compute_max_saving(&blocks, DEMAND);
            let values = neighborhood.evaluate_local_blocks(blocks, DEMAND);
            let saving: f64 = values.iter().map(|(_, value)| 256.0 * value).sum();
            assert!(saving <= max_saving * (1.0 + 1e-9), "saving is {saving}, max_saving is {max_saving}");
        }
    }

    #[test]
    fn distant_neighbors_do_not_change_the_cost() {
        let blocks = create_blocks(&[0.0, 80.0, 80.0]);
        let estimate_cost =
            |rates: &[f64]| Neighborhood::new(43.0, rates, 15.0).estimate_cost(&blocks, DEMAND);
        let rates = [[150.0; 8], [60.0; 8]].concat();
        assert_eq!(estimate_cost(&rates), estimate_cost(&rates[..8]));
        assert!(estimate_cost(&rates[..8]) > estimate_cost(&rates[..4]));
    }

    #[test]
    fn first_copy_in_a_neighborhood_saves_more_than_the_second() {
        let neighborhood = Neighborhood::new(43.0, &[150.0; 24], 0.0);
        let estimate_saving = |rate: f64| {
            let mut blocks = create_blocks(&[rate; 5]);
            let cost = neighborhood.estimate_cost(&blocks, DEMAND);
            blocks.iter_mut().for_each(|block| block.is_local = true);
            cost - neighborhood.estimate_cost(&blocks, DEMAND)
        };
        assert!(estimate_saving(0.0) > 10.0 * estimate_saving(150.0));
    }
}
