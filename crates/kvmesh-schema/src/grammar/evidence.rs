//! Tells a value that the model has taken from its prompt from an invented one.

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

/// Returns the longest substrings whose characters all satisfy `is_member`.
fn list_runs(text: &str, is_member: fn(char) -> bool) -> impl Iterator<Item = &str> {
    text.split(move |character| !is_member(character))
        .filter(|run| !run.is_empty())
}
