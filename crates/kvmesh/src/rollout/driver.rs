//! Follows the operator's rollouts while a box runs, and decides when it restarts for one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use kvmesh_log::rollouts::{
    FailureCause, MAX_ANCHOR_COUNT, Outcome, Rollout, RolloutKind, Target, WaveTimer,
};
use kvmesh_net::mesh::Mesh;
use kvmesh_node::Node;
use kvmesh_node::distribution::FileState;
use kvmesh_node::rollouts::{RolloutView, wait_for_wave_change};
use kvmesh_platform::Disk;
use tokio::time::{Instant, sleep, sleep_until};

use super::model_files::link_files;
use super::named_templates::NamedTemplateCheck;
use super::published_prompt::PublishedPrompt;
use super::startup::{Startup, Switch, run_blocking};
use super::state::{Attempt, Failure, PerKind, Selection, SwitchState, apply_targets};
use super::status::{Phase, RolloutReport, RolloutStatus, SharedStatus, describe_target};
use crate::api::Shutdown;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// While no rollout is pending, and after a disk error.
const SLOW_POLL_INTERVAL: Duration = Duration::from_secs(30);
/// A power cut in the whole building must not pause a rollout, and a crash must not repeat forever.
const MAX_START_COUNT: u32 = 5;
/// The limits of [`Driver::get_idle_time`].
const MIN_IDLE_TIME: Duration = Duration::from_secs(1);
const MAX_IDLE_TIME: Duration = Duration::from_secs(120);
/// After this many idle times, any gap between requests suffices. After as many again, the box saves
/// its attempt while it answers, so that it can restart in a gap that no poll would see.
const DEFERRAL_FACTOR: u32 = 10;
/// Other boxes wait for the first wave's reports for this many of their idle times.
const REPORT_TIMEOUT_FACTOR: u32 = 3 * DEFERRAL_FACTOR;
const MIN_REPORT_TIMEOUT: Duration = Duration::from_secs(300);
const FALLBACK_NOTE: &str =
    "The box could not load what was rolled out. It keeps that model's cache, and tries again.";

/// Fails if a new process would not start, as with a configuration file that has become invalid.
pub type RestartCheck = Box<dyn Fn() -> anyhow::Result<()>>;

pub struct Driver {
    startup: Startup,
    node: Node,
    disk: Arc<dyn Disk>,
    status: SharedStatus,
    shutdown: Shutdown,
    check_restart: RestartCheck,
    turns: PerKind<Option<Turn>>,
}

/// This box's wait in one entry's waves.
struct Turn {
    rollout_id: u64,
    timer: WaveTimer,
    due_time: Option<Instant>,
    /// Of the latest disk error.
    error_time: Option<Instant>,
}

impl Driver {
    pub fn new(
        startup: Startup,
        node: Node,
        disk: Arc<dyn Disk>,
        status: SharedStatus,
        shutdown: Shutdown,
        check_restart: RestartCheck,
    ) -> Self {
        Self {
            startup,
            node,
            disk,
            status,
            shutdown,
            check_restart,
            turns: PerKind::default(),
        }
    }

    /// How long no request must have arrived before a switch. The longer the box takes to load its
    /// model, the more a next turn of a conversation would wait.
    fn get_idle_time(&self) -> Duration {
        (2 * self.startup.load_time).clamp(MIN_IDLE_TIME, MAX_IDLE_TIME)
    }

    /// Resolves when the process is to restart.
    pub async fn wait_for_switch(&mut self) -> Switch {
        let fallback = self.startup.fallback.clone();
        // Not polled while an attempt is saved, so that a restart never interrupts `link_files`.
        let mut fallback_end = std::pin::pin!(async {
            match fallback {
                Some(fallback) => fallback.wait_for_return().await,
                None => std::future::pending().await,
            }
        });
        let Some(mesh) = self.node.mesh().cloned() else {
            return fallback_end.await;
        };
        let mut state = tokio::select! {
            biased;
            state = self.load_state() => state,
            switch = &mut fallback_end => return switch,
        };
        let (mut log_changes, mut mesh_changes) = (mesh.log().subscribe(), mesh.subscribe());
        let (mut views, mut name_check) = (None, NamedTemplateCheck::default());
        loop {
            let read_views = || RolloutKind::ALL.map(|kind| RolloutView::read(&mesh, kind));
            let mut status = RolloutStatus::default();
            for view in views.get_or_insert_with(read_views).iter().flatten() {
                if is_outdated(&mesh, &state, view) {
                    continue;
                }
                let (mut report, is_due) = self.advance_rollout(&mesh, &mut state, view).await;
                if is_due {
                    return Switch::Attempt(view.kind);
                }
                (status.details.notes).extend(self.list_notes(&state, view, report.phase));
                if report.phase == Phase::Done && may_change_context(&view.rollout.target) {
                    name_check.update_results(&self.node, &mesh).await;
                    let context_tokens = self.node.model_info().context_tokens;
                    if let Some(note) = name_check.describe_unusable_names(context_tokens) {
                        report.phase = Phase::DoneWithShortContext;
                        status.details.notes.retain(|earlier| *earlier != note);
                        status.details.notes.push(note);
                    }
                }
                status.reports.push(report);
                (status.details.paused_kinds).extend(view.is_paused().then_some(view.kind));
            }
            let is_pending = (status.reports.iter()).any(|report| !report.phase.is_final());
            if self.startup.is_fallback() && state.get_targets() != self.startup.running_targets {
                status.details.notes.push(FALLBACK_NOTE.to_owned());
            }
            status.details.changes.clone_from(&state.changes);
            *self.status.lock() = status;
            let deadline = Instant::now()
                + if is_pending {
                    POLL_INTERVAL
                } else {
                    SLOW_POLL_INTERVAL
                };
            tokio::select! {
                biased;
                switch = &mut fallback_end => return switch,
                Ok(()) = log_changes.changed() => views = None,
                () = wait_for_wave_change(&mut mesh_changes) => views = None,
                () = sleep_until(deadline) => {}
            }
            if views.is_none() {
                // Changes come in bursts.
                sleep(POLL_INTERVAL).await;
                while mesh_changes.try_recv().is_ok() {}
            }
        }
    }

    async fn load_state(&mut self) -> SwitchState {
        loop {
            if let Some(state) = self.startup.state.take() {
                return state;
            }
            sleep(SLOW_POLL_INTERVAL).await;
            let operator = self.startup.operator;
            let state = SwitchState::load(&*self.disk, operator).await.ok();
            self.startup.state = state.map(|state| state.unwrap_or(SwitchState::new(operator)));
        }
    }

    /// Also returns whether an attempt is saved, and the process is to restart for it.
    async fn advance_rollout(
        &mut self,
        mesh: &Mesh,
        state: &mut SwitchState,
        view: &RolloutView,
    ) -> (RolloutReport, bool) {
        let mut report = RolloutReport {
            kind: view.kind,
            rollout_id: view.rollout.id,
            phase: Phase::Waiting,
            downloaded_percent: 100,
            remaining_time_s: None,
        };
        if let Some(outcome) = self.find_outcome(state, view).await {
            report.phase = match &outcome {
                Outcome::Switched { .. } => Phase::Done,
                Outcome::Declined => Phase::Declined,
                Outcome::Failed(cause) => Phase::Failed(*cause),
            };
            if let Err(error) = view.report_outcome(mesh, outcome) {
                tracing::debug!("cannot report the outcome of a rollout: {error}");
            }
            return (report, false);
        }
        let download_time = self.inspect_downloads(&view.rollout.target, &mut report);
        let (idle_time, now) = (self.get_idle_time(), Instant::now());
        let turn = &mut self.turns[view.kind];
        turn.take_if(|turn| turn.rollout_id != view.rollout.id || view.is_paused());
        if view.is_paused() {
            return (report, false);
        }
        let report_timeout = (idle_time * REPORT_TIMEOUT_FACTOR).max(MIN_REPORT_TIMEOUT);
        let turn = turn.get_or_insert_with(|| Turn {
            rollout_id: view.rollout.id,
            timer: WaveTimer::new(report_timeout, now.into_std()),
            due_time: None,
            error_time: None,
        });
        (turn.timer).record_download_estimate(download_time.unwrap_or_default());
        let has_files = report.phase == Phase::Waiting;
        let delay =
            (turn.timer).poll_turn(&view.waves, &mesh.local_id(), has_files, now.into_std());
        report.remaining_time_s =
            download_time.map(|time| (time + delay + 2 * idle_time).as_secs() as u32);
        if (turn.error_time).is_some_and(|time| now - time < SLOW_POLL_INTERVAL) {
            report.phase = Phase::DiskError;
        }
        if report.phase != Phase::Waiting || !delay.is_zero() {
            turn.due_time = None;
            return (report, false);
        }
        let is_sharing = self.startup.base_config.mesh.sharing;
        let due_time = *turn.due_time.get_or_insert_with(|| match is_sharing {
            true => now,
            false => now + draw_secret_delay(idle_time),
        });
        // The box follows no pause once its attempt is saved, so it first polls for a gap.
        let deferral_count = (now.saturating_duration_since(due_time))
            .div_duration_f64(idle_time * DEFERRAL_FACTOR) as u32;
        let idle_duration = self.shutdown.get_idle_duration();
        let is_idle = match deferral_count + u32::from(!is_sharing) {
            0 => idle_duration >= idle_time,
            1 => !idle_duration.is_zero(),
            _ => true,
        };
        if !(is_idle && now >= due_time + MIN_IDLE_TIME && is_still_running(mesh, view).await) {
            return (report, false);
        }
        match self.save_attempt(state, view).await {
            Ok(is_due) => (report, is_due),
            Err(error) => {
                tracing::warn!(
                    "cannot begin the {} rollout: {error:#}",
                    view.kind.get_name()
                );
                if let Some(turn) = &mut self.turns[view.kind] {
                    turn.error_time = Some(now);
                }
                (report, false)
            }
        }
    }

    /// Returns `None` if the box has yet to try the rollout.
    async fn find_outcome(
        &mut self,
        state: &mut SwitchState,
        view: &RolloutView,
    ) -> Option<Outcome> {
        let (kind, rollout, base_config) = (view.kind, &view.rollout, &self.startup.base_config);
        if kind == RolloutKind::Model && !base_config.model.follow_rollouts {
            return Some(Outcome::Declined);
        }
        let mut targets = self.startup.running_targets.clone();
        let running_config = apply_targets(base_config, &targets).ok();
        targets[kind] = rollout.target.clone();
        if apply_targets(base_config, &targets).ok() != running_config {
            let attempt = (state.attempts[kind].as_mut())
                .filter(|attempt| attempt.selection.rollout_id == rollout.id)?;
            if attempt.start_count >= MAX_START_COUNT {
                let message =
                    format!("{MAX_START_COUNT} attempts were interrupted or found damaged files");
                (attempt.failure).get_or_insert(Failure::new(FailureCause::Interrupted, message));
            }
            return Some(Outcome::Failed(attempt.failure.as_ref()?.cause));
        }
        if state.selections[kind]
            .as_ref()
            .map(|selection| selection.rollout_id)
            != Some(rollout.id)
        {
            self.startup.running_targets = targets;
            state.adopt_selection(kind, view.into(), base_config);
            if let Err(error) = state.save(&*self.disk).await {
                tracing::warn!("cannot save the rollouts' state: {error}");
            }
        }
        if is_overridden(rollout, &base_config.resident_keys) {
            return Some(Outcome::Declined);
        }
        let info = self.node.model_info();
        let (mut anchors, token_count) = self.node.list_origin_anchors();
        anchors.truncate(MAX_ANCHOR_COUNT);
        let compute_time_s = (token_count as f64 / info.prefill_tokens_per_s) as u32;
        Some(Outcome::Switched {
            fingerprint: info.fingerprint,
            duration_s: state.duration_s.saturating_add(compute_time_s),
            anchors,
        })
    }

    /// Sets the phase and the progress of an incomplete download, and returns its remaining time.
    fn inspect_downloads(&self, target: &Target, report: &mut RolloutReport) -> Option<Duration> {
        let (mut verified_bytes, mut total_bytes) = (0.0, 0.0);
        let mut remaining_time = Some(Duration::ZERO);
        for id in target.list_file_ids() {
            let status = self.node.files().get_status(&id);
            total_bytes += id.size_bytes as f64;
            verified_bytes += status.as_ref().map_or(0, |status| status.verified_bytes) as f64;
            report.phase = report
                .phase
                .max(match status.as_ref().map(|status| &status.state) {
                    Some(FileState::Complete) => continue,
                    Some(FileState::NoSource) => Phase::NoSource,
                    Some(FileState::NoSpace { .. }) => Phase::NoSpace,
                    Some(FileState::DiskError(_)) => Phase::DiskError,
                    _ => Phase::Downloading,
                });
            remaining_time = (remaining_time.zip(status.and_then(|status| status.remaining_time)))
                .map(|(sum, time)| sum + time);
        }
        if verified_bytes < total_bytes {
            report.downloaded_percent = (100.0 * verified_bytes / total_bytes) as u8;
        }
        remaining_time
    }

    /// Returns false if the attempt has failed already.
    async fn save_attempt(
        &self,
        state: &mut SwitchState,
        view: &RolloutView,
    ) -> anyhow::Result<bool> {
        let (kind, base_config) = (view.kind, &self.startup.base_config);
        let mut targets = self.startup.running_targets.clone();
        targets[kind] = view.rollout.target.clone();
        let result = apply_targets(base_config, &targets).and_then(|_| (self.check_restart)());
        let failure =
            (result.err()).map(|error| Failure::new(FailureCause::InvalidSettings, error));
        let previous_attempt = (state.attempts[kind].as_ref())
            .filter(|attempt| attempt.selection.rollout_id == view.rollout.id);
        let mut next_state = state.clone();
        // The other kind must not fail this attempt if it has not loaded at this start.
        for other_kind in RolloutKind::ALL.into_iter().filter(|other| *other != kind) {
            let unloaded_selection = next_state.selections[other_kind]
                .take_if(|selection| selection.target != targets[other_kind]);
            ensure!(
                unloaded_selection.is_none() || !self.startup.is_fallback(),
                "the box must first return to its {} rollout",
                other_kind.get_name()
            );
        }
        let (data_directory, target) = (base_config.data_directory.clone(), targets[kind].clone());
        run_blocking(move || link_files(&data_directory, &target)).await?;
        let (is_due, node) = (failure.is_none(), self.node.clone());
        next_state.attempts[kind] = Some(Attempt {
            selection: Selection::from(view),
            required_prompt: run_blocking(move || PublishedPrompt::find_longest(&node)).await,
            start_count: previous_attempt.map_or(0, |attempt| attempt.start_count) + 1,
            failure,
        });
        next_state.save(&*self.disk).await?;
        *state = next_state;
        Ok(is_due)
    }

    fn list_notes(&self, state: &SwitchState, view: &RolloutView, phase: Phase) -> Vec<String> {
        let (kind, target) = (view.kind, &view.rollout.target);
        let failure = (state.attempts[kind].as_ref()).and_then(|attempt| attempt.failure.as_ref());
        let description = match (phase, failure) {
            (Phase::Failed(_), Some(failure)) => {
                format!("failed, so the box keeps what it had: {failure}")
            }
            (Phase::Done | Phase::Declined, _) => phase.get_description().to_owned(),
            _ if view.is_paused() => "paused".to_owned(),
            _ => phase.get_description().to_owned(),
        };
        let mut notes = vec![format!(
            "The operator's {} rollout {}, {}: {description}.",
            kind.get_name(),
            view.entry.body().version,
            describe_target(kind, target)
        )];
        let resident_keys = self.startup.base_config.resident_keys.iter();
        notes.extend(
            (resident_keys.filter(|key| target.settings.contains_key(**key))).map(|key| {
                format!("This box's configuration file sets {key}, which takes precedence.")
            }),
        );
        notes
    }
}

/// Other boxes notice a restart. With sharing off, a box therefore does not wait until it is idle,
/// and this delay hides the time for which a running answer postpones the restart. It is exponential,
/// so that no time of the restart proves such an answer.
pub(super) fn draw_secret_delay(idle_time: Duration) -> Duration {
    (2 * idle_time).mul_f64(-(1.0 - rand::random::<f64>()).ln())
}

/// Whether the log has lost the entry that the box has switched to, and has only an earlier one.
fn is_outdated(mesh: &Mesh, state: &SwitchState, view: &RolloutView) -> bool {
    state.selections[view.kind]
        .as_ref()
        .is_some_and(|selection| {
            view.entry.body().issued_unix_ms < selection.issued_unix_ms
                && !mesh
                    .log()
                    .read(|register| register.contains(&selection.entry_id))
        })
}

/// The default context depends on the memory that the model's state takes.
fn may_change_context(target: &Target) -> bool {
    !target.files.is_empty()
        || ["model.context_tokens", "model.state_format"]
            .iter()
            .any(|key| target.settings.contains_key(*key))
}

/// Whether the resident has chosen every setting that `rollout` changes, so that the box tests none.
fn is_overridden(rollout: &Rollout, resident_keys: &[&str]) -> bool {
    let mut changed_keys = rollout.list_changed_keys().peekable();
    changed_keys.peek().is_some() && changed_keys.all(|key| resident_keys.contains(&key.as_str()))
}

/// False unless the box has every confirmed entry, because it may have missed a pause or a rollback.
async fn is_still_running(mesh: &Mesh, view: &RolloutView) -> bool {
    mesh.currency().check_currency(false).await;
    mesh.currency().is_current()
        && RolloutView::read(mesh, view.kind)
            .is_some_and(|latest| latest.entry == view.entry && !latest.is_paused())
}
