//! The lossy, deterministic codec for a model's keys and values. See `journal/state-codec.md`.
//!
//! A token's state in one layer is a row of channels: its keys before RoPE, then its values. An
//! [`Encoder`] replaces each row by a rounded one during the forward pass, and yields one record
//! per token. [`Codec::decode_records`] returns exactly the rounded rows. A row depends neither on
//! the other tokens of a call nor on the CPU: matrix products are integer sums, and everything
//! else is one IEEE operation per element.

mod calibration;
mod entropy;
mod kernel;
mod layer;
mod matrix;
mod segment;
mod stack_reader;
mod symbol_table;

use bytes::Bytes;

pub use calibration::CalibrationError;
pub use entropy::split_records;
use entropy::{EntropyModel, RecordReader};
pub use kernel::TILE_TOKENS;
use layer::{Layer, Rows};

/// Bounds every rounded value, so that any record gives finite f16 state, also after RoPE.
pub const MAX_MAGNITUDE: f32 = 16_384.0;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a token's coded state is malformed")]
pub struct MalformedRecord;

/// The content of a calibration file, which belongs to one model file.
pub struct Codec {
    model_digest: [u8; 32],
    bytes_per_token: usize,
    channel_count: usize,
    layers: Vec<Layer>,
    entropy_model: EntropyModel,
}

impl Codec {
    /// The BLAKE3 digest of the model file.
    pub fn model_digest(&self) -> &[u8; 32] {
        &self.model_digest
    }

    /// The mean size of a record in the calibration text.
    pub fn bytes_per_token(&self) -> usize {
        self.bytes_per_token
    }

    pub fn channel_count(&self) -> usize {
        self.channel_count
    }

    pub fn layer_count(&self) -> usize {
        self.layers.len()
    }

    /// Passes each layer's index and rows to `consume_layer`. `records` are those of consecutive
    /// tokens from `start_position` on. A record has no checksum: damage may go undetected.
    pub fn decode_records(
        &self,
        records: &[Bytes],
        start_position: usize,
        mut consume_layer: impl FnMut(usize, &[f32]),
    ) -> Result<(), MalformedRecord> {
        let mut reader = RecordReader::new(records)?;
        let mut rows = Rows::new(start_position, records.len(), self.channel_count);
        for (index, layer) in self.layers.iter().enumerate() {
            reader.read_layer(&self.entropy_model, index, &mut rows.codes);
            layer.decode_rows(&mut rows);
            consume_layer(index, &rows.values[..records.len() * self.channel_count]);
        }
        reader.check_end()
    }
}

/// Rounds the layers of consecutive tokens, in order.
pub struct Encoder<'a> {
    codec: &'a Codec,
    token_count: usize,
    rows: Rows,
    /// By layer.
    codes: Vec<Vec<i16>>,
}

impl<'a> Encoder<'a> {
    pub fn new(codec: &'a Codec, start_position: usize, token_count: usize) -> Self {
        Self {
            codec,
            token_count,
            rows: Rows::new(start_position, token_count, codec.channel_count),
            codes: Vec::new(),
        }
    }

    /// Rounds the next layer in place. `keys` and `values` each have half a row per token.
    pub fn round_layer(&mut self, keys: &mut [f32], values: &mut [f32]) {
        let half_count = self.codec.channel_count / 2;
        assert_eq!(
            [keys.len(), values.len()],
            [self.token_count * half_count; 2]
        );
        let mut half_rows: Vec<_> = (keys.chunks_mut(half_count))
            .zip(values.chunks_mut(half_count))
            .flat_map(<[_; 2]>::from)
            .collect();
        for (copy, half_row) in self.rows.values.chunks_mut(half_count).zip(&half_rows) {
            copy.copy_from_slice(half_row);
        }
        self.codec.layers[self.codes.len()].encode_rows(&mut self.rows);
        self.codes.push(self.rows.codes.clone());
        for (copy, half_row) in self.rows.values.chunks(half_count).zip(&mut half_rows) {
            half_row.copy_from_slice(copy);
        }
    }

    /// Returns one record per token. All layers must have been rounded.
    pub fn encode_records(&self) -> Vec<Bytes> {
        assert_eq!(self.codes.len(), self.codec.layer_count());
        (self.codec.entropy_model).encode_records(&self.codes, self.token_count)
    }
}
