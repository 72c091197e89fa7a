//! Products of weight matrices and a batch of activations, divided among threads by tiles.

use std::ops::Range;

use crate::matrix::{Activations, Matrix, TileOutput, multiply_tile};
use crate::pool::{Pool, SharedSlice};
use crate::quantize::quantize_groups;
use crate::rows::Gate;
use crate::simd::{LANE_COUNT, Lanes, Line, MAX_TILE_TOKENS, Simd, Vector};

/// How far the products of one token prefetch ahead. More would reach into another thread's tiles.
const PREFETCH_LINES: usize = 64;
/// A thread gets several tasks only if each has this many groups, times tokens.
const MIN_TASK_GROUPS: usize = 8192;

/// The operands that the matrices of one step share. `inputs` has one row per token.
#[derive(Clone, Copy)]
pub struct Operands<'a> {
    pub weights: &'a [Line],
    pub inputs: &'a [Activations],
    pub token_count: usize,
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

    /// Multiplies a tile with the tokens of one pass, and prefetches that pass's share of what follows.
    #[inline(always)]
    fn run_pass<S: Simd>(
        &self,
        simd: S,
        matrix: &Matrix,
        tile: usize,
        pass: usize,
        output: &mut [TileOutput; MAX_TILE_TOKENS],
    ) -> Range<usize> {
        let (pass_count, lines) = (
            self.count_passes::<S>(),
            matrix.locate_tiles(tile..tile + 1),
        );
        let tokens = get_part(self.token_count, pass_count, pass);
        let distance = if self.token_count == 1 {
            PREFETCH_LINES
        } else {
            lines.len()
        };
        let upcoming_lines = (self.weights.get(lines.start + distance..))
            .and_then(|weights| weights.get(get_part(lines.len(), pass_count, pass)));
        multiply_tile(
            simd,
            matrix.format,
            &self.weights[lines],
            &self.inputs[tokens.start * matrix.count_groups()..],
            upcoming_lines.unwrap_or_default(),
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
                    for (matrix, output) in &products {
                        let row_tiles = matrix.count_tiles();
                        for tile in tiles.start..tiles.end.min(row_tiles) {
                            for pass in 0..self.count_passes::<S>() {
                                let tokens = self.run_pass(simd, matrix, tile, pass, &mut totals);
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
                let mut ups = gates;
                for tile in tiles {
                    for pass in 0..self.count_passes::<S>() {
                        self.run_pass(simd, gate_matrix, tile, pass, &mut gates);
                        let tokens = self.run_pass(simd, up_matrix, tile, pass, &mut ups);
                        for (gates, ups) in gates[..tokens.len()].iter().zip(&mut ups) {
                            for panel in 0..2 {
                                let factor = gate.apply(simd, simd.load(&gates[panel]));
                                ups[panel] = (factor * simd.load(&ups[panel])).to_lanes();
                            }
                        }
                        quantize_groups(
                            simd,
                            &ups[..tokens.len()],
                            #[inline(always)]
                            |offset, group| {
                                let index = (tokens.start + offset) * tile_count + tile;
                                // SAFETY: no other task has this tile.
                                let output = unsafe { output.get_mut(index..index + 1) };
                                output[0] = group;
                            },
                        );
                    }
                }
            })
        });
    }
}
