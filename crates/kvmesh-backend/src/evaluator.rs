//! The forward pass.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::attention::{Attention, QueryGroup, quantize_queries};
use crate::cache::{GROUP_CHANNELS, MAX_MAGNITUDE, SLICE_TOKENS};
use crate::matrix::{Activations, GROUP_COLUMNS, Matrix};
use crate::model::{Model, SliceRotations};
use crate::pool::Pool;
use crate::products::Operands;
use crate::rows::{RowOperation, add_row, apply_operations, is_bounded, quantize_row};
use crate::simd::{InstructionSet, LANE_COUNT, Lanes, Line, Simd};
use crate::state::{MAX_DRAFT_TOKENS, RawSlice, State, write_layer};

/// Tasks of row operations have at least this many values, which outweighs their dispatch.
const MIN_TASK_VALUES: usize = 2048;

/// Sees or changes the keys and values of a batch, layer by layer in ascending order.
pub trait LayerHook {
    /// Receives the consecutive slices that the batch completes, if any. Each has the rows that
    /// `SliceWriter::write_layer` describes. Later slices attend to what this function leaves.
    fn round_slices(
        &mut self,
        layer: usize,
        first_slice_index: usize,
        slices: &mut [[f32; SLICE_TOKENS]],
        pool: &mut Pool,
    );

    /// Each argument has one row per token of the batch, before RoPE and rounding.
    fn observe_attention(
        &mut self,
        _layer: usize,
        _first_position: usize,
        _queries: &[f32],
        _keys: &[f32],
        _values: &[f32],
    ) {
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvaluateError {
    #[error("the evaluation was interrupted")]
    Interrupted,
    #[error("token {token} is outside the vocabulary of {vocabulary_size} tokens")]
    InvalidToken { token: u32, vocabulary_size: usize },
    #[error("the model's activations overflowed")]
    NonFinite,
}

/// Rows of floats that only ever grow, so that a batch allocates little.
#[derive(Default)]
struct Rows(Vec<Line>);

impl Rows {
    fn get_vectors(&mut self, vector_count: usize) -> &mut [Lanes] {
        bytemuck::cast_slice_mut(get_prefix(&mut self.0, vector_count, Line::ZERO))
    }

    fn get_output(&mut self, matrix: &Matrix, token_count: usize) -> &mut [Lanes] {
        self.get_vectors(token_count * 2 * matrix.count_tiles())
    }
}

fn get_prefix<T: Clone>(vector: &mut Vec<T>, length: usize, value: T) -> &mut [T] {
    if vector.len() < length {
        vector.reserve_exact(length - vector.len());
        vector.resize(length, value);
    }
    &mut vector[..length]
}

#[derive(Default)]
struct Buffers {
    residual: Rows,
    /// The output of the last branch, which `Pass::start_branch` adds to `residual`.
    branch: Rows,
    inputs: Vec<Activations>,
    /// The input of a branch's last matrix.
    hidden: Vec<Activations>,
    projections: [Rows; 3],
    queries: Vec<QueryGroup>,
    raw_rows: Rows,
    rounded_rows: Rows,
    partials: Vec<Line>,
    logits: Rows,
}

pub struct Evaluator {
    model: Arc<Model>,
    instruction_set: InstructionSet,
    pool: Pool,
    buffers: Buffers,
}

impl Evaluator {
    pub fn new(model: Arc<Model>, instruction_set: InstructionSet, thread_count: usize) -> Self {
        let (pool, buffers) = (Pool::new(thread_count), Buffers::default());
        Self {
            model,
            instruction_set,
            pool,
            buffers,
        }
    }

    pub fn pool(&mut self) -> &mut Pool {
        &mut self.pool
    }

    /// Starts with the logits that the last `evaluate` returned.
    pub fn logits(&self) -> &[f32] {
        bytemuck::cast_slice(&self.buffers.logits.0)
    }

    /// Appends `tokens` to `state`, and returns the logits of the last `output_count`, row by row.
    /// `is_interrupted` is polled twice per layer. After an error, `state` is unchanged.
    pub fn evaluate(
        &mut self,
        state: &mut State,
        tokens: &[u32],
        output_count: usize,
        hook: Option<&mut dyn LayerHook>,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<&[f32], EvaluateError> {
        assert!(
            Arc::ptr_eq(&state.model, &self.model),
            "the state belongs to another model"
        );
        assert!(
            output_count <= tokens.len(),
            "{output_count} outputs of {} tokens",
            tokens.len()
        );
        let (model, vocabulary_size) = (&*self.model, self.model.vocabulary_size());
        if let Some(&token) = tokens
            .iter()
            .find(|&&token| token as usize >= vocabulary_size)
        {
            return Err(EvaluateError::InvalidToken {
                token,
                vocabulary_size,
            });
        }
        if tokens.is_empty() {
            return Ok(&[]);
        }
        let positions = state.len()..state.len() + tokens.len();
        let slices = positions.start / SLICE_TOKENS..positions.end.div_ceil(SLICE_TOKENS);
        let draft_start = positions
            .start
            .max(positions.end.saturating_sub(MAX_DRAFT_TOKENS));
        let raw_slice_count = slices.end - draft_start / SLICE_TOKENS;
        // An incomplete slice is extended in place, since its stale lanes are never read.
        let open_slice = (positions.start % SLICE_TOKENS > 0)
            .then(|| state.raw_slices.back_mut())
            .flatten();
        let mut raw_slices = VecDeque::from_iter(
            (0..raw_slice_count.min(slices.len() - usize::from(open_slice.is_some()))).map(|_| {
                let create_rows =
                    |shape: &crate::AttentionShape| vec![[0.0; _]; shape.count_state_channels()];
                Arc::new(RawSlice::from_iter(model.layers().iter().map(create_rows)))
            }),
        );
        let mut new_slices = vec![
            vec![Line::ZERO; model.count_slice_lines()];
            positions.end / SLICE_TOKENS - slices.start
        ];
        let mut raw_targets = Vec::from_iter(open_slice.map(|slice| Some(Arc::make_mut(slice))));
        raw_targets.resize_with(slices.len() - raw_slices.len(), || None);
        raw_targets.extend(raw_slices.iter_mut().map(Arc::get_mut));
        dispatch!(self.instruction_set, simd => Pass {
            simd,
            model,
            pool: &mut self.pool,
            buffers: &mut self.buffers,
            positions: positions.clone(),
            first_token: 0,
            old_slices: &state.slices,
            new_slices: &mut new_slices,
            raw_slices: raw_targets,
            rotations: &Vec::from_iter(slices.map(|slice| SliceRotations::new(model, slice))),
        }
        .run(tokens, output_count, hook, is_interrupted))?;

        if raw_slices.len() < raw_slice_count {
            raw_slices.push_front(
                state
                    .raw_slices
                    .pop_back()
                    .expect("the first slice was open"),
            );
        }
        state.raw_slices = raw_slices;
        state.slices.extend(new_slices.into_iter().map(Arc::new));
        state.token_count = positions.end;
        Ok(&self.logits()[..output_count * vocabulary_size])
    }
}

struct Pass<'a, S> {
    simd: S,
    model: &'a Model,
    pool: &'a mut Pool,
    buffers: &'a mut Buffers,
    positions: Range<usize>,
    /// The last layer computes only the state of the tokens before this one.
    first_token: usize,
    old_slices: &'a [Arc<Vec<Line>>],
    new_slices: &'a mut [Vec<Line>],
    /// For each slice of the batch, where the state keeps its raw rows, if it does.
    raw_slices: Vec<Option<&'a mut RawSlice>>,
    rotations: &'a [SliceRotations<'a>],
}

impl<'a, S: Simd> Pass<'a, S> {
    fn run(
        mut self,
        tokens: &[u32],
        output_count: usize,
        mut hook: Option<&mut dyn LayerHook>,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<(), EvaluateError> {
        let check_interruption = || {
            if is_interrupted() {
                Err(EvaluateError::Interrupted)
            } else {
                Ok(())
            }
        };
        let (simd, network) = (self.simd, &self.model.network);
        self.embed_tokens(tokens);
        let mut branch_operations = &network.embedding.operations;
        for (index, layer) in network.layers.iter().enumerate() {
            check_interruption()?;
            self.start_branch(branch_operations, &layer.attention_norm);
            let is_last = index + 1 == network.layers.len();
            let first_token = if is_last {
                tokens.len() - output_count
            } else {
                0
            };
            self.attend(index, first_token, &mut hook)?;
            if self.count_tokens() == 0 {
                return Ok(());
            }
            check_interruption()?;
            self.finish_branch(&layer.attention_output.matrix);
            self.start_branch(&layer.attention_output.operations, &layer.feed_forward_norm);
            let (token_count, weights) = (self.count_tokens(), self.model.weights());
            let Buffers { inputs, hidden, .. } = &mut *self.buffers;
            let output = get_prefix(
                hidden,
                token_count * layer.down.matrix.count_groups(),
                Activations::ZERO,
            );
            let matrices = [&layer.gate_matrix, &layer.up_matrix];
            Operands {
                weights,
                inputs,
                token_count,
            }
            .multiply_gated(simd, self.pool, layer.gate, matrices, output);
            self.finish_branch(&layer.down.matrix);
            branch_operations = &layer.down.operations;
        }
        self.start_branch(branch_operations, &network.output_norm);
        self.compute_logits()
    }

    fn count_tokens(&self) -> usize {
        self.positions.len() - self.first_token
    }

    fn get_width(&self) -> usize {
        self.model.network.embedding.matrix.column_count
    }

    fn count_task_tokens(&self) -> usize {
        (self.count_tokens().div_ceil(2 * self.pool.thread_count()))
            .max(MIN_TASK_VALUES.div_ceil(self.get_width()))
    }

    fn embed_tokens(&mut self, tokens: &[u32]) {
        let (simd, model, row_vectors) = (self.simd, self.model, self.get_width() / LANE_COUNT);
        self.buffers
            .residual
            .get_vectors(tokens.len() * row_vectors)
            .fill([0.0; _]);
        let rows = self.buffers.branch.get_vectors(tokens.len() * row_vectors);
        self.pool.for_each_item(
            &mut Vec::from_iter(rows.chunks_mut(row_vectors)),
            |index, row| {
                let matrix = &model.network.embedding.matrix;
                vectorize!(
                    simd,
                    matrix.dequantize_row(simd, model.weights(), tokens[index] as usize, row)
                );
            },
        );
    }

    /// Adds the last branch to the residual stream, and quantizes the next one's input.
    fn start_branch(&mut self, branch_operations: &[RowOperation], norm: &[RowOperation]) {
        let (simd, token_count, task_tokens) =
            (self.simd, self.count_tokens(), self.count_task_tokens());
        let (row_vectors, row_groups) = (
            self.get_width() / LANE_COUNT,
            self.get_width() / GROUP_COLUMNS,
        );
        let Buffers {
            residual,
            branch,
            inputs,
            ..
        } = &mut *self.buffers;
        let residual = &mut residual.get_vectors(self.positions.len() * row_vectors)
            [self.first_token * row_vectors..];
        let branch = branch
            .get_vectors(token_count * row_vectors)
            .chunks_mut(task_tokens * row_vectors);
        let inputs = get_prefix(inputs, token_count * row_groups, Activations::ZERO)
            .chunks_mut(task_tokens * row_groups);
        let mut tasks = Vec::from_iter(
            residual
                .chunks_mut(task_tokens * row_vectors)
                .zip(branch)
                .zip(inputs),
        );
        self.pool
            .for_each_item(&mut tasks, |_, ((residual, branch), inputs)| {
                let rows = residual
                    .chunks_mut(row_vectors)
                    .zip(branch.chunks_mut(row_vectors));
                for ((residual, row), inputs) in rows.zip(inputs.chunks_mut(row_groups)) {
                    apply_operations(simd, branch_operations, row);
                    vectorize!(simd, add_row(simd, row, residual));
                    residual.copy_from_slice(row);
                    apply_operations(simd, norm, row);
                    vectorize!(simd, quantize_row(simd, row, inputs));
                }
            });
    }

    /// Multiplies `matrix` with `Buffers::hidden`.
    fn finish_branch(&mut self, matrix: &Matrix) {
        let (token_count, Buffers { hidden, branch, .. }) =
            (self.count_tokens(), &mut *self.buffers);
        let operands = Operands {
            weights: self.model.weights(),
            inputs: hidden,
            token_count,
        };
        operands.multiply(
            self.simd,
            self.pool,
            [(matrix, branch.get_output(matrix, token_count))],
        );
    }

    /// Computes the state of all tokens, and the attention of those from `first_token` on.
    fn attend(
        &mut self,
        index: usize,
        first_token: usize,
        hook: &mut Option<&mut dyn LayerHook>,
    ) -> Result<(), EvaluateError> {
        let (simd, model, rotations) = (self.simd, self.model, self.rotations);
        let (layer, shape) = (&model.network.layers[index], &model.layers()[index]);
        let (Range { start, end }, token_count) = (self.positions.clone(), self.positions.len());
        let (buffers, first_slice) = (&mut *self.buffers, start / SLICE_TOKENS);
        let (channel_count, query_width) = (
            shape.count_state_channels(),
            shape.head_count * shape.head_size,
        );
        let projections = [&layer.query, &layer.key, &layer.value];

        let [queries, keys, values] = &mut buffers.projections;
        let queries = queries.get_output(&layer.query.matrix, token_count);
        let keys = keys.get_output(&layer.key.matrix, token_count);
        let values = values.get_output(&layer.value.matrix, token_count);
        let operands = Operands {
            weights: model.weights(),
            inputs: &buffers.inputs,
            token_count,
        };
        let products = [
            (&layer.query.matrix, &mut *queries),
            (&layer.key.matrix, &mut *keys),
            (&layer.value.matrix, &mut *values),
        ];
        operands.multiply(simd, self.pool, products);

        let spare_rows = buffers
            .raw_rows
            .get_vectors(rotations.len() * channel_count)
            .chunks_mut(channel_count);
        let query_groups = query_width / GROUP_CHANNELS;
        let quantized_queries = get_prefix(
            &mut buffers.queries,
            token_count * query_groups,
            QueryGroup::ZERO,
        );
        let mut remaining = (
            [&mut *queries, &mut *keys, &mut *values],
            &mut *quantized_queries,
        );
        let mut tasks = Vec::new();
        for (slice, (kept, spare)) in
            (first_slice..).zip(self.raw_slices.iter_mut().zip(spare_rows))
        {
            let positions = start.max(slice * SLICE_TOKENS)..end.min((slice + 1) * SLICE_TOKENS);
            let rows = [0, 1, 2].map(|kind| {
                let vector_count =
                    positions.len() * projections[kind].matrix.row_count / LANE_COUNT;
                remaining.0[kind]
                    .split_off_mut(..vector_count)
                    .expect("the rows cover the batch")
            });
            let groups = remaining
                .1
                .split_off_mut(..positions.len() * query_groups)
                .expect("the rows cover the batch");
            let raw_rows = kept.as_mut().map_or(spare, |kept| &mut kept[index]);
            tasks.push((positions, rows, groups, raw_rows));
        }
        let has_overflowed = AtomicBool::new(false);
        self.pool
            .for_each_item(&mut tasks, |offset, (positions, rows, groups, raw_rows)| {
                for (rows, projection) in rows.iter_mut().zip(projections) {
                    apply_operations(simd, &projection.operations, rows);
                    if !vectorize!(simd, is_bounded(simd, rows, MAX_MAGNITUDE)) {
                        return has_overflowed.store(true, Relaxed);
                    }
                }
                for (rows, channels) in rows[1..].iter().zip(raw_rows.chunks_mut(channel_count / 2))
                {
                    for (position, row) in positions
                        .clone()
                        .zip(rows.as_flattened().chunks(channel_count / 2))
                    {
                        for (channel, &value) in channels.iter_mut().zip(row) {
                            channel[position % SLICE_TOKENS] = value;
                        }
                    }
                }
                let mut buffer = vec![Line::ZERO; query_width / LANE_COUNT];
                let row = bytemuck::cast_slice_mut(&mut buffer);
                let rows = rows[0]
                    .chunks(row.len())
                    .zip(groups.chunks_mut(query_groups));
                for (position, (source, groups)) in positions.clone().zip(rows) {
                    row.copy_from_slice(source);
                    vectorize!(
                        simd,
                        quantize_queries(
                            simd,
                            shape,
                            rotations[offset].get(index),
                            position,
                            row,
                            groups
                        )
                    );
                }
            });
        if has_overflowed.into_inner() {
            return Err(EvaluateError::NonFinite);
        }
        let raw_rows = Vec::from_iter(tasks.into_iter().map(|(.., raw_rows)| &*raw_rows));

        let mut final_rows = raw_rows[..self.new_slices.len()].to_vec();
        if let Some(hook) = hook {
            hook.observe_attention(
                index,
                start,
                queries.as_flattened(),
                keys.as_flattened(),
                values.as_flattened(),
            );
            if !final_rows.is_empty() {
                let rounded_rows = buffers
                    .rounded_rows
                    .get_vectors(final_rows.len() * channel_count);
                for (rounded, raw) in rounded_rows.chunks_mut(channel_count).zip(final_rows) {
                    rounded.copy_from_slice(raw);
                }
                hook.round_slices(index, first_slice, rounded_rows, self.pool);
                final_rows = rounded_rows.chunks(channel_count).collect();
            }
        }
        self.pool.for_each_item(self.new_slices, |offset, slice| {
            write_layer(
                simd,
                model,
                index,
                &rotations[offset],
                final_rows[offset],
                slice,
            );
        });

        self.first_token = first_token;
        if first_token < token_count {
            let slices = self
                .old_slices
                .iter()
                .map(|slice| &**slice)
                .chain(&*self.new_slices);
            let skipped_slices = (start + first_token) / SLICE_TOKENS - first_slice;
            let attention = Attention {
                shape,
                layer: index,
                positions: start + first_token..end,
                queries: &quantized_queries[first_token * query_groups..],
                slices: &Vec::from_iter(slices.map(|slice| &slice[model.locate_layer(index)])),
                raw_rows: &raw_rows[skipped_slices..],
                rotations: &rotations[skipped_slices..],
            };
            let group_count = (token_count - first_token) * query_width / GROUP_COLUMNS;
            let output = get_prefix(&mut buffers.hidden, group_count, Activations::ZERO);
            attention.compute(simd, self.pool, &mut buffers.partials, output);
        }
        Ok(())
    }

    fn compute_logits(&mut self) -> Result<(), EvaluateError> {
        let (simd, token_count, output) =
            (self.simd, self.count_tokens(), &self.model.network.output);
        let Buffers { inputs, logits, .. } = &mut *self.buffers;
        // A long draft's logits take 10 MB, which a full context needs.
        if logits.0.len() != token_count * 2 * output.matrix.count_tiles() {
            *logits = Rows::default();
        }
        let logits = logits.get_output(&output.matrix, token_count);
        let operands = Operands {
            weights: self.model.weights(),
            inputs,
            token_count,
        };
        operands.multiply(simd, self.pool, [(&output.matrix, &mut *logits)]);
        let row_vectors = logits.len() / token_count;
        let mut rows = Vec::from_iter(logits.chunks_mut(row_vectors).map(|row| (row, false)));
        self.pool.for_each_item(&mut rows, |_, (row, is_finite)| {
            apply_operations(simd, &output.operations, row);
            *is_finite = vectorize!(simd, is_bounded(simd, row, f32::MAX));
        });
        if !rows.iter().all(|&(_, is_finite)| is_finite) {
            return Err(EvaluateError::NonFinite);
        }
        let (stride, vocabulary_size) = (row_vectors * LANE_COUNT, output.matrix.row_count);
        for token in (1..token_count).filter(|_| stride > vocabulary_size) {
            logits.as_flattened_mut().copy_within(
                token * stride..token * stride + vocabulary_size,
                token * vocabulary_size,
            );
        }
        Ok(())
    }
}
