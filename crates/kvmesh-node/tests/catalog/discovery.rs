use std::collections::BTreeMap;
use std::sync::Arc;

use kvmesh_core::codec::encode_versioned;
use kvmesh_core::digest::Fingerprint;
use kvmesh_net::transport::Service;
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};
use parking_lot::Mutex;

use crate::cluster::{Cluster, PROMISED_DELAY_S, sleep_seconds};

#[test]
fn three_boxes_become_neighbors_within_seconds() {
    run_simulation(async {
        let mut cluster = Cluster::new(LinkConfig::flat(3), 24);
        cluster.start_nodes(0..3).await;
        cluster
            .wait_until(5, || {
                (0..3).all(|index| cluster.list_neighbors(index).len() == 2)
            })
            .await;
    });
}

#[test]
fn neighbors_are_near_symmetric_and_bounded() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::building(80), 8).await;
        assert_eq!(cluster.list_asymmetric_pairs(), []);
        let mut total_airtime_s = 0.0;
        let mut neighbor_count = 0;
        for index in 0..80 {
            let neighbors = cluster.list_neighbors(index);
            assert!(
                (3..=9).contains(&neighbors.len()),
                "box {index} has {neighbors:?}"
            );
            neighbor_count += neighbors.len();
            total_airtime_s += neighbors
                .iter()
                .map(|peer| cluster.compute_airtime_s(index, *peer))
                .sum::<f64>();
        }
        // Adjacent boxes are 2 ms apart, and a random pair about 10 ms.
        let mean_airtime_s = total_airtime_s / neighbor_count as f64;
        assert!(
            mean_airtime_s < 0.0035,
            "mean_airtime_s is {mean_airtime_s}"
        );
    });
}

#[test]
fn measured_goodput_follows_the_link_rate() {
    for mbps in [0.5, 2.0, 8.0] {
        run_simulation(async {
            let config = LinkConfig {
                link_mbps: [mbps; 2],
                ..LinkConfig::flat(2)
            };
            let cluster = Cluster::start(config, 24).await;
            for node in &cluster.nodes {
                let share = node.neighbors.get_neighbors()[0].path.bytes_per_s / (mbps * 125_000.0);
                assert!(
                    (0.7..1.0).contains(&share),
                    "share is {share} at {mbps} Mbps"
                );
            }
        });
    }
}

#[test]
fn boxes_prefer_their_own_fingerprint() {
    run_simulation(async {
        let mut cluster = Cluster::new(LinkConfig::flat(24), 4);
        for index in (1..24).step_by(2) {
            cluster.fingerprints[index] = Fingerprint([1; 32]);
        }
        cluster.start_nodes(0..24).await;
        cluster.wait_until_settled(120).await;
        let count_mismatches = |index: usize| {
            cluster
                .list_neighbors(index)
                .iter()
                .filter(|peer| *peer % 2 != index % 2)
                .count()
        };
        let mismatch_count: usize = (0..24).map(count_mismatches).sum();
        assert!(
            mismatch_count <= 8,
            "mismatch_count is {mismatch_count} of 96"
        );
    });
}

#[test]
fn slow_late_joiner_gets_neighbors_in_a_full_mesh() {
    run_simulation(async {
        let mut cluster = Cluster::new(LinkConfig::flat(21), 6);
        cluster.start_nodes(0..20).await;
        cluster.wait_until_settled(120).await;
        let fault = LinkFault::Degrade {
            nodes: vec![20],
            mbps: 0.5,
            loss: 0.0,
            corruption: 0.0,
        };
        cluster.network.apply_fault(&fault);
        cluster.start_nodes([20]).await;
        cluster
            .wait_until(60, || cluster.list_neighbors(20).len() >= 2)
            .await;
        sleep_seconds(30).await;
        assert_eq!(cluster.list_asymmetric_pairs(), []);
    });
}

#[test]
fn restart_restores_neighbors_and_position_without_probes() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::building(30), 8).await;
        let describe_node = |cluster: &Cluster| {
            let neighbors = &cluster.nodes[7].neighbors;
            (neighbors.get_neighbors(), neighbors.get_position())
        };
        let expected = describe_node(&cluster);
        cluster.network.power_off_node(7);
        cluster.network.take_counters();
        cluster.start_nodes([7]).await;
        assert_eq!(describe_node(&cluster), expected);
        sleep_seconds(120).await;
        assert_eq!(describe_node(&cluster), expected);
        let sent_bytes = cluster.network.take_counters().nodes[7].sent[0].bytes;
        assert!(sent_bytes < 15_000, "sent_bytes is {sent_bytes}");
    });
}

#[test]
fn damaged_state_file_causes_a_new_search() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 24).await;
        cluster.network.kill_node(2);
        let disk = cluster.network.get_disk(2);
        let mut content = disk.get_file("state/neighbors").unwrap().to_vec();
        content[40] ^= 1;
        disk.set_file("state/neighbors", content.into());
        cluster.start_nodes([2]).await;
        assert!(cluster.list_neighbors(2).is_empty());
        cluster
            .wait_until(10, || cluster.list_neighbors(2).len() == 5)
            .await;
        assert_eq!(cluster.list_asymmetric_pairs(), []);
    });
}

#[test]
fn box_that_lost_its_member_list_still_reaches_its_neighbors() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 24).await;
        let key = cluster.save_blocks(2, 0..1, None).await[0];
        // The join address is down, and no other box knows that node 1 restarts.
        cluster.network.kill_node(0);
        sleep_seconds(60).await;
        cluster.network.kill_node(1);
        let disk = cluster.network.get_disk(1);
        let is_other_file = |path: &String| !path.starts_with("state/neighbor");
        (disk.list_paths("").into_iter().filter(is_other_file))
            .for_each(|path| disk.delete_files(&path));
        cluster.start_nodes([1]).await;
        (cluster.wait_until(PROMISED_DELAY_S, || cluster.is_in_catalog(1, 2, &key))).await;
    });
}

#[test]
fn dead_neighbor_is_dropped_after_hours() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 24).await;
        cluster.network.kill_node(2);
        cluster.nodes[0]
            .neighbors
            .report_timeout(&cluster.get_id(2));
        sleep_seconds(3600).await;
        assert_eq!(cluster.list_neighbors(0).len(), 2);
        assert!(!cluster.nodes[0].neighbors.is_reachable(&cluster.get_id(2)));
        sleep_seconds(6 * 3600).await;
        assert_eq!(cluster.list_neighbors(0), [1]);
    });
}

#[test]
fn member_that_keeps_sending_measurements_causes_few_flash_writes() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(2), 24).await;
        let disk = cluster.network.get_disk(0);
        let mut written_bytes = 0;
        for round in 0..1200_u32 {
            if round == 600 {
                written_bytes = disk.get_written_bytes();
            }
            // `Message::Link` with an ever shorter probe time.
            let link = encode_versioned(1, &(2_u8, 1500 - round, None::<u32>, false));
            let transport = cluster.nodes[1].mesh.transport();
            transport.send(cluster.get_id(0), Service::Neighbors, &link);
            sleep_seconds(3).await;
        }
        let file_bytes = disk.get_file("state/neighbors").unwrap().len() as u64;
        let save_count = (disk.get_written_bytes() - written_bytes) / file_bytes;
        assert!(
            (1..=8).contains(&save_count),
            "save_count is {save_count} in 1,800 s"
        );
    });
}

#[test]
fn boxes_that_change_their_model_find_each_other_without_a_search() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(60), 6).await;
        (10..13).for_each(|index| cluster.fingerprints[index] = Fingerprint([1; 32]));
        let list_measured_peers = |cluster: &Cluster| -> Vec<usize> {
            let get_path = |index| cluster.nodes[10].neighbors.get_path(&cluster.get_id(index));
            let indexes = (0..10).chain(13..60);
            indexes.filter(|index| get_path(*index).is_some()).collect()
        };
        let mut expected_peers = list_measured_peers(&cluster);
        // A box that replaces a neighbor can measure box 10, and tells it the result.
        let first_senders = Arc::new(Mutex::new(BTreeMap::new()));
        let senders = first_senders.clone();
        cluster.network.set_packet_filter(move |packet| {
            match (packet.source, packet.destination) {
                (10, peer) | (peer, 10) => _ = senders.lock().entry(peer).or_insert(packet.source),
                _ => {}
            }
            true
        });
        cluster.start_nodes(10..13).await;
        sleep_seconds(120).await;
        let neighbors = cluster.list_neighbors(10);
        assert!(
            neighbors.contains(&11) && neighbors.contains(&12),
            "neighbors are {neighbors:?}"
        );
        let mut actual_peers = list_measured_peers(&cluster);
        let first_senders = first_senders.lock();
        for peers in [&mut actual_peers, &mut expected_peers] {
            peers.retain(|peer| first_senders.get(peer) != Some(peer));
        }
        assert_eq!(actual_peers, expected_peers);
    });
}

#[test]
fn neighbors_return_soon_after_an_outage_of_eight_hours() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(8), 24).await;
        cluster.network.set_packet_filter(|_| false);
        for index in 0..8 {
            cluster.save_blocks(index, 0..1, None).await;
        }
        sleep_seconds(8 * 3600 + 600).await;
        assert_eq!(cluster.list_neighbors(0).len(), 0);
        cluster.network.set_packet_filter(|_| true);
        let has_all_neighbors = |index| cluster.list_neighbors(index).len() == 7;
        (cluster.wait_until(120, || (0..8).all(has_all_neighbors))).await;
    });
}
