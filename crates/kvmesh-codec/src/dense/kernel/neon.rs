//! The ARMv8.0 kernel.

use std::arch::aarch64::*;

use bytemuck::cast;

use super::interface::{
    GROUP_CHANNELS, GROUP_PAIRS, Kernel, NarrowGroup, Segment, Sums, TILE_TOKENS, Tile,
    WeightGroup, WideGroup,
};

type WideRow = [int16x8_t; 2];
type RowPair = [int8x16_t; 2];

#[derive(Clone, Copy)]
pub struct Neon(());

impl Neon {
    pub fn detect() -> Option<Self> {
        std::arch::is_aarch64_feature_detected!("neon").then_some(Self(()))
    }
}

impl Kernel for Neon {
    type WideWeights = [WideRow; GROUP_CHANNELS];
    type NarrowWeights = [RowPair; GROUP_PAIRS];

    #[inline(always)]
    fn convert_wide_weights(self, weights: &WeightGroup) -> Self::WideWeights {
        let rows: [int8x16_t; GROUP_CHANNELS] = cast(self.convert_narrow_weights(weights));
        // SAFETY: the CPU has NEON.
        rows.map(|row| unsafe { [vmovl_s8(vget_low_s8(row)), vmovl_high_s8(row)] })
    }

    #[inline(always)]
    fn convert_narrow_weights(self, weights: &WeightGroup) -> Self::NarrowWeights {
        let interleaved_pairs: Self::NarrowWeights = cast(*weights);
        // SAFETY: the CPU has NEON.
        interleaved_pairs
            .map(|[left, right]| unsafe { [vuzp1q_s8(left, right), vuzp2q_s8(left, right)] })
    }

    #[inline(always)]
    fn multiply_wide(self, tile: Tile<WideGroup>, panel: &[Self::WideWeights]) -> Sums {
        // SAFETY: the CPU has NEON.
        unsafe { multiply_wide(tile, panel.as_flattened()) }
    }

    #[inline(always)]
    fn multiply_narrow(
        self,
        _: &Segment,
        tile: Tile<NarrowGroup>,
        [left, right]: [&[Self::NarrowWeights]; 2],
        sums: &mut [Sums; 2],
    ) {
        // SAFETY: the CPU has NEON.
        unsafe { multiply_narrow(tile, [left.as_flattened(), right.as_flattened()], sums) }
    }
}

#[inline]
#[target_feature(enable = "neon")]
fn multiply_wide(tile: Tile<WideGroup>, rows: &[WideRow]) -> Sums {
    let (row_quads, _) = rows.as_chunks::<4>();
    let tile = tile.map(|inputs| &inputs.as_flattened().as_chunks::<4>().0[..row_quads.len()]);
    let mut sums = [[vdupq_n_s32(0); 4]; TILE_TOKENS];
    for (index, rows) in row_quads.iter().enumerate() {
        let inputs = tile.map(|inputs| cast(inputs[index]));
        accumulate_row::<0>(&mut sums, rows[0], inputs);
        accumulate_row::<1>(&mut sums, rows[1], inputs);
        accumulate_row::<2>(&mut sums, rows[2], inputs);
        accumulate_row::<3>(&mut sums, rows[3], inputs);
    }
    cast(sums)
}

#[inline]
#[target_feature(enable = "neon")]
fn accumulate_row<const LANE: i32>(
    sums: &mut [[int32x4_t; 4]; TILE_TOKENS],
    [left, right]: WideRow,
    inputs: [int16x4_t; TILE_TOKENS],
) {
    for (sums, inputs) in sums.iter_mut().zip(inputs) {
        sums[0] = vmlal_lane_s16::<LANE>(sums[0], vget_low_s16(left), inputs);
        sums[1] = vmlal_high_lane_s16::<LANE>(sums[1], left, inputs);
        sums[2] = vmlal_lane_s16::<LANE>(sums[2], vget_low_s16(right), inputs);
        sums[3] = vmlal_high_lane_s16::<LANE>(sums[3], right, inputs);
    }
}

#[inline]
#[target_feature(enable = "neon")]
fn multiply_narrow(tile: Tile<NarrowGroup>, panels: [&[RowPair]; 2], sums: &mut [Sums; 2]) {
    let tile = tile.map(|inputs| &inputs.as_flattened()[..panels[0].len()]);
    let mut narrow_sums = [[[vdupq_n_s16(0); 2]; 2]; TILE_TOKENS];
    for (index, (left_rows, right_rows)) in panels[0].iter().zip(panels[1]).enumerate() {
        for row in 0..2 {
            for (inputs, sums) in tile.iter().zip(&mut narrow_sums) {
                let input = vdupq_n_s8(inputs[index][row]);
                for ([left, right], rows) in sums.iter_mut().zip([left_rows, right_rows]) {
                    *left = vmlal_s8(*left, vget_low_s8(rows[row]), vget_low_s8(input));
                    *right = vmlal_high_s8(*right, rows[row], input);
                }
            }
        }
    }
    for (token, narrow_sums) in narrow_sums.into_iter().enumerate() {
        for (sums, [left, right]) in sums.iter_mut().zip(narrow_sums) {
            let quarters: [int32x4_t; 4] = cast(sums[token]);
            sums[token] = cast([
                vaddw_s16(quarters[0], vget_low_s16(left)),
                vaddw_high_s16(quarters[1], left),
                vaddw_s16(quarters[2], vget_low_s16(right)),
                vaddw_high_s16(quarters[3], right),
            ]);
        }
    }
}
