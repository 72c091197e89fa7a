//! Describes a tool in one line, in about a third of the tokens of its JSON definition.
//! See journal/real-applications.md.

use std::collections::BTreeSet;

use serde_json::Value;

/// Returns `name(required: type, optional?: type): The description's first sentence.`
pub fn format_signature(function: &Value) -> String {
    let name = function["name"].as_str().unwrap_or_default();
    let signature = format!("{name}({})", format_properties(&function["parameters"]));
    let mut words = Vec::new();
    let description = function["description"].as_str().unwrap_or_default();
    for word in description.split_whitespace() {
        words.push(word);
        // "e.g." has another period, and ends no sentence.
        if (word.strip_suffix('.')).is_some_and(|stem| !stem.contains('.')) {
            break;
        }
    }
    match words.is_empty() {
        true => signature,
        false => format!("{signature}: {}", words.join(" ")),
    }
}

fn format_properties(schema: &Value) -> String {
    let required_names = schema["required"].as_array().into_iter().flatten();
    let required_names: BTreeSet<_> = required_names.filter_map(Value::as_str).collect();
    let format_property = |(name, schema): (&String, &Value)| {
        let is_required = required_names.contains(name.as_str());
        let suffix = if is_required { "" } else { "?" };
        format!("{name}{suffix}: {}", format_type(schema))
    };
    let properties = schema["properties"].as_object().into_iter().flatten();
    Vec::from_iter(properties.map(format_property)).join(", ")
}

fn format_type(schema: &Value) -> String {
    let format_options = |key, format_option: fn(&Value) -> String| {
        let options: &Vec<_> = schema.get(key)?.as_array()?;
        Some(Vec::from_iter(options.iter().map(format_option)).join("|"))
    };
    let format_name = |name: &Value| name.as_str().unwrap_or("any").to_owned();
    (format_options("enum", Value::to_string))
        .or_else(|| format_options("anyOf", format_type))
        .or_else(|| format_options("oneOf", format_type))
        .or_else(|| format_options("type", format_name))
        .unwrap_or_else(|| match (schema.get("items"), schema.get("properties")) {
            (Some(items), _) => format!("[{}]", format_type(items)),
            (_, Some(_)) => format!("{{{}}}", format_properties(schema)),
            _ => format_name(&schema["type"]),
        })
}

#[test]
fn signature_has_names_types_options_and_the_first_sentence() {
    let function = serde_json::json!({
        "name": "set_light",
        "description": "Sets a light, e.g. a\nlamp. Use it often.",
        "parameters": {
            "properties": {
                "area": {"type": "string", "description": "A room"},
                "color": {"anyOf": [{"enum": ["red", 1]}, {"type": ["integer", "null"]}]},
                "steps": {"type": "array", "items": {"properties": {"level": {}}}},
            },
            "required": ["area"],
        },
    });
    assert_eq!(
        format_signature(&function),
        r#"set_light(area: string, color?: "red"|1|integer|null, steps?: [{level?: any}]): Sets a light, e.g. a lamp."#
    );
    assert_eq!(format_signature(&serde_json::json!(7)), "()");
}
