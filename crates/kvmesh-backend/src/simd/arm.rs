//! ARMv8.0, as in a Cortex-A53 or A72, and its dot-product extension, as in a Cortex-A76.

use std::arch::aarch64::*;
use std::arch::asm;
use std::ops::{Add, Div, Mul, Range, Sub};

use bytemuck::cast;

use super::{Encoding, LANE_COUNT, Lanes, Line, Simd, Vector};
use crate::quantize::Input;

#[derive(Clone, Copy)]
pub struct Neon<const HAS_SDOT: bool>(());

#[derive(Clone, Copy)]
pub struct NeonVector([float32x4_t; 4]);

impl<const HAS_SDOT: bool> Neon<HAS_SDOT> {
    pub fn detect() -> Option<Self> {
        (!HAS_SDOT || std::arch::is_aarch64_feature_detected!("dotprod")).then_some(Self(()))
    }
}

implement_operators!(NeonVector, vaddq_f32, vsubq_f32, vmulq_f32, vdivq_f32);

impl Vector for NeonVector {
    implement_lane_operations! {
        mul_add(a, b, c) vfmaq_f32(c, a, b);
        max(a, b) vmaxq_f32(a, b);
        max_integers(a, b) cast(vmaxq_s32(cast(a), cast(b)));
        add_integers(a, b) cast(vaddq_s32(cast(a), cast(b)));
        convert_integers(a) vcvtq_f32_s32(cast(a));
        and(a, b) cast(vandq_u32(cast(a), cast(b)));
        or(a, b) cast(vorrq_u32(cast(a), cast(b)));
        shift_left(a; bit_count: i32) cast(vshlq_u32(cast(a), vdupq_n_s32(bit_count)));
        look_up_bytes(a; table: [u8; 16]) cast(vqtbl1q_u8(cast(table), cast(a)));
    }

    #[inline(always)]
    fn to_lanes(self) -> Lanes {
        cast(self.0)
    }

    #[inline(always)]
    fn swap_lanes(self, distance: usize) -> Self {
        let mut registers = self.0;
        unroll!(index < 4, {
            let register = self.0[index];
            // SAFETY: every aarch64 CPU has NEON.
            registers[index] = unsafe {
                match distance {
                    1 => vrev64q_f32(register),
                    2 => vextq_f32::<2>(register, register),
                    _ => self.0[index ^ (distance / 4)],
                }
            };
        });
        Self(registers)
    }

    #[inline(always)]
    fn narrow_to_bytes(self) -> [i8; LANE_COUNT] {
        let [a, b, c, d]: [uint16x8_t; 4] = cast(self.0);
        // SAFETY: every aarch64 CPU has NEON.
        unsafe { cast(vuzp1q_u8(cast(vuzp1q_u16(a, b)), cast(vuzp1q_u16(c, d)))) }
    }
}

impl<const HAS_SDOT: bool> Simd for Neon<HAS_SDOT> {
    type Vector = NeonVector;
    const TILE_TOKENS: usize = if HAS_SDOT { 3 } else { 2 };
    const HAS_WIDE_TILES: bool = false;

    #[inline(always)]
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T {
        #[inline(never)]
        fn call_function<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        #[inline(never)]
        #[target_feature(enable = "dotprod")]
        fn call_function_with_sdot<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        if HAS_SDOT {
            // SAFETY: `detect` has checked the feature.
            unsafe { call_function_with_sdot(function) }
        } else {
            call_function(function)
        }
    }

    #[inline(always)]
    fn load(self, lanes: &Lanes) -> NeonVector {
        NeonVector(cast(*lanes))
    }

    #[inline(always)]
    fn splat(self, value: f32) -> NeonVector {
        // SAFETY: every aarch64 CPU has NEON.
        NeonVector([unsafe { vdupq_n_f32(value) }; 4])
    }

    #[inline(always)]
    fn load_f16(self, bits: &[u16; LANE_COUNT]) -> NeonVector {
        let ([low, high], a, b, c, d): ([uint16x8_t; 2], _, _, _, _);
        [low, high] = cast(*bits);
        // SAFETY: the assembly only uses its register operands. Its intrinsics are unstable.
        unsafe {
            asm!(
                "fcvtl {a:v}.4s, {low:v}.4h",
                "fcvtl2 {b:v}.4s, {low:v}.8h",
                "fcvtl {c:v}.4s, {high:v}.4h",
                "fcvtl2 {d:v}.4s, {high:v}.8h",
                a = out(vreg) a, b = out(vreg) b, c = out(vreg) c, d = out(vreg) d,
                low = in(vreg) low, high = in(vreg) high,
                options(pure, nomem, nostack, preserves_flags),
            );
        }
        NeonVector([a, b, c, d])
    }

    /// Every encoding is a signed byte here.
    #[inline(always)]
    fn add_run_products<const RUNS: usize, const PANELS: usize, const TOKENS: usize>(
        self,
        sums: &mut [[NeonVector; PANELS]; TOKENS],
        _: Encoding,
        load_quad: impl Fn(usize, usize, usize) -> NeonVector,
        inputs: [&Input<RUNS>; TOKENS],
        runs: Range<usize>,
    ) {
        unroll!(panel < PANELS, {
            unroll!(register < 4, {
                let mut pair_sums: [[int16x8_t; 2]; TOKENS] = [cast([0_i16; 16]); TOKENS];
                unroll!(offset < runs.end - runs.start, {
                    let (run, mut codes) = (runs.start + offset, [self.splat(0.0).0[0]; 4]);
                    unroll!(quad < 4, {
                        codes[quad] = load_quad(panel, run, quad).0[register]
                    });
                    for token in 0..TOKENS {
                        let sum = &mut sums[token][panel].0[register];
                        let input = cast(inputs[token].runs[run]);
                        if HAS_SDOT {
                            // SAFETY: `detect` has checked the feature.
                            *sum = unsafe { add_dot_products(*sum, codes, input) };
                            continue;
                        }
                        let [low, high] = add_widening_products(pair_sums[token], codes, input);
                        pair_sums[token] = [low, high];
                        if run + 1 == runs.end {
                            // SAFETY: every aarch64 CPU has NEON.
                            *sum = unsafe { cast(vpadalq_s16(cast(*sum), vpaddq_s16(low, high))) };
                        }
                    }
                });
            });
        });
    }

    #[inline(always)]
    fn prefetch(self, line: *const Line) {
        // SAFETY: a prefetch does not fault.
        unsafe {
            asm!("prfm pldl2keep, [{0}]", in(reg) line, options(readonly, nostack, preserves_flags))
        }
    }
}

#[inline]
#[target_feature(enable = "dotprod")]
fn add_dot_products(
    mut sum: float32x4_t,
    codes: [float32x4_t; 4],
    input: int32x4_t,
) -> float32x4_t {
    macro_rules! add_quads {
        ($($quad:literal)*) => {$(
            // SAFETY: the assembly only uses its register operands. Its intrinsic is unstable.
            unsafe {
                asm!(
                    concat!("sdot {0:v}.4s, {1:v}.16b, {2:v}.4b[", $quad, "]"),
                    inout(vreg) sum, in(vreg) codes[$quad], in(vreg) input,
                    options(pure, nomem, nostack, preserves_flags),
                )
            }
        )*};
    }
    add_quads!(0 1 2 3);
    sum
}

/// A 16-bit lane accumulates half a set of each run, whose bound excludes overflow.
#[inline(always)]
fn add_widening_products(
    [mut low, mut high]: [int16x8_t; 2],
    codes: [float32x4_t; 4],
    input: int32x4_t,
) -> [int16x8_t; 2] {
    // SAFETY: every aarch64 CPU has NEON.
    unsafe {
        let columns: [int8x16_t; 4] = cast([
            vdupq_laneq_s32::<0>(input),
            vdupq_laneq_s32::<1>(input),
            vdupq_laneq_s32::<2>(input),
            vdupq_laneq_s32::<3>(input),
        ]);
        unroll!(quad < 4, {
            let codes = cast(codes[quad]);
            low = vmlal_s8(low, vget_low_s8(codes), vget_low_s8(columns[quad]));
            high = vmlal_high_s8(high, codes, columns[quad]);
        });
        [low, high]
    }
}
