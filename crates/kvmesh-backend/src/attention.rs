//! Attention with 8-bit operands.
//!
//! Positions form aligned segments of 256. Each segment has a softmax of its own, with one scale of
//! probabilities per 64 positions, and segments are merged in ascending order. A masked position
//! contributes exactly 0. So neither later tokens nor the division into tasks change a result.

use std::f32::consts::LOG2_E;
use std::ops::{Add, Range};

use crate::cache::{
    self, FIRST_VALUE_LINE, GROUP_CHANNELS, GROUP_LINES, KEY_SCALE_LINE, MAX_HEAD_SIZE,
    SLICE_TOKENS, count_head_lines,
};
use crate::math::{COARSE_EXP2, FINE_EXP2, compute_exp2, reduce_lanes, transform_channels};
use crate::matrix::Activations;
use crate::model::{AttentionShape, SliceRotations};
use crate::pool::Pool;
use crate::products::get_part;
use crate::quantize::{Input, quantize_groups, quantize_probabilities};
use crate::rope::Rotations;
use crate::rows::quantize_row;
use crate::simd::{Encoding, LANE_COUNT, Lanes, Line, MAX_TILE_TOKENS, Simd, Vector};

const SEGMENT_SLICES: usize = 16;
/// The slices whose probabilities share a scale.
const GROUP_SLICES: usize = 4;
/// Below every score that `cache::MAX_MAGNITUDE` allows.
const MASKED_SCORE: f32 = -1e35;
/// Smaller batches have a task per segment, unless the threads can share the heads evenly.
const MIN_UNSPLIT_TOKENS: usize = 48;

pub type QueryGroup = Input<4>;

/// Rotates and quantizes the heads of the token at `position`, which overwrites `row`.
#[inline(always)]
pub fn quantize_queries<S: Simd>(
    simd: S,
    shape: &AttentionShape,
    rotations: Option<&Rotations>,
    position: usize,
    row: &mut [Lanes],
    output: &mut [QueryGroup],
) {
    if let Some(rotations) = rotations {
        for head in row.chunks_mut(shape.head_size / LANE_COUNT) {
            rotations.rotate_token(simd, position % SLICE_TOKENS, head);
        }
    }
    for channels in row.as_chunks_mut().0 {
        transform_group(simd, channels, 1.0);
    }
    quantize_groups(
        simd,
        row.as_chunks().0,
        #[inline(always)]
        |index, mut group| {
            group.scale *= shape.scale * (LOG2_E / GROUP_CHANNELS as f32);
            output[index] = group;
        },
    );
}

#[inline(always)]
fn transform_group<S: Simd>(simd: S, channels: &mut [Lanes; 4], factor: f32) {
    let mut vectors = load_channels(simd, channels);
    transform_channels(simd, &mut vectors);
    for index in 0..4 {
        channels[index] = (vectors[index] * simd.splat(factor)).to_lanes();
    }
}

#[inline(always)]
fn load_channels<S: Simd>(simd: S, [a, b, c, d]: &[Lanes; 4]) -> [S::Vector; 4] {
    [simd.load(a), simd.load(b), simd.load(c), simd.load(d)]
}

/// One layer's attention for consecutive tokens.
pub struct Attention<'a> {
    pub shape: &'a AttentionShape,
    pub layer: usize,
    pub positions: Range<usize>,
    /// By token, head and group of channels.
    pub queries: &'a [QueryGroup],
    /// This layer's lines of each complete slice.
    pub slices: &'a [&'a [Line]],
    /// The rows and the rotations of each slice of `positions`. A token attends to these for its
    /// own slice, because the complete slice may be rounded by later tokens' arrival.
    pub raw_rows: &'a [&'a [Lanes]],
    pub rotations: &'a [SliceRotations<'a>],
}

/// The queries of one slice that share a key head, and some of their segments.
struct Task<'a> {
    key_head: usize,
    positions: Range<usize>,
    segments: Range<usize>,
    /// A partial result for each token and head: see `merge_partial`.
    partials: &'a mut [Lanes],
}

/// Adds a partial result to another. Each has the unnormalized output, then a vector with the
/// denominator in every lane, and then one with the largest score.
#[inline(always)]
fn merge_partial<S: Simd>(simd: S, target: &mut [Lanes], source: &[Lanes]) {
    let last = target.len() - 1;
    let (old_max, new_max) = (simd.load(&target[last]), simd.load(&source[last]));
    let max = old_max.max(new_max);
    let old_factor = compute_exp2(simd, FINE_EXP2, old_max - max);
    let new_factor = compute_exp2(simd, FINE_EXP2, new_max - max);
    for (target, source) in target[..last].iter_mut().zip(source) {
        *target = (simd
            .load(source)
            .mul_add(new_factor, simd.load(target) * old_factor))
        .to_lanes();
    }
    target[last] = max.to_lanes();
}

impl Attention<'_> {
    fn get_first_visible(&self, position: usize) -> usize {
        (self.shape.window).map_or(0, |window| (position + 1).saturating_sub(window))
    }

    fn count_partial_vectors(&self) -> usize {
        self.shape.head_size / LANE_COUNT + 2
    }

    fn count_heads_per_key(&self) -> usize {
        self.shape.head_count / self.shape.key_head_count
    }

    /// Writes the quantized heads of each token. `buffer` is scratch space.
    pub fn compute<S: Simd>(
        &self,
        simd: S,
        pool: &mut Pool,
        buffer: &mut Vec<Line>,
        output: &mut [Activations],
    ) {
        let Range { start, end } = self.positions;
        let (key_head_count, thread_count) = (self.shape.key_head_count, pool.thread_count());
        let is_split =
            end - start < MIN_UNSPLIT_TOKENS && !key_head_count.is_multiple_of(thread_count);
        let token_vectors = self.count_heads_per_key() * self.count_partial_vectors();
        // For each slice: its tokens, their segments, and the number of segments per task.
        let slices = Vec::from_iter((start / SLICE_TOKENS..end.div_ceil(SLICE_TOKENS)).map(
            |slice| {
                let positions =
                    start.max(slice * SLICE_TOKENS)..end.min((slice + 1) * SLICE_TOKENS);
                let first_slice = self.get_first_visible(positions.start) / SLICE_TOKENS;
                let segments = first_slice / SEGMENT_SLICES..slice / SEGMENT_SLICES + 1;
                let task_count = if is_split { segments.len() } else { 1 };
                (positions, segments, task_count)
            },
        ));
        let token_count: usize = slices
            .iter()
            .map(|(positions, _, task_count)| positions.len() * task_count)
            .sum();
        buffer.resize(
            buffer
                .len()
                .max(token_count * key_head_count * token_vectors),
            Line::ZERO,
        );
        let (mut partials, mut tasks) = (bytemuck::cast_slice_mut::<_, Lanes>(buffer), Vec::new());
        for (positions, segments, task_count) in &slices {
            for index in 0..key_head_count * task_count {
                let part = get_part(segments.len(), *task_count, index % task_count);
                tasks.push(Task {
                    key_head: index / task_count,
                    positions: positions.clone(),
                    segments: segments.start + part.start..segments.start + part.end,
                    partials: partials
                        .split_off_mut(..positions.len() * token_vectors)
                        .expect("the buffer has all tasks"),
                });
            }
        }
        // With few queries memory is the limit, and a thread prefetches across consecutive tasks.
        let sequence_count = match end - start {
            ..=MAX_TILE_TOKENS => thread_count * slices.len(),
            _ => thread_count * 8,
        };
        let sequence_length = tasks.len().div_ceil(sequence_count);
        pool.for_each_item(
            &mut Vec::from_iter(tasks.chunks_mut(sequence_length)),
            |_, tasks| {
                let mut tasks = &mut **tasks;
                for head in self.list_heads(&tasks[0], tasks[0].segments.start) {
                    head.iter().for_each(|line| simd.prefetch(line));
                }
                let mut scratch = Scratch::new();
                while let Some(task) = tasks.split_off_first_mut() {
                    self.run_task(simd, task, tasks.first(), &mut scratch);
                }
            },
        );

        let (mut tasks, mut output, mut merges) = (&tasks[..], output, Vec::new());
        let token_groups = self.shape.head_count * self.shape.head_size / (2 * LANE_COUNT);
        for (positions, _, task_count) in &slices {
            let slice_tasks = tasks
                .split_off(..key_head_count * task_count)
                .expect("each slice has its tasks");
            let rows = output
                .split_off_mut(..positions.len() * token_groups)
                .expect("the output has all tokens");
            let task_tokens = (end - start).div_ceil(2 * thread_count);
            let parts = rows.chunks_mut(task_tokens * token_groups).enumerate();
            merges.extend(parts.map(|(index, rows)| (slice_tasks, task_tokens * index, rows)));
        }
        pool.for_each_item(&mut merges, |_, (tasks, first_token, rows)| {
            // Each head's partial result overlaps the next head.
            let mut buffer = vec![Line::ZERO; 2 * token_groups + 2];
            let heads = bytemuck::cast_slice_mut(&mut buffer);
            for (token, row) in (*first_token..).zip(rows.chunks_mut(token_groups)) {
                vectorize!(simd, self.merge_heads(simd, tasks, token, heads));
                vectorize!(simd, quantize_row(simd, &heads[..2 * token_groups], row));
            }
        });
    }

    /// `tasks` are those of the token's slice, and `token` counts from their first position.
    #[inline(always)]
    fn merge_heads<S: Simd>(&self, simd: S, tasks: &[Task], token: usize, mut heads: &mut [Lanes]) {
        let (vector_count, heads_per_key) =
            (self.count_partial_vectors(), self.count_heads_per_key());
        for tasks in tasks.chunks(tasks.len() / self.shape.key_head_count) {
            for query in token * heads_per_key..(token + 1) * heads_per_key {
                let (vectors, merged) = (
                    query * vector_count..(query + 1) * vector_count,
                    &mut heads[..vector_count],
                );
                merged.copy_from_slice(&tasks[0].partials[vectors.clone()]);
                for task in &tasks[1..] {
                    merge_partial(simd, merged, &task.partials[vectors.clone()]);
                }
                let factor = (1.0 / GROUP_CHANNELS as f32) / merged[vector_count - 2][0];
                for channels in merged.as_chunks_mut().0 {
                    transform_group(simd, channels, factor);
                }
                heads = &mut heads[vector_count - 2..];
            }
        }
    }

    /// Returns the slices of `segment` that `task` attends to, in whole groups.
    fn get_slices(&self, task: &Task, segment: usize) -> Range<usize> {
        let first_slice = self.get_first_visible(task.positions.start) / SLICE_TOKENS;
        let end = (task.positions.start / SLICE_TOKENS + 1).next_multiple_of(GROUP_SLICES);
        (first_slice - first_slice % GROUP_SLICES).max(segment * SEGMENT_SLICES)
            ..end.min((segment + 1) * SEGMENT_SLICES)
    }

    /// Returns the task's head in each of those slices that precedes its own, and then empty heads.
    fn list_heads(&self, task: &Task, segment: usize) -> [&[Line]; SEGMENT_SLICES] {
        let (mut heads, head_lines) = (
            [&[][..]; SEGMENT_SLICES],
            count_head_lines(self.shape.head_size),
        );
        let slices =
            &self.slices[self.get_slices(task, segment).start..task.positions.start / SLICE_TOKENS];
        for (head, slice) in heads
            .iter_mut()
            .zip(slices)
            .take(self.get_slices(task, segment).len())
        {
            *head = &slice[task.key_head * head_lines..][..head_lines];
        }
        heads
    }

    fn run_task<S: Simd>(
        &self,
        simd: S,
        task: &mut Task,
        next_task: Option<&Task>,
        scratch: &mut Scratch,
    ) {
        let (head_size, heads_per_key) = (self.shape.head_size, self.count_heads_per_key());
        let (head_lines, group_count) = (count_head_lines(head_size), head_size / GROUP_CHANNELS);
        let own_slice = task.positions.start / SLICE_TOKENS;
        let mut own_head = Vec::new();
        if task.segments.contains(&(own_slice / SEGMENT_SLICES)) {
            let index = own_slice - self.positions.start / SLICE_TOKENS;
            let (rows, rotations) = (self.raw_rows[index], self.rotations[index].get(self.layer));
            let keys = &rows[task.key_head * head_size..][..head_size];
            let values = &rows[rows.len() / 2 + task.key_head * head_size..][..head_size];
            own_head.resize(head_lines, Line::ZERO);
            cache::write_head(simd, rotations, keys, values, &mut own_head);
        }

        let (query_count, vector_count) = (
            task.positions.len() * heads_per_key,
            self.count_partial_vectors(),
        );
        let queries = Vec::from_iter(task.positions.clone().flat_map(|position| {
            let first_head = (position - self.positions.start) * self.shape.head_count
                + task.key_head * heads_per_key;
            let heads = self.queries[first_head * group_count..]
                .chunks(group_count)
                .take(heads_per_key);
            heads.map(move |groups| (groups, self.get_first_visible(position)..position + 1))
        }));
        let pass_count = query_count.div_ceil(S::TILE_TOKENS);
        for segment in task.segments.clone() {
            let (slices, mut heads) = (
                self.get_slices(task, segment),
                self.list_heads(task, segment),
            );
            // The own slice also stands in for later ones, which are masked.
            heads[(own_slice - slices.start).min(slices.len())..].fill(&own_head);
            let upcoming_heads = match next_task {
                _ if segment + 1 < task.segments.end => self.list_heads(task, segment + 1),
                Some(task) => self.list_heads(task, task.segments.start),
                None => Default::default(),
            };
            // Each head is in other pages. This overlaps their TLB misses.
            for head in upcoming_heads {
                if let [first, .., last] = head {
                    simd.prefetch(first);
                    simd.prefetch(last);
                }
            }
            for pass in 0..pass_count {
                let part = get_part(query_count, pass_count, pass);
                Segment {
                    heads: &heads[..slices.len()],
                    first_position: slices.start * SLICE_TOKENS,
                    upcoming_heads: &upcoming_heads[get_part(SEGMENT_SLICES, pass_count, pass)],
                }
                .attend(simd, &queries[part.clone()], scratch);
                let targets = task.partials[part.start * vector_count..part.end * vector_count]
                    .chunks_mut(vector_count);
                vectorize!(simd, {
                    for (target, source) in targets.zip(&scratch.partials) {
                        if segment == task.segments.start {
                            target.copy_from_slice(&source[..vector_count]);
                        } else {
                            merge_partial(simd, target, source);
                        }
                    }
                });
            }
        }
    }
}

/// A query's channels, and the positions that it attends to.
type Query<'a> = (&'a [QueryGroup], Range<usize>);

#[repr(C, align(64))]
struct Scratch {
    scores: [[Lanes; SEGMENT_SLICES]; MAX_TILE_TOKENS],
    partials: [[Lanes; MAX_HEAD_SIZE / LANE_COUNT + 2]; MAX_TILE_TOKENS],
    probabilities: [[Input<GROUP_SLICES>; SEGMENT_SLICES / GROUP_SLICES]; MAX_TILE_TOKENS],
}

impl Scratch {
    fn new() -> Self {
        Self {
            scores: [[[0.0; _]; _]; _],
            partials: [[[0.0; _]; _]; _],
            probabilities: [[Input::ZERO; _]; _],
        }
    }
}

/// One key head's part of a segment, in whole groups of slices.
struct Segment<'a> {
    heads: &'a [&'a [Line]],
    first_position: usize,
    /// Slices are far apart in memory, so the CPU's prefetcher does not find the next one.
    upcoming_heads: &'a [&'a [Line]],
}

impl Segment<'_> {
    /// Leaves each query's partial result in `scratch`.
    fn attend<S: Simd>(&self, simd: S, queries: &[Query], scratch: &mut Scratch) {
        macro_rules! run_kernel {
            ($kernel:ident($($argument:expr),*)) => {
                dispatch_tokens!(S, queries.len(), TOKENS => vectorize!(simd, match const { S::HAS_WIDE_TILES } {
                    true => self.$kernel::<S, 2, TOKENS>($($argument),*),
                    false => self.$kernel::<S, 1, TOKENS>($($argument),*),
                }))
            };
        }
        run_kernel!(compute_scores(simd, queries, scratch));
        vectorize!(simd, self.compute_softmax(simd, queries, scratch));
        run_kernel!(sum_values(simd, scratch));
    }

    #[inline(always)]
    fn compute_scores<S: Simd, const PANELS: usize, const TOKENS: usize>(
        &self,
        simd: S,
        queries: &[Query],
        scratch: &mut Scratch,
    ) {
        let (queries, zeros) = (&queries[..TOKENS], [[simd.splat(0.0); PANELS]; TOKENS]);
        let mut upcoming_heads = &self.upcoming_heads[..self.upcoming_heads.len() / 2];
        for (index, heads) in self.heads.as_chunks::<PANELS>().0.iter().enumerate() {
            if (index * PANELS).is_multiple_of(2) {
                prefetch_next(simd, &mut upcoming_heads);
            }
            let mut totals = zeros;
            for group in 0..queries[0].0.len() {
                let mut keys = [get_group(heads[0], group); PANELS];
                for panel in 0..PANELS {
                    keys[panel] = get_group(heads[panel], group);
                }
                let mut inputs = [&queries[0].0[group]; TOKENS];
                for token in 0..TOKENS {
                    inputs[token] = &queries[token].0[group];
                }
                let mut sums = zeros;
                unroll!(run < 4, {
                    simd.add_products(
                        &mut sums,
                        Encoding::Biased,
                        #[inline(always)]
                        |panel, quad| simd.load_line(&keys[panel][4 * run + quad]),
                        inputs,
                        run,
                    );
                });
                for panel in 0..PANELS {
                    let scale = simd.load_line(&keys[panel][KEY_SCALE_LINE]);
                    for token in 0..TOKENS {
                        let (sum, total) = (
                            sums[token][panel].convert_integers(),
                            &mut totals[token][panel],
                        );
                        *total = sum.mul_add(scale * simd.splat(inputs[token].scale), *total);
                    }
                }
            }
            for token in 0..TOKENS {
                for panel in 0..PANELS {
                    scratch.scores[token][(index * PANELS + panel) % SEGMENT_SLICES] =
                        totals[token][panel].to_lanes();
                }
            }
        }
    }

    /// Quantizes each unnormalized probability times its value's scale.
    #[inline(always)]
    fn compute_softmax<S: Simd>(&self, simd: S, queries: &[Query], scratch: &mut Scratch) {
        let mut maxima = [simd.splat(MASKED_SCORE); MAX_TILE_TOKENS];
        for (((_, visible), scores), max) in
            queries.iter().zip(&mut scratch.scores).zip(&mut maxima)
        {
            let scores = &mut scores[..self.heads.len()];
            let cells = scores.as_flattened_mut();
            let start = visible
                .start
                .saturating_sub(self.first_position)
                .min(cells.len());
            let end = (visible.end - self.first_position).min(cells.len());
            cells[..start].fill(MASKED_SCORE);
            cells[end..].fill(MASKED_SCORE);
            for group in scores.as_chunks().0 {
                let [a, b, c, d] = load_channels(simd, group);
                *max = max.max(a.max(b).max(c.max(d)));
            }
            *max = reduce_lanes!(*max, max);
        }
        let group_count = queries[0].0.len();
        let mut value_scales = [&Line::ZERO; SEGMENT_SLICES];
        for (scales, head) in value_scales.iter_mut().zip(self.heads) {
            *scales = &head[group_count * GROUP_LINES];
        }
        for token in 0..queries.len() {
            let (max, mut sum) = (maxima[token], simd.splat(0.0));
            let scores = scratch.scores[token][..self.heads.len()].as_chunks_mut::<GROUP_SLICES>();
            for (scores, scales) in scores
                .0
                .iter_mut()
                .zip(value_scales.as_chunks::<GROUP_SLICES>().0)
            {
                unroll!(run < GROUP_SLICES, {
                    let exponent = simd.load(&scores[run]) - max;
                    let probability = compute_exp2(simd, COARSE_EXP2, exponent);
                    sum = sum + probability;
                    scores[run] = (probability * simd.load_line(scales[run])).to_lanes();
                });
            }
            let summary =
                &mut scratch.partials[token][group_count * (GROUP_CHANNELS / LANE_COUNT)..];
            summary[0] = reduce_lanes!(sum, add).to_lanes();
            summary[1] = max.to_lanes();
        }
        for (scores, output) in scratch.scores[..queries.len()]
            .iter()
            .zip(&mut scratch.probabilities)
        {
            quantize_probabilities(simd, scores[..self.heads.len()].as_chunks().0, output);
        }
    }

    #[inline(always)]
    fn sum_values<S: Simd, const PANELS: usize, const TOKENS: usize>(
        &self,
        simd: S,
        scratch: &mut Scratch,
    ) {
        let zeros = [[simd.splat(0.0); PANELS]; TOKENS];
        let mut upcoming_heads = &self.upcoming_heads[self.upcoming_heads.len() / 2..];
        for pass in 0..self.heads[0].len() / GROUP_LINES * 4 / PANELS {
            let (first_panel, mut totals) = (pass * PANELS, zeros);
            let first_line = first_panel / 4 * GROUP_LINES + FIRST_VALUE_LINE + first_panel % 4 * 4;
            for (group, heads) in self.heads.as_chunks::<GROUP_SLICES>().0.iter().enumerate() {
                prefetch_next(simd, &mut upcoming_heads);
                let mut inputs = [&scratch.probabilities[0][group]; TOKENS];
                for token in 0..TOKENS {
                    inputs[token] = &scratch.probabilities[token][group];
                }
                let lines = first_line..first_line + 4 * PANELS;
                let mut values = [&heads[0][lines.clone()]; GROUP_SLICES];
                unroll!(run < GROUP_SLICES, {
                    values[run] = &heads[run][lines.clone()]
                });
                let mut sums = zeros;
                unroll!(run < GROUP_SLICES, {
                    simd.add_products(
                        &mut sums,
                        Encoding::Signed,
                        #[inline(always)]
                        |panel, quad| simd.load_line(&values[run][4 * panel + quad]),
                        inputs,
                        run,
                    );
                });
                for token in 0..TOKENS {
                    for panel in 0..PANELS {
                        let (sum, total) = (
                            sums[token][panel].convert_integers(),
                            &mut totals[token][panel],
                        );
                        *total = sum.mul_add(simd.splat(inputs[token].scale), *total);
                    }
                }
            }
            for token in 0..TOKENS {
                for panel in 0..PANELS {
                    scratch.partials[token][first_panel + panel] = totals[token][panel].to_lanes();
                }
            }
        }
    }
}

#[inline(always)]
fn get_group(head: &[Line], group: usize) -> &[Line; GROUP_LINES] {
    &head.as_chunks().0[group]
}

#[inline(always)]
fn prefetch_next<S: Simd>(simd: S, heads: &mut &[&[Line]]) {
    for line in heads.split_off_first().copied().unwrap_or_default() {
        simd.prefetch(line);
    }
}
