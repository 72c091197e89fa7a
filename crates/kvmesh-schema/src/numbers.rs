//! Finds the numbers in JSON text that `serde_json::Value` would round.
//!
//! serde_json's feature `arbitrary_precision` would apply to the whole workspace, in which it breaks
//! the floats of tagged and flattened types.

use std::borrow::Cow;

use serde_json::Number;

/// Replaces each integer beyond 64 bits, and each decimal that no `f64` prints as. Borrows `json` if
/// it has none.
pub fn replace_inexact_numbers(
    json: &str,
    replace_number: impl FnMut(&str) -> String,
) -> Cow<'_, str> {
    replace_numbers(json, is_inexact, replace_number)
}

/// Whether a `Value` would print a number of `json` with other text, such as `3.10` as `3.1`.
pub fn has_reformatted_number(json: &str) -> bool {
    let is_reformatted = |number: &str| {
        let printed_text = number.parse().map(|value: Number| value.to_string());
        !printed_text.is_ok_and(|text| text == number)
    };
    let result = replace_numbers(json, is_reformatted, |_| String::new());
    matches!(result, Cow::Owned(_))
}

fn replace_numbers(
    json: &str,
    is_selected: fn(&str) -> bool,
    mut replace_number: impl FnMut(&str) -> String,
) -> Cow<'_, str> {
    let (mut result, mut copied_bytes) = (String::new(), 0);
    let (bytes, mut index, mut is_in_string) = (json.as_bytes(), 0, false);
    while index < bytes.len() {
        match bytes[index] {
            b'"' => is_in_string = !is_in_string,
            b'\\' => index += 1,
            b'-' | b'0'..=b'9' if !is_in_string => {
                let end = index + bytes[index..].iter().take_while(is_number_byte).count();
                if is_selected(&json[index..end]) {
                    result += &json[copied_bytes..index];
                    result += &replace_number(&json[index..end]);
                    copied_bytes = end;
                }
                index = end - 1;
            }
            _ => {}
        }
        index += 1;
    }
    match copied_bytes {
        0 => json.into(),
        _ => (result + &json[copied_bytes..]).into(),
    }
}

/// Returns the finite float nearest to `number`, and the next one on the other side of `number`.
pub fn find_enclosing_floats(number: &str) -> [f64; 2] {
    let nearest = number.parse().unwrap_or(f64::NAN);
    let [digits, nearest_digits] = match is_integer_literal(number) {
        true => [number, &format!("{nearest:.0}")].map(extract_significant_digits),
        false => [number, &format!("{nearest:e}")].map(extract_significant_digits),
    };
    // The two have the same exponent, unless 0.99... was rounded to 1.
    let is_rounded_up = digits < nearest_digits || nearest_digits == "1" && digits.starts_with('9');
    let magnitude = if is_rounded_up {
        nearest.abs().next_down()
    } else {
        nearest.abs().next_up()
    };
    [nearest, magnitude.copysign(nearest)].map(|float| float.clamp(f64::MIN, f64::MAX))
}

/// Whether `number` has a fraction, although the floats near it are all integers.
pub fn has_lost_fraction(number: &str) -> bool {
    let [nearest, other] = find_enclosing_floats(number).map(f64::abs);
    let magnitude = nearest.min(other);
    magnitude >= 1.0 / f64::EPSILON
        && extract_significant_digits(number).len() > format!("{magnitude:.0}").len()
}

fn is_number_byte(byte: &&u8) -> bool {
    b"+-.0123456789Ee".contains(byte)
}

pub fn is_integer_literal(number: &str) -> bool {
    !number.contains(['.', 'e', 'E'])
}

fn is_inexact(number: &str) -> bool {
    let Ok(float) = number.parse::<f64>() else {
        return false;
    };
    if is_integer_literal(number) {
        return number.parse::<i64>().is_err() && number.parse::<u64>().is_err();
    }
    extract_significant_digits(number) != extract_significant_digits(&format!("{float:e}"))
}

fn extract_significant_digits(number: &str) -> String {
    let mantissa = number.split(['e', 'E']).next().unwrap_or_default();
    mantissa
        .replace(['-', '.'], "")
        .trim_matches('0')
        .to_owned()
}

#[test]
fn only_numbers_that_would_be_rounded_are_replaced() {
    let mark_numbers = |json| replace_inexact_numbers(json, |number| format!("<{number}>"));
    let exact = r#"[18446744073709551615, -9223372036854775808, 21.50, 0.0, 1E3, true, "\"é 18446744073709551616"]"#;
    assert_eq!(mark_numbers(exact), exact);
    assert_eq!(
        mark_numbers(r#"["\\",18446744073709551616,-0.12345678901234567891,1e-999]"#),
        r#"["\\",<18446744073709551616>,<-0.12345678901234567891>,<1e-999>]"#
    );
}
