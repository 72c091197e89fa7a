//! The request path of every API: resolves the model name, applies the options and submits.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use kvmesh_engine::{Message, OutputFormat, Prompt, Role, split_answer_prefix};
use kvmesh_net::mesh::{Mesh, NamedTemplateEntry};
use kvmesh_node::CompletionRequest;

use super::sampling::SamplingOptions;
use super::schemas::{AdmittedSchemas, admit_schemas};
use super::tools::{ToolChoice, list_callable_tools};
use super::{ApiError, Server};
use crate::answer::{Answer, OutputValidator, RepetitionDetector, ToolCallParser};
use crate::status::waits::WaitTimer;
use crate::template_file::normalize_text;

const SHARED_PREFIX_HEADER: &str = "Kvmesh-Shared-Prefix-Bytes";

/// The loaded model, by itself or with a published or named template.
pub struct NamedModel {
    pub name: String,
    pub template_text: Option<Arc<str>>,
    pub template_version: Option<u64>,
    /// Whether selecting the model marks its text as shareable. A published text needs no mark.
    marks_text: bool,
    /// The text was named in another building, so no mark may include it.
    is_private: bool,
}

impl From<&NamedTemplateEntry> for NamedModel {
    fn from(entry: &NamedTemplateEntry) -> Self {
        let template = &entry.template;
        Self {
            name: template.name().to_owned(),
            template_text: Some(template.text().into()),
            template_version: None,
            marks_text: !entry.is_private,
            is_private: entry.is_private,
        }
    }
}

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
    response
}

impl Server {
    /// The base model first, unless a published template has its name.
    pub(super) fn list_models(&self) -> Vec<NamedModel> {
        let mut models = self.list_base_and_published_models();
        if is_base_hidden(&models) {
            models.remove(0);
        }
        models.extend(self.list_named_templates().iter().map(NamedModel::from));
        models
    }

    /// Each usable name once.
    fn list_named_templates(&self) -> Vec<NamedTemplateEntry> {
        let mut templates: Vec<_> = (self
            .node
            .mesh()
            .into_iter()
            .flat_map(Mesh::list_named_templates))
        .filter(|entry| !entry.is_removed)
        .collect();
        templates.dedup_by(|left, right| left.template.name() == right.template.name());
        templates
    }

    fn list_base_and_published_models(&self) -> Vec<NamedModel> {
        let base_name = &self.node.model_info().name;
        let templates = self
            .node
            .mesh()
            .map(|mesh| mesh.get_published_templates())
            .unwrap_or_default();
        let template_models = templates
            .into_iter()
            .filter(|template| template.text.is_some())
            .map(|template| NamedModel {
                name: template.name,
                template_text: template.text,
                template_version: Some(template.version),
                marks_text: false,
                is_private: false,
            });
        std::iter::once(NamedModel {
            name: base_name.clone(),
            template_text: None,
            template_version: None,
            marks_text: false,
            is_private: false,
        })
        .chain(template_models)
        .collect()
    }

    /// An absent or empty `name` selects the base model. Ollama's clients may append `:latest`.
    pub(super) async fn find_model(&self, name: Option<&str>) -> Result<NamedModel, ApiError> {
        let name = name.unwrap_or_default();
        let is_requested = |model_name: &str| {
            name.is_empty()
                || model_name == name
                || name.strip_suffix(":latest") == Some(model_name)
        };
        let mut models = self.list_base_and_published_models();
        if name.is_empty() || is_requested(&models[0].name) && !is_base_hidden(&models) {
            return Ok(models.swap_remove(0));
        }
        super::records::check_mesh_files(self)?;
        let request_time = tokio::time::Instant::now();
        let published_name = name.strip_suffix(":latest").unwrap_or(name);
        if let Some(mesh) = self.node.mesh()
            && !(mesh.wait_for_first_sync().await
                && (mesh.wait_for_pending_edit(published_name, request_time)).await)
        {
            let message = "another box may have newer templates, which this box could not get within a minute; try again, or run `kvmesh doctor`";
            return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message)
                .with_code("templates_outdated"));
        }
        if let Some(mesh) = self.node.mesh() {
            let is_present = || {
                (self.list_base_and_published_models().iter())
                    .any(|model| is_requested(&model.name))
                    || (self.list_named_templates().iter())
                        .any(|entry| is_requested(entry.template.name()))
            };
            mesh.wait_for_recent_publication(request_time, is_present)
                .await;
        }
        models = self.list_base_and_published_models();
        if let Some(index) = models.iter().rposition(|model| is_requested(&model.name)) {
            return Ok(models.swap_remove(index));
        }
        let templates = self.list_named_templates();
        let template = templates
            .iter()
            .find(|entry| is_requested(entry.template.name()));
        template.map(NamedModel::from).ok_or_else(|| {
            let names: Vec<&str> = (models.iter().map(|model| model.name.as_str()))
                .chain(templates.iter().map(|entry| entry.template.name()))
                .collect();
            let message = format!(
                "model {name:?} not found; this box has: {}",
                names.join(", ")
            );
            ApiError::new(StatusCode::NOT_FOUND, message).with_code("model_not_found")
        })
    }

    /// [`Self::find_model`] for a request without a prompt, which counts as waiting meanwhile.
    pub(super) async fn look_up_model(&self, name: Option<&str>) -> Result<NamedModel, ApiError> {
        let _permit = self.admission.admit_lookup()?;
        self.find_model(name).await
    }

    /// The name that [`Self::find_model`] will give the model. A stream may begin before that returns.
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
        let wait_timer = generation.wait_timer.clone();
        let permits = (self.admission).admit_request(&generation.prompt, &generation.format)?;
        let result = self.submit_generation(&headers, generation).await;
        drop(permits.until_submission);
        let answer = result.inspect_err(|_| wait_timer.exclude_from_log())?;
        Ok(answer.with_permits(permits.until_end.into()))
    }

    async fn submit_generation(
        &self,
        headers: &HeaderMap,
        generation: Generation,
    ) -> Result<Answer, ApiError> {
        let Generation {
            model_name,
            mut prompt,
            options,
            mut format,
            tool_choice,
            allows_parallel_calls,
            is_streamed,
            wait_timer,
        } = generation;
        let mut shared_prefix_bytes = parse_shared_prefix(headers, &prompt)?;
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
            let prefix = sampling.answer_prefix.clone();
            (self.schema_queue)
                .run_trial(move |process| admit_schemas(process, format, callable_tools, &prefix))
                .await?
        };
        (sampling.format, sampling.tools) = (schemas.format, schemas.tools);
        // The last wait, so that the template's text is current at the submission.
        let model = (wait_timer.measure_sync(self.find_model(model_name.as_deref()))).await?;
        match &mut prompt {
            Prompt::Chat { messages, .. } => {
                shared_prefix_bytes = normalize_system_text(messages, shared_prefix_bytes);
                if let Some(text) = &model.template_text {
                    let inserted_bytes = insert_template(messages, text);
                    if model.is_private {
                        shared_prefix_bytes = 0;
                    } else if shared_prefix_bytes > 0 {
                        shared_prefix_bytes += inserted_bytes;
                    } else if model.marks_text {
                        shared_prefix_bytes = text.len();
                    }
                }
            }
            Prompt::Raw(_) if model.template_text.is_some() => {
                return Err(ApiError::bad_request(format!(
                    "model {:?} inserts a system message, which a raw prompt cannot have; use a chat request",
                    model.name
                )));
            }
            Prompt::Raw(_) => {}
        }
        let parser = ToolCallParser::from_sampling(&sampling);
        let validator = OutputValidator {
            queue: self.schema_queue.clone(),
            rules: Arc::new(schemas.rules),
            answer_text: sampling.answer_prefix.clone(),
        };
        let repetition_detector = max_tokens
            .is_none()
            .then(|| RepetitionDetector::new(self.node.model_info().context_tokens, &sampling));
        let completion = self.node.submit(CompletionRequest {
            prompt,
            shared_prefix_bytes,
            sampling,
            max_tokens,
            is_streamed,
        })?;
        Ok(Answer::new(
            completion,
            stop_sequences,
            parser,
            validator,
            // A small model that may only emit calls can repeat them until the token limit.
            allows_parallel_calls.unwrap_or(tool_choice == ToolChoice::Auto),
            model.template_version,
            wait_timer,
        )
        .with_repetition_detector(repetition_detector))
    }
}

/// `models` starts with the base model. A template of the same name takes precedence.
fn is_base_hidden(models: &[NamedModel]) -> bool {
    models[1..].iter().any(|model| model.name == models[0].name)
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

/// Lets the bytes of a template's file match the template. Returns the new length of the first
/// `prefix_bytes` bytes.
fn normalize_system_text(messages: &mut [Message], prefix_bytes: usize) -> usize {
    let Some(message) = messages
        .first_mut()
        .filter(|message| message.role == Role::System)
    else {
        return 0;
    };
    let prefix_bytes = normalize_text(&message.content[..prefix_bytes]).len();
    message.content = normalize_text(&message.content);
    prefix_bytes
}

/// Puts `text` at the start of the system message, and returns the number of inserted bytes.
fn insert_template(messages: &mut Vec<Message>, text: &str) -> usize {
    match messages.first_mut() {
        Some(message) if message.role == Role::System => {
            let prefix = if message.content.is_empty() {
                text.to_owned()
            } else {
                format!("{text}\n")
            };
            message.content.insert_str(0, &prefix);
            prefix.len()
        }
        _ => {
            messages.insert(0, Message::new(Role::System, text));
            text.len()
        }
    }
}

#[test]
fn normalization_never_extends_the_shared_prefix() {
    for (public_text, private_text) in [("\u{feff}a\r\nb\r\n", "secret"), ("a\rb\r", "\nsecret")] {
        let mut messages = [Message::new(
            Role::System,
            format!("{public_text}{private_text}"),
        )];
        let prefix_bytes = normalize_system_text(&mut messages, public_text.len());
        assert_eq!(
            messages[0].content.split_at(prefix_bytes),
            ("a\nb\n", "secret")
        );
    }
}
