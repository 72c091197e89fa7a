//! Sends an answer as it is generated, in the framing of either API.

use std::convert::Infallible;
use std::fmt::Display;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};

use super::ApiError;
use super::shutdown::{ShutdownChunk, create_shutdown_error};
use crate::answer::{Answer, AnswerEvent};

/// A prefill can take minutes. This is below the read timeouts of common proxies and HTTP libraries.
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(4);
/// A refusal has its own status for at least this long, which outlasts the wait for an unknown name.
const MIN_STATUS_TIMEOUT: Duration = Duration::from_millis(2500);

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

/// The response owns `answer`, so a disconnect cancels the request. A refusal has its own status
/// unless it takes longer than the first keep-alive may.
pub async fn stream_answer<F: StreamFormat>(
    answer: impl Future<Output = Result<Answer, ApiError>> + Send + 'static,
    format: F,
) -> Result<Response, ApiError> {
    let mut events = Box::pin(answer.map_ok(|answer| answer.into_stream().err_into()));
    let status_timeout = format.get_keep_alive_interval().max(MIN_STATUS_TIMEOUT);
    let events = match tokio::time::timeout(status_timeout, &mut events).await {
        Ok(result) => result?.left_stream(),
        Err(_) => events.try_flatten_stream().right_stream(),
    };
    let headers = [
        (header::CONTENT_TYPE, F::CONTENT_TYPE),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    let shutdown_chunk = ShutdownChunk(format.render_error(&create_shutdown_error()));
    let chunks = render_events(events, format).map(Ok::<_, Infallible>);
    let body = Body::from_stream(chunks);
    Ok((headers, Extension(shutdown_chunk), body).into_response())
}

/// Ends with a final event or an error, because clients take a plain end of the stream for success.
pub fn render_events<F: StreamFormat>(
    events: impl Stream<Item = Result<AnswerEvent, ApiError>> + Send + 'static,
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
                        Err(error) => format.render_error(&error),
                    },
                };
            Some((chunk, (events, format)))
        },
    );
    stream::iter((!start.is_empty()).then_some(start)).chain(rest)
}

/// Also escapes the characters at which Python's `splitlines` breaks a line.
pub fn encode_json_line(value: &impl Display) -> String {
    value
        .to_string()
        .replace('\u{85}', "\\u0085")
        .replace('\u{2028}', "\\u2028")
        .replace('\u{2029}', "\\u2029")
        + "\n"
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    struct TestFormat;

    impl StreamFormat for TestFormat {
        const CONTENT_TYPE: &'static str = "text/plain";

        fn render_start(&self) -> String {
            String::new()
        }

        fn render_keep_alive(&self) -> String {
            ".".into()
        }

        fn render_event(&mut self, event: AnswerEvent) -> String {
            format!("{event:?}")
        }

        fn render_error(&self, error: &ApiError) -> String {
            error.to_ollama_json().to_string()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stream_has_keep_alives_before_its_submission() {
        let refuse_after = async |delay_s| {
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
            Err(ApiError::bad_request("refused"))
        };
        assert!(
            stream_answer(async move { refuse_after(3).await }, TestFormat)
                .await
                .is_err()
        );
        let response = stream_answer(async move { refuse_after(17).await }, TestFormat)
            .await
            .unwrap();
        let body = axum::body::to_bytes(response.into_body(), usize::MAX).await;
        assert_eq!(body.unwrap(), r#"...{"error":"refused"}"#);
    }

    #[test]
    fn json_line_escapes_unicode_line_separators() {
        let value = Value::from("a\u{85}b\u{2028}c\u{2029}d\n");
        let line = encode_json_line(&value);
        assert!(line.is_ascii());
        assert_eq!(serde_json::from_str::<Value>(&line).unwrap(), value);
    }
}
