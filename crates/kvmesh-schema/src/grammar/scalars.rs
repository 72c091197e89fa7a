//! Follows JSON strings and numbers byte by byte.

use std::sync::Arc;

/// The length of `\u0000`.
const UNICODE_ESCAPE_BYTES: usize = 6;

/// A string between its quotes.
#[derive(Clone)]
pub struct OpenString {
    /// Sorted. `None` allows any string.
    choices: Option<Arc<[Arc<str>]>>,
    decoded_bytes: Vec<u8>,
    /// An incomplete escape after `decoded_bytes`.
    escape: Vec<u8>,
}

impl OpenString {
    pub fn new(choices: Option<Arc<[Arc<str>]>>) -> Self {
        Self {
            choices,
            decoded_bytes: Vec::new(),
            escape: Vec::new(),
        }
    }

    /// `choices` is sorted.
    pub fn set_choices(&mut self, choices: Arc<[Arc<str>]>) {
        self.choices = Some(choices);
    }

    /// Whether any string is allowed.
    pub fn is_free(&self) -> bool {
        self.choices.is_none()
    }

    pub fn is_in_escape(&self) -> bool {
        !self.escape.is_empty()
    }

    /// Returns the string, if it may end here.
    pub fn finish(&self) -> Option<Arc<str>> {
        let is_allowed =
            self.is_free() || self.list_remainders().next().is_some_and(<[u8]>::is_empty);
        is_allowed.then(|| String::from_utf8_lossy(&self.decoded_bytes).into())
    }

    /// Returns whether an allowed string continues with `byte`, which is not the closing quote.
    pub fn push_byte(&mut self, byte: u8) -> bool {
        if byte < b' ' {
            return false;
        }
        if byte != b'\\' && !self.is_in_escape() {
            self.decoded_bytes.push(byte);
        } else if !self.push_escape_byte(byte) {
            return false;
        }
        let continues_escape = |remainder: &[u8]| {
            let chunk = remainder[..remainder.len().min(4)].utf8_chunks().next();
            let character = chunk.and_then(|chunk| chunk.valid().chars().next());
            character.is_some_and(|character| starts_escape(&self.escape, character))
        };
        self.is_free()
            || self
                .list_remainders()
                .any(|remainder| !self.is_in_escape() || continues_escape(remainder))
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

    /// Returns the rest of each choice that starts with `decoded_bytes`, in ascending order.
    fn list_remainders(&self) -> impl Iterator<Item = &[u8]> {
        let choices = self.choices.as_deref().unwrap_or_default();
        let prefix = &self.decoded_bytes[..];
        let start = choices.partition_point(|choice| choice.as_bytes() < prefix);
        choices[start..]
            .iter()
            .map_while(move |choice| choice.as_bytes().strip_prefix(prefix))
    }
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
