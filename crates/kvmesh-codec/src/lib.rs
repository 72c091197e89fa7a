//! The lossy, deterministic codec for a model's keys and values. See `journal/sparse-codec.md`.
//!
//! A token's state in one layer is a row of channels: its keys before RoPE, then its values. The
//! codec works on slices of [`SLICE_TOKENS`] tokens. A [`SliceEncoder`] replaces each layer by a
//! rounded one during the forward pass, and yields one record. [`Codec::decode_records`] returns
//! exactly the rounded layers. The result does not depend on the CPU: matrix products are integer
//! sums, and everything else is one IEEE operation per element.

mod dense;
pub mod fitting;
mod sparse;
mod tensors;
#[cfg(test)]
mod tests;

use bytes::Bytes;

use crate::sparse::kernel::AnyKernel;
pub use crate::tensors::CalibrationError;
use crate::tensors::{TensorReader, reject_tensor};

pub const SLICE_TOKENS: usize = 16;
/// Bounds every rounded value, so that any record gives finite state.
pub const MAX_MAGNITUDE: f32 = 16_384.0;

/// One channel of a slice, by token.
pub type Channel<T = f32> = [T; SLICE_TOKENS];

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a slice's coded state is malformed")]
pub struct MalformedRecord;

/// The content of a calibration file, which belongs to one model file.
pub struct Codec {
    bytes_per_token: usize,
    format: Format,
}

enum Format {
    /// Version 1, which releases up to 0.7.0 wrote.
    Dense(dense::DenseCodec),
    Sparse(sparse::SparseCodec),
}

/// Returns the BLAKE3 digest of the model file that a calibration file belongs to.
pub fn read_model_digest(content: &Bytes) -> Result<[u8; 32], CalibrationError> {
    let digest = TensorReader::new(content)?.read_bytes::<u8>("model_digest", &[32])?;
    Ok(digest.as_chunks().0[0])
}

impl Codec {
    /// Parses a calibration file. The matrices stay in `content`, without a copy.
    pub fn parse(content: &Bytes) -> Result<Self, CalibrationError> {
        let file = TensorReader::new(content)?;
        let format = match file.read_scalar("format_version")? {
            dense::FORMAT_VERSION => Format::Dense(dense::DenseCodec::parse(&file)?),
            sparse::FORMAT_VERSION => Format::Sparse(sparse::SparseCodec::parse(&file)?),
            _ => return reject_tensor("format_version", "the value 1 or 2".into()),
        };
        Ok(Self {
            bytes_per_token: file.read_scalar("bytes_per_token")?.max(1) as usize,
            format,
        })
    }

    /// Disables the kernels for this CPU, for tests and benchmarks. No result changes.
    pub fn with_portable_kernel(self) -> Self {
        self.with_kernel(AnyKernel::Portable)
    }

    /// Disables only AVX-512.
    pub fn with_baseline_kernel(self) -> Self {
        self.with_kernel(AnyKernel::detect_baseline())
    }

    fn with_kernel(mut self, kernel: AnyKernel) -> Self {
        if let Format::Sparse(codec) = &mut self.format {
            codec.kernel = kernel;
        }
        self
    }

    /// Whether `kvmesh model calibrate` would give a file that decodes about three times as fast.
    pub fn is_outdated(&self) -> bool {
        matches!(self.format, Format::Dense(_))
    }

    /// The mean in the calibration text.
    pub fn bytes_per_token(&self) -> usize {
        self.bytes_per_token
    }

    pub fn channel_count(&self) -> usize {
        match &self.format {
            Format::Dense(codec) => codec.channel_count,
            Format::Sparse(codec) => codec.layers[0].means.len(),
        }
    }

    pub fn layer_count(&self) -> usize {
        match &self.format {
            Format::Dense(codec) => codec.layers.len(),
            Format::Sparse(codec) => codec.layers.len(),
        }
    }

    /// Calls `consume_layer` with a layer's index, an index of `records` and that slice's channels.
    /// `records` are those of consecutive slices from `first_slice_index` on. They share one pass
    /// over the matrices. A record has no checksum: damage may go undetected.
    pub fn decode_records(
        &self,
        records: &[Bytes],
        first_slice_index: usize,
        mut consume_layer: impl FnMut(usize, usize, &[Channel]),
    ) -> Result<(), MalformedRecord> {
        match &self.format {
            Format::Dense(codec) => {
                codec.decode_records(records, first_slice_index, &mut consume_layer)
            }
            Format::Sparse(codec) => {
                codec.decode_records(records, first_slice_index, &mut consume_layer)
            }
        }
    }
}

/// Rounds the layers of one slice, in order.
pub struct SliceEncoder<'a>(FormatEncoder<'a>);

enum FormatEncoder<'a> {
    Dense(dense::Encoder<'a>),
    Sparse(sparse::Encoder<'a>),
}

impl<'a> SliceEncoder<'a> {
    pub fn new(codec: &'a Codec, slice_index: usize) -> Self {
        Self(match &codec.format {
            Format::Dense(codec) => FormatEncoder::Dense(dense::Encoder::new(codec, slice_index)),
            Format::Sparse(codec) => {
                FormatEncoder::Sparse(sparse::Encoder::new(codec, slice_index))
            }
        })
    }

    /// Rounds the next layer in place.
    pub fn round_layer(&mut self, channels: &mut [Channel]) {
        match &mut self.0 {
            FormatEncoder::Dense(encoder) => encoder.round_layer(channels),
            FormatEncoder::Sparse(encoder) => encoder.round_layer(channels),
        }
    }

    /// All layers must have been rounded.
    pub fn encode_record(&self) -> Bytes {
        match &self.0 {
            FormatEncoder::Dense(encoder) => encoder.encode_record(),
            FormatEncoder::Sparse(encoder) => encoder.encode_record(),
        }
    }
}

/// Rounds to the nearest integer. The magnitude of `value` must be below 2^22.
#[inline(always)]
fn round_to_i32(value: f32) -> i32 {
    // Adding 1.5 * 2^23 leaves the integer in the low bits. Unlike `round`, it is vectorized.
    const BIAS: f32 = 12_582_912.0;
    (value + BIAS).to_bits().wrapping_sub(BIAS.to_bits()) as i32
}

/// Unlike `f32::clamp`, it also maps NaN into the range.
#[inline(always)]
fn clamp_magnitude(value: f32, limit: f32) -> f32 {
    let value = if value < limit { value } else { limit };
    if value > -limit { value } else { -limit }
}
