//! Decides whether a number's unit is that of its schema, so that it may be removed.

use bitflags::bitflags;
use heck::ToSnakeCase;
use serde_json::Value;

bitflags! {
    /// The units that a schema or a key names for a number.
    #[derive(Clone, Copy, Default, PartialEq)]
    pub struct Units: u8 {
        const PERCENT = 1;
        const DOLLAR = 1 << 1;
        const EURO = 1 << 2;
        const CELSIUS = 1 << 3;
        const FAHRENHEIT = 1 << 4;
        /// A multiple or a part of another unit, or an unknown unit.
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
    million millions billion billions smallest minor tenth hundredth hundreds thousandths k kilo \
    deci centi milli micro micros millidegrees multiplied scaled basis";
/// The last word of a key whose value is the unit of its siblings.
const UNIT_KEY_NAMES: &str = "unit units currency scale measurement";

/// Whether `text` has one of the space-separated `names` as a whole word.
pub fn has_any_word(text: &str, names: &str) -> bool {
    let mut words = text.split(|character: char| !character.is_alphabetic());
    words.any(|word| names.split(' ').any(|name| name == word))
}

pub fn is_unit_key(key: &str) -> bool {
    let words = key.to_snake_case();
    has_any_word(words.rsplit('_').next().unwrap_or(""), UNIT_KEY_NAMES)
}

impl Units {
    pub fn from_text(text: &str) -> Self {
        let (text, words) = (text.to_lowercase(), text.to_snake_case());
        let has_name = |names: &str| has_any_word(&words, names);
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

    /// A `constant` that names no known unit may name an unknown one.
    pub fn from_constant(constant: &str) -> Self {
        let units = Self::from_text(constant);
        if units.is_empty() {
            Self::SCALED
        } else {
            units
        }
    }

    /// Removes each unit for which `context`, from parents and siblings, has a scale or another unit
    /// of the same quantity.
    pub fn remove_conflicts(mut self, context: Self) -> Self {
        let is_guess = self.contains(Self::UNSPECIFIED);
        if context.contains(Self::SCALED) || is_guess && context.contains(Self::DESCRIBED) {
            return Self::empty();
        }
        for quantity in [Self::DOLLAR | Self::EURO, Self::CELSIUS | Self::FAHRENHEIT] {
            for unit in (self & quantity).iter() {
                if context.intersects(quantity - unit) {
                    self = if is_guess { self - unit } else { Self::empty() };
                }
            }
        }
        self
    }

    /// Removes the symbol or the name of a unit, unless the schema also names another one.
    pub fn strip_symbol(self, text: &str) -> Option<String> {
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
