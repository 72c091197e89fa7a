//! Attributes control packets to services, from the nodes' own counters.

use kvmesh_node::Node;

use crate::cluster::ServicePackets;

/// Adds what `node` has sent since its start to `totals`.
pub fn add_service_packets(totals: &mut ServicePackets, node: &Node) {
    let Some(mesh) = node.mesh() else { return };
    let traffic = mesh.transport().get_service_traffic();
    let counts = (traffic.iter_datagram_packets())
        .map(|(service, count)| (format!("{service:?}").to_lowercase(), count))
        .chain([("streams".to_owned(), traffic.stream_packets)]);
    for (name, count) in counts {
        *totals.entry(name).or_default() += count;
    }
}
