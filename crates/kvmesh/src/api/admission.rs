//! Limits the requests that wait, whether for a schema's trial, the mesh or the engine.

use std::sync::Arc;

use axum::http::StatusCode;
use kvmesh_engine::{Message, OutputFormat, Prompt};
use kvmesh_node::SubmitError;
use serde_json::Value;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::ApiError;
use super::memory_limits::get_memory_limits;

/// A schema is also kept with its defaults, and a conversation also for Ollama's `context`.
const COPY_COUNT: usize = 2;
/// The smallest hash table and entry list of an object.
const OBJECT_BYTES: usize = 128;
/// A prompt of more bytes must leave room for short ones before its tokens are known.
const MAX_SMALL_REQUEST_BYTES: usize = 128 << 10;

pub struct Admission {
    queue_capacity: usize,
    /// For the running request, and `queue_capacity` each of long prompts, short ones, those that
    /// wait for a trial, and those that wait for the mesh. The node limits all but the trials.
    request_permits: Arc<Semaphore>,
    trial_permits: Arc<Semaphore>,
    lookup_permits: Arc<Semaphore>,
    byte_permits: Arc<Semaphore>,
}

impl Admission {
    pub fn new(queue_capacity: usize) -> Self {
        let permit_count = queue_capacity.clamp(1, Semaphore::MAX_PERMITS / 4 - 1);
        Self {
            queue_capacity,
            request_permits: Arc::new(Semaphore::new(4 * permit_count + 1)),
            trial_permits: Arc::new(Semaphore::new(permit_count)),
            lookup_permits: Arc::new(Semaphore::new(permit_count)),
            byte_permits: Arc::new(Semaphore::new(get_memory_limits().max_waiting_bytes)),
        }
    }

    /// For a request that only resolves a model's name. It needs no engine, so a busy one does not refuse it.
    pub fn admit_lookup(&self) -> Result<OwnedSemaphorePermit, SubmitError> {
        self.acquire_slot(&self.lookup_permits)
    }

    /// For the trial of an admitted request's schemas.
    pub fn admit_trial(&self) -> Result<OwnedSemaphorePermit, SubmitError> {
        self.acquire_slot(&self.trial_permits)
    }

    fn acquire_slot(&self, permits: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit, SubmitError> {
        let queue_capacity = self.queue_capacity;
        (permits.clone().try_acquire_owned()).or(Err(SubmitError::QueueFull { queue_capacity }))
    }

    pub fn admit_request(
        &self,
        prompt: &Prompt,
        format: &OutputFormat,
    ) -> Result<[OwnedSemaphorePermit; 2], ApiError> {
        let slot = self.acquire_slot(&self.request_permits)?;
        let max_bytes = get_memory_limits().max_waiting_bytes;
        // A larger request is admitted alone, beside small ones.
        let request_bytes = estimate_request_bytes(prompt, format);
        let byte_count = (COPY_COUNT * request_bytes).min(max_bytes / 6 * 5);
        let bytes = (self.byte_permits.clone())
            .try_acquire_many_owned(byte_count as u32)
            .map_err(|_| create_memory_error())?;
        if request_bytes > MAX_SMALL_REQUEST_BYTES {
            self.check_reserve()?;
        }
        Ok([slot, bytes])
    }

    /// Call this for an admitted request that turns out to be long. It must leave room for short ones.
    pub fn check_reserve(&self) -> Result<(), ApiError> {
        let queue_capacity = self.queue_capacity;
        if self.request_permits.available_permits() < queue_capacity.min(Semaphore::MAX_PERMITS / 4)
        {
            return Err(SubmitError::QueueFull { queue_capacity }.into());
        }
        let reserved_bytes = get_memory_limits().max_waiting_bytes / 12;
        match self.byte_permits.available_permits() >= reserved_bytes {
            true => Ok(()),
            false => Err(create_memory_error()),
        }
    }
}

fn create_memory_error() -> ApiError {
    let max_bytes = get_memory_limits().max_waiting_bytes;
    let message = format!(
        "the waiting requests would take more than {max_bytes} bytes of memory; retry later"
    );
    ApiError::new(StatusCode::TOO_MANY_REQUESTS, message).with_code("queue_full")
}

fn estimate_request_bytes(prompt: &Prompt, format: &OutputFormat) -> usize {
    let estimate_message_bytes = |message: &Message| {
        let calls = message.tool_calls.iter();
        let call_bytes = calls.map(|call| call.name.len() + estimate_value_bytes(&call.arguments));
        size_of::<Message>() + message.content.len() + call_bytes.sum::<usize>()
    };
    let prompt_bytes = match prompt {
        Prompt::Raw(text) => text.len(),
        Prompt::Chat { messages, tools } => (messages.iter().map(estimate_message_bytes))
            .chain(tools.iter().map(estimate_value_bytes))
            .sum(),
    };
    match format {
        OutputFormat::JsonSchema(schema) => prompt_bytes + estimate_value_bytes(schema),
        _ => prompt_bytes,
    }
}

fn estimate_value_bytes(value: &Value) -> usize {
    let estimate_field_bytes =
        |(key, field): (&String, _)| size_of::<String>() + key.len() + estimate_value_bytes(field);
    size_of::<Value>()
        + match value {
            Value::String(text) => text.len(),
            Value::Array(items) => {
                (items.capacity() - items.len()) * size_of::<Value>()
                    + items.iter().map(estimate_value_bytes).sum::<usize>()
            }
            Value::Object(fields) => {
                OBJECT_BYTES + fields.iter().map(estimate_field_bytes).sum::<usize>()
            }
            _ => 0,
        }
}

#[test]
fn requests_count_against_the_capacity_before_their_submission() {
    let admission = Admission::new(2);
    let _trials = [(); 2].map(|()| admission.admit_trial().unwrap());
    assert!(admission.admit_trial().is_err());
    let _lookups = [(); 2].map(|()| admission.admit_lookup().unwrap());
    assert!(admission.admit_lookup().is_err());
    let admit_requests = |text: &str| {
        let prompt = Prompt::Raw(text.into());
        Vec::from_iter(std::iter::from_fn(|| {
            admission.admit_request(&prompt, &OutputFormat::Text).ok()
        }))
    };
    // The node decides which of them wait for the mesh, and which are short enough to wait beside long ones.
    let large_requests = admit_requests(&"a".repeat(MAX_SMALL_REQUEST_BYTES + 1));
    assert_eq!((large_requests.len(), admit_requests("a").len()), (7, 2));
}

#[test]
fn long_requests_leave_memory_for_a_short_one() {
    let admission = Admission::new(1000);
    let prompt = Prompt::Raw("a".repeat(100_000));
    let admit_request = || admission.admit_request(&prompt, &OutputFormat::Text).ok();
    let admit_long_request = || admit_request().filter(|_| admission.check_reserve().is_ok());
    let _long_requests: Vec<_> = std::iter::from_fn(admit_long_request).collect();
    assert!(admit_request().is_some());
}
