//! Limits on the structure of a request's JSON, which costs far more memory than its bytes.

use serde_json::Value;

use super::ApiError;
use super::schema_size::check_expanded_size;

/// A parsed value takes up to 350 bytes, so a body of 1 MiB could otherwise take 170 MB.
pub const MAX_VALUE_COUNT: usize = 50_000;
const MAX_SCHEMA_VALUE_COUNT: usize = 4096;
const MAX_SCHEMA_BYTES: usize = 128 << 10;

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
    check_expanded_size(schema)
        .map_err(|reason| ApiError::bad_request(format!("{subject} {reason}")))
}

#[test]
fn punctuation_in_strings_is_not_counted() {
    assert_eq!(count_values(br#"{"a,\"[":["\\",{"b":"{,"}],"c":1}"#), 6);
}
