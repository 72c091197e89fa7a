//! Tokenizes text without producing special tokens, in segments of bounded length.
//!
//! `llama_tokenize` always recognizes user-defined tokens, so no segment contains a whole one.
//! See journal/untrusted-prompt-text.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use aho_corasick::{AhoCorasick, BuildError};
use kvmesh_core::Token;
use kvmesh_engine::PromptError;

use crate::ffi::{SpecialToken, Weights};

/// llama.cpp's `std::regex` recurses for each character of a match, and several of its steps take
/// time that is quadratic in the length of the text.
const MAX_SEGMENT_BYTES: usize = 1024;
/// Texts that do not merge with what follows. The second is for vocabularies without byte tokens.
const SENTINEL_TEXTS: [&str; 2] = ["\u{fdd0}", "\n"];
const CONTROL_PICTURES_START: u32 = 0x2400;

pub struct PlainTextEncoder {
    weights: Arc<Weights>,
    user_defined_matcher: AhoCorasick,
    special_tokens: BTreeSet<Token>,
    byte_tokens: BTreeMap<u8, Token>,
    /// Set if the vocabulary prefixes each text with a space. Each segment after the first is then
    /// tokenized behind this text, whose tokens are removed together with that space.
    sentinel: Option<(&'static str, Vec<Token>)>,
}

impl PlainTextEncoder {
    pub fn new(weights: Arc<Weights>, specials: &[SpecialToken]) -> Result<Self, BuildError> {
        let user_defined = specials.iter().filter(|special| !special.is_control);
        let special_tokens: BTreeSet<_> = specials.iter().map(|special| special.token).collect();
        let byte_tokens = (0..weights.vocabulary_size() as Token)
            .filter(|token| !special_tokens.contains(token))
            .filter_map(|token| match weights.get_token_bytes(token, false)[..] {
                [byte] => Some((byte, token)),
                _ => None,
            })
            .collect();
        let sentinel = SENTINEL_TEXTS.into_iter().find_map(|text| {
            let tokens = weights.tokenize_text(text)?;
            let first_bytes = weights.get_token_bytes(*tokens.first()?, false);
            first_bytes.starts_with(b" ").then_some((text, tokens))
        });
        Ok(Self {
            user_defined_matcher: AhoCorasick::new(user_defined.map(|special| &special.text))?,
            special_tokens,
            byte_tokens,
            sentinel,
            weights,
        })
    }

    /// Replaces each control character that has no token with its symbol, such as U+241D for U+001D.
    pub fn replace_missing_controls(&self, text: &str) -> String {
        let replace_control = |character: char| match u8::try_from(character) {
            Ok(byte @ ..0x20) if self.lacks_token(byte) => {
                char::from_u32(CONTROL_PICTURES_START + u32::from(byte)).unwrap_or(character)
            }
            _ => character,
        };
        text.chars().map(replace_control).collect()
    }

    /// Some pre-tokenizers deliberately remove whitespace.
    fn lacks_token(&self, byte: u8) -> bool {
        !self.byte_tokens.contains_key(&byte) && !byte.is_ascii_whitespace()
    }

    /// Returns non-empty segments whose concatenation is `text`.
    pub fn split_text<'a>(&self, text: &'a str) -> Vec<&'a str> {
        let mut end_offsets: BTreeSet<_> = (self.user_defined_matcher.find_overlapping_iter(text))
            .map(|found| match text.floor_char_boundary(found.end() - 1) {
                last_offset if last_offset > found.start() => last_offset,
                _ => found.end(),
            })
            .collect();
        end_offsets.insert(text.len());
        let (mut segments, mut start) = (Vec::new(), 0);
        for end in end_offsets {
            while start < end {
                let length = find_segment_end(&text[start..end]);
                segments.push(&text[start..start + length]);
                start += length;
            }
        }
        segments
    }

    /// Encodes the result of one call of [`Self::split_text`].
    pub fn encode_segments(&self, segments: &[&str]) -> Result<Vec<Token>, PromptError> {
        let mut tokens = Vec::new();
        for (index, segment) in segments.iter().enumerate() {
            let start = tokens.len();
            self.append_segment(&mut tokens, segment, index > 0)
                .ok_or_else(|| reject_text("a character"))?;
            if let Some(character) = self.find_skipped_character(segment, &tokens[start..]) {
                let code_point = u32::from(character);
                return Err(reject_text(&format!("the character U+{code_point:04X}")));
            }
        }
        Ok(tokens)
    }

    /// llama.cpp's byte-pair encoder silently skips a byte that has no token.
    fn find_skipped_character(&self, segment: &str, tokens: &[Token]) -> Option<char> {
        let mut encoded_bytes = (tokens.iter())
            .flat_map(|&token| self.weights.get_token_bytes(token, true))
            .filter(|&byte| self.lacks_token(byte));
        let (offset, _) = (segment.bytes().enumerate())
            .find(|(_, byte)| self.lacks_token(*byte) && encoded_bytes.next() != Some(*byte))?;
        segment[segment.floor_char_boundary(offset)..]
            .chars()
            .next()
    }

    fn append_segment(
        &self,
        tokens: &mut Vec<Token>,
        segment: &str,
        is_continuation: bool,
    ) -> Option<()> {
        let (prefix_text, prefix_tokens) = match &self.sentinel {
            Some((text, tokens)) if is_continuation => (*text, tokens.as_slice()),
            _ => ("", [].as_slice()),
        };
        let encoded = self
            .weights
            .tokenize_text(&format!("{prefix_text}{segment}"))?;
        for &token in encoded.strip_prefix(prefix_tokens)? {
            // Merges and single characters are looked up regardless of the token's type.
            if self.special_tokens.contains(&token) {
                for byte in self.weights.get_token_bytes(token, true) {
                    tokens.push(*self.byte_tokens.get(&byte)?);
                }
            } else {
                tokens.push(token);
            }
        }
        Some(())
    }
}

fn reject_text(description: &str) -> PromptError {
    PromptError(format!(
        "the model's tokenizer cannot encode {description} of the prompt"
    ))
}

/// Returns the length of the first segment of `text`. If possible, it ends where pre-tokenizers
/// split the text anyway, so that the tokens are those of the whole text.
fn find_segment_end(text: &str) -> usize {
    if text.len() <= MAX_SEGMENT_BYTES {
        return text.len();
    }
    let window = &text[..text.floor_char_boundary(MAX_SEGMENT_BYTES)];
    let boundary_rules: [fn(char, char) -> bool; 3] = [
        |previous, next| previous.is_alphanumeric() && next == ' ',
        |previous, next| !previous.is_whitespace() && next == ' ',
        is_word_end,
    ];
    (boundary_rules.into_iter())
        .find_map(|is_boundary| find_last_boundary(window, is_boundary))
        .unwrap_or(window.len())
}

/// Returns the last offset between two characters for which `is_boundary` is true.
pub fn find_last_boundary(text: &str, is_boundary: fn(char, char) -> bool) -> Option<usize> {
    let mut pairs = text.char_indices().rev().zip(text.chars().rev().skip(1));
    pairs.find_map(|((offset, next), previous)| is_boundary(previous, next).then_some(offset))
}

pub fn is_word_end(previous: char, next: char) -> bool {
    previous.is_alphanumeric()
        && " \n.,:;!?)\"\u{3001}\u{3002}\u{ff0c}\u{ff01}\u{ff1f}".contains(next)
}
