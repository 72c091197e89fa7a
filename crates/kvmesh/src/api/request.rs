//! The parts of a request body that both APIs share. Unknown fields are ignored, and null is absent.

use std::ops::RangeInclusive;
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use futures::StreamExt;
use kvmesh_engine::{Message, Role, Sampling, ToolCall};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Number, Value};
use tokio::sync::Semaphore;

use super::ApiError;
use super::json_limits::{MAX_VALUE_COUNT, check_count, count_values};

/// About 250,000 tokens of text.
const MAX_BODY_BYTES: usize = 1 << 20;
/// An oversized body is discarded up to this size, because a client that is still sending sees a
/// connection reset instead of the error.
const MAX_DISCARDED_BYTES: usize = 64 << 20;
/// For the bodies that are arriving on all connections.
const MAX_BUFFERED_BYTES: usize = 32 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_STOP_SEQUENCE_COUNT: usize = 32;
const MAX_STOP_SEQUENCE_BYTES: usize = 256;
const TEXT_ONLY_MESSAGE: &str = "this server accepts only text, not images, audio or files";

/// A JSON object, whatever the `Content-Type`: Ollama's documented `curl` commands send none.
pub struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        let bytes = tokio::time::timeout(BODY_TIMEOUT, read_body(request))
            .await
            .map_err(|_| {
                ApiError::new(
                    StatusCode::REQUEST_TIMEOUT,
                    format!("the request body did not arrive within {BODY_TIMEOUT:?}"),
                )
            })??;
        check_count(
            "the request body",
            count_values(&bytes),
            MAX_VALUE_COUNT,
            "JSON values",
        )?;
        let value: Value = serde_json::from_slice(&bytes).map_err(|error| {
            ApiError::bad_request(format!("the request body is not valid JSON: {error}"))
        })?;
        parse_object(&value).map(Self)
    }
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

async fn read_body(request: Request) -> Result<Vec<u8>, ApiError> {
    static FREE_BYTES: Semaphore = Semaphore::const_new(MAX_BUFFERED_BYTES);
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
                let message = format!("the request bodies that are arriving exceed {MAX_BUFFERED_BYTES} bytes in all; retry later");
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

/// Top-level fields in OpenAI's API, and `options` in Ollama's.
#[derive(Default, Deserialize)]
pub struct SamplingOptions {
    temperature: Option<f32>,
    top_k: Option<Integer>,
    top_p: Option<f32>,
    min_p: Option<f32>,
    repeat_penalty: Option<f32>,
    frequency_penalty: Option<f32>,
    presence_penalty: Option<f32>,
    seed: Option<Integer>,
    stop: Option<StringList>,
    max_completion_tokens: Option<Integer>,
    max_tokens: Option<Integer>,
    num_predict: Option<Integer>,
}

impl SamplingOptions {
    pub fn to_sampling(&self, default_temperature: f32) -> Result<Sampling, ApiError> {
        Ok(Sampling {
            temperature: check_range("temperature", self.temperature, 0.0..=100.0)?
                .unwrap_or(default_temperature),
            top_k: self
                .top_k
                .and_then(|count| u32::try_from(count.0).ok())
                .filter(|count| *count > 0),
            top_p: check_range("top_p", self.top_p, 0.0..=1.0)?,
            min_p: check_range("min_p", self.min_p, 0.0..=1.0)?,
            repeat_penalty: check_range("repeat_penalty", self.repeat_penalty, 0.0..=100.0)?
                .filter(|penalty| *penalty > 0.0),
            frequency_penalty: check_range(
                "frequency_penalty",
                self.frequency_penalty,
                -2.0..=2.0,
            )?,
            presence_penalty: check_range("presence_penalty", self.presence_penalty, -2.0..=2.0)?,
            // -1 requests a random seed in Ollama's API.
            seed: self
                .seed
                .filter(|seed| seed.0 != -1)
                .map_or_else(rand::random, |seed| seed.0 as u64),
            ..Sampling::default()
        })
    }

    pub fn get_max_tokens(&self) -> Result<Option<usize>, ApiError> {
        let count = match (
            self.max_completion_tokens.or(self.max_tokens),
            self.num_predict,
        ) {
            (Some(Integer(count @ ..=0)), _) => {
                return Err(ApiError::bad_request(format!(
                    "max_tokens is {count}, but must be at least 1"
                )));
            }
            // A `num_predict` below 1 means no limit.
            (Some(Integer(count)), _) | (None, Some(Integer(count @ 1..))) => count,
            _ => return Ok(None),
        };
        Ok(Some(u32::try_from(count).unwrap_or(u32::MAX) as usize))
    }

    pub fn into_stop_sequences(self) -> Result<Vec<String>, ApiError> {
        let mut sequences = self.stop.map_or_else(Vec::new, StringList::into_vec);
        sequences.retain(|sequence| !sequence.is_empty());
        if sequences.len() > MAX_STOP_SEQUENCE_COUNT
            || sequences
                .iter()
                .any(|sequence| sequence.len() > MAX_STOP_SEQUENCE_BYTES)
        {
            return Err(ApiError::bad_request(format!(
                "stop is limited to {MAX_STOP_SEQUENCE_COUNT} sequences of {MAX_STOP_SEQUENCE_BYTES} bytes"
            )));
        }
        Ok(sequences)
    }
}

fn check_range(
    name: &str,
    value: Option<f32>,
    range: RangeInclusive<f32>,
) -> Result<Option<f32>, ApiError> {
    match value {
        Some(value) if !range.contains(&value) => Err(ApiError::bad_request(format!(
            "{name} is {value}, but must be from {} to {}",
            range.start(),
            range.end()
        ))),
        _ => Ok(value),
    }
}

#[derive(Deserialize)]
pub struct RequestMessage {
    role: RequestRole,
    content: Option<Content>,
    images: Option<Vec<IgnoredAny>>,
    tool_calls: Option<Vec<RequestToolCall>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum RequestRole {
    System,
    Developer,
    User,
    Assistant,
    Tool,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a string or an array of content parts")]
enum Content {
    Text(String),
    Parts(Vec<ContentPart>),
}

#[derive(Deserialize)]
struct ContentPart {
    #[serde(rename = "type")]
    part_type: String,
    text: Option<String>,
}

#[derive(Deserialize)]
struct RequestToolCall {
    function: RequestFunctionCall,
}

#[derive(Deserialize)]
struct RequestFunctionCall {
    name: String,
    #[serde(default)]
    arguments: Value,
}

pub fn convert_messages(messages: Vec<RequestMessage>) -> Result<Vec<Message>, ApiError> {
    // Arguments in a string are parsed as JSON of their own.
    let calls = messages
        .iter()
        .flat_map(|message| message.tool_calls.iter().flatten());
    let value_count = calls
        .filter_map(|call| call.function.arguments.as_str())
        .map(|arguments| count_values(arguments.as_bytes()))
        .sum();
    check_count(
        "the text of all tool_calls' arguments",
        value_count,
        MAX_VALUE_COUNT,
        "JSON values",
    )?;
    messages.into_iter().map(convert_message).collect()
}

pub fn reject_images(images: Option<&[IgnoredAny]>) -> Result<(), ApiError> {
    match images {
        Some([_, ..]) => Err(ApiError::bad_request(format!(
            "images: {TEXT_ONLY_MESSAGE}"
        ))),
        _ => Ok(()),
    }
}

fn convert_message(message: RequestMessage) -> Result<Message, ApiError> {
    reject_images(message.images.as_deref())?;
    let role = match message.role {
        RequestRole::System | RequestRole::Developer => Role::System,
        RequestRole::User => Role::User,
        RequestRole::Assistant => Role::Assistant,
        RequestRole::Tool => Role::Tool,
    };
    let content = match message.content {
        None => String::new(),
        Some(Content::Text(text)) => text,
        Some(Content::Parts(parts)) => parts
            .into_iter()
            .map(get_part_text)
            .collect::<Result<Vec<_>, _>>()?
            .join("\n"),
    };
    let tool_calls = message
        .tool_calls
        .into_iter()
        .flatten()
        .map(|call| crate::answer::create_tool_call(call.function.name, call.function.arguments))
        .collect::<Vec<ToolCall>>();
    Ok(Message {
        role,
        content,
        tool_calls,
    })
}

fn get_part_text(part: ContentPart) -> Result<String, ApiError> {
    match (part.part_type.as_str(), part.text) {
        ("text", Some(text)) => Ok(text),
        ("text", None) => Err(ApiError::bad_request(
            "a content part of type \"text\" has no text field",
        )),
        (part_type, _) => Err(ApiError::bad_request(format!(
            "content part of type {part_type:?}: {TEXT_ONLY_MESSAGE}"
        ))),
    }
}
