//! Rewrites a schema's regular expressions into ones that the grammar compiler follows correctly.

use llguidance::derivre::{Regex, RegexAst, RegexBuilder};
use llguidance::regex_to_lark;
use serde_json::{Map, Value, json};

/// The compiler's own expression allows 29 February in every year.
pub const LEAP_YEAR_PATTERN: &str = concat!(
    "^(....-(0[^2]-..|1.-..|02-[01].|02-2[0-8])",
    "|(..(0[48]|[2468][048]|[13579][26])|([02468][048]|[13579][26])00)-02-29)",
);
/// It also allows second 60 in every minute, and a fraction that a small model never ends.
const SECOND_PATTERN: &str = r"..:..:[0-5].(\.[0-9]{1,9})?[^.0-9]";

/// `fields` are those of one subschema. Validation enforces what this removes of a pattern.
pub fn adapt_patterns(fields: &mut Map<String, Value>) {
    if let Some(Value::String(pattern)) = fields.get_mut("pattern")
        && !is_compilable(pattern)
    {
        *pattern = translate_pattern(&remove_assertions(pattern));
        if !is_compilable(pattern) {
            fields.shift_remove("pattern");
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

/// Returns `pattern` in Rust's syntax, with the meaning that the grammar gives it.
pub fn translate_pattern(pattern: &str) -> String {
    let unescaped = unescape_angle_brackets(pattern);
    match jsonschema_regex::to_rust_regex(&unescaped) {
        // Beside lookaround, the translation keeps `\w` and `\d`.
        Ok(translation) if !is_compilable(pattern) => regex_to_lark(&translation, "dw"),
        _ => regex_to_lark(pattern, "dw"),
    }
}

/// Removes lookaround and word boundaries, so the result matches at least what `pattern` does.
fn remove_assertions(pattern: &str) -> String {
    let (mut result, mut rest) = (String::new(), pattern);
    let (mut is_in_class, mut lookaround_depth) = (false, 0);
    while !rest.is_empty() {
        let starts_lookaround = ["(?=", "(?!", "(?<=", "(?<!"]
            .iter()
            .any(|start| rest.starts_with(start));
        let atom;
        (atom, rest) =
            rest.split_at(rest.ceil_char_boundary(1 + usize::from(rest.starts_with('\\'))));
        match atom {
            "[" | "]" => is_in_class = atom == "[",
            _ if is_in_class => {}
            r"\b" | r"\B" => continue,
            "(" if starts_lookaround || lookaround_depth > 0 => lookaround_depth += 1,
            ")" if lookaround_depth > 0 => {
                lookaround_depth -= 1;
                continue;
            }
            _ => {}
        }
        if lookaround_depth == 0 {
            result += atom;
        }
    }
    result
}

/// ECMA-262 reads `\<` as a character, but both libraries as a word boundary.
fn unescape_angle_brackets(pattern: &str) -> String {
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

pub fn compile_regex(ast: &RegexAst) -> Option<Regex> {
    let mut builder = RegexBuilder::new();
    let expression = builder.mk(ast).ok()?;
    Some(builder.into_regex(expression))
}
