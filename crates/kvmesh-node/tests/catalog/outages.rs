//! A box that returns from a pause or a partition, after its peers have timed out.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::codec::encode;
use kvmesh_net::transport::Service;
use kvmesh_sim::{LinkConfig, LinkFault};
use parking_lot::Mutex;

use crate::cluster::{Cluster, PROMISED_DELAY_S, create_operator, run_with_seeds, sleep_seconds};

/// The box with the outage.
const RETURNING: usize = 1;
/// After this time, neighbors ping at their lowest rate.
const LONG_OUTAGE_S: u64 = 700;

async fn start_cluster(seed: u64, box_count: usize, neighbor_count: usize) -> Cluster {
    let config = LinkConfig {
        seed,
        ..LinkConfig::flat(box_count)
    };
    Cluster::start(config, neighbor_count).await
}

/// Drops what a box outside `exempt_boxes` sends to [`RETURNING`] until that has contacted it.
fn drop_unsolicited_packets(cluster: &Cluster, mut exempt_boxes: BTreeSet<usize>) {
    cluster.network.set_packet_filter(move |packet| {
        if packet.source == RETURNING {
            exempt_boxes.insert(packet.destination);
        }
        packet.destination != RETURNING || exempt_boxes.contains(&packet.source)
    });
}

#[test]
fn resumed_box_exchanges_summaries_without_waiting_for_a_ping() {
    // Most neighbors are no links, so a sync of the records does not reach them.
    const BOX_COUNT: usize = 20;
    run_with_seeds(async |seed| {
        let cluster = start_cluster(seed, BOX_COUNT, 24).await;
        cluster.network.pause_node(RETURNING);
        drop_unsolicited_packets(&cluster, BTreeSet::new());
        for index in cluster.list_neighbors(RETURNING) {
            cluster.save_blocks(index, 0..1, None).await;
        }
        sleep_seconds(LONG_OUTAGE_S).await;
        let is_current = || cluster.are_catalogs_current(0..BOX_COUNT);
        assert!(!is_current());
        cluster.network.resume_node(RETURNING);
        let delay = cluster.wait_until(5, is_current).await;
        println!("catalogs were current after {delay:?}");
    });
}

#[test]
fn pinged_box_contacts_a_silent_neighbor_whose_pings_are_lost() {
    const PINGING: usize = 0;
    const SILENT: usize = 2;
    run_with_seeds(async |seed| {
        let cluster = start_cluster(seed, 3, 24).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![RETURNING]));
        let keys = cluster.save_blocks(PINGING, 0..1, None).await;
        cluster.save_blocks(SILENT, 0..1, None).await;
        sleep_seconds(LONG_OUTAGE_S).await;
        drop_unsolicited_packets(&cluster, BTreeSet::from([PINGING]));
        cluster.network.apply_fault(&LinkFault::Heal);
        let has_update = |holder| cluster.is_in_catalog(RETURNING, holder, &keys[0]);
        let ping_delay = (cluster.wait_until(PROMISED_DELAY_S, || has_update(PINGING))).await;
        let delay = cluster.wait_until(13, || has_update(SILENT)).await;
        println!("ping_delay is {ping_delay:?}, and the second update took {delay:?} more");
    });
}

#[test]
fn box_that_probes_for_neighbors_is_offered_a_recent_revocation() {
    check_revocation_offer(true);
    check_revocation_offer(false);
}

fn check_revocation_offer(has_probe: bool) {
    const BOX_COUNT: usize = 20;
    const REVOKED: usize = BOX_COUNT - 1;
    run_with_seeds(async |seed| {
        let cluster = start_cluster(seed, BOX_COUNT, 4).await;
        cluster.network.power_off_node(REVOKED);
        let senders = Arc::new(Mutex::new(BTreeSet::new()));
        let sources = senders.clone();
        cluster.network.set_packet_filter(move |packet| {
            if packet.destination == RETURNING {
                sources.lock().insert(packet.source);
            }
            // Otherwise its periodic comparisons would make every box respond to it.
            packet.destination != RETURNING && packet.source != RETURNING
        });
        let revoked_id = cluster.get_id(REVOKED);
        let change = create_operator().sign_revocation(revoked_id).unwrap();
        (cluster.nodes[0].mesh.submit_change(&change.encoded).await).unwrap();
        // Peer sampling ends meanwhile, and only the links keep retrying.
        sleep_seconds(120).await;
        senders.lock().clear();
        sleep_seconds(200).await;
        let neighbors = cluster.list_neighbors(RETURNING);
        let is_unrelated =
            |index: &usize| !senders.lock().contains(index) && !neighbors.contains(index);
        let probed_index = (RETURNING + 1..REVOKED).find(is_unrelated).unwrap();
        (cluster.network).set_packet_filter(move |packet| {
            packet.source != RETURNING
                && (packet.destination != RETURNING || packet.source == probed_index)
        });
        sleep_seconds(30).await;
        let mesh = &cluster.nodes[RETURNING].mesh;
        assert!(!mesh.is_revoked(&revoked_id));

        // The isolated box asks a random member each second, so only the probe may begin an exchange.
        let (mut is_probe_due, mut has_reply) = (has_probe, false);
        (cluster.network).set_packet_filter(move |packet| {
            if (packet.source, packet.destination) == (RETURNING, probed_index) {
                return std::mem::take(&mut is_probe_due) || has_reply;
            }
            has_reply |= (packet.source, packet.destination) == (probed_index, RETURNING);
            packet.destination != RETURNING || packet.source == probed_index
        });
        // The format version, the code of `Probe`, and its empty padding.
        let probe = encode(&(1u8, 0u8, Vec::<u8>::new()));
        if has_probe {
            (mesh.transport()).send(cluster.get_id(probed_index), Service::Neighbors, &probe);
        }
        sleep_seconds(2).await;
        assert_eq!(mesh.is_revoked(&revoked_id), has_probe);
    });
}
