//! Recognizes tool calls in a model's output: `<tool_call>{json}</tool_call>` anywhere, or a
//! whole answer of bare JSON. Output that is not a valid call stays text.

use kvmesh_engine::ToolCall;
use serde_json::{Value, json};

use super::AnswerEvent;
use super::text::find_partial_match;

const OPENING_TAG: &str = "<tool_call>";
const CLOSING_TAG: &str = "</tool_call>";

pub struct ToolCallParser {
    tool_names: Vec<String>,
    /// Output that may still become a call.
    buffered_text: String,
    has_output: bool,
    follows_call: bool,
}

impl ToolCallParser {
    pub fn new(tool_names: Vec<String>) -> Self {
        Self {
            tool_names,
            buffered_text: String::new(),
            has_output: false,
            follows_call: false,
        }
    }

    pub fn push_text(&mut self, text: &str) -> Vec<AnswerEvent> {
        self.buffered_text += text;
        let mut events = Vec::new();
        if self.tool_names.is_empty() {
            self.emit_text(self.buffered_text.len(), &mut events);
            return events;
        }
        let may_be_bare_json = matches!(
            self.buffered_text.trim_start().chars().next(),
            None | Some('{' | '[')
        );
        if !self.has_output && may_be_bare_json && !self.buffered_text.contains(OPENING_TAG) {
            return events;
        }
        while let Some(start) = self.buffered_text.find(OPENING_TAG) {
            self.emit_text(start, &mut events);
            let Some((call, end)) = self.find_tagged_call() else {
                return events;
            };
            match call {
                Some(call) => {
                    events.push(AnswerEvent::ToolCall(call));
                    self.buffered_text.drain(..end);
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
        events
    }

    /// Resolves the buffered output at the end of an answer.
    pub fn take_remainder(&mut self) -> Vec<AnswerEvent> {
        let calls = match self.buffered_text.strip_prefix(OPENING_TAG) {
            // Models often end the answer without the closing tag.
            Some(text) => serde_json::from_str(text)
                .ok()
                .and_then(convert_call)
                .map(|call| vec![call]),
            None => self.parse_bare_calls(),
        };
        let mut events = Vec::new();
        match calls {
            Some(calls) => events.extend(calls.into_iter().map(AnswerEvent::ToolCall)),
            None => self.emit_text(self.buffered_text.len(), &mut events),
        }
        events
    }

    /// Returns the call at the buffer's start, if valid, and its end. `None` means incomplete.
    fn find_tagged_call(&self) -> Option<(Option<ToolCall>, usize)> {
        self.buffered_text
            .match_indices(CLOSING_TAG)
            .find_map(|(index, _)| {
                match serde_json::from_str(&self.buffered_text[OPENING_TAG.len()..index]) {
                    // The tag may be inside a JSON string.
                    Err(error) if error.is_eof() => None,
                    result => Some((
                        result.ok().and_then(convert_call),
                        index + CLOSING_TAG.len(),
                    )),
                }
            })
    }

    /// Without tags, only the name of an offered tool distinguishes a call from a JSON answer.
    fn parse_bare_calls(&self) -> Option<Vec<ToolCall>> {
        let values = match serde_json::from_str(&self.buffered_text).ok()? {
            Value::Array(values) if !values.is_empty() => values,
            value => vec![value],
        };
        values
            .into_iter()
            .map(|value| convert_call(value).filter(|call| self.tool_names.contains(&call.name)))
            .collect()
    }

    fn emit_text(&mut self, end: usize, events: &mut Vec<AnswerEvent>) {
        let text: String = self.buffered_text.drain(..end).collect();
        let text = if self.follows_call {
            text.trim_start()
        } else {
            &text
        };
        if !text.is_empty() {
            self.has_output = true;
            self.follows_call = false;
            events.push(AnswerEvent::Text(text.to_owned()));
        }
    }
}

/// Decodes `arguments` if they are a string of JSON, as in OpenAI's API.
pub fn create_tool_call(name: String, arguments: Value) -> ToolCall {
    let arguments = match arguments {
        Value::Null => json!({}),
        Value::String(text) => serde_json::from_str(&text).unwrap_or(Value::String(text)),
        arguments => arguments,
    };
    ToolCall { name, arguments }
}

fn convert_call(value: Value) -> Option<ToolCall> {
    // Llama 3's chat template names the arguments `parameters`.
    let arguments = value
        .get("arguments")
        .or(value.get("parameters"))
        .cloned()
        .unwrap_or_default();
    Some(create_tool_call(
        value["name"].as_str()?.to_owned(),
        arguments,
    ))
    .filter(|call| call.arguments.is_object())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks the text and the calls' arguments for every token length.
    fn assert_parsed(output: &str, expected_text: &str, expected_arguments: &[Value]) {
        let characters: Vec<char> = output.chars().collect();
        for token_length in 1..=characters.len() {
            let mut parser = ToolCallParser::new(vec!["turn_on".into()]);
            let mut events: Vec<_> = characters
                .chunks(token_length)
                .flat_map(|token| parser.push_text(&String::from_iter(token)))
                .collect();
            events.extend(parser.take_remainder());
            let (mut text, mut arguments) = (String::new(), Vec::new());
            for event in events {
                match event {
                    AnswerEvent::Text(part) => text += &part,
                    AnswerEvent::ToolCall(call) => arguments.push(call.arguments),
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
            " [1] a < b <tool",
            "<tool_call>not JSON</tool_call> rest",
            r#"<tool_call>{"name":"turn_on","arguments":{"#,
            r#"{"name":"turn_on","arguments":3}"#,
        ] {
            assert_parsed(output, output, &[]);
        }
    }

    #[test]
    fn plain_text_is_not_delayed() {
        let mut parser = ToolCallParser::new(vec!["turn_on".into()]);
        assert_eq!(parser.push_text("It"), [AnswerEvent::Text("It".into())]);
    }
}
