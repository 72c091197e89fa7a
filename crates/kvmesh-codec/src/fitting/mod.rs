//! Fits a calibration to samples of a model's state. The file's bytes depend neither on the CPU nor
//! on the number of rayon's threads.

mod covariance;
mod layer;
mod matrix;
mod predictor;
mod tables;

use bytes::Bytes;
use half::f16;
use rayon::prelude::*;

use self::layer::fit_layer;
pub use self::matrix::Matrix;
use crate::sparse::kernel::{AnyKernel, GROUP_CHANNELS, MAX_HEAD_SIZE};
use crate::sparse::{Encoder, SparseCodec};
use crate::{Channel, MAX_MAGNITUDE, SLICE_TOKENS, clamp_magnitude};

/// Noise in the keys flattens the mean attention like a higher temperature, which costs recall. Keys
/// are scaled up by this times the divergence to compensate. See `journal/recall.md`.
const KEY_GAIN_PER_DIVERGENCE: f64 = 1.2;

/// One layer's state for many tokens. It takes half the memory of `f32`.
#[derive(Clone)]
pub struct LayerSample {
    channel_count: usize,
    /// By slice and channel.
    channels: Vec<Channel<f16>>,
}

impl LayerSample {
    pub fn new(channel_count: usize) -> Self {
        Self {
            channel_count,
            channels: Vec::new(),
        }
    }

    /// Appends whole slices. None may contain position 0.
    pub fn add_slices(&mut self, channels: &[Channel]) {
        assert!(channels.len().is_multiple_of(self.channel_count));
        let convert_value = |value| f16::from_f32(clamp_magnitude(value, MAX_MAGNITUDE));
        (self.channels).extend(channels.iter().map(|channel| channel.map(convert_value)));
    }

    pub fn append(&mut self, other: Self) {
        self.channels.extend(other.channels);
    }

    /// By channel.
    pub fn compute_variances(&self) -> Vec<f64> {
        covariance::CenteredSample::new(self).compute_variances()
    }

    fn count_slices(&self) -> usize {
        self.channels.len() / self.channel_count
    }
}

pub struct LayerStatistics {
    pub sample: LayerSample,
    /// For each key head and then each value head, the positive definite matrix whose quadratic
    /// form is twice the KL divergence that an error in that head of every token causes.
    pub metrics: Vec<Matrix>,
}

pub fn supports_head_size(head_size: usize) -> bool {
    (1..=MAX_HEAD_SIZE).contains(&head_size) && head_size.is_multiple_of(GROUP_CHANNELS)
}

/// Returns a calibration file whose rounding adds an estimated KL divergence of `divergence`.
/// All `layers` have the same shape, and at least one slice. Calls `finish_layer` once for each.
pub fn fit_calibration(
    layers: &[LayerStatistics],
    divergence: f64,
    model_digest: &[u8; 32],
    finish_layer: impl Fn(),
) -> Bytes {
    // Rounding to integers has a variance of 1/12 in each channel.
    let metric_scale = (layers.len() * layers[0].sample.channel_count) as f64 / (24.0 * divergence);
    let mut codec = SparseCodec {
        layers: Vec::new(),
        tables: tables::create_tables(&tables::SymbolCounts::default()),
        kernel: AnyKernel::detect(),
    };
    let mut previous_layer = None;
    for statistics in layers {
        let (mut layer, inputs) = fit_layer(statistics, metric_scale, previous_layer.as_ref());
        for scale in &mut layer.synthesis.scales[..layer.means.len() / 2] {
            *scale *= (1.0 + KEY_GAIN_PER_DIVERGENCE * divergence) as f32;
        }
        codec.layers.push(layer);
        previous_layer = Some(inputs);
        finish_layer();
    }
    let slice_count = layers[0].sample.count_slices();
    let counts = (0..slice_count)
        .into_par_iter()
        .map(|index| tables::SymbolCounts::new(&round_sample(&codec, layers, index).layers))
        .reduce(Default::default, tables::SymbolCounts::merge);
    codec.tables = tables::create_tables(&counts);
    let record_bytes: usize = (0..slice_count)
        .into_par_iter()
        .map(|index| round_sample(&codec, layers, index).encode_record().len())
        .sum();
    codec.serialize(model_digest, record_bytes / (slice_count * SLICE_TOKENS))
}

fn round_sample<'a>(
    codec: &'a SparseCodec,
    layers: &[LayerStatistics],
    slice_index: usize,
) -> Encoder<'a> {
    let mut encoder = Encoder::new(codec, 1);
    for LayerStatistics { sample, .. } in layers {
        let slice = &sample.channels[slice_index * sample.channel_count..][..sample.channel_count];
        let mut channels: Vec<_> = slice
            .iter()
            .map(|channel| channel.map(f16::to_f32))
            .collect();
        encoder.round_layer(&mut channels);
    }
    encoder
}
