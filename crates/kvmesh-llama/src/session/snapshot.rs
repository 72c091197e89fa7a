//! Copies of llama.cpp's own cells. They need no decoding, and can hold the state of generated
//! tokens, which a prefill would not reproduce.

use std::ops::Range;

use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_engine::EngineError::{self, Internal};
use kvmesh_engine::{Snapshot, StateCopy};

use super::LlamaSession;
use crate::MIN_DEFAULT_CONTEXT_TOKENS;
use crate::context_length::MAX_SMALL_MEMORY_BYTES;
use crate::sampler::Sampler;

/// What a box with 512 MB can spare beside the system and its other buffers. See `journal/memory.md`.
const SMALL_MEMORY_SNAPSHOT_BYTES: usize = 12 << 20;
const SHORT_CONTEXT_SNAPSHOT_BYTES: usize = 60 << 20;
/// A box with a longer context has more memory.
const LONG_CONTEXT_SNAPSHOT_BYTES: usize = 90 << 20;

struct Cells {
    token_count: usize,
    /// In llama.cpp's format.
    serialized: Vec<u8>,
    /// Empty unless the state is coded. Generated tokens have none.
    records: Vec<Bytes>,
}

struct SessionSnapshot {
    /// One block each, so that a resume frees them as it proceeds.
    chunks: Vec<Cells>,
    inexact_start: Option<usize>,
    sampler: Option<Sampler>,
    pending_token: Option<Token>,
}

impl LlamaSession {
    pub fn count_max_snapshot_tokens(&self, memory_bytes: u64) -> usize {
        let max_bytes = match self.capacity_tokens {
            _ if memory_bytes <= MAX_SMALL_MEMORY_BYTES => SMALL_MEMORY_SNAPSHOT_BYTES,
            ..=MIN_DEFAULT_CONTEXT_TOKENS => SHORT_CONTEXT_SNAPSHOT_BYTES,
            _ => LONG_CONTEXT_SNAPSHOT_BYTES,
        };
        (self.layout.as_ref()).map_or(0, |layout| max_bytes / layout.count_bytes_per_token())
    }

    pub fn copy_state(&mut self, range: Range<usize>) -> Result<StateCopy, EngineError> {
        if range.end > self.token_count || range.is_empty() {
            return Err(Internal(format!(
                "cannot copy tokens {range:?} of {} tokens",
                self.token_count
            )));
        }
        self.check_exact(range.end)?;
        Ok(StateCopy::new(range.clone(), self.copy_cells(range)?))
    }

    pub fn append_copy(&mut self, copy: &StateCopy) -> Result<(), EngineError> {
        self.check_exact(self.token_count)?;
        self.append_cells(copy.get_content(self.token_count)?)
    }

    pub fn suspend(&mut self, start: usize) -> Result<Snapshot, EngineError> {
        let end = self.token_count;
        if start > end {
            return Err(Internal(format!(
                "cannot suspend {end} tokens from position {start}"
            )));
        }
        self.check_exact(start)?;
        let content = SessionSnapshot {
            chunks: ((start..end).step_by(BLOCK_TOKENS))
                .map(|first| self.copy_cells(first..end.min(first + BLOCK_TOKENS)))
                .collect::<Result<_, _>>()?,
            inexact_start: self.inexact_start,
            sampler: self.sampler.take(),
            pending_token: self.pending_token.take(),
        };
        Ok(Snapshot::new(start..end, content))
    }

    pub fn resume(&mut self, snapshot: Snapshot) -> Result<(), EngineError> {
        let content: SessionSnapshot = snapshot.into_content(self.token_count)?;
        self.check_exact(self.token_count)?;
        for chunk in content.chunks {
            self.append_cells(&chunk)?;
        }
        self.inexact_start = content.inexact_start;
        self.sampler = content.sampler;
        self.pending_token = content.pending_token;
        Ok(())
    }

    fn copy_cells(&mut self, range: Range<usize>) -> Result<Cells, EngineError> {
        self.get_layout()?;
        let records = self.coded_state.iter().flat_map(|state| &state.records);
        Ok(Cells {
            token_count: range.len(),
            records: (records.take(range.end).skip(range.start).cloned()).collect(),
            serialized: self.context.serialize_range(range),
        })
    }

    fn append_cells(&mut self, cells: &Cells) -> Result<(), EngineError> {
        self.pending_token = None;
        (self.context.append_serialized(&cells.serialized)).map_err(Internal)?;
        self.append_records(cells.records.clone());
        self.token_count += cells.token_count;
        Ok(())
    }
}
