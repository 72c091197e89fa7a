//! Ends open requests with an error when the box stops. Behind a proxy that uses HTTP/1.0, a plain
//! close would look like the end of a complete answer.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Router, middleware};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::ApiError;
use super::error::translate_ollama_errors;
use crate::admin_messages::GRANT_PATH;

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
    activity: Arc<Mutex<Activity>>,
}

/// Of the requests that do more than read a status.
struct Activity {
    open_count: usize,
    end_time: Instant,
}

impl Default for Activity {
    fn default() -> Self {
        Self {
            open_count: 0,
            end_time: Instant::now(),
        }
    }
}

struct ActivityGuard(Arc<Mutex<Activity>>);

impl ActivityGuard {
    fn new(activity: Arc<Mutex<Activity>>) -> Self {
        activity.lock().open_count += 1;
        Self(activity)
    }
}

impl Drop for ActivityGuard {
    fn drop(&mut self) {
        let mut activity = self.0.lock();
        activity.open_count -= 1;
        activity.end_time = Instant::now();
    }
}

impl Shutdown {
    pub fn wrap_router(&self, router: Router) -> Router {
        router
            .layer(middleware::from_fn_with_state(self.clone(), track_request))
            .layer(middleware::from_fn(translate_ollama_errors))
    }

    /// For how long the box has had no prompt and no command.
    pub fn get_idle_duration(&self) -> Duration {
        let activity = self.activity.lock();
        match activity.open_count {
            0 => activity.end_time.elapsed(),
            _ => Duration::ZERO,
        }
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
    let is_activity = request.method() == Method::POST && request.uri().path() != GRANT_PATH;
    let activity_guard = is_activity.then(|| ActivityGuard::new(shutdown.activity));
    let token = (shutdown.open_requests.token(), activity_guard);
    let cancellation = shutdown.cancellation;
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
