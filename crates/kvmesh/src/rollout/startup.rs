//! Selects and loads what a starting box runs.
//!
//! Only a process that the [`super::Driver`] has started tries a new target, and the selection is
//! saved only once that works. So a start after any interruption runs what the box had before.

use std::time::Duration;

use kvmesh_core::identity::PublicKey;
use kvmesh_log::rollouts::{FailureCause, RolloutKind, Target};
use kvmesh_node::rollouts::{LocalRollouts, RolloutView};
use tokio::time::Instant;

use super::candidates::Candidate;
use super::health_check::classify_load_error;
use super::host::Machine;
use super::published_prompt::PublishedPrompt;
use super::state::{
    Failure, Selection, SwitchState, Targets, apply_targets, get_other_kind, get_used_model,
};
use crate::config::{Config, StateFormat};
use crate::serve::retry_at_start;

/// Has the [`Switch`] that this process is to make.
pub const SWITCH_VARIABLE: &str = "KVMESH_SWITCH";

/// Why the [`super::Driver`] restarts the process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Switch {
    /// For the saved attempt of this kind.
    Attempt(RolloutKind),
    /// From a fallback to the selection. Has the count of consecutive returns.
    Return(u32),
}

impl Switch {
    pub fn format_variable(self) -> String {
        match self {
            Self::Attempt(kind) => kind.get_name().to_owned(),
            Self::Return(count) => count.to_string(),
        }
    }

    pub fn read_variable() -> Option<Self> {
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

pub struct Startup<M> {
    pub(super) machine: M,
    /// Without the rollouts.
    pub(super) base_config: Config,
    pub(super) operator: Option<PublicKey>,
    /// `None` while it is unreadable.
    pub(super) state: Option<SwitchState>,
    /// The state format in use, if the box's default was unreadable.
    pub(super) assumed_format: Option<StateFormat>,
    /// Differs from the state's if those have failed to load.
    pub(super) running_targets: Targets,
    /// Why the box runs no model at all.
    pub load_error: Option<String>,
    pub(super) load_time: Duration,
    /// The consecutive returns that have led to this start.
    pub(super) return_count: u32,
    has_switched: bool,
}

impl<M: Machine> Startup<M> {
    pub async fn new(
        machine: M,
        base_config: Config,
        operator: Option<PublicKey>,
        assumed_format: Option<StateFormat>,
    ) -> Self {
        let state = retry_at_start(async || machine.load_state(operator).await).await;
        let state = state.inspect_err(|error| {
            tracing::warn!("ignoring the rollouts until their state is readable: {error}");
        });
        Self {
            machine,
            state: state.ok(),
            assumed_format,
            base_config,
            operator,
            running_targets: Targets::default(),
            load_error: None,
            load_time: Duration::ZERO,
            return_count: 0,
            has_switched: false,
        }
    }

    /// Returns the model and its configuration. Fails only if the box's own model does not load
    /// either, and it has no other to download.
    pub async fn load_model(
        &mut self,
        switch: Option<Switch>,
        read_view: impl Fn(RolloutKind) -> Option<RolloutView>,
    ) -> anyhow::Result<(M::Model, Config)> {
        let (start_time, mut result) = (Instant::now(), None);
        match switch {
            Some(Switch::Attempt(kind)) => result = self.run_attempt(kind, read_view).await,
            Some(Switch::Return(count)) => self.return_count = count,
            None => {}
        }
        if let Some(state) = &mut self.state {
            state.extension.trial = None;
        }
        let (model, mut config) = match result {
            Some(result) => result,
            None => self.load_selected_model().await?,
        };
        self.load_time = start_time.elapsed();
        // A budget fails no load, and a smaller one would evict the selection's blocks.
        if let Ok(selected_config) = apply_targets(&self.base_config, &self.get_selected_targets())
        {
            config.cache.budget_bytes = selected_config.cache.budget_bytes;
        }
        Ok((model, config))
    }

    pub(super) fn get_selected_targets(&self) -> Targets {
        (self.state.as_ref()).map_or_else(Targets::default, SwitchState::get_targets)
    }

    /// False while the saved selection is unreadable, or is lost and not yet restored from the log.
    pub fn knows_selection(&self, kind: RolloutKind) -> bool {
        (self.state.as_ref()).is_some_and(|state| !state.extension.lost_kinds[kind])
    }

    pub(super) fn knows_selections(&self) -> bool {
        (RolloutKind::ALL.into_iter()).all(|kind| self.knows_selection(kind))
    }

    /// Whether a restart with `targets` would change nothing.
    pub(super) fn is_running(&self, targets: &Targets) -> bool {
        let compute_config = |targets| apply_targets(&self.base_config, targets).ok();
        self.load_error.is_none()
            && (*targets == self.running_targets
                || compute_config(targets) == compute_config(&self.running_targets))
    }

    /// Whether the loaded model may be a temporary replacement for one with another fingerprint.
    pub fn is_fallback(&self) -> bool {
        !(self.knows_selections() && self.is_running(&self.get_selected_targets()))
            || self.assumed_format.is_some()
    }

    pub fn get_local_rollouts(&self) -> LocalRollouts {
        let model = get_used_model(&self.base_config, &self.get_selected_targets());
        let state = self.state.as_ref();
        LocalRollouts {
            selected_files: model.list_file_ids(),
            is_selection_unknown: !self.knows_selection(RolloutKind::Model),
            paused_id: state.and_then(|state| state.extension.paused_ids[RolloutKind::Model]),
        }
    }

    async fn run_attempt(
        &mut self,
        kind: RolloutKind,
        read_view: impl Fn(RolloutKind) -> Option<RolloutView>,
    ) -> Option<(M::Model, Config)> {
        let (name, other_kind) = (kind.get_name(), get_other_kind(kind));
        let state = self.state.as_mut()?;
        let (trial, attempts) = (state.extension.trial.take()?, state.attempts.clone());
        let version = attempts[kind].as_ref()?.selection.version;
        let is_in_effect = |kind| {
            (read_view(kind).zip(attempts[kind].as_ref())).is_none_or(|(view, attempt)| {
                view.rollout.target == attempt.selection.target && !view.is_paused()
            })
        };
        tracing::info!("trying the {name} rollout {version}");
        let mut last_failure = None;
        for candidate in &trial.candidates {
            let may_adopt =
                || is_in_effect(kind) && (!candidate.is_joint || is_in_effect(other_kind));
            let result = match may_adopt() {
                true => self.try_candidate(candidate, &trial.prompts).await,
                false => None,
            };
            // A load can take minutes, and the adoption deletes the cache.
            match result.filter(|result| result.is_err() || may_adopt()) {
                Some(Ok(result)) => {
                    let has_joint_candidates = trial.candidates[0].is_joint;
                    self.adopt_candidate(kind, candidate, last_failure, has_joint_candidates);
                    return Some(result);
                }
                Some(Err(failure)) => {
                    tracing::warn!("the {name} rollout has failed on this box: {failure}");
                    last_failure = Some((failure, candidate));
                }
                None => {
                    tracing::info!("the {name} rollout is withdrawn, or waits for its files");
                    return None;
                }
            }
        }
        let (failure, candidate) = last_failure?;
        (self.state.as_mut()?).record_failure(kind, failure, &candidate.targets);
        self.save_state().await;
        None
    }

    /// Returns `None` if the model's files are damaged or unreadable, which says nothing about it.
    async fn try_candidate(
        &mut self,
        candidate: &Candidate,
        prompts: &[PublishedPrompt],
    ) -> Option<Result<(M::Model, Config), Failure>> {
        let warn_of_error = |error: &anyhow::Error| tracing::warn!("{error:#}");
        let verification = self.verify_targets(&candidate.targets).await;
        verification.inspect_err(warn_of_error).ok()?;
        let load = async {
            let config = apply_targets(&self.base_config, &candidate.targets)
                .map_err(|error| Failure::new(FailureCause::InvalidSettings, error))?;
            if candidate.needs_check {
                self.machine.check_model(&config).await?;
            }
            let model = (self.machine.load_model(&config).await).map_err(classify_load_error)?;
            (prompts.iter()).try_for_each(|prompt| M::check_prompt(&model, prompt))?;
            Ok((model, config))
        };
        let result = load.await;
        // A read error can also begin after the verification.
        if result.is_err() {
            let verification = self.verify_targets(&candidate.targets).await;
            verification.inspect_err(warn_of_error).ok()?;
        }
        Some(result)
    }

    /// `last_failure` is that of the preceding candidate.
    fn adopt_candidate(
        &mut self,
        kind: RolloutKind,
        candidate: &Candidate,
        last_failure: Option<(Failure, &Candidate)>,
        has_joint_candidates: bool,
    ) {
        let Some(state) = &mut self.state else { return };
        for adopted_kind in [kind, get_other_kind(kind)] {
            let Some(attempt) = state.attempts[adopted_kind].clone() else {
                continue;
            };
            let is_adopted = adopted_kind == kind || candidate.is_joint;
            let target = candidate.targets[adopted_kind].clone();
            let has_failed = match is_adopted {
                true => target != attempt.selection.target,
                false => has_joint_candidates,
            };
            if is_adopted {
                let selection = Selection {
                    target,
                    ..attempt.selection.clone()
                };
                state.adopt_selection(adopted_kind, selection, &self.base_config);
            }
            if let Some((failure, _)) = last_failure.as_ref().filter(|_| has_failed) {
                state.attempts[adopted_kind] = Some(attempt);
                state.record_failure(adopted_kind, failure.clone(), &candidate.targets);
            }
        }
        (self.running_targets, self.has_switched) = (candidate.targets.clone(), true);
    }

    /// Gives up the rolled-out settings, the model, and then both.
    async fn load_selected_model(&mut self) -> anyhow::Result<(M::Model, Config)> {
        let selected_targets = self.get_selected_targets();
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
        let has_tried_model = (self.state.as_ref()).is_none_or(|state| {
            let kind = RolloutKind::Model;
            state.extension.lost_kinds[kind]
                || state.attempts[kind].is_some()
                || !selected_targets[kind].is_empty()
        });
        let may_download =
            has_tried_model && self.base_config.model.follow_rollouts && self.operator.is_some();
        for targets in [selected_targets, without_settings, without_model] {
            if tried_targets.contains(&targets) {
                continue;
            }
            let load = async {
                let config = apply_targets(&self.base_config, &targets)?;
                retry_at_start(async || self.verify_targets(&targets).await).await?;
                if was_starting == Some(true) || self.return_count > 0 {
                    self.machine.check_model(&config).await?;
                }
                let model = retry_at_start(async || self.machine.load_model(&config).await);
                anyhow::Ok((model.await?, config))
            };
            match load.await {
                Ok(result) => {
                    self.running_targets = targets;
                    return Ok(result);
                }
                Err(error) => tracing::warn!("cannot start with what was rolled out: {error:#}"),
            }
            tried_targets.push(targets);
        }
        let model = match self.machine.load_model(&self.base_config).await {
            Err(error) if may_download => {
                tracing::warn!("answering no prompt until a model is restored: {error:#}");
                self.load_error = Some(format!("{error:#}"));
                M::create_placeholder_model()
            }
            result => result?,
        };
        Ok((model, self.base_config.clone()))
    }

    /// Loading the box's own model verifies that.
    async fn verify_targets(&self, targets: &Targets) -> anyhow::Result<()> {
        match get_used_model(&self.base_config, targets) {
            target if target == Target::default() => Ok(()),
            target => self.machine.verify_model(&target).await,
        }
    }

    /// Call once the node has started. Makes a successful attempt the box's selection.
    pub async fn commit_attempt(&mut self) {
        let Some(state) = &mut self.state else { return };
        let is_changed = std::mem::take(&mut state.is_starting) || self.has_switched;
        if self.has_switched {
            state.duration_s = self.load_time.as_secs() as u32;
        }
        if (is_changed && !self.save_state().await) || !self.knows_selection(RolloutKind::Model) {
            return;
        }
        let target = &self.get_selected_targets()[RolloutKind::Model];
        if let Err(error) = self.machine.delete_other_models(target).await {
            tracing::warn!("cannot delete the models of earlier rollouts: {error}");
        }
    }

    pub(super) async fn save_state(&self) -> bool {
        let Some(state) = &self.state else {
            return false;
        };
        let result = self.machine.save_state(state).await;
        (result.inspect_err(|error| tracing::warn!("cannot save the rollouts' state: {error}")))
            .is_ok()
    }
}
