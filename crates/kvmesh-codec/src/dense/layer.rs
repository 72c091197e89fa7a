//! The conversion between one layer's values and its integer codes.
//!
//! ```text
//! prediction = previous layer's state * predictor
//! codes      = round(((values - means) / units - prediction) * analysis)
//! state      = round(prediction + codes * synthesis)
//! values     = means + state * units
//! ```
//!
//! Position 0 receives much of all attention, so its codes are its fixed-point state itself.

use crate::dense::kernel::{Kernel, TILE_TOKENS, run_with_kernel};
use crate::dense::matrix::Matrix;
use crate::{MAX_MAGNITUDE, clamp_magnitude, round_to_i32};

pub struct Layer {
    pub means: Vec<f32>,
    pub units: Vec<f32>,
    pub predictor: Option<Matrix>,
    pub analysis: Matrix,
    pub synthesis: Matrix,
}

/// The current layer of consecutive tokens. Each field has one row per token, and whole tiles.
pub struct Rows {
    pub values: Vec<f32>,
    pub codes: Vec<i16>,
    state: Vec<i16>,
    prediction: Vec<f32>,
    /// The number of leading elements that belong to position 0.
    first_position_length: usize,
}

impl Rows {
    pub fn new(start_position: usize, token_count: usize, channel_count: usize) -> Self {
        let length = token_count.next_multiple_of(TILE_TOKENS) * channel_count;
        Self {
            values: vec![0.0; length],
            codes: vec![0; length],
            state: vec![0; length],
            prediction: vec![0.0; length],
            first_position_length: match start_position {
                0 => channel_count.min(length),
                _ => 0,
            },
        }
    }
}

impl Layer {
    /// Derives `rows.codes` from `rows.values`, and replaces those by what a decoder gets.
    pub fn encode_rows(&self, rows: &mut Rows) {
        run_with_kernel!(|kernel| {
            self.predict_rows(kernel, rows);
            self.analyze_rows(kernel, rows);
            self.reconstruct_rows(kernel, rows);
        });
    }

    /// Derives `rows.values` from `rows.codes`.
    pub fn decode_rows(&self, rows: &mut Rows) {
        run_with_kernel!(|kernel| {
            self.predict_rows(kernel, rows);
            self.reconstruct_rows(kernel, rows);
        });
    }

    #[inline(always)]
    fn analyze_rows(&self, kernel: impl Kernel, rows: &mut Rows) {
        for row in rows.values.chunks_exact_mut(self.means.len()) {
            for ((value, mean), unit) in row.iter_mut().zip(&self.means).zip(&self.units) {
                *value = (*value - mean) / unit;
            }
        }
        let residuals = (rows.values.iter().zip(&rows.prediction))
            .map(|(value, prediction)| value - prediction);
        round_values(residuals, &mut rows.state);
        rows.values.fill(0.0);
        self.analysis
            .add_product(kernel, &rows.state, &mut rows.values);
        round_values(rows.values.iter().copied(), &mut rows.codes);
        let first_position = ..rows.first_position_length;
        rows.codes[first_position].copy_from_slice(&rows.state[first_position]);
    }

    #[inline(always)]
    fn predict_rows(&self, kernel: impl Kernel, rows: &mut Rows) {
        rows.prediction.fill(0.0);
        if let Some(predictor) = &self.predictor {
            predictor.add_product(kernel, &rows.state, &mut rows.prediction);
            rows.prediction[..rows.first_position_length].fill(0.0);
        }
    }

    #[inline(always)]
    fn reconstruct_rows(&self, kernel: impl Kernel, rows: &mut Rows) {
        self.synthesis
            .add_narrow_product(kernel, &rows.codes, &mut rows.prediction);
        round_values(rows.prediction.iter().copied(), &mut rows.state);
        let first_position = ..rows.first_position_length;
        rows.state[first_position].copy_from_slice(&rows.codes[first_position]);
        let states = rows.state.chunks_exact(self.means.len());
        for (row, state) in rows.values.chunks_exact_mut(self.means.len()).zip(states) {
            let channels = self.means.iter().zip(&self.units);
            for ((value, state), (mean, unit)) in row.iter_mut().zip(state).zip(channels) {
                *value = clamp_magnitude(mean + f32::from(*state) * unit, MAX_MAGNITUDE);
            }
        }
    }
}

/// Rounds to the nearest integer, and saturates.
#[inline(always)]
fn round_values(values: impl Iterator<Item = f32>, output: &mut [i16]) {
    for (integer, value) in output.iter_mut().zip(values) {
        *integer = round_to_i32(clamp_magnitude(value, i16::MAX.into())) as i16;
    }
}
