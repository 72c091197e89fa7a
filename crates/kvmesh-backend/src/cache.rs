//! The 8-bit form of one head's keys and values for one slice of 16 tokens.
//!
//! Channels are transformed in groups of 64. For each group, a head has
//! - 16 quads of keys, with one lane per token, and a line with their scales, and
//! - for each of 4 panels of 16 channels, 4 quads of values, with one lane per channel.
//!
//! A last line has the values' scales. No scale depends on another token.

use crate::math::{ROUNDING_BIAS, transform_vectors};
use crate::quantize::MIN_MAGNITUDE;
use crate::rope::Rotations;
use crate::simd::{BYTE_BIAS, LANE_COUNT, Lanes, Line, Simd, Vector};

/// State is rounded, stored and exchanged in slices of this many tokens.
pub const SLICE_TOKENS: usize = LANE_COUNT;
pub const GROUP_CHANNELS: usize = 64;
pub const MAX_HEAD_SIZE: usize = 256;
pub const KEY_SCALE_LINE: usize = 16;
pub const FIRST_VALUE_LINE: usize = 17;
pub const GROUP_LINES: usize = 33;
/// The limit of queries, keys and values, and of their scales. It keeps attention finite.
pub const MAX_MAGNITUDE: f32 = 1e10;

pub const fn count_head_lines(head_size: usize) -> usize {
    head_size / GROUP_CHANNELS * GROUP_LINES + 1
}

/// `keys` and `values` have one element per channel. Keys are given before their rotation.
pub fn write_head<S: Simd>(
    simd: S,
    rotations: Option<&Rotations>,
    keys: &[Lanes],
    values: &[Lanes],
    head: &mut [Line],
) {
    let (groups, value_scales) = head.as_chunks_mut::<GROUP_LINES>();
    let mut buffer = vec![Line::ZERO; keys.len()];
    let channels: &mut [Lanes] = bytemuck::cast_slice_mut(&mut buffer);
    vectorize!(simd, {
        channels.copy_from_slice(keys);
        if let Some(rotations) = rotations {
            rotations.rotate_slice(simd, channels);
        }
        let bias = simd.splat_bits(BYTE_BIAS.into());
        for (channels, group) in channels.as_chunks_mut().0.iter_mut().zip(&mut *groups) {
            let (scale, inverse) = compute_scale(simd, transform_slice(simd, channels));
            group[KEY_SCALE_LINE] = scale.to_line();
            for (columns, line) in channels.as_chunks::<4>().0.iter().zip(group) {
                let mut quad = simd.splat(0.0);
                unroll!(column < 4, {
                    let code = round_lanes(simd, &columns[column], inverse).add_integers(bias);
                    quad = quad.or(code
                        .and(simd.splat_bits(0xff))
                        .shift_left(8 * column as i32));
                });
                *line = quad.to_line();
            }
        }

        channels.copy_from_slice(values);
        let mut magnitude = simd.splat(0.0);
        for channels in channels.as_chunks_mut().0 {
            magnitude = magnitude.max_integers(transform_slice(simd, channels));
        }
        let (scale, inverse) = compute_scale(simd, magnitude);
        value_scales[0] = scale.to_line();
        for (channels, group) in channels.as_chunks::<GROUP_CHANNELS>().0.iter().zip(groups) {
            let panels: &mut [[[u32; LANE_COUNT]; 4]] =
                bytemuck::cast_slice_mut(&mut group[FIRST_VALUE_LINE..]);
            for (channels, panel) in channels.as_chunks::<LANE_COUNT>().0.iter().zip(panels) {
                for lane in 0..LANE_COUNT {
                    let codes = round_lanes(simd, &channels[lane], inverse).narrow_to_bytes();
                    let quads: [u32; 4] = bytemuck::cast(codes);
                    unroll!(quad < 4, { panel[quad][lane] = quads[quad] });
                }
            }
        }
    })
}

/// Returns the scale that maps `magnitude` to 127, and its inverse.
#[inline(always)]
fn compute_scale<S: Simd>(simd: S, magnitude: S::Vector) -> (S::Vector, S::Vector) {
    let magnitude = magnitude.max_integers(simd.splat(MIN_MAGNITUDE));
    (
        magnitude * simd.splat(1.0 / 127.0),
        simd.splat(127.0) / magnitude,
    )
}

#[inline(always)]
fn round_lanes<S: Simd>(simd: S, lanes: &Lanes, inverse: S::Vector) -> S::Vector {
    simd.load(lanes).mul_add(inverse, simd.splat(ROUNDING_BIAS))
}

/// `math::transform_channels` with one lane per token. Returns each token's largest magnitude.
#[inline(always)]
fn transform_slice<S: Simd>(simd: S, channels: &mut [Lanes; GROUP_CHANNELS]) -> S::Vector {
    let mut magnitude = simd.splat(0.0);
    unroll!(pass < 2, {
        let (outer_stride, inner_stride) = [(8, 1), (1, 8)][pass];
        for outer in 0..8 {
            let mut vectors = [magnitude; 8];
            for inner in 0..8 {
                vectors[inner] = simd.load(&channels[outer * outer_stride + inner * inner_stride]);
            }
            transform_vectors(&mut vectors);
            for inner in 0..8 {
                channels[outer * outer_stride + inner * inner_stride] = vectors[inner].to_lanes();
                if pass == 1 {
                    magnitude = magnitude.max_integers(simd.abs(vectors[inner]));
                }
            }
        }
    });
    magnitude
}

/// Converts a head between this architecture's form and the exported one, which has signed keys.
pub fn toggle_key_bias(head: &mut [Line]) {
    for group in head.as_chunks_mut::<GROUP_LINES>().0 {
        for byte in bytemuck::cast_slice_mut::<_, u8>(&mut group[..KEY_SCALE_LINE]) {
            *byte ^= BYTE_BIAS;
        }
    }
}

/// Returns a scale that is negative, too large or NaN.
pub fn find_invalid_scale(head: &[Line]) -> Option<f32> {
    let (groups, value_scales) = head.as_chunks::<GROUP_LINES>();
    (groups
        .iter()
        .map(|group| &group[KEY_SCALE_LINE])
        .chain(value_scales))
    .flat_map(|line| bytemuck::cast::<_, Lanes>(*line))
    .find(|scale| scale.to_bits() > MAX_MAGNITUDE.to_bits())
}
