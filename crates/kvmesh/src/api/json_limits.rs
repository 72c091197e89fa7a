//! Limits on the structure of a request's JSON, which costs far more memory than its bytes.

pub use kvmesh_schema::count_values;

use serde::Deserialize;

use super::ApiError;

/// A parsed number takes a fraction of an object's memory.
const CONTEXT_NUMBERS_PER_VALUE: usize = 8;

/// Ollama's `context` has a number for every 3 bytes of a conversation, whose tokens may have 32.
pub fn count_body_values(json: &[u8]) -> usize {
    #[derive(Deserialize)]
    struct Body {
        context: Vec<f32>,
    }
    let number_count = serde_json::from_slice(json).map_or(0, |body: Body| body.context.len());
    count_values(json) - number_count + number_count.div_ceil(CONTEXT_NUMBERS_PER_VALUE)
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

#[test]
fn punctuation_in_strings_is_not_counted() {
    assert_eq!(count_values(br#"{"a,\"[":["\\",{"b":"{,"}],"c":1}"#), 6);
}
