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

use crate::attention::{Attention, Query, add_scaled, project_values, select_head, sum_pairs};
use crate::texts::{Generator, Probe, create_generator, draw_index};
use crate::{Calibrator, Result};

/// Of each sequence's prefix. All queries of its suffix count too.
const SAMPLED_QUERIES: usize = 96;
/// A smaller attention probability is taken as 0 in the keys' metric.
const MIN_PROBABILITY: f32 = 1e-4;
/// The share of the diagonal, which protects the directions that the text did not use.
const SHRINKAGE: f64 = 0.05;

/// Returns the Gram matrices of the output projections, by layer and query head.
pub fn compute_grams(calibrator: &Calibrator) -> Result<Vec<Vec<Matrix>>> {
    let shapes = calibrator.model.layers();
    calibrator.run_stage("Reading the weights", shapes.len(), |layer| {
        Ok(compute_output_grams(
            &calibrator.model.read_output_matrix(layer),
            &shapes[layer],
        ))
    })
}

pub fn collect_statistics(
    calibrator: &Calibrator,
    grams: &[Vec<Matrix>],
    sequences: &[Probe],
) -> Result<Vec<LayerStatistics>> {
    let shapes = calibrator.model.layers();
    let results = calibrator.run_stage("Recording attention", sequences.len(), |index| {
        let Probe { prefix, suffix } = &sequences[index];
        let (tokens, mut rng) = ([&prefix[..], suffix].concat(), create_generator(index));
        let sampled_positions =
            (0..SAMPLED_QUERIES).map(|_| rng.random_range(4 * SLICE_TOKENS..prefix.len()));
        let mut recorder = Recorder {
            shapes,
            grams,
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
        let (size, attention) = (shape.head_size, Attention::new(shape, queries, keys));
        for (head, gram) in self.grams[layer].iter().enumerate() {
            let key_head = attention.get_key_head(head);
            let outputs = project_values(&select_head(shape, values, key_head), gram);
            let (mut weighted_queries, mut value_weight) = (Vec::new(), 0.0);
            for &position in &self.query_positions {
                let mut query = attention.compute_query(head, position);
                let (start, indexes) = (query.positions.start, query.locate_rounded_state());
                let effects = compute_effects(&query, &outputs[start * size..]);
                let effects = &effects[indexes.clone()];
                value_weight +=
                    (effects.iter().map(|effect| f64::from(effect.of_value))).sum::<f64>();
                let weights = effects.iter().map(|effect| effect.of_score.into());
                let (offset, weight) = draw_index(weights, &mut self.rng);
                (attention.rotations).rotate_head(
                    &mut query.channels,
                    start + indexes.start + offset,
                    -1.0,
                );
                weighted_queries.push((query.channels, weight.sqrt()));
            }
            let roots = Matrix::from_fn(weighted_queries.len(), size, |row, column| {
                f64::from(weighted_queries[row].0[column]) * weighted_queries[row].1
            });
            let metrics = &mut self.layers[layer].metrics;
            metrics[key_head].add_product(1.0, &roots.transpose(), &roots);
            metrics[shape.key_head_count + key_head].add_scaled(value_weight, gram);
        }
    }
}

/// The squared error of one query's output, per squared error at one position.
struct Effect {
    of_value: f32,
    of_score: f32,
}

fn compute_effects(query: &Query, outputs: &[f32]) -> Vec<Effect> {
    let size = query.channels.len();
    let cells = (query.probabilities.iter().copied()).zip(outputs.chunks(size));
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
