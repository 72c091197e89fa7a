//! Boxes that listen on all interfaces, and whose address changes.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use kvmesh_core::digest::Fingerprint;
use kvmesh_net::mesh::{Credentials, Mesh, MeshConfig};
use kvmesh_platform::Socket;
use kvmesh_sim::{LinkConfig, get_node_address, run_simulation};

use crate::cluster::{Cluster, create_key_pair, has_template_text};

/// Reports the address 0.0.0.0, like a socket that is bound to all interfaces.
struct WildcardSocket(Arc<dyn Socket>);

impl Socket for WildcardSocket {
    fn local_address(&self) -> SocketAddr {
        (Ipv4Addr::UNSPECIFIED, self.0.local_address().port()).into()
    }

    fn send(&self, destination: SocketAddr, payload: Bytes) {
        self.0.send(destination, payload);
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<io::Result<(SocketAddr, Bytes)>> {
        self.0.poll_receive(context)
    }
}

/// Starts the box `box_index` at the address and on the disk of the node `node_index`.
pub async fn start_wildcard_box(cluster: &Cluster, box_index: usize, node_index: usize) -> Mesh {
    let mut platform = cluster.network.start_node(node_index);
    platform.socket = Arc::new(WildcardSocket(platform.socket));
    let config = MeshConfig {
        credentials: Credentials::enrol(&cluster.invitation, create_key_pair(box_index), "flat"),
        join_addresses: vec![get_node_address(0)],
        fingerprint: Fingerprint::default(),
    };
    Mesh::start(&platform, config).await.unwrap()
}

#[test]
fn boxes_learn_their_addresses_from_peers() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(5), 0).await;
        for index in 0..4 {
            let mesh = start_wildcard_box(&cluster, index, index).await;
            cluster.meshes.push(mesh);
        }
        let ids: Vec<_> = (0..4).map(|index| cluster.get_id(index)).collect();
        let has_address = |mesh: &Mesh, box_index: usize, node_index| {
            mesh.get_member(&ids[box_index])
                .is_some_and(|member| member.address == get_node_address(node_index))
        };
        cluster
            .wait_until(0..4, 60, |mesh| {
                (0..4).all(|index| has_address(mesh, index, index))
            })
            .await;

        // The join address is down, so the box must use its stored member list.
        cluster.meshes[3].flush().await;
        cluster.network.kill_node(0);
        cluster.network.kill_node(3);
        let disk = cluster.network.get_disk(3);
        for path in disk.list_paths("records/") {
            cluster
                .network
                .get_disk(4)
                .set_file(&path, disk.get_file(&path).unwrap());
        }
        cluster.meshes[3] = start_wildcard_box(&cluster, 3, 4).await;
        cluster
            .wait_until(1..4, 60, |mesh| has_address(mesh, 3, 4))
            .await;
        cluster.publish_template(1, "first").await.unwrap();
        assert!(has_template_text(&cluster.meshes[3], "first"));
    });
}

#[test]
fn boxes_that_join_at_once_form_one_mesh() {
    const BOX_COUNT: usize = 24;
    for seed in 0..20 {
        run_simulation(async {
            let config = LinkConfig {
                seed,
                ..LinkConfig::flat(BOX_COUNT)
            };
            let mut cluster = Cluster::start(config, 0).await;
            for index in 0..BOX_COUNT {
                let mesh = start_wildcard_box(&cluster, index, index).await;
                cluster.meshes.push(mesh);
            }
            cluster
                .wait_until(0..BOX_COUNT, 60, |mesh| {
                    mesh.get_members().len() == BOX_COUNT
                })
                .await;
        });
    }
}
