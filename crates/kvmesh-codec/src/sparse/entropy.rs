//! The lossless conversion between a slice's codes and its record.
//!
//! A code's table is that of its channel, shifted by the level of its token in that layer. Each
//! token has [`INTERLEAVED_CHANNELS`] rANS states, and all of them share one stream of words, so
//! that a kernel decodes a channel of all tokens at once. No library has this interleaving.
//!
//! A record is, in little-endian order: 4 bits per level; a `u32` count and that many `i16` codes
//! that their tables lack; the `u32` states; and the `u16` words.

use std::array::from_fn;

use bytemuck::{cast_slice, pod_collect_to_vec, pod_read_unaligned};

use super::kernel::Kernel;
use crate::{Channel, MalformedRecord, SLICE_TOKENS, round_to_i32};

pub const PRECISION: u32 = 10;
pub const FREQUENCY_SUM: usize = 1 << PRECISION;
pub const TABLE_COUNT: usize = 32;
/// Symbol 0 is the escape, and every other one is its code plus 128.
pub const SYMBOL_COUNT: usize = 256;
const ESCAPE_CODE: i16 = -128;
/// The level of a token whose residuals have the calibration's deviations.
pub const MEAN_LEVEL: u8 = 7;
const MAX_LEVEL: usize = 15;
/// Independent states hide the latency of a table lookup.
pub const INTERLEAVED_CHANNELS: usize = 4;
/// A smaller state takes the next word. States then have 31 bits, and so convert to floats quickly.
pub const MIN_STATE: u32 = 1 << 15;

/// Of the residuals that each table is for, in steps. There are three per octave.
pub const TABLE_DEVIATIONS: [f32; TABLE_COUNT] = {
    let (mut deviations, mut index) = ([0.08; TABLE_COUNT], 1);
    while index < TABLE_COUNT {
        deviations[index] = deviations[index - 1] * 1.26;
        index += 1;
    }
    deviations
};

pub type States = [Channel<u32>; INTERLEAVED_CHANNELS];
/// By table and quantile: the frequency, the quantile's offset within its symbol, and the code.
/// The first two have [`PRECISION`] bits each.
pub type DecoderEntries = [u32; TABLE_COUNT * FREQUENCY_SUM];
/// By table and symbol: the first quantile, above a frequency of 16 bits. A symbol without a
/// frequency has the interval of the escape.
pub type EncoderIntervals = [u32; TABLE_COUNT * SYMBOL_COUNT];

/// `magnitudes` are the means of each token's absolute residuals, relative to their deviations.
pub fn select_levels(magnitudes: Channel) -> Channel<u8> {
    // The mean magnitude of a normal distribution is 0.8, and a threshold is between two levels.
    const FACTOR: f32 = 0.8 * 1.122 / TABLE_DEVIATIONS[MEAN_LEVEL as usize];
    let deviations = &TABLE_DEVIATIONS[..MAX_LEVEL];
    magnitudes.map(|magnitude| {
        deviations.partition_point(|deviation| deviation * FACTOR < magnitude) as u8
    })
}

#[inline(always)]
pub fn select_table(channel_table_index: u8, level: u8) -> usize {
    let index = (channel_table_index.wrapping_add(level)).saturating_sub(MEAN_LEVEL);
    index.min(TABLE_COUNT as u8 - 1).into()
}

#[inline(always)]
pub fn convert_to_symbol(code: i16) -> usize {
    let symbol = code.wrapping_sub(ESCAPE_CODE) as u16;
    if symbol < SYMBOL_COUNT as u16 {
        symbol.into()
    } else {
        0
    }
}

pub struct LayerCodes<'a> {
    pub levels: Channel<u8>,
    /// By channel, like `codes`.
    pub table_indexes: &'a [u8],
    pub codes: Vec<Channel<i16>>,
}

pub struct SymbolTables {
    pub frequencies: Vec<[u16; SYMBOL_COUNT]>,
    intervals: Box<EncoderIntervals>,
    entries: Box<DecoderEntries>,
}

impl SymbolTables {
    /// Returns `None` unless there are [`TABLE_COUNT`] tables, each of which adds up to
    /// [`FREQUENCY_SUM`] and has the escape and another symbol.
    pub fn new(frequencies: Vec<[u16; SYMBOL_COUNT]>) -> Option<Self> {
        let (mut intervals, mut entries) = (Vec::new(), Vec::new());
        for table in &frequencies {
            let sum: usize = table.iter().copied().map(usize::from).sum();
            if sum != FREQUENCY_SUM || !(1..FREQUENCY_SUM).contains(&table[0].into()) {
                return None;
            }
            let mut table_intervals = [u32::from(table[0]); SYMBOL_COUNT];
            for (symbol, &frequency) in table.iter().enumerate().filter(|entry| *entry.1 > 0) {
                let first_quantile = (entries.len() % FREQUENCY_SUM) as u32;
                table_intervals[symbol] = first_quantile << 16 | u32::from(frequency);
                let code = (symbol as i32 + i32::from(ESCAPE_CODE)) as u32;
                let entry = code << (2 * PRECISION) | u32::from(frequency);
                entries.extend((0..frequency).map(|offset| entry | u32::from(offset) << PRECISION));
            }
            intervals.extend(table_intervals);
        }
        Some(Self {
            frequencies,
            intervals: intervals.try_into().ok()?,
            entries: entries.try_into().ok()?,
        })
    }

    #[inline(always)]
    pub fn encode_record(&self, kernel: impl Kernel, layers: &[LayerCodes]) -> Vec<u8> {
        let mut states: States = [[MIN_STATE; SLICE_TOKENS]; INTERLEAVED_CHANNELS];
        // Both are in reverse order.
        let (mut words, mut escaped_codes) = (Vec::new(), Vec::new());
        for layer in layers.iter().rev() {
            let mut word_count = words.len();
            words.resize(word_count + SLICE_TOKENS * layer.codes.len(), 0);
            for (index, codes) in layer.codes.iter().enumerate().rev() {
                let indexes = locate_intervals(codes, layer.table_indexes[index], &layer.levels);
                let intervals = kernel.gather_intervals(&self.intervals, indexes);
                if intervals
                    .iter()
                    .fold(u32::MAX, |min, &interval| interval.min(min))
                    >> 16
                    == 0
                {
                    let escapes = (0..SLICE_TOKENS).filter(|&token| intervals[token] >> 16 == 0);
                    escaped_codes.extend(escapes.rev().map(|token| codes[token]));
                }
                let output = words[word_count..]
                    .first_chunk_mut()
                    .expect("each code has room");
                word_count += push_symbols(
                    kernel,
                    &mut states[index % INTERLEAVED_CHANNELS],
                    &intervals,
                    output,
                );
            }
            words.truncate(word_count);
        }
        words.reverse();
        escaped_codes.reverse();
        let levels = layers.iter().flat_map(|layer| layer.levels.as_chunks().0);
        let mut record: Vec<u8> = levels.map(|[low, high]| low | high << 4).collect();
        record.extend((escaped_codes.len() as u32).to_le_bytes());
        record.extend_from_slice(cast_slice(&escaped_codes));
        record.extend_from_slice(cast_slice(&states));
        record.extend_from_slice(cast_slice(&words));
        record
    }
}

#[inline(always)]
fn locate_intervals(codes: &Channel<i16>, table_index: u8, levels: &Channel<u8>) -> Channel<u16> {
    let mut indexes = [0; SLICE_TOKENS];
    for token in 0..SLICE_TOKENS {
        let offset = select_table(table_index, levels[token]) * SYMBOL_COUNT;
        indexes[token] = (offset + convert_to_symbol(codes[token])) as u16;
    }
    indexes
}

/// Returns the number of `words` that the states have emitted, from the last token to the first.
#[inline(always)]
fn push_symbols(
    kernel: impl Kernel,
    states: &mut Channel<u32>,
    intervals: &Channel<u32>,
    words: &mut Channel<u16>,
) -> usize {
    let (old_states, mut word_counts) = (*states, [0; SLICE_TOKENS]);
    for token in 0..SLICE_TOKENS {
        let (first_quantile, frequency) =
            (intervals[token] >> 16, intervals[token] as i32 & 0xffff);
        let state = old_states[token] as i32;
        let is_full = state >> (31 - PRECISION) >= frequency;
        let state = if is_full { state >> u16::BITS } else { state };
        // The quotient has 21 bits, so its nearest integer in `f32` is too large by at most 1.
        let estimate = round_to_i32(state as f32 / frequency as f32);
        let quotient =
            estimate - i32::from(state.wrapping_sub(estimate.wrapping_mul(frequency)) < 0);
        let added_quantiles = quotient.wrapping_mul(FREQUENCY_SUM as i32 - frequency);
        states[token] = (state.wrapping_add(added_quantiles) as u32).wrapping_add(first_quantile);
        word_counts[token] = u32::from(is_full);
    }
    kernel.emit_words(old_states, word_counts, words)
}

/// The rANS decoder of one slice.
pub struct WordStream {
    pub states: States,
    /// Ends with [`SLICE_TOKENS`] words of padding.
    pub words: Vec<u16>,
    /// Only a malformed record leads beyond the padding's start.
    pub position: usize,
}

pub struct RecordReader<'a> {
    /// Of the remaining layers.
    levels: &'a [[u8; SLICE_TOKENS / 2]],
    escaped_codes: &'a [[u8; 2]],
    escape_count: usize,
    stream: WordStream,
}

impl<'a> RecordReader<'a> {
    pub fn new(mut record: &'a [u8], layer_count: usize) -> Result<Self, MalformedRecord> {
        let mut take_bytes = |length: usize| record.split_off(..length).ok_or(MalformedRecord);
        let levels = take_bytes(layer_count * SLICE_TOKENS / 2)?.as_chunks().0;
        let escape_count: u32 = pod_read_unaligned(take_bytes(size_of::<u32>())?);
        let escaped_codes = take_bytes((escape_count as usize).saturating_mul(2))?;
        let states = pod_read_unaligned(take_bytes(size_of::<States>())?);
        if !record.len().is_multiple_of(2) {
            return Err(MalformedRecord);
        }
        let mut words = pod_collect_to_vec(record);
        words.extend([0; SLICE_TOKENS]);
        Ok(Self {
            levels,
            escaped_codes: escaped_codes.as_chunks().0,
            escape_count: 0,
            stream: WordStream {
                states,
                words,
                position: 0,
            },
        })
    }

    #[inline(always)]
    pub fn read_layer(
        &mut self,
        kernel: impl Kernel,
        tables: &SymbolTables,
        table_indexes: &[u8],
        codes: &mut [Channel<i16>],
    ) {
        let bytes = (self.levels.split_off_first()).expect("layer_count covers each call");
        let levels = from_fn(|token| bytes[token / 2] >> (4 * (token % 2)) & 15);
        kernel.decode_symbols(
            &mut self.stream,
            &tables.entries,
            table_indexes,
            levels,
            codes,
        );
        for codes in codes.chunks_mut(INTERLEAVED_CHANNELS) {
            let codes = codes.as_flattened_mut();
            if codes.iter().fold(0, |min, &code| code.min(min)) == ESCAPE_CODE {
                for code in codes.iter_mut().filter(|code| **code == ESCAPE_CODE) {
                    let bytes = self.escaped_codes.get(self.escape_count);
                    *code = bytes.copied().map_or(0, i16::from_le_bytes);
                    self.escape_count += 1;
                }
            }
        }
    }

    pub fn check_end(&self) -> Result<(), MalformedRecord> {
        let stream = &self.stream;
        let is_valid = self.escape_count == self.escaped_codes.len()
            && stream.position + SLICE_TOKENS == stream.words.len()
            && stream.states == [[MIN_STATE; SLICE_TOKENS]; INTERLEAVED_CHANNELS];
        is_valid.then_some(()).ok_or(MalformedRecord)
    }
}
