//! The recent round-trip times to all peers, which tell congestion from loss.

use std::collections::VecDeque;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use tokio::time::Instant;

const MAX_SAMPLE_COUNT: usize = 12;
/// Short, because the end of a pause looks like congestion, and a box that waits gets no new samples.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(8);
/// One of this many samples, and at least one, is ignored as a late packet or a paused peer. The
/// median would hide a congested relay behind the direct paths.
const SAMPLES_PER_OUTLIER: usize = 6;
/// Without recent samples: a few slow hops.
const DEFAULT_ROUND_TRIP_TIME: Duration = Duration::from_millis(50);
/// A request is remembered beyond its timeout, because in the worst congestion every response is late.
const REQUEST_LIFETIME: Duration = Duration::from_secs(60);
const MAX_REQUEST_COUNT: usize = 512;

struct Sample {
    peer: NodeId,
    response_time: Instant,
    round_trip_time: Duration,
}

#[derive(Default)]
pub(super) struct RoundTripTimes {
    /// The IDs and times of unanswered requests that were sent once, oldest first.
    requests: VecDeque<([u8; 4], Instant)>,
    /// One per peer, the newest first.
    samples: VecDeque<Sample>,
}

impl RoundTripTimes {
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
            self.samples.retain(|sample| sample.peer != peer);
            self.samples.truncate(MAX_SAMPLE_COUNT - 1);
            self.samples.push_front(Sample {
                peer,
                response_time: Instant::now(),
                round_trip_time: time.elapsed(),
            });
        }
    }

    pub fn compute_estimate(&self) -> Duration {
        let mut times: Vec<_> = (self.samples.iter())
            .filter(|sample| sample.response_time.elapsed() < SAMPLE_LIFETIME)
            .map(|sample| sample.round_trip_time)
            .collect();
        times.sort_unstable();
        let outlier_count = times.len().div_ceil(SAMPLES_PER_OUTLIER);
        (times.into_iter().nth_back(outlier_count)).unwrap_or(DEFAULT_ROUND_TRIP_TIME)
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_core::identity::PublicKey;
    use tokio::time::sleep;

    use super::*;

    async fn add_sample(times: &mut RoundTripTimes, peer_index: u8, sample_ms: u64) {
        times.record_request([peer_index; 4]);
        sleep(Duration::from_millis(sample_ms)).await;
        times.record_response(PublicKey([peer_index; 32]), [peer_index; 4]);
    }

    #[test]
    fn estimate_follows_a_slow_minority_but_not_one_peer_or_old_samples() {
        kvmesh_sim::run_simulation(async {
            let mut times = RoundTripTimes::default();
            for (peer_index, sample_ms) in [(0, 5), (1, 5), (2, 5), (3, 900), (3, 900)] {
                add_sample(&mut times, peer_index, sample_ms).await;
            }
            assert_eq!(times.compute_estimate(), Duration::from_millis(5));
            add_sample(&mut times, 4, 700).await;
            assert_eq!(times.compute_estimate(), Duration::from_millis(700));
            sleep(SAMPLE_LIFETIME).await;
            assert_eq!(times.compute_estimate(), DEFAULT_ROUND_TRIP_TIME);
        });
    }
}
