//! A box runs commands on two disks, whose peers do not meet until the end.

use std::collections::BTreeMap;

use super::*;

#[derive(Clone, Copy, Debug)]
enum Command {
    Name(&'static str),
    Withdraw(&'static str),
    /// Names and withdraws other texts, twice in each slot.
    ReuseSlots,
}
use Command::{Name, ReuseSlots, Withdraw};

/// Whether the last confirmed command for each text was a naming.
type ExpectedStates = BTreeMap<String, bool>;

/// Returns false if the command is refused.
async fn run_command(
    mesh: &Mesh,
    text: &str,
    is_naming: bool,
    expected_states: &mut ExpectedStates,
) -> bool {
    let result = if is_naming {
        mesh.name_template("recipes", text).await
    } else {
        let (template, _) = NamedTemplate::encode("recipes", text).unwrap();
        mesh.withdraw_named_template(template.name()).await
    };
    if result.is_ok() {
        expected_states.insert(text.to_owned(), is_naming);
    }
    result.is_ok()
}

/// Stops at the first failure, and then returns false.
async fn run_commands(mesh: &Mesh, commands: &[Command], states: &mut ExpectedStates) -> bool {
    let steps = commands.iter().flat_map(|command| match command {
        Name(text) => vec![(text.to_string(), true)],
        Withdraw(text) => vec![(text.to_string(), false)],
        ReuseSlots => Vec::from_iter((0..32).map(|step| ((step / 2).to_string(), step % 2 == 0))),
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
    for sides in [[MAJORITY, MINORITY], [MINORITY, MAJORITY]] {
        run_simulation(async {
            let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
            let mut states = ExpectedStates::new();
            assert!(run_commands(&cluster.meshes[0], common_commands, &mut states).await);
            sleep_seconds(60).await;
            let backup_files = cluster.network.get_disk(0).copy_files("");
            for (side, commands) in sides.into_iter().zip([first_commands, second_commands]) {
                restore_isolated_box(&mut cluster, &backup_files).await;
                (cluster.network).apply_fault(&LinkFault::Partition(side.to_vec()));
                let is_confirmed = run_commands(&cluster.meshes[0], commands, &mut states).await;
                assert!(is_confirmed || side == MINORITY, "{commands:?}");
            }
            cluster.network.power_off_node(0);
            cluster.start_box(0).await;
            cluster.network.apply_fault(&LinkFault::Heal);
            sleep_seconds(300).await;
            for (text, is_named) in &states {
                let (template, _) = NamedTemplate::encode("recipes", text).unwrap();
                for mesh in &cluster.meshes {
                    let actual_text = find_text(mesh, template.name());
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
fn name_on_a_backup_outlasts_a_restart_and_unseen_namings_in_its_slot() {
    check_confirmed_commands([&[ReuseSlots], &[ReuseSlots, ReuseSlots], &[Name("soup")]]);
}

#[test]
fn unseen_name_outlasts_namings_of_a_backup_in_its_slot() {
    check_confirmed_commands([&[ReuseSlots], &[Name("soup")], &[ReuseSlots, ReuseSlots]]);
}

#[test]
fn command_without_the_fixed_quorum_names_the_missing_boxes_and_can_be_repeated() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![0, 1, 2]));
        let mesh = &cluster.meshes[0];
        let name = name_text(mesh, "recipes", "soup").await;
        assert_refused(mesh, "recipes", "soup", "1 more of these boxes").await;
        let error = mesh.withdraw_named_template(&name).await.unwrap_err();
        assert!(error.to_string().contains("\"flat 4\""), "{error}");
        assert!(find_text(mesh, &name).is_some());
        cluster.revoke_box(0, 3).await;
        cluster.revoke_box(0, 4).await;
        mesh.withdraw_named_template(&name).await.unwrap();
    });
}

#[test]
fn backup_publishes_no_pending_name_whose_withdrawal_is_unreachable() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        restore_isolated_box(&mut cluster, &[]).await;
        let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        let files = cluster.network.get_disk(0).copy_files("");
        (cluster.network).apply_fault(&LinkFault::Partition(vec![1, 2]));
        (cluster.wait_until([3], 300, |mesh| find_text(mesh, &name).is_some())).await;
        (cluster.meshes[0].withdraw_named_template(&name).await).unwrap();
        restore_isolated_box(&mut cluster, &files).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![0, 1, 2]));
        sleep_seconds(300).await;
        assert_eq!(cluster.meshes[0].get_members().len(), 6);
        assert_eq!(find_text(&cluster.meshes[1], &name), None);
        assert_texts_after_heal(&cluster, &[]).await;
    });
}
