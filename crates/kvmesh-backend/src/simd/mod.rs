//! Vectors of 16 lanes of 32 bits, with the same results on every instruction set.

/// An unrolled `for $index in 0..$count`, for a count of at most 4.
macro_rules! unroll {
    ($index:ident < $count:expr, $body:block) => { unroll!($index, $count, $body, 0 1 2 3) };
    ($index:ident, $count:expr, $body:block, $($value:literal)*) => {$(
        let $index: usize = $value;
        if $index < $count $body
    )*};
}

/// An unrolled loop over the 4 quads of each of `$runs`.
#[cfg(target_arch = "x86_64")]
macro_rules! unroll_quads {
    ($run:ident in $runs:expr, $quad:ident, $body:block) => {
        unroll!(offset < $runs.end - $runs.start, {
            let $run = $runs.start + offset;
            unroll!($quad < 4, $body);
        })
    };
}

/// Evaluates `$body` in a function of its own, which is compiled for the instruction set `$simd`.
macro_rules! vectorize {
    ($simd:expr, $body:expr) => {
        $simd.vectorize(
            #[inline(always)]
            || $body,
        )
    };
}

/// Evaluates `$body` with `$simd` bound to the implementation that `$instruction_set` selects.
macro_rules! dispatch {
    ($instruction_set:expr, $simd:ident => $body:expr) => {
        match $instruction_set.0 {
            $crate::simd::Variant::Scalar($simd) => $body,
            #[cfg(target_arch = "x86_64")]
            $crate::simd::Variant::Avx2($simd) => $body,
            #[cfg(target_arch = "x86_64")]
            $crate::simd::Variant::AvxVnni($simd) => $body,
            #[cfg(target_arch = "x86_64")]
            $crate::simd::Variant::Avx512($simd) => $body,
            #[cfg(target_arch = "aarch64")]
            $crate::simd::Variant::Neon($simd) => $body,
            #[cfg(target_arch = "aarch64")]
            $crate::simd::Variant::Sdot($simd) => $body,
        }
    };
}

/// Evaluates `$body` with the constant `$tokens` equal to `$count`, which is in
/// `1..=$simd::TILE_TOKENS`.
macro_rules! dispatch_tokens {
    ($simd:ty, $count:expr, $tokens:ident => $body:expr) => {
        dispatch_tokens!($simd, $count, $tokens, $body, 1 2 3 4 5 6)
    };
    ($simd:ty, $count:expr, $tokens:ident, $body:expr, $($value:literal)*) => {
        match $count {
            $($value if const { $value <= <$simd>::TILE_TOKENS } => {
                const $tokens: usize = $value;
                $body
            })*
            count => unreachable!("a tile has {count} tokens"),
        }
    };
}

/// Defines methods of a newtype of an array of registers, from one expression per register. The
/// operands before a semicolon are vectors.
macro_rules! implement_lane_operations {
    ($($name:ident($first:ident $(, $other:ident)* $(; $constant:ident: $type:ty)?) $body:expr;)*) => {$(
        #[inline(always)]
        fn $name(mut self $(, $other: Self)* $(, $constant: $type)?) -> Self {
            for index in 0..self.0.len() {
                let ($first, $($other,)*) = (self.0[index], $($other.0[index],)*);
                // SAFETY: only a `Simd` value creates a vector, and it proves the CPU's features.
                self.0[index] = unsafe { $body };
            }
            self
        }
    )*};
}

macro_rules! implement_operators {
    ($vector:ty, $add:ident, $sub:ident, $mul:ident, $div:ident) => {
        implement_operators!($vector: Add add $add, Sub sub $sub, Mul mul $mul, Div div $div);
    };
    ($vector:ty: $($trait:ident $name:ident $intrinsic:ident),*) => {$(
        impl $trait for $vector {
            type Output = Self;
            implement_lane_operations! { $name(a, b) $intrinsic(a, b); }
        }
    )*};
}

#[cfg(target_arch = "aarch64")]
mod arm;
#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod scalar;
#[cfg(target_arch = "x86_64")]
mod vnni;

use std::ops::{Add, Div, Mul, Range, Sub};

use bytemuck::{Pod, Zeroable};

pub use self::scalar::Scalar;
use crate::quantize::Input;

pub const LANE_COUNT: usize = 16;
pub const MAX_TILE_TOKENS: usize = 6;
/// Is XORed into stored weights and keys. x86-64 multiplies unsigned with signed bytes.
pub const BYTE_BIAS: u8 = if cfg!(target_arch = "x86_64") {
    0x80
} else {
    0
};
const ENVIRONMENT_VARIABLE: &str = "KVMESH_INSTRUCTION_SET";

pub type Lanes = [f32; LANE_COUNT];

/// One vector in memory. As an operand of a product, it is a *quad*: 4 columns of 16 rows, with one
/// row per lane, so that no kernel needs a horizontal sum.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Line(pub [u8; 64]);

impl Line {
    pub const ZERO: Self = Self([0; 64]);
}

/// The meaning of a quad's bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    /// Signed, and XORed with `BYTE_BIAS`.
    Biased,
    /// In `0..64`.
    Small,
    /// Signed. No input may be negative.
    Signed,
}

/// Arithmetic operators treat the lanes as `f32`.
pub trait Vector:
    Copy + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> + Div<Output = Self>
{
    fn to_lanes(self) -> Lanes;
    /// `self * factor + addend`, rounded once.
    fn mul_add(self, factor: Self, addend: Self) -> Self;
    /// The result is unspecified for NaN, and so is the sign of a zero.
    fn max(self, other: Self) -> Self;
    /// Compares the lanes as `i32`, which orders magnitudes and propagates NaN.
    fn max_integers(self, other: Self) -> Self;
    fn add_integers(self, other: Self) -> Self;
    fn convert_integers(self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    /// Shifts each lane left, or logically right by a negative `bit_count`.
    fn shift_left(self, bit_count: i32) -> Self;
    /// Exchanges each lane `i` with lane `i ^ distance`, for a distance of 1, 2, 4 or 8.
    fn swap_lanes(self, distance: usize) -> Self;
    /// Replaces each byte, which must be below 16, with that element of `table`.
    fn look_up_bytes(self, table: [u8; 16]) -> Self;
    /// Returns the low byte of each lane.
    fn narrow_to_bytes(self) -> [i8; LANE_COUNT];

    #[inline(always)]
    fn to_line(self) -> Line {
        bytemuck::cast(self.to_lanes())
    }
}

/// An instruction set. A value proves that the CPU supports it.
pub trait Simd: Copy + Send + Sync {
    type Vector: Vector;
    /// The most tokens whose sums fit the registers. At most `MAX_TILE_TOKENS`.
    const TILE_TOKENS: usize;
    /// Whether they fit for two panels of 16 rows at once.
    const HAS_WIDE_TILES: bool;

    /// Use `vectorize!`.
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T;
    fn load(self, lanes: &Lanes) -> Self::Vector;
    fn splat(self, value: f32) -> Self::Vector;
    fn load_f16(self, bits: &[u16; LANE_COUNT]) -> Self::Vector;

    /// Adds, as `i32`, the dot products of each panel with `runs` of each input. `load_quad` receives
    /// a panel, a run and one of its 4 quads. Only `Encoding::Small` allows two runs instead of one,
    /// because their sets together still fit 16 bits.
    /// With `Encoding::Biased`, the sums are only right after all runs of the inputs.
    fn add_run_products<const RUNS: usize, const PANELS: usize, const TOKENS: usize>(
        self,
        sums: &mut [[Self::Vector; PANELS]; TOKENS],
        encoding: Encoding,
        load_quad: impl Fn(usize, usize, usize) -> Self::Vector,
        inputs: [&Input<RUNS>; TOKENS],
        runs: Range<usize>,
    );

    /// The same for one run.
    #[inline(always)]
    fn add_products<const RUNS: usize, const PANELS: usize, const TOKENS: usize>(
        self,
        sums: &mut [[Self::Vector; PANELS]; TOKENS],
        encoding: Encoding,
        load_quad: impl Fn(usize, usize) -> Self::Vector,
        inputs: [&Input<RUNS>; TOKENS],
        run: usize,
    ) {
        self.add_run_products(
            sums,
            encoding,
            #[inline(always)]
            |panel, _, quad| load_quad(panel, quad),
            inputs,
            run..run + 1,
        );
    }

    /// Returns what `add_products` needs to cancel `BYTE_BIAS`, from the sums of each run's two sets.
    #[inline(always)]
    fn compute_corrections<const RUNS: usize>(self, _set_sums: [[i16; 2]; RUNS]) -> [i32; RUNS] {
        [0; RUNS]
    }

    /// Starts loading `line` into the cache. It may be dangling.
    #[inline(always)]
    fn prefetch(self, _line: *const Line) {}

    #[inline(always)]
    fn load_line(self, line: &Line) -> Self::Vector {
        self.load(bytemuck::cast_ref(line))
    }

    #[inline(always)]
    fn splat_bits(self, bits: u32) -> Self::Vector {
        self.splat(f32::from_bits(bits))
    }

    #[inline(always)]
    fn abs(self, vector: Self::Vector) -> Self::Vector {
        vector.and(self.splat_bits(0x7fff_ffff))
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Variant {
    Scalar(scalar::Scalar),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2<false>),
    #[cfg(target_arch = "x86_64")]
    AvxVnni(avx2::Avx2<true>),
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512),
    #[cfg(target_arch = "aarch64")]
    Neon(arm::Neon<false>),
    #[cfg(target_arch = "aarch64")]
    Sdot(arm::Neon<true>),
}

/// An instruction set that this CPU supports. It affects only the speed.
#[derive(Clone, Copy)]
pub struct InstructionSet(pub(crate) Variant, &'static str);

#[derive(Debug, thiserror::Error)]
#[error("{ENVIRONMENT_VARIABLE} is {requested:?}, but this CPU supports only {}", supported.join(", "))]
pub struct InstructionSetError {
    requested: String,
    supported: Vec<&'static str>,
}

impl InstructionSet {
    /// Returns the instruction sets of this CPU: the scalar specification first, the fastest last.
    pub fn detect_all() -> Vec<Self> {
        let candidates = [
            (Some(Variant::Scalar(scalar::Scalar)), "scalar"),
            #[cfg(target_arch = "x86_64")]
            (avx2::Avx2::detect().map(Variant::Avx2), "avx2"),
            #[cfg(target_arch = "x86_64")]
            (avx2::Avx2::detect().map(Variant::AvxVnni), "avx-vnni"),
            #[cfg(target_arch = "x86_64")]
            (avx512::Avx512::detect().map(Variant::Avx512), "avx512"),
            #[cfg(target_arch = "aarch64")]
            (arm::Neon::detect().map(Variant::Neon), "neon"),
            #[cfg(target_arch = "aarch64")]
            (arm::Neon::detect().map(Variant::Sdot), "sdot"),
        ];
        (candidates.into_iter())
            .filter_map(|(variant, name)| Some(Self(variant?, name)))
            .collect()
    }

    /// Returns the one that `KVMESH_INSTRUCTION_SET` names, or else the fastest.
    pub fn select() -> Result<Self, InstructionSetError> {
        let requested = std::env::var_os(ENVIRONMENT_VARIABLE).unwrap_or_default();
        Self::find_by_name(&requested.to_string_lossy())
    }

    /// An empty name selects the fastest, and `vnni` the fastest with those instructions.
    pub fn find_by_name(name: &str) -> Result<Self, InstructionSetError> {
        let candidates = Self::detect_all();
        (candidates.iter().copied())
            .rfind(|candidate| match name {
                "" => true,
                "vnni" => matches!(candidate.name(), "avx-vnni" | "avx512"),
                _ => candidate.name() == name,
            })
            .ok_or_else(|| InstructionSetError {
                requested: name.to_owned(),
                supported: candidates.iter().map(Self::name).collect(),
            })
    }

    pub fn name(&self) -> &'static str {
        self.1
    }
}

#[test]
fn vnni_selects_the_fastest_kernels_with_those_instructions() {
    let fastest = InstructionSet::find_by_name("").unwrap().name();
    let expected = ["avx-vnni", "avx512"].contains(&fastest).then_some(fastest);
    let actual = InstructionSet::find_by_name("vnni").ok();
    assert_eq!(actual.map(|set| set.name()), expected);
}
