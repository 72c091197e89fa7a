//! Tools that differ between homes only in an `enum` of names, such as those of the to-do lists.
//!
//! A profile has such a tool with an empty, or open, `enum`, which matches any values. It is rendered
//! with that `enum` as late as possible, so that boxes can prepare most of the tool.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde_json::Value;

use crate::profile::{DATA_KEYWORDS, format_canonical_tool};
use crate::recording::Recording;

/// Empties each `enum` that has a home's names. Recorded values are equal by chance if there is only
/// one, such as a default name, and are assumed to be the client's constants if there are several.
pub(crate) fn remove_names(recordings: &mut [Recording]) {
    let mut variants_by_text = BTreeMap::<_, Vec<_>>::new();
    for tool in recordings
        .iter_mut()
        .flat_map(|recording| &mut recording.tools)
    {
        let mut skeleton = tool.clone();
        list_enums(&mut skeleton).into_iter().for_each(Vec::clear);
        let variants = variants_by_text.entry(format_canonical_tool(&skeleton));
        variants.or_default().push(list_enums(tool));
    }
    for mut variants in variants_by_text.into_values() {
        for index in 0..variants[0].len() {
            let enums = variants.iter().map(|enums| &*enums[index]);
            let mut sets = (enums.clone())
                .map(|values| values.iter().map(Value::to_string).sorted().collect_vec());
            let is_constant = variants[0][index].len() > 1 && sets.all_equal();
            if !is_constant && enums.flatten().any(is_name) {
                variants.iter_mut().for_each(|enums| enums[index].clear());
            }
        }
    }
}

/// Whether `value` is a text like "Shopping list", and not an identifier.
pub(crate) fn is_name(value: &Value) -> bool {
    value.as_str().is_some_and(|text| {
        text.contains(' ')
            || (text.starts_with(char::is_uppercase) && text.contains(char::is_lowercase))
    })
}

/// Returns the values of each `enum` in `schema`, in the order of its text.
pub(crate) fn list_enums(schema: &mut Value) -> Vec<&mut Vec<Value>> {
    match schema {
        Value::Array(items) => items.iter_mut().flat_map(list_enums).collect(),
        Value::Object(fields) => (fields.iter_mut())
            .flat_map(|(key, value)| match (key.as_str(), value) {
                ("enum", Value::Array(values)) => vec![values],
                (key, _) if DATA_KEYWORDS.contains(&key) => Vec::new(),
                (_, value) => list_enums(value),
            })
            .collect(),
        _ => Vec::new(),
    }
}

/// Returns `tool` as it is rendered, or `None` unless it equals `public_tool` apart from the order of
/// its sets and the values of the open enums.
pub(crate) fn match_tool(public_tool: &Value, tool: &Value) -> Option<Value> {
    let (mut filled_tool, mut own_tool) = (public_tool.clone(), tool.clone());
    let enums = list_enums(&mut filled_tool).into_iter();
    for (values, own_values) in enums.zip(list_enums(&mut own_tool)) {
        if values.is_empty() {
            *values = std::mem::take(own_values);
        }
    }
    (format_canonical_tool(&filled_tool) == format_canonical_tool(tool)).then_some(())?;
    move_open_enums_last(&mut filled_tool, public_tool, false);
    Some(filled_tool)
}

/// Moves each key of `schema` that leads to an open enum of `public_schema` after its siblings, unless
/// `keeps_order`. Returns whether there is such a key.
///
/// The parameters keep their order, because the model writes its arguments in that order.
fn move_open_enums_last(schema: &mut Value, public_schema: &Value, keeps_order: bool) -> bool {
    let mut has_open_enum = false;
    match (schema, public_schema) {
        (Value::Array(items), Value::Array(public_items)) => {
            for (item, public_item) in items.iter_mut().zip(public_items) {
                has_open_enum |= move_open_enums_last(item, public_item, false);
            }
        }
        (Value::Object(fields), Value::Object(public_fields)) => {
            for (key, public_value) in public_fields {
                let is_open = match (key.as_str(), public_value) {
                    ("enum", Value::Array(values)) => values.is_empty(),
                    (key, _) if DATA_KEYWORDS.contains(&key) => false,
                    _ => move_open_enums_last(&mut fields[key], public_value, key == "properties"),
                };
                has_open_enum |= is_open;
                if is_open
                    && !keeps_order
                    && let Some(value) = fields.shift_remove(key)
                {
                    fields.insert(key.clone(), value);
                }
            }
        }
        _ => {}
    }
    has_open_enum
}
