//! The kernel for CPUs without a vector kernel.

use std::array::from_fn;

use super::{GROUP_PAIRS, Kernel, NarrowGroup, PANEL_COLUMNS, RowPair, Sums, Tile, WideGroup};
use crate::segment::Segment;

/// Two rows of a panel.
type Rows = [[i16; PANEL_COLUMNS]; 2];

#[derive(Clone, Copy)]
pub struct Portable;

impl Kernel for Portable {
    type WidePair = Rows;
    type NarrowPair = Rows;

    fn convert_wide_pair(self, row_pair: &RowPair) -> Rows {
        from_fn(|row| from_fn(|column| (row_pair[2 * column + row] as i8).into()))
    }

    fn convert_narrow_pair(self, row_pair: &RowPair) -> Rows {
        self.convert_wide_pair(row_pair)
    }

    fn multiply_wide(self, tile: Tile<WideGroup>, panel: &[[Rows; GROUP_PAIRS]]) -> Sums {
        let rows = panel.as_flattened().as_flattened();
        tile.map(|inputs| {
            let mut sums = [0_i32; PANEL_COLUMNS];
            for (input, weights) in inputs.as_flattened().iter().zip(rows) {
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
        panels: &[[[Rows; 2]; GROUP_PAIRS]],
        sums: &mut [Sums; 2],
    ) {
        for (side, sums) in sums.iter_mut().enumerate() {
            for (inputs, sums) in tile.iter().zip(sums) {
                let mut narrow_sums = [0_i16; PANEL_COLUMNS];
                for (pair, rows) in inputs.as_flattened().iter().zip(panels.as_flattened()) {
                    for (input, weights) in pair.iter().zip(&rows[side]) {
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
