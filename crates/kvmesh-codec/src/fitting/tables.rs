//! Fits the entropy coder's tables.

use std::array::from_fn;

use crate::sparse::entropy::{
    FREQUENCY_SUM, LayerCodes, SYMBOL_COUNT, SymbolTables, TABLE_COUNT, convert_to_symbol,
    select_table,
};

/// A rarer symbol costs less as an escape than its share of the table costs the others.
const MIN_FREQUENCY: f64 = 0.08;

/// By table and symbol.
pub struct SymbolCounts(Vec<[u64; SYMBOL_COUNT]>);

impl Default for SymbolCounts {
    fn default() -> Self {
        Self(vec![[0; SYMBOL_COUNT]; TABLE_COUNT])
    }
}

impl SymbolCounts {
    pub fn new(layers: &[LayerCodes]) -> Self {
        let mut counts = Self::default();
        for layer in layers {
            for (codes, &table_index) in layer.codes.iter().zip(layer.table_indexes) {
                for (&code, level) in codes.iter().zip(layer.levels) {
                    counts.0[select_table(table_index, level)][convert_to_symbol(code)] += 1;
                }
            }
        }
        counts
    }

    pub fn merge(mut self, other: Self) -> Self {
        let counts = self.0.as_flattened_mut().iter_mut();
        (counts.zip(other.0.as_flattened())).for_each(|(count, other)| *count += other);
        self
    }
}

pub fn create_tables(counts: &SymbolCounts) -> SymbolTables {
    SymbolTables::new(counts.0.iter().map(normalize_counts).collect())
        .expect("the tables are valid")
}

fn normalize_counts(counts: &[u64; SYMBOL_COUNT]) -> [u16; SYMBOL_COUNT] {
    let scale = FREQUENCY_SUM as f64 / counts.iter().sum::<u64>().max(1) as f64;
    let mut shares = counts.map(|count| count as f64 * scale);
    // Other texts have the codes next to 0 even where the sample lacks them.
    for code in -1..=1 {
        shares[convert_to_symbol(code)] = shares[convert_to_symbol(code)].max(MIN_FREQUENCY);
    }
    for symbol in 1..SYMBOL_COUNT {
        if shares[symbol] < MIN_FREQUENCY {
            shares[0] += std::mem::take(&mut shares[symbol]);
        }
    }
    let mut frequencies = from_fn(|symbol| u16::from(symbol == 0 || shares[symbol] > 0.0));
    // Each further quantile goes to the symbol that it saves the most bits.
    for _ in frequencies.iter().sum::<u16>()..FREQUENCY_SUM as u16 {
        let get_gain = |symbol: usize| shares[symbol] / (f64::from(frequencies[symbol]) + 0.5);
        let symbol =
            (0..SYMBOL_COUNT).max_by(|&left, &right| get_gain(left).total_cmp(&get_gain(right)));
        frequencies[symbol.expect("there are symbols")] += 1;
    }
    frequencies
}
