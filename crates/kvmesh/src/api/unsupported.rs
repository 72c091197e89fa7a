//! Refuses the fields that would change the result on OpenAI's, Ollama's or llama.cpp's server,
//! and that a box does not implement.

use kvmesh_engine::{ModelMetadata, REASONING_TAGS};
use serde_json::Value;

use super::ApiError;

/// A field's path, and as JSON the value that requests nothing. So do null, `""` and `[]`.
type Fields = &'static [(&'static str, &'static str)];

pub const OPENAI_FIELDS: Fields = &[
    ("audio", "null"),
    ("best_of", "1"),
    ("echo", "false"),
    ("function_call", r#""none""#),
    ("functions", "null"),
    ("logprobs", "false"),
    ("modalities", r#"["text"]"#),
    ("moderation", "null"),
    ("n", "1"),
    ("suffix", "null"),
    ("top_logprobs", "0"),
    ("verbosity", r#""medium""#),
    ("web_search_options", "null"),
    // llama-server's extensions.
    ("dry_multiplier", "0"),
    ("dynatemp_range", "0"),
    ("generation_prompt", "null"),
    ("grammar", "null"),
    ("ignore_eos", "false"),
    ("json_schema", "null"),
    ("lora", "null"),
    ("min_keep", "0"),
    ("mirostat", "0"),
    ("n_cmpl", "1"),
    ("n_indent", "0"),
    ("n_probs", "0"),
    ("parse_tool_calls", "true"),
    ("response_fields", "null"),
    ("return_tokens", "false"),
    ("samplers", "null"),
    ("t_max_predict_ms", "0"),
    ("xtc_probability", "0"),
];

/// Their other value asks to continue the final message, as a box does if that is the assistant's.
pub const CONTINUATION_FIELDS: Fields = &[
    ("add_generation_prompt", "true"),
    ("continue_final_message", "false"),
];

pub const OLLAMA_FIELDS: Fields = &[
    ("_debug_render_only", "false"),
    ("height", "0"),
    ("logprobs", "false"),
    ("options.mirostat", "0"),
    ("shift", "false"),
    ("steps", "0"),
    ("suffix", "null"),
    ("template", "null"),
    ("top_logprobs", "0"),
    ("truncate", "false"),
    ("width", "0"),
];

pub const SHOW_FIELDS: Fields = &[("options", "{}"), ("system", "null"), ("template", "null")];

const MESSAGE_FIELDS: Fields = &[
    ("audio", "null"),
    ("function_call", "null"),
    ("refusal", "null"),
];

/// A box renders every chat with thinking disabled.
const THINKING_FIELDS: Fields = &[
    ("chat_template_kwargs.enable_thinking", "false"),
    ("reasoning_effort", r#""none""#),
    ("think", "false"),
];
/// A template with a thinking mode reads one of these variables, or has one of `REASONING_TAGS`.
const THINKING_MARKERS: [&str; 2] = ["thinking", "reasoning_effort"];

/// Checks a request for an answer: its API's `fields`, and those that both APIs have.
pub fn reject_generation_fields(
    body: &Value,
    fields: Fields,
    model: &ModelMetadata,
) -> Result<(), ApiError> {
    reject_fields(body, fields)?;
    for message in body["messages"].as_array().into_iter().flatten() {
        reject_fields(message, MESSAGE_FIELDS)?;
    }
    let mut variables = body["chat_template_kwargs"]
        .as_object()
        .into_iter()
        .flatten();
    if let Some((name, _)) = variables.find(|(name, _)| *name != "enable_thinking") {
        return Err(create_error(
            &format!("chat_template_kwargs.{name}"),
            "null",
        ));
    }
    if THINKING_MARKERS
        .into_iter()
        .chain(REASONING_TAGS.map(|(start_tag, _)| start_tag))
        .any(|name| model.chat_template.contains(name))
    {
        reject_fields(body, THINKING_FIELDS)?;
    }
    Ok(())
}

pub fn reject_fields(object: &Value, fields: Fields) -> Result<(), ApiError> {
    for (path, neutral_json) in fields {
        let is_neutral = match path.split('.').fold(object, |value, key| &value[key]) {
            Value::Null => true,
            Value::String(text) if text.is_empty() => true,
            Value::Array(items) if items.is_empty() => true,
            Value::Number(number) => number.as_f64() == neutral_json.parse().ok(),
            value => neutral_json
                .parse()
                .is_ok_and(|neutral: Value| neutral == *value),
        };
        if !is_neutral {
            return Err(create_error(path, neutral_json));
        }
    }
    Ok(())
}

fn create_error(path: &str, neutral_json: &str) -> ApiError {
    let message = match neutral_json {
        "null" => format!("{path} is not supported; omit it"),
        _ => format!("{path} is not supported; omit it or send {neutral_json}"),
    };
    ApiError::bad_request(message).with_code("unsupported_parameter")
}

#[test]
fn thinking_is_refused_only_if_the_template_has_it() {
    use serde_json::json;
    for (body, requests_thinking) in [
        (json!({"think": "low"}), true),
        (json!({"reasoning_effort": "high"}), true),
        (
            json!({"chat_template_kwargs": {"enable_thinking": true}}),
            true,
        ),
        (json!({"think": false, "reasoning_effort": "none"}), false),
    ] {
        let is_refused = |chat_template: &str| {
            let model = ModelMetadata {
                chat_template: chat_template.into(),
                ..ModelMetadata::default()
            };
            reject_generation_fields(&body, &[], &model).is_err()
        };
        assert!(!is_refused("{{ messages }}"), "{body}");
        assert_eq!(is_refused("<think>"), requests_thinking, "{body}");
        assert_eq!(
            is_refused("{{ enable_thinking }}"),
            requests_thinking,
            "{body}"
        );
    }
}
