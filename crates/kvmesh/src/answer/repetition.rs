//! Detects an answer that would repeat itself until the context is full, so that no turn could follow.

use std::collections::BTreeSet;

use kvmesh_engine::{OutputFormat, Sampling, ToolCall};
use serde_json::Value;

/// Shorter repetitions are ordinary.
const MIN_REPEATED_BYTES: usize = 256;
const MIN_PERIOD_COUNT: usize = 3;
/// Excludes operators and hexadecimal digits.
const MIN_WORD_BYTES: usize = 3;
/// Beyond the range of a double.
const MAX_NUMBER_DIGITS: usize = 400;
const CHECK_INTERVAL_TOKENS: usize = 16;

pub struct RepetitionDetector {
    context_tokens: usize,
    expects_repetition: bool,
    expects_repetition_in_call: bool,
    text: Vec<u8>,
    /// With each run of digits as one zero, because a runaway list still counts its items. `None`
    /// for JSON and calls, in which numbers are the content.
    text_without_numbers: Option<Vec<u8>>,
}

impl RepetitionDetector {
    pub fn new(context_tokens: usize, sampling: &Sampling) -> Self {
        let is_json = sampling.format != OutputFormat::Text;
        let has_call = starts_call(sampling.answer_prefix.as_bytes());
        let expects_repetition_in_call =
            (sampling.tools.iter()).any(|tool| has_fixed_repetition(&tool.parameters));
        Self {
            context_tokens,
            expects_repetition: matches!(&sampling.format, OutputFormat::JsonSchema(schema) if has_fixed_repetition(schema))
                || (expects_repetition_in_call && (is_json || has_call)),
            expects_repetition_in_call,
            text: Vec::new(),
            text_without_numbers: (!is_json && !has_call).then(Vec::new),
        }
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.text.extend(bytes);
        self.text_without_numbers
            .take_if(|_| starts_call(&self.text));
        let Some(text) = &mut self.text_without_numbers else {
            return;
        };
        for byte in bytes {
            match byte {
                b'0'..=b'9' if text.ends_with(b"0") => {}
                b'0'..=b'9' => text.push(b'0'),
                _ => text.push(*byte),
            }
        }
    }

    /// Only a number in JSON ends within half of the free context, because other repetitions may end.
    pub fn is_runaway(&self, prompt_tokens: usize, answer_tokens: usize) -> bool {
        let digit_count = self
            .text
            .iter()
            .rev()
            .take_while(|byte| byte.is_ascii_digit())
            .count();
        if self.text_without_numbers.is_none() && digit_count > MAX_NUMBER_DIGITS {
            return find_period(&self.text[self.text.len() - digit_count..]).is_some();
        }
        // Mere counting is no repetition.
        let has_words = |period: &[u8]| {
            (String::from_utf8_lossy(period).split(|character: char| !character.is_alphabetic()))
                .any(|word| word.len() >= MIN_WORD_BYTES)
        };
        let expects_repetition =
            self.expects_repetition || (self.expects_repetition_in_call && starts_call(&self.text));
        !expects_repetition
            && prompt_tokens + 2 * answer_tokens >= self.context_tokens
            && answer_tokens.is_multiple_of(CHECK_INTERVAL_TOKENS)
            && (find_period(&self.text).is_some()
                || self.text_without_numbers.as_deref().is_some_and(|text| {
                    (find_period(text).or_else(|| find_repeated_lines(text))).is_some_and(has_words)
                }))
    }
}

/// A call has a tag, or is an answer of only JSON.
fn starts_call(answer: &[u8]) -> bool {
    let text = String::from_utf8_lossy(answer);
    text.contains(ToolCall::OPENING_TAG) || text.trim_start().starts_with('{')
}

/// Whether `schema` can force an answer to repeat itself.
fn has_fixed_repetition(schema: &Value) -> bool {
    match schema {
        Value::Array(items) => items.iter().any(has_fixed_repetition),
        Value::Object(fields) => {
            schema["minItems"].as_u64() >= Some(MIN_PERIOD_COUNT as u64)
                || schema["minLength"].as_u64() >= Some(MIN_REPEATED_BYTES as u64)
                || fields.values().any(has_fixed_repetition)
        }
        _ => false,
    }
}

/// Returns the shortest part that repeats throughout at least the last quarter of `text`.
fn find_period(text: &[u8]) -> Option<&[u8]> {
    let min_bytes = MIN_REPEATED_BYTES.max(text.len() / 4);
    (1..=text.len() / MIN_PERIOD_COUNT).find_map(|period| {
        let tail = &text[text
            .len()
            .checked_sub(min_bytes.max(period * MIN_PERIOD_COUNT))?..];
        tail.starts_with(&tail[period..]).then_some(&tail[..period])
    })
}

/// Returns the last complete lines of `text` that repeat earlier ones, in any order, if they make up
/// at least a quarter of it.
fn find_repeated_lines(text: &[u8]) -> Option<&[u8]> {
    let (mut seen_lines, mut start, mut end) = (BTreeSet::new(), 0, 0);
    let lines = text.split_inclusive(|byte| *byte == b'\n');
    for line in lines.filter(|line| line.ends_with(b"\n")) {
        end += line.len();
        if seen_lines.insert(line) {
            start = end;
        }
    }
    (end - start >= MIN_REPEATED_BYTES.max(text.len() / 4)).then(|| &text[start..end])
}

#[cfg(test)]
mod tests {
    use kvmesh_engine::ToolSchema;

    use super::*;

    #[test]
    fn items_that_differ_in_numbers_are_a_repetition_only_in_plain_text() {
        let items = (0..40).map(|index| format!(r#"{{"meter": {index}}}, "#));
        let items = String::from_iter(items);
        for (answer_prefix, start, is_runaway) in [
            ("", "List: ", true),
            ("", "<tool_call>", false),
            ("<tool_call>", "", false),
            ("", "", false),
        ] {
            let sampling = Sampling {
                answer_prefix: answer_prefix.into(),
                ..Sampling::default()
            };
            let mut detector = RepetitionDetector::new(1024, &sampling);
            detector.push_bytes((start.to_owned() + &items).as_bytes());
            assert_eq!(detector.is_runaway(100, 512), is_runaway, "{start}");
        }
    }

    #[test]
    fn lines_that_recur_in_a_varying_order_are_a_repetition_until_a_new_one() {
        let words = ["moon", "earth", "stars", "wind", "sun"];
        let create_line = |index: usize| format!("The {} is bright.\n", words[index.isqrt() % 5]);
        let lines = String::from_iter((0..60).map(create_line));
        for (ending, is_runaway) in [("The", true), ("The end.\n", false)] {
            let mut detector = RepetitionDetector::new(1024, &Sampling::default());
            detector.push_bytes((lines.clone() + ending).as_bytes());
            assert_eq!(find_period(&detector.text), None);
            assert_eq!(detector.is_runaway(100, 512), is_runaway, "{ending}");
        }
    }

    #[test]
    fn required_items_exempt_an_optional_call_but_no_plain_text() {
        for (answer_prefix, start, is_runaway) in [
            ("", "", true),
            ("", "<tool_call>", false),
            ("<tool_call>", "", false),
            ("", " {", false),
        ] {
            let sampling = Sampling {
                tools: vec![ToolSchema {
                    name: "set_pixels".into(),
                    is_strict: false,
                    is_named: false,
                    parameters: serde_json::json!({"minItems": 300}),
                }],
                answer_prefix: answer_prefix.into(),
                ..Sampling::default()
            };
            let mut detector = RepetitionDetector::new(1024, &sampling);
            detector.push_bytes((start.to_owned() + &"0, ".repeat(256)).as_bytes());
            assert_eq!(
                detector.is_runaway(100, 512),
                is_runaway,
                "{answer_prefix}{start}"
            );
        }
    }
}
