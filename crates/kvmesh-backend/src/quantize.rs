//! The 8-bit form of activations, queries and probabilities.

use crate::math::{ROUNDING_BIAS, reduce_lanes};
use crate::simd::{LANE_COUNT, Simd, Vector};

/// Groups of smaller magnitude become nearly zero, so that the inverse scale stays finite.
pub const MIN_MAGNITUDE: f32 = 1e-25;
/// Rounding adds at most 4 to the sum of a set's magnitudes.
const SET_WEIGHT: f32 = 127.0 / 251.0;

/// `RUNS` runs of 16 columns of one token, with one scale.
///
/// A run has two *sets*: the first and the second pairs of its 4 quads. The scale guarantees that
/// - an integer is in `-127..=127`,
/// - the sum of a pair is in `-128..=128`, except for probabilities, and
/// - the magnitudes of a set sum to at most 255.
///
/// A set's dot product with any bytes thus fits 16 bits, which saves CPUs without a dot-product
/// instruction a third of their time: see `journal/backend.md`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Input<const RUNS: usize> {
    pub runs: [[i8; LANE_COUNT]; RUNS],
    pub scale: f32,
    /// The sum of the integers, times `scale`.
    pub sum: f32,
    pub run_sums: [f32; RUNS],
    /// See `Simd::compute_corrections`.
    pub corrections: [i32; RUNS],
}

#[inline(always)]
fn sum_sets<V: Vector>(vector: V, add: impl Fn(V, V) -> V) -> V {
    let halves = add(vector, vector.swap_lanes(8));
    let quads = add(halves, halves.swap_lanes(4));
    add(quads, quads.swap_lanes(1))
}

impl<const RUNS: usize> Input<RUNS> {
    pub const ZERO: Self = Self {
        runs: [[0; LANE_COUNT]; RUNS],
        scale: 0.0,
        sum: 0.0,
        run_sums: [0.0; RUNS],
        corrections: [0; RUNS],
    };

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub fn get_quad(&self, run: usize, quad: usize) -> i32 {
        bytemuck::cast(self.runs[run].as_chunks::<4>().0[quad])
    }

    /// A value that is not finite makes the scale not finite, and thereby every product.
    #[inline(always)]
    pub fn set_values<S: Simd>(&mut self, simd: S, values: [S::Vector; RUNS]) {
        let (mut bound, mut set_bound) = (simd.splat(MIN_MAGNITUDE), simd.splat(0.0));
        for value in values {
            let (magnitude, pair) = (simd.abs(value), simd.abs(value + value.swap_lanes(1)));
            bound = bound.max_integers(magnitude.max_integers(pair));
            set_bound = set_bound.max_integers(sum_sets(
                magnitude,
                #[inline(always)]
                |a, b| a + b,
            ));
        }
        let integers = self.round_values(simd, values, bound, set_bound);
        let (mut set_sums, mut sum) = ([[0; 2]; RUNS], 0);
        for run in 0..RUNS {
            let lanes = sum_sets(
                integers[run],
                #[inline(always)]
                |a, b| a.add_integers(b),
            )
            .to_lanes();
            set_sums[run] = [lanes[0].to_bits() as i16, lanes[2].to_bits() as i16];
            let run_sum = i32::from(set_sums[run][0]) + i32::from(set_sums[run][1]);
            self.run_sums[run] = run_sum as f32 * self.scale;
            sum += run_sum;
        }
        self.sum = sum as f32 * self.scale;
        self.corrections = simd.compute_corrections(set_sums);
    }

    /// For `Encoding::Signed`. No value may be negative.
    #[inline(always)]
    pub fn set_probabilities<S: Simd>(&mut self, simd: S, values: [S::Vector; RUNS]) {
        let mut bound = simd.splat(MIN_MAGNITUDE);
        for value in values {
            bound = bound.max_integers(value);
        }
        self.round_values(
            simd,
            values,
            bound,
            sum_sets(
                bound,
                #[inline(always)]
                |a, b| a + b,
            ),
        );
    }

    /// Returns the integers in the low 16 bits of each lane.
    #[inline(always)]
    fn round_values<S: Simd>(
        &mut self,
        simd: S,
        mut values: [S::Vector; RUNS],
        bound: S::Vector,
        set_bound: S::Vector,
    ) -> [S::Vector; RUNS] {
        let bound = bound.max_integers(set_bound * simd.splat(SET_WEIGHT));
        let bound = reduce_lanes!(bound, max_integers).to_lanes()[0];
        self.scale = bound * (1.0 / 127.0);
        let inverse = simd.splat(127.0 / bound);
        for run in 0..RUNS {
            values[run] = values[run].mul_add(inverse, simd.splat(ROUNDING_BIAS));
            self.runs[run] = values[run].narrow_to_bytes();
        }
        values
    }
}
