//! Records the state, and for each head the quadratic form that maps an error in it to the squared
//! error of the layer's output.
//!
//! For values, it is the Gram matrix of the output projection, times the squared attention
//! probabilities. For keys, it is the covariance of the queries, rotated back by the key's position
//! and weighted by the effect of a changed score.

use kvmesh_backend::{AttentionShape, LayerHook, Pool};
use kvmesh_codec::fitting::{LayerSample, LayerStatistics, Matrix};
use kvmesh_codec::{Channel, SLICE_TOKENS};
use rand::RngExt;

use crate::quality::compute_weights;
use crate::texts::{Generator, Probe, create_generator, draw_index};
use crate::{Calibrator, Result};

/// Of each sequence's prefix. All queries of its suffix count too.
const SAMPLED_QUERIES: usize = 96;
/// A smaller attention probability is taken as 0 in the keys' metric.
const MIN_PROBABILITY: f32 = 1e-4;
/// The share of the diagonal, which protects the directions that the text did not use.
const SHRINKAGE: f64 = 0.05;

pub fn collect_statistics(
    calibrator: &Calibrator,
    sequences: &[Probe],
) -> Result<Vec<LayerStatistics>> {
    let shapes = calibrator.model.layers();
    let grams = calibrator.run_stage("Reading the weights", shapes.len(), |layer| {
        Ok(compute_output_grams(
            &calibrator.model.read_output_matrix(layer),
            &shapes[layer],
        ))
    })?;
    let results = calibrator.run_stage("Recording attention", sequences.len(), |index| {
        let Probe { prefix, suffix } = &sequences[index];
        let (tokens, mut rng) = ([&prefix[..], suffix].concat(), create_generator(index));
        let sampled_positions =
            (0..SAMPLED_QUERIES).map(|_| rng.random_range(4 * SLICE_TOKENS..prefix.len()));
        let mut recorder = Recorder {
            shapes,
            grams: &grams,
            query_positions: sampled_positions
                .chain(prefix.len()..tokens.len())
                .collect(),
            slice_count: prefix.len() / SLICE_TOKENS,
            layers: shapes.iter().map(create_statistics).collect(),
            rng,
        };
        (calibrator.create_runner()).append_batch(&tokens, 0, &mut recorder)?;
        Ok(recorder.layers)
    })?;

    let mut layers: Vec<_> = shapes.iter().map(create_statistics).collect();
    for (sum, layer) in results
        .into_iter()
        .flat_map(|result| result.into_iter().enumerate())
    {
        let sum = &mut layers[sum];
        sum.sample.append(layer.sample);
        for (sum, metric) in sum.metrics.iter_mut().zip(&layer.metrics) {
            sum.add_scaled(1.0, metric);
        }
    }
    for LayerStatistics { metrics, .. } in &mut layers {
        let size = metrics[0].row_count();
        let traces = metrics
            .iter()
            .flat_map(|metric| (0..size).map(|index| metric[index][index]));
        // Even a head that nothing reads needs a finite step.
        let min_weight = 1e-6 * traces.sum::<f64>() / (metrics.len() * size) as f64 + 1e-30;
        for metric in metrics {
            *metric = Matrix::from_fn(size, size, |row, column| match row == column {
                true => metric[row][column] + min_weight,
                false => metric[row][column] * (1.0 - SHRINKAGE),
            });
        }
    }
    Ok(layers)
}

fn create_statistics(shape: &AttentionShape) -> LayerStatistics {
    LayerStatistics {
        sample: LayerSample::new(2 * shape.key_head_count * shape.head_size),
        metrics: vec![Matrix::zeros(shape.head_size, shape.head_size); 2 * shape.key_head_count],
    }
}

/// Returns `WᵀW` for each query head's columns `W` of the row-major output projection.
fn compute_output_grams(weights: &[f32], shape: &AttentionShape) -> Vec<Matrix> {
    let (size, width) = (shape.head_size, shape.head_count * shape.head_size);
    let compute_gram = |head: usize| {
        let get_weight =
            |row: usize, column: usize| weights[row * width + head * size + column].into();
        let columns = Matrix::from_fn(weights.len() / width, size, get_weight);
        columns.transpose().multiply(&columns)
    };
    (0..shape.head_count).map(compute_gram).collect()
}

/// Receives a whole sequence as one batch.
struct Recorder<'a> {
    shapes: &'a [AttentionShape],
    /// By layer and query head.
    grams: &'a [Vec<Matrix>],
    query_positions: Vec<usize>,
    /// Of the prefix.
    slice_count: usize,
    layers: Vec<LayerStatistics>,
    rng: Generator,
}

impl LayerHook for Recorder<'_> {
    fn round_slices(&mut self, layer: usize, _: usize, slices: &mut [Channel], _: &mut Pool) {
        let channel_count = 2 * self.shapes[layer].key_head_count * self.shapes[layer].head_size;
        // The first slice has the outlier at position 0.
        let channels = &slices[channel_count..self.slice_count * channel_count];
        self.layers[layer].sample.add_slices(channels);
    }

    fn observe_attention(
        &mut self,
        layer: usize,
        _: usize,
        queries: &[f32],
        keys: &[f32],
        values: &[f32],
    ) {
        let shape = &self.shapes[layer];
        let (size, key_head_count) = (shape.head_size, shape.key_head_count);
        let rotations = Rotations::new(shape, keys.len() / (key_head_count * size));
        let heads_per_key = shape.head_count / key_head_count;
        for key_head in 0..key_head_count {
            let get_rows = |rows: &[f32]| -> Vec<f32> {
                let rows = rows.chunks(size).skip(key_head).step_by(key_head_count);
                rows.flatten().copied().collect()
            };
            let (mut keys, values) = (get_rows(keys), get_rows(values));
            for (position, key) in keys.chunks_mut(size).enumerate() {
                rotations.rotate_head(key, position, 1.0);
            }
            for head in key_head * heads_per_key..(key_head + 1) * heads_per_key {
                let gram = &self.grams[layer][head];
                let outputs = project_values(&values, gram);
                let metrics = &mut self.layers[layer].metrics;
                let (mut weighted_queries, mut value_weight) = (Vec::new(), 0.0);
                for &position in &self.query_positions {
                    let mut query =
                        queries[(position * shape.head_count + head) * size..][..size].to_vec();
                    query.iter_mut().for_each(|channel| *channel *= shape.scale);
                    rotations.rotate_head(&mut query, position, 1.0);
                    let start = shape
                        .window
                        .map_or(0, |window| (position + 1).saturating_sub(window));
                    let rows = start * size..(position + 1) * size;
                    let effects = compute_effects(&query, &keys[rows.clone()], &outputs[rows]);
                    // Neither position 0 nor the query's own slice is rounded.
                    let first_position = start.max(SLICE_TOKENS);
                    let end = first_position.max(position - position % SLICE_TOKENS);
                    let effects = &effects[first_position - start..end - start];
                    value_weight += effects
                        .iter()
                        .map(|effect| f64::from(effect.of_value))
                        .sum::<f64>();
                    let weights = effects.iter().map(|effect| effect.of_score.into());
                    let (offset, weight) = draw_index(weights, &mut self.rng);
                    rotations.rotate_head(&mut query, first_position + offset, -1.0);
                    weighted_queries.push((query, weight.sqrt()));
                }
                let roots = Matrix::from_fn(weighted_queries.len(), size, |row, column| {
                    f64::from(weighted_queries[row].0[column]) * weighted_queries[row].1
                });
                metrics[key_head].add_product(1.0, &roots.transpose(), &roots);
                metrics[key_head_count + key_head].add_scaled(value_weight, gram);
            }
        }
    }
}

/// Returns rows whose Euclidean distances are those of `values` under `gram`.
fn project_values(values: &[f32], gram: &Matrix) -> Vec<f32> {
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

/// The squared error of one query's output, per squared error at one position.
struct Effect {
    of_value: f32,
    of_score: f32,
}

fn compute_effects(query: &[f32], keys: &[f32], outputs: &[f32]) -> Vec<Effect> {
    let size = query.len();
    let scores: Vec<_> = keys
        .chunks(size)
        .map(|key| sum_pairs(query, key, |left, right| left * right))
        .collect();
    let (weights, _) = compute_weights(&scores, 1.0);
    let weight_sum: f32 = weights.iter().sum();
    let cells = (weights.iter().map(|weight| weight / weight_sum)).zip(outputs.chunks(size));
    let mut mean = vec![0.0; size];
    for (probability, output) in cells.clone().filter(|cell| cell.0 >= MIN_PROBABILITY) {
        add_scaled(&mut mean, probability, output);
    }
    let compute_effect = |(probability, output): (f32, &[f32])| {
        let distance = match probability >= MIN_PROBABILITY {
            true => sum_pairs(output, &mean, |left, right| (left - right) * (left - right)),
            false => 0.0,
        };
        Effect {
            of_value: probability * probability,
            of_score: probability * probability * distance,
        }
    };
    cells.map(compute_effect).collect()
}

/// Sums in a fixed order that can be vectorized. The length is a multiple of 16.
#[inline(always)]
fn sum_pairs(left: &[f32], right: &[f32], combine: impl Fn(f32, f32) -> f32) -> f32 {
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

fn add_scaled(output: &mut [f32], factor: f32, row: &[f32]) {
    for (output, element) in output.iter_mut().zip(row) {
        *output += factor * element;
    }
}

struct Rotations {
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
    fn rotate_head(&self, head: &mut [f32], position: usize, direction: f32) {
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
