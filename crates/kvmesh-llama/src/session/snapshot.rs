//! Copies of the sequence's own cells, which need no decoding.

use std::ops::Range;

use kvmesh_core::Token;
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_engine::EngineError::{self, Internal};
use kvmesh_engine::{Snapshot, StateCopy};

use super::LlamaSession;
use crate::draft::Drafter;
use crate::sampler::Sampler;
use crate::sequence::Cells;

struct Chunk {
    tokens: Vec<Token>,
    cells: Cells,
}

struct SessionSnapshot {
    /// One block each, so that a resume frees them as it proceeds.
    chunks: Vec<Chunk>,
    sampler: Option<Sampler>,
    drafter: Option<Drafter>,
    pending_token: Option<Token>,
}

impl LlamaSession {
    pub fn copy_state(&mut self, range: Range<usize>) -> Result<StateCopy, EngineError> {
        self.check_reusable_range(&range)?;
        Ok(StateCopy::new(range.clone(), self.copy_chunk(range)?))
    }

    pub fn append_copy(&mut self, copy: &StateCopy) -> Result<(), EngineError> {
        self.prepare_append(copy.token_range().len())?;
        self.append_chunk(copy.get_content(self.tokens.len())?)
    }

    pub fn suspend(&mut self, start: usize) -> Result<Snapshot, EngineError> {
        let end = self.tokens.len();
        if start > end {
            return Err(Internal(format!(
                "cannot suspend {end} tokens from position {start}"
            )));
        }
        let content = SessionSnapshot {
            chunks: ((start..end).step_by(BLOCK_TOKENS))
                .map(|first| self.copy_chunk(first..end.min(first + BLOCK_TOKENS)))
                .collect::<Result<_, _>>()?,
            sampler: self.sampler.take(),
            drafter: self.drafter.take(),
            pending_token: self.pending_token.take(),
        };
        Ok(Snapshot::new(start..end, content))
    }

    pub fn resume(&mut self, snapshot: Snapshot) -> Result<(), EngineError> {
        self.prepare_append(snapshot.token_range().len())?;
        let content: SessionSnapshot = snapshot.into_content(self.tokens.len())?;
        for chunk in content.chunks {
            self.append_chunk(&chunk)?;
        }
        self.sampler = content.sampler;
        self.drafter = content.drafter;
        self.pending_token = content.pending_token;
        Ok(())
    }

    fn copy_chunk(&mut self, range: Range<usize>) -> Result<Chunk, EngineError> {
        Ok(Chunk {
            tokens: self.tokens[range.clone()].into(),
            cells: self.sequence.copy_cells(range)?,
        })
    }

    fn append_chunk(&mut self, chunk: &Chunk) -> Result<(), EngineError> {
        self.sequence.append_cells(&chunk.cells)?;
        self.tokens.extend(&chunk.tokens);
        Ok(())
    }
}
