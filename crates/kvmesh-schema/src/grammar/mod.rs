//! Selects the tokens of JSON answers and of calls without replacing what the model writes.
//!
//! The model first samples without a mask, and finishes each scalar, whatever its schema says. The
//! client gets that value or one of the [`conversions`], and the validator decides on it. Only at a
//! [`Choice`] does the model sample again, among the allowed tokens.

mod alternatives;
mod answer;
mod call_scanner;
mod choice;
mod containers;
mod conversions;
mod evidence;
mod json;
mod scalars;
mod schemas;
mod units;
mod writer;

use std::collections::BTreeMap;
use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_engine::{EngineError, OutputFormat, ToolSchema};
use serde_json::Value;

use crate::reject_output;
use answer::AnswerParser;
pub use answer::accepts_bare_calls;
pub use call_scanner::{CallScanner, MISSING_CALL_RULE, Scan};
use choice::{Choice, Refusal};
use json::{JsonParser, Subject};
use scalars::is_whitespace;
use schemas::Schemas;

pub const INVALID_PREFIX_MESSAGE: &str =
    "the final assistant message must start the requested JSON or a call of an offered tool";
/// Of the answer's end, in an error message.
const QUOTED_BYTES: usize = 60;

/// A model's vocabulary, and its distribution for the next token.
pub trait TokenSampler {
    fn count_tokens(&self) -> usize;

    /// Returns `None` for a token that ends the answer.
    fn get_token_bytes(&self, token: Token) -> Option<Vec<u8>>;

    /// Returns the text that the model has read before its answer.
    fn get_prompt_bytes(&self) -> Vec<u8>;

    /// `candidates` is ascending and not empty. `None` stands for all tokens.
    fn sample_token(&mut self, candidates: Option<&[Token]>) -> Result<Token, EngineError>;
}

/// The constraint on one answer.
pub struct Grammar {
    /// Has consumed `pending_bytes`.
    parser: AnswerParser,
    /// The part of a refused token that must still be written, by other tokens.
    pending_bytes: Vec<u8>,
    /// The last one, which applies while there are `pending_bytes`.
    choice: Choice,
    /// The prefix and the selected tokens.
    answer_bytes: Vec<u8>,
}

impl Grammar {
    /// `prefix` is the client's start of the answer.
    pub fn new(
        format: &OutputFormat,
        tools: &[ToolSchema],
        prefix: &str,
    ) -> Result<Self, EngineError> {
        let mut parser = AnswerParser::new(format, tools);
        if !parser.push_prefix(prefix) {
            return Err(EngineError::InvalidRequest(INVALID_PREFIX_MESSAGE.into()));
        }
        Ok(Self {
            parser,
            pending_bytes: Vec::new(),
            choice: Choice::Delimiter,
            answer_bytes: prefix.into(),
        })
    }

    /// Returns the next token and the text for the client, or `None` at the end of the answer.
    pub fn select_token(
        &mut self,
        sampler: &mut impl TokenSampler,
    ) -> Result<Option<(Token, Vec<u8>)>, EngineError> {
        let selection = match self.pending_bytes.is_empty() {
            true if self.parser.must_end() => None,
            true => self.select_preferred_token(sampler)?,
            false => self.select_allowed_token(sampler)?,
        };
        let Some((token, bytes)) = selection else {
            return Ok(None);
        };
        self.answer_bytes.extend(bytes);
        self.verify_forced_values(sampler)?;
        let has_ended = self.parser.must_end() && !self.parser.has_text();
        Ok((!has_ended).then(|| (token, self.parser.take_text())))
    }

    /// Returns the token and its bytes. After a refusal, it is one of the choice's tokens.
    fn select_preferred_token(
        &mut self,
        sampler: &mut impl TokenSampler,
    ) -> Result<Option<(Token, Vec<u8>)>, EngineError> {
        if let Some(parser) = self.parser.get_json_parser_mut() {
            parser.start_token();
        }
        let token = sampler.sample_token(None)?;
        let bytes = sampler.get_token_bytes(token);
        let choice = match bytes.as_deref() {
            Some(bytes @ [_, ..]) => self.try_bytes(bytes)?,
            Some([]) if self.parser.is_in_text() => None,
            _ => match self.parser.check_end() {
                Ok(()) => return Ok(None),
                Err(refusal) => Some(self.expect_choice(&self.parser, b"", refusal)?),
            },
        };
        let Some(choice) = choice else {
            return Ok(bytes.map(|bytes| (token, bytes)));
        };
        self.choice = choice;
        if let Choice::ScalarEnd(byte) = choice {
            self.pending_bytes.push(byte);
        }
        if let Err(refusal) = self.parser.start_choice(choice) {
            self.choice = self.expect_choice(&self.parser, b"", refusal)?;
            self.pending_bytes.clear();
            self.parser
                .start_choice(self.choice)
                .expect("only the end of a word can be refused");
        }
        self.select_allowed_token(sampler)
    }

    /// Consumes `bytes`, or else returns a choice and consumes those that it cannot replace.
    fn try_bytes(&mut self, bytes: &[u8]) -> Result<Option<Choice>, EngineError> {
        let mut parser = self.parser.clone();
        let mut decided_length = 0;
        for (index, &byte) in bytes.iter().enumerate() {
            match parser.push_byte(byte) {
                Ok(()) if parser.is_undecided() => {}
                Ok(()) => decided_length = index + 1,
                Err(refusal) => {
                    let choice = self.expect_choice(&parser, bytes, refusal)?;
                    self.pending_bytes = bytes[..decided_length].into();
                    self.parser = advance_parser(&self.parser, &self.pending_bytes)
                        .expect("the parser has accepted these bytes");
                    return Ok(Some(choice));
                }
            }
        }
        self.parser = parser;
        Ok(None)
    }

    /// Fails if `parser` has refused `bytes` with an error.
    fn expect_choice(
        &self,
        parser: &AnswerParser,
        bytes: &[u8],
        refusal: Refusal,
    ) -> Result<Choice, EngineError> {
        match refusal {
            Refusal::Choice(choice) => Ok(choice),
            Refusal::Error(rule) => Err(self.describe_violation(parser, bytes, rule)),
        }
    }

    /// Fails if the model has invented a string or a number after [`Choice::Opening`].
    fn verify_forced_values(&mut self, sampler: &impl TokenSampler) -> Result<(), EngineError> {
        let parser = self.parser.get_json_parser_mut();
        let texts = parser.map(|parser| std::mem::take(&mut parser.unverified_texts));
        for text in texts.into_iter().flatten() {
            if !evidence::has_words(&String::from_utf8_lossy(&sampler.get_prompt_bytes()), &text) {
                let rule = format!(
                    "the rule \"type\": the model preferred another type, and the prompt lacks {text:?}"
                );
                return Err(self.describe_violation(&self.parser, b"", &rule));
            }
        }
        Ok(())
    }

    fn select_allowed_token(
        &mut self,
        sampler: &mut impl TokenSampler,
    ) -> Result<Option<(Token, Vec<u8>)>, EngineError> {
        let candidates = self.list_candidates(sampler);
        if candidates.is_empty() {
            let rule = "the schema, which no token can continue";
            return Err(self.describe_violation(&self.parser, b"", rule));
        }
        let token = sampler.sample_token(Some(&candidates))?;
        let Some(bytes) = sampler.get_token_bytes(token) else {
            return Ok(None);
        };
        let written_length = bytes.len().min(self.pending_bytes.len());
        self.pending_bytes.drain(..written_length);
        self.parser = advance_parser(&self.parser, &bytes[written_length..])
            .expect("the parser has accepted each candidate");
        Ok(Some((token, bytes)))
    }

    /// Returns the allowed tokens that write all pending bytes, or else those that write most.
    fn list_candidates(&self, sampler: &impl TokenSampler) -> Vec<Token> {
        let mut filter = ContinuationFilter::new(&self.parser, self.choice);
        let can_end = self.pending_bytes.is_empty() && self.parser.check_end().is_ok();
        // The model could evade each choice with whitespace, or spell it in escapes.
        let allows_whitespace = !self.parser.ends_with_spacing() && !self.answer_bytes.is_empty();
        let mut rank_token = |token| {
            let Some(bytes) = sampler.get_token_bytes(token) else {
                return can_end.then_some((0, true));
            };
            match bytes.strip_prefix(&self.pending_bytes[..]) {
                None | Some([]) => (!bytes.is_empty() && self.pending_bytes.starts_with(&bytes))
                    .then_some((bytes.len(), true)),
                Some(continuation) => {
                    let is_evasion = continuation.contains(&b'\\')
                        || !allows_whitespace && continuation.iter().copied().all(is_whitespace);
                    filter
                        .accepts(continuation)
                        .then_some((self.pending_bytes.len(), !is_evasion))
                }
            }
        };
        let tokens = 0..sampler.count_tokens() as Token;
        let mut candidates =
            Vec::from_iter(tokens.filter_map(|token| Some((rank_token(token)?, token))));
        let best_rank = candidates.iter().map(|(rank, _)| *rank).max();
        candidates.retain(|(rank, _)| Some(*rank) == best_rank);
        candidates.into_iter().map(|(_, token)| token).collect()
    }

    fn describe_violation(&self, parser: &AnswerParser, bytes: &[u8], rule: &str) -> EngineError {
        let path = parser.get_json_parser().map(JsonParser::format_path);
        let start = self.answer_bytes.len().saturating_sub(QUOTED_BYTES);
        let text = [&self.answer_bytes[start..], bytes].concat();
        let violation = format!(
            "at \"{}\": the text that ends with `{}` violates {rule}",
            path.unwrap_or_default(),
            String::from_utf8_lossy(&text)
        );
        reject_output("output", &violation)
    }
}

/// Returns the finished `arguments` of a call with the conversions that `schema` calls for, or `None`
/// if they are no JSON. The cost depends on the schema, so only a schema process calls this.
pub fn convert_arguments(schema: &Value, arguments: &str) -> Option<String> {
    let mut schemas = Schemas::new();
    let root = schemas.add_schema(schema);
    let mut parser = JsonParser::new(Arc::new(schemas), root, Subject::Arguments);
    let mut text = Vec::new();
    for byte in arguments.bytes() {
        parser.push_byte(byte).ok()?;
    }
    parser.writer.move_text(&mut text);
    String::from_utf8(text).ok()
}

fn advance_parser(parser: &AnswerParser, bytes: &[u8]) -> Option<AnswerParser> {
    let mut parser = parser.clone();
    let is_accepted = bytes.iter().all(|&byte| parser.push_byte(byte).is_ok());
    is_accepted.then_some(parser)
}

/// Refuses most of a vocabulary by its first two bytes, without a copy of the parser per token.
struct ContinuationFilter<'a> {
    parser: &'a AnswerParser,
    choice: Choice,
    prefix_results: BTreeMap<(u8, Option<u8>), bool>,
}

impl<'a> ContinuationFilter<'a> {
    fn new(parser: &'a AnswerParser, choice: Choice) -> Self {
        Self {
            parser,
            choice,
            prefix_results: BTreeMap::new(),
        }
    }

    /// `bytes` is not empty.
    fn accepts(&mut self, bytes: &[u8]) -> bool {
        let count_values = |parser: &AnswerParser| {
            parser
                .get_json_parser()
                .map(JsonParser::count_started_values)
        };
        let is_accepted = |bytes| {
            advance_parser(self.parser, bytes).is_some_and(|parser| {
                self.choice.may_start_value() || count_values(&parser) <= count_values(self.parser)
            })
        };
        let mut is_prefix_accepted = |length: usize| {
            let prefix = &bytes[..length.min(bytes.len())];
            let entry = self
                .prefix_results
                .entry((prefix[0], prefix.get(1).copied()));
            *entry.or_insert_with(|| is_accepted(prefix))
        };
        is_prefix_accepted(1) && is_prefix_accepted(2) && is_accepted(bytes)
    }
}
