//! Ollama's API: chat, generate, and the model queries that its clients make.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use kvmesh_core::digest::Digest;
use kvmesh_engine::{ModelMetadata, Prompt};
use kvmesh_net::log::names::NAME_SEPARATOR;
use kvmesh_node::{FinishReason, SelectedModel};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use super::body::{Integer, JsonBody, parse_object};
use super::conversation::Conversation;
use super::field_names::normalize_field_names;
use super::request::{GenerationRequest, Route, parse_chat};
use super::streaming::{KEEP_ALIVE_INTERVAL, StreamFormat, encode_json_line, stream_answer};
use super::unsupported::{SHOW_FIELDS, reject_fields};
use super::{ApiError, Server};
use crate::answer::{AnswerEvent, AnswerSummary, GeneratedCall};
use crate::status::waits::{WaitTimer, describe_cause};

/// Clients enable features by Ollama's version. This one has streamed tool calls and schemas.
const COMPATIBLE_VERSION: &str = "0.9.0";
/// The model is never unloaded.
const EXPIRY_TIME: &str = "2999-01-01T00:00:00Z";
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Deserialize)]
struct CommonFields {
    model: Option<String>,
    kvmesh_progress: Option<bool>,
}

#[derive(Deserialize)]
struct GenerateFields {
    prompt: Option<String>,
    system: Option<String>,
    raw: Option<bool>,
    context: Option<Vec<Integer>>,
}

#[derive(Deserialize)]
struct ModelFields {
    model: Option<String>,
    /// The field's name in older clients.
    name: Option<String>,
}

impl ModelFields {
    /// Ollama's own client sends both fields, and leaves one empty.
    fn get_name(&self) -> Option<&str> {
        (self.model.as_deref().filter(|name| !name.is_empty())).or(self.name.as_deref())
    }
}

pub fn create_generation_router() -> Router<Arc<Server>> {
    Router::new()
        .route("/api/chat", post(answer_chat))
        .route("/api/generate", post(answer_generate))
}

pub fn create_router() -> Router<Arc<Server>> {
    Router::new()
        .route("/api/tags", get(list_models))
        .route("/api/ps", get(list_models))
        .route("/api/show", post(show_model))
        .route("/api/pull", post(pull_model))
        .route(
            "/api/version",
            get(async || Json(json!({"version": COMPATIBLE_VERSION}))),
        )
}

/// Every model is always loaded, so the installed and the running models are one list.
async fn list_models(State(server): State<Arc<Server>>) -> Json<Value> {
    let info = server.node.model_info();
    let describe_model = |model: SelectedModel| {
        // The name of a named template has the digest of its text.
        let is_named = model.name.contains(NAME_SEPARATOR) && model.name != info.name;
        let text = model.template_text.as_deref();
        let text = text.unwrap_or(if is_named { &model.name } else { "" });
        json!({
            "name": model.name,
            "model": model.name,
            "modified_at": server.start_time.to_string(),
            "expires_at": EXPIRY_TIME,
            "size": server.model_size_bytes,
            "size_vram": 0,
            "context_length": info.context_tokens,
            "digest": Digest::compute(&[&info.fingerprint.0, text.as_bytes()].concat()),
            "details": create_model_details(&info.metadata),
        })
    };
    Json(
        json!({"models": server.node.list_models().await.into_iter().map(describe_model).collect::<Vec<_>>()}),
    )
}

async fn show_model(
    State(server): State<Arc<Server>>,
    JsonBody(mut body): JsonBody<Value>,
) -> Result<Json<Value>, ApiError> {
    normalize_field_names(&mut body);
    reject_fields(&body, SHOW_FIELDS)?;
    let fields: ModelFields = parse_object(&body)?;
    drop(body);
    let model = server.look_up_model(fields.get_name()).await?;
    let info = server.node.model_info();
    Ok(Json(json!({
        "license": replace_empty_with_unknown(&info.metadata.license),
        "modelfile": format!("FROM {}\n", info.name),
        "parameters": format!("num_ctx {}\ntemperature {}", info.context_tokens, server.default_temperature),
        "template": info.metadata.chat_template,
        "system": model.template_text.unwrap_or_default(),
        "modified_at": server.start_time.to_string(),
        "details": create_model_details(&info.metadata),
        "capabilities": ["completion", "tools"],
        "model_info": {
            "general.architecture": "kvmesh",
            "kvmesh.context_length": info.context_tokens,
            "kvmesh.fingerprint": info.fingerprint,
        },
    })))
}

/// Downloads nothing: it succeeds exactly for the models that the box has.
async fn pull_model(
    State(server): State<Arc<Server>>,
    JsonBody(mut body): JsonBody<Value>,
) -> Result<Json<Value>, ApiError> {
    normalize_field_names(&mut body);
    let fields: ModelFields = parse_object(&body)?;
    drop(body);
    server.look_up_model(fields.get_name()).await?;
    Ok(Json(json!({"status": "success"})))
}

fn create_model_details(metadata: &ModelMetadata) -> Value {
    let parameter_size = match metadata.parameter_count as f64 {
        count @ 1e9.. => format!("{:.1}B", count / 1e9),
        count => format!("{:.2}M", count / 1e6),
    };
    json!({
        "parent_model": "",
        "format": "gguf",
        "family": "kvmesh",
        "families": ["kvmesh"],
        "parameter_size": parameter_size,
        "quantization_level": replace_empty_with_unknown(&metadata.quantization),
    })
}

fn replace_empty_with_unknown(text: &str) -> &str {
    if text.is_empty() { "unknown" } else { text }
}

async fn answer_chat(
    State(server): State<Arc<Server>>,
    Extension(wait_timer): Extension<WaitTimer>,
    headers: HeaderMap,
    JsonBody(body): JsonBody<Value>,
) -> Result<Response, ApiError> {
    let request =
        GenerationRequest::new(body, Route::OllamaChat, &server.node.model_info().metadata)?;
    let prompt = parse_chat(&request.body)?;
    answer_prompt(server, wait_timer, headers, request, prompt, Endpoint::Chat).await
}

async fn answer_generate(
    State(server): State<Arc<Server>>,
    Extension(wait_timer): Extension<WaitTimer>,
    headers: HeaderMap,
    JsonBody(body): JsonBody<Value>,
) -> Result<Response, ApiError> {
    let request = GenerationRequest::new(
        body,
        Route::OllamaGenerate,
        &server.node.model_info().metadata,
    )?;
    let fields: GenerateFields = parse_object(&request.body)?;
    let text = fields.prompt.filter(|text| !text.is_empty());
    let system = fields.system.filter(|text| !text.is_empty());
    let context: Vec<_> = fields
        .context
        .iter()
        .flatten()
        .map(|value| value.0 as u32)
        .collect();
    if fields.raw == Some(true) {
        if system.is_some() || !context.is_empty() {
            return Err(ApiError::bad_request(
                "raw cannot be combined with system or context",
            ));
        }
        return answer_prompt(
            server,
            wait_timer,
            headers,
            request,
            text.map(Prompt::Raw),
            Endpoint::RawGenerate,
        )
        .await;
    }
    let mut conversation = Conversation::from_context(&context)?;
    conversation.system = system.or(conversation.system);
    let prompt = text.map(|text| {
        conversation.turns.push(text);
        Prompt::Chat {
            messages: conversation.to_messages(),
            tools: Vec::new(),
        }
    });
    answer_prompt(
        server,
        wait_timer,
        headers,
        request,
        prompt,
        Endpoint::Generate(conversation),
    )
    .await
}

/// Without a `prompt`, the request only asks to load the model.
async fn answer_prompt(
    server: Arc<Server>,
    wait_timer: WaitTimer,
    headers: HeaderMap,
    request: GenerationRequest,
    prompt: Option<Prompt>,
    endpoint: Endpoint,
) -> Result<Response, ApiError> {
    let fields: CommonFields = parse_object(&request.body)?;
    let mut renderer = Renderer {
        model_name: server.normalize_model_name(fields.model.as_deref()),
        endpoint,
        answer_text: String::new(),
        call_count: 0,
        progress_source: (fields.kvmesh_progress == Some(true)).then(|| wait_timer.clone()),
    };
    let Some(prompt) = prompt else {
        drop(request);
        wait_timer.exclude_from_log();
        let model_name = { fields }.model;
        server.look_up_model(model_name.as_deref()).await?;
        let mut object = renderer.create_object("");
        object["done"] = true.into();
        object["done_reason"] = "load".into();
        return Ok(Json(object).into_response());
    };
    let generation = request.into_generation(prompt, wait_timer)?;
    let is_streamed = generation.is_streamed;
    let answer = server.start_answer(headers, generation);
    if is_streamed {
        return stream_answer(answer, renderer).await;
    }
    let answer = answer.await?.collect().await?;
    let object = renderer.create_object(&answer.text);
    renderer.answer_text = answer.text;
    let object = renderer.finish_object(object, &answer.summary);
    Ok(Json(add_tool_calls(object, &answer.tool_calls, 0)).into_response())
}

enum Endpoint {
    Chat,
    /// With the history up to the request's prompt.
    Generate(Conversation),
    RawGenerate,
}

struct Renderer {
    model_name: String,
    endpoint: Endpoint,
    answer_text: String,
    call_count: usize,
    /// `None` unless the client asked for progress.
    progress_source: Option<WaitTimer>,
}

impl Renderer {
    fn finish_object(&mut self, mut object: Value, summary: &AnswerSummary) -> Value {
        if let Endpoint::Generate(conversation) = &mut self.endpoint {
            conversation
                .turns
                .push(std::mem::take(&mut self.answer_text));
            object["context"] = conversation.to_context().into();
        }
        add_summary(object, summary)
    }

    fn create_object(&self, text: &str) -> Value {
        let mut object = json!({"model": self.model_name, "created_at": super::read_wall_clock().to_string(), "done": false});
        if matches!(self.endpoint, Endpoint::Chat) {
            object["message"] = json!({"role": "assistant", "content": text});
        } else {
            object["response"] = text.into();
        }
        object
    }
}

impl StreamFormat for Renderer {
    const CONTENT_TYPE: &'static str = "application/x-ndjson";

    fn render_start(&self) -> String {
        String::new()
    }

    /// The official client raises on a blank line.
    fn render_keep_alive(&self) -> String {
        let mut object = self.create_object("");
        if let Some(progress) = self
            .progress_source
            .as_ref()
            .and_then(WaitTimer::get_progress)
        {
            object["kvmesh_progress"] = json!(progress);
            object["kvmesh_progress"]["description"] = describe_cause(progress.cause).into();
        }
        encode_json_line(&object)
    }

    fn get_keep_alive_interval(&self) -> Duration {
        match self.progress_source {
            Some(_) => PROGRESS_INTERVAL,
            None => KEEP_ALIVE_INTERVAL,
        }
    }

    fn render_event(&mut self, event: AnswerEvent) -> String {
        encode_json_line(&match event {
            AnswerEvent::Text(text) => {
                self.answer_text += &text;
                self.create_object(&text)
            }
            AnswerEvent::ToolCall(call) => {
                let object = add_tool_calls(self.create_object(""), &[call], self.call_count);
                self.call_count += 1;
                return encode_json_line(&object);
            }
            AnswerEvent::Finished(summary) => self.finish_object(self.create_object(""), &summary),
        })
    }

    /// Open WebUI ignores `error`, and would show the text so far as complete.
    fn render_error(&self, error: &ApiError) -> String {
        let message = error.to_ollama_json()["error"].take();
        let mut object = self.create_object(&format!(
            "\n\n[Error: {}]",
            message.as_str().unwrap_or_default()
        ));
        let fields = object.as_object_mut().expect("it is an object");
        fields.shift_insert(0, "error".into(), message);
        encode_json_line(&object)
    }
}

/// The result is JSON text, because a `Value` would round the long numbers of arguments.
fn add_tool_calls(mut object: Value, calls: &[GeneratedCall], first_index: usize) -> Box<RawValue> {
    #[derive(Serialize)]
    struct ExtendedObject<T> {
        #[serde(flatten)]
        object: Value,
        #[serde(flatten)]
        field: BTreeMap<&'static str, T>,
    }
    fn add_field<T>(object: Value, key: &'static str, value: T) -> ExtendedObject<T> {
        ExtendedObject {
            object,
            field: [(key, value)].into(),
        }
    }
    let fields = object.as_object_mut().filter(|_| !calls.is_empty());
    let result = match fields.and_then(|fields| fields.shift_remove("message")) {
        None => to_raw_value(&object),
        Some(message) => {
            let render_call = |(call, index): (&GeneratedCall, usize)| {
                let arguments = RawValue::from_string(call.arguments_json.clone())
                    .expect("the arguments are JSON");
                // Clients merge the calls that have the same index.
                let function = json!({"index": index, "name": call.name});
                add_field(
                    json!({}),
                    "function",
                    add_field(function, "arguments", arguments),
                )
            };
            let message = add_field(
                message,
                "tool_calls",
                Vec::from_iter(calls.iter().zip(first_index..).map(render_call)),
            );
            to_raw_value(&add_field(object, "message", message))
        }
    };
    result.expect("all keys are strings")
}

fn add_summary(mut object: Value, summary: &AnswerSummary) -> Value {
    let load_ns = summary.load_duration.as_nanos() as u64;
    let prefill_ns = summary.prefill_duration.as_nanos() as u64;
    let decode_ns = summary.decode_duration.as_nanos() as u64;
    object["done"] = true.into();
    object["done_reason"] = match summary.finish_reason {
        FinishReason::Stop => "stop".into(),
        FinishReason::Length => "length".into(),
    };
    object["total_duration"] = (load_ns + prefill_ns + decode_ns).into();
    object["load_duration"] = load_ns.into();
    object["prompt_eval_count"] = summary.sources.count_prompt_tokens().into();
    object["prompt_eval_duration"] = prefill_ns.into();
    object["eval_count"] = summary.completion_tokens.into();
    object["eval_duration"] = decode_ns.into();
    object["kvmesh"] = summary.describe_sources();
    object["kvmesh_wait"] = json!(summary.wait);
    object
}
