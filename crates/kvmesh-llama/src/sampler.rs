//! Token selection, optionally constrained by a grammar.

use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_engine::EngineError::{self, Internal};
use kvmesh_engine::{GeneratedToken, OutputFormat, Sampling};
use kvmesh_schema::{Grammar, TokenSampler};

use crate::ffi::Weights;
use crate::sampler_chain::SamplerChain;

pub struct Sampler {
    weights: Arc<Weights>,
    chain: SamplerChain,
    /// Sorted.
    suppressed_tokens: Vec<Token>,
    grammar: Option<Grammar>,
    /// Known from the first token on.
    prompt_token_count: Option<usize>,
}

impl Sampler {
    pub fn new(weights: Arc<Weights>, sampling: &Sampling) -> Result<Self, EngineError> {
        sampling.validate()?;
        let vocabulary_size = weights.vocabulary_size();
        sampling.check_biased_tokens(vocabulary_size)?;
        let Sampling { format, tools, .. } = sampling;
        let grammar = (*format != OutputFormat::Text || !tools.is_empty())
            .then(|| Grammar::new(format, tools, &sampling.answer_prefix))
            .transpose()?;
        let mut suppressed_tokens = weights.list_suppressed_tokens();
        suppressed_tokens.sort_unstable();
        Ok(Self {
            weights,
            chain: SamplerChain::new(sampling),
            suppressed_tokens,
            grammar,
            prompt_token_count: None,
        })
    }

    /// `logits` follow `tokens`. Returns `None` at the end of the answer.
    pub fn sample_token(
        &mut self,
        tokens: &[Token],
        logits: &[f32],
    ) -> Result<Option<GeneratedToken>, EngineError> {
        // Unlike `any`, `fold` has no early exit and is vectorized.
        if (logits.iter()).fold(false, |has_nan, logit| has_nan | logit.is_nan()) {
            return Err(Internal("the logits contain NaN".into()));
        }
        let prompt_token_count = *self.prompt_token_count.get_or_insert(tokens.len());
        let mut distribution = Distribution {
            prompt_tokens: &tokens[..prompt_token_count.min(tokens.len())],
            weights: &self.weights,
            chain: &mut self.chain,
            suppressed_tokens: &self.suppressed_tokens,
            logits,
        };
        let selection = match &mut self.grammar {
            Some(grammar) => grammar.select_token(&mut distribution)?,
            None => {
                let token = distribution.sample_token(None)?;
                distribution
                    .get_token_bytes(token)
                    .map(|text| (token, text))
            }
        };
        Ok(selection.map(|(token, text)| {
            self.chain.record_token(token);
            let control_text = self.weights.get_answer_bytes(token).is_empty().then(|| {
                String::from_utf8_lossy(&self.weights.get_token_bytes(token, true)).into_owned()
            });
            GeneratedToken {
                token,
                text: text.into(),
                control_text,
            }
        }))
    }
}

/// Of the next token.
struct Distribution<'a> {
    weights: &'a Weights,
    chain: &'a mut SamplerChain,
    suppressed_tokens: &'a [Token],
    prompt_tokens: &'a [Token],
    logits: &'a [f32],
}

impl TokenSampler for Distribution<'_> {
    fn count_tokens(&self) -> usize {
        self.logits.len()
    }

    fn get_token_bytes(&self, token: Token) -> Option<Vec<u8>> {
        (!self.weights.is_end_of_answer(token)).then(|| self.weights.get_answer_bytes(token))
    }

    fn get_prompt_bytes(&self) -> Vec<u8> {
        let get_bytes = |&token| self.weights.get_token_bytes(token, true);
        self.prompt_tokens.iter().flat_map(get_bytes).collect()
    }

    fn sample_token(&mut self, candidates: Option<&[Token]>) -> Result<Token, EngineError> {
        let is_allowed = |token: &Token| self.suppressed_tokens.binary_search(token).is_err();
        let (chain, logits) = (&mut *self.chain, self.logits);
        let token = match candidates {
            Some(tokens) => chain.select_token(logits, tokens.iter().copied().filter(is_allowed)),
            // Without a filter, the candidates are copied in a vectorized loop.
            None if self.suppressed_tokens.is_empty() => {
                chain.select_token(logits, 0..logits.len() as Token)
            }
            None => chain.select_token(logits, (0..logits.len() as Token).filter(is_allowed)),
        };
        token.ok_or_else(|| Internal("no token can be sampled".into()))
    }
}
