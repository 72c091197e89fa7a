//! Limits on the structure of a request's JSON, which costs far more memory than its bytes.

use serde_json::Value;

use super::ApiError;
use super::schema_defaults::apply_defaults;
use super::schema_size::{check_node_count, count_expanded_nodes};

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

/// The total size of a request's schemas, which are compiled into one grammar.
#[derive(Default)]
pub struct SchemaBudget {
    byte_count: usize,
    value_count: usize,
    node_count: f64,
}

impl SchemaBudget {
    /// Returns `schema` as the engine must compile it. `subject` names it in an error.
    pub fn admit_schema(&mut self, subject: &str, schema: &Value) -> Result<Value, ApiError> {
        let text = schema.to_string();
        self.byte_count += text.len();
        check_count(subject, self.byte_count, MAX_SCHEMA_BYTES, "bytes")?;
        self.value_count += count_values(text.as_bytes());
        check_count(subject, self.value_count, MAX_SCHEMA_VALUE_COUNT, "values")?;
        let reject_schema = |reason| ApiError::bad_request(format!("{subject} {reason}"));
        // The first estimate bounds the work of `apply_defaults`.
        count_expanded_nodes(schema).map_err(reject_schema)?;
        let schema = apply_defaults(schema);
        self.node_count += count_expanded_nodes(&schema).map_err(reject_schema)?;
        check_node_count(self.node_count).map_err(reject_schema)?;
        Ok(schema)
    }
}

#[test]
fn punctuation_in_strings_is_not_counted() {
    assert_eq!(count_values(br#"{"a,\"[":["\\",{"b":"{,"}],"c":1}"#), 6);
}
