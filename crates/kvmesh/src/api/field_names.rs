//! Matches the names of request fields regardless of their case, as Ollama does.

use serde_json::Value;

/// Other keys of a tool reach the model as the client wrote them.
const TOOL_NAMES: [&str; 6] = [
    "type",
    "function",
    "name",
    "description",
    "parameters",
    "strict",
];
/// The keywords of a tool's schema that Ollama parses.
const SCHEMA_NAMES: [&str; 8] = [
    "type",
    "description",
    "enum",
    "items",
    "properties",
    "required",
    "anyOf",
    "$defs",
];

/// Gives the fields of `body` and its roles their documented case. The client's own names, such as
/// those of properties and arguments, stay as they are.
pub fn normalize_field_names(body: &mut Value) {
    lowercase_keys(body);
    for name in [
        "options",
        "stream_options",
        "response_format",
        "tool_choice",
    ] {
        body.get_mut(name).into_iter().for_each(lowercase_keys);
    }
    body.pointer_mut("/tool_choice/function")
        .into_iter()
        .for_each(lowercase_keys);
    body.pointer_mut("/response_format/json_schema")
        .into_iter()
        .for_each(lowercase_keys);
    iter_items(body, "messages").for_each(normalize_message);
    iter_items(body, "tools").for_each(normalize_tool);
}

fn normalize_message(message: &mut Value) {
    lowercase_keys(message);
    if let Some(Value::String(role)) = message.get_mut("role") {
        role.make_ascii_lowercase();
    }
    iter_items(message, "content").for_each(lowercase_keys);
    for call in iter_items(message, "tool_calls") {
        lowercase_keys(call);
        call.get_mut("function")
            .into_iter()
            .for_each(lowercase_keys);
    }
}

fn normalize_tool(tool: &mut Value) {
    respell_keys(tool, &TOOL_NAMES);
    if let Some(function) = tool.get_mut("function") {
        respell_keys(function, &TOOL_NAMES);
        function
            .get_mut("parameters")
            .into_iter()
            .for_each(normalize_schema);
    }
}

/// The JSON parser bounds the depth of the recursion.
fn normalize_schema(schema: &mut Value) {
    respell_keys(schema, &SCHEMA_NAMES);
    if let Some(Value::Object(properties)) = schema.get_mut("properties") {
        properties.values_mut().for_each(normalize_schema);
    }
    schema
        .get_mut("items")
        .into_iter()
        .for_each(normalize_schema);
    iter_items(schema, "anyOf").for_each(normalize_schema);
}

fn iter_items<'a>(
    object: &'a mut Value,
    name: &str,
) -> impl Iterator<Item = &'a mut Value> + use<'a> {
    let items = object.get_mut(name).and_then(Value::as_array_mut);
    items.into_iter().flatten()
}

fn lowercase_keys(object: &mut Value) {
    rename_keys(object, |key| key.to_ascii_lowercase());
}

fn respell_keys(object: &mut Value, names: &[&str]) {
    rename_keys(object, |key| {
        let name = names.iter().find(|name| name.eq_ignore_ascii_case(&key));
        name.map_or(key, |&name| name.to_owned())
    });
}

/// Keeps the order. Of the keys that become equal, the last one that is not null applies.
fn rename_keys(object: &mut Value, rename_key: impl Fn(String) -> String) {
    let Value::Object(fields) = object else {
        return;
    };
    for (key, value) in std::mem::take(fields) {
        let entry = fields.entry(rename_key(key)).or_insert(Value::Null);
        if !value.is_null() {
            *entry = value;
        }
    }
}

#[test]
fn only_field_names_and_roles_change() {
    use serde_json::json;
    let mut body = json!({
        "Messages": [
            {"Role": "User", "Content": [{"Type": "text", "Text": "Hi"}], "content": null},
            {"ROLE": "assistant", "Tool_Calls": [{"Function": {"Name": "F", "Arguments": {"Type": 1}}}]},
        ],
        "Tools": [{"Function": {"Name": "F", "Extra": 1, "Parameters": {
            "Properties": {"Type": {"AnyOf": [{"Enum": [{"Type": 1}], "minLength": 1}]}},
            "Required": ["Type"],
        }}}],
        "Format": {"properties": {"Name": {}}},
        "Options": {"seed": 1, "Seed": 2},
    });
    normalize_field_names(&mut body);
    let expected_body = json!({
        "messages": [
            {"role": "user", "content": [{"type": "text", "text": "Hi"}]},
            {"role": "assistant", "tool_calls": [{"function": {"name": "F", "arguments": {"Type": 1}}}]},
        ],
        "tools": [{"function": {"name": "F", "Extra": 1, "parameters": {
            "properties": {"Type": {"anyOf": [{"enum": [{"Type": 1}], "minLength": 1}]}},
            "required": ["Type"],
        }}}],
        "format": {"properties": {"Name": {}}},
        "options": {"seed": 2},
    });
    assert_eq!(body.to_string(), expected_body.to_string());
}
