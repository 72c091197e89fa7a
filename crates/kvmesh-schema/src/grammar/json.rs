//! Follows one JSON value through its syntax and its schema, byte by byte.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::alternatives::{Alternative, Alternatives, Intersection, MAX_EXPANDED_SIZE, merge_sets};
use super::scalars::{NumberPart, OpenString};
use super::schemas::{Node, NodeId, Schemas, Types};

/// serde_json parses no deeper value.
const MAX_DEPTH: usize = 127;
pub const SYNTAX_RULE: &str = "JSON's syntax";

/// What follows if the model prefers a byte that the grammar does not allow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Refusal {
    /// The model selects among the allowed tokens.
    Choice,
    /// Any other byte would change what the model wrote. Has the violated rule.
    Error(&'static str),
}

#[derive(Clone)]
enum Position {
    BeforeValue,
    String(OpenString),
    Number(NumberPart),
    /// Has the remaining bytes.
    Literal(&'static [u8]),
    /// After a free string or a number, which the model may consider unfinished: the quote may be
    /// part of the text, and `5` may start `5 * 60`.
    AfterScalar,
    AfterValue,
    /// Has the allowed keys, or `None` for any.
    BeforeKey(Option<Arc<[Arc<str>]>>),
    Key(OpenString),
    BeforeColon,
}

/// A value's alternatives, and the indices of those that fit its text so far.
#[derive(Clone)]
struct Matches {
    alternatives: Arc<Alternatives>,
    indices: Arc<[usize]>,
}

impl Matches {
    fn new(alternatives: Alternatives) -> Self {
        Self {
            indices: (0..alternatives.items.len()).collect(),
            alternatives: Arc::new(alternatives),
        }
    }

    fn iter(&self) -> impl Iterator<Item = &Alternative> {
        let indices = self.indices.iter();
        indices.map(|&index| &self.alternatives.items[index])
    }

    /// Returns whether any remains.
    fn retain(&mut self, is_match: impl Fn(&Alternative) -> bool) -> bool {
        let indices = self.indices.iter().copied();
        self.indices = indices
            .filter(|&index| is_match(&self.alternatives.items[index]))
            .collect();
        !self.indices.is_empty()
    }
}

/// An open object or array.
#[derive(Clone)]
struct Container {
    matches: Matches,
    is_object: bool,
    keys: Vec<Arc<str>>,
    finished_value_count: usize,
    is_last_value_number: bool,
    /// The model has tried to close it, so only required keys may follow.
    is_closing: bool,
}

impl Container {
    fn has_required_keys(&self, alternative: &Alternative) -> bool {
        let mut required_keys = alternative.required_keys.iter();
        !self.is_object || required_keys.all(|key| self.keys.contains(key))
    }

    fn can_close(&self) -> bool {
        self.matches.iter().any(|item| self.has_required_keys(item))
    }

    /// Returns `None` if any key is allowed.
    fn list_next_keys(&self) -> Option<Arc<[Arc<str>]>> {
        if self.is_closing {
            return Some(self.list_missing_keys());
        }
        let keys = merge_sets(self.matches.iter().map(|item| item.keys.as_ref()))?;
        Some(self.remove_present_keys(keys))
    }

    /// Returns the required keys without which it cannot close.
    fn list_missing_keys(&self) -> Arc<[Arc<str>]> {
        if self.can_close() {
            return Arc::default();
        }
        let keys = self.matches.iter().flat_map(|item| &item.required_keys);
        self.remove_present_keys(keys.cloned().collect())
    }

    fn remove_present_keys(&self, mut keys: BTreeSet<Arc<str>>) -> Arc<[Arc<str>]> {
        for key in &self.keys {
            keys.remove(key);
        }
        keys.into_iter().collect()
    }
}

#[derive(Clone)]
pub struct JsonParser {
    schemas: Arc<Schemas>,
    containers: Vec<Container>,
    /// Of the value that starts, or is open, within the last container.
    matches: Matches,
    position: Position,
    /// The prompt has a tool's schema, so a key outside it is no guess at an optional one.
    is_call: bool,
}

impl JsonParser {
    pub fn for_call(schemas: Arc<Schemas>, root: NodeId) -> Self {
        Self {
            is_call: true,
            ..Self::new(schemas, root)
        }
    }

    pub fn new(schemas: Arc<Schemas>, root: NodeId) -> Self {
        let intersections = [(0, Intersection::from_node(root))];
        let alternatives = Alternatives::expand(&schemas, &intersections, MAX_EXPANDED_SIZE);
        Self {
            schemas,
            containers: Vec::new(),
            matches: Matches::new(alternatives),
            position: Position::BeforeValue,
            is_call: false,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.containers.is_empty() && matches!(self.position, Position::AfterValue)
    }

    /// Whether the last byte belongs to a string or a number that only the model determines.
    pub fn is_in_free_value(&self) -> bool {
        match &self.position {
            Position::String(string) | Position::Key(string) => string.is_free(),
            position => matches!(position, Position::Number(_)),
        }
    }

    /// Whether the last byte starts or continues one of several choices.
    pub fn is_in_choice(&self) -> bool {
        match &self.position {
            Position::String(string) | Position::Key(string) => !string.is_free(),
            position => matches!(position, Position::Literal(_)),
        }
    }

    /// Whether the model has opened a string where the schema allows only a number instead.
    pub fn is_in_quoted_number(&self) -> bool {
        matches!(self.position, Position::String(_)) && !self.allows_type(Types::STRING)
    }

    fn allows_type(&self, types: Types) -> bool {
        self.matches.iter().any(|item| item.types.contains(types))
    }

    /// Whether a character of a string may follow.
    pub fn is_in_string(&self) -> bool {
        matches!(&self.position, Position::String(string) | Position::Key(string) if !string.is_in_escape())
    }

    /// Returns the JSON pointer of the last value that was started.
    pub fn format_path(&self) -> String {
        let format_segment = |container: &Container| match container.keys.last() {
            Some(key) => format!("/{}", key.replace('~', "~0").replace('/', "~1")),
            None if container.is_object => String::new(),
            None => format!("/{}", container.finished_value_count),
        };
        self.containers.iter().map(format_segment).collect()
    }

    /// After a refusal, only [`Self::format_path`] may be called.
    pub fn push_byte(&mut self, byte: u8) -> Result<(), Refusal> {
        let ends_number = matches!(self.position, Position::Number(part) if part.is_complete() && part.advance(byte).is_none());
        if ends_number {
            self.finish_value(Position::AfterScalar);
        }
        let refusal = self.classify_refusal(Some(byte));
        let is_accepted = match &mut self.position {
            Position::String(string) | Position::Key(string)
                if byte != b'"' || string.is_in_escape() =>
            {
                string.push_byte(byte)
            }
            Position::String(string) => {
                let (text, is_free) = (string.finish().ok_or(refusal)?, string.is_free());
                self.finish_string(&text, is_free)
            }
            Position::Key(string) => {
                let key = string.finish().ok_or(refusal)?;
                self.finish_key(key)?;
                true
            }
            Position::Number(part) => part.advance(byte).map(|next| *part = next).is_some(),
            Position::Literal(bytes) => {
                *bytes = bytes.strip_prefix(&[byte]).ok_or(refusal)?;
                if bytes.is_empty() {
                    self.finish_value(Position::AfterValue);
                }
                true
            }
            // Ends a scalar that is the whole answer.
            Position::AfterScalar if byte == b'\n' && self.containers.is_empty() => false,
            _ if is_whitespace(byte) => true,
            _ if byte == b']' || byte == b'}' => self.close_container(byte == b'}'),
            Position::BeforeValue => self.start_value(byte)?,
            // Only the next byte shows whether a comma is part of a number, as in 1,500.
            Position::AfterScalar | Position::AfterValue => {
                byte == b',' && !self.containers.is_empty() && (self.start_member() || ends_number)
            }
            Position::BeforeKey(keys) => {
                let has_key = keys.as_ref().is_none_or(|keys| !keys.is_empty());
                // With all required keys present, a choice could only invent an optional argument.
                let is_free =
                    self.is_call && self.containers.last().is_some_and(Container::can_close);
                self.position = Position::Key(OpenString::new(keys.take().filter(|_| !is_free)));
                byte == b'"' && has_key
            }
            Position::BeforeColon => byte == b':' && self.expect_value(),
        };
        is_accepted.then_some(()).ok_or(refusal)
    }

    /// `byte` is `None` for a token without text, such as the end of the answer.
    pub fn classify_refusal(&self, byte: Option<u8>) -> Refusal {
        // The client of a tool that is not strict has asked for no choice.
        let mut root_matches = self
            .containers
            .iter()
            .take(1)
            .flat_map(|root| root.matches.iter());
        let offers_choice = !root_matches.any(|item| item.is_fallback);
        let container = self.containers.last();
        let is_after_number = container.is_some_and(|container| container.is_last_value_number);
        let is_closing_byte = matches!(byte, None | Some(b']' | b'}'));
        let is_choice = match &self.position {
            Position::String(string) | Position::Key(string) => !string.is_free(),
            Position::Number(part) => part.is_complete() && byte.is_none(),
            Position::AfterScalar if container.is_none() => matches!(byte, None | Some(b'\n')),
            Position::AfterScalar => is_closing_byte || byte == Some(b','),
            Position::AfterValue => offers_choice || is_closing_byte || byte == Some(b'<'),
            // The comma was part of a number, as in 1,500.
            Position::BeforeKey(_) if is_after_number && matches!(byte, Some(b'0'..=b'9')) => false,
            // A value that the model has omitted would be invented, unless only a choice is allowed.
            Position::BeforeValue if is_closing_byte && container.is_some() => {
                let is_in_object = container.is_some_and(|container| container.is_object);
                offers_choice && is_in_object && !self.allows_type(Types::NULL)
            }
            // The next best token could turn .5 into 5.
            Position::BeforeValue if byte == Some(b'.') && self.allows_type(Types::NUMBER) => false,
            _ => offers_choice,
        };
        match is_choice {
            true => Refusal::Choice,
            false => Refusal::Error(SYNTAX_RULE),
        }
    }

    /// Prepares the choice after `refused_byte`: a value that the model has ended cannot continue,
    /// and only required keys follow a refused end of a container, or replace a key of a call.
    pub fn restrict_choice(&mut self, refused_byte: Option<u8>) {
        match self.position {
            Position::Number(_) => self.finish_value(Position::AfterValue),
            Position::AfterScalar => self.position = Position::AfterValue,
            _ => {}
        }
        let Some(container) = self.containers.last_mut() else {
            return;
        };
        let is_closing_byte = matches!(refused_byte, None | Some(b']' | b'}'));
        match &mut self.position {
            Position::AfterValue if is_closing_byte || refused_byte == Some(b'<') => {
                container.is_closing = true;
            }
            Position::BeforeKey(keys) if is_closing_byte => {
                container.is_closing = true;
                *keys = container.list_next_keys();
            }
            Position::BeforeKey(keys) if self.is_call && !container.can_close() => {
                *keys = Some(container.list_missing_keys())
            }
            Position::Key(string) if self.is_call => {
                string.set_choices(container.list_missing_keys())
            }
            _ => {}
        }
    }

    fn start_value(&mut self, byte: u8) -> Result<bool, Refusal> {
        let strings = self.matches.alternatives.strings.clone();
        // Masking the quote would turn "1,250" into 1. A quote that starts the answer is only text.
        let is_quoted_number = !self.containers.is_empty() && !self.allows_type(Types::STRING);
        let (types, position) = match byte {
            b'"' if is_quoted_number => (Types::NUMBER, Position::String(OpenString::new(None))),
            b'{' | b'[' => return self.open_container(byte == b'{'),
            b'"' => (Types::STRING, Position::String(OpenString::new(strings))),
            b'-' => (Types::NUMBER, Position::Number(NumberPart::Sign)),
            b'0' => (Types::NUMBER, Position::Number(NumberPart::Zero)),
            b'1'..=b'9' => (Types::NUMBER, Position::Number(NumberPart::Integer)),
            b't' => (Types::TRUE, Position::Literal(b"rue")),
            b'f' => (Types::FALSE, Position::Literal(b"alse")),
            b'n' => (Types::NULL, Position::Literal(b"ull")),
            _ => return Ok(false),
        };
        self.position = position;
        Ok(self.matches.retain(|item| item.types.contains(types)))
    }

    fn open_container(&mut self, is_object: bool) -> Result<bool, Refusal> {
        let types = match is_object {
            true => Types::OBJECT,
            false => Types::ARRAY,
        };
        if !self.matches.retain(|item| item.types.contains(types)) {
            return Ok(false);
        }
        if self.containers.len() == MAX_DEPTH {
            return Err(Refusal::Error("the limit on nesting"));
        }
        self.containers.push(Container {
            matches: self.matches.clone(),
            is_object,
            keys: Vec::new(),
            finished_value_count: 0,
            is_last_value_number: false,
            is_closing: false,
        });
        // An object that allows no key can still close.
        self.start_member();
        Ok(true)
    }

    /// Returns whether the last container allows another key or item.
    fn start_member(&mut self) -> bool {
        match self.containers.last() {
            Some(container) if container.is_object => {
                let keys = container.list_next_keys();
                let has_key = keys.as_ref().is_none_or(|keys| !keys.is_empty());
                self.position = Position::BeforeKey(keys);
                has_key
            }
            Some(container) => !container.is_closing && self.expect_value(),
            None => false,
        }
    }

    /// Expands the subschemas of the last container's next value.
    fn expect_value(&mut self) -> bool {
        let Some(container) = self.containers.last() else {
            return false;
        };
        let get_child = |node: &Node| match container.keys.last() {
            Some(key) => node.get_property(key),
            None => node.get_item(container.finished_value_count),
        };
        let select_child =
            |item: &Alternative| item.intersection.select_child(&self.schemas, get_child);
        let parents = &container.matches;
        let children = parents.iter().map(select_child);
        let intersections = Vec::from_iter(parents.indices.iter().copied().zip(children));
        let max_size = parents.alternatives.remaining_size;
        self.matches = Matches::new(Alternatives::expand(
            &self.schemas,
            &intersections,
            max_size,
        ));
        self.position = Position::BeforeValue;
        true
    }

    fn finish_key(&mut self, key: Arc<str>) -> Result<(), Refusal> {
        let container = self
            .containers
            .last_mut()
            .ok_or(Refusal::Error(SYNTAX_RULE))?;
        let is_repeated = container.keys.contains(&key);
        container.keys.push(key.clone());
        if is_repeated {
            return Err(Refusal::Error("the rule that keys are distinct"));
        }
        self.position = Position::BeforeColon;
        let allows_key =
            |item: &Alternative| item.keys.as_ref().is_none_or(|keys| keys.contains(&key));
        // The validator decides on an undeclared key of a call.
        if container.matches.iter().any(allows_key) {
            container.matches.retain(allows_key);
        }
        Ok(())
    }

    fn finish_string(&mut self, text: &str, is_free: bool) -> bool {
        let has_constant = |item: &Alternative| {
            let strings = item.strings.as_ref();
            strings.is_some_and(|strings| strings.contains(text))
        };
        // The name of a strict tool selects that tool.
        let is_constant = self.matches.iter().any(has_constant);
        let is_allowed = self.is_in_quoted_number()
            || self.matches.retain(|item| {
                has_constant(item) || item.strings.is_none() && !(is_constant && item.is_fallback)
            });
        self.finish_value(match is_free {
            true => Position::AfterScalar,
            false => Position::AfterValue,
        });
        is_allowed
    }

    fn close_container(&mut self, is_object: bool) -> bool {
        let Some(container) = self.containers.last() else {
            return false;
        };
        let is_between_members = match self.position {
            Position::AfterScalar | Position::AfterValue => true,
            // After a comma, too, which the answer then omits.
            Position::BeforeKey(_) => true,
            Position::BeforeValue => !container.is_object,
            _ => false,
        };
        if !is_between_members || container.is_object != is_object || !container.can_close() {
            return false;
        }
        self.matches = container.matches.clone();
        self.matches
            .retain(|item| container.has_required_keys(item));
        self.containers.pop();
        self.finish_value(Position::AfterValue);
        true
    }

    /// Keeps those alternatives of the container that allow the finished value.
    fn finish_value(&mut self, position: Position) {
        let previous_position = std::mem::replace(&mut self.position, position);
        if let Some(container) = self.containers.last_mut() {
            let indices = self.matches.iter().flat_map(|item| &item.parent_indices);
            container.matches.indices = BTreeSet::from_iter(indices).into_iter().copied().collect();
            container.finished_value_count += 1;
            container.is_last_value_number = matches!(previous_position, Position::Number(_));
        }
    }
}

pub fn is_whitespace(byte: u8) -> bool {
    b" \t\r\n".contains(&byte)
}
