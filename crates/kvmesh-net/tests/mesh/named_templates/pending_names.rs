//! Commands on a box whose names are pending.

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
