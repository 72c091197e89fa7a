//! Decodes many of constriction's ANS stacks in lockstep.
//!
//! constriction's own decoder refills its state after a branch that no CPU can predict. This one
//! marks the stacks that need a word in a bit mask, and refills them after each pass.

use crate::MalformedRecord;
use crate::dense::symbol_table::{ESCAPE_CODE, LEVEL_COUNT, PRECISION, SymbolTable};

/// A smaller state takes the next word, if there is one.
const MIN_STATE: u64 = 1 << u32::BITS;
const PASS_STACKS: usize = u64::BITS as usize;

/// By level.
type Tables<'a> = [&'a SymbolTable; LEVEL_COUNT];

#[derive(Default)]
pub struct StackReader {
    heads: Vec<Head>,
    /// Each stack's unread words. The last one is next. Copying them loads them into the CPU's
    /// cache sequentially.
    words: Vec<Vec<u32>>,
}

struct Head {
    state: u64,
    level: u8,
}

impl StackReader {
    pub fn add_stack(&mut self, mut words: Vec<u32>) -> Result<(), MalformedRecord> {
        if words.last() == Some(&0) {
            return Err(MalformedRecord);
        }
        let mut state = 0;
        refill_state(&mut state, &mut words);
        refill_state(&mut state, &mut words);
        self.heads.push(Head { state, level: 0 });
        self.words.push(words);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.heads.iter().all(|head| head.state == 0)
    }

    /// Pops each stack's level, which selects its table in `pop_codes`.
    pub fn pop_levels(&mut self) {
        for (head, words) in self.heads.iter_mut().zip(&mut self.words) {
            head.level = pop_integer(&mut head.state, words, LEVEL_COUNT as u64) as u8;
        }
    }

    /// Pops one code of each stack, into element `channel` of its row of `codes`.
    #[inline(always)]
    pub fn pop_codes(
        &mut self,
        tables: &Tables,
        codes: &mut [i16],
        row_length: usize,
        channel: usize,
    ) {
        let passes = (self.heads.chunks_mut(PASS_STACKS))
            .zip(self.words.chunks_mut(PASS_STACKS))
            .zip(codes.chunks_mut(PASS_STACKS * row_length));
        for ((heads, words), codes) in passes {
            let (mut refill_mask, has_escape) =
                pop_symbols(heads, tables, &mut codes[channel..], row_length);
            while refill_mask != 0 {
                let index = heads.len() - 1 - refill_mask.trailing_zeros() as usize;
                refill_state(&mut heads[index].state, &mut words[index]);
                refill_mask &= refill_mask - 1;
            }
            if has_escape {
                let codes = codes[channel..].iter_mut().step_by(row_length);
                for ((head, words), code) in heads.iter_mut().zip(words).zip(codes) {
                    if *code == ESCAPE_CODE {
                        let pop_byte = |_| pop_integer(&mut head.state, words, 256) as u8;
                        *code = i16::from_le_bytes(std::array::from_fn(pop_byte));
                    }
                }
            }
        }
    }
}

/// Writes every `stride`th element of `codes`. Returns the mask of the heads that need a word, in
/// which the last head has the lowest bit, and whether any symbol was the escape.
// By itself, the loop keeps all its variables in registers.
#[inline(never)]
fn pop_symbols(
    heads: &mut [Head],
    tables: &Tables,
    codes: &mut [i16],
    stride: usize,
) -> (u64, bool) {
    let (mut refill_mask, mut has_escape, mut code_index) = (0_u64, false, 0);
    for head in heads {
        let quantile = head.state % (1 << PRECISION);
        let symbol = tables[usize::from(head.level) % LEVEL_COUNT].find_symbol(quantile as usize);
        head.state = (head.state >> PRECISION) * u64::from(symbol.frequency.get())
            + (quantile - u64::from(symbol.first_quantile));
        codes[code_index] = symbol.code;
        code_index += stride;
        has_escape |= symbol.is_escape;
        refill_mask = 2 * refill_mask + u64::from(head.state < MIN_STATE);
    }
    (refill_mask, has_escape)
}

#[inline(always)]
fn refill_state(state: &mut u64, words: &mut Vec<u32>) {
    if *state < MIN_STATE
        && let Some(word) = words.pop()
    {
        *state = *state << u32::BITS | u64::from(word);
    }
}

/// Reverses `push_integer`. `end` is a power of two.
fn pop_integer(state: &mut u64, words: &mut Vec<u32>, end: u64) -> u64 {
    let (quantile, frequency) = (*state % (1 << PRECISION), (1 << PRECISION) / end);
    *state = (*state >> PRECISION) * frequency + quantile % frequency;
    refill_state(state, words);
    quantile / frequency
}
