//! Decides how many requests a pull keeps in flight. See journal/catch-up-window.md.

use std::time::Duration;

/// Covers 8 Mbps at a round trip of 140 ms.
const MAX_REQUEST_COUNT: f64 = 128.0;
/// The queueing delay that a pull aims at. Other traffic yields from about twice this.
const TARGET_DELAY: Duration = Duration::from_millis(40);
/// Keeps a path busy whose pages take longer than [`TARGET_DELAY`].
const QUEUED_REQUEST_COUNT: f64 = 2.0;

/// A delay-based window, as in FAST TCP. It settles at the path's rate times its round trip.
pub struct RequestWindow {
    size: f64,
    min_round_trip_time: Duration,
}

impl Default for RequestWindow {
    fn default() -> Self {
        Self {
            size: 1.0,
            min_round_trip_time: Duration::MAX,
        }
    }
}

impl RequestWindow {
    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    /// `in_flight_count` includes the request, and is that of its start. `round_trip_time` includes
    /// its retries, so loss shrinks the window too.
    pub fn record_response(&mut self, in_flight_count: usize, round_trip_time: Duration) {
        self.min_round_trip_time = self.min_round_trip_time.min(round_trip_time);
        let gain = (self.min_round_trip_time + TARGET_DELAY).div_duration_f64(round_trip_time);
        let target_size = in_flight_count as f64 * gain.min(2.0) + QUEUED_REQUEST_COUNT;
        self.size += (target_size.min(MAX_REQUEST_COUNT) - self.size) / self.size;
    }
}
