//! Searches on a channel that their own path discoveries flood.

use kvmesh_sim::{HwmpConfig, LinkConfig, run_simulation};

use crate::cluster::{Cluster, sleep_seconds};

/// With sharing off, or after a first join, a box has no neighbors, so nothing paces its first search.
/// Floods use the slowest rate, so at 0.5 Mbps these boxes fill the channel as 600 do at 2 Mbps.
#[test]
fn boxes_without_neighbors_stop_searching_after_a_power_cut() {
    const BOX_COUNT: usize = 200;
    run_simulation(async {
        let config = LinkConfig {
            link_mbps: [0.5, 8.0],
            ..LinkConfig::building(BOX_COUNT)
        };
        let mut cluster = Cluster::start(config, BOX_COUNT).await;
        sleep_seconds(120).await;
        (0..BOX_COUNT).for_each(|index| cluster.network.power_off_node(index));
        (cluster.network).enable_path_discovery(HwmpConfig::PRESCRIBED);
        for index in 0..BOX_COUNT {
            cluster.start_box(index).await;
        }
        // Without backpressure, the searches send over 3,000 packets/s.
        for (period_s, max_packets_per_s) in [(30, 1000), (90, 1000), (30, 100)] {
            cluster.network.take_counters();
            sleep_seconds(period_s).await;
            let packets_per_s = cluster.network.take_counters().count_packets() / period_s;
            assert!(
                packets_per_s < max_packets_per_s,
                "packets_per_s is {packets_per_s}"
            );
        }
        assert!(cluster.meshes.iter().all(|mesh| !mesh.is_isolated()));
    });
}
