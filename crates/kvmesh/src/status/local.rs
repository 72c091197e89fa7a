//! This box in detail, for its resident.

use std::net::SocketAddr;

use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_engine::StateReuse;
use kvmesh_node::NodeStatus;
use serde::{Deserialize, Serialize};

use super::probe::ProbeResult;
use super::problems::{MeshSummary, find_problems};
use super::report::BoxReport;
use super::{Problem, ProblemKind, Reporter};

#[derive(Serialize, Deserialize)]
pub struct LocalStatus {
    /// `None` on a box that is not enrolled.
    pub membership: Option<Membership>,
    pub problems: Vec<Problem>,
    /// Why the model's state is reused less than fully, if it is.
    pub reuse_limitation: Option<String>,
    pub report: BoxReport,
    pub node: NodeStatus,
    pub neighbors: Vec<NeighborStatus>,
    /// The names of the texts that the resident shares.
    pub shared_texts: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Membership {
    pub id: NodeId,
    pub operator: PublicKey,
    pub label: Option<String>,
    pub member_count: usize,
}

#[derive(Serialize, Deserialize)]
pub struct NeighborStatus {
    pub label: String,
    pub is_reachable: bool,
    pub has_same_fingerprint: bool,
    pub bytes_per_s: f64,
    pub round_trip_time_s: f64,
}

impl LocalStatus {
    pub fn collect(
        reporter: &Reporter,
        shared_texts: Vec<String>,
        join_addresses: &[SocketAddr],
        probe: Option<ProbeResult>,
    ) -> Self {
        let node = &reporter.node;
        let expects_peers = !join_addresses.is_empty();
        let mut report = reporter.create_report();
        let members = node
            .mesh()
            .map(|mesh| mesh.get_members())
            .unwrap_or_default();
        let find_member = |id: NodeId| members.iter().find(|member| member.id == id);
        let mut neighbors = node
            .neighbors()
            .map(|neighbors| neighbors.get_neighbors())
            .unwrap_or_default();
        if let Some(probe) = &probe {
            for neighbor in &mut neighbors {
                neighbor.is_reachable = probe
                    .is_reachable(&neighbor.id)
                    .unwrap_or(neighbor.is_reachable);
            }
            report.reachable_neighbor_count = neighbors
                .iter()
                .filter(|neighbor| neighbor.is_reachable)
                .count();
            report.failed_save_count += u64::from(!probe.is_flash_writable);
        }
        let mut problems = find_problems(&report, &MeshSummary::new(&members));
        problems.extend(match node.mesh() {
            None if expects_peers => Some(Problem::new(
                ProblemKind::NotEnrolled,
                "This box has a join address but is not enrolled",
            )),
            Some(mesh) if find_member(mesh.local_id()).is_none() => Some(Problem::new(
                ProblemKind::NotAdmitted,
                "This box is revoked, or its invitation was closed before it joined",
            )),
            Some(_) if probe.is_some_and(|probe| probe.is_refused()) => Some(Problem::new(
                ProblemKind::NotAdmitted,
                "The other boxes refuse this one: it is revoked, or its invitation is closed or another operator's",
            )),
            Some(_) if expects_peers && members.len() == 1 => Some(Problem::new(
                ProblemKind::NotJoined,
                format!("No other box has answered at {join_addresses:?}"),
            )),
            _ => None,
        });
        problems.sort_by_key(|problem| problem.code);
        let neighbors = neighbors.into_iter().filter_map(|neighbor| {
            let member = find_member(neighbor.id)?;
            Some(NeighborStatus {
                label: member.label.clone(),
                is_reachable: neighbor.is_reachable,
                has_same_fingerprint: member.fingerprint == report.fingerprint,
                bytes_per_s: neighbor.path.bytes_per_s.min(f64::MAX),
                round_trip_time_s: neighbor.path.round_trip_time.as_secs_f64(),
            })
        });
        Self {
            membership: node.mesh().map(|mesh| Membership {
                id: mesh.local_id(),
                operator: mesh.operator_key(),
                label: find_member(mesh.local_id()).map(|member| member.label.clone()),
                member_count: members.len(),
            }),
            problems,
            reuse_limitation: match &node.model_info().state_reuse {
                StateReuse::AnyPosition => None,
                StateReuse::Aligned { reason, .. } | StateReuse::Unsupported { reason } => {
                    Some(reason.clone())
                }
            },
            neighbors: neighbors.collect(),
            report,
            node: node.get_status(),
            shared_texts,
        }
    }
}
