//! Finds the zero-filled ranges that an interrupted download or copy leaves in a model file.

use std::ops::Range;

use crate::ffi::TensorLayout;

/// The unit in which ranges are found. It is GGUF's alignment.
const UNIT_BYTES: usize = 32;
/// The size of the smallest norm, which has 64 weights.
const MIN_RANGE_BYTES: u64 = 256;
/// File systems lose whole pages. Shorter ranges within a matrix can be padding columns.
const PAGE_BYTES: u64 = 4096;

/// Cards and disks can also lose single sectors.
const SECTOR_BYTES: u64 = 512;

/// Collects the ranges of zero bytes of a file that is read from its start.
#[derive(Default)]
pub struct ZeroRanges {
    ranges: Vec<Range<u64>>,
    offset: u64,
}

impl ZeroRanges {
    /// The length of `bytes` must be a multiple of 32, except at the end of the file.
    pub fn scan_bytes(&mut self, bytes: &[u8]) {
        let units = bytes.as_chunks::<UNIT_BYTES>().0.iter().enumerate();
        for (index, _) in units.filter(|(_, unit)| **unit == [0; UNIT_BYTES]) {
            let start = self.offset + (index * UNIT_BYTES) as u64;
            let end = start + UNIT_BYTES as u64;
            match self.ranges.last_mut() {
                Some(last) if last.end == start => last.end = end,
                Some(last) if last.end - last.start < MIN_RANGE_BYTES => *last = start..end,
                _ => self.ranges.push(start..end),
            }
        }
        self.offset += bytes.len() as u64;
    }

    /// Biases can be zero, and so can whole rows of a matrix, such as those of unused tokens. A lost
    /// range also covers a whole matrix or norm, or ends within a norm or a row.
    pub fn find_damaged_tensor<'a>(&self, tensors: &'a [TensorLayout]) -> Option<&'a TensorLayout> {
        tensors.iter().find(|tensor| {
            let Range { start, end } = tensor.bytes;
            let is_matrix = tensor.row_bytes < end - start;
            if !is_matrix && !is_norm(tensor) {
                return false;
            }
            let is_within_row = |offset: u64| {
                let column = offset.wrapping_sub(start) % tensor.row_bytes.max(1);
                tensor.bytes.contains(&offset)
                    && column.min(tensor.row_bytes - column) >= UNIT_BYTES as u64
            };
            let first_index = self.ranges.partition_point(|range| range.end <= start);
            let mut ranges = (self.ranges[first_index..].iter())
                .take_while(|range| range.start < end)
                .filter(|range| range.end - range.start >= MIN_RANGE_BYTES);
            ranges.any(|range| {
                let covers_tensor = range.start <= start && end < range.end + UNIT_BYTES as u64;
                let ends_file = self.offset < range.end + UNIT_BYTES as u64;
                let is_last_page = ends_file && range.start.is_multiple_of(PAGE_BYTES);
                let is_last_sector = ends_file && range.start.is_multiple_of(SECTOR_BYTES);
                let is_lost_sector = !is_matrix
                    && (range.end - range.start >= SECTOR_BYTES || is_last_sector)
                    && !(range.start > start && self.is_padded(tensors, tensor, range.start));
                covers_tensor
                    || is_lost_sector
                    || (range.end - range.start >= PAGE_BYTES || is_last_page)
                        && (is_within_row(range.start) || is_within_row(range.end))
            })
        })
    }

    /// Whether all norms of the size of `norm` are zero from the column of `offset` to their end.
    fn is_padded(&self, tensors: &[TensorLayout], norm: &TensorLayout, offset: u64) -> bool {
        let padding_bytes = norm.bytes.end - offset;
        let mut norms =
            (tensors.iter()).filter(|other| is_norm(other) && other.row_bytes == norm.row_bytes);
        norms.all(|other| {
            let start = other.bytes.end.saturating_sub(padding_bytes);
            let index = self.ranges.partition_point(|range| range.end <= start);
            (self.ranges.get(index))
                .is_some_and(|range| range.start <= start && other.bytes.end <= range.end)
        })
    }
}

fn is_norm(tensor: &TensorLayout) -> bool {
    tensor.name.ends_with("norm.weight")
}
