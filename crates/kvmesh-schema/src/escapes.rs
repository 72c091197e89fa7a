//! Lets an answer write a character beyond ASCII as a `\u` escape wherever the grammar allows the
//! character. In a constant, a key or a pattern, llguidance would force another continuation.

use std::ops::RangeInclusive;

use kvmesh_core::Token;
use llguidance::Matcher;
use llguidance::toktrie::{SimpleVob, TokTrie};

const ESCAPE_BYTES: usize = 6;
const HIGH_SURROGATES: RangeInclusive<u32> = 0xd800..=0xdbff;
const LOW_SURROGATES: RangeInclusive<u32> = 0xdc00..=0xdfff;

/// Text with its complete escapes of such characters decoded.
pub struct DecodedText {
    pub bytes: Vec<u8>,
    /// The length of a final incomplete escape, which `bytes` omits.
    pub pending_bytes: usize,
    /// The code points that it can still become.
    candidates: Vec<RangeInclusive<u32>>,
}

pub fn decode_escapes(mut text: &[u8]) -> DecodedText {
    let mut bytes = Vec::new();
    while !text.is_empty() {
        let (length, candidates) = parse_escape(text);
        if text.len() < length {
            return DecodedText {
                bytes,
                pending_bytes: text.len(),
                candidates,
            };
        }
        match candidates
            .first()
            .and_then(|range| char::from_u32(*range.start()))
        {
            Some(character) => bytes.extend(character.to_string().bytes()),
            None => bytes.extend(&text[..length]),
        }
        text = &text[length..];
    }
    DecodedText {
        bytes,
        pending_bytes: 0,
        candidates: Vec::new(),
    }
}

/// Returns the length of the first unit of `text` once it is complete, and the code points beyond
/// ASCII that it can stand for.
fn parse_escape(text: &[u8]) -> (usize, Vec<RangeInclusive<u32>>) {
    let mut candidates = Vec::new();
    let mut length = ESCAPE_BYTES;
    if let Some(first) = parse_code_unit(text) {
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
        length = 1 + usize::from(text.starts_with(br"\\"));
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
    pending_text: &[u8],
    mask: &mut SimpleVob,
) {
    for token in 0..trie.vocab_size() as Token {
        let bytes = trie.token(token);
        let may_have_escape = match pending_text {
            [] => bytes.contains(&b'\\'),
            _ => bytes
                .first()
                .is_some_and(|byte| byte.is_ascii_hexdigit() || br"\u".contains(byte)),
        };
        if mask.is_allowed(token) || !may_have_escape {
            continue;
        }
        let text = [pending_text, bytes].concat();
        let DecodedText {
            bytes, candidates, ..
        } = decode_escapes(&text);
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
        let bytes = character.to_string().into_bytes();
        let is_refused =
            |length: &usize| !accepts_text(matcher, trie, &[prefix, &bytes[..*length]].concat());
        let Some(length) = (1..=bytes.len()).find(is_refused) else {
            return true;
        };
        // Skips the characters that start with the refused bytes. Each further byte has six bits.
        code_point = (code_point | ((1 << (6 * (bytes.len() - length))) - 1)) + 1;
    }
    false
}
