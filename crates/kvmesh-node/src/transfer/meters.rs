//! Measures the rate of a transfer, and the engine's time for imports.

use std::collections::VecDeque;
use std::time::Duration;

use kvmesh_core::block::VerifiedSlice;
use tokio::time::Instant;

/// A transfer's rate is measured over this time.
const RATE_WINDOW: Duration = Duration::from_millis(1500);
/// Several times the congestion window, which a retransmission or an aggregate releases at once.
const MIN_SAMPLE_BYTES: usize = 512 << 10;
/// The measured import time averages over about this many tokens.
const IMPORT_WINDOW_TOKENS: f64 = 4096.0;

/// Rates are in bytes per second.
pub struct RateMeter {
    /// Arrival times with the total of the bytes until then, oldest first. Spans [`RATE_WINDOW`].
    totals: VecDeque<(Instant, usize)>,
}

impl RateMeter {
    pub fn new() -> Self {
        Self {
            totals: VecDeque::from([(Instant::now(), 0)]),
        }
    }

    pub fn record_total(&mut self, total_bytes: usize) {
        self.totals.push_back((Instant::now(), total_bytes));
        while self
            .totals
            .get(1)
            .is_some_and(|(time, _)| time.elapsed() >= RATE_WINDOW)
        {
            self.totals.pop_front();
        }
    }

    /// Over the last [`RATE_WINDOW`] or more, once that has passed since the request.
    pub fn compute_recent_rate(&self) -> Option<f64> {
        self.compute_rate_since(self.totals.front()?, usize::MAX)
    }

    /// Leaves out the first slice, whose time includes a round trip and a token bucket's burst.
    pub fn compute_steady_rate(&self) -> Option<f64> {
        let start = self
            .totals
            .iter()
            .find(|(_, total_bytes)| *total_bytes > 0)?;
        self.compute_rate_since(start, MIN_SAMPLE_BYTES)
    }

    /// Requires either a whole window or `sufficient_bytes`.
    fn compute_rate_since(&self, start: &(Instant, usize), sufficient_bytes: usize) -> Option<f64> {
        let end = self.totals.back()?;
        let (duration, size_bytes) = (end.0 - start.0, end.1 - start.1);
        (duration >= RATE_WINDOW || (size_bytes >= sufficient_bytes && !duration.is_zero()))
            .then(|| size_bytes as f64 / duration.as_secs_f64())
    }
}

/// Decaying totals of the engine's imports, from any source.
#[derive(Default)]
pub struct ImportMeter {
    token_count: f64,
    duration_s: f64,
}

impl ImportMeter {
    pub fn record_import(&mut self, slices: &[VerifiedSlice], duration: Duration) {
        let token_count: f64 = slices
            .iter()
            .map(|slice| slice.token_range().len() as f64)
            .sum();
        let decay = (-token_count / IMPORT_WINDOW_TOKENS).exp();
        self.token_count = self.token_count * decay + token_count;
        self.duration_s = self.duration_s * decay + duration.as_secs_f64();
    }

    /// `None` before the first import.
    pub fn get_s_per_token(&self) -> Option<f64> {
        (self.token_count > 0.0).then(|| self.duration_s / self.token_count)
    }
}

#[test]
fn steady_rate_is_accurate_under_bursts_aggregation_delay_and_jitter() {
    const SLICE_BYTES: usize = 45_000;
    const BURST_BYTES: usize = 64 << 10;
    const AGGREGATE_BYTES: usize = 30_000;
    for expected_rate in [2.5e5, 1e6, 4e6] {
        kvmesh_sim::run_simulation(async {
            let (mut meter, start_time) = (RateMeter::new(), Instant::now());
            let mut peak_rate = 0.0;
            for slice_count in 1..=30 {
                let total_bytes = slice_count * SLICE_BYTES;
                let paced_bytes =
                    (total_bytes.next_multiple_of(AGGREGATE_BYTES)).saturating_sub(BURST_BYTES);
                let delay_s = 0.1 + 0.001 * (slice_count * 7 % 11) as f64;
                let arrival_s = delay_s + paced_bytes as f64 / expected_rate;
                tokio::time::sleep_until(start_time + Duration::from_secs_f64(arrival_s)).await;
                meter.record_total(total_bytes);
                peak_rate = meter.compute_steady_rate().unwrap_or(0.0).max(peak_rate);
            }
            assert!(
                (peak_rate / expected_rate - 1.0).abs() < 0.25,
                "peak_rate is {peak_rate}, expected_rate {expected_rate}"
            );
        });
    }
}
