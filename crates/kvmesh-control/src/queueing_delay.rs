//! How long recent requests waited in queues, which tells congestion from loss. No I/O.

use std::collections::VecDeque;
use std::time::Duration;

use kvmesh_core::decay::compute_decay_factor;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::timing::compute_decay_since;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// A request is remembered beyond its timeout, because in the worst congestion every response is late.
const REQUEST_LIFETIME: Duration = Duration::from_secs(60);
const MAX_REQUEST_COUNT: usize = 512;

/// The shortest round trip of this period is that of an idle channel.
const BASE_TIME_LIFETIME: Duration = Duration::from_secs(300);
const MAX_BASE_TIME: Duration = Duration::from_millis(500);
/// Queues vary. This many round trips of the shortest length show the latency of a long path.
const CONSTANT_SAMPLE_COUNT: u32 = 3;
const MAX_LATENCY_DEVIATION: f64 = 0.05;
const MAX_PATH_LATENCY: Duration = Duration::from_secs(1);

const MAX_SAMPLE_COUNT: usize = 12;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(15);
/// A sample decays, because a box that waits gets no new ones.
const SAMPLE_HALF_LIFE: Duration = Duration::from_secs(5);
const CURRENT_SAMPLE_COUNT: usize = 5;
const CURRENT_SAMPLE_HALF_LIFE: Duration = Duration::from_millis(2500);
/// One of this many samples, and at least one, is ignored as a late packet or a paused peer. The
/// median would hide a congested relay behind the direct paths.
const SAMPLES_PER_OUTLIER: usize = 6;
/// Without recent samples: a few slow hops.
const DEFAULT_DELAY: Duration = Duration::from_millis(50);

/// The end of a pause gives one burst of long samples, while a queue grows gradually and lasts. So
/// a delay is confirmed only if an estimate that is at least this much older agrees with it.
const CONFIRMATION_PERIOD: Duration = Duration::from_millis(750);
const MAX_UNCONFIRMED_DELAY: Duration = Duration::from_secs(1);
const MAX_DELAY: Duration = Duration::from_secs(10);

/// Relays drain their queues long after the direct paths around them are fast again.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(10);
const MAX_PEAK_DELAY: Duration = Duration::from_secs(1);
/// A box far from a congested relay sees only single responses that are later than this.
const LATE_RESPONSE_DELAY: Duration = Duration::from_millis(1500);
const LATE_RESPONSE_HALF_LIFE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
struct Sample {
    duration: Duration,
    time: Instant,
}

impl Sample {
    fn new(duration: Duration) -> Self {
        let time = Instant::now();
        Self { duration, time }
    }

    fn compute_decayed(self, half_life: Duration) -> Duration {
        let factor = compute_decay_since(self.time, half_life);
        self.duration.mul_f64(factor)
    }
}

/// The shortest recent round trip to one peer.
struct PathLatency {
    shortest: Sample,
    /// Of the round trips that had this length, without overlapping ones.
    sample_count: u32,
}

impl PathLatency {
    fn new(round_trip_time: Duration) -> Self {
        Self {
            shortest: Sample::new(round_trip_time),
            sample_count: 1,
        }
    }

    fn record_round_trip(&mut self, round_trip_time: Duration) {
        let Sample { duration, time } = self.shortest;
        let tolerance = duration.mul_f64(MAX_LATENCY_DEVIATION);
        if duration.abs_diff(round_trip_time) > tolerance {
            if round_trip_time < duration || time.elapsed() > BASE_TIME_LIFETIME {
                *self = Self::new(round_trip_time);
            }
        } else if time.elapsed() + tolerance >= round_trip_time {
            self.shortest.time = Instant::now();
            self.sample_count = self.sample_count.saturating_add(1);
        }
    }

    /// The round-trip time without queues, once it has been constant.
    fn get_base_time(&self) -> Option<Duration> {
        Some(self.shortest.duration)
            .filter(|time| self.sample_count >= CONSTANT_SAMPLE_COUNT && *time <= MAX_PATH_LATENCY)
    }
}

#[derive(Default)]
pub struct DelayEstimator {
    /// The IDs and times of unanswered requests that were sent once, oldest first.
    requests: VecDeque<([u8; 4], Instant)>,
    base_time: Option<Sample>,
    /// Has entries only for members.
    path_latencies: FxHashMap<NodeId, PathLatency>,
    /// Round-trip times less the base time: one per peer, the newest first.
    samples: VecDeque<(NodeId, Sample)>,
    /// The estimate at the start of the current confirmation period.
    period_start: Option<Sample>,
    confirmed_delay: Duration,
    peak: Option<Sample>,
    late_response_time: Option<Instant>,
    /// Of this box's own send queue.
    stall: Option<Sample>,
}

impl DelayEstimator {
    pub fn record_request(&mut self, request_id: [u8; 4]) {
        while self.requests.len() == MAX_REQUEST_COUNT
            || (self.requests.front()).is_some_and(|(_, time)| time.elapsed() > REQUEST_LIFETIME)
        {
            self.requests.pop_front();
        }
        self.requests.push_back((request_id, Instant::now()));
    }

    pub fn record_response(&mut self, peer: NodeId, request_id: [u8; 4]) {
        let index = self.requests.iter().rposition(|(id, _)| *id == request_id);
        let request = index.and_then(|index| self.requests.remove(index));
        if let Some((_, time)) = request.filter(|(_, time)| time.elapsed() <= REQUEST_LIFETIME) {
            self.record_round_trip(peer, time.elapsed());
        }
    }

    fn record_round_trip(&mut self, peer: NodeId, round_trip_time: Duration) {
        if self.base_time.is_none_or(|base| {
            round_trip_time <= base.duration || base.time.elapsed() > BASE_TIME_LIFETIME
        }) {
            self.base_time = Some(Sample::new(round_trip_time.min(MAX_BASE_TIME)));
        }
        let max_delay = (2 * self.confirmed_delay).clamp(MAX_UNCONFIRMED_DELAY, MAX_DELAY);
        let path = (self.path_latencies.entry(peer))
            .and_modify(|path| path.record_round_trip(round_trip_time))
            .or_insert_with(|| PathLatency::new(round_trip_time));
        let base_time = path
            .get_base_time()
            .unwrap_or_default()
            .max(self.get_base_time());
        let delay = max_delay.min(round_trip_time.saturating_sub(base_time));
        if round_trip_time > LATE_RESPONSE_DELAY {
            self.late_response_time = Some(Instant::now());
        }
        self.samples.retain(|(other, _)| *other != peer);
        self.samples.truncate(MAX_SAMPLE_COUNT - 1);
        self.samples.push_front((peer, Sample::new(delay)));
        if (self.period_start).is_none_or(|start| start.time.elapsed() >= CONFIRMATION_PERIOD) {
            let estimate = self.compute_delay();
            let earlier_estimate = self.period_start.replace(Sample::new(estimate));
            self.confirmed_delay = earlier_estimate.map_or(Duration::ZERO, |earlier| {
                estimate.min(earlier.compute_decayed(SAMPLE_HALF_LIFE))
            });
            self.raise_peak(self.confirmed_delay);
        }
    }

    /// Notes that this box's packets are not leaving it, which no response can show.
    pub fn record_stall(&mut self, delay: Duration) {
        self.stall = Some(Sample::new(delay));
        self.raise_peak(delay);
    }

    pub fn raise_peak(&mut self, delay: Duration) {
        if delay > self.get_peak_delay() {
            self.peak = Some(Sample::new(delay.min(MAX_PEAK_DELAY)));
        }
    }

    /// The round-trip time without queues.
    pub fn get_base_time(&self) -> Duration {
        self.base_time.map_or(Duration::ZERO, |base| base.duration)
    }

    /// The delay of the slower of the recent calls.
    pub fn compute_delay(&self) -> Duration {
        self.compute_upper_quantile(MAX_SAMPLE_COUNT, SAMPLE_HALF_LIFE)
    }

    /// The same with a short memory, for retransmissions, which must resume when a burst ends.
    pub fn compute_current_delay(&self) -> Duration {
        let delay = self.compute_upper_quantile(CURRENT_SAMPLE_COUNT, CURRENT_SAMPLE_HALF_LIFE);
        (self.stall.into_iter())
            .map(|stall| stall.compute_decayed(CURRENT_SAMPLE_HALF_LIFE))
            .fold(delay, Duration::max)
    }

    fn compute_upper_quantile(&self, sample_count: usize, half_life: Duration) -> Duration {
        // Runs several times per datagram, so it reads the clock and builds a `Duration` only once.
        let now = Instant::now();
        let mut delays_s: Vec<_> = (self.samples.iter().take(sample_count))
            .map(|(_, sample)| (sample.duration, now - sample.time))
            .filter(|(_, age)| *age < SAMPLE_LIFETIME)
            .map(|(delay, age)| {
                delay.as_secs_f64()
                    * compute_decay_factor(age.as_secs_f64(), half_life.as_secs_f64())
            })
            .collect();
        delays_s.sort_unstable_by(f64::total_cmp);
        let outlier_count = delays_s.len().div_ceil(SAMPLES_PER_OUTLIER);
        (delays_s.into_iter().nth_back(outlier_count))
            .map_or(DEFAULT_DELAY, Duration::from_secs_f64)
    }

    /// Includes a queue that only the path to `peer` has.
    pub fn compute_peer_delay(&self, peer: &NodeId) -> Duration {
        (self.samples.iter())
            .filter(|(other, _)| other == peer)
            .map(|(_, sample)| sample.compute_decayed(SAMPLE_HALF_LIFE))
            .fold(self.compute_delay(), Duration::max)
    }

    /// The longest confirmed delay of about the last half minute. Short samples do not lower it.
    pub fn get_peak_delay(&self) -> Duration {
        (self.peak).map_or(Duration::ZERO, |peak| peak.compute_decayed(PEAK_HALF_LIFE))
    }

    /// Like the peak delay, but one late response of any peer raises it to its maximum.
    pub fn get_relay_delay(&self) -> Duration {
        let duration = MAX_PEAK_DELAY;
        (self.late_response_time.into_iter())
            .map(|time| Sample { duration, time }.compute_decayed(LATE_RESPONSE_HALF_LIFE))
            .fold(self.get_peak_delay(), Duration::max)
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_core::identity::PublicKey;
    use kvmesh_sim::run_simulation;
    use tokio::time::sleep;

    use super::*;

    /// Each sample is a peer's index and a round-trip time in milliseconds.
    fn add_samples(estimator: &mut DelayEstimator, samples: &[(u8, u64)]) {
        for &(peer_index, time_ms) in samples {
            estimator
                .record_round_trip(PublicKey([peer_index; 32]), Duration::from_millis(time_ms));
        }
    }

    #[test]
    fn delay_follows_a_slow_minority_but_not_one_peer_or_old_samples() {
        run_simulation(async {
            let mut estimator = DelayEstimator::default();
            add_samples(
                &mut estimator,
                &[(0, 5), (1, 5), (2, 5), (3, 905), (3, 905)],
            );
            assert_eq!(estimator.compute_delay(), Duration::ZERO);
            let peer_delay = estimator.compute_peer_delay(&PublicKey([3; 32]));
            assert_eq!(peer_delay, Duration::from_millis(900));
            add_samples(&mut estimator, &[(4, 705)]);
            assert_eq!(estimator.compute_delay(), Duration::from_millis(700));
            sleep(SAMPLE_LIFETIME).await;
            assert_eq!(estimator.compute_delay(), DEFAULT_DELAY);
        });
    }

    #[test]
    fn constant_latency_is_no_delay() {
        run_simulation(async {
            let mut estimator = DelayEstimator::default();
            add_samples(&mut estimator, &[(0, 200), (1, 210), (2, 210)]);
            assert_eq!(estimator.compute_delay(), Duration::from_millis(10));
        });
    }

    #[test]
    fn end_of_a_pause_is_unconfirmed_but_a_lasting_queue_is_remembered() {
        run_simulation(async {
            let mut estimator = DelayEstimator::default();
            let late_samples = [1, 2, 3, 4, 5, 6, 7, 8].map(|index| (index, 40_000));
            add_samples(&mut estimator, &[(0, 5)]);
            add_samples(&mut estimator, &late_samples);
            assert_eq!(estimator.compute_delay(), MAX_UNCONFIRMED_DELAY);
            assert_eq!(estimator.get_peak_delay(), Duration::ZERO);
            for _ in 0..12 {
                sleep(Duration::from_secs(1)).await;
                add_samples(&mut estimator, &late_samples);
            }
            assert!(estimator.compute_delay() > 2 * MAX_UNCONFIRMED_DELAY);
            add_samples(&mut estimator, &late_samples.map(|(index, _)| (index, 5)));
            assert_eq!(estimator.compute_delay(), Duration::ZERO);
            assert_eq!(estimator.get_peak_delay(), MAX_PEAK_DELAY);
        });
    }
}
