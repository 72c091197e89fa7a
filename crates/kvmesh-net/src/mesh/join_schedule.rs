//! How often a box sends to its join addresses. No I/O happens here. See journal/lossy-joins.md.
//!
//! Until a response arrives, a very lossy path, a dead address and a building that joins at once all
//! look the same, and only the first gains from more packets. So the rate of loss probes rises over seconds,
//! and falls again with the first sign of congestion, or as an outage becomes the likelier cause.

use std::ops::Range;
use std::time::Duration;

use kvmesh_platform::timing::add_jitter;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::transport::{Identification, IdentifySchedule, PathLoad};

/// The mean. All counts are per round.
const ROUND_DURATION: Duration = Duration::from_secs(6);
/// Repeats a request soon after an ordinary loss.
const FIRST_ROUND_DURATION: Duration = Duration::from_secs(2);
/// Plain requests, which suffice on a healthy path.
const REQUEST_COUNT: u32 = 3;
/// If one packet in ten arrives, a loss probe is then answered after 5 s on average.
const PROBE_COUNT: f64 = 18.0;
const RAMP_UP_PERIOD: Duration = Duration::from_secs(10);
/// From then on, the rate of probes is inversely proportional to the time.
const DECAY_START: Duration = Duration::from_secs(45);
/// A box that has seen no congestion sends this many in `SILENT_PERIOD`, the last that can meet
/// a revocation's deadline. If one packet in forty arrives, one is then answered after 10 s on average.
const SILENT_PROBE_COUNT: u32 = 72;
const SILENT_PERIOD: Range<Duration> = RAMP_UP_PERIOD..Duration::from_secs(50);
/// From then on it sends twice as many, because the boxes on better paths have left the channel.
const LATE_SILENCE: Duration = Duration::from_secs(20);
/// For these periods after such a [`PathLoad`], a round has one plain request and one probe.
const CONGESTION_PERIOD: Duration = Duration::from_secs(6);
const OVERLOAD_PERIOD: Duration = Duration::from_secs(120);

/// Lasts from a box's first attempt until it is connected.
pub struct JoinSchedule {
    start_time: Instant,
    backoff_end_time: Instant,
    has_seen_congestion: bool,
}

impl JoinSchedule {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            backoff_end_time: Instant::now(),
            has_seen_congestion: false,
        }
    }

    pub fn plan_round(&self, needs_probes: bool, rng: &mut StdRng) -> IdentifySchedule {
        // Whole seconds, so that the first round has no probe.
        let elapsed = Duration::from_secs(self.start_time.elapsed().as_secs());
        let rate_share = (elapsed.div_duration_f64(RAMP_UP_PERIOD))
            .min(DECAY_START.div_duration_f64(elapsed))
            .min(1.0);
        let probe_count = if !self.has_seen_congestion && SILENT_PERIOD.contains(&elapsed) {
            SILENT_PROBE_COUNT * if elapsed < LATE_SILENCE { 1 } else { 2 }
        } else {
            (PROBE_COUNT * rate_share).ceil() as u32
        };
        let max_count = if Instant::now() < self.backoff_end_time {
            1
        } else {
            u32::MAX
        };
        IdentifySchedule {
            duration: add_jitter(
                if elapsed.is_zero() {
                    FIRST_ROUND_DURATION
                } else {
                    ROUND_DURATION
                },
                rng,
            ),
            request_count: REQUEST_COUNT.min(max_count),
            probe_count: if needs_probes {
                probe_count.min(max_count)
            } else {
                0
            },
        }
    }

    pub fn record_identification(&mut self, identification: &Identification) {
        let period = match identification.path_load {
            PathLoad::Normal => Duration::ZERO,
            PathLoad::Congested => CONGESTION_PERIOD,
            PathLoad::Overloaded => OVERLOAD_PERIOD,
        };
        self.backoff_end_time = Instant::now() + period;
        self.has_seen_congestion |= !period.is_zero();
        if identification.copy_count > 1 && self.start_time.elapsed() > RAMP_UP_PERIOD {
            // The address is alive, so silence is no longer evidence of an outage.
            self.start_time = Instant::now() - RAMP_UP_PERIOD;
        }
    }
}
