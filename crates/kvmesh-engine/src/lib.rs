//! The interface between a node and a language model.

mod engine;
mod prompt;

pub use engine::{
    Engine, EngineError, GeneratedToken, Model, ModelInfo, OutputFormat, Sampling, StateReuse,
};
pub use prompt::{EncodedPrompt, Message, Prompt, PromptError, Role, Tokenizer, ToolCall};
