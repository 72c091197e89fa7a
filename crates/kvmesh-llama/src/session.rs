//! The synchronous engine: one sequence, its state and its sampler.

mod snapshot;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_codec::Codec;
use kvmesh_core::Token;
use kvmesh_core::block::SLICE_TOKENS;
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_engine::EngineError::{self, Internal};
use kvmesh_engine::{GeneratedToken, Sampling};
use tokio_util::sync::CancellationToken;

use crate::StateFormat;
use crate::coded_state::{BatchEncoder, CodedState};
use crate::ffi::{Context, DecodeOutcome, Weights};
use crate::sampler::Sampler;
use crate::state_layout::{Slice, StateLayout, create_slice, is_finite_f16_slice};

/// 256 would be 3 % faster, but the probe must cover this size, and an interrupt discards a batch.
pub const MAX_BATCH_TOKENS: usize = 128;
/// Attention scores take memory in proportion to batch size times position, so batches are halved
/// from this position on.
const HALF_BATCH_POSITION: usize = 2048;
/// The fixed batch size of a model whose results depend on batch boundaries.
pub const ALIGNED_BATCH_TOKENS: usize = 32;

/// llama.cpp multiplies f16 matrices with another kernel if a batch has under 2 tokens on x86-64,
/// or under 4 or 8 on ARM. Padding keeps every prefill on one kernel.
const MIN_F16_BATCH_TOKENS: usize = 8;

pub struct LlamaSession {
    context: Context,
    weights: Arc<Weights>,
    state_format: StateFormat,
    capacity_tokens: usize,
    token_count: usize,
    batch_tokens: usize,
    /// Shorter prefill batches are padded. Generation is not, because that would slow it down.
    min_batch_tokens: usize,
    /// The position of the first token whose state a prefill would not reproduce.
    inexact_start: Option<usize>,
    /// `None` if the state cannot be split by position.
    layout: Option<StateLayout>,
    coded_state: Option<CodedState>,
    sampler: Option<Sampler>,
    /// Returned by `generate_token`, and not yet in the cache.
    pending_token: Option<Token>,
}

impl LlamaSession {
    /// `codec` is present exactly if `state_format` is [`StateFormat::Coded`].
    pub fn new(
        weights: Arc<Weights>,
        state_format: StateFormat,
        codec: Option<Codec>,
        capacity_tokens: usize,
        thread_count: usize,
    ) -> Result<Self, EngineError> {
        let is_padded =
            state_format != StateFormat::Q8 && weights.find_unsplittable_feature().is_none();
        let min_batch_tokens = if is_padded { MIN_F16_BATCH_TOKENS } else { 1 };
        let cell_count = capacity_tokens + min_batch_tokens - 1;
        let context = Context::new(
            weights.clone(),
            state_format,
            cell_count,
            MAX_BATCH_TOKENS,
            thread_count,
        )
        .map_err(|reason| {
            Internal(format!(
                "cannot create a context of {capacity_tokens} tokens: {reason}"
            ))
        })?;
        Ok(Self {
            context,
            weights,
            state_format,
            min_batch_tokens,
            inexact_start: None,
            capacity_tokens,
            token_count: 0,
            batch_tokens: MAX_BATCH_TOKENS,
            layout: None,
            coded_state: codec.map(CodedState::new),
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

    pub fn pads_batches(&self) -> bool {
        self.min_batch_tokens > 1
    }

    /// Describes the settings that affect the numerics.
    pub fn describe_settings(&self) -> String {
        format!("{:?}, batches of {}", self.state_format, self.batch_tokens)
    }

    /// A mean, if the state is coded.
    pub fn count_state_bytes_per_token(&self) -> usize {
        match &self.coded_state {
            Some(state) => state.codec.bytes_per_token(),
            None => self.count_cache_bytes_per_token(),
        }
    }

    /// Returns llama.cpp's cache if exported slices are no copy of it, and otherwise nothing.
    pub fn serialize_decoded_cache(&mut self) -> Vec<u8> {
        match self.coded_state {
            Some(_) => self.context.serialize_range(0..self.token_count),
            None => Vec::new(),
        }
    }

    pub fn count_cache_bytes_per_token(&self) -> usize {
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
        if let Some(state) = &mut self.coded_state {
            state.records.truncate(token_count);
        }
        self.inexact_start = self.inexact_start.filter(|&start| start < token_count);
        Ok(())
    }

    pub fn erase_state(&mut self) -> Result<(), EngineError> {
        self.context.clear(true);
        self.truncate(0)
    }

    pub fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        self.pending_token = None;
        self.check_exact(self.token_count)?;
        self.append_tokens(tokens, self.min_batch_tokens, interrupt)
    }

    fn append_tokens(
        &mut self,
        tokens: &[Token],
        min_batch_tokens: usize,
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        self.check_capacity(tokens.len())?;
        let mut rest = tokens;
        while !rest.is_empty() && !interrupt.is_cancelled() {
            let limit = if self.token_count < HALF_BATCH_POSITION {
                MAX_BATCH_TOKENS
            } else {
                MAX_BATCH_TOKENS / 2
            };
            let batch;
            (batch, rest) = rest.split_at(rest.len().min(self.batch_tokens).min(limit));
            let is_last = rest.is_empty();
            // Generated state is never reused, so it needs no rounding.
            let mut encoder = (self.coded_state.as_ref())
                .filter(|_| self.inexact_start.is_none())
                .map(|state| BatchEncoder::new(state, batch.len(), self.context.pool()));
            let outcome = self.context.decode(
                batch,
                self.token_count,
                min_batch_tokens,
                is_last,
                encoder.as_mut(),
                interrupt,
            );
            if outcome.map_err(Internal)? == DecodeOutcome::Interrupted {
                return self.zero_unused_cells(batch.len().max(min_batch_tokens));
            }
            if let Some(encoder) = encoder {
                let records = encoder.encode_records(self.context.pool());
                self.append_records(records.map_err(Internal)?);
            }
            self.token_count += batch.len();
            self.check_finite(self.token_count - batch.len()..self.token_count)?;
        }
        Ok(())
    }

    /// Flash attention skips unused cells. Plain attention multiplies them by 0, which would carry
    /// a non-finite value into later prompts. Without a layout, every prompt erases the cells.
    fn get_plain_attention_layout(&self) -> Option<&StateLayout> {
        (self.layout.as_ref()).filter(|_| self.state_format != StateFormat::Q8)
    }

    /// Fails the sequence that overflowed, so that the node erases its state. The logits show an
    /// overflow of the padding, whose cells are already removed.
    fn check_finite(&mut self, range: Range<usize>) -> Result<(), EngineError> {
        if self.get_plain_attention_layout().is_none() {
            return Ok(());
        }
        let logits = self.context.get_logits().unwrap_or_default();
        if logits.iter().any(|logit| logit.is_nan())
            || !is_finite_f16_slice(&self.export_cells(range.clone())?)
        {
            return Err(reject_non_finite_state(&range));
        }
        Ok(())
    }

    /// Overwrites the cells of an interrupted batch, which cannot be read to check them.
    pub fn zero_unused_cells(&mut self, cell_count: usize) -> Result<(), EngineError> {
        let Some(layout) = self.get_plain_attention_layout() else {
            return Ok(());
        };
        let zeros = vec![0; cell_count * layout.count_bytes_per_token()];
        let slice = create_slice(self.token_count..self.token_count + cell_count, &zeros);
        let serialized = layout.convert_from_slices(&[slice]).map_err(Internal)?;
        (self.context.append_serialized(&serialized)).map_err(Internal)?;
        self.token_count += cell_count;
        self.truncate(self.token_count - cell_count)
    }

    fn append_records(&mut self, records: Vec<Bytes>) {
        if let Some(state) = &mut self.coded_state {
            state.records.extend(records);
        }
    }

    /// Appends contiguous `slices`. After an error, a prefix of them may have been appended.
    pub fn import(&mut self, slices: &[Slice]) -> Result<(), EngineError> {
        self.pending_token = None;
        // One block at a time bounds the temporary copy.
        slices
            .chunks(BLOCK_TOKENS / SLICE_TOKENS)
            .try_for_each(|chunk| self.import_chunk(chunk))
    }

    fn import_chunk(&mut self, slices: &[Slice]) -> Result<(), EngineError> {
        let start = slices[0].range.start;
        let range = start..start + slices.iter().map(|slice| slice.range.len()).sum::<usize>();
        // llama.cpp would accept any other position, and silently compute other logits.
        if range.start != self.token_count || range.is_empty() {
            return Err(Internal(format!(
                "cannot import tokens {range:?} after {} tokens",
                self.token_count
            )));
        }
        self.check_exact(self.token_count)?;
        self.check_capacity(range.len())?;
        if self.coded_state.is_some() {
            return self.import_coded_chunk(slices);
        }
        let serialized = (self.get_layout()?.convert_from_slices(slices)).map_err(Internal)?;
        if self.get_plain_attention_layout().is_some()
            && !slices.iter().all(|slice| is_finite_f16_slice(&slice.bytes))
        {
            return Err(reject_non_finite_state(&range));
        }
        self.context
            .append_serialized(&serialized)
            .map_err(Internal)?;
        self.token_count = range.end;
        Ok(())
    }

    fn import_coded_chunk(&mut self, slices: &[Slice]) -> Result<(), EngineError> {
        let rope = (self.context.get_rope())
            .ok_or_else(|| Internal("the model's RoPE variant is not supported".into()))?;
        let (Some(state), Some(layout)) = (&mut self.coded_state, &self.layout) else {
            return Err(Internal("the state of this model cannot be split".into()));
        };
        let parts = state.decode_slices(slices, layout, rope, self.context.pool());
        let mut records = Vec::new();
        let result = (parts.map_err(Internal)?.into_iter()).try_for_each(|(part, serialized)| {
            self.context.append_serialized(serialized)?;
            records.extend(part);
            Ok(())
        });
        self.token_count += records.len();
        self.append_records(records);
        result.map_err(Internal)
    }

    pub fn export(&mut self, range: Range<usize>) -> Result<Bytes, EngineError> {
        if range.end > self.token_count || range.is_empty() {
            return Err(Internal(format!(
                "cannot export tokens {range:?} of {} tokens",
                self.token_count
            )));
        }
        self.check_exact(range.end)?;
        self.get_layout()?;
        if let Some(state) = &self.coded_state {
            return Ok(state.export_slice(range));
        }
        self.export_cells(range)
    }

    fn export_cells(&mut self, range: Range<usize>) -> Result<Bytes, EngineError> {
        let serialized = self.context.serialize_range(range.clone());
        (self.get_layout()?.convert_to_slice(&serialized, &range)).ok_or_else(|| {
            Internal(format!(
                "the state of tokens {range:?} has an unexpected layout"
            ))
        })
    }

    /// Exports the whole sequence, split as in blocks.
    pub fn export_slices(&mut self) -> Result<Vec<Slice>, EngineError> {
        let end = self.token_count;
        let export_slice = |start| {
            let range = start..end.min(start + SLICE_TOKENS);
            let bytes = self.export(range.clone())?;
            Ok(Slice { range, bytes })
        };
        (0..end).step_by(SLICE_TOKENS).map(export_slice).collect()
    }

    pub fn get_logits(&mut self) -> Result<&[f32], EngineError> {
        (self.context.get_logits())
            .ok_or_else(|| Internal("the last token was not prefilled, so it has no logits".into()))
    }

    pub fn set_sampling(&mut self, sampling: &Sampling) -> Result<(), EngineError> {
        self.pending_token = None;
        self.sampler = None;
        self.sampler = Some(Sampler::new(self.weights.clone(), sampling)?);
        Ok(())
    }

    pub fn generate_token(&mut self) -> Result<Option<GeneratedToken>, EngineError> {
        if let Some(token) = self.pending_token.take() {
            if self.token_count == self.capacity_tokens {
                return Ok(None);
            }
            self.append_generated_token(token)?;
        }
        let (Some(sampler), Some(logits)) = (&mut self.sampler, self.context.get_logits()) else {
            return Err(Internal(
                "generate_token requires set_sampling and a completed prefill".into(),
            ));
        };
        let generated = sampler.sample_token(logits)?;
        self.pending_token = generated.as_ref().map(|generated| generated.token);
        Ok(generated)
    }

    pub fn append_generated_token(&mut self, token: Token) -> Result<(), EngineError> {
        if self.pads_batches() || self.batch_tokens == ALIGNED_BATCH_TOKENS {
            self.inexact_start.get_or_insert(self.token_count);
        }
        self.append_tokens(&[token], 1, &CancellationToken::new())
    }

    fn get_layout(&self) -> Result<&StateLayout, EngineError> {
        (self.layout.as_ref())
            .ok_or_else(|| Internal("the state of this model cannot be split".into()))
    }

    /// Guards against a caller that reuses generated state where the model does not allow it.
    fn check_exact(&self, end_position: usize) -> Result<(), EngineError> {
        match self.inexact_start {
            Some(start) if start < end_position => Err(Internal(format!(
                "the state from position {start} on was generated and cannot be reused"
            ))),
            _ => Ok(()),
        }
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

fn reject_non_finite_state(range: &Range<usize>) -> EngineError {
    Internal(format!(
        "the state of tokens {range:?} has a non-finite value"
    ))
}
