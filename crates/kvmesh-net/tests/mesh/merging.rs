//! Operator changes that are signed in different partitions, and merged afterwards.

use kvmesh_core::digest::Fingerprint;
use kvmesh_log::templates::TemplateEdit;
use kvmesh_log::{Change, HISTORY_LENGTH};
use kvmesh_net::mesh::{Credentials, Mesh, MeshConfig};
use kvmesh_net::operator::fetch_snapshot;
use kvmesh_sim::{LinkConfig, LinkFault, get_node_address, run_simulation};
use proptest::prelude::*;

use crate::cluster::{Cluster, create_key_pair, has_previous_text, sleep_seconds};

#[test]
fn confirmed_expulsion_survives_an_earlier_unconfirmed_closure() {
    // The omitted box varies the ID of the first closure, which breaks a version tie.
    for (omitted_index, expelled_index) in
        (1..=4).flat_map(|index| [5, 6, 7].map(|other| (index, other)))
    {
        run_simulation(async move {
            let mut cluster = Cluster::start(LinkConfig::flat(9), 9).await;
            sleep_seconds(20).await;
            let view = (cluster.operator).read_members(&cluster.meshes[8]);
            let view = view.await.unwrap();
            let [first, second] = [omitted_index, expelled_index].map(|index| {
                let (invitation, id) = (cluster.invitation.id(), cluster.get_id(index));
                let change =
                    (cluster.operator)
                        .sign_selective_closure(&view, invitation, |member| member.id != id);
                change.unwrap()
            });
            (0..8).for_each(|index| cluster.network.kill_node(index));
            assert!(
                cluster.meshes[8]
                    .confirm_change(&first, None)
                    .await
                    .is_err()
            );
            cluster.network.kill_node(8);
            for index in 0..8 {
                cluster.start_box(index).await;
            }
            sleep_seconds(120).await;
            cluster.meshes[0]
                .confirm_change(&second, None)
                .await
                .unwrap();
            sleep_seconds(120).await;
            cluster.start_box(8).await;
            sleep_seconds(7200).await;
            for mesh in [&cluster.meshes[0], &cluster.meshes[8]] {
                assert!(mesh.get_member(&cluster.get_id(expelled_index)).is_none());
                assert_eq!(mesh.get_members().len(), 7);
            }
        });
    }
}

const BOX_COUNT: usize = 6;

/// Whether `mesh` has the entries and the texts of `change`.
fn has_change(mesh: &Mesh, change: &Change) -> bool {
    change.entries.iter().all(|entry| {
        mesh.log().read(|register| register.contains(&entry.id()))
            && entry.blob().is_none_or(|blob| mesh.log().has_blob(&blob))
    })
}

/// One edit without a read of the quorum, after a new partition and possibly the return of an old disk.
#[derive(Clone, Debug)]
struct Round {
    partition: Vec<usize>,
    /// Only boxes 4 and 5 revert, so that one of the copies of a change survives.
    reverted_index: Option<usize>,
    box_index: usize,
    edit: TemplateEdit,
}

fn generate_round() -> impl Strategy<Value = Round> {
    let edit = prop_oneof![
        3 => "[a-z]{8}".prop_map(|text| TemplateEdit::Publish(text.into())),
        1 => "[a-z]{8}".prop_map(|text| TemplateEdit::Stage(text.into())),
        1 => Just(TemplateEdit::Remove),
    ];
    let partition = prop::sample::subsequence(Vec::from_iter(0..BOX_COUNT), 2..=3);
    (
        partition,
        prop::option::of(4..BOX_COUNT),
        0..BOX_COUNT,
        edit,
    )
        .prop_map(|(partition, reverted_index, box_index, edit)| Round {
            partition,
            reverted_index,
            box_index,
            edit,
        })
}

async fn check_convergence(rounds: Vec<Round>) {
    let mut cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
    cluster.publish_template(0, "first").await.unwrap();
    sleep_seconds(20).await;
    let old_disks: Vec<_> = (0..BOX_COUNT)
        .map(|index| cluster.network.get_disk(index).copy_files("records/"))
        .collect();
    let mut confirmed_changes = Vec::new();
    let mut expected_text = Some(Some("first".into()));
    for round in rounds {
        cluster
            .network
            .apply_fault(&LinkFault::Partition(round.partition));
        if let Some(index) = round.reverted_index {
            cluster.network.power_off_node(index);
            let disk = cluster.network.get_disk(index);
            disk.delete_files("records/");
            for (path, content) in &old_disks[index] {
                disk.set_file(path, content.clone());
            }
            cluster.start_box(index).await;
        }
        let mesh = &cluster.meshes[round.box_index];
        let snapshot = fetch_snapshot(mesh).await.unwrap();
        let change = cluster
            .operator
            .sign_edit(&snapshot, "house", round.edit.clone())
            .unwrap();
        let is_confirmed = cluster
            .operator
            .submit_change(mesh, &change, None)
            .await
            .is_ok();
        confirmed_changes.extend(is_confirmed.then_some(change));
        // An unconfirmed edit may or may not survive.
        match round.edit {
            TemplateEdit::Publish(text) => expected_text = is_confirmed.then_some(Some(text)),
            TemplateEdit::Remove => expected_text = is_confirmed.then_some(None),
            _ => {}
        }
    }
    cluster.network.apply_fault(&LinkFault::Heal);
    let has_converged = |mesh: &Mesh| {
        mesh.get_published_templates() == cluster.meshes[0].get_published_templates()
            && confirmed_changes
                .iter()
                .all(|change| has_change(mesh, change))
    };
    cluster.wait_until(0..BOX_COUNT, 300, has_converged).await;
    if let Some(expected_text) = expected_text {
        let template = cluster.meshes[0].log().get_published_template("house");
        assert_eq!(template.and_then(|template| template.text), expected_text);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn partitions_and_old_disks_converge_on_every_confirmed_edit(
        rounds in prop::collection::vec(generate_round(), 1..=HISTORY_LENGTH),
    ) {
        run_simulation(check_convergence(rounds));
    }
}

#[test]
fn publication_costs_the_same_with_1000_templates_and_a_new_box_gets_all_revisions() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 3).await;
        let publish_text = async |index: usize, word: &str| {
            let (name, text) = (format!("template-{index}"), word.repeat(400));
            let result = cluster
                .operator
                .publish_template(&cluster.meshes[0], &name, &text);
            result.await.unwrap();
        };
        // Returns the packets and the flash bytes of 150 edits.
        let measure_edits = async |word| {
            let disk = cluster.network.get_disk(1);
            let start_bytes = disk.get_written_bytes();
            cluster.network.take_counters();
            for index in 0..150 {
                publish_text(index, word).await;
            }
            [
                cluster.network.take_counters().count_packets(),
                disk.get_written_bytes() - start_bytes,
            ]
        };
        let small_library_costs = measure_edits("aaaa ").await;
        for index in 150..1000 {
            publish_text(index, "aaaa ").await;
        }
        let large_library_costs = measure_edits("bbbb ").await;
        println!("[packets, flash bytes]: {small_library_costs:?}, {large_library_costs:?}");
        for (small_cost, large_cost) in small_library_costs.into_iter().zip(large_library_costs) {
            assert!(
                large_cost < small_cost * 3 / 2,
                "{small_library_costs:?}, {large_library_costs:?}"
            );
        }

        cluster.start_box(3).await;
        sleep_seconds(600).await;
        assert_eq!(cluster.meshes[3].get_published_templates().len(), 1000);
        for index in 0..150 {
            assert!(has_previous_text(
                &cluster.meshes[3],
                &format!("template-{index}"),
                &"aaaa ".repeat(400)
            ));
        }
    });
}

/// Restarts box 1 with the credentials on its disk. A new `model_index` changes its record.
async fn restart_from_disk(cluster: &mut Cluster, model_index: u8) {
    let platform = cluster.network.start_node(1);
    let config = MeshConfig {
        credentials: Credentials::load(&*platform.disk).await.unwrap().unwrap(),
        join_addresses: vec![get_node_address(0)],
        fingerprint: Fingerprint([model_index; 32]),
    };
    cluster.meshes[1] = Mesh::start(&platform, config).await.unwrap();
    sleep_seconds(300).await;
}

#[test]
fn old_disk_does_not_undo_a_relabeling_and_can_be_relabeled() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let (disk, invitation) = (cluster.network.get_disk(1), cluster.invitation.clone());
        let save_label = async |label| {
            let credentials = Credentials::enrol(&invitation, create_key_pair(1), label);
            credentials.save(&disk).await.unwrap();
        };
        save_label("flat 1").await;
        sleep_seconds(20).await;
        let old_files = disk.copy_files("");
        for (is_reverted, new_label, model_index, expected_label) in [
            (false, Some("2A"), 0, "2A"),
            (true, None, 1, "2A"),
            (false, None, 2, "2A"),
            (false, Some("3A"), 2, "3A"),
            (true, Some("4A"), 0, "4A"),
            (true, None, 0, "4A"),
        ] {
            if is_reverted {
                disk.delete_files("");
                for (path, content) in &old_files {
                    disk.set_file(path, content.clone());
                }
            }
            if let Some(label) = new_label {
                save_label(label).await;
            }
            restart_from_disk(&mut cluster, model_index).await;
            for mesh in &cluster.meshes {
                let member = mesh.get_member(&cluster.get_id(1)).unwrap();
                assert_eq!(
                    (&*member.label, member.fingerprint.0[0]),
                    (expected_label, model_index)
                );
            }
        }
    });
}

#[test]
fn relabeling_with_an_open_invitation_keeps_a_member_confirmed() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(5), 4).await;
        cluster.close_invitation().await;
        sleep_seconds(30).await;
        let invitation = cluster.operator.create_invitation([4; 32]);
        let relabeled_id = cluster
            .start_with_invitation(1, &invitation)
            .await
            .local_id();
        let new_id = cluster
            .start_with_invitation(4, &invitation)
            .await
            .local_id();
        sleep_seconds(60).await;
        let mesh = &cluster.meshes[0];
        for (id, is_confirmed) in [(relabeled_id, true), (new_id, false)] {
            assert_eq!(mesh.get_member(&id).unwrap().invitation, invitation.id());
            assert_eq!(mesh.is_confirmed_member(&id), is_confirmed);
        }
    });
}
