//! Batches of records in a large mesh: their cost, and their recovery from faults.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use kvmesh_core::identity::NodeId;
use kvmesh_log::templates::sign_name_removal;
use kvmesh_net::mesh::{MemberTopic, Mesh, Urgency};
use kvmesh_net::transport::{PeerDirectory, Service, Transport};
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{
    Cluster, create_key_pair, get_template_version, has_previous_text, has_template_text,
    sleep_seconds,
};
use crate::requests::request_model;
use crate::scale::set_nearest_peers;

const TOPIC: MemberTopic = MemberTopic::TemplateAdvertisement;
const BOX_COUNT: usize = 200;
/// Per box in five minutes.
const MAX_PACKET_COUNT: u64 = 42;

async fn start_cluster(config: LinkConfig) -> Cluster {
    let cluster = Cluster::start(config, BOX_COUNT).await;
    set_nearest_peers(&cluster);
    sleep_seconds(300).await;
    cluster.take_packet_count();
    cluster
}

/// Publishes an incompressible advertisement on the box `index`.
fn publish_advertisement(cluster: &Cluster, index: usize, size_bytes: usize, urgency: Urgency) {
    let mut rng = StdRng::seed_from_u64(index as u64);
    let body = (0..size_bytes).map(|_| rng.random::<u8>()).collect();
    (cluster.meshes[index].publish_record(TOPIC, 0, body, urgency)).unwrap();
}

/// Waits until all boxes but `stopped_indices` have `record_count` advertisements.
async fn wait_for_records(
    cluster: &Cluster,
    stopped_indices: &[usize],
    record_count: usize,
    timeout_s: u64,
) {
    let indices = (0..BOX_COUNT).filter(|index| !stopped_indices.contains(index));
    let has_records = |mesh: &Mesh| mesh.get_records(TOPIC).len() == record_count;
    let delay = cluster.wait_until(indices, timeout_s, has_records).await;
    println!("{record_count} records after {delay:.1?}");
}

struct PacketsPerBox {
    /// Without the ten busiest boxes, which confirm publications and batch records.
    received_count: u64,
    /// Of all boxes, with the lost packets.
    sent_count: u64,
}

impl PacketsPerBox {
    #[track_caller]
    fn assert_below(&self, max_received_count: u64, max_sent_count: u64) {
        assert!(self.received_count < max_received_count);
        assert!(self.sent_count < max_sent_count);
    }
}

fn take_packets_per_box(cluster: &Cluster) -> PacketsPerBox {
    let counters = cluster.network.take_counters();
    let nodes = &counters.nodes;
    let mut counts: Vec<_> = nodes.iter().map(|node| node.received[0].packets).collect();
    counts.sort();
    counts.truncate(BOX_COUNT - 10);
    let mean_count = counts.iter().sum::<u64>() / counts.len() as u64;
    let periodic_count = cluster.take_periodic_packet_count() / BOX_COUNT as u64;
    let [received_count, sent_count] = [mean_count, counters.count_packets() / BOX_COUNT as u64]
        .map(|count| count.saturating_sub(periodic_count));
    println!("packets per box: {received_count} received, {sent_count} sent");
    PacketsPerBox {
        received_count,
        sent_count,
    }
}

/// The first are the candidates for the batcher.
fn sort_indices_by_id(cluster: &Cluster) -> Vec<usize> {
    let mut indices: Vec<_> = (0..BOX_COUNT).collect();
    indices.sort_by_key(|index| cluster.get_id(*index));
    indices
}

#[test]
fn stream_of_advertisements_stays_within_the_packet_budget() {
    run_simulation(async {
        let cluster = start_cluster(LinkConfig::building(BOX_COUNT)).await;
        for index in 0..100 {
            publish_advertisement(&cluster, index, 320, Urgency::Normal);
            sleep_seconds(3).await;
        }
        take_packets_per_box(&cluster).assert_below(MAX_PACKET_COUNT, 50);
        // The first version of this record is still queued.
        publish_advertisement(&cluster, 99, 321, Urgency::Lazy);
        wait_for_records(&cluster, &[], 100, 300).await;
    });
}

/// Pushes overtake the queued batches, so each text costs about as much as a flood.
fn measure_overlapping_publications(has_tree: bool) -> PacketsPerBox {
    const PUBLICATION_COUNT: usize = 20;
    run_simulation(async {
        let cluster = start_cluster(LinkConfig::building(BOX_COUNT)).await;
        cluster.publish_template(0, "first").await.unwrap();
        if has_tree {
            publish_advertisement(&cluster, 0, 320, Urgency::Normal);
        }
        cluster.network.apply_fault(&LinkFault::Degrade {
            nodes: (0..BOX_COUNT).collect(),
            mbps: 2.0,
            loss: 0.02,
            corruption: 0.0,
        });
        sleep_seconds(600).await;
        cluster.take_packet_count();
        let window_end_time = Instant::now() + Duration::from_secs(300);
        let publish_text = async |index: usize| {
            sleep(Duration::from_millis(100 * index as u64)).await;
            let text = create_random_text(index as u64, 7000);
            let (mesh, name) = (&cluster.meshes[0], format!("template-{index}"));
            (cluster.operator.publish_template(mesh, &name, &text).await).unwrap();
        };
        join_all((0..PUBLICATION_COUNT).map(publish_text)).await;
        cluster.publish_template(0, "second").await.unwrap();
        let has_edit = |mesh: &Mesh| has_template_text(mesh, "second");
        cluster.wait_until(0..BOX_COUNT, 30, has_edit).await;
        let has_all = |mesh: &Mesh| mesh.get_published_templates().len() > PUBLICATION_COUNT;
        cluster.wait_until(0..BOX_COUNT, 30, has_all).await;
        sleep_until(window_end_time).await;
        take_packets_per_box(&cluster)
    })
}

#[test]
fn overlapping_publications_on_slow_links_are_confirmed_and_spread_at_once() {
    measure_overlapping_publications(true).assert_below(420, 465);
}

#[test]
fn overlapping_publications_spread_at_once_without_a_tree() {
    measure_overlapping_publications(false).assert_below(420, 465);
}

/// Publishes texts of 7 KB that compress as badly as random letters, one per second. Returns the
/// time from the last confirmation until all boxes have them, and the packets per box in the busiest five minutes.
async fn measure_bulk_publication(publication_count: usize) -> (Duration, u64) {
    let cluster = start_cluster(LinkConfig::building(BOX_COUNT)).await;
    let start_time = Instant::now();
    let publish_texts = async {
        let mut rng = StdRng::seed_from_u64(0);
        for index in 0..publication_count {
            let text: String = (0..7000).map(|_| rng.random_range('a'..='z')).collect();
            let (mesh, name) = (&cluster.meshes[0], format!("template-{index}"));
            (cluster.operator.publish_template(mesh, &name, &text).await).unwrap();
            sleep_seconds(1).await;
        }
        Instant::now()
    };
    let count_packets = async {
        let mut max_packet_count = 0;
        let has_all = |mesh: &Mesh| mesh.get_published_templates().len() == publication_count;
        while !cluster.meshes.iter().all(has_all) {
            assert!(start_time.elapsed() < Duration::from_secs(24 * 3600));
            sleep_seconds(300).await;
            max_packet_count = max_packet_count.max(take_packets_per_box(&cluster).received_count);
        }
        max_packet_count
    };
    let (confirmation_time, max_packet_count) = tokio::join!(biased; publish_texts, count_packets);
    (confirmation_time.elapsed(), max_packet_count)
}

#[test]
#[ignore = "benchmark"]
fn thousand_publications_spread() {
    let (duration, max_packet_count) = run_simulation(measure_bulk_publication(1000));
    println!("{duration:.0?}, at most {max_packet_count} packets per box in five minutes");
    assert!(duration <= Duration::from_secs(300));
    assert!(max_packet_count < 1860);
}

#[test]
fn batches_reach_all_boxes_after_failures_restarts_and_a_partition() {
    run_simulation(async {
        let mut cluster = start_cluster(LinkConfig::building(BOX_COUNT)).await;
        let indices = sort_indices_by_id(&cluster);
        let (restarted_indices, stopped_indices) = (&indices[10..50], &indices[50..90]);
        let origins = &indices[100..];
        // Every box acknowledges a batch of two chunks.
        let publish_record = |cluster: &Cluster, index| {
            publish_advertisement(cluster, origins[index], 1500, Urgency::Normal)
        };
        publish_record(&cluster, 0);
        wait_for_records(&cluster, &[], 1, 30).await;

        sleep_seconds(300).await;
        for index in restarted_indices.iter().chain(&indices[..1]) {
            cluster.network.kill_node(*index);
            cluster.start_box(*index).await;
        }
        set_nearest_peers(&cluster);
        sleep_seconds(300).await;
        publish_record(&cluster, 1);
        wait_for_records(&cluster, &[], 2, 60).await;

        sleep_seconds(300).await;
        let stopped_indices = [stopped_indices, &indices[..1]].concat();
        for index in &stopped_indices {
            cluster.network.kill_node(*index);
        }
        publish_record(&cluster, 2);
        wait_for_records(&cluster, &stopped_indices, 3, 90).await;

        sleep_seconds(300).await;
        (cluster.network).apply_fault(&LinkFault::Partition((0..BOX_COUNT / 2).collect()));
        publish_record(&cluster, 3);
        sleep_seconds(300).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(300).await;
        publish_record(&cluster, 4);
        wait_for_records(&cluster, &stopped_indices, 5, 3600).await;
    });
}

#[test]
fn confirmed_publication_spreads_without_its_origin_and_without_a_batcher() {
    run_simulation(async {
        let cluster = start_cluster(LinkConfig::building(BOX_COUNT)).await;
        let indices = sort_indices_by_id(&cluster);
        let origin = indices[4];
        cluster.publish_template(origin, "first").await.unwrap();
        sleep_seconds(60).await;
        for index in &indices[..4] {
            cluster.network.kill_node(*index);
        }
        let mesh = &cluster.meshes[origin];
        (cluster
            .operator
            .publish_template(mesh, "other", "second")
            .await)
            .unwrap();
        cluster.network.kill_node(origin);
        let has_text = |mesh: &Mesh| has_template_text(mesh, "second");
        (cluster.wait_until(indices[5..].iter().copied(), 300, has_text)).await;
    });
}

/// Returns a mesh in which the next new template is the third of a burst.
async fn start_cluster_with_paced_publications() -> Cluster {
    let cluster = start_cluster(LinkConfig::building(BOX_COUNT)).await;
    for name in ["kitchen", "garage"] {
        let mesh = &cluster.meshes[0];
        (cluster.operator.publish_template(mesh, name, name).await).unwrap();
    }
    sleep_seconds(30).await;
    cluster
}

/// Queues advertisements that take the packet budget for half an hour.
async fn saturate_batcher(cluster: &Cluster) {
    for index in 0..BOX_COUNT {
        publish_advertisement(cluster, index, 800, Urgency::Normal);
        cluster.meshes[index].set_advertisement_priority(0, 10);
    }
    sleep_seconds(30).await;
}

#[test]
fn advertisements_of_higher_priority_do_not_starve_a_publication() {
    run_simulation(async {
        let cluster = start_cluster_with_paced_publications().await;
        saturate_batcher(&cluster).await;
        cluster.publish_template(0, "first").await.unwrap();
        let has_text = |mesh: &Mesh| has_template_text(mesh, "first");
        let delay = cluster.wait_until(0..BOX_COUNT, 330, has_text).await;
        println!("publication after {delay:.1?}");
    });
}

#[test]
fn edit_releases_the_withheld_revision_that_it_supersedes() {
    run_simulation(async {
        let cluster = start_cluster_with_paced_publications().await;
        saturate_batcher(&cluster).await;
        cluster.publish_template(0, "first").await.unwrap();
        cluster.publish_template(0, "second").await.unwrap();
        let has_revisions = |mesh: &Mesh| has_previous_text(mesh, "house", "first");
        let delay = (cluster.wait_until(0..BOX_COUNT, 60, has_revisions)).await;
        println!("both revisions after {delay:.1?}");
    });
}

struct PermissiveDirectory;

impl PeerDirectory for PermissiveDirectory {
    fn get_credential(&self) -> Bytes {
        Bytes::new()
    }

    fn authorize_peer(&self, _: &NodeId, _: &[u8]) -> bool {
        true
    }

    fn get_address(&self, _: &NodeId) -> Option<SocketAddr> {
        None
    }
}

#[test]
fn publication_bypasses_a_batcher_that_acknowledges_it_but_sends_no_batch() {
    run_simulation(async {
        let cluster = start_cluster_with_paced_publications().await;
        let indices = sort_indices_by_id(&cluster);
        let transport = Transport::start(
            &cluster.network.start_node(indices[0]),
            &create_key_pair(indices[0]),
            Arc::new(PermissiveDirectory),
        );
        let mut requests = transport.receive_datagrams(Service::Records);
        tokio::spawn(async move {
            while let Some(request) = requests.recv().await {
                if let Some(responder) = request.responder {
                    // The response `()` consists of the protocol version.
                    responder.respond(&request.payload[..1]);
                }
            }
        });
        cluster.publish_template(indices[9], "first").await.unwrap();
        let has_text = |mesh: &Mesh| has_template_text(mesh, "first");
        let delay = (cluster.wait_until(indices[1..].iter().copied(), 5, has_text)).await;
        println!("publication after {delay:.1?}");
    });
}

#[test]
fn edits_do_not_wait_for_an_exhausted_budget() {
    run_simulation(async {
        let cluster = start_cluster(LinkConfig::building(BOX_COUNT)).await;
        saturate_batcher(&cluster).await;
        for version in 1..=9 {
            (cluster.publish_template(0, &version.to_string()).await).unwrap();
        }
        let has_edits = |mesh: &Mesh| has_previous_text(mesh, "house", "8");
        let delay = cluster.wait_until(0..BOX_COUNT, 60, has_edits).await;
        println!("all edits after {delay:.1?}");
    });
}

#[test]
fn publication_bypasses_a_broken_tree_whose_batcher_stopped() {
    run_simulation(async {
        let cluster = start_cluster_with_paced_publications().await;
        // Builds the tree.
        publish_advertisement(&cluster, 0, 320, Urgency::Normal);
        sleep_seconds(100).await;
        let indices = sort_indices_by_id(&cluster);
        let (batcher, running_indices) = (indices[0], &indices[1..BOX_COUNT - 20]);
        for index in &indices[BOX_COUNT - 20..] {
            cluster.network.kill_node(*index);
        }
        cluster.publish_template(batcher, "first").await.unwrap();
        sleep_seconds(1).await;
        cluster.network.kill_node(batcher);
        let has_text = |mesh: &Mesh| has_template_text(mesh, "first");
        let delay = (cluster.wait_until(running_indices.iter().copied(), 90, has_text)).await;
        println!("publication after {delay:.1?}");
    });
}

fn create_random_text(seed: u64, length: usize) -> String {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..length).map(|_| rng.random_range('a'..='z')).collect()
}

#[test]
fn edit_and_extension_of_a_long_text_cost_only_their_differences() {
    run_simulation(async {
        let cluster = start_cluster(LinkConfig::building(BOX_COUNT)).await;
        // It compresses to 14 chunks.
        let base = create_random_text(0, 30_000);
        cluster.publish_template(0, &base).await.unwrap();
        // Builds the tree.
        publish_advertisement(&cluster, 0, 320, Urgency::Normal);
        for name in ["house", "kitchen"] {
            sleep_seconds(600).await;
            cluster.take_packet_count();
            let (mesh, text) = (&cluster.meshes[0], format!("{base} {name}"));
            (cluster.operator.publish_template(mesh, name, &text).await).unwrap();
            (cluster.wait_until(0..BOX_COUNT, 30, |mesh| has_template_text(mesh, &text))).await;
            sleep_seconds(60).await;
            take_packets_per_box(&cluster).assert_below(12, 14);
        }
    });
}

#[test]
fn box_without_the_dictionary_gets_the_whole_batch() {
    run_simulation(async {
        let cluster = start_cluster(LinkConfig::building(BOX_COUNT)).await;
        publish_advertisement(&cluster, 0, 320, Urgency::Normal);
        sleep_seconds(600).await;
        // The other boxes miss the first version, which the edit then names as its dictionary.
        (cluster.network).apply_fault(&LinkFault::Partition((0..BOX_COUNT / 2).collect()));
        let base = create_random_text(0, 7000);
        cluster.publish_template(0, &base).await.unwrap();
        sleep_seconds(25).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        let text = format!("{base} edit");
        cluster.publish_template(0, &text).await.unwrap();
        let delay =
            (cluster.wait_until(0..BOX_COUNT, 3, |mesh| has_template_text(mesh, &text))).await;
        println!("edit after {delay:.1?}");
    });
}

#[test]
fn template_of_a_burst_reaches_every_box_at_once() {
    run_simulation(async {
        let cluster = start_cluster_with_paced_publications().await;
        saturate_batcher(&cluster).await;
        cluster.publish_template(0, "first").await.unwrap();
        let has_text = |mesh: &Mesh| has_template_text(mesh, "first");
        cluster.wait_until(0..BOX_COUNT, 5, has_text).await;
    });
}

#[test]
fn template_of_a_burst_spreads_after_the_batcher_and_the_publisher_fail() {
    run_simulation(async {
        let cluster = start_cluster_with_paced_publications().await;
        saturate_batcher(&cluster).await;
        cluster.publish_template(0, "first").await.unwrap();
        let batcher_index = (0..BOX_COUNT).min_by_key(|index| cluster.meshes[*index].local_id());
        for index in [0, batcher_index.unwrap()] {
            cluster.network.kill_node(index);
        }
        let indices = (1..BOX_COUNT).filter(|index| Some(*index) != batcher_index);
        let has_text = |mesh: &Mesh| has_template_text(mesh, "first");
        cluster.wait_until(indices, 15, has_text).await;
    });
}

#[test]
fn removal_of_a_name_does_not_wait_behind_a_burst() {
    run_simulation(async {
        let cluster = start_cluster_with_paced_publications().await;
        saturate_batcher(&cluster).await;
        let removal = sign_name_removal(cluster.operator.key_pair(), "soup:0")
            .unwrap()
            .into();
        cluster
            .operator
            .submit_change(&cluster.meshes[0], &removal, None)
            .await
            .unwrap();
        let has_removal = |mesh: &Mesh| get_template_version(mesh, "soup:0") == 1;
        cluster.wait_until(0..BOX_COUNT, 5, has_removal).await;
    });
}

#[test]
fn series_of_publications_is_not_overtaken_by_floods() {
    run_simulation(async {
        let cluster = start_cluster_with_paced_publications().await;
        cluster.take_packet_count();
        for index in 0..30 {
            let (name, text) = (format!("template-{index}"), create_random_text(index, 5000));
            (cluster
                .operator
                .publish_template(&cluster.meshes[0], &name, &text)
                .await)
                .unwrap();
            sleep_seconds(60).await;
        }
        // A text has three chunks, an acknowledgement and four fallback packets. A flood takes 14.
        take_packets_per_box(&cluster).assert_below(300, 350);
    });
}

#[test]
fn publications_a_second_apart_are_not_overtaken_by_floods() {
    const PUBLICATION_COUNT: usize = 60;
    let (_, packet_count) = run_simulation(measure_bulk_publication(PUBLICATION_COUNT));
    // A text has four chunks and an acknowledgement. A flood takes 18 packets.
    assert!(packet_count < 10 * PUBLICATION_COUNT as u64);
}

#[test]
fn request_finds_a_confirmed_publication_of_a_series_before_its_batch() {
    run_simulation(async {
        let cluster = start_cluster_with_paced_publications().await;
        let indices = sort_indices_by_id(&cluster);
        let index = indices[100];
        // A box reads the first set at its first request, or within minutes.
        let response = request_model(&cluster.meshes[index], "kitchen").await;
        assert_eq!(response, crate::requests::Response::Current);
        // The box hears only the boxes that confirm changes.
        cluster.network.set_packet_filter(move |packet| {
            packet.destination != index || indices[..5].contains(&packet.source)
        });
        cluster.publish_template(0, "first").await.unwrap();
        let mesh = &cluster.meshes[index];
        let is_present = || has_template_text(mesh, "first");
        assert!(!is_present());
        request_model(mesh, "house").await;
        assert!(is_present());
    });
}
