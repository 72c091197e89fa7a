//! Running boxes that reach only distant members, after an outage or a change of addresses.

use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use kvmesh_net::mesh::Mesh;
use kvmesh_sim::{LinkConfig, LinkFault, get_node_address, run_simulation};

use crate::cluster::{Cluster, has_template_text, sleep_seconds};
use crate::delivery::RenumberedSocket;
use crate::requests::{MAX_READ_WAIT, Response, expect_current_text, request_model, time_request};

const GROUP_SIZE: usize = 10;

/// Cuts off five boxes outside the quorum during an edit. Returns them 30 s after they can reach the
/// boxes `reachable_indices`.
async fn reconnect_to_boxes(
    cluster: &Cluster,
    reachable_indices: Vec<usize>,
    outage_s: u64,
    text: &str,
) -> [usize; 5] {
    let cut_off_indices = select_cut_off_boxes(cluster);
    let is_cut_off = move |index: usize| cut_off_indices.contains(&index);
    cluster.network.set_packet_filter(move |packet| {
        !is_cut_off(packet.source) && !is_cut_off(packet.destination)
    });
    cluster.publish_template(0, text).await.unwrap();
    sleep_seconds(outage_s).await;
    cluster.network.set_packet_filter(move |packet| {
        let ends = [packet.source, packet.destination];
        !ends.into_iter().any(is_cut_off)
            || ends.iter().any(|index| reachable_indices.contains(index))
    });
    sleep_seconds(30).await;
    cut_off_indices
}

/// One from each of five groups.
fn select_cut_off_boxes(cluster: &Cluster) -> [usize; 5] {
    let members = cluster.list_quorum_members();
    [15, 25, 35, 45, 55].map(|start| (start..).find(|index| !members.contains(index)).unwrap())
}

/// The quorum members outside the groups of those boxes.
fn list_distant_quorum_members(cluster: &Cluster) -> Vec<usize> {
    let mut members = cluster.list_quorum_members();
    members.retain(|index| !(GROUP_SIZE..6 * GROUP_SIZE).contains(index));
    members
}

async fn start_cluster(box_count: usize) -> Cluster {
    let cluster = Cluster::start(LinkConfig::building(box_count), box_count).await;
    cluster.set_nearby_groups(GROUP_SIZE);
    cluster.publish_template(0, "replaced").await.unwrap();
    sleep_seconds(180).await;
    cluster
}

#[test]
fn box_that_reaches_only_one_distant_member_marks_a_replaced_text() {
    for box_count in [100, 200] {
        run_simulation(async {
            let cluster = start_cluster(box_count).await;
            for outage_s in [45, 150] {
                let text = format!("after {outage_s} s");
                let indices =
                    reconnect_to_boxes(&cluster, vec![box_count - 1], outage_s, &text).await;
                for (response, wait) in
                    join_all(indices.map(|index| time_request(&cluster.meshes[index]))).await
                {
                    assert_eq!(response, Response::NotCurrent);
                    assert!(wait <= MAX_READ_WAIT, "wait is {wait:?}");
                }
                cluster.network.set_packet_filter(|_| true);
                join_all(indices.map(|index| expect_current_text(&cluster.meshes[index], &text)))
                    .await;
                sleep_seconds(120).await;
            }
        });
    }
}

#[test]
fn request_fetches_the_edit_that_only_one_distant_quorum_member_can_deliver() {
    for box_count in [100, 200] {
        run_simulation(async {
            let cluster = start_cluster(box_count).await;
            let member = list_distant_quorum_members(&cluster).pop().unwrap();
            for index in reconnect_to_boxes(&cluster, vec![member], 150, "new").await {
                assert_eq!(
                    request_model(&cluster.meshes[index], "house").await,
                    Response::NotCurrent
                );
                // Lost packets can outlast the request's wait, but its read continues.
                cluster
                    .wait_until([index], 8, |mesh| has_template_text(mesh, "new"))
                    .await;
            }
        });
    }
}

#[test]
fn box_with_sharing_off_finds_a_distant_quorum_member_without_a_request() {
    run_simulation(async {
        let cluster = start_cluster(100).await;
        for index in select_cut_off_boxes(&cluster) {
            cluster.meshes[index].currency().enable_eager_reads();
        }
        let member = list_distant_quorum_members(&cluster).pop().unwrap();
        for index in reconnect_to_boxes(&cluster, vec![member], 150, "new").await {
            assert!(
                has_template_text(&cluster.meshes[index], "new"),
                "box {index} is late"
            );
        }
    });
}

#[test]
fn requests_to_a_box_that_stays_isolated_do_not_make_it_ask_all_members() {
    const ISOLATED: usize = 15;
    run_simulation(async {
        let cluster = start_cluster(100).await;
        let destinations = Arc::new(Mutex::new(BTreeSet::new()));
        let filter_destinations = destinations.clone();
        cluster.network.set_packet_filter(move |packet| {
            filter_destinations
                .lock()
                .extend((packet.source == ISOLATED).then_some(packet.destination));
            ![packet.source, packet.destination].contains(&ISOLATED)
        });
        sleep_seconds(120).await;
        destinations.lock().clear();
        for _ in 0..5 {
            let (response, wait) = time_request(&cluster.meshes[ISOLATED]).await;
            assert_eq!(response, Response::NotCurrent);
            assert!(wait <= MAX_READ_WAIT, "wait is {wait:?}");
        }
        // The quorum, the neighbors, the links, and the periodic comparisons.
        let destination_count = destinations.lock().len();
        assert!(
            destination_count < 45,
            "destination_count is {destination_count}"
        );
    });
}

#[test]
fn running_boxes_with_new_addresses_find_the_only_member_that_kept_its_own() {
    const BOX_COUNT: usize = 200;
    const FIXED: usize = 77;
    run_simulation(async {
        // The network has a second, unused node for each box.
        let mut cluster = Cluster::start(LinkConfig::flat(2 * BOX_COUNT), 0).await;
        let mut sockets = Vec::new();
        for index in 0..BOX_COUNT {
            let mut platform = cluster.network.start_node(index);
            let second_socket = cluster.network.start_node(BOX_COUNT + index).socket;
            sockets.push(Arc::new(RenumberedSocket {
                sockets: [platform.socket, second_socket],
                active_index: 0.into(),
            }));
            platform.socket = sockets[index].clone();
            let mesh = (cluster.start_on_platform(&platform, index, &cluster.invitation)).await;
            cluster.meshes.push(mesh);
        }
        (cluster.wait_until(0..BOX_COUNT, 600, |mesh| {
            mesh.get_members().len() == BOX_COUNT
        }))
        .await;
        cluster.set_nearby_groups(GROUP_SIZE);
        sleep_seconds(180).await;
        let moved_indices = || (0..BOX_COUNT).filter(|index| *index != FIXED);
        for index in moved_indices() {
            sockets[index].active_index.store(1, Ordering::Relaxed);
            cluster
                .network
                .apply_fault(&LinkFault::PowerOff(vec![index]));
        }
        let has_all_addresses = |mesh: &Mesh| {
            moved_indices().all(|index| {
                let member = mesh.get_member(&cluster.get_id(index)).unwrap();
                member.address == get_node_address(BOX_COUNT + index)
            })
        };
        let delay = (cluster.wait_until(0..BOX_COUNT, 150, has_all_addresses)).await;
        println!("the mesh formed after {delay:?}");
    });
}
