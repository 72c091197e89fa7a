//! The 8-bit form of activations, queries and probabilities.

use std::ops::Add;

use crate::math::ROUNDING_BIAS;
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

/// The groups whose reductions share their vectors, with 4 lanes each.
const PACKED_GROUPS: usize = 4;

/// Combines the lanes of each of 4 vectors that are 8 apart, and then those that are 4 apart.
/// Vector `i` becomes lanes `4 * i..4 * i + 4`.
macro_rules! pack_groups {
    ($simd:expr, $vectors:expr, $combine:ident) => {{
        let [a, b, c, d] = $vectors;
        let (even, odd) = (pair_lanes($simd, a, c, 8), pair_lanes($simd, b, d, 8));
        let pair = pair_lanes($simd, even.0.$combine(even.1), odd.0.$combine(odd.1), 4);
        pair.0.$combine(pair.1)
    }};
}

/// Leaves the sum of each packed lane's set in that lane.
macro_rules! sum_sets {
    ($simd:expr, $vectors:expr, $add:ident) => {{
        let quads = pack_groups!($simd, $vectors, $add);
        quads.$add(quads.swap_lanes(1))
    }};
}

/// Returns lanes `i` and `i ^ distance`: of `upper` if `i` has that bit, and otherwise of `lower`.
#[inline(always)]
fn pair_lanes<S: Simd>(
    simd: S,
    lower: S::Vector,
    upper: S::Vector,
    distance: usize,
) -> (S::Vector, S::Vector) {
    let mut bits = [0; LANE_COUNT];
    for lane in 0..LANE_COUNT {
        bits[lane] = if lane & distance == 0 { u32::MAX } else { 0 };
    }
    let lower_mask = simd.load(&bytemuck::cast(bits));
    let upper_mask = lower_mask.swap_lanes(distance);
    (
        lower.and(lower_mask).or(upper.and(upper_mask)),
        (upper.and(lower_mask).or(lower.and(upper_mask))).swap_lanes(distance),
    )
}

/// Repeats the last of fewer than `PACKED_GROUPS` groups.
#[inline(always)]
fn pad_groups<T>(groups: &[T]) -> [&T; PACKED_GROUPS] {
    let last = groups.len() - 1;
    [
        &groups[0],
        &groups[last.min(1)],
        &groups[last.min(2)],
        &groups[last],
    ]
}

/// Passes each group with its index to `store_group`. A value that is not finite makes its group's
/// scale not finite, and thereby every product.
#[inline(always)]
pub fn quantize_groups<S: Simd, const RUNS: usize>(
    simd: S,
    groups: &[[Lanes; RUNS]],
    mut store_group: impl FnMut(usize, Input<RUNS>),
) {
    const CHUNK_PACKS: usize = 8;
    let zeros = [simd.splat(0.0); PACKED_GROUPS];
    // Two loops have shorter dependency chains than one, so the CPU overlaps more groups.
    for (chunk_index, groups) in groups.chunks(CHUNK_PACKS * PACKED_GROUPS).enumerate() {
        let mut scales = [Scales::ZERO; CHUNK_PACKS];
        for (groups, scales) in groups.chunks(PACKED_GROUPS).zip(&mut scales) {
            let (groups, mut bounds, mut set_bounds) = (pad_groups(groups), zeros, zeros[0]);
            for run in 0..RUNS {
                let mut magnitudes = zeros;
                unroll!(index < PACKED_GROUPS, {
                    let value = simd.load(&groups[index][run]);
                    magnitudes[index] = simd.abs(value);
                    let pair = simd.abs(value + value.swap_lanes(1));
                    bounds[index] =
                        bounds[index].max_integers(magnitudes[index].max_integers(pair));
                });
                set_bounds = set_bounds.max_integers(sum_sets!(simd, magnitudes, add));
            }
            *scales = Scales::new(simd, pack_groups!(simd, bounds, max_integers), set_bounds);
        }
        for (pack_index, (groups, scales)) in groups.chunks(PACKED_GROUPS).zip(&scales).enumerate()
        {
            let (values, mut inputs) = (pad_groups(groups), [Input::ZERO; PACKED_GROUPS]);
            let (mut set_sums, mut run_sums) = ([[0; LANE_COUNT]; RUNS], [[0.0; LANE_COUNT]; RUNS]);
            let (scale, mut sums) = (simd.load(&scales.scales), zeros[0]);
            unroll!(run < RUNS, {
                let mut integers = zeros;
                unroll!(index < PACKED_GROUPS, {
                    integers[index] =
                        inputs[index].round_run(simd, values[index], run, scales, index);
                });
                let bias = simd.splat_bits(ROUNDING_BIAS.to_bits().wrapping_mul(8).wrapping_neg());
                let sets = sum_sets!(simd, integers, add_integers).add_integers(bias);
                let runs = sets.add_integers(sets.swap_lanes(2));
                set_sums[run] = bytemuck::cast::<_, [i32; LANE_COUNT]>(sets.to_lanes());
                run_sums[run] = (runs.convert_integers() * scale).to_lanes();
                sums = sums.add_integers(runs);
            });
            let sums = (sums.convert_integers() * scale).to_lanes();
            unroll!(index < groups.len(), {
                let (mut input, lane, mut pairs) = (inputs[index], 4 * index, [[0; 2]; RUNS]);
                for run in 0..RUNS {
                    pairs[run] = [set_sums[run][lane] as i16, set_sums[run][lane + 2] as i16];
                    input.run_sums[run] = run_sums[run][lane];
                }
                (input.sum, input.corrections) = (sums[lane], simd.compute_corrections(pairs));
                store_group(
                    (chunk_index * CHUNK_PACKS + pack_index) * PACKED_GROUPS + index,
                    input,
                );
            });
        }
    }
}

/// Quantizes 1 to 4 groups for `Encoding::Signed`. No value may be negative.
#[inline(always)]
pub fn quantize_probabilities<S: Simd, const RUNS: usize>(
    simd: S,
    groups: &[[Lanes; RUNS]],
    output: &mut [Input<RUNS>],
) {
    let (values, mut bounds) = (
        pad_groups(groups),
        [simd.splat(MIN_MAGNITUDE); PACKED_GROUPS],
    );
    unroll!(index < PACKED_GROUPS, {
        for lanes in values[index] {
            bounds[index] = bounds[index].max_integers(simd.load(lanes));
        }
    });
    let scales = Scales::new(
        simd,
        pack_groups!(simd, bounds, max_integers),
        sum_sets!(simd, bounds, add),
    );
    for (index, (values, group)) in groups.iter().zip(output).enumerate() {
        for run in 0..RUNS {
            group.round_run(simd, values, run, &scales, index);
        }
    }
}

/// Of packed groups.
#[derive(Clone, Copy)]
struct Scales {
    scales: Lanes,
    inverses: Lanes,
}

impl Scales {
    const ZERO: Self = Self {
        scales: [0.0; _],
        inverses: [0.0; _],
    };

    /// A group's largest bound becomes 127.
    #[inline(always)]
    fn new<S: Simd>(simd: S, bounds: S::Vector, set_bounds: S::Vector) -> Self {
        let bounds = bounds.max_integers(set_bounds * simd.splat(SET_WEIGHT));
        let bounds = bounds.max_integers(bounds.swap_lanes(2));
        let bounds = bounds
            .max_integers(bounds.swap_lanes(1))
            .max_integers(simd.splat(MIN_MAGNITUDE));
        Self {
            scales: (bounds * simd.splat(1.0 / 127.0)).to_lanes(),
            inverses: (simd.splat(127.0) / bounds).to_lanes(),
        }
    }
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

    /// Returns the integers plus the bits of `ROUNDING_BIAS`. `index` is the group's in `scales`.
    #[inline(always)]
    fn round_run<S: Simd>(
        &mut self,
        simd: S,
        values: &[Lanes; RUNS],
        run: usize,
        scales: &Scales,
        index: usize,
    ) -> S::Vector {
        let inverse = simd.splat(scales.inverses[4 * index]);
        let integers = simd
            .load(&values[run])
            .mul_add(inverse, simd.splat(ROUNDING_BIAS));
        (self.scale, self.runs[run]) = (scales.scales[4 * index], integers.narrow_to_bytes());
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
