//! A static distribution of codes for the ANS coder.

use std::borrow::Borrow;
use std::num::NonZeroU16;

use constriction::stream::Encode;
use constriction::stream::model::{EncoderModel, EntropyModel, SmallUniformModel};
use constriction::stream::stack::DefaultAnsCoder;

/// The classes of a row's magnitude, each of which has its own tables.
pub const LEVEL_COUNT: usize = 16;
pub const MAX_SYMBOL_COUNT: usize = 256;
pub const PRECISION: usize = 12;
const BUCKET_QUANTILES: usize = 8;
/// Precedes the two bytes of a code that the table lacks. The other symbols are 0, -1, 1, -2, ...
const ESCAPE_SYMBOL: u8 = 0;
/// The [`Symbol::code`] of the escape.
pub const ESCAPE_CODE: i16 = i16::MIN;

#[derive(Clone, Copy)]
pub struct Symbol {
    pub first_quantile: u16,
    pub frequency: NonZeroU16,
    pub code: i16,
    pub is_escape: bool,
}

/// A lookup starts from a coarse index, so that the tables of a channel stay in the L1 cache.
pub struct SymbolTable {
    /// The symbol of every [`BUCKET_QUANTILES`]th quantile.
    symbol_indexes: [u8; (1 << PRECISION) / BUCKET_QUANTILES],
    symbols: [Symbol; MAX_SYMBOL_COUNT],
    symbol_count: usize,
}

impl SymbolTable {
    /// Returns `None` unless `frequencies` are positive and add up to 4,096.
    pub fn new(frequencies: &[u16]) -> Option<Self> {
        let mut symbol_indexes = Vec::new();
        let mut symbols = [Symbol {
            first_quantile: 0,
            frequency: NonZeroU16::MIN,
            code: 0,
            is_escape: false,
        }; MAX_SYMBOL_COUNT];
        for (index, &frequency) in frequencies.iter().enumerate() {
            let zigzag = index as i16 - 1;
            *symbols.get_mut(index)? = Symbol {
                first_quantile: symbol_indexes.len().try_into().ok()?,
                frequency: NonZeroU16::new(frequency)?,
                code: match index as u8 {
                    ESCAPE_SYMBOL => ESCAPE_CODE,
                    _ => (zigzag >> 1) ^ -(zigzag & 1),
                },
                is_escape: index as u8 == ESCAPE_SYMBOL,
            };
            symbol_indexes.resize(symbol_indexes.len() + usize::from(frequency), index as u8);
        }
        let symbol_indexes: [u8; 1 << PRECISION] = symbol_indexes.try_into().ok()?;
        Some(Self {
            symbol_indexes: std::array::from_fn(|index| symbol_indexes[index * BUCKET_QUANTILES]),
            symbols,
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
    pub fn find_symbol(&self, quantile: usize) -> &Symbol {
        let mut index = self.symbol_indexes[quantile / BUCKET_QUANTILES];
        loop {
            let symbol = &self.symbols[usize::from(index)];
            if quantile - usize::from(symbol.first_quantile) < symbol.frequency.get().into() {
                return symbol;
            }
            std::hint::cold_path();
            index += 1;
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
        let symbol = &self.symbols[usize::from(*symbol.borrow())];
        Some((symbol.first_quantile, symbol.frequency))
    }
}

#[cold]
fn push_raw_code(coder: &mut DefaultAnsCoder, code: i16) {
    for byte in code.to_be_bytes() {
        push_integer(coder, byte.into(), 256);
    }
}

pub fn push_integer(coder: &mut DefaultAnsCoder, value: usize, end: usize) {
    (coder.encode_symbol(value, SmallUniformModel::new(end))).expect("value is less than end");
}
