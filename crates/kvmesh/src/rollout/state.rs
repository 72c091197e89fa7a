//! What a box has switched to, and its latest attempt. A start needs it before the log is current.

use std::io;
use std::ops::{Index, IndexMut};
use std::path::Path;

use kvmesh_core::codec::deserialize_trailing_field;
use kvmesh_core::identity::PublicKey;
use kvmesh_log::EntryId;
use kvmesh_log::rollouts::{FailureCause, RolloutKind, Target};
use kvmesh_net::mesh::Credentials;
use kvmesh_node::rollouts::RolloutView;
use kvmesh_platform::os::open_disk;
use kvmesh_platform::{Disk, HeaderOrder, StateFile};
use serde::{Deserialize, Serialize};

use super::candidates::Candidate;
use super::model_files::{get_model_path, has_links};
use super::published_prompt::PublishedPrompt;
use super::settings::{SETTING_KEYS, apply_setting, read_settings};
use crate::config::Config;

/// Not in `state/`, which `kvmesh reset` erases.
const STATE_FILE: StateFile = StateFile {
    path: "rollout-state/selections",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 3,
};
const MAX_CHANGE_COUNT: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PerKind<T>([T; 2]);

impl<T> Index<RolloutKind> for PerKind<T> {
    type Output = T;

    fn index(&self, kind: RolloutKind) -> &T {
        &self.0[kind as usize]
    }
}

impl<T> IndexMut<RolloutKind> for PerKind<T> {
    fn index_mut(&mut self, kind: RolloutKind) -> &mut T {
        &mut self.0[kind as usize]
    }
}

pub type Targets = PerKind<Target>;

pub fn get_other_kind(kind: RolloutKind) -> RolloutKind {
    match kind {
        RolloutKind::Model => RolloutKind::Config,
        RolloutKind::Config => RolloutKind::Model,
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SwitchState {
    /// Who signed the selections. They end when the box is enrolled by another operator.
    operator: Option<PublicKey>,
    pub selections: PerKind<Option<Selection>>,
    pub attempts: PerKind<Option<Attempt>>,
    /// Set while a start loads the selections. If it finds this set, they may have crashed the last one.
    pub is_starting: bool,
    /// The duration of the latest switch.
    pub duration_s: u32,
    /// For the box's page, oldest first.
    pub changes: Vec<String>,
    /// Files of 0.8.0 end before this field.
    #[serde(deserialize_with = "deserialize_trailing_field")]
    #[serde(skip_serializing_if = "StateExtension::is_empty")]
    pub extension: StateExtension,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StateExtension {
    /// Set when the file was damaged, until the log has restored that selection or it has failed.
    pub lost_kinds: PerKind<bool>,
    /// The rollouts that the box has seen paused by failures. Only a new ID ends such a pause.
    pub paused_ids: PerKind<Option<u64>>,
    /// For each attempt, the other kind's target with which it was checked.
    pub checked_targets: PerKind<Option<Target>>,
    pub trial: Option<Trial>,
}

impl StateExtension {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// What the next process needs for the latest attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    pub candidates: Vec<Candidate>,
    pub prompts: Vec<PublishedPrompt>,
}

/// The part of an entry that a box keeps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Selection {
    pub rollout_id: u64,
    pub entry_id: EntryId,
    pub issued_unix_ms: u64,
    pub version: u64,
    pub target: Target,
}

impl From<&RolloutView> for Selection {
    fn from(view: &RolloutView) -> Self {
        Self {
            rollout_id: view.rollout.id,
            entry_id: view.entry.id(),
            issued_unix_ms: view.entry.body().issued_unix_ms,
            version: view.entry.body().version,
            target: view.rollout.target.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub selection: Selection,
    /// Only in files of 0.8.0.
    pub required_prompt: Option<PublishedPrompt>,
    /// Saved before each try, because a crash or a power cut leaves no other trace.
    pub start_count: u32,
    pub failure: Option<Failure>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    pub cause: FailureCause,
    pub message: String,
}

impl Failure {
    pub fn new(cause: FailureCause, error: impl std::fmt::Display) -> Self {
        let message = format!("{error:#}");
        Self { cause, message }
    }
}

impl SwitchState {
    pub fn new(operator: Option<PublicKey>) -> Self {
        Self {
            operator,
            ..Self::default()
        }
    }

    /// Replaces a damaged or missing file.
    pub fn create_lost(operator: Option<PublicKey>) -> Self {
        let mut state = Self::new(operator);
        state.extension.lost_kinds = PerKind([true; 2]);
        state
    }

    /// `operator` is `None` if it is unknown.
    pub async fn load(data_directory: &Path, operator: Option<PublicKey>) -> io::Result<Self> {
        let Some(content) = STATE_FILE.read_content(&open_disk(data_directory)).await? else {
            let path = data_directory.join(STATE_FILE.path);
            let has_saved = path.parent().is_some_and(Path::is_dir) || has_links(data_directory);
            return Ok(match has_saved {
                true => Self::create_lost(operator),
                false => Self::new(operator),
            });
        };
        Ok(match STATE_FILE.decode_content::<Self>(&content) {
            Some(state) if operator.is_none() || state.operator == operator => state,
            Some(_) => Self::new(operator),
            None => Self::create_lost(operator),
        })
    }

    pub async fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        STATE_FILE.save(disk, self).await
    }

    pub fn get_targets(&self) -> Targets {
        PerKind(
            self.selections.0.clone().map(|selection| {
                selection.map_or_else(Target::default, |selection| selection.target)
            }),
        )
    }

    /// Ends the attempt of `kind`, which was checked with `targets`.
    pub fn record_failure(&mut self, kind: RolloutKind, failure: Failure, targets: &Targets) {
        if let Some(attempt) = &mut self.attempts[kind] {
            attempt.failure = Some(failure);
            self.extension.checked_targets[kind] = Some(targets[get_other_kind(kind)].clone());
        }
    }

    /// Ends the attempt of `kind`, and describes how `selection` changes the `base_config`.
    pub fn adopt_selection(
        &mut self,
        kind: RolloutKind,
        selection: Selection,
        base_config: &Config,
    ) {
        let describe_config = |state: &Self| {
            let config = apply_targets(base_config, &state.get_targets()).ok()?;
            let mut values = read_settings(&config);
            let name = config
                .model
                .path
                .as_deref()
                .and_then(|path| path.file_name());
            values.extend(name.map(|name| ("the model".into(), name.display().to_string())));
            Some(values)
        };
        let (version, old_values) = (selection.version, describe_config(self));
        let has_other_files = self.get_targets()[kind].files != selection.target.files;
        self.selections[kind] = Some(selection);
        (self.attempts[kind], self.extension.checked_targets[kind]) = (None, None);
        self.extension.lost_kinds[kind] = false;
        let Some((old_values, new_values)) = old_values.zip(describe_config(self)) else {
            return;
        };
        for key in SETTING_KEYS.into_iter().chain(["the model"]) {
            let [old_value, new_value] = [&old_values, &new_values]
                .map(|values| values.get(key).map_or("the default", |value| value));
            if old_value != new_value || (key == "the model" && has_other_files) {
                let kind = kind.get_name();
                (self.changes).push(format!(
                    "The operator's {kind} rollout {version} changed {key} from {old_value} to {new_value}."
                ));
            }
        }
        (self.changes).drain(..self.changes.len().saturating_sub(MAX_CHANGE_COUNT));
    }
}

/// Returns the configuration with which a box runs `targets`. The resident's choices win.
pub fn apply_targets(base_config: &Config, targets: &Targets) -> anyhow::Result<Config> {
    let mut config = base_config.clone();
    if let Some(path) = get_model_path(&config.data_directory, &targets[RolloutKind::Model])
        && config.model.follow_rollouts
    {
        (config.model.path, config.lab.stand_in) = (Some(path), None);
    }
    for (key, value) in &targets[RolloutKind::Config].settings {
        if !base_config.resident_keys.contains(&key.as_str()) {
            apply_setting(&mut config, key, value)?;
        }
    }
    config.validate()?;
    Ok(config)
}

/// Returns the model of `targets`, which is empty if the box uses its own.
pub fn get_used_model(base_config: &Config, targets: &Targets) -> Target {
    match base_config.model.follow_rollouts {
        true => targets[RolloutKind::Model].clone(),
        false => Target::default(),
    }
}

/// Returns the configuration of the box's next start.
pub async fn load_effective_config(base_config: &Config) -> anyhow::Result<Config> {
    let disk = open_disk(&base_config.data_directory);
    let credentials = Credentials::load(&disk).await.ok().flatten();
    let operator = credentials.as_ref().map(Credentials::operator);
    let state = SwitchState::load(&base_config.data_directory, operator).await?;
    apply_targets(base_config, &state.get_targets())
}

#[cfg(test)]
#[tokio::test]
async fn missing_file_is_lost_only_if_the_box_has_saved_one() {
    let directory = tempfile::tempdir().unwrap();
    let load_state = async || SwitchState::load(directory.path(), None).await.unwrap();
    let mut state = load_state().await;
    assert_eq!(state, SwitchState::new(None));
    // Without an extension, the file has the format of 0.8.0.
    for paused_id in [None, Some(7)] {
        state.extension.paused_ids[RolloutKind::Model] = paused_id;
        state.save(&open_disk(directory.path())).await.unwrap();
        assert_eq!(load_state().await, state);
    }
    std::fs::remove_file(directory.path().join(STATE_FILE.path)).unwrap();
    assert_eq!(load_state().await, SwitchState::create_lost(None));
}

#[cfg(test)]
#[test]
fn signed_settings_cannot_change_sharing_or_access() {
    for (key, value) in [
        ("mesh.sharing", "true"),
        ("cache.reuse_pasted_templates", "true"),
        ("http.plain_networks", "0.0.0.0/0"),
        ("lab.trace_file", "trace"),
    ] {
        let mut targets = Targets::default();
        (targets[RolloutKind::Config].settings).insert(key.into(), value.into());
        let error = apply_targets(&Config::default(), &targets).unwrap_err();
        assert!(error.to_string().contains("cannot set"), "{error}");
    }
}
