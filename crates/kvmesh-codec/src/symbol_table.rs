//! A static distribution of codes for the ANS coder.

use std::array::from_fn;
use std::borrow::Borrow;
use std::num::NonZeroU16;

use constriction::UnwrapInfallible;
use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel, SmallUniformModel};
use constriction::stream::stack::DefaultAnsCoder;
use constriction::stream::{Decode, Encode};

pub const MAX_SYMBOL_COUNT: usize = 256;
const PRECISION: usize = 12;
/// Precedes the two bytes of a code that the table lacks. The other symbols are 0, -1, 1, -2, ...
const ESCAPE_SYMBOL: u8 = 0;

/// It has half the size of constriction's lookup model, and no indirection.
pub struct SymbolTable {
    /// By quantile.
    symbols: [u8; 1 << PRECISION],
    /// Each symbol's first quantile and frequency.
    intervals: [(u16, NonZeroU16); MAX_SYMBOL_COUNT],
    symbol_count: usize,
}

impl SymbolTable {
    /// Returns `None` unless `frequencies` are positive and add up to 4,096.
    pub fn new(frequencies: &[u16]) -> Option<Self> {
        let mut symbols = Vec::new();
        let mut intervals = [(0, NonZeroU16::MIN); MAX_SYMBOL_COUNT];
        for (symbol, &frequency) in frequencies.iter().enumerate() {
            *intervals.get_mut(symbol)? =
                (symbols.len().try_into().ok()?, NonZeroU16::new(frequency)?);
            symbols.resize(symbols.len() + usize::from(frequency), symbol as u8);
        }
        Some(Self {
            symbols: symbols.try_into().ok()?,
            intervals,
            symbol_count: frequencies.len(),
        })
    }

    #[inline(always)]
    pub fn push_code(&self, coder: &mut DefaultAnsCoder, code: i16) {
        let mut symbol = 1 + usize::from(((code << 1) ^ (code >> 15)) as u16);
        if symbol >= self.symbol_count {
            push_raw_code(coder, code);
            symbol = ESCAPE_SYMBOL.into();
        }
        (coder.encode_symbol(symbol as u8, self)).expect("every symbol has an interval");
    }

    #[inline(always)]
    pub fn pop_code(&self, coder: &mut DefaultAnsCoder) -> i16 {
        match coder.decode_symbol(self).unwrap_infallible() {
            ESCAPE_SYMBOL => pop_raw_code(coder),
            symbol => {
                let zigzag = i16::from(symbol - 1);
                (zigzag >> 1) ^ -(zigzag & 1)
            }
        }
    }
}

impl EntropyModel<PRECISION> for SymbolTable {
    type Symbol = u8;
    type Probability = u16;
}

impl EncoderModel<PRECISION> for SymbolTable {
    #[inline(always)]
    fn left_cumulative_and_probability(
        &self,
        symbol: impl Borrow<u8>,
    ) -> Option<(u16, NonZeroU16)> {
        Some(self.intervals[usize::from(*symbol.borrow())])
    }
}

impl DecoderModel<PRECISION> for SymbolTable {
    #[inline(always)]
    fn quantile_function(&self, quantile: u16) -> (u8, u16, NonZeroU16) {
        let symbol = self.symbols[usize::from(quantile)];
        let (start, frequency) = self.intervals[usize::from(symbol)];
        (symbol, start, frequency)
    }
}

#[cold]
fn push_raw_code(coder: &mut DefaultAnsCoder, code: i16) {
    for byte in code.to_be_bytes() {
        push_integer(coder, byte.into(), 256);
    }
}

#[cold]
fn pop_raw_code(coder: &mut DefaultAnsCoder) -> i16 {
    i16::from_le_bytes(from_fn(|_| pop_integer(coder, 256) as u8))
}

pub fn push_integer(coder: &mut DefaultAnsCoder, value: usize, end: usize) {
    (coder.encode_symbol(value, SmallUniformModel::new(end))).expect("value is less than end");
}

pub fn pop_integer(coder: &mut DefaultAnsCoder, end: usize) -> usize {
    (coder.decode_symbol(SmallUniformModel::new(end))).unwrap_infallible()
}
