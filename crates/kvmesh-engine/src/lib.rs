//! The interface between a node and a language model.

mod engine;
mod profile;
mod prompt;
mod reference;
mod snapshot;
pub mod stand_in;
mod throttle;

pub use engine::{
    Engine, EngineError, GeneratedToken, Model, ModelInfo, ModelMetadata, OutputFormat, Sampling,
    StateReuse, ToolSchema,
};
pub use profile::{EngineProfile, ProfileError};
pub use prompt::{
    EncodedPrompt, Message, Prompt, PromptChange, PromptError, REASONING_TAGS, Role, Tokenizer,
    ToolCall, split_answer_prefix, split_at_tool_offset,
};
pub use reference::{ReferenceError, generate_from_tokens, generate_uncached};
pub use snapshot::{Snapshot, StateCopy};
pub use throttle::throttle_model;
