//! Follows a whole answer byte by byte: its text, its calls with their tags, or its JSON.

use std::sync::Arc;

use kvmesh_engine::{OutputFormat, ToolCall, ToolSchema};
use serde_json::json;

use super::call_scanner::{CallScanner, MISSING_CALL_RULE, Scan};
use super::choice::{Choice, Refusal, SYNTAX_ERROR};
use super::json::{JsonParser, Subject};
use super::scalars::is_whitespace;
use super::schemas::{ANY_NODE, NodeId, Schemas};

const OPENING_TAG: &[u8] = ToolCall::OPENING_TAG.as_bytes();
const CLOSING_TAG: &[u8] = ToolCall::CLOSING_TAG.as_bytes();
/// Between two parts of JSON. Without a limit, a small model can write it until the token limit.
const MAX_SPACING_BYTES: usize = 256;

#[derive(Clone)]
enum Position {
    /// Of an answer that is either JSON or only calls.
    Start,
    /// In text, or in the tag of an answer without text.
    BeforeCall(CallScanner),
    /// After [`Choice::CallStart`] and a tag.
    BeforeCallJson,
    Call(JsonParser),
    AfterCallJson,
    /// Has the number of its bytes so far.
    ClosingTag(usize),
    Json(JsonParser),
    End,
}

#[derive(Clone)]
pub struct AnswerParser {
    schemas: Arc<Schemas>,
    format_root: Option<NodeId>,
    call_root: Option<NodeId>,
    allows_text: bool,
    /// The response would take JSON in the form of a call for a call.
    accepts_bare_call: bool,
    is_root_forced: bool,
    is_in_prefix: bool,
    has_call: bool,
    position: Position,
    /// The length of the whitespace and surplus brackets with which the answer ends, outside text.
    spacing_bytes: usize,
    /// What [`Self::take_text`] has not returned yet.
    text: Vec<u8>,
    /// What follows a tag in text, until it shows whether the tag starts a call.
    text_after_tag: Vec<u8>,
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
            call_root: tools.first().map(|tool| match tool.is_named {
                true => schemas.add_schema(&json!({"properties": {"name": {"const": tool.name}}})),
                false => ANY_NODE,
            }),
            schemas: Arc::new(schemas),
            allows_text,
            accepts_bare_call: accepts_bare_calls(format, tools),
            is_root_forced: false,
            is_in_prefix: false,
            has_call: false,
            position: match allows_text {
                true => Position::BeforeCall(CallScanner::default()),
                false => Position::Start,
            },
            spacing_bytes: 0,
            text: Vec::new(),
            text_after_tag: Vec::new(),
        }
    }

    /// Returns whether `prefix` can start the answer. A final tag is the client's request for a call.
    pub fn push_prefix(&mut self, prefix: &str) -> bool {
        self.is_in_prefix = true;
        let is_accepted = prefix.bytes().all(|byte| self.push_byte(byte).is_ok());
        self.is_in_prefix = false;
        match &mut self.position {
            Position::BeforeCall(scanner) if scanner.count_tags() > 0 => {
                self.position = Position::BeforeCallJson;
            }
            Position::Call(parser) | Position::Json(parser) => parser.is_in_prefix = false,
            _ => {}
        }
        self.text.clear();
        is_accepted
    }

    /// Returns the new part of the answer. Its JSON is converted, and spaced like `{"a": 1, "b": 2}`.
    pub fn take_text(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.text)
    }

    pub fn has_text(&self) -> bool {
        !self.text.is_empty()
    }

    pub fn get_json_parser(&self) -> Option<&JsonParser> {
        match &self.position {
            Position::Call(parser) | Position::Json(parser) => Some(parser),
            _ => None,
        }
    }

    pub fn get_json_parser_mut(&mut self) -> Option<&mut JsonParser> {
        match &mut self.position {
            Position::Call(parser) | Position::Json(parser) => Some(parser),
            _ => None,
        }
    }

    pub fn is_in_text(&self) -> bool {
        self.allows_text && matches!(self.position, Position::BeforeCall(_))
    }

    pub fn must_end(&self) -> bool {
        matches!(self.position, Position::End)
            || self.get_json_parser().is_some_and(JsonParser::must_end)
    }

    pub fn ends_with_spacing(&self) -> bool {
        self.spacing_bytes > 0
    }

    /// Whether the last byte has decided nothing yet, so that a choice may replace it.
    pub fn is_undecided(&self) -> bool {
        match &self.position {
            _ if self.ends_with_spacing() => true,
            Position::BeforeCall(scanner) => {
                !self.allows_text && scanner.count_pending_bytes() != OPENING_TAG.len()
            }
            Position::ClosingTag(_) => true,
            _ => self.get_json_parser().is_some_and(JsonParser::is_undecided),
        }
    }

    /// After a refusal, the parser serves only to describe it.
    pub fn push_byte(&mut self, byte: u8) -> Result<(), Refusal> {
        let is_after_json = matches!(self.position, Position::AfterCallJson)
            || self.get_json_parser().is_some_and(JsonParser::is_complete);
        let is_spacing = match &self.position {
            Position::BeforeCall(scanner) if self.allows_text && scanner.count_tags() == 0 => false,
            Position::Call(parser) | Position::Json(parser) if parser.is_in_string() => false,
            _ => is_whitespace(byte) || is_after_json && b"]}".contains(&byte),
        };
        self.spacing_bytes = if is_spacing {
            self.spacing_bytes + 1
        } else {
            0
        };
        if self.spacing_bytes <= MAX_SPACING_BYTES {
            return self.advance_position(byte);
        }
        self.check_end()
            .map_err(|_| Refusal::Error("the limit on whitespace"))?;
        self.position = Position::End;
        Ok(())
    }

    fn advance_position(&mut self, byte: u8) -> Result<(), Refusal> {
        let is_spacing = self.ends_with_spacing();
        self.position = match self.position {
            Position::Call(_) | Position::Json(_) => return self.push_json_byte(byte),
            Position::BeforeCall(_) => return self.scan_byte(byte),
            Position::End => return Ok(()),
            Position::Start | Position::BeforeCallJson | Position::AfterCallJson if is_spacing => {
                return Ok(());
            }
            Position::ClosingTag(0) if is_whitespace(byte) => return Ok(()),
            Position::Start => {
                self.position = match self.format_root {
                    Some(root) if byte != b'<' || self.call_root.is_none() => {
                        Position::Json(self.create_parser(root, Subject::Format))
                    }
                    _ => Position::BeforeCall(CallScanner::default()),
                };
                return self.advance_position(byte);
            }
            Position::BeforeCallJson if byte == b'{' => return self.start_call(),
            Position::BeforeCallJson => return Err(Refusal::Choice(Choice::CallStart)),
            Position::AfterCallJson => match byte {
                b'{' => {
                    self.text.extend([CLOSING_TAG, OPENING_TAG].concat());
                    return self.start_call();
                }
                b'<' => Position::ClosingTag(1),
                // A mask would drop further arguments or calls.
                b',' | b'"' | b'[' => return Err(SYNTAX_ERROR),
                _ => return Err(Refusal::Choice(Choice::Delimiter)),
            },
            Position::ClosingTag(1) if byte == OPENING_TAG[1] => {
                self.finish_call();
                self.scan_byte(OPENING_TAG[0])?;
                return self.scan_byte(byte);
            }
            Position::ClosingTag(length) if byte != CLOSING_TAG[length] => {
                return Err(Refusal::Choice(Choice::Delimiter));
            }
            Position::ClosingTag(length) if length + 1 == CLOSING_TAG.len() => {
                self.finish_call();
                return Ok(());
            }
            Position::ClosingTag(length) => Position::ClosingTag(length + 1),
        };
        Ok(())
    }

    fn scan_byte(&mut self, byte: u8) -> Result<(), Refusal> {
        let Position::BeforeCall(scanner) = &mut self.position else {
            unreachable!("the position is before a call");
        };
        if self.call_root.is_none() {
            self.text.push(byte);
            return Ok(());
        }
        let (old_tag_count, old_length) = (scanner.count_tags(), scanner.count_pending_bytes());
        let scan = scanner.push_byte(byte);
        let (tag_count, length) = (scanner.count_tags(), scanner.count_pending_bytes());
        let is_markup = length > old_length || old_length == 0 && is_whitespace(byte);
        match scan {
            Scan::CallStart => return self.start_call(),
            // A model that has repeated the tag often repeats it until the token limit.
            _ if tag_count > 1 => self.position = Position::BeforeCallJson,
            Scan::MissingCall if self.allows_text || byte == b'[' => {
                return Err(Refusal::Error(MISSING_CALL_RULE));
            }
            _ if self.allows_text => {
                self.text_after_tag.push(byte);
                if old_tag_count == 0 || tag_count == 0 {
                    self.text.append(&mut self.text_after_tag);
                }
            }
            _ if is_markup && tag_count > old_tag_count => self.text.extend(OPENING_TAG),
            _ if is_markup => {}
            _ if old_tag_count == 0 && self.has_call && byte == b'{' => {
                self.text.extend(OPENING_TAG);
                return self.start_call();
            }
            _ if old_tag_count == 0 && self.has_call => self.position = Position::End,
            _ => return Err(self.refuse_missing_call()),
        }
        Ok(())
    }

    /// In an answer without text.
    fn refuse_missing_call(&self) -> Refusal {
        match self.format_root.is_none() && !self.has_call {
            true => Refusal::Choice(Choice::CallStart),
            false => Refusal::Error(MISSING_CALL_RULE),
        }
    }

    fn create_parser(&self, root: NodeId, subject: Subject) -> JsonParser {
        let mut parser = JsonParser::new(self.schemas.clone(), root, subject);
        parser.is_in_prefix = self.is_in_prefix;
        parser
    }

    fn start_call(&mut self) -> Result<(), Refusal> {
        let root = self.call_root.unwrap_or(ANY_NODE);
        self.text_after_tag.clear();
        self.position = Position::Call(self.create_parser(root, Subject::Call));
        self.push_json_byte(b'{')
    }

    fn finish_call(&mut self) {
        self.text.extend(CLOSING_TAG);
        self.position = Position::BeforeCall(CallScanner::default());
    }

    fn push_json_byte(&mut self, byte: u8) -> Result<(), Refusal> {
        let is_call = matches!(self.position, Position::Call(_));
        let (Position::Call(parser) | Position::Json(parser)) = &mut self.position else {
            unreachable!("the position is within JSON");
        };
        parser.push_byte(byte)?;
        parser.writer.move_text(&mut self.text);
        // The prompt's only example of JSON may be a call.
        if self.is_root_forced
            && self.accepts_bare_call
            && parser.has_root_key("name")
            && (parser.has_root_key("arguments") || parser.has_root_key("parameters"))
        {
            return Err(Refusal::Error(
                "the rule that only the model starts a call; it preferred text to JSON",
            ));
        }
        if is_call && parser.is_complete() {
            (self.position, self.has_call) = (Position::AfterCallJson, true);
        }
        Ok(())
    }

    /// Checks a token without text, such as the end of the answer.
    pub fn check_end(&self) -> Result<(), Refusal> {
        match &self.position {
            Position::Call(parser) | Position::Json(parser) => parser.check_end(),
            Position::Start => match self.format_root {
                Some(root) => self.create_parser(root, Subject::Format).check_end(),
                None => Err(self.refuse_missing_call()),
            },
            Position::BeforeCall(scanner) => match (scanner.count_tags(), self.allows_text) {
                (0, true) => Ok(()),
                (0, false) if self.has_call => Ok(()),
                (_, true) => Err(Refusal::Error(MISSING_CALL_RULE)),
                (_, false) => Err(self.refuse_missing_call()),
            },
            Position::BeforeCallJson => Err(Refusal::Choice(Choice::CallStart)),
            // Models often omit the last closing tag.
            Position::AfterCallJson | Position::ClosingTag(_) | Position::End => Ok(()),
        }
    }

    /// Restricts the next bytes to `choice`. The parser is before the bytes that it replaces.
    pub fn start_choice(&mut self, choice: Choice) -> Result<(), Refusal> {
        if let (Position::Start, Some(root)) = (&self.position, self.format_root) {
            self.position = Position::Json(self.create_parser(root, Subject::Format));
        }
        match &mut self.position {
            Position::Call(parser) | Position::Json(parser) => {
                self.is_root_forced |= choice == Choice::Opening;
                parser.start_choice(choice)?;
                parser.writer.move_text(&mut self.text);
            }
            Position::BeforeCall(scanner) if scanner.count_tags() > 0 => {
                self.position = Position::BeforeCallJson;
            }
            Position::AfterCallJson => self.position = Position::ClosingTag(0),
            _ => {}
        }
        Ok(())
    }
}

/// Whether an answer of only JSON can be a call. With a schema, such JSON is data.
pub fn accepts_bare_calls(format: &OutputFormat, tools: &[ToolSchema]) -> bool {
    !matches!(format, OutputFormat::JsonSchema(_))
        && !tools.is_empty()
        && !tools.iter().any(|tool| tool.is_strict)
}
