//! The codec's part of a sequence: rounding each complete slice, and decoding for an import.

use bytes::Bytes;
use kvmesh_backend::{InstructionSet, LayerHook, Model, Pool, State};
use kvmesh_codec::{Codec, Encoder, MalformedRecord, split_records};
use kvmesh_core::block::SLICE_TOKENS;

pub struct CodedState {
    pub codec: Codec,
    /// By slice. The cache cannot give them back, because it rounds them again.
    pub records: Vec<Bytes>,
}

impl CodedState {
    pub fn new(codec: Codec, model: &Model) -> Result<Self, String> {
        let channel_counts =
            (model.layers().iter()).map(|layer| 2 * layer.key_head_count * layer.head_size);
        if !channel_counts.eq(vec![codec.channel_count(); codec.layer_count()]) {
            return Err("the calibration does not have the shape of the model's state".into());
        }
        let records = Vec::new();
        Ok(Self { codec, records })
    }

    pub fn start_batch(&self) -> SliceRounder<'_> {
        SliceRounder {
            codec: &self.codec,
            encoders: Vec::new(),
        }
    }

    /// Appends `records` to `state`, which `self.records` describe.
    pub fn import_slices(
        &mut self,
        records: &[Bytes],
        state: &mut State,
        instruction_set: InstructionSet,
        pool: &mut Pool,
    ) -> Result<(), String> {
        let (codec, start) = (&self.codec, state.len());
        let result = state.append_slices(instruction_set, pool, records.len(), |index, writer| {
            let mut channels = vec![[0.0; SLICE_TOKENS]; codec.channel_count()];
            let token_records = split_records(records[index].clone(), SLICE_TOKENS)?;
            let position = start + index * SLICE_TOKENS;
            codec.decode_records(&token_records, position, |layer, rows| {
                let output = channels.as_flattened_mut();
                transpose::transpose(rows, output, codec.channel_count(), SLICE_TOKENS);
                writer.write_layer(layer, &channels);
            })
        });
        result.map_err(|error: MalformedRecord| error.to_string())?;
        // Without a copy, a record would keep the buffer of a whole block alive.
        (self.records).extend(records.iter().map(|record| Bytes::copy_from_slice(record)));
        Ok(())
    }
}

/// Rounds the slices that one batch completes.
pub struct SliceRounder<'a> {
    codec: &'a Codec,
    /// One per slice.
    encoders: Vec<Encoder<'a>>,
}

impl SliceRounder<'_> {
    pub fn encode_records(self, pool: &mut Pool) -> Vec<Bytes> {
        let mut tasks = Vec::from_iter(self.encoders.iter().map(|encoder| (encoder, Bytes::new())));
        pool.for_each_item(&mut tasks, |_, (encoder, record)| {
            *record = encoder.encode_records().concat().into();
        });
        tasks.into_iter().map(|(_, record)| record).collect()
    }
}

impl LayerHook for SliceRounder<'_> {
    fn round_slices(
        &mut self,
        layer: usize,
        first_slice_index: usize,
        slices: &mut [[f32; SLICE_TOKENS]],
        pool: &mut Pool,
    ) {
        let width = self.codec.channel_count() / 2;
        let slices = slices.chunks_mut(2 * width);
        if layer == 0 {
            let create_encoder =
                |index| Encoder::new(self.codec, index * SLICE_TOKENS, SLICE_TOKENS);
            let indexes = first_slice_index..first_slice_index + slices.len();
            self.encoders = indexes.map(create_encoder).collect();
        }
        let mut tasks = Vec::from_iter(slices.zip(&mut self.encoders));
        pool.for_each_item(&mut tasks, |_, (channels, encoder)| {
            let (keys, values) = channels.split_at_mut(width);
            let halves = [keys.as_flattened_mut(), values.as_flattened_mut()];
            let [mut key_rows, mut value_rows] = halves.each_ref().map(|half| {
                let mut rows = vec![0.0; half.len()];
                transpose::transpose(half, &mut rows, SLICE_TOKENS, width);
                rows
            });
            encoder.round_layer(&mut key_rows, &mut value_rows);
            for (half, rows) in halves.into_iter().zip([key_rows, value_rows]) {
                transpose::transpose(&rows, half, width, SLICE_TOKENS);
            }
        });
    }
}
