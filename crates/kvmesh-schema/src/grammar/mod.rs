//! Selects the tokens of JSON answers and of calls without replacing what the model writes.
//!
//! The model first samples without a mask, and an allowed token always stands. Otherwise the model
//! selects among the allowed tokens, but only where the schema offers a choice: of a type, a key, a
//! name or a constant. Within a number or a free string, the answer fails instead.

mod alternatives;
mod answer;
mod json;
mod scalars;
mod schemas;

use std::collections::BTreeMap;

use kvmesh_core::Token;
use kvmesh_engine::{EngineError, OutputFormat, ToolSchema};

use crate::reject_output;
use answer::AnswerParser;
use json::{JsonParser, Refusal, is_whitespace};

pub const INVALID_PREFIX_MESSAGE: &str =
    "the final assistant message must start the requested JSON or a call of an offered tool";
/// Of the answer's end, in an error message.
const QUOTED_BYTES: usize = 60;

/// A model's vocabulary, and its distribution for the next token.
pub trait TokenSampler {
    fn count_tokens(&self) -> usize;

    /// Returns `None` for a token that ends the answer.
    fn get_token_bytes(&self, token: Token) -> Option<Vec<u8>>;

    /// `candidates` is ascending and not empty. `None` stands for all tokens.
    fn sample_token(&mut self, candidates: Option<&[Token]>) -> Result<Token, EngineError>;
}

/// The constraint on one answer.
pub struct Grammar {
    /// Has consumed `pending_bytes`.
    parser: AnswerParser,
    /// The part of a refused token that must still be written, by other tokens.
    pending_bytes: Vec<u8>,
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
            answer_bytes: prefix.into(),
        })
    }

    /// Returns the next token and the text for the client, or `None` at the end of the answer.
    pub fn select_token(
        &mut self,
        sampler: &mut impl TokenSampler,
    ) -> Result<Option<(Token, Vec<u8>)>, EngineError> {
        if self.pending_bytes.is_empty() && !self.parser.must_end() {
            let token = sampler.sample_token(None)?;
            let bytes = sampler.get_token_bytes(token);
            if self.try_token(bytes.as_deref())? {
                return Ok(bytes.map(|bytes| self.append_token(token, &bytes)));
            }
        }
        if self.pending_bytes.is_empty() && self.parser.must_end() {
            return Ok(None);
        }
        self.select_allowed_token(sampler)
    }

    /// Consumes the preferred token and returns true, or prepares a choice that keeps its content.
    fn try_token(&mut self, bytes: Option<&[u8]>) -> Result<bool, EngineError> {
        match bytes {
            Some(bytes @ [_, ..]) => self.try_bytes(bytes),
            _ if self.parser.is_in_text() || bytes.is_none() && self.parser.can_end() => Ok(true),
            _ => match self.parser.classify_refusal() {
                Refusal::Error(rule) => Err(self.describe_violation(&self.parser, b"", rule)),
                Refusal::Choice => {
                    self.parser.restrict_choice(None);
                    Ok(false)
                }
            },
        }
    }

    fn try_bytes(&mut self, bytes: &[u8]) -> Result<bool, EngineError> {
        let mut parser = self.parser.clone();
        let mut decided_length = 0;
        for (index, &byte) in bytes.iter().enumerate() {
            match parser.push_byte(byte) {
                Ok(()) if parser.is_undecided() => {}
                Ok(()) => decided_length = index + 1,
                Err(Refusal::Error(rule)) => {
                    return Err(self.describe_violation(&parser, bytes, rule));
                }
                Err(Refusal::Choice) => {
                    self.pending_bytes = bytes[..decided_length].into();
                    self.parser = advance_parser(&self.parser, &self.pending_bytes)
                        .expect("the parser has accepted these bytes");
                    self.parser.restrict_choice(Some(byte));
                    return Ok(false);
                }
            }
        }
        self.parser = parser;
        Ok(true)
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
        Ok(Some(self.append_token(token, &bytes)))
    }

    fn append_token(&mut self, token: Token, bytes: &[u8]) -> (Token, Vec<u8>) {
        self.answer_bytes.extend(bytes);
        (token, self.parser.take_text())
    }

    /// Returns the allowed tokens that write all pending bytes, or else those that write most.
    fn list_candidates(&self, sampler: &impl TokenSampler) -> Vec<Token> {
        let mut filter = ContinuationFilter::new(&self.parser);
        // The model could evade each choice with whitespace, or spell it in escapes.
        let allows_whitespace =
            !self.parser.ends_with_whitespace() && !self.answer_bytes.is_empty();
        let mut rank_token = |token| {
            let Some(bytes) = sampler.get_token_bytes(token) else {
                return (self.pending_bytes.is_empty() && self.parser.can_end())
                    .then_some((0, true));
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

fn advance_parser(parser: &AnswerParser, bytes: &[u8]) -> Option<AnswerParser> {
    let mut parser = parser.clone();
    let is_accepted = bytes.iter().all(|&byte| parser.push_byte(byte).is_ok());
    is_accepted.then_some(parser)
}

/// Refuses most of a vocabulary by its first two bytes, without a copy of the parser per token.
struct ContinuationFilter<'a> {
    parser: &'a AnswerParser,
    prefix_results: BTreeMap<(u8, Option<u8>), bool>,
}

impl<'a> ContinuationFilter<'a> {
    fn new(parser: &'a AnswerParser) -> Self {
        Self {
            parser,
            prefix_results: BTreeMap::new(),
        }
    }

    /// `bytes` is not empty.
    fn accepts(&mut self, bytes: &[u8]) -> bool {
        let is_accepted = |bytes| advance_parser(self.parser, bytes).is_some();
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
