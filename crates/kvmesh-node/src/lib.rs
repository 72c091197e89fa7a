//! The running node: request scheduler and background tasks.

mod background;
mod cache;
mod client_profiles;
mod demand;
pub mod distribution;
mod environment;
mod household;
mod mesh_records;
mod node;
mod placement;
mod policy;
mod prompt;
mod recovery;
pub mod rollouts;
mod scheduling;
mod startup;
mod status;
pub mod summaries;
mod templates;
mod transfer;
mod trust;

pub use client_profiles::plan::SamplePrompt;
pub use environment::Peers;
pub use household::idle::REBUILD_ALLOWANCE;
pub use node::Node;
pub use policy::{FetchMode, Policy};
pub use prompt::locator::{Candidate, HolderLocator};
pub use prompt::model_selection::{SelectError, SelectedModel};
pub use prompt::monitor::{CauseTimer, PromptMonitor, PromptProgress, WaitCause};
pub use prompt::request::{
    Completion, CompletionEvent, CompletionRequest, FinishReason, SubmitError, TokenSources,
};
pub use startup::NodeConfig;
pub use status::{NodeStatus, ProfileStatus, TemplateStatus};
pub use templates::library::TEMPLATE_DIRECTORY;
pub use templates::profiles::{LoadedProfile, ProfileVersion};
pub use trust::blocklist::BLOCKLIST_PATHS;
pub use trust::evidence::Evidence;
