//! Reads a request's JSON body within its limits. Unknown fields are ignored, and null is absent.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use futures::StreamExt;
use kvmesh_schema::replace_inexact_numbers;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Number, Value};
use tokio::sync::Semaphore;

use super::ApiError;
use super::json_limits::{check_count, count_body_values};
use super::memory_limits::get_memory_limits;
use crate::answer::quote_number;

/// About 250,000 tokens of text.
const MAX_BODY_BYTES: usize = 1 << 20;
/// An oversized body is discarded up to this size, because a client that is still sending sees a
/// connection reset instead of the error.
const MAX_DISCARDED_BYTES: usize = 64 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// A JSON object, whatever the `Content-Type`: Ollama's documented `curl` commands send none.
pub struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        let mut bytes = receive_body(request).await?;
        replace_lone_surrogates(&mut bytes);
        // `curl -d @FILE` sends the byte order mark that some editors write.
        let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
        check_count(
            "the request body",
            count_body_values(json),
            get_memory_limits().max_value_count,
            "JSON values",
        )?;
        let mut value: Value = serde_json::from_slice(json).map_err(|error| {
            ApiError::bad_request(format!("the request body is not valid JSON: {error}"))
        })?;
        restore_call_digits(&mut value, json);
        parse_object(&value).map(Self)
    }
}

pub async fn receive_body(request: Request) -> Result<Vec<u8>, ApiError> {
    tokio::time::timeout(BODY_TIMEOUT, read_body(request))
        .await
        .map_err(|_| {
            ApiError::new(
                StatusCode::REQUEST_TIMEOUT,
                format!("the request body did not arrive within {BODY_TIMEOUT:?}"),
            )
        })?
}

/// Deserializes `value`. The error names the path of the invalid field.
pub fn parse_object<T: DeserializeOwned>(value: &Value) -> Result<T, ApiError> {
    if !value.is_object() {
        return Err(ApiError::bad_request(
            "the request body must be a JSON object",
        ));
    }
    serde_path_to_error::deserialize(value)
        .map_err(|error| ApiError::bad_request(format!("invalid request: {error}")))
}

/// Ollama's clients send an earlier call's arguments as an object, whose long numbers `body` has
/// rounded. They become strings, as in [`crate::answer::create_tool_call`].
fn restore_call_digits(body: &mut Value, json: &[u8]) {
    let raw_fields = serde_json::from_slice::<BTreeMap<String, &RawValue>>(json);
    for (name, raw_value) in raw_fields.unwrap_or_default() {
        if name.eq_ignore_ascii_case("messages")
            && let Cow::Owned(exact_json) = replace_inexact_numbers(raw_value.get(), quote_number)
            && let Ok(exact_messages) = serde_json::from_str(&exact_json)
        {
            body[name] = exact_messages;
        }
    }
}

/// JavaScript can truncate a string inside a surrogate pair. serde_json refuses the remaining
/// escape, so it becomes U+FFFD.
fn replace_lone_surrogates(json: &mut [u8]) {
    let parse_escape = |json: &[u8], index: usize| {
        let digits = json.get(index..index + 6)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let mut index = 0;
    while index < json.len() {
        index += match (parse_escape(json, index), parse_escape(json, index + 6)) {
            (Some(0xd800..=0xdbff), Some(0xdc00..=0xdfff)) => 12,
            (Some(0xd800..=0xdfff), _) => {
                json[index..index + 6].copy_from_slice(br"\ufffd");
                6
            }
            _ if json[index] == b'\\' => 2,
            _ => 1,
        };
    }
}

async fn read_body(request: Request) -> Result<Vec<u8>, ApiError> {
    static FREE_BYTES: LazyLock<Semaphore> =
        LazyLock::new(|| Semaphore::new(get_memory_limits().max_buffered_bytes));
    let max_bytes = get_memory_limits().max_buffered_bytes;
    let mut reserved_bytes = FREE_BYTES
        .try_acquire_many(0)
        .expect("the semaphore is never closed");
    let mut chunks = request.into_body().into_data_stream();
    let mut bytes = Vec::new();
    let mut received_bytes = 0;
    while received_bytes <= MAX_DISCARDED_BYTES
        && let Some(chunk) = chunks.next().await
    {
        let chunk = chunk.map_err(|error| {
            ApiError::bad_request(format!("cannot read the request body: {error}"))
        })?;
        received_bytes += chunk.len();
        if received_bytes <= MAX_BODY_BYTES {
            reserved_bytes.merge(FREE_BYTES.try_acquire_many(chunk.len() as u32).map_err(|_| {
                let message = format!("the request bodies that are arriving exceed {max_bytes} bytes in all; retry later");
                ApiError::new(StatusCode::TOO_MANY_REQUESTS, message)
            })?);
            bytes.extend_from_slice(&chunk);
        }
    }
    if received_bytes > MAX_BODY_BYTES {
        let message = format!("the request body exceeds the limit of {MAX_BODY_BYTES} bytes");
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    Ok(bytes)
}

/// Also accepts a float without a fraction, because Home Assistant sends `8192.0`.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Number")]
pub struct Integer(pub i128);

impl TryFrom<Number> for Integer {
    type Error = String;

    fn try_from(number: Number) -> Result<Self, String> {
        number
            .as_i128()
            .or_else(|| {
                number
                    .as_f64()
                    .filter(|float| float.fract() == 0.0)
                    .map(|float| float as i128)
            })
            .map(Self)
            .ok_or_else(|| format!("expected an integer, found {number}"))
    }
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a string or an array of strings")]
pub enum StringList {
    One(String),
    Many(Vec<String>),
}

impl StringList {
    pub fn into_vec(self) -> Vec<String> {
        match self {
            Self::One(text) => vec![text],
            Self::Many(texts) => texts,
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use axum::response::IntoResponse;

    use super::*;

    /// Returns the status of a request whose `body` arrives after `delay_s`.
    async fn send_body(body: &'static str, delay_s: u64) -> StatusCode {
        let chunks = futures::stream::once(async move {
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
            std::io::Result::Ok(body)
        });
        let result = JsonBody::<Value>::from_request(Request::new(Body::from_stream(chunks)), &());
        result.await.map(drop).into_response().status()
    }

    #[tokio::test(start_paused = true)]
    async fn body_must_arrive_within_30_s() {
        assert_eq!(send_body("{}", 29).await, StatusCode::OK);
        assert_eq!(send_body("{}", 31).await, StatusCode::REQUEST_TIMEOUT);
    }

    #[tokio::test]
    async fn byte_order_mark_and_line_endings_are_accepted() {
        assert_eq!(send_body("\u{feff}{\r\n}\r\n", 0).await, StatusCode::OK);
    }
}
