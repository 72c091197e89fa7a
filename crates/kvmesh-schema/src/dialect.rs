//! Makes the validator read a schema as the grammar compiler does.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use jsonschema::{Keyword, PatternOptions, PatternSyntax, ValidationError, ValidationOptions};
use llguidance::derivre::{Regex, RegexAst};
use serde_json::{Value, json};

use crate::patterns::{compile_regex, translate_pattern};
use crate::schema_size::encode_reference;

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
    options.with_keyword("pattern", |_, pattern, _| {
        let ast = pattern
            .as_str()
            .map(|text| RegexAst::SearchRegex(text.into()));
        Ok(Box::new(match ast.as_ref().and_then(compile_regex) {
            Some(regex) => Pattern::Lazy(Box::new(regex.into())),
            None => {
                Pattern::Backtracking(create_base_options().build(&json!({"pattern": pattern}))?)
            }
        }))
    })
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

enum Pattern {
    /// The grammar's engine. The validator's own takes tens of MB for `\p{L}{1,255}`.
    Lazy(Box<Mutex<Regex>>),
    /// For lookaround and backreferences.
    Backtracking(jsonschema::Validator),
}

impl<'i> Keyword<'i> for Pattern {
    fn validate(&self, instance: &'i Value) -> Result<(), ValidationError<'i>> {
        match self.is_valid(instance) {
            true => Ok(()),
            false => Err(ValidationError::custom(format!(
                "{instance} does not match its pattern"
            ))),
        }
    }

    fn is_valid(&self, instance: &'i Value) -> bool {
        match self {
            Self::Lazy(regex) => (instance.as_str())
                .is_none_or(|text| regex.lock().is_ok_and(|mut regex| regex.is_match(text))),
            Self::Backtracking(validator) => validator.is_valid(instance),
        }
    }
}

pub fn normalize_keywords(schema: &mut Value) {
    let fields = match schema {
        Value::Object(fields) => fields,
        Value::Array(schemas) => return schemas.iter_mut().for_each(normalize_keywords),
        _ => return,
    };
    encode_reference(fields);
    // Draft 3 has `required` on a property.
    fields.retain(|keyword, value| keyword != "required" || !value.is_boolean());
    for (keyword, value) in fields.iter_mut() {
        match (keyword.as_str(), value) {
            ("const" | "enum", _) => {}
            // The validator reports a repeated name as missing.
            ("required", Value::Array(names)) => {
                let mut seen_names = BTreeSet::new();
                names.retain(|name| seen_names.insert(name.to_string()));
            }
            ("pattern", Value::String(pattern)) => *pattern = translate_pattern(pattern),
            ("$ref", Value::String(pointer)) => *pointer = pointer.replace("/oneOf/", "/anyOf/"),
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
    if let Some(branches) = fields.shift_remove("oneOf") {
        if !fields.contains_key("anyOf") {
            fields.insert("anyOf".into(), branches);
        } else if let Value::Array(operands) = fields.entry("allOf").or_insert(json!([])) {
            operands.push(json!({"anyOf": branches}));
        }
    }
}
