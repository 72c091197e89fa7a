//! The kernel for CPUs without a vector kernel.

use std::array::from_fn;

use super::interface::{
    GROUP_CHANNELS, Kernel, NarrowGroup, PANEL_COLUMNS, Segment, Sums, Tile, WeightGroup, WideGroup,
};

type Rows = [[i16; PANEL_COLUMNS]; GROUP_CHANNELS];

#[derive(Clone, Copy)]
pub struct Portable;

impl Kernel for Portable {
    type WideWeights = Rows;
    type NarrowWeights = Rows;

    fn convert_wide_weights(self, weights: &WeightGroup) -> Rows {
        let get_weight = |row, column| weights[(row / 2 * PANEL_COLUMNS + column) * 2 + row % 2];
        from_fn(|row: usize| from_fn(|column: usize| (get_weight(row, column) as i8).into()))
    }

    fn convert_narrow_weights(self, weights: &WeightGroup) -> Rows {
        self.convert_wide_weights(weights)
    }

    fn multiply_wide(self, tile: Tile<WideGroup>, panel: &[Rows]) -> Sums {
        tile.map(|inputs| {
            let mut sums = [0_i32; PANEL_COLUMNS];
            for (input, weights) in inputs.as_flattened().iter().zip(panel.as_flattened()) {
                for (sum, weight) in sums.iter_mut().zip(weights) {
                    *sum = sum.wrapping_add(i32::from(*input) * i32::from(*weight));
                }
            }
            sums
        })
    }

    fn multiply_narrow(
        self,
        _: &Segment,
        tile: Tile<NarrowGroup>,
        panels: [&[Rows]; 2],
        sums: &mut [Sums; 2],
    ) {
        for (panel, sums) in panels.iter().zip(sums) {
            let (row_pairs, _) = panel.as_flattened().as_chunks::<2>();
            for (inputs, sums) in tile.iter().zip(sums) {
                let mut narrow_sums = [0_i16; PANEL_COLUMNS];
                for (pair, rows) in inputs.as_flattened().iter().zip(row_pairs) {
                    for (input, weights) in pair.iter().zip(rows) {
                        for (sum, weight) in narrow_sums.iter_mut().zip(weights) {
                            *sum += i16::from(*input) * weight;
                        }
                    }
                }
                for (sum, narrow_sum) in sums.iter_mut().zip(narrow_sums) {
                    *sum = sum.wrapping_add(narrow_sum.into());
                }
            }
        }
    }
}
