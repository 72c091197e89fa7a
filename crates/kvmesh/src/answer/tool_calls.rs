//! Recognizes tool calls in a model's output: `<tool_call>{json}</tool_call>` anywhere, or a
//! whole answer of bare JSON. A tagged call is returned, or is an error, or is truncated.

use std::collections::BTreeMap;

use kvmesh_engine::{EngineError, OutputFormat, Sampling, ToolCall};
use kvmesh_schema::{
    CallScanner, MISSING_CALL_RULE, Scan, accepts_bare_calls, count_values, has_reformatted_number,
    has_repeated_key, reject_output, replace_inexact_numbers,
};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::AnswerEvent;

const OPENING_TAG: &str = ToolCall::OPENING_TAG;
const CLOSING_TAG: &str = ToolCall::CLOSING_TAG;

/// Of the example call in the prompt of a model whose chat template has no tools.
const EXAMPLE_NAME_JSON: &str = r#""function name""#;

type CallFields<'a> = BTreeMap<String, &'a RawValue>;

#[derive(Clone, Debug, PartialEq)]
pub struct GeneratedCall {
    pub name: String,
    /// An object on one line, with the model's digits. A `Value` would round long numbers.
    pub arguments_json: String,
}

#[derive(Default)]
pub struct ToolCallParser {
    tool_names: Vec<String>,
    accepts_bare_calls: bool,
    /// The output is either JSON, in whose strings a tag is data, or only tagged calls.
    has_json_format: bool,
    /// Output that may still become a call.
    buffered_text: String,
    scanner: CallScanner,
    /// The leading bytes of `buffered_text` that `scanner` has read.
    scanned_bytes: usize,
    /// The index of a tagged call's JSON in `buffered_text`, which then starts with its tags.
    json_start: Option<usize>,
    /// The leading bytes of `buffered_text` that the client sent itself.
    prefix_bytes: usize,
    has_output: bool,
    follows_call: bool,
}

impl ToolCallParser {
    /// With empty `tool_names`, all output is text.
    pub fn new(tool_names: Vec<String>) -> Self {
        Self {
            tool_names,
            accepts_bare_calls: true,
            ..Self::default()
        }
    }

    pub fn from_sampling(sampling: &Sampling) -> Self {
        let Sampling { format, tools, .. } = sampling;
        let mut parser = Self {
            accepts_bare_calls: accepts_bare_calls(format, tools),
            has_json_format: matches!(format, OutputFormat::Json | OutputFormat::JsonSchema(_)),
            ..Self::new(tools.iter().map(|tool| tool.name.clone()).collect())
        };
        // An invalid call stays in the buffer, and fails the answer at its first token.
        let _ = parser.push_text(&sampling.answer_prefix);
        parser.prefix_bytes = parser.buffered_text.len();
        parser
    }

    pub fn push_text(&mut self, text: &str) -> Result<Vec<AnswerEvent>, EngineError> {
        self.buffered_text += text;
        let mut events = Vec::new();
        if !self.has_output && !self.tool_names.is_empty() {
            match self.buffered_text.trim_start().chars().next() {
                None => return Ok(events),
                Some('{' | '[')
                    if self.accepts_bare_calls
                        && (self.has_json_format || !self.buffered_text.contains(OPENING_TAG)) =>
                {
                    return Ok(events);
                }
                Some(first) if self.has_json_format && !OPENING_TAG.starts_with(first) => {
                    self.tool_names.clear();
                }
                Some(_) => {}
            }
        }
        if self.tool_names.is_empty() {
            self.emit_text(self.buffered_text.len(), &mut events);
            return Ok(events);
        }
        loop {
            let Some(start) = self.find_call_start(&mut events)? else {
                return Ok(events);
            };
            let Some(end) = self.find_closing_tag(start) else {
                return Ok(events);
            };
            let call = self.parse_tagged_call(&self.buffered_text[start..end])?;
            self.emit_call(call, end + CLOSING_TAG.len(), &mut events);
        }
    }

    /// Resolves the buffered output at the end of an answer. If it `is_truncated`, an incomplete
    /// call stays text.
    pub fn take_remainder(&mut self, is_truncated: bool) -> Result<Vec<AnswerEvent>, EngineError> {
        let (mut events, end) = (Vec::new(), self.buffered_text.len());
        if self.has_incomplete_call() && is_truncated {
            self.emit_text(end, &mut events);
        } else if let Some(start) = self.json_start {
            // Models often end the answer without the closing tag.
            let call = self.parse_tagged_call(&self.buffered_text[start..])?;
            self.emit_call(call, end, &mut events);
        } else if self.scanner.count_tags() > 0 {
            return Err(self.reject_missing_call());
        } else if let Some(calls) = self.parse_bare_calls() {
            events.extend(calls.into_iter().map(AnswerEvent::ToolCall));
        } else {
            self.emit_text(end, &mut events);
        }
        Ok(events)
    }

    /// Emits the text before the next call, and returns the index of that call's JSON.
    fn find_call_start(
        &mut self,
        events: &mut Vec<AnswerEvent>,
    ) -> Result<Option<usize>, EngineError> {
        while self.json_start.is_none() && self.scanned_bytes < self.buffered_text.len() {
            let (index, mut scanner) = (self.scanned_bytes, self.scanner.clone());
            let markup_bytes = scanner.count_pending_bytes();
            match scanner.push_byte(self.buffered_text.as_bytes()[index]) {
                Scan::Text => {}
                Scan::CallStart => {
                    self.emit_text(index - markup_bytes, events);
                    self.json_start = Some(markup_bytes);
                }
                Scan::SentenceStart => {
                    self.emit_text(index - markup_bytes, events);
                    self.drain_text(markup_bytes);
                }
                Scan::MissingCall => return Err(self.reject_missing_call()),
            }
            (self.scanner, self.scanned_bytes) = (scanner, self.scanned_bytes + 1);
        }
        if self.json_start.is_none() {
            let end = self.scanned_bytes - self.scanner.count_pending_bytes();
            self.emit_text(end, events);
        }
        Ok(self.json_start)
    }

    fn reject_missing_call(&self) -> EngineError {
        let text: String = self.buffered_text.chars().take(60).collect();
        reject_output("call", &format!("`{text}` violates {MISSING_CALL_RULE}"))
    }

    /// Returns the index of the tag that closes the call whose JSON begins at `start`.
    fn find_closing_tag(&self, start: usize) -> Option<usize> {
        let tags = self.buffered_text[start..].match_indices(CLOSING_TAG);
        tags.map(|(index, _)| start + index).find(|&index| {
            // The tag may be inside a JSON string.
            !is_incomplete_json(&self.buffered_text[start..index])
        })
    }

    /// Whether the output ends after a call's tag, and before the end of its JSON.
    pub fn has_incomplete_call(&self) -> bool {
        match self.json_start {
            Some(start) => is_incomplete_json(&self.buffered_text[start..]),
            None => self.scanner.count_tags() > 0,
        }
    }

    /// Returns the calls without tags that [`Self::take_remainder`] would return.
    pub fn parse_bare_calls(&self) -> Option<Vec<GeneratedCall>> {
        match serde_json::from_str::<Vec<&RawValue>>(&self.buffered_text) {
            _ if !self.accepts_bare_calls => None,
            Ok(items) if !items.is_empty() => items
                .iter()
                .map(|item| self.parse_bare_call(item.get()))
                .collect(),
            _ => Some(vec![self.parse_bare_call(&self.buffered_text)?]),
        }
    }

    pub fn reject_bare_calls(&mut self) {
        self.accepts_bare_calls = false;
    }

    /// Returns `None` if `json` only repeats the prompt's example.
    fn parse_tagged_call(&self, json: &str) -> Result<Option<GeneratedCall>, EngineError> {
        let call = parse_fields(json).and_then(|fields| match fields.get("name") {
            Some(name) if name.get() == EXAMPLE_NAME_JSON => Ok(None),
            _ => self.convert_call(&fields).map(Some),
        });
        call.map_err(|violation| reject_output("call", &violation))
    }

    /// JSON that only names a tool, or repeats its definition, is no call.
    fn parse_bare_call(&self, json: &str) -> Option<GeneratedCall> {
        let fields = parse_fields(json).ok()?;
        let is_call = match fields.get("parameters") {
            Some(json) => !(json.get().parse::<Value>())
                .is_ok_and(|schema| schema["properties"].is_object() || schema["type"] == "object"),
            None => fields.contains_key("arguments"),
        };
        self.convert_call(&fields).ok().filter(|_| is_call)
    }

    /// An error describes the violation.
    fn convert_call(&self, fields: &CallFields) -> Result<GeneratedCall, String> {
        let name_json = fields.get("name").map_or("null", |json| json.get());
        let name = serde_json::from_str(name_json)
            .ok()
            .filter(|name| self.tool_names.contains(name))
            .ok_or_else(|| {
                let names = &self.tool_names;
                format!(r#"at "/name": {name_json} is not one of the offered tools {names:?}"#)
            })?;
        // Llama 3's chat template names the arguments `parameters`.
        let arguments_key = match fields.contains_key("arguments") {
            true => "arguments",
            false => "parameters",
        };
        let field = fields.get(arguments_key);
        // Any other member may be a misplaced argument.
        let is_part_of_call = |key: &str, json: &str| match key {
            "type" => json == r#""function""#,
            "id" => field.is_some() && json.starts_with(r#""call"#),
            _ => key == "name" || key == arguments_key,
        };
        if let Some((key, _)) =
            (fields.iter()).find(|(key, json)| !is_part_of_call(key, json.get()))
        {
            let position = field.map_or("instead of", |_| "beside");
            return Err(format!(
                r#"at "": it has the key {key:?} {position} "arguments""#
            ));
        }
        let json = match field.map_or("null", |field| field.get()) {
            "null" => "{}".to_owned(),
            // As in OpenAI's API, the arguments may be a string of JSON.
            json => serde_json::from_str(json).unwrap_or_else(|_| json.to_owned()),
        };
        let arguments_json = compact_arguments(&json)
            .ok_or_else(|| format!(r#"at "/arguments": {json} is not an object"#))?;
        Ok(GeneratedCall {
            name,
            arguments_json,
        })
    }

    /// Emits the first `end` bytes as `call`, or without one as text.
    fn emit_call(
        &mut self,
        call: Option<GeneratedCall>,
        end: usize,
        events: &mut Vec<AnswerEvent>,
    ) {
        match call {
            Some(call) => {
                events.push(AnswerEvent::ToolCall(call));
                self.drain_text(end);
                (self.has_output, self.follows_call) = (true, true);
            }
            None => self.emit_text(end, events),
        }
        (self.scanner, self.json_start) = (CallScanner::default(), None);
    }

    fn drain_text(&mut self, end: usize) -> String {
        self.prefix_bytes = self.prefix_bytes.saturating_sub(end);
        self.scanned_bytes = self.scanned_bytes.saturating_sub(end);
        self.buffered_text.drain(..end).collect()
    }

    fn emit_text(&mut self, end: usize, events: &mut Vec<AnswerEvent>) {
        let generated_bytes = end.saturating_sub(self.prefix_bytes);
        let drained_text = self.drain_text(end);
        let text = if self.follows_call {
            drained_text.trim_start()
        } else {
            &drained_text
        };
        if text.is_empty() {
            return;
        }
        self.has_output = true;
        self.follows_call = false;
        if generated_bytes > 0 {
            let start = text.len().saturating_sub(generated_bytes);
            events.push(AnswerEvent::Text(text[start..].to_owned()));
        }
    }
}

fn is_incomplete_json(json: &str) -> bool {
    serde_json::from_str::<&RawValue>(json).is_err_and(|error| error.is_eof())
}

/// An error describes the violation.
fn parse_fields(json: &str) -> Result<CallFields<'_>, String> {
    let fields: CallFields =
        serde_json::from_str(json).map_err(|error| format!("it is not valid JSON: {error}"))?;
    let distinct_json = serde_json::to_string(&fields).unwrap_or_default();
    match count_values(json.as_bytes()) == count_values(distinct_json.as_bytes()) {
        true => Ok(fields),
        false => Err(r#"at "": it repeats a key"#.into()),
    }
}

/// Returns the object `json` on one line, with all its digits and members.
pub fn compact_arguments(json: &str) -> Option<String> {
    // The replacement would make an invalid number valid.
    serde_json::from_str::<&RawValue>(json).ok()?;
    let exact_json = replace_inexact_numbers(json, quote_number);
    let arguments = (serde_json::from_str(&exact_json).ok()).filter(Value::is_object)?;
    // A conversion to a string uses the number's text.
    let needs_text = has_reformatted_number(json) || has_repeated_key(json, &arguments);
    Some(match needs_text {
        true => json.replace(['\n', '\r'], ""),
        false => arguments.to_string(),
    })
}

/// For a call in a request's history. Decodes `arguments` if they are a string of JSON, as in OpenAI's
/// API. A number that would be rounded becomes a string, so that the model reads its digits.
pub fn create_tool_call(name: String, arguments: Value) -> ToolCall {
    let arguments = match arguments {
        Value::Null => json!({}),
        Value::String(text) => {
            let result = serde_json::from_str(&replace_inexact_numbers(&text, quote_number));
            result.unwrap_or(Value::String(text))
        }
        arguments => arguments,
    };
    ToolCall { name, arguments }
}

pub fn quote_number(number: &str) -> String {
    format!("\"{number}\"")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_parsed(output: &str, expected_text: &str, expected_arguments: &[Value]) {
        assert_parsed_with(
            Sampling::default(),
            output,
            expected_text,
            expected_arguments,
        );
    }

    /// Checks the text and the calls' arguments for every token length.
    fn assert_parsed_with(
        mut sampling: Sampling,
        output: &str,
        expected_text: &str,
        expected_arguments: &[Value],
    ) {
        sampling.tools = vec![kvmesh_engine::ToolSchema {
            name: "turn_on".into(),
            parameters: json!({}),
            is_strict: false,
            is_named: false,
        }];
        let characters: Vec<char> = output.chars().collect();
        for token_length in 1..=characters.len() {
            let mut parser = ToolCallParser::from_sampling(&sampling);
            let mut events: Vec<_> = characters
                .chunks(token_length)
                .flat_map(|token| parser.push_text(&String::from_iter(token)).unwrap())
                .collect();
            events.extend(parser.take_remainder(true).unwrap());
            let (mut text, mut arguments) = (String::new(), Vec::new());
            for event in events {
                match event {
                    AnswerEvent::Text(part) => text += &part,
                    AnswerEvent::ToolCall(call) => {
                        arguments.push(call.arguments_json.parse::<Value>().unwrap())
                    }
                    AnswerEvent::Finished(_) => unreachable!(),
                }
            }
            assert_eq!(
                (text.as_str(), &arguments[..]),
                (expected_text, expected_arguments),
                "{token_length}"
            );
        }
    }

    #[test]
    fn closing_tag_in_a_string_may_follow_a_number_beyond_a_double() {
        let arguments_json = r#"{"level": 1e400, "note": "</tool_call>"}"#;
        let output =
            format!(r#"<tool_call>{{"name": "dim", "arguments": {arguments_json}}}</tool_call>"#);
        let events = ToolCallParser::new(vec!["dim".into()])
            .push_text(&output)
            .unwrap();
        assert!(
            matches!(&events[..], [AnswerEvent::ToolCall(call)] if call.arguments_json == arguments_json)
        );
    }

    #[test]
    fn arguments_keep_the_text_of_each_number() {
        for number in ["3.10", "1e3", "-0", "3.1", "3.0", "12"] {
            let json = format!(r#"{{"version":{number}}}"#);
            assert_eq!(compact_arguments(&json), Some(json));
        }
    }

    #[test]
    fn tagged_calls_are_separated_from_text() {
        let call = "<tool_call>\n{\"name\": \"turn_on\", \"arguments\": {\"area\": \"Küche\"}}\n</tool_call>";
        let arguments = json!({"area": "Küche"});
        assert_parsed(
            &format!("Yes. {call}\n{call}\n"),
            "Yes. ",
            &[arguments.clone(), arguments],
        );
    }

    #[test]
    fn closing_tag_may_be_missing_or_inside_a_string() {
        assert_parsed(r#"<tool_call>{"name":"turn_on"}"#, "", &[json!({})]);
        let output =
            r#"<tool_call>{"name":"turn_on","arguments":{"x":"</tool_call>"}}</tool_call>"#;
        assert_parsed(output, "", &[json!({"x": "</tool_call>"})]);
    }

    #[test]
    fn bare_json_naming_an_offered_tool_is_a_call() {
        assert_parsed(
            r#" {"name":"turn_on","parameters":{"x":1}}"#,
            "",
            &[json!({"x": 1})],
        );
        assert_parsed(
            r#"[{"name":"turn_on","arguments":"{\"x\":1}"}]"#,
            "",
            &[json!({"x": 1})],
        );
    }

    #[test]
    fn other_output_is_unchanged() {
        for output in [
            r#"{"name":"Ada"}"#,
            "[]",
            r#"<tool_call>{"name":"function name","arguments":{}}</tool_call>"#,
            r#"<tool_call>{"name":"function name","arguments":{}}"#,
            " [1] a < b <tool",
            "Yes. <tool_call>not JSON</tool_call> rest",
            r#"<tool_call>{"name":"turn_on","arguments":{"#,
            r#"{"name":"turn_on","arguments":3}"#,
        ] {
            assert_parsed(output, output, &[]);
        }
    }

    #[test]
    fn id_and_type_beside_the_name_and_the_arguments_are_ignored() {
        let call =
            r#"{"id": "call_7", "name": "turn_on", "arguments": {"x": 1}, "type": "function"}"#;
        assert_parsed(call, "", &[json!({"x": 1})]);
        assert_parsed(
            &format!("<tool_call>{call}</tool_call>"),
            "",
            &[json!({"x": 1})],
        );
        let definition = r#"{"name": "turn_on", "parameters": {"properties": {}}}"#;
        assert_parsed(definition, definition, &[]);
    }

    #[test]
    fn repeated_and_stray_tags_are_omitted() {
        let call = r#"{"name": "turn_on"}</tool_call>"#;
        let output = format!("<tool_call>{call}\n<tool_call>\n<tool_call>\n{call}");
        assert_parsed(&output, "", &[json!({}), json!({})]);
        assert_parsed(
            &format!("A <tool_call> tag: <tool_call>{call}"),
            "A <tool_call> tag: ",
            &[json!({})],
        );
        assert_parsed("<tool_call>Hello, Zoë!", "Hello, Zoë!", &[]);
    }

    #[test]
    fn tagged_call_that_cannot_be_returned_whole_is_an_error() {
        for call in [
            "",
            "not JSON</tool_call>",
            "Turn_on()</tool_call>",
            r#"[{"name": "turn_on"}]"#,
            r#"{"name": "turn_on", "arguments": {"#,
            r#"{"name": "turn_on"} {"name": "turn_on"}</tool_call>"#,
            r#"{"name": "turn_on", "id": 5}"#,
            r#"{"name": "turn_on", "type": "lamp"}"#,
            r#"{"name": "turn_on", "arguments": {}, "room": "hall"}"#,
            r#"{"name": "turn_on", "arguments": {"x": 1}, "arguments": {}}"#,
            r#"{"name": "turn_on", "arguments": "{\"id\": 0123456789012345678901}"}"#,
        ] {
            let mut parser = ToolCallParser::new(vec!["turn_on".into()]);
            let result = parser.push_text(&format!("<tool_call>{call}"));
            assert!(result.and(parser.take_remainder(false)).is_err(), "{call}");
        }
    }

    #[test]
    fn json_that_only_names_a_tool_is_text() {
        for output in [
            r#"{"name": "turn_on", "type": "function"}"#,
            r#"{"name": "turn_on", "parameters": {"type": "object"}}"#,
        ] {
            assert_parsed(output, output, &[]);
        }
    }

    #[test]
    fn json_format_gives_either_data_or_calls() {
        let bare_call = r#"{"name":"turn_on","arguments":{}}"#;
        let tagged_call = &format!("<tool_call>{bare_call}</tool_call>")[..];
        let data = r#"{"text":"<tool_call>"}"#;
        let schema = OutputFormat::JsonSchema(json!({}));
        for (format, output, expected_text, call_count) in [
            (&OutputFormat::Json, tagged_call, "", 1),
            (&OutputFormat::Json, bare_call, "", 1),
            (&OutputFormat::Json, data, data, 0),
            (&schema, tagged_call, "", 1),
            (&schema, bare_call, bare_call, 0),
            (&schema, data, data, 0),
        ] {
            let sampling = Sampling {
                format: format.clone(),
                ..Sampling::default()
            };
            assert_parsed_with(
                sampling,
                output,
                expected_text,
                &vec![json!({}); call_count],
            );
        }
    }

    #[test]
    fn answer_prefix_may_start_a_call_and_is_not_repeated() {
        for (prefix, output, expected_text, call_count) in [
            (
                r#"Yes. <tool_call>{"name":"#,
                r#""turn_on"}</tool_call> Done"#,
                "Done",
                1,
            ),
            (r#"{"name":"#, r#""Ada"}"#, r#""Ada"}"#, 0),
            ("é <", " b", " b", 0),
        ] {
            let sampling = Sampling {
                answer_prefix: prefix.into(),
                ..Sampling::default()
            };
            assert_parsed_with(
                sampling,
                output,
                expected_text,
                &vec![json!({}); call_count],
            );
        }
    }

    #[test]
    fn plain_text_is_not_delayed() {
        let mut parser = ToolCallParser::new(vec!["turn_on".into()]);
        assert_eq!(
            parser.push_text("It").unwrap(),
            [AnswerEvent::Text("It".into())]
        );
    }
}
