//! Conversion between llama.cpp's serialized state and the slices that boxes exchange.
//!
//! llama.cpp accepts wrong positions and cell counts, so it never parses a peer's header. A slice
//! is three little-endian `u32` (format version, start position, token count) and the tensor data.
//! All of llama.cpp's header fields are rebuilt from the layout of this box's own state.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};

use crate::ffi::SCRATCH_SEQUENCE;

const SLICE_FORMAT_VERSION: u32 = 2;
const SLICE_HEADER_BYTES: usize = 12;
const SEQUENCE_MAGIC: u32 = 0xaf14_3cd8;
const STREAM_COUNT: u32 = 1;

pub struct Slice {
    pub range: Range<usize>,
    pub bytes: Bytes,
}

/// The keys or the values of one layer.
struct Tensor {
    /// The data type and the row size.
    header: [u8; 12],
    bytes_per_token: usize,
    /// Transposed data has one row per channel, ordered by position. Other data is a single row.
    row_count: usize,
}

pub struct StateLayout {
    /// Whether values are transposed, the layer count, and two rotation sizes.
    shape: [u8; 16],
    tensors: Vec<Tensor>,
}

impl StateLayout {
    /// Derives the layout from the serialized state of `range`, unless it has an unknown structure.
    pub fn derive(serialized: &[u8], range: &Range<usize>) -> Option<Self> {
        let cell_table = encode_cell_table(range);
        let (shape, mut rest) = serialized
            .strip_prefix(&cell_table[..])?
            .split_first_chunk::<16>()?;
        let mut shape_fields = &shape[..];
        let has_transposed_values = shape_fields.get_u32_le() != 0;
        let layer_count = shape_fields.get_u32_le() as usize;
        let mut tensors = Vec::new();
        while let Some((header, data)) = rest.split_first_chunk::<12>() {
            let mut sizes = &header[4..];
            let (bytes_per_token, row_count) =
                if has_transposed_values && tensors.len() >= layer_count {
                    let (element_bytes, channel_count) =
                        (sizes.get_u32_le() as usize, sizes.get_u32_le() as usize);
                    (element_bytes * channel_count, channel_count)
                } else {
                    (sizes.get_u64_le() as usize, 1)
                };
            if bytes_per_token == 0 {
                return None;
            }
            rest = data.get(bytes_per_token.checked_mul(range.len())?..)?;
            tensors.push(Tensor {
                header: *header,
                bytes_per_token,
                row_count,
            });
        }
        (rest.is_empty() && tensors.len() == 2 * layer_count).then_some(Self {
            shape: *shape,
            tensors,
        })
    }

    pub fn count_bytes_per_token(&self) -> usize {
        self.tensors
            .iter()
            .map(|tensor| tensor.bytes_per_token)
            .sum()
    }

    /// Returns `None` unless `serialized` holds exactly the positions of `range`, in order.
    pub fn convert_to_slice(&self, serialized: &[u8], range: &Range<usize>) -> Option<Bytes> {
        let mut rest = serialized
            .strip_prefix(&encode_cell_table(range)[..])?
            .strip_prefix(&self.shape)?;
        let mut slice = encode_slice_header(range);
        slice.reserve_exact(self.count_bytes_per_token() * range.len());
        for tensor in &self.tensors {
            let data;
            (data, rest) = rest
                .strip_prefix(&tensor.header)?
                .split_at_checked(tensor.bytes_per_token * range.len())?;
            slice.put_slice(data);
        }
        rest.is_empty().then(|| slice.into())
    }

    /// Validates contiguous `slices`, and joins them in llama.cpp's format. llama.cpp copies each
    /// row by itself, so it imports one long range much faster than many short ones.
    pub fn convert_from_slices(&self, slices: &[Slice]) -> Result<Vec<u8>, String> {
        let start = slices.first().map_or(0, |slice| slice.range.start);
        let mut end = start;
        // The unread tensor data and the token count of each slice.
        let mut sources = Vec::new();
        for slice in slices {
            let range = end..end + slice.range.len();
            sources.push((self.strip_slice_header(&slice.bytes, &range)?, range.len()));
            end = range.end;
        }
        let mut serialized = encode_cell_table(&(start..end));
        serialized.reserve_exact(
            self.shape.len()
                + self.tensors.len() * 12
                + self.count_bytes_per_token() * (end - start),
        );
        serialized.put_slice(&self.shape);
        for tensor in &self.tensors {
            serialized.put_slice(&tensor.header);
            let element_bytes = tensor.bytes_per_token / tensor.row_count;
            for _ in 0..tensor.row_count {
                for (data, token_count) in &mut sources {
                    let row;
                    (row, *data) = data.split_at(element_bytes * *token_count);
                    serialized.extend_from_slice(row);
                }
            }
        }
        Ok(serialized)
    }

    fn strip_slice_header<'a>(
        &self,
        slice: &'a [u8],
        range: &Range<usize>,
    ) -> Result<&'a [u8], String> {
        let expected_length = SLICE_HEADER_BYTES + self.count_bytes_per_token() * range.len();
        if slice.len() != expected_length {
            return Err(format!(
                "slice {range:?}: expected {expected_length} bytes, actual {}",
                slice.len()
            ));
        }
        check_slice_header(slice, range)
    }
}

/// Returns the data of `slice`, if its header is that of `range`.
pub fn check_slice_header<'a>(slice: &'a [u8], range: &Range<usize>) -> Result<&'a [u8], String> {
    let (header, data) = slice.split_at(SLICE_HEADER_BYTES.min(slice.len()));
    let expected_header = encode_slice_header(range);
    if header != expected_header {
        return Err(format!(
            "slice {range:?}: expected header {expected_header:?}, actual {header:?}"
        ));
    }
    Ok(data)
}

pub fn create_slice(range: Range<usize>, data: &[u8]) -> Slice {
    let bytes = [&encode_slice_header(&range), data].concat().into();
    Slice { range, bytes }
}

/// Returns the data of `slice` under the header of another range of equal length.
pub fn relocate_slice(slice: &[u8], range: Range<usize>) -> Slice {
    create_slice(range, &slice[SLICE_HEADER_BYTES..])
}

pub fn is_finite_f16_slice(slice: &[u8]) -> bool {
    const EXPONENT_MASK: u16 = 0x7c00;
    let (values, _) = slice[SLICE_HEADER_BYTES..].as_chunks();
    // Unlike `all`, `max` has no early exit and is vectorized.
    values
        .iter()
        .map(|&value| u16::from_le_bytes(value) & EXPONENT_MASK)
        .max()
        != Some(EXPONENT_MASK)
}

fn encode_slice_header(range: &Range<usize>) -> Vec<u8> {
    [SLICE_FORMAT_VERSION, range.start as u32, range.len() as u32]
        .map(u32::to_le_bytes)
        .concat()
}

/// The start of llama.cpp's format: a header, then each cell's position and list of sequences.
fn encode_cell_table(range: &Range<usize>) -> Vec<u8> {
    let sequence = SCRATCH_SEQUENCE as u32;
    let header = [SEQUENCE_MAGIC, sequence, STREAM_COUNT, range.len() as u32];
    let cells = range
        .clone()
        .flat_map(|position| [position as u32, 1, sequence]);
    header
        .into_iter()
        .chain(cells)
        .flat_map(u32::to_le_bytes)
        .collect()
}
