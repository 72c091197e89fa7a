//! Token selection, optionally constrained to JSON by a grammar.

use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_engine::EngineError::{self, Internal, InvalidRequest};
use kvmesh_engine::{OutputFormat, Sampling};
use llguidance::api::TopLevelGrammar;
use llguidance::toktrie::{ApproximateTokEnv, InferenceCapabilities, TokEnv, TokRxInfo, TokTrie};
use llguidance::{Matcher, ParserFactory};
use serde_json::{Value, json};

use crate::ffi::{SamplerChain, Weights};

pub struct Sampler {
    weights: Arc<Weights>,
    chain: SamplerChain,
    grammar: Option<Matcher>,
}

impl Sampler {
    pub fn new(
        weights: Arc<Weights>,
        sampling: &Sampling,
        grammar: Option<Matcher>,
    ) -> Result<Self, EngineError> {
        sampling.validate()?;
        let chain = SamplerChain::new(sampling, weights.vocabulary_size());
        Ok(Self {
            weights,
            chain,
            grammar,
        })
    }

    /// Returns `None` at the end of the answer.
    pub fn sample_token(&mut self, logits: &[f32]) -> Result<Option<Token>, EngineError> {
        if logits.iter().any(|logit| logit.is_nan()) {
            return Err(Internal("the logits contain NaN".into()));
        }
        if self
            .grammar
            .as_ref()
            .is_some_and(|grammar| grammar.is_stopped())
        {
            return Ok(None);
        }
        let mask = (self.grammar.as_mut().map(Matcher::compute_mask_or_eos))
            .transpose()
            .map_err(reject_schema)?;
        let candidates = (0..)
            .zip(logits.iter().copied())
            .filter(|&(token, _)| mask.as_ref().is_none_or(|mask| mask.is_allowed(token)));
        let token = self
            .chain
            .select_token(candidates)
            .ok_or_else(|| Internal("no token can be sampled".into()))?;
        if self.weights.is_end_of_answer(token) {
            return Ok(None);
        }
        if let Some(grammar) = &mut self.grammar {
            grammar.consume_token(token).map_err(reject_schema)?;
        }
        Ok(Some(token))
    }
}

pub struct GrammarCompiler {
    weights: Arc<Weights>,
    /// Holds a trie of the vocabulary, so it is built on first use.
    factory: Option<ParserFactory>,
}

impl GrammarCompiler {
    pub fn new(weights: Arc<Weights>) -> Self {
        Self {
            weights,
            factory: None,
        }
    }

    pub fn compile_format(
        &mut self,
        format: &OutputFormat,
    ) -> Result<Option<Matcher>, EngineError> {
        let mut schema = match format {
            OutputFormat::Text => return Ok(None),
            OutputFormat::Json => json!({"type": "object"}),
            OutputFormat::JsonSchema(schema @ Value::Object(_)) => schema.clone(),
            OutputFormat::JsonSchema(_) => return Err(reject_schema("it is not an object")),
        };
        // With free whitespace, a small model can emit it until the token limit.
        schema["x-guidance"] = json!({
            "whitespace_flexible": false, "item_separator": ", ", "key_separator": ": ", "coerce_one_of": true,
        });
        let factory = match &mut self.factory {
            Some(factory) => factory,
            empty => empty.insert(create_parser_factory(&self.weights)?),
        };
        let parser = factory
            .create_parser(TopLevelGrammar::from_json_schema(schema))
            .map_err(reject_schema)?;
        Ok(Some(Matcher::new(Ok(parser))))
    }
}

fn create_parser_factory(weights: &Weights) -> Result<ParserFactory, EngineError> {
    let eos_token = (weights.get_eos_token()).ok_or_else(|| {
        InvalidRequest("JSON output requires a model with an end-of-sequence token".into())
    })?;
    let vocabulary_size = weights.vocabulary_size() as Token;
    let get_trie_entry = |token| match weights.get_token_bytes(token, false) {
        bytes if !bytes.is_empty() && !weights.is_end_of_answer(token) => bytes,
        _ => [
            vec![TokTrie::SPECIAL_TOKEN_MARKER],
            format!("<{token}>").into_bytes(),
        ]
        .concat(),
    };
    let entries: Vec<_> = (0..vocabulary_size).map(get_trie_entry).collect();
    let trie = TokTrie::from(&TokRxInfo::new(vocabulary_size, eos_token), &entries);
    let environment: TokEnv = Arc::new(ApproximateTokEnv::new(trie));
    let mut factory = ParserFactory::new(&environment, InferenceCapabilities::default(), &[])
        .map_err(|error| Internal(format!("cannot index the vocabulary: {error}")))?;
    factory.quiet().limits_mut().verbose_errors = false;
    Ok(factory)
}

fn reject_schema(reason: impl std::fmt::Display) -> EngineError {
    InvalidRequest(format!("unsupported JSON schema: {reason}"))
}
