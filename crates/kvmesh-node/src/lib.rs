//! The running node: request scheduler and background tasks.

mod answer;
mod audit_recovery;
mod background;
mod budgets;
mod cache;
mod demand;
mod environment;
mod fetch;
mod household;
mod jobs;
mod legacy_recovery;
mod locator;
mod maintenance;
mod mesh_records;
mod node;
mod padding;
mod placement;
mod policy;
mod prefill;
mod priority;
mod prompt_monitor;
mod request;
mod scheduler;
mod sequence;
mod servable_blocks;
mod startup;
mod status;
mod submission;
pub mod summaries;
mod task_set;
mod templates;
mod transfer;
mod trust;
mod withdrawal;
mod work_queue;

pub use environment::Peers;
pub use household::idle::REBUILD_ALLOWANCE;
pub use locator::{Candidate, HolderLocator};
pub use node::Node;
pub use policy::{FetchMode, Policy};
pub use prompt_monitor::{CauseTimer, PromptMonitor, PromptProgress, WaitCause};
pub use request::{
    Completion, CompletionEvent, CompletionRequest, FinishReason, SubmitError, TokenSources,
};
pub use startup::NodeConfig;
pub use status::{NodeStatus, TemplateStatus};
pub use templates::library::TEMPLATE_DIRECTORY;
pub use trust::blocklist::BLOCKLIST_PATHS;
pub use trust::evidence::Evidence;
