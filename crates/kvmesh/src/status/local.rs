//! This box in detail, for its resident.

use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_engine::StateReuse;
use kvmesh_node::NodeStatus;
use serde::{Deserialize, Serialize};

use super::problems::{MeshSummary, find_problems};
use super::report::BoxReport;
use super::{Problem, Reporter};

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
    /// `expects_peers` is whether the configuration has an address to join through.
    pub fn collect(reporter: &Reporter, shared_texts: Vec<String>, expects_peers: bool) -> Self {
        let node = &reporter.node;
        let report = reporter.create_report(true);
        let members = node
            .mesh()
            .map(|mesh| mesh.get_members())
            .unwrap_or_default();
        let find_member = |id: NodeId| members.iter().find(|member| member.id == id);
        let mut problems = find_problems(&report, &MeshSummary::new(&members));
        if expects_peers && node.mesh().is_none() {
            problems.push(Problem::new("not_enrolled", "This box has a join address but is not enrolled. Run `kvmesh join` with the operator's invitation."));
        } else if expects_peers && members.len() <= 1 {
            problems.push(Problem::new(
                "not_joined",
                "No other box has answered yet. Check mesh.join_addresses and the network.",
            ));
        }
        let neighbors = node
            .neighbors()
            .map(|neighbors| neighbors.get_neighbors())
            .unwrap_or_default();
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
