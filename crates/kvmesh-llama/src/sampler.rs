//! Token selection, optionally constrained by a grammar.

use std::collections::BTreeMap;
use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_engine::EngineError::{self, Internal};
use kvmesh_engine::Sampling;

use crate::ffi::{SamplerChain, Weights};
use crate::grammar::Grammar;

pub struct Sampler {
    weights: Arc<Weights>,
    chain: SamplerChain,
    logit_bias: BTreeMap<Token, f32>,
    /// Sorted.
    suppressed_tokens: Vec<Token>,
    grammar: Option<Grammar>,
}

impl Sampler {
    pub fn new(
        weights: Arc<Weights>,
        sampling: &Sampling,
        grammar: Option<Grammar>,
    ) -> Result<Self, EngineError> {
        sampling.validate()?;
        let vocabulary_size = weights.vocabulary_size();
        sampling.check_biased_tokens(vocabulary_size)?;
        let chain = SamplerChain::new(sampling, vocabulary_size);
        let mut suppressed_tokens = weights.list_suppressed_tokens();
        suppressed_tokens.sort_unstable();
        Ok(Self {
            weights,
            chain,
            logit_bias: sampling.logit_bias.clone(),
            suppressed_tokens,
            grammar,
        })
    }

    /// Returns `None` at the end of the answer.
    pub fn sample_token(&mut self, logits: &[f32]) -> Result<Option<Token>, EngineError> {
        if logits.iter().any(|logit| logit.is_nan()) {
            return Err(Internal("the logits contain NaN".into()));
        }
        let mask = match self
            .grammar
            .as_mut()
            .map(Grammar::compute_mask)
            .transpose()?
        {
            Some(None) => return Ok(None),
            mask => mask.flatten(),
        };
        // The grammar has one end token, but a model may end its turn with another.
        let can_end = (mask.as_ref().zip(self.weights.get_eos_token()))
            .is_some_and(|(mask, eos_token)| mask.is_allowed(eos_token));
        let candidates = (0..).zip(logits.iter().copied()).filter(|&(token, _)| {
            mask.as_ref().is_none_or(|mask| mask.is_allowed(token))
                || can_end && self.weights.is_end_of_answer(token)
        });
        let candidates =
            candidates.filter(|(token, _)| self.suppressed_tokens.binary_search(token).is_err());
        let add_bias =
            |(token, logit)| (token, logit + self.logit_bias.get(&token).unwrap_or(&0.0));
        let token = self
            .chain
            .select_token(candidates.map(add_bias))
            .ok_or_else(|| Internal("no token can be sampled".into()))?;
        if self.weights.is_end_of_answer(token) {
            return Ok(None);
        }
        if let Some(grammar) = &mut self.grammar {
            grammar.push_token(token);
        }
        Ok(Some(token))
    }
}
