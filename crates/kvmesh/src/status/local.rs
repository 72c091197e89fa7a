//! This box in detail, for its resident.

use std::collections::BTreeMap;

use futures::future::join_all;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_engine::StateReuse;
use kvmesh_node::{Node, NodeStatus};
use kvmesh_platform::Disk;
use serde::{Deserialize, Serialize};

use super::poller::request_report;
use super::problems::{MeshSummary, find_problems};
use super::report::BoxReport;
use super::{Problem, ProblemKind, Reporter};

const WRITE_CHECK_PATH: &str = "state/write-check";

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

/// What `kvmesh doctor` tests. An idle box is silent, so it notices neither fault by itself.
pub struct ProbeResult {
    reachability: BTreeMap<NodeId, bool>,
    is_flash_writable: bool,
}

impl ProbeResult {
    pub async fn measure(node: &Node, disk: &dyn Disk) -> Self {
        let mut reachability = BTreeMap::new();
        if let Some((mesh, neighbors)) = node.mesh().zip(node.neighbors()) {
            let calls = neighbors.get_neighbors().into_iter().map(async |neighbor| {
                (
                    neighbor.id,
                    request_report(mesh, neighbor.id, None).await.is_some(),
                )
            });
            reachability.extend(join_all(calls).await);
        }
        let write_result = disk
            .write(WRITE_CHECK_PATH, vec![vec![0].into()], true)
            .await;
        Self {
            reachability,
            is_flash_writable: write_result.is_ok(),
        }
    }
}

impl LocalStatus {
    /// `expects_peers` is whether the configuration has an address to join through.
    pub fn collect(
        reporter: &Reporter,
        shared_texts: Vec<String>,
        expects_peers: bool,
        probe: Option<ProbeResult>,
    ) -> Self {
        let node = &reporter.node;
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
        if let Some(probe) = probe {
            for neighbor in &mut neighbors {
                neighbor.is_reachable = *probe
                    .reachability
                    .get(&neighbor.id)
                    .unwrap_or(&neighbor.is_reachable);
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
            Some(_) if expects_peers && members.len() == 1 => Some(Problem::new(
                ProblemKind::NotJoined,
                "No other box has answered yet",
            )),
            _ => None,
        });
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
