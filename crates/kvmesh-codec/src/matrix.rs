//! Square matrices that multiply rows of 16-bit integers.

use bytes::Bytes;

use crate::kernel::{PANEL_COLUMNS, RowPair, Sums, TILE_TOKENS, multiply_tile};
use crate::narrow_kernel::NarrowTile;

pub enum Matrix {
    /// A multiple of the identity matrix.
    Scalar(f32),
    Dense {
        /// Signed bytes, as consecutive panels.
        weights: Bytes,
        /// By column.
        scales: Vec<f32>,
    },
}

impl Matrix {
    /// Adds `input * self` to `output`. Both consist of whole tiles.
    pub fn add_product(&self, input: &[i16], output: &mut [f32]) {
        self.apply_kernel(
            input,
            output,
            |tile| tile,
            |tile, panel| multiply_tile(tile, panel),
        );
    }

    /// Equals `add_product`, and is faster if all but the first channels of `input` are small.
    pub fn add_narrow_product(&self, input: &[i16], output: &mut [f32]) {
        self.apply_kernel(input, output, NarrowTile::new, NarrowTile::multiply_panel);
    }

    fn apply_kernel<'a, Tile>(
        &self,
        input: &'a [i16],
        output: &mut [f32],
        prepare_tile: impl Fn(&'a [i16]) -> Tile,
        multiply_panel: impl Fn(&Tile, &[RowPair]) -> Sums,
    ) {
        let (weights, scales) = match self {
            Self::Dense { weights, scales } => (weights, scales),
            Self::Scalar(factor) => {
                for (output, input) in output.iter_mut().zip(input) {
                    *output += f32::from(*input) * factor;
                }
                return;
            }
        };
        let size = scales.len();
        let tiles: Vec<_> = input
            .chunks_exact(TILE_TOKENS * size)
            .map(prepare_tile)
            .collect();
        let panels = weights.chunks_exact(size * PANEL_COLUMNS);
        let (panel_scales, _) = scales.as_chunks::<PANEL_COLUMNS>();
        let (outputs, _) = output.as_chunks_mut::<PANEL_COLUMNS>();
        // A panel stays in the L1 cache while all tiles use it.
        for (panel_index, (panel, &scales)) in panels.zip(panel_scales).enumerate() {
            for (tile_index, tile) in tiles.iter().enumerate() {
                let tile_sums = multiply_panel(tile, panel.as_chunks().0);
                for (token, sums) in (tile_index * TILE_TOKENS..).zip(&tile_sums) {
                    let output = &mut outputs[token * panel_scales.len() + panel_index];
                    for ((output, sum), scale) in output.iter_mut().zip(sums).zip(&scales) {
                        *output += *sum as f32 * scale;
                    }
                }
            }
        }
    }
}
