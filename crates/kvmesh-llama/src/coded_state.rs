//! The codec's part of a sequence: rounding each complete slice, and decoding for an import.

use bytes::Bytes;
use kvmesh_backend::{InstructionSet, LayerHook, Model, Pool, State};
use kvmesh_codec::{Codec, MalformedRecord, SliceEncoder};
use kvmesh_core::block::SLICE_TOKENS;

pub struct CodedState {
    pub codec: Codec,
}

impl CodedState {
    pub fn new(
        codec: Codec,
        model: &Model,
        instruction_set: InstructionSet,
    ) -> Result<Self, String> {
        let channel_counts =
            (model.layers().iter()).map(|layer| 2 * layer.key_head_count * layer.head_size);
        if !channel_counts.eq(vec![codec.channel_count(); codec.layer_count()]) {
            return Err("the calibration does not have the shape of the model's state".into());
        }
        let codec = match instruction_set.name() {
            "scalar" => codec.with_portable_kernel(),
            "avx2" | "avx-vnni" => codec.with_baseline_kernel(),
            _ => codec,
        };
        Ok(Self { codec })
    }

    pub fn start_batch(&self) -> SliceRounder<'_> {
        SliceRounder {
            codec: &self.codec,
            encoders: Vec::new(),
        }
    }

    /// Appends `records` to `state`.
    pub fn import_slices(
        &self,
        records: &[Bytes],
        state: &mut State,
        instruction_set: InstructionSet,
        pool: &mut Pool,
    ) -> Result<(), String> {
        let (codec, first_index) = (&self.codec, state.len() / SLICE_TOKENS);
        let result =
            state.append_slices(instruction_set, pool, records.len(), |offset, writers| {
                let records = &records[offset..][..writers.len()];
                codec.decode_records(records, first_index + offset, |layer, index, channels| {
                    writers[index].write_layer(layer, channels);
                })
            });
        result.map_err(|error: MalformedRecord| error.to_string())
    }
}

/// Rounds the slices that one batch completes.
pub struct SliceRounder<'a> {
    codec: &'a Codec,
    /// One per slice.
    encoders: Vec<SliceEncoder<'a>>,
}

impl SliceRounder<'_> {
    pub fn encode_records(self, pool: &mut Pool) -> Vec<Bytes> {
        let mut tasks = Vec::from_iter(self.encoders.iter().map(|encoder| (encoder, Bytes::new())));
        pool.for_each_item(&mut tasks, |_, (encoder, record)| {
            *record = encoder.encode_record();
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
        let slices = slices.chunks_mut(self.codec.channel_count());
        if layer == 0 {
            let indexes = first_slice_index..first_slice_index + slices.len();
            self.encoders = (indexes.map(|index| SliceEncoder::new(self.codec, index))).collect();
        }
        let mut tasks = Vec::from_iter(slices.zip(&mut self.encoders));
        pool.for_each_item(&mut tasks, |_, (channels, encoder)| {
            encoder.round_layer(channels)
        });
    }
}
