//! Parts of a sequence in the engine's own format, which it takes back without decoding.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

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

/// The state of prefilled tokens. It is valid only for the engine that made it, never leaves memory,
/// and can be appended any number of times.
#[derive(Clone)]
pub struct StateCopy {
    token_range: Range<usize>,
    content: Arc<dyn Any + Send + Sync>,
}

impl StateCopy {
    pub fn new(token_range: Range<usize>, content: impl Any + Send + Sync) -> Self {
        Self {
            token_range,
            content: Arc::new(content),
        }
    }

    pub fn token_range(&self) -> Range<usize> {
        self.token_range.clone()
    }

    /// Returns the content for an engine that holds `token_count` tokens.
    pub fn get_content<T: Any>(&self, token_count: usize) -> Result<&T, EngineError> {
        let range = &self.token_range;
        (self.content.downcast_ref())
            .filter(|_| range.start == token_count)
            .ok_or_else(|| {
                EngineError::Internal(format!(
                    "cannot append the copy of tokens {range:?} after {token_count} tokens"
                ))
            })
    }
}
