//! The lossless conversion between a token's codes and its record.
//!
//! A record is a `u16` word count and that many `u32` words of an ANS stack, all little-endian. For
//! each layer, the stack holds a level, which classifies the row's magnitude, and then each
//! channel's code under the table for that level and channel.
//!
//! The loops code one channel of all tokens at a time. Its tables thus stay in the L1 cache, and
//! the CPU overlaps the steps of the independent coders.

use bytes::{BufMut, Bytes};
use constriction::UnwrapInfallible;
use constriction::stream::stack::DefaultAnsCoder;

use crate::MalformedRecord;
use crate::symbol_table::{SymbolTable, pop_integer, push_integer};

pub const LEVEL_COUNT: usize = 16;
const LENGTH_BYTES: usize = size_of::<u16>();
const WORD_BYTES: usize = size_of::<u32>();

/// Selects the tables of one layer.
pub struct TableSelection {
    /// A row's level is the number of thresholds that the sum of its codes' magnitudes reaches.
    pub level_thresholds: Vec<i32>,
    /// By channel and level.
    pub table_indexes: Vec<[u8; LEVEL_COUNT]>,
}

impl TableSelection {
    fn compute_level(&self, codes: &[i16]) -> usize {
        let magnitude: i32 = codes.iter().map(|&code| i32::from(code).abs()).sum();
        let thresholds = self.level_thresholds.iter();
        thresholds
            .filter(|&&threshold| threshold <= magnitude)
            .count()
    }
}

pub struct EntropyModel {
    pub tables: Vec<SymbolTable>,
    /// By layer.
    pub selections: Vec<TableSelection>,
}

impl EntropyModel {
    /// Returns the records of the first `token_count` rows. `codes` has each layer's rows.
    pub fn encode_records(&self, codes: &[Vec<i16>], token_count: usize) -> Vec<Bytes> {
        let mut coders = vec![DefaultAnsCoder::new(); token_count];
        for (selection, codes) in self.selections.iter().zip(codes).rev() {
            let channel_count = selection.table_indexes.len();
            let rows = codes.chunks_exact(channel_count);
            let levels: Vec<_> = rows.map(|row| selection.compute_level(row)).collect();
            for (channel, indexes) in selection.table_indexes.iter().enumerate().rev() {
                for (token, (coder, level)) in coders.iter_mut().zip(&levels).enumerate() {
                    let table = &self.tables[usize::from(indexes[*level])];
                    table.push_code(coder, codes[token * channel_count + channel]);
                }
            }
            for (coder, level) in coders.iter_mut().zip(levels) {
                push_integer(coder, level, LEVEL_COUNT);
            }
        }
        coders.into_iter().map(create_record).collect()
    }
}

fn create_record(coder: DefaultAnsCoder) -> Bytes {
    let words = coder.into_compressed().unwrap_infallible();
    let mut record = Vec::with_capacity(LENGTH_BYTES + WORD_BYTES * words.len());
    let word_count = words.len().try_into();
    record.put_u16_le(word_count.expect("MAX_CODES_PER_TOKEN bounds the word count"));
    record.extend(words.into_iter().flat_map(u32::to_le_bytes));
    record.into()
}

/// Splits the concatenation of exactly `record_count` records.
pub fn split_records(mut bytes: Bytes, record_count: usize) -> Result<Vec<Bytes>, MalformedRecord> {
    let split_record = |_| {
        let word_count = usize::from(u16::from_le_bytes(*bytes.first_chunk()?));
        let length = LENGTH_BYTES + WORD_BYTES * word_count;
        (length <= bytes.len()).then(|| bytes.split_to(length))
    };
    let records: Option<Vec<_>> = (0..record_count).map(split_record).collect();
    records.filter(|_| bytes.is_empty()).ok_or(MalformedRecord)
}

pub struct RecordReader {
    /// One per record.
    coders: Vec<DefaultAnsCoder>,
}

impl RecordReader {
    pub fn new(records: &[Bytes]) -> Result<Self, MalformedRecord> {
        let create_coder = |record: &Bytes| {
            let (words, _) = record.get(LENGTH_BYTES..)?.as_chunks();
            let words = words.iter().copied().map(u32::from_le_bytes).collect();
            DefaultAnsCoder::from_compressed(words).ok()
        };
        let coders: Option<_> = records.iter().map(create_coder).collect();
        coders.map(|coders| Self { coders }).ok_or(MalformedRecord)
    }

    pub fn read_layer(&mut self, model: &EntropyModel, layer_index: usize, codes: &mut [i16]) {
        let table_indexes = &model.selections[layer_index].table_indexes[..];
        let tables = &model.tables[..];
        let read_level = |coder| pop_integer(coder, LEVEL_COUNT);
        let levels: Vec<_> = self.coders.iter_mut().map(read_level).collect();
        for (channel, indexes) in table_indexes.iter().enumerate() {
            for (token, (coder, level)) in self.coders.iter_mut().zip(&levels).enumerate() {
                let table = &tables[usize::from(indexes[*level])];
                codes[token * table_indexes.len() + channel] = table.pop_code(coder);
            }
        }
    }

    pub fn check_end(&self) -> Result<(), MalformedRecord> {
        let is_at_end = self.coders.iter().all(DefaultAnsCoder::is_empty);
        is_at_end.then_some(()).ok_or(MalformedRecord)
    }
}
