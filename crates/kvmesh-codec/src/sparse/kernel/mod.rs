//! The inner loops. [`Portable`] is their specification, and all sums wrap, so every kernel gives
//! the same result for every input.

#[cfg(target_arch = "aarch64")]
mod arm;
#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

use std::hint::black_box;

#[cfg(target_arch = "aarch64")]
pub use arm::Neon as Native;
#[cfg(target_arch = "x86_64")]
pub use avx2::Avx2 as Native;
#[cfg(not(any(target_arch = "aarch64", target_arch = "x86_64")))]
pub use portable::Portable as Native;
pub use portable::Portable;

use super::entropy::{DecoderEntries, EncoderIntervals, WordStream};
use crate::{Channel, SLICE_TOKENS};

/// The predictor has a dense block of weights for some pairs of groups.
pub const GROUP_CHANNELS: usize = 16;
pub const BLOCK_BYTES: usize = GROUP_CHANNELS * GROUP_CHANNELS;
/// AVX2 saturates the sum of two products with unsigned bytes.
pub const MAX_BLOCK_WEIGHT: i8 = 64;
pub const MAX_HEAD_SIZE: usize = 256;
/// The outputs that are computed together.
pub const TILE_OUTPUTS: usize = 4;

pub type Group = [Channel<i16>; GROUP_CHANNELS];
/// Signed bytes, indexed by [`get_block_offset`].
pub type Block = [u8; BLOCK_BYTES];
/// By output, the `i16` weights of two inputs.
pub type TransformTile = [u8; TILE_OUTPUTS * 4];

/// A group's 8-bit inputs, in an order that only its kernel knows.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct PackedGroup([u8; GROUP_CHANNELS * SLICE_TOKENS]);

impl PackedGroup {
    pub const ZERO: Self = Self([0; _]);
}

/// Four consecutive inputs of one output are adjacent.
#[inline(always)]
pub const fn get_block_offset(input: usize, output: usize) -> usize {
    ((output / TILE_OUTPUTS * 4 + input / 4) * TILE_OUTPUTS + output % TILE_OUTPUTS) * 4 + input % 4
}

/// Counts `i16` elements.
pub const fn get_transform_offset(input: usize, output: usize, head_size: usize) -> usize {
    let tile_index = output / TILE_OUTPUTS * (head_size / 2) + input / 2;
    (tile_index * TILE_OUTPUTS + output % TILE_OUTPUTS) * 2 + input % 2
}

/// A value proves that the CPU has the kernel's instructions.
pub trait Kernel: Copy {
    fn detect() -> Option<Self>;

    /// What is inlined into `function` is compiled for the kernel's instruction set.
    #[inline(always)]
    fn run_vectorized<T>(self, function: impl FnOnce() -> T) -> T {
        function()
    }

    /// Rounds away the low bits of `states`, and saturates.
    fn pack_inputs(self, states: &Group, output: &mut PackedGroup);

    /// Adds up the products of each block and the element of `inputs` that `sources` names.
    fn multiply_blocks(
        self,
        inputs: &[PackedGroup],
        sources: &[u16],
        blocks: &[Block],
        weight_sums: &[i16; GROUP_CHANNELS],
        sums: &mut Group,
    );

    /// Multiplies a head by a square matrix, which is indexed by [`get_transform_offset`].
    fn transform_head(
        self,
        inputs: &[Channel<i16>],
        weights: &[TransformTile],
        sums: &mut [Channel<i32>],
    ) {
        Portable.transform_head(inputs, weights, sums);
    }

    /// Decodes one layer, except for its escaped codes.
    fn decode_symbols(
        self,
        stream: &mut WordStream,
        entries: &DecoderEntries,
        table_indexes: &[u8],
        levels: Channel<u8>,
        codes: &mut [Channel<i16>],
    ) {
        Portable.decode_symbols(stream, entries, table_indexes, levels, codes);
    }

    /// Each index wraps at the length of `intervals`.
    #[inline(always)]
    fn gather_intervals(self, intervals: &EncoderIntervals, indexes: Channel<u16>) -> Channel<u32> {
        let mut output = [0; SLICE_TOKENS];
        // `black_box` keeps the scalar lookups apart from the vectorized loops.
        for (interval, &index) in output.iter_mut().zip(black_box(&indexes)) {
            *interval = intervals[usize::from(index) % intervals.len()];
        }
        black_box(output)
    }

    /// Writes the low word of each state whose count is 1 instead of 0, from the last token to the
    /// first, and returns their number. The other `words` are unspecified.
    #[inline(always)]
    fn emit_words(
        self,
        states: Channel<u32>,
        counts: Channel<u32>,
        words: &mut Channel<u16>,
    ) -> usize {
        let mut word_count = 0;
        // No CPU could predict a branch here.
        for (state, count) in black_box(&states).iter().zip(black_box(&counts)).rev() {
            words[word_count % SLICE_TOKENS] = *state as u16;
            word_count += *count as usize;
        }
        word_count
    }
}

#[derive(Clone, Copy)]
pub enum AnyKernel {
    Portable,
    Native(Native),
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512),
}

impl AnyKernel {
    /// Returns the fastest kernel of this CPU.
    pub fn detect() -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(kernel) = Kernel::detect() {
            return Self::Avx512(kernel);
        }
        Self::detect_baseline()
    }

    /// The same without AVX-512.
    pub fn detect_baseline() -> Self {
        Native::detect().map_or(Self::Portable, Self::Native)
    }
}

/// Evaluates `$body` with `$kernel` bound to the concrete type in `$any`.
macro_rules! run_with_kernel {
    ($any:expr, |$kernel:ident| $body:expr) => {
        match $any {
            $crate::sparse::kernel::AnyKernel::Portable => {
                let $kernel = $crate::sparse::kernel::Portable;
                $kernel.run_vectorized(|| $body)
            }
            $crate::sparse::kernel::AnyKernel::Native($kernel) => $kernel.run_vectorized(
                #[inline(always)]
                || $body,
            ),
            #[cfg(target_arch = "x86_64")]
            $crate::sparse::kernel::AnyKernel::Avx512($kernel) => $kernel.run_vectorized(
                #[inline(always)]
                || $body,
            ),
        }
    };
}
pub(crate) use run_with_kernel;
