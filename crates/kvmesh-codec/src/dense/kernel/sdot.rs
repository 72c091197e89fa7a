//! The kernel for ARM's dot-product extension, which multiplies only bytes. A wide input is
//! `256 * high + low + 128`, with two signed bytes.

use std::arch::aarch64::*;
use std::arch::asm;

use bytemuck::cast;

use super::interface::{
    Kernel, NarrowGroup, Segment, Sums, TILE_TOKENS, Tile, WeightGroup, WideGroup,
};

/// By four rows, and by four columns. Each 32-bit lane has one column's rows.
type Quads = [[int8x16_t; 4]; 4];
/// The 16 columns of a panel.
type Columns = [int32x4_t; 4];
/// With the sum of each column.
type WideWeights = (Quads, Columns);

#[derive(Clone, Copy)]
pub struct Sdot(());

impl Sdot {
    pub fn detect() -> Option<Self> {
        std::arch::is_aarch64_feature_detected!("dotprod").then_some(Self(()))
    }
}

impl Kernel for Sdot {
    type WideWeights = WideWeights;
    type NarrowWeights = Quads;

    fn run_vectorized(self, function: impl FnOnce()) {
        #[target_feature(enable = "dotprod")]
        fn call_with_sdot(function: impl FnOnce()) {
            function();
        }
        // SAFETY: the CPU has the extension.
        unsafe { call_with_sdot(function) }
    }

    #[inline(always)]
    fn convert_wide_weights(self, weights: &WeightGroup) -> WideWeights {
        let quads = self.convert_narrow_weights(weights);
        let mut column_sums = cast([0; 16]);
        // SAFETY: the CPU has the extension.
        unsafe {
            accumulate_group(
                std::array::from_mut(&mut column_sums),
                &quads,
                [vdupq_n_s8(1)],
            )
        };
        (quads, column_sums)
    }

    #[inline(always)]
    fn convert_narrow_weights(self, weights: &WeightGroup) -> Quads {
        let row_pairs: [[int16x8_t; 4]; 4] = cast(*weights);
        row_pairs.map(|[left, right, next_left, next_right]| {
            // SAFETY: the CPU has NEON.
            cast(unsafe {
                [
                    vzip1q_s16(left, next_left),
                    vzip2q_s16(left, next_left),
                    vzip1q_s16(right, next_right),
                    vzip2q_s16(right, next_right),
                ]
            })
        })
    }

    #[inline(always)]
    fn multiply_wide(self, tile: Tile<WideGroup>, panel: &[WideWeights]) -> Sums {
        // SAFETY: the CPU has the extension.
        unsafe { multiply_wide(tile, panel) }
    }

    #[inline(always)]
    fn multiply_narrow(
        self,
        _: &Segment,
        tile: Tile<NarrowGroup>,
        panels: [&[Quads]; 2],
        sums: &mut [Sums; 2],
    ) {
        for (panel, sums) in panels.into_iter().zip(sums) {
            // SAFETY: the CPU has the extension.
            unsafe { multiply_narrow(tile, panel, sums) }
        }
    }
}

#[inline]
#[target_feature(enable = "dotprod")]
fn multiply_wide(tile: Tile<WideGroup>, panel: &[WideWeights]) -> Sums {
    let tile = tile.map(|row| &row[..panel.len()]);
    let mut sums = [[vdupq_n_s32(0); 4]; TILE_TOKENS];
    let mut column_sums = [vdupq_n_s32(0); 4];
    // The sums of both bytes would not fit into the registers together.
    for (index, (quads, group_sums)) in panel.iter().enumerate() {
        let high_bytes = tile.map(|row| {
            let [left, right] = cast(row[index]);
            vuzp2q_s8(left, right)
        });
        accumulate_group(&mut sums, quads, high_bytes);
        for (sum, group_sum) in column_sums.iter_mut().zip(*group_sums) {
            *sum = vaddq_s32(*sum, group_sum);
        }
    }
    for sums in &mut sums {
        for (sum, column_sum) in sums.iter_mut().zip(column_sums) {
            *sum = vaddq_s32(vshlq_n_s32::<8>(*sum), vshlq_n_s32::<7>(column_sum));
        }
    }
    for (index, (quads, _)) in panel.iter().enumerate() {
        let low_bytes = tile.map(|row| {
            let [left, right] = cast(row[index]);
            veorq_s8(vuzp1q_s8(left, right), vdupq_n_s8(i8::MIN))
        });
        accumulate_group(&mut sums, quads, low_bytes);
    }
    cast(sums)
}

#[inline]
#[target_feature(enable = "dotprod")]
fn multiply_narrow(tile: Tile<NarrowGroup>, panel: &[Quads], output: &mut Sums) {
    let tile = tile.map(|row| &row[..panel.len()]);
    let mut sums = cast(*output);
    for (index, quads) in panel.iter().enumerate() {
        let inputs = tile.map(|row| {
            let [left, right] = cast(row[index]);
            cast(vuzp1q_s16(left, right))
        });
        accumulate_group(&mut sums, quads, inputs);
    }
    *output = cast(sums);
}

#[inline]
#[target_feature(enable = "dotprod")]
fn accumulate_group<const TOKENS: usize>(
    sums: &mut [Columns; TOKENS],
    quads: &Quads,
    inputs: [int8x16_t; TOKENS],
) {
    accumulate_quad::<0, TOKENS>(sums, quads, inputs);
    accumulate_quad::<1, TOKENS>(sums, quads, inputs);
    accumulate_quad::<2, TOKENS>(sums, quads, inputs);
    accumulate_quad::<3, TOKENS>(sums, quads, inputs);
}

#[inline]
#[target_feature(enable = "dotprod")]
fn accumulate_quad<const LANE: usize, const TOKENS: usize>(
    sums: &mut [Columns; TOKENS],
    quads: &Quads,
    inputs: [int8x16_t; TOKENS],
) {
    for (column, weights) in quads[LANE].into_iter().enumerate() {
        for (sums, inputs) in sums.iter_mut().zip(inputs) {
            // SAFETY: the instruction uses only these registers. Its intrinsic is unstable.
            unsafe {
                asm!(
                    "sdot {sums:v}.4s, {weights:v}.16b, {inputs:v}.4b[{lane}]",
                    sums = inout(vreg) sums[column],
                    weights = in(vreg) weights,
                    inputs = in(vreg) inputs,
                    lane = const LANE,
                    options(pure, nomem, nostack, preserves_flags),
                );
            }
        }
    }
}
