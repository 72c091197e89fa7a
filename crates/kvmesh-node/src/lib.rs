//! The running node: request scheduler and background tasks.

mod answer;
mod background;
mod cache;
mod context;
mod coverage;
mod demand;
mod household;
mod maintenance;
mod mesh_records;
mod node;
mod policy;
mod prefill;
mod priority;
mod prompt_monitor;
mod request;
mod scheduler;
mod shared;
mod status;
mod submission;
pub mod summaries;
mod task_set;
mod templates;
mod transfer;
mod trust;

pub use household::REBUILD_ALLOWANCE;
pub use node::{Candidate, HolderLocator, Node, NodeConfig};
pub use policy::{FetchMode, Policy};
pub use prompt_monitor::{CauseTimer, PromptMonitor, PromptProgress, WaitCause};
pub use request::{
    Completion, CompletionEvent, CompletionRequest, FinishReason, SubmitError, TokenSources,
};
pub use status::{NodeStatus, TemplateStatus};
pub use trust::Evidence;

/// Texts and certificates of templates, relative to the data directory.
pub const TEMPLATE_DIRECTORY: &str = "templates";
