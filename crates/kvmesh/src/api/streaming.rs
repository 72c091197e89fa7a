//! Sends an answer as it is generated, in the framing of either API.

use std::convert::Infallible;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt, stream};
use serde_json::Value;

use super::ApiError;
use super::shutdown::{ShutdownChunk, create_shutdown_error};
use crate::answer::{Answer, AnswerEvent};

/// A prefill can take minutes. This is below the read timeouts of common proxies and HTTP libraries.
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(4);

pub trait StreamFormat: Send + 'static {
    const CONTENT_TYPE: &'static str;

    fn render_start(&self) -> String;
    fn render_keep_alive(&self) -> String;
    fn render_event(&mut self, event: AnswerEvent) -> String;
    fn render_error(&self, error: &ApiError) -> String;

    fn get_keep_alive_interval(&self) -> Duration {
        KEEP_ALIVE_INTERVAL
    }
}

/// The response owns `answer`, so a disconnect cancels the request.
pub fn stream_answer<F: StreamFormat>(answer: Answer, format: F) -> Response {
    let headers = [
        (header::CONTENT_TYPE, F::CONTENT_TYPE),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    let shutdown_chunk = ShutdownChunk(format.render_error(&create_shutdown_error()));
    let chunks = render_events(answer.into_stream(), format).map(Ok::<_, Infallible>);
    (
        headers,
        Extension(shutdown_chunk),
        Body::from_stream(chunks),
    )
        .into_response()
}

/// Ends with a final event or an error, because clients take a plain end of the stream for success.
pub fn render_events<F: StreamFormat>(
    events: impl Stream<Item = Result<AnswerEvent, kvmesh_engine::EngineError>> + Send + 'static,
    format: F,
) -> impl Stream<Item = String> {
    let start = format.render_start();
    let rest = stream::unfold(
        (events.boxed(), format),
        async |(mut events, mut format)| {
            let chunk =
                match tokio::time::timeout(format.get_keep_alive_interval(), events.next()).await {
                    Err(_) => format.render_keep_alive(),
                    Ok(event) => match event? {
                        Ok(event) => format.render_event(event),
                        Err(error) => format.render_error(&error.into()),
                    },
                };
            Some((chunk, (events, format)))
        },
    );
    stream::iter((!start.is_empty()).then_some(start)).chain(rest)
}

/// Also escapes the characters at which Python's `splitlines` breaks a line.
pub fn encode_json_line(value: &Value) -> String {
    value
        .to_string()
        .replace('\u{85}', "\\u0085")
        .replace('\u{2028}', "\\u2028")
        .replace('\u{2029}', "\\u2029")
        + "\n"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_line_escapes_unicode_line_separators() {
        let value = Value::from("a\u{85}b\u{2028}c\u{2029}d\n");
        let line = encode_json_line(&value);
        assert!(line.is_ascii());
        assert_eq!(serde_json::from_str::<Value>(&line).unwrap(), value);
    }
}
