//! Events after which all boxes of a large mesh contact distant ones, above all a power cut.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::KeyPair;
use kvmesh_sim::{HwmpConfig, LinkConfig, LinkFault, run_simulation};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, PROMISED_DELAY_S, create_operator, sleep_seconds};

/// The smallest mesh that paces its start.
const BOX_COUNT: usize = 200;

async fn start_cluster() -> Cluster {
    start_cluster_with(LinkConfig::building(BOX_COUNT)).await
}

async fn start_cluster_with(config: LinkConfig) -> Cluster {
    let cluster = Cluster::start(config, 24).await;
    for index in 0..BOX_COUNT {
        cluster.save_blocks(index, 0..1, None).await;
    }
    cluster
}

/// Restarts all boxes, and their radios `radio_delay_s` later.
async fn restart_all_boxes(cluster: &mut Cluster, radio_delay_s: u64) {
    let boxes = Vec::from_iter(0..BOX_COUNT);
    (0..BOX_COUNT).for_each(|index| cluster.network.power_off_node(index));
    sleep_seconds(10).await;
    cluster.start_nodes(0..BOX_COUNT).await;
    (cluster.network).apply_fault(&LinkFault::PowerOff(boxes.clone()));
    sleep_seconds(radio_delay_s).await;
    cluster.network.apply_fault(&LinkFault::PowerOn(boxes));
}

async fn check_recovery(cluster: &mut Cluster, radio_delay_s: u64) {
    restart_all_boxes(cluster, radio_delay_s).await;
    sleep_seconds(PROMISED_DELAY_S).await;
    assert!(
        cluster.are_catalogs_current(0..BOX_COUNT),
        "catalogs are late with radio_delay_s {radio_delay_s}"
    );
    sleep_seconds(60).await;
    let packets_per_s = cluster.count_packets_during(30).await / 30;
    assert!(packets_per_s < 50, "packets_per_s is {packets_per_s}");
}

#[test]
fn catalogs_are_current_after_a_power_cut_with_late_radios_or_path_discovery() {
    run_simulation(async {
        let mut cluster = start_cluster().await;
        check_recovery(&mut cluster, 12).await;
        (cluster.network).enable_path_discovery(HwmpConfig::PRESCRIBED);
        check_recovery(&mut cluster, 0).await;
        check_recovery(&mut cluster, 12).await;
    });
}

/// Most floods look for neighbors that have yet to boot, or stay off.
#[test]
fn staggered_boots_with_dead_boxes_cause_few_path_discoveries() {
    run_simulation(async {
        let mut cluster = start_cluster().await;
        (cluster.network).enable_path_discovery(HwmpConfig::PRESCRIBED);
        (0..BOX_COUNT).for_each(|index| cluster.network.power_off_node(index));
        sleep_seconds(10).await;
        let mut boxes = Vec::from_iter(1..BOX_COUNT);
        boxes.shuffle(&mut StdRng::seed_from_u64(1));
        boxes.truncate(BOX_COUNT - BOX_COUNT / 20 - 1);
        boxes.push(0);
        cluster.network.take_counters();
        for index in &boxes {
            cluster.start_nodes([*index]).await;
            sleep(Duration::from_secs(30) / boxes.len() as u32).await;
        }
        sleep_seconds(PROMISED_DELAY_S).await;
        for index in &boxes {
            let mut holders = cluster.list_neighbors(*index);
            holders.retain(|holder| boxes.contains(holder));
            for holder in holders {
                let key = cluster.nodes[holder].store.list_blocks()[0].id.key;
                assert!(
                    cluster.is_in_catalog(*index, holder, &key),
                    "box {index} lacks the block of {holder}"
                );
            }
        }
        let boot_flood_count = cluster.network.take_counters().path_floods;
        sleep_seconds(30).await;
        cluster.network.take_counters();
        sleep_seconds(60).await;
        let later_flood_count = cluster.network.take_counters().path_floods;
        println!("flood counts are {boot_flood_count} and {later_flood_count}");
        // Per minute, 7 floods of each of 600 boxes fill the channel.
        assert!(boot_flood_count < 12 * BOX_COUNT as u64);
        assert!(later_flood_count < 5 * BOX_COUNT as u64);
    });
}

/// By then, each box is asking all members.
#[test]
fn path_discovery_ends_soon_if_radios_are_25_s_late() {
    run_simulation(async {
        let mut cluster = start_cluster().await;
        (cluster.network).enable_path_discovery(HwmpConfig::PRESCRIBED);
        restart_all_boxes(&mut cluster, 25).await;
        sleep_seconds(20).await;
        cluster.network.take_counters();
        sleep_seconds(10).await;
        let floods_per_s = cluster.network.take_counters().path_floods / 10;
        println!("floods_per_s is {floods_per_s}");
        // About 70 fill the channel.
        assert!(floods_per_s < 25);
    });
}

/// If all boxes sent to distant members continuously, late radios would be blocked from the start.
#[test]
fn box_that_has_heard_nobody_contacts_distant_members_only_in_bursts() {
    const SILENT: usize = 55;
    run_simulation(async {
        let mut cluster = start_cluster().await;
        let neighbors = cluster.list_neighbors(SILENT);
        cluster.start_nodes([SILENT]).await;
        let (arrivals, start_time) = (Arc::new(Mutex::new(Vec::new())), Instant::now());
        let filter_arrivals = arrivals.clone();
        cluster.network.set_packet_filter(move |packet| {
            if packet.source == SILENT && !neighbors.contains(&packet.destination) {
                (filter_arrivals.lock()).push((start_time.elapsed().as_secs(), packet.destination));
            }
            packet.source != SILENT && packet.destination != SILENT
        });
        sleep_seconds(30).await;
        let (seconds, destinations): (BTreeSet<_>, BTreeSet<_>) =
            arrivals.lock().iter().copied().unzip();
        let distant_count = BOX_COUNT - 1 - cluster.list_neighbors(SILENT).len();
        println!(
            "{} of {distant_count} boxes were reached in the seconds {seconds:?}",
            destinations.len()
        );
        assert!(seconds.len() <= 6);
        // The links lose some of the single attempts.
        assert!(4 * destinations.len() > 3 * distant_count);
    });
}

#[test]
fn revocation_takes_about_one_path_discovery_per_box() {
    run_simulation(async {
        let cluster = start_cluster().await;
        sleep_seconds(120).await;
        (cluster.network).enable_path_discovery(HwmpConfig::PRESCRIBED);
        let revoked_id = KeyPair::from_seed([9; 32]).public_key();
        let change = create_operator().sign_revocation(revoked_id).unwrap();
        (cluster.nodes[0].mesh.submit_change(&change.encoded).await).unwrap();
        sleep_seconds(15).await;
        assert!((cluster.nodes.iter()).all(|node| node.mesh.is_revoked(&revoked_id)));
        let flood_count = cluster.network.get_counters().path_floods;
        println!("flood_count is {flood_count}");
        assert!(flood_count < 2 * BOX_COUNT as u64);
    });
}

#[test]
fn starting_box_soon_contacts_its_last_running_neighbors() {
    let config = LinkConfig {
        loss: 0.0,
        ..LinkConfig::building(BOX_COUNT)
    };
    // The rest of the promised 30 s is for retransmissions.
    check_last_running_neighbors(config, 18);
}

#[test]
fn starting_box_contacts_its_last_running_neighbors_in_time_despite_loss() {
    check_last_running_neighbors(LinkConfig::building(BOX_COUNT), PROMISED_DELAY_S);
}

#[test]
fn starting_box_soon_contacts_its_last_running_neighbors_despite_loss() {
    check_last_running_neighbors(LinkConfig::building(BOX_COUNT), 18);
}

fn check_last_running_neighbors(config: LinkConfig, timeout_s: u64) {
    run_simulation(async {
        let mut cluster = start_cluster_with(config).await;
        for index in (5..BOX_COUNT).step_by(25) {
            let neighbors = cluster.list_neighbors(index);
            let farthest = neighbors[neighbors.len() - 1];
            // The box that confirms the revocations is a direct peer in every other round.
            let third = neighbors[index % 2 * (neighbors.len() - 2)];
            let side = vec![index, farthest, third];
            cluster.network.apply_fault(&LinkFault::Partition(side));
            cluster.start_nodes([index]).await;
            let key = cluster.nodes[farthest].store.list_blocks()[0].id.key;
            let is_listed = || cluster.is_in_catalog(index, farthest, &key);
            let delay = cluster.wait_until(timeout_s, is_listed).await;
            println!("box {index} had the summary after {delay:?}");
            cluster.network.apply_fault(&LinkFault::Heal);
        }
    });
}

/// Their radios work by the time of the burst, and discover one of its destinations a second.
#[test]
fn catalogs_are_current_after_a_burst_to_all_members() {
    run_simulation(async {
        let mut cluster = start_cluster().await;
        (cluster.network).enable_path_discovery(HwmpConfig::PRESCRIBED);
        (cluster.network).set_packet_filter(|packet| packet.destination % 20 != 19);
        let boxes = Vec::from_iter((19..BOX_COUNT).step_by(20));
        cluster.start_nodes(boxes.clone()).await;
        (cluster.network).apply_fault(&LinkFault::PowerOff(boxes.clone()));
        sleep_seconds(15).await;
        cluster.network.apply_fault(&LinkFault::PowerOn(boxes));
        sleep_seconds(12).await;
        cluster.network.set_packet_filter(|_| true);
        sleep_seconds(PROMISED_DELAY_S).await;
        let is_current = cluster.are_catalogs_current(0..BOX_COUNT);
        assert!(is_current, "catalogs are late");
    });
}

#[test]
fn path_discovery_is_paced_after_an_outage_of_all_radios() {
    run_simulation(async {
        let cluster = start_cluster().await;
        (cluster.network).enable_path_discovery(HwmpConfig::PRESCRIBED);
        let boxes = Vec::from_iter(0..BOX_COUNT);
        (cluster.network).apply_fault(&LinkFault::PowerOff(boxes.clone()));
        sleep_seconds(50).await;
        cluster.network.apply_fault(&LinkFault::PowerOn(boxes));
        cluster.network.take_counters();
        sleep_seconds(10).await;
        let floods_per_s = cluster.network.take_counters().path_floods / 10;
        // About 70 fill the channel.
        assert!(floods_per_s < 90, "too many floods: {floods_per_s}/s");
    });
}

/// The pacing of first contacts left six attempts within the deadline (P641).
#[test]
fn starting_box_gets_the_summary_of_a_neighbor_that_misses_its_first_ten_packets() {
    run_simulation(async {
        let mut cluster = start_cluster().await;
        sleep_seconds(120).await;
        // One slow response suffices for the pacing.
        cluster
            .network
            .set_delivery_faults(kvmesh_sim::DeliveryFaults {
                duplicate_share: 0.0,
                reorder_share: 0.1,
                max_delay: Duration::from_millis(200),
            });
        let (index, farthest) = (5, *cluster.list_neighbors(5).last().unwrap());
        let packet_count = std::sync::atomic::AtomicU32::new(0);
        cluster.network.set_packet_filter(move |packet| {
            (packet.source, packet.destination) != (index, farthest)
                || packet_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) >= 10
        });
        cluster.start_nodes([index]).await;
        let key = cluster.nodes[farthest].store.list_blocks()[0].id.key;
        let is_listed = || cluster.is_in_catalog(index, farthest, &key);
        cluster.wait_until(PROMISED_DELAY_S, is_listed).await;
    });
}
