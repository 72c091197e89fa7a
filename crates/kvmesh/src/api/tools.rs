//! The tools of a request, and the schema that forces a call of one.

use kvmesh_engine::OutputFormat;
use serde_json::{Value, json};

use super::ApiError;

pub enum ToolChoice {
    Auto,
    /// The answer must call one of the tools.
    Required,
    /// The answer must call the tool of this name.
    Named(String),
}

pub fn get_tool_names(tools: &[Value]) -> Result<Vec<String>, ApiError> {
    let get_name = |(index, tool): (usize, &Value)| {
        let name = tool["function"]["name"].as_str().map(str::to_owned);
        name.ok_or_else(|| {
            ApiError::bad_request(format!("tools[{index}].function.name must be a string"))
        })
    };
    tools.iter().enumerate().map(get_name).collect()
}

/// Constrains the answer to a call in bare JSON, of the tool `required_name` or of any tool.
pub fn create_tool_call_format(
    tools: &[Value],
    required_name: Option<&str>,
) -> Result<OutputFormat, ApiError> {
    let functions: Vec<_> = (tools.iter().map(|tool| &tool["function"]))
        .filter(|function| required_name.is_none_or(|name| function["name"] == name))
        .collect();
    Ok(OutputFormat::JsonSchema(match functions[..] {
        [] => {
            return Err(ApiError::bad_request(
                "tool_choice matches no entry of tools",
            ));
        }
        [function] => create_call_schema(function, "#"),
        _ => {
            let schemas: Vec<_> = (functions.iter().enumerate())
                .map(|(index, function)| create_call_schema(function, &format!("#/anyOf/{index}")))
                .collect();
            json!({"anyOf": schemas})
        }
    }))
}

/// `pointer` is the location of the result in the whole schema.
fn create_call_schema(function: &Value, pointer: &str) -> Value {
    let mut parameters = match &function["parameters"] {
        parameters @ Value::Object(_) => parameters.clone(),
        _ => json!({"type": "object"}),
    };
    // With an `$id`, references would stay relative to `parameters`.
    parameters
        .as_object_mut()
        .map(|fields| fields.shift_remove("$id"));
    rebase_references(&mut parameters, &format!("{pointer}/properties/arguments"));
    json!({
        "type": "object",
        "properties": {"name": {"const": function["name"]}, "arguments": parameters},
        "required": ["name", "arguments"],
        "additionalProperties": false,
    })
}

/// Keeps the local references of `schema` valid after it has moved from the root to `pointer`.
fn rebase_references(schema: &mut Value, pointer: &str) {
    if let Value::Array(schemas) = schema {
        (schemas.iter_mut()).for_each(|schema| rebase_references(schema, pointer));
    }
    for (keyword, value) in schema.as_object_mut().into_iter().flatten() {
        match (keyword.as_str(), value) {
            ("$ref", Value::String(reference)) if reference.starts_with('#') => {
                reference.replace_range(..1, pointer)
            }
            // These hold data, not schemas.
            ("const" | "enum" | "default" | "examples", _) => {}
            // The keys of these are names, not keywords.
            (
                "properties" | "patternProperties" | "$defs" | "definitions",
                Value::Object(schemas),
            ) => (schemas.values_mut()).for_each(|schema| rebase_references(schema, pointer)),
            (_, value) => rebase_references(value, pointer),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_resolve_to_the_definitions_of_their_own_tool() {
        let tools = ["first", "second"].map(|name| {
            json!({"function": {"name": name, "parameters": {
                "$defs": {"Room": {"const": name}},
                "properties": {"enum": {"anyOf": [{"$ref": "#/$defs/Room"}]}, "data": {"const": {"$ref": "#"}}},
            }}})
        });
        for (required_name, pointer, expected_name) in [
            (Some("second"), "", "second"),
            (None, "/anyOf/0", "first"),
            (None, "/anyOf/1", "second"),
        ] {
            let Ok(OutputFormat::JsonSchema(schema)) =
                create_tool_call_format(&tools, required_name)
            else {
                panic!("expected a schema for {required_name:?}");
            };
            let properties = schema
                .pointer(&format!("{pointer}/properties/arguments/properties"))
                .unwrap();
            let reference = properties["enum"]["anyOf"][0]["$ref"].as_str().unwrap();
            assert_eq!(
                schema.pointer(&reference[1..]),
                Some(&json!({"const": expected_name}))
            );
            assert_eq!(properties["data"]["const"]["$ref"], "#");
        }
    }
}
