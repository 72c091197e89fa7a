//! The table of conversions. Each applies only to a complete scalar that its schema does not allow.

use serde_json::json;

use super::scalars::{Constants, NumberPart};
use super::schemas::Types;
use super::units::{Units, has_any_word};

/// In lower case. They stand for `null` in a string.
pub const NULL_TEXTS: [&str; 4] = ["", "n/a", "none", "null"];

/// In lower case. After "Yes" or "No", each restricts or retracts that answer.
const QUALIFIERS: &str = "but however although though yet unless except if when once until only \
    provided depending depends maybe perhaps probably possibly sometimes later wait actually yes";
/// They contradict a "Yes". "t" is the end of "isn't".
const NEGATIONS: &str = "no not never cannot t";
/// Words of two letters that are no symbols.
const SHORT_WORDS: &str = "on no up ok in to of go";
/// Units that look like the rest of a word after "m" or "M".
const UNITS_WITH_VOWEL: &str = "bar bit mol ohm rad";

/// What a schema allows for one value.
pub struct Target<'a> {
    pub types: Types,
    pub allows_any_string: bool,
    pub constants: Option<&'a Constants>,
    pub units: Units,
    /// Empty for a root or an item.
    pub key: &'a str,
    /// Whether an explanation may follow "Yes" or "No". In a call, it may be a condition.
    pub allows_sentence: bool,
}

/// One JSON scalar.
pub struct Scalar {
    pub types: Types,
    pub json: String,
}

impl Scalar {
    pub fn from_string(text: &str) -> Self {
        Self {
            types: Types::STRING,
            json: json!(text).to_string(),
        }
    }

    fn from_literal(text: &str) -> Option<Self> {
        let types = match text {
            "null" => Types::NULL,
            "true" => Types::TRUE,
            "false" => Types::FALSE,
            _ if NumberPart::is_number(text.as_bytes()) => Types::NUMBER,
            _ => return None,
        };
        let json = text.into();
        Some(Self { types, json })
    }

    fn from_number(text: &str) -> Option<Self> {
        let unsigned_text = text.strip_prefix('+').filter(|text| !text.starts_with('-'));
        Self::from_literal(unsigned_text.unwrap_or(text))
            .filter(|scalar| scalar.types == Types::NUMBER)
    }
}

impl Target<'_> {
    /// Returns `None` if the string stays as it is.
    pub fn convert_string(&self, text: &str) -> Option<Scalar> {
        if self.allows_any_string {
            return None;
        }
        if let Some(constant) = self.constants.and_then(|set| set.find_match(text)) {
            return (**constant != *text && !changes_symbol(text, constant))
                .then(|| Scalar::from_string(constant));
        }
        let number = self.units.strip_symbol(text);
        Scalar::from_number(number.as_deref().unwrap_or(text))
            .filter(|_| self.types.contains(Types::NUMBER))
            .or_else(|| self.convert_to_boolean(text))
            .or_else(|| {
                let is_null = NULL_TEXTS.contains(&&*text.to_lowercase());
                Scalar::from_literal("null").filter(|_| is_null && self.types.contains(Types::NULL))
            })
    }

    /// For a value without quotes. Returns `None` if it is no JSON, and has no conversion.
    pub fn convert_word(&self, word: &str) -> Option<Scalar> {
        let literal = match word {
            "True" | "False" => Scalar::from_literal(&word.to_lowercase()),
            _ => Scalar::from_literal(word).or_else(|| Scalar::from_number(word)),
        };
        let is_unchanged = |scalar: &Scalar| (self.types | Types::NULL).contains(scalar.types);
        if literal.as_ref().is_some_and(is_unchanged) {
            return literal;
        }
        if self.allows_any_string {
            let is_code = word.starts_with(|first: char| first.is_ascii_digit())
                && (word.bytes())
                    .all(|byte| byte.is_ascii_alphanumeric() || b".:-/".contains(&byte));
            let is_text = literal.is_some() || is_code && !self.types.contains(Types::NUMBER);
            return is_text.then(|| Scalar::from_string(word));
        }
        let find_constant = || {
            let synonym = match word {
                "true" => "yes",
                "false" => "no",
                _ => word,
            };
            let mut spellings = [word, synonym].into_iter();
            let constant = spellings.find_map(|text| self.constants?.find_match(text))?;
            literal.is_some().then(|| Scalar::from_string(constant))
        };
        find_constant()
            .or_else(|| self.convert_to_boolean(word))
            .or(literal)
    }

    fn is_key(&self, text: &str) -> bool {
        !text.is_empty() && self.key.strip_prefix("is_").unwrap_or(self.key) == text
    }

    fn convert_to_boolean(&self, text: &str) -> Option<Scalar> {
        let text = text.to_lowercase();
        let is_explanation = |answer: &str, rest: &str| {
            let is_qualified = has_any_word(rest, QUALIFIERS)
                || rest.contains('?')
                || matches!(answer, "yes" | "true") && has_any_word(rest, NEGATIONS);
            self.allows_sentence && rest.starts_with(' ') && !is_qualified
        };
        let sentence_start = (text.split_once([',', '.', '!']))
            .filter(|(answer, rest)| rest.is_empty() || is_explanation(answer, rest));
        let literal = match (&*text, sentence_start) {
            ("true" | "yes" | "1", _) | (_, Some(("yes" | "true", _))) => "true",
            // "No. 5" is a number.
            (_, Some(("no", rest))) if rest.trim().parse::<u64>().is_ok() => return None,
            ("false" | "no" | "0", _) | (_, Some(("no" | "false", _))) => "false",
            // As in `"online": "not online"`.
            _ if self.is_key(&text) => "true",
            _ if (text.strip_prefix("not ")).is_some_and(|text| self.is_key(text)) => "false",
            _ => return None,
        };
        Scalar::from_literal(literal).filter(|_| self.types.intersects(Types::BOOLEAN))
    }
}

/// Whether `text` and the `constant` that it matches differ in the case of a possible symbol, such
/// as "M", "Mb" or "MWh". A word with over four letters is none.
pub fn changes_symbol(text: &str, constant: &str) -> bool {
    let is_separator = |character: char| !character.is_alphabetic();
    let has_one_case = |word: &str| word == word.to_lowercase() || word == word.to_uppercase();
    let is_symbol = |word: &str| {
        let letters = word.to_lowercase();
        match word.chars().count() {
            1 => true,
            2 if has_any_word(&letters, SHORT_WORDS) => false,
            // Milli or mega, and bit or byte.
            2 => !has_one_case(word) || letters.contains(['m', 'b']),
            3 | 4 => {
                let is_capitalized = !word.chars().skip(1).any(char::is_uppercase);
                let has_vowel = letters.contains(['a', 'e', 'i', 'o', 'u', 'y']);
                !(has_one_case(word) || is_capitalized)
                    || (letters.strip_prefix('m'))
                        .is_some_and(|unit| !has_vowel || has_any_word(unit, UNITS_WITH_VOWEL))
            }
            _ => false,
        }
    };
    let mut pairs = text.split(is_separator).zip(constant.split(is_separator));
    pairs.any(|(left, right)| left != right && (is_symbol(left) || is_symbol(right)))
}
