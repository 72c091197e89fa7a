//! Quantized weight matrices, rearranged into tiles of 32 rows.
//!
//! A tile is a sequence of groups of 32 columns. A group has the code planes of two panels of 16
//! rows, and then one line per f16 parameter.

use std::ops::Range;

use half::f16;

use crate::quantize::Input;
use crate::simd::{BYTE_BIAS, Encoding, LANE_COUNT, Lanes, Line, Simd, Vector};

pub const GROUP_COLUMNS: usize = 32;
pub const TILE_ROWS: usize = 2 * LANE_COUNT;
/// The values of IQ4_NL's codes.
const NONLINEAR_VALUES: [i8; 16] = [
    -127, -104, -83, -65, -49, -35, -22, -10, 1, 13, 25, 38, 53, 69, 89, 113,
];

pub type Activations = Input<2>;
/// One token's products with the rows of a tile.
pub type TileOutput = [Lanes; 2];

/// How a code and the parameters `p0` and `p1` of its row and group give a weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// `code * p0`, with a signed code.
    Signed8,
    /// `NONLINEAR_VALUES[code] * p0`.
    Nonlinear4,
    /// `(code - 8) * p0`.
    Centered4,
    /// `(code - 16) * p0`.
    Centered5,
    /// `(code - 32) * p0` for 16 columns, and `(code - 32) * p1` for the next 16.
    Centered6,
    /// `code * p0 + p1`.
    Offset4,
    Offset5,
    /// What `unpack_tile` writes: a byte per code, and an f32 scale and offset per row.
    Unpacked,
    /// The same with a scale and an offset for each run of 16 columns.
    UnpackedRuns,
}

impl Format {
    pub const ALL: [Self; 9] = [
        Self::Signed8,
        Self::Nonlinear4,
        Self::Centered4,
        Self::Centered5,
        Self::Centered6,
        Self::Offset4,
        Self::Offset5,
        Self::Unpacked,
        Self::UnpackedRuns,
    ];

    /// Also the number of planes per panel.
    pub const fn count_code_bits(self) -> usize {
        match self {
            Self::Signed8 | Self::Unpacked | Self::UnpackedRuns => 8,
            Self::Nonlinear4 | Self::Centered4 | Self::Offset4 => 4,
            Self::Centered5 | Self::Offset5 => 5,
            Self::Centered6 => 6,
        }
    }

    const fn count_parameter_lines(self) -> usize {
        match self {
            Self::Centered6 | Self::Offset4 | Self::Offset5 => 2,
            Self::Unpacked => 4,
            Self::UnpackedRuns => 8,
            _ => 1,
        }
    }

    pub const fn count_group_lines(self) -> usize {
        2 * self.count_code_bits() + self.count_parameter_lines()
    }

    const fn has_run_scales(self) -> bool {
        matches!(self, Self::Centered6 | Self::UnpackedRuns)
    }

    const fn get_encoding(self) -> Encoding {
        match self {
            Self::Signed8 | Self::Nonlinear4 => Encoding::Biased,
            _ => Encoding::Small,
        }
    }

    /// Writes one row of a zeroed group.
    pub fn pack_row(
        self,
        group: &mut [Line],
        row: usize,
        codes: &[u8; GROUP_COLUMNS],
        parameters: [f16; 2],
    ) {
        let quads: [u32; 8] = bytemuck::cast(*codes);
        let mut words = [0; 8];
        for (index, quad) in quads.into_iter().enumerate() {
            let (run, run_index) = (index / 4, index % 4);
            match self.count_code_bits() {
                8 => words[index] = quad ^ u32::from_ne_bytes([BYTE_BIAS; 4]),
                bit_count => {
                    words[run_index] |= (quad & 0x0f0f_0f0f) << (4 * run);
                    match bit_count {
                        5 => words[4] |= (quad >> 4 & 0x0101_0101) << index,
                        6 => words[4 + run] |= (quad >> 4 & 0x0303_0303) << (2 * run_index),
                        _ => {}
                    }
                }
            }
        }
        let plane_count = self.count_code_bits();
        let (planes, parameter_lines) = group.split_at_mut(2 * plane_count);
        let planes = &mut planes[row / LANE_COUNT * plane_count..][..plane_count];
        for (plane, word) in planes.iter_mut().zip(words) {
            plane.0.as_chunks_mut().0[row % LANE_COUNT] = word.to_le_bytes();
        }
        for (line, parameter) in parameter_lines.iter_mut().zip(parameters) {
            line.0.as_chunks_mut().0[row] = parameter.to_le_bytes();
        }
    }

    /// Returns the codes of columns `16 * run + 4 * quad` onward, in this format's encoding.
    #[inline(always)]
    fn load_quad<S: Simd>(self, simd: S, planes: &[Line], run: usize, quad: usize) -> S::Vector {
        if self.count_code_bits() == 8 {
            return simd.load_line(&planes[4 * run + quad]);
        }
        let nibbles = simd.load_line(&planes[quad]).shift_left(-4 * run as i32);
        let nibbles = nibbles.and(simd.splat_bits(0x0f0f_0f0f));
        let (plane, first_bit, mask) = match self {
            Self::Nonlinear4 => {
                let mut table = [0; 16];
                for index in 0..16 {
                    table[index] = NONLINEAR_VALUES[index] as u8 ^ BYTE_BIAS;
                }
                return nibbles.look_up_bytes(table);
            }
            Self::Centered5 | Self::Offset5 => (4, 4 * run + quad, 0x1010_1010),
            Self::Centered6 => (4 + run, 2 * quad, 0x3030_3030),
            _ => return nibbles,
        };
        let high_bits = simd
            .load_line(&planes[plane])
            .shift_left(4 - first_bit as i32);
        nibbles.or(high_bits.and(simd.splat_bits(mask)))
    }

    /// Returns the scale of a run's codes, and what is added to each scaled code.
    #[inline(always)]
    fn load_parameters<S: Simd>(
        self,
        simd: S,
        group: &[Line],
        panel: usize,
        run: usize,
    ) -> (S::Vector, S::Vector) {
        let run = if self.has_run_scales() { run } else { 0 };
        if matches!(self, Self::Unpacked | Self::UnpackedRuns) {
            let lines = &group[16 + 4 * run + 2 * panel..];
            return (simd.load_line(&lines[0]), simd.load_line(&lines[1]));
        }
        let lines: &[[[u16; LANE_COUNT]; 2]] =
            bytemuck::cast_slice(&group[2 * self.count_code_bits()..]);
        let scale = simd.load_f16(&lines[run][panel]);
        let offset = match self {
            Self::Signed8 | Self::Nonlinear4 => simd.splat(0.0),
            Self::Offset4 | Self::Offset5 => simd.load_f16(&lines[1][panel]),
            _ => scale * simd.splat(-(1 << (self.count_code_bits() - 1)) as f32),
        };
        (scale, offset)
    }
}

#[derive(Clone)]
pub struct Matrix {
    pub format: Format,
    /// The last tile is padded with rows of zeros.
    pub row_count: usize,
    pub column_count: usize,
    /// The index of its first line in the model's weights.
    pub first_line: usize,
}

impl Matrix {
    pub fn count_tiles(&self) -> usize {
        self.row_count.div_ceil(TILE_ROWS)
    }

    pub fn count_groups(&self) -> usize {
        self.column_count / GROUP_COLUMNS
    }

    /// Returns the lines of `tiles` in the model's weights.
    #[inline(always)]
    pub fn locate_tiles(&self, tiles: Range<usize>) -> Range<usize> {
        let tile_lines = self.count_groups() * self.format.count_group_lines();
        self.first_line + tiles.start * tile_lines..self.first_line + tiles.end * tile_lines
    }

    #[inline(always)]
    pub fn dequantize_row<S: Simd>(
        &self,
        simd: S,
        weights: &[Line],
        row: usize,
        output: &mut [Lanes],
    ) {
        let (format, tile, panel) = (self.format, row / TILE_ROWS, row % TILE_ROWS / LANE_COUNT);
        let groups = weights[self.locate_tiles(tile..tile + 1)].chunks(format.count_group_lines());
        let bias = u8::from(format.get_encoding() == Encoding::Biased) * BYTE_BIAS;
        for (group, runs) in groups.zip(output.as_chunks_mut::<2>().0) {
            let (planes, lane) = (&group[panel * format.count_code_bits()..], row % LANE_COUNT);
            for (run, output) in runs.iter_mut().enumerate() {
                let (scale, offset) = format.load_parameters(simd, group, panel, run);
                let (scale, offset) = (scale.to_lanes()[lane], offset.to_lanes()[lane]);
                for (quad, output) in output.as_chunks_mut::<4>().0.iter_mut().enumerate() {
                    let codes = format.load_quad(simd, planes, run, quad).to_lanes()[lane];
                    *output = (codes.to_le_bytes())
                        .map(|code| f32::from((code ^ bias) as i8) * scale + offset);
                }
            }
        }
    }
}

/// Returns an equivalent tile that is faster to multiply, in `buffer`, or else `tile` itself.
#[inline(never)]
pub fn unpack_tile<'a, S: Simd>(
    simd: S,
    format: Format,
    tile: &'a [Line],
    buffer: &'a mut Vec<Line>,
) -> (Format, &'a [Line]) {
    macro_rules! dispatch_format {
        ($($format:ident)*) => {
            match format {
                $(Format::$format => vectorize!(simd, unpack_groups(simd, Format::$format, tile, buffer)),)*
                _ => return (format, tile),
            }
        };
    }
    (
        dispatch_format!(Centered4 Centered5 Centered6 Offset4 Offset5),
        buffer,
    )
}

#[inline(always)]
fn unpack_groups<S: Simd>(
    simd: S,
    format: Format,
    tile: &[Line],
    buffer: &mut Vec<Line>,
) -> Format {
    let (unpacked, run_count) = match format.has_run_scales() {
        true => (Format::UnpackedRuns, 2),
        false => (Format::Unpacked, 1),
    };
    let groups = tile.chunks_exact(format.count_group_lines());
    buffer.resize(groups.len() * unpacked.count_group_lines(), Line::ZERO);
    for (group, output) in groups.zip(buffer.chunks_exact_mut(unpacked.count_group_lines())) {
        unroll!(panel < 2, {
            let planes = &group[panel * format.count_code_bits()..];
            unroll!(run < 2, {
                unroll!(quad < 4, {
                    output[8 * panel + 4 * run + quad] =
                        format.load_quad(simd, planes, run, quad).to_line();
                });
                if run < run_count {
                    let (scale, offset) = format.load_parameters(simd, group, panel, run);
                    output[16 + 4 * run + 2 * panel] = scale.to_line();
                    output[17 + 4 * run + 2 * panel] = offset.to_line();
                }
            });
        });
    }
    unpacked
}

/// Multiplies one tile with as many rows of `inputs` as `output` has elements, at most
/// `S::TILE_TOKENS`. Meanwhile it prefetches `upcoming_lines`.
#[inline(never)]
pub fn multiply_tile<S: Simd>(
    simd: S,
    format: Format,
    tile: &[Line],
    inputs: &[Activations],
    upcoming_lines: &[Line],
    output: &mut [TileOutput],
) {
    macro_rules! dispatch_format {
        ($($index:literal)*) => {
            match format as usize {
                $($index => dispatch_tokens!(S, output.len(), TOKENS => vectorize!(simd, {
                    // One token leaves registers for both panels, and reads the tile in order.
                    if const { S::HAS_WIDE_TILES || TOKENS == 1 } {
                        multiply_panels::<S, $index, 2, TOKENS>(simd, tile, 0, inputs, upcoming_lines, output);
                    } else {
                        for panel in 0..2 {
                            let half = upcoming_lines.len() / 2;
                            let upcoming_lines = &upcoming_lines[panel * half..][..half];
                            multiply_panels::<S, $index, 1, TOKENS>(simd, tile, panel, inputs, upcoming_lines, output);
                        }
                    }
                })),)*
                _ => unreachable!("{format:?} has no kernel"),
            }
        };
    }
    dispatch_format!(0 1 2 3 4 5 6 7 8)
}

/// Integer sums are exact, and each row accumulates its groups in ascending order in its own lane.
/// So the shape of a tile cannot change a result.
#[inline(always)]
fn multiply_panels<S: Simd, const FORMAT: usize, const PANELS: usize, const TOKENS: usize>(
    simd: S,
    tile: &[Line],
    first_panel: usize,
    inputs: &[Activations],
    upcoming_lines: &[Line],
    output: &mut [TileOutput],
) {
    let format = const { Format::ALL[FORMAT] };
    let (plane_count, encoding) = (format.count_code_bits(), format.get_encoding());
    let group_count = tile.len() / format.count_group_lines();
    let mut rows = [&inputs[..group_count]; TOKENS];
    for token in 0..TOKENS {
        rows[token] = &inputs[token * group_count..][..group_count];
    }
    let prefetch_count = upcoming_lines.len().div_ceil(group_count);
    let zeros = [[simd.splat(0.0); PANELS]; TOKENS];
    let mut totals = zeros;
    for (index, group) in (0..group_count).zip(tile.chunks_exact(format.count_group_lines())) {
        for line in index * prefetch_count..(index + 1) * prefetch_count {
            simd.prefetch(upcoming_lines.as_ptr().wrapping_add(line));
        }
        let planes = &group[first_panel * plane_count..][..PANELS * plane_count];
        let mut inputs = [&rows[0][index]; TOKENS];
        for token in 0..TOKENS {
            inputs[token] = &rows[token][index];
        }
        let mut sums = zeros;
        unroll!(run < 2, {
            if format.has_run_scales() {
                sums = zeros;
            }
            let runs = match encoding == Encoding::Small && !format.has_run_scales() {
                true => 0..2 * run,
                false => run..run + 1,
            };
            if !runs.is_empty() {
                simd.add_run_products(
                    &mut sums,
                    encoding,
                    #[inline(always)]
                    |panel, run, quad| {
                        format.load_quad(simd, &planes[panel * plane_count..], run, quad)
                    },
                    inputs,
                    runs,
                );
            }
            if run == 1 || format.has_run_scales() {
                unroll!(panel < PANELS, {
                    let (scale, offset) =
                        format.load_parameters(simd, group, first_panel + panel, run);
                    for token in 0..TOKENS {
                        let (input, total) = (inputs[token], &mut totals[token][panel]);
                        let sum = sums[token][panel].convert_integers();
                        *total = sum.mul_add(scale * simd.splat(input.scale), *total);
                        if format.has_run_scales() {
                            *total = offset.mul_add(simd.splat(input.run_sums[run]), *total);
                        } else if encoding == Encoding::Small {
                            *total = offset.mul_add(simd.splat(input.sum), *total);
                        }
                    }
                });
            }
        });
    }
    let output = &mut output[..TOKENS];
    for token in 0..TOKENS {
        for panel in 0..PANELS {
            output[token][first_panel + panel] = totals[token][panel].to_lanes();
        }
    }
}
