//! Commands on a box whose names are pending.

use kvmesh_records::FormerKeys;

use super::*;

/// Restarts box 0 with `texts` as pending names from a former mesh. Returns their names.
async fn add_former_names(cluster: &mut Cluster, texts: &[String]) -> Vec<String> {
    // Until then, the member list is not on flash.
    sleep_seconds(30).await;
    cluster.network.kill_node(0);
    let mut names = Vec::new();
    for (version_tag, text) in (1..).zip(texts) {
        let (template, body) = NamedTemplate::encode("recipes", text).unwrap();
        let author = create_key_pair(100).public_key();
        let pending = PendingName {
            name: template.name().to_owned(),
            body,
            version_tag,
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
            mesh.withdraw_named_template(&names[0]).await.unwrap();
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
        (cluster.meshes[0].withdraw_named_template(&names[0]).await).unwrap();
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
        (cluster.meshes[0].withdraw_named_template(&name).await).unwrap();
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
            mesh.withdraw_named_template(&name).await.unwrap();
        }
        for index in 0..7 {
            name_text(mesh, "final", &index.to_string()).await;
        }
        for index in 1..3 {
            cluster.start_box(index).await;
        }
        sleep_seconds(60).await;
        let paths = cluster.network.get_disk(0).list_paths("records/pending");
        assert_eq!(paths.len(), 0);
        wait_for_entries(&cluster, 7).await;
    });
}

#[test]
fn former_keys_show_the_withdrawal_of_a_backups_name_until_it_is_named_again() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let load_view = async |index| {
            sleep_seconds(30).await;
            let credentials =
                Credentials::enrol(&cluster.invitation, create_key_pair(index), "flat");
            let disk = cluster.network.get_disk(index);
            (MeshView::load(&disk, &credentials).await.unwrap(), disk)
        };
        let name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        name_text(&cluster.meshes[0], "unrelated", "cake").await;
        let (view, disk) = load_view(0).await;
        let pending_names = PendingName::collect_own_names(&disk, &view, || 1).await;
        let pending = &pending_names.unwrap()[0];
        let shows_withdrawal = async |index| {
            let (view, disk) = load_view(index).await;
            let new_id = create_key_pair(100 + index).public_key();
            (FormerKeys::save_replacement(&disk, &create_key_pair(index), new_id, &view).await)
                .unwrap();
            (FormerKeys::load(&disk).await.unwrap()).shows_removal(new_id, pending)
        };
        (cluster.meshes[0].withdraw_named_template(&name).await).unwrap();
        assert!(shows_withdrawal(1).await);
        name_text(&cluster.meshes[0], "recipes", "soup").await;
        assert!(!shows_withdrawal(2).await);
    });
}
