//! A decoder-only transformer with gated feed-forward layers, and its weights.

use std::ops::Range;

use memmap2::Mmap;

use crate::cache::count_head_lines;
use crate::matrix::Matrix;
use crate::rope::{Rope, Rotations};
use crate::rows::{Gate, RowOperation};
use crate::simd::{LANE_COUNT, Line, Scalar};

#[derive(Clone, Debug)]
pub struct AttentionShape {
    pub head_count: usize,
    pub key_head_count: usize,
    /// A multiple of 64.
    pub head_size: usize,
    /// The number of positions that a token attends to, its own included.
    pub window: Option<usize>,
    /// The factor of each dot product of a query and a key.
    pub scale: f32,
    pub rope: Option<Rope>,
}

impl AttentionShape {
    pub(crate) fn count_slice_lines(&self) -> usize {
        self.key_head_count * count_head_lines(self.head_size)
    }

    /// The keys and the values of one token.
    pub fn count_state_channels(&self) -> usize {
        2 * self.key_head_count * self.head_size
    }
}

/// A matrix product, and the operations on its result.
pub(crate) struct Projection {
    pub matrix: Matrix,
    pub operations: Vec<RowOperation>,
}

/// Each of its two branches reads the residual stream through a norm, and adds to it.
pub(crate) struct Layer {
    pub attention_norm: Vec<RowOperation>,
    pub query: Projection,
    pub key: Projection,
    pub value: Projection,
    pub attention_output: Projection,
    pub feed_forward_norm: Vec<RowOperation>,
    pub gate: Gate,
    pub gate_matrix: Matrix,
    pub up_matrix: Matrix,
    pub down: Projection,
}

pub(crate) struct Network {
    pub embedding: Projection,
    pub layers: Vec<Layer>,
    pub shapes: Vec<AttentionShape>,
    pub output_norm: Vec<RowOperation>,
    pub output: Projection,
}

pub struct Model {
    pub(crate) network: Network,
    /// Anonymous memory, so that replacing the file cannot change a running model.
    weights: Mmap,
    /// For each layer, its lines in a slice.
    layer_lines: Vec<Range<usize>>,
    /// For each layer, the first layer with the same rotations.
    rope_layers: Vec<usize>,
}

/// The rotations of one slice for all layers.
pub(crate) struct SliceRotations<'a>(&'a Model, Vec<Option<Rotations<'a>>>);

impl<'a> SliceRotations<'a> {
    pub fn new(model: &'a Model, slice_index: usize) -> Self {
        let rotations = model.layers().iter().enumerate().map(|(layer, shape)| {
            let rope = shape
                .rope
                .as_ref()
                .filter(|_| model.rope_layers[layer] == layer)?;
            Some(Rotations::new(rope, slice_index))
        });
        Self(model, rotations.collect())
    }

    pub fn get(&self, layer: usize) -> Option<&Rotations<'a>> {
        self.1[self.0.rope_layers[layer]].as_ref()
    }
}

impl Model {
    pub(crate) fn new(network: Network, weights: Mmap) -> Self {
        let (shapes, mut line_count) = (&network.shapes, 0);
        let layer_lines = (shapes.iter())
            .map(|shape| {
                let start = line_count;
                line_count += shape.count_slice_lines();
                start..line_count
            })
            .collect();
        let rope_layers = (shapes.iter())
            .filter_map(|shape| shapes.iter().position(|other| other.rope == shape.rope))
            .collect();
        Self {
            network,
            weights,
            layer_lines,
            rope_layers,
        }
    }

    pub fn layers(&self) -> &[AttentionShape] {
        &self.network.shapes
    }

    pub fn vocabulary_size(&self) -> usize {
        self.network.output.matrix.row_count
    }

    /// The size of the weight matrices in memory.
    pub fn count_bytes(&self) -> usize {
        self.weights.len()
    }

    /// The size of a slice's state, in memory and exported.
    pub fn count_slice_bytes(&self) -> usize {
        self.count_slice_lines() * size_of::<Line>()
    }

    /// Returns the matrix that reads `layer`'s attention heads, with one row per output channel.
    pub fn read_output_matrix(&self, layer: usize) -> Vec<f32> {
        let matrix = &self.network.layers[layer].attention_output.matrix;
        let row_vectors = matrix.column_count / LANE_COUNT;
        let mut rows = vec![[0.0; LANE_COUNT]; matrix.row_count * row_vectors];
        for (index, row) in rows.chunks_mut(row_vectors).enumerate() {
            matrix.dequantize_row(Scalar, self.weights(), index, row);
        }
        rows.into_flattened()
    }

    pub(crate) fn weights(&self) -> &[Line] {
        bytemuck::cast_slice(&self.weights)
    }

    pub(crate) fn locate_layer(&self, layer: usize) -> Range<usize> {
        self.layer_lines[layer].clone()
    }

    pub(crate) fn count_slice_lines(&self) -> usize {
        self.layer_lines.last().map_or(0, |lines| lines.end)
    }
}
