//! Compiles clients' JSON schemas into grammars, and validates output against them.
//!
//! No estimate bounds what the libraries do with a schema, so all such work runs in a
//! [`SchemaProcess`], whose memory, stack and CPU time the kernel limits.

mod child;
mod dialect;
mod escapes;
mod grammar;
mod limits;
mod number_spellings;
mod numbers;
mod patterns;
mod process;
mod protocol;
mod queue;
mod schema_defaults;
mod schema_size;
mod validation;

use kvmesh_engine::EngineError;

pub use grammar::{INVALID_PREFIX_MESSAGE, TokenMask, format_grammar};
pub use numbers::replace_inexact_numbers;
pub use process::SchemaProcess;
pub use protocol::PreparedSchema;
pub use queue::ProcessQueue;
pub use schema_size::{check_expanded_size, check_node_count, count_values};
pub use validation::has_repeated_key;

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
