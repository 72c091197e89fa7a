//! The structure of objects and arrays: their brackets, commas and keys.

use std::sync::Arc;

use super::{JsonParser, Position, Subject};
use crate::grammar::choice::{Choice, Refusal, SYNTAX_ERROR};
use crate::grammar::containers::{Container, Matches};
use crate::grammar::conversions::{Scalar, changes_symbol};
use crate::grammar::scalars::OpenString;

/// serde_json parses no deeper value.
const MAX_DEPTH: usize = 127;
const UNDECLARED_KEYS_ERROR: Refusal =
    Refusal::Error("the rule \"properties\", because it has only undeclared keys");

impl JsonParser {
    pub(super) fn open_container(&mut self, byte: u8) -> Result<(), Refusal> {
        if self.containers.len() == MAX_DEPTH {
            return Err(Refusal::Error("the limit on nesting"));
        }
        let container = Container::new(self.matches.clone(), byte == b'{');
        self.containers.push(container);
        self.writer.push_bytes(&[byte]);
        self.writer.send_pending_text();
        self.start_member();
        Ok(())
    }

    fn start_member(&mut self) {
        let container = self.get_container();
        let (is_object, follows_member) = (container.is_object, container.member_count > 0);
        self.writer.start_member(follows_member);
        match is_object {
            true => self.position = Position::BeforeKey,
            false => self.expect_value(),
        }
    }

    fn expect_value(&mut self) {
        self.matches = match self.containers.last() {
            Some(container) if !self.writer.is_omitting() => container.expand_member(&self.schemas),
            _ => Matches::without_schema(&self.schemas),
        };
        self.position = Position::BeforeValue;
    }

    pub(super) fn push_separator(&mut self, byte: u8) -> Result<(), Refusal> {
        // Models often omit the last brace before a call's closing tag.
        let is_format = self.subject == Subject::Format;
        let ends_call = byte == b'<' && self.subject == Subject::Call && self.containers.len() == 1;
        let container = self.get_container();
        // Only after a free value can the next member be the rest of that value.
        let is_full =
            is_format && container.has_all_declared_keys() && !container.may_continue_value;
        if byte == b',' && is_full {
            return Err(Refusal::Choice(Choice::Closing));
        }
        if byte == b',' && !(container.is_closing && container.can_close()) {
            self.start_member();
            return Ok(());
        }
        Err(Choice::Closing.create_refusal(container.is_closing || ends_call))
    }

    pub(super) fn start_key(&mut self, byte: u8) -> Result<(), Refusal> {
        let is_format = self.subject == Subject::Format;
        let container = self.get_container();
        let is_forced = container.is_closing;
        if is_forced && (byte != b'"' || container.can_close()) {
            return Err(Refusal::Choice(Choice::Closing));
        }
        if byte != b'"' {
            return Err(
                Choice::Delimiter.create_refusal(is_format && !container.may_continue_value)
            );
        }
        let keys = match is_forced {
            true => Some(container.list_missing_keys()),
            false => container.declared_keys.clone().filter(|_| is_format),
        };
        self.position = Position::Key(OpenString::new(keys, is_forced, self.is_in_prefix));
        self.writer.start_scalar();
        self.writer.push_bytes(b"\"");
        Ok(())
    }

    pub(super) fn push_key_byte(&mut self, byte: u8) -> Result<(), Refusal> {
        let mut string = self.take_string();
        let has_declared_keys = self.get_container().declared_keys.is_some();
        let is_complete = byte == b'"' && !string.is_in_escape();
        if !is_complete && !string.push_byte(byte) {
            return Err(Choice::RequiredKey.create_refusal(self.can_choose_key(&string)));
        }
        self.writer.push_string_byte(byte);
        if string.matches_constant(is_complete) {
            self.writer.exempt_bytes(1);
        } else if string.constants.is_some() {
            if self.is_in_prefix || self.can_choose_key(&string) {
                return Err(Refusal::Choice(Choice::RequiredKey));
            }
            string.constants = None;
        } else if !has_declared_keys && self.subject != Subject::Arguments {
            self.writer.send_pending_text();
        }
        if !is_complete {
            self.position = Position::Key(string);
            return Ok(());
        }
        let text = string.get_text();
        let declared_key = (string.constants.as_ref()).and_then(|keys| keys.find_match(&text));
        // Only a required key is a choice.
        let declared_key = declared_key.filter(|key| {
            let container = self.get_container();
            !changes_symbol(&text, key) || container.list_missing_keys().as_slice().contains(key)
        });
        if let Some(key) = declared_key.filter(|key| ***key != *text) {
            self.writer.replace_scalar(&Scalar::from_string(key).json);
        }
        let is_undeclared =
            self.subject == Subject::Format && has_declared_keys && declared_key.is_none();
        let key = declared_key.cloned().unwrap_or_else(|| text.into());
        self.finish_key(key, is_undeclared)
    }

    pub(super) fn can_choose_key(&self, string: &OpenString) -> bool {
        let missing_keys = self.containers.last().map(Container::list_missing_keys);
        string.constants.is_some() && missing_keys.is_some_and(|keys| string.can_choose(&keys))
    }

    fn finish_key(&mut self, key: Arc<str>, is_undeclared: bool) -> Result<(), Refusal> {
        let container = self.get_container();
        let is_repeated = container.keys.contains(&key);
        container.keys.push(key);
        if is_repeated {
            return Err(Refusal::Error("the rule that keys are distinct"));
        }
        container.is_closing = false;
        if is_undeclared {
            container.undeclared_key_count += 1;
            self.writer.omit_member(self.containers.len());
            if !self.writer.is_omitting() {
                return Err(Refusal::Error("the rule \"properties\""));
            }
        }
        self.position = Position::BeforeColon;
        Ok(())
    }

    pub(super) fn push_colon(&mut self, byte: u8) -> Result<(), Refusal> {
        let is_omitting = self.writer.is_omitting();
        if byte != b':' {
            // Text in place of an undeclared key may be the rest of the last string.
            let is_declared = self.get_container().declared_keys.is_some() && !is_omitting;
            return Err(
                Choice::Delimiter.create_refusal(self.subject == Subject::Format && is_declared)
            );
        }
        self.writer.push_bytes(b": ");
        // The client would get nothing of the rest.
        if is_omitting && self.containers.len() == 1 && self.containers[0].has_all_declared_keys() {
            self.writer.finish_value(1);
            self.finish_container()?;
            self.position = Position::End;
            return Ok(());
        }
        self.expect_value();
        Ok(())
    }

    pub(super) fn close_container(&mut self, is_object: bool) -> Result<(), Refusal> {
        let is_in_object = self.get_container().is_object;
        let is_between_members = match self.position {
            Position::AfterValue | Position::BeforeKey => true,
            Position::BeforeValue => !is_in_object && !is_object,
            _ => false,
        };
        if !is_between_members {
            return Err(SYNTAX_ERROR);
        }
        let lacks_key = self.subject == Subject::Format && !self.get_container().can_close();
        if is_in_object != is_object || lacks_key {
            return Err(Refusal::Choice(Choice::Closing));
        }
        self.finish_container()
    }

    fn finish_container(&mut self) -> Result<(), Refusal> {
        let container = self.get_container().clone();
        let lacks_declared_key = container.keys.len() == container.undeclared_key_count;
        if container.undeclared_key_count > 0
            && lacks_declared_key
            && !container.has_all_declared_keys()
        {
            return Err(UNDECLARED_KEYS_ERROR);
        }
        self.containers.pop();
        self.matches = container.matches.clone();
        self.matches
            .retain(|item| container.has_required_keys(item));
        self.writer.discard_pending_text();
        self.writer
            .push_bytes(if container.is_object { b"}" } else { b"]" });
        if let Some(value) = &mut self.forced_value {
            value.has_evidence |= !container.is_object && container.member_count == 0;
        }
        self.finish_value(false)
    }
}
