//! Membership and record replication in virtual time.

mod addresses;
mod backpressure;
mod broadcast;
mod catch_up;
mod cluster;
mod confirmed_changes;
mod damaged_members;
mod delivery;
mod dishonest_member;
mod former_members;
mod freshness;
mod join_addresses;
mod log_ages;
mod log_sync;
mod lossy_join;
mod lossy_links;
mod lost_records;
mod merging;
mod named_templates;
mod partial_connectivity;
mod partitions;
mod publication_pacing;
mod quorum_reads;
mod quorum_sets;
mod reconnection;
mod renumbering;
mod requests;
mod revocation_priority;
mod roster;
mod scale;
mod site_faults;
mod sparse_groups;
mod staged_return;
mod template_import;
mod template_lookup;
mod traffic;
mod without_set;
mod zones;

use bytes::Bytes;
use cluster::{
    Cluster, create_key_pair, has_previous_text, has_template_text, list_earlier_texts,
    sleep_seconds,
};
use kvmesh_core::identity::KeyPair;
use kvmesh_log::templates::{EditBase, TemplateEdit};
use kvmesh_net::mesh::{ChangeError, Credentials, MemberTopic, Mesh, Operator, Urgency};
use kvmesh_platform::Disk;
use kvmesh_sim::{DiskFaults, LinkConfig, LinkFault, SimDisk, run_simulation};

const TOPIC: MemberTopic = MemberTopic::TemplateAdvertisement;

fn has_record_body(mesh: &Mesh, expected_body: &str) -> bool {
    mesh.get_records(TOPIC)
        .iter()
        .any(|record| record.body == expected_body)
}

#[test]
fn credentials_load_only_if_intact() {
    run_simulation(async {
        let disk = SimDisk::new(0);
        assert!(Credentials::load(&disk).await.unwrap().is_none());
        let invitation = Operator::new(create_key_pair(9)).create_invitation([3; 32]);
        Credentials::enrol(&invitation, create_key_pair(0), "4B")
            .save(&disk)
            .await
            .unwrap();
        disk.lose_power();
        assert_eq!(
            Credentials::load(&disk).await.unwrap().unwrap().label(),
            "4B"
        );
        let mut content = disk.get_file("identity/credentials").unwrap().to_vec();
        content[5] ^= 1;
        disk.set_file("identity/credentials", content.into());
        assert!(Credentials::load(&disk).await.is_err());
    });
}

#[test]
fn confirmed_change_is_on_the_flash_of_three_boxes() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(8), 8).await;
        let text = "rule ".repeat(4000);
        cluster.publish_template(3, &text).await.unwrap();
        (0..8).for_each(|index| cluster.network.power_off_node(index));
        let mut replica_count = 0;
        for index in 0..8 {
            cluster.start_box(index).await;
            replica_count += usize::from(has_template_text(&cluster.meshes[index], &text));
            cluster.network.power_off_node(index);
        }
        assert!(replica_count >= 3, "replica_count is {replica_count}");
    });
}

#[test]
fn change_is_not_confirmed_while_a_required_disk_fails() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let disk = cluster.network.get_disk(2);
        disk.set_faults(DiskFaults {
            write_error_share: 1.0,
            ..DiskFaults::default()
        });
        let result = cluster.publish_template(0, "first").await;
        assert!(
            matches!(result, Err(ChangeError::Unconfirmed(_))),
            "{result:?}"
        );
        disk.set_faults(DiskFaults::default());
        cluster.publish_template(0, "first").await.unwrap();
    });
}

#[test]
fn loaded_record_whose_sync_failed_is_written_again_without_duplicates() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let text = "rule ".repeat(4000);
        cluster.publish_template(0, &text).await.unwrap();
        cluster.network.kill_node(2);
        // Leaves the segments as after a failed directory sync: readable, but not durable.
        let disk = cluster.network.get_disk(2);
        let files = disk.copy_files("records/");
        disk.delete_files("records/");
        for (path, content) in files {
            disk.write(&path, vec![content], true).await.unwrap();
        }
        disk.set_faults(DiskFaults {
            write_error_share: 1.0,
            ..DiskFaults::default()
        });
        disk.sync_directory("records").await.unwrap_err();
        disk.set_faults(DiskFaults::default());
        for _ in 0..3 {
            cluster.start_box(2).await;
            let log = cluster.meshes[0].log();
            let ids: Vec<_> =
                log.read(|register| register.iter().map(|entry| entry.id()).collect());
            log.store_on(cluster.get_id(2), &ids).await.unwrap();
            let has_text = |file: &Bytes| String::from_utf8_lossy(file).contains(&text);
            assert!(disk.list_durable_files("records/").iter().any(has_text));
            let files = disk.copy_files("records/");
            assert_eq!(files.iter().filter(|(_, file)| has_text(file)).count(), 1);
        }
    });
}

#[test]
fn revocation_is_confirmed_only_once_its_peers_have_it_on_flash() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        sleep_seconds(60).await;
        let revocation = cluster.operator.sign_revocation(cluster.get_id(3)).unwrap();
        for (write_error_share, is_confirmed) in [(1.0, false), (0.0, true)] {
            cluster.network.get_disk(2).set_faults(DiskFaults {
                write_error_share,
                ..DiskFaults::default()
            });
            sleep_seconds(60).await;
            let result = cluster.meshes[0].submit_change(&revocation.encoded).await;
            assert_eq!(result.is_ok(), is_confirmed, "{result:?}");
        }
    });
}

#[test]
fn failing_saves_leave_at_most_one_file() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        sleep_seconds(60).await;
        let disk = cluster.network.get_disk(3);
        let file_count = disk.list_paths("records/").len();
        disk.set_faults(DiskFaults {
            write_error_share: 1.0,
            ..DiskFaults::default()
        });
        cluster.publish_template(0, "first").await.unwrap();
        sleep_seconds(3600).await;
        assert_eq!(disk.list_paths("records/").len(), file_count + 1);
    });
}

#[test]
fn record_files_stay_within_twice_the_current_records_when_those_shrink() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let (topic, mesh) = (MemberTopic::TemplateAdvertisement, &cluster.meshes[3]);
        let publish_body = |slot, size_bytes| {
            let body = vec![1; size_bytes].into();
            (cluster.meshes[0].publish_record(topic, slot, body, Urgency::Immediate)).unwrap();
        };
        (0..20).for_each(|slot| publish_body(slot, 5000));
        sleep_seconds(400).await;
        for slot in 0..20 {
            publish_body(slot, 0);
            sleep_seconds(5).await;
            let records = mesh.get_records(topic);
            let body_bytes: usize = records.iter().map(|record| record.body.len()).sum();
            // A record's header has 108 bytes.
            let current_bytes = mesh.export_view().len() + 108 * records.len() + body_bytes;
            let files = cluster.network.get_disk(3).copy_files("records/");
            let file_bytes: usize = files.iter().map(|(_, file)| file.len()).sum();
            assert!(
                (body_bytes..=2 * current_bytes).contains(&file_bytes),
                "file_bytes is {file_bytes}, current_bytes {current_bytes}"
            );
        }
    });
}

#[test]
fn failed_removal_of_a_replaced_segment_is_repeated() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        for (write_error_share, revisions) in [(0.3, 0..60), (0.0, 60..80)] {
            cluster.network.get_disk(3).set_faults(DiskFaults {
                write_error_share,
                ..DiskFaults::default()
            });
            for revision in revisions {
                let text = format!("rule{revision} ").repeat(500);
                cluster.publish_template(0, &text).await.unwrap();
                sleep_seconds(120).await;
            }
        }
        let [expected_bytes, actual_bytes] = [0, 3].map(|index| {
            let files = cluster.network.get_disk(index).copy_files("records/");
            files.iter().map(|(_, file)| file.len()).sum::<usize>()
        });
        assert!(
            2 * actual_bytes <= 3 * expected_bytes,
            "{actual_bytes} bytes; expected about {expected_bytes}"
        );
    });
}

#[test]
fn single_box_confirms_alone_unless_it_has_yet_to_join() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(2), 1).await;
        cluster.publish_template(0, "first").await.unwrap();
        cluster.network.kill_node(0);
        let mesh = cluster.start_with_invitation(1, &cluster.invitation).await;
        let result = cluster
            .operator
            .publish_template(&mesh, "house", "second")
            .await;
        assert!(
            matches!(result, Err(ChangeError::NoQuorum(_))),
            "{result:?}"
        );
    });
}

#[test]
fn old_disk_catches_up_and_cannot_roll_back() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        let publish_body = |mesh: &Mesh, body: &'static str| {
            mesh.publish_record(TOPIC, 0, body.into(), Urgency::Normal)
                .unwrap()
        };
        cluster.publish_template(5, "first").await.unwrap();
        let disk = cluster.network.get_disk(5);
        let read_file = |path: String| (disk.get_file(&path).unwrap(), path);
        let old_files: Vec<_> = disk
            .list_paths("records/")
            .into_iter()
            .map(read_file)
            .collect();
        for text in ["second", "third"] {
            cluster.publish_template(0, text).await.unwrap();
            publish_body(&cluster.meshes[5], text);
        }
        cluster
            .wait_until(0..6, 30, |mesh| has_record_body(mesh, "third"))
            .await;

        cluster.network.kill_node(5);
        disk.delete_files("records/");
        old_files
            .into_iter()
            .for_each(|(content, path)| disk.set_file(&path, content));
        cluster.start_box(5).await;
        assert!(has_template_text(&cluster.meshes[5], "first"));
        publish_body(&cluster.meshes[5], "after the restart");
        requests::request_model(&cluster.meshes[5], "house").await;
        assert!(has_template_text(&cluster.meshes[5], "third"));
        cluster.publish_template(5, "fourth").await.unwrap();
        let is_current = |mesh: &Mesh| {
            has_template_text(mesh, "fourth") && has_record_body(mesh, "after the restart")
        };
        cluster.wait_until(0..6, 30, is_current).await;
    });
}

#[test]
fn empty_and_corrupt_disks_are_repaired() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        cluster.publish_template(0, "first").await.unwrap();
        sleep_seconds(60).await;
        (4..6).for_each(|index| cluster.network.kill_node(index));
        cluster.network.get_disk(4).delete_files("records/");
        let disk = cluster.network.get_disk(5);
        for path in disk.list_paths("records/") {
            let mut content = disk.get_file(&path).unwrap().to_vec();
            content
                .iter_mut()
                .skip(40)
                .step_by(97)
                .for_each(|byte| *byte ^= 1);
            disk.set_file(&path, content.into());
        }
        for index in 4..6 {
            cluster.start_box(index).await;
            assert!(!has_template_text(&cluster.meshes[index], "first"));
        }
        cluster
            .wait_until(4..6, 30, |mesh| {
                has_template_text(mesh, "first") && mesh.get_members().len() == 6
            })
            .await;
    });
}

#[test]
fn both_sides_of_a_partition_converge_after_it_heals() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(40), 40).await;
        cluster.set_nearby_groups(10);
        sleep_seconds(30).await;
        cluster
            .network
            .apply_fault(&LinkFault::Partition((0..20).collect()));
        cluster.publish_template(0, "left").await.unwrap();
        cluster.meshes[39]
            .publish_record(TOPIC, 0, "right".into(), Urgency::Normal)
            .unwrap();
        cluster
            .wait_until(0..20, 60, |mesh| has_template_text(mesh, "left"))
            .await;
        sleep_seconds(600).await;
        assert!(!has_template_text(&cluster.meshes[39], "left"));
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster
            .wait_until(0..40, 60, |mesh| {
                has_template_text(mesh, "left") && has_record_body(mesh, "right")
            })
            .await;
    });
}

#[test]
fn revoked_box_loses_its_records_and_receives_nothing() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        cluster.publish_template(5, "first").await.unwrap();
        cluster.meshes[5]
            .publish_record(TOPIC, 0, "revoked".into(), Urgency::Immediate)
            .unwrap();
        cluster
            .wait_until(0..5, 10, |mesh| has_record_body(mesh, "revoked"))
            .await;
        cluster.revoke_box(0, 5).await;
        cluster
            .wait_until(0..5, 60, |mesh| {
                mesh.get_members().len() == 5 && mesh.get_records(TOPIC).is_empty()
            })
            .await;
        assert_eq!(
            cluster.meshes[1].get_published_templates()[0].trusted_boxes,
            []
        );

        cluster.publish_template(0, "second").await.unwrap();
        cluster.start_box(5).await;
        sleep_seconds(300).await;
        assert!(!has_template_text(&cluster.meshes[5], "second"));
        assert_eq!(cluster.meshes[0].get_members().len(), 5);
    });
}

#[test]
fn only_open_invitations_of_the_operator_admit_boxes() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(7), 4).await;
        cluster.close_invitation().await;
        cluster.network.get_disk(3).delete_files("records/");
        cluster.start_box(3).await;
        let other_operator = Operator::new(KeyPair::from_seed([9; 32]));
        let late = cluster.start_with_invitation(4, &cluster.invitation).await;
        let foreign = cluster
            .start_with_invitation(5, &other_operator.create_invitation([3; 32]))
            .await;
        let invited = cluster
            .start_with_invitation(6, &cluster.operator.create_invitation([4; 32]))
            .await;
        sleep_seconds(120).await;
        let member_counts =
            [&cluster.meshes[3], &late, &foreign, &invited].map(|mesh| mesh.get_members().len());
        assert_eq!(member_counts, [5, 1, 1, 5]);

        let change = other_operator.sign_revocation(cluster.get_id(1)).unwrap();
        let result = cluster.meshes[0].submit_change(&change.encoded).await;
        assert!(matches!(result, Err(ChangeError::Refused(_))), "{result:?}");
    });
}

#[test]
fn member_topics_enforce_limits_and_trust() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let publish_bytes = |index: usize, topic, slot, size_bytes| {
            cluster.meshes[index].publish_record(
                topic,
                slot,
                Bytes::from(vec![1; size_bytes]),
                Urgency::Immediate,
            )
        };
        assert!(publish_bytes(0, TOPIC, 32, 1).is_err());
        assert!(publish_bytes(0, TOPIC, 0, (64 << 10) + 1).is_err());
        publish_bytes(0, TOPIC, 0, 64 << 10).unwrap();
        publish_bytes(0, TOPIC, 1, 64 << 10).unwrap();
        assert!(publish_bytes(0, TOPIC, 2, 1).is_err());
        cluster
            .wait_until(0..3, 30, |mesh| mesh.get_records(TOPIC).len() == 2)
            .await;

        // Only releases before 0.5.0 signed these, for a template that trusted the box.
        cluster.publish_template(1, "first").await.unwrap();
        assert!(publish_bytes(1, MemberTopic::DigestList, 0, 100).is_err());
    });
}

#[test]
fn history_is_bounded_and_a_stale_edit_is_refused() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let (operator, mesh) = (&cluster.operator, &cluster.meshes[0]);
        let stale_snapshot = operator.read_snapshot(mesh).await.unwrap();
        for version in 1..=40 {
            cluster
                .publish_template(0, &format!("text {version}"))
                .await
                .unwrap();
        }
        let history = list_earlier_texts(&cluster.meshes[2], "house");
        let versions: Vec<_> = history.iter().map(|(version, _)| *version).collect();
        assert_eq!(versions, [39, 38, 37, 36, 35, 34, 33, 32]);
        assert!(has_previous_text(&cluster.meshes[2], "house", "text 39"));
        let paths = cluster.network.get_disk(0).list_paths("records/");
        let (blob_paths, segment_paths): (Vec<_>, Vec<_>) =
            paths.iter().partition(|path| path.contains("blob-"));
        assert_eq!(blob_paths.len(), 9);
        assert!(segment_paths.len() <= 17, "{segment_paths:?}");

        let change = operator
            .sign_edit(&stale_snapshot, "house", TemplateEdit::Remove)
            .unwrap();
        let base = EditBase::new(&stale_snapshot.register, "house");
        let result = operator.submit_change(mesh, &change, Some(base)).await;
        assert!(matches!(result, Err(ChangeError::Refused(_))), "{result:?}");
        assert!(has_template_text(mesh, "text 40"));
    });
}

#[test]
fn largest_record_of_each_topic_spreads_and_a_larger_one_is_refused() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        for (topic, slot_count, body_bytes) in [
            (MemberTopic::TemplateAdvertisement, 24, 64 << 10),
            (MemberTopic::Evidence, 4, 2 << 10),
        ] {
            let publish_bytes = |slot, bytes| {
                cluster.meshes[0].publish_record(
                    topic,
                    slot,
                    vec![1; bytes].into(),
                    Urgency::Immediate,
                )
            };
            assert!(publish_bytes(slot_count, 1).is_err());
            assert!(publish_bytes(0, body_bytes + 1).is_err());
            publish_bytes(slot_count - 1, body_bytes).unwrap();
            cluster
                .wait_until(0..3, 30, |mesh| mesh.get_records(topic).len() == 1)
                .await;
        }
    });
}
