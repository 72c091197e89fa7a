//! Runs node code in deterministic virtual time.
//!
//! ```
//! use bytes::Bytes;
//! use kvmesh_sim::{LinkConfig, SimNetwork, get_node_address, run_simulation};
//!
//! run_simulation(async {
//!     let network = SimNetwork::new(LinkConfig::flat(2));
//!     let (sender, receiver) = (network.start_node(0), network.start_node(1));
//!     sender.socket.send(get_node_address(1), Bytes::from("ping"));
//!     let datagram = std::future::poll_fn(|context| receiver.socket.poll_receive(context)).await;
//!     assert_eq!(datagram.unwrap(), (get_node_address(0), Bytes::from("ping")));
//! });
//! ```

mod address;
mod disk;
mod free_lists;
mod heap;
pub mod link;
mod memo;
mod network;
mod part_pool;
mod process;
mod runtime;
mod site;
mod trace;

pub use address::{Destination, get_node_address, get_node_ip, resolve_destination};
pub use disk::{DiskFaults, ExternalDisk, ReadFault, SimDisk};
pub use heap::{CountingAllocator, get_heap_bytes, release_free_memory};
pub use link::{
    Counters, ESTATE_ZONE_SIZE, HwmpConfig, LinkConfig, LinkFault, LinkModel, MacConfig, Topology,
    list_gateway_nodes,
};
pub use network::{DeliveryFaults, SimNetwork};
pub use part_pool::PartPool;
pub use runtime::{create_simulation_runtime, run_simulation};
pub use site::Site;
pub use trace::TracedEvent;
