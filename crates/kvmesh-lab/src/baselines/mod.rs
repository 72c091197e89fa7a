//! The policies that the lab injects into a node.
#![allow(unused_variables)] // INTERFACE STUB

use kvmesh_net::mesh::Mesh;
use kvmesh_node::{Node, NodeConfig};
use kvmesh_platform::Platform;

use crate::cluster::ClusterSettings;

#[derive(Clone)]
pub struct Baseline {}

impl Baseline {
    pub fn new(settings: &ClusterSettings, node: usize) -> Self {
        Self {}
    }

    pub fn configure_node(
        &self,
        config: &mut NodeConfig,
        platform: &Platform,
        mesh: Option<&Mesh>,
    ) {
    }

    pub fn start(&self, node: &Node, platform: &Platform) {}

    pub fn end_history(&self) {}
}
