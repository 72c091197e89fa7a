//! Makes the validator read schemas as clients write them, including OpenAPI's dialect.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use jsonschema::formats::{is_valid_date, is_valid_duration, is_valid_time, is_valid_uuid};
use jsonschema::{Keyword, PatternOptions, PatternSyntax, ValidationError, ValidationOptions};
use llguidance::derivre::{Regex, RegexAst};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use serde_json::{Map, Value, json};

use crate::patterns::{compile_regex, translate_pattern};

/// Generators put these into a `$ref` unencoded, as they do non-ASCII characters.
const INVALID_IN_FRAGMENT: &AsciiSet = &CONTROLS
    .add(b' ')
    .add(b'[')
    .add(b']')
    .add(b'<')
    .add(b'>')
    .add(b'|');
/// The keywords that can refuse null, and have no list of alternatives to which it can be added.
const NULL_REFUSING_KEYWORDS: [&str; 8] = [
    "const", "$ref", "allOf", "oneOf", "not", "if", "then", "else",
];

/// For a schema that [`normalize_keywords`] has rewritten. The validator sets `has_long_dividend`
/// when it applies `multipleOf` to a number beyond 64 bits.
pub fn create_options<'a>(has_long_dividend: Arc<AtomicBool>) -> ValidationOptions<'a> {
    let options = create_base_options().with_keyword("multipleOf", move |_, divisor, _| {
        Ok(Box::new(MultipleOf {
            inner: create_base_options().build(&json!({"multipleOf": divisor}))?,
            divisor: divisor.clone(),
            has_long_dividend: has_long_dividend.clone(),
        }))
    });
    // OpenAI's helpers declare draft 7, which lacks the first two.
    let options = options
        .with_format("uuid", is_valid_uuid)
        .with_format("duration", is_valid_duration)
        .with_format("time", is_time)
        .with_format("date-time", |text: &str| {
            text.split_once(['T', 't'])
                .is_some_and(|(date, time)| is_valid_date(date) && is_time(time))
        });
    options.with_keyword("pattern", |_, original, _| {
        let pattern = original.as_str().map(translate_pattern);
        let ast = pattern.clone().map(RegexAst::SearchRegex);
        let engine = match ast.as_ref().and_then(compile_regex) {
            Some(regex) => PatternEngine::Lazy(Box::new(regex.into())),
            None => PatternEngine::Backtracking(
                create_base_options().build(&json!({"pattern": pattern}))?,
            ),
        };
        Ok(Box::new(Pattern {
            engine,
            original: original.clone(),
        }))
    })
}

/// Also accepts a local time, and one without seconds. The model knows no offset.
fn is_time(text: &str) -> bool {
    let (clock, offset) = text.split_at(text.find(['Z', 'z', '+', '-']).unwrap_or(text.len()));
    let seconds = if clock.len() == "00:00".len() {
        ":00"
    } else {
        ""
    };
    let offset = if offset.is_empty() { "Z" } else { offset };
    is_valid_time(&format!("{clock}{seconds}{offset}"))
}

fn create_base_options<'a>() -> ValidationOptions<'a> {
    jsonschema::options()
        .with_pattern_options(PatternOptions::fancy_regex().syntax(PatternSyntax::Engine))
}

struct MultipleOf {
    inner: jsonschema::Validator,
    divisor: Value,
    has_long_dividend: Arc<AtomicBool>,
}

impl<'i> Keyword<'i> for MultipleOf {
    fn validate(&self, instance: &'i Value) -> Result<(), ValidationError<'i>> {
        self.is_valid(instance).then_some(()).ok_or_else(|| {
            ValidationError::custom(format!("{instance} is not a multiple of {}", self.divisor))
        })
    }

    fn is_valid(&self, instance: &'i Value) -> bool {
        if instance.is_f64() && instance.as_f64().map(f64::abs) >= Some(i64::MAX as f64) {
            self.has_long_dividend.store(true, Ordering::Relaxed);
        }
        self.inner.is_valid(instance)
    }
}

struct Pattern {
    engine: PatternEngine,
    original: Value,
}

enum PatternEngine {
    /// The validator's own engine takes tens of MB for `\p{L}{1,255}`.
    Lazy(Box<Mutex<Regex>>),
    /// For lookaround and backreferences.
    Backtracking(jsonschema::Validator),
}

impl<'i> Keyword<'i> for Pattern {
    fn validate(&self, instance: &'i Value) -> Result<(), ValidationError<'i>> {
        match self.is_valid(instance) {
            true => Ok(()),
            false => Err(ValidationError::custom(format!(
                "{instance} does not match {}",
                self.original
            ))),
        }
    }

    fn is_valid(&self, instance: &'i Value) -> bool {
        match &self.engine {
            PatternEngine::Lazy(regex) => (instance.as_str())
                .is_none_or(|text| regex.lock().is_ok_and(|mut regex| regex.is_match(text))),
            PatternEngine::Backtracking(validator) => validator.is_valid(instance),
        }
    }
}

pub fn normalize_keywords(schema: &mut Value) {
    let fields = match schema {
        Value::Object(fields) => fields,
        Value::Array(schemas) => return schemas.iter_mut().for_each(normalize_keywords),
        _ => return,
    };
    // Draft 3 has `required` on a property.
    fields.retain(|keyword, value| keyword != "required" || !value.is_boolean());
    rewrite_boolean_bounds(fields);
    for (keyword, value) in fields.iter_mut() {
        match (keyword.as_str(), value) {
            ("const" | "enum", _) => {}
            // The validator reports a repeated name as missing.
            ("required", Value::Array(names)) => {
                let mut seen_names = BTreeSet::new();
                names.retain(|name| seen_names.insert(name.to_string()));
            }
            ("$ref", Value::String(reference)) => {
                *reference = utf8_percent_encode(reference, INVALID_IN_FRAGMENT).to_string();
            }
            ("patternProperties", Value::Object(schemas)) => {
                schemas.values_mut().for_each(normalize_keywords);
                let entries = std::mem::take(schemas).into_iter();
                schemas
                    .extend(entries.map(|(pattern, schema)| (translate_pattern(&pattern), schema)));
            }
            (
                "properties" | "$defs" | "definitions" | "dependentSchemas",
                Value::Object(schemas),
            ) => {
                schemas.values_mut().for_each(normalize_keywords);
            }
            (_, value) => normalize_keywords(value),
        }
    }
    if fields.get("nullable") == Some(&Value::Bool(true)) {
        allow_null(fields);
    }
}

/// In draft 4 and OpenAPI 3.0, these keywords are flags on `minimum` and `maximum`.
fn rewrite_boolean_bounds(fields: &mut Map<String, Value>) {
    for (flag, bound) in [
        ("exclusiveMinimum", "minimum"),
        ("exclusiveMaximum", "maximum"),
    ] {
        if let Some(&Value::Bool(is_exclusive)) = fields.get(flag) {
            fields.shift_remove(flag);
            if is_exclusive && let Some(value) = fields.shift_remove(bound) {
                fields.insert(flag.into(), value);
            }
        }
    }
}

/// Moves as few of a subschema's `fields` as possible, because a `$ref` may point into them.
fn allow_null(fields: &mut Map<String, Value>) {
    if let Some(name @ Value::String(_)) = fields.get_mut("type") {
        *name = json!([name]);
    }
    let null_schema = json!({"type": "null"});
    for (keyword, alternative) in [
        ("type", &json!("null")),
        ("enum", &Value::Null),
        ("anyOf", &null_schema),
    ] {
        if let Some(Value::Array(alternatives)) = fields.get_mut(keyword)
            && !alternatives.contains(alternative)
        {
            alternatives.push(alternative.clone());
        }
    }
    let moved_fields: Map<_, _> = NULL_REFUSING_KEYWORDS
        .into_iter()
        .filter_map(|keyword| fields.shift_remove_entry(keyword))
        .collect();
    if !moved_fields.is_empty() {
        fields.insert(
            "allOf".into(),
            json!([{"anyOf": [moved_fields, null_schema]}]),
        );
    }
}
