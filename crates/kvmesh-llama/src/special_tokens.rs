//! Tells the special tokens of a chat template from client text that spells them.
//!
//! Before rendering, [`SEPARATOR`] is inserted into whatever could be part of a special token in a
//! client's text. The special tokens that are intact after rendering are the template's own.

use std::collections::{BTreeMap, BTreeSet};

use aho_corasick::{AhoCorasick, BuildError, MatchKind};

use crate::ffi::SpecialToken;

/// These three are Unicode noncharacters.
const SEPARATOR: char = '\u{fdd0}';
/// In escaped text, a pair stands for the character itself.
const QUOTE: char = '\u{fdd1}';
/// After [`QUOTE`], stands for a client's own [`SEPARATOR`].
const QUOTED_SEPARATOR: char = '\u{fdd2}';
/// Templates look up or compare these words in tools and calls, so they must stay intact.
const SCHEMA_KEYWORDS: &str = "type function name description parameters arguments properties \
    required items enum default title nullable response object array string number integer boolean null";

pub struct SpecialTokens {
    tokens: Vec<SpecialToken>,
    /// Its pattern IDs are indexes into `tokens`.
    matcher: AhoCorasick,
    /// For `<|im_end|>`, these three hold `<`, `>` and `im_end`.
    opening_delimiters: BTreeSet<char>,
    closing_delimiters: BTreeSet<char>,
    names: BTreeSet<String>,
    texts_by_first_character: BTreeMap<char, Vec<String>>,
}

impl SpecialTokens {
    pub fn new(tokens: Vec<SpecialToken>) -> Result<Self, BuildError> {
        let texts = tokens.iter().map(|special| special.text.as_str());
        let mut texts_by_first_character = BTreeMap::<_, Vec<_>>::new();
        for text in texts.clone() {
            if let Some(first) = text.chars().next() {
                texts_by_first_character
                    .entry(first)
                    .or_default()
                    .push(text.to_owned());
            }
        }
        let first_characters = texts_by_first_character.keys().copied();
        let last_characters = texts.clone().filter_map(|text| text.chars().next_back());
        Ok(Self {
            matcher: AhoCorasick::builder()
                .match_kind(MatchKind::LeftmostLongest)
                .build(texts.clone())?,
            opening_delimiters: first_characters
                .filter(|&first| is_delimiter(first))
                .collect(),
            closing_delimiters: last_characters.filter(|&last| is_delimiter(last)).collect(),
            names: texts.map(|text| extract_name(text).to_owned()).collect(),
            texts_by_first_character,
            tokens,
        })
    }

    /// Escapes all delimiters, not only those of whole tokens: a template may delete a part of
    /// `text`, join it to another, or put its own delimiters around it.
    pub fn escape_text(&self, text: &str) -> String {
        let is_keyword = SCHEMA_KEYWORDS.split(' ').any(|keyword| keyword == text);
        let is_name = !is_keyword && self.names.contains(extract_name(text));
        // What follows the trimmed text may complete a token that starts in it.
        let trimmed = if is_keyword { "" } else { text.trim_end() };
        let mut escaped = String::with_capacity(text.len());
        let mut follows_text = false;
        for (offset, character) in text.char_indices() {
            // A separator at the start, even after trimming, would escape the template's text.
            if follows_text && self.closing_delimiters.contains(&character) {
                escaped.push(SEPARATOR);
            }
            follows_text |= !character.is_whitespace();
            push_quoted(&mut escaped, character);
            let could_match = |token_text: &String| {
                text[offset..].starts_with(token_text)
                    || offset < trimmed.len() && token_text.starts_with(&trimmed[offset..])
            };
            if is_name && !character.is_whitespace()
                || self.opening_delimiters.contains(&character)
                || (self.texts_by_first_character.get(&character))
                    .is_some_and(|texts| texts.iter().any(could_match))
            {
                escaped.push(SEPARATOR);
            }
        }
        escaped
    }

    /// Returns the first special token that is not escaped, with its byte offset.
    pub fn find_token(&self, escaped_text: &str) -> Option<(usize, &SpecialToken)> {
        self.matcher.find_iter(escaped_text).find_map(|found| {
            // Only a token of one character can match with a separator after its first character.
            let is_escaped = escaped_text[found.start()..].chars().nth(1) == Some(SEPARATOR);
            (!is_escaped).then(|| (found.start(), &self.tokens[found.pattern()]))
        })
    }
}

/// Converts `text` to the escaped form, but leaves its special tokens intact.
pub fn quote_text(text: &str) -> String {
    let mut quoted = String::with_capacity(text.len());
    text.chars()
        .for_each(|character| push_quoted(&mut quoted, character));
    quoted
}

pub fn unescape_text(escaped_text: &str) -> String {
    let mut characters = escaped_text.chars();
    let mut text = String::with_capacity(escaped_text.len());
    while let Some(character) = characters.next() {
        match character {
            SEPARATOR => {}
            QUOTE => text.push(match characters.next() {
                Some(QUOTED_SEPARATOR) => SEPARATOR,
                _ => QUOTE,
            }),
            _ => text.push(character),
        }
    }
    text
}

fn push_quoted(text: &mut String, character: char) {
    match character {
        SEPARATOR => text.extend([QUOTE, QUOTED_SEPARATOR]),
        QUOTE => text.extend([QUOTE, QUOTE]),
        _ => text.push(character),
    }
}

/// Excludes the characters of identifiers, which templates look up, and whitespace, which they trim.
fn is_delimiter(character: char) -> bool {
    !character.is_alphanumeric() && character != '_' && !character.is_whitespace()
}

fn extract_name(text: &str) -> &str {
    text.trim().trim_matches(is_delimiter)
}
