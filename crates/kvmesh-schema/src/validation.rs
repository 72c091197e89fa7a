//! Validates finished output against a schema. It runs only in a schema process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use jsonschema::error::ValidationErrorKind;
use jsonschema::{Draft, Registry, ValidationError};
use serde_json::{Value, json};

use crate::dialect::{create_options, normalize_keywords};
use crate::numbers::{
    find_enclosing_floats, has_lost_fraction, is_integer_literal, replace_inexact_numbers,
};

const SCHEMA_URI: &str = "https://kvmesh.invalid/schema";
/// A message quotes the value and the schema, which can both be long.
const MAX_MESSAGE_CHARACTERS: usize = 300;

pub struct Validator {
    inner: jsonschema::Validator,
    has_long_dividend: Arc<AtomicBool>,
    has_integer_type: bool,
}

pub fn create_validator(mut schema: Value) -> Result<Validator, String> {
    if !schema.is_object() {
        return Err("it is not an object".into());
    }
    let draft = match Draft::default().detect(&schema) {
        Draft::Unknown => Draft::default(),
        // It would ignore `const`. Its boolean bounds are rewritten.
        Draft::Draft4 => Draft::Draft6,
        draft => draft,
    };
    if let Some(fields) = schema.as_object_mut() {
        fields.shift_remove("$schema");
    }
    normalize_keywords(&mut schema);
    let has_long_dividend = Arc::<AtomicBool>::default();
    let registry = (Registry::new().draft(draft).add(SCHEMA_URI, &schema))
        .and_then(|builder| builder.prepare())
        .map_err(shorten_message)?;
    // A referenced schema is not checked against the meta-schema, so a malformed annotation, such
    // as a null description, is harmless.
    let inner = create_options(has_long_dividend.clone())
        .with_draft(draft)
        .with_registry(&registry)
        .should_validate_formats(true)
        .build(&json!({"$ref": SCHEMA_URI}))
        .map_err(shorten_message)?;
    Ok(Validator {
        inner,
        has_integer_type: schema.to_string().contains(r#""integer""#),
        has_long_dividend,
    })
}

/// Counts without parsing. An empty array or object counts twice.
pub fn count_values(json: &[u8]) -> usize {
    let (mut bytes, mut is_in_string, mut value_count) = (json.iter(), false, 1);
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b',' | b'[' | b'{' if !is_in_string => value_count += 1,
            _ => {}
        }
    }
    value_count
}

/// `value` is parsed from `json`, and so has only the last entry of each key.
pub fn has_repeated_key(json: &str, value: &Value) -> bool {
    count_values(json.as_bytes()) != count_values(value.to_string().as_bytes())
}

pub fn find_violation(validator: &Validator, json: &str) -> Option<String> {
    let mut has_long_integer = false;
    let mut long_fraction = None;
    replace_inexact_numbers(json, |number| {
        has_long_integer |= is_integer_literal(number);
        if has_lost_fraction(number) {
            long_fraction = Some(number.to_owned());
        }
        String::new()
    });
    if let Some(number) = long_fraction.filter(|_| validator.has_integer_type) {
        return Some(shorten_message(format!(
            "the type integer cannot be checked for {number}"
        )));
    }
    let validate_json = |json: &str| match serde_json::from_str(json) {
        Err(error) => Some(format!("it is not valid JSON: {error}")),
        Ok(value) if has_repeated_key(json, &value) => Some("an object repeats a key".into()),
        Ok(value) => validator
            .inner
            .validate(&value)
            .err()
            .map(|error| describe_error(&error)),
    };
    // The validator rounds a number that has too many digits. A bound holds for the exact number
    // if it holds for the floats on both sides.
    let violation = (0..2).find_map(|index| {
        validate_json(&replace_inexact_numbers(json, |number| {
            format!("{:e}", find_enclosing_floats(number)[index])
        }))
    });
    if validator.has_long_dividend.swap(false, Ordering::Relaxed) && has_long_integer {
        return Some("multipleOf cannot be checked for an integer beyond 64 bits".into());
    }
    violation
}

/// Names the path, the rule and the value. Of a union, it describes the only branch that has the
/// value's type, as for an optional number that is out of range.
fn describe_error(error: &ValidationError) -> String {
    if let ValidationErrorKind::AnyOf { context } | ValidationErrorKind::OneOfNotValid { context } =
        error.kind()
    {
        let is_other_type = |cause: &ValidationError| {
            matches!(cause.kind(), ValidationErrorKind::Type { .. })
                && cause.instance_path() == error.instance_path()
        };
        let mut branches = context
            .iter()
            .filter(|causes| !causes.iter().any(is_other_type));
        if let (Some([cause, ..]), None) = (branches.next().map(Vec::as_slice), branches.next()) {
            return describe_error(cause);
        }
    }
    let (path, keyword) = (error.instance_path(), error.kind().keyword());
    shorten_message(format!("at \"{path}\", by the rule \"{keyword}\": {error}"))
}

fn shorten_message(message: impl std::fmt::Display) -> String {
    message
        .to_string()
        .chars()
        .take(MAX_MESSAGE_CHARACTERS)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn valid_and_invalid_values_are_distinguished_in_each_dialect() {
        for (schema, valid_json, invalid_json) in [
            (
                json!({"maximum": 28, "description": null}),
                "27.99999999999",
                "28.00000000000000000001",
            ),
            (
                json!({"type": "integer"}),
                "9400111899223197428490",
                "1.00000000000000000001",
            ),
            (
                json!({"enum": [1234567890123456789_u64]}),
                "1234567890123456789",
                "1234567890123456768",
            ),
            (
                json!({"maximum": u64::MAX}),
                "18446744073709551615",
                "18446744073709551616",
            ),
            (json!({"multipleOf": 0.01}), "19.99", "19.991"),
            (json!({"multipleOf": 0.1}), "0.3", "0.35"),
            (
                json!({"multipleOf": 2}),
                "9007199254740994",
                "9007199254740993",
            ),
            (json!({"multipleOf": 2}), "4", "9400111899223197428491"),
            (json!({"minimum": 0, "exclusiveMinimum": true}), "1", "0"),
            (json!({"items": [{"type": "string"}]}), r#"["a"]"#, "[1]"),
            (json!({"uniqueItems": true}), "[1, 2]", "[1, 1]"),
            (
                json!({"minProperties": 2}),
                r#"{"a": 1, "b": 2}"#,
                r#"{"a": 1, "a": 2}"#,
            ),
            (
                json!({"format": "date"}),
                r#""2024-02-29""#,
                r#""2023-02-29""#,
            ),
            (
                json!({"format": "entity_id", "type": "string"}),
                r#""a""#,
                "1",
            ),
            (
                json!({"pattern": r"(?i)\A(?P<name>a)\-\z"}),
                r#""A-""#,
                r#""b-""#,
            ),
            (json!({"pattern": r"^(?!a)\w$"}), r#""b""#, r#""a""#),
            (
                json!({"$schema": "http://json-schema.org/draft-07/schema#", "const": 1}),
                "1",
                "2",
            ),
            (
                json!({"$schema": "https://example.invalid/other", "const": 1}),
                "1",
                "2",
            ),
            (
                json!({"$id": "https://example.invalid/a", "$ref": "#/$defs/a", "$defs": {"a": {"const": 1}}}),
                "1",
                "2",
            ),
            (
                json!({"$id": "Node", "type": "array", "items": {"$ref": "#"}}),
                "[[]]",
                "[1]",
            ),
            (json!({"type": "integer", "required": true}), "1", "null"),
            (json!({}), "{}", "{"),
        ] {
            let validator = create_validator(schema.clone()).unwrap();
            assert_eq!(find_violation(&validator, valid_json), None, "{schema}");
            assert!(
                find_violation(&validator, invalid_json).is_some(),
                "{schema}"
            );
        }
    }
}
