//! A box runs commands on two disks, whose peers do not meet until the end.

use std::collections::BTreeMap;

use super::*;

#[derive(Clone, Copy, Debug)]
enum Command {
    Name(&'static str),
    Withdraw(&'static str),
    /// Names and withdraws other texts, until the box has signed a checkpoint.
    Drafts,
}
use Command::{Drafts, Name, Withdraw};

/// Whether the last saved command for each text was a naming.
type ExpectedStates = BTreeMap<String, bool>;

/// Returns false unless the command is confirmed.
async fn run_command(
    mesh: &Mesh,
    text: &str,
    is_naming: bool,
    expected_states: &mut ExpectedStates,
) -> bool {
    let result = if is_naming {
        try_name_text(mesh, "recipes", text).await.map(drop)
    } else {
        let template = NamedTemplate::new("recipes", text).unwrap();
        withdraw_name(mesh, template.name()).await
    };
    if matches!(result, Ok(()) | Err(NamingError::Unconfirmed(_))) {
        expected_states.insert(text.to_owned(), is_naming);
    }
    result.is_ok()
}

/// Stops at the first failure, and then returns false.
async fn run_commands(mesh: &Mesh, commands: &[Command], states: &mut ExpectedStates) -> bool {
    let steps = commands.iter().flat_map(|command| match command {
        Name(text) => vec![(text.to_string(), true)],
        Withdraw(text) => vec![(text.to_string(), false)],
        Drafts => Vec::from_iter((0..32).map(|step| ((step / 2).to_string(), step % 2 == 0))),
    });
    for (text, is_naming) in steps {
        if !run_command(mesh, &text, is_naming, states).await {
            return false;
        }
    }
    true
}

/// Box 0 is backed up after `common_commands`. One side of a partition sees `first_commands`, and the
/// other sees `second_commands`, which run on the backup. Box 0 restarts before the partition heals.
fn check_confirmed_commands([common_commands, first_commands, second_commands]: [&[Command]; 3]) {
    const MAJORITY: &[usize] = &[0, 3, 4, 5];
    const MINORITY: &[usize] = &[0, 1, 2];
    let side_orders = [[MAJORITY, MINORITY], [MINORITY, MAJORITY]];
    for (sides, has_set) in side_orders
        .into_iter()
        .flat_map(|sides| [(sides, false), (sides, true)])
    {
        run_simulation(async {
            let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
            if has_set {
                cluster
                    .operator
                    .update_quorum(&cluster.meshes[0])
                    .await
                    .unwrap();
            }
            let mut states = ExpectedStates::new();
            assert!(run_commands(&cluster.meshes[0], common_commands, &mut states).await);
            sleep_seconds(60).await;
            let backup_files = cluster.network.get_disk(0).copy_files("");
            for (side, commands) in sides.into_iter().zip([first_commands, second_commands]) {
                restore_isolated_box(&mut cluster, &backup_files).await;
                (cluster.network).apply_fault(&LinkFault::Partition(side.to_vec()));
                let is_confirmed = run_commands(&cluster.meshes[0], commands, &mut states).await;
                assert_eq!(is_confirmed, side == MAJORITY || !has_set, "{commands:?}");
            }
            cluster.network.power_off_node(0);
            cluster.start_box(0).await;
            cluster.network.apply_fault(&LinkFault::Heal);
            sleep_seconds(300).await;
            for (text, is_named) in &states {
                let template = NamedTemplate::new("recipes", text).unwrap();
                for mesh in &cluster.meshes {
                    let actual_text = find_text(mesh, template.name()).await;
                    assert_eq!(actual_text.is_some(), *is_named, "{text}, {sides:?}");
                }
            }
        });
    }
}

#[test]
fn repeated_naming_on_a_backup_outlasts_a_restart_and_an_unseen_withdrawal() {
    check_confirmed_commands([&[Name("soup")], &[Withdraw("soup")], &[Name("soup")]]);
}

#[test]
fn withdrawal_on_a_backup_outlasts_a_restart_and_an_unseen_second_naming() {
    let first_commands = [Withdraw("soup"), Name("soup")];
    check_confirmed_commands([&[Name("soup")], &first_commands, &[Withdraw("soup")]]);
}

#[test]
fn name_on_a_backup_outlasts_a_restart_and_unseen_checkpoints() {
    check_confirmed_commands([&[Drafts], &[Drafts, Drafts], &[Name("soup")]]);
}

#[test]
fn unseen_name_outlasts_checkpoints_of_a_backup() {
    check_confirmed_commands([&[Drafts], &[Name("soup")], &[Drafts, Drafts]]);
}

#[test]
fn command_without_the_quorum_names_the_missing_boxes_keeps_spreading_and_can_be_repeated() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        let mesh = &cluster.meshes[0];
        cluster.operator.update_quorum(mesh).await.unwrap();
        let name = name_text(mesh, "recipes", "soup").await;
        cluster
            .network
            .apply_fault(&LinkFault::Partition(vec![0, 1, 2]));
        assert_refused(mesh, "recipes", "cake", "only 3 of the 4").await;
        let Err(NamingError::Unconfirmed(error)) = withdraw_name(mesh, &name).await else {
            panic!("expected an unconfirmed withdrawal");
        };
        let message = mesh.describe_missing_quorum(&error);
        assert!(message.contains("\"flat 4\""), "{message}");
        assert_texts_after_heal(&cluster, &["cake"]).await;
        withdraw_name(mesh, &name).await.unwrap();
    });
}

/// Three arbitrary copies would leave a read quorum without it.
#[test]
fn box_that_restarts_among_outdated_boxes_has_a_confirmed_withdrawal() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(9), 9).await;
        cluster
            .operator
            .update_quorum(&cluster.meshes[0])
            .await
            .unwrap();
        let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        sleep_seconds(30).await;
        let (holders, others) = cluster.split_write_quorum();
        cluster.kill_boxes(&others);
        withdraw_name(&cluster.meshes[0], &name).await.unwrap();
        // The others and two holders are a read quorum.
        cluster.kill_boxes(&holders);
        cluster.start_boxes(&others).await;
        let mesh = cluster.meshes[others[0]].clone();
        assert_eq!(request_model(&mesh, &name).await, Response::NotCurrent);
        cluster.start_boxes(&holders[holders.len() - 2..]).await;
        cluster.start_box(others[1]).await;
        let mesh = &cluster.meshes[others[1]];
        assert_eq!(request_model(mesh, &name).await, Response::Current);
        assert_eq!(find_text(mesh, &name).await, None);
    });
}

#[test]
fn command_without_a_clock_is_in_effect_if_it_is_confirmed_after_a_failed_read() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        cluster
            .operator
            .update_quorum(&cluster.meshes[0])
            .await
            .unwrap();
        let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        sleep_seconds(30).await;
        let files = cluster.network.get_disk(0).copy_files("");
        withdraw_name(&cluster.meshes[0], &name).await.unwrap();
        restore_isolated_box(&mut cluster, &files).await;
        let heal_partition = async {
            sleep_seconds(20).await;
            cluster.network.apply_fault(&LinkFault::Heal);
        };
        let naming = cluster.meshes[0]
            .names()
            .name_template("recipes", "soup", 0);
        futures::join!(naming, heal_partition).0.unwrap();
        assert_texts_after_heal(&cluster, &["soup"]).await;
    });
}

#[test]
fn backup_of_a_blank_disk_undoes_no_withdrawal_that_was_unreachable() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        restore_isolated_box(&mut cluster, &[]).await;
        let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        let files = cluster.network.get_disk(0).copy_files("");
        (cluster.network).apply_fault(&LinkFault::Partition(vec![1, 2]));
        (cluster.wait_until([3], 300, |mesh| is_listed(mesh, &name))).await;
        withdraw_name(&cluster.meshes[0], &name).await.unwrap();
        restore_isolated_box(&mut cluster, &files).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![0, 1, 2]));
        sleep_seconds(300).await;
        assert_eq!(cluster.meshes[0].get_members().len(), 6);
        assert_texts_after_heal(&cluster, &[]).await;
    });
}
