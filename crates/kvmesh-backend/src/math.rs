//! Elementary functions, built only from operations that IEEE 754 specifies exactly.

use std::f64::consts::{FRAC_PI_2, LN_2};

use crate::simd::{Simd, Vector};

/// Adding 1.5 * 2^23 rounds a value below 2^22 to an integer, which the low bits then hold.
pub const ROUNDING_BIAS: f32 = 12_582_912.0;

/// Coefficients of 2^x on [-0.5, 0.5] after the constant 1, with a relative error of 1.1e-4.
pub const COARSE_EXP2: [f32; 3] = [0.693_282_9, 0.242_210_96, 0.055_008_93];
/// The same with an error of 3e-7.
pub const FINE_EXP2: [f32; 5] = [
    std::f32::consts::LN_2,
    0.240_222_42,
    0.055_507_336,
    0.009_671_513,
    0.001_326_472_7,
];

/// Returns 2^`exponent` for an `exponent` of at most 127, and exactly 0 from -127 down.
#[inline(always)]
pub fn compute_exp2<S: Simd, const DEGREE: usize>(
    simd: S,
    coefficients: [f32; DEGREE],
    exponent: S::Vector,
) -> S::Vector {
    let exponent = exponent.max(simd.splat(-127.0));
    let biased = exponent + simd.splat(ROUNDING_BIAS);
    let fraction = exponent - (biased - simd.splat(ROUNDING_BIAS));
    let mut power = simd.splat(coefficients[DEGREE - 1]);
    for index in (0..DEGREE - 1).rev() {
        power = power.mul_add(fraction, simd.splat(coefficients[index]));
    }
    (power.mul_add(fraction, simd.splat(1.0))).add_integers(biased.shift_left(23))
}

/// Returns `factor / (1 + 2^-exponent)`.
#[inline(always)]
pub fn multiply_by_sigmoid<S: Simd>(simd: S, factor: S::Vector, exponent: S::Vector) -> S::Vector {
    let negated = simd.splat(0.0) - exponent.max(simd.splat(-60.0));
    factor / (simd.splat(1.0) + compute_exp2(simd, FINE_EXP2, negated))
}

/// Combines all lanes as a binary tree, and leaves the result in each.
macro_rules! reduce_lanes {
    ($vector:expr, $combine:ident) => {{
        let mut vector = $vector;
        unroll!(level < 4, {
            vector = vector.$combine(vector.swap_lanes(8 >> level));
        });
        vector
    }};
}
pub(crate) use reduce_lanes;

/// Applies the Walsh-Hadamard butterflies between the `COUNT` vectors, lane by lane.
#[inline(always)]
pub fn transform_vectors<V: Vector, const COUNT: usize>(vectors: &mut [V; COUNT]) {
    unroll!(level < COUNT.ilog2() as usize, {
        let distance = 1 << level;
        for index in 0..COUNT {
            if index & distance == 0 {
                let (lower, upper) = (vectors[index], vectors[index + distance]);
                (vectors[index], vectors[index + distance]) = (lower + upper, lower - upper);
            }
        }
    });
}

/// The Walsh-Hadamard transform of 64 channels. It spreads outliers over all channels, and
/// multiplies dot products by 64.
#[inline(always)]
pub fn transform_channels<S: Simd>(simd: S, vectors: &mut [S::Vector; 4]) {
    const SIGNS: [[f32; 16]; 4] = {
        let (mut signs, mut index) = ([[1.0; 16]; 4], 0);
        while index < 64 {
            if (index % 16) >> (index / 16) & 1 == 1 {
                signs[index / 16][index % 16] = -1.0;
            }
            index += 1;
        }
        signs
    };
    for vector in vectors.iter_mut() {
        unroll!(level < 4, {
            *vector = vector.mul_add(simd.load(&SIGNS[level]), vector.swap_lanes(1 << level));
        });
    }
    transform_vectors(vectors);
}

/// Returns `base`^`exponent` for a positive normal `base` and a result in the normal range.
pub fn compute_power(base: f64, exponent: f64) -> f64 {
    let mantissa = f64::from_bits(base.to_bits() & ((1 << 52) - 1) | 1023 << 52);
    let ratio = (mantissa - 1.0) / (mantissa + 1.0);
    let series = (0..20).rev().fold(0.0, |sum, n| {
        sum * ratio * ratio + 1.0 / f64::from(2 * n + 1)
    });
    let log2 = ((base.to_bits() >> 52) as f64 - 1023.0 + 2.0 * ratio * series / LN_2) * exponent;
    let integer = log2.floor();
    let remainder = (log2 - integer) * LN_2;
    let power = (1..20)
        .rev()
        .fold(1.0, |sum, n| 1.0 + sum * remainder / f64::from(n));
    power * f64::from_bits(((integer as i64 + 1023) as u64) << 52)
}

/// `angle` must not be negative.
#[inline]
pub fn compute_sin_cos(angle: f64) -> (f32, f32) {
    let quadrant = (angle * FRAC_PI_2.recip() + 0.5) as i64;
    let remainder = angle - quadrant as f64 * FRAC_PI_2;
    let (mut sin, mut cos) = (1.0, 1.0);
    for n in [10.0, 8.0, 6.0, 4.0, 2.0] {
        sin = 1.0 - sin * (remainder * remainder * (1.0 / (n * (n + 1.0))));
        cos = 1.0 - cos * (remainder * remainder * (1.0 / (n * (n - 1.0))));
    }
    let (sin, cos) = ((sin * remainder) as f32, cos as f32);
    [(sin, cos), (cos, -sin), (-sin, -cos), (-cos, sin)][(quadrant & 3) as usize]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::InstructionSet;

    #[test]
    fn exp2_has_its_stated_errors() {
        dispatch!(InstructionSet::detect_all()[0], simd => {
            for exponent in (0..10_000).map(|index| index as f32 * 0.01 - 50.0) {
                let coarse = compute_exp2(simd, COARSE_EXP2, simd.splat(exponent)).to_lanes()[0];
                let fine = compute_exp2(simd, FINE_EXP2, simd.splat(exponent)).to_lanes()[0];
                assert!((coarse / exponent.exp2() - 1.0).abs() < 1.1e-4, "{exponent}");
                assert!((fine / exponent.exp2() - 1.0).abs() < 3e-7, "{exponent}");
            }
            let masked = compute_exp2(simd, COARSE_EXP2, simd.splat(-1e30));
            assert_eq!(masked.to_lanes()[0].to_bits(), 0);
        });
    }

    #[test]
    fn power_sine_and_cosine_are_close_to_the_standard_library() {
        for x in (0..10_000).map(|index| f64::from(index) * 0.01) {
            assert!((compute_power(1e5, -x / 100.0) / 1e5f64.powf(-x / 100.0) - 1.0).abs() < 1e-13);
            let (sin, cos) = compute_sin_cos(x * 321.0);
            assert!((f64::from(sin) - (x * 321.0).sin()).abs() < 1e-7);
            assert!((f64::from(cos) - (x * 321.0).cos()).abs() < 1e-7);
        }
    }
}
