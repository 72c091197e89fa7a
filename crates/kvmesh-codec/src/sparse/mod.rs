//! The current format: a transform per head, a block-sparse predictor and interleaved rANS. Every
//! step has one SIMD lane per token.
//!
//! Position 0 receives much of all attention and is an outlier in every layer, so the first slice's
//! record begins with its channels as bfloat16.

pub mod entropy;
pub mod file;
pub mod kernel;
pub mod layer;

use bytes::Bytes;

use self::entropy::{LayerCodes, RecordReader, SymbolTables};
use self::kernel::{AnyKernel, Kernel, run_with_kernel};
use self::layer::{Buffers, History, Layer};
use crate::{Channel, MAX_MAGNITUDE, MalformedRecord, clamp_magnitude};

pub const FORMAT_VERSION: i32 = 2;

pub struct SparseCodec {
    /// Not empty. All have the same number of channels.
    pub layers: Vec<Layer>,
    pub tables: SymbolTables,
    pub kernel: AnyKernel,
}

impl SparseCodec {
    pub fn decode_records(
        &self,
        records: &[Bytes],
        first_slice_index: usize,
        consume_layer: &mut dyn FnMut(usize, usize, &[Channel]),
    ) -> Result<(), MalformedRecord> {
        let channel_count = self.layers[0].means.len();
        let mut slices = Vec::new();
        for (slice_index, record) in (first_slice_index..).zip(records) {
            let value_count = usize::from(slice_index == 0) * self.layers.len() * channel_count;
            let (first_values, rest) =
                (record.split_at_checked(2 * value_count)).ok_or(MalformedRecord)?;
            slices.push((
                first_values.as_chunks().0.chunks(channel_count),
                RecordReader::new(rest, self.layers.len())?,
                History::new(channel_count),
            ));
        }
        let mut buffers = Buffers::new(channel_count);
        let mut codes = vec![Channel::default(); channel_count];
        let mut channels = vec![Channel::default(); channel_count];
        for (layer_index, layer) in self.layers.iter().enumerate() {
            for (record_index, (first_values, reader, history)) in slices.iter_mut().enumerate() {
                run_with_kernel!(self.kernel, |kernel| {
                    reader.read_layer(kernel, &self.tables, &layer.table_indexes, &mut codes);
                    layer.decode_channels(kernel, &codes, history, &mut buffers, &mut channels);
                });
                set_first_position(first_values.next().unwrap_or_default(), &mut channels);
                consume_layer(layer_index, record_index, &channels);
            }
        }
        (slices.iter()).try_for_each(|(_, reader, _)| reader.check_end())
    }
}

pub struct Encoder<'a> {
    codec: &'a SparseCodec,
    history: History,
    buffers: Buffers,
    /// Position 0, if it is in this slice.
    first_values: Option<Vec<[u8; 2]>>,
    pub layers: Vec<LayerCodes<'a>>,
}

impl<'a> Encoder<'a> {
    pub fn new(codec: &'a SparseCodec, slice_index: usize) -> Self {
        let channel_count = codec.layers[0].means.len();
        Self {
            codec,
            history: History::new(channel_count),
            buffers: Buffers::new(channel_count),
            first_values: (slice_index == 0).then(Vec::new),
            layers: Vec::new(),
        }
    }

    pub fn round_layer(&mut self, channels: &mut [Channel]) {
        let layer = &self.codec.layers[self.layers.len()];
        assert_eq!(channels.len(), layer.means.len());
        let mut first_values = Vec::new();
        for channel in channels.iter_mut().filter(|_| self.first_values.is_some()) {
            let bits = clamp_magnitude(channel[0], MAX_MAGNITUDE).to_bits();
            first_values.push((((bits + 0x8000) >> 16) as u16).to_le_bytes());
            // The lane is still coded, and an outlier would need escapes.
            channel[0] = channel[1];
        }
        self.layers
            .push(run_with_kernel!(self.codec.kernel, |kernel| {
                layer.encode_channels(kernel, &mut self.history, &mut self.buffers, channels)
            }));
        set_first_position(&first_values, channels);
        if let Some(values) = &mut self.first_values {
            values.extend(first_values);
        }
    }

    pub fn encode_record(&self) -> Bytes {
        assert_eq!(self.layers.len(), self.codec.layers.len());
        let first_values = self.first_values.as_deref().unwrap_or_default();
        let record = run_with_kernel!(self.codec.kernel, |kernel| self
            .codec
            .tables
            .encode_record(kernel, &self.layers));
        [first_values.as_flattened(), &record].concat().into()
    }
}

fn set_first_position(values: &[[u8; 2]], channels: &mut [Channel]) {
    for (channel, bytes) in channels.iter_mut().zip(values) {
        let value = f32::from_bits(u32::from(u16::from_le_bytes(*bytes)) << 16);
        channel[0] = clamp_magnitude(value, MAX_MAGNITUDE);
    }
}
