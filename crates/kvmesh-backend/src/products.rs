//! Products of weight matrices and a batch of activations, divided among threads by tiles.

use std::ops::Range;

use crate::matrix::{Activations, Format, Matrix, TileOutput, multiply_tile, unpack_tile};
use crate::pool::{Pool, SharedSlice};
use crate::quantize::quantize_groups;
use crate::rows::Gate;
use crate::simd::{LANE_COUNT, Lanes, Line, MAX_TILE_TOKENS, Simd, Vector};

/// How far the products of one token prefetch ahead. More would reach into another thread's tiles.
const PREFETCH_LINES: usize = 64;
/// With this many passes over a tile, unpacking its codes once costs less than doing so in each.
const MIN_UNPACKED_PASSES: usize = 4;
/// A thread gets several tasks only if each has this many groups, times tokens.
const MIN_TASK_GROUPS: usize = 8192;

/// The operands that the matrices of one step share. `inputs` has one row per token.
#[derive(Clone, Copy)]
pub struct Operands<'a> {
    pub weights: &'a [Line],
    pub inputs: &'a [Activations],
    pub token_count: usize,
}

struct Tile<'a> {
    format: Format,
    lines: &'a [Line],
    upcoming_lines: &'a [Line],
    group_count: usize,
}

/// Divides `0..count` into `part_count` ranges whose lengths differ by at most 1.
#[inline(always)]
pub fn get_part(count: usize, part_count: usize, part: usize) -> Range<usize> {
    part * count / part_count..(part + 1) * count / part_count
}

impl Operands<'_> {
    /// Long tasks read memory in long streams, and short ones balance the threads.
    fn run_tasks(
        &self,
        pool: &mut Pool,
        tile_count: usize,
        group_count: usize,
        run_task: impl Fn(Range<usize>) + Sync,
    ) {
        let thread_count = pool.thread_count();
        let tasks_per_thread = (self.token_count * group_count * tile_count
            / (MIN_TASK_GROUPS * thread_count))
            .clamp(1, 8);
        let task_count = match thread_count {
            1 => 1,
            _ => tile_count.min(thread_count * tasks_per_thread),
        };
        pool.run_tasks(task_count, &|task| {
            run_task(get_part(tile_count, task_count, task))
        });
    }

    fn count_passes<S: Simd>(&self) -> usize {
        self.token_count.div_ceil(S::TILE_TOKENS)
    }

    #[inline(always)]
    fn prepare_tile<'a, S: Simd>(
        &'a self,
        simd: S,
        matrix: &Matrix,
        tile: usize,
        buffer: &'a mut Vec<Line>,
    ) -> Tile<'a> {
        let range = matrix.locate_tiles(tile..tile + 1);
        let distance = if self.token_count == 1 {
            PREFETCH_LINES
        } else {
            range.len()
        };
        let upcoming_lines = self
            .weights
            .get(range.start + distance..range.end + distance)
            .unwrap_or_default();
        let (format, lines) = match self.count_passes::<S>() {
            MIN_UNPACKED_PASSES.. => unpack_tile(simd, matrix.format, &self.weights[range], buffer),
            _ => (matrix.format, &self.weights[range]),
        };
        Tile {
            format,
            lines,
            upcoming_lines,
            group_count: matrix.count_groups(),
        }
    }

    /// Multiplies a tile with the tokens of one pass, and prefetches that pass's share of what follows.
    #[inline(always)]
    fn run_pass<S: Simd>(
        &self,
        simd: S,
        tile: &Tile,
        pass: usize,
        output: &mut [TileOutput; MAX_TILE_TOKENS],
    ) -> Range<usize> {
        let pass_count = self.count_passes::<S>();
        let tokens = get_part(self.token_count, pass_count, pass);
        multiply_tile(
            simd,
            tile.format,
            tile.lines,
            &self.inputs[tokens.start * tile.group_count..],
            &tile.upcoming_lines[get_part(tile.upcoming_lines.len(), pass_count, pass)],
            &mut output[..tokens.len()],
        );
        tokens
    }

    /// Writes each matrix's products into its output, with one row of whole tiles per token.
    pub fn multiply<S: Simd, const COUNT: usize>(
        &self,
        simd: S,
        pool: &mut Pool,
        products: [(&Matrix, &mut [Lanes]); COUNT],
    ) {
        let products = products
            .map(|(matrix, output)| (matrix, SharedSlice::new(output.as_chunks_mut::<2>().0)));
        let tile_count = products
            .iter()
            .map(|(matrix, _)| matrix.count_tiles())
            .sum();
        self.run_tasks(
            pool,
            tile_count,
            products[0].0.count_groups(),
            |mut tiles| {
                vectorize!(simd, {
                    let mut totals = [[[0.0; LANE_COUNT]; 2]; MAX_TILE_TOKENS];
                    let mut buffer = Vec::new();
                    for (matrix, output) in &products {
                        let row_tiles = matrix.count_tiles();
                        for tile in tiles.start..tiles.end.min(row_tiles) {
                            let weights = self.prepare_tile(simd, matrix, tile, &mut buffer);
                            for pass in 0..self.count_passes::<S>() {
                                let tokens = self.run_pass(simd, &weights, pass, &mut totals);
                                for (token, totals) in tokens.zip(&totals) {
                                    let index = token * row_tiles + tile;
                                    // SAFETY: no other task has this tile.
                                    let output = unsafe { output.get_mut(index..index + 1) };
                                    output[0] = *totals;
                                }
                            }
                        }
                        tiles = tiles.start.saturating_sub(row_tiles)
                            ..tiles.end.saturating_sub(row_tiles);
                    }
                })
            },
        );
    }

    /// Writes `gate(gate_matrix * input) * (up_matrix * input)`. A tile of it is a group of `output`.
    pub fn multiply_gated<S: Simd>(
        &self,
        simd: S,
        pool: &mut Pool,
        gate: Gate,
        [gate_matrix, up_matrix]: [&Matrix; 2],
        output: &mut [Activations],
    ) {
        let (tile_count, output) = (gate_matrix.count_tiles(), SharedSlice::new(output));
        self.run_tasks(pool, tile_count, 2 * gate_matrix.count_groups(), |tiles| {
            vectorize!(simd, {
                let mut gates = [[[0.0; LANE_COUNT]; 2]; MAX_TILE_TOKENS];
                let (mut ups, mut lines) = (gates, vec![Line::ZERO; 2 * self.token_count]);
                let rows: &mut [TileOutput] = bytemuck::cast_slice_mut(&mut lines);
                let (mut gate_buffer, mut up_buffer) = (Vec::new(), Vec::new());
                for tile in tiles {
                    let gate_tile = self.prepare_tile(simd, gate_matrix, tile, &mut gate_buffer);
                    let up_tile = self.prepare_tile(simd, up_matrix, tile, &mut up_buffer);
                    for pass in 0..self.count_passes::<S>() {
                        self.run_pass(simd, &gate_tile, pass, &mut gates);
                        let tokens = self.run_pass(simd, &up_tile, pass, &mut ups);
                        for ((gates, ups), row) in gates.iter().zip(&ups).zip(&mut rows[tokens]) {
                            for panel in 0..2 {
                                let factor = gate.apply(simd, simd.load(&gates[panel]));
                                row[panel] = (factor * simd.load(&ups[panel])).to_lanes();
                            }
                        }
                    }
                    quantize_groups(
                        simd,
                        rows,
                        #[inline(always)]
                        |token, group| {
                            let index = token * tile_count + tile;
                            // SAFETY: no other task has this tile.
                            let output = unsafe { output.get_mut(index..index + 1) };
                            output[0] = group;
                        },
                    );
                }
            })
        });
    }
}
