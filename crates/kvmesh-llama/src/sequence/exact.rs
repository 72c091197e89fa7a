//! A sequence on kvmesh's own backend. Its state depends only on the tokens, and is exchanged in
//! whole slices.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_backend::{
    EvaluateError, Evaluator, InstructionSet, LayerHook, MAX_DRAFT_TOKENS, Model, State,
};
use kvmesh_codec::Codec;
use kvmesh_core::Token;
use kvmesh_core::block::SLICE_TOKENS;
use kvmesh_engine::EngineError::{self, Internal};
use tokio_util::sync::CancellationToken;

use super::{Cells, MAX_BATCH_TOKENS, Sequence};
use crate::coded_state::CodedState;
use crate::state_layout::{Slice, check_slice_header, create_slice};

const _: () = assert!(SLICE_TOKENS == kvmesh_backend::SLICE_TOKENS);

pub struct ExactSequence {
    model: Arc<Model>,
    instruction_set: InstructionSet,
    evaluator: Evaluator,
    state: State,
    coded_state: Option<CodedState>,
    /// The exported form of each coded slice, which `state` cannot give back. Exported blocks share
    /// this memory. Empty unless the state is coded.
    coded_slices: Vec<Bytes>,
    /// `evaluator` has the logits of this many of the state's last tokens.
    logit_row_count: usize,
    /// The length that the last truncation could not keep, because it was inside an old slice.
    missed_length: Option<usize>,
    /// A prefix of `state` with such a length. The next prompt is likely to diverge there too.
    checkpoint: State,
}

impl ExactSequence {
    pub fn new(
        model: Arc<Model>,
        codec: Option<Codec>,
        instruction_set: InstructionSet,
        thread_count: usize,
    ) -> Result<Self, String> {
        let create_coded_state = |codec| CodedState::new(codec, &model, instruction_set);
        Ok(Self {
            coded_state: codec.map(create_coded_state).transpose()?,
            evaluator: Evaluator::new(model.clone(), instruction_set, thread_count),
            state: State::new(&model),
            checkpoint: State::new(&model),
            missed_length: None,
            model,
            instruction_set,
            coded_slices: Vec::new(),
            logit_row_count: 0,
        })
    }

    /// Computes the logits of the last `output_count` tokens, which all are beyond the state.
    fn extend_state(
        &mut self,
        tokens: &[Token],
        output_count: usize,
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        while self.state.len() < tokens.len() && !interrupt.is_cancelled() {
            self.logit_row_count = 0;
            let start = self.state.len();
            let slice_start = start - start % SLICE_TOKENS;
            let missed_length = self.missed_length.take().filter(|&length| length > start);
            // A batch keeps the unrounded rows of its last tokens only.
            let batch_tokens = match missed_length {
                Some(_) if tokens.len() >= slice_start + SLICE_TOKENS + MAX_DRAFT_TOKENS => {
                    MAX_DRAFT_TOKENS
                }
                _ => MAX_BATCH_TOKENS,
            };
            // An interrupted prefill ends at a slice boundary.
            let (end, output_count) = match slice_start + batch_tokens {
                end if end <= tokens.len() - output_count => (end, 0),
                _ => (tokens.len(), output_count),
            };
            let mut rounder = self.coded_state.as_ref().map(CodedState::start_batch);
            match self.evaluator.evaluate(
                &mut self.state,
                &tokens[start..end],
                output_count,
                rounder.as_mut().map(|hook| hook as &mut dyn LayerHook),
                &|| interrupt.is_cancelled(),
            ) {
                Ok(_) => self.logit_row_count = output_count,
                Err(EvaluateError::Interrupted) => break,
                Err(error) => return Err(Internal(format!("tokens {start}..{end}: {error}"))),
            }
            let records = rounder.map(|rounder| rounder.encode_records(self.evaluator.pool()));
            for record in records.unwrap_or_default() {
                let position = self.coded_slices.len() * SLICE_TOKENS;
                let slice = create_slice(position..position + SLICE_TOKENS, &record);
                self.coded_slices.push(slice.bytes);
            }
            if let Some(length) = missed_length {
                self.checkpoint = self.state.clone();
                self.checkpoint.truncate(length);
            }
        }
        Ok(())
    }
}

impl Sequence for ExactSequence {
    fn token_count(&self) -> usize {
        self.state.len()
    }

    fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        self.extend_state(tokens, 1, interrupt)
    }

    fn append_generated(&mut self, tokens: &[Token], count: usize) -> Result<(), EngineError> {
        self.extend_state(tokens, count, &CancellationToken::new())
    }

    fn get_logits(&mut self, position: usize) -> Option<&[f32]> {
        let rows = self.evaluator.logits().chunks(self.model.vocabulary_size());
        let mut rows = rows.take(self.logit_row_count);
        rows.nth_back(self.state.len().checked_sub(position + 1)?)
    }

    fn truncate(&mut self, token_count: usize) -> Result<(), EngineError> {
        self.logit_row_count = 0;
        let token_count = token_count.min(self.state.len());
        if self.checkpoint.truncate(token_count) > self.state.truncate(token_count) {
            self.state = self.checkpoint.clone();
        }
        self.missed_length = Some(token_count).filter(|&length| length > self.state.len());
        self.coded_slices.truncate(self.state.len() / SLICE_TOKENS);
        Ok(())
    }

    fn import(&mut self, slices: &[Slice]) -> Result<(), EngineError> {
        self.logit_row_count = 0;
        let start = self.state.len();
        let strip_header = |(index, slice): (usize, &Slice)| {
            let range = start + index * SLICE_TOKENS..start + (index + 1) * SLICE_TOKENS;
            get_slice_index(&slice.range)?;
            let data = check_slice_header(&slice.bytes, &range).map_err(Internal)?;
            Ok(slice.bytes.slice_ref(data))
        };
        let payloads: Vec<_> =
            (slices.iter().enumerate().map(strip_header)).collect::<Result<_, EngineError>>()?;
        let result = match &self.coded_state {
            Some(coded_state) => coded_state.import_slices(
                &payloads,
                &mut self.state,
                self.instruction_set,
                self.evaluator.pool(),
            ),
            None => (payloads.iter())
                .try_for_each(|payload| self.state.import_slice(payload))
                .map_err(|error| error.to_string()),
        };
        if let Err(error) = result {
            self.truncate(start)?;
            return Err(Internal(format!(
                "slices from position {start} on: {error}"
            )));
        }
        if self.coded_state.is_some() {
            // Without a copy, a slice would keep the buffer of a whole block alive.
            let copies = slices
                .iter()
                .map(|slice| Bytes::copy_from_slice(&slice.bytes));
            self.coded_slices.extend(copies);
        }
        Ok(())
    }

    fn export(&mut self, range: Range<usize>) -> Result<Bytes, EngineError> {
        let index = get_slice_index(&range)?;
        Ok(match self.coded_state {
            Some(_) => self.coded_slices[index].clone(),
            None => create_slice(range, &self.state.export_slice(index)).bytes,
        })
    }

    /// Omits an incomplete slice, because computing it again takes little time.
    fn copy_cells(&mut self, range: Range<usize>) -> Result<Cells, EngineError> {
        get_slice_index(&(range.start..range.start + SLICE_TOKENS))?;
        let indexes = range.start / SLICE_TOKENS..range.end / SLICE_TOKENS;
        let coded_slices = self.coded_slices.get(indexes.clone());
        Ok(Cells::Exact {
            coded_slices: coded_slices.unwrap_or_default().into(),
            slices: self.state.share_slices(indexes),
        })
    }

    fn append_cells(&mut self, cells: &Cells) -> Result<(), EngineError> {
        let Cells::Exact {
            slices,
            coded_slices,
        } = cells
        else {
            return Err(Internal("the cells belong to another backend".into()));
        };
        self.logit_row_count = 0;
        self.state.append_shared(slices);
        self.coded_slices.extend_from_slice(coded_slices);
        Ok(())
    }

    fn count_cache_bytes_per_token(&self) -> usize {
        self.model.count_slice_bytes() / SLICE_TOKENS
    }

    fn count_state_bytes_per_token(&self) -> usize {
        match &self.coded_state {
            Some(coded_state) => coded_state.codec.bytes_per_token(),
            None => self.count_cache_bytes_per_token(),
        }
    }
}

fn get_slice_index(range: &Range<usize>) -> Result<usize, EngineError> {
    (range.start.is_multiple_of(SLICE_TOKENS) && range.len() == SLICE_TOKENS)
        .then_some(range.start / SLICE_TOKENS)
        .ok_or_else(|| Internal(format!("tokens {range:?} are not one whole slice")))
}
