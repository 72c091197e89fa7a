//! The log's storage and exchanges, with entries that are appended without a quorum.

mod dishonest_peer;
mod flash;
mod long_logs;

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_log::{BlobRef, Entry, EntryBody, EntryId, Key, NameHash, TextBlob, Value};
use kvmesh_net::mesh::Mesh;
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, run_with_seeds, sleep_seconds};

fn create_random_text(seed: u64, length: usize) -> String {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..length).map(|_| rng.random_range('a'..='z')).collect()
}

/// Signs the next text of the template `name`, as the box `index` knows it.
fn sign_text(cluster: &Cluster, index: usize, name: &str, text: &str) -> (Arc<Entry>, Bytes) {
    let blob = TextBlob {
        name: name.into(),
        text: text.into(),
    };
    let key = Key::Template(NameHash::compute(name));
    let mesh = &cluster.meshes[index];
    let body = EntryBody {
        key,
        value: Value::Text {
            blob: blob.compute_ref(),
            trusted_boxes: Vec::new(),
        },
        version: 1,
        supersedes: mesh.log().read(|register| register.list_seen_ids(&key)),
        issued_unix_ms: cluster.network.get_elapsed_time().as_millis() as u64,
        nonce: [0; 16],
    };
    let entry = Entry::sign(&mesh.operator_key(), cluster.operator.key_pair(), body);
    (entry.unwrap(), blob.encode())
}

pub async fn append_text(cluster: &Cluster, index: usize, name: &str, text: &str) -> Arc<Entry> {
    let (entry, blob) = sign_text(cluster, index, name, text);
    let log = cluster.meshes[index].log();
    log.append(std::slice::from_ref(&entry), &[blob])
        .await
        .unwrap();
    entry
}

fn get_blob(entry: &Entry) -> BlobRef {
    entry.blob().unwrap()
}

fn has_entry(mesh: &Mesh, entry: &Entry) -> bool {
    mesh.log().read(|register| register.contains(&entry.id()))
}

fn has_text(mesh: &Mesh, entry: &Entry) -> bool {
    has_entry(mesh, entry) && mesh.log().has_blob(&get_blob(entry))
}

async fn start_cluster(seed: u64, box_count: usize) -> Cluster {
    let config = LinkConfig {
        seed,
        ..LinkConfig::flat(box_count)
    };
    let cluster = Cluster::start(config, box_count).await;
    cluster.set_nearby_groups(10);
    sleep_seconds(60).await;
    cluster
}

/// Restarts the box `index` without a network, so that it has only what its flash has.
async fn restart_alone(cluster: &mut Cluster, index: usize) {
    cluster.network.power_off_node(index);
    cluster
        .network
        .apply_fault(&LinkFault::Partition(vec![index]));
    cluster.start_box(index).await;
}

#[test]
fn appended_entry_and_its_blob_reach_every_box() {
    run_with_seeds(async |seed| {
        let cluster = start_cluster(seed, 30).await;
        let entry = append_text(&cluster, 0, "house", &create_random_text(0, 60_000)).await;
        cluster
            .wait_until(0..30, 20, |mesh| has_text(mesh, &entry))
            .await;
    });
}

#[test]
fn stored_entry_and_the_voter_mark_survive_a_power_cut() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 4).await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![3]));
        let mut entries = Vec::new();
        for index in 0..120 {
            let text = create_random_text(index, 1500);
            entries.push(append_text(&cluster, 0, &index.to_string(), &text).await);
        }
        let (log, peer) = (cluster.meshes[0].log().clone(), cluster.get_id(3));
        assert_eq!(log.store_on(peer, &[entries[0].id()]).await, None);
        cluster.network.apply_fault(&LinkFault::Heal);
        log.store_on(peer, &[entries[0].id()]).await.unwrap();
        restart_alone(&mut cluster, 3).await;
        assert!(has_text(&cluster.meshes[3], &entries[0]));
        assert!(!cluster.meshes[3].log().is_voter());

        cluster.network.apply_fault(&LinkFault::Heal);
        log.store_all_on(peer).await.unwrap();
        restart_alone(&mut cluster, 3).await;
        let mesh = &cluster.meshes[3];
        assert!(mesh.log().is_voter());
        for entry in &entries {
            assert!(has_entry(mesh, entry));
            assert!(
                mesh.log()
                    .read_blob(&get_blob(entry))
                    .await
                    .unwrap()
                    .is_some()
            );
        }
    });
}

#[test]
fn merge_delivers_every_entry_and_takes_one_round_trip_between_equal_boxes() {
    run_simulation(async {
        let cluster = start_cluster(1, 4).await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![3]));
        for index in 0..200 {
            append_text(&cluster, 0, &index.to_string(), "text").await;
        }
        sleep_seconds(60).await;
        let (log, peer) = (cluster.meshes[3].log(), cluster.get_id(0));
        assert_eq!(log.merge_with(peer).await, None);
        cluster.network.apply_fault(&LinkFault::Heal);
        log.merge_with(peer).await.unwrap();
        assert_eq!(log.read(|register| register.len()), 200);

        sleep_seconds(120).await;
        cluster.network.take_counters();
        log.merge_with(peer).await.unwrap();
        assert_eq!(cluster.network.take_counters().count_packets(), 2);
    });
}

#[test]
fn entry_that_fills_several_datagrams_spreads() {
    run_simulation(async {
        let cluster = start_cluster(1, 4).await;
        let (entry, blob) = sign_text(&cluster, 0, "house", "text");
        let body = EntryBody {
            supersedes: (0..=u8::MAX).map(|index| EntryId([index; 16])).collect(),
            ..entry.body().clone()
        };
        let operator = cluster.operator.key_pair();
        let entry = Entry::sign(&operator.public_key(), operator, body).unwrap();
        let log = cluster.meshes[0].log();
        log.append(std::slice::from_ref(&entry), &[blob])
            .await
            .unwrap();
        cluster
            .wait_until(0..4, 2, |mesh| has_text(mesh, &entry))
            .await;
    });
}

#[test]
fn download_resumes_from_another_holder() {
    run_with_seeds(async |seed| {
        let cluster = start_cluster(seed, 4).await;
        // The box 3 gets 20 chunks of each other box, and the text has 31.
        let mut chunk_counts = [0; 4];
        cluster.network.set_packet_filter(move |packet| {
            let is_chunk = packet.destination == 3 && packet.payload.len() > 1150;
            chunk_counts[packet.source] += usize::from(is_chunk);
            !is_chunk || chunk_counts[packet.source] <= 20
        });
        let entry = append_text(&cluster, 0, "house", &create_random_text(0, 60_000)).await;
        cluster
            .wait_until([3], 10, |mesh| has_text(mesh, &entry))
            .await;
    });
}

#[test]
fn entry_passes_the_revocation_gate_and_its_blob_does_not() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 4).await;
        cluster.network.kill_node(3);
        let entry = append_text(&cluster, 0, "house", "text").await;
        sleep_seconds(10).await;
        (0..3).for_each(|index| cluster.network.kill_node(index));
        for index in [0, 3] {
            cluster.start_box(index).await;
        }
        sleep_seconds(90).await;
        assert!(has_entry(&cluster.meshes[3], &entry));
        assert!(!has_text(&cluster.meshes[3], &entry));
        cluster.start_box(1).await;
        cluster
            .wait_until([3], 30, |mesh| has_text(mesh, &entry))
            .await;
    });
}

#[test]
fn offer_of_a_blob_reaches_all_boxes_and_ages_without_a_holder() {
    run_with_seeds(async |seed| {
        let cluster = start_cluster(seed, 20).await;
        // Only the box 1 hears the holder, and it gets no chunk.
        cluster.network.set_packet_filter(|packet| {
            packet.source != 0 || (packet.destination == 1 && packet.payload.len() < 1000)
        });
        let entry = append_text(&cluster, 0, "house", &create_random_text(0, 7000)).await;
        let list_ages = || {
            let logs = cluster.meshes[1..].iter().map(Mesh::log);
            logs.map(|log| {
                log.get_last_offer_time(&get_blob(&entry))
                    .unwrap()
                    .elapsed()
                    .as_secs()
            })
        };
        sleep_seconds(600).await;
        assert!(
            list_ages().all(|age_s| age_s < 240),
            "{:?}",
            Vec::from_iter(list_ages())
        );
        cluster.network.kill_node(0);
        sleep_seconds(300).await;
        assert!(
            list_ages().all(|age_s| age_s >= 299),
            "{:?}",
            Vec::from_iter(list_ages())
        );
    });
}

#[test]
fn restart_renews_no_offer_of_a_lost_blob() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 6).await;
        (cluster.network)
            .set_packet_filter(|packet| packet.source != 0 || packet.payload.len() < 1000);
        let entry = append_text(&cluster, 0, "house", &create_random_text(0, 7000)).await;
        sleep_seconds(60).await;
        cluster.network.kill_node(0);
        sleep_seconds(300).await;
        cluster.network.kill_node(5);
        cluster.start_box(5).await;
        sleep_seconds(60).await;
        for mesh in &cluster.meshes[1..5] {
            let offer_time = mesh.log().get_last_offer_time(&get_blob(&entry));
            let age_s = offer_time.unwrap().elapsed().as_secs();
            assert!(age_s >= 359, "age_s is {age_s}");
        }
    });
}
