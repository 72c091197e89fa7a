//! The cost and the speed of spreading records. `--show-output` prints the figures.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::{MemberTopic, Mesh, Urgency};
use kvmesh_sim::{LinkConfig, run_simulation};

use crate::cluster::{Cluster, has_template_text, sleep_seconds};

const TOPIC: MemberTopic = MemberTopic::TemplateAdvertisement;

const NEIGHBOR_COUNT: usize = 24;

/// In the `building` topology. It stands in for neighbor discovery.
fn compute_squared_distance(left: usize, right: usize) -> usize {
    let get_coordinates = |index: usize| {
        [
            index % 10 + 10 * (index / 100 % 3),
            2 * (index / 300),
            index / 10 % 10,
        ]
    };
    let pairs = get_coordinates(left)
        .into_iter()
        .zip(get_coordinates(right));
    pairs.map(|(left, right)| left.abs_diff(right).pow(2)).sum()
}

pub fn list_nearest_peers(cluster: &Cluster, index: usize) -> Vec<NodeId> {
    let mut peers: Vec<_> = (0..cluster.meshes.len())
        .filter(|peer| *peer != index)
        .map(|peer| (compute_squared_distance(index, peer), cluster.get_id(peer)))
        .collect();
    peers.sort();
    peers[..NEIGHBOR_COUNT].iter().map(|(_, id)| *id).collect()
}

pub fn set_nearest_peers(cluster: &Cluster) {
    for (index, mesh) in cluster.meshes.iter().enumerate() {
        mesh.set_nearby_peers(list_nearest_peers(cluster, index));
    }
}

async fn measure_mesh(config: LinkConfig, box_count: usize) {
    let cluster = Cluster::start(config, box_count).await;
    let count_packets = || cluster.take_packet_count() as usize;
    println!(
        "{box_count} boxes joined in {:.0?} with {} packets",
        cluster.network.get_elapsed_time(),
        count_packets()
    );
    set_nearest_peers(&cluster);
    sleep_seconds(300).await;

    count_packets();
    sleep_seconds(3600).await;
    let total_packets_per_s = cluster.network.get_counters().count_packets() as f64 / 3600.0;
    println!("idle, with periodic comparisons: {total_packets_per_s:.2} packets/s");
    assert!(total_packets_per_s < box_count as f64 / 8.0);
    let idle_packets_per_s = count_packets() as f64 / 3600.0;
    println!("idle: {idle_packets_per_s:.2} packets/s");
    assert!(idle_packets_per_s < box_count as f64 / 300.0);

    let record_count = 20;
    for index in 0..record_count {
        cluster.meshes[index]
            .publish_record(TOPIC, 0, Bytes::from(vec![7; 200]), Urgency::Normal)
            .unwrap();
        sleep_seconds(50).await;
    }
    let packets_per_record = count_packets() / record_count;
    let held_counts = (cluster.meshes.iter()).map(|mesh| mesh.get_records(TOPIC).len());
    let held_share = held_counts.sum::<usize>() as f64 / (record_count * box_count) as f64;
    // Gossip leaves a few boxes to later pushes, or to their next repairs.
    let uses_gossip = box_count >= 200;
    let timeout_s = if uses_gossip { 3600 } else { 0 };
    let repair_time = cluster
        .wait_until(0..box_count, timeout_s, |mesh| {
            mesh.get_records(TOPIC).len() == record_count
        })
        .await;
    count_packets();
    println!(
        "200 B record: {packets_per_record} packets, {held_share:.3} held, all {repair_time:.0?} later"
    );
    assert!(held_share >= 0.98);
    assert!(packets_per_record < if uses_gossip { 3 } else { 4 } * box_count);

    let has_large_record = |mesh: &Mesh| mesh.get_records(TOPIC).len() > record_count;
    cluster.meshes[1]
        .publish_record(TOPIC, 1, Bytes::from(vec![7; 7000]), Urgency::Immediate)
        .unwrap();
    let mut durations =
        join_all((0..box_count).map(|index| cluster.wait_until([index], 60, has_large_record)))
            .await;
    durations.sort();
    let [median, p95, maximum] =
        [50, 95, 100].map(|percent| durations[(box_count - 1) * percent / 100]);
    sleep_seconds(10).await;
    println!(
        "7 KB record: median {median:.1?}, p95 {p95:.1?}, maximum {maximum:.1?}, {} packets",
        count_packets()
    );

    for index in (4..box_count).step_by(5) {
        cluster.network.power_off_node(index);
    }
    sleep_seconds(10).await;
    cluster
        .publish_template(0, "after the failure")
        .await
        .unwrap();
    let running = (0..box_count).filter(|index| index % 5 != 4);
    let duration = cluster
        .wait_until(running, 60, |mesh| {
            has_template_text(mesh, "after the failure")
        })
        .await;
    sleep_seconds(300).await;
    count_packets();
    sleep_seconds(600).await;
    println!(
        "20 % down: operator change in {duration:.1?}, then {:.1} packets/s",
        count_packets() as f64 / 600.0
    );
}

#[test]
fn mesh_of_100_boxes_meets_traffic_budgets() {
    run_simulation(async { measure_mesh(LinkConfig::building(100), 100).await });
}

/// After an edit of a published template, all templates that extend it are advertised again.
#[test]
fn burst_of_records_is_batched_on_distant_links() {
    run_simulation(async {
        let (box_count, record_count) = (100, 60);
        let cluster = Cluster::start(LinkConfig::building(box_count), box_count).await;
        set_nearest_peers(&cluster);
        sleep_seconds(300).await;
        cluster.network.take_counters();
        sleep_seconds(360).await;
        let idle_frames_per_s = cluster.network.take_counters().frames / 360;
        let start_time = tokio::time::Instant::now();
        for mesh in &cluster.meshes[..record_count] {
            mesh.publish_record(TOPIC, 0, Bytes::from(vec![7; 200]), Urgency::Normal)
                .unwrap();
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
        cluster
            .wait_until(0..box_count, 30, |mesh| {
                mesh.get_records(TOPIC).len() == record_count
            })
            .await;
        sleep_seconds(60).await;
        let frame_count = cluster.network.take_counters().frames
            - idle_frames_per_s * start_time.elapsed().as_secs();
        println!("burst of {record_count} records: {frame_count} frames");
        // About 7,700 with `BURST_DISTANT_PUSH_DELAY`, and 12,900 without it.
        assert!(frame_count < 10_000, "frame_count is {frame_count}");
    });
}

#[test]
#[ignore = "a benchmark"]
fn building_of_600_boxes_meets_traffic_budgets() {
    run_simulation(measure_mesh(LinkConfig::building(600), 600));
}

#[test]
#[ignore = "a benchmark"]
fn flat_mesh_of_600_boxes_meets_traffic_budgets() {
    run_simulation(measure_mesh(LinkConfig::flat(600), 600));
}

#[test]
#[ignore = "a benchmark"]
fn building_of_1000_boxes_meets_traffic_budgets() {
    run_simulation(measure_mesh(LinkConfig::building(1000), 1000));
}

/// Four boxes start each second, as in the lab. Neighbor discovery waits for a stable member list.
#[test]
#[ignore = "a benchmark"]
fn zone_of_1200_boxes_forms_within_ten_minutes() {
    const BOX_COUNT: usize = 1200;
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::building(BOX_COUNT), 1).await;
        for index in 1..BOX_COUNT {
            tokio::time::sleep(Duration::from_millis(250)).await;
            cluster.start_box(index).await;
        }
        let has_all_members = |mesh: &Mesh| mesh.get_members().len() == BOX_COUNT;
        (cluster.wait_until(0..BOX_COUNT, 3600, has_all_members)).await;
        let duration = cluster.network.get_elapsed_time();
        let packet_count = cluster.network.take_counters().count_packets();
        println!("formed after {duration:.0?}, with {packet_count} packets");
        assert!(duration.as_secs() < 600);
    });
}

/// Returns the packets per box that closing the invitation of all boxes takes.
async fn measure_closure(box_count: usize, has_neighbors: bool) -> usize {
    let cluster = Cluster::start(LinkConfig::building(box_count), box_count).await;
    if has_neighbors {
        set_nearest_peers(&cluster);
        sleep_seconds(300).await;
    }
    cluster.take_packet_count();
    cluster.close_invitation().await;
    sleep_seconds(120).await;
    let packet_count = cluster.take_packet_count() as usize;
    println!("{box_count} boxes, has_neighbors is {has_neighbors}: {packet_count} packets");
    for mesh in &cluster.meshes {
        assert!(mesh.is_invitation_closed(&cluster.invitation.id()));
        assert_eq!(mesh.get_members().len(), box_count);
    }
    packet_count / box_count
}

#[test]
fn closure_needs_few_packets_and_no_peer_sampling() {
    let packets_per_box = run_simulation(measure_closure(100, true));
    assert!(packets_per_box < 25, "packets_per_box is {packets_per_box}");
}

#[test]
#[ignore = "a benchmark"]
fn closure_is_confirmed_in_large_meshes() {
    for (box_count, has_neighbors) in [(600, true), (600, false), (1000, false)] {
        run_simulation(measure_closure(box_count, has_neighbors));
    }
}
