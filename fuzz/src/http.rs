//! Sends requests, written as text, to a box's router without a socket.

use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use axum::http::response::Parts;
use axum::http::{Request, header};
use tower_service::Service;

/// In virtual time. The longest prompt and answer take 250 s.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(900);

/// `text` is `METHOD PATH`, lines of `Name: value`, an empty line and the body. Returns `None`
/// for a request that the HTTP library would refuse.
pub async fn send_request(router: &Router, text: &[u8]) -> Option<(Parts, Bytes)> {
    let mut lines = text.split_inclusive(|byte| *byte == b'\n');
    let (method, path) = str::from_utf8(lines.next()?)
        .ok()?
        .trim_end()
        .split_once(' ')?;
    let mut request = Request::builder().method(method).uri(path);
    for line in lines.by_ref().take_while(|line| *line != b"\n") {
        let colon_index = line.iter().position(|byte| *byte == b':')?;
        request = request.header(&line[..colon_index], line[colon_index + 1..].trim_ascii());
    }
    let request = request
        .body(Body::from(lines.collect::<Vec<_>>().concat()))
        .ok()?;
    let exchange = async {
        let Ok(response) = router.clone().call(request).await;
        let (parts, body) = response.into_parts();
        (
            parts,
            to_bytes(body, usize::MAX)
                .await
                .expect("the body ends without an error"),
        )
    };
    let (parts, body) = tokio::time::timeout(RESPONSE_TIMEOUT, exchange)
        .await
        .expect("a response within RESPONSE_TIMEOUT");
    assert_ne!(parts.status, 500, "{body:?}");
    let is_json =
        (parts.headers.get(header::CONTENT_TYPE)).is_some_and(|value| value == "application/json");
    if is_json && method != "HEAD" {
        serde_json::from_slice::<serde_json::Value>(&body).expect("the response is JSON");
    }
    Some((parts, body))
}
