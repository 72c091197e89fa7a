//! Commands on a box that has names from a former mesh, or lists no other box.

use kvmesh_log::legacy::names::encode_body;
use kvmesh_net::log::names::{FormerKeys, FormerName, StoredNames};

use super::*;

/// Restarts box 0 with `texts` as names from a former mesh. Returns their names.
async fn add_former_names(cluster: &mut Cluster, texts: &[String]) -> Vec<String> {
    // Until then, the member list is not on flash.
    sleep_seconds(30).await;
    cluster.network.kill_node(0);
    let mut names = Vec::new();
    for (tag, text) in (1..).zip(texts) {
        let template = NamedTemplate::new("recipes", text).unwrap();
        let author = create_key_pair(100).public_key();
        let pending = FormerName {
            name: template.name().to_owned(),
            body: encode_body(&template),
            tag,
            author,
            former_member_ids: [author].into(),
        };
        pending.save(&cluster.network.get_disk(0)).await.unwrap();
        names.push(pending.name);
    }
    cluster.start_box(0).await;
    names
}

#[test]
fn naming_leaves_room_for_the_names_of_a_former_mesh() {
    let short_texts = Vec::from_iter((0..8).map(|index| index.to_string()));
    for texts in [short_texts, vec!["a".repeat(35_000)]] {
        run_simulation(async {
            let mut cluster = Cluster::start(LinkConfig::flat(3), 3).await;
            let names = add_former_names(&mut cluster, &texts).await;
            let (mesh, text) = (&cluster.meshes[0], "b".repeat(35_000));
            assert_refused(mesh, "new", &text, "withdraw one first").await;
            withdraw_name(mesh, &names[0]).await.unwrap();
            name_text(mesh, "new", &text).await;
        });
    }
}

#[test]
fn withdrawal_of_a_name_of_a_former_mesh_outlasts_a_power_cut_and_a_backup() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let names = add_former_names(&mut cluster, &["soup".into()]).await;
        let files = cluster.network.get_disk(0).copy_files("");
        withdraw_name(&cluster.meshes[0], &names[0]).await.unwrap();
        (0..3).for_each(|index| cluster.network.power_off_node(index));
        restore_isolated_box(&mut cluster, &files).await;
        for index in 1..3 {
            cluster.start_box(index).await;
        }
        assert_texts_after_heal(&cluster, &[]).await;
    });
}

#[test]
fn withdrawal_on_a_single_box_outlasts_a_backup_once_the_mesh_has_grown() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 1).await;
        let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        let files = cluster.network.get_disk(0).copy_files("");
        withdraw_name(&cluster.meshes[0], &name).await.unwrap();
        for index in 1..3 {
            cluster.start_box(index).await;
        }
        sleep_seconds(60).await;
        restore_isolated_box(&mut cluster, &files).await;
        assert_texts_after_heal(&cluster, &[]).await;
    });
}

#[test]
fn many_withdrawals_of_a_single_box_end_once_the_mesh_has_grown() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 1).await;
        let mesh = &cluster.meshes[0];
        for index in 0..60 {
            let name = name_text(mesh, "draft", &index.to_string()).await;
            withdraw_name(mesh, &name).await.unwrap();
        }
        for index in 0..7 {
            name_text(mesh, "final", &index.to_string()).await;
        }
        for index in 1..3 {
            cluster.start_box(index).await;
        }
        sleep_seconds(60).await;
        let get_digest = |mesh: &Mesh| mesh.log().read(|register| register.digest());
        assert!(
            cluster
                .meshes
                .iter()
                .all(|mesh| get_digest(mesh) == get_digest(&cluster.meshes[0]))
        );
        wait_for_entries(&cluster, 7).await;
    });
}

#[test]
fn former_keys_show_the_withdrawal_of_a_backups_name_until_it_is_named_again() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let load_names = async |index| {
            sleep_seconds(30).await;
            let (disk, credentials) = (
                cluster.network.get_disk(index),
                create_credentials(&cluster, index),
            );
            (StoredNames::load(&disk, &credentials).await.unwrap(), disk)
        };
        let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        name_text(&cluster.meshes[0], "unrelated", "cake").await;
        let (names, _) = load_names(0).await;
        let shows_withdrawals = async |index| {
            let (other_names, disk) = load_names(index).await;
            let new_id = create_key_pair(100 + index).public_key();
            let credentials = create_credentials(&cluster, index);
            other_names
                .save_former_key(&disk, &credentials, new_id)
                .await
                .unwrap();
            let keys = FormerKeys::load(&disk).await.unwrap();
            [0, 1].map(|index| keys.shows_removal(new_id, &names.own_names[index]))
        };
        withdraw_name(&cluster.meshes[0], &name).await.unwrap();
        assert_eq!(shows_withdrawals(1).await, [true, false]);
        for index in 0..40 {
            let draft_name = name_text(&cluster.meshes[0], "draft", &index.to_string()).await;
            withdraw_name(&cluster.meshes[0], &draft_name)
                .await
                .unwrap();
        }
        assert_eq!(shows_withdrawals(3).await, [true, false]);
        name_text(&cluster.meshes[0], "recipes", "soup").await;
        assert_eq!(shows_withdrawals(2).await, [false, false]);
    });
}

#[test]
fn enrolment_exports_no_partial_list_of_names_after_a_read_error() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        name_text(&cluster.meshes[0], "recipes", "soup").await;
        sleep_seconds(30).await;
        cluster.network.kill_node(0);
        let disk = cluster.network.get_disk(0);
        for path_prefix in ["records/0", "records/log-", "records/blob-"] {
            for (fault, expected_count) in [(Some(ReadFault::Error), None), (None, Some(1))] {
                disk.set_read_fault(path_prefix, fault);
                let names = StoredNames::load(&disk, &create_credentials(&cluster, 0)).await;
                let count = names.ok().map(|names| names.own_names.len());
                assert_eq!(count, expected_count, "{path_prefix}");
            }
        }
    });
}
