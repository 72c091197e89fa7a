//! What a box has switched to, and its latest attempt. A start needs it before the log is current.

use std::io;
use std::ops::{Index, IndexMut};

use kvmesh_core::identity::PublicKey;
use kvmesh_log::EntryId;
use kvmesh_log::rollouts::{FailureCause, RolloutKind, Target};
use kvmesh_net::mesh::Credentials;
use kvmesh_node::rollouts::RolloutView;
use kvmesh_platform::os::open_disk;
use kvmesh_platform::{Disk, HeaderOrder, StateFile};
use serde::{Deserialize, Serialize};

use super::model_files::get_model_path;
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

    /// `operator` is `None` if it is unknown. Returns `None` for a damaged file, which the log restores.
    pub async fn load(disk: &dyn Disk, operator: Option<PublicKey>) -> io::Result<Option<Self>> {
        let Some(content) = STATE_FILE.read_content(disk).await? else {
            return Ok(Some(Self::new(operator)));
        };
        let state = STATE_FILE.decode_content::<Self>(&content);
        Ok(state.map(
            |state| match operator.is_none() || state.operator == operator {
                true => state,
                false => Self::new(operator),
            },
        ))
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
        self.attempts[kind] = None;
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

/// Returns the configuration of the box's next start.
pub async fn load_effective_config(base_config: &Config) -> anyhow::Result<Config> {
    let disk = open_disk(&base_config.data_directory);
    let credentials = Credentials::load(&disk).await.ok().flatten();
    let state = SwitchState::load(&disk, credentials.as_ref().map(Credentials::operator)).await?;
    apply_targets(base_config, &state.unwrap_or_default().get_targets())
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
