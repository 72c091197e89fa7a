//! What each instruction set implements, and the shapes of its operands.

use std::ops::Range;

/// The tokens that are processed together. Other counts are padded to a multiple.
pub const TILE_TOKENS: usize = 4;
pub const PANEL_COLUMNS: usize = 16;
pub const GROUP_PAIRS: usize = 8;
pub const GROUP_CHANNELS: usize = 2 * GROUP_PAIRS;

/// A group's rows of a panel as signed bytes. Each pair of rows is interleaved by column.
pub type WeightGroup = [u8; GROUP_CHANNELS * PANEL_COLUMNS];
pub type WideGroup = [i16; GROUP_CHANNELS];
/// Each pair of inputs is repeated, because a 32-bit broadcast is only a load.
pub type NarrowGroup = [[i8; 4]; GROUP_PAIRS];
/// The same groups of channels of each token.
pub type Tile<'a, Group> = [&'a [Group]; TILE_TOKENS];
pub type Sums = [[i32; PANEL_COLUMNS]; TILE_TOKENS];

/// Consecutive groups of channels whose products have 16-bit sums.
pub struct Segment {
    pub groups: Range<usize>,
    /// The sum of each token's inputs.
    pub input_sums: [i16; TILE_TOKENS],
    /// The sum of each token's absolute inputs.
    pub magnitudes: [u16; TILE_TOKENS],
}

/// A value proves that the CPU has the kernel's instructions. Weights are converted to the
/// kernel's layout once, and then used for all tiles.
pub trait Kernel: Copy {
    type WideWeights: Copy + bytemuck::Zeroable;
    type NarrowWeights: Copy + bytemuck::Zeroable;

    /// What is inlined into `function` is compiled for the kernel's instruction set.
    fn run_vectorized(self, function: impl FnOnce()) {
        function();
    }

    /// Starts to load weights from memory.
    fn prefetch_weights(self, _: &[WeightGroup]) {}

    /// Returns the wrapping sum of the inputs, and the sum of their magnitudes up to 255 each.
    #[inline(always)]
    fn sum_group(self, group: &WideGroup) -> (i16, u16) {
        let magnitudes = group.iter().map(|input| input.unsigned_abs().min(255));
        (
            group.iter().copied().fold(0, i16::wrapping_add),
            magnitudes.sum(),
        )
    }

    fn convert_wide_weights(self, weights: &WeightGroup) -> Self::WideWeights;

    fn convert_narrow_weights(self, weights: &WeightGroup) -> Self::NarrowWeights;

    /// Multiplies `tile` by `panel`, which has as many groups.
    fn multiply_wide(self, tile: Tile<WideGroup>, panel: &[Self::WideWeights]) -> Sums;

    /// Adds the products of `tile` and two panels to `sums`. Both have the groups of `segment`.
    /// With 8-bit inputs, an instruction does twice the work of a wide one.
    fn multiply_narrow(
        self,
        segment: &Segment,
        tile: Tile<NarrowGroup>,
        panels: [&[Self::NarrowWeights]; 2],
        sums: &mut [Sums; 2],
    );
}

/// Returns `groups` of each row of `rows`, which is one tile.
#[inline(always)]
pub fn slice_tile<Group>(rows: &[Group], groups: Range<usize>) -> Tile<'_, Group> {
    let get_row = |token: usize| &rows[token * (rows.len() / TILE_TOKENS)..][groups.clone()];
    [get_row(0), get_row(1), get_row(2), get_row(3)]
}
