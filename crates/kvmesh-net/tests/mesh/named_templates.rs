//! Residents' named templates: immutability, quotas, durability and traffic.

mod disjoint_quorums;
mod former_names;
mod key_replacement;
mod limits;
mod old_disks;
mod two_disks;
mod upgrade;

use std::cell::Cell;

use bytes::Bytes;
use kvmesh_log::Change;
use kvmesh_log::names::{list_author_namings, sign_kept_names, sign_removal_list};
use kvmesh_log::templates::sign_name_removal;
use kvmesh_net::log::names::{NamedTemplate, NamingError};
use kvmesh_net::mesh::{Credentials, Mesh};
use kvmesh_platform::Disk;
use kvmesh_sim::{DiskFaults, LinkConfig, LinkFault, ReadFault, run_simulation};

use crate::cluster::{Cluster, create_key_pair, create_random_text, sleep_seconds};
use crate::requests::{Response, request_model};

/// Returns a later time at each call, like the clock of a resident's computer.
fn get_client_time_ms() -> u64 {
    thread_local!(static TIME_MS: Cell<u64> = const { Cell::new(1_800_000_000_000) });
    TIME_MS.replace(TIME_MS.get() + 1000)
}

fn create_credentials(cluster: &Cluster, index: usize) -> Credentials {
    Credentials::enrol(&cluster.invitation, create_key_pair(index), "flat")
}

fn is_listed(mesh: &Mesh, name: &str) -> bool {
    let mut names = mesh.names().list_names().into_iter();
    names.any(|listed| !listed.is_removed && *listed.name == *name)
}

async fn find_text(mesh: &Mesh, name: &str) -> Option<String> {
    let selected = mesh.names().read_template(name).await.unwrap()?;
    Some(selected.template.text().to_string())
}

async fn try_name_text(mesh: &Mesh, title: &str, text: &str) -> Result<NamedTemplate, NamingError> {
    let names = mesh.names();
    let result = names.name_template(title, text, get_client_time_ms()).await;
    accept_missing_copies(mesh, result.map(drop))?;
    Ok(NamedTemplate::new(title, text).unwrap())
}

async fn name_text(mesh: &Mesh, title: &str, text: &str) -> String {
    let template = try_name_text(mesh, title, text).await.unwrap();
    template.name().to_owned()
}

/// Without a set, a mesh saves a command on three boxes or on all, and cannot confirm it.
fn accept_missing_copies(mesh: &Mesh, result: Result<(), NamingError>) -> Result<(), NamingError> {
    let box_count = mesh.get_members().len();
    let lacks_set = mesh.log().get_active_sets().sets.is_empty();
    match result {
        Err(NamingError::Unconfirmed(error))
            if lacks_set && error.reached_count >= box_count.min(3) =>
        {
            Ok(())
        }
        result => result,
    }
}

async fn withdraw_name(mesh: &Mesh, name: &str) -> Result<(), NamingError> {
    let names = mesh.names();
    let result = names.withdraw_template(name, get_client_time_ms()).await;
    accept_missing_copies(mesh, result)
}

async fn assert_refused(mesh: &Mesh, title: &str, text: &str, expected_message: &str) {
    let error = try_name_text(mesh, title, text).await.unwrap_err();
    assert!(error.to_string().contains(expected_message), "{error}");
}

/// Revokes the box `revoked_index` through the box `index`, and keeps its names.
async fn revoke_keeping_names(cluster: &Cluster, index: usize, revoked_index: usize) {
    let (operator, mesh) = (&cluster.operator, &cluster.meshes[index]);
    let author = cluster.get_id(revoked_index);
    let register = operator.read_snapshot(mesh).await.unwrap().register;
    let namings = list_author_namings(&register, author).into_iter();
    let ids = kvmesh_log::Value::Entries(namings.map(|naming| naming.id()).collect());
    let list = sign_kept_names(operator.key_pair(), &register, author, ids, 0, [0; 16]);
    let mut change = Change::from(operator.sign_revocation(author).unwrap());
    change.entries.push(list.unwrap());
    operator.submit_change(mesh, &change, None).await.unwrap();
}

/// Like [`revoke_keeping_names`], with `--remove-names`.
async fn revoke_removing_names(cluster: &Cluster, index: usize, revoked_index: usize) {
    let (operator, author) = (&cluster.operator, cluster.get_id(revoked_index));
    let list = sign_removal_list(operator.key_pair(), &Default::default(), author, 0);
    let mut change = Change::from(operator.sign_revocation(author).unwrap());
    change.entries.push(list.unwrap());
    (operator
        .submit_change(&cluster.meshes[index], &change, None)
        .await)
        .unwrap();
}

async fn wait_for_entries(cluster: &Cluster, expected_count: usize) {
    let has_entries = |mesh: &Mesh| mesh.names().list_names().len() == expected_count;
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
            .wait_until(0..6, 3600, |mesh| mesh.names().list_names().len() == 2)
            .await;
        for mesh in &cluster.meshes {
            assert_eq!(find_text(mesh, &soup_name).await.unwrap(), "soup");
            assert_eq!(find_text(mesh, &cake_name).await.unwrap(), "cake");
        }
    });
}

#[test]
fn later_entry_cannot_give_a_name_another_text() {
    use kvmesh_log::{Entry, EntryBody, Key, NameHash, TextBlob, Value};

    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        let other_name = name_text(&cluster.meshes[1], "recipes", "other").await;
        let encode_blob = |name: &str, text: &str| {
            let (name, text) = (name.into(), text.into());
            TextBlob { name, text }.encode()
        };
        let blobs = [
            encode_blob(&other_name, "other"),
            encode_blob(&name, "other"),
            encode_blob("<b>", "other"),
            encode_blob(&name, ""),
            Bytes::from_static(b"\xff"),
        ];
        for (version, blob) in (1 << 60..).zip(blobs) {
            let key = Key::Name {
                author: cluster.get_id(0),
                name: NameHash::compute(&name),
            };
            let log = cluster.meshes[0].log();
            let body = EntryBody {
                key,
                value: Value::Text {
                    blob: kvmesh_log::BlobRef::compute(&blob),
                    trusted_boxes: Vec::new(),
                },
                version,
                supersedes: log.read(|register| register.list_seen_ids(&key)),
                issued_unix_ms: 0,
                nonce: [0; 16],
            };
            let entry = Entry::sign(&cluster.operator.public_key(), &create_key_pair(0), body);
            log.append(&[entry.unwrap()], &[blob]).await.unwrap();
            sleep_seconds(30).await;
            for mesh in &cluster.meshes {
                assert_eq!(find_text(mesh, &name).await, None);
                assert_eq!(mesh.names().list_names().len(), 1);
                assert_eq!(find_text(mesh, &other_name).await.unwrap(), "other");
            }
        }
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
        let result = try_name_text(&cluster.meshes[3], "second", "text").await;
        assert!(
            matches!(result, Err(NamingError::Unconfirmed(_))),
            "{result:?}"
        );
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster.network.kill_node(3);
        cluster.start_box(3).await;
        name_text(&cluster.meshes[3], "second", "text").await;
        wait_for_entries(&cluster, 2).await;
        assert!(is_listed(&cluster.meshes[0], &first_name));
    });
}

#[test]
fn removal_is_permanent_and_a_revocation_keeps_only_the_names_that_it_lists() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(9), 9).await;
        let removed_name = name_text(&cluster.meshes[1], "removed", "text").await;
        let kept_name = name_text(&cluster.meshes[4], "kept", "text").await;
        name_text(&cluster.meshes[5], "revoked", "text").await;
        wait_for_entries(&cluster, 3).await;
        let operator = &cluster.operator;
        let removal = sign_name_removal(operator.key_pair(), &removed_name)
            .unwrap()
            .into();
        operator
            .submit_change(&cluster.meshes[0], &removal, None)
            .await
            .unwrap();
        // The box 3 misses both revocations, and accepts a further name.
        cluster.network.kill_node(3);
        revoke_removing_names(&cluster, 0, 5).await;
        cluster.network.kill_node(4);
        revoke_keeping_names(&cluster, 0, 4).await;
        cluster
            .network
            .apply_fault(&LinkFault::Partition(vec![3, 4, 5]));
        cluster.start_boxes(&[3, 4]).await;
        assert_refused(&cluster.meshes[4], "further", "text", "not confirmed").await;
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(120).await;
        cluster.network.kill_node(2);
        cluster.network.get_disk(2).delete_files("");
        cluster.start_boxes(&[1, 2]).await;
        sleep_seconds(120).await;
        for index in [0, 1, 2, 3, 6, 7, 8] {
            let mesh = &cluster.meshes[index];
            let mut names = mesh.names().list_names();
            names.retain(|listed| !listed.is_removed);
            assert_eq!(names.len(), 1, "box {index} has {names:?}");
            assert_eq!(find_text(mesh, &kept_name).await.unwrap(), "text");
            let get_digest = |mesh: &Mesh| mesh.log().read(|register| register.digest());
            assert_eq!(get_digest(mesh), get_digest(&cluster.meshes[0]));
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
fn later_command_for_a_name_wins_whichever_read_ends_first() {
    for outage_ms in (4000..10_000).step_by(300) {
        run_simulation(async {
            let cluster = Cluster::start(LinkConfig::flat(5), 5).await;
            cluster.publish_template(0, "text").await.unwrap();
            let mesh = &cluster.meshes[4];
            let name = name_text(mesh, "recipes", "soup").await;
            cluster.network.apply_fault(&LinkFault::Partition(vec![4]));
            let name_again = async {
                sleep_seconds(2).await;
                name_text(mesh, "recipes", "soup").await;
            };
            let end_outage = async {
                tokio::time::sleep(std::time::Duration::from_millis(outage_ms)).await;
                cluster.network.apply_fault(&LinkFault::Heal);
            };
            let (result, (), ()) =
                futures::join!(withdraw_name(mesh, &name), name_again, end_outage);
            result.unwrap();
            assert!(is_listed(mesh, &name), "after an outage of {outage_ms} ms");
        });
    }
}

#[test]
fn merge_brings_the_kept_names_that_precede_their_list() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(9), 9).await;
        cluster.network.kill_node(2);
        let mut names = Vec::new();
        for author in [6, 7, 8] {
            for index in 0..4 {
                names.push(
                    name_text(
                        &cluster.meshes[author],
                        "number",
                        &format!("{author} {index}"),
                    )
                    .await,
                );
            }
            revoke_keeping_names(&cluster, 0, author).await;
        }
        cluster.network.get_disk(2).delete_files("");
        cluster.start_box(2).await;
        let mesh = &cluster.meshes[2];
        cluster
            .wait_until(2..3, 60, |mesh| mesh.get_members().len() > 1)
            .await;
        mesh.log().merge_with(cluster.get_id(0)).await.unwrap();
        names.retain(|name| !mesh.names().has_name(name));
        assert_eq!(names, [""; 0]);
    });
}

#[test]
fn damaged_or_unreadable_text_is_downloaded_for_the_request_that_selects_it() {
    for is_damaged in [true, false] {
        run_simulation(async {
            let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
            let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
            let disk = cluster.network.get_disk(2);
            let path = &disk.list_paths("records/blob-")[0];
            match is_damaged {
                true => disk.set_file(path, Bytes::from("damaged")),
                false => disk.set_read_fault(path, Some(ReadFault::Error)),
            }
            assert_eq!(find_text(&cluster.meshes[2], &name).await.unwrap(), "soup");
        });
    }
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
                .wait_until(0..BOX_COUNT, 60, |mesh| is_listed(mesh, &name))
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
        let first_count = measure_packets_per_box(create_random_text(7000)).await;
        for (index, mesh) in cluster
            .meshes
            .iter()
            .enumerate()
            .cycle()
            .take(3 * BOX_COUNT)
        {
            let text = format!("{index} {}", mesh.names().list_names().len());
            name_text(mesh, "other", &text).await;
            sleep_seconds(5).await;
        }
        let later_count = measure_packets_per_box(create_random_text(7001)).await;
        assert!(
            first_count < 30.0 && later_count < 1.2 * first_count,
            "{first_count}, {later_count}"
        );
    });
}

#[test]
fn burst_of_namings_in_a_large_mesh_takes_few_packets() {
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
        let has_all = |mesh: &Mesh| mesh.names().list_names().len() == NAME_COUNT;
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
            assert_eq!(find_text(mesh, &name).await.as_deref(), Some("soup"));
        }
        cluster.start_box(3).await;
        withdraw_name(&cluster.meshes[3], &name).await.unwrap();
        lose_author_in_power_cut(&mut cluster).await;
        for mesh in &cluster.meshes[..3] {
            assert_eq!(find_text(mesh, &name).await, None);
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
        withdraw_name(mesh, &name).await.unwrap_err();
        set_disk_full(false);
        withdraw_name(mesh, &name).await.unwrap();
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
        withdraw_name(&cluster.meshes[0], &name).await.unwrap_err();
        disk.set_faults(DiskFaults::default());
        cluster.start_box(0).await;
        let mesh = &cluster.meshes[0];
        withdraw_name(mesh, &name).await.unwrap();
        wait_for_entries(&cluster, 0).await;
        let result = withdraw_name(&cluster.meshes[1], &name).await;
        assert!(matches!(result, Err(NamingError::Refused(_))), "{result:?}");
    });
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
        let mut texts = Vec::new();
        for listed in mesh.names().list_names() {
            texts.extend(find_text(mesh, &listed.name).await);
        }
        texts.sort_unstable();
        assert_eq!(texts, expected_texts);
    }
}
