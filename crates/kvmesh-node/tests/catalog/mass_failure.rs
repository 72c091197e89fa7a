//! The control traffic while many boxes of a large mesh recover.

use kvmesh_core::digest::Fingerprint;
use kvmesh_sim::{LinkConfig, run_simulation};

use crate::cluster::{Cluster, sleep_seconds};

const BOX_COUNT: usize = 200;
/// Of the busiest collision domain. 600 boxes with full caches take three times as much as this test,
/// and may take 10 %.
const MAX_AIRTIME_SHARE: f64 = 0.1 / 3.0;
/// Packets have no promised limit after faults. This one is 15 % above the measured rate.
const MAX_PACKETS_PER_S: u64 = 90;

/// As in the workload `faults`, a fifth of the boxes restart, some with a wiped disk or another model.
#[test]
fn mass_restart_stays_within_the_airtime_budget() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::building(BOX_COUNT), 24).await;
        sleep_seconds(300).await;
        let failed_boxes = Vec::from_iter((1..BOX_COUNT).step_by(5));
        (failed_boxes.iter()).for_each(|&index| cluster.network.kill_node(index));
        for &index in failed_boxes.iter().step_by(4) {
            for prefix in ["state/", "records/"] {
                cluster.network.get_disk(index).delete_files(prefix);
            }
        }
        for &index in failed_boxes.iter().skip(1).step_by(6) {
            cluster.fingerprints[index] = Fingerprint([1; 32]);
        }
        sleep_seconds(200).await;
        cluster.network.take_counters();
        cluster.start_nodes(failed_boxes).await;
        sleep_seconds(300).await;
        let counters = cluster.network.take_counters();
        let airtimes = counters.nodes.iter().map(|node| node.airtime_around[0]);
        let airtime_share = airtimes.max().unwrap().as_secs_f64() / 300.0;
        let packets_per_s = counters.count_packets() / 300;
        println!("airtime_share is {airtime_share}, and packets_per_s is {packets_per_s}");
        assert!(packets_per_s < MAX_PACKETS_PER_S);
        assert!(airtime_share < MAX_AIRTIME_SHARE);
    });
}
