//! A sequence on llama.cpp's own backend, for a model that kvmesh's backend rejects. Its kernels
//! round differently for each batch size, so only the state of fixed prefill batches is reusable.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_engine::EngineError::{self, Internal};
use tokio_util::sync::CancellationToken;

use super::{Cells, MAX_BATCH_TOKENS, Sequence};
use crate::ffi::{Context, DecodeOutcome, Weights};
use crate::state_layout::{Slice, StateLayout, create_slice, is_finite_f16_slice};
use crate::{Kernels, LlamaConfig, StateFormat};

/// Attention scores take memory in proportion to batch size times position, so the largest batches
/// are halved from this position on.
const HALF_BATCH_POSITION: usize = 2048;
/// The batch size of a model whose state can be split by position.
pub const ALIGNED_BATCH_TOKENS: usize = 32;

pub struct FallbackSequence {
    context: Context,
    uses_flash_attention: bool,
    token_count: usize,
    /// The position of the first generated token.
    inexact_start: Option<usize>,
    /// `None` if the state cannot be split by position.
    layout: Option<StateLayout>,
}

impl FallbackSequence {
    pub fn new(
        weights: Arc<Weights>,
        config: &LlamaConfig,
        capacity_tokens: usize,
    ) -> Result<Self, EngineError> {
        let is_splittable =
            weights.find_unsplittable_feature().is_none() && config.kernels != Kernels::Llama;
        let uses_flash_attention = config.state_format == StateFormat::Q8;
        let context = Context::new(
            weights,
            uses_flash_attention,
            capacity_tokens,
            MAX_BATCH_TOKENS,
            config.thread_count,
        );
        let mut sequence = Self {
            context: context.map_err(|reason| {
                Internal(format!(
                    "cannot create a context of {capacity_tokens} tokens: {reason}"
                ))
            })?,
            uses_flash_attention,
            token_count: 0,
            inexact_start: None,
            layout: None,
        };
        if is_splittable {
            sequence.prefill(&[0; 2], &CancellationToken::new())?;
            let serialized = sequence.context.serialize_range(0..2);
            sequence.layout = StateLayout::derive(&serialized, &(0..2));
            sequence.erase_state()?;
        }
        Ok(sequence)
    }

    fn extend_state(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        while self.token_count < tokens.len() && !interrupt.is_cancelled() {
            let start = self.token_count;
            let batch_tokens = match self.layout {
                Some(_) => ALIGNED_BATCH_TOKENS,
                None if start < HALF_BATCH_POSITION => MAX_BATCH_TOKENS,
                None => MAX_BATCH_TOKENS / 2,
            };
            let end = tokens.len().min(start + batch_tokens);
            let (batch, is_last) = (&tokens[start..end], end == tokens.len());
            let outcome = self.context.decode(batch, start, is_last, interrupt);
            if outcome.map_err(Internal)? == DecodeOutcome::Interrupted {
                return self.zero_unused_cells(batch.len());
            }
            self.token_count = end;
            self.check_finite(start..end)?;
        }
        Ok(())
    }

    /// Flash attention skips unused cells. Plain attention multiplies them by 0, which would carry
    /// a non-finite value into later prompts. Without a layout, every prompt erases the cells.
    fn get_plain_attention_layout(&self) -> Option<&StateLayout> {
        (self.layout.as_ref()).filter(|_| !self.uses_flash_attention)
    }

    /// Fails the sequence that overflowed, so that the node erases its state.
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
        let start = self.token_count;
        let zeros = vec![0; cell_count * layout.count_bytes_per_token()];
        self.import(&[create_slice(start..start + cell_count, &zeros)])?;
        self.truncate(start)
    }

    fn export_cells(&mut self, range: Range<usize>) -> Result<Bytes, EngineError> {
        let serialized = self.context.serialize_range(range.clone());
        (self.get_layout()?.convert_to_slice(&serialized, &range)).ok_or_else(|| {
            Internal(format!(
                "the state of tokens {range:?} has an unexpected layout"
            ))
        })
    }

    fn get_layout(&self) -> Result<&StateLayout, EngineError> {
        (self.layout.as_ref())
            .ok_or_else(|| Internal("the state of this model cannot be split".into()))
    }
}

impl Sequence for FallbackSequence {
    fn token_count(&self) -> usize {
        self.token_count
    }

    fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        self.extend_state(tokens, interrupt)
    }

    fn append_generated(&mut self, tokens: &[Token], _count: usize) -> Result<(), EngineError> {
        self.inexact_start.get_or_insert(self.token_count);
        self.extend_state(tokens, &CancellationToken::new())
    }

    fn get_logits(&mut self, position: usize) -> Option<&[f32]> {
        (self.context.get_logits()).filter(|_| position + 1 == self.token_count)
    }

    fn truncate(&mut self, token_count: usize) -> Result<(), EngineError> {
        if token_count == 0 {
            self.context.clear(self.layout.is_none());
        } else if token_count < self.token_count && !self.context.remove_from(token_count) {
            return Err(Internal(format!(
                "this model cannot truncate its state to {token_count} tokens"
            )));
        }
        self.token_count = self.token_count.min(token_count);
        self.inexact_start = self.inexact_start.filter(|&start| start < token_count);
        Ok(())
    }

    fn erase_state(&mut self) -> Result<(), EngineError> {
        self.context.clear(true);
        self.truncate(0)
    }

    fn import(&mut self, slices: &[Slice]) -> Result<(), EngineError> {
        let token_count: usize = slices.iter().map(|slice| slice.range.len()).sum();
        let range = self.token_count..self.token_count + token_count;
        let serialized = (self.get_layout()?.convert_from_slices(slices)).map_err(Internal)?;
        if self.get_plain_attention_layout().is_some()
            && !slices.iter().all(|slice| is_finite_f16_slice(&slice.bytes))
        {
            return Err(reject_non_finite_state(&range));
        }
        (self.context.append_serialized(&serialized)).map_err(Internal)?;
        self.token_count = range.end;
        Ok(())
    }

    fn export(&mut self, range: Range<usize>) -> Result<Bytes, EngineError> {
        self.export_cells(range)
    }

    fn copy_cells(&mut self, range: Range<usize>) -> Result<Cells, EngineError> {
        self.get_layout()?;
        Ok(Cells::Fallback {
            end: range.end,
            inexact_start: self.inexact_start.filter(|&start| start < range.end),
            serialized: self.context.serialize_range(range),
        })
    }

    fn append_cells(&mut self, cells: &Cells) -> Result<(), EngineError> {
        let Cells::Fallback {
            serialized,
            end,
            inexact_start,
        } = cells
        else {
            return Err(Internal("the cells belong to another backend".into()));
        };
        (self.context.append_serialized(serialized)).map_err(Internal)?;
        (self.token_count, self.inexact_start) = (*end, *inexact_start);
        Ok(())
    }

    fn check_reusable(&self, end: usize) -> Result<(), EngineError> {
        match self.inexact_start {
            Some(start) if start < end => Err(Internal(format!(
                "the state from position {start} on was generated and cannot be reused"
            ))),
            _ => Ok(()),
        }
    }

    fn count_cache_bytes_per_token(&self) -> usize {
        (self.layout.as_ref()).map_or(0, StateLayout::count_bytes_per_token)
    }
}

fn reject_non_finite_state(range: &Range<usize>) -> EngineError {
    Internal(format!(
        "the state of tokens {range:?} has a non-finite value"
    ))
}
