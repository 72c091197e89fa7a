//! Limits on the structure of a request's JSON, which costs far more memory than its bytes.

pub use kvmesh_schema::count_values;

use super::ApiError;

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
