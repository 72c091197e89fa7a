//! The control traffic while many boxes of a large mesh recover.

use kvmesh_core::digest::Fingerprint;
use kvmesh_sim::{LinkConfig, run_simulation};

use crate::cluster::{Cluster, sleep_seconds};

const BOX_COUNT: usize = 200;
/// Their share of the 250 packets/s of 1,000 boxes.
const MAX_PACKETS_PER_S: u64 = 50;

/// As in the workload `faults`, a fifth of the boxes restart, some with a wiped disk or another model.
#[test]
#[should_panic(expected = "too many packets")]
fn known_issue_mass_restart_stays_within_the_packet_budget() {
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
        let packets_per_s = cluster.network.take_counters().count_packets() / 300;
        assert!(
            packets_per_s < MAX_PACKETS_PER_S,
            "too many packets: {packets_per_s}/s"
        );
    });
}
