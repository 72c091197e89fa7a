//! The faults under which catalogs were late: lossy paths, congestion and restarts.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use kvmesh_core::key::BlockKey;
use kvmesh_core::trace::Event;
use kvmesh_sim::{DeliveryFaults, DiskFaults, LinkConfig, LinkFault, run_simulation};
use tokio::time::sleep;

use crate::cluster::{Cluster, PROMISED_DELAY_S, sleep_seconds};

fn degrade_all_links(cluster: &Cluster, mbps: f64, loss: f64) {
    cluster.network.apply_fault(&LinkFault::Degrade {
        nodes: (0..cluster.nodes.len()).collect(),
        mbps,
        loss,
        corruption: 0.05,
    });
}

async fn wait_until_current(cluster: &Cluster) {
    let is_current = || cluster.are_catalogs_current(0..cluster.nodes.len());
    cluster.wait_until(PROMISED_DELAY_S, is_current).await;
}

/// The longest paths have five hops, and deliver a quarter of the packets.
#[test]
fn deltas_and_snapshots_cross_several_lossy_hops() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::building(20), 24).await;
        degrade_all_links(&cluster, 8.0, 0.2);
        for round in 0..20 {
            let index = round as usize;
            cluster.save_blocks(index, round..round + 1, None).await;
            wait_until_current(&cluster).await;
            sleep_seconds(60).await;
            cluster.start_nodes([index]).await;
            wait_until_current(&cluster).await;
            sleep_seconds(60).await;
        }
    });
}

#[test]
fn retransmissions_do_not_congest_slow_links_after_a_power_cut() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::building(22), 24).await;
        for index in 0..22 {
            cluster.save_blocks(index, 0..5, None).await;
        }
        degrade_all_links(&cluster, 0.5, 0.0);
        (0..22).for_each(|index| cluster.network.power_off_node(index));
        sleep_seconds(10).await;
        cluster.start_nodes(0..22).await;
        let is_current = || cluster.are_catalogs_current(0..22);
        let delay = cluster.wait_until(2 * PROMISED_DELAY_S, is_current).await;
        println!("catalogs were current after {delay:?}");
        sleep_seconds(120).await;
        let packet_count = cluster.count_packets_during(60).await;
        assert!(packet_count < 30, "packet_count is {packet_count} in 60 s");
    });
}

/// The requester has had its response, and discards the one that the new process sends.
#[test]
fn request_that_is_repeated_to_a_restarted_box_does_not_replace_its_first_exchange() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 24).await;
        cluster.network.set_delivery_faults(DeliveryFaults {
            duplicate_share: 1.0,
            reorder_share: 0.0,
            max_delay: Duration::from_millis(300),
        });
        for round in 0..30 {
            let keys = cluster.save_blocks(0, round..round + 1, None).await;
            while !cluster.is_in_catalog(1, 0, &keys[0]) {
                sleep(Duration::from_millis(10)).await;
            }
            cluster.start_nodes([1]).await;
            wait_until_current(&cluster).await;
            sleep_seconds(100).await;
        }
    });
}

#[test]
fn large_store_is_advertised_in_time_after_a_restart() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 24).await;
        cluster.save_blocks(0, 0..1800, None).await;
        // Reading all blocks takes 18 s.
        cluster.network.get_disk(0).set_faults(DiskFaults {
            latency: Duration::from_millis(10),
            ..DiskFaults::default()
        });
        cluster.start_nodes(0..3).await;
        wait_until_current(&cluster).await;
    });
}

#[test]
fn wiped_box_that_regains_its_neighbors_does_not_search() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(40), 6).await;
        let mut expected = cluster.list_neighbors(2);
        cluster.network.kill_node(2);
        cluster.network.get_disk(2).delete_files("state/");
        for &index in &expected[1..] {
            cluster.save_blocks(index, 0..1, None).await;
        }
        sleep_seconds(60).await;
        cluster.network.take_counters();
        cluster.start_nodes([2]).await;
        sleep_seconds(120).await;
        let sent_bytes = cluster.network.take_counters().nodes[2].sent[0].bytes;
        assert!(sent_bytes < 20_000, "sent_bytes is {sent_bytes}");

        // The neighbor that had not noticed the outage returns with its next update.
        let keys = cluster.save_blocks(expected[0], 0..1, None).await;
        let has_update = || cluster.is_in_catalog(2, expected[0], &keys[0]);
        cluster.wait_until(PROMISED_DELAY_S, has_update).await;
        let mut actual = cluster.list_neighbors(2);
        actual.sort_unstable();
        expected.sort_unstable();
        assert_eq!(actual, expected);
    });
}

/// No other box is reachable, so none can download the others' addresses with the member list.
#[test]
fn neighbors_that_lost_their_records_exchange_summaries() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(20), 24).await;
        let group = [7, 8, 9];
        (cluster.network).apply_fault(&LinkFault::Partition(group.to_vec()));
        for round in 0..2 {
            for index in group {
                cluster.network.kill_node(index);
                cluster.network.get_disk(index).delete_files("records/");
            }
            cluster.start_nodes(group).await;
            let keys = cluster.save_blocks(7, round..round + 1, None).await;
            let has_update = || cluster.is_in_catalog(8, 7, &keys[0]);
            cluster.wait_until(PROMISED_DELAY_S, has_update).await;
        }
    });
}

#[test]
fn both_boxes_of_a_mesh_of_two_get_catalogs_after_a_power_cut() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(2), 24).await;
        (0..2).for_each(|index| cluster.network.power_off_node(index));
        cluster.start_nodes([0, 1]).await;
        for (holder, receiver) in [(0, 1), (1, 0)] {
            let keys = cluster.save_blocks(holder, 0..1, None).await;
            let has_update = || cluster.is_in_catalog(receiver, holder, &keys[0]);
            cluster.wait_until(PROMISED_DELAY_S, has_update).await;
        }
    });
}

#[test]
fn one_way_loss_stays_within_the_packet_budget() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(60), 24).await;
        cluster
            .network
            .set_packet_filter(|packet| packet.source % 5 != 4);
        let count_sent_packets = || -> u64 {
            let transports = cluster.nodes.iter().map(|node| node.mesh.transport());
            transports
                .map(|transport| transport.get_traffic().control.sent_packets)
                .sum()
        };
        let initial_count = count_sent_packets();
        for index in 0..60 {
            cluster.save_blocks(index, 0..1, None).await;
        }
        sleep_seconds(300).await;
        let packets_per_s = (count_sent_packets() - initial_count) / 300;
        println!("{packets_per_s} packets/s");
        // 415 with retries at the full rate.
        assert!(packets_per_s < 250, "too many packets");
        cluster.network.set_packet_filter(|_| true);
        wait_until_current(&cluster).await;
    });
}

/// Box 0 has 1,000 blocks, and needs 100 s to verify them after the next start.
async fn start_cluster_with_a_slow_card() -> (Cluster, Vec<BlockKey>) {
    let cluster = Cluster::start(LinkConfig::flat(3), 24).await;
    let keys = cluster.save_blocks(0, 0..1000, None).await;
    sleep_seconds(1000).await;
    (cluster, keys)
}

async fn restart_with_a_slow_card(cluster: &mut Cluster, indexes: Range<usize>) {
    cluster.start_nodes(indexes).await;
    cluster.network.get_disk(0).set_faults(DiskFaults {
        latency: Duration::from_millis(100),
        ..DiskFaults::default()
    });
}

#[test]
fn catalog_keeps_the_blocks_of_a_restarted_box_until_it_has_verified_them() {
    run_simulation(async {
        let (mut cluster, mut keys) = start_cluster_with_a_slow_card().await;
        let lost_keys = cluster.save_blocks(0, 1000..1010, None).await;
        wait_until_current(&cluster).await;
        for key in &lost_keys {
            cluster.nodes[0].store.remove(key).await;
        }
        // The second start interrupts the verification of the first.
        for token in 2000..2002 {
            restart_with_a_slow_card(&mut cluster, 0..1).await;
            sleep_seconds(10).await;
            assert!(
                keys[..1000]
                    .iter()
                    .all(|key| cluster.is_in_catalog(1, 0, key))
            );
            keys.extend(cluster.save_blocks(0, token..token + 1, None).await);
            wait_until_current(&cluster).await;
        }
        cluster.nodes[0].store.wait_until_verified().await;
        sleep_seconds(PROMISED_DELAY_S).await;
        assert!(cluster.are_catalogs_current(0..3));
        assert!(!lost_keys.iter().any(|key| cluster.is_in_catalog(1, 0, key)));
    });
}

#[test]
fn blocks_that_no_neighbor_has_saved_in_its_catalog_are_verified_first_after_a_power_cut() {
    run_simulation(async {
        let (mut cluster, _) = start_cluster_with_a_slow_card().await;
        cluster.save_blocks(0, 1000..1100, None).await;
        (0..3).for_each(|index| cluster.network.power_off_node(index));
        restart_with_a_slow_card(&mut cluster, 0..3).await;
        wait_until_current(&cluster).await;
    });
}

#[test]
fn only_a_neighbor_without_a_stale_summary_gets_the_batches_of_old_blocks() {
    run_simulation(async {
        let (mut cluster, keys) = start_cluster_with_a_slow_card().await;
        cluster.network.power_off_node(2);
        cluster.network.get_disk(2).delete_files("state/catalog");
        restart_with_a_slow_card(&mut cluster, 0..3).await;
        sleep_seconds(15).await;
        cluster.network.take_events();
        sleep_seconds(35).await;
        let receivers: BTreeSet<_> = (cluster.network.take_events().iter())
            .filter(|traced| matches!(traced.event, Event::SummaryUpdated { .. }))
            .map(|traced| traced.node)
            .collect();
        assert_eq!(receivers, [2].into());
        let listed_keys = keys.iter().filter(|key| cluster.is_in_catalog(2, 0, key));
        assert!(listed_keys.count() > 350);
    });
}

/// The complete summary reaches the neighbors in responses, so the holder does not learn that they
/// have dropped the stale one.
#[test]
fn lost_block_that_is_saved_again_after_the_verification_is_advertised_in_time() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(80), 4).await;
        cluster.save_blocks(0, 0..101, None).await;
        sleep_seconds(1000).await;
        let key = cluster.save_blocks(0, 100..101, None).await[0];
        cluster.nodes[0].store.remove(&key).await;
        restart_with_a_slow_card(&mut cluster, 0..1).await;
        cluster.nodes[0].store.wait_until_verified().await;
        sleep_seconds(7).await;
        let neighbors = cluster.list_neighbors(0);
        for &index in &neighbors {
            cluster.save_blocks(index, 200..201, None).await;
        }
        sleep_seconds(3).await;
        let is_listed = |index: &usize| cluster.is_in_catalog(*index, 0, &key);
        assert!(!neighbors.iter().any(is_listed));
        cluster.save_blocks(0, 100..101, None).await;
        (cluster.wait_until(10, || neighbors.iter().all(is_listed))).await;
    });
}

#[test]
fn catalog_recovers_from_the_replayed_summary_of_an_earlier_process() {
    run_simulation(async {
        let mut cluster = Cluster::new(LinkConfig::flat(4), 24);
        cluster.start_nodes(0..3).await;
        sleep_seconds(120).await;
        let initiations = std::sync::Arc::new(parking_lot::Mutex::new(Vec::new()));
        let filter_initiations = initiations.clone();
        // Without a session, each attempt of the summary is an initiation.
        cluster.network.set_packet_filter(move |packet| {
            if packet.source == 0 && packet.destination == 1 {
                let is_summary = packet.label == kvmesh_net::transport::Service::Summaries as u8;
                (filter_initiations.lock()).extend(is_summary.then(|| packet.payload.clone()));
            }
            packet.source + packet.destination != 1
        });
        cluster.start_nodes([0]).await;
        sleep_seconds(10).await;
        cluster.network.set_packet_filter(|_| true);
        cluster.start_nodes([0, 1]).await;
        let key = cluster.save_blocks(0, 0..1, None).await[0];
        sleep_seconds(120).await;
        assert!(cluster.is_in_catalog(1, 0, &key));

        let socket = cluster.network.start_node(3).socket;
        let initiation = initiations.lock()[0].clone();
        socket.send(kvmesh_sim::get_node_address(1), initiation);
        sleep_seconds(1).await;
        assert!(
            !cluster.is_in_catalog(1, 0, &key),
            "the replay had no effect"
        );
        (cluster.wait_until(90, || cluster.is_in_catalog(1, 0, &key))).await;
    });
}

/// The holder needs 50 s to verify its blocks (P6).
#[test]
fn restarted_box_copies_the_stale_summary_of_a_verifying_neighbor_from_a_third_box() {
    const HOLDER: usize = 1;
    const RECEIVER: usize = 2;
    for has_saved_catalog in [false, true] {
        run_simulation(async {
            let mut cluster = Cluster::start(LinkConfig::flat(4), 3).await;
            let mut keys = cluster.save_blocks(HOLDER, 0..1, None).await;
            sleep_seconds(400).await;
            keys.extend(cluster.save_blocks(HOLDER, 1..1000, None).await);
            sleep_seconds(PROMISED_DELAY_S).await;
            cluster.network.power_off_node(RECEIVER);
            if !has_saved_catalog {
                let disk = cluster.network.get_disk(RECEIVER);
                disk.delete_files("state/catalog");
            }
            cluster.network.get_disk(HOLDER).set_faults(DiskFaults {
                latency: Duration::from_millis(50),
                ..DiskFaults::default()
            });
            cluster.start_nodes([HOLDER, RECEIVER]).await;
            let has_all_keys =
                || (keys.iter()).all(|key| cluster.is_in_catalog(RECEIVER, HOLDER, key));
            cluster.wait_until(PROMISED_DELAY_S, has_all_keys).await;
        });
    }
}

/// In the batch at 20 s, they would make all boxes send large snapshots at once (P171).
#[test]
fn blocks_from_just_before_a_power_cut_are_advertised_as_soon_as_they_are_verified() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 24).await;
        cluster.save_blocks(0, 0..800, None).await;
        sleep_seconds(1200).await;
        let new_keys = cluster.save_blocks(0, 800..900, None).await;
        (0..3).for_each(|index| cluster.network.power_off_node(index));
        cluster.start_nodes(0..3).await;
        // The new blocks take 5 s.
        cluster.network.get_disk(0).set_faults(DiskFaults {
            latency: Duration::from_millis(50),
            ..DiskFaults::default()
        });
        let has_new_keys = || (new_keys.iter()).all(|key| cluster.is_in_catalog(1, 0, key));
        cluster.wait_until(12, has_new_keys).await;
        assert!(cluster.are_catalogs_current(0..3));
    });
}

#[test]
fn box_copies_a_stale_summary_from_a_box_that_is_not_its_neighbor() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(20), 3).await;
        let is_in_triangle = |receiver: usize, holder: usize| {
            let neighbors = cluster.list_neighbors(receiver);
            (cluster.list_neighbors(holder).iter()).any(|index| neighbors.contains(index))
        };
        let (receiver, holder) = (1..20)
            .flat_map(|index| std::iter::repeat(index).zip(cluster.list_neighbors(index)))
            .find(|(receiver, holder)| !is_in_triangle(*receiver, *holder))
            .unwrap();
        let keys = cluster.save_blocks(holder, 0..1000, None).await;
        sleep_seconds(PROMISED_DELAY_S).await;
        cluster.network.get_disk(holder).set_faults(DiskFaults {
            latency: Duration::from_millis(50),
            ..DiskFaults::default()
        });
        cluster.network.power_off_node(receiver);
        let disk = cluster.network.get_disk(receiver);
        disk.delete_files("state/catalog");
        cluster.start_nodes([holder, receiver]).await;
        let has_all_keys = || (keys.iter()).all(|key| cluster.is_in_catalog(receiver, holder, key));
        cluster.wait_until(PROMISED_DELAY_S, has_all_keys).await;
    });
}

/// Without damage, the complete summary of this mesh may take 80 s (P422).
#[test]
fn damaged_block_leaves_the_catalogs_as_soon_as_a_restart_has_verified_the_cache() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(80), 4).await;
        let mut keys = Vec::new();
        for holder in 0..4 {
            keys.push(cluster.save_blocks(holder, 0..101, None).await);
        }
        sleep_seconds(1000).await;
        for (holder, keys) in keys.iter().enumerate() {
            let disk = cluster.network.get_disk(holder);
            disk.set_file(&disk.list_paths("blocks/")[0], "damaged".into());
            cluster.start_nodes([holder]).await;
            disk.set_faults(DiskFaults {
                latency: Duration::from_millis(100),
                ..DiskFaults::default()
            });
            cluster.nodes[holder].store.wait_until_verified().await;
            sleep_seconds(10).await;
            for index in cluster.list_neighbors(holder) {
                let is_listed = |key: &&BlockKey| cluster.is_in_catalog(index, holder, key);
                assert_eq!(keys.iter().filter(is_listed).count(), 100);
            }
        }
    });
}

/// No neighbor has an update, so none contacts the wiped box by itself.
#[test]
fn wiped_box_gets_its_measurements_back_from_its_former_neighbors() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::building(100), 24).await;
        let probe_count = std::sync::Arc::new(parking_lot::Mutex::new(0));
        let (mut former_count, mut regained_count) = (0, 0);
        for index in [11, 45, 78] {
            let former_neighbors = cluster.list_neighbors(index);
            cluster.network.kill_node(index);
            cluster.network.get_disk(index).delete_files("state/");
            let filter_count = probe_count.clone();
            cluster.network.set_packet_filter(move |packet| {
                let is_probe = packet.label == kvmesh_net::transport::Service::Neighbors as u8
                    && packet.payload.len() > 1000;
                *filter_count.lock() += usize::from(is_probe && packet.source == index);
                true
            });
            cluster.start_nodes([index]).await;
            sleep_seconds(120).await;
            let neighbors = cluster.list_neighbors(index);
            former_count += former_neighbors.len();
            regained_count += former_neighbors
                .iter()
                .filter(|id| neighbors.contains(id))
                .count();
        }
        let probe_count = *probe_count.lock();
        println!(
            "{probe_count} large probes regained {regained_count} of {former_count} neighbors"
        );
        // A search takes at least one for each neighbor.
        assert!(probe_count < former_count);
        assert!(4 * regained_count >= 3 * former_count);
    });
}
