//! Assembles token bytes into UTF-8 text, and ends it at a stop sequence.

use std::ops::Range;

pub struct TextAssembler {
    stop_sequences: Vec<String>,
    /// The start of a character whose remaining bytes are in later tokens.
    incomplete_bytes: Vec<u8>,
    /// Text that may be the start of a stop sequence.
    buffered_text: String,
    /// The spellings of control tokens in `buffered_text`, which are never released.
    control_ranges: Vec<Range<usize>>,
    is_stopped: bool,
}

impl TextAssembler {
    pub fn new(stop_sequences: Vec<String>) -> Self {
        Self {
            stop_sequences,
            incomplete_bytes: Vec::new(),
            buffered_text: String::new(),
            control_ranges: Vec::new(),
            is_stopped: false,
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// Returns the text that later tokens can no longer change.
    pub fn push_bytes(&mut self, bytes: &[u8]) -> String {
        self.decode_bytes(bytes);
        self.release_text()
    }

    /// Like [`Self::push_bytes`], for a token without text. It counts only if a stop sequence has
    /// its `spelling`.
    pub fn push_control_token(&mut self, spelling: &str) -> String {
        if self
            .stop_sequences
            .iter()
            .any(|sequence| sequence.contains(spelling))
        {
            let start = self.buffered_text.len();
            self.buffered_text += spelling;
            self.control_ranges.push(start..self.buffered_text.len());
        }
        self.release_text()
    }

    fn release_text(&mut self) -> String {
        let text = &self.buffered_text;
        // The sequence that ends first wins, so that the result does not depend on token boundaries.
        let first_match = self
            .stop_sequences
            .iter()
            .filter_map(|sequence| {
                text.find(sequence)
                    .map(|start| (start + sequence.len(), start))
            })
            .min();
        if let Some((_, start)) = first_match {
            self.is_stopped = true;
            self.buffered_text.truncate(start);
            return self.take_remainder();
        }
        let end = self
            .stop_sequences
            .iter()
            .map(|sequence| find_partial_match(text, sequence))
            .min();
        self.drain_text(end.unwrap_or(text.len()))
    }

    /// Removes the buffer's first `byte_count` bytes, and returns them without control tokens.
    fn drain_text(&mut self, byte_count: usize) -> String {
        let mut text: String = self.buffered_text.drain(..byte_count).collect();
        for range in self.control_ranges.iter_mut().rev() {
            text.drain(range.start.min(byte_count)..range.end.min(byte_count));
            *range = range.start.saturating_sub(byte_count)..range.end.saturating_sub(byte_count);
        }
        self.control_ranges.retain(|range| !range.is_empty());
        text
    }

    /// Returns the buffered text at the end of an answer. A truncated character is dropped.
    pub fn take_remainder(&mut self) -> String {
        self.drain_text(self.buffered_text.len())
    }

    fn decode_bytes(&mut self, bytes: &[u8]) {
        let mut input = std::mem::take(&mut self.incomplete_bytes);
        input.extend_from_slice(bytes);
        let mut chunks = input.utf8_chunks().peekable();
        while let Some(chunk) = chunks.next() {
            self.buffered_text += chunk.valid();
            match str::from_utf8(chunk.invalid()) {
                Ok(_) => {}
                Err(error) if error.error_len().is_none() && chunks.peek().is_none() => {
                    self.incomplete_bytes = chunk.invalid().to_vec();
                }
                Err(_) => self.buffered_text.push(char::REPLACEMENT_CHARACTER),
            }
        }
    }
}

/// Returns the index of the longest suffix of `text` that is a prefix of `pattern`.
fn find_partial_match(text: &str, pattern: &str) -> usize {
    (text.len().saturating_sub(pattern.len())..text.len())
        .find(|&index| {
            text.get(index..)
                .is_some_and(|suffix| pattern.starts_with(suffix))
        })
        .unwrap_or(text.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks the result for every token length.
    fn assert_assembled(
        bytes: &[u8],
        stop_sequences: &[&str],
        expected_text: &str,
        expected_stop: bool,
    ) {
        for token_bytes in 1..=bytes.len() {
            let mut assembler =
                TextAssembler::new(stop_sequences.iter().map(|&text| text.to_owned()).collect());
            let mut text = String::new();
            for token in bytes.chunks(token_bytes) {
                text += &assembler.push_bytes(token);
                if assembler.is_stopped() {
                    break;
                }
            }
            text += &assembler.take_remainder();
            assert_eq!(
                (text.as_str(), assembler.is_stopped()),
                (expected_text, expected_stop),
                "{token_bytes}"
            );
        }
    }

    #[test]
    fn characters_split_across_tokens_are_joined() {
        assert_assembled("aé語🙂z".as_bytes(), &[], "aé語🙂z", false);
    }

    #[test]
    fn invalid_bytes_are_replaced_and_a_truncated_character_is_dropped() {
        assert_assembled(
            b"a\xffb\xe8\xaac\xf0\x9f",
            &[],
            "a\u{fffd}b\u{fffd}c",
            false,
        );
    }

    #[test]
    fn text_ends_before_the_first_complete_stop_sequence() {
        assert_assembled("語 aaab 語END x".as_bytes(), &["語END"], "語 aaab ", true);
        assert_assembled(b"xaaab", &["aab"], "xa", true);
        assert_assembled(b"xabcd", &["abcd", "bc"], "xa", true);
    }

    #[test]
    fn control_token_matches_a_stop_sequence_but_never_becomes_text() {
        for (tokens, stop_sequence, expected_text, expected_stop) in [
            ("a <c> b", "<c>", "a", true),
            ("a . <c> b c", ".<c>b", "a", true),
            ("a <c> <c> b", "<c>b", "a", true),
            ("a <c> x <c>", "<c>b", "ax", false),
            ("a <c> b", "c", "ab", false),
            ("x a <c> b", "ab", "x", true),
        ] {
            let mut assembler = TextAssembler::new(vec![stop_sequence.into()]);
            let mut text = String::new();
            for token in tokens.split(' ') {
                text += &match token {
                    _ if assembler.is_stopped() => break,
                    "<c>" => assembler.push_control_token(token),
                    _ => assembler.push_bytes(token.as_bytes()),
                };
            }
            text += &assembler.take_remainder();
            assert_eq!(
                (&*text, assembler.is_stopped()),
                (expected_text, expected_stop),
                "{tokens}"
            );
        }
    }

    #[test]
    fn partial_stop_sequence_is_text() {
        assert_assembled(b"EN and EN", &["END"], "EN and EN", false);
    }
}
