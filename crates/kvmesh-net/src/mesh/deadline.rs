//! Optional deadlines, and jitter for their intervals.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::Instant;

/// Sets `deadline` to `time` unless it is earlier already.
pub fn advance_deadline(deadline: &mut Option<Instant>, time: Instant) {
    *deadline = Some(deadline.map_or(time, |deadline| deadline.min(time)));
}

/// Returns whether `deadline` has passed, and then clears it.
pub fn take_expired(deadline: &mut Option<Instant>, now: Instant) -> bool {
    deadline.take_if(|deadline| *deadline <= now).is_some()
}

/// Returns 0.5 to 1.5 times `interval`, so that boxes do not act in step.
pub fn add_jitter(interval: Duration, rng: &mut StdRng) -> Duration {
    interval.mul_f64(rng.random_range(0.5..1.5))
}
