//! Lets an answer write a character of a JSON string as an escape wherever the grammar allows the
//! character. In a constant, a key or a pattern, llguidance would force another continuation.

use std::ops::RangeInclusive;

use kvmesh_core::Token;
use llguidance::Matcher;
use llguidance::toktrie::{SimpleVob, TokTrie};

const ESCAPE_BYTES: usize = 6;
const HIGH_SURROGATES: RangeInclusive<u32> = 0xd800..=0xdbff;
const LOW_SURROGATES: RangeInclusive<u32> = 0xdc00..=0xdfff;
/// The encoders of Go, Gson, .NET or PHP escape these. Other ASCII characters start no escape, or a
/// model that prefers an undeclared key could write the declared one as escapes.
const COMMONLY_ESCAPED_ASCII: &[u8] = br#""&'+/<=>`"#;

/// An escape of ASCII is valid only within a string, but the grammar also allows ASCII elsewhere.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum JsonPosition {
    #[default]
    BeforeValue,
    InString,
    Other,
}

impl JsonPosition {
    /// A quote after a letter opens no string, so a call's `"name"` corrects the position after
    /// free text with an unmatched quote.
    fn consume_byte(self, byte: u8) -> Self {
        match (self, byte) {
            (Self::InString, b'"') => Self::Other,
            (Self::InString, _) | (Self::BeforeValue, b'"') => Self::InString,
            (_, b'{' | b'[' | b' ') => Self::BeforeValue,
            _ => Self::Other,
        }
    }
}

/// Text with its complete escapes in the spelling that the grammar has.
pub struct DecodedText {
    pub bytes: Vec<u8>,
    /// The position after `bytes`.
    pub position: JsonPosition,
    /// The length of a final incomplete escape, which `bytes` omits.
    pub pending_bytes: usize,
    /// The code points that it can still become.
    candidates: Vec<RangeInclusive<u32>>,
}

pub fn decode_escapes(mut text: &[u8], mut position: JsonPosition) -> DecodedText {
    let mut bytes = Vec::new();
    while !text.is_empty() {
        let (length, candidates) = parse_escape(text, position == JsonPosition::InString);
        if text.len() < length {
            return DecodedText {
                bytes,
                position,
                pending_bytes: text.len(),
                candidates,
            };
        }
        match candidates
            .first()
            .and_then(|range| char::from_u32(*range.start()))
        {
            Some(character) => bytes.extend(encode_character(character)),
            None => bytes.extend(&text[..length]),
        }
        position = position.consume_byte(text[0]);
        text = &text[length..];
    }
    DecodedText {
        bytes,
        position,
        pending_bytes: 0,
        candidates: Vec::new(),
    }
}

fn encode_character(character: char) -> Vec<u8> {
    let string = serde_json::json!(character).to_string();
    string.as_bytes()[1..string.len() - 1].to_vec()
}

/// Returns the length of the first unit of `text` once it is complete, and the code points that it
/// can stand for as a `\u` or `\/` escape.
fn parse_escape(text: &[u8], is_in_string: bool) -> (usize, Vec<RangeInclusive<u32>>) {
    let create_range = |byte: &u8| u32::from(*byte)..=u32::from(*byte);
    if is_in_string && text.starts_with(br"\/") {
        return (2, vec![create_range(&b'/')]);
    }
    let mut candidates = Vec::new();
    let mut length = ESCAPE_BYTES;
    if let Some(first) = parse_code_unit(text) {
        if is_in_string && br"\u".starts_with(text) {
            candidates.extend(COMMONLY_ESCAPED_ASCII.iter().map(create_range));
        } else if is_in_string {
            candidates.extend(intersect_ranges(&first, &(0..=0x7f)));
        }
        candidates.extend(
            [0x80..=0xd7ff, 0xe000..=0xffff]
                .iter()
                .filter_map(|range| intersect_ranges(&first, range)),
        );
        if let Some(high) = intersect_ranges(&first, &HIGH_SURROGATES)
            && let Some(second) = parse_code_unit(text.get(ESCAPE_BYTES..).unwrap_or_default())
            && let Some(low) = intersect_ranges(&second, &LOW_SURROGATES)
        {
            let combine_surrogates =
                |high: &u32, low: &u32| 0x10000 + ((high & 0x3ff) << 10) + (low & 0x3ff);
            candidates.push(
                combine_surrogates(high.start(), low.start())
                    ..=combine_surrogates(high.end(), low.end()),
            );
            length = 2 * ESCAPE_BYTES;
        }
    }
    if candidates.is_empty() {
        length = 1 + usize::from(text[0] == b'\\');
    }
    (length, candidates)
}

/// Returns the values of the escapes with which `text` starts, or could start after more bytes.
fn parse_code_unit(text: &[u8]) -> Option<RangeInclusive<u32>> {
    let complete_escape = |mut escape: [u8; ESCAPE_BYTES]| {
        let length = text.len().min(ESCAPE_BYTES);
        escape[..length].copy_from_slice(&text[..length]);
        (escape.strip_prefix(br"\u")?.iter()).try_fold(0, |value, digit| {
            Some(16 * value + char::from(*digit).to_digit(16)?)
        })
    };
    Some(complete_escape(*br"\u0000")?..=complete_escape(*br"\uffff")?)
}

fn intersect_ranges(
    left: &RangeInclusive<u32>,
    right: &RangeInclusive<u32>,
) -> Option<RangeInclusive<u32>> {
    Some(*left.start().max(right.start())..=*left.end().min(right.end()))
        .filter(|range| !range.is_empty())
}

/// Adds to `mask` the tokens that `matcher` accepts after `pending_text` once both are decoded.
pub fn allow_escapes(
    matcher: &mut Matcher,
    trie: &TokTrie,
    position: JsonPosition,
    pending_text: &[u8],
    mask: &mut SimpleVob,
) {
    for token in 0..trie.vocab_size() as Token {
        let bytes = trie.token(token);
        let continues_escape = |byte: &u8| byte.is_ascii_hexdigit() || b"u/".contains(byte);
        let may_have_escape = bytes.contains(&b'\\')
            || (!pending_text.is_empty() && bytes.first().is_some_and(continues_escape));
        if mask.is_allowed(token) || !may_have_escape {
            continue;
        }
        let text = [pending_text, bytes].concat();
        let DecodedText {
            bytes, candidates, ..
        } = decode_escapes(&text, position);
        if bytes != text
            && accepts_text(matcher, trie, &bytes)
            && (candidates.is_empty()
                || candidates
                    .iter()
                    .any(|range| accepts_any_character(matcher, trie, &bytes, range)))
        {
            mask.allow_token(token);
        }
    }
}

pub fn accepts_text(matcher: &mut Matcher, trie: &TokTrie, text: &[u8]) -> bool {
    let tokens = trie.greedy_tokenize(text);
    // The tokenizer skips a byte that its vocabulary lacks.
    trie.decode_raw(&tokens) == text
        && matcher
            .validate_tokens(&tokens)
            .is_ok_and(|count| count == tokens.len())
}

fn accepts_any_character(
    matcher: &mut Matcher,
    trie: &TokTrie,
    prefix: &[u8],
    range: &RangeInclusive<u32>,
) -> bool {
    let mut code_point = *range.start();
    while let Some(character) = char::from_u32(code_point).filter(|_| range.contains(&code_point)) {
        let bytes = encode_character(character);
        let is_refused =
            |length: &usize| !accepts_text(matcher, trie, &[prefix, &bytes[..*length]].concat());
        let Some(length) = (1..=bytes.len()).find(is_refused) else {
            return true;
        };
        // Skips the characters that start with the refused bytes. Each further byte has six bits.
        let further_bytes = character.len_utf8().saturating_sub(length);
        code_point = (code_point | ((1 << (6 * further_bytes)) - 1)) + 1;
    }
    false
}
