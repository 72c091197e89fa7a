//! The parts of JSON schemas that guide a model: types, keys and string constants.
//!
//! Every other keyword is left to the validator, and so is whatever this module cannot read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;
use std::sync::Arc;

use bitflags::bitflags;
use percent_encoding::percent_decode_str;
use serde_json::{Value, json};

use super::units::Units;

pub type NodeId = usize;

/// Allows every value.
pub const ANY_NODE: NodeId = 0;
const NO_VALUE_NODE: NodeId = 1;
const NULL_NODE: NodeId = 2;

/// As in llama-server and Ollama, these keywords imply a type unless the schema states one.
const IMPLIED_TYPES: [(&str, Types); 6] = [
    ("properties", Types::OBJECT),
    ("items", Types::ARRAY),
    ("prefixItems", Types::ARRAY),
    ("pattern", Types::STRING),
    ("minLength", Types::STRING),
    ("maxLength", Types::STRING),
];

bitflags! {
    #[derive(Clone, Copy, Default, PartialEq)]
    pub struct Types: u8 {
        const NULL = 1;
        const TRUE = 1 << 1;
        const FALSE = 1 << 2;
        const NUMBER = 1 << 3;
        const STRING = 1 << 4;
        const ARRAY = 1 << 5;
        const OBJECT = 1 << 6;
        const BOOLEAN = Self::TRUE.bits() | Self::FALSE.bits();
        /// The types that start with a bracket or a quote.
        const DELIMITED = Self::STRING.bits() | Self::ARRAY.bits() | Self::OBJECT.bits();
    }
}

impl Types {
    fn from_schema_name(name: &Value) -> Self {
        match name.as_str() {
            Some("null") => Self::NULL,
            Some("boolean") => Self::BOOLEAN,
            Some("number" | "integer") => Self::NUMBER,
            Some("string") => Self::STRING,
            Some("array") => Self::ARRAY,
            Some("object") => Self::OBJECT,
            _ => Self::all(),
        }
    }

    fn from_value(value: &Value) -> Self {
        match value {
            Value::Null => Self::NULL,
            Value::Bool(true) => Self::TRUE,
            Value::Bool(false) => Self::FALSE,
            Value::Number(_) => Self::NUMBER,
            Value::String(_) => Self::STRING,
            Value::Array(_) => Self::ARRAY,
            Value::Object(_) => Self::OBJECT,
        }
    }
}

/// One subschema. The default allows every value.
#[derive(Default)]
pub struct Node {
    pub excluded_types: Types,
    pub implied_types: Types,
    /// The only strings that it allows.
    pub strings: Option<BTreeSet<Arc<str>>>,
    pub properties: BTreeMap<Arc<str>, NodeId>,
    /// For keys outside `properties`, if the schema has a rule for them.
    pub other_property: Option<NodeId>,
    pub required_keys: Vec<Arc<str>>,
    /// Keys that a dependency may require.
    pub dependent_keys: Vec<Arc<str>>,
    pub min_key_count: usize,
    pub prefix_items: Vec<NodeId>,
    pub other_item: Option<NodeId>,
    pub all_of: Vec<NodeId>,
    /// Unless it is empty, one of these applies.
    pub any_of: Vec<NodeId>,
    /// Subschemas that may also describe the value. They only add keys.
    pub conditional_nodes: Vec<NodeId>,
    pub units: Units,
    /// Those that `strings` name.
    pub constant_units: Units,
}

impl Node {
    fn with_types(types: Types) -> Self {
        Self {
            excluded_types: !types,
            ..Self::default()
        }
    }

    fn with_branches(any_of: Vec<NodeId>) -> Self {
        Self {
            any_of,
            ..Self::default()
        }
    }

    /// An object with exactly these keys.
    fn with_properties(properties: BTreeMap<Arc<str>, NodeId>) -> Self {
        Self {
            required_keys: properties.keys().cloned().collect(),
            properties,
            other_property: Some(NO_VALUE_NODE),
            ..Self::with_types(Types::OBJECT)
        }
    }

    pub fn get_property(&self, key: &str) -> Option<NodeId> {
        self.properties.get(key).copied().or(self.other_property)
    }

    pub fn get_item(&self, index: usize) -> Option<NodeId> {
        self.prefix_items.get(index).copied().or(self.other_item)
    }

    pub fn list_keys(&self) -> impl Iterator<Item = &Arc<str>> {
        let keys = self.properties.keys();
        keys.chain(&self.required_keys).chain(&self.dependent_keys)
    }

    /// The number of constraints that it has besides those of its subschemas for the same value.
    pub fn count_constraints(&self) -> usize {
        let has_other_constraint = !(self.excluded_types | self.implied_types).is_empty()
            || self.other_property.is_some()
            || self.other_item.is_some()
            || self.min_key_count > 0
            || !self.units.is_empty();
        usize::from(has_other_constraint)
            + self.strings.as_ref().map_or(0, BTreeSet::len)
            + self.properties.len()
            + self.required_keys.len()
            + self.dependent_keys.len()
            + self.prefix_items.len()
    }
}

/// The subschemas of one request. Its size is linear in theirs.
pub struct Schemas(Vec<Node>);

impl Index<NodeId> for Schemas {
    type Output = Node;

    fn index(&self, id: NodeId) -> &Node {
        &self.0[id]
    }
}

impl Schemas {
    pub fn new() -> Self {
        Self(Vec::from(
            [Types::all(), Types::empty(), Types::NULL].map(Node::with_types),
        ))
    }

    pub fn add_schema(&mut self, root: &Value) -> NodeId {
        let mut reader = SchemaReader {
            schemas: self,
            ids: BTreeMap::new(),
            queue: Vec::new(),
        };
        let root_id = reader.get_node_id(root, root);
        while let Some((id, schema, base)) = reader.queue.pop() {
            reader.schemas.0[id] = reader.read_node(schema, base);
        }
        root_id
    }

    /// Returns the units in the constants of the subschema `id`, except for `visited_ids`.
    pub fn collect_constant_units(&self, id: NodeId, visited_ids: &mut BTreeSet<NodeId>) -> Units {
        let (mut units, mut pending_ids) = (Units::empty(), vec![id]);
        while let Some(id) = pending_ids.pop() {
            if visited_ids.insert(id) {
                units |= self[id].constant_units;
                pending_ids.extend(self[id].all_of.iter().chain(&self[id].any_of));
            }
        }
        units
    }

    fn add_node(&mut self, node: Node) -> NodeId {
        self.0.push(node);
        self.0.len() - 1
    }

    /// Any number stands for a numeric constant.
    fn add_constants(&mut self, values: &[Value]) -> NodeId {
        let mut branches = Vec::new();
        let mut scalars = Node::with_types(Types::empty());
        for value in values {
            let container = match value {
                Value::Array(items) => Node {
                    prefix_items: items.iter().map(|item| self.add_constant(item)).collect(),
                    ..Node::with_types(Types::ARRAY)
                },
                Value::Object(fields) => Node::with_properties(
                    fields
                        .iter()
                        .map(|(key, field)| (key.as_str().into(), self.add_constant(field)))
                        .collect(),
                ),
                scalar => {
                    scalars.excluded_types -= Types::from_value(scalar);
                    let strings = scalars.strings.get_or_insert_default();
                    strings.extend(scalar.as_str().map(Arc::from));
                    (scalars.constant_units).extend(scalar.as_str().map(Units::from_constant));
                    continue;
                }
            };
            branches.push(self.add_node(container));
        }
        if branches.is_empty() {
            return self.add_node(scalars);
        }
        branches.push(self.add_node(scalars));
        self.add_node(Node::with_branches(branches))
    }

    fn add_constant(&mut self, value: &Value) -> NodeId {
        self.add_constants(std::slice::from_ref(value))
    }
}

/// Reads each subschema of one document once. A `base` is the schema at which pointers start.
struct SchemaReader<'a> {
    schemas: &'a mut Schemas,
    ids: BTreeMap<*const Value, NodeId>,
    /// The unread subschemas, each with its ID and its base.
    queue: Vec<(NodeId, &'a Value, &'a Value)>,
}

impl<'a> SchemaReader<'a> {
    fn get_node_id(&mut self, schema: &'a Value, base: &'a Value) -> NodeId {
        // zod writes the second form for an absent value.
        if *schema == false || schema["not"] == json!({}) {
            return NO_VALUE_NODE;
        }
        if !schema.is_object() {
            return ANY_NODE;
        }
        *self.ids.entry(schema).or_insert_with(|| {
            let id = self.schemas.add_node(Node::default());
            let is_base = schema["$id"]
                .as_str()
                .is_some_and(|id| !id.starts_with('#'));
            let base = if is_base { schema } else { base };
            self.queue.push((id, schema, base));
            id
        })
    }

    fn list_node_ids(
        &mut self,
        schemas: impl IntoIterator<Item = &'a Value>,
        base: &'a Value,
    ) -> Vec<NodeId> {
        let schemas = schemas.into_iter();
        schemas
            .map(|schema| self.get_node_id(schema, base))
            .collect()
    }

    fn read_node(&mut self, schema: &'a Value, base: &'a Value) -> Node {
        let mut node = Node::with_types(match &schema["type"] {
            Value::Array(names) => names.iter().map(Types::from_schema_name).collect(),
            name => Types::from_schema_name(name),
        });
        node.implied_types = IMPLIED_TYPES
            .into_iter()
            .filter_map(|(keyword, types)| schema.get(keyword).and(Some(types)))
            .collect();
        node.units = Units::from_schema(schema);
        self.read_combinations(schema, base, &mut node);
        // The `unevaluated` keywords also depend on what combined subschemas declare.
        let is_combined = !(node.all_of.is_empty() && node.conditional_nodes.is_empty());
        self.read_properties(schema, base, is_combined, &mut node);
        self.read_items(schema, base, is_combined, &mut node);
        if let Some(value) = schema.get("const") {
            node.all_of.push(self.schemas.add_constant(value));
        }
        if let Some(values) = schema["enum"].as_array() {
            node.all_of.push(self.schemas.add_constants(values));
        }
        match schema["nullable"] == true {
            true => Node::with_branches(vec![NULL_NODE, self.schemas.add_node(node)]),
            false => node,
        }
    }

    fn read_combinations(&mut self, schema: &'a Value, base: &'a Value, node: &mut Node) {
        let target = resolve_reference(base, &schema["$ref"]);
        node.all_of = self.list_node_ids(list_items(&schema["allOf"]).chain(target), base);
        for keyword in ["anyOf", "oneOf"] {
            let branches = self.list_node_ids(list_items(&schema[keyword]), base);
            // Beside common properties, a value may have the keys of several branches.
            if schema.get("properties").is_some() {
                node.conditional_nodes.extend(&branches);
            }
            if !branches.is_empty() {
                let choice = self.schemas.add_node(Node::with_branches(branches));
                node.all_of.push(choice);
            }
        }
        let conditions = ["if", "then", "else"]
            .into_iter()
            .filter_map(|keyword| schema.get(keyword))
            .chain(list_values(&schema["dependentSchemas"]))
            .chain(list_values(&schema["dependencies"]));
        node.conditional_nodes
            .extend(self.list_node_ids(conditions, base));
    }

    fn read_properties(
        &mut self,
        schema: &'a Value,
        base: &'a Value,
        is_combined: bool,
        node: &mut Node,
    ) {
        for (key, property) in schema["properties"].as_object().into_iter().flatten() {
            let id = self.get_node_id(property, base);
            node.properties.insert(key.as_str().into(), id);
        }
        node.required_keys = list_strings(&schema["required"]).collect();
        node.dependent_keys = list_values(&schema["dependentRequired"])
            .chain(list_values(&schema["dependencies"]))
            .flat_map(list_strings)
            .collect();
        node.min_key_count = schema["minProperties"].as_u64().unwrap_or(0) as usize;
        node.other_property = match (
            schema.get("additionalProperties"),
            schema.get("unevaluatedProperties"),
        ) {
            (None, Some(rule)) if is_combined => (*rule != false).then_some(ANY_NODE),
            (additional, unevaluated) => additional
                .or(unevaluated)
                .map(|rule| self.get_node_id(rule, base)),
        };
        // The validator matches the patterns.
        let mut branches = self.list_node_ids(list_values(&schema["patternProperties"]), base);
        if !branches.is_empty() {
            branches.push(node.other_property.unwrap_or(ANY_NODE));
            node.other_property = Some(self.schemas.add_node(Node::with_branches(branches)));
        }
    }

    fn read_items(
        &mut self,
        schema: &'a Value,
        base: &'a Value,
        is_combined: bool,
        node: &mut Node,
    ) {
        let (prefix_keyword, other_keyword) = match schema["items"].is_array() {
            true => ("items", "additionalItems"),
            false => ("prefixItems", "items"),
        };
        node.prefix_items = self.list_node_ids(list_items(&schema[prefix_keyword]), base);
        let unevaluated = schema.get("unevaluatedItems").filter(|_| !is_combined);
        let rule = schema.get(other_keyword).or(unevaluated);
        node.other_item = rule.map(|rule| self.get_node_id(rule, base));
    }
}

fn resolve_reference<'a>(base: &'a Value, reference: &Value) -> Option<&'a Value> {
    let fragment = reference.as_str()?.strip_prefix('#')?;
    base.pointer(&percent_decode_str(fragment).decode_utf8().ok()?)
}

fn list_items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

fn list_values(object: &Value) -> impl Iterator<Item = &Value> {
    let fields = object.as_object().into_iter();
    fields.flat_map(serde_json::Map::values)
}

fn list_strings(array: &Value) -> impl Iterator<Item = Arc<str>> {
    list_items(array).filter_map(|item| item.as_str().map(Arc::from))
}
