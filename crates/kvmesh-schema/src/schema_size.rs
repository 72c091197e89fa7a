//! Estimates what a JSON schema expands to in the grammar compiler. The estimate gives a
//! quick refusal with advice. The limits of the schema process bound what it misses.
//!
//! The compiler shares a definition between plain `$ref`s. But where a schema intersects several
//! operands, it inlines their references and copies each operand for every alternative of the
//! others. A schema of 3 KB can thus take more than 1 GB.

use std::collections::BTreeSet;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use serde_json::{Map, Value};

use crate::patterns::LEAP_YEAR_PATTERN;

/// A node takes up to 1.5 KB.
const MAX_NODE_COUNT: f64 = 32_768.0;
/// Includes references. The compiler recurses, and a chain of 20,000 overflows its stack.
const MAX_DEPTH: usize = 256;
const NODES_PER_PROPERTY: f64 = 16.0;
const NODES_PER_REQUIRED_NAME: f64 = 4.0;
const NODES_PER_PATTERN_BYTE: f64 = 2.0;
const TEXT_BYTES_PER_NODE: f64 = 256.0;
/// Generators put these into a `$ref` unencoded, as they do non-ASCII characters.
const INVALID_IN_FRAGMENT: &AsciiSet = &CONTROLS
    .add(b' ')
    .add(b'[')
    .add(b']')
    .add(b'<')
    .add(b'>')
    .add(b'|');
const SCALAR_KEYWORDS: [&str; 15] = [
    "type",
    "required",
    "format",
    "minLength",
    "maxLength",
    "minimum",
    "maximum",
    "exclusiveMinimum",
    "exclusiveMaximum",
    "multipleOf",
    "minItems",
    "maxItems",
    "minProperties",
    "maxProperties",
    "pattern",
];

#[derive(Clone, Copy)]
struct Size {
    node_count: f64,
    /// The copies that an intersection with this schema makes of the other operand.
    alternative_count: f64,
}

impl Size {
    const EMPTY: Self = Self::from_nodes(0.0);

    const fn from_nodes(node_count: f64) -> Self {
        Self {
            node_count,
            alternative_count: 1.0,
        }
    }

    fn add_field(self, other: Self) -> Self {
        Self {
            node_count: self.node_count + other.node_count,
            alternative_count: self.alternative_count.max(other.alternative_count),
        }
    }

    fn add_alternative(self, other: Self) -> Self {
        Self {
            alternative_count: self.alternative_count + other.alternative_count,
            ..self.add_field(other)
        }
    }

    fn intersect(self, other: Self) -> Self {
        Self {
            node_count: self.node_count * other.alternative_count
                + other.node_count * self.alternative_count,
            alternative_count: self.alternative_count * other.alternative_count,
        }
    }
}

struct Estimator<'a> {
    root: &'a Value,
    /// An intersection copies `additionalProperties` for each property, and `items` for each prefix item.
    property_count: f64,
    prefix_item_count: f64,
    shared_references: BTreeSet<&'a str>,
    inlined_references: Vec<&'a str>,
    visit_count: f64,
}

/// Returns the reason for a refusal.
pub fn check_expanded_size(root: &Value) -> Result<(), String> {
    count_expanded_nodes(root).map(drop)
}

pub fn count_expanded_nodes(root: &Value) -> Result<f64, String> {
    let mut estimator = Estimator {
        root,
        property_count: count_entries(root, "properties").max(1.0),
        prefix_item_count: count_entries(root, "prefixItems").max(1.0),
        shared_references: BTreeSet::from(["#"]),
        inlined_references: Vec::new(),
        visit_count: 0.0,
    };
    Ok(estimator.measure_schema(root, false, 1)?.node_count)
}

impl<'a> Estimator<'a> {
    fn measure_schema(
        &mut self,
        schema: &'a Value,
        is_operand: bool,
        depth: usize,
    ) -> Result<Size, String> {
        if depth > MAX_DEPTH {
            return Err(format!(
                "nests more than {MAX_DEPTH} schemas and references"
            ));
        }
        self.visit_count += 1.0;
        check_node_count(self.visit_count)?;
        let is_operand = is_operand || count_operands(schema) > 1;
        let (mut own_size, mut operands) = (Size::from_nodes(1.0), Vec::new());
        for (keyword, value) in schema.as_object().into_iter().flatten() {
            let mut measure_children = || -> Result<Vec<Size>, String> {
                (list_children(keyword, value).into_iter())
                    .map(|child| self.measure_schema(child, is_operand, depth + 1))
                    .collect()
            };
            match keyword.as_str() {
                "$ref" => operands.push(self.measure_reference(value, is_operand, depth)?),
                "allOf" => operands.extend(measure_children()?),
                "anyOf" | "oneOf" => operands.extend(
                    measure_children()?
                        .into_iter()
                        .reduce(Size::add_alternative),
                ),
                "const" => operands.push(measure_data(value)),
                "enum" => operands.extend(
                    list_children(keyword, value)
                        .into_iter()
                        .map(measure_data)
                        .reduce(Size::add_alternative),
                ),
                keyword if is_constraint(keyword) => {
                    let mut size = measure_children()?
                        .into_iter()
                        .fold(measure_text(keyword, value), Size::add_field);
                    size.node_count *= match keyword {
                        _ if !is_operand || value.is_boolean() => 1.0,
                        "additionalProperties" | "patternProperties" => self.property_count,
                        "items" | "additionalItems" => self.prefix_item_count,
                        _ => 1.0,
                    };
                    own_size = own_size.add_field(size);
                }
                _ => {}
            }
        }
        let size = operands.into_iter().fold(own_size, Size::intersect);
        check_node_count(size.node_count).map(|()| size)
    }

    fn measure_reference(
        &mut self,
        reference: &'a Value,
        is_operand: bool,
        depth: usize,
    ) -> Result<Size, String> {
        let name = reference.as_str().unwrap_or_default();
        let target = resolve_reference(self.root, reference)
            .ok_or_else(|| format!("has the $ref {reference}, which is not a pointer to a part of it, such as \"#/$defs/name\""))?;
        if is_operand && !self.inlined_references.contains(&name) {
            self.inlined_references.push(name);
            let size = self.measure_schema(target, true, depth + 1);
            self.inlined_references.pop();
            size
        } else if !is_operand && self.shared_references.insert(name) {
            self.measure_schema(target, false, depth + 1)
        } else {
            Ok(Size::EMPTY)
        }
    }
}

pub fn resolve_reference<'a>(root: &'a Value, reference: &Value) -> Option<&'a Value> {
    let fragment = reference.as_str()?.strip_prefix('#')?;
    root.pointer(&percent_decode_str(fragment).decode_utf8().ok()?)
}

/// Makes the `$ref` among one subschema's `fields` a valid URI.
pub fn encode_reference(fields: &mut Map<String, Value>) {
    if let Some(Value::String(reference)) = fields.get_mut("$ref") {
        *reference = utf8_percent_encode(reference, INVALID_IN_FRAGMENT).to_string();
    }
}

pub fn check_node_count(node_count: f64) -> Result<(), String> {
    if node_count > MAX_NODE_COUNT {
        return Err(format!(
            "expands to more than {MAX_NODE_COUNT} nodes; use shorter patterns, fewer properties, or fewer $ref, allOf and anyOf beside other keywords"
        ));
    }
    Ok(())
}

pub fn is_constraint(keyword: &str) -> bool {
    SCALAR_KEYWORDS.contains(&keyword)
        || matches!(
            keyword,
            "properties"
                | "patternProperties"
                | "additionalProperties"
                | "items"
                | "additionalItems"
                | "prefixItems"
        )
}

/// All constraints of one schema are one operand.
pub fn count_operands(schema: &Value) -> usize {
    let has_constraint = schema
        .as_object()
        .is_some_and(|fields| fields.keys().any(|keyword| is_constraint(keyword)));
    let keywords = ["$ref", "anyOf", "oneOf", "const", "enum"].into_iter();
    usize::from(has_constraint)
        + keywords
            .filter(|keyword| schema.get(keyword).is_some())
            .count()
        + schema["allOf"].as_array().map_or(0, Vec::len)
}

pub fn list_children<'a>(keyword: &str, value: &'a Value) -> Vec<&'a Value> {
    match (keyword, value) {
        _ if SCALAR_KEYWORDS.contains(&keyword) => Vec::new(),
        ("properties" | "patternProperties", Value::Object(schemas)) => schemas.values().collect(),
        (_, Value::Array(schemas)) => schemas.iter().collect(),
        _ => vec![value],
    }
}

/// The patterns and names that a constraint has besides its children.
fn measure_text(keyword: &str, value: &Value) -> Size {
    let key_bytes: usize = value
        .as_object()
        .map_or(0, |fields| fields.keys().map(String::len).sum());
    match (keyword, value) {
        // The defaults add that pattern to a date, which must not lower the client's limit.
        ("pattern", Value::String(pattern)) if !pattern.starts_with(LEAP_YEAR_PATTERN) => {
            Size::from_nodes(pattern.len() as f64 * NODES_PER_PATTERN_BYTE)
        }
        ("patternProperties", _) => Size::from_nodes(key_bytes as f64 * NODES_PER_PATTERN_BYTE),
        ("properties", Value::Object(fields)) => Size::from_nodes(
            fields.len() as f64 * NODES_PER_PROPERTY + key_bytes as f64 / TEXT_BYTES_PER_NODE,
        ),
        ("required", Value::Array(names)) => measure_data(value).add_field(Size::from_nodes(
            names.len() as f64 * NODES_PER_REQUIRED_NAME,
        )),
        _ => Size::EMPTY,
    }
}

fn measure_data(value: &Value) -> Size {
    let text = value.to_string();
    let value_count = count_values(text.as_bytes());
    Size::from_nodes(value_count as f64 + text.len() as f64 / TEXT_BYTES_PER_NODE)
}

/// Counts without parsing. An empty array or object counts twice.
pub fn count_values(json: &[u8]) -> usize {
    let (mut bytes, mut is_in_string, mut value_count) = (json.iter(), false, 1);
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b',' | b'[' | b'{' if !is_in_string => value_count += 1,
            _ => {}
        }
    }
    value_count
}

/// Counts the entries of every `keyword` within `value`.
fn count_entries(value: &Value, keyword: &str) -> f64 {
    let own_count = value
        .get(keyword)
        .map_or(0, |entries| list_children(keyword, entries).len());
    let children = (value.as_array().into_iter().flatten()).chain(
        value
            .as_object()
            .into_iter()
            .flat_map(|fields| fields.values()),
    );
    own_count as f64
        + children
            .map(|child| count_entries(child, keyword))
            .sum::<f64>()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn create_object(count: usize, create_value: impl Fn(usize) -> Value) -> Value {
        (0..count)
            .map(|index| (index.to_string(), create_value(index)))
            .collect()
    }

    /// Each definition refers to the next one twice, with the keywords of `siblings`.
    fn create_binary_tree(siblings: Value) -> Value {
        let mut definitions = create_object(18, |index| {
            let mut link = siblings.clone();
            link["$ref"] = format!("#/$defs/{}", index + 1).into();
            json!({"type": "object", "properties": {"a": link, "b": link}})
        });
        definitions["18"] = json!({});
        json!({"$ref": "#/$defs/0", "$defs": definitions})
    }

    #[test]
    fn schemas_of_common_generators_are_accepted() {
        let references: Vec<_> = (0..30)
            .map(|index| json!({"$ref": format!("#/$defs/{index}")}))
            .collect();
        let expression = json!({"type": "object", "properties": {"operand": {"discriminator": {}, "oneOf": references}}});
        let fields = json!({"type": "object", "additionalProperties": false, "properties": create_object(20, |_| {
            json!({"type": "array", "items": {"type": "string", "enum": ["a", "b"]}})
        })});
        for schema in [
            create_binary_tree(json!({"description": "shared", "default": null})),
            json!({"anyOf": references, "$defs": create_object(30, |_| expression.clone())}),
            json!({"allOf": [fields, fields, fields, fields]}),
            json!({"type": "string", "enum": vec!["light.kitchen"; 4000]}),
            json!({"type": "array", "items": {"$ref": "#"}}),
        ] {
            assert_eq!(check_expanded_size(&schema), Ok(()), "{schema}");
        }
    }

    #[test]
    fn schemas_that_multiply_are_refused() {
        let properties = json!({"properties": create_object(500, |_| json!({}))});
        let choice = json!({"anyOf": [{"required": ["a"]}, {"required": ["b"]}]});
        for schema in [
            create_binary_tree(json!({"type": "object"})),
            json!({"properties": {"a": {"const": "a".repeat(80_000)}}, "allOf": vec![choice; 10]}),
            json!({"allOf": [{"additionalProperties": properties}, properties]}),
        ] {
            assert!(
                check_expanded_size(&schema)
                    .unwrap_err()
                    .contains("32768 nodes")
            );
        }
    }
}
