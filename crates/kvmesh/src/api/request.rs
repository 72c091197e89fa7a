//! The fields of a request for an answer. All routes read them alike, so that none ignores a field
//! that another one obeys or refuses.

use kvmesh_engine::{ModelMetadata, OutputFormat, Prompt};
use serde::Deserialize;
use serde_json::Value;

use super::ApiError;
use super::body::parse_object;
use super::field_names::normalize_field_names;
use super::generation::Generation;
use super::messages::{RequestMessage, convert_messages, insert_system_text};
use super::sampling::SamplingOptions;
use super::tools::ToolChoice;
use super::unsupported::reject_generation_fields;
use crate::status::waits::WaitTimer;

const OLLAMA_TOP_LEVEL_NAMES: [&str; 9] = [
    "model", "messages", "prompt", "system", "raw", "context", "tools", "format", "stream",
];

#[derive(Clone, Copy, PartialEq)]
pub enum Route {
    OpenAiChat,
    OpenAiCompletion,
    OllamaChat,
    OllamaGenerate,
}

impl Route {
    fn is_ollama(self) -> bool {
        matches!(self, Self::OllamaChat | Self::OllamaGenerate)
    }
}

/// A body with normalized names, with its `options` at the top level, and without refused fields.
pub struct GenerationRequest {
    route: Route,
    pub body: Value,
}

#[derive(Deserialize)]
struct CommonFields {
    model: Option<String>,
    stream: Option<bool>,
    #[serde(default)]
    format: Value,
    response_format: Option<ResponseFormat>,
    parallel_tool_calls: Option<bool>,
}

#[derive(Deserialize)]
struct ResponseFormat {
    #[serde(rename = "type")]
    format_type: FormatType,
    /// llama-server's position of the schema.
    schema: Option<Value>,
    json_schema: Option<serde_json::Map<String, Value>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum FormatType {
    Text,
    JsonObject,
    JsonSchema,
}

#[derive(Deserialize)]
struct ChatFields {
    messages: Option<Vec<RequestMessage>>,
    system: Option<String>,
    tools: Option<Vec<Value>>,
}

impl GenerationRequest {
    pub fn new(mut body: Value, route: Route, model: &ModelMetadata) -> Result<Self, ApiError> {
        normalize_field_names(&mut body);
        merge_options(&mut body, route)?;
        reject_generation_fields(&body, route, model)?;
        Ok(Self { route, body })
    }

    pub fn into_generation(
        self,
        mut prompt: Prompt,
        wait_timer: WaitTimer,
    ) -> Result<Generation, ApiError> {
        let fields: CommonFields = parse_object(&self.body)?;
        let tool_choice = match &mut prompt {
            Prompt::Chat { tools, .. } => {
                ToolChoice::parse_field(&self.body["tool_choice"], tools)?
            }
            Prompt::Raw(_) => ToolChoice::parse_field(&self.body["tool_choice"], &mut Vec::new())?,
        };
        if tool_choice != ToolChoice::Auto && matches!(prompt, Prompt::Raw(_)) {
            return Err(ApiError::bad_request(
                "tool_choice requires a call, but a raw prompt has no tools",
            ));
        }
        let response_format = fields
            .response_format
            .map(parse_response_format)
            .transpose()?;
        let format = match (parse_format(fields.format)?, response_format) {
            (Some(format), Some(other_format)) if format != other_format => {
                return Err(ApiError::bad_request(
                    "format and response_format differ; send only one of them",
                ));
            }
            (format, other_format) => format.or(other_format).unwrap_or_default(),
        };
        Ok(Generation {
            model_name: fields.model,
            prompt,
            options: parse_object(&self.body)?,
            format,
            tool_choice,
            allows_parallel_calls: fields.parallel_tool_calls,
            is_streamed: fields.stream.unwrap_or(self.route.is_ollama()),
            wait_timer,
        })
    }
}

/// Returns `None` if `body` has no messages.
pub fn parse_chat(body: &Value) -> Result<Option<Prompt>, ApiError> {
    let fields: ChatFields = parse_object(body)?;
    let mut messages = convert_messages(fields.messages.unwrap_or_default())?;
    if messages.is_empty() {
        return Ok(None);
    }
    insert_system_text(&mut messages, fields.system.unwrap_or_default())?;
    let tools = fields.tools.unwrap_or_default();
    Ok(Some(Prompt::Chat { messages, tools }))
}

/// Clients put fields at either level: Open WebUI sends `num_predict` beside `options`, and
/// `response_format` within. If both levels have a field, the API's own position takes precedence.
fn merge_options(body: &mut Value, route: Route) -> Result<(), ApiError> {
    #[derive(Deserialize)]
    struct NestedFields {
        options: Option<SamplingOptions>,
    }
    // Before the move, so that an error has the client's path.
    let fields: NestedFields = parse_object(body)?;
    let (Some(_), Value::Object(options)) = (fields.options, body["options"].take()) else {
        return Ok(());
    };
    for (name, value) in options {
        let has_precedence = route.is_ollama() && !OLLAMA_TOP_LEVEL_NAMES.contains(&name.as_str());
        if !value.is_null() && (has_precedence || body[&name].is_null()) {
            body[name] = value;
        }
    }
    Ok(())
}

/// Returns `None` if the field requests nothing.
fn parse_format(format: Value) -> Result<Option<OutputFormat>, ApiError> {
    match format {
        format if format.is_null() || format == "" => Ok(None),
        format if format == "json" => Ok(Some(OutputFormat::Json)),
        schema @ Value::Object(_) => Ok(Some(OutputFormat::JsonSchema(schema))),
        format => Err(ApiError::bad_request(format!(
            "format is {format}, but must be \"json\" or a JSON schema"
        ))),
    }
}

fn parse_response_format(format: ResponseFormat) -> Result<OutputFormat, ApiError> {
    let has_named_schema = format.json_schema.is_some();
    let mut fields = format.json_schema.unwrap_or_default();
    let nested_schema = fields.remove("schema").filter(|schema| !schema.is_null());
    let mut keys = fields.keys();
    if nested_schema.is_none()
        && let Some(key) =
            keys.find(|key| !["name", "description", "strict"].contains(&key.as_str()))
    {
        return Err(ApiError::bad_request(format!(
            "response_format.json_schema has {key:?}, but the schema must be in response_format.json_schema.schema"
        )));
    }
    let schema = match (nested_schema, format.schema) {
        (Some(schema), Some(other_schema)) if schema != other_schema => {
            return Err(ApiError::bad_request(
                "response_format.schema and response_format.json_schema.schema differ; send only one of them",
            ));
        }
        (schema, other_schema) => schema.or(other_schema),
    };
    match (format.format_type, schema) {
        (FormatType::Text, None) => Ok(OutputFormat::Text),
        (FormatType::Text, Some(_)) => Err(ApiError::bad_request(
            "response_format has a schema, so its type must be \"json_schema\"",
        )),
        (FormatType::JsonSchema, None) if !has_named_schema => Err(ApiError::bad_request(
            "response_format has the type \"json_schema\", but no json_schema",
        )),
        (_, schema) => Ok(schema.map_or(OutputFormat::Json, OutputFormat::JsonSchema)),
    }
}
