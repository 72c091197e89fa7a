//! The 8-bit form of activations, queries and probabilities.

use std::ops::Add;

use crate::math::{ROUNDING_BIAS, reduce_lanes};
use crate::simd::{LANE_COUNT, Lanes, Simd, Vector};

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

/// Leaves the sum of each lane's set in that lane.
macro_rules! sum_sets {
    ($vector:expr, $add:ident) => {{
        let halves = $vector.$add($vector.swap_lanes(8));
        let quads = halves.$add(halves.swap_lanes(4));
        quads.$add(quads.swap_lanes(1))
    }};
}

/// Passes each group with its index to `store_group`. A value that is not finite makes its group's
/// scale not finite, and thereby every product.
#[inline(always)]
pub fn quantize_groups<S: Simd, const RUNS: usize>(
    simd: S,
    groups: &[[Lanes; RUNS]],
    mut store_group: impl FnMut(usize, Input<RUNS>),
) {
    // Two loops have shorter dependency chains than one, so the CPU overlaps more groups.
    for (chunk_index, groups) in groups.chunks(LANE_COUNT).enumerate() {
        let mut bounds = [1.0; LANE_COUNT];
        for (values, result) in groups.iter().zip(&mut bounds) {
            let (mut bound, mut set_bound) = (simd.splat(MIN_MAGNITUDE), simd.splat(0.0));
            for lanes in values {
                let value = simd.load(lanes);
                let (magnitude, pair) = (simd.abs(value), simd.abs(value + value.swap_lanes(1)));
                bound = bound.max_integers(magnitude.max_integers(pair));
                set_bound = set_bound.max_integers(sum_sets!(magnitude, add));
            }
            *result = combine_bounds(simd, bound, set_bound);
        }
        for (index, (values, bound)) in groups.iter().zip(bounds).enumerate() {
            let (mut group, mut set_sums, mut sum) = (Input::ZERO, [[0; 2]; RUNS], 0);
            let integers = group.round_values(simd, values, bound);
            for run in 0..RUNS {
                let lanes = sum_sets!(integers[run], add_integers).to_lanes();
                set_sums[run] = [lanes[0].to_bits() as i16, lanes[2].to_bits() as i16];
                let run_sum = i32::from(set_sums[run][0]) + i32::from(set_sums[run][1]);
                group.run_sums[run] = run_sum as f32 * group.scale;
                sum += run_sum;
            }
            group.sum = sum as f32 * group.scale;
            group.corrections = simd.compute_corrections(set_sums);
            store_group(chunk_index * LANE_COUNT + index, group);
        }
    }
}

/// Quantizes at most 4 groups for `Encoding::Signed`. No value may be negative.
#[inline(always)]
pub fn quantize_probabilities<S: Simd, const RUNS: usize>(
    simd: S,
    groups: &[[Lanes; RUNS]],
    output: &mut [Input<RUNS>],
) {
    let mut bounds = [1.0; 4];
    for (values, result) in groups.iter().zip(&mut bounds) {
        let mut bound = simd.splat(MIN_MAGNITUDE);
        for lanes in values {
            bound = bound.max_integers(simd.load(lanes));
        }
        *result = combine_bounds(simd, bound, sum_sets!(bound, add));
    }
    for ((values, bound), group) in groups.iter().zip(bounds).zip(output) {
        group.round_values(simd, values, bound);
    }
}

/// Returns the magnitude that becomes 127.
#[inline(always)]
fn combine_bounds<S: Simd>(simd: S, bound: S::Vector, set_bound: S::Vector) -> f32 {
    let bound = bound.max_integers(set_bound * simd.splat(SET_WEIGHT));
    reduce_lanes!(bound, max_integers).to_lanes()[0]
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

    /// Returns the integers in the low 16 bits of each lane.
    #[inline(always)]
    fn round_values<S: Simd>(
        &mut self,
        simd: S,
        values: &[Lanes; RUNS],
        bound: f32,
    ) -> [S::Vector; RUNS] {
        self.scale = bound * (1.0 / 127.0);
        let (inverse, mut integers) =
            (simd.splat(127.0 / bound), [simd.splat(ROUNDING_BIAS); RUNS]);
        for run in 0..RUNS {
            integers[run] = simd.load(&values[run]).mul_add(inverse, integers[run]);
            self.runs[run] = integers[run].narrow_to_bytes();
        }
        integers
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::InstructionSet;
    use crate::simd::{BYTE_BIAS, Encoding, Line};

    fn multiply_run<S: Simd>(
        simd: S,
        encoding: Encoding,
        values: &Lanes,
        quads: &[Line; 4],
    ) -> ([i8; 16], [i32; 16]) {
        let (mut input, mut sums) = (Input::<1>::ZERO, [[simd.splat(0.0)]]);
        match encoding {
            Encoding::Signed => quantize_probabilities(
                simd,
                &[[values.map(f32::abs)]],
                std::slice::from_mut(&mut input),
            ),
            _ => quantize_groups(simd, &[[*values]], |_, group| input = group),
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
