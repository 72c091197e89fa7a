//! Suspends a sequence as a copy of llama.cpp's own cells, because a prefill would not reproduce
//! the state of generated tokens.

use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_engine::EngineError::{self, Internal};
use kvmesh_engine::Snapshot;

use super::Session;
use crate::sampler::Sampler;

/// One default context of SmolLM2-135M, which keeps the process within a box's 512 MB.
const MAX_SNAPSHOT_BYTES: usize = 90 << 20;

struct SessionSnapshot {
    /// In llama.cpp's format, one block each, so that a resume frees them as it proceeds.
    chunks: Vec<Vec<u8>>,
    /// Empty unless the state is coded.
    records: Vec<Bytes>,
    inexact_start: Option<usize>,
    sampler: Option<Sampler>,
    pending_token: Option<Token>,
}

impl Session {
    pub fn count_max_snapshot_tokens(&self) -> usize {
        (self.layout.as_ref()).map_or(0, |layout| {
            MAX_SNAPSHOT_BYTES / layout.count_bytes_per_token()
        })
    }

    pub fn suspend(&mut self, start: usize) -> Result<Snapshot, EngineError> {
        let end = self.token_count;
        if start > end {
            return Err(Internal(format!(
                "cannot suspend {end} tokens from position {start}"
            )));
        }
        self.check_exact(start)?;
        self.get_layout()?;
        let chunks = ((start..end).step_by(BLOCK_TOKENS))
            .map(|first| (self.context).serialize_range(first..end.min(first + BLOCK_TOKENS)))
            .collect();
        let content = SessionSnapshot {
            chunks,
            records: (self.coded_state.as_ref())
                .map_or(Vec::new(), |state| state.records[start..].to_vec()),
            inexact_start: self.inexact_start,
            sampler: self.sampler.take(),
            pending_token: self.pending_token.take(),
        };
        Ok(Snapshot::new(start..end, content))
    }

    pub fn resume(&mut self, snapshot: Snapshot) -> Result<(), EngineError> {
        let end = snapshot.token_range().end;
        let content: SessionSnapshot = snapshot.into_content(self.token_count)?;
        self.check_exact(self.token_count)?;
        for chunk in content.chunks {
            self.context.append_serialized(&chunk).map_err(Internal)?;
        }
        self.append_records(content.records);
        self.token_count = end;
        self.inexact_start = content.inexact_start;
        self.sampler = content.sampler;
        self.pending_token = content.pending_token;
        Ok(())
    }
}
