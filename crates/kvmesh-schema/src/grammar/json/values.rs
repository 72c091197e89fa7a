//! The start of each value, and scalars, which are read to their end before any conversion.

use std::sync::Arc;

use super::{ForcedValue, JsonParser, Position, Subject};
use crate::grammar::choice::{Choice, Refusal, SYNTAX_ERROR};
use crate::grammar::containers::{Matches, collect_context_units};
use crate::grammar::conversions::{NULL_TEXTS, Scalar, Target};
use crate::grammar::evidence::is_step_number_key;
use crate::grammar::scalars::{NumberPart, OpenString, is_whitespace};
use crate::grammar::schemas::Types;
use crate::grammar::units::Units;

const TYPE_ERROR: Refusal = Refusal::Error("the rule \"type\"");
/// The types to which a string can be converted, and which no mask may exclude or select.
const CONVERTED_TYPES: Types = Types::NUMBER.union(Types::BOOLEAN);
const LITERALS: [(&str, Types); 3] = [
    ("null", Types::NULL),
    ("true", Types::TRUE),
    ("false", Types::FALSE),
];

impl JsonParser {
    fn can_force_opening(&self) -> bool {
        let types = self.matches.get_types();
        self.subject == Subject::Format
            && types.intersects(Types::DELIMITED)
            && (types.is_all() || !types.intersects(CONVERTED_TYPES))
    }

    /// Whether text that starts no value of the format is masked.
    pub(super) fn can_force_root(&self) -> bool {
        self.containers.is_empty() && self.can_force_opening()
    }

    /// Whether the open word is masked unless it is a literal.
    pub(super) fn must_be_literal(&self) -> bool {
        let is_forced = |value: &ForcedValue| value.depth == self.containers.len();
        self.can_force_root() || self.forced_value.as_ref().is_some_and(is_forced)
    }

    fn allows_only_words(&self) -> bool {
        let is_word = |text: &Arc<str>| text.starts_with(char::is_alphabetic);
        let constants = self.matches.get_constants();
        self.matches.get_types() - Types::NULL == Types::STRING
            && constants.is_some_and(|constants| constants.as_slice().iter().all(is_word))
    }

    pub(super) fn force_opening(&mut self) {
        let (depth, types) = (self.containers.len(), self.matches.get_types());
        // The client has asked for a root, unless that may be null.
        if depth > 0 || types.contains(Types::NULL) && !types.is_all() {
            self.forced_value.get_or_insert(ForcedValue {
                depth,
                has_evidence: false,
            });
        }
        if matches!(self.position, Position::Word) {
            self.writer.replace_scalar("");
        }
        self.position = Position::BeforeOpening;
    }

    pub(super) fn start_value(&mut self, byte: u8) -> Result<(), Refusal> {
        let number_part = NumberPart::Sign.advance(byte);
        let number_part = number_part.or((byte == b'-').then_some(NumberPart::Sign));
        let own_type = match byte {
            b'{' => Types::OBJECT,
            b'[' => Types::ARRAY,
            b'"' => Types::STRING,
            _ if number_part.is_some() => Types::NUMBER,
            _ => Types::empty(),
        };
        let is_delimited = own_type.intersects(Types::DELIMITED);
        let is_fitting = self.matches.get_types().intersects(own_type);
        let is_known = self.matches.get_all_types().intersects(own_type);
        let allows_null = self.matches.get_types().contains(Types::NULL);
        // A model that has not seen an `enum` of words often writes a rank, as for a priority.
        let is_rank = matches!(byte, b'1'..=b'9') && self.allows_only_words();
        let needs_opening = match self.position {
            Position::BeforeOpening => !(is_delimited && is_fitting || byte == b'n' && allows_null),
            _ => (is_delimited || is_rank) && !is_known && self.can_force_opening(),
        };
        if needs_opening {
            return Err(Refusal::Choice(Choice::Opening));
        }
        if self.is_in_prefix && !own_type.is_empty() && !is_fitting {
            return Err(TYPE_ERROR);
        }
        self.started_value_count += 1;
        if self.containers.is_empty() {
            self.is_root_scalar = !b"[{".contains(&byte);
        }
        self.word.clear();
        self.writer.start_scalar();
        match (byte, number_part) {
            (b'{' | b'[', _) => {
                match is_known {
                    true => self.matches.retain(|item| item.types.contains(own_type)),
                    false => self.matches = Matches::without_schema(&self.schemas),
                }
                return self.open_container(byte);
            }
            (b'"', _) => {
                let constants = self.matches.get_constants().cloned();
                self.position =
                    Position::String(OpenString::new(constants, false, self.is_in_prefix));
                self.writer.push_bytes(b"\"");
            }
            (_, Some(part)) if is_fitting => {
                self.position = Position::Number(part);
                self.append_word_byte(byte);
            }
            _ => {
                self.position = Position::Word;
                return self.push_word_byte(byte).map(drop);
            }
        }
        Ok(())
    }

    pub(super) fn push_string_byte(&mut self, byte: u8) -> Result<(), Refusal> {
        let mut string = self.take_string();
        let is_complete = byte == b'"' && !string.is_in_escape();
        if !is_complete && !string.push_byte(byte) {
            return Err(Choice::Constant.create_refusal(self.can_choose_constant(&string)));
        }
        self.writer.push_string_byte(byte);
        if string.matches_constant(is_complete) {
            self.writer.exempt_bytes(1);
        } else if string.constants.is_some() && !self.may_be_null(&string, is_complete) {
            if self.can_choose_constant(&string) {
                return Err(Refusal::Choice(Choice::Constant));
            }
            string.constants = None;
        } else if self.matches.allows_any_string() {
            self.writer.send_pending_text();
        }
        if !is_complete {
            self.position = Position::String(string);
            return Ok(());
        }
        self.finish_string(&string)
    }

    /// Whether a string of a format that is no constant may still have a conversion.
    fn may_convert(&self, string: &OpenString) -> bool {
        self.subject == Subject::Format && !string.is_forced && !self.is_in_prefix
    }

    /// Whether the model may be writing that it has no value.
    fn may_be_null(&self, string: &OpenString, is_complete: bool) -> bool {
        let text = string.get_text().to_lowercase();
        let is_match = |null: &&str| *null == text || !is_complete && null.starts_with(&text);
        self.may_convert(string) && !string.is_in_escape() && NULL_TEXTS.iter().any(is_match)
    }

    pub(super) fn can_choose_constant(&self, string: &OpenString) -> bool {
        let has_conversion = self.matches.get_all_types().intersects(CONVERTED_TYPES);
        self.subject != Subject::Arguments
            && !(has_conversion && self.may_convert(string))
            && (string.constants.as_ref()).is_some_and(|constants| string.can_choose(constants))
    }

    fn finish_string(&mut self, string: &OpenString) -> Result<(), Refusal> {
        let (mut text, is_constant) = (
            string.get_text().into_owned(),
            string.matches_constant(true),
        );
        let constants = self.matches.get_constants().filter(|_| is_constant);
        let is_only_constant = constants.is_some_and(|set| set.as_slice().len() == 1);
        let constant = constants.and_then(|set| set.find_match(&text));
        let scalar = match constant {
            Some(constant) if self.subject == Subject::Call || string.is_forced => {
                (**constant != text).then(|| Scalar::from_string(constant))
            }
            _ => {
                let mut target = self.create_target();
                if target.units.strip_symbol(&text).is_some() {
                    let context = collect_context_units(&self.containers, &self.schemas);
                    target.units = target.units.remove_conflicts(context);
                }
                target.convert_string(&text)
            }
        };
        if let Some(constant) = constant {
            text = constant.to_string();
        }
        let types = scalar.as_ref().map_or(Types::STRING, |scalar| scalar.types);
        if let Some(scalar) = scalar {
            self.writer.replace_scalar(&scalar.json);
        }
        match &mut self.forced_value {
            Some(value) if is_only_constant => {
                value.has_evidence |= value.depth == self.containers.len()
            }
            _ => self.add_evidence(types, &text),
        }
        self.matches.retain(|item| {
            let strings = item.strings.as_ref().filter(|_| types == Types::STRING);
            item.types.contains(types) && strings.is_none_or(|strings| strings.contains(&*text))
        });
        self.finish_value(!is_constant)?;
        // Nothing that follows a constant can be a part of it.
        if is_constant && self.containers.is_empty() {
            self.position = Position::End;
        }
        Ok(())
    }

    /// Returns false if the number or word has ended before `byte`.
    pub(super) fn push_word_byte(&mut self, byte: u8) -> Result<bool, Refusal> {
        let is_root = self.containers.is_empty();
        let is_delimiter = is_whitespace(byte) || !is_root && b",]}".contains(&byte);
        // The rest of the line decides whether "Yes," is an answer.
        let is_in_sentence = is_root
            && byte == b' '
            && self.matches.get_types().intersects(Types::BOOLEAN)
            && self.word.iter().any(|byte| b",.!".contains(byte));
        let continues_word = match &mut self.position {
            Position::Number(part) => part.advance(byte).map(|next| *part = next).is_some(),
            _ => !is_delimiter || is_in_sentence,
        };
        let was_literal = self.is_root_literal();
        if continues_word {
            self.append_word_byte(byte);
        }
        let must_be_literal = self.must_be_literal();
        if matches!(self.position, Position::Word) && (must_be_literal || self.is_in_prefix) {
            let mut types = self.matches.get_types();
            types.set(
                Types::NULL,
                types.contains(Types::NULL) || !self.is_in_prefix,
            );
            let is_literal = |(literal, literal_type): (&str, Types)| {
                let remainder = literal.as_bytes().strip_prefix(&self.word[..]);
                types.contains(literal_type)
                    && remainder.is_some_and(|remainder| continues_word || remainder.is_empty())
            };
            if !LITERALS.into_iter().any(is_literal) {
                return Err(match must_be_literal && !was_literal {
                    true => Refusal::Choice(Choice::Opening),
                    false => TYPE_ERROR,
                });
            }
        }
        if !continues_word {
            self.finish_word()?;
        }
        Ok(continues_word)
    }

    fn append_word_byte(&mut self, byte: u8) {
        self.word.push(byte);
        self.writer.push_bytes(&[byte]);
        if matches!(self.position, Position::Number(_)) || self.is_root_literal() {
            self.writer.send_pending_text();
        }
    }

    /// Whether the open word is the whole answer, and complete as it is.
    pub(super) fn is_root_literal(&self) -> bool {
        let types = self.matches.get_types() | Types::NULL;
        let is_word = |(literal, literal_type): (&str, Types)| {
            literal.as_bytes() == self.word && types.contains(literal_type)
        };
        self.containers.is_empty() && LITERALS.into_iter().any(is_word)
    }

    pub(super) fn finish_word(&mut self) -> Result<(), Refusal> {
        let word = String::from_utf8_lossy(self.word.trim_ascii_end()).into_owned();
        if matches!(self.position, Position::Number(part) if !part.is_complete()) {
            return Err(SYNTAX_ERROR);
        }
        let mut scalar = (self.create_target().convert_word(&word)).ok_or(SYNTAX_ERROR)?;
        // Only the tool's schema shows whether the sign is part of a string, as in a phone number.
        if self.subject == Subject::Call && word.starts_with('+') {
            scalar = Scalar::from_string(&word);
        }
        self.writer.replace_scalar(&scalar.json);
        if scalar.types == Types::NULL
            && !self.matches.get_all_types().contains(Types::NULL)
            && (self.containers.last()).is_some_and(|container| container.is_last_key_optional())
        {
            self.writer.omit_member(self.containers.len());
        }
        if !self.is_step_number(&word) {
            self.add_evidence(scalar.types, &word);
        }
        if let Some(value) = &mut self.forced_value {
            value.has_evidence |=
                scalar.types == Types::NULL && value.depth == self.containers.len();
        }
        self.matches
            .retain(|item| item.types.contains(scalar.types));
        self.finish_value(scalar.types.intersects(Types::NUMBER | Types::STRING))?;
        Ok(())
    }

    /// Whether the open `string` is a sentence that starts with its answer, such as "No, it is not.".
    pub(super) fn is_boolean_sentence(&self, string: &OpenString) -> bool {
        let scalar = self.create_target().convert_string(&string.get_text());
        !string.is_in_escape() && scalar.is_some_and(|scalar| Types::BOOLEAN.contains(scalar.types))
    }

    fn create_target(&self) -> Target<'_> {
        let key = self.containers.last().and_then(|last| last.keys.last());
        let key = key.map_or("", |key| key);
        let mut target = self
            .matches
            .create_target(key, self.subject == Subject::Format);
        // A tool's own description may name another unit.
        if self.subject == Subject::Format && target.units.is_empty() {
            target.units = Units::from_quantity(key);
        }
        target
    }

    /// Whether `word` only repeats the position of its object in a list of steps.
    fn is_step_number(&self, word: &str) -> bool {
        let [.., parent, array, step] = &self.containers[..] else {
            return false;
        };
        let (Some(array_key), [key]) = (parent.keys.last(), &step.keys[..]) else {
            return false;
        };
        !array.is_object
            && word.parse() == Ok(array.member_count + 1)
            && is_step_number_key(array_key, key)
    }

    /// Within a forced value, requires the prompt to have the string or number `text`.
    fn add_evidence(&mut self, types: Types, text: &str) {
        if let Some(value) = &mut self.forced_value
            && types.intersects(Types::NUMBER | Types::STRING)
            && !text.is_empty()
            && !self.writer.is_omitting()
        {
            value.has_evidence = true;
            self.unverified_texts.push(text.into());
        }
    }
}
