//! The matrix product for small inputs, as most codes are. With 8-bit inputs and 16-bit sums, a
//! vector instruction does twice the work of one in [`crate::kernel`], and the result is the same.

use std::ops::Range;

use crate::kernel::{PANEL_COLUMNS, RowPair, Sums, TILE_TOKENS, multiply_tile};

/// A segment consists of groups of this many pairs of channels.
const GROUP_PAIRS: usize = 8;
/// AVX2 saturates the sum of two products with unsigned 8-bit weights.
const MAX_GROUP_MAGNITUDE: u32 = 127;
/// Keeps a sum of products with signed 8-bit weights within 16 bits.
const MAX_SEGMENT_MAGNITUDE: u32 = 255;

/// Two channels of each token. They are repeated, because a 32-bit broadcast is only a load.
type InputPair = [[i8; 4]; TILE_TOKENS];
type NarrowSums = [[i16; PANEL_COLUMNS]; TILE_TOKENS];

/// A tile whose channels are split into a prefix with large inputs, and segments with small ones.
pub struct NarrowTile<'a> {
    tile: &'a [i16],
    wide_pair_count: usize,
    segments: Vec<Segment>,
    inputs: Vec<InputPair>,
}

struct Segment {
    pairs: Range<usize>,
    /// The sum of each token's absolute inputs.
    magnitudes: [u32; TILE_TOKENS],
    /// The sum of each token's inputs.
    input_sums: [i16; TILE_TOKENS],
}

impl<'a> NarrowTile<'a> {
    pub fn new(tile: &'a [i16]) -> Self {
        let (groups, _) = tile.as_chunks::<{ 2 * GROUP_PAIRS }>();
        let group_count = groups.len() / TILE_TOKENS;
        let mut wide_pair_count = group_count * GROUP_PAIRS;
        let mut inputs = vec![InputPair::default(); wide_pair_count];
        let mut segments: Vec<Segment> = Vec::new();
        // Channels are ordered by decreasing variance.
        for group_index in (0..group_count).rev() {
            let mut group = Segment {
                pairs: wide_pair_count - GROUP_PAIRS..wide_pair_count,
                magnitudes: [0; TILE_TOKENS],
                input_sums: [0; TILE_TOKENS],
            };
            for token in 0..TILE_TOKENS {
                let row = &groups[token * group_count + group_index];
                group.magnitudes[token] = row
                    .iter()
                    .map(|input| u32::from(input.unsigned_abs()))
                    .sum();
                group.input_sums[token] = row.iter().copied().fold(0, i16::wrapping_add);
                let group_inputs = &mut inputs.as_chunks_mut::<GROUP_PAIRS>().0[group_index];
                for (pair, &[first, second]) in group_inputs.iter_mut().zip(row.as_chunks().0) {
                    pair[token] = [first as i8, second as i8, first as i8, second as i8];
                }
            }
            if group
                .magnitudes
                .iter()
                .any(|&sum| sum > MAX_GROUP_MAGNITUDE)
            {
                break;
            }
            wide_pair_count = group.pairs.start;
            if !segments
                .last_mut()
                .is_some_and(|segment| segment.try_prepend(&group))
            {
                segments.push(group);
            }
        }
        Self {
            tile,
            wide_pair_count,
            segments,
            inputs,
        }
    }

    /// Equals [`multiply_tile`].
    pub fn multiply_panel(&self, panel: &[RowPair]) -> Sums {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has AVX2.
            return unsafe { self.multiply_segments(panel) };
        }
        #[cfg(target_arch = "aarch64")]
        if std::arch::is_aarch64_feature_detected!("neon") {
            // SAFETY: the CPU has NEON.
            return unsafe { self.multiply_segments(panel) };
        }
        multiply_tile(self.tile, panel)
    }

    #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
    #[cfg_attr(target_arch = "x86_64", target_feature(enable = "avx2"))]
    #[cfg_attr(target_arch = "aarch64", target_feature(enable = "neon"))]
    fn multiply_segments(&self, panel: &[RowPair]) -> Sums {
        let mut sums = multiply_tile(self.tile, &panel[..self.wide_pair_count]);
        for segment in &self.segments {
            let narrow_sums = segment.multiply_panel(&self.inputs, panel);
            for (sum, narrow_sum) in sums
                .as_flattened_mut()
                .iter_mut()
                .zip(narrow_sums.as_flattened())
            {
                *sum = sum.wrapping_add((*narrow_sum).into());
            }
        }
        sums
    }
}

impl Segment {
    /// Returns false if the sums of the longer segment could overflow.
    fn try_prepend(&mut self, group: &Self) -> bool {
        let magnitudes =
            std::array::from_fn(|token| self.magnitudes[token] + group.magnitudes[token]);
        if magnitudes.iter().any(|&sum| sum > MAX_SEGMENT_MAGNITUDE) {
            return false;
        }
        *self = Self {
            pairs: group.pairs.start..self.pairs.end,
            magnitudes,
            input_sums: std::array::from_fn(|token| {
                self.input_sums[token] + group.input_sums[token]
            }),
        };
        true
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn multiply_panel(&self, inputs: &[InputPair], panel: &[RowPair]) -> NarrowSums {
        use std::arch::x86_64::*;
        use std::mem::transmute;

        // One factor must be unsigned, so the weights get an offset of 128, which this cancels.
        let mut sums = [_mm256_setzero_si256(); TILE_TOKENS];
        for (sum, input_sum) in sums.iter_mut().zip(&self.input_sums) {
            *sum = _mm256_set1_epi16(-128 * input_sum);
        }
        for (pairs, row_pair) in inputs[self.pairs.clone()]
            .iter()
            .zip(&panel[self.pairs.clone()])
        {
            // SAFETY: both types are 32 bytes of integers.
            let weights = unsafe { transmute::<RowPair, __m256i>(*row_pair) };
            let weights = _mm256_xor_si256(weights, _mm256_set1_epi8(i8::MIN));
            for (sum, pair) in sums.iter_mut().zip(pairs) {
                // SAFETY: both types are 4 bytes of integers.
                let pair = _mm256_set1_epi32(unsafe { transmute::<[i8; 4], i32>(*pair) });
                *sum = _mm256_add_epi16(*sum, _mm256_maddubs_epi16(weights, pair));
            }
        }
        // SAFETY: both types are the same array of 16-bit integers.
        unsafe { transmute(sums) }
    }

    #[cfg(target_arch = "aarch64")]
    #[target_feature(enable = "neon")]
    fn multiply_panel(&self, inputs: &[InputPair], panel: &[RowPair]) -> NarrowSums {
        use std::arch::aarch64::*;

        let mut sums = [[vdupq_n_s16(0); 2]; TILE_TOKENS];
        for (pairs, row_pair) in inputs[self.pairs.clone()]
            .iter()
            .zip(&panel[self.pairs.clone()])
        {
            // SAFETY: `row_pair` has the 32 bytes that the load separates into two rows.
            let int8x16x2_t(first, second) = unsafe { vld2q_s8(row_pair.as_ptr().cast()) };
            for (parity, weights) in [first, second].iter().enumerate() {
                for ([left, right], pair) in sums.iter_mut().zip(pairs) {
                    let input = vdupq_n_s8(pair[parity]);
                    *left = vmlal_s8(*left, vget_low_s8(*weights), vget_low_s8(input));
                    *right = vmlal_high_s8(*right, *weights, input);
                }
            }
        }
        // SAFETY: both types are the same array of 16-bit integers.
        unsafe { std::mem::transmute(sums) }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn narrow_kernel_equals_the_wide_one_around_its_limits() {
        const PAIR_COUNT: usize = 96;
        let mut rng = StdRng::seed_from_u64(1);
        let random_panel: Vec<RowPair> = (0..PAIR_COUNT).map(|_| rng.random()).collect();
        for panel in [
            random_panel,
            vec![[0x80; 32]; PAIR_COUNT],
            vec![[0x7f; 32]; PAIR_COUNT],
        ] {
            for (min, max) in [
                (-3, 3),
                (0, 15),
                (-15, 0),
                (60, 70),
                (-130, -125),
                (i16::MIN, i16::MAX),
            ] {
                for density in [0.01, 0.05, 1.0].repeat(20) {
                    let draw_input =
                        |_| i16::from(rng.random_bool(density)) * rng.random_range(min..=max);
                    let tile: Vec<_> = (0..2 * PAIR_COUNT * TILE_TOKENS).map(draw_input).collect();
                    let actual = NarrowTile::new(&tile).multiply_panel(&panel);
                    assert_eq!(actual, multiply_tile(&tile, &panel));
                }
            }
        }
    }
}
