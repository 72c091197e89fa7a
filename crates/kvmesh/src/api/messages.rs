//! The chat messages of a request, in the shapes of both APIs.

use std::collections::BTreeSet;

use kvmesh_engine::{Message, Role};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;

use super::ApiError;
use super::json_limits::{check_count, count_values};
use super::memory_limits::get_memory_limits;
use super::tool_results::{CallLabel, LabeledMessage, order_tool_results};

pub const TEXT_ONLY_MESSAGE: &str = "this server accepts only text, not images, audio or files";

#[derive(Deserialize)]
pub struct RequestMessage {
    role: RequestRole,
    content: Option<Content>,
    images: Option<Vec<IgnoredAny>>,
    tool_calls: Option<Vec<RequestToolCall>>,
    tool_call_id: Option<String>,
    tool_name: Option<String>,
    /// The participant. In a tool result, OpenAI's older name of `tool_name`.
    name: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum RequestRole {
    System,
    Developer,
    User,
    Assistant,
    Tool,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a string or an array of content parts")]
enum Content {
    Text(String),
    Parts(Vec<ContentPart>),
}

#[derive(Deserialize)]
struct ContentPart {
    #[serde(rename = "type")]
    part_type: String,
    text: Option<String>,
}

#[derive(Deserialize)]
struct RequestToolCall {
    id: Option<String>,
    function: RequestFunctionCall,
}

#[derive(Deserialize)]
struct RequestFunctionCall {
    name: String,
    #[serde(default)]
    arguments: Value,
}

pub fn convert_messages(messages: Vec<RequestMessage>) -> Result<Vec<Message>, ApiError> {
    // Arguments in a string are parsed as JSON of their own.
    let calls = messages
        .iter()
        .flat_map(|message| message.tool_calls.iter().flatten());
    let value_count = calls
        .filter_map(|call| call.function.arguments.as_str())
        .map(|arguments| count_values(arguments.as_bytes()))
        .sum();
    check_count(
        "the text of all tool_calls' arguments",
        value_count,
        get_memory_limits().max_value_count,
        "JSON values",
    )?;
    let user_names: BTreeSet<_> = (messages.iter())
        .filter(|message| matches!(message.role, RequestRole::User))
        .map(|message| message.name.as_deref().unwrap_or_default())
        .collect();
    let has_several_users = user_names.len() > 1;
    let messages = messages
        .into_iter()
        .map(|message| convert_message(message, has_several_users));
    let messages = order_tool_results(messages.collect::<Result<_, _>>()?)?;
    if messages
        .last()
        .is_some_and(|last| !last.tool_calls.is_empty())
    {
        return Err(ApiError::bad_request(
            "messages ends with tool_calls, which cannot be continued; append their results",
        ));
    }
    Ok(messages)
}

/// Applies a request's `system` field to its chat. Some clients repeat the system message in it.
pub fn insert_system_text(messages: &mut Vec<Message>, text: String) -> Result<(), ApiError> {
    match messages.first().filter(|first| first.role == Role::System) {
        _ if text.is_empty() => {}
        None => messages.insert(0, Message::new(Role::System, text)),
        Some(first) if first.content.contains(&text) => {}
        Some(_) => {
            return Err(ApiError::bad_request(
                "system differs from the system message in messages; send only one of them",
            ));
        }
    }
    Ok(())
}

fn convert_message(
    message: RequestMessage,
    has_several_users: bool,
) -> Result<LabeledMessage, ApiError> {
    if message.images.is_some_and(|images| !images.is_empty()) {
        return Err(ApiError::bad_request(format!(
            "images: {TEXT_ONLY_MESSAGE}"
        )));
    }
    let role = match message.role {
        RequestRole::System | RequestRole::Developer => Role::System,
        RequestRole::User => Role::User,
        RequestRole::Assistant => Role::Assistant,
        RequestRole::Tool => Role::Tool,
    };
    let content = match message.content {
        None => String::new(),
        Some(Content::Text(text)) => text,
        Some(Content::Parts(parts)) => parts
            .into_iter()
            .map(get_part_text)
            .collect::<Result<Vec<_>, _>>()?
            .join("\n"),
    };
    let content = match &message.name {
        // Chat templates render only the role, which would merge the users.
        Some(name) if has_several_users && !name.is_empty() && role == Role::User => {
            format!("{name}: {content}")
        }
        _ => content,
    };
    let convert_call = |RequestToolCall { id, function }| {
        let label = CallLabel {
            id: id.unwrap_or_default(),
            name: function.name.clone(),
        };
        (
            label,
            crate::answer::create_tool_call(function.name, function.arguments),
        )
    };
    let (call_labels, tool_calls) = message
        .tool_calls
        .into_iter()
        .flatten()
        .map(convert_call)
        .unzip();
    Ok(LabeledMessage {
        message: Message {
            role,
            content,
            tool_calls,
        },
        call_labels,
        result_label: CallLabel {
            id: message.tool_call_id.unwrap_or_default(),
            name: (message.tool_name.filter(|name| !name.is_empty()))
                .or(message.name)
                .unwrap_or_default(),
        },
    })
}

fn get_part_text(part: ContentPart) -> Result<String, ApiError> {
    match (part.part_type.as_str(), part.text) {
        ("text", Some(text)) => Ok(text),
        ("text", None) => Err(ApiError::bad_request(
            "a content part of type \"text\" has no text field",
        )),
        (part_type, _) => Err(ApiError::bad_request(format!(
            "content part of type {part_type:?}: {TEXT_ONLY_MESSAGE}"
        ))),
    }
}
