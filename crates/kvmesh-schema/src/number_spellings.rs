//! Lets an answer write a number with an exponent, and with or without trailing zeros, wherever the
//! grammar allows its value. llguidance has only some spellings of a constrained number, so 1.5e-3
//! would end as 1.5, and 0.90 would need a further digit.

use std::ops::RangeInclusive;

use kvmesh_core::Token;
use llguidance::Matcher;
use llguidance::toktrie::{SimpleVob, TokTrie};

use crate::escapes::accepts_text;
use crate::numbers::{is_inexact, is_number_byte};

/// Those of a double.
const EXPONENTS: RangeInclusive<i32> = -324..=308;
const MAX_EXPONENT_DIGITS: usize = 3;
/// Bounds the work after each digit of a number that allows no exponent.
const MAX_PROBED_EXPONENT: i32 = 24;
/// Without a limit, a small model can write zeros until the token limit.
const MAX_PADDING_ZEROS: usize = 9;

/// The number with which the answer ends so far.
pub struct OpenNumber {
    /// The state before `prefix`.
    start_matcher: Matcher,
    /// The bytes that precede the number in its first token.
    prefix: Vec<u8>,
    mantissa: Vec<u8>,
    /// Trailing zeros and an exponent, which the answer's matcher has not consumed.
    suffix: Vec<u8>,
}

impl OpenNumber {
    /// Returns the number with which the answer ends after `text`. `matcher` has not consumed `text`.
    pub fn append_text(number: Option<Self>, matcher: &Matcher, text: &[u8]) -> Option<Self> {
        let length = text.iter().rev().take_while(is_number_byte).count();
        let (prefix, mantissa) = text.split_at(text.len() - length);
        match number {
            Some(mut number) if prefix.is_empty() => {
                number.mantissa.extend(mantissa);
                Some(number)
            }
            _ if matches!(mantissa, [b'-' | b'0'..=b'9', ..]) => Some(Self {
                start_matcher: matcher.clone(),
                prefix: prefix.into(),
                mantissa: mantissa.into(),
                suffix: Vec::new(),
            }),
            _ => None,
        }
    }

    /// Returns whether `text` went to the suffix instead of `matcher`. If `text` ends the number,
    /// `matcher` gets a spelling that the grammar has.
    pub fn consume_suffix(
        &mut self,
        matcher: &mut Matcher,
        trie: &TokTrie,
        text: &[u8],
    ) -> Result<bool, &'static str> {
        const MESSAGE: &str = "the grammar does not allow the number";
        if !continues_number(text) {
            if self.needs_other_spelling(matcher, trie) {
                match self.finish_number(trie) {
                    Some(finished_matcher) => *matcher = finished_matcher,
                    None if self.suffix.is_empty() => {}
                    None => return Err(MESSAGE),
                }
            }
            return Ok(false);
        }
        if self.suffix.is_empty() && accepts_text(matcher, trie, text) {
            return Ok(false);
        }
        self.suffix.extend(text);
        let can_complete = self.can_complete(trie, &self.suffix.clone());
        can_complete.then_some(true).ok_or(MESSAGE)
    }

    /// Adapts `mask`, which is that of `matcher`, to the number's other spellings.
    pub fn adjust_mask(&mut self, matcher: &mut Matcher, trie: &TokTrie, mask: &mut SimpleVob) {
        // Free text and unconstrained numbers have every spelling.
        if self.suffix.is_empty() && accepts_text(matcher, trie, b"e") {
            return;
        }
        if !self.suffix.is_empty() {
            mask.set_all(false);
        }
        let end_mask = (self.needs_other_spelling(matcher, trie))
            .then(|| self.finish_number(trie)?.compute_mask_or_eos().ok())
            .flatten();
        for token in 0..trie.vocab_size() as Token {
            let text = trie.token(token);
            let is_allowed = mask.is_allowed(token)
                || if continues_number(text) {
                    self.can_complete(trie, &[&self.suffix, text].concat())
                } else {
                    end_mask.as_ref().is_some_and(|mask| mask.is_allowed(token))
                };
            mask.set(token as usize, is_allowed);
        }
    }

    fn needs_other_spelling(&self, matcher: &mut Matcher, trie: &TokTrie) -> bool {
        !self.suffix.is_empty() || !can_end_number(matcher, trie)
    }

    /// Returns the state after the number, if it is complete and the grammar allows its value.
    fn finish_number(&mut self, trie: &TokTrie) -> Option<Matcher> {
        let exponent = match split_zeros(&self.suffix).1 {
            [] => 0,
            [_, exponent @ ..] => str::from_utf8(exponent).ok()?.parse().ok()?,
        };
        self.consume_value(trie, exponent)
    }

    fn can_complete(&mut self, trie: &TokTrie, suffix: &[u8]) -> bool {
        let (zero_count, exponent) = split_zeros(suffix);
        if zero_count > 0 && (zero_count > MAX_PADDING_ZEROS || !self.mantissa.contains(&b'.')) {
            return false;
        }
        let (is_negative, digits) = match exponent {
            [] => return self.consume_value(trie, 0).is_some(),
            [b'e' | b'E'] => {
                return (1..=MAX_PROBED_EXPONENT)
                    .flat_map(|value| [-value, value])
                    .any(|value| self.consume_value(trie, value).is_some());
            }
            [b'e' | b'E', b'-', digits @ ..] => (true, digits),
            [b'e' | b'E', b'+', digits @ ..] | [b'e' | b'E', digits @ ..] => (false, digits),
            _ => return false,
        };
        digits.iter().all(u8::is_ascii_digit)
            && (0..)
                .map(|magnitude| if is_negative { -magnitude } else { magnitude })
                .take_while(|value| EXPONENTS.contains(value))
                .any(|value| {
                    (1..=MAX_EXPONENT_DIGITS).any(|width| {
                        let spelling = format!("{:0width$}", value.abs());
                        spelling.as_bytes().starts_with(digits)
                    }) && self.consume_value(trie, value).is_some()
                })
    }

    fn consume_value(&mut self, trie: &TokTrie, exponent: i32) -> Option<Matcher> {
        let mantissa = str::from_utf8(&self.mantissa).ok()?;
        let number = format!("{mantissa}e{exponent}");
        let value: f64 = number.parse().ok()?;
        // Unlike JSON, Rust accepts `1.e3`.
        if mantissa.ends_with('.') || is_inexact(&number) {
            return None;
        }
        let mut text = [&self.prefix, value.to_string().as_bytes()].concat();
        for zero_count in 0..=MAX_PADDING_ZEROS {
            if !accepts_text(&mut self.start_matcher, trie, &text) {
                break;
            }
            let mut matcher = self.start_matcher.clone();
            matcher.consume_tokens(&trie.greedy_tokenize(&text)).ok()?;
            if can_end_number(&mut matcher, trie) {
                return Some(matcher);
            }
            if zero_count == 0 && value.fract() == 0.0 {
                text.push(b'.');
            }
            text.push(b'0');
        }
        None
    }
}

fn continues_number(text: &[u8]) -> bool {
    text.first().is_some_and(|byte| is_number_byte(&byte))
}

fn can_end_number(matcher: &mut Matcher, trie: &TokTrie) -> bool {
    matcher.is_accepting().unwrap_or(false)
        || (b",]}".chunks(1)).any(|delimiter| accepts_text(matcher, trie, delimiter))
}

/// Returns the count of leading zeros in `suffix`, and its rest.
fn split_zeros(suffix: &[u8]) -> (usize, &[u8]) {
    let zero_count = suffix.iter().take_while(|byte| **byte == b'0').count();
    (zero_count, &suffix[zero_count..])
}
