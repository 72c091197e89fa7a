//! The tools of a request, and which of them the answer may call.

use serde_json::{Value, json};

use super::ApiError;
use super::json_limits::check_count;

/// OpenAI's limit is 128.
const MAX_TOOL_COUNT: usize = 512;

#[derive(Default, PartialEq)]
pub enum ToolChoice {
    #[default]
    Auto,
    /// The answer must call one of the tools.
    Required,
    /// The answer must call the tool of this name.
    Named(String),
}

impl ToolChoice {
    /// `"none"` empties `tools`.
    pub fn parse_field(choice: &Value, tools: &mut Vec<Value>) -> Result<Self, ApiError> {
        match choice["function"]["name"].as_str() {
            Some(name) => Ok(Self::Named(name.to_owned())),
            _ if choice.is_null() || choice == "auto" => Ok(Self::Auto),
            _ if choice == "required" => Ok(Self::Required),
            _ if choice == "none" => {
                *tools = Vec::new();
                Ok(Self::Auto)
            }
            _ => Err(ApiError::bad_request(format!(
                "tool_choice is {choice}, but must be \"auto\", \"none\", \"required\" or a named function"
            ))),
        }
    }
}

#[derive(Clone)]
pub struct CallableTool {
    pub name: String,
    /// The client's schema, as JSON.
    pub parameters: String,
    /// Unsupported `parameters` fail the request.
    pub is_strict: bool,
    pub is_named: bool,
}

pub fn list_callable_tools(
    tools: &[Value],
    choice: &ToolChoice,
) -> Result<Vec<CallableTool>, ApiError> {
    check_count("tools", tools.len(), MAX_TOOL_COUNT, "entries")?;
    let is_required = *choice != ToolChoice::Auto;
    let mut schemas = Vec::new();
    for (index, tool) in tools.iter().enumerate() {
        let function = &tool["function"];
        let name = function["name"].as_str().ok_or_else(|| {
            ApiError::bad_request(format!("tools[{index}].function.name must be a string"))
        })?;
        if matches!(choice, ToolChoice::Named(required_name) if required_name != name) {
            continue;
        }
        let is_strict = is_required || function["strict"] == true;
        let mut parameters = match &function["parameters"] {
            // PHP and Lua encode an empty map as an array.
            empty if [Value::Null, json!({}), json!([])].contains(empty) => {
                json!({"additionalProperties": !is_strict})
            }
            parameters => parameters.clone(),
        };
        if parameters.is_object() && parameters.get("$ref").is_none() {
            parameters["type"] = "object".into();
        }
        schemas.push(CallableTool {
            name: name.to_owned(),
            parameters: parameters.to_string(),
            is_strict,
            is_named: matches!(choice, ToolChoice::Named(_)),
        });
    }
    if is_required && schemas.is_empty() {
        return Err(ApiError::bad_request(
            "tool_choice matches no entry of tools",
        ));
    }
    Ok(schemas)
}
