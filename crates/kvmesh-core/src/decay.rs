//! Exponential decay.

/// Returns the share of a value that remains at `age`, which has the unit of `half_life`.
pub fn compute_decay_factor(age: f64, half_life: f64) -> f64 {
    0.5_f64.powf(age / half_life)
}
