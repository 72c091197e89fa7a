//! The ARM kernels of the predictor. A 32-bit lane has four signed inputs of one token. The compiler
//! vectorizes the portable transform as well as intrinsics would, and NEON has no gather.

use std::arch::aarch64::*;

use bytemuck::{cast, cast_mut, cast_ref};

use super::{Block, GROUP_CHANNELS, Group, Kernel, PackedGroup, TILE_OUTPUTS};
use crate::sparse::layer::INPUT_SHIFT;

/// By four inputs, and by four tokens.
type Quads = [[int8x16_t; 4]; 4];
/// By tile of outputs, by four inputs, and by output.
type Weights = [[[[u8; 4]; TILE_OUTPUTS]; 4]; 4];

#[derive(Clone, Copy)]
pub struct Neon {
    has_sdot: bool,
}

impl Kernel for Neon {
    fn detect() -> Option<Self> {
        let has_sdot = std::arch::is_aarch64_feature_detected!("dotprod");
        std::arch::is_aarch64_feature_detected!("neon").then_some(Self { has_sdot })
    }

    #[inline(always)]
    fn pack_inputs(self, states: &Group, output: &mut PackedGroup) {
        // SAFETY: the CPU has NEON.
        unsafe { pack_inputs(states, output) }
    }

    #[inline(always)]
    fn multiply_blocks(
        self,
        inputs: &[PackedGroup],
        sources: &[u16],
        blocks: &[Block],
        _: &[i16; GROUP_CHANNELS],
        sums: &mut Group,
    ) {
        // SAFETY: `detect` has checked the CPU's features.
        unsafe {
            match self.has_sdot {
                true => multiply_with_sdot(inputs, sources, blocks, sums),
                false => multiply_with_smlal(inputs, sources, blocks, sums),
            }
        }
    }
}

#[inline]
#[target_feature(enable = "neon")]
fn pack_inputs(states: &Group, output: &mut PackedGroup) {
    const SHIFT: i32 = INPUT_SHIFT as i32;
    let outputs: &mut [[i8; 64]; 4] = cast_mut(&mut output.0);
    for (output, quad) in outputs.iter_mut().zip(states.as_chunks::<4>().0) {
        let get_input = |index: usize| {
            let [low, high]: [int16x8_t; 2] = cast(quad[index]);
            vqrshrn_high_n_s16::<SHIFT>(vqrshrn_n_s16::<SHIFT>(low), high)
        };
        let inputs = int8x16x4_t(get_input(0), get_input(1), get_input(2), get_input(3));
        // SAFETY: `output` has 64 bytes.
        unsafe { vst4q_s8(output.as_mut_ptr(), inputs) };
    }
}

#[target_feature(enable = "neon")]
fn multiply_with_smlal(
    inputs: &[PackedGroup],
    sources: &[u16],
    blocks: &[Block],
    output: &mut Group,
) {
    for (index, outputs) in output.as_chunks_mut::<2>().0.iter_mut().enumerate() {
        // By output. Each vector has four partial sums of two tokens.
        let mut sums = [[[vdupq_n_s16(0); 2]; 4]; 2];
        for (&source, block) in sources.iter().zip(blocks) {
            let quads: Quads = cast(inputs[usize::from(source)].0);
            for (quad, weights) in quads.iter().zip(&cast_ref::<_, Weights>(block)[index / 2]) {
                for (sums, weights) in sums.iter_mut().zip(weights.as_chunks::<2>().0[index % 2]) {
                    let weights: int8x16_t = cast(vdupq_n_s32(cast(weights)));
                    for ([low, high], &inputs) in sums.iter_mut().zip(quad) {
                        *low = vmlal_s8(*low, vget_low_s8(inputs), vget_low_s8(weights));
                        *high = vmlal_high_s8(*high, inputs, weights);
                    }
                }
            }
        }
        for (output, sums) in outputs.iter_mut().zip(sums) {
            let add_pair = |index: usize| vpaddq_s16(sums[index][0], sums[index][1]);
            *output = cast([
                vpaddq_s16(add_pair(0), add_pair(1)),
                vpaddq_s16(add_pair(2), add_pair(3)),
            ]);
        }
    }
}

#[target_feature(enable = "neon,dotprod")]
fn multiply_with_sdot(
    inputs: &[PackedGroup],
    sources: &[u16],
    blocks: &[Block],
    output: &mut Group,
) {
    for (index, outputs) in output
        .as_chunks_mut::<TILE_OUTPUTS>()
        .0
        .iter_mut()
        .enumerate()
    {
        // By four tokens, and by output.
        let mut sums = [[vdupq_n_s32(0); TILE_OUTPUTS]; 4];
        for (&source, block) in sources.iter().zip(blocks) {
            let quads: Quads = cast(inputs[usize::from(source)].0);
            for (quad, weights) in quads.iter().zip(&cast_ref::<_, Weights>(block)[index]) {
                for (sums, &inputs) in sums.iter_mut().zip(quad) {
                    // SAFETY: the instructions only change their outputs. The intrinsic is unstable.
                    unsafe {
                        std::arch::asm!(
                            "sdot {0:v}.4s, {4:v}.16b, {5:v}.4b[0]",
                            "sdot {1:v}.4s, {4:v}.16b, {5:v}.4b[1]",
                            "sdot {2:v}.4s, {4:v}.16b, {5:v}.4b[2]",
                            "sdot {3:v}.4s, {4:v}.16b, {5:v}.4b[3]",
                            inout(vreg) sums[0], inout(vreg) sums[1], inout(vreg) sums[2], inout(vreg) sums[3],
                            in(vreg) inputs, in(vreg) cast::<_, int8x16_t>(*weights),
                            options(pure, nomem, nostack, preserves_flags),
                        );
                    }
                }
            }
        }
        for (offset, output) in outputs.iter_mut().enumerate() {
            let narrow_pair = |index: usize| {
                vmovn_high_s32(vmovn_s32(sums[index][offset]), sums[index + 1][offset])
            };
            *output = cast([narrow_pair(0), narrow_pair(2)]);
        }
    }
}
