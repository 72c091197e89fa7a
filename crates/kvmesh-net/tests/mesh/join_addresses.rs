//! Boxes with two join addresses, and boxes that start at one of them without a member list.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use kvmesh_core::digest::Fingerprint;
use kvmesh_net::mesh::{Credentials, Mesh, MeshConfig};
use kvmesh_platform::Socket;
use kvmesh_sim::{LinkConfig, LinkFault, get_node_address};
use parking_lot::Mutex;

use crate::cluster::{Cluster, create_key_pair, has_template_text, run_with_seeds, sleep_seconds};
use crate::delivery::start_idle_cluster;
use crate::requests::{Response, expect_current_text, request_model};

async fn start_cluster(seed: u64, box_count: usize) -> Cluster {
    let config = LinkConfig {
        seed,
        ..LinkConfig::flat(10)
    };
    Cluster::start(config, box_count).await
}

/// Starts the box `key_index` on the node `index`, with the join addresses of the nodes `join_indices`.
async fn start_box(cluster: &mut Cluster, index: usize, key_index: usize, join_indices: &[usize]) {
    let config = MeshConfig {
        credentials: Credentials::enrol(&cluster.invitation, create_key_pair(key_index), "flat"),
        join_addresses: join_indices.iter().copied().map(get_node_address).collect(),
        fingerprint: Fingerprint::default(),
    };
    let mesh = (Mesh::start(&cluster.network.start_node(index), config).await).unwrap();
    match cluster.meshes.get_mut(index) {
        Some(previous) => *previous = mesh,
        None => cluster.meshes.push(mesh),
    }
}

#[test]
fn one_mesh_forms_if_the_second_join_address_starts_first() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 0).await;
        for index in 0..8 {
            sleep_seconds(if index == 4 { 15 } else { 0 }).await;
            start_box(&mut cluster, index, index, &[4, 0]).await;
        }
        (cluster.wait_until(0..8, 60, |mesh| mesh.get_members().len() == 8)).await;
    });
}

#[test]
fn separate_meshes_merge_with_the_changes_of_both() {
    for is_restarted in [false, true] {
        run_with_seeds(async |seed| {
            let mut cluster = start_cluster(seed, 0).await;
            (cluster.network).apply_fault(&LinkFault::Partition(Vec::from_iter(0..4)));
            for index in 0..8 {
                start_box(&mut cluster, index, index, &[4, 0]).await;
            }
            sleep_seconds(600).await;
            for (index, name) in [(1, "left"), (5, "right")] {
                let mesh = &cluster.meshes[index];
                assert_eq!(mesh.get_members().len(), 4);
                (cluster.operator.publish_template(mesh, name, name).await).unwrap();
            }
            for index in (0..8).filter(|_| is_restarted) {
                start_box(&mut cluster, index, index, &[4, 0]).await;
            }
            cluster.network.apply_fault(&LinkFault::Heal);
            let has_merged = |mesh: &Mesh| {
                mesh.get_members().len() == 8 && mesh.get_published_templates().len() == 2
            };
            cluster.wait_until(0..8, 60, has_merged).await;
        });
    }
}

#[test]
fn first_box_without_a_member_list_asks_its_other_join_address_before_a_request() {
    for delay_s in [0, 10] {
        run_with_seeds(async |seed| {
            let mut cluster = start_cluster(seed, 6).await;
            cluster.publish_template(0, "text").await.unwrap();
            sleep_seconds(120).await;
            cluster.network.kill_node(0);
            cluster.network.get_disk(0).delete_files("");
            cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
            start_box(&mut cluster, 0, 0, &[0, 1]).await;
            let request = async {
                assert_eq!(
                    request_model(&cluster.meshes[0], "house").await,
                    Response::Current
                );
                assert!(has_template_text(&cluster.meshes[0], "text"));
            };
            let connect = async {
                sleep_seconds(delay_s).await;
                cluster.network.apply_fault(&LinkFault::Heal);
            };
            tokio::join!(connect, request);
        });
    }
}

#[test]
fn old_card_that_names_only_its_own_box_asks_its_other_join_address_before_a_request() {
    run_with_seeds(async |seed| {
        let config = LinkConfig {
            seed,
            ..LinkConfig::flat(6)
        };
        let mut cluster = Cluster::start(config, 1).await;
        cluster.publish_template(0, "old").await.unwrap();
        assert_eq!(cluster.list_quorum_members(), [0]);
        let disk = cluster.network.get_disk(0);
        let card = disk.copy_files("records/");
        cluster.start_boxes(&[1, 2, 3, 4, 5]).await;
        sleep_seconds(60).await;
        cluster.publish_template(0, "new").await.unwrap();
        cluster.network.kill_node(0);
        disk.delete_files("records/");
        for (path, content) in card {
            disk.set_file(&path, content);
        }
        cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
        start_box(&mut cluster, 0, 0, &[0, 1]).await;
        let connect = async {
            sleep_seconds(10).await;
            cluster.network.apply_fault(&LinkFault::Heal);
        };
        tokio::join!(connect, expect_current_text(&cluster.meshes[0], "new"));
    });
}

#[test]
fn blank_box_whose_seed_members_are_off_asks_its_join_address_before_a_request() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 10).await;
        cluster.publish_template(0, "text").await.unwrap();
        sleep_seconds(120).await;
        cluster.network.kill_node(9);
        let disk = cluster.network.get_disk(9);
        disk.delete_files("records/");
        let seed_file = disk.get_file("identity/seed-members").unwrap();
        let (seed_indices, other_indices): (Vec<_>, Vec<_>) = (0..9).partition(|index| {
            seed_file
                .windows(32)
                .any(|id| id == cluster.get_id(*index).0)
        });
        assert_eq!(seed_indices.len(), 3);
        (seed_indices.into_iter()).for_each(|index| cluster.network.kill_node(index));
        start_box(&mut cluster, 9, 9, &other_indices[..1]).await;
        assert_eq!(
            request_model(&cluster.meshes[9], "house").await,
            Response::Current
        );
        assert!(has_template_text(&cluster.meshes[9], "text"));
    });
}

#[test]
fn new_box_at_a_join_address_gives_revoked_boxes_no_later_template() {
    // The other members are reachable from its start, or only after the revoked boxes have joined it.
    for delay_s in [0, 5, 10, 20, 50] {
        run_with_seeds(async |seed| {
            let mut cluster = start_cluster(seed, 8).await;
            sleep_seconds(30).await;
            for index in [6, 7] {
                cluster.network.kill_node(index);
            }
            for index in [6, 7] {
                cluster.revoke_box(1, index).await;
            }
            cluster.publish_template(1, "secret").await.unwrap();
            for index in [6, 7] {
                cluster.start_box(index).await;
            }
            cluster.network.kill_node(0);
            sleep_seconds(120).await;
            (cluster.network).apply_fault(&LinkFault::Partition(vec![0, 6, 7]));
            start_box(&mut cluster, 0, 100, &[0, 1]).await;
            sleep_seconds(delay_s).await;
            cluster.network.apply_fault(&LinkFault::Heal);
            request_model(&cluster.meshes[0], "house").await;
            (cluster.wait_until([0], 60, |mesh| has_template_text(mesh, "secret"))).await;
            sleep_seconds(120).await;
            for index in [6, 7] {
                assert_eq!(cluster.meshes[index].get_published_templates(), []);
            }
        });
    }
}

#[test]
fn successor_at_the_only_join_address_is_found_soon_after_a_common_start() {
    const BOX_COUNT: usize = 36;
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, BOX_COUNT).await;
        cluster.network.kill_node(0);
        cluster.network.get_disk(0).delete_files("");
        start_box(&mut cluster, 0, 100, &[0]).await;
        (cluster.wait_until([0], 60, |mesh| has_template_text(mesh, "old"))).await;
    });
}

#[test]
fn side_that_a_closure_excludes_reports_it_and_merges_after_a_new_enrolment() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 0).await;
        (cluster.network).apply_fault(&LinkFault::Partition(Vec::from_iter(0..4)));
        for index in 0..8 {
            start_box(&mut cluster, index, index, &[4, 0]).await;
        }
        sleep_seconds(120).await;
        cluster.close_invitation().await;
        for (index, name) in [(1, "left"), (5, "right")] {
            let mesh = &cluster.meshes[index];
            (cluster.operator.publish_template(mesh, name, name).await).unwrap();
        }
        let is_admitted = |mesh: &Mesh| mesh.find_refusing_join_address().is_none();
        assert!(cluster.meshes.iter().all(is_admitted));
        cluster.network.apply_fault(&LinkFault::Heal);
        let is_refused =
            |mesh: &Mesh| mesh.find_refusing_join_address() == Some(get_node_address(0));
        cluster.wait_until(4..8, 90, is_refused).await;
        for _ in 0..300 {
            assert!(cluster.meshes[..4].iter().all(is_admitted));
            assert!(cluster.meshes[4..].iter().all(is_refused));
            sleep_seconds(1).await;
        }

        cluster.invitation = cluster.operator.create_invitation([4; 32]);
        for index in 4..8 {
            start_box(&mut cluster, index, 100 + index, &[4, 0]).await;
        }
        let has_merged = |mesh: &Mesh| {
            mesh.get_members().len() == 8 && mesh.get_published_templates().len() == 2
        };
        cluster.wait_until(0..8, 60, has_merged).await;
        assert!(cluster.meshes.iter().all(is_admitted));
    });
}

/// A dual-stack box lists the address that its first peer observes.
#[test]
fn box_tries_its_ipv4_join_address_before_an_ipv6_one() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 3).await;
        let config = MeshConfig {
            credentials: Credentials::enrol(&cluster.invitation, create_key_pair(3), "flat"),
            join_addresses: vec!["[fd16::1]:11436".parse().unwrap(), get_node_address(0)],
            fingerprint: Fingerprint::default(),
        };
        let mesh = (Mesh::start(&cluster.network.start_node(3), config).await).unwrap();
        cluster.meshes.push(mesh);
        // A round with an unreachable address takes at least a second.
        (cluster.wait_until([3], 1, |mesh| mesh.get_members().len() > 1)).await;
    });
}

const IPV6_ADDRESS: &str = "[fd16::1]:11436";

/// Reaches the box 0 at [`IPV6_ADDRESS`] too, but at neither address before it has tried that one.
struct DualStackSocket {
    socket: Arc<dyn Socket>,
    /// Of each packet that was sent since.
    destinations: Arc<Mutex<Vec<SocketAddr>>>,
}

impl Socket for DualStackSocket {
    fn local_address(&self) -> SocketAddr {
        self.socket.local_address()
    }

    fn send(&self, destination: SocketAddr, payload: Bytes) {
        let mut destinations = self.destinations.lock();
        if destination.is_ipv6() || !destinations.is_empty() {
            destinations.push(destination);
            self.socket.send(get_node_address(0), payload);
        }
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<io::Result<(SocketAddr, Bytes)>> {
        (self.socket.poll_receive(context))
            .map_ok(|(_, payload)| (*self.destinations.lock().last().unwrap(), payload))
    }
}

#[test]
fn box_joins_over_ipv4_if_its_join_address_first_responds_over_ipv6() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 1).await;
        let config = MeshConfig {
            credentials: Credentials::enrol(&cluster.invitation, create_key_pair(1), "flat"),
            join_addresses: vec![IPV6_ADDRESS.parse().unwrap(), get_node_address(0)],
            fingerprint: Fingerprint::default(),
        };
        let (mut platform, destinations) = (cluster.network.start_node(1), Arc::default());
        platform.socket = Arc::new(DualStackSocket {
            socket: platform.socket,
            destinations: Arc::clone(&destinations),
        });
        cluster
            .meshes
            .push(Mesh::start(&platform, config).await.unwrap());
        (cluster.wait_until([1], 30, |mesh| mesh.get_members().len() > 1)).await;
        assert_eq!(destinations.lock().last(), Some(&get_node_address(0)));
    });
}

/// Reaches the box 1 at [`IPV6_ADDRESS`] too, and no box before it has tried that address.
struct SecondJoinBoxSocket {
    socket: Arc<dyn Socket>,
    /// The last address to which a packet for the box 1 was sent.
    last_address: Mutex<Option<SocketAddr>>,
}

impl Socket for SecondJoinBoxSocket {
    fn local_address(&self) -> SocketAddr {
        self.socket.local_address()
    }

    fn send(&self, mut destination: SocketAddr, payload: Bytes) {
        let mut last_address = self.last_address.lock();
        if destination.is_ipv6() || destination == get_node_address(1) {
            *last_address = Some(std::mem::replace(&mut destination, get_node_address(1)));
        }
        if last_address.is_some() {
            self.socket.send(destination, payload);
        }
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<io::Result<(SocketAddr, Bytes)>> {
        (self.socket.poll_receive(context)).map_ok(|(source, payload)| {
            let address = (*self.last_address.lock()).filter(|_| source == get_node_address(1));
            (address.unwrap_or(source), payload)
        })
    }
}

#[test]
fn box_that_joins_over_ipv4_does_not_reach_the_second_join_box_over_ipv6() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 2).await;
        let config = MeshConfig {
            credentials: Credentials::enrol(&cluster.invitation, create_key_pair(2), "flat"),
            join_addresses: vec![get_node_address(0), IPV6_ADDRESS.parse().unwrap()],
            fingerprint: Fingerprint::default(),
        };
        let mut platform = cluster.network.start_node(2);
        platform.socket = Arc::new(SecondJoinBoxSocket {
            socket: platform.socket,
            last_address: Mutex::default(),
        });
        let mesh = Mesh::start(&platform, config).await.unwrap();
        cluster.meshes.push(mesh.clone());
        let peer = cluster.get_id(1);
        (cluster.wait_until([2], 30, |mesh| mesh.transport().has_session(&peer))).await;
        let address = mesh.transport().get_peer_address(&peer);
        assert_eq!(address, Some(get_node_address(1)));
    });
}

/// After a power cut, the boxes 0, 1 and 6 have blank cards, and reach the others only after 10 s.
async fn request_template_on_blank_box(seed: u64, index: usize, join_indices: &[usize]) {
    const BLANK_INDICES: [usize; 3] = [0, 1, 6];
    let mut cluster = start_cluster(seed, 7).await;
    cluster.publish_template(0, "text").await.unwrap();
    sleep_seconds(120).await;
    cluster.kill_boxes(&Vec::from_iter(0..7));
    for index in BLANK_INDICES {
        cluster.network.get_disk(index).delete_files("");
    }
    (cluster.network).apply_fault(&LinkFault::Partition(BLANK_INDICES.into()));
    for index in 0..7 {
        start_box(&mut cluster, index, index, join_indices).await;
    }
    let connect = async {
        sleep_seconds(10).await;
        cluster.network.apply_fault(&LinkFault::Heal);
    };
    let request = async {
        let mesh = &cluster.meshes[index];
        let response = request_model(mesh, "house").await;
        assert!(
            response != Response::Current || has_template_text(mesh, "text"),
            "box {index} is current without the confirmed template"
        );
    };
    tokio::join!(connect, request);
}

#[test]
fn blank_box_with_blank_join_addresses_is_current_only_with_the_confirmed_template() {
    for (index, join_indices) in [(6, &[0, 1][..]), (0, &[0, 1]), (6, &[0])] {
        run_with_seeds(async |seed| request_template_on_blank_box(seed, index, join_indices).await);
    }
}

#[test]
fn blank_box_at_the_only_join_address_is_current_only_with_the_confirmed_template() {
    run_with_seeds(async |seed| request_template_on_blank_box(seed, 0, &[0]).await);
}
