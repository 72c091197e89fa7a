//! Guides a model by its client's JSON schemas, and validates its output against them.
//!
//! No estimate bounds what the validator's libraries do with a schema, so they run in a
//! [`SchemaProcess`], whose memory, stack and CPU time the kernel limits. A [`Grammar`] has its own bounds.

mod child;
mod dialect;
mod grammar;
mod limits;
mod numbers;
mod patterns;
mod process;
mod protocol;
mod queue;
mod validation;

use kvmesh_engine::EngineError;

pub use grammar::{
    CallScanner, Grammar, MISSING_CALL_RULE, Scan, TokenSampler, accepts_bare_calls,
};
pub use numbers::{has_reformatted_number, replace_inexact_numbers};
pub use process::SchemaProcess;
pub use queue::ProcessQueue;
pub use validation::{count_values, has_repeated_key};

#[derive(Debug, thiserror::Error)]
pub enum SchemaError {
    #[error("{0}")]
    Invalid(String),
    #[error("it exceeds the limit on memory or stack; simplify it")]
    MemoryLimit,
    #[error("it exceeds the limit on CPU time; simplify it")]
    TimeLimit,
    /// Not the schema's fault.
    #[error("the process for JSON schemas failed: {0}")]
    Process(#[from] std::io::Error),
}

impl SchemaError {
    /// `subject` names the schema.
    pub fn into_engine_error(self, subject: &str) -> EngineError {
        match self {
            Self::Process(_) => EngineError::Internal(self.to_string()),
            _ => EngineError::InvalidRequest(format!("{subject}: unsupported JSON schema: {self}")),
        }
    }
}

/// Not a server error, which clients would retry with the same result.
pub fn reject_output(subject: &str, violation: &str) -> EngineError {
    EngineError::InvalidRequest(format!(
        "the model's {subject} does not fit the requested schema ({violation}); change the prompt, the schema or the temperature"
    ))
}
