//! A segment's two products on the matrix unit.

use super::{GROUP_SLICES, Query, SEGMENT_SLICES, Scratch, Segment, get_group, prefetch_next};
use crate::cache::{FIRST_VALUE_LINE, GROUP_LINES, KEY_SCALE_LINE};
use crate::products::get_part;
use crate::simd::{AMX_TOKENS, Encoding, InputBlock, InputRows, Simd, TileRegisters, Vector};

#[inline(always)]
pub(super) fn fill_query_blocks(queries: &[Query], pass_count: usize, scratch: &mut Scratch) {
    let group_count = queries[0].0.len();
    scratch
        .query_blocks
        .resize(pass_count * group_count, InputBlock::ZERO);
    for (pass, blocks) in scratch.query_blocks.chunks_mut(group_count).enumerate() {
        for (token, (groups, _)) in queries[get_part(queries.len(), pass_count, pass)]
            .iter()
            .enumerate()
        {
            for (input, block) in groups.iter().zip(&mut *blocks) {
                block.set_token(token, input);
            }
        }
    }
}

impl Segment<'_> {
    /// Like [`Self::attend`], after [`fill_query_blocks`]. A segment's `pass` 0 must come first.
    pub(super) fn attend_with_amx<S: Simd>(
        &self,
        simd: S,
        registers: &TileRegisters,
        queries: &[Query],
        pass: usize,
        scratch: &mut Scratch,
    ) {
        vectorize!(
            simd,
            self.compute_scores_with_amx(simd, registers, pass, scratch)
        );
        if pass == 0 {
            vectorize!(simd, self.copy_values(scratch));
        }
        vectorize!(simd, self.compute_softmax(simd, queries, scratch));
        vectorize!(simd, self.sum_values_with_amx(simd, registers, scratch));
    }

    #[inline(always)]
    fn count_channel_groups(&self) -> usize {
        self.heads[0].len() / GROUP_LINES
    }

    #[inline(always)]
    fn compute_scores_with_amx<S: Simd>(
        &self,
        simd: S,
        registers: &TileRegisters,
        pass: usize,
        scratch: &mut Scratch,
    ) {
        let group_count = self.count_channel_groups();
        let mut upcoming_heads = &self.upcoming_heads[..self.upcoming_heads.len() / 2];
        for group in 0..group_count {
            let input = &scratch.query_blocks[pass * group_count + group];
            registers.multiply_all(
                Encoding::Biased,
                self.heads.len(),
                #[inline(always)]
                |slice| {
                    if slice.is_multiple_of(GROUP_SLICES) {
                        prefetch_next(simd, &mut upcoming_heads);
                    }
                    (input.get_rows(0), &get_group(self.heads[slice], group)[..])
                },
                #[inline(always)]
                |slice, sums| {
                    let scale =
                        simd.load_line(&get_group(self.heads[slice], group)[KEY_SCALE_LINE]);
                    for token in 0..AMX_TOKENS {
                        let score = &mut scratch.scores[token][slice % SEGMENT_SLICES];
                        let total = match group {
                            0 => simd.splat(0.0),
                            _ => simd.load(score),
                        };
                        let sum = (simd.load_line(&sums[token]))
                            .add_integers(simd.splat_bits(input.corrections[token]))
                            .convert_integers();
                        *score = (sum.mul_add(scale * simd.splat(input.scales[token]), total))
                            .to_lanes();
                    }
                },
            );
        }
    }

    #[inline(always)]
    fn copy_values(&self, scratch: &mut Scratch) {
        scratch.value_quads.clear();
        for panel in 0..4 * self.count_channel_groups() {
            for head in self.heads {
                let lines = &get_group(head, panel / 4)[FIRST_VALUE_LINE + panel % 4 * 4..];
                scratch.value_quads.extend_from_slice(&lines[..4]);
            }
        }
    }

    #[inline(always)]
    fn sum_values_with_amx<S: Simd>(
        &self,
        simd: S,
        registers: &TileRegisters,
        scratch: &mut Scratch,
    ) {
        let group_count = self.heads.len() / GROUP_SLICES;
        let mut upcoming_heads = &self.upcoming_heads[self.upcoming_heads.len() / 2..];
        let mut totals = [simd.splat(0.0); AMX_TOKENS];
        // The groups of slices of the next product, and of the next sums with their panel.
        let (mut next_group, mut group, mut panel) = (0, 0, 0);
        registers.multiply_all(
            Encoding::Signed,
            4 * self.count_channel_groups() * group_count,
            #[inline(always)]
            |step| {
                let rows = InputRows::new(&scratch.probabilities, next_group);
                next_group += 1;
                if next_group == group_count {
                    next_group = 0;
                    prefetch_next(simd, &mut upcoming_heads);
                }
                (rows, &scratch.value_quads[4 * GROUP_SLICES * step..])
            },
            #[inline(always)]
            |_, sums| {
                for token in 0..AMX_TOKENS {
                    let scale = simd.splat(scratch.probabilities[token][group].scale);
                    let sum = simd.load_line(&sums[token]).convert_integers();
                    totals[token] = sum.mul_add(scale, totals[token]);
                }
                group += 1;
                if group == group_count {
                    for token in 0..AMX_TOKENS {
                        scratch.partials[token][panel] = totals[token].to_lanes();
                        totals[token] = simd.splat(0.0);
                    }
                    (group, panel) = (0, panel + 1);
                }
            },
        );
    }
}
