//! The log's storage and exchanges, with entries that are appended without a quorum.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_log::{BlobRef, Entry, EntryBody, Key, NameHash, TextBlob, Value};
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

async fn append_text(cluster: &Cluster, index: usize, name: &str, text: &str) -> Arc<Entry> {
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
