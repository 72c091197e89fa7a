//! Reads one JSON value byte by byte, as the model writes it, and writes it for the client.

mod members;
mod values;

use std::sync::Arc;

use super::choice::{Choice, Refusal, SYNTAX_ERROR};
use super::containers::{Container, Matches};
use super::scalars::{NumberPart, OpenString, is_whitespace};
use super::schemas::{NodeId, Schemas};
use super::writer::JsonWriter;

/// The client and the repetition detector do not see a value that may be converted or is omitted.
const MAX_UNSENT_BYTES: usize = 2048;
/// Of one object in a format. Each costs the time to generate its omitted value.
const MAX_UNDECLARED_KEYS: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub enum Subject {
    /// The model may not have seen its schema, so each [`Choice`] applies.
    Format,
    /// Has no schema, except for the name of a named `tool_choice`.
    Call,
    /// Of a finished call. They are only converted.
    Arguments,
}

#[derive(Clone)]
enum Position {
    BeforeValue,
    /// After [`Choice::Opening`].
    BeforeOpening,
    String(OpenString),
    /// One that needs no conversion.
    Number(NumberPart),
    /// Any other value without quotes or brackets.
    Word,
    AfterValue,
    BeforeKey,
    Key(OpenString),
    BeforeColon,
    /// Nothing after the root can change it any more.
    End,
}

/// A value whose opening was forced.
#[derive(Clone)]
struct ForcedValue {
    /// The number of containers around it.
    depth: usize,
    /// It is `null` or `[]`, or has a string or a number that the prompt must have.
    has_evidence: bool,
}

#[derive(Clone)]
pub struct JsonParser {
    schemas: Arc<Schemas>,
    subject: Subject,
    containers: Vec<Container>,
    /// Of the value that starts, or is open, within the last container.
    matches: Matches,
    position: Position,
    /// Of the open number or word.
    word: Vec<u8>,
    started_value_count: usize,
    /// The root is a number, a word or a free string, which text on its line would continue.
    is_root_scalar: bool,
    forced_value: Option<ForcedValue>,
    /// The strings and numbers of forced values, until the caller has found them in the prompt.
    pub unverified_texts: Vec<String>,
    /// The client has written the current byte, so it must need no conversion.
    pub is_in_prefix: bool,
    pub writer: JsonWriter,
}

impl JsonParser {
    pub fn new(schemas: Arc<Schemas>, root: NodeId, subject: Subject) -> Self {
        Self {
            matches: Matches::from_node(&schemas, root),
            schemas,
            subject,
            containers: Vec::new(),
            position: Position::BeforeValue,
            word: Vec::new(),
            started_value_count: 0,
            is_root_scalar: false,
            forced_value: None,
            unverified_texts: Vec::new(),
            is_in_prefix: false,
            writer: JsonWriter::default(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.containers.is_empty() && matches!(self.position, Position::AfterValue | Position::End)
    }

    pub fn must_end(&self) -> bool {
        matches!(self.position, Position::End)
    }

    pub fn count_started_values(&self) -> usize {
        self.started_value_count
    }

    pub fn has_root_key(&self, key: &str) -> bool {
        let mut keys = self.containers.iter().take(1).flat_map(|root| &root.keys);
        keys.any(|other| **other == *key)
    }

    pub fn is_in_string(&self) -> bool {
        matches!(self.position, Position::String(_) | Position::Key(_))
    }

    /// Whether a choice may still replace the last byte.
    pub fn is_undecided(&self) -> bool {
        match &self.position {
            Position::String(string) | Position::Key(string) => {
                string.constants.is_some() && !string.is_empty()
            }
            Position::Word => self.must_be_literal(),
            _ => false,
        }
    }

    /// Returns the JSON pointer of the last value that was started.
    pub fn format_path(&self) -> String {
        let format_segment = |container: &Container| match container.keys.last() {
            Some(key) => format!("/{}", key.replace('~', "~0").replace('/', "~1")),
            None if container.is_object => String::new(),
            None => format!("/{}", container.member_count),
        };
        self.containers.iter().map(format_segment).collect()
    }

    /// Precedes the bytes of each token that the model prefers.
    pub fn start_token(&mut self) {
        if let Position::String(string) | Position::Key(string) = &mut self.position {
            string.start_token();
        }
    }

    /// After a refusal, only [`Self::format_path`] may be called.
    pub fn push_byte(&mut self, byte: u8) -> Result<(), Refusal> {
        self.advance_position(byte)?;
        if self.is_in_prefix {
            self.writer.send_pending_text();
        }
        let is_limited = self.subject != Subject::Arguments;
        if is_limited && self.writer.count_unsent_bytes() > MAX_UNSENT_BYTES {
            return Err(Refusal::Error(
                "the limit on the length of a value that does not fit",
            ));
        }
        Ok(())
    }

    fn advance_position(&mut self, byte: u8) -> Result<(), Refusal> {
        match self.position {
            Position::String(_) => self.push_string_byte(byte),
            Position::Key(_) => self.push_key_byte(byte),
            Position::Number(_) | Position::Word => match self.push_word_byte(byte)? {
                true => Ok(()),
                false => self.advance_position(byte),
            },
            Position::End if self.is_in_prefix && !is_whitespace(byte) => Err(SYNTAX_ERROR),
            Position::End => Ok(()),
            Position::AfterValue if self.containers.is_empty() => self.push_trailing_byte(byte),
            _ if is_whitespace(byte) => Ok(()),
            Position::BeforeOpening => self.start_value(byte),
            Position::BeforeValue if self.containers.is_empty() => self.start_value(byte),
            _ if byte == b']' || byte == b'}' => self.close_container(byte == b'}'),
            Position::BeforeValue => self.start_value(byte),
            Position::AfterValue => self.push_separator(byte),
            Position::BeforeKey => self.start_key(byte),
            Position::BeforeColon => self.push_colon(byte),
        }
    }

    /// Ends the answer after its root, unless the model continues that value or starts another.
    fn push_trailing_byte(&mut self, byte: u8) -> Result<(), Refusal> {
        match (byte, self.is_root_scalar) {
            (b'\n', true) => self.position = Position::End,
            (b' ' | b'\t' | b'\r', _) | (b'\n' | b']' | b'}', false) => {}
            (_, true) => return Err(SYNTAX_ERROR),
            (b',' | b'[' | b'{', false) => {
                return Err(Refusal::Error("the rule that the answer is one JSON value"));
            }
            _ if self.is_in_prefix => return Err(SYNTAX_ERROR),
            _ => self.position = Position::End,
        }
        Ok(())
    }

    /// Checks a token without text, such as the end of the answer.
    pub fn check_end(&self) -> Result<(), Refusal> {
        let (is_root, is_format) = (self.containers.is_empty(), self.subject == Subject::Format);
        let choice = match &self.position {
            Position::Number(part) if !part.is_complete() => None,
            Position::Number(_) | Position::AfterValue | Position::End if is_root => return Ok(()),
            Position::Word if self.is_root_literal() => return Ok(()),
            Position::Word if is_root => Some(Choice::ScalarEnd(b'\n')),
            Position::Number(_) | Position::Word | Position::AfterValue => Some(Choice::Closing),
            Position::BeforeValue => self.can_force_root().then_some(Choice::Opening),
            Position::BeforeOpening => Some(Choice::Opening),
            Position::BeforeKey => is_format.then_some(Choice::Closing),
            Position::BeforeColon => is_format.then_some(Choice::Delimiter),
            Position::String(string) if self.is_boolean_sentence(string) => {
                Some(Choice::ScalarEnd(b'"'))
            }
            Position::String(string) => {
                self.can_choose_constant(string).then_some(Choice::Constant)
            }
            Position::Key(string) => self.can_choose_key(string).then_some(Choice::RequiredKey),
            Position::End => None,
        };
        Err(choice.map_or(SYNTAX_ERROR, Refusal::Choice))
    }

    /// Restricts the next bytes to `choice`. The parser is before the bytes that it replaces.
    pub fn start_choice(&mut self, choice: Choice) -> Result<(), Refusal> {
        match (choice, &mut self.position) {
            (Choice::Opening, _) => self.force_opening(),
            (Choice::Constant, Position::String(string)) => string.start_choice(),
            (Choice::RequiredKey, Position::Key(string)) => {
                string.constants = self.containers.last().map(Container::list_missing_keys);
                string.start_choice();
            }
            (Choice::Closing, position) => {
                if matches!(position, Position::Number(_) | Position::Word) {
                    self.finish_word()?;
                }
                self.get_container().is_closing = true;
            }
            (Choice::ScalarEnd(byte), _) => self.push_byte(byte)?,
            _ => {}
        }
        Ok(())
    }

    /// The caller restores the position if the string continues.
    fn take_string(&mut self) -> OpenString {
        match &mut self.position {
            Position::String(string) | Position::Key(string) => std::mem::take(string),
            _ => unreachable!("the position is within a string"),
        }
    }

    fn get_container(&mut self) -> &mut Container {
        let container = self.containers.last_mut();
        container.expect("the position is within a container")
    }

    fn finish_value(&mut self, may_continue: bool) -> Result<(), Refusal> {
        let depth = self.containers.len();
        let forced_value = self.forced_value.take_if(|value| value.depth == depth);
        if forced_value.is_some_and(|value| !value.has_evidence) {
            return Err(Refusal::Error(
                "the rule \"type\", and has no string or number of the prompt in that type",
            ));
        }
        self.position = Position::AfterValue;
        let is_sent = self.writer.finish_value(depth);
        if let Some(container) = self.containers.last_mut() {
            container.may_continue_value = may_continue;
            if is_sent {
                container.add_member(&self.matches);
            } else if !self.writer.is_omitting() && container.undeclared_key_count > 0 {
                container.is_closing = container.has_all_declared_keys()
                    || container.undeclared_key_count >= MAX_UNDECLARED_KEYS;
            }
        }
        Ok(())
    }
}
