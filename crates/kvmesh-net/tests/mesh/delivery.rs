//! A connected box gets every confirmed record, whichever pushes it missed.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use kvmesh_log::templates::TemplateEdit;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::operator::fetch_snapshot;
use kvmesh_platform::Socket;
use kvmesh_sim::{LinkConfig, LinkFault, get_node_address, run_simulation};
use tokio::time::{Instant, sleep};

use crate::cluster::create_random_text;
use crate::cluster::{Cluster, has_revocation, has_template_text, run_with_seeds, sleep_seconds};
use crate::requests::{MAX_READ_WAIT, Response, expect_current_text, request_model, time_request};

/// Every box has the text "old". The network has one node more than the mesh has boxes.
pub async fn start_idle_cluster(seed: u64, box_count: usize) -> Cluster {
    let config = LinkConfig {
        seed,
        ..LinkConfig::flat(box_count + 1)
    };
    let cluster = Cluster::start(config, box_count).await;
    cluster.set_nearby_groups(10);
    cluster.publish_template(0, "old").await.unwrap();
    sleep_seconds(120).await;
    cluster
}

pub fn has_new_text(mesh: &Mesh) -> bool {
    has_template_text(mesh, "new")
}

pub fn list_names(mesh: &Mesh) -> Vec<String> {
    let entries = mesh.names().list_names().into_iter();
    entries.map(|entry| entry.name.to_string()).collect()
}

/// The other boxes in ID order, from the successor of the box `index` on.
fn list_successors(cluster: &Cluster, index: usize) -> Vec<usize> {
    let mut indices = Vec::from_iter((0..cluster.meshes.len()).filter(|other| *other != index));
    indices.sort_by_key(|other| {
        let id = cluster.get_id(*other);
        (id < cluster.get_id(index), id)
    });
    indices
}

#[test]
fn reconnected_boxes_get_an_edit_and_a_revocation_although_their_predecessors_are_off() {
    for (box_count, side) in [
        (10, vec![5]),
        (10, vec![4, 5]),
        (60, Vec::from_iter(10..20)),
    ] {
        run_with_seeds(async |seed| {
            let cluster = start_idle_cluster(seed, box_count).await;
            // Like boxes with sharing off, those of `side` are nobody's neighbors.
            for (index, mesh) in cluster.meshes.iter().enumerate() {
                let others =
                    (0..box_count).filter(|other| *other != index && !side.contains(other));
                mesh.set_nearby_peers(others.map(|other| cluster.get_id(other)).collect());
            }
            sleep_seconds(60).await;
            (cluster.network).apply_fault(&LinkFault::Partition(side.clone()));
            cluster.publish_template(0, "new").await.unwrap();
            cluster.revoke_box(0, 1).await;
            sleep_seconds(400).await;
            for &index in &side {
                let predecessor = list_successors(&cluster, index).pop().unwrap();
                if !side.contains(&predecessor) {
                    cluster.network.kill_node(predecessor);
                }
            }
            cluster.network.apply_fault(&LinkFault::Heal);
            let is_informed = |mesh: &Mesh| has_new_text(mesh) && has_revocation(mesh);
            cluster.wait_until(side.clone(), 30, is_informed).await;
        });
    }
}

#[test]
fn box_whose_neighbors_and_predecessors_are_off_gets_an_edit() {
    const INDEX: usize = 15;
    for box_count in [60, 200] {
        run_with_seeds(async |seed| {
            let cluster = start_idle_cluster(seed, box_count).await;
            let mut others = list_successors(&cluster, INDEX);
            let mut stopped_indices = others.split_off(others.len() - 8);
            stopped_indices.push(others.remove(0));
            stopped_indices.extend(others.extract_if(.., |other| *other / 10 == INDEX / 10));
            (stopped_indices.into_iter()).for_each(|index| cluster.network.kill_node(index));
            cluster.publish_template(others[0], "new").await.unwrap();
            others.push(INDEX);
            cluster.wait_until(others, 60, has_new_text).await;
        });
    }
}

#[test]
fn name_and_withdrawal_reach_boxes_that_lost_packets_for_8_s() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 10).await;
        let author = &cluster.meshes[0];
        let withdrawn = author
            .names()
            .name_template("first", "text 1", 0)
            .await
            .unwrap();
        sleep_seconds(30).await;
        (cluster.network).set_packet_filter(|packet| packet.destination < 8);
        let change_names = async {
            author
                .names()
                .name_template("second", "text 2", 0)
                .await
                .unwrap();
            (author.names().withdraw_template(withdrawn.name(), 0).await).unwrap();
        };
        let end_loss = async {
            sleep_seconds(8).await;
            cluster.network.set_packet_filter(|_| true);
        };
        tokio::join!(change_names, end_loss);
        let has_same_names = |mesh: &Mesh| list_names(mesh) == list_names(author);
        cluster.wait_until(0..10, 30, has_same_names).await;
    });
}

/// Listens on all interfaces, and has the address of the socket `active_index`.
pub struct RenumberedSocket {
    pub sockets: [Arc<dyn Socket>; 2],
    pub active_index: AtomicUsize,
}

impl Socket for RenumberedSocket {
    fn local_address(&self) -> SocketAddr {
        (
            Ipv4Addr::UNSPECIFIED,
            self.sockets[0].local_address().port(),
        )
            .into()
    }

    fn find_source_ip(&self, destination: SocketAddr) -> Option<IpAddr> {
        self.sockets[self.active_index.load(Ordering::Relaxed)].find_source_ip(destination)
    }

    fn send(&self, destination: SocketAddr, payload: Bytes) {
        self.sockets[self.active_index.load(Ordering::Relaxed)].send(destination, payload);
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<io::Result<(SocketAddr, Bytes)>> {
        let index = self.active_index.load(Ordering::Relaxed);
        while self.sockets[1 - index].poll_receive(context).is_ready() {}
        self.sockets[index].poll_receive(context)
    }
}

#[test]
fn running_box_with_a_new_address_gets_changes_and_publishes_the_address() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 6).await;
        let mut platform = cluster.network.start_node(5);
        let socket = Arc::new(RenumberedSocket {
            sockets: [platform.socket, cluster.network.start_node(6).socket],
            active_index: 0.into(),
        });
        platform.socket = socket.clone();
        cluster.meshes[5] = (cluster.start_on_platform(&platform, 5, &cluster.invitation)).await;
        sleep_seconds(120).await;
        socket.active_index.store(1, Ordering::Relaxed);
        cluster.publish_template(0, "new").await.unwrap();
        cluster.revoke_box(0, 4).await;
        let is_informed = |mesh: &Mesh| {
            let address = mesh.get_member(&cluster.get_id(5)).unwrap().address;
            has_new_text(mesh) && has_revocation(mesh) && address == get_node_address(6)
        };
        cluster.wait_until([0, 1, 2, 3, 5], 60, is_informed).await;
    });
}

/// Adds a constant latency to the paths to `distant_addresses`.
struct DelayingSocket {
    socket: Arc<dyn Socket>,
    distant_addresses: Vec<SocketAddr>,
    latency: Duration,
}

impl Socket for DelayingSocket {
    fn local_address(&self) -> SocketAddr {
        self.socket.local_address()
    }

    fn send(&self, destination: SocketAddr, payload: Bytes) {
        let latency = self.latency * self.distant_addresses.contains(&destination).into();
        let socket = self.socket.clone();
        tokio::spawn(async move {
            sleep(latency).await;
            socket.send(destination, payload);
        });
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<io::Result<(SocketAddr, Bytes)>> {
        self.socket.poll_receive(context)
    }
}

#[test]
fn constant_latency_between_two_groups_does_not_throttle_edits() {
    for latency_ms in [100, 300] {
        run_simulation(async {
            let mut cluster = Cluster::start(LinkConfig::flat(8), 0).await;
            for index in 0..8 {
                let mut platform = cluster.network.start_node(index);
                let distant_indices = (0..8).filter(|other| other / 4 != index / 4);
                platform.socket = Arc::new(DelayingSocket {
                    socket: platform.socket,
                    distant_addresses: distant_indices.map(get_node_address).collect(),
                    latency: Duration::from_millis(latency_ms),
                });
                let mesh = (cluster.start_on_platform(&platform, index, &cluster.invitation)).await;
                cluster.meshes.push(mesh);
            }
            cluster.set_nearby_groups(8);
            for size_bytes in 22_000..22_003 {
                sleep_seconds(60).await;
                let text = create_random_text(size_bytes);
                cluster.publish_template(0, &text).await.unwrap();
                (cluster.wait_until(0..8, 30, |mesh| has_template_text(mesh, &text))).await;
            }
        });
    }
}

#[test]
fn request_waits_for_a_network_that_comes_up_after_the_start() {
    for delay_ms in [900, 1500, 4000, 50_000] {
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, 5).await;
            cluster.network.kill_node(4);
            cluster.publish_template(0, "new").await.unwrap();
            cluster.network.apply_fault(&LinkFault::Partition(vec![4]));
            cluster.start_box(4).await;
            let request = async {
                assert_eq!(
                    request_model(&cluster.meshes[4], "house").await,
                    Response::Current
                );
                assert!(has_new_text(&cluster.meshes[4]), "delay_ms is {delay_ms}");
            };
            let connect = async {
                sleep(Duration::from_millis(delay_ms)).await;
                cluster.network.apply_fault(&LinkFault::Heal);
            };
            tokio::join!(request, connect);
        });
    }
}

#[test]
fn request_waits_until_a_member_that_the_box_hears_responds() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 5).await;
        cluster.network.kill_node(4);
        cluster.publish_template(0, "new").await.unwrap();
        (cluster.network).apply_fault(&LinkFault::OneWayPartition(vec![4]));
        sleep_seconds(60).await;
        cluster.start_box(4).await;
        // Its handshakes reach the box 4.
        cluster.start_box(3).await;
        let request = async {
            assert_eq!(
                request_model(&cluster.meshes[4], "house").await,
                Response::Current
            );
            assert!(has_new_text(&cluster.meshes[4]));
        };
        let connect = async {
            sleep_seconds(10).await;
            cluster.network.apply_fault(&LinkFault::Heal);
        };
        tokio::join!(
            cluster.meshes[3].ping_peer(cluster.get_id(4)),
            request,
            connect
        );
    });
}

#[test]
fn request_during_a_noticed_outage_is_marked_and_one_after_the_reconnection_is_current() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 5).await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![4]));
        let request = async {
            sleep_seconds(30).await;
            let (response, wait) = time_request(&cluster.meshes[4]).await;
            assert_eq!(response, Response::NotCurrent);
            assert!(wait <= MAX_READ_WAIT, "wait is {wait:?}");
            sleep_seconds(3).await;
            cluster.network.apply_fault(&LinkFault::Heal);
            expect_current_text(&cluster.meshes[4], "new").await;
        };
        tokio::join!(cluster.publish_template(0, "new"), request)
            .0
            .unwrap();
    });
}

#[test]
fn request_after_a_start_waits_for_the_names_that_the_box_missed() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 8).await;
        cluster.network.kill_node(7);
        // The restarted box does not even list the author.
        cluster.start_box(8).await;
        sleep_seconds(30).await;
        let template = cluster.meshes[8]
            .names()
            .name_template("a", "text", 0)
            .await
            .unwrap();
        cluster.start_box(7).await;
        // A full sync begins with a response of 1 KB.
        (cluster.network).set_packet_filter(|packet| packet.payload.len() < 1000);
        assert_eq!(
            request_model(&cluster.meshes[7], template.name()).await,
            Response::Current
        );
        assert_eq!(list_names(&cluster.meshes[7]), [template.name()]);
    });
}

#[test]
fn repeated_pauses_do_not_prolong_a_request() {
    run_simulation(async {
        let cluster = start_idle_cluster(1, 200).await;
        let mesh = cluster.meshes[100].clone();
        let _task = (cluster.network).run_on_node(100, mesh.currency().detect_short_pauses());
        let pause_repeatedly = async {
            for _ in 0..20 {
                sleep(Duration::from_millis(3500)).await;
                cluster.network.pause_node(100);
                sleep_seconds(1).await;
                cluster.network.resume_node(100);
            }
        };
        let request = cluster.network.run_on_node(100, async move {
            sleep_seconds(5).await;
            let start_time = Instant::now();
            assert_eq!(request_model(&mesh, "house").await, Response::Current);
            start_time.elapsed()
        });
        let wait = tokio::join!(request, pause_repeatedly).0.unwrap();
        assert!(wait < MAX_READ_WAIT, "wait is {wait:?}");
    });
}

#[test]
fn box_that_missed_a_revocation_gets_it_before_a_later_template() {
    const REVOKED: usize = 5;
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 6).await;
        cluster
            .network
            .apply_fault(&LinkFault::Partition(vec![4, REVOKED]));
        cluster.revoke_box(0, REVOKED).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        let (operator, mesh) = (&cluster.operator, &cluster.meshes[0]);
        let snapshot = fetch_snapshot(mesh).await.unwrap();
        let change = operator.sign_edit(&snapshot, "house", TemplateEdit::Publish("new".into()));
        operator
            .submit_change(mesh, &change.unwrap(), None)
            .await
            .unwrap();
        sleep_seconds(60).await;
        assert!(has_new_text(&cluster.meshes[4]));
        assert!(!has_new_text(&cluster.meshes[REVOKED]));
    });
}

#[test]
fn of_two_restarted_boxes_only_the_one_that_missed_an_edit_refuses_requests() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 5).await;
        cluster.network.kill_node(4);
        cluster.publish_template(0, "new").await.unwrap();
        (0..5).for_each(|index| cluster.network.kill_node(index));
        for index in [0, 4] {
            cluster.start_box(index).await;
        }
        // The entry passes the revocation gate, but its text does not.
        for _ in 0..3 {
            let responses = [0, 4].map(|index| request_model(&cluster.meshes[index], "house"));
            assert_eq!(
                futures::future::join_all(responses).await,
                [Response::NotCurrent, Response::Refused]
            );
        }
        cluster.start_box(1).await;
        assert_ne!(
            request_model(&cluster.meshes[4], "house").await,
            Response::Refused
        );
        assert!(has_new_text(&cluster.meshes[4]));
    });
}

#[test]
fn box_on_a_slow_link_downloads_each_missed_template_once() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 10).await;
        cluster.network.kill_node(9);
        for name in ["a", "b", "c", "d", "e"] {
            let (mesh, text) = (
                &cluster.meshes[0],
                create_random_text(60_000 - usize::from(name.as_bytes()[0] - b'a')),
            );
            (cluster.operator.publish_template(mesh, name, &text).await).unwrap();
        }
        // The texts take 24 s.
        cluster.network.apply_fault(&LinkFault::Degrade {
            nodes: vec![9],
            mbps: 0.1,
            loss: 0.0,
            corruption: 0.0,
        });
        cluster.start_box(9).await;
        cluster.set_nearby_groups(10);
        let requests =
            ["a", "b", "c", "d", "e"].map(|name| request_model(&cluster.meshes[9], name));
        assert_eq!(
            futures::future::join_all(requests).await,
            [Response::Current; 5]
        );
        assert_eq!(cluster.meshes[9].get_published_templates().len(), 6);
    });
}
