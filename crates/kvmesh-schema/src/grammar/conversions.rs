//! The table of conversions. Each applies only to a complete scalar that its schema does not allow.

use bitflags::bitflags;
use serde_json::{Value, json};

use super::scalars::{Constants, NumberPart};
use super::schemas::Types;

/// In lower case. They stand for `null` in a string.
pub const NULL_TEXTS: [&str; 4] = ["", "n/a", "none", "null"];

bitflags! {
    /// The units that a schema or a key names for a number.
    #[derive(Clone, Copy, Default, PartialEq)]
    pub struct Units: u8 {
        const PERCENT = 1;
        const DOLLAR = 1 << 1;
        const EURO = 1 << 2;
        const CELSIUS = 1 << 3;
        const FAHRENHEIT = 1 << 4;
        /// A multiple or a part of another unit.
        const SCALED = 1 << 5;
        /// The schema has a description or a maximum, which may imply any unit.
        const DESCRIBED = 1 << 6;
        /// Any of the other units is right.
        const UNSPECIFIED = 1 << 7;
    }
}

/// Each unit with its symbol and its names, in lower case.
const UNITS: [(Units, &str, &str); 5] = [
    (Units::PERCENT, "%", "percent percentage pct"),
    (Units::DOLLAR, "$", "dollar dollars usd"),
    (Units::EURO, "€", "euro euros eur"),
    (Units::CELSIUS, "°c", "celsius"),
    (Units::FAHRENHEIT, "°f", "fahrenheit"),
];
const SCALE_NAMES: &str = "cent cents fraction ratio tenths hundredths thousand thousands \
    million millions billion billions smallest minor";

impl Units {
    pub fn from_text(text: &str) -> Self {
        let text = text.to_lowercase();
        let has_name = |names: &str| {
            let mut words = text.split(|character: char| !character.is_alphabetic());
            words.any(|word| names.split(' ').any(|name| name == word))
        };
        let named_units = UNITS
            .into_iter()
            .filter(|(_, symbol, names)| text.contains(symbol) || has_name(names));
        let mut units: Self = named_units.map(|(unit, ..)| unit).collect();
        // As in "0.15 for 15%", or "255 is 100%".
        let mut numbers = text.split(|character: char| !character.is_ascii_digit());
        let has_other_range =
            has_name("decimal") || numbers.any(|digits| !["", "0", "100"].contains(&digits));
        let is_scaled = has_name(SCALE_NAMES) || units.contains(Self::PERCENT) && has_other_range;
        units.set(Self::SCALED, is_scaled);
        units
    }

    /// Without a named unit, a range that ends at 100 is one of percentages.
    pub fn from_schema(schema: &Value) -> Self {
        let texts = ["title", "description"].map(|keyword| schema[keyword].as_str());
        let units = Self::from_iter(texts.into_iter().flatten().map(Self::from_text));
        match (schema.get("description"), schema.get("maximum")) {
            _ if !units.is_empty() => units,
            (_, Some(maximum)) if *maximum == 100.0 => Self::PERCENT,
            (None, None) => units,
            _ => Self::DESCRIBED,
        }
    }

    /// For a number of which the schema has only its `key`, so that it has the unit of its source.
    pub fn from_quantity(key: &str) -> Self {
        match key {
            "price" | "cost" | "total" | "amount" => Self::UNSPECIFIED | Self::DOLLAR | Self::EURO,
            "temperature" => Self::UNSPECIFIED | Self::CELSIUS | Self::FAHRENHEIT,
            "humidity" | "brightness" | "volume" | "battery" => Self::PERCENT,
            _ => Self::empty(),
        }
    }

    /// Removes the symbol or the name of a unit, unless the schema also names another one.
    fn strip_symbol(self, text: &str) -> Option<String> {
        let is_expected =
            |unit| self - Self::DESCRIBED == unit || self.contains(Self::UNSPECIFIED | unit);
        let text = text.to_lowercase();
        let number = (UNITS.into_iter().filter(|(unit, ..)| is_expected(*unit))).find_map(
            |(_, symbol, names)| {
                let mut suffixes = names.split(' ').chain([symbol]);
                (text.strip_prefix(symbol)).or(suffixes.find_map(|name| text.strip_suffix(name)))
            },
        )?;
        // "€1.250" is 1250 in much of Europe.
        let is_ambiguous = (number.trim().split_once('.')).is_some_and(|(_, part)| part.len() == 3);
        (!is_ambiguous).then(|| number.trim().to_owned())
    }
}

/// What a schema allows for one value.
pub struct Target<'a> {
    pub types: Types,
    pub allows_any_string: bool,
    pub constants: Option<&'a Constants>,
    pub units: Units,
    /// Empty for a root or an item.
    pub key: &'a str,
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
            // The case of a short constant can matter, as in "mW".
            let is_symbol = constant.len() < 3 && constant.contains(char::is_uppercase);
            return (**constant != *text && !is_symbol).then(|| Scalar::from_string(constant));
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
        let sentence_start = (text.split_once([',', '.', '!']))
            .filter(|(_, rest)| rest.is_empty() || rest.starts_with(' '));
        let literal = match (&*text, sentence_start) {
            ("true" | "yes" | "1", _) | (_, Some(("yes", _) | ("true", ""))) => "true",
            // "No. 5" is a number.
            (_, Some(("no", rest))) if rest.trim().parse::<u64>().is_ok() => return None,
            ("false" | "no" | "0", _) | (_, Some(("no", _) | ("false", ""))) => "false",
            // As in `"online": "not online"`.
            _ if self.is_key(&text) => "true",
            _ if (text.strip_prefix("not ")).is_some_and(|text| self.is_key(text)) => "false",
            _ => return None,
        };
        Scalar::from_literal(literal).filter(|_| self.types.intersects(Types::BOOLEAN))
    }
}
