//! The synchronous engine: one sequence, its state and its sampler.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_engine::EngineError::{self, Internal};
use kvmesh_engine::{GeneratedToken, Sampling};
use tokio_util::sync::CancellationToken;

use crate::ffi::{Attention, Context, DecodeOutcome, Weights};
use crate::sampler::{GrammarCompiler, Sampler};
use crate::state_layout::{StateLayout, is_finite_f16_slice};

/// Larger batches are no faster, and an interrupt discards the current one.
pub const MAX_BATCH_TOKENS: usize = 64;
/// The fixed batch size of a model whose results depend on batch boundaries.
pub const ALIGNED_BATCH_TOKENS: usize = 32;

pub struct Session {
    context: Context,
    weights: Arc<Weights>,
    attention: Attention,
    capacity_tokens: usize,
    token_count: usize,
    batch_tokens: usize,
    /// `None` if the state cannot be split by position.
    layout: Option<StateLayout>,
    grammar_compiler: GrammarCompiler,
    sampler: Option<Sampler>,
    /// Returned by `generate_token`, and not yet in the cache.
    pending_token: Option<Token>,
}

impl Session {
    pub fn new(
        weights: Arc<Weights>,
        capacity_tokens: usize,
        thread_count: usize,
    ) -> Result<Self, EngineError> {
        let create_context = |attention| {
            Context::new(
                weights.clone(),
                attention,
                capacity_tokens,
                MAX_BATCH_TOKENS,
                thread_count,
            )
            .map(|context| (context, attention))
        };
        // q8_0 needs a head size that is a multiple of 32.
        let (context, attention) = create_context(Attention::FlashQ8)
            .or_else(|_| create_context(Attention::PlainF16))
            .map_err(|reason| {
                Internal(format!(
                    "cannot create a context of {capacity_tokens} tokens: {reason}"
                ))
            })?;
        Ok(Self {
            context,
            grammar_compiler: GrammarCompiler::new(weights.clone()),
            weights,
            attention,
            capacity_tokens,
            token_count: 0,
            batch_tokens: MAX_BATCH_TOKENS,
            layout: None,
            sampler: None,
            pending_token: None,
        })
    }

    pub fn weights(&self) -> &Weights {
        &self.weights
    }

    pub fn token_count(&self) -> usize {
        self.token_count
    }

    /// Describes the settings that affect the numerics.
    pub fn describe_settings(&self) -> String {
        format!("{:?}, batches of {}", self.attention, self.batch_tokens)
    }

    pub fn count_state_bytes_per_token(&self) -> usize {
        self.layout
            .as_ref()
            .map_or(0, StateLayout::count_bytes_per_token)
    }

    /// Makes every `prefill` split its tokens into batches of [`ALIGNED_BATCH_TOKENS`].
    pub fn use_aligned_batches(&mut self) {
        self.batch_tokens = ALIGNED_BATCH_TOKENS;
    }

    /// Derives the layout from the current state, which enables `export` and `import`.
    /// Returns false if the layout is unknown.
    pub fn derive_layout(&mut self) -> bool {
        let range = 0..self.token_count;
        self.layout = StateLayout::derive(&self.context.serialize_range(range.clone()), &range);
        self.layout.is_some()
    }

    pub fn truncate(&mut self, token_count: usize) -> Result<(), EngineError> {
        self.pending_token = None;
        if token_count == 0 {
            self.context.clear(self.layout.is_none());
        } else if token_count < self.token_count && !self.context.remove_from(token_count) {
            return Err(Internal(format!(
                "this model cannot truncate its state to {token_count} tokens"
            )));
        }
        self.token_count = self.token_count.min(token_count);
        Ok(())
    }

    pub fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        self.pending_token = None;
        self.check_capacity(tokens.len())?;
        let end_position = self.token_count + tokens.len();
        for batch in tokens.chunks(self.batch_tokens) {
            let is_last = self.token_count + batch.len() == end_position;
            if interrupt.is_cancelled()
                || self
                    .context
                    .decode(batch, self.token_count, is_last, interrupt)
                    .map_err(Internal)?
                    == DecodeOutcome::Interrupted
            {
                break;
            }
            self.token_count += batch.len();
        }
        Ok(())
    }

    pub fn import(&mut self, range: Range<usize>, slice: &[u8]) -> Result<(), EngineError> {
        self.pending_token = None;
        // llama.cpp would accept any other position, and silently compute other logits.
        if range.start != self.token_count || range.is_empty() {
            return Err(Internal(format!(
                "cannot import tokens {range:?} after {} tokens",
                self.token_count
            )));
        }
        self.check_capacity(range.len())?;
        let serialized = self
            .get_layout()?
            .convert_from_slice(slice, &range)
            .map_err(Internal)?;
        // Flash attention skips unused cells. Plain attention multiplies them by 0, which would
        // carry a NaN into later prompts.
        if self.attention == Attention::PlainF16 && !is_finite_f16_slice(slice) {
            return Err(Internal(format!("slice {range:?} has a non-finite value")));
        }
        self.context
            .append_serialized(&serialized)
            .map_err(Internal)?;
        self.token_count = range.end;
        Ok(())
    }

    pub fn export(&mut self, range: Range<usize>) -> Result<Bytes, EngineError> {
        if range.end > self.token_count || range.is_empty() {
            return Err(Internal(format!(
                "cannot export tokens {range:?} of {} tokens",
                self.token_count
            )));
        }
        self.get_layout()?;
        let serialized = self.context.serialize_range(range.clone());
        (self.get_layout()?.convert_to_slice(&serialized, &range)).ok_or_else(|| {
            Internal(format!(
                "the state of tokens {range:?} has an unexpected layout"
            ))
        })
    }

    pub fn get_logits(&mut self) -> Result<&[f32], EngineError> {
        (self.context.get_logits())
            .ok_or_else(|| Internal("the last token was not prefilled, so it has no logits".into()))
    }

    pub fn set_sampling(&mut self, sampling: &Sampling) -> Result<(), EngineError> {
        self.pending_token = None;
        self.sampler = None;
        let grammar = self.grammar_compiler.compile_format(&sampling.format)?;
        self.sampler = Some(Sampler::new(self.weights.clone(), sampling, grammar)?);
        Ok(())
    }

    pub fn generate_token(&mut self) -> Result<Option<GeneratedToken>, EngineError> {
        if let Some(token) = self.pending_token.take() {
            if self.token_count == self.capacity_tokens {
                return Ok(None);
            }
            self.prefill(&[token], &CancellationToken::new())?;
        }
        let (Some(sampler), Some(logits)) = (&mut self.sampler, self.context.get_logits()) else {
            return Err(Internal(
                "generate_token requires set_sampling and a completed prefill".into(),
            ));
        };
        self.pending_token = sampler.sample_token(logits)?;
        Ok(self.pending_token.map(|token| GeneratedToken {
            token,
            text: self.weights.get_token_bytes(token, false).into(),
        }))
    }

    fn get_layout(&self) -> Result<&StateLayout, EngineError> {
        (self.layout.as_ref())
            .ok_or_else(|| Internal("the state of this model cannot be split".into()))
    }

    fn check_capacity(&self, added_token_count: usize) -> Result<(), EngineError> {
        let required_tokens = self.token_count + added_token_count;
        if required_tokens > self.capacity_tokens {
            return Err(EngineError::InvalidRequest(format!(
                "the prompt has {required_tokens} tokens, but the context holds {}",
                self.capacity_tokens
            )));
        }
        Ok(())
    }
}
