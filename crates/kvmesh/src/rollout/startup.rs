//! Selects and loads what a starting box runs.
//!
//! Only a process that the [`super::Driver`] has started tries a new target, and the selection is
//! saved only once that works. So a start after any interruption runs what the box had before.

use std::path::PathBuf;
use std::time::Duration;

use kvmesh_core::identity::PublicKey;
use kvmesh_engine::Model;
use kvmesh_log::rollouts::{FailureCause, RolloutKind};
use kvmesh_platform::os::open_disk;
use tokio::time::Instant;

use super::fallback::{Fallback, MAX_RETURN_COUNT};
use super::health_check::{check_in_child, classify_load_error};
use super::model_files::{delete_other_models, verify_files};
use super::state::{Attempt, Failure, SwitchState, Targets, apply_targets};
use crate::config::{Config, StateFormat};
use crate::model::integrity::verify_model_files;
use crate::model::load_model;
use crate::serve::retry_at_start;

/// Has the [`Switch`] that this process is to make.
pub const SWITCH_VARIABLE: &str = "KVMESH_SWITCH";

/// Why the [`super::Driver`] restarts the process.
#[derive(Clone, Copy)]
pub enum Switch {
    /// For the saved attempt of this kind.
    Attempt(RolloutKind),
    /// From a [`Fallback`] to the selection. Has the count of consecutive returns.
    Return(u32),
}

impl Switch {
    pub fn format_variable(self) -> String {
        match self {
            Self::Attempt(kind) => kind.get_name().to_owned(),
            Self::Return(count) => count.to_string(),
        }
    }

    fn read_variable() -> Option<Self> {
        let value = std::env::var(SWITCH_VARIABLE).ok()?;
        let kind = (RolloutKind::ALL.into_iter()).find(|kind| kind.get_name() == value);
        (kind.map(Self::Attempt)).or_else(|| value.parse().ok().map(Self::Return))
    }

    pub fn describe_purpose(self) -> String {
        match self {
            Self::Attempt(kind) => format!("the {} rollout", kind.get_name()),
            Self::Return(_) => "another load of the selected model and settings".to_owned(),
        }
    }
}

pub struct Startup {
    /// Without the rollouts.
    pub(super) base_config: Config,
    pub(super) operator: Option<PublicKey>,
    /// `None` while it is unreadable.
    pub(super) state: Option<SwitchState>,
    /// False if the state's file was unreadable or damaged.
    knows_selection: bool,
    /// The state format in use, if the box's default was unreadable.
    assumed_format: Option<StateFormat>,
    /// Set if the box does not run its selection, or does not know it, and that may end.
    pub(super) fallback: Option<Fallback>,
    /// Differs from the state's if those have failed to load.
    pub(super) running_targets: Targets,
    pub(super) load_time: Duration,
    /// Of an attempt that has passed its check.
    switched_kind: Option<RolloutKind>,
    program_path: PathBuf,
}

impl Startup {
    pub async fn new(
        base_config: Config,
        operator: Option<PublicKey>,
        assumed_format: Option<StateFormat>,
        program_path: PathBuf,
    ) -> Self {
        let disk = open_disk(&base_config.data_directory);
        let state = retry_at_start(async || SwitchState::load(&disk, operator).await).await;
        let state = state.inspect_err(|error| {
            tracing::warn!("ignoring the rollouts until their state is readable: {error}");
        });
        Self {
            knows_selection: matches!(state, Ok(Some(_))),
            state: (state.ok()).map(|state| state.unwrap_or(SwitchState::new(operator))),
            assumed_format,
            fallback: None,
            base_config,
            operator,
            running_targets: Targets::default(),
            load_time: Duration::ZERO,
            switched_kind: None,
            program_path,
        }
    }

    /// Returns the model and its configuration. Fails only if the box's own model does not load either.
    pub async fn load_model(&mut self) -> anyhow::Result<(Model, Config)> {
        let start_time = Instant::now();
        let (result, return_count) = match Switch::read_variable() {
            Some(Switch::Attempt(kind)) => (self.run_attempt(kind).await, 0),
            Some(Switch::Return(count)) => (None, count),
            None => (None, 0),
        };
        let (result, should_retry) = match result {
            Some(result) => (result, false),
            None => self.load_selected_model(return_count).await?,
        };
        self.load_time = start_time.elapsed();
        if should_retry || !self.knows_selection || self.assumed_format.is_some() {
            self.fallback = Some(Fallback {
                base_config: self.base_config.clone(),
                operator: self.operator,
                assumed_targets: (!should_retry).then(|| self.running_targets.clone()),
                assumed_format: self.assumed_format,
                return_count,
            });
        }
        Ok(result)
    }

    /// Whether the loaded model may be a temporary replacement for one with another fingerprint.
    pub fn is_fallback(&self) -> bool {
        self.fallback.is_some()
    }

    async fn run_attempt(&mut self, kind: RolloutKind) -> Option<(Model, Config)> {
        let (name, state) = (kind.get_name(), self.state.as_ref()?);
        let Attempt {
            selection,
            required_prompt,
            ..
        } = state.attempts[kind].as_ref()?;
        tracing::info!("trying the {name} rollout {}", selection.version);
        let mut targets = state.get_targets();
        let previous_config = apply_targets(&self.base_config, &targets).ok();
        targets[kind] = selection.target.clone();
        if let Err(error) = verify_targets(&self.base_config, &targets).await {
            tracing::warn!("the {name} rollout waits for another download: {error:#}");
            return None;
        }
        let result = async {
            let config = apply_targets(&self.base_config, &targets)
                .map_err(|error| Failure::new(FailureCause::InvalidSettings, error))?;
            let changes_engine = previous_config.is_none_or(|mut previous| {
                previous.model.default_temperature = config.model.default_temperature;
                previous.model != config.model
            });
            if changes_engine {
                self.check_model(&config).await?;
            }
            let model = (self.load_verified_model(&config).await).map_err(classify_load_error)?;
            if let Some(prompt) = required_prompt {
                prompt.check_model(&model)?;
            }
            Ok::<_, Failure>((model, config))
        };
        match result.await {
            Ok(result) => {
                (self.running_targets, self.switched_kind) = (targets, Some(kind));
                Some(result)
            }
            Err(failure) => {
                tracing::warn!("the {name} rollout has failed on this box: {failure}");
                self.state.as_mut()?.attempts[kind].as_mut()?.failure = Some(failure);
                self.save_state().await;
                None
            }
        }
    }

    /// Gives up the rolled-out settings, the model, and then both. Also returns whether the box is
    /// to try them again.
    async fn load_selected_model(
        &mut self,
        return_count: u32,
    ) -> anyhow::Result<((Model, Config), bool)> {
        let selected_targets =
            (self.state.as_ref()).map_or_else(Targets::default, SwitchState::get_targets);
        let remove_target = |kind| {
            let mut targets = selected_targets.clone();
            targets[kind] = Default::default();
            targets
        };
        let [without_model, without_settings] = RolloutKind::ALL.map(remove_target);
        let mut tried_targets = vec![Targets::default()];
        // A box that crashes at every start would never act on a rollback.
        let state = (self.state.as_mut()).filter(|_| selected_targets != Targets::default());
        let was_starting = state.map(|state| std::mem::replace(&mut state.is_starting, true));
        if was_starting == Some(false) {
            self.save_state().await;
        }
        let (mut should_retry, base_config) = (false, &self.base_config);
        for targets in [selected_targets, without_settings, without_model] {
            if tried_targets.contains(&targets) {
                continue;
            }
            let load = async {
                let config = apply_targets(&self.base_config, &targets)?;
                let verification =
                    retry_at_start(async || verify_targets(base_config, &targets).await);
                verification.await.inspect_err(|_| should_retry = true)?;
                if was_starting == Some(true) || return_count > 0 {
                    self.check_model(&config).await?;
                }
                let model = retry_at_start(async || self.load_verified_model(&config).await);
                anyhow::Ok((model.await?, config))
            };
            match load.await {
                Ok(result) => {
                    self.running_targets = targets;
                    return Ok((result, should_retry));
                }
                Err(error) => tracing::warn!("cannot start with what was rolled out: {error:#}"),
            }
            // A read error can also begin after the verification.
            should_retry |= return_count < MAX_RETURN_COUNT;
            tried_targets.push(targets);
        }
        let model = self.load_verified_model(&self.base_config).await?;
        Ok(((model, self.base_config.clone()), should_retry))
    }

    async fn check_model(&self, config: &Config) -> Result<(), Failure> {
        if config.lab.stand_in.is_some() {
            return Ok(());
        }
        let (program_path, config) = (self.program_path.clone(), config.clone());
        run_blocking(move || check_in_child(&program_path, &config).map(drop)).await
    }

    /// Checks the box's own model for damage. [`verify_targets`] checks any other.
    async fn load_verified_model(&self, config: &Config) -> anyhow::Result<Model> {
        tracing::info!("loading and checking the model");
        let is_own_model = config.model.path == self.base_config.model.path;
        let config = config.clone();
        run_blocking(move || {
            if is_own_model {
                let disk = open_disk(&config.data_directory);
                tokio::runtime::Handle::current().block_on(verify_model_files(&config, &disk))?;
            }
            load_model(&config)
        })
        .await
    }

    /// Call once the node has started. Makes a successful attempt the box's selection.
    pub async fn commit_attempt(&mut self) {
        let Some(state) = &mut self.state else { return };
        let is_changed = std::mem::take(&mut state.is_starting) || self.switched_kind.is_some();
        if let Some(kind) = self.switched_kind
            && let Some(attempt) = state.attempts[kind].take()
        {
            state.adopt_selection(kind, attempt.selection, &self.base_config);
            state.duration_s = self.load_time.as_secs() as u32;
        }
        // The attempts that a fallback has made must not count against the next one.
        for kind in RolloutKind::ALL {
            let running_id = (state.selections[kind].as_ref())
                .filter(|selection| selection.target == self.running_targets[kind])
                .map(|selection| selection.rollout_id);
            state.attempts[kind]
                .take_if(|attempt| Some(attempt.selection.rollout_id) == running_id);
        }
        if (is_changed && !self.save_state().await) || !self.knows_selection {
            return;
        }
        let data_directory = self.base_config.data_directory.clone();
        let targets = self.state.as_ref().map(SwitchState::get_targets);
        let target = targets.unwrap_or_default()[RolloutKind::Model].clone();
        if let Err(error) =
            run_blocking(move || delete_other_models(&data_directory, &target)).await
        {
            tracing::warn!("cannot delete the models of earlier rollouts: {error}");
        }
    }

    async fn save_state(&self) -> bool {
        let Some(state) = &self.state else {
            return false;
        };
        let result = state
            .save(&open_disk(&self.base_config.data_directory))
            .await;
        (result.inspect_err(|error| tracing::warn!("cannot save the rollouts' state: {error}")))
            .is_ok()
    }
}

pub(super) async fn verify_targets(base_config: &Config, targets: &Targets) -> anyhow::Result<()> {
    if !base_config.model.follow_rollouts {
        return Ok(());
    }
    let data_directory = base_config.data_directory.clone();
    let target = targets[RolloutKind::Model].clone();
    run_blocking(move || verify_files(&data_directory, &target)).await
}

/// Uses another thread, so that a running mesh keeps responding.
pub(super) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> T + Send + 'static,
) -> T {
    (tokio::task::spawn_blocking(operation).await)
        .unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
