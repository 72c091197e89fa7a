//! The mapping between node indices and loopback addresses, shared by simulator and relay.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

pub(crate) const DEFAULT_PORT: u16 = 7400;
/// Leaves out the host numbers 0 and 255, so that no node has a broadcast address.
const NODES_PER_SUBNET: usize = 250;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    Node(usize),
    /// A broadcast or multicast address.
    Broadcast,
    Unknown,
}

pub fn get_node_ip(node: usize) -> Ipv4Addr {
    let (subnet, host) = (node / NODES_PER_SUBNET, node % NODES_PER_SUBNET + 1);
    Ipv4Addr::new(127, 77, subnet as u8, host as u8)
}

/// The address of `node` in a network from [`crate::SimNetwork::new`].
pub fn get_node_address(node: usize) -> SocketAddr {
    (get_node_ip(node), DEFAULT_PORT).into()
}

pub fn resolve_destination(ip: IpAddr, node_count: usize) -> Destination {
    if ip.is_multicast() {
        return Destination::Broadcast;
    }
    let IpAddr::V4(ip) = ip else {
        return Destination::Unknown;
    };
    match ip.octets().map(usize::from) {
        [.., 255] => Destination::Broadcast,
        [127, 77, subnet, host @ 1..=NODES_PER_SUBNET] => {
            Some(subnet * NODES_PER_SUBNET + host - 1)
                .filter(|&node| node < node_count)
                .map_or(Destination::Unknown, Destination::Node)
        }
        _ => Destination::Unknown,
    }
}
