//! What a client asks of a node, and what it gets back.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::key::CacheSalt;
use kvmesh_engine::{EngineError, Prompt, PromptChange, PromptError, Sampling};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio_util::sync::DropGuard;

use crate::prompt::monitor::PromptMonitor;

#[derive(Clone, Debug)]
pub struct CompletionRequest {
    pub prompt: Prompt,
    /// Marks this many leading bytes of the first system message as shareable. 0 marks nothing.
    pub shared_prefix_bytes: usize,
    pub cache_salt: Option<CacheSalt>,
    pub sampling: Sampling,
    /// Generation also ends when the context is full.
    pub max_tokens: Option<usize>,
    /// Whether someone reads the answer as it is generated, and so may soon send a next turn.
    pub is_streamed: bool,
}

/// Where the state of a prompt's tokens came from. The three counts add up to the prompt's length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenSources {
    pub local_tokens: usize,
    pub fetched_tokens: usize,
    pub computed_tokens: usize,
}

impl TokenSources {
    pub fn count_cached_tokens(&self) -> usize {
        self.local_tokens + self.fetched_tokens
    }

    pub fn count_prompt_tokens(&self) -> usize {
        self.count_cached_tokens() + self.computed_tokens
    }
}

impl std::ops::AddAssign for TokenSources {
    fn add_assign(&mut self, other: Self) {
        self.local_tokens += other.local_tokens;
        self.fetched_tokens += other.fetched_tokens;
        self.computed_tokens += other.computed_tokens;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FinishReason {
    /// The model ended its answer.
    Stop,
    /// `max_tokens` or the context's end was reached.
    Length,
}

#[derive(Debug)]
pub enum CompletionEvent {
    /// Precedes the first token.
    Prefilled(TokenSources),
    /// One token's text. It may end inside a UTF-8 character.
    Token(Bytes),
    /// A token that adds no text to the answer, with its spelling.
    ControlToken(String),
    /// The last event of an answer.
    Finished(FinishReason),
    /// The last event of a failure.
    Failed(EngineError),
}

#[derive(Debug, thiserror::Error)]
pub enum SubmitError {
    #[error(transparent)]
    InvalidPrompt(#[from] PromptError),
    #[error(
        "the shared prefix of {prefix_bytes} bytes does not end at a character boundary within the first system message of {message_bytes} bytes"
    )]
    InvalidSharedPrefix {
        prefix_bytes: usize,
        message_bytes: usize,
    },
    #[error(
        "the prompt has {prompt_tokens} tokens, but the context holds {context_tokens} tokens including the answer"
    )]
    ContextExceeded {
        prompt_tokens: usize,
        context_tokens: usize,
    },
    #[error("the request queue is full with {queue_capacity} requests; retry later")]
    QueueFull { queue_capacity: usize },
}

/// A queued or running request. Dropping it cancels the request.
pub struct Completion {
    pub monitor: Arc<PromptMonitor>,
    pub prompt_changes: Vec<PromptChange>,
    /// Whether short prompts overtake this one.
    pub is_long_prefill: bool,
    pub(crate) events: mpsc::UnboundedReceiver<CompletionEvent>,
    pub(crate) _cancel_on_drop: DropGuard,
}

impl Completion {
    /// Returns `None` after the last event, or if the node stopped. Cancel-safe.
    pub async fn next_event(&mut self) -> Option<CompletionEvent> {
        self.events.recv().await
    }
}
