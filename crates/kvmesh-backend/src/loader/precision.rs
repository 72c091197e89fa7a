//! Rejects a layer whose queries, keys or values are too large for 8-bit attention.
//!
//! Rounding errors are proportional to a head's norm, which a bias can raise without adding
//! information. `journal/bugs/W533-large-attention-bias.md` has the measurements.

use std::ops::{Add, Mul};

use super::LoadError;
use crate::model::{AttentionShape, Layer, Projection};
use crate::rows::RowOperation;

/// Of the scaled product of a query's and a key's norm. A score's error is about 0.001 times that.
const MAX_SCORE_MAGNITUDE: f32 = 1024.0;
/// Of a value's channels, whose error is about 0.006 times that.
const MAX_VALUE_MAGNITUDE: f32 = 16.0;

pub fn check_precision(
    layer_index: usize,
    layer: &Layer,
    shape: &AttentionShape,
) -> Result<(), LoadError> {
    let [queries, keys, values] = [&layer.query, &layer.key, &layer.value]
        .map(|projection| estimate_head_norms(projection, shape.head_size));
    let heads_per_key = shape.head_count / shape.key_head_count;
    let score_magnitude = (queries.iter().enumerate())
        .map(|(head, query)| shape.scale.abs() * query * keys[head / heads_per_key])
        .fold(0.0, f32::max);
    let value_magnitude = values.into_iter().fold(0.0, f32::max) / (shape.head_size as f32).sqrt();
    if score_magnitude <= MAX_SCORE_MAGNITUDE && value_magnitude <= MAX_VALUE_MAGNITUDE {
        return Ok(());
    }
    Err(LoadError::Unsupported(format!(
        "the attention biases or norms of layer {layer_index} are too large for 8-bit state"
    )))
}

/// Assumes that the channels of the matrix product have a mean square of 1.
fn estimate_head_norms(projection: &Projection, head_size: usize) -> Vec<f32> {
    let mut squares = vec![1.0_f32; projection.matrix.row_count];
    for operation in &projection.operations {
        let mut update_squares = |operands: &[f32], combine: fn(f32, f32) -> f32| {
            for (square, operand) in squares.iter_mut().zip(operands.iter().cycle()) {
                *square = combine(*square, operand * operand).min(f32::MAX);
            }
        };
        match operation {
            RowOperation::Normalize { .. } | RowOperation::Tanh => squares.fill(1.0),
            RowOperation::Multiply(factors) => update_squares(factors.as_flattened(), f32::mul),
            RowOperation::Scale(factor) => update_squares(&[*factor], f32::mul),
            RowOperation::Add(addends) => update_squares(addends.as_flattened(), f32::add),
        }
    }
    Vec::from_iter((squares.chunks(head_size)).map(|head| head.iter().sum::<f32>().sqrt()))
}
