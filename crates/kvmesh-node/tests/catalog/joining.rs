//! A box that joins late, or changes its model, gets usable neighbors soon and with few packets.

use std::time::Duration;

use kvmesh_core::digest::Fingerprint;
use kvmesh_net::neighbors::NeighborChange;
use kvmesh_net::transport::Service;
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::cluster::{Cluster, PROMISED_DELAY_S, create_operator, run_with_seeds, sleep_seconds};

const OTHER_FINGERPRINT: Fingerprint = Fingerprint([1; 32]);
/// The head start of the search, and a few attempts.
const FIRST_NEIGHBOR_TIMEOUT_S: u64 = 45;

/// Starts all nodes but the last, and waits until they have settled.
async fn start_all_but_last(config: LinkConfig, neighbor_count: usize) -> Cluster {
    let node_count = config.node_count;
    let mut cluster = Cluster::new(config, neighbor_count);
    cluster.start_nodes(0..node_count - 1).await;
    cluster.wait_until_settled(600).await;
    sleep_seconds(120).await;
    cluster
}

fn count_measured_peers(cluster: &Cluster, index: usize) -> usize {
    let get_path = |peer| {
        cluster.nodes[index]
            .neighbors
            .get_path(&cluster.get_id(peer))
    };
    (0..cluster.nodes.len()).filter_map(get_path).count()
}

fn set_link_rate(cluster: &Cluster, index: usize, mbps: f64) {
    cluster.network.apply_fault(&LinkFault::Degrade {
        nodes: vec![index],
        mbps,
        loss: 0.0,
        corruption: 0.0,
    });
}

/// Gives node 0, and a node that it has no measurement with, another model for their next start.
/// Returns the index of the latter.
fn change_two_models(cluster: &mut Cluster) -> usize {
    let get_path = |from: usize, to| (cluster.nodes[from].neighbors).get_path(&cluster.get_id(to));
    let is_unmeasured = |index: &usize| get_path(0, *index).or(get_path(*index, 0)).is_none();
    let peer = (1..cluster.nodes.len()).find(is_unmeasured).unwrap();
    cluster.fingerprints[0] = OTHER_FINGERPRINT;
    cluster.fingerprints[peer] = OTHER_FINGERPRINT;
    peer
}

#[test]
fn joiner_gets_a_neighbor_while_it_downloads_records() {
    run_simulation(async {
        let mut cluster = start_all_but_last(LinkConfig::flat(13), 4).await;
        for index in 0..12 {
            // Texts are compressed.
            let mut rng = StdRng::seed_from_u64(index);
            let text: String = (0..60_000).map(|_| rng.random_range('!'..='~')).collect();
            let name = format!("template-{index}");
            let (operator, mesh) = (create_operator(), &cluster.nodes[0].mesh);
            operator.publish_template(mesh, &name, &text).await.unwrap();
        }
        sleep_seconds(60).await;
        set_link_rate(&cluster, 12, 0.05);
        cluster.start_nodes([12]).await;
        let has_neighbor = || !cluster.list_neighbors(12).is_empty();
        (cluster.wait_until(FIRST_NEIGHBOR_TIMEOUT_S, has_neighbor)).await;
        assert!(cluster.nodes[12].mesh.get_published_templates().len() < 12);
    });
}

#[test]
fn joiner_gets_a_neighbor_although_every_probe_times_out() {
    run_simulation(async {
        let mut cluster = start_all_but_last(LinkConfig::flat(3), 24).await;
        // A full-size probe takes 0.8 s, as it does in a congested mesh.
        set_link_rate(&cluster, 2, 0.014);
        cluster.start_nodes([2]).await;
        let has_neighbor = || !cluster.list_neighbors(2).is_empty();
        (cluster.wait_until(FIRST_NEIGHBOR_TIMEOUT_S, has_neighbor)).await;
    });
}

#[test]
fn lone_joiner_searches_without_the_pacing_of_a_new_mesh() {
    run_simulation(async {
        let mut cluster = start_all_but_last(LinkConfig::building(100), 24).await;
        cluster.start_nodes([99]).await;
        (cluster.wait_until(20, || cluster.list_neighbors(99).len() >= 8)).await;
    });
}

#[test]
fn search_that_begins_with_a_partial_member_list_stays_short() {
    run_simulation(async {
        let mut cluster = start_all_but_last(LinkConfig::flat(100), 12).await;
        cluster.start_nodes([99]).await;
        let mesh = cluster.nodes[99].mesh.clone();
        while mesh.get_members().len() < 16 {
            sleep(Duration::from_millis(1)).await;
        }
        cluster.network.apply_fault(&LinkFault::Partition(vec![99]));
        cluster.wait_until(60, || !mesh.is_catching_up()).await;
        sleep_seconds(3).await;
        // Members that stay silent prolong the search until the list is complete.
        let is_listed = |index: &usize| mesh.get_member(&cluster.get_id(*index)).is_some();
        let silent_nodes = (1..99).filter(is_listed).skip(5).collect();
        (cluster.network).apply_fault(&LinkFault::Partition(silent_nodes));
        sleep_seconds(300).await;
        assert_eq!(mesh.get_members().len(), 100);
        let measured_count = count_measured_peers(&cluster, 99);
        assert!(measured_count < 50, "measured_count is {measured_count}");
    });
}

#[test]
fn boxes_that_change_their_model_during_a_partition_link_after_it() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(40), 6).await;
        let peer = change_two_models(&mut cluster);
        // Each learns the other's fingerprint, but they are never reachable at the same time.
        cluster.network.kill_node(peer);
        cluster.start_nodes([0]).await;
        sleep_seconds(60).await;
        cluster.network.kill_node(0);
        cluster.start_nodes([peer]).await;
        sleep_seconds(60).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![peer]));
        cluster.start_nodes([0]).await;
        sleep_seconds(400).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        (cluster.wait_until(30, || cluster.list_neighbors(0).contains(&peer))).await;
    });
}

#[test]
fn few_boxes_with_one_model_are_neighbors_however_slow_their_path() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(40), 6).await;
        let peer = change_two_models(&mut cluster);
        set_link_rate(&cluster, peer, 0.3);
        cluster.start_nodes([0, peer]).await;
        sleep_seconds(FIRST_NEIGHBOR_TIMEOUT_S).await;
        assert!(cluster.list_neighbors(0).contains(&peer));
        assert!(cluster.list_neighbors(peer).contains(&0));
    });
}

#[test]
fn neighbor_that_is_replaced_during_a_partition_learns_of_it() {
    run_simulation(async {
        let mut cluster = Cluster::new(LinkConfig::flat(3), 1);
        set_link_rate(&cluster, 1, 1.0);
        cluster.start_nodes(0..2).await;
        sleep_seconds(60).await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![1]));
        cluster.start_nodes([2]).await;
        sleep_seconds(60).await;
        assert_eq!(cluster.list_asymmetric_pairs(), [(1, 0)]);
        cluster.network.apply_fault(&LinkFault::Heal);
        (cluster.wait_until(60, || cluster.list_asymmetric_pairs().is_empty())).await;
    });
}

#[test]
fn small_mesh_links_the_pairs_that_a_partition_hid_from_the_search() {
    run_simulation(async {
        let mut cluster = start_all_but_last(LinkConfig::flat(12), 24).await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![1]));
        cluster.start_nodes([11]).await;
        sleep_seconds(40).await;
        // Node 1 learns of the new member, and searches while that is paused.
        cluster.network.pause_node(11);
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster.start_nodes([1]).await;
        sleep_seconds(40).await;
        assert_eq!(cluster.nodes[1].mesh.get_members().len(), 12);
        cluster.network.kill_node(11);
        cluster.start_nodes([11]).await;
        (cluster.wait_until(60, || cluster.list_neighbors(11).len() == 11)).await;
    });
}

#[test]
fn wiped_box_in_a_small_mesh_keeps_a_neighbor_that_could_not_hear_its_search() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(12), 24).await;
        // A process that has searched would repeat the search once.
        cluster.start_nodes([1]).await;
        sleep_seconds(120).await;
        cluster.network.kill_node(3);
        cluster.network.get_disk(3).delete_files("state/");
        cluster.start_nodes([3]).await;
        // Node 1 is measured, but misses the proposal.
        while cluster.nodes[3]
            .neighbors
            .get_path(&cluster.get_id(1))
            .is_none()
        {
            sleep(Duration::from_millis(1)).await;
        }
        assert!(!cluster.list_neighbors(3).contains(&1));
        let senders = (0..12).filter(|index| *index != 1).collect();
        (cluster.network).apply_fault(&LinkFault::OneWayPartition(senders));
        sleep_seconds(300).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        let key = cluster.save_blocks(1, 0..1, None).await[0];
        (cluster.wait_until(PROMISED_DELAY_S, || cluster.is_in_catalog(3, 1, &key))).await;
    });
}

#[test]
fn new_mesh_settles_within_its_packet_budget() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::building(100), 24).await;
        let packet_count = cluster.network.take_counters().count_packets();
        println!("a new mesh sent {packet_count} packets");
        assert!(packet_count < 70_000, "packet_count is {packet_count}");
        assert!(cluster.count_packets_during(300).await < 200);
    });
}

#[test]
fn neighbor_that_is_replaced_during_a_long_partition_learns_of_it_in_time() {
    for partition_duration_s in [120, 400, 1800] {
        run_simulation(async {
            let mut cluster = Cluster::new(LinkConfig::flat(3), 1);
            set_link_rate(&cluster, 1, 1.0);
            cluster.start_nodes(0..2).await;
            sleep_seconds(60).await;
            cluster.network.apply_fault(&LinkFault::Partition(vec![1]));
            cluster.start_nodes([2]).await;
            sleep_seconds(partition_duration_s).await;
            assert_eq!(cluster.list_asymmetric_pairs(), [(1, 0)]);
            cluster.network.apply_fault(&LinkFault::Heal);
            let is_symmetric = || cluster.list_asymmetric_pairs().is_empty();
            cluster.wait_until(PROMISED_DELAY_S, is_symmetric).await;
        });
    }
}

#[test]
fn slow_box_replaces_the_neighbors_that_it_loses_to_faster_boxes() {
    run_with_seeds(async |seed| {
        let config = LinkConfig {
            seed,
            link_mbps: [3.0, 8.0],
            ..LinkConfig::flat(60)
        };
        let mut cluster = Cluster::new(config, 12);
        set_link_rate(&cluster, 5, 0.3);
        cluster.start_nodes(0..50).await;
        sleep_seconds(450).await;
        // Too few for the growth that makes every box search again.
        cluster.start_nodes(50..60).await;
        sleep_seconds(180).await;
        let neighbors = cluster.list_neighbors(5);
        assert!(neighbors.len() >= 12 / 3, "neighbors are {neighbors:?}");
    });
}

#[test]
fn unlink_is_repeated_after_a_new_proposal_times_out() {
    run_simulation(async {
        let mut cluster = Cluster::new(LinkConfig::flat(3), 1);
        set_link_rate(&cluster, 1, 1.0);
        cluster.start_nodes(0..2).await;
        sleep_seconds(60).await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![1]));
        cluster.start_nodes([2]).await;
        sleep_seconds(60).await;
        // Without a neighbor of its own model, node 0 proposes to node 1 again.
        for fingerprint in [OTHER_FINGERPRINT, Fingerprint::default()] {
            cluster.fingerprints[2] = fingerprint;
            cluster.start_nodes([2]).await;
            sleep_seconds(60).await;
        }
        assert_eq!(cluster.list_asymmetric_pairs(), [(1, 0)]);
        cluster.network.apply_fault(&LinkFault::Heal);
        let is_symmetric = || cluster.list_asymmetric_pairs().is_empty();
        cluster.wait_until(PROMISED_DELAY_S, is_symmetric).await;
    });
}

#[test]
fn joiner_without_a_search_links_to_a_near_member() {
    run_with_seeds(async |seed| {
        let config = LinkConfig {
            seed,
            ..LinkConfig::flat(13)
        };
        let mut cluster = start_all_but_last(config, 4).await;
        for index in (0..12).filter(|index| *index != 7) {
            set_link_rate(&cluster, index, 0.5);
        }
        cluster.start_nodes([12]).await;
        (cluster.wait_until(20, || cluster.nodes[12].mesh.get_members().len() == 13)).await;
        // Loses the search's probes.
        (cluster.network).set_packet_filter(|packet| packet.payload.len() < 500);
        let has_neighbor = || !cluster.list_neighbors(12).is_empty();
        (cluster.wait_until(FIRST_NEIGHBOR_TIMEOUT_S, has_neighbor)).await;
        assert_eq!(cluster.list_neighbors(12), [7]);
    });
}

/// The peer sent it before the link, and still lists the receiver (P170).
#[test]
fn unlink_that_arrives_after_a_new_link_leaves_no_asymmetric_pair() {
    const ENCODED_UNLINK: &[u8] = &[1, 3];
    run_simulation(async {
        let config = LinkConfig {
            loss: 0.0,
            ..LinkConfig::flat(13)
        };
        let mut cluster = start_all_but_last(config, 4).await;
        cluster.start_nodes([12]).await;
        let has_neighbor = || !cluster.list_neighbors(12).is_empty();
        (cluster.wait_until(FIRST_NEIGHBOR_TIMEOUT_S, has_neighbor)).await;
        let peer = cluster.list_neighbors(12)[0];
        // Later summaries would show the asymmetry.
        sleep_seconds(5).await;
        assert!(cluster.list_neighbors(peer).contains(&12));
        let ends = [(12, peer), (peer, 12)];
        let receivers = ends.map(|(index, _)| cluster.nodes[index].neighbors.subscribe());
        let transport = cluster.nodes[12].mesh.transport();
        transport.send(cluster.get_id(peer), Service::Neighbors, ENCODED_UNLINK);
        sleep_seconds(1).await;
        // They may have linked again since.
        for ((_, other), mut receiver) in ends.into_iter().zip(receivers) {
            let changes = Vec::from_iter(std::iter::from_fn(|| receiver.try_recv().ok()));
            assert!(changes.contains(&NeighborChange::Removed(cluster.get_id(other))));
        }
        assert_eq!(cluster.list_asymmetric_pairs(), []);
    });
}
