//! Lets an answer write a number with an exponent if the grammar allows its mantissa and its value.
//! llguidance has no exponent in bounded numbers and constants, so 1.5e-3 would end as 1.5.

use std::ops::RangeInclusive;

use kvmesh_core::Token;
use llguidance::Matcher;
use llguidance::toktrie::{SimpleVob, TokTrie};

use crate::escapes::accepts_text;
use crate::numbers::is_number_byte;

/// Those of a double.
const EXPONENTS: RangeInclusive<i32> = -324..=308;
const MAX_EXPONENT_DIGITS: usize = 3;
/// Bounds the work after each digit of a number that allows no exponent.
const MAX_PROBED_EXPONENT: i32 = 24;

/// The number with which the answer ends so far.
pub struct OpenNumber {
    /// The state before `prefix`.
    start_matcher: Matcher,
    /// The bytes that precede the number in its first token.
    prefix: Vec<u8>,
    mantissa: Vec<u8>,
    /// From its `e` on. The answer's matcher has not consumed it.
    exponent: Vec<u8>,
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
                exponent: Vec::new(),
            }),
            _ => None,
        }
    }

    pub fn has_exponent(&self) -> bool {
        !self.exponent.is_empty()
    }

    /// Returns whether `text` starts or continues an exponent that `matcher` would refuse.
    pub fn consume_exponent(&mut self, matcher: &mut Matcher, trie: &TokTrie, text: &[u8]) -> bool {
        let exponent = [&self.exponent, text].concat();
        let is_consumed = split_exponent(&exponent).is_some()
            && (self.has_exponent() || !accepts_text(matcher, trie, text))
            && self.can_complete(trie, &exponent);
        if is_consumed {
            self.exponent = exponent;
        }
        is_consumed
    }

    /// Returns the state after the number's plain spelling, if its exponent is complete and allowed.
    pub fn finish_exponent(&mut self, trie: &TokTrie) -> Option<Matcher> {
        let exponent = str::from_utf8(self.exponent.get(1..)?).ok()?.parse().ok()?;
        self.consume_value(trie, exponent)
    }

    /// Adds to `mask` the tokens that start or continue the exponent, and removes those that would
    /// continue the plain spelling instead.
    pub fn adjust_mask(&mut self, trie: &TokTrie, mask: &mut SimpleVob) {
        let marker_token = trie.token_id(b"e");
        let mut probed_exponents = (1..=MAX_PROBED_EXPONENT).flat_map(|value| [-value, value]);
        if !self.has_exponent()
            && (marker_token.is_none_or(|token| mask.is_allowed(token))
                || !probed_exponents.any(|value| self.consume_value(trie, value).is_some()))
        {
            return;
        }
        for token in 0..trie.vocab_size() as Token {
            let text = trie.token(token);
            if text.first().is_some_and(|byte| is_number_byte(&byte))
                && (self.has_exponent() || !mask.is_allowed(token))
            {
                let is_allowed = self.can_complete(trie, &[&self.exponent, text].concat());
                mask.set(token as usize, is_allowed);
            }
        }
    }

    fn can_complete(&mut self, trie: &TokTrie, exponent: &[u8]) -> bool {
        let Some((is_negative, digits)) = split_exponent(exponent) else {
            return false;
        };
        let mut values = Vec::from_iter(EXPONENTS.filter(|value| {
            is_negative.is_none_or(|is_negative| *value == 0 || is_negative == (*value < 0))
                && (1..=MAX_EXPONENT_DIGITS).any(|width| {
                    let spelling = format!("{:0width$}", value.abs());
                    spelling.as_bytes().starts_with(digits)
                })
        }));
        values.sort_by_key(|value| value.abs());
        (values.into_iter()).any(|value| self.consume_value(trie, value).is_some())
    }

    fn consume_value(&mut self, trie: &TokTrie, exponent: i32) -> Option<Matcher> {
        let mantissa = str::from_utf8(&self.mantissa).ok()?;
        let value: f64 = format!("{mantissa}e{exponent}").parse().ok()?;
        // Unlike JSON, Rust accepts `1.e3`.
        if mantissa.ends_with('.') || !value.is_finite() {
            return None;
        }
        let text = [&self.prefix, value.to_string().as_bytes()].concat();
        if !accepts_text(&mut self.start_matcher, trie, &text) {
            return None;
        }
        let mut matcher = self.start_matcher.clone();
        matcher.consume_tokens(&trie.greedy_tokenize(&text)).ok()?;
        (matcher.is_accepting().ok()?
            || (b",]}".chunks(1)).any(|delimiter| accepts_text(&mut matcher, trie, delimiter)))
        .then_some(matcher)
    }
}

/// If `text` is the start of an exponent, returns whether it is negative, once known, and its digits.
fn split_exponent(text: &[u8]) -> Option<(Option<bool>, &[u8])> {
    let (is_negative, digits) = match text {
        [b'e' | b'E'] => (None, &text[1..]),
        [b'e' | b'E', sign @ (b'+' | b'-'), digits @ ..] => (Some(*sign == b'-'), digits),
        [b'e' | b'E', digits @ ..] => (Some(false), digits),
        _ => return None,
    };
    (digits.len() <= MAX_EXPONENT_DIGITS && digits.iter().all(u8::is_ascii_digit))
        .then_some((is_negative, digits))
}
