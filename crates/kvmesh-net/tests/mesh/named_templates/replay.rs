//! A box's last command for a name prevails over the records of its earlier disks.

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
                let (template, _) = NamedTemplate::encode("recipes", text).unwrap();
                let withdrawal = cluster.meshes[0].withdraw_named_template(template.name());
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
            assert_eq!(mesh.list_named_templates().len(), 1);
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
fn withdrawal_ends_an_unseen_naming_in_another_slot() {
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
fn withdrawal_of_a_pending_name_ends_an_unseen_naming() {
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
fn request_after_a_start_waits_for_a_long_name_that_shares_a_slot() {
    // Each box has one of the names, and one of them has the higher version.
    for index in [1, 5] {
        run_simulation(async {
            let texts = ["cake", "soup"].map(|text| text.repeat(7000));
            let (mut cluster, names) =
                name_texts_with_disjoint_quorums(0, [&texts[0], &texts[1]]).await;
            sleep_seconds(30).await;
            cluster.network.kill_node(index);
            cluster.network.apply_fault(&LinkFault::Heal);
            sleep_seconds(300).await;
            cluster.start_box(index).await;
            assert_eq!(
                cluster.meshes[index].wait_for_template("house", true).await,
                Ok(true)
            );
            for name in &names {
                assert!(find_text(&cluster.meshes[index], name).is_some(), "{name}");
            }
        });
    }
}

#[test]
#[should_panic = "left: []"]
fn known_issue_repeated_naming_on_a_backup_outlasts_a_restart_and_an_unseen_withdrawal() {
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
#[should_panic = "left: []"]
fn known_issue_first_naming_in_a_minority_outlasts_the_return_of_an_earlier_disk() {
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
