//! Assembles token bytes into UTF-8 text, and ends it at a stop sequence.

pub struct TextAssembler {
    stop_sequences: Vec<String>,
    /// The start of a character whose remaining bytes are in later tokens.
    incomplete_bytes: Vec<u8>,
    /// Text that may be the start of a stop sequence.
    buffered_text: String,
    is_stopped: bool,
}

impl TextAssembler {
    pub fn new(stop_sequences: Vec<String>) -> Self {
        Self {
            stop_sequences,
            incomplete_bytes: Vec::new(),
            buffered_text: String::new(),
            is_stopped: false,
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// Returns the text that later tokens can no longer change.
    pub fn push_bytes(&mut self, bytes: &[u8]) -> String {
        self.decode_bytes(bytes);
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
            return std::mem::take(&mut self.buffered_text);
        }
        let end = self
            .stop_sequences
            .iter()
            .map(|sequence| find_partial_match(text, sequence))
            .min();
        self.buffered_text
            .drain(..end.unwrap_or(text.len()))
            .collect()
    }

    /// Returns the buffered text at the end of an answer. A truncated character is dropped.
    pub fn take_remainder(&mut self) -> String {
        std::mem::take(&mut self.buffered_text)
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
pub fn find_partial_match(text: &str, pattern: &str) -> usize {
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
    fn partial_stop_sequence_is_text() {
        assert_assembled(b"EN and EN", &["END"], "EN and EN", false);
    }
}
