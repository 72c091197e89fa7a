//! The progress of the rollouts in the building view.

use kvmesh_log::Key;
use kvmesh_log::rollouts::RolloutKind;
use kvmesh_net::mesh::Mesh;
use kvmesh_node::rollouts::RolloutView;
use serde::{Deserialize, Serialize};

use super::ProblemKind;
use super::building::{BoxStatus, MAX_GROUP_LABEL_COUNT};
use crate::rollout::status::{Phase, RolloutReport, RolloutStatus, describe_target};

#[derive(Serialize, Deserialize)]
pub struct RolloutProgress {
    pub kind: RolloutKind,
    pub version: u64,
    pub target: String,
    pub state: RolloutState,
    /// The state and the expected end, in words.
    pub summary: String,
    /// Whether another computer has signed a concurrent entry.
    pub has_conflict: bool,
    pub box_count: usize,
    pub done_count: usize,
    pub failed_count: usize,
    /// The mean of the boxes that respond.
    pub downloaded_percent: f64,
    /// Until the last running box has switched. `None` if that cannot be estimated.
    pub remaining_time_s: Option<u32>,
    pub phases: Vec<PhaseGroup>,
    pub(crate) rollout_id: u64,
    pause_percent: u8,
}

/// Of several zones, the site has the last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RolloutState {
    Finished,
    /// The only boxes left are off, or are loading a model.
    AwaitsSilentBoxes,
    Running,
    PausedByFailures,
    Paused,
}

#[derive(Serialize, Deserialize)]
pub struct PhaseGroup {
    pub phase: Phase,
    pub description: String,
    pub is_failure: bool,
    pub box_count: usize,
    /// Those of the first few boxes.
    pub labels: Vec<String>,
}

pub(super) fn collect_progress(
    mesh: &Mesh,
    local_status: &RolloutStatus,
    boxes: &[BoxStatus],
) -> Vec<RolloutProgress> {
    let views = (RolloutKind::ALL.into_iter()).filter_map(|kind| RolloutView::read(mesh, kind));
    let collect_reports = |mut view: RolloutView| {
        view.has_saved_pause = local_status.details.paused_kinds.contains(&view.kind)
            && (local_status.reports.iter()).any(|report| report.rollout_id == view.rollout.id);
        let reports = boxes.iter().map(|status| {
            let is_off =
                (status.problems.iter()).any(|problem| problem.code == ProblemKind::Unreachable);
            let reports = status.report.as_ref().map(|report| &report.rollouts[..]);
            (&*status.label, reports.unwrap_or_default(), is_off)
        });
        RolloutProgress {
            has_conflict: (mesh.log())
                .read(|register| register.has_conflict(&Key::Rollout(view.kind))),
            ..RolloutProgress::new(&view, reports)
        }
    };
    views.map(collect_reports).collect()
}

impl RolloutProgress {
    /// `boxes` yields the label of each box, its last reports, and whether it is off.
    pub(crate) fn new<'a>(
        view: &RolloutView,
        boxes: impl ExactSizeIterator<Item = (&'a str, &'a [RolloutReport], bool)>,
    ) -> Self {
        let mut progress = Self {
            kind: view.kind,
            version: view.entry.body().version,
            target: describe_target(view.kind, &view.rollout.target),
            state: match (view.rollout.is_paused, view.is_paused()) {
                (true, _) => RolloutState::Paused,
                (_, true) => RolloutState::PausedByFailures,
                _ => RolloutState::Finished,
            },
            summary: String::new(),
            has_conflict: false,
            box_count: boxes.len(),
            done_count: 0,
            failed_count: 0,
            downloaded_percent: 0.0,
            remaining_time_s: None,
            phases: Vec::new(),
            rollout_id: view.rollout.id,
            pause_percent: view.rollout.pause_percent,
        };
        let mut percent_sum = 0.0;
        for (label, reports, is_off) in boxes {
            let report = (reports.iter())
                .find(|report| (report.kind, report.rollout_id) == (view.kind, view.rollout.id))
                // An outcome lasts while its box is off.
                .filter(|report| !is_off || report.phase.is_final());
            let phase = report.map_or(Phase::Unknown, |report| report.phase);
            progress.state = progress.state.max(match (phase.is_final(), is_off) {
                (true, _) => RolloutState::Finished,
                (false, true) => RolloutState::AwaitsSilentBoxes,
                (false, false) if report.is_some_and(RolloutReport::is_paused) => {
                    RolloutState::PausedByFailures
                }
                (false, false) => RolloutState::Running,
            });
            percent_sum += f64::from(report.map_or(0, |report| report.downloaded_percent.min(100)));
            let remaining_time_s = report.and_then(|report| report.remaining_time_s);
            progress.remaining_time_s = progress.remaining_time_s.max(remaining_time_s);
            progress.add_group(PhaseGroup {
                phase,
                description: phase.get_description().to_owned(),
                is_failure: phase.is_failure(),
                box_count: 1,
                labels: vec![label.to_owned()],
            });
        }
        progress.downloaded_percent = percent_sum / progress.count_known_boxes().max(1.0);
        progress.update_summary();
        progress
    }

    pub fn is_paused(&self) -> bool {
        self.state >= RolloutState::PausedByFailures
    }

    /// Ignores the boxes that decline, and those that are off.
    pub fn is_done_on_most_boxes(&self) -> bool {
        let may_be_uninformed = self.state == RolloutState::Running;
        let is_counted =
            |phase| phase != Phase::Declined && (phase != Phase::Unknown || may_be_uninformed);
        self.done_count > self.count_boxes(is_counted) / 2
    }

    /// Whether boxes wait for files that none has or receives, as after an interrupted copy.
    pub fn lacks_source(&self) -> bool {
        let may_have_files = |phase: Phase| {
            phase.is_done()
                || matches!(
                    phase,
                    Phase::Waiting | Phase::Downloading | Phase::Failed(_)
                )
        };
        self.state == RolloutState::Running
            && self.count_boxes(|phase| phase == Phase::NoSource) > 0
            && self.count_boxes(may_have_files) == 0
    }

    fn count_boxes(&self, is_counted: impl Fn(Phase) -> bool) -> usize {
        let groups = self.phases.iter().filter(|group| is_counted(group.phase));
        groups.fold(0, |count, group| count.saturating_add(group.box_count))
    }

    fn count_known_boxes(&self) -> f64 {
        self.count_boxes(|phase| phase != Phase::Unknown) as f64
    }

    fn add_group(&mut self, group: PhaseGroup) {
        match (self.phases).binary_search_by_key(&group.phase, |known| known.phase) {
            Ok(index) => {
                let known = &mut self.phases[index];
                known.box_count = known.box_count.saturating_add(group.box_count);
                known.labels.extend(group.labels);
                known.labels.truncate(MAX_GROUP_LABEL_COUNT);
            }
            Err(index) => self.phases.insert(index, group),
        }
    }

    /// `others` are the rollouts of another zone, which has `box_count` boxes.
    pub(crate) fn merge_zone(&mut self, others: &mut Vec<Self>, box_count: usize) {
        self.box_count = self.box_count.saturating_add(box_count);
        let is_same = |other: &Self| (other.kind, other.rollout_id) == (self.kind, self.rollout_id);
        match others
            .iter()
            .position(is_same)
            .map(|index| others.remove(index))
        {
            Some(other) => {
                let (weight, other_weight) = (self.count_known_boxes(), other.count_known_boxes());
                self.downloaded_percent = (self.downloaded_percent * weight
                    + other.downloaded_percent * other_weight)
                    / (weight + other_weight).max(1.0);
                self.state = self.state.max(other.state);
                self.remaining_time_s = self.remaining_time_s.max(other.remaining_time_s);
                for group in other.phases {
                    self.add_group(group);
                }
            }
            None => {
                self.state = self.state.max(RolloutState::Running);
                self.add_group(PhaseGroup {
                    phase: Phase::Unknown,
                    description: Phase::Unknown.get_description().to_owned(),
                    is_failure: false,
                    box_count,
                    labels: Vec::new(),
                });
            }
        }
        self.update_summary();
    }

    pub(super) fn record_silent_zone(&mut self) {
        self.state = self.state.max(RolloutState::AwaitsSilentBoxes);
        self.update_summary();
    }

    fn update_summary(&mut self) {
        self.done_count = self.count_boxes(Phase::is_done);
        self.failed_count = self.count_boxes(Phase::is_failure);
        self.remaining_time_s = self.remaining_time_s.filter(|_| !self.lacks_source());
        let mut state = match (self.state, self.remaining_time_s) {
            (RolloutState::Paused, _) => "paused by the operator".to_owned(),
            (RolloutState::PausedByFailures, _) => format!(
                "paused, because at least {} % of a wave failed; run `kvmesh rollout rollback` or `resume`",
                self.pause_percent
            ),
            (RolloutState::Finished, _) => "finished".to_owned(),
            (RolloutState::AwaitsSilentBoxes, _) => {
                "the boxes that do not respond follow by themselves".to_owned()
            }
            _ if self.lacks_source() => {
                "stalled, because no box that responds has all of the files; \
                repeat `kvmesh rollout model`, or run `kvmesh rollout add` on a box"
                    .to_owned()
            }
            (_, None) => "running".to_owned(),
            (_, Some(time_s @ ..120)) => format!("expected to end in {time_s} s"),
            (_, Some(time_s @ ..7200)) => format!("expected to end in {} min", time_s / 60),
            (_, Some(time_s)) => format!("expected to end in {:.1} h", f64::from(time_s) / 3600.0),
        };
        if self.downloaded_percent < 100.0 && self.count_known_boxes() > 0.0 {
            state = format!("{} % downloaded, {state}", self.downloaded_percent.floor());
        }
        self.summary = format!(
            "{} of {} boxes done, {state}",
            self.done_count, self.box_count
        );
    }
}
