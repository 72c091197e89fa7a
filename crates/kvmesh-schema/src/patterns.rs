//! Translates a schema's regular expressions, in which clients mix the syntax of several languages.

use llguidance::derivre::{Regex, RegexAst, RegexBuilder};
use llguidance::regex_to_lark;

/// Returns `pattern` in Rust's syntax.
pub fn translate_pattern(pattern: &str) -> String {
    let unescaped = unescape_angle_brackets(pattern);
    match jsonschema_regex::to_rust_regex(&unescaped) {
        // Beside lookaround, the translation keeps `\w` and `\d`.
        Ok(translation) if !is_compilable(pattern) => regex_to_lark(&translation, "dw"),
        _ => regex_to_lark(pattern, "dw"),
    }
}

/// ECMA-262 reads `\<` as a character, but both libraries as a word boundary.
fn unescape_angle_brackets(pattern: &str) -> String {
    let parts = pattern
        .split(r"\\")
        .map(|part| part.replace(r"\<", "<").replace(r"\>", ">"));
    Vec::from_iter(parts).join(r"\\")
}

fn is_compilable(pattern: &str) -> bool {
    let ast = RegexAst::SearchRegex(regex_to_lark(pattern, "dw"));
    RegexBuilder::new().mk(&ast).is_ok()
}

pub fn compile_regex(ast: &RegexAst) -> Option<Regex> {
    let mut builder = RegexBuilder::new();
    let expression = builder.mk(ast).ok()?;
    Some(builder.into_regex(expression))
}
