//! Covariances, with a fixed order of summation.

use std::array::from_fn;

use half::f16;
use rayon::prelude::*;

use super::{LayerSample, Matrix};
use crate::SLICE_TOKENS;
use crate::sparse::kernel::{AnyKernel, GROUP_CHANNELS, Kernel, run_with_kernel};

const LANE_COUNT: usize = 8;
/// Sums of this many vectors are exact enough in `f32`, and a group's stay in the L1 cache.
const CHUNK_VECTORS: usize = 64;

type Vector = [f32; LANE_COUNT];

pub struct CenteredSample {
    pub means: Vec<f32>,
    /// Each has all tokens.
    channels: Vec<Vec<f32>>,
}

impl CenteredSample {
    pub fn new(sample: &LayerSample) -> Self {
        let center_channel = |index| {
            let slices = sample.channels[index..]
                .iter()
                .step_by(sample.channel_count);
            let mut values: Vec<_> = slices.flatten().copied().map(f16::to_f32).collect();
            let sum: f64 = values.iter().copied().map(f64::from).sum();
            let mean = (sum / (sample.count_slices() * SLICE_TOKENS) as f64) as f32;
            values.iter_mut().for_each(|value| *value -= mean);
            (mean, values)
        };
        let (means, channels) = (0..sample.channel_count)
            .into_par_iter()
            .map(center_channel)
            .unzip();
        Self { means, channels }
    }

    pub fn compute_variances(&self) -> Vec<f64> {
        let compute_variance = |values: &Vec<f32>| {
            let squares = values.iter().map(|value| f64::from(value * value));
            squares.sum::<f64>() / values.len() as f64
        };
        self.channels.iter().map(compute_variance).collect()
    }

    /// The rows are the channels of `self`.
    pub fn compute_covariance(&self, other: &Self) -> Matrix {
        let compute_band = |rows: &[Vec<f32>]| {
            run_with_kernel!(AnyKernel::detect(), |kernel| sum_products(
                rows,
                &other.channels
            ))
        };
        let bands: Vec<_> = self
            .channels
            .par_chunks(GROUP_CHANNELS)
            .map(compute_band)
            .collect();
        Matrix::from_fn(self.channels.len(), other.channels.len(), |row, column| {
            bands[row / GROUP_CHANNELS][row % GROUP_CHANNELS][column]
                / self.channels[0].len() as f64
        })
    }
}

#[inline(always)]
fn sum_products(rows: &[Vec<f32>], columns: &[Vec<f32>]) -> Matrix {
    let mut totals = Matrix::zeros(rows.len(), columns.len());
    let vector_count = rows[0].len() / LANE_COUNT;
    for start in (0..vector_count).step_by(CHUNK_VECTORS) {
        let length = CHUNK_VECTORS.min(vector_count - start);
        for (column, column_values) in columns.iter().enumerate() {
            let right: &[Vector] = &column_values.as_chunks().0[start..][..length];
            for (tile_index, tile) in rows.as_chunks::<8>().0.iter().enumerate() {
                let left: [&[Vector]; 8] =
                    from_fn(|row| &tile[row].as_chunks().0[start..][..length]);
                let mut sums = [[0.0; LANE_COUNT]; 8];
                for (index, right) in right.iter().enumerate() {
                    for (sums, left) in sums.iter_mut().zip(left) {
                        for lane in 0..LANE_COUNT {
                            sums[lane] += left[index][lane] * right[lane];
                        }
                    }
                }
                for (row, sums) in (8 * tile_index..).zip(std::hint::black_box(sums)) {
                    totals[row][column] += f64::from(sums.iter().sum::<f32>());
                }
            }
        }
    }
    totals
}
