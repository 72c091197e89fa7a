//! The state of one token sequence, and the computation that extends it.

mod exact;
mod fallback;

use std::ops::Range;

use bytes::Bytes;
use kvmesh_backend::SharedSlices;
use kvmesh_core::Token;
use kvmesh_engine::EngineError;
use tokio_util::sync::CancellationToken;

pub use self::exact::ExactSequence;
pub use self::fallback::{ALIGNED_BATCH_TOKENS, FallbackSequence};
use crate::state_layout::Slice;

/// 256 would be 3 % faster, but an interrupt discards a batch.
pub const MAX_BATCH_TOKENS: usize = 128;

/// A copy of consecutive tokens' state, which its sequence takes back without decoding.
pub enum Cells {
    Exact {
        slices: SharedSlices,
        /// Empty unless the state is coded.
        coded_slices: Vec<Bytes>,
    },
    Fallback {
        serialized: Vec<u8>,
        end: usize,
        /// The position of the first generated token.
        inexact_start: Option<usize>,
    },
}

/// A `tokens` parameter has the whole sequence, of which the state covers a prefix.
pub trait Sequence: Send {
    /// The number of tokens that the state covers.
    fn token_count(&self) -> usize;

    /// Extends the state to `tokens`, or to a prefix of them if `interrupt` is cancelled.
    fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError>;

    /// Extends the state to `tokens`, whose last `count` are new tokens of an answer.
    fn append_generated(&mut self, tokens: &[Token], count: usize) -> Result<(), EngineError>;

    /// The logits of the token at `position`, if the last change computed them.
    fn get_logits(&mut self, position: usize) -> Option<&[f32]>;

    /// May discard up to a slice more, which the next extension computes again.
    fn truncate(&mut self, token_count: usize) -> Result<(), EngineError>;

    /// Empties the sequence, so that no wrong state can affect a later one.
    fn erase_state(&mut self) -> Result<(), EngineError> {
        self.truncate(0)
    }

    /// Appends all of `slices`, which are contiguous and continue the state, or none.
    fn import(&mut self, slices: &[Slice]) -> Result<(), EngineError>;

    fn export(&mut self, range: Range<usize>) -> Result<Bytes, EngineError>;

    /// `range` starts at a slice boundary.
    fn copy_cells(&mut self, range: Range<usize>) -> Result<Cells, EngineError>;

    /// The state ends where `cells` start.
    fn append_cells(&mut self, cells: &Cells) -> Result<(), EngineError>;

    /// Fails if a prefill would not reproduce the state before `end`.
    fn check_reusable(&self, _end: usize) -> Result<(), EngineError> {
        Ok(())
    }

    /// In memory. 0 if the state cannot be split by position.
    fn count_cache_bytes_per_token(&self) -> usize;

    /// Of exported state. A mean, if that is coded.
    fn count_state_bytes_per_token(&self) -> usize {
        self.count_cache_bytes_per_token()
    }
}
