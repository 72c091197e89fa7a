//! Follows a whole answer byte by byte: its text, its calls with their tags, or its JSON.

use std::sync::Arc;

use kvmesh_engine::{OutputFormat, ToolCall, ToolSchema};
use serde_json::json;

use super::json::{JsonParser, Refusal, SYNTAX_RULE, is_whitespace};
use super::scalars::NumberPart;
use super::schemas::{NodeId, Schemas};

const OPENING_TAG: &[u8] = ToolCall::OPENING_TAG.as_bytes();
const CLOSING_TAG: &[u8] = ToolCall::CLOSING_TAG.as_bytes();
/// Between two parts of JSON. Without a limit, a small model can write it until the token limit.
const MAX_WHITESPACE_BYTES: usize = 80;

#[derive(Clone)]
enum Position {
    /// Has the length of the opening tag's prefix with which the text ends.
    Text(usize),
    /// Of an answer that is either JSON or only calls.
    Start,
    /// Has the number of its bytes so far.
    OpeningTag(usize),
    /// After a tag in text, which the model may only have mentioned.
    BeforeOptionalCall,
    Call(JsonParser),
    ClosingTag(usize),
    /// In an answer of only calls.
    AfterCall,
    Json(JsonParser),
    End,
}

#[derive(Clone)]
pub struct AnswerParser {
    schemas: Arc<Schemas>,
    format_root: Option<NodeId>,
    call_root: Option<NodeId>,
    allows_text: bool,
    position: Position,
    /// The length of the whitespace with which the answer ends, outside text and strings.
    whitespace_bytes: usize,
    /// What [`Self::take_text`] has not returned yet.
    text: Vec<u8>,
    /// A comma joins `text` only once a member follows it.
    has_pending_comma: bool,
    /// An open string in place of a number. It joins `text` once it is complete.
    quoted_number: Vec<u8>,
}

impl AnswerParser {
    pub fn new(format: &OutputFormat, tools: &[ToolSchema]) -> Self {
        let mut schemas = Schemas::new();
        let allows_text = *format == OutputFormat::Text;
        Self {
            format_root: match format {
                OutputFormat::Text | OutputFormat::ToolCalls => None,
                OutputFormat::Json => Some(schemas.add_schema(&json!({"type": "object"}))),
                OutputFormat::JsonSchema(schema) => Some(schemas.add_schema(schema)),
            },
            call_root: (!tools.is_empty()).then(|| schemas.add_calls(tools)),
            schemas: Arc::new(schemas),
            allows_text,
            position: match allows_text {
                true => Position::Text(0),
                false => Position::Start,
            },
            whitespace_bytes: 0,
            text: Vec::new(),
            has_pending_comma: false,
            quoted_number: Vec::new(),
        }
    }

    /// Returns whether `prefix` can start the answer. A final tag is the client's request for a call.
    pub fn push_prefix(&mut self, prefix: &str) -> bool {
        // A quote that the client has written cannot be omitted.
        let is_accepted = prefix
            .bytes()
            .all(|byte| self.push_byte(byte).is_ok() && self.quoted_number.is_empty());
        if matches!(self.position, Position::BeforeOptionalCall) {
            self.position = self.start_call();
        }
        self.text.clear();
        self.has_pending_comma = false;
        is_accepted
    }

    /// Returns the new part of the answer. Its JSON is spaced like `{"a": 1, "b": 2}`, has no
    /// trailing comma and no quotes around a number, and has escapes for the control characters in strings.
    pub fn take_text(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.text)
    }

    pub fn get_json_parser(&self) -> Option<&JsonParser> {
        match &self.position {
            Position::Call(parser) | Position::Json(parser) => Some(parser),
            _ => None,
        }
    }

    pub fn is_in_text(&self) -> bool {
        matches!(
            self.position,
            Position::Text(_) | Position::BeforeOptionalCall
        )
    }

    fn is_in_string(&self) -> bool {
        self.get_json_parser().is_some_and(JsonParser::is_in_string)
    }

    fn is_in_quoted_number(&self) -> bool {
        self.get_json_parser()
            .is_some_and(JsonParser::is_in_quoted_number)
    }

    fn is_in_free_value(&self) -> bool {
        self.get_json_parser()
            .is_some_and(JsonParser::is_in_free_value)
    }

    pub fn must_end(&self) -> bool {
        matches!(self.position, Position::End)
    }

    /// Models often omit the last closing tag.
    pub fn can_end(&self) -> bool {
        self.is_in_text()
            || matches!(
                self.position,
                Position::ClosingTag(0) | Position::AfterCall | Position::End
            )
    }

    pub fn ends_with_whitespace(&self) -> bool {
        self.whitespace_bytes > 0
    }

    /// Whether the last byte has decided nothing yet, so that a choice may replace it.
    pub fn is_undecided(&self) -> bool {
        self.ends_with_whitespace()
            || matches!(
                self.position,
                Position::OpeningTag(_) | Position::ClosingTag(1..)
            )
            || self.get_json_parser().is_some_and(JsonParser::is_in_choice)
    }

    /// After a refusal, the parser serves only to describe it.
    pub fn push_byte(&mut self, byte: u8) -> Result<(), Refusal> {
        if byte < b' ' && self.is_in_string() && self.is_in_free_value() {
            let json = json!(char::from(byte)).to_string();
            let mut escape = json.trim_matches('"').bytes();
            return escape.try_for_each(|byte| self.push_byte(byte));
        }
        let is_between_strings = self.get_json_parser().is_some() && !self.is_in_string();
        let is_spacing = is_whitespace(byte) && !self.is_in_string() && !self.is_in_text();
        self.whitespace_bytes = if is_spacing {
            self.whitespace_bytes + 1
        } else {
            0
        };
        self.advance_position(byte)?;
        if self.whitespace_bytes > MAX_WHITESPACE_BYTES {
            return Err(Refusal::Choice);
        }
        if is_spacing {
            return Ok(());
        }
        if std::mem::take(&mut self.has_pending_comma) && !b"]}".contains(&byte) {
            self.text.extend(b", ");
        }
        match byte {
            b',' if is_between_strings => self.has_pending_comma = true,
            b':' if is_between_strings => self.text.extend(b": "),
            _ if self.is_in_quoted_number() => self.quoted_number.push(byte),
            _ if !self.quoted_number.is_empty() => self.finish_quoted_number(),
            _ => self.text.push(byte),
        }
        Ok(())
    }

    /// A string that is no number stays a string, which the validator refuses.
    fn finish_quoted_number(&mut self) {
        let mut string = std::mem::take(&mut self.quoted_number);
        if NumberPart::is_number(&string[1..]) {
            self.text.extend(&string[1..]);
        } else {
            string.push(b'"');
            self.text.extend(string);
        }
    }

    fn advance_position(&mut self, byte: u8) -> Result<(), Refusal> {
        self.position = match self.position {
            Position::Call(ref mut parser) | Position::Json(ref mut parser) => {
                parser.push_byte(byte)?;
                self.finish_complete_json();
                return Ok(());
            }
            Position::Start
            | Position::BeforeOptionalCall
            | Position::ClosingTag(0)
            | Position::AfterCall
                if is_whitespace(byte) =>
            {
                return Ok(());
            }
            Position::Text(length) if OPENING_TAG[length] == byte => match length + 1 {
                length if length == OPENING_TAG.len() => Position::BeforeOptionalCall,
                length => Position::Text(length),
            },
            Position::BeforeOptionalCall if byte == b'{' => {
                self.position = self.start_call();
                return self.advance_position(byte);
            }
            Position::Text(_) | Position::BeforeOptionalCall => {
                Position::Text(usize::from(byte == OPENING_TAG[0]))
            }
            Position::Start | Position::AfterCall
                if byte == OPENING_TAG[0] && self.call_root.is_some() =>
            {
                Position::OpeningTag(1)
            }
            Position::Start => {
                self.position = self.start_json().ok_or(Refusal::Choice)?;
                return self.advance_position(byte);
            }
            Position::OpeningTag(length) if OPENING_TAG[length] == byte => match length + 1 {
                length if length == OPENING_TAG.len() => self.start_call(),
                length => Position::OpeningTag(length),
            },
            Position::ClosingTag(length) if CLOSING_TAG[length] == byte => match length + 1 {
                length if length < CLOSING_TAG.len() => Position::ClosingTag(length),
                _ if self.allows_text => Position::Text(0),
                _ => Position::AfterCall,
            },
            _ => return Err(self.classify_refusal()),
        };
        Ok(())
    }

    /// For a token without text, or for a byte outside JSON.
    pub fn classify_refusal(&self) -> Refusal {
        match &self.position {
            Position::Call(parser) | Position::Json(parser) => parser.classify_refusal(None),
            // Completing the tag would force a call that the client has not required.
            Position::OpeningTag(_) if self.format_root.is_some() => Refusal::Error(SYNTAX_RULE),
            _ => Refusal::Choice,
        }
    }

    /// Prepares the choice after `refused_byte`, which starts no call unless one is required.
    pub fn restrict_choice(&mut self, refused_byte: Option<u8>) {
        match &mut self.position {
            Position::Call(parser) | Position::Json(parser) => {
                parser.restrict_choice(refused_byte);
                self.finish_complete_json();
            }
            Position::Start => self.position = self.start_json().unwrap_or(Position::OpeningTag(0)),
            Position::AfterCall => self.position = Position::End,
            _ => {}
        }
    }

    fn start_json(&self) -> Option<Position> {
        let parser = JsonParser::new(self.schemas.clone(), self.format_root?);
        Some(Position::Json(parser))
    }

    fn start_call(&self) -> Position {
        self.call_root.map_or(Position::Text(0), |root| {
            Position::Call(JsonParser::for_call(self.schemas.clone(), root))
        })
    }

    fn finish_complete_json(&mut self) {
        match &self.position {
            Position::Call(parser) if parser.is_complete() => {
                self.position = Position::ClosingTag(0)
            }
            Position::Json(parser) if parser.is_complete() => self.position = Position::End,
            _ => {}
        }
    }
}
