//! The synchronous engine: one sequence, its tokens and its sampler.

mod snapshot;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::block::SLICE_TOKENS;
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_engine::EngineError::{self, Internal};
use kvmesh_engine::{GeneratedToken, Sampling};
use tokio_util::sync::CancellationToken;

use crate::draft::Drafter;
use crate::ffi::{Weights, release_free_memory};
use crate::memory_budget::has_small_memory;
use crate::sampler::Sampler;
use crate::sequence::Sequence;
use crate::state_layout::Slice;

/// The memory budget has the logits of this many drafted tokens.
const MIN_DRAFT_TOKENS: usize = 3;

pub struct LlamaSession {
    weights: Arc<Weights>,
    /// Covers `tokens` and `draft`, except perhaps for the tokens of an incomplete slice.
    sequence: Box<dyn Sequence>,
    tokens: Vec<Token>,
    /// The predicted tokens after `tokens`, whose logits the sequence has already.
    draft: VecDeque<Token>,
    capacity_tokens: usize,
    /// See [`kvmesh_engine::Engine::set_copied_tokens`].
    pub copied_tokens: usize,
    sampler: Option<Sampler>,
    drafter: Option<Drafter>,
    /// Returned by `generate_token`, and not yet in `tokens`.
    pending_token: Option<Token>,
}

impl LlamaSession {
    pub fn new(weights: Arc<Weights>, sequence: Box<dyn Sequence>, capacity_tokens: usize) -> Self {
        Self {
            weights,
            sequence,
            tokens: Vec::new(),
            draft: VecDeque::new(),
            capacity_tokens,
            copied_tokens: 0,
            sampler: None,
            drafter: None,
            pending_token: None,
        }
    }

    pub fn weights(&self) -> &Weights {
        &self.weights
    }

    pub fn sequence(&self) -> &dyn Sequence {
        &*self.sequence
    }

    pub fn token_count(&self) -> usize {
        self.tokens.len()
    }

    pub fn truncate(&mut self, token_count: usize) -> Result<(), EngineError> {
        self.pending_token = None;
        self.draft.clear();
        self.sequence.truncate(token_count.min(self.tokens.len()))?;
        self.tokens.truncate(token_count);
        Ok(())
    }

    /// Unlike `truncate`, this drops the tokens whose state would have to be computed again.
    pub fn truncate_to_state(&mut self, token_count: usize) -> Result<(), EngineError> {
        self.truncate(token_count)?;
        self.tokens.truncate(self.sequence.token_count());
        Ok(())
    }

    pub fn erase_state(&mut self) -> Result<(), EngineError> {
        self.sequence.erase_state()?;
        self.truncate(0)
    }

    pub fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        let start = self.tokens.len();
        self.prepare_append(tokens.len())?;
        self.sequence.check_reusable(start)?;
        self.tokens.extend(tokens);
        let result = self.sequence.prefill(&self.tokens, interrupt);
        self.tokens.truncate(self.sequence.token_count().max(start));
        result
    }

    /// Appends contiguous `slices` of `tokens`. After an error, a prefix of them may have been appended.
    pub fn import(&mut self, mut tokens: &[Token], slices: &[Slice]) -> Result<(), EngineError> {
        self.prepare_append(tokens.len())?;
        // One block at a time bounds the temporary copy.
        for slices in slices.chunks(BLOCK_TOKENS / SLICE_TOKENS) {
            let start = slices[0].range.start;
            let token_count: usize = slices.iter().map(|slice| slice.range.len()).sum();
            // llama.cpp would accept any other position, and silently compute other logits.
            if start != self.tokens.len() || !(1..=tokens.len()).contains(&token_count) {
                return Err(Internal(format!(
                    "cannot import {token_count} tokens at position {start} after {} tokens",
                    self.tokens.len()
                )));
            }
            self.sequence.import(slices)?;
            self.tokens.extend(&tokens[..token_count]);
            tokens = &tokens[token_count..];
        }
        Ok(())
    }

    pub fn export(&mut self, range: Range<usize>) -> Result<Bytes, EngineError> {
        self.check_reusable_range(&range)?;
        self.sequence.export(range)
    }

    pub fn export_generated(&mut self, range: Range<usize>) -> Result<Bytes, EngineError> {
        self.check_range(&range)?;
        self.sequence.export(range)
    }

    /// Exports all whole slices.
    pub fn export_slices(&mut self) -> Result<Vec<Slice>, EngineError> {
        let slice_count = self.tokens.len() / SLICE_TOKENS;
        let export_slice = |index| {
            let range = index * SLICE_TOKENS..(index + 1) * SLICE_TOKENS;
            let bytes = self.export(range.clone())?;
            Ok(Slice { range, bytes })
        };
        (0..slice_count).map(export_slice).collect()
    }

    pub fn get_logits(&mut self) -> Result<&[f32], EngineError> {
        get_last_logits(&mut *self.sequence, &self.tokens)
    }

    pub fn set_sampling(&mut self, sampling: &Sampling) -> Result<(), EngineError> {
        self.pending_token = None;
        self.sampler = None;
        self.sampler = Some(Sampler::new(self.weights.clone(), sampling)?);
        // llama.cpp's results would depend on the batches.
        self.drafter = (self.weights.backend_model().is_ok())
            .then(|| Drafter::new(self.weights.clone(), sampling));
        Ok(())
    }

    pub fn generate_token(&mut self) -> Result<Option<GeneratedToken>, EngineError> {
        if let Some(token) = self.pending_token.take() {
            if self.tokens.len() == self.capacity_tokens {
                return Ok(None);
            }
            self.append_generated_token(token)?;
        }
        let sampler = (self.sampler.as_mut())
            .ok_or_else(|| Internal("generate_token requires set_sampling".into()))?;
        let logits = get_last_logits(&mut *self.sequence, &self.tokens)?;
        let generated = sampler.sample_token(&self.tokens, logits)?;
        self.pending_token = generated.as_ref().map(|generated| generated.token);
        Ok(generated)
    }

    pub fn append_generated_token(&mut self, token: Token) -> Result<(), EngineError> {
        if self
            .draft
            .pop_front_if(|drafted| *drafted == token)
            .is_some()
        {
            self.tokens.push(token);
            return Ok(());
        }
        self.check_capacity(1)?;
        self.discard_draft()?;
        self.tokens.push(token);
        let drafter = self.drafter.as_mut();
        let mut draft =
            drafter.map_or_else(Vec::new, |drafter| drafter.predict_tokens(&self.tokens));
        draft.truncate(self.count_max_draft_tokens());
        if !draft.is_empty() {
            let tokens = [&self.tokens[..], &draft].concat();
            if (self.sequence.append_generated(&tokens, 1 + draft.len())).is_ok() {
                self.draft = draft.into();
                return Ok(());
            }
            // A drafted token may have overflowed, which must not fail the answer.
        }
        self.sequence.append_generated(&self.tokens, 1)
    }

    /// On a small box, the logits of a long draft use up to half of the memory of the unused context,
    /// as far as the decoded blocks leave it.
    fn count_max_draft_tokens(&self) -> usize {
        let free_tokens = self.capacity_tokens - self.tokens.len();
        if !has_small_memory() {
            return free_tokens;
        }
        let spare_tokens = (free_tokens / 2).min(free_tokens.saturating_sub(self.copied_tokens));
        let free_bytes = spare_tokens * self.sequence.count_cache_bytes_per_token();
        let row_bytes = self.weights.vocabulary_size() * size_of::<f32>();
        free_tokens.min(MIN_DRAFT_TOKENS + free_bytes / row_bytes)
    }

    fn discard_draft(&mut self) -> Result<(), EngineError> {
        match self.draft.is_empty() {
            true => Ok(()),
            false => self.truncate(self.tokens.len()),
        }
    }

    /// Precedes every extension by state that was not generated.
    fn prepare_append(&mut self, added_token_count: usize) -> Result<(), EngineError> {
        self.pending_token = None;
        self.discard_draft()?;
        // New state is mapped, and so cannot reuse what earlier state has left in the heap.
        release_free_memory();
        self.check_capacity(added_token_count)
    }

    fn check_reusable_range(&self, range: &Range<usize>) -> Result<(), EngineError> {
        self.check_range(range)?;
        self.sequence.check_reusable(range.end)
    }

    fn check_range(&self, range: &Range<usize>) -> Result<(), EngineError> {
        if range.end > self.tokens.len() || range.is_empty() {
            return Err(Internal(format!(
                "cannot read the state of tokens {range:?} of {} tokens",
                self.tokens.len()
            )));
        }
        Ok(())
    }

    fn check_capacity(&self, added_token_count: usize) -> Result<(), EngineError> {
        let required_tokens = self.tokens.len() + added_token_count;
        if required_tokens > self.capacity_tokens {
            return Err(EngineError::InvalidRequest(format!(
                "the prompt has {required_tokens} tokens, but the context holds {}",
                self.capacity_tokens
            )));
        }
        Ok(())
    }
}

fn get_last_logits<'a>(
    sequence: &'a mut dyn Sequence,
    tokens: &[Token],
) -> Result<&'a [f32], EngineError> {
    (tokens.len().checked_sub(1))
        .and_then(|position| sequence.get_logits(position))
        .ok_or_else(|| Internal("the last token was not prefilled, so it has no logits".into()))
}
