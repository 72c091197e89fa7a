//! A quorum member counts only for what its flash has.

use kvmesh_log::Entry;
use kvmesh_net::mesh::ChangeError;
use kvmesh_net::operator::{probe_quorum, read_quorum};
use kvmesh_sim::{LinkFault, ReadFault, SimDisk, run_simulation};

use crate::cluster::{Cluster, create_random_text, sleep_seconds};
use crate::delivery::start_idle_cluster;
use crate::log_sync::append_text;
use crate::requests::{Response, expect_current_text, request_model};

const SEGMENT_PREFIX: &str = "records/log-";
const BLOB_PREFIX: &str = "records/blob-";

fn erase_contents(disk: &SimDisk, prefix: &str) {
    for (path, content) in disk.copy_files(prefix) {
        disk.set_file(&path, vec![0; content.len()].into());
    }
}

async fn count_intact_copies(cluster: &Cluster, entry: &Entry) -> usize {
    let mut count = 0;
    for mesh in &cluster.meshes {
        let bytes = mesh.log().read_blob(&entry.blob().unwrap()).await.unwrap();
        count += usize::from(bytes.is_some());
    }
    count
}

#[test]
fn entry_is_confirmed_only_with_its_text_and_a_repetition_repairs_the_file() {
    run_simulation(async {
        let cluster = start_idle_cluster(1, 5).await;
        let (log, disk) = (cluster.meshes[0].log(), cluster.network.get_disk(0));
        cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
        let entry = append_text(&cluster, 0, "soup", &create_random_text(8000)).await;
        let blob = log
            .read_blob(&entry.blob().unwrap())
            .await
            .unwrap()
            .unwrap();
        erase_contents(&disk, BLOB_PREFIX);
        cluster.network.apply_fault(&LinkFault::Heal);
        log.confirm(&[entry.id()]).await.unwrap_err();

        // The second file is damaged before any read has noticed that.
        cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
        let (entries, blobs) = ([entry.clone()], [blob]);
        log.append(&entries, &blobs).await.unwrap();
        erase_contents(&disk, BLOB_PREFIX);
        log.append(&entries, &blobs).await.unwrap();
        cluster.network.apply_fault(&LinkFault::Heal);
        log.confirm(&[entry.id()]).await.unwrap();
        assert!(count_intact_copies(&cluster, &entry).await >= 4);
    });
}

#[test]
fn members_are_not_current_while_all_have_an_unread_segment() {
    for box_count in [1, 2, 5] {
        run_simulation(async {
            let mut cluster = start_idle_cluster(1, box_count).await;
            for index in 0..12 {
                append_text(&cluster, 0, &index.to_string(), "text").await;
                sleep_seconds(1).await;
            }
            let indices = Vec::from_iter(0..box_count);
            cluster.publish_template(0, "new").await.unwrap();
            sleep_seconds(10).await;
            let disks =
                Vec::from_iter(indices.iter().map(|index| cluster.network.get_disk(*index)));
            let paths = disks
                .iter()
                .map(|disk| disk.list_paths(SEGMENT_PREFIX).pop().unwrap());
            let paths = Vec::from_iter(paths);
            let set_faults = |fault| {
                for (disk, path) in disks.iter().zip(&paths) {
                    disk.set_read_fault(path, fault);
                }
            };
            cluster.kill_boxes(&indices);
            set_faults(Some(ReadFault::Error));
            cluster.start_boxes(&indices).await;
            let mesh = &cluster.meshes[0];
            assert!(mesh.log().get_active_sets().is_named());
            assert_eq!(request_model(mesh, "house").await, Response::NotCurrent);
            set_faults(None);
            (cluster.wait_until([0], 120, |mesh| mesh.currency().is_current())).await;
            expect_current_text(mesh, "new").await;
        });
    }
}

#[test]
fn member_with_a_permanently_unread_segment_votes_after_a_read_and_deletes_replaced_texts() {
    run_simulation(async {
        let mut cluster = start_idle_cluster(1, 5).await;
        let disk = cluster.network.get_disk(3);
        let path = disk.list_paths(SEGMENT_PREFIX).remove(0);
        disk.set_read_fault(&path, Some(ReadFault::Error));
        cluster.start_box(3).await;
        assert!(!cluster.meshes[3].log().is_voter());
        sleep_seconds(30).await;
        cluster.network.kill_node(4);
        cluster.start_box(3).await;
        assert!(cluster.meshes[3].log().is_voter());
        for index in 0..20 {
            cluster
                .publish_template(0, &index.to_string())
                .await
                .unwrap();
        }
        sleep_seconds(10).await;
        let expected_paths = cluster.network.get_disk(0).list_paths(BLOB_PREFIX);
        assert_eq!(disk.list_paths(BLOB_PREFIX), expected_paths);
        assert!(disk.get_file(&path).is_some());
    });
}

#[test]
fn last_copy_of_a_text_survives_damage_to_its_segment() {
    run_simulation(async {
        let mut cluster = start_idle_cluster(1, 3).await;
        let disk = cluster.network.get_disk(2);
        cluster.kill_boxes(&[0, 1, 2]);
        for index in 0..2 {
            erase_contents(&cluster.network.get_disk(index), BLOB_PREFIX);
        }
        erase_contents(&disk, SEGMENT_PREFIX);
        let stray_path = format!("{BLOB_PREFIX}{}-5", "0".repeat(64));
        disk.set_file(&stray_path, "stray".into());
        // The first run replaces the damaged segments.
        for _ in 0..2 {
            cluster.start_box(2).await;
            append_text(&cluster, 2, "other", "text").await;
            sleep_seconds(10).await;
        }
        cluster.start_boxes(&[0, 1]).await;
        sleep_seconds(60).await;
        expect_current_text(&cluster.meshes[0], "old").await;
        assert_eq!(disk.get_file(&stray_path), None);
    });
}

#[test]
fn probe_counts_a_blank_member_only_once_all_members_respond() {
    run_simulation(async {
        let mut cluster = start_idle_cluster(1, 6).await;
        cluster.kill_boxes(&[3, 4, 5]);
        cluster.network.get_disk(3).delete_files("records/");
        cluster.start_box(3).await;
        sleep_seconds(30).await;
        let mesh = cluster.meshes[0].clone();
        let count_members = async || {
            let tracker = probe_quorum(&mesh, mesh.log().get_active_sets())
                .await
                .unwrap();
            let set = &tracker.active_sets().sets[0];
            set.members
                .iter()
                .filter(|id| tracker.is_counted(set, id))
                .count()
        };
        assert_eq!(count_members().await, 3);
        cluster.start_boxes(&[4, 5]).await;
        assert_eq!(count_members().await, 6);
    });
}

#[test]
fn failed_read_does_not_call_the_excluded_member_silent() {
    run_simulation(async {
        let cluster = start_idle_cluster(1, 6).await;
        cluster.kill_boxes(&[4, 5]);
        let timeout = std::time::Duration::from_secs(10);
        let result = read_quorum(&cluster.meshes[0], timeout, &[cluster.get_id(1)]).await;
        let Err(ChangeError::NoQuorum(message)) = result else {
            panic!("result is {result:?}");
        };
        let (count, silent_members) = message.split_once("silent").unwrap();
        assert!(count.contains("not counting \"flat 1\""), "{message}");
        assert!(
            silent_members.contains("flat 4") && !silent_members.contains("flat 1"),
            "{message}"
        );
    });
}
