//! Recognizes tool calls in a model's output: `<tool_call>{json}</tool_call>` anywhere, or a
//! whole answer of bare JSON. A tagged JSON object that is no call of an offered tool is an
//! error. All other output stays text.

use std::borrow::Cow;
use std::collections::BTreeMap;

use kvmesh_engine::{EngineError, OutputFormat, Sampling, ToolCall};
use kvmesh_schema::{has_repeated_key, reject_output, replace_inexact_numbers};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::AnswerEvent;
use super::text::find_partial_match;

const OPENING_TAG: &str = ToolCall::OPENING_TAG;
const CLOSING_TAG: &str = ToolCall::CLOSING_TAG;
/// In a call without `arguments`, any other key may be a misplaced argument, or part of a tool's
/// echoed definition.
const CALL_KEYS: [&str; 4] = ["name", "parameters", "type", "id"];

/// Of the example call in the prompt of a model whose chat template has no tools.
const EXAMPLE_NAME_JSON: &str = r#""function name""#;

type CallFields<'a> = BTreeMap<String, &'a RawValue>;

#[derive(Debug, PartialEq)]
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
            // Output that follows the client's schema is data, even if it resembles a call. No
            // grammar constrains the arguments of a bare call.
            accepts_bare_calls: !matches!(format, OutputFormat::JsonSchema(_))
                && !tools.iter().any(|tool| tool.is_strict),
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
        while let Some(start) = self.buffered_text.find(OPENING_TAG) {
            self.emit_text(start, &mut events);
            let Some(end) = self.find_closing_tag() else {
                return Ok(events);
            };
            let call = self.parse_tagged_call(&self.buffered_text[OPENING_TAG.len()..end])?;
            let end = end + CLOSING_TAG.len();
            match call {
                Some(call) => {
                    events.push(AnswerEvent::ToolCall(call));
                    self.buffered_text.drain(..end);
                    self.prefix_bytes = 0;
                    self.has_output = true;
                    self.follows_call = true;
                }
                None => self.emit_text(end, &mut events),
            }
        }
        self.emit_text(
            find_partial_match(&self.buffered_text, OPENING_TAG),
            &mut events,
        );
        Ok(events)
    }

    /// Resolves the buffered output at the end of an answer.
    pub fn take_remainder(&mut self) -> Result<Vec<AnswerEvent>, EngineError> {
        let calls = match self.buffered_text.strip_prefix(OPENING_TAG) {
            // Models often end the answer without the closing tag.
            Some(text) => self.parse_tagged_call(text)?.map(|call| vec![call]),
            None => self.parse_bare_calls(),
        };
        let mut events = Vec::new();
        match calls {
            Some(calls) => events.extend(calls.into_iter().map(AnswerEvent::ToolCall)),
            None => self.emit_text(self.buffered_text.len(), &mut events),
        }
        Ok(events)
    }

    /// Returns the index of the tag that closes the one at the buffer's start.
    fn find_closing_tag(&self) -> Option<usize> {
        let tags = self.buffered_text.match_indices(CLOSING_TAG);
        tags.map(|(index, _)| index).find(|&index| {
            let json = &self.buffered_text[OPENING_TAG.len()..index];
            // The tag may be inside a JSON string.
            !serde_json::from_str::<&RawValue>(json).is_err_and(|error| error.is_eof())
        })
    }

    /// Whether the output ends inside a tagged call's JSON.
    pub fn has_incomplete_call(&self) -> bool {
        let json = self.buffered_text.strip_prefix(OPENING_TAG);
        json.is_some_and(|json| matches!(self.parse_tagged_call(json), Ok(None)))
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

    /// Returns `None` if `json` is no JSON object, or only repeats the prompt's example.
    fn parse_tagged_call(&self, json: &str) -> Result<Option<GeneratedCall>, EngineError> {
        let is_example = |fields: &CallFields| {
            fields
                .get("name")
                .is_some_and(|name| name.get() == EXAMPLE_NAME_JSON)
        };
        let fields = serde_json::from_str(json)
            .ok()
            .filter(|fields| !is_example(fields));
        let call = fields.map(|fields| self.convert_call(&fields)).transpose();
        call.map_err(|violation| reject_output("call", &violation))
    }

    fn parse_bare_call(&self, json: &str) -> Option<GeneratedCall> {
        let fields: CallFields = serde_json::from_str(json).ok()?;
        let parameters = fields
            .get("parameters")
            .map(|json| json.get().parse::<Value>());
        let is_definition =
            matches!(parameters, Some(Ok(schema)) if schema["properties"].is_object());
        self.convert_call(&fields).ok().filter(|_| !is_definition)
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
        if !fields.contains_key("arguments")
            && let Some(key) = fields.keys().find(|key| !CALL_KEYS.contains(&key.as_str()))
        {
            return Err(format!(
                r#"at "": it has the key {key:?} instead of "arguments""#
            ));
        }
        // Llama 3's chat template names the arguments `parameters`.
        let field = fields.get("arguments").or(fields.get("parameters"));
        let json = match field.map_or("null", |field| field.get()) {
            "null" => "{}".to_owned(),
            // As in OpenAI's API, the arguments may be a string of JSON.
            json => serde_json::from_str(json).unwrap_or_else(|_| json.to_owned()),
        };
        let exact_json = replace_inexact_numbers(&json, quote_number);
        let arguments = serde_json::from_str(&exact_json)
            .ok()
            .filter(Value::is_object)
            .ok_or_else(|| format!(r#"at "/arguments": {json} is not an object"#))?;
        let arguments_json = match exact_json {
            Cow::Borrowed(json) if !has_repeated_key(json, &arguments) => arguments.to_string(),
            _ => json.replace(['\n', '\r'], ""),
        };
        Ok(GeneratedCall {
            name,
            arguments_json,
        })
    }

    fn emit_text(&mut self, end: usize, events: &mut Vec<AnswerEvent>) {
        let drained_text: String = self.buffered_text.drain(..end).collect();
        let generated_bytes = end.saturating_sub(self.prefix_bytes);
        self.prefix_bytes = self.prefix_bytes.saturating_sub(end);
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
        }];
        let characters: Vec<char> = output.chars().collect();
        for token_length in 1..=characters.len() {
            let mut parser = ToolCallParser::from_sampling(&sampling);
            let mut events: Vec<_> = characters
                .chunks(token_length)
                .flat_map(|token| parser.push_text(&String::from_iter(token)).unwrap())
                .collect();
            events.extend(parser.take_remainder().unwrap());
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
            "<tool_call>not JSON</tool_call> rest",
            r#"<tool_call>{"name":"turn_on","arguments":{"#,
            r#"{"name":"turn_on","arguments":3}"#,
        ] {
            assert_parsed(output, output, &[]);
        }
    }

    #[test]
    fn keys_beside_the_name_and_the_arguments_are_ignored() {
        let call = r#"{"id": 7, "name": "turn_on", "arguments": {"x": 1}, "note": ""}"#;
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
