//! Ends open requests with an error when the box stops. Behind a proxy that uses HTTP/1.0, a plain
//! close would look like the end of a complete answer.

use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Router, middleware};
use futures::{StreamExt, stream};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::ApiError;
use super::error::translate_ollama_errors;

/// Only a client that has stopped reading takes this long.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Overlapping requests must not postpone a restart without limit.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The extension of a streamed response: [`create_shutdown_error`] in the stream's framing.
#[derive(Clone)]
pub struct ShutdownChunk(pub String);

#[derive(Clone, Default)]
pub struct Shutdown {
    cancellation: CancellationToken,
    open_requests: TaskTracker,
}

impl Shutdown {
    pub fn wrap_router(&self, router: Router) -> Router {
        router
            .layer(middleware::from_fn_with_state(self.clone(), track_request))
            .layer(middleware::from_fn(translate_ollama_errors))
    }

    /// Resolves once no request is open. After [`IDLE_TIMEOUT`], it refuses new ones.
    pub async fn wait_until_idle(&self) {
        let deadline = Instant::now() + IDLE_TIMEOUT;
        while !self.open_requests.is_empty() && Instant::now() < deadline {
            tokio::time::sleep(IDLE_POLL_INTERVAL).await;
        }
        self.open_requests.close();
        self.open_requests.wait().await;
    }

    /// Also fails all later requests.
    pub async fn fail_open_requests(self) {
        self.cancellation.cancel();
        self.open_requests.close();
        let _ = tokio::time::timeout(DRAIN_TIMEOUT, self.open_requests.wait()).await;
    }
}

pub fn create_shutdown_error() -> ApiError {
    let message = "the box is stopping, so this response is incomplete; retry later";
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message)
}

async fn track_request(State(shutdown): State<Shutdown>, request: Request, next: Next) -> Response {
    if shutdown.open_requests.is_closed() {
        return create_shutdown_error().into_response();
    }
    let (cancellation, token) = (shutdown.cancellation, shutdown.open_requests.token());
    let Some(mut response) = cancellation.run_until_cancelled(next.run(request)).await else {
        return create_shutdown_error().into_response();
    };
    let Some(ShutdownChunk(last_chunk)) = response.extensions_mut().remove() else {
        return response;
    };
    response.map(|body| {
        let state = (body.into_data_stream(), last_chunk, cancellation, token);
        Body::from_stream(stream::unfold(Some(state), async |state| {
            let (mut chunks, last_chunk, cancellation, token) = state?;
            let chunk = tokio::select! {
                biased;
                chunk = chunks.next() => chunk?,
                () = cancellation.cancelled() => return Some((Ok(last_chunk.into()), None)),
            };
            Some((chunk, Some((chunks, last_chunk, cancellation, token))))
        }))
    })
}
