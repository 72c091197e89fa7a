//! Workload files: what residents and machines do. See `docs/testing.md` for the format.

mod clients;
mod parser;
mod rollout;
#[cfg(test)]
mod tests;
mod text;

use std::collections::BTreeMap;
use std::sync::Arc;

use kvmesh_clients::Recording;
use serde::{Deserialize, Serialize};

pub use clients::ProfilePublication;
pub use kvmesh_sim::Topology;
pub use parser::parse_workload;
pub use rollout::RolloutEvent;
pub use text::generate_text;
pub(crate) use text::{WORD_LETTERS, replace_words};

/// A validated workload, with all text references resolved.
#[derive(Clone, Debug)]
pub struct Workload {
    pub scenario: Scenario,
    /// In order of `at_s`.
    pub events: Vec<WorkloadEvent>,
    /// By ID.
    pub texts: BTreeMap<String, String>,
}

impl Workload {
    /// Returns the history and the measured events.
    pub fn split_history(&self) -> (&[WorkloadEvent], &[WorkloadEvent]) {
        self.events
            .split_at(self.events.partition_point(|event| event.at_s < 0.0))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    #[serde(rename = "nodes")]
    pub node_count: usize,
    pub topology: Topology,
    /// Replaces the 500 nodes in each zone of an estate.
    #[serde(
        default,
        rename = "zone_nodes",
        skip_serializing_if = "Option::is_none"
    )]
    pub zone_size: Option<usize>,
    pub link_mbps: [f64; 2],
    pub loss: f64,
    /// Each node's cache budget in units of 10^6 bytes.
    pub flash_mb: f64,
    pub duration_s: f64,
    pub seed: u64,
}

impl Scenario {
    pub fn get_cache_budget_bytes(&self) -> u64 {
        (self.flash_mb * 1e6) as u64
    }
}

#[derive(Clone, Debug)]
pub struct WorkloadEvent {
    /// The 1-based line in the workload file.
    pub line: usize,
    /// Negative for history.
    pub at_s: f64,
    pub kind: EventKind,
}

#[derive(Clone, Debug)]
pub enum EventKind {
    Publish(Publication),
    PublishClient(ProfilePublication),
    Rollout(RolloutEvent),
    Prompt(PromptEvent),
    Fault(Fault),
}

#[derive(Clone, Debug)]
pub struct Publication {
    pub node: usize,
    pub name: String,
    pub text: Arc<str>,
}

#[derive(Clone, Debug)]
pub struct PromptEvent {
    pub node: usize,
    /// The system message, empty if there is none. Every word is followed by a space.
    pub system_text: Arc<str>,
    /// The length of the instructions within `system_text`. The rest is private.
    pub instruction_bytes: usize,
    /// False if the instructions are empty or equal a text that is published at that time.
    pub is_marked: bool,
    /// The template whose latest publication has the text of the instructions.
    pub template_name: Option<String>,
    /// The system text and tools that follow the instructions.
    pub client: Option<Arc<Recording>>,
    pub user_text: String,
    pub max_tokens: usize,
    pub conversation: Option<String>,
    pub tag: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub action: FaultAction,
    /// Empty for [`LinkFault::Heal`].
    pub nodes: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FaultAction {
    Kill,
    PowerOff,
    Start,
    Pause,
    Resume,
    Wipe,
    Corrupt,
    ChangeModel,
    ChangeTokenizer,
    Link(LinkFault),
}

/// A fault that only the link model sees.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkFault {
    /// Separates the fault's nodes from the rest, and replaces the previous partition.
    Partition,
    Heal,
    Degrade {
        mbps: f64,
        loss: f64,
        /// The share of frames that have a bit flipped.
        corruption: f64,
    },
}
