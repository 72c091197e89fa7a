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
use crate::dense::stack_reader::StackReader;
use crate::dense::symbol_table::{LEVEL_COUNT, SymbolTable, push_integer};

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
    /// One stack per record.
    stacks: StackReader,
}

impl RecordReader {
    pub fn new(records: &[Bytes]) -> Result<Self, MalformedRecord> {
        let mut stacks = StackReader::default();
        for record in records {
            let (words, _) = record
                .get(LENGTH_BYTES..)
                .ok_or(MalformedRecord)?
                .as_chunks();
            stacks.add_stack(words.iter().copied().map(u32::from_le_bytes).collect())?;
        }
        Ok(Self { stacks })
    }

    pub fn read_layer(&mut self, model: &EntropyModel, layer_index: usize, codes: &mut [i16]) {
        let table_indexes = &model.selections[layer_index].table_indexes;
        self.stacks.pop_levels();
        let mut tables = [&model.tables[0]; LEVEL_COUNT];
        for (channel, indexes) in table_indexes.iter().enumerate() {
            for (table, index) in tables.iter_mut().zip(indexes) {
                *table = &model.tables[usize::from(*index)];
            }
            (self.stacks).pop_codes(&tables, codes, table_indexes.len(), channel);
        }
    }

    pub fn check_end(&self) -> Result<(), MalformedRecord> {
        self.stacks.is_empty().then_some(()).ok_or(MalformedRecord)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn reader_returns_the_codes_that_constriction_encoded() {
        const CHANNEL_COUNT: usize = 16;
        let mut rng = StdRng::seed_from_u64(1);
        let frequencies: [&[u16]; 4] = [&[4096], &[1, 4095], &[1, 3000, 600, 495], &[16; 256]];
        let mut create_selection = |_| TableSelection {
            level_thresholds: (0..15).map(|level| 1 << level).collect(),
            table_indexes: (0..CHANNEL_COUNT)
                .map(|_| std::array::from_fn(|_| rng.random_range(0..4)))
                .collect(),
        };
        let model = EntropyModel {
            tables: frequencies.map(|row| SymbolTable::new(row).unwrap()).into(),
            selections: (0..3).map(&mut create_selection).collect(),
        };
        for token_count in [1, 63, 64, 65, 130] {
            for (min, max) in [
                (0, 0),
                (-1, 1),
                (-130, 130),
                (i16::MIN, i16::MIN + 1),
                (i16::MIN, i16::MAX),
            ] {
                let length = token_count * CHANNEL_COUNT;
                let draw_layer = |_| (0..length).map(|_| rng.random_range(min..=max)).collect();
                let layers: Vec<Vec<i16>> = (0..3).map(draw_layer).collect();
                let records = model.encode_records(&layers, token_count);
                let mut reader = RecordReader::new(&records).unwrap();
                for (index, expected) in layers.iter().enumerate() {
                    let mut actual = vec![0; length];
                    reader.read_layer(&model, index, &mut actual);
                    assert_eq!(actual, *expected);
                }
                assert_eq!(reader.check_end(), Ok(()));
            }
        }
    }
}
