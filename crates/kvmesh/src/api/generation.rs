//! The request path of every API: applies the options and submits.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use kvmesh_engine::{OutputFormat, Prompt, Role, split_answer_prefix};
use kvmesh_node::{CompletionRequest, SelectedModel};
use parking_lot::Mutex;

use super::sampling::SamplingOptions;
use super::schemas::{AdmittedSchemas, admit_schemas};
use super::tools::{ToolChoice, list_callable_tools};
use super::{ApiError, Server};
use crate::answer::{Answer, OutputValidator, RepetitionDetector, TemplateSummary, ToolCallParser};
use crate::status::failures::FailureCause;
use crate::status::waits::{WaitLog, WaitTimer};

const SHARED_PREFIX_HEADER: &str = "Kvmesh-Shared-Prefix-Bytes";

pub struct Generation {
    pub model_name: Option<String>,
    pub prompt: Prompt,
    pub options: SamplingOptions,
    pub format: OutputFormat,
    pub tool_choice: ToolChoice,
    pub allows_parallel_calls: Option<bool>,
    pub is_streamed: bool,
    pub wait_timer: WaitTimer,
}

/// Starts a request's [`WaitTimer`] before its body is read. A disconnect drops this future.
pub(super) async fn measure_wait(
    State(server): State<Arc<Server>>,
    mut request: Request,
    next: Next,
) -> Response {
    let wait_timer = WaitTimer::start(server.reporter.wait_log.clone());
    request.extensions_mut().insert(wait_timer.clone());
    let response = next.run(request).await;
    if !response.status().is_success() && !wait_timer.is_submitted() {
        wait_timer.exclude_from_log();
    }
    if let Some(error) = response.extensions().get::<ApiError>() {
        wait_timer.record_failure(error.get_cause());
    }
    response
}

/// Counts the requests that the access policy refuses, which get no [`WaitTimer`].
pub(super) async fn count_unauthorized(
    State(wait_log): State<Arc<Mutex<WaitLog>>>,
    request: Request,
    next: Next,
) -> Response {
    let response = next.run(request).await;
    let cause = (response.extensions().get()).map(ApiError::get_cause);
    if cause == Some(FailureCause::Unauthorized) {
        wait_log.lock().failures.record_outcome(cause);
    }
    response
}

impl Server {
    /// [`kvmesh_node::Node::select_model`] for a request without a prompt, which counts as waiting meanwhile.
    pub(super) async fn look_up_model(
        &self,
        name: Option<&str>,
    ) -> Result<SelectedModel, ApiError> {
        let _permit = self.admission.admit_lookup()?;
        Ok(self.node.select_model(name).await?)
    }

    /// The name that [`kvmesh_node::Node::select_model`] will give the model. A stream may begin before that returns.
    pub(super) fn normalize_model_name(&self, name: Option<&str>) -> String {
        let base_name = &self.node.model_info().name;
        match name.filter(|name| !name.is_empty() && name != base_name) {
            Some(name) => name.strip_suffix(":latest").unwrap_or(name).to_owned(),
            None => base_name.clone(),
        }
    }

    pub(super) async fn start_answer(
        self: Arc<Self>,
        headers: HeaderMap,
        generation: Generation,
    ) -> Result<Answer, ApiError> {
        (self.recorder).record_prompt(generation.model_name.as_deref(), &generation.prompt);
        let wait_timer = generation.wait_timer.clone();
        let permits = (self.admission).admit_request(&generation.prompt, &generation.format)?;
        let result = self.submit_generation(&headers, generation).await;
        let answer = result.inspect_err(|error| {
            wait_timer.exclude_from_log();
            // A stream may already have its status.
            wait_timer.record_failure(error.get_cause());
        })?;
        Ok(answer.with_permits(permits.into()))
    }

    async fn submit_generation(
        &self,
        headers: &HeaderMap,
        generation: Generation,
    ) -> Result<Answer, ApiError> {
        let Generation {
            model_name,
            prompt,
            options,
            mut format,
            tool_choice,
            allows_parallel_calls,
            is_streamed,
            wait_timer,
        } = generation;
        let shared_prefix_bytes = parse_shared_prefix(headers, &prompt)?;
        let mut sampling = options.to_sampling(
            self.default_temperature,
            self.node.model_info().context_tokens,
        )?;
        if let Some(vocabulary_size) = self.node.model_info().metadata.vocabulary_size {
            sampling.check_biased_tokens(vocabulary_size)?;
        }
        let max_tokens = options.get_max_tokens();
        if max_tokens == Some(0) {
            wait_timer.exclude_from_log();
        }
        let cache_salt = options.derive_cache_salt();
        let mut stop_sequences = options.into_stop_sequences()?;
        if tool_choice != ToolChoice::Auto {
            format = OutputFormat::ToolCalls;
        }
        // The grammar ends such an answer. A stop sequence could only truncate it.
        if format != OutputFormat::Text {
            stop_sequences.clear();
        }
        let callable_tools = match &prompt {
            Prompt::Chat { messages, tools } => {
                sampling.answer_prefix = split_answer_prefix(messages).1.to_owned();
                list_callable_tools(tools, &tool_choice)?
            }
            Prompt::Raw(_) => Vec::new(),
        };
        let schemas = if format == OutputFormat::Text && callable_tools.is_empty() {
            AdmittedSchemas::default()
        } else {
            let _permit = self.admission.admit_trial()?;
            let prefix = sampling.answer_prefix.clone();
            (self.schema_queue)
                .run_trial(move |process| admit_schemas(process, format, callable_tools, &prefix))
                .await?
        };
        (sampling.format, sampling.tools) = (schemas.format, schemas.tools);
        let parser = ToolCallParser::from_sampling(&sampling);
        let validator = OutputValidator {
            queue: self.schema_queue.clone(),
            rules: Arc::new(schemas.rules),
            answer_text: sampling.answer_prefix.clone(),
        };
        let repetition_detector = max_tokens
            .is_none()
            .then(|| RepetitionDetector::new(self.node.model_info().context_tokens, &sampling));
        let request = CompletionRequest {
            prompt,
            shared_prefix_bytes,
            cache_salt,
            sampling,
            max_tokens,
            is_streamed,
        };
        // The last wait, so that the template's text is current at the first token.
        let selection = (self.node).select_model_for_request(model_name.as_deref(), request);
        let selection = wait_timer.measure_sync(selection).await?;
        let (model, completion) = self.node.submit_selection(selection).await?;
        if completion.is_long_prefill {
            self.admission.check_reserve()?;
        }
        Ok(Answer::new(
            completion,
            stop_sequences,
            parser,
            validator,
            // A small model that may only emit calls can repeat them until the token limit.
            allows_parallel_calls.unwrap_or(tool_choice == ToolChoice::Auto),
            TemplateSummary {
                model_fingerprint: self.node.model_info().fingerprint,
                version: model.template_version,
                is_current: model.is_template_current,
                client_profile: model.client_profile,
            },
            wait_timer,
        )
        .with_repetition_detector(repetition_detector))
    }
}

/// Validates the header against the client's own message, before a template is inserted.
fn parse_shared_prefix(headers: &HeaderMap, prompt: &Prompt) -> Result<usize, ApiError> {
    let Some(value) = headers.get(SHARED_PREFIX_HEADER) else {
        return Ok(0);
    };
    let prefix_bytes: usize = value
        .to_str()
        .ok()
        .and_then(|text| text.parse().ok())
        .ok_or_else(|| {
            ApiError::bad_request(format!(
                "{SHARED_PREFIX_HEADER} is {value:?}, but must be a non-negative integer"
            ))
        })?;
    let system_text = match prompt {
        Prompt::Chat { messages, .. } => messages
            .first()
            .filter(|message| message.role == Role::System)
            .map_or("", |message| &message.content),
        Prompt::Raw(_) => "",
    };
    if !system_text.is_char_boundary(prefix_bytes) {
        return Err(ApiError::bad_request(format!(
            "{SHARED_PREFIX_HEADER} is {prefix_bytes}, which is not a character boundary within the leading system message of {} bytes",
            system_text.len()
        )));
    }
    Ok(prefix_bytes)
}
