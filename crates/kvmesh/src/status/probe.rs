//! What `kvmesh doctor` tests. An idle box is silent, so it notices none of these faults by itself.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::{join, join_all};
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_node::Node;
use kvmesh_platform::Disk;

use super::poller::request_report;

const WRITE_CHECK_PATH: &str = "state/write-check";
const IDENTIFY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Response {
    Answered,
    /// The box gives its ID to anyone, but answers only members.
    Refused,
    Silent,
}

pub struct ProbeResult {
    neighbor_responses: BTreeMap<NodeId, Response>,
    join_responses: Vec<Response>,
    pub is_flash_writable: bool,
}

impl ProbeResult {
    pub async fn measure(node: &Node, disk: &dyn Disk, join_addresses: &[SocketAddr]) -> Self {
        let write_result = disk
            .write(WRITE_CHECK_PATH, vec![vec![0].into()], true)
            .await;
        let mut result = Self {
            neighbor_responses: BTreeMap::new(),
            join_responses: Vec::new(),
            is_flash_writable: write_result.is_ok(),
        };
        let Some(mesh) = node.mesh() else {
            return result;
        };
        let neighbors = node
            .neighbors()
            .map(|neighbors| neighbors.get_neighbors())
            .unwrap_or_default();
        let neighbor_probes = neighbors
            .iter()
            .map(async |neighbor| (neighbor.id, probe_neighbor(mesh, neighbor.id).await));
        // Only a box without neighbors needs its join addresses.
        let join_addresses = join_addresses.iter().filter(|_| neighbors.is_empty());
        let join_probes = join_addresses.map(|address| probe_address(mesh, *address));
        let (neighbor_responses, join_responses) =
            join(join_all(neighbor_probes), join_all(join_probes)).await;
        result.neighbor_responses.extend(neighbor_responses);
        result.join_responses = join_responses;
        result
    }

    /// Returns `None` for a box that was not probed.
    pub fn is_reachable(&self, id: &NodeId) -> Option<bool> {
        Some(*self.neighbor_responses.get(id)? == Response::Answered)
    }

    /// Whether other boxes are running, and none of them accepts this one.
    pub fn is_refused(&self) -> bool {
        let responses: Vec<_> = self
            .neighbor_responses
            .values()
            .chain(&self.join_responses)
            .collect();
        responses.contains(&&Response::Refused) && !responses.contains(&&Response::Answered)
    }
}

async fn probe_neighbor(mesh: &Mesh, id: NodeId) -> Response {
    if request_report(mesh, id, None).await.is_some() {
        return Response::Answered;
    }
    match mesh.get_member(&id) {
        Some(member)
            if mesh
                .transport()
                .identify_peer(member.address, IDENTIFY_TIMEOUT)
                .await
                == Some(id) =>
        {
            Response::Refused
        }
        _ => Response::Silent,
    }
}

async fn probe_address(mesh: &Mesh, address: SocketAddr) -> Response {
    match mesh
        .transport()
        .identify_peer(address, IDENTIFY_TIMEOUT)
        .await
    {
        Some(id) if id != mesh.local_id() => request_report(mesh, id, None)
            .await
            .map_or(Response::Refused, |_| Response::Answered),
        _ => Response::Silent,
    }
}
