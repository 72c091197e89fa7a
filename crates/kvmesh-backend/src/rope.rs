//! Rotary position embeddings.

use crate::cache::SLICE_TOKENS;
use crate::math::compute_sin_cos;
use crate::simd::{LANE_COUNT, Lanes, Simd, Vector};

/// Rotates the first `2 * frequencies.len()` channels of a head, which is a multiple of 32.
#[derive(Clone, Debug, PartialEq)]
pub struct Rope {
    /// Radians per position, for each pair of channels.
    pub frequencies: Vec<f64>,
    pub magnitude: f32,
    /// Whether a pair has one channel of each half, instead of two adjacent ones.
    pub is_neox: bool,
}

impl Rope {
    /// Returns the sine and the cosine, times `magnitude`.
    #[inline]
    pub fn compute_rotation(&self, position: usize, pair: usize) -> (f32, f32) {
        let (sin, cos) = compute_sin_cos(position as f64 * self.frequencies[pair]);
        (sin * self.magnitude, cos * self.magnitude)
    }

    #[inline(always)]
    fn get_channels(&self, pair: usize) -> (usize, usize) {
        match self.is_neox {
            true => (pair, pair + self.frequencies.len()),
            false => (2 * pair, 2 * pair + 1),
        }
    }
}

/// The rotations of one slice's positions.
pub struct Rotations<'a> {
    rope: &'a Rope,
    /// The sines and the cosines of each pair, with one lane per token.
    by_pair: Vec<[Lanes; 2]>,
    /// For each token, the signed sines and then the cosines, with one lane per channel.
    by_token: Vec<Lanes>,
}

impl<'a> Rotations<'a> {
    pub fn new(rope: &'a Rope, slice_index: usize) -> Self {
        let pair_count = rope.frequencies.len();
        let mut by_pair = vec![[[0.0; LANE_COUNT]; 2]; pair_count];
        let mut by_token = vec![[0.0; LANE_COUNT]; 4 * pair_count];
        for (token, row) in by_token
            .as_flattened_mut()
            .chunks_mut(4 * pair_count)
            .enumerate()
        {
            let (sines, cosines) = row.split_at_mut(2 * pair_count);
            for pair in 0..pair_count {
                let (sin, cos) = rope.compute_rotation(slice_index * SLICE_TOKENS + token, pair);
                let (first, second) = rope.get_channels(pair);
                (by_pair[pair][0][token], by_pair[pair][1][token]) = (sin, cos);
                (sines[first], sines[second]) = (-sin, sin);
                (cosines[first], cosines[second]) = (cos, cos);
            }
        }
        Self {
            rope,
            by_pair,
            by_token,
        }
    }

    /// Rotates a head that has one element per channel, and one lane per token.
    #[inline(always)]
    pub fn rotate_slice<S: Simd>(&self, simd: S, head: &mut [Lanes]) {
        for (pair, [sin, cos]) in self.by_pair.iter().enumerate() {
            let (first, second) = self.rope.get_channels(pair);
            let (sin, cos) = (simd.load(sin), simd.load(cos));
            let (x, y) = (simd.load(&head[first]), simd.load(&head[second]));
            head[first] = (x * cos - y * sin).to_lanes();
            head[second] = (y * cos + x * sin).to_lanes();
        }
    }

    /// Rotates a head of the slice's token `token`, which has one lane per channel.
    #[inline(always)]
    pub fn rotate_token<S: Simd>(&self, simd: S, token: usize, head: &mut [Lanes]) {
        let half_count = self.by_pair.len() / LANE_COUNT;
        let (sines, cosines) = self.by_token[4 * half_count * token..].split_at(2 * half_count);
        for low in 0..half_count {
            let indices = [low, low + half_count];
            let values = [simd.load(&head[indices[0]]), simd.load(&head[indices[1]])];
            for half in 0..2 {
                let (index, value) = (indices[half], values[half]);
                let partner = match self.rope.is_neox {
                    true => values[1 - half],
                    false => value.swap_lanes(1),
                };
                let rotated =
                    value * simd.load(&cosines[index]) + partner * simd.load(&sines[index]);
                head[index] = rotated.to_lanes();
            }
        }
    }
}
