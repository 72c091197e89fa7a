//! Running boxes of a large mesh that receive nothing, in an outage of all radios or in a partition.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kvmesh_core::identity::KeyPair;
use kvmesh_sim::{HwmpConfig, LinkConfig, LinkFault, run_simulation};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cluster::{Cluster, PROMISED_DELAY_S, create_operator, sleep_seconds};

/// The smallest mesh with circuit breakers.
const BOX_COUNT: usize = 200;

async fn start_idle_cluster(box_count: usize) -> Cluster {
    let mut cluster = Cluster::new(LinkConfig::building(box_count), 24);
    cluster.start_nodes(0..box_count).await;
    cluster.wait_until_settled(1200).await;
    sleep_seconds(120).await;
    cluster
}

fn check_outages_of_all_radios(box_count: usize) {
    run_simulation(async {
        let cluster = start_idle_cluster(box_count).await;
        (cluster.network).enable_path_discovery(HwmpConfig::PRESCRIBED);
        let boxes = Vec::from_iter(0..box_count);
        for outage_s in [10, 40] {
            (cluster.network).apply_fault(&LinkFault::PowerOff(boxes.clone()));
            for index in (0..box_count).step_by(20) {
                (cluster.save_blocks(index, outage_s..outage_s + 1, None)).await;
            }
            sleep_seconds(outage_s.into()).await;
            (cluster.network).apply_fault(&LinkFault::PowerOn(boxes.clone()));
            cluster.network.take_counters();
            sleep_seconds(PROMISED_DELAY_S).await;
            let flood_count = cluster.network.take_counters().path_floods;
            println!("flood_count is {flood_count} with outage_s {outage_s}");
            assert!(cluster.are_catalogs_current(0..box_count));
            assert!(flood_count < 5 * box_count as u64);
            sleep_seconds(60).await;
        }
    });
}

#[test]
fn mesh_recovers_from_an_outage_of_all_radios_with_few_floods() {
    check_outages_of_all_radios(BOX_COUNT);
}

#[test]
#[ignore = "takes minutes"]
fn large_mesh_recovers_from_an_outage_of_all_radios() {
    check_outages_of_all_radios(600);
}

#[test]
fn box_that_receives_nothing_contacts_few_distant_members() {
    const SILENT: usize = 55;
    run_simulation(async {
        let cluster = start_idle_cluster(BOX_COUNT).await;
        let neighbors = cluster.list_neighbors(SILENT);
        let destinations = Arc::new(Mutex::new(BTreeSet::new()));
        let filter_destinations = destinations.clone();
        cluster.network.set_packet_filter(move |packet| {
            if packet.source == SILENT && !neighbors.contains(&packet.destination) {
                filter_destinations.lock().insert(packet.destination);
            }
            packet.source != SILENT && packet.destination != SILENT
        });
        sleep_seconds(120).await;
        // One probe per 8 s, the successor and the join address.
        let destination_count = destinations.lock().len();
        assert!(
            (5..20).contains(&destination_count),
            "destination_count is {destination_count}"
        );
    });
}

#[test]
fn changes_reach_scattered_boxes_that_receive_nothing_else() {
    check_scattered_boxes(BOX_COUNT, select_four_boxes_by_id);
}

#[test]
fn changes_reach_seven_scattered_boxes_that_receive_nothing_else() {
    check_scattered_boxes(BOX_COUNT, select_seven_boxes_by_index);
}

#[test]
#[ignore = "takes minutes"]
fn changes_reach_scattered_boxes_of_a_large_mesh() {
    check_scattered_boxes(600, select_four_boxes_by_id);
}

/// The quorum is found among the low IDs, and the ring reaches the highest one last.
fn select_four_boxes_by_id(cluster: &Cluster) -> Vec<usize> {
    let mut indices = Vec::from_iter(1..cluster.nodes.len());
    indices.sort_by_key(|index| cluster.get_id(*index));
    let highest_index = indices.pop();
    let candidates = (highest_index.into_iter()).chain(indices.drain(5..));
    let mut side = select_scattered_boxes(cluster, candidates, 4);
    side.reverse();
    side
}

fn select_seven_boxes_by_index(cluster: &Cluster) -> Vec<usize> {
    select_scattered_boxes(cluster, 1..cluster.nodes.len(), 7)
}

/// Returns the first `box_count` of `candidates` of which none is a neighbor of another.
fn select_scattered_boxes(
    cluster: &Cluster,
    candidates: impl Iterator<Item = usize>,
    box_count: usize,
) -> Vec<usize> {
    let mut side = Vec::new();
    for index in candidates {
        let neighbors = cluster.list_neighbors(index);
        if side.len() < box_count && !side.iter().any(|other| neighbors.contains(other)) {
            side.push(index);
        }
    }
    side
}

fn check_scattered_boxes(box_count: usize, select_side: fn(&Cluster) -> Vec<usize>) {
    run_simulation(async {
        let (cluster, operator) = (start_idle_cluster(box_count).await, create_operator());
        let side = select_side(&cluster);
        let meshes = Vec::from_iter(side.iter().map(|index| &cluster.nodes[*index].mesh));
        (cluster.network).apply_fault(&LinkFault::Partition(side.clone()));
        sleep_seconds(40).await;
        (operator.publish_template(meshes[0], "house", "text").await).unwrap();
        let has_template =
            || (meshes.iter()).all(|mesh| !mesh.get_published_templates().is_empty());
        cluster.wait_until(60, has_template).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(120).await;
        // The first set has only the scattered boxes, of which two will be cut off.
        operator
            .update_quorum(&cluster.nodes[0].mesh)
            .await
            .unwrap();

        // A partition leaves one box that has just got a revocation with one that has missed it.
        let uninformed = side[1];
        (cluster.network).set_packet_filter(move |packet| packet.destination != uninformed);
        let revoked_id = KeyPair::from_seed([9; 32]).public_key();
        let change = operator.sign_revocation(revoked_id).unwrap();
        let submission = cluster.nodes[0].mesh.submit_change(&change.encoded);
        let separate_pair = async {
            (cluster.wait_until(10, || meshes[0].is_revoked(&revoked_id))).await;
            (cluster.network).apply_fault(&LinkFault::Partition(side[..2].to_vec()));
            sleep_seconds(1).await;
            cluster.network.set_packet_filter(|_| true);
            (cluster.wait_until(60, || meshes[1].is_revoked(&revoked_id))).await;
        };
        tokio::join!(submission, separate_pair).0.unwrap();
    });
}

#[test]
fn box_that_reconnects_to_a_few_distant_members_inserts_no_replaced_text_unmarked() {
    run_simulation(async {
        let cluster = start_idle_cluster(BOX_COUNT).await;
        let (operator, mesh) = (create_operator(), &cluster.nodes[0].mesh);
        operator
            .publish_template(mesh, "house", "old")
            .await
            .unwrap();
        sleep_seconds(240).await;
        let is_cut_off = |index: usize| index < 100 && index % 10 == 5;
        (cluster.network).set_packet_filter(move |packet| {
            !is_cut_off(packet.source) && !is_cut_off(packet.destination)
        });
        operator
            .publish_template(mesh, "house", "new")
            .await
            .unwrap();
        sleep_seconds(45).await;
        cluster.network.set_packet_filter(move |packet| {
            let ends = [packet.source, packet.destination];
            !ends.into_iter().any(is_cut_off) || ends.iter().any(|index| *index >= BOX_COUNT - 10)
        });
        sleep_seconds(PROMISED_DELAY_S).await;
        let request_template = async |index: usize| {
            let (mesh, start_time) = (&cluster.nodes[index].mesh, Instant::now());
            let is_current = mesh.wait_for_template("house", false).await.unwrap();
            let has_edit = mesh.get_published_templates()[0].text.as_deref() == Some("new");
            // A box that has read the entry also waits for its text.
            let wait = start_time.elapsed();
            assert!(
                has_edit || wait <= Duration::from_secs(2),
                "wait is {wait:?}"
            );
            assert!(
                has_edit || !is_current,
                "box {index} inserts a replaced text unmarked"
            );
            has_edit
        };
        join_all((0..BOX_COUNT).map(request_template)).await;
        cluster.network.set_packet_filter(|_| true);
        let results = join_all((0..BOX_COUNT).map(request_template)).await;
        assert_eq!(results, [true; BOX_COUNT]);
    });
}

#[test]
fn catalogs_are_current_after_an_outage_with_requests_for_templates() {
    run_simulation(async {
        let cluster = start_idle_cluster(BOX_COUNT).await;
        let (operator, mesh) = (create_operator(), &cluster.nodes[0].mesh);
        operator
            .publish_template(mesh, "house", "text")
            .await
            .unwrap();
        sleep_seconds(30).await;
        (cluster.network).enable_path_discovery(HwmpConfig::PRESCRIBED);
        let boxes = Vec::from_iter(0..BOX_COUNT);
        (cluster.network).apply_fault(&LinkFault::PowerOff(boxes.clone()));
        sleep_seconds(80).await;
        for (order, index) in (0..BOX_COUNT).step_by(5).enumerate() {
            cluster.save_blocks(index, 0..1, None).await;
            let mesh = cluster.nodes[index].mesh.clone();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(200) * order as u32).await;
                mesh.wait_for_template("house", false).await
            });
        }
        sleep_seconds(2).await;
        cluster.network.apply_fault(&LinkFault::PowerOn(boxes));
        sleep_seconds(PROMISED_DELAY_S).await;
        let is_current = cluster.are_catalogs_current(0..BOX_COUNT);
        assert!(is_current, "catalogs are late");
    });
}
