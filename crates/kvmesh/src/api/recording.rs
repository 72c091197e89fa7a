//! Records requests for `kvmesh client record`. The box keeps them only in memory, until that
//! command collects them.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use axum::{Json, Router};
use kvmesh_clients::Recording;
use kvmesh_core::template::normalize_text;
use kvmesh_engine::Prompt;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde_json::Value;
use tokio::time::Instant;

use super::access::Caller;
use super::body::JsonBody;
use super::field_names::normalize_field_names;
use super::json_limits::check_count;
use super::request::parse_chat;
use super::tools::{ToolChoice, list_callable_tools};
use super::{ApiError, Server};
use crate::admin_messages::{
    MAX_RECORDING_DURATION_S, RECORDING_PATH, RecordingRequest, RecordingResponse,
};

/// A recording ends if its command has not polled for this long.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// Of the requests between two polls. Further ones are not recorded.
const MAX_BUFFERED_BYTES: usize = 4 << 20;

struct Session {
    id: u64,
    deadline: Instant,
    poll_deadline: Instant,
    request_bodies: Vec<String>,
}

#[derive(Default)]
pub(super) struct Recorder(Mutex<Option<Session>>);

impl Recorder {
    fn lock_session(&self) -> Option<MappedMutexGuard<'_, Session>> {
        let mut session = self.0.lock();
        session.take_if(|session| session.poll_deadline <= Instant::now());
        MutexGuard::try_map(session, Option::as_mut).ok()
    }

    /// `None` unless requests are being recorded.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        let deadline = self.lock_session()?.deadline;
        deadline
            .checked_duration_since(Instant::now())
            .filter(|time| !time.is_zero())
    }

    pub fn record_prompt(&self, model_name: Option<&str>, prompt: &Prompt) {
        if self.get_remaining_time().is_some()
            && let Some(recording) = create_recording(model_name, prompt)
            && let Some(mut session) = self.lock_session()
        {
            let body = format!("{:#}\n", recording.to_request_body());
            let buffered_bytes: usize = session.request_bodies.iter().map(String::len).sum();
            if buffered_bytes + body.len() <= MAX_BUFFERED_BYTES {
                session.request_bodies.push(body);
            }
        }
    }

    /// A new recording replaces the running one.
    fn handle_request(&self, request: RecordingRequest) -> Result<RecordingResponse, ApiError> {
        let poll_deadline = Instant::now() + POLL_TIMEOUT;
        let (id, is_final) = match request {
            RecordingRequest::Start { id, duration_s } => {
                check_count(
                    "duration_s",
                    duration_s as usize,
                    MAX_RECORDING_DURATION_S as usize,
                    "seconds",
                )?;
                *self.0.lock() = Some(Session {
                    id,
                    deadline: Instant::now() + Duration::from_secs(duration_s.into()),
                    poll_deadline,
                    request_bodies: Vec::new(),
                });
                (id, false)
            }
            RecordingRequest::Poll { id } => (id, false),
            RecordingRequest::Stop { id } => (id, true),
        };
        let Some(mut session) = self.lock_session().filter(|session| session.id == id) else {
            let message =
                "the recording has ended, because another one began, or this command was paused";
            return Err(ApiError::new(StatusCode::CONFLICT, message));
        };
        let is_active = !is_final && session.deadline > Instant::now();
        session.poll_deadline = if is_active {
            poll_deadline
        } else {
            Instant::now()
        };
        Ok(RecordingResponse {
            request_bodies: std::mem::take(&mut session.request_bodies),
            is_active,
        })
    }
}

pub fn create_router() -> Router<Arc<Server>> {
    Router::new().route(RECORDING_PATH, post(control_recording))
}

async fn control_recording(
    State(server): State<Arc<Server>>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<RecordingRequest>,
) -> Result<Json<RecordingResponse>, ApiError> {
    if !matches!(
        server.access_policy.identify_caller(&headers),
        Caller::Owner
    ) {
        let message = "only the box's owner may record requests; run `sudo kvmesh client record` on the box, without --url";
        return Err(ApiError::new(StatusCode::FORBIDDEN, message));
    }
    server.recorder.handle_request(request).map(Json)
}

fn create_recording(model_name: Option<&str>, prompt: &Prompt) -> Option<Recording> {
    let Prompt::Chat { messages, tools } = prompt else {
        return None;
    };
    let mut recording = Recording::new(model_name, messages, tools)?;
    recording.system_text = normalize_text(&recording.system_text);
    Some(recording)
}

/// Reads a chat request of either API, or a recording. Returns `None` if it has neither system text nor tools.
pub fn parse_recording(text: &str) -> anyhow::Result<Option<Recording>> {
    let mut body: Value = serde_json::from_str(text)?;
    anyhow::ensure!(body.is_object(), "expected a JSON object");
    normalize_field_names(&mut body);
    let Some(prompt) = parse_chat(&body)? else {
        anyhow::bail!("it has no messages");
    };
    let recording = create_recording(body["model"].as_str(), &prompt);
    if let Some(recording) = &recording {
        list_callable_tools(&recording.tools, &ToolChoice::Auto)?;
    }
    Ok(recording)
}

#[cfg(test)]
mod tests {
    use kvmesh_engine::{Message, Role};
    use tokio::time::sleep;

    use super::*;

    fn start_recording(duration_s: u32) -> Recorder {
        let recorder = Recorder::default();
        (recorder.handle_request(RecordingRequest::Start { id: 1, duration_s })).unwrap();
        recorder
    }

    fn send_prompt(recorder: &Recorder) {
        let (messages, tools) = (vec![Message::new(Role::System, "text")], Vec::new());
        recorder.record_prompt(None, &Prompt::Chat { messages, tools });
    }

    #[tokio::test(start_paused = true)]
    async fn recording_ends_at_its_deadline() {
        let recorder = start_recording(2);
        send_prompt(&recorder);
        sleep(Duration::from_secs(2)).await;
        send_prompt(&recorder);
        assert_eq!(recorder.get_remaining_time(), None);
        let response = recorder
            .handle_request(RecordingRequest::Poll { id: 1 })
            .unwrap();
        assert_eq!(
            (response.request_bodies.len(), response.is_active),
            (1, false)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn recording_ends_without_its_command() {
        let recorder = start_recording(600);
        sleep(POLL_TIMEOUT).await;
        assert_eq!(recorder.get_remaining_time(), None);
        assert!(
            recorder
                .handle_request(RecordingRequest::Poll { id: 1 })
                .is_err()
        );
    }
}
