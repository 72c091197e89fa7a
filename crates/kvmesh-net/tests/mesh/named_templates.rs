//! Residents' named templates: immutability, quotas, durability and traffic.

mod disjoint_quorums;
mod pending_names;
mod replay;

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::codec::encode;
use kvmesh_core::digest::Fingerprint;
use kvmesh_net::mesh::{MemberTopic, Mesh, MeshError, Urgency};
use kvmesh_platform::Disk;
use kvmesh_records::{
    Credentials, Header, MembershipBody, MeshView, NAMED_TEMPLATE_TOPIC, NamedTemplate, OwnRecords,
    PendingName, Record, RecordKey, RecordSet, Topic,  commit_record_file,
    format_segment_path,
};
use kvmesh_sim::{DiskFaults, LinkConfig, LinkFault, ReadFault, get_node_address, run_simulation};

use crate::cluster::{Cluster, create_key_pair, sleep_seconds};

const TOPIC: MemberTopic = MemberTopic::TemplateAdvertisement;
const FIRST_NAMED_SLOT: u16 = TOPIC.get_slot_count();

fn find_text(mesh: &Mesh, name: &str) -> Option<String> {
    let entries = mesh.list_named_templates();
    let entry = entries
        .iter()
        .find(|entry| !entry.is_removed && entry.template.name() == name)?;
    Some(entry.template.text().to_owned())
}

async fn name_text(mesh: &Mesh, title: &str, text: &str) -> String {
    mesh.name_template(title, text)
        .await
        .unwrap()
        .name()
        .to_owned()
}

async fn assert_refused(mesh: &Mesh, title: &str, text: &str, expected_message: &str) {
    let message = mesh
        .name_template(title, text)
        .await
        .unwrap_err()
        .to_string();
    assert!(message.contains(expected_message), "{message}");
}

async fn wait_for_entries(cluster: &Cluster, expected_count: usize) {
    let has_entries = |mesh: &Mesh| mesh.list_named_templates().len() == expected_count;
    cluster
        .wait_until(0..cluster.meshes.len(), 60, has_entries)
        .await;
}

#[test]
fn one_title_on_both_sides_of_a_partition_gives_two_names() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        cluster
            .network
            .apply_fault(&LinkFault::Partition(vec![0, 1, 2]));
        let (soup_name, cake_name) = futures::join!(
            name_text(&cluster.meshes[0], "recipes", "soup"),
            name_text(&cluster.meshes[5], "recipes", "cake")
        );
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster
            .wait_until(0..6, 3600, |mesh| mesh.list_named_templates().len() == 2)
            .await;
        for mesh in &cluster.meshes {
            assert_eq!(find_text(mesh, &soup_name).unwrap(), "soup");
            assert_eq!(find_text(mesh, &cake_name).unwrap(), "cake");
        }
    });
}

#[test]
fn rewritten_record_cannot_give_a_name_another_text() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        let header = cluster.meshes[0].list_named_templates()[0].header;
        let slot = header.unwrap().key.slot as u16;
        let cases: [(Vec<u8>, usize); 5] = [
            ("recipes\nother".into(), 1),
            (format!("{name}\nother").into(), 0),
            ("<b>\nother".into(), 0),
            ("recipes\n".into(), 0),
            (b"recipes\n\xff".into(), 0),
        ];
        for (content, expected_count) in cases {
            let body = [b"kvmesh named template 1\n", &content[..]].concat().into();
            (cluster.meshes[0].publish_record(TOPIC, slot, body, Urgency::Immediate)).unwrap();
            sleep_seconds(30).await;
            for mesh in &cluster.meshes {
                assert_eq!(find_text(mesh, &name), None);
                assert_eq!(mesh.list_named_templates().len(), expected_count);
            }
        }
    });
}

#[test]
fn quota_refuses_a_name_and_neither_evicts_nor_yields_to_advertisements() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let mesh = &cluster.meshes[0];
        let name = name_text(mesh, "large", &"a".repeat(60_000)).await;
        assert_refused(mesh, "second", &"b".repeat(6000), "65536 bytes").await;
        for index in 0..7 {
            name_text(mesh, "small", &index.to_string()).await;
        }
        assert_refused(mesh, "ninth", "text", "at most 8 texts").await;
        // A repeated request needs no further slot.
        name_text(mesh, "small", "0").await;
        for slot in 0..2 {
            (mesh.publish_record(TOPIC, slot, vec![1; 64 << 10].into(), Urgency::Immediate))
                .unwrap();
        }
        cluster
            .wait_until(0..3, 60, |mesh| mesh.get_records(TOPIC).len() == 2)
            .await;
        wait_for_entries(&cluster, 8).await;

        assert!(
            cluster.meshes[1]
                .withdraw_named_template(&name)
                .await
                .is_err()
        );
        mesh.withdraw_named_template(&name).await.unwrap();
        wait_for_entries(&cluster, 7).await;
        name_text(mesh, "ninth", "text").await;
        wait_for_entries(&cluster, 8).await;
    });
}

#[test]
fn full_building_refuses_a_name_and_keeps_the_others() {
    const TEXT_COUNT: usize = 127;
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3 + TEXT_COUNT), 3).await;
        cluster.set_nearby_groups(3);
        let text = "a".repeat(65_000);
        for text_count in 1..=TEXT_COUNT {
            let index = 2 + text_count;
            cluster.start_box(index).await;
            cluster
                .wait_until([index], 600, |mesh| {
                    mesh.get_member(&mesh.local_id()).is_some()
                })
                .await;
            let body = format!("kvmesh named template 1\nlarge\n{text}").into();
            (cluster.meshes[index].publish_record(
                TOPIC,
                FIRST_NAMED_SLOT,
                body,
                Urgency::Immediate,
            ))
            .unwrap();
            cluster
                .wait_until([0], 600, |mesh| {
                    mesh.list_named_templates().len() == text_count
                })
                .await;
            // Copies on all boxes would take 1 GB of packets.
            cluster.network.kill_node(index);
        }
        assert_refused(&cluster.meshes[0], "last", &text, "the building's").await;
        assert_eq!(cluster.meshes[0].list_named_templates().len(), TEXT_COUNT);
    });
}

#[test]
fn names_survive_a_power_cut_and_the_loss_of_their_authors_records() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let first_name = name_text(&cluster.meshes[3], "first", "text").await;
        for index in 0..4 {
            cluster.network.power_off_node(index);
        }
        for index in 0..4 {
            cluster.start_box(index).await;
        }
        wait_for_entries(&cluster, 1).await;

        cluster.network.kill_node(3);
        let disk = cluster.network.get_disk(3);
        for path in disk.list_paths("records/") {
            disk.remove(&path).await.unwrap();
        }
        cluster.network.apply_fault(&LinkFault::Partition(vec![3]));
        cluster.start_box(3).await;
        let result = cluster.meshes[3].name_template("second", "text").await;
        assert!(
            matches!(result, Err(MeshError::NoQuorum { .. })),
            "{result:?}"
        );
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster.network.kill_node(3);
        cluster.start_box(3).await;
        name_text(&cluster.meshes[3], "second", "text").await;
        wait_for_entries(&cluster, 2).await;
        assert!(find_text(&cluster.meshes[0], &first_name).is_some());
    });
}

#[test]
fn removal_is_permanent_and_a_revocation_ends_its_boxs_names() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let removed_name = name_text(&cluster.meshes[1], "removed", "text").await;
        let revoked_name = name_text(&cluster.meshes[3], "revoked", "text").await;
        wait_for_entries(&cluster, 2).await;
        let removal = cluster
            .operator
            .sign_named_template_removal(&removed_name)
            .unwrap();
        cluster.meshes[0]
            .submit_change(&removal.encoded)
            .await
            .unwrap();
        cluster.revoke_box(0, 3).await;
        for name in [removed_name, revoked_name] {
            cluster
                .wait_until(0..3, 60, |mesh| find_text(mesh, &name).is_none())
                .await;
        }
        assert_refused(
            &cluster.meshes[2],
            "removed",
            "text",
            "the operator has removed",
        )
        .await;
    });
}

#[test]
fn packets_of_a_naming_depend_on_its_size_and_not_on_the_other_names() {
    const BOX_COUNT: usize = 100;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
        cluster.set_nearby_groups(20);
        let measure_packets_per_box = async |text: String| {
            sleep_seconds(300).await;
            cluster.take_packet_count();
            let name = name_text(&cluster.meshes[0], "measured", &text).await;
            let delay = cluster
                .wait_until(0..BOX_COUNT, 60, |mesh| find_text(mesh, &name).is_some())
                .await;
            sleep_seconds(30).await;
            let packet_count = cluster.take_packet_count();
            println!(
                "{} bytes: {packet_count} packets, on all boxes after {delay:?}",
                text.len()
            );
            packet_count as f64 / BOX_COUNT as f64
        };
        assert!(measure_packets_per_box("a".repeat(300)).await < 8.0);
        let first_count = measure_packets_per_box("a".repeat(7000)).await;
        for (index, mesh) in cluster
            .meshes
            .iter()
            .enumerate()
            .cycle()
            .take(3 * BOX_COUNT)
        {
            let text = format!("{index} {}", mesh.list_named_templates().len());
            name_text(mesh, "other", &text).await;
            sleep_seconds(5).await;
        }
        let later_count = measure_packets_per_box("b".repeat(7000)).await;
        assert!(
            first_count < 30.0 && later_count < 1.2 * first_count,
            "{first_count}, {later_count}"
        );
    });
}

#[test]
fn burst_of_namings_in_a_large_mesh_travels_in_batches() {
    const BOX_COUNT: usize = 200;
    const NAME_COUNT: usize = 10;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
        cluster.set_nearby_groups(20);
        sleep_seconds(300).await;
        cluster.take_packet_count();
        for index in 0..NAME_COUNT {
            // Hexadecimal digits compress about as well as prose.
            let text: String = (0..110)
                .map(|part| blake3::hash(&[index as u8, part]).to_string())
                .collect();
            name_text(&cluster.meshes[20 * index], "burst", &text).await;
            sleep_seconds(10).await;
        }
        let has_all = |mesh: &Mesh| mesh.list_named_templates().len() == NAME_COUNT;
        let delay = cluster.wait_until(0..BOX_COUNT, 1800, has_all).await;
        let packet_count = cluster.take_packet_count() as usize;
        println!("{packet_count} packets, on all boxes after {delay:?}");
        assert!(packet_count < 12 * NAME_COUNT * BOX_COUNT);
    });
}

/// Cuts the power of all four boxes, and starts all but the last.
async fn lose_author_in_power_cut(cluster: &mut Cluster) {
    for index in 0..4 {
        cluster.network.power_off_node(index);
    }
    for index in 0..3 {
        cluster.start_box(index).await;
    }
    sleep_seconds(120).await;
}

#[test]
fn name_and_withdrawal_survive_a_power_cut_without_their_author() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let name = name_text(&cluster.meshes[3], "recipes", "soup").await;
        lose_author_in_power_cut(&mut cluster).await;
        for mesh in &cluster.meshes[..3] {
            assert_eq!(find_text(mesh, &name).as_deref(), Some("soup"));
        }
        cluster.start_box(3).await;
        (cluster.meshes[3].withdraw_named_template(&name).await).unwrap();
        lose_author_in_power_cut(&mut cluster).await;
        for mesh in &cluster.meshes[..3] {
            assert_eq!(find_text(mesh, &name), None);
        }
    });
}

#[test]
fn name_and_withdrawal_that_no_peer_saves_fail_and_can_be_repeated() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let (mesh, disk) = (&cluster.meshes[0], cluster.network.get_disk(2));
        let set_disk_full = |is_full: bool| {
            disk.set_faults(DiskFaults {
                capacity_bytes: is_full.then_some(0),
                ..DiskFaults::default()
            })
        };
        set_disk_full(true);
        assert_refused(mesh, "recipes", "soup", "not confirmed").await;
        set_disk_full(false);
        let name = name_text(mesh, "recipes", "soup").await;
        set_disk_full(true);
        mesh.withdraw_named_template(&name).await.unwrap_err();
        set_disk_full(false);
        mesh.withdraw_named_template(&name).await.unwrap();
    });
}

#[test]
fn withdrawal_on_an_old_disk_keeps_the_name_that_reused_its_slot() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let old_name = name_text(&cluster.meshes[3], "recipes", "soup").await;
        let disk = cluster.network.get_disk(3);
        let old_files = disk.copy_files("");
        (cluster.meshes[3].withdraw_named_template(&old_name).await).unwrap();
        let new_name = name_text(&cluster.meshes[3], "homework", "sums").await;
        sleep_seconds(30).await;
        cluster.network.kill_node(3);
        disk.delete_files("");
        for (path, content) in &old_files {
            disk.set_file(path, content.clone());
        }
        cluster.start_box(3).await;
        let result = cluster.meshes[3].withdraw_named_template(&old_name).await;
        sleep_seconds(120).await;
        for mesh in &cluster.meshes {
            assert!(find_text(mesh, &new_name).is_some(), "{result:?}");
        }
    });
}

#[test]
fn naming_is_refused_before_the_rate_limit_of_its_receivers() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let mesh = &cluster.meshes[0];
        for index in 0..40 {
            let text = format!("{index}{}", "a".repeat(59_000));
            match mesh.name_template("recipes", &text).await {
                Ok(template) => {
                    wait_for_entries(&cluster, 1).await;
                    mesh.withdraw_named_template(template.name()).await.unwrap();
                    wait_for_entries(&cluster, 0).await;
                }
                Err(error) => {
                    assert!(
                        index > 10 && error.to_string().contains("rate limit"),
                        "{error}"
                    );
                    return wait_for_entries(&cluster, 0).await;
                }
            }
        }
        panic!("expected a refusal");
    });
}

#[test]
fn advertisements_do_not_use_the_rate_limit_of_names() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let mesh = &cluster.meshes[0];
        let name = name_text(mesh, "recipes", "soup").await;
        for index in 0..20 {
            let body = vec![index; 64 << 10].into();
            (mesh.publish_record(TOPIC, 0, body, Urgency::Immediate)).unwrap();
            sleep_seconds(2).await;
        }
        mesh.withdraw_named_template(&name).await.unwrap();
        wait_for_entries(&cluster, 0).await;
        name_text(mesh, "recipes", "cake").await;
        wait_for_entries(&cluster, 1).await;
    });
}

/// Signs a record of the box `index`, without the checks of a box.
fn sign_named_slot(
    cluster: &Cluster,
    index: usize,
    slot: u16,
    version: u64,
    body: Vec<u8>,
) -> Arc<Record> {
    let key_pair = create_key_pair(index);
    let key = RecordKey {
        topic: NAMED_TEMPLATE_TOPIC,
        signer: key_pair.public_key(),
        slot: slot.into(),
    };
    let header = Header {
        key,
        version,
        urgency: Urgency::Normal,
    };
    Record::sign(
        &cluster.operator.public_key(),
        &key_pair,
        header,
        body.into(),
    )
    .unwrap()
}

#[test]
fn advertisements_of_earlier_releases_neither_occupy_nor_overwrite_named_slots() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let advertisements: Vec<_> = (FIRST_NAMED_SLOT..32)
            .map(|slot| sign_named_slot(&cluster, 2, slot, 9, vec![1; 7000]))
            .collect();
        cluster.network.kill_node(2);
        let (disk, path) = (cluster.network.get_disk(2), format_segment_path(100));
        commit_record_file(&disk, &path, &advertisements)
            .await
            .unwrap();
        cluster.start_box(2).await;
        for index in 0..8 {
            name_text(&cluster.meshes[2], "recipes", &index.to_string()).await;
        }
        let body = vec![2; 7000].into();
        (cluster.meshes[2].publish_record(TOPIC, FIRST_NAMED_SLOT, body, Urgency::Normal))
            .unwrap_err();
        cluster.network.kill_node(2);
        cluster.start_box(2).await;
        sleep_seconds(60).await;
        wait_for_entries(&cluster, 8).await;
    });
}

#[test]
fn concurrent_namings_at_the_limit_of_the_building_evict_no_name() {
    // Twice the number that one side of a partition accepts.
    const TEXT_COUNT: usize = 2 * 127;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(1), 1).await;
        let mut records = RecordSet::new(cluster.operator.public_key());
        let (_, body) = NamedTemplate::encode("large", &"a".repeat(65_000)).unwrap();
        for index in 0..TEXT_COUNT {
            let credentials =
                Credentials::enrol(&cluster.invitation, create_key_pair(index), "flat");
            let membership = encode(&MembershipBody {
                certificate: credentials.certificate.clone(),
                address: get_node_address(index),
                fingerprint: Fingerprint::default(),
                protocol_version: 2,
            });
            let key = RecordKey {
                topic: Topic::Membership,
                signer: credentials.key_pair.public_key(),
                slot: 0,
            };
            let membership = OwnRecords::new(credentials, &records).sign_update(
                &records,
                key,
                membership.into(),
                Urgency::Normal,
            );
            records.insert(&membership.unwrap()).unwrap();
            let name = sign_named_slot(&cluster, index, FIRST_NAMED_SLOT, 1, body.to_vec());
            assert!(records.insert(&name).unwrap().is_empty());
        }
        assert_eq!(records.iter_named_templates().count(), TEXT_COUNT);
    });
}

#[test]
fn name_on_an_old_disk_that_lists_no_other_box_replaces_no_name() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 1).await;
        let disk = cluster.network.get_disk(0);
        for index in 1..4 {
            cluster.start_box(index).await;
        }
        sleep_seconds(60).await;
        name_text(&cluster.meshes[0], "recipes", "soup").await;
        cluster.network.kill_node(0);
        disk.delete_files("");
        cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
        cluster.start_box(0).await;
        name_text(&cluster.meshes[0], "homework", "sums").await;
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(3600).await;
        wait_for_entries(&cluster, 2).await;
    });
}

#[test]
fn unconfirmed_withdrawal_can_be_repeated_after_a_restart() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        let disk = cluster.network.get_disk(2);
        disk.set_faults(DiskFaults {
            capacity_bytes: Some(0),
            ..DiskFaults::default()
        });
        (cluster.meshes[0].withdraw_named_template(&name).await).unwrap_err();
        disk.set_faults(DiskFaults::default());
        cluster.start_box(0).await;
        let mesh = &cluster.meshes[0];
        let template = mesh.withdraw_named_template(&name).await.unwrap();
        assert_eq!(template.text(), "soup");
        wait_for_entries(&cluster, 0).await;
        let result = mesh.withdraw_named_template(&name).await;
        assert!(matches!(result, Err(MeshError::Naming(_))));
    });
}

/// Names a text in a mesh of `initial_box_count` boxes, which then grows to two, and another
/// on a disk of the same box that lists no other.
fn check_names_after_disk_loss(initial_box_count: usize) {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(2), initial_box_count).await;
        let first_name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        cluster.start_box(1).await;
        wait_for_entries(&cluster, 1).await;
        cluster.network.kill_node(0);
        cluster.network.get_disk(0).delete_files("");
        cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
        cluster.start_box(0).await;
        let second_name = name_text(&cluster.meshes[0], "homework", "sums").await;
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(3600).await;
        for mesh in &cluster.meshes {
            for name in [&first_name, &second_name] {
                assert!(find_text(mesh, name).is_some(), "lost the name {name}");
            }
        }
    });
}

#[test]
fn name_on_an_old_disk_replaces_no_name_from_a_mesh_of_two() {
    check_names_after_disk_loss(2);
}

#[test]
fn name_on_an_old_disk_replaces_no_name_from_a_mesh_of_one() {
    check_names_after_disk_loss(1);
}

/// Starts box 0 from `files`, cut off from the others.
async fn restore_isolated_box(cluster: &mut Cluster, files: &[(String, Bytes)]) {
    cluster.network.kill_node(0);
    let disk = cluster.network.get_disk(0);
    disk.delete_files("");
    for (path, content) in files {
        disk.set_file(path, content.clone());
    }
    cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
    cluster.start_box(0).await;
}

/// Starts boxes 0 and 3 from `backups`, and the stopped boxes 1 and 2, all cut off from the others.
async fn restore_author_and_holder(cluster: &mut Cluster, backups: &[Vec<(String, Bytes)>; 2]) {
    for (index, files) in [0, 3].into_iter().zip(backups) {
        cluster.network.kill_node(index);
        let disk = cluster.network.get_disk(index);
        disk.delete_files("");
        for (path, content) in files {
            disk.set_file(path, content.clone());
        }
    }
    (cluster.network).apply_fault(&LinkFault::Partition(vec![0, 1, 2, 3]));
    for index in 0..4 {
        cluster.start_box(index).await;
    }
}

fn back_up_author_and_holder(cluster: &Cluster) -> [Vec<(String, Bytes)>; 2] {
    [0, 3].map(|index| cluster.network.get_disk(index).copy_files(""))
}

async fn assert_texts_after_heal(cluster: &Cluster, expected_texts: &[&str]) {
    cluster.network.apply_fault(&LinkFault::Heal);
    sleep_seconds(300).await;
    for mesh in &cluster.meshes {
        let entries = mesh.list_named_templates();
        let mut texts: Vec<_> = entries.iter().map(|entry| entry.template.text()).collect();
        texts.sort_unstable();
        assert_eq!(texts, expected_texts);
    }
}

/// Names "soup" on a single box, and adds three boxes. Also returns the name and the single box's files.
async fn grow_mesh_after_naming() -> (Cluster, String, Vec<(String, Bytes)>) {
    let mut cluster = Cluster::start(LinkConfig::flat(4), 1).await;
    let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
    cluster.network.power_off_node(0);
    let files = cluster.network.get_disk(0).copy_files("");
    for index in 0..4 {
        cluster.start_box(index).await;
    }
    assert_texts_after_heal(&cluster, &["soup"]).await;
    (cluster, name, files)
}

#[test]
fn disk_of_a_single_box_undoes_no_later_withdrawal() {
    run_simulation(async {
        let (mut cluster, name, files) = grow_mesh_after_naming().await;
        (cluster.meshes[0].withdraw_named_template(&name).await).unwrap();
        name_text(&cluster.meshes[0], "homework", "sums").await;
        restore_isolated_box(&mut cluster, &files).await;
        assert!(find_text(&cluster.meshes[0], &name).is_some());
        assert_texts_after_heal(&cluster, &["sums"]).await;
    });
}

#[test]
fn withdrawal_on_the_disk_of_a_single_box_ends_that_name_alone() {
    run_simulation(async {
        let (mut cluster, name, files) = grow_mesh_after_naming().await;
        name_text(&cluster.meshes[0], "homework", "sums").await;
        restore_isolated_box(&mut cluster, &files).await;
        (cluster.meshes[0].withdraw_named_template(&name).await).unwrap();
        name_text(&cluster.meshes[0], "recipes", "cake").await;
        cluster.start_box(0).await;
        assert_texts_after_heal(&cluster, &["cake", "sums"]).await;
    });
}

#[test]
fn name_on_an_old_disk_waits_for_a_free_slot() {
    run_simulation(async {
        let (mut cluster, first_name, _) = grow_mesh_after_naming().await;
        for index in 0..7 {
            name_text(&cluster.meshes[0], "number", &index.to_string()).await;
        }
        restore_isolated_box(&mut cluster, &[]).await;
        let name = name_text(&cluster.meshes[0], "homework", "sums").await;
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(300).await;
        let counts = (cluster.meshes.iter()).map(|mesh| mesh.list_named_templates().len());
        assert_eq!(Vec::from_iter(counts), [9, 8, 8, 8]);
        (cluster.meshes[0].withdraw_named_template(&first_name).await).unwrap();
        (cluster.wait_until(0..4, 60, |mesh| find_text(mesh, &name).is_some())).await;
    });
}

#[test]
fn single_box_keeps_its_limit_and_its_names_through_a_read_error() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(1), 1).await;
        for index in 0..8 {
            name_text(&cluster.meshes[0], "number", &index.to_string()).await;
        }
        name_text(&cluster.meshes[0], "number", "0").await;
        assert_refused(&cluster.meshes[0], "ninth", "text", "at most 8 texts").await;
        let disk = cluster.network.get_disk(0);
        disk.set_read_fault("records/pending", Some(ReadFault::Error));
        cluster.start_box(0).await;
        disk.set_read_fault("records/pending", None);
        wait_for_entries(&cluster, 8).await;
    });
}

/// Box 0 names `first_text` while boxes 1 and 2 are off. With their quorum, and disks from before
/// that in boxes 0 and 3, it names `second_text`. Those have `withdrawal_count` withdrawn names.
async fn name_texts_with_disjoint_quorums(
    withdrawal_count: usize,
    [first_text, second_text]: [&str; 2],
) -> (Cluster, [String; 2]) {
    let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
    for index in 0..withdrawal_count {
        let name = name_text(&cluster.meshes[0], "number", &index.to_string()).await;
        (cluster.meshes[0].withdraw_named_template(&name).await).unwrap();
    }
    sleep_seconds(30).await;
    let backups = back_up_author_and_holder(&cluster);
    (1..3).for_each(|index| cluster.network.kill_node(index));
    let first_name = name_text(&cluster.meshes[0], "recipes", first_text).await;
    restore_author_and_holder(&mut cluster, &backups).await;
    let second_name = name_text(&cluster.meshes[0], "recipes", second_text).await;
    (cluster, [first_name, second_name])
}

#[test]
fn names_that_share_a_slot_both_last_until_their_own_withdrawals() {
    for (withdrawal_count, index) in [(0, 0), (0, 1), (8, 0), (8, 1)] {
        run_simulation(async {
            let texts = ["cake", "soup"];
            let (mut cluster, names) =
                name_texts_with_disjoint_quorums(withdrawal_count, texts).await;
            assert_texts_after_heal(&cluster, &texts).await;
            for index in 0..6 {
                cluster.network.power_off_node(index);
            }
            for index in 0..6 {
                cluster.start_box(index).await;
            }
            assert_texts_after_heal(&cluster, &texts).await;
            cluster.network.kill_node(5);
            (cluster.meshes[0]
                .withdraw_named_template(&names[index])
                .await)
                .unwrap();
            for number in 0..24 {
                let name = name_text(&cluster.meshes[0], "later", &number.to_string()).await;
                (cluster.meshes[0].withdraw_named_template(&name).await).unwrap();
            }
            cluster.start_box(5).await;
            assert_texts_after_heal(&cluster, &[texts[1 - index]]).await;
            cluster.revoke_box(1, 0).await;
            (cluster.wait_until(1..6, 60, |mesh| mesh.list_named_templates().is_empty())).await;
        });
    }
}

#[test]
fn one_withdrawal_ends_a_name_that_two_disks_have_signed() {
    run_simulation(async {
        let (cluster, [name, _]) = name_texts_with_disjoint_quorums(0, ["soup"; 2]).await;
        assert_texts_after_heal(&cluster, &["soup"]).await;
        (cluster.meshes[0].withdraw_named_template(&name).await).unwrap();
        assert_texts_after_heal(&cluster, &[]).await;
    });
}

#[test]
fn name_of_an_earlier_release_survives_only_if_the_newer_name_lacks_its_withdrawal() {
    for (version, expected_count) in [(1, 8), (3, 9)] {
        run_simulation(async {
            let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
            sleep_seconds(30).await;
            let (_, body) = NamedTemplate::encode("recipes", "soup").unwrap();
            for (index, version, body) in [(0, 2, Vec::new()), (3, version, body.to_vec())] {
                cluster.network.kill_node(index);
                let record = sign_named_slot(&cluster, 0, FIRST_NAMED_SLOT, version, body);
                let (disk, path) = (cluster.network.get_disk(index), format_segment_path(100));
                commit_record_file(&disk, &path, &[record]).await.unwrap();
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
fn withdrawal_before_a_heal_ends_a_name_that_two_disks_have_signed() {
    run_simulation(async {
        let (cluster, [name, _]) = name_texts_with_disjoint_quorums(0, ["soup"; 2]).await;
        (cluster.meshes[0].withdraw_named_template(&name).await).unwrap();
        assert_texts_after_heal(&cluster, &[]).await;
    });
}

#[test]
fn request_after_a_start_waits_for_the_withdrawal_of_a_name_that_shares_a_slot() {
    run_simulation(async {
        let (mut cluster, names) = name_texts_with_disjoint_quorums(0, ["cake", "soup"]).await;
        assert_texts_after_heal(&cluster, &["cake", "soup"]).await;
        for name in &names {
            cluster.network.kill_node(5);
            (cluster.meshes[0].withdraw_named_template(name).await).unwrap();
            sleep_seconds(120).await;
            cluster.start_box(5).await;
            // A full sync begins with a response of 1 KB.
            (cluster.network).set_packet_filter(|packet| packet.payload.len() < 1000);
            assert_eq!(
                cluster.meshes[5].wait_for_template("house", true).await,
                Ok(true)
            );
            assert_eq!(find_text(&cluster.meshes[5], name), None);
            cluster.network.set_packet_filter(|_| true);
            sleep_seconds(30).await;
        }
    });
}

#[test]
fn name_on_a_backup_outlasts_two_later_namings_in_its_slot() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        let cycle_names = async |cluster: &Cluster, name_count: usize| {
            for index in 0..name_count {
                let name = name_text(&cluster.meshes[0], "number", &index.to_string()).await;
                (cluster.meshes[0].withdraw_named_template(&name).await).unwrap();
            }
            sleep_seconds(30).await;
        };
        cycle_names(&cluster, 8).await;
        let backups = back_up_author_and_holder(&cluster);
        (1..3).for_each(|index| cluster.network.kill_node(index));
        cycle_names(&cluster, 24).await;
        restore_author_and_holder(&mut cluster, &backups).await;
        let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(300).await;
        assert!(
            find_text(&cluster.meshes[0], &name).is_some(),
            "lost the name"
        );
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
            let (_, body) = NamedTemplate::encode("recipes", "soup").unwrap();
            let name = sign_named_slot(&cluster, 3, FIRST_NAMED_SLOT, 1, body.to_vec());
            cluster.network.kill_node(0);
            cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
            let (disk, path) = (cluster.network.get_disk(0), format_segment_path(0));
            disk.delete_files("");
            commit_record_file(&disk, &path, &members).await.unwrap();
            (commit_record_file(&disk, &format_segment_path(1), &[name]).await).unwrap();
            match is_damaged {
                true => disk.set_file(&path, Bytes::from("damaged")),
                false => disk.set_read_fault(&path, Some(ReadFault::Error)),
            }
            for _ in 0..2 {
                cluster.start_box(0).await;
                sleep_seconds(30).await;
            }
            disk.set_read_fault(&path, None);
            assert_texts_after_heal(&cluster, &["soup"]).await;
        });
    }
}

#[test]
fn enrolment_exports_no_partial_list_of_names_after_a_read_error() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        name_text(&cluster.meshes[0], "recipes", "soup").await;
        cluster.network.kill_node(0);
        let disk = cluster.network.get_disk(0);
        let credentials = Credentials::enrol(&cluster.invitation, create_key_pair(0), "flat");
        for (fault, expected_count) in [(Some(ReadFault::Error), None), (None, Some(1))] {
            disk.set_read_fault("records/0", fault);
            let view = MeshView::load(&disk, &credentials).await.unwrap();
            let names = PendingName::collect_own_names(&disk, &view, || 1).await;
            assert_eq!(names.ok().map(|names| names.len()), expected_count);
        }
    });
}

#[test]
fn enrolment_exports_the_names_of_a_box_whose_membership_segment_is_damaged() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(1), 1).await;
        cluster.network.kill_node(0);
        let disk = cluster.network.get_disk(0);
        disk.delete_files("");
        disk.set_file(&format_segment_path(0), Bytes::from("damaged"));
        let [soup, cake] =
            ["soup", "cake"].map(|text| NamedTemplate::encode("recipes", text).unwrap().1.to_vec());
        let records = [(0, 1, soup.clone()), (1, 1, cake), (1, 2, Vec::new())].map(
            |(index, version, body)| {
                sign_named_slot(&cluster, 0, FIRST_NAMED_SLOT + index, version, body)
            },
        );
        (commit_record_file(&disk, &format_segment_path(1), &records).await).unwrap();
        let credentials = Credentials::enrol(&cluster.invitation, create_key_pair(0), "flat");
        let view = MeshView::load(&disk, &credentials).await.unwrap();
        let names = PendingName::collect_own_names(&disk, &view, || 1).await;
        let bodies = names.unwrap().into_iter().map(|name| name.body);
        assert_eq!(Vec::from_iter(bodies), [soup]);
    });
}

#[test]
fn restarts_renew_no_budget_for_namings_that_running_boxes_would_drop() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(7), 7).await;
        sleep_seconds(30).await;
        let mut indexes = Vec::from_iter(0..7);
        indexes.sort_by_key(|index| cluster.get_id(*index));
        for draft_index in 0..60 {
            if draft_index % 15 == 14 {
                for index in &indexes[..4] {
                    cluster.start_box(*index).await;
                }
            }
            let mesh = &cluster.meshes[indexes[0]];
            let text = format!("{draft_index}{}", "a".repeat(59_000));
            match mesh.name_template("notes", &text).await {
                Ok(template) => {
                    wait_for_entries(&cluster, 1).await;
                    mesh.withdraw_named_template(template.name()).await.unwrap();
                    wait_for_entries(&cluster, 0).await;
                }
                Err(error) => assert!(error.to_string().contains("rate limit"), "{error}"),
            }
        }
        // The saved debt expires too.
        sleep_seconds(11 * 3600).await;
        cluster.start_box(indexes[0]).await;
        for draft_index in 0..10 {
            let (mesh, text) = (
                &cluster.meshes[indexes[0]],
                format!("{draft_index}").repeat(59_000),
            );
            let name = name_text(mesh, "notes", &text).await;
            mesh.withdraw_named_template(&name).await.unwrap();
        }
    });
}
