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

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::InstructionSet;
    use crate::simd::{BYTE_BIAS, Encoding, Lanes, Line};

    fn multiply_run<S: Simd>(
        simd: S,
        encoding: Encoding,
        values: &Lanes,
        quads: &[Line; 4],
    ) -> ([i8; 16], [i32; 16]) {
        let (mut input, mut sums) = (Input::<1>::ZERO, [[simd.splat(0.0)]]);
        match encoding {
            Encoding::Signed => input.set_probabilities(simd, [simd.abs(simd.load(values))]),
            _ => input.set_values(simd, [simd.load(values)]),
        }
        simd.add_products(
            &mut sums,
            encoding,
            |_, quad| simd.load_line(&quads[quad]),
            [&input],
            0,
        );
        (input.runs[0], bytemuck::cast(sums[0][0].to_lanes()))
    }

    /// Random models never come near the bounds that keep 16-bit sums from overflowing.
    #[test]
    fn products_are_exact_for_the_worst_weights() {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(1);
        for round in 0..3000 {
            let (density, spread) = (rng.random_range(0.05..1.0), [0.0, 0.02, 1.0][round % 3]);
            let values: Lanes = std::array::from_fn(|_| {
                let sign = if round % 2 == 0 || rng.random() {
                    1.0
                } else {
                    -1.0
                };
                sign * f32::from(rng.random_bool(density)) * (1.0 + spread * rng.random::<f32>())
            });
            // Rows with the largest products of either sign, and random ones.
            let weights: [[i8; 16]; 16] = std::array::from_fn(|row| {
                values.map(|value| match row {
                    0..4 => [-128, 127][(row ^ usize::from(row > 1 && value < 0.0)) % 2],
                    _ => rng.random(),
                })
            });
            for (encoding, bias) in [(Encoding::Biased, BYTE_BIAS), (Encoding::Signed, 0)] {
                let quads = std::array::from_fn(|quad| {
                    Line(std::array::from_fn(|byte| {
                        weights[byte / 4][4 * quad + byte % 4] as u8 ^ bias
                    }))
                });
                for instruction_set in InstructionSet::detect_all() {
                    let (inputs, actual) = dispatch!(instruction_set, simd => multiply_run(simd, encoding, &values, &quads));
                    let expected = weights.map(|row| {
                        row.iter()
                            .zip(inputs)
                            .map(|(&w, x)| i32::from(w) * i32::from(x))
                            .sum::<i32>()
                    });
                    assert_eq!(actual, expected, "{}, {inputs:?}", instruction_set.name());
                }
            }
        }
    }
}
