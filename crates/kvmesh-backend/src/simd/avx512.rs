//! x86-64 with AVX-512 and VNNI.

use std::arch::x86_64::*;
use std::ops::{Add, Div, Mul, Range, Sub};

use super::vnni::{add_dot_products, compute_corrections};
use super::{Encoding, LANE_COUNT, Lanes, Line, Simd, Vector};
use crate::quantize::Input;

#[derive(Clone, Copy)]
pub struct Avx512(());

#[derive(Clone, Copy)]
pub struct Avx512Vector([__m512; 1]);

impl Avx512 {
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512vnni")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512dq");
        is_supported.then_some(Self(()))
    }
}

#[inline(always)]
fn as_integers(register: __m512) -> __m512i {
    bytemuck::cast(register)
}

#[inline(always)]
fn as_floats(register: __m512i) -> __m512 {
    bytemuck::cast(register)
}

implement_operators!(
    Avx512Vector,
    _mm512_add_ps,
    _mm512_sub_ps,
    _mm512_mul_ps,
    _mm512_div_ps
);

impl Vector for Avx512Vector {
    implement_lane_operations! {
        mul_add(a, b, c) _mm512_fmadd_ps(a, b, c);
        max(a, b) _mm512_max_ps(a, b);
        max_integers(a, b) as_floats(_mm512_max_epi32(as_integers(a), as_integers(b)));
        add_integers(a, b) as_floats(_mm512_add_epi32(as_integers(a), as_integers(b)));
        convert_integers(a) _mm512_cvtepi32_ps(as_integers(a));
        and(a, b) _mm512_and_ps(a, b);
        or(a, b) _mm512_or_ps(a, b);
        shift_left(a; bit_count: i32) as_floats(match bit_count {
            0.. => _mm512_sll_epi32(as_integers(a), _mm_cvtsi32_si128(bit_count)),
            _ => _mm512_srl_epi32(as_integers(a), _mm_cvtsi32_si128(-bit_count)),
        });
        swap_lanes(a; distance: usize) match distance {
            1 => _mm512_permute_ps::<0xb1>(a),
            2 => _mm512_permute_ps::<0x4e>(a),
            4 => _mm512_shuffle_f32x4::<0xb1>(a, a),
            _ => _mm512_shuffle_f32x4::<0x4e>(a, a),
        };
        look_up_bytes(a; table: [u8; 16])
            as_floats(_mm512_shuffle_epi8(bytemuck::cast([table; 4]), as_integers(a)));
    }

    #[inline(always)]
    fn to_lanes(self) -> Lanes {
        bytemuck::cast(self.0)
    }

    #[inline(always)]
    fn narrow_to_bytes(self) -> [i8; LANE_COUNT] {
        // SAFETY: only an `Avx512` value creates a vector.
        bytemuck::cast(unsafe { _mm512_cvtepi32_epi8(as_integers(self.0[0])) })
    }
}

impl Simd for Avx512 {
    type Vector = Avx512Vector;
    const TILE_TOKENS: usize = 6;
    const HAS_WIDE_TILES: bool = true;

    #[inline(always)]
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx512vnni,avx512bw,avx512vl,avx512dq")]
        fn call_function<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        // SAFETY: `detect` has checked the features.
        unsafe { call_function(function) }
    }

    #[inline(always)]
    fn load(self, lanes: &Lanes) -> Avx512Vector {
        // SAFETY: `detect` has checked the features, and the load covers `lanes`.
        Avx512Vector([unsafe { _mm512_loadu_ps(lanes.as_ptr()) }])
    }

    #[inline(always)]
    fn splat(self, value: f32) -> Avx512Vector {
        // SAFETY: `detect` has checked the features.
        Avx512Vector([unsafe { _mm512_set1_ps(value) }])
    }

    #[inline(always)]
    fn load_f16(self, bits: &[u16; LANE_COUNT]) -> Avx512Vector {
        // SAFETY: `detect` has checked the features.
        Avx512Vector([unsafe { _mm512_cvtph_ps(bytemuck::cast(*bits)) }])
    }

    #[inline(always)]
    fn add_run_products<const RUNS: usize, const PANELS: usize, const TOKENS: usize>(
        self,
        sums: &mut [[Avx512Vector; PANELS]; TOKENS],
        encoding: Encoding,
        load_quad: impl Fn(usize, usize, usize) -> Avx512Vector,
        inputs: [&Input<RUNS>; TOKENS],
        runs: Range<usize>,
    ) {
        add_dot_products(
            self,
            sums,
            encoding,
            load_quad,
            inputs,
            runs,
            #[inline(always)]
            |sum, unsigned, signed| {
                let (unsigned, signed) = (as_integers(unsigned.0[0]), as_integers(signed.0[0]));
                // SAFETY: `detect` has checked the features.
                Avx512Vector([as_floats(unsafe {
                    _mm512_dpbusd_epi32(as_integers(sum.0[0]), unsigned, signed)
                })])
            },
        );
    }

    #[inline(always)]
    fn compute_corrections<const RUNS: usize>(self, set_sums: [[i16; 2]; RUNS]) -> [i32; RUNS] {
        compute_corrections(set_sums)
    }

    #[inline(always)]
    fn prefetch(self, line: *const Line) {
        // SAFETY: a prefetch does not fault.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.cast()) }
    }
}
