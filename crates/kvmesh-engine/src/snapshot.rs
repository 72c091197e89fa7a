//! The part of a sequence that an engine needs in order to continue it later.

use std::any::Any;
use std::ops::Range;

use crate::EngineError;

/// Valid only for the engine that made it. Unlike exported state, it covers generated tokens and
/// the sampler, and never leaves memory.
pub struct Snapshot {
    token_range: Range<usize>,
    content: Box<dyn Any + Send + Sync>,
}

impl Snapshot {
    pub fn new(token_range: Range<usize>, content: impl Any + Send) -> Self {
        // Samplers are not `Sync`, but a job that owns a snapshot is borrowed across awaits.
        let content = Box::new(std::sync::Mutex::new(content));
        Self {
            token_range,
            content,
        }
    }

    pub fn token_range(&self) -> Range<usize> {
        self.token_range.clone()
    }

    /// Returns the content for an engine that holds `token_count` tokens.
    pub fn into_content<T: Any>(self, token_count: usize) -> Result<T, EngineError> {
        let range = self.token_range;
        (self.content.downcast::<std::sync::Mutex<T>>().ok())
            .filter(|_| range.start == token_count)
            .and_then(|content| content.into_inner().ok())
            .ok_or_else(|| {
                EngineError::Internal(format!(
                    "cannot resume the snapshot of tokens {range:?} after {token_count} tokens"
                ))
            })
    }
}
