//! Operations on the row of one token.

use std::f32::consts::LOG2_E;
use std::ops::Add;

use crate::math::{multiply_by_sigmoid, reduce_lanes};
use crate::matrix::Activations;
use crate::quantize::quantize_groups;
use crate::simd::{LANE_COUNT, Lanes, Simd, Vector};

/// A vector that is shorter than the row, such as a head's, repeats.
pub enum RowOperation {
    /// Divides each part of `vector_count` vectors by its root mean square.
    Normalize {
        vector_count: usize,
        epsilon: f32,
    },
    Multiply(Vec<Lanes>),
    Add(Vec<Lanes>),
    Scale(f32),
    Tanh,
}

pub fn apply_operations<S: Simd>(simd: S, operations: &[RowOperation], row: &mut [Lanes]) {
    for operation in operations {
        vectorize!(simd, operation.apply(simd, row));
    }
}

impl RowOperation {
    #[inline(always)]
    fn apply<S: Simd>(&self, simd: S, row: &mut [Lanes]) {
        match self {
            &Self::Normalize {
                vector_count,
                epsilon,
            } => {
                for part in row.chunks_exact_mut(vector_count) {
                    let mut sum = simd.splat(0.0);
                    for lanes in &*part {
                        sum = simd.load(lanes).mul_add(simd.load(lanes), sum);
                    }
                    let sum = reduce_lanes!(sum, add).to_lanes()[0];
                    let mean = sum / (vector_count * LANE_COUNT) as f32;
                    scale_row(simd, part, 1.0 / (mean + epsilon).sqrt());
                }
            }
            Self::Multiply(factors) => {
                for part in row.chunks_mut(factors.len()) {
                    for (lanes, factors) in part.iter_mut().zip(factors) {
                        *lanes = (simd.load(lanes) * simd.load(factors)).to_lanes();
                    }
                }
            }
            Self::Add(addends) => {
                for part in row.chunks_mut(addends.len()) {
                    add_row(simd, part, addends);
                }
            }
            &Self::Scale(factor) => scale_row(simd, row, factor),
            Self::Tanh => {
                for lanes in row {
                    let value = simd.load(lanes);
                    let exponent = value * simd.splat(2.0 * LOG2_E);
                    let tanh =
                        multiply_by_sigmoid(simd, simd.splat(2.0), exponent) - simd.splat(1.0);
                    // Propagates a value that is not finite, which `Vector::max` need not do.
                    *lanes = value.mul_add(simd.splat(0.0), tanh).to_lanes();
                }
            }
        }
    }
}

#[inline(always)]
fn scale_row<S: Simd>(simd: S, row: &mut [Lanes], factor: f32) {
    for lanes in row {
        *lanes = (simd.load(lanes) * simd.splat(factor)).to_lanes();
    }
}

#[inline(always)]
pub fn add_row<S: Simd>(simd: S, row: &mut [Lanes], addends: &[Lanes]) {
    for (lanes, addends) in row.iter_mut().zip(addends) {
        *lanes = (simd.load(lanes) + simd.load(addends)).to_lanes();
    }
}

#[inline(always)]
pub fn quantize_row<S: Simd>(simd: S, row: &[Lanes], output: &mut [Activations]) {
    quantize_groups(
        simd,
        row.as_chunks().0,
        #[inline(always)]
        |index, group| output[index] = group,
    );
}

/// Whether no magnitude exceeds `limit`, and no value is NaN.
#[inline(always)]
pub fn is_bounded<S: Simd>(simd: S, row: &[Lanes], limit: f32) -> bool {
    let mut magnitude = simd.splat(0.0);
    for lanes in row {
        magnitude = magnitude.max_integers(simd.abs(simd.load(lanes)));
    }
    reduce_lanes!(magnitude, max_integers).to_lanes()[0] <= limit
}

#[derive(Clone, Copy)]
pub enum Gate {
    Silu,
    /// The tanh approximation.
    Gelu,
}

impl Gate {
    #[inline(always)]
    pub fn apply<S: Simd>(self, simd: S, value: S::Vector) -> S::Vector {
        let exponent = match self {
            Self::Silu => value * simd.splat(LOG2_E),
            Self::Gelu => {
                let factor = value.mul_add(simd.splat(0.044715) * value, simd.splat(1.0));
                value * factor * simd.splat(1.595_769 * LOG2_E)
            }
        };
        multiply_by_sigmoid(simd, value, exponent)
    }
}
