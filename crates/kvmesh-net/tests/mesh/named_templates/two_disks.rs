//! A box's last command for a name prevails over the entries of its earlier disks (L40). No set is
//! named, so any three boxes confirm a command.

use super::*;

#[derive(Clone, Copy, Debug)]
enum Command {
    Name(&'static str),
    Withdraw(&'static str),
    PowerCycle,
}
use Command::{Name, PowerCycle, Withdraw};

/// Runs `commands` on box 0, and returns its files.
async fn run_commands(cluster: &mut Cluster, commands: &[Command]) -> Vec<(String, Bytes)> {
    for command in commands {
        match command {
            Name(text) => _ = name_text(&cluster.meshes[0], "recipes", text).await,
            Withdraw(text) => {
                let template = NamedTemplate::new("recipes", text).unwrap();
                let withdrawal = withdraw_name(&cluster.meshes[0], template.name());
                withdrawal.await.unwrap();
            }
            PowerCycle => {
                cluster.network.power_off_node(0);
                cluster.start_box(0).await;
            }
        }
    }
    cluster.network.get_disk(0).copy_files("")
}

/// Boxes 0 and 3 are backed up after `common_commands`. Only boxes 3 to 5 see `first_commands`, and only
/// boxes 1 to 3 see `second_commands`, which run on the backups. Also returns the first disk's files.
async fn run_on_two_disks(
    [common_commands, first_commands, second_commands]: [&[Command]; 3],
) -> (Cluster, Vec<(String, Bytes)>) {
    let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
    sleep_seconds(30).await;
    run_commands(&mut cluster, common_commands).await;
    sleep_seconds(30).await;
    let backups = back_up_author_and_holder(&cluster);
    (1..3).for_each(|index| cluster.network.kill_node(index));
    let first_files = run_commands(&mut cluster, first_commands).await;
    restore_author_and_holder(&mut cluster, &backups).await;
    run_commands(&mut cluster, second_commands).await;
    (cluster, first_files)
}

fn check_two_disks(commands: [&[Command]; 3], expected_texts: &[&str]) {
    run_simulation(async {
        let (cluster, _) = run_on_two_disks(commands).await;
        assert_texts_after_heal(&cluster, expected_texts).await;
    });
}

#[test]
fn naming_outlasts_an_unseen_withdrawal_without_its_author() {
    run_simulation(async {
        let (cluster, _) =
            run_on_two_disks([&[], &[Name("soup"), Withdraw("soup")], &[Name("soup")]]).await;
        cluster.network.kill_node(0);
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(300).await;
        for mesh in &cluster.meshes[1..] {
            assert_eq!(mesh.names().list_names().len(), 1);
        }
    });
}

#[test]
fn repeated_naming_outlasts_an_unseen_withdrawal() {
    check_two_disks(
        [&[Name("soup")], &[Withdraw("soup")], &[Name("soup")]],
        &["soup"],
    );
}

#[test]
fn withdrawal_ends_an_unseen_naming() {
    let commands = [Name("soup"), Withdraw("soup"), PowerCycle, Name("tea")];
    let first_commands = [Name("cake"), Name("soup")];
    check_two_disks([&[], &first_commands, &commands[..2]], &["cake"]);
    check_two_disks([&[], &first_commands, &commands], &["cake", "tea"]);
}

#[test]
fn withdrawal_ends_an_unseen_second_naming() {
    let first_commands = [Withdraw("soup"), Name("soup")];
    check_two_disks([&[Name("soup")], &first_commands, &[Withdraw("soup")]], &[]);
}

#[test]
fn withdrawal_on_a_blank_disk_ends_an_unseen_naming() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        run_commands(&mut cluster, &[Name("soup")]).await;
        restore_isolated_box(&mut cluster, &[]).await;
        run_commands(&mut cluster, &[Name("soup"), Withdraw("soup")]).await;
        assert_texts_after_heal(&cluster, &[]).await;
    });
}

#[test]
fn withdrawal_on_a_backup_ends_no_later_naming() {
    for uses_third_disk in [false, true] {
        run_simulation(async {
            let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
            let files = run_commands(&mut cluster, &[Name("soup"), Withdraw("soup")]).await;
            if uses_third_disk {
                restore_isolated_box(&mut cluster, &[]).await;
                assert_texts_after_heal(&cluster, &[]).await;
            }
            run_commands(&mut cluster, &[Name("soup")]).await;
            restore_isolated_box(&mut cluster, &files).await;
            assert_texts_after_heal(&cluster, &["soup"]).await;
        });
    }
}

#[test]
fn withdrawal_on_a_returning_disk_ends_no_later_concurrent_naming() {
    run_simulation(async {
        let second_commands = [Name("soup"), PowerCycle];
        let (mut cluster, files) =
            run_on_two_disks([&[], &[Name("soup"), Withdraw("soup")], &second_commands]).await;
        assert_texts_after_heal(&cluster, &["soup"]).await;
        restore_isolated_box(&mut cluster, &files).await;
        assert_texts_after_heal(&cluster, &["soup"]).await;
    });
}

#[test]
fn request_after_a_start_waits_for_a_long_name_of_another_disk() {
    // Each box has one of the names.
    for index in [1, 5] {
        run_simulation(async {
            let texts = [28_000, 28_001].map(create_random_text);
            let (mut cluster, names) =
                name_texts_with_disjoint_quorums(0, [&texts[0], &texts[1]]).await;
            sleep_seconds(30).await;
            cluster.network.kill_node(index);
            cluster.network.apply_fault(&LinkFault::Heal);
            sleep_seconds(300).await;
            cluster.name_quorum_set().await;
            cluster.start_box(index).await;
            for name in &names {
                let mesh = &cluster.meshes[index];
                assert_eq!(request_model(mesh, name).await, Response::Current);
                assert!(find_text(mesh, name).await.is_some(), "{name}");
            }
        });
    }
}

#[test]
fn repeated_naming_on_a_backup_outlasts_a_restart_and_an_unseen_withdrawal() {
    check_two_disks(
        [
            &[Name("soup")],
            &[Withdraw("soup")],
            &[Name("soup"), PowerCycle],
        ],
        &["soup"],
    );
}

#[test]
fn first_naming_in_a_minority_outlasts_the_return_of_an_earlier_disk() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        sleep_seconds(30).await;
        let unused_files = cluster.network.get_disk(0).copy_files("");
        (cluster.network).apply_fault(&LinkFault::Partition(vec![1, 2]));
        let files = run_commands(&mut cluster, &[Name("soup"), Withdraw("soup")]).await;
        restore_isolated_box(&mut cluster, &unused_files).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![0, 1, 2]));
        run_commands(&mut cluster, &[Name("soup")]).await;
        restore_isolated_box(&mut cluster, &files).await;
        assert_texts_after_heal(&cluster, &["soup"]).await;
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
        withdraw_name(&cluster.meshes[0], &name).await.unwrap();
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
fn names_of_two_disks_both_last_until_their_own_withdrawals() {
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
            withdraw_name(&cluster.meshes[0], &names[index])
                .await
                .unwrap();
            for number in 0..24 {
                let name = name_text(&cluster.meshes[0], "later", &number.to_string()).await;
                withdraw_name(&cluster.meshes[0], &name).await.unwrap();
            }
            cluster.start_box(5).await;
            assert_texts_after_heal(&cluster, &[texts[1 - index]]).await;
            revoke_removing_names(&cluster, 1, 0).await;
            (cluster.wait_until(1..6, 60, |mesh| mesh.names().list_names().is_empty())).await;
        });
    }
}

#[test]
fn one_withdrawal_ends_a_name_that_two_disks_have_signed() {
    run_simulation(async {
        let (cluster, [name, _]) = name_texts_with_disjoint_quorums(0, ["soup"; 2]).await;
        assert_texts_after_heal(&cluster, &["soup"]).await;
        withdraw_name(&cluster.meshes[0], &name).await.unwrap();
        assert_texts_after_heal(&cluster, &[]).await;
    });
}

#[test]
fn withdrawal_before_a_heal_ends_a_name_that_two_disks_have_signed() {
    run_simulation(async {
        let (cluster, [name, _]) = name_texts_with_disjoint_quorums(0, ["soup"; 2]).await;
        withdraw_name(&cluster.meshes[0], &name).await.unwrap();
        assert_texts_after_heal(&cluster, &[]).await;
    });
}

#[test]
fn request_after_a_start_waits_for_the_withdrawal_of_a_name_of_either_disk() {
    run_simulation(async {
        let (mut cluster, names) = name_texts_with_disjoint_quorums(0, ["cake", "soup"]).await;
        assert_texts_after_heal(&cluster, &["cake", "soup"]).await;
        cluster.name_quorum_set().await;
        sleep_seconds(30).await;
        for name in &names {
            cluster.network.kill_node(5);
            withdraw_name(&cluster.meshes[0], name).await.unwrap();
            sleep_seconds(120).await;
            cluster.start_box(5).await;
            // A full sync of the records begins with a response of 1 KB.
            (cluster.network).set_packet_filter(|packet| packet.payload.len() < 1000);
            assert_eq!(
                cluster.meshes[5].wait_for_template("house", true).await,
                Ok(true)
            );
            assert_eq!(find_text(&cluster.meshes[5], name).await, None);
            cluster.network.set_packet_filter(|_| true);
            sleep_seconds(30).await;
        }
    });
}

#[test]
fn name_on_a_backup_outlasts_the_unseen_checkpoints_of_another_disk() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        let cycle_names = async |cluster: &Cluster, name_count: usize| {
            for index in 0..name_count {
                let name = name_text(&cluster.meshes[0], "number", &index.to_string()).await;
                withdraw_name(&cluster.meshes[0], &name).await.unwrap();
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
        assert!(is_listed(&cluster.meshes[0], &name), "lost the name");
    });
}
