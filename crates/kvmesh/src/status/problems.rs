//! Derives problems, each with its remedy, from a box's report.

use kvmesh_core::digest::Fingerprint;
use kvmesh_net::mesh::Member;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

use super::report::BoxReport;

/// Room for a few blocks of a real model and for the operator's records.
const MIN_FLASH_FREE_BYTES: u64 = 50_000_000;
/// Neighbor discovery is paced, so having no neighbor is normal just after a start.
const DISCOVERY_TIME_S: u64 = 60;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub code: String,
    pub message: String,
}

impl Problem {
    pub fn new(code: &str, message: impl Into<String>) -> Self {
        Self {
            code: code.to_owned(),
            message: message.into(),
        }
    }
}

/// What a report is compared with.
#[derive(Default)]
pub struct MeshSummary {
    member_count: usize,
    fingerprint_counts: BTreeMap<Fingerprint, usize>,
}

impl MeshSummary {
    pub fn new(members: &[Arc<Member>]) -> Self {
        let mut fingerprint_counts = BTreeMap::new();
        for member in members {
            *fingerprint_counts.entry(member.fingerprint).or_default() += 1;
        }
        Self {
            member_count: members.len(),
            fingerprint_counts,
        }
    }
}

pub fn find_problems(report: &BoxReport, mesh: &MeshSummary) -> Vec<Problem> {
    let mut problems = Vec::new();
    let mut add_problem = |code, message: String| problems.push(Problem::new(code, message));
    if report.failed_audit_count > 0 {
        let count = report.failed_audit_count;
        add_problem(
            "failed_audits",
            format!(
                "{count} fetched blocks differed from their recomputation. Tell the operator, who can revoke the box that produced them."
            ),
        );
    }
    if report.failed_save_count > 0 {
        let count = report.failed_save_count;
        add_problem(
            "failed_saves",
            format!(
                "{count} blocks could not be saved. Check whether the SD card is full, read-only or failing."
            ),
        );
    }
    if let Some(free_bytes) = report
        .flash_free_bytes
        .filter(|bytes| *bytes < MIN_FLASH_FREE_BYTES)
    {
        add_problem(
            "low_flash",
            format!(
                "Only {} MB of flash are free. Lower cache.budget_bytes, or delete other files.",
                free_bytes / 1_000_000
            ),
        );
    }
    if !report.can_reuse_state {
        add_problem("no_state_reuse", "The model's state cannot be reused, so every prompt is computed in full. Choose another model.".into());
    }
    if report.is_sharing && mesh.member_count > 1 {
        let (reachable_count, neighbor_count) =
            (report.reachable_neighbor_count, report.neighbor_count);
        if reachable_count * 2 < neighbor_count
            || (neighbor_count == 0 && report.uptime_s > DISCOVERY_TIME_S)
        {
            add_problem(
                "unreachable_neighbors",
                format!(
                    "Only {reachable_count} of {neighbor_count} neighbors are reachable. Check the network, that the UDP port of mesh.listen_address is open, and that the operator has not revoked this box."
                ),
            );
        }
        let compatible_count = mesh
            .fingerprint_counts
            .get(&report.fingerprint)
            .copied()
            .unwrap_or(1);
        let largest_count = mesh.fingerprint_counts.values().copied().max().unwrap_or(1);
        if compatible_count == 1 || compatible_count < largest_count {
            add_problem(
                "fingerprint_mismatch",
                format!(
                    "Only {compatible_count} of {} boxes have the fingerprint {:.8}, and state is shared only among those. Use the same model file, kvmesh version and CPU type as the others.",
                    mesh.member_count, report.fingerprint
                ),
            );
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
            let codes: Vec<String> = find_problems(&report, &mesh)
                .into_iter()
                .map(|problem| problem.code)
                .collect();
            assert_eq!(codes, [expected_code]);
        }
    }
}
