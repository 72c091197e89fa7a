//! Limits on the structure of a request's JSON, which costs far more memory than its bytes.

use serde_json::Value;

use super::ApiError;

/// A parsed value takes up to 350 bytes, so a body of 1 MiB could otherwise take 170 MB.
pub const MAX_VALUE_COUNT: usize = 50_000;
/// The grammar compiler recurses along `$ref` chains: 20,000 links overflow its stack.
const MAX_SCHEMA_VALUE_COUNT: usize = 4096;
const MAX_SCHEMA_BYTES: usize = 128 << 10;
/// Compiling a regular expression takes up to 1,500 times its size.
const MAX_PATTERN_BYTES: usize = 16 << 10;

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

pub fn check_count(
    subject: &str,
    count: usize,
    max_count: usize,
    unit: &str,
) -> Result<(), ApiError> {
    if count > max_count {
        return Err(ApiError::bad_request(format!(
            "{subject} has {count} {unit}, but the limit is {max_count}"
        )));
    }
    Ok(())
}

pub fn check_schema(schema: &Value) -> Result<(), ApiError> {
    let (subject, text) = ("the answer's JSON schema", schema.to_string());
    check_count(subject, text.len(), MAX_SCHEMA_BYTES, "bytes")?;
    check_count(
        subject,
        count_values(text.as_bytes()),
        MAX_SCHEMA_VALUE_COUNT,
        "values",
    )?;
    check_count(
        subject,
        count_pattern_bytes(schema),
        MAX_PATTERN_BYTES,
        "bytes of patterns",
    )
}

fn count_pattern_bytes(value: &Value) -> usize {
    let count_in_field = |(key, field): (&String, &Value)| match (key.as_str(), field) {
        ("pattern", Value::String(pattern)) => pattern.len(),
        ("patternProperties", Value::Object(schemas)) => {
            schemas.keys().map(String::len).sum::<usize>() + count_pattern_bytes(field)
        }
        _ => count_pattern_bytes(field),
    };
    match value {
        Value::Object(fields) => fields.iter().map(count_in_field).sum(),
        Value::Array(items) => items.iter().map(count_pattern_bytes).sum(),
        _ => 0,
    }
}

#[test]
fn punctuation_in_strings_is_not_counted() {
    assert_eq!(count_values(br#"{"a,\"[":["\\",{"b":"{,"}],"c":1}"#), 6);
}
