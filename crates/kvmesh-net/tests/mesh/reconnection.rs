//! Running boxes that reach only one distant member, after an outage or a change of addresses.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use kvmesh_net::mesh::Mesh;
use kvmesh_sim::{LinkConfig, LinkFault, get_node_address, run_simulation};
use tokio::time::Instant;

use crate::cluster::{Cluster, has_template_text, sleep_seconds};
use crate::delivery::RenumberedSocket;

const GROUP_SIZE: usize = 10;
const CUT_OFF_INDICES: [usize; 5] = [15, 25, 35, 45, 55];

/// Returns 30 s after the boxes `CUT_OFF_INDICES`, which missed an edit, can reach the last box.
async fn reconnect_to_last_box(cluster: &Cluster, outage_s: u64, text: &str) {
    let is_cut_off = |index: usize| CUT_OFF_INDICES.contains(&index);
    (cluster.network).set_packet_filter(move |packet| {
        !is_cut_off(packet.source) && !is_cut_off(packet.destination)
    });
    cluster.publish_template(0, text).await.unwrap();
    sleep_seconds(outage_s).await;
    let last_index = cluster.meshes.len() - 1;
    cluster.network.set_packet_filter(move |packet| {
        let ends = [packet.source, packet.destination];
        !ends.into_iter().any(is_cut_off) || ends.contains(&last_index)
    });
    sleep_seconds(30).await;
}

async fn start_cluster(box_count: usize) -> Cluster {
    let cluster = Cluster::start(LinkConfig::building(box_count), box_count).await;
    cluster.set_nearby_groups(GROUP_SIZE);
    cluster.publish_template(0, "replaced").await.unwrap();
    sleep_seconds(180).await;
    cluster
}

async fn check_requests_after_outages(cluster: &Cluster) {
    for outage_s in [45, 150] {
        let text = format!("after {outage_s} s");
        reconnect_to_last_box(cluster, outage_s, &text).await;
        join_all(CUT_OFF_INDICES.map(async |index| {
            let (mesh, start_time) = (&cluster.meshes[index], Instant::now());
            let is_admitted = mesh.wait_for_first_sync().await;
            println!("box {index} waited {:?}", start_time.elapsed());
            assert!(
                has_template_text(mesh, &text),
                "box {index} has a replaced text"
            );
            assert!(is_admitted, "box {index} refused the request");
        }))
        .await;
        cluster.network.set_packet_filter(|_| true);
        sleep_seconds(120).await;
    }
}

#[test]
fn request_gets_the_edit_that_only_one_distant_member_can_deliver() {
    for box_count in [100, 200] {
        run_simulation(async {
            check_requests_after_outages(&start_cluster(box_count).await).await
        });
    }
}

#[test]
fn box_with_sharing_off_finds_a_distant_member_without_a_request() {
    run_simulation(async {
        let cluster = start_cluster(100).await;
        for index in CUT_OFF_INDICES {
            cluster.meshes[index].currency().enable_eager_reads();
        }
        reconnect_to_last_box(&cluster, 150, "new").await;
        for index in CUT_OFF_INDICES {
            assert!(
                has_template_text(&cluster.meshes[index], "new"),
                "box {index} is late"
            );
        }
    });
}

#[test]
fn requests_to_a_box_that_stays_isolated_share_one_short_search() {
    const ISOLATED: usize = 15;
    run_simulation(async {
        let cluster = start_cluster(60).await;
        (cluster.network)
            .set_packet_filter(|packet| ![packet.source, packet.destination].contains(&ISOLATED));
        sleep_seconds(120).await;
        let start_time = Instant::now();
        for _ in 0..10 {
            assert!(cluster.meshes[ISOLATED].wait_for_first_sync().await);
        }
        let wait = start_time.elapsed();
        assert!(
            (Duration::from_secs(1)..Duration::from_secs(2)).contains(&wait),
            "wait is {wait:?}"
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
