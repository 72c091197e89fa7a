//! Tells a value that the model has taken from its prompt from an invented one.

use heck::ToSnakeCase;

use super::units::has_any_word;

const NUMERALS: [&str; 13] = [
    "zero", "one", "two", "three", "four", "five", "six", "seven", "eight", "nine", "ten",
    "eleven", "twelve",
];

/// Whether `prompt` has each word and number of `value`, in any case. A word may be part of a
/// longer one, as of its plural.
pub fn has_words(prompt: &str, value: &str) -> bool {
    let (prompt, value) = (prompt.to_lowercase(), value.to_lowercase());
    let has_number = |digits: &str| {
        let numeral = digits
            .parse()
            .ok()
            .and_then(|index: usize| NUMERALS.get(index));
        list_runs(&prompt, char::is_numeric).any(|other| other == digits)
            || list_runs(&prompt, char::is_alphabetic).any(|word| Some(&word) == numeral)
    };
    list_runs(&value, char::is_alphabetic).all(|word| prompt.contains(word))
        && list_runs(&value, char::is_numeric).all(has_number)
}

/// Whether `key` numbers the items of `array_key`. In other arrays, "n" can be a quantity.
pub fn is_step_number_key(array_key: &str, key: &str) -> bool {
    has_any_word(&array_key.to_snake_case(), "steps instructions")
        && ["n", "number", "step", "step_number", "order"].contains(&&*key.to_snake_case())
}

/// Returns the longest substrings whose characters all satisfy `is_member`.
fn list_runs(text: &str, is_member: fn(char) -> bool) -> impl Iterator<Item = &str> {
    text.split(move |character| !is_member(character))
        .filter(|run| !run.is_empty())
}
