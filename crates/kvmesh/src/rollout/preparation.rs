//! The checks before a restart, and the attempt that the next process makes.

use std::time::Duration;

use anyhow::Context;
use kvmesh_log::rollouts::{FailureCause, RolloutKind, Target};
use kvmesh_node::distribution::FileState;
use kvmesh_node::rollouts::RolloutView;
use tokio::time::Instant;

use super::candidates::list_candidates;
use super::driver::Driver;
use super::host::{Host, Machine};
use super::startup::Switch;
use super::state::{Attempt, Failure, Selection, Trial, get_other_kind, get_used_model};

/// An older check is repeated at the restart, while requests wait.
const MAX_CHECK_AGE: Duration = Duration::from_secs(60);

struct Plan {
    switch: Switch,
    /// The rollout to try, followed by the other kind's if that has failed. Empty for a return.
    views: Vec<RolloutView>,
}

impl Plan {
    fn get_key(&self) -> (Switch, Vec<u64>) {
        let ids = self.views.iter().map(|view| view.rollout.id);
        (self.switch, ids.collect())
    }
}

/// A [`Plan`] whose files were intact.
pub struct PassedCheck {
    plan_key: (Switch, Vec<u64>),
    time: Instant,
    is_selection_intact: bool,
}

/// Like [`Machine::verify_model`], but links complete downloads if that fails, and otherwise has
/// their damaged chunks replaced.
pub async fn verify_or_repair_model(
    machine: &impl Machine,
    host: &impl Host,
    target: &Target,
) -> anyhow::Result<()> {
    let (result, ids) = (machine.verify_model(target).await, target.list_file_ids());
    let is_complete =
        |id| (host.get_file_status(id)).is_some_and(|status| status.state == FileState::Complete);
    if result.is_ok() || ids.is_empty() || !ids.iter().all(is_complete) {
        return result;
    }
    let verify_links = async {
        machine.link_files(target).await?;
        machine.verify_model(target).await
    };
    (verify_links.await).inspect_err(|_| ids.iter().for_each(|id| host.repair_file(id)))
}

impl<M: Machine, H: Host> Driver<M, H> {
    /// Returns whether `switch` is safe and still expected. With `is_final`, it saves the attempt.
    pub(super) async fn try_prepare_switch(
        &mut self,
        switch: Switch,
        is_final: bool,
    ) -> anyhow::Result<bool> {
        let Some(plan) = self.plan_switch(switch, false).await else {
            return Ok(false);
        };
        let check = self.passed_check.take().filter(|check| {
            check.plan_key == plan.get_key() && (!is_final || check.time.elapsed() <= MAX_CHECK_AGE)
        });
        let check = match check {
            Some(check) => check,
            None => {
                self.save_first_attempt(&plan).await?;
                self.check_files(&plan).await?
            }
        };
        if !is_final {
            self.passed_check = Some(check);
            return Ok(true);
        }
        let plan = self.plan_switch(switch, true).await;
        match (plan.filter(|plan| plan.get_key() == check.plan_key), switch) {
            (None, _) => Ok(false),
            (Some(_), Switch::Return(_)) => self.startup.machine.check_restart().map(|()| true),
            (Some(plan), Switch::Attempt(_)) => {
                self.save_attempt(&plan.views, check.is_selection_intact)
                    .await
            }
        }
    }

    /// Returns `None` if the log no longer calls for `switch`, or the box cannot tell.
    async fn plan_switch(&mut self, switch: Switch, is_final: bool) -> Option<Plan> {
        if matches!(switch, Switch::Attempt(_)) && (is_final || !self.host.is_current()) {
            self.host.check_currency().await;
        }
        if is_final {
            self.host.refresh_views();
        }
        let (mut views, outcomes) = self.update_state().await;
        let Switch::Attempt(kind) = switch else {
            let is_withdrawn = |kind| {
                let view = (views[kind].as_ref()).filter(|_| outcomes[kind].is_none());
                view.is_some_and(|view| self.is_selection_withdrawn(view))
            };
            let views = Vec::new();
            return (!RolloutKind::ALL.into_iter().any(is_withdrawn))
                .then_some(Plan { switch, views });
        };
        // A box that is not current may have missed a pause or a rollback.
        let view = views[kind].take().filter(|view| {
            self.has_turn(view)
                && !view.is_paused()
                && outcomes[kind].is_none()
                && self.host.is_current()
        })?;
        let mut failed_view = (views[get_other_kind(kind)].take())
            .filter(|other| !other.is_paused() && self.find_failure(other).is_some());
        let failed_files = (failed_view.as_ref()).map(|other| other.rollout.target.list_file_ids());
        for id in failed_files.unwrap_or_default() {
            match self.host.get_file_status(&id)?.state {
                FileState::Complete => {}
                FileState::Verifying | FileState::Downloading => return None,
                _ => failed_view = None,
            }
        }
        let views = [view].into_iter().chain(failed_view).collect();
        Some(Plan { switch, views })
    }

    /// Whether the operator has rolled back the selection, to which a fallback then need not return.
    fn is_selection_withdrawn(&self, view: &RolloutView) -> bool {
        let (rollout, startup) = (&view.rollout, &self.startup);
        let target = &startup.get_selected_targets()[view.kind];
        rollout.is_rollback
            && !view.is_paused()
            && rollout.target != *target
            && *target != startup.running_targets[view.kind]
            && startup.load_error.is_none()
    }

    /// Precedes the links of a model. Without it, a start would take them for the sign of a lost
    /// state file, or exit if the box's own model does not load, although it has another.
    async fn save_first_attempt(&mut self, plan: &Plan) -> anyhow::Result<()> {
        let (kind, startup) = (RolloutKind::Model, &mut self.startup);
        let view = (plan.views.first()).filter(|view| view.kind == kind);
        let state = (startup.state.as_ref())
            .filter(|state| startup.knows_selections() && state.attempts[kind].is_none());
        let Some((view, mut state)) = view.zip(state.cloned()) else {
            return Ok(());
        };
        state.attempts[kind] = Some(Attempt {
            selection: Selection::from(view),
            required_prompt: None,
            start_count: 0,
            failure: None,
        });
        startup.machine.save_state(&state).await?;
        startup.state = Some(state);
        Ok(())
    }

    /// Fails if the next process could not read what it needs, or would have no model after a
    /// failure although this one answers.
    async fn check_files(&self, plan: &Plan) -> anyhow::Result<PassedCheck> {
        let (startup, machine) = (&self.startup, &self.startup.machine);
        let [selected_model, running_model] =
            [&startup.get_selected_targets(), &startup.running_targets]
                .map(|targets| get_used_model(&startup.base_config, targets));
        let verify_model =
            async |target: &Target| verify_or_repair_model(machine, &self.host, target).await;
        (machine.load_state(startup.operator).await).context("its state is unreadable")?;
        let model_view = (plan.views.iter()).find(|view| view.kind == RolloutKind::Model);
        if let Some(target) =
            (model_view.map(|view| &view.rollout.target)).filter(|target| !target.is_empty())
        {
            verify_model(target).await?;
        }
        let mut is_selection_intact = true;
        if selected_model != running_model || startup.load_error.is_some() {
            let result = verify_model(&selected_model).await;
            is_selection_intact = result.is_ok();
            if model_view.is_none() {
                result.context("the box must first return to its model")?;
            }
        }
        // A first return has no reason to fail, and may be the only way out of a damaged model.
        let is_safe = plan.switch == Switch::Return(1) && selected_model != running_model;
        if !is_safe && startup.load_error.is_none() {
            match verify_model(&running_model).await {
                Err(_) if model_view.is_some() && !running_model.is_empty() => {
                    is_selection_intact = false;
                    verify_model(&Target::default()).await
                }
                result => result,
            }
            .context("the box could not start again")?;
        }
        Ok(PassedCheck {
            plan_key: plan.get_key(),
            time: Instant::now(),
            is_selection_intact,
        })
    }

    /// `views` are those of a [`Plan`]. Returns false if the attempt has failed already.
    async fn save_attempt(
        &mut self,
        views: &[RolloutView],
        is_selection_intact: bool,
    ) -> anyhow::Result<bool> {
        let (view, startup) = (&views[0], &mut self.startup);
        let kind = view.kind;
        let mut state = startup.state.clone().context("its state is unreadable")?;
        let other_target = Some(startup.running_targets[get_other_kind(kind)].clone());
        let interrupted_attempt = state.attempts[kind].as_ref().filter(|attempt| {
            attempt.selection.rollout_id == view.rollout.id
                && attempt.failure.is_none()
                && state.extension.checked_targets[kind] == other_target
        });
        state.attempts[kind] = Some(Attempt {
            selection: Selection::from(view),
            required_prompt: None,
            start_count: interrupted_attempt.map_or(0, |attempt| attempt.start_count) + 1,
            failure: None,
        });
        state.extension.checked_targets[kind] = other_target;
        let mut kept_targets = state.get_targets();
        if !is_selection_intact {
            kept_targets[RolloutKind::Model] = startup.running_targets[RolloutKind::Model].clone();
        }
        let candidates = startup.machine.check_restart().and_then(|()| {
            list_candidates(
                &startup.base_config,
                (kind, &view.rollout),
                views.get(1).map(|view| &view.rollout),
                &kept_targets,
                &startup.running_targets,
            )
        });
        let is_due = candidates.is_ok();
        match candidates {
            Ok(mut candidates) => {
                for candidate in &mut candidates {
                    candidate.needs_check |= startup.load_error.is_some();
                }
                let prompts = match startup.load_error {
                    None => self.host.list_published_prompts().await,
                    Some(_) => Vec::new(),
                };
                state.extension.trial = Some(Trial {
                    candidates,
                    prompts,
                });
            }
            Err(error) => {
                let failure = Failure::new(FailureCause::InvalidSettings, error);
                state.record_failure(kind, failure, &startup.running_targets);
            }
        }
        startup.machine.save_state(&state).await?;
        startup.state = Some(state);
        Ok(is_due)
    }
}
