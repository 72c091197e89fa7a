//! Rewrites a schema's regular expressions into ones that the grammar compiler follows correctly.

use llguidance::derivre::{Regex, RegexAst, RegexBuilder};
use llguidance::regex_to_lark;
use serde_json::{Map, Value, json};

/// The compiler's own expression allows 29 February in every year.
const LEAP_YEAR_PATTERN: &str = concat!(
    "^(....-(0[^2]-..|1.-..|02-[01].|02-2[0-8])",
    "|(..(0[48]|[2468][048]|[13579][26])|([02468][048]|[13579][26])00)-02-29)",
);
/// It also allows second 60 in every minute.
const SECOND_PATTERN: &str = "..:..:[0-5]";

/// `fields` are those of one subschema. Validation enforces a pattern that this removes.
pub fn adapt_patterns(fields: &mut Map<String, Value>) {
    if let Some(Value::String(pattern)) = fields.get_mut("pattern")
        && !is_compilable(pattern)
    {
        match jsonschema_regex::to_rust_regex(&unescape_angle_brackets(pattern)).map(String::from) {
            Ok(translation) if is_compilable(&translation) => *pattern = translation,
            _ => _ = fields.shift_remove("pattern"),
        }
    }
    let format_pattern = match fields.get("format").and_then(Value::as_str) {
        Some("date") => Some(LEAP_YEAR_PATTERN.to_owned()),
        Some("date-time") => Some(format!("{LEAP_YEAR_PATTERN}.{SECOND_PATTERN}")),
        Some("time") => Some(format!("^{SECOND_PATTERN}")),
        _ => None,
    };
    if let Some(pattern) = format_pattern {
        fields.entry("pattern").or_insert(pattern.into());
    }
    inline_exhausted_patterns(fields);
}

/// The compiler would allow a comma before a further key of an entry of `patternProperties`, even if
/// that matches only declared keys.
fn inline_exhausted_patterns(fields: &mut Map<String, Value>) {
    let Some(Value::Object(mut patterns)) = fields.get("patternProperties").cloned() else {
        return;
    };
    let Some(Value::Object(properties)) = fields.get_mut("properties") else {
        return;
    };
    let declared_names = RegexAst::Or(properties.keys().cloned().map(RegexAst::Literal).collect());
    let other_names = RegexAst::Not(declared_names.into());
    patterns.retain(|pattern, pattern_schema| {
        let other_matches = RegexAst::And(vec![parse_pattern(pattern), other_names.clone()]);
        let is_exhausted =
            compile_regex(&other_matches).is_some_and(|mut regex| regex.always_empty());
        if is_exhausted && let Some(mut regex) = compile_regex(&parse_pattern(pattern)) {
            for (_, schema) in properties
                .iter_mut()
                .filter(|(name, _)| regex.is_match(name))
            {
                *schema = json!({"allOf": [schema, pattern_schema]});
            }
        }
        !is_exhausted
    });
    fields["patternProperties"] = patterns.into();
}

/// ECMA-262 reads `\<` as a character, but both libraries as a word boundary.
pub fn unescape_angle_brackets(pattern: &str) -> String {
    let parts = pattern
        .split(r"\\")
        .map(|part| part.replace(r"\<", "<").replace(r"\>", ">"));
    Vec::from_iter(parts).join(r"\\")
}

/// As the grammar compiler reads it.
fn parse_pattern(pattern: &str) -> RegexAst {
    RegexAst::SearchRegex(regex_to_lark(pattern, "dw"))
}

fn is_compilable(pattern: &str) -> bool {
    RegexBuilder::new().mk(&parse_pattern(pattern)).is_ok()
}

fn compile_regex(ast: &RegexAst) -> Option<Regex> {
    let mut builder = RegexBuilder::new();
    let expression = builder.mk(ast).ok()?;
    Some(builder.into_regex(expression))
}
