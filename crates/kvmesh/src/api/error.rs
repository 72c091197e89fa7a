//! Errors, in the shape of each API.

use axum::Json;
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use kvmesh_engine::EngineError;
use kvmesh_node::{SelectError, SubmitError};
use serde_json::{Value, json};

use crate::status::failures::FailureCause;

const CONTEXT_LENGTH_CODE: &str = "context_length_exceeded";

#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    status: StatusCode,
    message: String,
    /// OpenAI's machine-readable cause.
    code: Option<&'static str>,
}

impl ApiError {
    pub fn new(status: StatusCode, message: impl Into<String>) -> Self {
        Self {
            status,
            message: message.into(),
            code: None,
        }
    }

    pub fn bad_request(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn with_code(self, code: &'static str) -> Self {
        Self {
            code: Some(code),
            ..self
        }
    }

    pub fn get_cause(&self) -> FailureCause {
        match (self.status, self.code) {
            (_, Some(CONTEXT_LENGTH_CODE)) => FailureCause::ContextLengthExceeded,
            (StatusCode::NOT_FOUND, _) => FailureCause::ModelNotFound,
            (StatusCode::SERVICE_UNAVAILABLE, _) => FailureCause::Unavailable,
            (StatusCode::TOO_MANY_REQUESTS, _) => FailureCause::QueueFull,
            (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN, _) => FailureCause::Unauthorized,
            (status, _) if status.is_server_error() => FailureCause::Internal,
            _ => FailureCause::InvalidRequest,
        }
    }

    pub fn to_openai_json(&self) -> Value {
        let error_type = if self.status.is_server_error() {
            "server_error"
        } else {
            "invalid_request_error"
        };
        json!({"error": {"message": self.message, "type": error_type, "param": null, "code": self.code}})
    }

    pub fn to_ollama_json(&self) -> Value {
        json!({"error": self.message})
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(self.to_openai_json())).into_response();
        let headers = response.headers_mut();
        match self.status {
            StatusCode::TOO_MANY_REQUESTS => {
                headers.insert(header::RETRY_AFTER, HeaderValue::from(5))
            }
            StatusCode::UNAUTHORIZED => {
                headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))
            }
            _ => None,
        };
        response.extensions_mut().insert(self);
        response
    }
}

/// Replaces the body of every [`ApiError`] under `/api/` with Ollama's shape.
pub async fn translate_ollama_errors(request: Request, next: Next) -> Response {
    let is_ollama = request.uri().path().starts_with("/api/");
    let mut response = next.run(request).await;
    if is_ollama && let Some(error) = response.extensions_mut().remove::<ApiError>() {
        response.headers_mut().remove(header::CONTENT_LENGTH);
        *response.body_mut() = error.to_ollama_json().to_string().into();
    }
    response
}

impl From<SubmitError> for ApiError {
    fn from(error: SubmitError) -> Self {
        let message = error.to_string();
        match error {
            SubmitError::ContextExceeded { .. } => {
                let remedy = "send less text or fewer tools, or raise model.context_tokens if the memory and the model's own limit allow it";
                Self::bad_request(format!("{message}; {remedy}")).with_code(CONTEXT_LENGTH_CODE)
            }
            SubmitError::QueueFull { .. } => {
                Self::new(StatusCode::TOO_MANY_REQUESTS, message).with_code("queue_full")
            }
            _ => Self::bad_request(message),
        }
    }
}

impl From<SelectError> for ApiError {
    fn from(error: SelectError) -> Self {
        let message = error.to_string();
        let (status, code) = match error {
            SelectError::UnreadableFiles { .. } => {
                (StatusCode::SERVICE_UNAVAILABLE, "unreadable_files")
            }
            SelectError::TextTimeout { .. }
            | SelectError::TextUnavailable { .. }
            | SelectError::NotCurrent { .. } => {
                (StatusCode::SERVICE_UNAVAILABLE, "templates_outdated")
            }
            SelectError::NotFound { .. } => (StatusCode::NOT_FOUND, "model_not_found"),
            SelectError::RawPrompt { .. } => return Self::bad_request(message),
            SelectError::Submit(error) => return error.into(),
        };
        Self::new(status, message).with_code(code)
    }
}

impl From<EngineError> for ApiError {
    fn from(error: EngineError) -> Self {
        let status = match error {
            EngineError::InvalidRequest(_) => StatusCode::BAD_REQUEST,
            EngineError::Internal(_) => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self::new(status, error.to_string())
    }
}
