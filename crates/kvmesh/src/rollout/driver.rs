//! Follows the operator's rollouts while a box runs, and decides when it restarts for one.

use std::time::Duration;

use kvmesh_log::rollouts::{FailureCause, Outcome, Rollout, RolloutKind, Target, WaveTimer};
use kvmesh_node::distribution::FileState;
use kvmesh_node::rollouts::RolloutView;
use tokio::time::Instant;

use super::fallback::Fallback;
use super::host::{Host, Machine};
use super::preparation::PassedCheck;
use super::startup::{Startup, Switch};
use super::state::{Failure, PerKind, apply_targets, get_other_kind};
use super::status::{Phase, RolloutReport, RolloutStatus, describe_target};

/// A power cut in the whole building must not pause a rollout, and a crash must not repeat forever.
const MAX_START_COUNT: u32 = 5;
/// The limits of [`Driver::get_idle_time`].
const MIN_IDLE_TIME: Duration = Duration::from_secs(1);
const MAX_IDLE_TIME: Duration = Duration::from_secs(120);
/// After this many idle times, any gap between requests suffices.
const DEFERRAL_FACTOR: u32 = 10;
/// Other boxes wait for the first wave's reports for this many of their idle times.
const REPORT_TIMEOUT_FACTOR: u32 = 3 * DEFERRAL_FACTOR;
const MIN_REPORT_TIMEOUT: Duration = Duration::from_secs(300);
/// A check before a restart reads the whole model, so each error doubles the delay, up to 16 minutes.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(30);
const MAX_RETRY_DOUBLINGS: u32 = 5;
const FALLBACK_NOTE: &str =
    "The box could not load what was rolled out. It keeps that model's cache, and tries again.";

type Views = PerKind<Option<RolloutView>>;

pub struct Driver<M, H> {
    pub(super) startup: Startup<M>,
    pub(super) host: H,
    /// As of the last [`Self::advance_rollouts`].
    pub(super) status: RolloutStatus,
    fallback: Option<Fallback>,
    turns: PerKind<Option<Turn>>,
    pub(super) passed_check: Option<PassedCheck>,
}

/// This box's wait in one entry's waves.
struct Turn {
    rollout_id: u64,
    timer: WaveTimer,
    due_time: Option<Instant>,
    /// The latest error before a restart, and the time of the next try.
    error: Option<(String, Instant)>,
    error_count: u32,
}

impl<M: Machine, H: Host> Driver<M, H> {
    pub fn new(startup: Startup<M>, host: H) -> Self {
        Self {
            fallback: (startup.is_fallback()).then(|| Fallback::new(startup.return_count)),
            startup,
            host,
            status: RolloutStatus::default(),
            turns: PerKind::default(),
            passed_check: None,
        }
    }

    /// How long no request must have arrived before a switch. The longer the box takes to load its
    /// model, the more a next turn of a conversation would wait.
    fn get_idle_time(&self) -> Duration {
        (2 * self.startup.load_time).clamp(MIN_IDLE_TIME, MAX_IDLE_TIME)
    }

    /// Whether time alone can change the result of [`Self::advance_rollouts`].
    pub(super) fn is_pending(&self) -> bool {
        self.fallback.is_some()
            || (self.status.reports.iter()).any(|report| !report.phase.is_final())
    }

    /// Whether the box's turn has come, and it only waits for its clients.
    pub(super) fn is_due(&self) -> bool {
        let mut turns = (RolloutKind::ALL.into_iter()).filter_map(|kind| self.turns[kind].as_ref());
        turns.any(|turn| turn.due_time.is_some())
    }

    /// Returns the switch to begin at the next gap between requests.
    pub(super) async fn advance_rollouts(&mut self) -> Option<Switch> {
        let due_return =
            Fallback::poll_return(&mut self.fallback, &mut self.startup, &self.host).await;
        let (views, outcomes) = self.update_state().await;
        let (mut status, mut due_switch) = (RolloutStatus::default(), None);
        for kind in RolloutKind::ALL {
            let other_kind = get_other_kind(kind);
            let turn = &mut self.turns[kind];
            let view = views[kind].as_ref();
            turn.take_if(|turn| {
                outcomes[kind].is_some()
                    || view
                        .is_none_or(|view| view.rollout.id != turn.rollout_id || view.is_paused())
            });
            let Some(view) = view else { continue };
            let mut report = RolloutReport {
                kind,
                rollout_id: view.rollout.id,
                phase: Phase::Waiting,
                downloaded_percent: 100,
                remaining_time_s: None,
            };
            let is_other_untried = outcomes[other_kind].is_none()
                && (views[other_kind].as_ref()).is_some_and(|other| !other.is_paused());
            let mut context_notes = Vec::new();
            match &outcomes[kind] {
                // The other kind's attempt tries both again.
                Some(Outcome::Failed(_)) if is_other_untried => report.remaining_time_s = Some(0),
                Some(outcome) => {
                    report.phase = match outcome {
                        Outcome::Switched { .. } => {
                            context_notes = self.check_context().await;
                            match context_notes.is_empty() {
                                true => Phase::Done,
                                false => Phase::DoneWithShortContext,
                            }
                        }
                        Outcome::Declined => Phase::Declined,
                        Outcome::Failed(cause) => Phase::Failed(*cause),
                    };
                    self.host.report_outcome(view, outcome.clone());
                }
                None => {
                    if self.advance_turn(view, &mut report) && due_switch.is_none() {
                        let switch = Switch::Attempt(kind);
                        due_switch = self.prepare_switch(switch, false).await.then_some(switch);
                    }
                }
            }
            let notes = &mut status.details.notes;
            notes.extend(self.list_notes(view, report.phase));
            notes.retain(|note| !context_notes.contains(note));
            notes.extend(context_notes);
            // Only a failure counts as a problem in `doctor` and in the building view.
            let lacks_model = kind == RolloutKind::Model && self.startup.load_error.is_some();
            if lacks_model && !report.phase.is_failure() {
                report.phase = Phase::DiskError;
            }
            status.reports.push(report);
            (status.details.paused_kinds).extend(view.is_paused().then_some(kind));
        }
        let notes = &mut status.details.notes;
        let load_error = self.startup.load_error.as_ref();
        notes.extend(load_error.map(|error| format!("The box has no model: {error}.")));
        if let Some(state) = &self.startup.state {
            if !self.startup.is_running(&state.get_targets()) {
                notes.push(FALLBACK_NOTE.to_owned());
            }
            status.details.changes.clone_from(&state.changes);
        }
        self.status = status;
        if let Some(switch) = due_return.filter(|_| due_switch.is_none()) {
            return self.prepare_switch(switch, false).await.then_some(switch);
        }
        due_switch
    }

    /// Call while no request can begin. Returns whether the process is to restart for `switch`.
    pub(super) async fn begin_switch(&mut self, switch: Switch) -> bool {
        self.prepare_switch(switch, true).await
    }

    /// Saves what the log has changed without a restart. Returns each rollout and its outcome, which
    /// is `None` if the box has yet to try it.
    pub(super) async fn update_state(&mut self) -> (Views, PerKind<Option<Outcome>>) {
        let (mut views, mut outcomes) = (Views::default(), PerKind::default());
        let (is_current, knew_selections) =
            (self.host.is_current(), self.startup.knows_selections());
        let mut is_changed = false;
        for kind in RolloutKind::ALL {
            let (view, Some(state)) = (self.host.read_view(kind), &mut self.startup.state) else {
                continue;
            };
            let Some(mut view) = view else {
                state.extension.lost_kinds[kind] &= !is_current;
                continue;
            };
            // The log has lost the entry that the box has switched to, and has only an earlier one.
            if state.selections[kind].as_ref().is_some_and(|selection| {
                view.entry.body().issued_unix_ms < selection.issued_unix_ms
                    && !self.host.has_entry(&selection.entry_id)
            }) {
                continue;
            }
            // The waves follow the members and the templates, so their share of failures can fall.
            let (paused_id, id) = (&mut state.extension.paused_ids[kind], Some(view.rollout.id));
            if is_current && *paused_id != id {
                let next_id = id.filter(|_| view.waves.has_too_many_failures());
                is_changed |= std::mem::replace(paused_id, next_id) != next_id;
            }
            view.has_saved_pause = *paused_id == id;
            is_changed |= self.adopt_running_target(&view);
            views[kind] = Some(view);
        }
        for kind in RolloutKind::ALL {
            outcomes[kind] = (views[kind].as_ref()).and_then(|view| self.find_outcome(view));
        }
        if let Some(state) = &mut self.startup.state {
            let is_settled = |kind| views[kind].is_none() || outcomes[kind].is_some();
            for kind in RolloutKind::ALL {
                let has_outcome = outcomes[kind].is_some() && is_settled(get_other_kind(kind));
                state.extension.lost_kinds[kind] &= !(is_current && has_outcome);
            }
        }
        is_changed |= self.startup.knows_selections() != knew_selections;
        if is_changed {
            self.startup.save_state().await;
            // The selection may now be what runs.
            if let Some(fallback) = &mut self.fallback {
                *fallback = Fallback::new(0);
            }
        }
        (self.host).set_local_rollouts(self.startup.get_local_rollouts());
        (views, outcomes)
    }

    /// Selects the rollout if the box runs its target already. Returns whether the state has changed.
    fn adopt_running_target(&mut self, view: &RolloutView) -> bool {
        let (kind, startup) = (view.kind, &mut self.startup);
        let mut targets = startup.running_targets.clone();
        targets[kind] = view.rollout.target.clone();
        let is_declined = kind == RolloutKind::Model && !startup.base_config.model.follow_rollouts;
        // An outdated log must not replace a selection that the box only fails to read or load.
        let may_replace = self.host.is_current() || self.fallback.is_none();
        let may_adopt = !is_declined && may_replace && startup.is_running(&targets);
        let Some(state) = startup.state.as_mut().filter(|_| may_adopt) else {
            return false;
        };
        let is_selected = state.selections[kind].as_ref().is_some_and(|selection| {
            selection.rollout_id == view.rollout.id && selection.target == view.rollout.target
        });
        // The attempts that a fallback has made must not count against the next one.
        if is_selected && state.attempts[kind].is_none() {
            return false;
        }
        startup.running_targets = targets;
        state.adopt_selection(kind, view.into(), &startup.base_config);
        true
    }

    fn find_outcome(&self, view: &RolloutView) -> Option<Outcome> {
        let (kind, startup) = (view.kind, &self.startup);
        let (state, base_config) = (startup.state.as_ref()?, &startup.base_config);
        if kind == RolloutKind::Model && !base_config.model.follow_rollouts {
            return Some(Outcome::Declined);
        }
        let failure = self.find_failure(view);
        // After a failure, the selection may lack settings of earlier rollouts.
        let has_switched = state.selections[kind].as_ref().is_some_and(|selection| {
            let mut targets = startup.running_targets.clone();
            targets[kind] = selection.target.clone();
            selection.rollout_id == view.rollout.id
                && startup.is_running(&targets)
                && (selection.target == view.rollout.target || failure.is_some())
        });
        match has_switched {
            true if is_overridden(&view.rollout, &base_config.resident_keys) => {
                Some(Outcome::Declined)
            }
            true => Some(self.host.describe_switch(state.duration_s)),
            false => failure.map(|failure| Outcome::Failed(failure.cause)),
        }
    }

    /// A failure holds only while the box runs the other kind's target with which it was checked.
    pub(super) fn find_failure(&self, view: &RolloutView) -> Option<Failure> {
        let (kind, state) = (view.kind, self.startup.state.as_ref()?);
        let attempt = (state.attempts[kind].as_ref())
            .filter(|attempt| attempt.selection.rollout_id == view.rollout.id)?;
        let other_target = &self.startup.running_targets[get_other_kind(kind)];
        // Release 0.8.0 saved no such target, so its failures are retried unless a pause prevents that.
        let checked_target = state.extension.checked_targets[kind].as_ref();
        (checked_target.map_or(view.is_paused(), |target| target == other_target)).then_some(())?;
        attempt.failure.clone().or_else(|| {
            let message =
                format!("{MAX_START_COUNT} attempts were interrupted or found damaged files");
            (attempt.start_count >= MAX_START_COUNT)
                .then(|| Failure::new(FailureCause::Interrupted, message))
        })
    }

    /// Completes `report`, and returns whether the box is to switch at the next gap.
    fn advance_turn(&mut self, view: &RolloutView, report: &mut RolloutReport) -> bool {
        let download_time = self.inspect_downloads(&view.rollout.target, report);
        if view.is_paused() {
            // The building view's box may have missed this pause. See `RolloutReport::is_paused`.
            if !view.rollout.is_paused && !report.phase.is_failure() {
                report.phase = Phase::Waiting;
            }
            return false;
        }
        let Some(local_id) = self.host.local_id() else {
            return false;
        };
        let (idle_time, now) = (self.get_idle_time(), Instant::now());
        let report_timeout = (idle_time * REPORT_TIMEOUT_FACTOR).max(MIN_REPORT_TIMEOUT);
        let turn = self.turns[view.kind].get_or_insert_with(|| Turn {
            rollout_id: view.rollout.id,
            timer: WaveTimer::new(report_timeout, now.into_std()),
            due_time: None,
            error: None,
            error_count: 0,
        });
        (turn.timer).record_download_estimate(download_time.unwrap_or_default());
        let has_files = report.phase == Phase::Waiting;
        let delay = (turn.timer).poll_turn(&view.waves, &local_id, has_files, now.into_std());
        report.remaining_time_s = (download_time.filter(|_| report.phase != Phase::NoSource))
            .map(|time| (time + delay + 2 * idle_time).as_secs() as u32);
        if (turn.error.as_ref()).is_some_and(|(_, retry_time)| now < *retry_time) {
            report.phase = Phase::DiskError;
        }
        if report.phase != Phase::Waiting || !delay.is_zero() {
            turn.due_time = None;
            return false;
        }
        let is_sharing = self.startup.base_config.mesh.sharing;
        let due_time = *turn.due_time.get_or_insert_with(|| match is_sharing {
            true => now,
            false => now + draw_secret_delay(idle_time),
        });
        now >= due_time + MIN_IDLE_TIME
            && (!is_sharing
                || self.host.get_idle_duration() >= idle_time
                || now >= due_time + idle_time * DEFERRAL_FACTOR)
    }

    /// Sets the phase and the progress of an incomplete download, and returns its remaining time.
    fn inspect_downloads(&self, target: &Target, report: &mut RolloutReport) -> Option<Duration> {
        let (mut verified_bytes, mut total_bytes) = (0.0, 0.0);
        let mut remaining_time = Some(Duration::ZERO);
        for id in target.list_file_ids() {
            let status = self.host.get_file_status(&id);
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

    pub(super) fn has_turn(&self, view: &RolloutView) -> bool {
        (self.turns[view.kind].as_ref()).is_some_and(|turn| turn.rollout_id == view.rollout.id)
    }

    /// Like [`Self::try_prepare_switch`], but postpones the switch after an error.
    async fn prepare_switch(&mut self, switch: Switch, is_final: bool) -> bool {
        let error = match self.try_prepare_switch(switch, is_final).await {
            Ok(is_ready) => return is_ready,
            Err(error) => error,
        };
        tracing::warn!("cannot begin {}: {error:#}", switch.describe_purpose());
        match switch {
            Switch::Attempt(kind) => {
                if let Some(turn) = &mut self.turns[kind] {
                    let delay =
                        FIRST_RETRY_DELAY * (1 << turn.error_count.min(MAX_RETRY_DOUBLINGS));
                    turn.error = Some((format!("{error:#}"), Instant::now() + delay));
                    turn.error_count = turn.error_count.saturating_add(1);
                }
            }
            Switch::Return(_) => self.fallback.iter_mut().for_each(Fallback::postpone_probe),
        }
        false
    }

    async fn check_context(&mut self) -> Vec<String> {
        let (base_config, targets) = (&self.startup.base_config, &self.startup.running_targets);
        let config = apply_targets(base_config, targets).ok();
        let tokens = (config.and_then(|config| config.model.context_tokens))
            .filter(|tokens| Some(*tokens) != base_config.model.context_tokens);
        self.host.check_context(tokens).await
    }

    fn list_notes(&self, view: &RolloutView, phase: Phase) -> Vec<String> {
        let (kind, target) = (view.kind, &view.rollout.target);
        let error = (self.turns[kind].as_ref()).and_then(|turn| turn.error.as_ref());
        let description = match (phase, self.find_failure(view), error) {
            (Phase::Failed(_), Some(failure), _) => {
                format!("failed, so the box keeps what it had: {failure}")
            }
            (Phase::Waiting, Some(failure), _) => {
                format!("waiting for the other rollout, because it fails without it: {failure}")
            }
            (_, Some(failure), _) => {
                let keys = target.list_differing_keys(&self.startup.running_targets[kind]);
                let keys = Vec::from_iter(keys.map(String::as_str));
                format!("done, except for {}: {failure}", keys.join(", "))
            }
            (Phase::DiskError, _, Some((error, _))) => format!("postponed, because {error}"),
            (Phase::DoneWithShortContext, ..) => Phase::Done.get_description().to_owned(),
            _ if view.is_paused() && !phase.is_final() => "paused".to_owned(),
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

/// Whether the resident has chosen every setting that `rollout` changes, so that the box tests none.
fn is_overridden(rollout: &Rollout, resident_keys: &[&str]) -> bool {
    let mut changed_keys = rollout.list_changed_keys().peekable();
    changed_keys.peek().is_some() && changed_keys.all(|key| resident_keys.contains(&key.as_str()))
}
