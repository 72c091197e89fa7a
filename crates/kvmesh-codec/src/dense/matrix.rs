//! Square matrices that multiply rows of 16-bit integers.
//!
//! The functions are inlined, so that they are compiled for their kernel's instruction set.

use std::ops::Range;
use std::slice::Chunks;

use bytemuck::Zeroable;
use bytes::Bytes;

use crate::dense::kernel::{
    Kernel, PANEL_COLUMNS, Sums, TILE_TOKENS, WeightGroup, WideGroup, slice_tile,
};
use crate::dense::segment::{TileSplit, convert_to_narrow};

pub enum Matrix {
    /// A multiple of the identity matrix.
    Scalar(f32),
    Dense(DenseMatrix),
}

pub struct DenseMatrix {
    /// Signed bytes, as consecutive panels.
    pub weights: Bytes,
    /// By column.
    pub scales: Vec<f32>,
}

impl Matrix {
    /// Adds `input * self` to `output`. Both consist of whole tiles.
    #[inline(always)]
    pub fn add_product(&self, kernel: impl Kernel, input: &[i16], output: &mut [f32]) {
        match self {
            Self::Scalar(factor) => add_multiple(input, *factor, output),
            Self::Dense(matrix) => matrix.add_wide_product(kernel, input.as_chunks().0, output),
        }
    }

    /// Equals `add_product`, and is faster if all but the first channels of `input` are small.
    #[inline(always)]
    pub fn add_narrow_product(&self, kernel: impl Kernel, input: &[i16], output: &mut [f32]) {
        match self {
            Self::Scalar(factor) => add_multiple(input, *factor, output),
            Self::Dense(matrix) => matrix.add_narrow_product(kernel, input.as_chunks().0, output),
        }
    }
}

#[inline(always)]
fn add_multiple(input: &[i16], factor: f32, output: &mut [f32]) {
    for (output, input) in output.iter_mut().zip(input) {
        *output += f32::from(*input) * factor;
    }
}

impl DenseMatrix {
    /// Also the number of groups in a row.
    fn count_panels(&self) -> usize {
        self.scales.len() / PANEL_COLUMNS
    }

    /// Returns the existing panels among `indexes`.
    fn get_panels(&self, indexes: Range<usize>) -> &[WeightGroup] {
        let get_offset = |index: usize| index.min(self.count_panels()) * self.count_panels();
        &self.weights.as_chunks().0[get_offset(indexes.start)..get_offset(indexes.end)]
    }

    /// Splits the existing panels among `indexes` into at most `part_count` parts.
    fn split_panels(&self, indexes: Range<usize>, part_count: usize) -> Chunks<'_, WeightGroup> {
        let groups = self.get_panels(indexes);
        groups.chunks(groups.len() / part_count.max(1) + 1)
    }

    #[inline(always)]
    fn add_wide_product(&self, kernel: impl Kernel, input: &[WideGroup], output: &mut [f32]) {
        let panel_count = self.count_panels();
        let tiles = input.chunks_exact(TILE_TOKENS * panel_count);
        let mut panel = Vec::new();
        // A panel stays in the L1 cache while all tiles use it.
        for index in 0..panel_count {
            convert_wide_panel(kernel, self.get_panels(index..index + 1), &mut panel);
            let mut next_weights = self.split_panels(index + 1..index + 2, tiles.len());
            for (tile_index, tile) in tiles.clone().enumerate() {
                kernel.prefetch_weights(next_weights.next().unwrap_or_default());
                let sums = kernel.multiply_wide(slice_tile(tile, 0..panel_count), &panel);
                self.add_sums(&sums, tile_index, index, output);
            }
        }
    }

    #[inline(always)]
    fn add_narrow_product(&self, kernel: impl Kernel, input: &[WideGroup], output: &mut [f32]) {
        let panel_count = self.count_panels();
        let tile_length = TILE_TOKENS * panel_count;
        let mut narrow_input = vec![Default::default(); input.len()];
        for (narrow_group, group) in narrow_input.iter_mut().zip(input) {
            *narrow_group = convert_to_narrow(group);
        }
        let (mut tiles, mut wide_group_count) = (Vec::new(), 0);
        for (tile, narrow_tile) in (input.chunks(tile_length)).zip(narrow_input.chunks(tile_length))
        {
            let split = TileSplit::new(kernel, tile);
            wide_group_count = wide_group_count.max(split.wide_group_count);
            tiles.push((tile, narrow_tile, split));
        }

        let mut wide_panels = [Vec::new(), Vec::new()];
        let mut narrow_panels = [Vec::new(), Vec::new()];
        for first_index in (0..panel_count).step_by(2) {
            for side in 0..2 {
                // After an odd number of panels, the second side's sums are unused.
                let index = (first_index + side).min(panel_count - 1);
                let panel = self.get_panels(index..index + 1);
                convert_wide_panel(kernel, &panel[..wide_group_count], &mut wide_panels[side]);
                convert_narrow_panel(kernel, panel, &mut narrow_panels[side]);
            }
            let mut next_weights = self.split_panels(first_index + 2..first_index + 4, tiles.len());
            for (tile_index, (tile, narrow_tile, split)) in tiles.iter().enumerate() {
                kernel.prefetch_weights(next_weights.next().unwrap_or_default());
                let mut sums = [Sums::default(); 2];
                let groups = 0..split.wide_group_count;
                for (sums, panel) in sums.iter_mut().zip(&wide_panels) {
                    *sums = kernel
                        .multiply_wide(slice_tile(tile, groups.clone()), &panel[groups.clone()]);
                }
                for segment in &split.segments {
                    let tile = slice_tile(narrow_tile, segment.groups.clone());
                    let panels = [0, 1].map(|side| &narrow_panels[side][segment.groups.clone()]);
                    kernel.multiply_narrow(segment, tile, panels, &mut sums);
                }
                for (sums, index) in sums.iter().zip(first_index..panel_count) {
                    self.add_sums(sums, tile_index, index, output);
                }
            }
        }
    }

    #[inline(always)]
    fn add_sums(&self, sums: &Sums, tile_index: usize, panel_index: usize, output: &mut [f32]) {
        let scales = self.scales.as_chunks::<PANEL_COLUMNS>().0[panel_index];
        let (outputs, _) = output.as_chunks_mut::<PANEL_COLUMNS>();
        for (token, sums) in (tile_index * TILE_TOKENS..).zip(sums) {
            let output = &mut outputs[token * self.count_panels() + panel_index];
            // The copy tells the compiler that `output` and `sums` do not overlap.
            let mut values = *output;
            for ((value, sum), scale) in values.iter_mut().zip(sums).zip(&scales) {
                *value += *sum as f32 * scale;
            }
            *output = values;
        }
    }
}

#[inline(always)]
fn convert_wide_panel<K: Kernel>(
    kernel: K,
    panel: &[WeightGroup],
    output: &mut Vec<K::WideWeights>,
) {
    output.resize(panel.len(), Zeroable::zeroed());
    for (output, weights) in output.iter_mut().zip(panel) {
        *output = kernel.convert_wide_weights(weights);
    }
}

#[inline(always)]
fn convert_narrow_panel<K: Kernel>(
    kernel: K,
    panel: &[WeightGroup],
    output: &mut Vec<K::NarrowWeights>,
) {
    output.resize(panel.len(), Zeroable::zeroed());
    for (output, weights) in output.iter_mut().zip(panel) {
        *output = kernel.convert_narrow_weights(weights);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::dense::kernel::{Portable, run_with_kernel};

    fn compute_expected_product(weights: &[u8], size: usize, input: &[i16]) -> Vec<f32> {
        let compute_element = |index: usize| {
            let (row, column) = (&input[index - index % size..][..size], index % size);
            let panel = &weights[(column - column % PANEL_COLUMNS) * size..];
            let products = row.iter().enumerate().map(|(channel, input)| {
                let offset = (channel / 2 * PANEL_COLUMNS + column % PANEL_COLUMNS) * 2;
                i32::from(*input) * i32::from(panel[offset + channel % 2] as i8)
            });
            products.fold(0, i32::wrapping_add) as f32
        };
        (0..input.len()).map(compute_element).collect()
    }

    fn check_products(weights: &[u8], input: &[i16]) {
        let size = weights.len().isqrt();
        let expected = compute_expected_product(weights, size, input);
        let matrix = Matrix::Dense(DenseMatrix {
            weights: Bytes::copy_from_slice(weights),
            scales: vec![1.0; size],
        });
        let mut outputs = vec![vec![0.0; input.len()]; 4];
        matrix.add_product(Portable, input, &mut outputs[0]);
        matrix.add_narrow_product(Portable, input, &mut outputs[1]);
        run_with_kernel!(|kernel| matrix.add_product(kernel, input, &mut outputs[2]));
        run_with_kernel!(|kernel| matrix.add_narrow_product(kernel, input, &mut outputs[3]));
        for (index, actual) in outputs.iter().enumerate() {
            assert_eq!(*actual, expected, "output {index}");
        }
    }

    #[test]
    fn all_kernels_equal_the_plain_product_around_the_narrow_limits() {
        let mut rng = StdRng::seed_from_u64(1);
        for size in [16, 48, 128] {
            let random_weights = (0..size * size).map(|_| rng.random()).collect();
            for weights in [
                random_weights,
                vec![0x80; size * size],
                vec![0x7f; size * size],
            ] {
                for (min, max) in [
                    (-3, 3),
                    (0, 15),
                    (-15, 0),
                    (60, 70),
                    (-130, -125),
                    (i16::MIN, i16::MAX),
                ] {
                    for density in [0.01, 0.05, 1.0].repeat(10) {
                        let draw_input =
                            |_| i16::from(rng.random_bool(density)) * rng.random_range(min..=max);
                        let input: Vec<_> = (0..2 * TILE_TOKENS * size).map(draw_input).collect();
                        check_products(&weights, &input);
                    }
                }
            }
        }
    }

    #[test]
    fn all_kernels_wrap_on_overflow() {
        const SIZE: usize = 640;
        check_products(&vec![0x80; SIZE * SIZE], &[i16::MIN; TILE_TOKENS * SIZE]);
    }
}
