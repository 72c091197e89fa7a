//! The running node: request scheduler and background tasks.

mod node;
mod policy;
mod request;
mod status;
pub mod summaries;

pub use node::{Candidate, HolderLocator, Node, NodeConfig};
pub use policy::{FetchMode, Policy};
pub use request::{
    Completion, CompletionEvent, CompletionRequest, FinishReason, SubmitError, TokenSources,
};
pub use status::{NodeStatus, TemplateStatus};
