//! What a request gets on a box that reaches only some members.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use kvmesh_control::protocol::{ListResponse, encode_message};
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::transport::{PeerDirectory, Service, Transport};
use kvmesh_sim::{LinkFault, run_simulation};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use crate::cluster::{
    Cluster, create_key_pair, create_random_text, has_template_text, run_with_seeds, sleep_seconds,
};
use crate::delivery::{has_new_text, list_names, start_idle_cluster};
use crate::requests::{Response, expect_current_text, request_model};

#[test]
fn boxes_that_start_behind_a_late_uplink_wait_for_it() {
    for (box_count, running_count, delay_s) in
        [(6, 4, 5), (10, 6, 50), (30, 28, 20), (200, 197, 20)]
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
                assert_eq!(request_model(mesh, "house").await, Response::Current);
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
        let mut cluster = start_idle_cluster(seed, 6).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![4, 5]));
        cluster.publish_template(0, "new").await.unwrap();
        cluster.start_box(4).await;
        let request = async {
            assert_eq!(
                request_model(&cluster.meshes[4], "house").await,
                Response::Current
            );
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
                request_model(&mesh, "house").await == Response::NotCurrent && has_new_text(&mesh)
            }));
            sleep_seconds(2).await;
        }
        let start_time = Instant::now();
        for request in requests {
            assert!(request.await.unwrap());
        }
        for mesh in &cluster.meshes[..4] {
            assert_eq!(request_model(mesh, "house").await, Response::NotCurrent);
        }
        let wait = start_time.elapsed();
        assert!(wait < Duration::from_secs(65), "wait is {wait:?}");
    });
}

#[test]
fn of_two_restarted_boxes_the_one_that_missed_a_withdrawal_applies_it_and_refuses_a_missed_name() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 4).await;
        let author = cluster.meshes[0].clone();
        let withdrawn = author
            .names()
            .name_template("first", "text 1", 0)
            .await
            .unwrap();
        sleep_seconds(30).await;
        cluster.network.kill_node(3);
        author
            .names()
            .withdraw_template(withdrawn.name(), 0)
            .await
            .unwrap();
        let template = author
            .names()
            .name_template("second", "text 2", 0)
            .await
            .unwrap();
        restart_first_and_last_box(&mut cluster).await;
        expect_refusal_by_last_box(&cluster, template.name()).await;
        assert!(
            !list_names(&cluster.meshes[3])
                .iter()
                .any(|name| name == withdrawn.name())
        );
    });
}

/// Neither box has a quorum. The revocation gate withholds the text of `name` from the last.
async fn expect_refusal_by_last_box(cluster: &Cluster, name: &str) {
    let meshes = [
        &cluster.meshes[0],
        &cluster.meshes[cluster.meshes.len() - 1],
    ];
    let responses = join_all(meshes.map(|mesh| request_model(mesh, name))).await;
    assert_eq!(responses, [Response::NotCurrent, Response::Refused]);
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
        expect_refusal_by_last_box(&cluster, &name).await;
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
        expect_refusal_by_last_box(&cluster, "house").await;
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
            let is_outdated = |mesh: &Mesh| !mesh.currency().is_current();
            tokio::join!(
                cluster.wait_until([4], 50, is_outdated),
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
            for size_bytes in 20_000..20_004 {
                sleep_seconds(100).await;
                let text = create_random_text(size_bytes);
                cluster.publish_template(1, &text).await.unwrap();
                (cluster.wait_until(0..=CLONE, 60, |mesh| has_template_text(mesh, &text))).await;
            }
        });
    }
}

struct OpenDirectory;

impl PeerDirectory for OpenDirectory {
    fn get_credential(&self) -> Bytes {
        Bytes::new()
    }

    fn authorize_peer(&self, _: &NodeId, _: &[u8]) -> bool {
        true
    }

    fn get_address(&self, _: &NodeId) -> Option<SocketAddr> {
        None
    }
}

#[test]
fn restarted_boxes_order_the_names_of_a_reused_slot() {
    for trial in 0..4 {
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, 4).await;
            let author = cluster.meshes[0].clone();
            for index in 0..8 {
                let text = format!("{trial} {seed} {index}");
                author
                    .names()
                    .name_template("list", &text, 0)
                    .await
                    .unwrap();
            }
            sleep_seconds(30).await;
            cluster.network.kill_node(3);
            (author
                .names()
                .withdraw_template(&list_names(&author)[0], 0)
                .await)
                .unwrap();
            let template = author
                .names()
                .name_template("list", "new", 0)
                .await
                .unwrap();
            restart_first_and_last_box(&mut cluster).await;
            expect_refusal_by_last_box(&cluster, template.name()).await;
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
        assert_eq!(
            request_model(&cluster.meshes[3], "house").await,
            Response::Refused
        );
    });
}

/// A write quorum confirms an edit while all others are off. Three of those then start on links of
/// `mbps`, and each gets a request.
fn request_edit_in_sparse_mesh(seed: u64, mbps: f64) {
    run_simulation(async {
        let mut cluster = start_idle_cluster(seed, 204).await;
        let (holders, other_indices) = cluster.split_write_quorum();
        cluster.kill_boxes(&other_indices);
        cluster.publish_template(holders[0], "new").await.unwrap();
        sleep_seconds(200).await;
        let group = &other_indices[other_indices.len() - 3..];
        cluster.network.apply_fault(&LinkFault::Degrade {
            nodes: group.to_vec(),
            mbps,
            loss: 0.0,
            corruption: 0.0,
        });
        cluster.start_boxes(group).await;
        cluster.set_nearby_groups(10);
        let requests = group
            .iter()
            .map(|index| expect_current_text(&cluster.meshes[*index], "new"));
        join_all(requests).await;
    });
}

#[test]
fn queries_of_silent_members_do_not_overflow_a_slow_link() {
    (1..=2).for_each(|seed| request_edit_in_sparse_mesh(seed, 0.2));
}

#[test]
fn request_on_a_very_slow_link_gets_the_edit_of_the_few_running_boxes() {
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
        let requests = cluster.meshes[..4]
            .iter()
            .map(|mesh| request_model(mesh, "house"));
        assert_eq!(join_all(requests).await, [Response::NotCurrent; 4]);
    });
}

/// Replaces the box `index` with one that claims equal records, and never answers a read.
fn start_stalled_member(cluster: &Cluster, index: usize) {
    let platform = cluster.network.start_node(index);
    let transport = Transport::start(&platform, &create_key_pair(index), Arc::new(OpenDirectory));
    let mut requests = transport.receive_datagrams(Service::Records);
    tokio::spawn(async move {
        while let Some(request) = requests.recv().await {
            if let Some(responder) = request.responder {
                responder.respond(&encode_message(&ListResponse::default()));
            }
        }
    });
}

#[test]
fn stalled_neighbors_in_the_quorum_do_not_keep_a_box_from_an_edit() {
    for box_count in [120, 204] {
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, box_count).await;
            let (holders, other_indices) = cluster.split_write_quorum();
            let members = cluster.list_quorum_members();
            let stalled_indices = [members[13], members[14]];
            let index = *other_indices
                .iter()
                .rfind(|index| !members.contains(index))
                .unwrap();
            cluster.kill_boxes(&other_indices);
            cluster.publish_template(holders[0], "new").await.unwrap();
            for index in stalled_indices {
                start_stalled_member(&cluster, index);
            }
            cluster.start_box(index).await;
            let mesh = &cluster.meshes[index];
            mesh.set_nearby_peers(stalled_indices.map(|index| cluster.get_id(index)).to_vec());
            expect_current_text(mesh, "new").await;
        });
    }
}
