//! The I/O of a box's rollouts.

use std::io;

use kvmesh_core::file::FileId;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::EntryId;
use kvmesh_log::rollouts::{Outcome, RolloutKind, Target};
use kvmesh_node::distribution::FileStatus;
use kvmesh_node::rollouts::{LocalRollouts, RolloutView};
use tokio::time::Duration;

use super::published_prompt::PublishedPrompt;
use super::state::{Failure, SwitchState};
use crate::config::{Config, StateFormat};

/// The flash and the engine, which a start uses before there is a node.
pub trait Machine {
    type Model;

    async fn load_state(&self, operator: Option<PublicKey>) -> io::Result<SwitchState>;
    async fn save_state(&self, state: &SwitchState) -> io::Result<()>;
    async fn load_default_state_format(&self) -> Option<StateFormat>;
    /// Fails unless the files of `target`, or the box's own model if it has none, are intact.
    async fn verify_model(&self, target: &Target) -> anyhow::Result<()>;
    /// The downloads of `target` must be complete.
    async fn link_files(&self, target: &Target) -> anyhow::Result<()>;
    async fn delete_other_models(&self, kept_target: &Target) -> io::Result<()>;
    /// Loads the model where a crash does no harm.
    async fn check_model(&self, config: &Config) -> Result<(), Failure>;
    async fn load_model(&mut self, config: &Config) -> anyhow::Result<Self::Model>;
    fn check_prompt(model: &Self::Model, prompt: &PublishedPrompt) -> Result<(), Failure>;
    /// Lets a node without a model download one. It must answer no prompt.
    fn create_placeholder_model() -> Self::Model;
    /// Fails if a new process would not start, as with a configuration file that has become invalid.
    fn check_restart(&self) -> anyhow::Result<()>;
}

/// The running node and its mesh, if it has one.
pub trait Host {
    fn local_id(&self) -> Option<NodeId>;
    fn read_view(&mut self, kind: RolloutKind) -> Option<RolloutView>;
    fn has_entry(&self, id: &EntryId) -> bool;
    /// Whether the box has every confirmed entry.
    fn is_current(&self) -> bool;
    /// Lets the next [`Self::read_view`] see every change so far.
    fn refresh_views(&mut self);
    /// Reads the quorum if necessary.
    async fn check_currency(&self);
    fn report_outcome(&self, view: &RolloutView, outcome: Outcome);
    /// Returns [`Outcome::Switched`] for a switch of `duration_s`.
    fn describe_switch(&self, duration_s: u32) -> Outcome;
    fn set_local_rollouts(&self, rollouts: LocalRollouts);
    fn get_file_status(&self, id: &FileId) -> Option<FileStatus>;
    fn repair_file(&self, id: &FileId);
    fn get_idle_duration(&self) -> Duration;
    /// Those that the running model accepts.
    async fn list_published_prompts(&self) -> Vec<PublishedPrompt>;
    /// Returns a note for each way in which the context is too short.
    async fn check_context(&mut self, rolled_out_tokens: Option<usize>) -> Vec<String>;
    /// Whether the store keeps blocks of other fingerprints.
    fn has_retained_blocks(&self) -> bool;
    fn resume_eviction(&self);
}
