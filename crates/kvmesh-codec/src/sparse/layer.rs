//! The conversion between one layer's values and its integer codes.
//!
//! ```text
//! target     = (values - means) * analysis          for each head
//! prediction = earlier states * weights             for each group of channels, in order
//! codes      = round((target - prediction) / steps)
//! states     = prediction + codes * steps
//! values     = means + states * synthesis           for each head
//! ```
//!
//! The analysis makes errors in all channels equally costly. States are 16-bit fixed point. The
//! predictor's inputs have only 8 bits and its sums wrap: a bad prediction costs bits, not accuracy.

use std::ops::Range;

use bytes::Bytes;

use super::entropy::{LayerCodes, TABLE_DEVIATIONS, select_levels};
use super::kernel::{BLOCK_BYTES, GROUP_CHANNELS, Group, Kernel, PackedGroup};
use crate::{Channel, MAX_MAGNITUDE, SLICE_TOKENS, clamp_magnitude, round_to_i32};

/// The predictor's input is a state without this many low bits.
pub const INPUT_SHIFT: u32 = 5;
/// A prediction is its sum times its factor, divided by 2 to the power of this.
pub const FACTOR_SHIFT: u32 = 14;
pub const MAX_STEP: i16 = 256;
/// Leaves room for the rounding error.
const MAX_TARGET: f32 = (i16::MAX - MAX_STEP) as f32;
/// Rounding leans toward 0 by the residual times this, over its variance, where the cheaper code
/// is worth the error. That saves 2.5 % of the bytes at equal distortion.
const BIAS_VARIANCE: f32 = 1.0 / 16.0;
const MAX_BIAS: f32 = 0.17;

/// Each vector has one element per channel.
pub struct Layer {
    pub head_size: usize,
    pub means: Vec<f32>,
    /// Convert centered values to the 16-bit inputs of `analysis`.
    pub gains: Vec<f32>,
    pub analysis: Transform,
    pub synthesis: Transform,
    /// In the order of coding, which is that of decreasing variance.
    pub predictors: Vec<GroupPredictor>,
    /// The input group of each block of `weights`: those of the previous layer, then this one's.
    pub sources: Vec<u16>,
    pub weights: Bytes,
    pub factors: Vec<i16>,
    /// From 1 to [`MAX_STEP`].
    pub steps: Vec<i16>,
    /// For a token of the mean level.
    pub table_indexes: Vec<u8>,
}

/// One square matrix per head.
pub struct Transform {
    /// See [`Kernel::transform_head`].
    pub weights: Bytes,
    /// By output channel.
    pub scales: Vec<f32>,
}

pub struct GroupPredictor {
    pub group_index: usize,
    /// Of `sources` and `weights`.
    pub blocks: Range<usize>,
    /// The wrapping sum of each output's weights.
    pub weight_sums: [i16; GROUP_CHANNELS],
}

/// The predictor's inputs for one slice, as indexed by [`Layer::sources`].
pub struct History(Vec<PackedGroup>);

impl History {
    pub fn new(channel_count: usize) -> Self {
        Self(vec![PackedGroup::ZERO; 2 * channel_count / GROUP_CHANNELS])
    }
}

pub struct Buffers {
    states: Vec<Channel<i16>>,
    sums: Vec<Channel<i32>>,
}

impl Buffers {
    pub fn new(channel_count: usize) -> Self {
        Self {
            states: vec![Channel::default(); channel_count],
            sums: vec![Channel::default(); channel_count],
        }
    }
}

impl Layer {
    /// Returns the codes of `channels`, and replaces those by what a decoder gets.
    #[inline(always)]
    pub fn encode_channels(
        &self,
        kernel: impl Kernel,
        history: &mut History,
        buffers: &mut Buffers,
        channels: &mut [Channel],
    ) -> LayerCodes<'_> {
        self.analyze_channels(kernel, buffers, channels);
        let mut codes = vec![Channel::default(); channels.len()];
        let mut magnitudes = [0.0; SLICE_TOKENS];
        self.reconstruct_states(
            kernel,
            history,
            &mut buffers.states,
            #[inline(always)]
            |index, prediction| {
                let inverse_step = f32::from(self.steps[index]).recip();
                let deviation = TABLE_DEVIATIONS[usize::from(self.table_indexes[index])];
                let (weight, target) = (deviation.recip(), channels[index]);
                let mut channel_codes = [0; SLICE_TOKENS];
                for token in 0..SLICE_TOKENS {
                    let residual = (target[token] - f32::from(prediction[token])) * inverse_step;
                    magnitudes[token] += residual.abs() * weight;
                    let bias =
                        clamp_magnitude(residual * (BIAS_VARIANCE * weight * weight), MAX_BIAS);
                    channel_codes[token] = round_to_i32(residual - bias) as i16;
                }
                codes[index] = channel_codes;
                channel_codes
            },
        );
        self.synthesize_channels(kernel, buffers, channels);
        LayerCodes {
            levels: select_levels(magnitudes.map(|sum| sum / channels.len() as f32)),
            table_indexes: &self.table_indexes,
            codes,
        }
    }

    #[inline(always)]
    pub fn decode_channels(
        &self,
        kernel: impl Kernel,
        codes: &[Channel<i16>],
        history: &mut History,
        buffers: &mut Buffers,
        channels: &mut [Channel],
    ) {
        self.reconstruct_states(
            kernel,
            history,
            &mut buffers.states,
            #[inline(always)]
            |index, _| codes[index],
        );
        self.synthesize_channels(kernel, buffers, channels);
    }

    /// Replaces `channels` by their targets.
    #[inline(always)]
    fn analyze_channels(
        &self,
        kernel: impl Kernel,
        buffers: &mut Buffers,
        channels: &mut [Channel],
    ) {
        for (index, (inputs, values)) in buffers.states.iter_mut().zip(&*channels).enumerate() {
            let (mean, gain, values) = (self.means[index], self.gains[index], *values);
            for token in 0..SLICE_TOKENS {
                let input = clamp_magnitude((values[token] - mean) * gain, i16::MAX.into());
                inputs[token] = round_to_i32(input) as i16;
            }
        }
        self.transform_heads(kernel, &self.analysis, buffers);
        for (index, (targets, sums)) in channels.iter_mut().zip(&buffers.sums).enumerate() {
            let (scale, sums) = (self.analysis.scales[index], *sums);
            for token in 0..SLICE_TOKENS {
                targets[token] = clamp_magnitude(sums[token] as f32 * scale, MAX_TARGET);
            }
        }
    }

    #[inline(always)]
    fn synthesize_channels(
        &self,
        kernel: impl Kernel,
        buffers: &mut Buffers,
        channels: &mut [Channel],
    ) {
        self.transform_heads(kernel, &self.synthesis, buffers);
        for (index, (values, sums)) in channels.iter_mut().zip(&buffers.sums).enumerate() {
            let (mean, scale, sums) = (self.means[index], self.synthesis.scales[index], *sums);
            for token in 0..SLICE_TOKENS {
                values[token] = clamp_magnitude(mean + sums[token] as f32 * scale, MAX_MAGNITUDE);
            }
        }
    }

    #[inline(always)]
    fn transform_heads(&self, kernel: impl Kernel, transform: &Transform, buffers: &mut Buffers) {
        let size = self.head_size;
        let heads = (buffers.states.chunks(size)).zip(buffers.sums.chunks_mut(size));
        for ((inputs, sums), weights) in heads.zip(transform.weights.chunks(2 * size * size)) {
            kernel.transform_head(inputs, weights.as_chunks().0, sums);
        }
    }

    /// `get_codes` receives a channel's index and its prediction.
    #[inline(always)]
    fn reconstruct_states(
        &self,
        kernel: impl Kernel,
        History(inputs): &mut History,
        states: &mut [Channel<i16>],
        mut get_codes: impl FnMut(usize, Channel<i16>) -> Channel<i16>,
    ) {
        let (blocks, _) = self.weights.as_chunks::<BLOCK_BYTES>();
        let groups: &mut [Group] = states.as_chunks_mut().0;
        for predictor in &self.predictors {
            let group = &mut groups[predictor.group_index];
            kernel.multiply_blocks(
                inputs,
                &self.sources[predictor.blocks.clone()],
                &blocks[predictor.blocks.clone()],
                &predictor.weight_sums,
                group,
            );
            for (index, state) in (predictor.group_index * GROUP_CHANNELS..).zip(&mut *group) {
                let (factor, step, mut values) = (self.factors[index], self.steps[index], *state);
                for value in &mut values {
                    let high_half = ((i32::from(*value) * i32::from(factor)) >> 16) as i16;
                    *value = high_half << (16 - FACTOR_SHIFT);
                }
                let codes = get_codes(index, values);
                for token in 0..SLICE_TOKENS {
                    values[token] = values[token].wrapping_add(codes[token].wrapping_mul(step));
                }
                *state = values;
            }
            kernel.pack_inputs(
                group,
                &mut inputs[self.predictors.len() + predictor.group_index],
            );
        }
        inputs.copy_within(groups.len().., 0);
    }
}
