//! What the lab observed in a run: the input of the promise checker and the reports.
//!
//! All times are seconds from time 0. The history has negative times, earlier than in the workload
//! because a settling period follows it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kvmesh_clients::ClientProfile;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockId;
use kvmesh_core::trace::Event;
use kvmesh_node::TokenSources;
use serde::Serialize;

use crate::cluster::{ChatRequest, ModelVariant, StatedTemplate};
use crate::links::{MessageTypes, TrafficCounters};
use crate::real_model::RealModel;
use crate::workload::{Fault, Publication, RolloutEvent};

#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// `None` for the stand-in.
    pub real_model: Option<RealModel>,
    /// By node index.
    pub node_ids: Vec<NodeId>,
    /// In the workload's order, history included.
    pub prompts: Vec<PromptEvidence>,
    /// The lines of the prompts whose answers may be wrong, such as those of a dishonest node.
    pub exempt_answer_lines: BTreeSet<usize>,
    /// The nodes and periods in which an injection justifies removing a saved block: a read error
    /// suspends it, or a write error follows its eviction.
    pub removal_cause_periods: Vec<(usize, std::ops::Range<f64>)>,
    /// Those with read errors.
    pub read_error_periods: Vec<(usize, std::ops::Range<f64>)>,
    /// The nodes that joined late, or got an old or empty disk, and so lacked the published texts.
    pub text_losses: Vec<Timed<usize>>,
    /// The nodes that were no members at time 0.
    pub late_nodes: Vec<usize>,
    /// Of the first revocation or forgery.
    pub trust_loss_time_s: Option<f64>,
    /// Each with the time at which it began.
    pub publications: Vec<Timed<Publication>>,
    /// By name. Version `n` has the index `n - 1`. Empty unless prompts select templates.
    pub template_versions: BTreeMap<String, Vec<TemplateVersion>>,
    /// The client profiles, likewise.
    pub profile_versions: BTreeMap<String, Vec<Arc<ClientProfile>>>,
    /// The name of each client profile that was submitted.
    pub profile_publications: Vec<Timed<String>>,
    /// Each with the time at which it began.
    pub faults: Vec<Timed<Fault>>,
    /// Each with the time at which it began.
    pub rollouts: Vec<Timed<RolloutEvent>>,
    /// The revoked nodes, each with the time of signing.
    pub revocations: Vec<Timed<usize>>,
    /// By node index, in order of time, history included.
    pub traces: Vec<Vec<Timed<Event>>>,
    /// One right after each kill or power-off, and one per node at the end, after it was killed.
    pub disk_listings: Vec<DiskListing>,
    /// The files that `corrupt` faults damaged.
    pub corrupted_files: Vec<Timed<CorruptedFile>>,
    /// The emulator's counts from the cluster's start to the end of the history.
    pub history_traffic: TrafficCounters,
    /// Cumulative counts, every few seconds. The first is at time 0 and the last at `end_s`.
    pub traffic_samples: Vec<Timed<TrafficCounters>>,
    /// From the first event to `end_s`, each with the time of its end. Silent intervals are omitted.
    pub control_intervals: Vec<Timed<ControlInterval>>,
    /// The cumulative time for which frames occupied the medium, as the mean over all radios.
    pub mean_airtime_samples: Vec<Timed<f64>>,
    /// By node index: from the first start until the node knew its whole zone. Empty if unknown.
    pub joins: Vec<std::ops::Range<f64>>,
    /// From the first event to the end of the history.
    pub history_message_types: MessageTypes,
    pub measured_message_types: MessageTypes,
    /// When the last prompt had finished, or the scenario's `duration_s` if that is later.
    pub end_s: f64,
}

impl Evidence {
    /// Moves the history on the time axis, whose origin is only known once the measured period begins.
    pub fn shift_times(&mut self, offset_s: f64) {
        fn shift_items<T>(items: &mut [Timed<T>], offset_s: f64) {
            items.iter_mut().for_each(|item| item.time_s += offset_s);
        }
        for prompt in &mut self.prompts {
            prompt.at_s += offset_s;
            prompt.sent_s += offset_s;
            prompt.finished_s += offset_s;
        }
        for listing in &mut self.disk_listings {
            listing.time_s += offset_s;
        }
        for version in self.template_versions.values_mut().flatten() {
            version.submitted_s += offset_s;
            version.confirmed_s += offset_s;
        }
        for trace in &mut self.traces {
            shift_items(trace, offset_s);
        }
        shift_items(&mut self.publications, offset_s);
        shift_items(&mut self.rollouts, offset_s);
        shift_items(&mut self.profile_publications, offset_s);
        shift_items(&mut self.faults, offset_s);
        shift_items(&mut self.control_intervals, offset_s);
        shift_items(&mut self.corrupted_files, offset_s);
        shift_items(&mut self.mean_airtime_samples, offset_s);
        for join in &mut self.joins {
            *join = join.start + offset_s..join.end + offset_s;
        }
    }

    /// The version of the selected template that the response to `prompt` states, if it exists.
    pub fn get_stated_version(&self, prompt: &PromptEvidence) -> Option<&TemplateVersion> {
        let versions = self
            .template_versions
            .get(prompt.request.template_name.as_ref()?)?;
        versions.get(prompt.template.template_version?.checked_sub(1)? as usize)
    }
}

#[derive(Clone, Debug)]
pub struct TemplateVersion {
    /// The node that it was published through.
    pub node: usize,
    pub text: Arc<str>,
    /// Infinite while the previous version is unconfirmed.
    pub submitted_s: f64,
    /// Infinite until it is confirmed.
    pub confirmed_s: f64,
}

#[derive(Clone, Debug)]
pub struct Timed<T> {
    pub time_s: f64,
    pub value: T,
}

/// The length of the periods among which reports find the busiest.
pub const CONTROL_WINDOW_S: f64 = 300.0;
/// Keeps an interval in a window despite rounding errors and a real timer's delays.
pub const CONTROL_WINDOW_TOLERANCE_S: f64 = 0.5;

/// The control traffic of a few seconds.
#[derive(Clone, Debug)]
pub struct ControlInterval {
    pub duration_s: f64,
    pub packet_count: u64,
    /// The longest time for which any one radio waited for control frames in the last five minutes.
    pub window_airtime_s: f64,
}

#[derive(Clone, Debug)]
pub struct PromptEvidence {
    /// The 1-based line in the workload.
    pub line: usize,
    pub node: usize,
    pub tag: Option<String>,
    /// False for history.
    pub is_measured: bool,
    /// When the prompt was due. TTFT counts from here.
    pub at_s: f64,
    /// Later than `at_s` if the prompt waited for its conversation, or for its node to start.
    pub sent_s: f64,
    pub finished_s: f64,
    pub variant: ModelVariant,
    pub request: ChatRequest,
    /// Empty without an answer.
    pub template: StatedTemplate,
    pub outcome: PromptOutcome,
}

#[derive(Clone, Debug)]
pub enum PromptOutcome {
    Answered {
        text: String,
        ttft_s: f64,
        sources: TokenSources,
        /// Whether `text` equals the answer computed without any cache.
        is_identical: bool,
    },
    NodeDown,
    Failed {
        cause: String,
    },
}

#[derive(Clone, Debug)]
pub struct DiskListing {
    pub node: usize,
    pub time_s: f64,
    pub files: Vec<BlockFile>,
}

#[derive(Clone, Debug)]
pub struct BlockFile {
    /// Within `blocks/`.
    pub name: String,
    /// Set if the content is a complete block with valid checksums and signature.
    pub verified_id: Option<BlockId>,
}

#[derive(Clone, Debug)]
pub struct CorruptedFile {
    pub node: usize,
    /// As it was before the damage.
    pub file: BlockFile,
}

/// The kinds of broken promise, named as in `report.json`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    WrongAnswer,
    Unanswered,
    SlowFallback,
    PeerLimit,
    Broadcast,
    Durability,
    CatalogDelay,
    Privacy,
}

impl ViolationKind {
    pub const ALL: [Self; 8] = [
        Self::WrongAnswer,
        Self::Unanswered,
        Self::SlowFallback,
        Self::PeerLimit,
        Self::Broadcast,
        Self::Durability,
        Self::CatalogDelay,
        Self::Privacy,
    ];

    pub fn get_name(self) -> String {
        let name = serde_json::to_value(self).expect("a unit variant is serializable");
        name.as_str()
            .expect("a unit variant is a string")
            .to_owned()
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    /// Names the node, the time and the values.
    pub description: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}: {}", self.kind.get_name(), self.description)
    }
}
