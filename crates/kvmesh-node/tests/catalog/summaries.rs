use std::time::Duration;

use kvmesh_core::key::PrivateSalt;
use kvmesh_sim::{DeliveryFaults, DiskFaults, LinkConfig, LinkFault, run_simulation};

use crate::cluster::{Cluster, PROMISED_DELAY_S, sleep_seconds};

async fn save_on_all_nodes(cluster: &Cluster, round: u32) {
    for index in 0..cluster.nodes.len() {
        let first_token = round * 10_000 + index as u32 * 5;
        cluster
            .save_blocks(index, first_token..first_token + 5, None)
            .await;
    }
}

#[test]
fn additions_and_removals_cost_one_exchange_per_neighbor() {
    run_simulation(async {
        let cluster = Cluster::start(
            LinkConfig {
                loss: 0.0,
                ..LinkConfig::flat(5)
            },
            24,
        )
        .await;
        let keys = cluster.save_blocks(0, 0..5, None).await;
        assert_eq!(cluster.count_packets_during(PROMISED_DELAY_S).await, 2 * 4);
        assert!(cluster.are_catalogs_current(0..5));
        cluster.nodes[0].store.remove(&keys[0]).await;
        assert_eq!(cluster.count_packets_during(PROMISED_DELAY_S).await, 2 * 4);
        assert!((1..5).all(|index| !cluster.is_in_catalog(index, 0, &keys[0])));
    });
}

#[test]
fn private_blocks_cause_no_traffic() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 24).await;
        let private_keys = cluster
            .save_blocks(0, 0..5, Some(&PrivateSalt([9; 32])))
            .await;
        assert_eq!(cluster.count_packets_during(60).await, 0);
        let shared_keys = cluster.save_blocks(0, 5..6, None).await;
        cluster
            .wait_until(PROMISED_DELAY_S, || {
                cluster.is_in_catalog(1, 0, &shared_keys[0])
            })
            .await;
        assert!(
            private_keys
                .iter()
                .all(|key| !cluster.is_in_catalog(1, 0, key))
        );
    });
}

#[test]
fn catalogs_stay_current_under_loss_duplication_and_reordering() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(10), 24).await;
        let nodes = (0..10).collect();
        cluster.network.apply_fault(&LinkFault::Degrade {
            nodes,
            mbps: 0.5,
            loss: 0.2,
            corruption: 0.05,
        });
        cluster.network.set_delivery_faults(DeliveryFaults {
            duplicate_share: 0.2,
            reorder_share: 0.2,
            max_delay: Duration::from_secs(3),
        });
        // The summaries outgrow a datagram on the way.
        for round in 0..30 {
            for index in 0..10 {
                let first_token = round * 10_000 + index as u32 * 20;
                cluster
                    .save_blocks(index, first_token..first_token + 20, None)
                    .await;
            }
            cluster
                .wait_until(PROMISED_DELAY_S, || cluster.are_catalogs_current(0..10))
                .await;
        }
    });
}

#[test]
fn large_summary_travels_in_parts() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 24).await;
        cluster.save_blocks(0, 0..1000, None).await;
        cluster.save_blocks(1, 1000..2000, None).await;
        cluster
            .wait_until(PROMISED_DELAY_S, || cluster.are_catalogs_current(0..3))
            .await;
        cluster.start_nodes([1]).await;
        cluster
            .wait_until(PROMISED_DELAY_S, || cluster.are_catalogs_current(0..3))
            .await;
        sleep_seconds(60).await;
        cluster.network.take_counters();
        cluster.save_blocks(0, 2000..2001, None).await;
        cluster
            .wait_until(PROMISED_DELAY_S, || cluster.are_catalogs_current(0..3))
            .await;
        let byte_count = cluster.network.take_counters().count_bytes();
        assert!(byte_count < 1000, "a delta took {byte_count} bytes");
    });
}

#[test]
fn catalogs_recover_from_a_partition_and_a_pause() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(16), 24).await;
        cluster
            .network
            .apply_fault(&LinkFault::Partition((0..4).collect()));
        save_on_all_nodes(&cluster, 0).await;
        (12..16).for_each(|index| cluster.network.kill_node(index));
        sleep_seconds(150).await;
        assert!(!cluster.are_catalogs_current(0..12));
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster
            .wait_until(PROMISED_DELAY_S, || cluster.are_catalogs_current(0..12))
            .await;

        cluster.network.pause_node(5);
        for round in 1..4 {
            for index in 0..5 {
                cluster
                    .save_blocks(index, round * 1000..round * 1000 + 5, None)
                    .await;
            }
            sleep_seconds(40).await;
        }
        cluster.network.resume_node(5);
        cluster
            .wait_until(PROMISED_DELAY_S, || cluster.are_catalogs_current(0..12))
            .await;
    });
}

#[test]
fn one_reconnected_neighbor_is_noticed_among_many_dead_ones() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(20), 24).await;
        (2..20).for_each(|index| cluster.network.kill_node(index));
        for (round, outage_s) in [100, 107, 114, 1000].into_iter().enumerate() {
            cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
            cluster
                .save_blocks(0, round as u32..round as u32 + 1, None)
                .await;
            sleep_seconds(outage_s).await;
            cluster.network.apply_fault(&LinkFault::Heal);
            cluster
                .wait_until(PROMISED_DELAY_S, || cluster.are_catalogs_current(0..2))
                .await;
        }
    });
}

#[test]
fn dead_neighbors_cost_little_traffic() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(6), 24).await;
        (1..6).for_each(|index| cluster.network.kill_node(index));
        cluster.save_blocks(0, 0..5, None).await;
        sleep_seconds(300).await;
        let packet_count = cluster.count_packets_during(200).await;
        assert!(
            packet_count < 150,
            "packet_count is {packet_count} in 200 s"
        );
    });
}

#[test]
fn catalogs_recover_from_a_power_cut() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::building(30), 12).await;
        save_on_all_nodes(&cluster, 0).await;
        (0..30).for_each(|index| cluster.network.power_off_node(index));
        cluster.start_nodes(0..30).await;
        cluster
            .wait_until(PROMISED_DELAY_S, || cluster.are_catalogs_current(0..30))
            .await;
    });
}

#[test]
fn wiped_box_withdraws_its_blocks() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 24).await;
        save_on_all_nodes(&cluster, 0).await;
        let key = cluster.nodes[2].store.list_blocks()[0].id.key;
        sleep_seconds(PROMISED_DELAY_S).await;
        assert!(cluster.is_in_catalog(0, 2, &key));
        cluster.network.kill_node(2);
        cluster.network.get_disk(2).delete_files("blocks/");
        cluster.network.get_disk(2).delete_files("state/");
        cluster.start_nodes([2]).await;
        sleep_seconds(PROMISED_DELAY_S).await;
        assert_eq!(cluster.list_neighbors(2).len(), 3);
        assert!(cluster.are_catalogs_current(0..4));
        assert!(!cluster.is_in_catalog(0, 2, &key));
    });
}

#[test]
fn wiped_box_regains_the_neighbors_that_contact_it_before_its_search() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(30), 8).await;
        let expected = cluster.list_neighbors(2);
        cluster.network.kill_node(2);
        cluster.network.get_disk(2).delete_files("state/");
        let keys = cluster.save_blocks(expected[0], 0..1, None).await;
        sleep_seconds(1).await;
        cluster.start_nodes([2]).await;
        cluster
            .wait_until(2, || cluster.list_neighbors(2) == expected[..1])
            .await;
        cluster
            .wait_until(5, || cluster.is_in_catalog(2, expected[0], &keys[0]))
            .await;
    });
}

/// Two degraded hops lose about 40 % of the packets in each direction.
#[test]
fn heal_is_noticed_in_time_on_a_lossy_path() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(2), 24).await;
        let fault = LinkFault::Degrade {
            nodes: vec![0],
            mbps: 0.5,
            loss: 0.4,
            corruption: 0.0,
        };
        cluster.network.apply_fault(&fault);
        let mut late_count = 0;
        for round in 0..2000 {
            cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
            let keys = cluster.save_blocks(0, round..round + 1, None).await;
            sleep_seconds(60).await;
            cluster.network.apply_fault(&LinkFault::Heal);
            let delay = cluster
                .wait_until(600, || cluster.is_in_catalog(1, 0, &keys[0]))
                .await;
            late_count += u32::from(delay.as_secs() >= PROMISED_DELAY_S);
            // The last response may have been lost, which leaves the neighbor unreachable.
            cluster
                .wait_until(600, || {
                    cluster.nodes[0].neighbors.is_reachable(&cluster.get_id(1))
                })
                .await;
            cluster.nodes[0].store.remove(&keys[0]).await;
            sleep_seconds(40).await;
        }
        println!("late_count is {late_count} of 2000");
        assert!(late_count <= 2);
    });
}

fn set_path(cluster: &Cluster, index: usize, mbps: f64, loss: f64) {
    cluster.network.apply_fault(&LinkFault::Degrade {
        nodes: vec![index],
        mbps,
        loss,
        corruption: 0.0,
    });
}

/// The link has the probe time of 15 hops, and then the loss of 11 that each lose a quarter.
async fn start_distant_pair(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(
        LinkConfig {
            seed,
            ..LinkConfig::flat(2)
        },
        24,
    );
    set_path(&cluster, 1, 0.4, 0.0);
    cluster.start_nodes(0..2).await;
    sleep_seconds(120).await;
    set_path(&cluster, 1, 0.4, 0.96);
    cluster
}

#[test]
fn distant_neighbor_is_current_after_its_path_becomes_lossy() {
    for seed in 1..=10 {
        run_simulation(async {
            let cluster = start_distant_pair(seed).await;
            let key = cluster.save_blocks(0, 0..1, None).await[0];
            (cluster.wait_until(PROMISED_DELAY_S, || cluster.is_in_catalog(1, 0, &key))).await;
        });
    }
}

#[test]
fn distant_neighbor_is_current_after_a_heal() {
    for seed in 1..=10 {
        run_simulation(async {
            let cluster = start_distant_pair(seed).await;
            cluster.network.apply_fault(&LinkFault::Partition(vec![1]));
            let key = cluster.save_blocks(0, 0..1, None).await[0];
            sleep_seconds(40).await;
            cluster.network.apply_fault(&LinkFault::Heal);
            (cluster.wait_until(PROMISED_DELAY_S, || cluster.is_in_catalog(1, 0, &key))).await;
        });
    }
}

#[test]
fn timeout_of_another_service_does_not_end_the_attempts_of_a_delta() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 24).await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![1]));
        sleep_seconds(10).await;
        cluster.nodes[0]
            .neighbors
            .report_timeout(&cluster.get_id(1));
        let key = cluster.save_blocks(0, 0..1, None).await[0];
        sleep_seconds(10).await;
        // The pongs are still lost.
        (cluster.network).apply_fault(&LinkFault::OneWayPartition(vec![1]));
        (cluster.wait_until(20, || cluster.is_in_catalog(1, 0, &key))).await;
    });
}

#[test]
fn first_delta_crosses_a_near_link_that_begins_to_lose_90_percent() {
    for seed in 1..=40 {
        run_simulation(async {
            let cluster = Cluster::start(
                LinkConfig {
                    seed,
                    ..LinkConfig::flat(12)
                },
                24,
            )
            .await;
            set_path(&cluster, 1, 8.0, 0.9);
            cluster.save_blocks(1, 0..1, None).await;
            (cluster.wait_until(PROMISED_DELAY_S, || cluster.are_catalogs_current(0..12))).await;
        });
    }
}

/// Among 100 boxes, the link of each holder in turn, or of one of its neighbors, loses 90 %.
async fn send_deltas_over_sudden_loss(is_own_link: bool) {
    let cluster = Cluster::start(LinkConfig::flat(100), 24).await;
    for holder in 0..20 {
        let neighbors = cluster.list_neighbors(holder);
        let lossy_index = if is_own_link { holder } else { neighbors[0] };
        set_path(&cluster, lossy_index, 8.0, 0.9);
        let key = cluster.save_blocks(holder, 0..1, None).await[0];
        let is_current =
            || (neighbors.iter()).all(|index| cluster.is_in_catalog(*index, holder, &key));
        cluster.wait_until(PROMISED_DELAY_S, is_current).await;
        set_path(&cluster, lossy_index, 8.0, 0.0);
        // The evidence of loss expires.
        sleep_seconds(1200).await;
    }
}

#[test]
fn first_delta_reaches_a_neighbor_that_begins_to_lose_90_percent_in_a_large_mesh() {
    run_simulation(send_deltas_over_sudden_loss(false));
}

/// The failure of many boxes looks the same, and 24 neighbors share the attempts.
#[test]
#[should_panic(expected = "condition is false after 30 s")]
fn known_issue_first_delta_leaves_a_box_that_begins_to_lose_90_percent_in_a_large_mesh() {
    run_simulation(send_deltas_over_sudden_loss(true));
}

#[test]
fn full_default_cache_is_advertised_within_60_s_of_a_power_cut_during_a_prompt() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 24).await;
        cluster.save_blocks(0, 0..1000, None).await;
        (0..3).for_each(|index| cluster.network.power_off_node(index));
        cluster.start_nodes(0..3).await;
        // A block of 1 MB at 20 MB/s.
        cluster.network.get_disk(0).set_faults(DiskFaults {
            latency: Duration::from_millis(50),
            ..DiskFaults::default()
        });
        let _prompt = cluster.nodes[0].store.defer_verification();
        (cluster.wait_until(60, || cluster.are_catalogs_current(0..3))).await;
    });
}

/// The store announces blocks at 20 s and at 26 s, each time just after a publication.
#[test]
fn blocks_that_are_verified_within_26_s_of_a_restart_are_advertised_in_time() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 24).await;
        cluster.save_blocks(0, 0..500, None).await;
        cluster.start_nodes([0]).await;
        cluster.network.get_disk(0).set_faults(DiskFaults {
            latency: Duration::from_millis(50),
            ..DiskFaults::default()
        });
        let save_block = async {
            sleep_seconds(17).await;
            cluster.save_blocks(0, 500..501, None).await;
        };
        futures::join!(save_block, sleep_seconds(PROMISED_DELAY_S));
        assert!(cluster.are_catalogs_current(0..3));
    });
}

/// The card reads 66 blocks in 20 s, and 86 in 26 s.
#[test]
fn last_blocks_of_a_small_cache_do_not_wait_for_each_other_after_a_restart() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 24).await;
        let mut keys = cluster.save_blocks(0, 0..100, None).await;
        cluster.start_nodes([0]).await;
        cluster.network.get_disk(0).set_faults(DiskFaults {
            latency: Duration::from_millis(300),
            ..DiskFaults::default()
        });
        sleep_seconds(PROMISED_DELAY_S).await;
        keys.retain(|key| cluster.is_in_catalog(1, 0, key));
        assert!(keys.len() >= 86, "{} blocks are advertised", keys.len());
    });
}

/// At 10 MB/s, the card needs 100 s for the verification, and no block may be advertised without it.
#[test]
#[should_panic(expected = "condition is false after 60 s")]
fn known_issue_full_default_cache_on_a_slow_card_is_advertised_within_60_s_of_a_power_cut() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 24).await;
        cluster.save_blocks(0, 0..1000, None).await;
        (0..3).for_each(|index| cluster.network.power_off_node(index));
        cluster.start_nodes(0..3).await;
        cluster.network.get_disk(0).set_faults(DiskFaults {
            latency: Duration::from_millis(100),
            ..DiskFaults::default()
        });
        (cluster.wait_until(60, || cluster.are_catalogs_current(0..3))).await;
    });
}

#[test]
fn box_with_sharing_off_leaves_the_catalogs_until_it_shares_again() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 24).await;
        let key = cluster.save_blocks(2, 0..1, None).await[0];
        sleep_seconds(PROMISED_DELAY_S).await;
        let count_catalogs = |cluster: &Cluster| {
            let has_key = |index: &usize| cluster.is_in_catalog(*index, 2, &key);
            (0..6).filter(has_key).count()
        };
        assert_eq!(count_catalogs(&cluster), 5);

        let fingerprint = kvmesh_net::mesh::derive_non_sharing_fingerprint(&cluster.get_id(2));
        let platform = cluster.network.start_node(2);
        let _mesh = crate::cluster::start_mesh(&platform, 2, fingerprint).await;
        (cluster.wait_until(PROMISED_DELAY_S, || count_catalogs(&cluster) == 0)).await;
        assert!(!cluster.list_neighbors(0).contains(&2));
        sleep_seconds(PROMISED_DELAY_S).await;
        cluster.network.take_counters();
        sleep_seconds(300).await;
        let label = kvmesh_net::transport::Service::Neighbors as usize;
        assert_eq!(cluster.network.take_counters().labels[label][0].packets, 0);

        cluster.start_nodes([2]).await;
        (cluster.wait_until(PROMISED_DELAY_S, || count_catalogs(&cluster) == 5)).await;
        assert_eq!(cluster.list_asymmetric_pairs(), []);
    });
}
