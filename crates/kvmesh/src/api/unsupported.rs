//! Refuses the fields that would change the result on OpenAI's, Ollama's, vLLM's or llama.cpp's
//! server, and that a box does not implement.

use kvmesh_engine::{ModelMetadata, REASONING_TAGS};
use serde_json::Value;

use super::ApiError;
use super::messages::TEXT_ONLY_MESSAGE;
use super::request::Route;

/// A field's path, and as JSON the value that requests nothing. So do null, `""` and `[]`.
type Fields = &'static [(&'static str, &'static str)];

/// Refused on every route.
const GENERATION_FIELDS: Fields = &[
    // OpenAI.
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
    // llama-server.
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
    ("top_n_sigma", "-1"),
    ("xtc_probability", "0"),
    // vLLM, including the fields of its earlier releases.
    ("allowed_token_ids", "null"),
    ("bad_words", "null"),
    ("chat_template", "null"),
    ("documents", "null"),
    ("guided_choice", "null"),
    ("guided_grammar", "null"),
    ("guided_json", "null"),
    ("guided_regex", "null"),
    ("guided_whitespace_pattern", "null"),
    ("include_stop_str_in_output", "false"),
    ("logits_processors", "null"),
    ("logprob_token_ids", "null"),
    ("max_repetition_pattern_size", "0"),
    ("min_tokens", "0"),
    ("prompt_embeds", "null"),
    ("prompt_logprobs", "null"),
    ("repetition_detection", "null"),
    // Unlike `repeat_penalty`, it also counts the prompt.
    ("repetition_penalty", "1"),
    ("return_token_ids", "false"),
    ("skip_special_tokens", "true"),
    ("stop_token_ids", "null"),
    ("stream_options.continuous_usage_stats", "false"),
    ("structural_tag", "null"),
    ("structured_outputs", "{}"),
    ("truncate_prompt_tokens", "null"),
    ("use_beam_search", "false"),
    ("vllm_xargs", "{}"),
    // Ollama.
    ("_debug_render_only", "false"),
    ("height", "0"),
    ("shift", "false"),
    ("steps", "0"),
    ("template", "null"),
    ("truncate", "false"),
    ("width", "0"),
];

/// A box continues the final message exactly if that is the assistant's.
const CONTINUATION_FIELDS: Fields = &[
    ("add_generation_prompt", "false"),
    ("continue_final_message", "true"),
];
const NEW_TURN_FIELDS: Fields = &[
    ("add_generation_prompt", "true"),
    ("continue_final_message", "false"),
];

/// The prompt's fields that belong to another route.
fn list_foreign_fields(route: Route) -> Fields {
    match route {
        Route::OpenAiChat | Route::OllamaChat => &[
            ("add_special_tokens", "false"),
            ("context", "null"),
            ("prompt", "null"),
            ("raw", "false"),
        ],
        Route::OpenAiCompletion => &[
            ("add_special_tokens", "true"),
            ("context", "null"),
            ("messages", "null"),
            ("raw", "true"),
            ("system", "null"),
            ("tools", "null"),
        ],
        Route::OllamaGenerate => &[
            ("add_special_tokens", "null"),
            ("messages", "null"),
            ("tools", "null"),
        ],
    }
}

pub const SHOW_FIELDS: Fields = &[("options", "{}"), ("system", "null"), ("template", "null")];

const MESSAGE_FIELDS: Fields = &[
    ("audio", "null"),
    ("function_call", "null"),
    ("refusal", "null"),
    ("tools", "null"),
];

/// A box renders every chat with thinking disabled.
const THINKING_FIELDS: Fields = &[
    ("chat_template_kwargs.enable_thinking", "false"),
    ("reasoning.effort", r#""none""#),
    ("reasoning_effort", r#""none""#),
    ("think", "false"),
];
/// A template with a thinking mode reads one of these variables, or has one of `REASONING_TAGS`.
const THINKING_MARKERS: [&str; 2] = ["thinking", "reasoning_effort"];

pub fn reject_generation_fields(
    body: &Value,
    route: Route,
    model: &ModelMetadata,
) -> Result<(), ApiError> {
    reject_fields(body, GENERATION_FIELDS)?;
    if let Some((path, _)) = find_requested_field(body, list_foreign_fields(route)) {
        let message = format!(
            "{path} does not apply to this route; omit it, or use /api/chat or /v1/chat/completions for messages and tools, and /api/generate or /v1/completions for a prompt"
        );
        return Err(ApiError::bad_request(message).with_code("unsupported_parameter"));
    }
    if find_requested_field(body, &[("images", "null")]).is_some() {
        return Err(ApiError::bad_request(format!(
            "images: {TEXT_ONLY_MESSAGE}"
        )));
    }
    let messages = body["messages"].as_array().map_or(&[][..], Vec::as_slice);
    for message in messages {
        reject_fields(message, MESSAGE_FIELDS)?;
    }
    match messages.last() {
        Some(last) if last["role"] == "assistant" => reject_fields(body, CONTINUATION_FIELDS)?,
        _ => reject_fields(body, NEW_TURN_FIELDS)?,
    }
    if !body["chat_template_kwargs"].is_object() {
        reject_fields(body, &[("chat_template_kwargs", "null")])?;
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
    match find_requested_field(object, fields) {
        Some((path, neutral_json)) => Err(create_error(path, neutral_json)),
        None => Ok(()),
    }
}

/// Returns the first of `fields` whose value in `object` requests something.
fn find_requested_field(object: &Value, fields: Fields) -> Option<(&'static str, &'static str)> {
    fields.iter().copied().find(|(path, neutral_json)| {
        let is_neutral = match path.split('.').fold(object, |value, key| &value[key]) {
            Value::Null => true,
            Value::String(text) if text.is_empty() => true,
            Value::Array(items) if items.is_empty() => true,
            // llama.cpp disables `top_n_sigma` from 0 down.
            Value::Number(number) if *neutral_json == "-1" => number.as_f64() <= Some(0.0),
            Value::Number(number) => number.as_f64() == neutral_json.parse().ok(),
            value => neutral_json
                .parse()
                .is_ok_and(|neutral: Value| neutral == *value),
        };
        !is_neutral
    })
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
        (json!({"reasoning": {"effort": "high"}}), true),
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
            reject_generation_fields(&body, Route::OllamaChat, &model).is_err()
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
