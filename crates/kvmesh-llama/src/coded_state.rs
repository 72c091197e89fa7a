//! The codec's part of a session: rounding during a prefill, and decoding for an import.
//!
//! A coded slice is a slice header and one record per token.

use std::ops::Range;

use bytes::Bytes;
use kvmesh_codec::{Codec, Encoder, MalformedRecord, TILE_TOKENS, split_records};

use crate::ffi::{Rope, ThreadPool, convert_to_f16};
use crate::state_layout::{Slice, check_slice_header, create_slice};

/// A task reads all matrices once, and its rows should stay in the CPU's cache.
const MAX_TASK_TOKENS: usize = 32;

pub struct CodedState {
    pub codec: Codec,
    /// By position, except for generated tokens. The cache cannot give them back, because its keys
    /// are rotated and rounded to f16.
    pub records: Vec<Bytes>,
}

impl CodedState {
    pub fn export_slice(&self, range: Range<usize>) -> Bytes {
        create_slice(range.clone(), &self.records[range].concat()).bytes
    }

    /// Returns the records of `slices`, which continue `self.records`, and their state as f16.
    pub fn decode_slices(
        &self,
        slices: &[Slice],
        rope: Rope,
        pool: &ThreadPool,
    ) -> Result<(Vec<Bytes>, Vec<Slice>), String> {
        let start = self.records.len();
        let mut records = Vec::new();
        for Slice { range, bytes } in slices {
            let position = start + records.len();
            let data = check_slice_header(bytes, &(position..position + range.len()))?;
            // Without a copy, a record would keep the buffer of a whole block alive.
            let slice_records = split_records(Bytes::copy_from_slice(data), range.len());
            records.extend(slice_records.map_err(|error| format!("slice {range:?}: {error}"))?);
        }
        let decoded_slices = pool.map_items(split_tasks(records.len(), pool), |range| {
            self.decode_records(&records[range.clone()], start + range.start, rope)
        });
        match decoded_slices.into_iter().collect() {
            Ok(decoded_slices) => Ok((records, decoded_slices)),
            Err(error) => Err(format!("slices from position {start} on: {error}")),
        }
    }

    /// The result has each layer's keys by token, and then each layer's values by channel.
    fn decode_records(
        &self,
        records: &[Bytes],
        start: usize,
        rope: Rope,
    ) -> Result<Slice, MalformedRecord> {
        let (token_count, layer_count) = (records.len(), self.codec.layer_count());
        let width = self.codec.channel_count() / 2;
        let layer_length = token_count * width;
        // By token and layer, so that RoPE computes each position's angles once for all layers.
        let mut keys = vec![0.0; layer_count * layer_length];
        let mut data = vec![0; 2 * keys.len()];
        let (key_data, value_data) = data.split_at_mut(keys.len());
        let mut values = vec![0; layer_length];
        self.codec.decode_records(records, start, |layer, rows| {
            for (token, row) in rows.chunks_exact(2 * width).enumerate() {
                let (key_row, value_row) = row.split_at(width);
                keys[(token * layer_count + layer) * width..][..width].copy_from_slice(key_row);
                convert_to_f16(value_row, &mut values[token * width..][..width]);
            }
            let output = &mut value_data[layer * layer_length..][..layer_length];
            transpose::transpose(&values, output, width, token_count);
        })?;
        rope.rotate_keys(&mut keys, start, token_count);
        for (index, key_row) in keys.chunks_exact(width).enumerate() {
            let (token, layer) = (index / layer_count, index % layer_count);
            let offset = layer * layer_length + token * width;
            convert_to_f16(key_row, &mut key_data[offset..][..width]);
        }
        Ok(create_slice(
            start..start + token_count,
            bytemuck::cast_slice(&data),
        ))
    }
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
