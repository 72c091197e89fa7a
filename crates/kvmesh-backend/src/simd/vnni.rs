//! Products with VPDPBUSD, at any register width.

use std::ops::Range;

use super::{Encoding, Simd, Vector};
use crate::quantize::Input;

/// `Simd::add_run_products`, from an instruction that takes a sum, unsigned bytes and signed bytes.
#[inline(always)]
pub fn add_dot_products<S: Simd, const RUNS: usize, const PANELS: usize, const TOKENS: usize>(
    simd: S,
    sums: &mut [[S::Vector; PANELS]; TOKENS],
    encoding: Encoding,
    load_quad: impl Fn(usize, usize, usize) -> S::Vector,
    inputs: [&Input<RUNS>; TOKENS],
    runs: Range<usize>,
    add_quad: impl Fn(S::Vector, S::Vector, S::Vector) -> S::Vector,
) {
    if runs.start == 0 && encoding == Encoding::Biased {
        for token in 0..TOKENS {
            let correction = simd.splat_bits(inputs[token].corrections[0] as u32);
            for sum in &mut sums[token] {
                *sum = sum.add_integers(correction);
            }
        }
    }
    unroll_quads!(run in runs, quad, {
        let mut codes = [simd.splat(0.0); PANELS];
        unroll!(panel < PANELS, { codes[panel] = load_quad(panel, run, quad) });
        for token in 0..TOKENS {
            let input = simd.splat_bits(inputs[token].get_quad(run, quad) as u32);
            for panel in 0..PANELS {
                let sum = &mut sums[token][panel];
                *sum = match encoding {
                    Encoding::Signed => add_quad(*sum, input, codes[panel]),
                    _ => add_quad(*sum, codes[panel], input),
                };
            }
        }
    });
}

#[inline(always)]
pub fn compute_corrections<const RUNS: usize>(set_sums: [[i16; 2]; RUNS]) -> [i32; RUNS] {
    let mut corrections = [0; RUNS];
    for [even, odd] in set_sums {
        corrections[0] -= 128 * (i32::from(even) + i32::from(odd));
    }
    corrections
}
