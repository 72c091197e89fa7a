//! Derives problems, each with its remedy, from a box's report.

use kvmesh_core::digest::Fingerprint;
use kvmesh_net::mesh::Member;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

use super::report::{BoxReport, MIN_FLASH_FREE_BYTES};

/// Neighbor discovery is paced, so having no neighbor is normal just after a start.
const DISCOVERY_TIME_S: u64 = 60;

/// The most serious first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    NotRunning,
    UnreadableFiles,
    NotEnrolled,
    NotAdmitted,
    ZoneFull,
    AddressFamilyMismatch,
    NotJoined,
    #[serde(rename = "no_witness")]
    NoSyncedPeer,
    Isolated,
    ZoneNotLinked,
    NotCurrent,
    WrongState,
    Unreachable,
    Incompatible,
    DuplicateLabel,
    LabelNotApplied,
    FailedRequests,
    FailedAudits,
    FailedSaves,
    LowFlash,
    FailedRollout,
    ModelFileChanged,
    NoStateReuse,
    UnreachableNeighbors,
    FingerprintMismatch,
    /// Reported by a newer version.
    #[serde(other)]
    Unknown,
}

impl ProblemKind {
    #[rustfmt::skip]
    pub fn get_title_and_remedy(self) -> (&'static str, &'static str) {
        match self {
            Self::NotRunning => ("Not running",
                "Start it with `sudo systemctl start kvmesh` or `kvmesh serve`; `sudo journalctl -u kvmesh` shows why it stopped. To check another box, pass --data-directory or --url."),
            Self::UnreadableFiles => ("Cannot read from flash",
                "The box answers without them, and keeps retrying. If this lasts, `sudo journalctl -u kvmesh` names the cause, and the SD card may need replacing."),
            Self::NotEnrolled => ("Not enrolled",
                "Stop it, and run `kvmesh join` with the operator's invitation."),
            Self::NotAdmitted => ("Not admitted",
                "Ask the operator for a new invitation, and run `kvmesh join --replace`."),
            Self::ZoneFull => ("Zone full",
                "Ask the operator for a new invitation, preferably to another zone, and run `kvmesh join --replace`."),
            Self::AddressFamilyMismatch => ("Wrong address family",
                "Set mesh.listen_address to [::]:11436, which has both families, and restart the box."),
            Self::NotJoined => ("Not joined",
                "That is normal for the first box. Otherwise check that a box runs there and the network, or add another to mesh.join_addresses."),
            Self::NoSyncedPeer => ("Waiting for a third box",
                "Start another box of the building, or have the operator revoke those that are gone for good."),
            Self::Isolated => ("Cut off",
                "Check the box's Wi-Fi, and that other boxes are running. It catches up by itself unless the operator has revoked it, which `kvmesh doctor` tells."),
            Self::ZoneNotLinked => ("Zone not linked",
                "The operator checks `kvmesh zone list`, and closes the zone's invitation."),
            Self::NotCurrent => ("Templates not checked",
                "It answers with the texts that it has, and keeps trying. Check its Wi-Fi. If that works, too many quorum members are off, or the first zone is unreachable, which the operator's `kvmesh status --building` lists."),
            Self::WrongState => ("Sent wrong state",
                "One report can be false; if several boxes agree, run `kvmesh revoke`."),
            Self::Unreachable => ("Does not answer",
                "Check the box's power and Wi-Fi. If it is gone for good, run `kvmesh revoke`."),
            Self::Incompatible => ("Incompatible version",
                "Install the same kvmesh version on it and on the box that shows this view."),
            Self::DuplicateLabel => ("Duplicate label",
                "`kvmesh status` on the flat's box shows its ID. Run `kvmesh revoke` with the other ID."),
            Self::LabelNotApplied => ("Label not in effect",
                "Stop the box, and run `kvmesh relabel` with the right label and its original invitation or an open one."),
            Self::FailedRequests => ("Requests fail",
                "The client got the full error. If this began with an edit, run `kvmesh template rollback`."),
            Self::FailedAudits => ("Received wrong state",
                "The box has blocked the sender, which the operator can revoke."),
            Self::FailedSaves => ("Cannot write to flash",
                "Check whether the SD card is full, read-only or failing."),
            Self::LowFlash => ("Flash nearly full",
                "Lower cache.budget_bytes, or delete other files."),
            Self::FailedRollout => ("Rollout failed",
                "The box keeps what it had, and `kvmesh status` on it has the details. The operator can run `kvmesh rollout rollback`, or `resume` to try again."),
            Self::ModelFileChanged => ("Model file changed",
                "The box still answers from memory, but cannot start with an incomplete file. Copy the file again, or restart the box if you replaced it on purpose."),
            Self::NoStateReuse => ("Unsuitable model",
                "Every prompt is computed in full. Choose another model."),
            Self::UnreachableNeighbors => ("Few neighbors reachable",
                "They may be off, the operator may have revoked this box, or the network or the UDP port of mesh.listen_address may be blocked. `kvmesh doctor` on the box tells which, and lists them."),
            Self::FingerprintMismatch => ("Different model",
                "State is shared only within one fingerprint. Answers are not affected. That is expected during a roll-out; otherwise the operator should use the others' model file, kvmesh version and CPU type."),
            Self::Unknown => ("Unknown problem", "Upgrade kvmesh on this computer."),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub code: ProblemKind,
    #[serde(default)]
    pub summary: String,
    /// The summary and the remedy.
    pub message: String,
}

impl Problem {
    pub fn new(code: ProblemKind, summary: impl Into<String>) -> Self {
        let summary = summary.into();
        let message = format!("{summary}. {}", code.get_title_and_remedy().1);
        Self {
            code,
            summary,
            message,
        }
    }
}

/// What a report is compared with.
#[derive(Default)]
pub struct MeshSummary {
    /// Of the boxes that share.
    member_count: usize,
    fingerprint_counts: BTreeMap<Fingerprint, usize>,
}

impl MeshSummary {
    pub fn new(members: &[Arc<Member>]) -> Self {
        let mut fingerprint_counts = BTreeMap::new();
        for member in members.iter().filter(|member| member.is_sharing()) {
            *fingerprint_counts.entry(member.fingerprint).or_default() += 1;
        }
        Self {
            member_count: fingerprint_counts.values().sum(),
            fingerprint_counts,
        }
    }
}

pub fn find_problems(report: &BoxReport, mesh: &MeshSummary) -> Vec<Problem> {
    let mut problems = Vec::new();
    let mut add_problem = |code, summary: &str| problems.push(Problem::new(code, summary));
    // It is part of the usage, because it shows that someone has used the box.
    let failures = (report.usage.as_ref()).and_then(|usage| usage.recent_failures);
    if let Some(summary) = failures.and_then(|failures| failures.describe_problem()) {
        add_problem(ProblemKind::FailedRequests, &summary);
    }
    if report.failed_audit_count > 0 {
        add_problem(
            ProblemKind::FailedAudits,
            "Fetched state differed from its recomputation",
        );
    }
    if report.failed_save_count > 0 {
        add_problem(ProblemKind::FailedSaves, "A write to flash failed");
    }
    if report.is_low_on_flash() {
        let summary = format!(
            "Less than {} MB of flash are free",
            MIN_FLASH_FREE_BYTES / 1_000_000
        );
        add_problem(ProblemKind::LowFlash, &summary);
    }
    if let Some(rollout) = (report.rollouts.iter()).find(|rollout| rollout.phase.is_failure()) {
        let (name, cause) = (rollout.kind.get_name(), rollout.phase.get_description());
        add_problem(
            ProblemKind::FailedRollout,
            &format!("The {name} rollout has failed: {cause}"),
        );
    }
    if !report.can_reuse_state {
        add_problem(
            ProblemKind::NoStateReuse,
            "The model's state cannot be reused",
        );
    }
    if report.is_sharing && mesh.member_count > 1 {
        let (reachable_count, neighbor_count) =
            (report.reachable_neighbor_count, report.neighbor_count);
        if reachable_count.saturating_mul(2) < neighbor_count
            || (neighbor_count == 0 && report.uptime_s > DISCOVERY_TIME_S)
        {
            let summary =
                format!("Only {reachable_count} of {neighbor_count} neighbors are reachable");
            add_problem(ProblemKind::UnreachableNeighbors, &summary);
        }
        let compatible_count = mesh
            .fingerprint_counts
            .get(&report.fingerprint)
            .copied()
            .unwrap_or(1);
        let largest_count = mesh.fingerprint_counts.values().copied().max().unwrap_or(1);
        if compatible_count == 1 || compatible_count < largest_count {
            let summary = format!(
                "Only {compatible_count} of {} boxes have the fingerprint {:.8}",
                mesh.member_count, report.fingerprint
            );
            add_problem(ProblemKind::FingerprintMismatch, &summary);
        }
    }
    problems
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_fault_yields_its_problem() {
        let healthy = BoxReport {
            is_sharing: true,
            can_reuse_state: true,
            neighbor_count: 4,
            reachable_neighbor_count: 3,
            ..BoxReport::default()
        };
        let other_fingerprint = Fingerprint([1; 32]);
        let mesh = MeshSummary {
            member_count: 5,
            fingerprint_counts: [(healthy.fingerprint, 3), (other_fingerprint, 2)].into(),
        };
        assert_eq!(find_problems(&healthy, &mesh), []);
        for (report, expected_code) in [
            (
                BoxReport {
                    failed_audit_count: 1,
                    ..healthy.clone()
                },
                "failed_audits",
            ),
            (
                BoxReport {
                    failed_save_count: 1,
                    ..healthy.clone()
                },
                "failed_saves",
            ),
            (
                BoxReport {
                    flash_free_bytes: Some(1),
                    ..healthy.clone()
                },
                "low_flash",
            ),
            (
                BoxReport {
                    can_reuse_state: false,
                    ..healthy.clone()
                },
                "no_state_reuse",
            ),
            (
                BoxReport {
                    reachable_neighbor_count: 1,
                    ..healthy.clone()
                },
                "unreachable_neighbors",
            ),
            (
                BoxReport {
                    fingerprint: other_fingerprint,
                    ..healthy.clone()
                },
                "fingerprint_mismatch",
            ),
        ] {
            let codes: Vec<_> = find_problems(&report, &mesh)
                .into_iter()
                .map(|problem| serde_json::json!(problem.code))
                .collect();
            assert_eq!(codes, [expected_code]);
        }
    }
}
