//! One layer's attention in floats, from the rows that a hook observes.

use std::ops::Range;

use kvmesh_backend::AttentionShape;
use kvmesh_codec::SLICE_TOKENS;
use kvmesh_codec::fitting::Matrix;

use crate::quality::compute_weights;

pub struct Attention {
    pub shape: AttentionShape,
    pub rotations: Rotations,
    queries: Vec<f32>,
    /// By key head, after RoPE.
    keys: Vec<Vec<f32>>,
}

/// One head of one token.
pub struct Query {
    /// Scaled, and after RoPE.
    pub channels: Vec<f32>,
    /// What it attends to, with one element of `probabilities` each.
    pub positions: Range<usize>,
    pub probabilities: Vec<f32>,
}

impl Query {
    /// Returns the indexes of `probabilities` whose state counts as rounded. Neither the slice of
    /// position 0 nor the query's own does.
    pub fn locate_rounded_state(&self) -> Range<usize> {
        let (start, position) = (self.positions.start, self.positions.end - 1);
        let first_position = start.max(SLICE_TOKENS);
        first_position - start..first_position.max(position - position % SLICE_TOKENS) - start
    }
}

impl Attention {
    /// `queries` and `keys` have one row per token, from position 0.
    pub fn new(shape: &AttentionShape, queries: &[f32], keys: &[f32]) -> Self {
        let rotations =
            Rotations::new(shape, keys.len() / (shape.key_head_count * shape.head_size));
        let rotate_keys = |key_head| {
            let mut keys = select_head(shape, keys, key_head);
            for (position, key) in keys.chunks_mut(shape.head_size).enumerate() {
                rotations.rotate_head(key, position, 1.0);
            }
            keys
        };
        Self {
            shape: shape.clone(),
            queries: queries.into(),
            keys: (0..shape.key_head_count).map(rotate_keys).collect(),
            rotations,
        }
    }

    pub fn get_key_head(&self, head: usize) -> usize {
        head / (self.shape.head_count / self.shape.key_head_count)
    }

    pub fn compute_query(&self, head: usize, position: usize) -> Query {
        let (shape, size) = (&self.shape, self.shape.head_size);
        let mut channels =
            self.queries[(position * shape.head_count + head) * size..][..size].to_vec();
        channels
            .iter_mut()
            .for_each(|channel| *channel *= shape.scale);
        self.rotations.rotate_head(&mut channels, position, 1.0);
        let start = (shape.window).map_or(0, |window| (position + 1).saturating_sub(window));
        let keys =
            self.keys[self.get_key_head(head)][start * size..(position + 1) * size].chunks(size);
        let scores =
            Vec::from_iter(keys.map(|key| sum_pairs(&channels, key, |left, right| left * right)));
        let (mut probabilities, _) = compute_weights(&scores, 1.0);
        let sum: f32 = probabilities.iter().sum();
        probabilities.iter_mut().for_each(|weight| *weight /= sum);
        Query {
            channels,
            positions: start..position + 1,
            probabilities,
        }
    }
}

/// Returns one head of each token's keys or values.
pub fn select_head(shape: &AttentionShape, rows: &[f32], key_head: usize) -> Vec<f32> {
    let heads = rows.chunks(shape.head_size).skip(key_head);
    heads
        .step_by(shape.key_head_count)
        .flatten()
        .copied()
        .collect()
}

/// Returns rows whose Euclidean distances are those of `values` under `gram`.
pub fn project_values(values: &[f32], gram: &Matrix) -> Vec<f32> {
    let (size, lower) = (gram.row_count(), gram.factor_cholesky());
    let rows: Vec<Vec<f32>> = (0..size)
        .map(|row| lower[row].iter().map(|&element| element as f32).collect())
        .collect();
    let mut outputs = vec![0.0; values.len()];
    for (output, value) in outputs.chunks_mut(size).zip(values.chunks(size)) {
        for (&factor, row) in value.iter().zip(&rows) {
            add_scaled(output, factor, row);
        }
    }
    outputs
}

/// Sums in a fixed order that can be vectorized. The length is a multiple of 16.
#[inline(always)]
pub fn sum_pairs(left: &[f32], right: &[f32], combine: impl Fn(f32, f32) -> f32) -> f32 {
    let mut sums = [0.0; 16];
    for (left, right) in left
        .as_chunks::<16>()
        .0
        .iter()
        .zip(right.as_chunks::<16>().0)
    {
        for lane in 0..16 {
            sums[lane] += combine(left[lane], right[lane]);
        }
    }
    let sums = std::hint::black_box(sums);
    (0..4)
        .map(|lane| (sums[lane] + sums[lane + 4]) + (sums[lane + 8] + sums[lane + 12]))
        .sum()
}

pub fn add_scaled(output: &mut [f32], factor: f32, row: &[f32]) {
    for (output, element) in output.iter_mut().zip(row) {
        *output += factor * element;
    }
}

pub struct Rotations {
    is_neox: bool,
    /// By position and pair of channels, the sine and the cosine. Empty without RoPE.
    positions: Vec<Vec<(f32, f32)>>,
}

impl Rotations {
    fn new(shape: &AttentionShape, position_count: usize) -> Self {
        let compute_pairs = |position| {
            let pairs = shape.rope.iter().flat_map(|rope| {
                (0..rope.frequencies.len()).map(move |pair| rope.compute_rotation(position, pair))
            });
            pairs.collect()
        };
        Self {
            is_neox: shape.rope.as_ref().is_some_and(|rope| rope.is_neox),
            positions: (0..position_count).map(compute_pairs).collect(),
        }
    }

    /// A `direction` of -1 applies the transpose.
    pub fn rotate_head(&self, head: &mut [f32], position: usize, direction: f32) {
        let pairs = &self.positions[position];
        for (pair, &(sine, cosine)) in pairs.iter().enumerate() {
            let (first, second) = match self.is_neox {
                true => (pair, pair + pairs.len()),
                false => (2 * pair, 2 * pair + 1),
            };
            let (x, y, sine) = (head[first], head[second], direction * sine);
            (head[first], head[second]) = (x * cosine - y * sine, x * sine + y * cosine);
        }
    }
}
