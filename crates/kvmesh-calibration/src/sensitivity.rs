//! Measures how much each layer's output matters, by adding noise to its values.
//!
//! Keys are not probed: noise that is measurable there is too large for the softmax to be linear.

use kvmesh_backend::{LayerHook, Pool};
use kvmesh_codec::Channel;
use kvmesh_codec::fitting::{LayerStatistics, Matrix};
use rand::RngExt;

use crate::quality::{Comparison, ControlHook, NoHook};
use crate::texts::{Generator, Probe, create_generator};
use crate::{Calibrator, Result};

/// Well above the control's, and small enough to be linear in the noise's variance.
const PROBE_DIVERGENCE: f64 = 0.025;
/// A smaller excess over the control's divergence is not measurable.
const MIN_DIVERGENCE: f64 = 0.0005;
/// Both are relative to the variance of the values.
const INITIAL_VARIANCE: f64 = 0.2;
const MAX_VARIANCE: f64 = 4.0;
/// This and [`MIN_WEIGHT_RATIO`] come from a comparison with SmolLM2-135M's Fisher matrices.
const KEY_WEIGHT: f64 = 2.0;
/// Of consecutive layers in the second half, where the probes approach the control.
const MIN_WEIGHT_RATIO: f64 = 0.7;
/// In the first layers, equal tokens have nearly equal state, and so the same rounding error in every
/// position and prompt. Unlike the probes' noise, it does not average out. See `journal/recall.md`.
const FIRST_LAYER_FACTORS: [f64; 4] = [8.0, 8.0, 4.0, 2.0];

/// Scales each metric so that its quadratic form is twice the KL divergence.
pub fn weight_layers(
    calibrator: &Calibrator,
    probes: &[Probe],
    layers: &mut [LayerStatistics],
) -> Result<()> {
    let references = calibrator.run_stage("Scoring the probes", probes.len(), |index| {
        let mut reference = Reference {
            probe: &probes[index],
            rows: calibrator.score_probe(&probes[index], &mut NoHook)?,
            control_divergence: 0.0,
        };
        reference.control_divergence =
            reference.measure_divergence(calibrator, &mut ControlHook)?;
        Ok(reference)
    })?;
    // Outside of a task, where rayon could start another task while it waits.
    let variances: Vec<_> = layers.iter().map(compute_value_variance).collect();
    let measured_weights = calibrator.run_stage("Probing the layers", layers.len(), |index| {
        probe_layer(
            calibrator,
            &references,
            index,
            &layers[index],
            variances[index],
        )
    })?;
    let mut previous_weight = 0.0;
    for (index, layer) in layers.iter_mut().enumerate() {
        let last_index = measured_weights.len() - 1;
        let mut neighbors = [index.saturating_sub(1), index, last_index.min(index + 1)]
            .map(|index| measured_weights[index]);
        neighbors.sort_by(f64::total_cmp);
        let min_weight = f64::from(2 * index > last_index) * MIN_WEIGHT_RATIO * previous_weight;
        // Too small a weight costs more than too large a one, so only dips are smoothed.
        let weight = measured_weights[index].max(neighbors[1]).max(min_weight);
        let key_head_count = layer.metrics.len() / 2;
        for (head, metric) in layer.metrics.iter_mut().enumerate() {
            let head_factor = if head < key_head_count {
                KEY_WEIGHT
            } else {
                1.0
            };
            *metric =
                metric.scale(weight * head_factor * FIRST_LAYER_FACTORS.get(index).unwrap_or(&1.0));
        }
        previous_weight = weight;
    }
    Ok(())
}

struct Reference<'a> {
    probe: &'a Probe,
    /// The logits of the suffix.
    rows: Vec<Vec<f32>>,
    control_divergence: f64,
}

impl Reference<'_> {
    fn measure_divergence(&self, calibrator: &Calibrator, hook: &mut dyn LayerHook) -> Result<f64> {
        let mut comparison = Comparison::default();
        comparison.add_rows(&self.rows, &calibrator.score_probe(self.probe, hook)?);
        Ok((comparison.compute_mean_divergence() - self.control_divergence).max(MIN_DIVERGENCE))
    }
}

/// The mean variance of the values' channels, each weighted by its metric.
fn compute_value_variance(layer: &LayerStatistics) -> f64 {
    let (variances, size) = (
        layer.sample.compute_variances(),
        layer.metrics[0].row_count(),
    );
    let channels = variances.len() / 2..variances.len();
    let weighted = channels
        .clone()
        .map(|index| variances[index] * layer.metrics[index / size][index % size][index % size]);
    (weighted.sum::<f64>() / channels.len() as f64).max(1e-30)
}

/// Returns twice the KL divergence per unit of the values' quadratic form.
fn probe_layer(
    calibrator: &Calibrator,
    references: &[Reference],
    layer_index: usize,
    layer: &LayerStatistics,
    value_variance: f64,
) -> Result<f64> {
    let value_metrics = &layer.metrics[layer.metrics.len() / 2..];
    let mut hook = NoiseHook {
        layer_index,
        colorings: value_metrics
            .iter()
            .map(|metric| metric.factor_cholesky().invert_lower())
            .collect(),
        variance: INITIAL_VARIANCE * value_variance,
        rng: create_generator(layer_index),
    };
    for _ in 0..3 {
        let factor = (PROBE_DIVERGENCE
            / references[0].measure_divergence(calibrator, &mut hook)?)
        .clamp(0.1, 10.0);
        hook.variance = (hook.variance * factor).min(MAX_VARIANCE * value_variance);
        if (1.0 / 3.0..3.0).contains(&factor) || hook.variance == MAX_VARIANCE * value_variance {
            break;
        }
    }
    let divergences = references
        .iter()
        .map(|reference| reference.measure_divergence(calibrator, &mut hook));
    let divergence = divergences.sum::<Result<f64>>()? / references.len() as f64;
    let channel_count = value_metrics.len() * value_metrics[0].row_count();
    Ok(2.0 * divergence / (hook.variance * channel_count as f64))
}

/// Adds uniform noise that is white under the metric, as rounding does.
struct NoiseHook {
    layer_index: usize,
    /// By value head.
    colorings: Vec<Matrix>,
    variance: f64,
    rng: Generator,
}

impl LayerHook for NoiseHook {
    fn round_slices(
        &mut self,
        layer: usize,
        first_index: usize,
        slices: &mut [Channel],
        _: &mut Pool,
    ) {
        if layer != self.layer_index {
            return;
        }
        let (size, amplitude) = (self.colorings[0].row_count(), (12.0 * self.variance).sqrt());
        let half_count = self.colorings.len() * size;
        for (slice_index, channels) in (first_index..).zip(slices.chunks_mut(2 * half_count)) {
            for (head, coloring) in channels[half_count..].chunks_mut(size).zip(&self.colorings) {
                let white = Matrix::from_fn(head[0].len(), size, |_, _| {
                    amplitude * (self.rng.random::<f64>() - 0.5)
                });
                let noise = white.multiply(coloring);
                for (index, channel) in head.iter_mut().enumerate() {
                    // Position 0 is not rounded.
                    for (token, value) in channel
                        .iter_mut()
                        .enumerate()
                        .skip(usize::from(slice_index == 0))
                    {
                        *value += noise[token][index] as f32;
                    }
                }
            }
        }
    }
}
