//! Makes each head's rounded state an unbiased estimate.
//!
//! Small residuals become 0, so rounding shrinks state toward its mean by a few per mille. Recall is
//! sensitive to that: see `journal/recall.md`.

use rayon::prelude::*;

use super::{LayerStatistics, Matrix};
use crate::sparse::{Encoder, SparseCodec};
use crate::{Channel, SLICE_TOKENS};

/// A gain is one number, so a part of the sample suffices.
const SLICE_STRIDE: usize = 8;
/// A head that needs more has nearly no bits, and a gain would only amplify its error.
const MAX_GAIN: f64 = 1.05;

pub fn correct_gains(codec: &mut SparseCodec, layers: &[LayerStatistics]) {
    let slice_indexes = (0..layers[0].sample.count_slices()).into_par_iter();
    let products: Vec<_> = (slice_indexes.step_by(SLICE_STRIDE))
        .map(|index| measure_products(codec, layers, index))
        .collect();
    let heads = (codec.layers.iter_mut())
        .flat_map(|layer| layer.synthesis.scales.chunks_mut(layer.head_size));
    for (head, scales) in heads.enumerate() {
        let [exact, rounded] =
            [0, 1].map(|kind| products.iter().map(|heads| heads[head][kind]).sum::<f64>());
        if 0.0 < rounded && rounded < exact {
            let gain = (exact / rounded).min(MAX_GAIN) as f32;
            scales.iter_mut().for_each(|scale| *scale *= gain);
        }
    }
}

/// Returns, by layer and head, the products of a slice's centered state with itself and with its
/// rounded form, under the head's metric.
fn measure_products(
    codec: &SparseCodec,
    layers: &[LayerStatistics],
    slice_index: usize,
) -> Vec<[f64; 2]> {
    let (mut encoder, mut products) = (Encoder::new(codec, 1), Vec::new());
    for (layer, statistics) in codec.layers.iter().zip(layers) {
        let exact = statistics.sample.read_slice(slice_index);
        let mut rounded = exact.clone();
        encoder.round_layer(&mut rounded);
        for (start, metric) in (0..).step_by(layer.head_size).zip(&statistics.metrics) {
            let center_head = |channels: &[Channel]| {
                Matrix::from_fn(SLICE_TOKENS, layer.head_size, |token, index| {
                    (channels[start + index][token] - layer.means[start + index]).into()
                })
            };
            let heads = [center_head(&exact), center_head(&rounded)];
            let weighted = heads[0].multiply(metric);
            products.push(heads.map(|head| {
                let pairs =
                    (0..SLICE_TOKENS).flat_map(|token| head[token].iter().zip(&weighted[token]));
                pairs.map(|(left, right)| left * right).sum()
            }));
        }
    }
    products
}
