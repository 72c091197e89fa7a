//! Follows JSON strings and numbers byte by byte.

use std::borrow::Cow;
use std::sync::Arc;

/// The length of `\u0000`.
const UNICODE_ESCAPE_BYTES: usize = 6;

/// Keys or constants. Their letters match in either case, and an underscore matches a space.
#[derive(Clone, Default)]
pub struct Constants(Arc<[Arc<str>]>);

impl FromIterator<Arc<str>> for Constants {
    fn from_iter<T: IntoIterator<Item = Arc<str>>>(texts: T) -> Self {
        let mut texts = Vec::from_iter(texts);
        texts.sort_by(|left, right| fold_bytes(left.as_bytes()).cmp(fold_bytes(right.as_bytes())));
        Self(texts.into())
    }
}

impl Constants {
    pub fn as_slice(&self) -> &[Arc<str>] {
        &self.0
    }

    /// Returns the constant that equals `text`, or else the only one that matches it.
    pub fn find_match(&self, text: &str) -> Option<&Arc<str>> {
        let matches = self.list_extensions(text.as_bytes());
        match Vec::from_iter(matches.take_while(|other| other.len() == text.len()))[..] {
            [only_match] => Some(only_match),
            ref matches => matches.iter().copied().find(|other| ***other == *text),
        }
    }

    /// Returns the constants whose start matches `prefix`, the complete matches first.
    pub fn list_extensions(&self, prefix: &[u8]) -> impl Iterator<Item = &Arc<str>> {
        let compare_start =
            |text: &str| (fold_bytes(text.as_bytes()).take(prefix.len())).cmp(fold_bytes(prefix));
        let start = self.0.partition_point(|text| compare_start(text).is_lt());
        let count = self.0[start..].partition_point(|text| compare_start(text).is_eq());
        self.0[start..start + count].iter()
    }
}

fn fold_bytes(bytes: &[u8]) -> impl Iterator<Item = u8> {
    bytes.iter().map(|byte| match byte {
        b' ' => b'_',
        _ => byte.to_ascii_lowercase(),
    })
}

pub fn is_whitespace(byte: u8) -> bool {
    b" \t\r\n".contains(&byte)
}

/// A string between its quotes.
#[derive(Clone, Default)]
pub struct OpenString {
    /// What it may become. `None` once only the model determines it.
    pub constants: Option<Constants>,
    /// A choice has restricted it to `constants`.
    pub is_forced: bool,
    /// From this index on, only the constants' own spelling is allowed. That applies after a choice,
    /// and to a string that the client has started, which cannot be converted.
    exact_start: Option<usize>,
    decoded_bytes: Vec<u8>,
    /// The part of `decoded_bytes` from earlier tokens, which no choice can replace.
    committed_length: usize,
    committed_escape: Vec<u8>,
    /// An incomplete escape after `decoded_bytes`.
    escape: Vec<u8>,
}

impl OpenString {
    pub fn new(constants: Option<Constants>, is_forced: bool, is_verbatim: bool) -> Self {
        Self {
            constants,
            is_forced,
            exact_start: (is_forced || is_verbatim).then_some(0),
            ..Self::default()
        }
    }

    pub fn start_choice(&mut self) {
        self.is_forced = true;
        self.exact_start.get_or_insert(self.decoded_bytes.len());
    }

    pub fn is_in_escape(&self) -> bool {
        !self.escape.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.decoded_bytes.is_empty() && !self.is_in_escape()
    }

    pub fn get_text(&self) -> Cow<'_, str> {
        String::from_utf8_lossy(&self.decoded_bytes)
    }

    pub fn start_token(&mut self) {
        self.committed_length = self.decoded_bytes.len();
        self.committed_escape.clone_from(&self.escape);
    }

    /// Whether a choice in place of the current token can lead to one of `constants`.
    pub fn can_choose(&self, constants: &Constants) -> bool {
        let mut remainders = self.list_remainders(constants, self.committed_length);
        remainders.any(|remainder| continues_escape(&self.committed_escape, remainder))
    }

    /// Whether it matches the start of a constant, or with `is_complete` a whole one.
    pub fn matches_constant(&self, is_complete: bool) -> bool {
        self.constants.as_ref().is_some_and(|constants| {
            let mut remainders = self.list_remainders(constants, self.decoded_bytes.len());
            match is_complete {
                true => remainders.next().is_some_and(<[u8]>::is_empty),
                false => remainders.any(|remainder| continues_escape(&self.escape, remainder)),
            }
        })
    }

    /// Returns the rest of each constant that matches the first `length` bytes, an empty one first.
    fn list_remainders<'a>(
        &'a self,
        constants: &'a Constants,
        length: usize,
    ) -> impl Iterator<Item = &'a [u8]> {
        let prefix = &self.decoded_bytes[..length];
        let start = self.exact_start.unwrap_or(length).min(length);
        let matches = constants.list_extensions(prefix);
        matches.filter_map(move |text| text.as_bytes()[start..].strip_prefix(&prefix[start..]))
    }

    /// Returns whether the string is valid with `byte`, which is not its closing quote.
    pub fn push_byte(&mut self, byte: u8) -> bool {
        if byte == b'\\' || self.is_in_escape() {
            return self.push_escape_byte(byte);
        }
        self.decoded_bytes.push(byte);
        true
    }

    fn push_escape_byte(&mut self, byte: u8) -> bool {
        let is_valid = match self.escape.len() {
            0 | 6 => byte == b'\\',
            1 => br#""\/bfnrtu"#.contains(&byte),
            7 => byte == b'u',
            _ => byte.is_ascii_hexdigit(),
        };
        self.escape.push(byte);
        let expected_length = match self.escape.to_ascii_lowercase()[..] {
            // A high surrogate, which a low one must follow.
            [_, b'u', b'd', b'8'..=b'b', ..] => 2 * UNICODE_ESCAPE_BYTES,
            [_, b'u', ..] => UNICODE_ESCAPE_BYTES,
            _ => 2,
        };
        if !is_valid || self.escape.len() < expected_length {
            return is_valid;
        }
        let json = [b"\"", &std::mem::take(&mut self.escape)[..], b"\""].concat();
        serde_json::from_slice::<String>(&json)
            .map(|text| self.decoded_bytes.extend(text.bytes()))
            .is_ok()
    }
}

/// Whether `escape` is empty, or can become the first character of `text`.
fn continues_escape(escape: &[u8], text: &[u8]) -> bool {
    let chunk = text[..text.len().min(4)].utf8_chunks().next();
    let character = chunk.and_then(|chunk| chunk.valid().chars().next());
    escape.is_empty() || character.is_some_and(|character| starts_escape(escape, character))
}

/// Whether the incomplete `escape` can become `character`. Every character has a `\u` escape.
fn starts_escape(escape: &[u8], character: char) -> bool {
    let mut buffer = [0; 2];
    let units = character.encode_utf16(&mut buffer).iter();
    let spelling = String::from_iter(units.map(|unit| format!(r"\u{unit:04x}")));
    spelling
        .as_bytes()
        .starts_with(&escape.to_ascii_lowercase())
}

/// The last part of a number so far.
#[derive(Clone, Copy)]
pub enum NumberPart {
    /// The number has no digit yet.
    Sign,
    Zero,
    Integer,
    Point,
    Fraction,
    ExponentMark,
    ExponentSign,
    Exponent,
}

impl NumberPart {
    /// Returns `None` if `byte` does not continue the number.
    pub fn advance(self, byte: u8) -> Option<Self> {
        use NumberPart::*;
        Some(match (self, byte) {
            (Sign, b'0') => Zero,
            (Sign | Integer, b'0'..=b'9') => Integer,
            (Zero | Integer, b'.') => Point,
            (Point | Fraction, b'0'..=b'9') => Fraction,
            (Zero | Integer | Fraction, b'e' | b'E') => ExponentMark,
            (ExponentMark, b'+' | b'-') => ExponentSign,
            (ExponentMark | ExponentSign | Exponent, b'0'..=b'9') => Exponent,
            _ => return None,
        })
    }

    /// Whether `text` is exactly one JSON number.
    pub fn is_number(text: &[u8]) -> bool {
        let mut bytes = text.strip_prefix(b"-").unwrap_or(text).iter().copied();
        bytes
            .try_fold(Self::Sign, Self::advance)
            .is_some_and(Self::is_complete)
    }

    pub fn is_complete(self) -> bool {
        matches!(
            self,
            Self::Zero | Self::Integer | Self::Fraction | Self::Exponent
        )
    }
}
