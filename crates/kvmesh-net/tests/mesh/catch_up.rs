//! What a box gives its peers between a start and its catching up, and how soon it catches up.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::transport::Service;
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};
use tokio::time::{Instant, sleep};

use crate::cluster::create_random_text;
use crate::cluster::{Cluster, has_revocation, has_template_text, run_with_seeds, sleep_seconds};
use crate::requests::request_model;

const DATAGRAM_SERVICES: [Service; 4] = [
    Service::Summaries,
    Service::Rendezvous,
    Service::Texts,
    Service::Status,
];
const REQUEST_TIMEOUT: Duration = Duration::from_millis(200);
const BOX_COUNT: usize = 8;
const RESTORED: usize = 6;
const REVOKED: usize = 7;

/// Responds to every request of [`DATAGRAM_SERVICES`] and to every block stream.
fn start_servers(mesh: &Mesh) {
    for service in DATAGRAM_SERVICES {
        let mut requests = mesh.transport().receive_datagrams(service);
        tokio::spawn(async move {
            while let Some(request) = requests.recv().await {
                request.responder.unwrap().respond(b"data");
            }
        });
    }
    let mut streams = mesh.transport().accept_streams(Service::Blocks);
    tokio::spawn(async move {
        while let Some(mut stream) = streams.recv().await {
            let _ = stream.write_frame(Bytes::from_static(b"data")).await;
            let _ = stream.finish().await;
        }
    });
}

/// Returns the services that the box `server` gives the box `client`.
async fn list_served(cluster: &Cluster, client: usize, server: usize) -> Vec<Service> {
    let (transport, id) = (cluster.meshes[client].transport(), cluster.get_id(server));
    let mut services = Vec::new();
    for service in DATAGRAM_SERVICES {
        let result = transport.call(id, service, b"", 1, REQUEST_TIMEOUT).await;
        services.extend(result.is_ok().then_some(service));
    }
    let fetch_block = async {
        let open = transport.open_stream(id, Service::Blocks, REQUEST_TIMEOUT);
        let mut stream = open.await.ok()?;
        stream.write_frame(Bytes::new()).await.ok()?;
        stream.read_frame(16, REQUEST_TIMEOUT).await.ok()?
    };
    let block = tokio::time::timeout(REQUEST_TIMEOUT, fetch_block).await;
    services.extend(block.ok().flatten().map(|_| Service::Blocks));
    services
}

async fn is_fully_served(cluster: &Cluster, client: usize, server: usize) -> bool {
    list_served(cluster, client, server).await.len() == DATAGRAM_SERVICES.len() + 1
}

/// The boxes `stale_indices` and [`REVOKED`] are off. The former hold a template that the latter
/// lacks, and have disks from before its revocation.
async fn create_stale_boxes(stale_indices: &[usize]) -> Cluster {
    let cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
    sleep_seconds(30).await;
    cluster.network.power_off_node(REVOKED);
    cluster.publish_template(0, "for members").await.unwrap();
    sleep_seconds(30).await;
    (stale_indices.iter()).for_each(|index| cluster.network.power_off_node(*index));
    match stale_indices.len() {
        ..3 => cluster.revoke_box(0, REVOKED).await,
        _ => cluster.revoke_box_without_quorum(0, REVOKED).await,
    }
    sleep_seconds(60).await;
    cluster
}

#[test]
fn box_with_an_old_disk_gives_a_revoked_box_nothing() {
    run_simulation(async {
        let mut cluster = create_stale_boxes(&[RESTORED]).await;
        cluster.start_box(REVOKED).await;
        cluster.start_box(RESTORED).await;
        assert_eq!(cluster.meshes[RESTORED].get_members().len(), BOX_COUNT);
        start_servers(&cluster.meshes[RESTORED]);
        for _ in 0..30 {
            assert_eq!(list_served(&cluster, REVOKED, RESTORED).await, []);
        }
        assert!(is_fully_served(&cluster, 0, RESTORED).await);
        assert!(!has_template_text(&cluster.meshes[REVOKED], "for members"));
    });
}

#[test]
fn boxes_that_missed_one_revocation_do_not_count_each_other_as_synced_while_others_respond() {
    run_simulation(async {
        let stale_indices = [4, 5, RESTORED];
        let mut cluster = create_stale_boxes(&stale_indices).await;
        for index in stale_indices.into_iter().chain([REVOKED]) {
            cluster.start_box(index).await;
            start_servers(&cluster.meshes[index]);
        }
        for index in stale_indices.repeat(5) {
            assert_eq!(list_served(&cluster, REVOKED, index).await, []);
        }
    });
}

#[test]
fn box_that_reaches_only_the_revoked_box_gives_it_nothing() {
    run_simulation(async {
        let mut cluster = create_stale_boxes(&[RESTORED]).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![RESTORED, REVOKED]));
        cluster.start_box(REVOKED).await;
        cluster.start_box(RESTORED).await;
        start_servers(&cluster.meshes[RESTORED]);
        let start_time = Instant::now();
        while start_time.elapsed() < Duration::from_secs(9) {
            assert_eq!(list_served(&cluster, REVOKED, RESTORED).await, []);
        }
        assert!(cluster.meshes[REVOKED].catch_up().await.is_err());
        sleep_seconds(600).await;
        let services = list_served(&cluster, REVOKED, RESTORED).await;
        assert_eq!(services, []);
        assert!(!has_template_text(&cluster.meshes[REVOKED], "for members"));

        cluster.network.apply_fault(&LinkFault::Heal);
        let is_updated = |mesh: &Mesh| mesh.get_members().len() == BOX_COUNT - 1;
        cluster.wait_until([RESTORED], 60, is_updated).await;
        sleep_seconds(2).await;
        assert!(is_fully_served(&cluster, 0, RESTORED).await);
    });
}

#[test]
fn all_boxes_serve_soon_after_a_power_cut() {
    for (box_count, running_count) in [(2, 2), (3, 3), (8, 3), (40, 40)] {
        run_simulation(async {
            let mut cluster = Cluster::start(LinkConfig::flat(box_count), box_count).await;
            sleep_seconds(30).await;
            (0..box_count).for_each(|index| cluster.network.power_off_node(index));
            cluster.network.take_counters();
            for index in 0..running_count {
                cluster.start_box(index).await;
                start_servers(&cluster.meshes[index]);
            }
            cluster.set_nearby_groups(10);
            let is_complete = running_count == box_count;
            sleep(Duration::from_millis(if is_complete { 500 } else { 3500 })).await;
            let packet_count = cluster.network.take_counters().count_packets();
            assert!(
                packet_count <= 10 * box_count as u64,
                "packet_count is {packet_count} for box_count {box_count}"
            );
            for server in 0..running_count {
                let client = (server + 1) % running_count;
                assert!(
                    is_fully_served(&cluster, client, server).await,
                    "box {server} of {box_count} does not serve"
                );
            }
        });
    }
}

#[test]
fn two_of_three_boxes_serve_each_other_once_the_dead_one_is_revoked() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        sleep_seconds(30).await;
        (0..3).for_each(|index| cluster.network.power_off_node(index));
        for index in 0..2 {
            cluster.start_box(index).await;
            start_servers(&cluster.meshes[index]);
        }
        sleep_seconds(120).await;
        assert!(!is_fully_served(&cluster, 0, 1).await);
        cluster.revoke_box(0, 2).await;
        assert!(is_fully_served(&cluster, 0, 1).await);
        assert!(is_fully_served(&cluster, 1, 0).await);
    });
}

/// Over the 16 hops across a lossy building, only one round trip in six succeeds.
#[test]
fn joining_box_gets_the_revocations_in_time_after_24_lost_requests() {
    check_lossy_join(1..=24);
    // The first packet identifies the box at the join address.
    check_lossy_join(2..=25);
}

/// Drops the packets of a joining box whose numbers, from 1, are in `lost_packets`.
fn check_lossy_join(lost_packets: RangeInclusive<usize>) {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(5), 4).await;
        cluster.revoke_box(0, 3).await;
        let mut packet_count = 0;
        cluster.network.set_packet_filter(move |packet| {
            packet_count += usize::from(packet.source == 4);
            packet.source != 4 || !lost_packets.contains(&packet_count)
        });
        cluster.start_box(4).await;
        let delay = cluster.wait_until([4], 30, has_revocation).await;
        assert!(delay > Duration::from_secs(10), "delay is {delay:?}");
    });
}

#[test]
fn resumed_box_gets_a_template_that_its_failed_links_did_not_push() {
    const PAUSED: usize = 5;
    run_with_seeds(async |seed| {
        let config = LinkConfig {
            seed,
            ..LinkConfig::flat(BOX_COUNT)
        };
        let cluster = Cluster::start(config, BOX_COUNT).await;
        sleep_seconds(60).await;
        cluster.network.pause_node(PAUSED);
        // As with a full socket buffer, no queued request reveals the change.
        (cluster.network).set_packet_filter(|packet| packet.destination != PAUSED);
        // The unacknowledged pushes of the first version make the links fail.
        for text in ["first", "second"] {
            cluster.publish_template(0, text).await.unwrap();
            sleep_seconds(200).await;
        }
        cluster.network.set_packet_filter(|_| true);
        cluster.network.resume_node(PAUSED);
        let has_template = |mesh: &Mesh| has_template_text(mesh, "second");
        let delay = cluster.wait_until([PAUSED], 2, has_template).await;
        println!("the template arrived after {delay:?}");
    });
}

/// Restarts a box whose disk lacks the last edit. For 25 s, it then receives no packet above
/// `max_packet_bytes`. Returns how long its first request waits, and whether it gets the new text.
async fn wait_on_old_disk(max_packet_bytes: usize) -> (Duration, bool) {
    let mut cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
    cluster.publish_template(0, "first").await.unwrap();
    sleep_seconds(30).await;
    cluster.network.kill_node(RESTORED);
    let text = create_random_text(3500);
    cluster.publish_template(0, &text).await.unwrap();
    let start_time = Instant::now();
    cluster.network.set_packet_filter(move |packet| {
        packet.destination != RESTORED
            || packet.payload.len() <= max_packet_bytes
            || start_time.elapsed() > Duration::from_secs(25)
    });
    cluster.start_box(RESTORED).await;
    let mesh = &cluster.meshes[RESTORED];
    request_model(mesh, "house").await;
    (start_time.elapsed(), has_template_text(mesh, &text))
}

#[test]
fn request_waits_for_a_slow_first_sync_and_for_a_late_network() {
    run_simulation(async {
        let (wait, has_text) = wait_on_old_disk(800).await;
        assert!(has_text, "the wait ended after {wait:?}");
        let (wait, has_text) = wait_on_old_disk(0).await;
        assert!(
            has_text && wait < Duration::from_secs(30),
            "wait is {wait:?}"
        );
    });
}

#[test]
fn revoked_box_gets_no_summary_from_a_restarted_box_without_a_third() {
    run_simulation(async {
        let mut cluster = create_stale_boxes(&[RESTORED]).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![RESTORED, REVOKED]));
        cluster.start_box(REVOKED).await;
        cluster.start_box(RESTORED).await;
        start_servers(&cluster.meshes[RESTORED]);
        sleep_seconds(60).await;
        let services = list_served(&cluster, REVOKED, RESTORED).await;
        assert_eq!(services, [], "the revoked box gets a summary");
    });
}

#[test]
#[should_panic(expected = "the revoked box is served")]
fn known_issue_boxes_that_all_missed_a_revocation_give_the_revoked_box_nothing() {
    run_simulation(async {
        let mut cluster = create_stale_boxes(&[5, RESTORED]).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![5, RESTORED, REVOKED]));
        for index in [5, RESTORED, REVOKED] {
            cluster.start_box(index).await;
        }
        start_servers(&cluster.meshes[RESTORED]);
        sleep_seconds(60).await;
        let services = list_served(&cluster, REVOKED, RESTORED).await;
        assert_eq!(services, [], "the revoked box is served");
    });
}
