//! Checks that the mesh has recovered at the end of a case.

use std::collections::BTreeSet;

use kvmesh_log::zones::SiteInventory;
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

/// Every running member has the confirmed changes, lists the others of its zone, and has a neighbor.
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
    let meshes = Vec::from_iter(members.iter().map(|member| &member.mesh));
    let settings = cluster.settings();
    let is_same_zone =
        |left: &Member, right: &Member| settings.get_zone_nodes(left.index).contains(&right.index);
    for zone_members in members.chunk_by(is_same_zone) {
        for member in zone_members {
            change_log.check_final_records(member.index, &member.mesh, &meshes, settings, findings);
            check_member_list(member, zone_members, findings);
            check_neighbors(member, zone_members, findings);
        }
    }
    if settings.has_several_zones() {
        check_zones(&members, findings);
    }
}

/// Unconfirmed edits cross the cable too, and members do not.
fn check_zones(members: &[Member], findings: &Findings) {
    let list_ids = |member: &Member| {
        (member.mesh.log()).read(|register| SiteInventory::new(register, &Default::default()).ids)
    };
    let mut all_ids: BTreeSet<_> = members.iter().flat_map(list_ids).collect();
    // The entry in effect stays in its zone if a power cut has lost its text on every node.
    for member in members {
        let entries: Vec<_> = member.mesh.log().read(|register| {
            let keys = register.iter_keys(..);
            keys.filter_map(|key| register.get_effective(key).cloned())
                .collect()
        });
        for entry in entries {
            let is_lost = |blob| {
                members
                    .iter()
                    .all(|other| !other.mesh.log().has_blob(&blob))
            };
            if entry.blob().is_some_and(is_lost) {
                all_ids.remove(&entry.id());
            }
        }
    }
    for member in members {
        let (index, zone) = (member.index, member.mesh.log().zone());
        let missing_ids = &all_ids - &list_ids(member);
        findings.check("site_log", missing_ids.is_empty(), || {
            format!("node {index} lacks the entries {missing_ids:?} at the end")
        });
        let is_separate = (member.mesh.get_members().iter()).all(|other| other.zone == zone);
        findings.check("zone_members", is_separate, || {
            format!("node {index} lists a member of another zone")
        });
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
