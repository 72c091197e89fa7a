//! The codec's part of a session: rounding during a prefill, and decoding for an import.
//!
//! A coded slice is a slice header and one record per token.

use std::ops::Range;

use bytes::Bytes;
use kvmesh_codec::{Codec, Encoder, MalformedRecord, TILE_TOKENS, split_records};

use crate::ffi::{Rope, ThreadPool, convert_to_f16};
use crate::state_layout::{Slice, StateLayout, check_slice_header, create_slice};

/// A task reads all matrices once, and its rows should stay in the CPU's cache.
const MAX_TASK_TOKENS: usize = 64;
/// RoPE computes each position's angles once for this many layers, whose keys stay in the cache.
const ROPE_LAYERS: usize = 6;

pub struct CodedState {
    pub codec: Codec,
    /// By position, except for generated tokens. The cache cannot give them back, because its keys
    /// are rotated and rounded to f16.
    pub records: Vec<Bytes>,
    /// The decoded state of the last import, by task. New buffers would cost page faults.
    buffers: Vec<Vec<u16>>,
}

/// The records of consecutive tokens, and their state in llama.cpp's format.
type DecodedPart<'a> = (Vec<Bytes>, &'a [u8]);

impl CodedState {
    pub fn new(codec: Codec) -> Self {
        Self {
            codec,
            records: Vec::new(),
            buffers: Vec::new(),
        }
    }

    pub fn export_slice(&self, range: Range<usize>) -> Bytes {
        create_slice(range.clone(), &self.records[range].concat()).bytes
    }

    /// Decodes `slices`, which continue `self.records`.
    pub fn decode_slices(
        &mut self,
        slices: &[Slice],
        layout: &StateLayout,
        rope: Rope,
        pool: &ThreadPool,
    ) -> Result<Vec<DecodedPart<'_>>, String> {
        let (codec, start) = (&self.codec, self.records.len());
        if !layout.has_f16_shape(codec.layer_count(), codec.channel_count() / 2) {
            return Err("the calibration does not have the shape of the model's state".into());
        }
        let mut records = Vec::new();
        for Slice { range, bytes } in slices {
            let position = start + records.len();
            let data = check_slice_header(bytes, &(position..position + range.len()))?;
            // Without a copy, a record would keep the buffer of a whole block alive.
            let slice_records = split_records(Bytes::copy_from_slice(data), range.len());
            records.extend(slice_records.map_err(|error| format!("slice {range:?}: {error}"))?);
        }
        let tasks = split_tasks(records.len(), pool);
        (self.buffers).resize(self.buffers.len().max(tasks.len()), Vec::new());
        let parts = pool.map_items(tasks.zip(&mut self.buffers), |(range, buffer)| {
            let positions = start + range.start..start + range.end;
            let tensors = layout.prepare_buffer(&positions, buffer);
            decode_records(
                codec,
                &records[range.clone()],
                positions.start,
                rope,
                tensors,
            )?;
            Ok((records[range].to_vec(), bytemuck::cast_slice(buffer)))
        });
        (parts.into_iter().collect::<Result<_, MalformedRecord>>())
            .map_err(|error| format!("slices from position {start} on: {error}"))
    }
}

/// Fills `tensors` with each layer's keys by token, and then each layer's values by channel.
fn decode_records(
    codec: &Codec,
    records: &[Bytes],
    start: usize,
    rope: Rope,
    mut tensors: Vec<&mut [u16]>,
) -> Result<(), MalformedRecord> {
    let (token_count, layer_count) = (records.len(), codec.layer_count());
    let width = codec.channel_count() / 2;
    let (key_tensors, value_tensors) = tensors.split_at_mut(layer_count);
    // By token and layer.
    let mut keys = Vec::new();
    let mut values = vec![0; token_count * width];
    codec.decode_records(records, start, |layer, rows| {
        let first_layer = layer - layer % ROPE_LAYERS;
        let group_length = ROPE_LAYERS.min(layer_count - first_layer);
        keys.resize(token_count * group_length * width, 0.0);
        for (token, row) in rows.chunks_exact(2 * width).enumerate() {
            let (key_row, value_row) = row.split_at(width);
            let key_index = token * group_length + layer - first_layer;
            keys[key_index * width..][..width].copy_from_slice(key_row);
            convert_to_f16(value_row, &mut values[token * width..][..width]);
        }
        transpose::transpose(&values, value_tensors[layer], width, token_count);
        if layer + 1 == first_layer + group_length {
            rope.rotate_keys(&mut keys, start, token_count);
            for (token, key_rows) in keys.chunks_exact(group_length * width).enumerate() {
                for (key_row, tensor) in
                    (key_rows.chunks_exact(width)).zip(&mut key_tensors[first_layer..])
                {
                    convert_to_f16(key_row, &mut tensor[token * width..][..width]);
                }
            }
        }
    })
}

/// Rounds one prefill batch on all threads.
pub struct BatchEncoder<'a> {
    codec: &'a Codec,
    token_count: usize,
    /// One per task.
    encoders: Vec<Encoder<'a>>,
    rounded_layer_count: usize,
}

impl<'a> BatchEncoder<'a> {
    pub fn new(state: &'a CodedState, token_count: usize, pool: &ThreadPool) -> Self {
        let create_encoder = |range: Range<usize>| {
            Encoder::new(&state.codec, state.records.len() + range.start, range.len())
        };
        Self {
            codec: &state.codec,
            token_count,
            encoders: split_tasks(token_count, pool).map(create_encoder).collect(),
            rounded_layer_count: 0,
        }
    }

    /// Leaves the batch's padding, and a layer that does not fit the calibration, unchanged.
    pub fn round_layer(&mut self, keys: &mut [f32], values: &mut [f32], pool: &ThreadPool) {
        let width = self.codec.channel_count() / 2;
        let length = self.token_count * width;
        if let (Some(keys), Some(values)) = (keys.get_mut(..length), values.get_mut(..length))
            && self.rounded_layer_count < self.codec.layer_count()
        {
            let task_length = count_task_tokens(self.token_count, pool) * width;
            let tasks = (keys.chunks_mut(task_length))
                .zip(values.chunks_mut(task_length))
                .zip(&mut self.encoders);
            pool.map_items(tasks, |((keys, values), encoder)| {
                encoder.round_layer(keys, values)
            });
            self.rounded_layer_count += 1;
        }
    }

    pub fn encode_records(self, pool: &ThreadPool) -> Result<Vec<Bytes>, String> {
        if self.rounded_layer_count != self.codec.layer_count() {
            return Err(format!(
                "the calibration has {} layers, but only {} were found in the model's graph",
                self.codec.layer_count(),
                self.rounded_layer_count
            ));
        }
        let records = pool.map_items(self.encoders.iter(), Encoder::encode_records);
        Ok(records.into_iter().flatten().collect())
    }
}

fn count_task_tokens(token_count: usize, pool: &ThreadPool) -> usize {
    // Equally many tasks for each thread.
    let task_count = (token_count.div_ceil(MAX_TASK_TOKENS)).next_multiple_of(pool.thread_count());
    (token_count.div_ceil(task_count)).next_multiple_of(TILE_TOKENS)
}

/// `token_count` must be positive.
fn split_tasks(
    token_count: usize,
    pool: &ThreadPool,
) -> impl ExactSizeIterator<Item = Range<usize>> + use<> {
    let task_tokens = count_task_tokens(token_count, pool);
    let starts = (0..token_count).step_by(task_tokens);
    starts.map(move |start| start..token_count.min(start + task_tokens))
}
