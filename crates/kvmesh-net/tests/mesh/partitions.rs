//! Revocations within one side of a partition that cuts the links of its boxes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_net::mesh::{MemberTopic, Mesh, Urgency};
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::cluster::{Cluster, sleep_seconds};
use crate::scale::set_nearest_peers;

const BOX_COUNT: usize = 200;
const GROUP_SIZE: usize = 20;
const REVOKED: usize = BOX_COUNT - 1;
/// Half of the promised minute.
const DEADLINE_S: u64 = 30;

async fn start_settled_cluster() -> Cluster {
    let cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
    cluster.set_nearby_groups(GROUP_SIZE);
    sleep_seconds(120).await;
    cluster
}

fn has_revocation(mesh: &Mesh) -> bool {
    mesh.get_members().len() < BOX_COUNT
}

#[test]
fn revocation_reaches_every_box_of_a_scattered_or_lopsided_side() {
    let one_per_group = || (0..BOX_COUNT).step_by(GROUP_SIZE);
    let sides: [Vec<usize>; 3] = [
        vec![0, 100],
        one_per_group().collect(),
        (1..GROUP_SIZE).chain(one_per_group().step_by(2)).collect(),
    ];
    for side in sides {
        run_simulation(async {
            let cluster = start_settled_cluster().await;
            (cluster.network).apply_fault(&LinkFault::Partition(side.clone()));
            cluster.start_revocation(0, REVOKED);
            let delay = (cluster.wait_until(side.clone(), DEADLINE_S, has_revocation)).await;
            println!("the revocation reached {} boxes in {delay:?}", side.len());
        });
    }
}

#[test]
fn box_that_loses_its_links_gets_a_revocation_after_its_dissemination() {
    run_simulation(async {
        let cluster = start_settled_cluster().await;
        let group: Vec<_> = (0..GROUP_SIZE).collect();
        cluster.network.apply_fault(&LinkFault::Partition(group));
        cluster.revoke_box(100, REVOKED).await;
        sleep_seconds(120).await;
        assert!(!has_revocation(&cluster.meshes[0]));
        let side = vec![0, 50, 90, 130, 170];
        cluster.network.apply_fault(&LinkFault::Partition(side));
        // A push shows the box that its links are dead.
        let topic = MemberTopic::Evidence;
        (cluster.meshes[0].publish_record(topic, 0, "body".into(), Urgency::Immediate)).unwrap();
        cluster.wait_until([0], DEADLINE_S, has_revocation).await;
    });
}

#[test]
fn peer_sampling_is_cheap_in_a_healthy_mesh_and_ends_on_an_isolated_box() {
    run_simulation(async {
        let mut cluster = start_settled_cluster().await;
        cluster.take_packet_count();
        cluster.revoke_box(0, REVOKED).await;
        cluster.network.power_off_node(REVOKED);
        sleep_seconds(60).await;
        let packet_count = cluster.take_packet_count();
        assert!(
            packet_count < 30 * BOX_COUNT as u64,
            "packet_count is {packet_count}"
        );

        (0..BOX_COUNT).for_each(|index| cluster.network.power_off_node(index));
        cluster.start_box(1).await;
        sleep_seconds(600).await;
        cluster.network.take_counters();
        sleep_seconds(600).await;
        // The retries of failed links and of the join address remain.
        let packet_count = cluster.network.take_counters().count_packets();
        assert!(packet_count < 1200, "packet_count is {packet_count}");
    });
}

#[test]
#[ignore = "a benchmark"]
fn revocation_reaches_random_sides_of_a_building_of_600_boxes() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::building(600), 600).await;
        set_nearest_peers(&cluster);
        let mut rng = StdRng::seed_from_u64(1);
        let mut members: Vec<_> = (0..600).collect();
        for side_size in [2, 5, 12, 23, 60, 120, 300] {
            let (mut delays, mut packet_counts) = (Vec::new(), Vec::new());
            for _ in 0..5 {
                sleep_seconds(300).await;
                members.shuffle(&mut rng);
                let revoked_index = members.pop().unwrap();
                cluster.network.power_off_node(revoked_index);
                let side = members[..side_size].to_vec();
                (cluster.network).apply_fault(&LinkFault::Partition(side.clone()));
                cluster.network.take_counters();
                cluster.start_revocation(side[0], revoked_index);
                let revoked_id = cluster.get_id(revoked_index);
                let has_dropped = |mesh: &Mesh| mesh.get_member(&revoked_id).is_none();
                let delay = cluster.wait_until(side, 120, has_dropped).await;
                sleep(Duration::from_secs(120).saturating_sub(delay)).await;
                packet_counts.push(cluster.network.take_counters().count_packets());
                cluster.network.apply_fault(&LinkFault::Heal);
                let heal_delay = cluster.wait_until(members.clone(), 60, has_dropped).await;
                delays.push((delay, heal_delay));
            }
            println!(
                "side of {side_size}: delays, and after the heal, {delays:.1?}; packets {packet_counts:?}"
            );
            assert!(delays.iter().all(|(delay, _)| delay.as_secs() < 60));
        }
    });
}

/// Such a box has no samples of the queueing delay, and their default must not throttle it.
#[test]
fn peer_sampling_of_an_isolated_box_asks_all_members_within_15_s() {
    run_simulation(async {
        let cluster = start_settled_cluster().await;
        let asked_boxes = Arc::new(Mutex::new(BTreeSet::new()));
        let destinations = asked_boxes.clone();
        cluster.network.set_packet_filter(move |packet| {
            // Its own address is the join address, which its quorum read asks at a random time.
            if packet.source == 0 && packet.destination != 0 {
                destinations.lock().insert(packet.destination);
            }
            packet.source != 0
        });
        cluster.start_revocation(0, REVOKED);
        sleep_seconds(15).await;
        assert_eq!(asked_boxes.lock().len(), BOX_COUNT - 2);
    });
}

#[test]
fn idle_boxes_get_a_revocation_after_their_partition_changes() {
    let sides: [Vec<usize>; 3] = [
        (0..2 * GROUP_SIZE).collect(),
        (0..GROUP_SIZE).chain([50]).collect(),
        vec![0, 50, 90, 130, 170],
    ];
    for side in sides {
        run_simulation(async {
            let cluster = start_settled_cluster().await;
            (cluster.network).apply_fault(&LinkFault::Partition((0..GROUP_SIZE).collect()));
            cluster.revoke_box(100, REVOKED).await;
            sleep_seconds(300).await;
            (cluster.network).apply_fault(&LinkFault::Partition(side.clone()));
            let delay = cluster.wait_until(side.clone(), 60, has_revocation).await;
            println!("the revocation reached {} boxes in {delay:?}", side.len());
        });
    }
}
