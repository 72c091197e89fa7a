//! Disks with the records and files of releases up to 0.7.0.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_log::legacy::names::encode_body;
use kvmesh_net::log::names::{FormerName, StoredNames};
use kvmesh_net::mesh::{MemberTopic, Urgency};
use kvmesh_records::{Header, Record, RecordKey, Topic, commit_record_file, format_segment_path};

use super::*;

const TOPIC: MemberTopic = MemberTopic::TemplateAdvertisement;
const FIRST_NAMED_SLOT: u16 = 24;

fn create_body(text: &str) -> Bytes {
    encode_body(&NamedTemplate::new("recipes", text).unwrap())
}

/// Signs a record of the box `index`, as an earlier release did.
fn sign_named_slot(
    cluster: &Cluster,
    index: usize,
    slot: u16,
    version: u64,
    body: Bytes,
) -> Arc<Record> {
    let key_pair = create_key_pair(index);
    let header = Header {
        key: RecordKey {
            topic: Topic::Member(TOPIC),
            signer: key_pair.public_key(),
            slot: slot.into(),
        },
        version,
        urgency: Urgency::Normal,
    };
    Record::sign(&cluster.operator.public_key(), &key_pair, header, body).unwrap()
}

/// Stops the box `index`, and adds `records` to its disk.
async fn add_old_records(cluster: &Cluster, index: usize, records: &[Arc<Record>]) {
    cluster.network.kill_node(index);
    let (disk, path) = (cluster.network.get_disk(index), format_segment_path(100));
    commit_record_file(&disk, &path, records).await.unwrap();
}

#[test]
fn advertisements_of_earlier_releases_neither_count_as_names_nor_end_one() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let mut records: Vec<_> = (FIRST_NAMED_SLOT..32)
            .map(|slot| sign_named_slot(&cluster, 2, slot, 9, vec![1; 7000].into()))
            .collect();
        records.push(sign_named_slot(
            &cluster,
            2,
            FIRST_NAMED_SLOT,
            1,
            create_body("soup"),
        ));
        add_old_records(&cluster, 2, &records).await;
        cluster.start_box(2).await;
        for index in 0..7 {
            name_text(&cluster.meshes[2], "recipes", &index.to_string()).await;
        }
        let body = vec![2; 7000].into();
        let result =
            cluster.meshes[2].publish_record(TOPIC, FIRST_NAMED_SLOT, body, Urgency::Normal);
        result.unwrap_err();
        cluster.network.kill_node(2);
        cluster.start_box(2).await;
        sleep_seconds(60).await;
        wait_for_entries(&cluster, 8).await;
    });
}

#[test]
fn name_of_an_earlier_release_survives_only_if_it_follows_the_withdrawal_in_its_slot() {
    for (version, expected_count) in [(1, 8), (3, 9)] {
        run_simulation(async {
            let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
            sleep_seconds(30).await;
            for (index, version, body) in [(0, 2, Bytes::new()), (3, version, create_body("soup"))]
            {
                let record = sign_named_slot(&cluster, 0, FIRST_NAMED_SLOT, version, body);
                add_old_records(&cluster, index, &[record]).await;
            }
            cluster.start_box(0).await;
            for index in 0..8 {
                name_text(&cluster.meshes[0], "number", &index.to_string()).await;
            }
            sleep_seconds(120).await;
            cluster.start_box(3).await;
            sleep_seconds(120).await;
            wait_for_entries(&cluster, expected_count).await;
        });
    }
}

#[test]
fn box_that_missed_an_old_revocation_revives_none_of_its_names() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(5), 5).await;
        sleep_seconds(30).await;
        let records = [(1, "kept"), (4, "revoked")].map(|(index, text)| {
            sign_named_slot(&cluster, index, FIRST_NAMED_SLOT, 1, create_body(text))
        });
        add_old_records(&cluster, 3, &records).await;
        cluster.revoke_box(0, 4).await;
        cluster.network.kill_node(4);
        cluster.meshes.pop();
        cluster.start_box(3).await;
        assert_texts_after_heal(&cluster, &["kept"]).await;
        let get_digest = |index: usize| {
            cluster.meshes[index]
                .log()
                .read(|register| register.digest())
        };
        assert_eq!(get_digest(3), get_digest(0));
    });
}

#[test]
fn request_for_an_imported_name_waits_for_the_list_of_its_revoked_author() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(5), 5).await;
        sleep_seconds(30).await;
        let record = sign_named_slot(&cluster, 4, FIRST_NAMED_SLOT, 1, create_body("soup"));
        add_old_records(&cluster, 3, &[record]).await;
        cluster.start_box(3).await;
        wait_for_entries(&cluster, 1).await;
        let mesh = &cluster.meshes[0];
        let name = mesh.names().list_names()[0].name.clone();
        cluster.revoke_box(0, 4).await;
        assert!(mesh.names().read_template(&name).await.is_err());
        let (text, ()) =
            futures::join!(find_text(mesh, &name), revoke_keeping_names(&cluster, 0, 4));
        assert_eq!(text.unwrap(), "soup");
    });
}

#[test]
fn pending_commands_are_imported_once_and_a_backup_undoes_no_later_withdrawal() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        sleep_seconds(30).await;
        // Another disk has published the withdrawn name with the tag 3.
        let version = ((1 << 8 | 5) << 21 | 3) << 23;
        let record = sign_named_slot(&cluster, 0, 31, version, create_body("tea"));
        add_old_records(&cluster, 1, &[record]).await;
        cluster.network.kill_node(0);
        let (disk, mut names) = (cluster.network.get_disk(0), Vec::new());
        for (tag, text) in [(1, "soup"), (2, "cake"), (3, "tea")] {
            let pending = FormerName {
                name: NamedTemplate::new("recipes", text)
                    .unwrap()
                    .name()
                    .to_owned(),
                body: if tag == 3 {
                    Bytes::new()
                } else {
                    create_body(text)
                },
                tag,
                author: cluster.get_id(0),
                former_member_ids: BTreeSet::new(),
            };
            pending.save(&disk).await.unwrap();
            names.push(pending.name);
        }
        let files = disk.copy_files("");
        cluster.start_boxes(&[1, 0]).await;
        assert_eq!(
            find_text(&cluster.meshes[0], &names[0]).await.unwrap(),
            "soup"
        );
        assert_texts_after_heal(&cluster, &["cake", "soup"]).await;
        assert_eq!(disk.list_paths("records/pending").len(), 0);
        let withdrawal = cluster.meshes[0].names().withdraw_template(&names[0], 0);
        accept_missing_copies(&cluster.meshes[0], withdrawal.await).unwrap();
        restore_isolated_box(&mut cluster, &files).await;
        assert_texts_after_heal(&cluster, &["cake"]).await;
    });
}

#[test]
fn last_copy_of_a_name_outlasts_a_bad_segment_with_its_authors_membership() {
    for is_damaged in [false, true] {
        run_simulation(async {
            let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
            let members = cluster.meshes[0].export_view();
            let operator = cluster.operator.public_key();
            let members = Vec::from_iter(Record::verify_all(&operator, &members[32..]).flatten());
            let name = sign_named_slot(&cluster, 3, FIRST_NAMED_SLOT, 1, create_body("soup"));
            cluster.network.kill_node(0);
            cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
            let (disk, path) = (cluster.network.get_disk(0), format_segment_path(0));
            disk.delete_files("");
            commit_record_file(&disk, &path, &members).await.unwrap();
            add_old_records(&cluster, 0, &[name]).await;
            match is_damaged {
                true => disk.set_file(&path, Bytes::from("damaged")),
                false => disk.set_read_fault(&path, Some(ReadFault::Error)),
            }
            for _ in 0..2 {
                cluster.start_box(0).await;
                sleep_seconds(30).await;
                // From now on, only the log has the name.
                disk.delete_files(&format_segment_path(100));
            }
            disk.set_read_fault(&path, None);
            assert_texts_after_heal(&cluster, &["soup"]).await;
        });
    }
}

#[test]
fn enrolment_exports_the_names_of_a_box_whose_membership_segment_is_damaged() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(1), 1).await;
        cluster.network.kill_node(0);
        let disk = cluster.network.get_disk(0);
        disk.delete_files("");
        disk.set_file(&format_segment_path(0), Bytes::from("damaged"));
        let records = [
            (0, 1, create_body("soup")),
            (1, 1, create_body("cake")),
            (1, 2, Bytes::new()),
        ]
        .map(|(index, version, body)| {
            sign_named_slot(&cluster, 0, FIRST_NAMED_SLOT + index, version, body)
        });
        add_old_records(&cluster, 0, &records).await;
        let names = StoredNames::load(&disk, &create_credentials(&cluster, 0)).await;
        let bodies = names.unwrap().own_names.into_iter().map(|name| name.body);
        assert_eq!(Vec::from_iter(bodies), [create_body("soup")]);
    });
}
