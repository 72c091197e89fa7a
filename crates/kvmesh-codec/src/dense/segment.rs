//! Finds the channels of a tile whose inputs are small enough for the narrow kernel, as most
//! codes are.

use std::array::from_fn;

use crate::dense::kernel::{
    GROUP_PAIRS, Kernel, NarrowGroup, Segment, TILE_TOKENS, WideGroup, slice_tile,
};

/// AVX2 saturates the sum of two products with unsigned 8-bit weights.
const MAX_GROUP_MAGNITUDE: u16 = 127;
/// Keeps a sum of products with signed 8-bit weights within 16 bits.
const MAX_SEGMENT_MAGNITUDE: u16 = 255;

/// A tile's channels are a prefix with large inputs, segments with small ones, and zeros.
pub struct TileSplit {
    pub wide_group_count: usize,
    pub segments: Vec<Segment>,
}

impl TileSplit {
    #[inline(always)]
    pub fn new(kernel: impl Kernel, tile: &[WideGroup]) -> Self {
        let mut wide_group_count = tile.len() / TILE_TOKENS;
        let rows = slice_tile(tile, 0..wide_group_count);
        let mut segments: Vec<Segment> = Vec::new();
        // Channels are ordered by decreasing variance.
        for index in (0..wide_group_count).rev() {
            let mut group = Segment {
                groups: index..index + 1,
                input_sums: [0; TILE_TOKENS],
                magnitudes: [0; TILE_TOKENS],
            };
            for (token, row) in rows.iter().enumerate() {
                (group.input_sums[token], group.magnitudes[token]) = kernel.sum_group(&row[index]);
            }
            if (group.magnitudes.iter()).any(|&sum| sum > MAX_GROUP_MAGNITUDE) {
                break;
            }
            wide_group_count = index;
            if group.magnitudes != [0; TILE_TOKENS]
                && !(segments.last_mut()).is_some_and(|segment| segment.try_prepend(&group))
            {
                segments.push(group);
            }
        }
        Self {
            wide_group_count,
            segments,
        }
    }
}

impl Segment {
    /// Returns false if the sums of the longer segment could overflow.
    fn try_prepend(&mut self, group: &Self) -> bool {
        let magnitudes = from_fn(|token| self.magnitudes[token] + group.magnitudes[token]);
        if magnitudes.iter().any(|&sum| sum > MAX_SEGMENT_MAGNITUDE) {
            return false;
        }
        *self = Self {
            groups: group.groups.start..self.groups.end,
            input_sums: from_fn(|token| self.input_sums[token] + group.input_sums[token]),
            magnitudes,
        };
        true
    }
}

/// Truncates each input to 8 bits.
#[inline(always)]
pub fn convert_to_narrow(group: &WideGroup) -> NarrowGroup {
    let mut pairs: [u32; GROUP_PAIRS] = bytemuck::cast(*group);
    for pair in &mut pairs {
        let bytes = (*pair & 0xff) | (*pair >> 8 & 0xff00);
        *pair = bytes | bytes << 16;
    }
    bytemuck::cast(pairs)
}
