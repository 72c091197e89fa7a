//! The inner loops of the matrix product. Sums wrap, so all kernels agree on every input.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "aarch64")]
mod neon;
mod portable;

#[cfg(target_arch = "x86_64")]
pub use avx2::Avx2 as VectorKernel;
#[cfg(target_arch = "aarch64")]
pub use neon::Neon as VectorKernel;
pub use portable::Portable;

use crate::segment::Segment;

/// The tokens that are processed together. Other counts are padded to a multiple.
pub const TILE_TOKENS: usize = 4;
pub const PANEL_COLUMNS: usize = 16;
pub const GROUP_PAIRS: usize = 8;
pub const GROUP_CHANNELS: usize = 2 * GROUP_PAIRS;

/// Two rows of a panel as signed bytes, interleaved by column.
pub type RowPair = [u8; 2 * PANEL_COLUMNS];
pub type WideGroup = [i16; GROUP_CHANNELS];
/// Each pair of inputs is repeated, because a 32-bit broadcast is only a load.
pub type NarrowGroup = [[i8; 4]; GROUP_PAIRS];
/// The same groups of channels of each token.
pub type Tile<'a, Group> = [&'a [Group]; TILE_TOKENS];
pub type Sums = [[i32; PANEL_COLUMNS]; TILE_TOKENS];

/// A value proves that the CPU has the kernel's instructions. Weights are converted to the
/// kernel's layout once, and then used for all tiles.
pub trait Kernel: Copy {
    type WidePair: Copy;
    type NarrowPair: Copy;

    /// What is inlined into `function` is compiled for the kernel's instruction set.
    fn run_vectorized(self, function: impl FnOnce()) {
        function();
    }

    /// Starts to load weights from memory.
    fn prefetch_pairs(self, _: &[RowPair]) {}

    /// Returns the wrapping sum of the inputs, and the sum of their magnitudes up to 255 each.
    #[inline(always)]
    fn sum_group(self, group: &WideGroup) -> (i16, u16) {
        let magnitudes = group.iter().map(|input| input.unsigned_abs().min(255));
        (
            group.iter().copied().fold(0, i16::wrapping_add),
            magnitudes.sum(),
        )
    }

    fn convert_wide_pair(self, row_pair: &RowPair) -> Self::WidePair;

    fn convert_narrow_pair(self, row_pair: &RowPair) -> Self::NarrowPair;

    /// Multiplies `tile` by `panel`, which has as many groups.
    fn multiply_wide(self, tile: Tile<WideGroup>, panel: &[[Self::WidePair; GROUP_PAIRS]]) -> Sums;

    /// Adds the products of `tile` and two panels to `sums`. Both have the groups of `segment`.
    /// With 8-bit inputs and 16-bit sums, an instruction does twice the work of a wide one.
    fn multiply_narrow(
        self,
        segment: &Segment,
        tile: Tile<NarrowGroup>,
        panels: &[[[Self::NarrowPair; 2]; GROUP_PAIRS]],
        sums: &mut [Sums; 2],
    );
}

/// Evaluates `$body` with `$kernel` bound to the fastest kernel of this CPU.
macro_rules! run_with_kernel {
    (|$kernel:ident| $body:expr) => {
        'dispatch: {
            #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
            if let Some($kernel) = $crate::kernel::VectorKernel::detect() {
                break 'dispatch $crate::kernel::Kernel::run_vectorized(
                    $kernel,
                    #[inline(always)]
                    || $body,
                );
            }
            let $kernel = $crate::kernel::Portable;
            $body
        }
    };
}
pub(crate) use run_with_kernel;

/// Returns `groups` of each row of `rows`, which is one tile.
#[inline(always)]
pub fn slice_tile<Group>(rows: &[Group], groups: std::ops::Range<usize>) -> Tile<'_, Group> {
    let get_row = |token: usize| &rows[token * (rows.len() / TILE_TOKENS)..][groups.clone()];
    [get_row(0), get_row(1), get_row(2), get_row(3)]
}
