//! Makes explicit what llama-server and Ollama assume of a JSON schema: an object has only the
//! declared properties, and a keyword such as `items` implies its `type`.
//!
//! By the specification any further key is valid, and a small model then invents keys until the
//! token limit.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Map, Value, json};

use super::patterns::adapt_patterns;
use super::schema_size::{
    count_operands, encode_reference, is_constraint, list_children, resolve_reference,
};

/// Their subschemas describe the same value as the schema that has them.
const COMBINING_KEYWORDS: [&str; 4] = ["$ref", "allOf", "anyOf", "oneOf"];
/// Likewise, but only the validator applies them.
const CONDITIONAL_KEYWORDS: [&str; 5] = ["if", "then", "else", "dependentSchemas", "dependencies"];
const IMPLIED_TYPES: [(&str, &str); 6] = [
    ("properties", "object"),
    ("items", "array"),
    ("prefixItems", "array"),
    ("pattern", "string"),
    ("minLength", "string"),
    ("maxLength", "string"),
];

/// Without combined subschemas, each equals a keyword that the grammar compiler has.
const UNEVALUATED_KEYWORDS: [(&str, &str); 2] = [
    ("unevaluatedProperties", "additionalProperties"),
    ("unevaluatedItems", "items"),
];

/// Identifies a subschema within its root.
type Address = *const Value;
/// For a subschema within an operand of an intersection, the subschemas of the other operands that
/// describe the same nested value.
type NestedOperands<'a> = BTreeMap<Address, Vec<&'a Value>>;

/// The grammar compiler converts each constant to `f64`, and an integral one further to `i64`.
pub fn check_constants(root: &Value) -> Result<(), String> {
    let schemas = list_schemas(root).into_iter();
    let mut values: Vec<_> = schemas
        .flat_map(|schema| [&schema["const"], &schema["enum"]])
        .collect();
    while let Some(value) = values.pop() {
        match value {
            Value::Array(items) => values.extend(items),
            Value::Object(fields) => values.extend(fields.values()),
            Value::Number(number) => {
                let float = number.as_f64().unwrap_or_default();
                if float.abs() >= i64::MAX as f64
                    || number
                        .as_i64()
                        .is_some_and(|integer| integer != float as i64)
                {
                    return Err(format!(
                        "the number {number} in enum or const exceeds 2^53; use a string"
                    ));
                }
            }
            _ => {}
        }
    }
    Ok(())
}

fn list_schemas(root: &Value) -> Vec<&Value> {
    list_reachable(root, root, |keyword| {
        is_constraint(keyword)
            || COMBINING_KEYWORDS.contains(&keyword)
            || UNEVALUATED_KEYWORDS
                .iter()
                .any(|(name, _)| *name == keyword)
    })
}

pub fn apply_defaults(root: &Value) -> Value {
    let schemas = list_schemas(root);
    let [nested_operands, conditional_operands] = [false, true]
        .map(|follows_conditions| find_nested_operands(root, &schemas, follows_conditions));
    // A closed operand of an intersection would forbid the properties of the other operands, so
    // the intersection is closed as a whole.
    let intersections = schemas
        .iter()
        .filter(|schema| merges_properties(root, schema));
    let operands: BTreeSet<Address> = intersections
        .flat_map(|schema| list_parts(root, schema).split_off(1))
        .map(std::ptr::from_ref)
        .collect();
    let is_operand = |schema: &Value| operands.contains(&std::ptr::from_ref(schema));
    let find_names = |schema| {
        let is_closed = !is_operand(schema)
            && (schema["properties"].is_object()
                || merges_properties(root, schema)
                || resolve_reference(root, &schema["$ref"]).is_some_and(is_operand));
        let names = is_closed
            .then(|| list_allowed_names(root, schema, &nested_operands, &conditional_operands))
            .flatten();
        (std::ptr::from_ref(schema), names)
    };
    let decimal_schemas = (schemas.iter())
        .map(|schema| list_parts(root, schema))
        .filter(|parts| parts.iter().copied().any(declares_decimals))
        .flatten()
        .map(std::ptr::from_ref)
        .collect();
    copy_with_defaults(
        root,
        &schemas.into_iter().map(find_names).collect(),
        &decimal_schemas,
    )
}

/// `schemas` has an entry for every subschema, with the property names of those to close.
fn copy_with_defaults(
    value: &Value,
    schemas: &BTreeMap<Address, Option<Vec<&str>>>,
    decimal_schemas: &BTreeSet<Address>,
) -> Value {
    let mut fields: Map<_, _> = match value {
        Value::Object(fields) => (fields.iter())
            .map(|(key, field)| {
                (
                    key.clone(),
                    copy_with_defaults(field, schemas, decimal_schemas),
                )
            })
            .collect(),
        Value::Array(items) => {
            return items
                .iter()
                .map(|item| copy_with_defaults(item, schemas, decimal_schemas))
                .collect();
        }
        scalar => return scalar.clone(),
    };
    let Some(allowed_names) = schemas.get(&std::ptr::from_ref(value)) else {
        return fields.into();
    };
    // zod writes this for an absent value. The compiler would skip `not`, and allow any value.
    if value["not"] == json!({}) {
        return false.into();
    }
    if count_operands(value) == 1
        && let Some((_, type_name)) = IMPLIED_TYPES
            .iter()
            .find(|(keyword, _)| fields.contains_key(*keyword))
    {
        fields.entry("type").or_insert(json!(type_name));
    }
    if !(COMBINING_KEYWORDS.iter().chain(&["if", "dependentSchemas"]))
        .any(|keyword| fields.contains_key(*keyword))
    {
        for (keyword, equivalent) in UNEVALUATED_KEYWORDS {
            if let Some(subschema) = fields.get(keyword).cloned() {
                fields.entry(equivalent).or_insert(subschema);
            }
        }
    }
    fields.retain(|keyword, value| is_compilable(keyword, value));
    adapt_patterns(&mut fields);
    allow_short_multiples(&mut fields);
    if decimal_schemas.contains(&std::ptr::from_ref(value)) {
        allow_decimal_points(&mut fields);
    }
    encode_reference(&mut fields);
    if let Some(names) = allowed_names
        && let Value::Object(properties) = fields.entry("properties").or_insert(json!({}))
    {
        for name in names {
            properties.entry(*name).or_insert(true.into());
        }
        fields.insert("additionalProperties".into(), false.into());
    }
    fields.into()
}

fn declares_decimals(schema: &Value) -> bool {
    let list_values = |keyword| match &schema[keyword] {
        Value::Array(values) => values.iter(),
        value => std::slice::from_ref(value).iter(),
    };
    schema["const"].is_f64()
        || list_values("enum").any(Value::is_f64)
        || list_values("type").any(|name| name == "number")
}

/// The compiler allows the constant 21.0 only as `21`, so that a model's `21.` would become 21.5.
fn allow_decimal_points(fields: &mut Map<String, Value>) {
    /// Keeps the bounds exact to a tenth.
    const MAX_MAGNITUDE: f64 = 1e12;
    for keyword in ["const", "enum"] {
        let values = match (keyword, fields.get(keyword)) {
            ("enum", Some(Value::Array(values))) => &values[..],
            ("const", Some(value)) => std::slice::from_ref(value),
            _ => continue,
        };
        let get_whole_number = |value: &Value| {
            value
                .as_f64()
                .filter(|number| number.fract() == 0.0 && number.abs() < MAX_MAGNITUDE)
        };
        let mut alternatives: Vec<_> = (values.iter().filter_map(get_whole_number))
            .map(|number| json!({"type": "number", "minimum": number - 0.0625, "maximum": number + 0.0625, "multipleOf": 0.1}))
            .collect();
        if alternatives.is_empty() {
            continue;
        }
        alternatives.push(json!({"enum": values}));
        if let Value::Array(operands) = fields.entry("allOf").or_insert(json!([])) {
            operands.push(json!({"anyOf": alternatives}));
            fields.shift_remove(keyword);
        }
    }
}

/// The compiler spells a multiple of 0.25 only with two decimals, as `0.50`, but constants and some
/// ranges only without trailing zeros. So each shorter fraction gets a step of its own, here 0.5.
fn allow_short_multiples(fields: &mut Map<String, Value>) {
    /// The compiler keeps a step's digits in 32 bits.
    const MAX_DIGITS: usize = 9;
    let step = fields.get("multipleOf").and_then(Value::as_f64);
    let text = step.unwrap_or_default().to_string();
    let Some((whole, fraction)) = text.split_once('.') else {
        return;
    };
    let digits = [whole.trim_start_matches('0'), fraction].concat();
    let (Ok(mut units @ 1..), 2..=MAX_DIGITS) = (digits.parse::<u64>(), digits.len()) else {
        return;
    };
    let mut steps = vec![json!({"multipleOf": step})];
    for zero_count in 1..fraction.len() as u32 {
        let factor = [1, 2, 5, 10]
            .into_iter()
            .find(|factor| (units * factor).is_multiple_of(10_u64.pow(zero_count)));
        units *= factor.unwrap_or(10);
        let short_step = units as f64 / 10_f64.powi(fraction.len() as i32);
        // The compiler finds a step's digits in this way, and fails where that rounds, as for 0.23.
        let mut scaled_steps = std::iter::successors(Some(short_step), |step| Some(step * 10.0));
        if scaled_steps.find(|step| step.fract() == 0.0) <= Some(u32::MAX.into()) {
            steps.push(json!({"multipleOf": short_step}));
        }
    }
    steps.dedup();
    if steps.len() > 1
        && let Value::Array(operands) = fields.entry("allOf").or_insert(json!([]))
    {
        operands.push(json!({"anyOf": steps}));
        fields.shift_remove("multipleOf");
    }
}

/// The grammar compiler skips the keywords that it lacks, but fails on these values of others.
fn is_compilable(keyword: &str, value: &Value) -> bool {
    match (keyword, value.as_f64()) {
        ("minimum" | "exclusiveMinimum", Some(bound)) => bound > i64::MIN as f64,
        ("maximum" | "exclusiveMaximum", Some(bound)) => bound < i64::MAX as f64,
        _ => true,
    }
}

/// Returns `None` if `schema` declares no properties, or has its own rule for undeclared ones.
fn list_allowed_names<'a>(
    root: &'a Value,
    schema: &'a Value,
    nested_operands: &NestedOperands<'a>,
    conditional_operands: &NestedOperands<'a>,
) -> Option<Vec<&'a str>> {
    let mut parts = list_parts(root, schema);
    parts.extend(
        nested_operands
            .get(&std::ptr::from_ref(schema))
            .into_iter()
            .flatten(),
    );
    // The grammar does not apply their rules, so they only add names.
    let mut conditional_parts = list_conditional_parts(root, &parts);
    conditional_parts.extend(
        conditional_operands
            .get(&std::ptr::from_ref(schema))
            .into_iter()
            .flatten(),
    );
    let names: Vec<_> = (parts.iter().chain(&conditional_parts).copied())
        .flat_map(list_own_names)
        .collect();
    let name_count = BTreeSet::from_iter(&names).len() as u64;
    let has_own_rule = |part: &&Value| {
        part.get("additionalProperties").is_some()
            || part.get("patternProperties").is_some()
            || part
                .get("unevaluatedProperties")
                .is_some_and(|rule| *rule != false)
            || part["minProperties"].as_u64() > Some(name_count)
    };
    let has_properties = parts.iter().any(|part| part["properties"].is_object());
    (has_properties && !parts.iter().any(has_own_rule)).then_some(names)
}

fn list_own_names(schema: &Value) -> impl Iterator<Item = &str> {
    let declared_names = schema["properties"]
        .as_object()
        .into_iter()
        .flat_map(Map::keys);
    let required_names = schema["required"].as_array().into_iter().flatten();
    let dependent_names = (["dependentRequired", "dependencies"].into_iter())
        .filter_map(|keyword| schema[keyword].as_object())
        .flat_map(Map::values)
        .filter_map(Value::as_array)
        .flatten();
    declared_names.map(String::as_str).chain(
        required_names
            .chain(dependent_names)
            .filter_map(Value::as_str),
    )
}

/// Returns the subschemas that describe the same value as `parts` under some condition.
fn list_conditional_parts<'a>(root: &'a Value, parts: &[&'a Value]) -> Vec<&'a Value> {
    let is_followed = |keyword: &str| {
        COMBINING_KEYWORDS.contains(&keyword) || CONDITIONAL_KEYWORDS.contains(&keyword)
    };
    (parts.iter())
        .flat_map(|part| CONDITIONAL_KEYWORDS.map(|keyword| (keyword, part.get(keyword))))
        .filter_map(|(keyword, value)| Some(list_subschemas(root, keyword, value?)))
        .flatten()
        .flat_map(|child| list_reachable(root, child, is_followed))
        .collect()
}

/// Whether `schema` intersects several operands that each constrain properties.
fn merges_properties(root: &Value, schema: &Value) -> bool {
    if count_operands(schema) < 2 {
        return false;
    }
    let has_names = |part: &Value| part["properties"].is_object() || part["required"].is_array();
    let count_matches = |keyword| {
        let children = list_subschemas(root, keyword, &schema[keyword]).into_iter();
        let match_count = children
            .filter(|child| list_parts(root, child).into_iter().any(has_names))
            .count();
        if keyword == "allOf" {
            match_count
        } else {
            match_count.min(1)
        }
    };
    usize::from(has_names(schema))
        + COMBINING_KEYWORDS
            .into_iter()
            .map(count_matches)
            .sum::<usize>()
        > 1
}

fn find_nested_operands<'a>(
    root: &'a Value,
    schemas: &[&'a Value],
    follows_conditions: bool,
) -> NestedOperands<'a> {
    let (mut nested_operands, mut visited) = (NestedOperands::new(), BTreeSet::new());
    let mut intersections: Vec<_> = (schemas.iter())
        .filter_map(|schema| {
            if !follows_conditions {
                return (count_operands(schema) > 1).then(|| list_operands(root, schema));
            }
            let parts = list_parts(root, schema);
            let conditional_parts = list_conditional_parts(root, &parts);
            (!conditional_parts.is_empty()).then(|| vec![parts, conditional_parts])
        })
        .collect();
    while let Some(operands) = intersections.pop() {
        let members: BTreeSet<_> = operands
            .iter()
            .flatten()
            .copied()
            .flat_map(list_members)
            .collect();
        for member in members {
            let list_member_parts = |parts: &Vec<&'a Value>| -> Vec<_> {
                let schemas = parts
                    .iter()
                    .filter_map(|part| get_member_schema(part, member));
                let mut addresses = BTreeSet::<Address>::new();
                let parts = schemas.flat_map(|schema| list_parts(root, schema));
                parts.filter(|part| addresses.insert(*part)).collect()
            };
            let children: Vec<_> = (operands.iter().map(list_member_parts))
                .filter(|parts| !parts.is_empty())
                .collect();
            let addresses: Vec<Address> = children
                .iter()
                .flatten()
                .copied()
                .map(std::ptr::from_ref)
                .collect();
            if children.len() < 2 || !visited.insert(addresses) {
                continue;
            }
            for (index, parts) in children.iter().enumerate() {
                let other_parts = children[..index]
                    .iter()
                    .chain(&children[index + 1..])
                    .flatten();
                for part in parts {
                    nested_operands
                        .entry(*part)
                        .or_default()
                        .extend(other_parts.clone());
                }
            }
            intersections.push(children);
        }
    }
    nested_operands
}

/// Returns the parts of each operand that `schema` intersects. Alternatives form one operand.
fn list_operands<'a>(root: &'a Value, schema: &'a Value) -> Vec<Vec<&'a Value>> {
    let mut operands = vec![vec![schema]];
    for keyword in COMBINING_KEYWORDS {
        let children = list_subschemas(root, keyword, &schema[keyword]).into_iter();
        let part_lists = children.map(|child| list_parts(root, child));
        match keyword {
            "allOf" => operands.extend(part_lists),
            _ => operands.push(part_lists.flatten().collect()),
        }
    }
    operands
}

/// A value within an object or an array.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Member<'a> {
    Property(&'a str),
    OtherProperty,
    PrefixItem(usize),
    OtherItem,
}

fn list_members(schema: &Value) -> impl Iterator<Item = Member<'_>> {
    let prefix_count = schema["prefixItems"].as_array().map_or(0, Vec::len);
    (list_own_names(schema).map(Member::Property))
        .chain((0..prefix_count).map(Member::PrefixItem))
        .chain([Member::OtherProperty, Member::OtherItem])
}

fn get_member_schema<'a>(schema: &'a Value, member: Member) -> Option<&'a Value> {
    let (declared_schema, other_keyword) = match member {
        Member::Property(name) => (schema["properties"].get(name), "additionalProperties"),
        Member::OtherProperty => (None, "additionalProperties"),
        Member::PrefixItem(index) => (schema["prefixItems"].get(index), "items"),
        Member::OtherItem => (None, "items"),
    };
    declared_schema.or(schema.get(other_keyword))
}

/// Returns `schema`, followed by the subschemas that describe the same value.
fn list_parts<'a>(root: &'a Value, schema: &'a Value) -> Vec<&'a Value> {
    list_reachable(root, schema, |keyword| {
        COMBINING_KEYWORDS.contains(&keyword)
    })
}

/// Returns each schema once, in preorder.
fn list_reachable<'a>(
    root: &'a Value,
    start: &'a Value,
    is_followed: fn(&str) -> bool,
) -> Vec<&'a Value> {
    let (mut schemas, mut stack, mut visited) =
        (Vec::new(), vec![start], BTreeSet::<Address>::new());
    while let Some(schema) = stack.pop() {
        if !visited.insert(schema) {
            continue;
        }
        schemas.push(schema);
        for (keyword, value) in schema.as_object().into_iter().flatten().rev() {
            if is_followed(keyword) {
                stack.extend(list_subschemas(root, keyword, value).into_iter().rev());
            }
        }
    }
    schemas
}

fn list_subschemas<'a>(root: &'a Value, keyword: &str, value: &'a Value) -> Vec<&'a Value> {
    match keyword {
        "$ref" => Vec::from_iter(resolve_reference(root, value)),
        "dependentSchemas" | "dependencies" => list_children("properties", value),
        _ => list_children(keyword, value),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn declared_objects_are_closed_and_data_is_unchanged() {
        let object = json!({"properties": {"a": {}}, "required": ["b"]});
        let closed = json!({"type": "object", "properties": {"a": {}, "b": true}, "required": ["b"], "additionalProperties": false});
        let schema = apply_defaults(&json!({
            "$defs": {"A": object},
            "properties": {
                "const": object,
                "list": {"items": {"anyOf": [object, {"$ref": "#"}]}},
                "link": {"allOf": [{"$ref": "#/$defs/A"}]},
                "data": {"const": object},
            },
        }));
        for pointer in [
            "/$defs/A",
            "/properties/const",
            "/properties/list/items/anyOf/0",
        ] {
            assert_eq!(schema.pointer(pointer), Some(&closed), "{pointer}");
        }
        assert_eq!(schema["properties"]["list"]["type"], "array");
        assert_eq!(schema["properties"]["data"], json!({"const": object}));
    }

    #[test]
    fn open_objects_and_compilable_constraints_are_unchanged() {
        for schema in [
            json!({"type": "string", "pattern": r"\\b\(?="}),
            json!({"minimum": -5, "maximum": 1e18}),
            json!({"type": "object"}),
            json!({"type": "object", "properties": {"a": {}}, "additionalProperties": true}),
            json!({"type": "object", "properties": {"a": {}}, "minProperties": 2}),
        ] {
            assert_eq!(apply_defaults(&schema), schema);
        }
    }

    #[test]
    fn intersection_is_closed_as_a_whole() {
        let base = json!({"type": "object", "properties": {"a": {}}});
        let reference = json!({"$ref": "#/$defs/Base"});
        let schema = apply_defaults(&json!({
            "$defs": {"Base": base},
            "allOf": [reference, {"properties": {"b": reference}}],
        }));
        assert_eq!(schema["$defs"]["Base"], base);
        assert_eq!(schema["properties"], json!({"a": true, "b": true}));
        assert_eq!(schema["additionalProperties"], false);
        assert_eq!(schema["allOf"][1].get("additionalProperties"), None);
        assert_eq!(
            schema["allOf"][1]["properties"]["b"]["additionalProperties"],
            false
        );
    }
}
