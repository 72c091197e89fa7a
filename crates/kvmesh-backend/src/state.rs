//! The keys and values of one sequence.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::cache::{self, MAX_MAGNITUDE, SLICE_TOKENS, count_head_lines};
use crate::model::{Model, SliceRotations};
use crate::pool::Pool;
use crate::simd::{InstructionSet, Lanes, Line, Simd};

/// `State::truncate` can remove this many tokens of the last batch exactly.
pub const MAX_DRAFT_TOKENS: usize = 32;
/// The slices of a task share one pass over the codec's matrices, which exceed a box's CPU cache.
const MAX_TASK_SLICES: usize = 4;

/// One slice's rows before any rounding. For each layer, it has one element per channel.
pub(crate) type RawSlice = Vec<Vec<Lanes>>;

/// A clone shares all complete slices.
#[derive(Clone)]
pub struct State {
    pub(crate) model: Arc<Model>,
    pub(crate) token_count: usize,
    pub(crate) slices: Vec<Arc<Vec<Line>>>,
    /// The last few slices, which include an incomplete one. Lanes from `token_count` on are stale,
    /// but within `MAX_MAGNITUDE`.
    pub(crate) raw_slices: VecDeque<Arc<RawSlice>>,
}

/// Consecutive complete slices of a [`State`], whose memory they share.
pub struct SharedSlices(Vec<Arc<Vec<Line>>>);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ImportError {
    #[error("the slice has {actual} bytes instead of {expected}")]
    WrongSize { expected: usize, actual: usize },
    #[error("layer {layer} of the slice has the invalid scale {scale}")]
    InvalidScale { layer: usize, scale: f32 },
}

impl State {
    pub fn new(model: &Arc<Model>) -> Self {
        Self {
            model: model.clone(),
            token_count: 0,
            slices: Vec::new(),
            raw_slices: VecDeque::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.token_count
    }

    pub fn is_empty(&self) -> bool {
        self.token_count == 0
    }

    /// Includes what it shares with its clones.
    pub fn count_bytes(&self) -> usize {
        let raw_layers = self.raw_slices.iter().flat_map(|slice| slice.iter());
        self.slices.len() * self.model.count_slice_bytes()
            + raw_layers.map(|rows| size_of_val(&rows[..])).sum::<usize>()
    }

    pub(crate) fn get_first_raw_slice(&self) -> usize {
        self.token_count.div_ceil(SLICE_TOKENS) - self.raw_slices.len()
    }

    /// Keeps at most `token_count` tokens, and returns the new length. That is the start of the
    /// slice if the slice's raw rows are gone: see `MAX_DRAFT_TOKENS`.
    pub fn truncate(&mut self, token_count: usize) -> usize {
        let (first_raw_slice, mut token_count) = (
            self.get_first_raw_slice(),
            token_count.min(self.token_count),
        );
        if token_count / SLICE_TOKENS < first_raw_slice {
            token_count -= token_count % SLICE_TOKENS;
        }
        self.token_count = token_count;
        self.slices.truncate(token_count / SLICE_TOKENS);
        match token_count % SLICE_TOKENS {
            0 => self.raw_slices.clear(),
            _ => self
                .raw_slices
                .truncate(self.slices.len() + 1 - first_raw_slice),
        }
        token_count
    }

    pub fn share_slices(&self, slice_indexes: std::ops::Range<usize>) -> SharedSlices {
        SharedSlices(self.slices[slice_indexes].into())
    }

    /// `slices` are from a state of the same model, and start at this state's length.
    pub fn append_shared(&mut self, slices: &SharedSlices) {
        (slices.0.iter()).for_each(|slice| self.push_slice(slice.clone()));
    }

    /// Returns a complete slice in a form that every architecture imports.
    pub fn export_slice(&self, slice_index: usize) -> Vec<u8> {
        let mut lines = self.slices[slice_index].to_vec();
        for (layer, shape) in self.model.layers().iter().enumerate() {
            (lines[self.model.locate_layer(layer)].chunks_mut(count_head_lines(shape.head_size)))
                .for_each(cache::toggle_key_bias);
        }
        bytemuck::cast_slice(&lines).to_vec()
    }

    /// Appends an exported slice. The length must be a multiple of `SLICE_TOKENS`.
    pub fn import_slice(&mut self, bytes: &[u8]) -> Result<(), ImportError> {
        let (expected, actual) = (self.model.count_slice_bytes(), bytes.len());
        if actual != expected {
            return Err(ImportError::WrongSize { expected, actual });
        }
        let mut lines = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(Line));
        for (layer, shape) in self.model.layers().iter().enumerate() {
            for head in
                lines[self.model.locate_layer(layer)].chunks_mut(count_head_lines(shape.head_size))
            {
                if let Some(scale) = cache::find_invalid_scale(head) {
                    return Err(ImportError::InvalidScale { layer, scale });
                }
                cache::toggle_key_bias(head);
            }
        }
        self.push_slice(lines);
        Ok(())
    }

    /// Appends `slice_count` slices, or none after an error. `write_slices` runs in parallel, with
    /// an offset and the writers of up to `MAX_TASK_SLICES` slices from there on.
    /// The length must be a multiple of `SLICE_TOKENS`.
    pub fn append_slices<E: Send>(
        &mut self,
        instruction_set: InstructionSet,
        pool: &mut Pool,
        slice_count: usize,
        write_slices: impl Fn(usize, &mut [SliceWriter]) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let task_slices = (slice_count.div_ceil(pool.thread_count())).clamp(1, MAX_TASK_SLICES);
        let offsets = (0..slice_count).step_by(task_slices);
        let mut results = Vec::from_iter(offsets.map(|_| Ok(Vec::new())));
        pool.for_each_item(&mut results, |task_index, result| {
            let offsets = task_index * task_slices..slice_count.min((task_index + 1) * task_slices);
            let mut writers = Vec::from_iter(offsets.clone().map(|offset| {
                SliceWriter::new(&self.model, instruction_set, self.slices.len() + offset)
            }));
            *result = write_slices(offsets.start, &mut writers)
                .map(|()| writers.into_iter().map(|writer| writer.lines).collect());
        });
        let results = results.into_iter().collect::<Result<Vec<_>, E>>()?;
        for lines in results.into_iter().flatten() {
            self.push_slice(lines);
        }
        Ok(())
    }

    fn push_slice(&mut self, lines: impl Into<Arc<Vec<Line>>>) {
        let token_count = self.token_count;
        assert!(
            token_count.is_multiple_of(SLICE_TOKENS),
            "cannot append a slice after {token_count} tokens"
        );
        self.raw_slices.clear();
        self.slices.push(lines.into());
        self.token_count += SLICE_TOKENS;
    }
}

/// Quantizes the rows of one slice, exactly as an evaluation does.
pub struct SliceWriter<'a> {
    model: &'a Model,
    instruction_set: InstructionSet,
    rotations: SliceRotations<'a>,
    lines: Vec<Line>,
}

impl<'a> SliceWriter<'a> {
    fn new(model: &'a Model, instruction_set: InstructionSet, slice_index: usize) -> Self {
        Self {
            model,
            instruction_set,
            rotations: SliceRotations::new(model, slice_index),
            lines: vec![Line::ZERO; model.count_slice_lines()],
        }
    }

    /// `rows` has one element per channel, with one lane per token: the keys before RoPE, and then
    /// the values. Magnitudes above 1e10, and NaN, are written as 0.
    pub fn write_layer(&mut self, layer: usize, rows: &[[f32; SLICE_TOKENS]]) {
        dispatch!(self.instruction_set, simd => {
            write_layer(simd, self.model, layer, &self.rotations, rows, &mut self.lines)
        })
    }
}

pub(crate) fn write_layer<S: Simd>(
    simd: S,
    model: &Model,
    layer: usize,
    rotations: &SliceRotations,
    rows: &[Lanes],
    slice: &mut [Line],
) {
    let shape = &model.layers()[layer];
    assert_eq!(
        rows.len(),
        shape.count_state_channels(),
        "channels of layer {layer}"
    );
    if !vectorize!(simd, crate::rows::is_bounded(simd, rows, MAX_MAGNITUDE)) {
        let replace_value = |value: f32| {
            if value.abs() <= MAX_MAGNITUDE {
                value
            } else {
                0.0
            }
        };
        let rows = Vec::from_iter(rows.iter().map(|lanes| lanes.map(replace_value)));
        return write_layer(simd, model, layer, rotations, &rows, slice);
    }
    let (keys, values) = rows.split_at(rows.len() / 2);
    let heads = slice[model.locate_layer(layer)].chunks_mut(count_head_lines(shape.head_size));
    for ((keys, values), head) in (keys
        .chunks(shape.head_size)
        .zip(values.chunks(shape.head_size)))
    .zip(heads)
    {
        cache::write_head(simd, rotations.get(layer), keys, values, head);
    }
}
