//! Revocations do not wait for other records, and their peer samplings stay small.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::identity::PublicKey;
use kvmesh_net::mesh::{MemberTopic, Mesh, Urgency};
use kvmesh_sim::{LinkConfig, LinkFault};
use parking_lot::Mutex;

use crate::cluster::{Cluster, run_with_seeds, sleep_seconds};

const SOURCE: usize = 0;
const RECEIVER: usize = 1;
const REVOKED: usize = 2;
const OTHER_REVOKED: usize = 3;
/// Only the chunks of a large record reach this size.
const MIN_CHUNK_BYTES: usize = 1000;

/// Leaves only [`SOURCE`] and [`RECEIVER`] running.
async fn start_pair(seed: u64) -> Cluster {
    let config = LinkConfig {
        seed,
        ..LinkConfig::flat(4)
    };
    let cluster = Cluster::start(config, 4).await;
    cluster.set_nearby_groups(2);
    sleep_seconds(60).await;
    cluster.network.power_off_node(REVOKED);
    cluster.network.power_off_node(OTHER_REVOKED);
    cluster
}

/// Publishes 24 records of four chunks each on [`SOURCE`].
fn publish_large_records(cluster: &Cluster, urgency: Urgency) {
    for slot in 0..24 {
        let (topic, body) = (MemberTopic::TemplateAdvertisement, vec![1; 5100]);
        (cluster.meshes[SOURCE].publish_record(topic, slot, body.into(), urgency)).unwrap();
    }
}

async fn wait_for_revocation(cluster: &Cluster, timeout_s: u64) {
    let revoked_id = cluster.get_id(REVOKED);
    let has_revocation = |mesh: &Mesh| mesh.is_revoked(&revoked_id);
    let delay = (cluster.wait_until([RECEIVER], timeout_s, has_revocation)).await;
    println!("the revocation arrived after {delay:?}");
}

#[test]
fn revocation_that_is_batched_with_large_records_is_pushed_inline() {
    run_with_seeds(async |seed| {
        let cluster = start_pair(seed).await;
        // Lazy records stay pending until the next push.
        publish_large_records(&cluster, Urgency::Lazy);
        // The receiver cannot request an announced record.
        (cluster.network).apply_fault(&LinkFault::OneWayPartition(vec![RECEIVER]));
        cluster.start_revocation(SOURCE, REVOKED);
        wait_for_revocation(&cluster, 1).await;
    });
}

/// Revokes a box on [`SOURCE`] while [`RECEIVER`] has a minute of downloads from it queued. Drops
/// each packet below [`MIN_CHUNK_BYTES`] for which `is_dropped(size_bytes, push_bytes)` is true,
/// where `push_bytes` is the size of the revocation's first push.
async fn revoke_during_download(seed: u64, is_dropped: fn(usize, usize) -> bool) -> Cluster {
    let cluster = start_pair(seed).await;
    cluster.network.apply_fault(&LinkFault::Degrade {
        nodes: vec![RECEIVER],
        mbps: 0.02,
        loss: 0.0,
        corruption: 0.0,
    });
    publish_large_records(&cluster, Urgency::Normal);
    sleep_seconds(5).await;
    let revocation = cluster.operator.sign_revocation(cluster.get_id(REVOKED));
    let push_sizes = revocation.unwrap().encoded.len()..MIN_CHUNK_BYTES;
    let mut push_bytes = None;
    cluster.network.set_packet_filter(move |packet| {
        let size_bytes = packet.payload.len();
        packet.destination != RECEIVER
            || !push_sizes.contains(&size_bytes)
            || !is_dropped(size_bytes, *push_bytes.get_or_insert(size_bytes))
    });
    cluster.start_revocation(SOURCE, REVOKED);
    cluster
}

#[test]
fn revocation_that_peer_sampling_offers_bypasses_the_download_queue() {
    run_with_seeds(async |seed| {
        // The sampled offer is longer than the push: it includes a membership record.
        let is_dropped = |size_bytes, push_bytes| size_bytes == push_bytes;
        let cluster = revoke_during_download(seed, is_dropped).await;
        wait_for_revocation(&cluster, 30).await;
        assert!(cluster.meshes[RECEIVER].is_downloading());
    });
}

#[test]
fn revocation_that_peer_sampling_finds_bypasses_the_download_queue() {
    run_with_seeds(async |seed| {
        // Only the response to a download request is shorter than the push.
        let is_dropped = |size_bytes, push_bytes| size_bytes >= push_bytes;
        let cluster = revoke_during_download(seed, is_dropped).await;
        // Starts peer sampling on the receiver.
        cluster.start_revocation(RECEIVER, OTHER_REVOKED);
        wait_for_revocation(&cluster, 30).await;
        assert!(cluster.meshes[RECEIVER].is_downloading());
    });
}

#[test]
fn peer_sampling_does_not_grow_while_a_large_invitation_closure_is_downloaded() {
    // The closure lists each box, and fills a chunk.
    const BOX_COUNT: usize = 60;
    run_with_seeds(async |seed| {
        let config = LinkConfig {
            seed,
            ..LinkConfig::flat(BOX_COUNT)
        };
        let mut cluster = Cluster::start(config, BOX_COUNT).await;
        sleep_seconds(60).await;
        cluster.network.power_off_node(RECEIVER);
        cluster.close_invitation().await;
        sleep_seconds(120).await;

        let contacted_boxes = Arc::new(Mutex::new(BTreeSet::new()));
        let destinations = contacted_boxes.clone();
        cluster.network.set_packet_filter(move |packet| {
            if packet.source == RECEIVER {
                destinations.lock().insert(packet.destination);
            }
            packet.destination != RECEIVER || packet.payload.len() < MIN_CHUNK_BYTES
        });
        cluster.start_box(RECEIVER).await;
        sleep_seconds(10).await;
        let invitation_id = cluster.invitation.id();
        let has_closure = |mesh: &Mesh| mesh.is_invitation_closed(&invitation_id);
        assert!(!has_closure(&cluster.meshes[RECEIVER]));
        let contact_count = contacted_boxes.lock().len();
        println!("contact_count is {contact_count}");
        assert!(contact_count < BOX_COUNT / 2);

        cluster.network.set_packet_filter(|_| true);
        cluster.wait_until([RECEIVER], 30, has_closure).await;
    });
}

/// Starts a new box on a slow link, which must get a closure of three chunks within `timeout_s`.
async fn join_after_closure(seed: u64, has_stalling_holder: bool, timeout_s: u64) {
    const BOX_COUNT: usize = 200;
    let config = LinkConfig {
        seed,
        ..LinkConfig::flat(BOX_COUNT + 1)
    };
    let mut cluster = Cluster::start(config, BOX_COUNT).await;
    cluster.close_invitation().await;
    sleep_seconds(120).await;
    cluster.network.apply_fault(&LinkFault::Degrade {
        nodes: vec![BOX_COUNT],
        mbps: 0.05,
        loss: 0.0,
        corruption: 0.0,
    });
    let mut first_holder = None;
    cluster.network.set_packet_filter(move |packet| {
        !has_stalling_holder
            || packet.destination != BOX_COUNT
            || packet.payload.len() < 1200
            || packet.source != *first_holder.get_or_insert(packet.source)
    });
    let invitation = cluster.operator.create_invitation([4; 32]);
    let mesh = cluster.start_with_invitation(BOX_COUNT, &invitation).await;
    cluster.meshes.push(mesh);
    let invitation_id = cluster.invitation.id();
    let has_closure = |mesh: &Mesh| mesh.is_invitation_closed(&invitation_id);
    let delay = (cluster.wait_until([BOX_COUNT], timeout_s, has_closure)).await;
    println!("the closure arrived after {delay:?}");
}

#[test]
fn joining_box_downloads_a_closure_urgently() {
    run_with_seeds(async |seed| join_after_closure(seed, false, 10).await);
}

#[test]
fn joining_box_replaces_a_holder_that_stalls_a_closure() {
    run_with_seeds(async |seed| join_after_closure(seed, true, 20).await);
}

/// Starts a new box in a mesh with `revocation_count` revocations. After its handshake, it can send
/// only `request_count` packets.
async fn join_with_few_requests(seed: u64, revocation_count: u8, request_count: usize) {
    const BOX_COUNT: usize = 8;
    const DATA_PACKET_KIND: u8 = 0x12;
    let config = LinkConfig {
        seed,
        ..LinkConfig::flat(BOX_COUNT + 1)
    };
    let mut cluster = Cluster::start(config, BOX_COUNT).await;
    let revoked_ids = Vec::from_iter((0..revocation_count).map(|byte| PublicKey([byte; 32])));
    for id in &revoked_ids {
        let revocation = cluster.operator.sign_revocation(*id).unwrap().encoded;
        cluster.meshes[0].submit_change(&revocation).await.unwrap();
    }
    let mut sent_count = 0;
    cluster.network.set_packet_filter(move |packet| {
        let is_request = packet.source == BOX_COUNT && packet.payload[0] == DATA_PACKET_KIND;
        sent_count += usize::from(is_request);
        // The first is the `Join`, whose response would list further members.
        !is_request || (2..2 + request_count).contains(&sent_count)
    });
    cluster.start_box(BOX_COUNT).await;
    let has_all = |mesh: &Mesh| revoked_ids.iter().all(|id| mesh.is_revoked(id));
    cluster.wait_until([BOX_COUNT], 10, has_all).await;
    assert_eq!(cluster.meshes[BOX_COUNT].get_members().len(), 2);
}

/// Bug S28.
#[test]
fn joining_box_gets_a_few_revocations_in_its_handshake_before_the_member_list() {
    run_with_seeds(async |seed| join_with_few_requests(seed, 3, 0).await);
}

#[test]
fn joining_box_gets_a_page_of_revocations_with_one_request_before_the_member_list() {
    run_with_seeds(async |seed| join_with_few_requests(seed, 7, 1).await);
}
