//! The log's files under damage and disk errors.

use kvmesh_log::HISTORY_LENGTH;
use kvmesh_sim::{DiskFaults, ReadFault};

use super::*;

const SEGMENT_PREFIX: &str = "records/log-";
const BLOB_PREFIX: &str = "records/blob-";

/// Every box has the returned entries, and the box 3 is a voter with several segments.
async fn start_cluster_with_texts() -> (Cluster, Vec<Arc<Entry>>) {
    let cluster = start_cluster(1, 4).await;
    cluster.meshes[3].log().mark_voter().await.unwrap();
    let mut entries = Vec::new();
    for index in 0..12 {
        entries.push(append_text(&cluster, 0, &index.to_string(), "text").await);
        sleep_seconds(1).await;
    }
    assert!(cluster.network.get_disk(3).list_paths(SEGMENT_PREFIX).len() > 1);
    (cluster, entries)
}

fn has_all_texts(mesh: &Mesh, entries: &[Arc<Entry>]) -> bool {
    entries.iter().all(|entry| has_text(mesh, entry))
}

#[test]
fn damaged_blob_is_not_returned_and_is_downloaded_again() {
    run_simulation(async {
        let (mut cluster, entries) = start_cluster_with_texts().await;
        let disk = cluster.network.get_disk(3);
        for (path, content) in disk.copy_files(BLOB_PREFIX) {
            disk.set_file(&path, vec![0; content.len()].into());
        }
        let (blob, log) = (get_blob(&entries[0]), cluster.meshes[3].log());
        assert_eq!(log.read_blob(&blob).await.unwrap(), None);
        sleep_seconds(2).await;
        restart_alone(&mut cluster, 3).await;
        let bytes = cluster.meshes[3].log().read_blob(&blob).await.unwrap();
        assert_eq!(BlobRef::compute(&bytes.unwrap()), blob);
    });
}

#[test]
fn failed_read_deletes_nothing() {
    for prefix in [SEGMENT_PREFIX, BLOB_PREFIX] {
        run_simulation(async {
            let (mut cluster, entries) = start_cluster_with_texts().await;
            let disk = cluster.network.get_disk(3);
            disk.set_read_fault(prefix, Some(ReadFault::Error));
            restart_alone(&mut cluster, 3).await;
            let (mesh, blob) = (&cluster.meshes[3], get_blob(&entries[0]));
            assert_eq!(mesh.log().is_voter(), prefix == BLOB_PREFIX);
            assert_eq!(
                mesh.log().read_blob(&blob).await.is_err(),
                prefix == BLOB_PREFIX
            );
            sleep_seconds(60).await;
            disk.set_read_fault(prefix, None);
            sleep_seconds(20).await;
            assert!(has_all_texts(mesh, &entries) && mesh.log().is_voter());
            assert!(mesh.log().read_blob(&blob).await.unwrap().is_some());
        });
    }
}

#[test]
fn box_with_a_damaged_or_lost_segment_is_no_voter_and_gets_the_entries_again() {
    for is_deleted in [false, true] {
        run_simulation(async {
            let (mut cluster, entries) = start_cluster_with_texts().await;
            let disk = cluster.network.get_disk(3);
            let (path, content) = disk.copy_files(SEGMENT_PREFIX).remove(0);
            match is_deleted {
                true => disk.delete_files(&path),
                false => disk.set_file(&path, content.slice(..content.len() - 1)),
            }
            restart_alone(&mut cluster, 3).await;
            assert!(!has_all_texts(&cluster.meshes[3], &entries));
            append_text(&cluster, 3, "other", "text").await;
            restart_alone(&mut cluster, 3).await;
            assert!(!cluster.meshes[3].log().is_voter());
            cluster.network.apply_fault(&LinkFault::Heal);
            cluster
                .wait_until([3], 30, |mesh| has_all_texts(mesh, &entries))
                .await;
        });
    }
}

#[test]
fn flash_keeps_only_the_required_blobs_in_few_segments() {
    run_simulation(async {
        let cluster = start_cluster(1, 4).await;
        for index in 0..100 {
            append_text(&cluster, 0, "house", &index.to_string()).await;
            sleep_seconds(1).await;
        }
        for index in 0..4 {
            let disk = cluster.network.get_disk(index);
            assert_eq!(disk.list_paths(BLOB_PREFIX).len(), HISTORY_LENGTH + 1);
            assert!(disk.list_paths(SEGMENT_PREFIX).len() <= 7);
        }
    });
}

#[test]
fn box_whose_writes_fail_serves_a_text_but_confirms_it_only_once_it_is_durable() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 4).await;
        let disk = cluster.network.get_disk(3);
        let set_write_error_share = |write_error_share| {
            disk.set_faults(DiskFaults {
                write_error_share,
                ..DiskFaults::default()
            });
        };
        let (log, peer) = (cluster.meshes[0].log().clone(), cluster.get_id(3));
        set_write_error_share(1.0);
        let entry = append_text(&cluster, 0, "house", "first").await;
        assert_eq!(log.store_on(peer, &[entry.id()]).await, None);
        assert!(has_text(&cluster.meshes[3], &entry));

        for index in 0..20 {
            set_write_error_share(0.3);
            let entry = append_text(&cluster, 0, "house", &index.to_string()).await;
            // A file whose sync has failed stays readable, until a power cut.
            sleep_seconds(1).await;
            cluster.start_box(3).await;
            while log.store_on(peer, &[entry.id()]).await.is_none() {}
            restart_alone(&mut cluster, 3).await;
            assert!(has_entry(&cluster.meshes[3], &entry));
            let blob = cluster.meshes[3].log().read_blob(&get_blob(&entry)).await;
            assert!(blob.unwrap().is_some());
            cluster.network.apply_fault(&LinkFault::Heal);
        }
    });
}

#[test]
fn stray_file_with_the_name_of_a_segment_loses_no_entry() {
    for index in [u64::MAX, u64::MAX - 1, 7] {
        run_simulation(async {
            let (mut cluster, mut entries) = start_cluster_with_texts().await;
            let disk = cluster.network.get_disk(3);
            disk.set_file(&format!("{SEGMENT_PREFIX}{index}"), "stray".into());
            restart_alone(&mut cluster, 3).await;
            for name in ["a", "b", "c", "d"] {
                entries.push(append_text(&cluster, 3, name, "text").await);
            }
            restart_alone(&mut cluster, 3).await;
            assert!(has_all_texts(&cluster.meshes[3], &entries));
        });
    }
}

#[test]
fn last_copy_of_a_blob_spreads_after_a_failed_read() {
    run_simulation(async {
        let cluster = start_cluster(1, 4).await;
        append_text(&cluster, 3, "house", "first").await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![3]));
        // Only a peer's request reads an earlier text.
        let entry = append_text(&cluster, 3, "house", "second").await;
        append_text(&cluster, 3, "house", "third").await;
        let disk = cluster.network.get_disk(3);
        disk.set_read_fault(BLOB_PREFIX, Some(ReadFault::Error));
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(120).await;
        assert!(!has_text(&cluster.meshes[0], &entry));
        disk.set_read_fault(BLOB_PREFIX, None);
        cluster
            .wait_until(0..3, 90, |mesh| has_text(mesh, &entry))
            .await;
    });
}
