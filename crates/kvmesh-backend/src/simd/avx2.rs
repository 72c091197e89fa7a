//! x86-64 with AVX2, FMA and F16C, and its extension AVX-VNNI, as in an Intel N100.

use std::arch::x86_64::*;
use std::ops::{Add, Div, Mul, Range, Sub};

use super::vnni::{add_dot_products, compute_corrections};
use super::{Encoding, LANE_COUNT, Lanes, Line, Simd, Vector};
use crate::quantize::Input;

#[derive(Clone, Copy)]
pub struct Avx2<const HAS_VNNI: bool>(());

#[derive(Clone, Copy)]
pub struct Avx2Vector([__m256; 2]);

impl<const HAS_VNNI: bool> Avx2<HAS_VNNI> {
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("fma")
            && is_x86_feature_detected!("f16c")
            && (!HAS_VNNI || is_x86_feature_detected!("avxvnni"));
        is_supported.then_some(Self(()))
    }
}

#[inline(always)]
fn as_integers(register: __m256) -> __m256i {
    bytemuck::cast(register)
}

#[inline(always)]
fn as_floats(register: __m256i) -> __m256 {
    bytemuck::cast(register)
}

implement_operators!(
    Avx2Vector,
    _mm256_add_ps,
    _mm256_sub_ps,
    _mm256_mul_ps,
    _mm256_div_ps
);

impl Vector for Avx2Vector {
    implement_lane_operations! {
        mul_add(a, b, c) _mm256_fmadd_ps(a, b, c);
        max(a, b) _mm256_max_ps(a, b);
        max_integers(a, b) as_floats(_mm256_max_epi32(as_integers(a), as_integers(b)));
        add_integers(a, b) as_floats(_mm256_add_epi32(as_integers(a), as_integers(b)));
        convert_integers(a) _mm256_cvtepi32_ps(as_integers(a));
        and(a, b) _mm256_and_ps(a, b);
        or(a, b) _mm256_or_ps(a, b);
        shift_left(a; bit_count: i32) as_floats(match bit_count {
            0.. => _mm256_sll_epi32(as_integers(a), _mm_cvtsi32_si128(bit_count)),
            _ => _mm256_srl_epi32(as_integers(a), _mm_cvtsi32_si128(-bit_count)),
        });
        look_up_bytes(a; table: [u8; 16])
            as_floats(_mm256_shuffle_epi8(bytemuck::cast([table; 2]), as_integers(a)));
    }

    #[inline(always)]
    fn to_lanes(self) -> Lanes {
        bytemuck::cast(self.0)
    }

    #[inline(always)]
    fn swap_lanes(self, distance: usize) -> Self {
        let [low, high] = self.0;
        // SAFETY: only an `Avx2` value creates a vector.
        Self(unsafe {
            match distance {
                1 => [
                    _mm256_permute_ps::<0xb1>(low),
                    _mm256_permute_ps::<0xb1>(high),
                ],
                2 => [
                    _mm256_permute_ps::<0x4e>(low),
                    _mm256_permute_ps::<0x4e>(high),
                ],
                4 => [
                    _mm256_permute2f128_ps::<1>(low, low),
                    _mm256_permute2f128_ps::<1>(high, high),
                ],
                _ => [high, low],
            }
        })
    }

    #[inline(always)]
    fn narrow_to_bytes(self) -> [i8; LANE_COUNT] {
        // SAFETY: only an `Avx2` value creates a vector.
        unsafe {
            let mask = _mm256_set1_epi32(0xff);
            let words = _mm256_packus_epi32(
                _mm256_and_si256(as_integers(self.0[0]), mask),
                _mm256_and_si256(as_integers(self.0[1]), mask),
            );
            let bytes = _mm256_packus_epi16(words, words);
            let order = _mm256_setr_epi32(0, 4, 1, 5, 0, 4, 1, 5);
            bytemuck::cast(_mm256_castsi256_si128(_mm256_permutevar8x32_epi32(
                bytes, order,
            )))
        }
    }
}

impl<const HAS_VNNI: bool> Simd for Avx2<HAS_VNNI> {
    type Vector = Avx2Vector;
    const TILE_TOKENS: usize = if HAS_VNNI { 6 } else { 4 };
    const HAS_WIDE_TILES: bool = false;

    #[inline(always)]
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx2,fma,f16c")]
        fn call_function<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        #[inline(never)]
        #[target_feature(enable = "avx2,fma,f16c,avxvnni")]
        fn call_function_with_vnni<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        // SAFETY: `detect` has checked the features.
        unsafe {
            if HAS_VNNI {
                call_function_with_vnni(function)
            } else {
                call_function(function)
            }
        }
    }

    #[inline(always)]
    fn load(self, lanes: &Lanes) -> Avx2Vector {
        // SAFETY: `detect` has checked the features, and each load covers half of `lanes`.
        unsafe {
            let start = lanes.as_ptr();
            Avx2Vector([_mm256_loadu_ps(start), _mm256_loadu_ps(start.add(8))])
        }
    }

    #[inline(always)]
    fn splat(self, value: f32) -> Avx2Vector {
        // SAFETY: `detect` has checked the features.
        Avx2Vector([unsafe { _mm256_set1_ps(value) }; 2])
    }

    #[inline(always)]
    fn load_f16(self, bits: &[u16; LANE_COUNT]) -> Avx2Vector {
        let [low, high] = bytemuck::cast(*bits);
        // SAFETY: `detect` has checked the features.
        Avx2Vector(unsafe { [_mm256_cvtph_ps(low), _mm256_cvtph_ps(high)] })
    }

    /// Without VNNI, each 16-bit lane accumulates one set of each run, whose bounds exclude saturation and overflow.
    #[inline(always)]
    fn add_run_products<const RUNS: usize, const PANELS: usize, const TOKENS: usize>(
        self,
        sums: &mut [[Avx2Vector; PANELS]; TOKENS],
        encoding: Encoding,
        load_quad: impl Fn(usize, usize, usize) -> Avx2Vector,
        inputs: [&Input<RUNS>; TOKENS],
        runs: Range<usize>,
    ) {
        if HAS_VNNI {
            return add_dot_products(
                self,
                sums,
                encoding,
                load_quad,
                inputs,
                runs,
                #[inline(always)]
                |mut sum, unsigned, signed| {
                    for half in 0..2 {
                        let (unsigned, signed) =
                            (as_integers(unsigned.0[half]), as_integers(signed.0[half]));
                        // SAFETY: `detect` has checked the features.
                        sum.0[half] = as_floats(unsafe {
                            _mm256_dpbusd_avx_epi32(as_integers(sum.0[half]), unsigned, signed)
                        });
                    }
                    sum
                },
            );
        }
        // SAFETY: `detect` has checked the features.
        unsafe {
            unroll!(panel < PANELS, {
                let mut set_sums = [[_mm256_setzero_si256(); 2]; TOKENS];
                unroll_quads!(run in runs, quad, {
                    let codes = load_quad(panel, run, quad).0;
                    for token in 0..TOKENS {
                        let input = _mm256_set1_epi32(inputs[token].get_quad(run, quad));
                        if quad == 0 && encoding == Encoding::Biased {
                            set_sums[token] =
                                [_mm256_set1_epi32(inputs[token].corrections[run]); 2];
                        }
                        for half in 0..2 {
                            let codes = as_integers(codes[half]);
                            let pairs = match encoding {
                                Encoding::Signed => _mm256_maddubs_epi16(input, codes),
                                _ => _mm256_maddubs_epi16(codes, input),
                            };
                            set_sums[token][half] =
                                pin_register(_mm256_add_epi16(set_sums[token][half], pairs));
                        }
                    }
                });
                for token in 0..TOKENS {
                    let ([low, high], ones) = (set_sums[token], _mm256_set1_epi16(1));
                    sums[token][panel] = sums[token][panel].add_integers(Avx2Vector([
                        as_floats(_mm256_madd_epi16(low, ones)),
                        as_floats(_mm256_madd_epi16(high, ones)),
                    ]));
                }
            });
        }
    }

    #[inline(always)]
    fn compute_corrections<const RUNS: usize>(self, set_sums: [[i16; 2]; RUNS]) -> [i32; RUNS] {
        if HAS_VNNI {
            return compute_corrections(set_sums);
        }
        let mut corrections = [0; RUNS];
        for run in 0..RUNS {
            let [even, odd] = set_sums[run];
            corrections[run] = bytemuck::cast([even.wrapping_mul(-128), odd.wrapping_mul(-128)]);
        }
        corrections
    }

    #[inline(always)]
    fn prefetch(self, line: *const Line) {
        // SAFETY: a prefetch does not fault.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.cast()) }
    }
}

/// Keeps LLVM from reassociating integer sums, which would spill the products to the stack.
#[inline]
#[target_feature(enable = "avx2")]
fn pin_register(mut value: __m256i) -> __m256i {
    // SAFETY: the assembly is empty.
    unsafe {
        std::arch::asm!("/* {0} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags))
    };
    value
}
