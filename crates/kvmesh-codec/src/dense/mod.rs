//! The format of calibrations from releases up to 0.7.0: three dense matrices per layer, and one
//! ANS stack per token. See `journal/state-codec.md`.

mod entropy;
mod file;
mod kernel;
mod layer;
mod matrix;
mod segment;
mod stack_reader;
mod symbol_table;

use bytes::Bytes;

use self::entropy::{EntropyModel, RecordReader, split_records};
use self::layer::{Layer, Rows};
use crate::{Channel, MalformedRecord, SLICE_TOKENS};

pub const FORMAT_VERSION: i32 = 1;

pub struct DenseCodec {
    pub channel_count: usize,
    pub layers: Vec<Layer>,
    entropy_model: EntropyModel,
}

impl DenseCodec {
    pub fn decode_records(
        &self,
        records: &[Bytes],
        first_slice_index: usize,
        consume_layer: &mut dyn FnMut(usize, usize, &[Channel]),
    ) -> Result<(), MalformedRecord> {
        let mut token_records = Vec::new();
        for record in records {
            token_records.extend(split_records(record.clone(), SLICE_TOKENS)?);
        }
        let mut reader = RecordReader::new(&token_records)?;
        let start_position = first_slice_index * SLICE_TOKENS;
        let mut rows = Rows::new(start_position, token_records.len(), self.channel_count);
        let mut channels = vec![Channel::default(); self.channel_count];
        for (layer_index, layer) in self.layers.iter().enumerate() {
            reader.read_layer(&self.entropy_model, layer_index, &mut rows.codes);
            layer.decode_rows(&mut rows);
            let slices = rows.values.chunks(SLICE_TOKENS * self.channel_count);
            for (record_index, slice_rows) in slices.enumerate() {
                convert_to_channels(slice_rows, &mut channels);
                consume_layer(layer_index, record_index, &channels);
            }
        }
        reader.check_end()
    }
}

pub struct Encoder<'a> {
    codec: &'a DenseCodec,
    rows: Rows,
    /// By layer.
    codes: Vec<Vec<i16>>,
}

impl<'a> Encoder<'a> {
    pub fn new(codec: &'a DenseCodec, slice_index: usize) -> Self {
        let start_position = slice_index * SLICE_TOKENS;
        Self {
            codec,
            rows: Rows::new(start_position, SLICE_TOKENS, codec.channel_count),
            codes: Vec::new(),
        }
    }

    pub fn round_layer(&mut self, channels: &mut [Channel]) {
        let (values, channel_count) = (channels.as_flattened(), self.codec.channel_count);
        transpose::transpose(values, &mut self.rows.values, SLICE_TOKENS, channel_count);
        self.codec.layers[self.codes.len()].encode_rows(&mut self.rows);
        self.codes.push(self.rows.codes.clone());
        convert_to_channels(&self.rows.values, channels);
    }

    pub fn encode_record(&self) -> Bytes {
        assert_eq!(self.codes.len(), self.codec.layers.len());
        let records = (self.codec.entropy_model).encode_records(&self.codes, SLICE_TOKENS);
        records.concat().into()
    }
}

fn convert_to_channels(rows: &[f32], channels: &mut [Channel]) {
    let channel_count = channels.len();
    transpose::transpose(
        rows,
        channels.as_flattened_mut(),
        channel_count,
        SLICE_TOKENS,
    );
}
