//! Estimates a neighbor's goodput from the bytes that transfers delivered. No I/O.
//!
//! A probe of three datagrams fits a token bucket's burst or one aggregate, and takes latency for
//! airtime, so it is only the first guess. See journal/link-estimates.md.

use std::collections::{BTreeMap, VecDeque};

use kvmesh_core::identity::NodeId;
use kvmesh_core::path::{MAX_NEIGHBOR_DATAGRAM_TIME, compute_goodput};

/// Probes are not used once this many transfers in a row differed from them in one direction,
const REFUTING_TRANSFER_COUNT: usize = 3;
/// by more than this factor, which one competing transfer would explain.
const REFUTING_FACTOR: f64 = 2.0;

/// All rates are in bytes per second.
#[derive(Default)]
pub struct GoodputHistory {
    /// Each neighbor's previous and latest sample.
    samples: BTreeMap<NodeId, (Option<f64>, f64)>,
    /// The delivered and the probed rate of the latest transfers from any neighbor.
    recent_transfers: VecDeque<(f64, f64)>,
}

impl GoodputHistory {
    pub fn record_transfer(&mut self, peer: NodeId, delivered_rate: f64, probed_rate: f64) {
        // A neighbor with a lower estimate would get no transfer that could raise it again.
        let rate = delivered_rate.max(compute_goodput(MAX_NEIGHBOR_DATAGRAM_TIME));
        let previous_rate = self.samples.get(&peer).map(|(_, latest_rate)| *latest_rate);
        self.samples.insert(peer, (previous_rate, rate));
        self.recent_transfers.push_front((rate, probed_rate));
        self.recent_transfers.truncate(REFUTING_TRANSFER_COUNT);
    }

    pub fn remove_peer(&mut self, peer: &NodeId) {
        self.samples.remove(peer);
    }

    /// Contention only lowers a sample, so the estimate rises with one transfer and falls with two.
    pub fn estimate_rate(&self, peer: &NodeId, probed_rate: f64) -> f64 {
        let prior_rate = self.find_probe_replacement().unwrap_or(probed_rate);
        self.samples
            .get(peer)
            .map_or(prior_rate, |(previous_rate, latest_rate)| {
                latest_rate.max(previous_rate.unwrap_or(prior_rate))
            })
    }

    /// The best recent rate, if the recent transfers refute this box's probes.
    fn find_probe_replacement(&self) -> Option<f64> {
        let transfers = &self.recent_transfers;
        let iter_ratios = || {
            transfers
                .iter()
                .map(|(delivered, probed)| delivered / probed)
        };
        let is_refuted = transfers.len() == REFUTING_TRANSFER_COUNT
            && (iter_ratios().all(|ratio| ratio > REFUTING_FACTOR)
                || iter_ratios().all(|ratio| ratio < REFUTING_FACTOR.recip()));
        is_refuted.then(|| {
            transfers
                .iter()
                .map(|(delivered, _)| *delivered)
                .fold(0.0, f64::max)
        })
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_core::identity::PublicKey;

    use super::*;

    const PEER: NodeId = PublicKey([0; 32]);

    #[test]
    fn estimate_rises_with_one_transfer_and_falls_with_two() {
        let mut history = GoodputHistory::default();
        for (delivered_rate, expected_rate) in
            [(3e5, 5e5), (3e5, 3e5), (9e5, 9e5), (2e5, 9e5), (4e5, 4e5)]
        {
            history.record_transfer(PEER, delivered_rate, 5e5);
            assert_eq!(history.estimate_rate(&PEER, 5e5), expected_rate);
        }
    }

    #[test]
    fn refuted_probes_are_replaced_for_neighbors_without_a_transfer() {
        for (probed_rate, expected_rate) in [(2e7, 1e6), (3e5, 1e6), (7e5, 7e5)] {
            let mut history = GoodputHistory::default();
            for index in 1..=3 {
                assert_eq!(history.estimate_rate(&PEER, probed_rate), probed_rate);
                history.record_transfer(PublicKey([index; 32]), 1e6, probed_rate);
            }
            assert_eq!(history.estimate_rate(&PEER, probed_rate), expected_rate);
        }
    }
}
