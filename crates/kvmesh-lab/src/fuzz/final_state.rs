//! Checks that the mesh has recovered at the end of a case.

use kvmesh_net::mesh::Mesh;
use kvmesh_node::Node;

use super::Findings;
use super::changes::ChangeLog;
use crate::simulation::SimulatedCluster;

struct Member {
    index: usize,
    node: Node,
    mesh: Mesh,
}

/// Every running member has the confirmed changes, lists every other member, and has a neighbor.
pub fn check_final_state(
    cluster: &SimulatedCluster,
    revoked_node: Option<usize>,
    change_log: &ChangeLog,
    findings: &Findings,
) {
    let get_member = |index| {
        Some(Member {
            index,
            node: cluster.get_node(index).ok()?,
            mesh: cluster.get_mesh(index).ok()?,
        })
    };
    let members: Vec<_> = (0..cluster.count_nodes())
        .filter(|node| Some(*node) != revoked_node)
        .filter_map(get_member)
        .collect();
    for member in &members {
        change_log.check_final_records(member.index, &member.mesh, findings);
        check_member_list(member, &members, findings);
        check_neighbors(member, &members, findings);
    }
}

fn check_member_list(member: &Member, members: &[Member], findings: &Findings) {
    let missing_nodes: Vec<usize> = (members.iter())
        .filter(|other| member.mesh.get_member(&other.mesh.local_id()).is_none())
        .map(|other| other.index)
        .collect();
    findings.check("member_list", missing_nodes.is_empty(), || {
        format!(
            "node {} does not list the members {missing_nodes:?} at the end",
            member.index
        )
    });
}

/// A summary is owed only between nodes that list each other, so `catalog_delay` cannot fail for a
/// node without such a neighbor. The only node with its model needs none.
fn check_neighbors(member: &Member, members: &[Member], findings: &Findings) {
    let Some(neighbors) = member.node.neighbors() else {
        return;
    };
    let get_fingerprint = |member: &Member| member.node.model_info().fingerprint;
    let mut others = members.iter().filter(|other| other.index != member.index);
    if !(others.clone()).any(|other| get_fingerprint(other) == get_fingerprint(member)) {
        return;
    }
    let has_neighbor =
        others.any(|other| member.lists_neighbor(other) && other.lists_neighbor(member));
    findings.check("has_neighbors", has_neighbor, || {
        format!(
            "node {} lists {} neighbors at the end, and no member among them lists it",
            member.index,
            neighbors.get_neighbors().len()
        )
    });
}

impl Member {
    fn lists_neighbor(&self, other: &Self) -> bool {
        self.node.neighbors().is_some_and(|neighbors| {
            (neighbors.get_neighbors().iter()).any(|neighbor| neighbor.id == other.mesh.local_id())
        })
    }
}
