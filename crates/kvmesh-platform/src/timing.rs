//! Optional deadlines, jitter and decay, on the runtime's clock.

use std::time::Duration;

use kvmesh_core::decay::compute_decay_factor;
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

/// Returns the share of a value that remains now, if it has decayed since `time`.
pub fn compute_decay_since(time: Instant, half_life: Duration) -> f64 {
    compute_decay_factor(time.elapsed().as_secs_f64(), half_life.as_secs_f64())
}
