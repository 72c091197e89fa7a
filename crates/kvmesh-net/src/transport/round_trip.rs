//! The recent round-trip times to all peers, which tell congestion from loss.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const MAX_SAMPLE_COUNT: usize = 12;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(30);
/// Ignores this many of the longest samples, which may be single late packets. The median would
/// hide a congested relay behind the direct paths.
const OUTLIER_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct RoundTripTimes {
    /// The newest first, each with the time of its response.
    samples: VecDeque<(Instant, Duration)>,
}

impl RoundTripTimes {
    pub fn record_sample(&mut self, round_trip_time: Duration) {
        self.samples.push_front((Instant::now(), round_trip_time));
        self.samples.truncate(MAX_SAMPLE_COUNT);
    }

    pub fn compute_estimate(&self) -> Option<Duration> {
        let mut samples: Vec<_> = (self.samples.iter())
            .filter(|(time, _)| time.elapsed() < SAMPLE_LIFETIME)
            .map(|(_, round_trip_time)| *round_trip_time)
            .collect();
        samples.sort_unstable();
        (samples.get(samples.len().saturating_sub(OUTLIER_COUNT + 1))).copied()
    }
}

#[test]
fn estimate_follows_a_slow_minority_but_not_outliers_or_old_samples() {
    kvmesh_sim::run_simulation(async {
        let mut times = RoundTripTimes::default();
        for sample_ms in [5, 5, 5, 5, 5, 5, 900, 800] {
            times.record_sample(Duration::from_millis(sample_ms));
        }
        assert_eq!(times.compute_estimate(), Some(Duration::from_millis(5)));
        times.record_sample(Duration::from_millis(700));
        assert_eq!(times.compute_estimate(), Some(Duration::from_millis(700)));
        tokio::time::sleep(SAMPLE_LIFETIME).await;
        assert_eq!(times.compute_estimate(), None);
    });
}
