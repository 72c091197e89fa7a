//! Measures discovery and recovery with 600 boxes, against the true topology.

use std::time::Duration;

use kvmesh_sim::{DiskFaults, LinkConfig, run_simulation};

use crate::cluster::{Cluster, TestNode, sleep_seconds};

const BOX_COUNT: usize = 600;

/// Prints percentiles of `values`, and returns the median.
fn print_percentiles(name: &str, mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    let percentiles = [0, 5, 50, 95, 100].map(|percent| values[(values.len() - 1) * percent / 100]);
    println!("{name}: min, p5, p50, p95, max = {percentiles:.2?}");
    percentiles[2]
}

/// Returns the median of the neighbors' mean airtime over that of the true nearest boxes.
fn print_quality(cluster: &Cluster) -> f64 {
    let (mut counts, mut cost_ratios, mut goodput_ratios) = (Vec::new(), Vec::new(), Vec::new());
    let mut position_ratios = [const { Vec::new() }; 3];
    let mut found_count = 0;
    for (index, node) in cluster.nodes.iter().enumerate() {
        let peers = (0..BOX_COUNT).filter(|peer| *peer != index);
        let mut nearest: Vec<_> = peers
            .map(|peer| (cluster.compute_airtime_s(index, peer), peer))
            .collect();
        nearest.sort_by(|left, right| left.0.total_cmp(&right.0));
        let neighbors = cluster.list_neighbors(index);
        counts.push(neighbors.len() as f64);
        found_count += nearest[..8]
            .iter()
            .filter(|(_, peer)| neighbors.contains(peer))
            .count();
        let cost: f64 = neighbors
            .iter()
            .map(|peer| cluster.compute_airtime_s(index, *peer))
            .sum();
        cost_ratios.push(
            cost / nearest[..neighbors.len()]
                .iter()
                .map(|entry| entry.0)
                .sum::<f64>(),
        );
        for (neighbor, peer) in node.neighbors.get_neighbors().iter().zip(&neighbors) {
            goodput_ratios
                .push(neighbor.path.bytes_per_s * cluster.compute_airtime_s(index, *peer) / 1330.0);
        }
        for (ratios, rank) in position_ratios.iter_mut().zip([30, 100, 400]) {
            let (airtime_s, peer) = nearest[rank];
            let position = cluster.nodes[peer].neighbors.get_position();
            let bytes_per_s = node.neighbors.get_position().predict_bytes_per_s(&position);
            ratios.push(bytes_per_s.unwrap_or(0.0) * airtime_s / 1330.0);
        }
    }
    println!(
        "share of the 8 nearest that are neighbors: {:.3}",
        found_count as f64 / (8 * BOX_COUNT) as f64
    );
    println!(
        "asymmetric pairs: {}",
        cluster.list_asymmetric_pairs().len()
    );
    print_percentiles("neighbor count", counts);
    print_percentiles("measured goodput / true", goodput_ratios);
    for (ratios, rank) in position_ratios.into_iter().zip([30, 100, 400]) {
        print_percentiles(&format!("predicted goodput / true at rank {rank}"), ratios);
    }
    print_percentiles("neighbors' airtime / nearest boxes' airtime", cost_ratios)
}

async fn measure_power_cut(cluster: &mut Cluster, block_count: u32) {
    let node_count = cluster.nodes.len();
    for index in 0..node_count {
        cluster
            .save_blocks(index, index as u32..index as u32 + block_count, None)
            .await;
    }
    sleep_seconds(60).await;
    (0..node_count).for_each(|index| cluster.network.power_off_node(index));
    cluster.network.take_counters();
    cluster.start_nodes(0..node_count).await;
    let recovery_time = cluster
        .wait_until(60, || cluster.are_catalogs_current(0..node_count))
        .await;
    sleep_seconds(60).await;
    let pair_count = (0..node_count)
        .map(|index| cluster.list_neighbors(index).len())
        .sum::<usize>()
        / 2;
    let packet_count = cluster.network.take_counters().count_packets();
    println!(
        "power cut: current in {recovery_time:?}, {packet_count} packets for {pair_count} pairs"
    );
}

async fn measure_mesh(config: LinkConfig) -> f64 {
    println!("{:?}, loss {}", config.topology, config.loss);
    let mut cluster = Cluster::new(config, 24);
    cluster.start_nodes(0..BOX_COUNT).await;
    let mut packet_count = 0;
    for elapsed_s in (60..=1200).step_by(60) {
        sleep_seconds(60).await;
        let count_nodes = |condition: fn(&TestNode) -> bool| {
            cluster.nodes.iter().filter(|node| condition(node)).count()
        };
        let counters = cluster.network.take_counters();
        packet_count += counters.count_packets();
        println!(
            "{elapsed_s} s: {} joined, {} with a neighbor, {} with 8, {} settled; {} packets/s, {} KB/s",
            count_nodes(|node| node.mesh.get_members().len() == BOX_COUNT),
            count_nodes(|node| !node.neighbors.get_neighbors().is_empty()),
            count_nodes(|node| node.neighbors.get_neighbors().len() >= 8),
            count_nodes(|node| node.neighbors.is_settled()),
            counters.count_packets() / 60,
            counters.count_bytes() / 60_000,
        );
    }
    println!("packets in 20 minutes: {packet_count}");
    let cost_ratio = print_quality(&cluster);
    cluster.wait_until_settled(1).await;
    println!(
        "packets in an idle hour: {}",
        cluster.count_packets_during(3600).await
    );

    measure_power_cut(&mut cluster, 45).await;
    cost_ratio
}

#[test]
#[ignore = "simulates 600 boxes"]
fn discovers_the_nearest_boxes_in_a_building() {
    let config = LinkConfig {
        link_mbps: [2.0, 8.0],
        loss: 0.02,
        ..LinkConfig::building(BOX_COUNT)
    };
    assert!(run_simulation(measure_mesh(config)) < 1.15);
}

#[test]
#[ignore = "simulates 600 boxes"]
fn discovers_fast_links_in_a_flat_mesh() {
    let config = LinkConfig {
        link_mbps: [2.0, 8.0],
        loss: 0.02,
        ..LinkConfig::flat(BOX_COUNT)
    };
    assert!(run_simulation(measure_mesh(config)) < 1.3);
}

#[test]
#[ignore = "saves 100,000 blocks"]
fn large_summaries_recover_from_a_power_cut() {
    run_simulation(async {
        let config = LinkConfig {
            link_mbps: [2.0, 8.0],
            loss: 0.02,
            ..LinkConfig::building(100)
        };
        measure_power_cut(&mut Cluster::start(config, 24).await, 1000).await;
    });
}

/// The snapshots of all boxes share the channel in the last seconds of the deadline.
#[test]
#[ignore = "saves 570,000 blocks"]
#[should_panic(expected = "recovery_time is")]
fn known_issue_full_caches_of_all_boxes_are_advertised_within_60_s_of_a_power_cut() {
    run_simulation(async {
        let config = LinkConfig {
            link_mbps: [2.0, 8.0],
            loss: 0.02,
            ..LinkConfig::building(BOX_COUNT)
        };
        let mut cluster = Cluster::new(config, 24);
        cluster.start_nodes(0..BOX_COUNT).await;
        cluster.wait_until_settled(1200).await;
        let mut keys = Vec::new();
        for index in 0..BOX_COUNT {
            keys = cluster.save_blocks(index, 0..950, None).await;
        }
        (0..BOX_COUNT).for_each(|index| cluster.network.power_off_node(index));
        cluster.start_nodes(0..BOX_COUNT).await;
        for index in 0..BOX_COUNT {
            // A block of 1 MB at 20 MB/s.
            cluster.network.get_disk(index).set_faults(DiskFaults {
                latency: Duration::from_millis(50),
                ..DiskFaults::default()
            });
        }
        // A sample, because checking all keys takes minutes.
        let has_keys = |index, holder| {
            (keys.iter().step_by(25)).all(|key| cluster.is_in_catalog(index, holder, key))
        };
        let is_current = || {
            (0..BOX_COUNT).all(|holder| {
                (cluster.list_neighbors(holder).iter()).all(|index| has_keys(*index, holder))
            })
        };
        let recovery_time = cluster.wait_until(300, is_current).await;
        assert!(
            recovery_time <= Duration::from_secs(60),
            "recovery_time is {recovery_time:?}"
        );
    });
}
