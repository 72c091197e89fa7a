//! The tools of a request, and which of them the answer may call.

use kvmesh_engine::ToolSchema;
use serde_json::{Value, json};

use super::ApiError;
use super::json_limits::{SchemaBudget, check_count};

/// Each tool adds rules to the grammar. OpenAI's limit is 128.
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

pub fn list_callable_tools(
    tools: &[Value],
    choice: &ToolChoice,
    budget: &mut SchemaBudget,
) -> Result<Vec<ToolSchema>, ApiError> {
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
        let mut parameters = match &function["parameters"] {
            Value::Object(fields) if !fields.is_empty() => fields.clone().into(),
            _ => json!({"properties": {}}),
        };
        if parameters.get("$ref").is_none() {
            parameters["type"] = "object".into();
        }
        let is_strict = is_required || function["strict"] == true;
        let subject = format!("tools[{index}].function.parameters");
        let parameters = match budget.admit_schema(&subject, &parameters) {
            Err(_) if !is_strict => json!({"type": "object"}),
            result => result?,
        };
        schemas.push(ToolSchema {
            name: name.to_owned(),
            parameters,
            is_strict,
        });
    }
    if is_required && schemas.is_empty() {
        return Err(ApiError::bad_request(
            "tool_choice matches no entry of tools",
        ));
    }
    Ok(schemas)
}
