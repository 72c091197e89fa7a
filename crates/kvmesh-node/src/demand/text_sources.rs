//! Ranks the neighbors as sources of texts. No I/O.
//!
//! A link is probed once, and may have slowed since. A box that has lost its cache would then pull
//! the whole library over it.

use std::collections::BTreeMap;

use kvmesh_core::identity::NodeId;

/// A pull includes a round trip and the source's work, so it reaches only this share of the goodput.
const MIN_GOODPUT_SHARE: f64 = 0.5;
/// After this time, a slow neighbor gets another try.
const SAMPLE_LIFETIME_S: f64 = 600.0;

struct Samples {
    previous_rate: f64,
    latest_rate: f64,
    time_s: f64,
}

/// All rates have one unit.
#[derive(Default)]
pub struct TextSources(BTreeMap<NodeId, Samples>);

impl TextSources {
    /// `rate` is 0 for a pull that failed.
    pub fn record_pull(&mut self, source: NodeId, rate: f64, now_s: f64) {
        (self.0).retain(|_, samples| now_s - samples.time_s < SAMPLE_LIFETIME_S);
        let samples = Samples {
            previous_rate: (self.0.get(&source)).map_or(f64::INFINITY, |old| old.latest_rate),
            latest_rate: rate,
            time_s: now_s,
        };
        self.0.insert(source, samples);
    }

    /// Lowers the rates that the last two pulls refute, and sorts by rate, fastest first. One slow
    /// pull may have lost a packet.
    pub fn rank_neighbors(&self, neighbor_rates: &mut [(NodeId, f64)], now_s: f64) {
        for (id, rate) in &mut *neighbor_rates {
            if let Some(samples) = self.0.get(id)
                && now_s - samples.time_s < SAMPLE_LIFETIME_S
            {
                *rate =
                    rate.min(samples.previous_rate.max(samples.latest_rate) / MIN_GOODPUT_SHARE);
            }
        }
        neighbor_rates.sort_by(|left, right| right.1.total_cmp(&left.1));
    }
}

#[test]
fn neighbor_ranks_last_from_its_second_slow_pull_until_the_samples_expire() {
    let [near_id, far_id] = [1, 2].map(|byte| kvmesh_core::identity::PublicKey([byte; 32]));
    let mut sources = TextSources::default();
    let select_first = |sources: &TextSources, now_s| {
        let mut neighbor_rates = [(near_id, 300.0), (far_id, 100.0)];
        sources.rank_neighbors(&mut neighbor_rates, now_s);
        neighbor_rates[0].0
    };
    for (rate, expected_id) in [
        (10.0, near_id),
        (200.0, near_id),
        (10.0, near_id),
        (0.0, far_id),
    ] {
        sources.record_pull(near_id, rate, 0.0);
        assert_eq!(select_first(&sources, 1.0), expected_id, "rate is {rate}");
    }
    assert_eq!(select_first(&sources, SAMPLE_LIFETIME_S), near_id);
}
