//! The specification of every other instruction set.

use std::array::from_fn;
use std::ops::{Add, Div, Mul, Range, Sub};

use half::f16;

use super::{BYTE_BIAS, Encoding, LANE_COUNT, Lanes, Simd, Vector};
use crate::quantize::Input;

#[derive(Clone, Copy)]
pub struct Scalar;

#[derive(Clone, Copy)]
pub struct ScalarVector(Lanes);

impl ScalarVector {
    fn combine_floats(self, other: Self, combine: impl Fn(f32, f32) -> f32) -> Self {
        Self(from_fn(|lane| combine(self.0[lane], other.0[lane])))
    }

    fn combine_integers(self, other: Self, combine: impl Fn(i32, i32) -> i32) -> Self {
        self.combine_floats(other, |left, right| {
            bytemuck::cast(combine(bytemuck::cast(left), bytemuck::cast(right)))
        })
    }
}

macro_rules! implement_scalar_operators {
    ($($trait:ident $name:ident),*) => {$(
        impl $trait for ScalarVector {
            type Output = Self;

            fn $name(self, other: Self) -> Self {
                self.combine_floats(other, f32::$name)
            }
        }
    )*};
}
implement_scalar_operators!(Add add, Sub sub, Mul mul, Div div);

impl Vector for ScalarVector {
    fn to_lanes(self) -> Lanes {
        self.0
    }

    #[inline(never)]
    fn mul_add(self, factor: Self, addend: Self) -> Self {
        Self(from_fn(|lane| {
            self.0[lane].mul_add(factor.0[lane], addend.0[lane])
        }))
    }

    fn max(self, other: Self) -> Self {
        self.combine_floats(other, f32::max)
    }

    fn max_integers(self, other: Self) -> Self {
        self.combine_integers(other, i32::max)
    }

    fn add_integers(self, other: Self) -> Self {
        self.combine_integers(other, i32::wrapping_add)
    }

    fn convert_integers(self) -> Self {
        Self(self.0.map(|lane| lane.to_bits() as i32 as f32))
    }

    fn and(self, other: Self) -> Self {
        self.combine_integers(other, |left, right| left & right)
    }

    fn or(self, other: Self) -> Self {
        self.combine_integers(other, |left, right| left | right)
    }

    fn shift_left(self, bit_count: i32) -> Self {
        let (left_count, right_count) = (bit_count.max(0), (-bit_count).max(0));
        Self((self.0).map(|lane| f32::from_bits(lane.to_bits() << left_count >> right_count)))
    }

    fn swap_lanes(self, distance: usize) -> Self {
        Self(from_fn(|lane| self.0[lane ^ distance]))
    }

    #[inline(never)]
    fn look_up_bytes(self, table: [u8; 16]) -> Self {
        let bytes = self.to_line().0.map(|byte| table[usize::from(byte)]);
        Self(bytemuck::cast(bytes))
    }

    fn narrow_to_bytes(self) -> [i8; LANE_COUNT] {
        self.0.map(|lane| lane.to_bits() as i8)
    }
}

impl Simd for Scalar {
    type Vector = ScalarVector;
    const TILE_TOKENS: usize = 1;
    const HAS_WIDE_TILES: bool = false;

    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T {
        function()
    }

    fn load(self, lanes: &Lanes) -> ScalarVector {
        ScalarVector(*lanes)
    }

    fn splat(self, value: f32) -> ScalarVector {
        ScalarVector([value; LANE_COUNT])
    }

    #[inline(never)]
    fn load_f16(self, bits: &[u16; LANE_COUNT]) -> ScalarVector {
        ScalarVector(bits.map(|bits| f16::from_bits(bits).to_f32()))
    }

    fn add_run_products<const RUNS: usize, const PANELS: usize, const TOKENS: usize>(
        self,
        sums: &mut [[ScalarVector; PANELS]; TOKENS],
        encoding: Encoding,
        load_quad: impl Fn(usize, usize, usize) -> ScalarVector,
        inputs: [&Input<RUNS>; TOKENS],
        runs: Range<usize>,
    ) {
        let bias = u8::from(encoding == Encoding::Biased) * BYTE_BIAS;
        for (sums, input) in sums.iter_mut().zip(inputs) {
            for (panel, sum) in sums.iter_mut().enumerate() {
                for run in runs.clone() {
                    for (quad, columns) in input.runs[run].as_chunks().0.iter().enumerate() {
                        *sum = sum.add_integers(multiply_quad(
                            load_quad(panel, run, quad),
                            bias,
                            columns,
                        ));
                    }
                }
            }
        }
    }
}

#[inline(never)]
fn multiply_quad(quad: ScalarVector, bias: u8, columns: &[i8; 4]) -> ScalarVector {
    ScalarVector(quad.0.map(|row| {
        let products = (row.to_le_bytes().into_iter().zip(columns))
            .map(|(byte, &input)| i32::from((byte ^ bias) as i8) * i32::from(input));
        bytemuck::cast(products.sum::<i32>())
    }))
}
