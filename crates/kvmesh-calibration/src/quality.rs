//! Compares the predictions with coded and with uncoded state.

use kvmesh_backend::{LayerHook, Pool};
use kvmesh_codec::{Channel, Codec, SLICE_TOKENS, SliceEncoder};

use crate::texts::Probe;
use crate::{Calibrator, Report, Result};

/// Leaves the state uncoded.
pub struct NoHook;

impl LayerHook for NoHook {
    fn round_slices(&mut self, _: usize, _: usize, _: &mut [Channel], _: &mut Pool) {}
}

/// Scales the state by 1.001. That harms no model, but changes how its 8-bit activations are
/// rounded, and so shows the divergence that any change has.
pub struct ControlHook;

impl LayerHook for ControlHook {
    fn round_slices(&mut self, _: usize, _: usize, slices: &mut [Channel], _: &mut Pool) {
        (slices.as_flattened_mut().iter_mut()).for_each(|value| *value *= 1.001);
    }
}

/// Rounds state with the codec, on the pool's threads.
pub struct CodecHook<'a> {
    codec: &'a Codec,
    /// Of the current batch.
    encoders: Vec<SliceEncoder<'a>>,
    pub record_bytes: usize,
    pub token_count: usize,
}

impl<'a> CodecHook<'a> {
    pub fn new(codec: &'a Codec) -> Self {
        Self {
            codec,
            encoders: Vec::new(),
            record_bytes: 0,
            token_count: 0,
        }
    }
}

impl LayerHook for CodecHook<'_> {
    fn round_slices(
        &mut self,
        layer: usize,
        first_index: usize,
        slices: &mut [Channel],
        _: &mut Pool,
    ) {
        let slices = slices.chunks_mut(self.codec.channel_count());
        if layer == 0 {
            let indexes = first_index..first_index + slices.len();
            self.encoders = indexes
                .map(|index| SliceEncoder::new(self.codec, index))
                .collect();
        }
        for (encoder, channels) in self.encoders.iter_mut().zip(slices) {
            encoder.round_layer(channels);
            if layer + 1 == self.codec.layer_count() {
                self.record_bytes += encoder.encode_record().len();
                self.token_count += SLICE_TOKENS;
            }
        }
    }
}

/// Sums over positions.
#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct Comparison {
    pub position_count: usize,
    /// The KL divergence in nats.
    pub divergence: f64,
    /// Of one position.
    pub max_divergence: f64,
    /// Of the most likely token.
    pub agreement_count: usize,
}

impl Comparison {
    pub fn add_rows(&mut self, expected_rows: &[Vec<f32>], actual_rows: &[Vec<f32>]) {
        for (expected, actual) in expected_rows.iter().zip(actual_rows) {
            self.position_count += 1;
            let divergence = compute_divergence(expected, actual);
            self.divergence += divergence;
            self.max_divergence = self.max_divergence.max(divergence);
            self.agreement_count += usize::from(find_top_token(expected) == find_top_token(actual));
        }
    }

    pub fn compute_mean_divergence(&self) -> f64 {
        self.divergence / self.position_count as f64
    }
}

pub fn find_top_token(logits: &[f32]) -> usize {
    let top = (0..logits.len()).max_by(|&left, &right| logits[left].total_cmp(&logits[right]));
    top.expect("the vocabulary is not empty")
}

/// Returns the unnormalized probabilities, and the logit of weight 1.
pub(crate) fn compute_weights(logits: &[f32], temperature: f32) -> (Vec<f32>, f32) {
    let (max_logit, factor) = (
        logits.iter().copied().fold(f32::MIN, f32::max),
        temperature.recip(),
    );
    let compute_weight = |logit: &f32| {
        // (1 + x/n + ...)^n is exact to 0.01 % and, unlike `libm`, vectorized. The limit avoids
        // subnormal products.
        let x = ((logit - max_logit) * factor).max(-30.0) / 64.0;
        let root = [120.0, 24.0, 6.0, 2.0, 1.0, 1.0]
            .iter()
            .fold(1.0 / 720.0, |sum, divisor| sum * x + 1.0 / divisor);
        (0..6).fold(root, |power: f32, _| power * power)
    };
    (logits.iter().map(compute_weight).collect(), max_logit)
}

fn compute_divergence(expected: &[f32], actual: &[f32]) -> f64 {
    let (expected_weights, expected_max) = compute_weights(expected, 1.0);
    let (actual_weights, actual_max) = compute_weights(actual, 1.0);
    let (mut weight_sum, mut difference_sum) = (0.0, 0.0);
    for (weight, (expected, actual)) in expected_weights
        .into_iter()
        .zip(expected.iter().zip(actual))
    {
        weight_sum += f64::from(weight);
        difference_sum += f64::from(weight * ((expected - expected_max) - (actual - actual_max)));
    }
    difference_sum / weight_sum
        + libm::log(actual_weights.into_iter().map(f64::from).sum::<f64>() / weight_sum)
}

pub(crate) fn check_codec(
    calibrator: &Calibrator,
    codec: &Codec,
    checks: &[Probe],
) -> Result<Report> {
    let results = calibrator.run_stage("Checking the quality", checks.len(), |index| {
        let score_suffix = |hook: &mut dyn LayerHook| calibrator.score_probe(&checks[index], hook);
        let (expected, mut hook) = (score_suffix(&mut NoHook)?, CodecHook::new(codec));
        let mut comparisons = [Comparison::default(); 2];
        comparisons[0].add_rows(&expected, &score_suffix(&mut hook)?);
        comparisons[1].add_rows(&expected, &score_suffix(&mut ControlHook)?);
        Ok((comparisons, hook.record_bytes / hook.token_count))
    })?;
    let [
        (divergence, top_token_agreement),
        (control_divergence, control_top_token_agreement),
    ] = [0, 1].map(|index| {
        let comparisons = results.iter().map(|(comparisons, _)| comparisons[index]);
        let count = comparisons
            .clone()
            .map(|sums| sums.position_count)
            .sum::<usize>() as f64;
        let divergences = (comparisons.clone()).map(|sums| sums.divergence - sums.max_divergence);
        (
            divergences.sum::<f64>() / (count - results.len() as f64),
            comparisons.map(|sums| sums.agreement_count).sum::<usize>() as f64 / count,
        )
    });
    Ok(Report {
        bytes_per_token: results.iter().map(|(_, bytes)| bytes).sum::<usize>() / results.len(),
        uncoded_bytes_per_token: calibrator.model.count_slice_bytes() / SLICE_TOKENS,
        divergence,
        control_divergence,
        top_token_agreement,
        control_top_token_agreement,
    })
}

#[test]
fn divergence_ignores_an_offset_of_the_logits() {
    let [expected, actual] = [[0.5_f32, 0.5], [0.25, 0.75]].map(|row| row.map(f32::ln));
    let divergence = compute_divergence(&expected, &actual.map(|logit| logit + 100.0));
    assert!(
        (divergence - (4.0_f64 / 3.0).ln() / 2.0).abs() < 1e-4,
        "{divergence}"
    );
}
