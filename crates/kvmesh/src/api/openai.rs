//! OpenAI's API: chat completions, completions and models.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use kvmesh_engine::Prompt;
use kvmesh_node::{FinishReason, SelectedModel};
use serde::Deserialize;
use serde_json::{Value, json};

use super::body::{JsonBody, StringList, parse_object};
use super::request::{GenerationRequest, Route, parse_chat};
use super::streaming::{StreamFormat, encode_json_line, stream_answer};
use super::{ApiError, Server};
use crate::answer::{AnswerEvent, AnswerSummary, CompleteAnswer, GeneratedCall};
use crate::status::waits::WaitTimer;

#[derive(Deserialize)]
struct StreamFields {
    stream_options: Option<StreamOptions>,
}

#[derive(Deserialize)]
struct StreamOptions {
    include_usage: Option<bool>,
}

#[derive(Deserialize)]
struct CompletionFields {
    prompt: StringList,
}

pub fn create_generation_router() -> Router<Arc<Server>> {
    Router::new()
        .route("/v1/chat/completions", post(create_chat_completion))
        .route("/v1/completions", post(create_completion))
}

pub fn create_router() -> Router<Arc<Server>> {
    Router::new()
        .route("/v1/models", get(list_models))
        .route("/v1/models/{*name}", get(get_model))
}

async fn list_models(State(server): State<Arc<Server>>) -> Json<Value> {
    let models: Vec<Value> = server
        .node
        .list_models()
        .await
        .iter()
        .map(|model| describe_model(&server, model))
        .collect();
    Json(json!({"object": "list", "data": models}))
}

async fn get_model(
    State(server): State<Arc<Server>>,
    name: Result<Path<String>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    let name = name.map_err(|error| ApiError::bad_request(error.body_text()))?;
    Ok(Json(describe_model(
        &server,
        &server.look_up_model(Some(&name)).await?,
    )))
}

fn describe_model(server: &Server, model: &SelectedModel) -> Value {
    json!({"id": model.name, "object": "model", "created": server.start_time.as_second(), "owned_by": "kvmesh"})
}

async fn create_chat_completion(
    State(server): State<Arc<Server>>,
    Extension(wait_timer): Extension<WaitTimer>,
    headers: HeaderMap,
    JsonBody(body): JsonBody<Value>,
) -> Result<Response, ApiError> {
    let request =
        GenerationRequest::new(body, Route::OpenAiChat, &server.node.model_info().metadata)?;
    let prompt = parse_chat(&request.body)?;
    let prompt = prompt.ok_or_else(|| ApiError::bad_request("messages must not be empty"))?;
    answer_prompt(server, wait_timer, headers, request, prompt).await
}

async fn create_completion(
    State(server): State<Arc<Server>>,
    Extension(wait_timer): Extension<WaitTimer>,
    headers: HeaderMap,
    JsonBody(body): JsonBody<Value>,
) -> Result<Response, ApiError> {
    let request = GenerationRequest::new(
        body,
        Route::OpenAiCompletion,
        &server.node.model_info().metadata,
    )?;
    let fields: CompletionFields = parse_object(&request.body)?;
    let [text] = <[String; 1]>::try_from(fields.prompt.into_vec()).map_err(|texts| {
        ApiError::bad_request(format!(
            "prompt has {} strings, but must have 1",
            texts.len()
        ))
    })?;
    answer_prompt(server, wait_timer, headers, request, Prompt::Raw(text)).await
}

async fn answer_prompt(
    server: Arc<Server>,
    wait_timer: WaitTimer,
    headers: HeaderMap,
    request: GenerationRequest,
    prompt: Prompt,
) -> Result<Response, ApiError> {
    let fields: StreamFields = parse_object(&request.body)?;
    let includes_usage = fields
        .stream_options
        .and_then(|options| options.include_usage);
    let generation = request.into_generation(prompt, wait_timer)?;
    let renderer = Renderer::new(
        &server.normalize_model_name(generation.model_name.as_deref()),
        matches!(generation.prompt, Prompt::Chat { .. }),
        includes_usage == Some(true),
    );
    let is_streamed = generation.is_streamed;
    let answer = server.start_answer(headers, generation);
    if is_streamed {
        return stream_answer(answer, renderer).await;
    }
    let answer = answer.await?.collect().await?;
    Ok(Json(renderer.render_response(answer)).into_response())
}

struct Renderer {
    id: String,
    created_unix_s: i64,
    model_name: String,
    is_chat: bool,
    includes_usage: bool,
    tool_call_count: usize,
}

impl Renderer {
    fn new(model_name: &str, is_chat: bool, includes_usage: bool) -> Self {
        Self {
            id: create_id(if is_chat { "chatcmpl-" } else { "cmpl-" }),
            created_unix_s: super::read_wall_clock().as_second(),
            model_name: model_name.to_owned(),
            is_chat,
            includes_usage,
            tool_call_count: 0,
        }
    }

    fn render_response(mut self, answer: CompleteAnswer) -> Value {
        self.tool_call_count = answer.tool_calls.len();
        let mut choice = json!({"index": 0, "logprobs": null, "finish_reason": self.get_finish_reason(&answer.summary)});
        if !self.is_chat {
            choice["text"] = answer.text.into();
        } else if answer.tool_calls.is_empty() {
            choice["message"] = json!({"role": "assistant", "content": answer.text});
        } else {
            let tool_calls: Vec<Value> = answer.tool_calls.iter().map(render_tool_call).collect();
            let content = Some(answer.text).filter(|text| !text.is_empty());
            choice["message"] =
                json!({"role": "assistant", "content": content, "tool_calls": tool_calls});
        }
        add_usage(
            self.create_envelope("chat.completion", vec![choice]),
            &answer.summary,
        )
    }

    fn create_envelope(&self, chat_object: &str, choices: Vec<Value>) -> Value {
        let object = if self.is_chat {
            chat_object
        } else {
            "text_completion"
        };
        json!({"id": self.id, "object": object, "created": self.created_unix_s, "model": self.model_name, "choices": choices})
    }

    fn render_delta(&self, delta: Value, finish_reason: Option<&str>) -> String {
        encode_server_event(&self.create_chunk(delta, finish_reason))
    }

    fn create_chunk(&self, delta: Value, finish_reason: Option<&str>) -> Value {
        let mut choice = json!({"index": 0, "logprobs": null, "finish_reason": finish_reason});
        if self.is_chat {
            choice["delta"] = delta;
        } else {
            choice["text"] = delta["content"].as_str().unwrap_or_default().into();
        }
        self.create_envelope("chat.completion.chunk", vec![choice])
    }

    fn get_finish_reason(&self, summary: &AnswerSummary) -> &'static str {
        match summary.finish_reason {
            FinishReason::Length => "length",
            FinishReason::Stop if self.tool_call_count > 0 => "tool_calls",
            FinishReason::Stop => "stop",
        }
    }
}

impl StreamFormat for Renderer {
    const CONTENT_TYPE: &'static str = "text/event-stream; charset=utf-8";

    fn render_start(&self) -> String {
        self.render_delta(json!({"role": "assistant", "content": ""}), None)
    }

    fn render_keep_alive(&self) -> String {
        ": keep-alive\n\n".to_owned()
    }

    fn render_event(&mut self, event: AnswerEvent) -> String {
        match event {
            AnswerEvent::Text(text) => self.render_delta(json!({"content": text}), None),
            AnswerEvent::ToolCall(call) => {
                let mut call = render_tool_call(&call);
                call["index"] = self.tool_call_count.into();
                self.tool_call_count += 1;
                self.render_delta(json!({"tool_calls": [call]}), None)
            }
            AnswerEvent::Finished(summary) => {
                let mut object =
                    self.create_chunk(json!({}), Some(self.get_finish_reason(&summary)));
                // A client learns of these also if it requests no usage.
                if !summary.prompt_changes.is_empty() || summary.template.is_current == Some(false)
                {
                    object["kvmesh"] = summary.describe_sources();
                }
                let mut chunk = encode_server_event(&object);
                if self.includes_usage {
                    let envelope = self.create_envelope("chat.completion.chunk", Vec::new());
                    chunk += &encode_server_event(&add_usage(envelope, &summary));
                }
                chunk + "data: [DONE]\n\n"
            }
        }
    }

    fn render_error(&self, error: &ApiError) -> String {
        encode_server_event(&error.to_openai_json())
    }
}

fn add_usage(mut envelope: Value, summary: &AnswerSummary) -> Value {
    let prompt_tokens = summary.sources.count_prompt_tokens();
    envelope["usage"] = json!({
        "prompt_tokens": prompt_tokens,
        "completion_tokens": summary.completion_tokens,
        "total_tokens": prompt_tokens + summary.completion_tokens,
        "prompt_tokens_details": {"cached_tokens": summary.sources.count_cached_tokens()},
    });
    envelope["kvmesh"] = summary.describe_sources();
    envelope["kvmesh_wait"] = json!(summary.wait);
    envelope
}

fn render_tool_call(call: &GeneratedCall) -> Value {
    let function = json!({"name": call.name, "arguments": call.arguments_json});
    json!({"id": create_id("call_"), "type": "function", "function": function})
}

fn encode_server_event(value: &Value) -> String {
    format!("data: {}\n", encode_json_line(value))
}

fn create_id(prefix: &str) -> String {
    format!("{prefix}{}", hex::encode(rand::random::<[u8; 12]>()))
}
