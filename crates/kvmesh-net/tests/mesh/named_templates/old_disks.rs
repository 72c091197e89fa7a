//! Commands on a box that starts from an old or blank disk.

use super::*;

#[test]
fn withdrawal_on_an_old_disk_keeps_a_later_name() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let old_name = name_text(&cluster.meshes[3], "recipes", "soup").await;
        let disk = cluster.network.get_disk(3);
        let old_files = disk.copy_files("");
        withdraw_name(&cluster.meshes[3], &old_name).await.unwrap();
        let new_name = name_text(&cluster.meshes[3], "homework", "sums").await;
        sleep_seconds(30).await;
        cluster.network.kill_node(3);
        disk.delete_files("");
        for (path, content) in &old_files {
            disk.set_file(path, content.clone());
        }
        cluster.start_box(3).await;
        let result = withdraw_name(&cluster.meshes[3], &old_name).await;
        sleep_seconds(120).await;
        for mesh in &cluster.meshes {
            assert!(is_listed(mesh, &new_name), "{result:?}");
        }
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
                assert!(is_listed(mesh, name), "lost the name {name}");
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
        withdraw_name(&cluster.meshes[0], &name).await.unwrap();
        name_text(&cluster.meshes[0], "homework", "sums").await;
        restore_isolated_box(&mut cluster, &files).await;
        assert!(is_listed(&cluster.meshes[0], &name));
        assert_texts_after_heal(&cluster, &["sums"]).await;
    });
}

#[test]
fn withdrawal_on_the_disk_of_a_single_box_ends_that_name_alone() {
    run_simulation(async {
        let (mut cluster, name, files) = grow_mesh_after_naming().await;
        name_text(&cluster.meshes[0], "homework", "sums").await;
        restore_isolated_box(&mut cluster, &files).await;
        withdraw_name(&cluster.meshes[0], &name).await.unwrap();
        name_text(&cluster.meshes[0], "recipes", "cake").await;
        cluster.start_box(0).await;
        assert_texts_after_heal(&cluster, &["cake", "sums"]).await;
    });
}

#[test]
fn name_on_an_old_disk_displaces_none_of_eight_others() {
    run_simulation(async {
        let (mut cluster, first_name, _) = grow_mesh_after_naming().await;
        for index in 0..7 {
            name_text(&cluster.meshes[0], "number", &index.to_string()).await;
        }
        restore_isolated_box(&mut cluster, &[]).await;
        let name = name_text(&cluster.meshes[0], "homework", "sums").await;
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(300).await;
        wait_for_entries(&cluster, 9).await;
        withdraw_name(&cluster.meshes[0], &first_name)
            .await
            .unwrap();
        wait_for_entries(&cluster, 8).await;
        assert!(cluster.meshes.iter().all(|mesh| is_listed(mesh, &name)));
        assert_refused(&cluster.meshes[0], "ninth", "text", "at most 8 texts").await;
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
        for path_prefix in ["records/log-", "records/blob-"] {
            disk.set_read_fault(path_prefix, Some(ReadFault::Error));
            cluster.start_box(0).await;
            disk.set_read_fault(path_prefix, None);
            wait_for_entries(&cluster, 8).await;
        }
    });
}

/// Bug W406.
#[test]
fn old_disk_sends_a_withdrawn_text_to_no_box() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(7), 7).await;
        cluster.publish_template(0, "rules").await.unwrap();
        sleep_seconds(60).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![5, 6]));
        let name = name_text(&cluster.meshes[4], "key", "under the pot").await;
        let disk = cluster.network.get_disk(4);
        let old_files = disk.copy_files("");
        withdraw_name(&cluster.meshes[4], &name).await.unwrap();
        cluster.network.kill_node(4);
        disk.delete_files("");
        for (path, content) in old_files {
            disk.set_file(&path, content);
        }
        (cluster.network).apply_fault(&LinkFault::Partition(vec![4, 5, 6]));
        cluster.start_box(4).await;
        sleep_seconds(300).await;
        assert!(is_listed(&cluster.meshes[4], &name));
        assert!(
            !cluster.meshes[5..]
                .iter()
                .any(|mesh| is_listed(mesh, &name))
        );
    });
}

#[test]
fn unconfirmed_text_spreads_after_a_restart() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(5), 5).await;
        cluster.publish_template(0, "rules").await.unwrap();
        let mesh = cluster.meshes[4].clone();
        // The requests for the text are lost once the read has ended.
        let naming =
            tokio::spawn(
                async move { try_name_text(&mesh, "key", &create_random_text(20_000)).await },
            );
        cluster
            .wait_until([4], 60, |mesh| !mesh.names().list_names().is_empty())
            .await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![4]));
        assert!(naming.await.unwrap().is_err());
        cluster.start_box(4).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        wait_for_entries(&cluster, 1).await;
    });
}

#[test]
fn last_of_several_waiting_commands_wins_on_a_restored_card_without_a_clock() {
    for (command_count, expected_texts) in [(2, &[][..]), (3, &["soup"])] {
        crate::cluster::run_with_seeds(async |seed| {
            let config = LinkConfig {
                seed,
                ..LinkConfig::flat(5)
            };
            let mut cluster = Cluster::start(config, 5).await;
            cluster.publish_template(0, "first").await.unwrap();
            sleep_seconds(60).await;
            let files = cluster.network.get_disk(0).copy_files("");
            let names = cluster.meshes[0].names();
            // Their checkpoint ends all entries with the versions that the backup signs.
            for index in 0..110 {
                let text = index.to_string();
                let template = names.name_template("draft", &text, 0).await.unwrap();
                names.withdraw_template(template.name(), 0).await.unwrap();
            }
            restore_isolated_box(&mut cluster, &files).await;
            let names = cluster.meshes[0].names();
            let template = NamedTemplate::new("recipes", "soup").unwrap();
            let run_command = async |index: usize| match index % 2 {
                0 => (names.name_template("recipes", "soup", 0).await).map(drop),
                _ => names.withdraw_template(template.name(), 0).await,
            };
            let mut commands = Vec::new();
            for index in 0..command_count {
                let mut command = Box::pin(run_command(index));
                let duration = std::time::Duration::from_secs(12);
                assert!(tokio::time::timeout(duration, &mut command).await.is_err());
                commands.push(command);
            }
            cluster.network.apply_fault(&LinkFault::Heal);
            for command in commands.into_iter().rev() {
                command.await.unwrap();
            }
            assert_texts_after_heal(&cluster, expected_texts).await;
        });
    }
}
