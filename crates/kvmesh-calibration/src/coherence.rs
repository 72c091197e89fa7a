//! Measures how much the rounding errors of different positions reinforce each other.
//!
//! The metric and the noise probes assume independent errors, which cancel in a head that averages
//! many positions. But in the first layers, equal tokens have nearly equal values, and so the same
//! error wherever they occur. See `journal/recall.md`.

use kvmesh_backend::{AttentionShape, LayerHook, Pool};
use kvmesh_codec::fitting::{LayerStatistics, Matrix};
use kvmesh_codec::{Channel, Codec, SLICE_TOKENS};

use crate::attention::{Attention, add_scaled, project_values, sum_pairs};
use crate::quality::CodecHook;
use crate::texts::Probe;
use crate::{Calibrator, Result};

/// The first sequences are the longest, and length adds to the effect.
const SEQUENCE_COUNT: usize = 4;
/// Of each sequence's second half.
const QUERY_COUNT: usize = 64;

/// The squared errors of a layer's output that one head of values causes.
#[derive(Clone, Copy, Default)]
struct OutputErrors {
    actual: f64,
    /// With the same error at each position, but in independent directions.
    independent: f64,
}

/// Multiplies each head's metric of values by the coherence of `codec`'s errors in it.
/// `grams` are by layer and query head.
pub fn weight_values(
    calibrator: &Calibrator,
    codec: &Codec,
    grams: &[Vec<Matrix>],
    sequences: &[Probe],
    layers: &mut [LayerStatistics],
) -> Result<()> {
    let results =
        calibrator.run_stage("Measuring the rounding errors", SEQUENCE_COUNT, |index| {
            let mut recorder = Recorder {
                codec_hook: CodecHook::new(codec),
                shapes: calibrator.model.layers(),
                grams,
                attention: None,
                errors: Vec::new(),
            };
            (calibrator.create_runner()).append_batch(
                &sequences[index].prefix,
                0,
                &mut recorder,
            )?;
            Ok(recorder.errors)
        })?;
    let metrics = layers.iter_mut().flat_map(|layer| {
        let key_head_count = layer.metrics.len() / 2;
        &mut layer.metrics[key_head_count..]
    });
    for (index, metric) in metrics.enumerate() {
        let errors = results.iter().map(|errors| errors[index]);
        let actual: f64 = errors.clone().map(|errors| errors.actual).sum();
        let independent: f64 = errors.map(|errors| errors.independent).sum();
        if actual > independent {
            *metric = metric.scale(actual / independent);
        }
    }
    Ok(())
}

/// Receives a whole sequence as one batch.
struct Recorder<'a> {
    codec_hook: CodecHook<'a>,
    shapes: &'a [AttentionShape],
    grams: &'a [Vec<Matrix>],
    /// Of the current layer.
    attention: Option<Attention>,
    /// By layer and key head.
    errors: Vec<OutputErrors>,
}

impl LayerHook for Recorder<'_> {
    fn observe_attention(
        &mut self,
        layer: usize,
        _: usize,
        queries: &[f32],
        keys: &[f32],
        _: &[f32],
    ) {
        self.attention = Some(Attention::new(&self.shapes[layer], queries, keys));
    }

    fn round_slices(
        &mut self,
        layer: usize,
        first_index: usize,
        slices: &mut [Channel],
        pool: &mut Pool,
    ) {
        let (shape, unrounded) = (&self.shapes[layer], slices.to_vec());
        self.codec_hook
            .round_slices(layer, first_index, slices, pool);
        let attention = self.attention.take().expect("the layer was observed");
        let (size, channel_count) = (shape.head_size, shape.count_state_channels());
        let token_count = slices.len() / channel_count * SLICE_TOKENS;
        let mut sums = vec![OutputErrors::default(); shape.key_head_count];
        for head in 0..shape.head_count {
            let key_head = attention.get_key_head(head);
            let errors = Vec::from_iter((0..token_count).flat_map(|position| {
                let start =
                    position / SLICE_TOKENS * channel_count + channel_count / 2 + key_head * size;
                let (token, channels) = (position % SLICE_TOKENS, slices[start..][..size].iter());
                (channels.zip(&unrounded[start..]))
                    .map(move |(rounded, value)| rounded[token] - value[token])
            }));
            let errors = project_values(&errors, &self.grams[layer][head]);
            let norms = Vec::from_iter(errors.chunks(size).map(compute_squared_norm));
            for index in 0..QUERY_COUNT {
                let query = attention.compute_query(
                    head,
                    token_count - 1 - index * token_count / (2 * QUERY_COUNT),
                );
                let mut output = vec![0.0; size];
                for index in query.locate_rounded_state() {
                    let (position, probability) =
                        (query.positions.start + index, query.probabilities[index]);
                    add_scaled(&mut output, probability, &errors[position * size..][..size]);
                    sums[key_head].independent +=
                        f64::from(probability) * f64::from(probability) * norms[position];
                }
                sums[key_head].actual += compute_squared_norm(&output);
            }
        }
        self.errors.extend(sums);
    }
}

fn compute_squared_norm(row: &[f32]) -> f64 {
    sum_pairs(row, row, |left, right| left * right).into()
}
