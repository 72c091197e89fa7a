//! What a request gets on a box that reaches only some members.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use kvmesh_control::protocol::{ListResponse, Request, decode_message, encode_message};
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::transport::{PeerDirectory, Service, Transport};
use kvmesh_sim::{LinkFault, get_node_address, run_simulation};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use crate::cluster::{Cluster, create_key_pair, has_template_text, run_with_seeds, sleep_seconds};
use crate::delivery::{has_new_text, list_names, start_idle_cluster};

#[test]
fn boxes_that_start_behind_a_late_uplink_wait_for_it() {
    for (box_count, running_count, delay_s) in
        [(6, 3, 5), (10, 3, 50), (30, 28, 20), (200, 197, 20)]
    {
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, box_count).await;
            let side = Vec::from_iter(running_count..box_count);
            (side.iter()).for_each(|index| cluster.network.kill_node(*index));
            cluster.publish_template(0, "new").await.unwrap();
            (cluster.network).apply_fault(&LinkFault::Partition(side.clone()));
            for &index in &side {
                cluster.start_box(index).await;
            }
            let start_time = Instant::now();
            let requests = cluster.meshes[running_count..].iter().map(async |mesh| {
                assert!(mesh.wait_for_first_sync().await);
                let wait = start_time.elapsed();
                assert!(has_new_text(mesh), "text is outdated after {wait:?}");
                assert!(wait.as_secs() < delay_s + 10, "wait is {wait:?}");
            });
            let connect = async {
                sleep_seconds(delay_s).await;
                cluster.network.apply_fault(&LinkFault::Heal);
            };
            tokio::join!(join_all(requests), connect);
        });
    }
}

#[test]
fn restarted_box_whose_only_peer_missed_an_edit_waits_for_the_others() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 5).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![3, 4]));
        cluster.publish_template(0, "new").await.unwrap();
        cluster.start_box(4).await;
        let request = async {
            assert!(cluster.meshes[4].wait_for_first_sync().await);
            assert!(has_new_text(&cluster.meshes[4]));
        };
        let connect = async {
            sleep_seconds(15).await;
            cluster.network.apply_fault(&LinkFault::Heal);
        };
        tokio::join!(request, connect);
    });
}

#[test]
fn members_that_stay_off_delay_requests_only_in_the_minute_after_a_start() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 10).await;
        (1..4).for_each(|index| cluster.network.kill_node(index));
        cluster.publish_template(0, "new").await.unwrap();
        (0..10).for_each(|index| cluster.network.kill_node(index));
        let mut requests = Vec::new();
        for index in (0..4).rev() {
            cluster.start_box(index).await;
            let mesh = cluster.meshes[index].clone();
            requests.push(tokio::spawn(async move {
                mesh.wait_for_first_sync().await && has_new_text(&mesh)
            }));
            sleep_seconds(2).await;
        }
        let start_time = Instant::now();
        for request in requests {
            assert!(request.await.unwrap());
        }
        for mesh in &cluster.meshes[..4] {
            assert!(mesh.wait_for_first_sync().await);
        }
        let wait = start_time.elapsed();
        assert!(wait < Duration::from_secs(65), "wait is {wait:?}");
    });
}

#[test]
fn of_two_restarted_boxes_only_the_one_that_missed_a_name_or_withdrawal_refuses_requests() {
    for is_withdrawal in [false, true] {
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, 4).await;
            let author = cluster.meshes[0].clone();
            let template = author.name_template("first", "text 1").await.unwrap();
            sleep_seconds(30).await;
            cluster.network.kill_node(3);
            if is_withdrawal {
                (author.withdraw_named_template(template.name()).await).unwrap();
            } else {
                author.name_template("second", "text 2").await.unwrap();
            }
            restart_first_and_last_box(&mut cluster).await;
            assert!(cluster.meshes[0].wait_for_first_sync().await);
            assert!(!cluster.meshes[3].wait_for_first_sync().await);
        });
    }
}

#[test]
fn restarted_box_notices_a_missed_edit_among_more_templates_than_its_only_peer_lists() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 4).await;
        let (operator, mesh) = (&cluster.operator, &cluster.meshes[0]);
        for index in 0..240 {
            let name = format!("template-{index}");
            operator.publish_template(mesh, &name, "old").await.unwrap();
        }
        sleep_seconds(60).await;
        cluster.network.kill_node(3);
        let name = format!("template-{seed}");
        operator.publish_template(mesh, &name, "new").await.unwrap();
        restart_first_and_last_box(&mut cluster).await;
        assert!(cluster.meshes[0].wait_for_first_sync().await);
        assert!(!cluster.meshes[3].wait_for_first_sync().await);
    });
}

#[test]
fn restarted_box_answers_beside_a_peer_whose_text_has_left_the_history() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 5).await;
        cluster.network.kill_node(4);
        for version in 0..12 {
            (cluster.publish_template(0, &version.to_string()).await).unwrap();
        }
        restart_first_and_last_box(&mut cluster).await;
        assert!(cluster.meshes[0].wait_for_first_sync().await);
        assert!(!cluster.meshes[4].wait_for_first_sync().await);
    });
}

/// The other boxes stay off.
async fn restart_first_and_last_box(cluster: &mut Cluster) {
    let box_count = cluster.meshes.len();
    (0..box_count).for_each(|index| cluster.network.kill_node(index));
    for index in [0, box_count - 1] {
        cluster.start_box(index).await;
    }
}

#[test]
fn box_with_sharing_off_notices_within_50_s_that_nobody_hears_it() {
    for box_count in [5, 10, 200] {
        run_with_seeds(async |seed| {
            let cluster = start_idle_cluster(seed, box_count).await;
            cluster.meshes[4].currency().enable_eager_reads();
            sleep_seconds(60).await;
            (cluster.network).apply_fault(&LinkFault::OneWayPartition(vec![4]));
            let (sender, id) = (cluster.meshes[0].clone(), cluster.get_id(4));
            tokio::spawn(async move { while !sender.ping_peer(id).await {} });
            let delays_requests = |mesh: &Mesh| mesh.wait_for_first_sync().now_or_never().is_none();
            tokio::join!(
                cluster.wait_until([4], 50, delays_requests),
                cluster.wait_until([4], 61, Mesh::is_isolated)
            );
        });
    }
}

#[test]
fn two_boxes_with_one_key_both_get_each_edit() {
    const CLONE: usize = 6;
    for original_index in [0, 5] {
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, CLONE).await;
            for (path, content) in cluster.network.get_disk(original_index).copy_files("") {
                cluster.network.get_disk(CLONE).set_file(&path, content);
            }
            let platform = cluster.network.start_node(CLONE);
            let clone = cluster.start_on_platform(&platform, original_index, &cluster.invitation);
            let clone = clone.await;
            cluster.meshes.push(clone);
            for word in ["one ", "two ", "six ", "ten "] {
                sleep_seconds(100).await;
                let text = word.repeat(5000);
                cluster.publish_template(1, &text).await.unwrap();
                (cluster.wait_until(0..=CLONE, 60, |mesh| has_template_text(mesh, &text))).await;
            }
        });
    }
}

struct ProxyDirectory;

impl PeerDirectory for ProxyDirectory {
    fn get_credential(&self) -> Bytes {
        Bytes::new()
    }

    fn authorize_peer(&self, _: &NodeId, _: &[u8]) -> bool {
        true
    }

    fn get_address(&self, peer: &NodeId) -> Option<SocketAddr> {
        (*peer == create_key_pair(0).public_key()).then(|| get_node_address(0))
    }
}

#[test]
fn two_outdated_coordinators_do_not_end_the_wait_for_a_late_uplink() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 6).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![3, 4, 5]));
        cluster.publish_template(0, "new").await.unwrap();
        let index = (3..6).max_by_key(|index| cluster.get_id(*index)).unwrap();
        cluster.start_box(index).await;
        cluster.set_nearby_groups(10);
        let request = async {
            assert!(cluster.meshes[index].wait_for_first_sync().await);
            assert!(has_new_text(&cluster.meshes[index]));
        };
        let connect = async {
            sleep_seconds(20).await;
            cluster.network.apply_fault(&LinkFault::Heal);
        };
        let start_time = Instant::now();
        tokio::join!(request, connect);
        assert!(start_time.elapsed() < Duration::from_secs(30));
    });
}

#[test]
fn restarted_boxes_order_the_names_of_a_reused_slot() {
    for trial in 0..4 {
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, 4).await;
            let author = cluster.meshes[0].clone();
            for index in 0..8 {
                let text = format!("{trial} {seed} {index}");
                author.name_template("list", &text).await.unwrap();
            }
            sleep_seconds(30).await;
            cluster.network.kill_node(3);
            (author
                .withdraw_named_template(&list_names(&author)[0])
                .await)
                .unwrap();
            author.name_template("list", "new").await.unwrap();
            restart_first_and_last_box(&mut cluster).await;
            assert!(cluster.meshes[0].wait_for_first_sync().await);
            assert!(!cluster.meshes[3].wait_for_first_sync().await);
        });
    }
}

#[test]
fn running_box_refuses_requests_if_its_only_peer_withholds_an_edit() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 4).await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![3]));
        cluster.publish_template(0, "new").await.unwrap();
        (0..3).for_each(|index| cluster.network.kill_node(index));
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster.start_box(0).await;
        sleep_seconds(150).await;
        assert!(!cluster.meshes[3].wait_for_first_sync().await);
    });
}

/// Three boxes confirm an edit while all others are off. Three of those then start on links of `mbps`,
/// and each gets requests until it accepts one.
fn request_edit_in_sparse_mesh(seed: u64, mbps: f64) {
    const BOX_COUNT: usize = 204;
    const GROUP: Range<usize> = BOX_COUNT - 3..BOX_COUNT;
    run_simulation(async {
        let mut cluster = start_idle_cluster(seed, BOX_COUNT).await;
        // A check asks the highest IDs last.
        let mut indices = Vec::from_iter(1..BOX_COUNT - 10);
        indices.sort_by_key(|index| cluster.get_id(*index));
        let holders = indices.split_off(indices.len() - 3);
        for index in (0..BOX_COUNT).filter(|index| !holders.contains(index)) {
            cluster.network.kill_node(index);
        }
        // Among so many dead boxes, a confirmation can time out.
        while cluster.publish_template(holders[0], "new").await.is_err() {}
        sleep_seconds(200).await;
        cluster.network.apply_fault(&LinkFault::Degrade {
            nodes: GROUP.collect(),
            mbps,
            loss: 0.0,
            corruption: 0.0,
        });
        for index in GROUP {
            cluster.start_box(index).await;
        }
        cluster.set_nearby_groups(10);
        let start_time = Instant::now();
        let requests = cluster.meshes[GROUP].iter().map(async |mesh| {
            while !mesh.wait_for_first_sync().await {
                assert!(start_time.elapsed() < Duration::from_secs(360));
            }
            assert!(!mesh.is_isolated());
            assert!(has_new_text(mesh), "text is outdated");
        });
        join_all(requests).await;
    });
}

#[test]
fn queries_of_silent_members_do_not_overflow_a_slow_link() {
    (1..=2).for_each(|seed| request_edit_in_sparse_mesh(seed, 0.2));
}

#[test]
fn request_is_refused_while_its_check_has_yet_to_ask_all_members() {
    (1..=3).for_each(|seed| request_edit_in_sparse_mesh(seed, 0.03));
}

#[test]
fn few_starting_boxes_of_a_large_mesh_accept_requests_at_40_percent_loss() {
    const BOX_COUNT: usize = 204;
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, BOX_COUNT).await;
        (0..BOX_COUNT).for_each(|index| cluster.network.kill_node(index));
        let mut rng = StdRng::seed_from_u64(seed);
        (cluster.network).set_packet_filter(move |_| !rng.random_bool(0.4));
        for index in 0..4 {
            cluster.start_box(index).await;
        }
        cluster.set_nearby_groups(10);
        let requests = cluster.meshes[..4].iter().map(Mesh::wait_for_first_sync);
        assert_eq!(join_all(requests).await, [true; 4]);
    });
}

/// Replaces the box `index` with one whose check never ends. It passes other requests on to the box 0.
fn start_stalled_coordinator(cluster: &Cluster, index: usize) {
    let platform = cluster.network.start_node(index);
    let transport = Transport::start(&platform, &create_key_pair(index), Arc::new(ProxyDirectory));
    let mut requests = transport.receive_datagrams(Service::Records);
    let (server_id, timeout) = (cluster.get_id(0), Duration::from_secs(1));
    let template_response = encode_message(&Some(ListResponse::default()));
    tokio::spawn(async move {
        while let Some(request) = requests.recv().await {
            let Some(responder) = request.responder else {
                continue;
            };
            let call = transport.call(server_id, Service::Records, &request.payload, 3, timeout);
            if let Some(Request::QueryChanges { .. }) = decode_message(&request.payload) {
                responder.respond(&template_response);
            } else if let Ok(response) = call.await {
                responder.respond(&response);
            }
        }
    });
}

#[test]
fn check_that_times_out_in_a_large_mesh_inserts_no_replaced_text() {
    check_text_after_timeout(204);
}

#[test]
fn check_that_times_out_in_a_smaller_mesh_inserts_no_replaced_text() {
    check_text_after_timeout(120);
}

fn check_text_after_timeout(box_count: usize) {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, box_count).await;
        let mut indices = Vec::from_iter(1..box_count);
        indices.sort_by_key(|index| cluster.get_id(*index));
        let (coordinators, index) = ([indices[0], indices[1]], indices[box_count - 2]);
        let holders = indices[100..103].to_vec();
        for index in (1..box_count).filter(|index| !holders.contains(index)) {
            cluster.network.kill_node(index);
        }
        // The holders would answer the box `index`, but do not find it.
        let (publisher, mut is_holder_asked) = (holders[0], false);
        cluster.network.set_packet_filter(move |packet| {
            let ends = [packet.source, packet.destination];
            is_holder_asked |= ends[0] == index && holders.contains(&ends[1]);
            match ends.iter().filter(|end| holders.contains(end)).count() {
                0 => !(ends.contains(&0) && ends.contains(&index)),
                1 => is_holder_asked && ends.contains(&index),
                _ => true,
            }
        });
        while cluster.publish_template(publisher, "new").await.is_err() {}
        (coordinators.iter()).for_each(|index| start_stalled_coordinator(&cluster, *index));
        cluster.start_box(index).await;
        let (mesh, start_time) = (&cluster.meshes[index], Instant::now());
        mesh.set_nearby_peers(coordinators.map(|index| cluster.get_id(index)).to_vec());
        while !mesh.wait_for_first_sync().await {
            assert!(start_time.elapsed() < Duration::from_secs(900));
        }
        assert!(!mesh.is_isolated());
        assert!(
            has_new_text(mesh),
            "text is outdated after the check's timeout"
        );
    });
}
