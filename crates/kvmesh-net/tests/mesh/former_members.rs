//! Edits that only revoked or expelled boxes have confirmed.

use kvmesh_sim::{LinkConfig, LinkFault};

use crate::cluster::{Cluster, has_template_text, run_with_seeds, sleep_seconds};

const FORMER_INDICES: [usize; 3] = [0, 1, 2];

/// Returns a cluster whose former quorum runs in a partition, and has missed a recovery by the boxes
/// 3 to 5 and its own exclusion. Without `lists_members`, it has also lost their records.
async fn start_former_quorum(seed: u64, is_expelled: bool, lists_members: bool) -> Cluster {
    let config = LinkConfig {
        seed,
        ..LinkConfig::flat(6)
    };
    let mut cluster = Cluster::start(config, 3).await;
    cluster.publish_template(0, "old").await.unwrap();
    sleep_seconds(30).await;
    let backups = FORMER_INDICES.map(|index| cluster.network.get_disk(index).copy_files(""));
    cluster.start_boxes(&[3, 4, 5]).await;
    sleep_seconds(60).await;
    cluster.kill_boxes(&FORMER_INDICES);
    for (index, backup) in backups.into_iter().enumerate().filter(|_| !lists_members) {
        let disk = cluster.network.get_disk(index);
        disk.delete_files("");
        for (path, content) in backup {
            disk.set_file(&path, content);
        }
    }
    let (operator, mesh) = (&cluster.operator, &cluster.meshes[3]);
    operator.recover_quorum(mesh).await.unwrap();
    if is_expelled {
        let kept_ids = [3, 4, 5].map(|index| cluster.get_id(index));
        let change = operator.sign_closure_with_boxes(cluster.invitation.id(), kept_ids.into());
        mesh.confirm_change(&change.unwrap(), None).await.unwrap();
    } else {
        for index in FORMER_INDICES {
            cluster.revoke_box(3, index).await;
        }
    }
    (cluster.network).apply_fault(&LinkFault::Partition(FORMER_INDICES.into()));
    cluster.start_boxes(&FORMER_INDICES).await;
    cluster
}

#[test]
fn edit_that_former_members_have_confirmed_reaches_the_members() {
    for is_expelled in [false, true] {
        run_with_seeds(async |seed| {
            let cluster = start_former_quorum(seed, is_expelled, true).await;
            // More than the history keeps the texts of.
            for number in 0..12 {
                let text = format!("text {number}");
                cluster.publish_template(0, &text).await.unwrap();
            }
            sleep_seconds(600).await;
            // No former member is then at a join address. They retry a failed link every 90 s.
            cluster.kill_boxes(&[0]);
            cluster.network.apply_fault(&LinkFault::Heal);
            (cluster.wait_until(3..6, 150, |mesh| has_template_text(mesh, "text 11"))).await;
        });
    }
}

#[test]
fn former_members_at_a_join_address_need_not_list_any_member() {
    for is_expelled in [false, true] {
        run_with_seeds(async |seed| {
            let cluster = start_former_quorum(seed, is_expelled, false).await;
            cluster.publish_template(0, "new").await.unwrap();
            sleep_seconds(600).await;
            cluster.network.apply_fault(&LinkFault::Heal);
            (cluster.wait_until(3..6, 60, |mesh| has_template_text(mesh, "new"))).await;
            // They can also confirm an edit while they reach the members.
            cluster.publish_template(1, "newer").await.unwrap();
            (cluster.wait_until(3..6, 60, |mesh| has_template_text(mesh, "newer"))).await;
        });
    }
}

/// Bug L1050. Their cards list no third box, so two copies confirm the edit.
#[test]
fn edit_that_a_revoked_set_of_two_has_confirmed_reaches_the_members() {
    run_with_seeds(async |seed| {
        let config = LinkConfig {
            seed,
            ..LinkConfig::flat(5)
        };
        let mut cluster = Cluster::start(config, 2).await;
        cluster.publish_template(0, "old").await.unwrap();
        sleep_seconds(30).await;
        let backups = [0, 1].map(|index| cluster.network.get_disk(index).copy_files(""));
        cluster.start_boxes(&[2, 3, 4]).await;
        sleep_seconds(60).await;
        cluster.kill_boxes(&[0, 1]);
        let recovery = cluster.operator.recover_quorum(&cluster.meshes[2]);
        recovery.await.unwrap();
        for (index, backup) in backups.into_iter().enumerate() {
            cluster.revoke_box(2, index).await;
            let disk = cluster.network.get_disk(index);
            disk.delete_files("");
            for (path, content) in backup {
                disk.set_file(&path, content);
            }
        }
        (cluster.network).apply_fault(&LinkFault::Partition(vec![0, 1]));
        cluster.start_boxes(&[0, 1]).await;
        cluster.publish_template(0, "new").await.unwrap();
        cluster.network.apply_fault(&LinkFault::Heal);
        (cluster.wait_until(2..5, 90, |mesh| has_template_text(mesh, "new"))).await;
    });
}

#[test]
fn former_members_get_no_entry_and_change_no_membership() {
    run_with_seeds(async |seed| {
        let cluster = start_former_quorum(seed, false, true).await;
        let former_mesh = &cluster.meshes[0];
        cluster.revoke_box(0, 5).await;
        cluster.operator.recover_quorum(former_mesh).await.unwrap();
        let names = former_mesh.names();
        names.name_template("soup", "text", 1).await.unwrap();
        cluster.publish_template(0, "outside").await.unwrap();
        let list_ids = |index: usize| {
            let log = cluster.meshes[index].log();
            log.read(|register| Vec::from_iter(register.iter().map(|entry| entry.id())))
        };
        let former_ids = list_ids(0);
        cluster.network.apply_fault(&LinkFault::Heal);
        (cluster.wait_until(3..6, 150, |mesh| has_template_text(mesh, "outside"))).await;
        cluster.publish_template(3, "inside").await.unwrap();
        sleep_seconds(300).await;
        assert_eq!(list_ids(0), former_ids);
        assert!(!former_mesh.is_revoked(&cluster.get_id(0)));
        for mesh in &cluster.meshes[3..] {
            assert!(has_template_text(mesh, "inside"));
            assert_eq!(mesh.get_members().len(), 3);
            let members = mesh.log().get_active_sets().collect_members();
            assert_eq!(members, [3, 4, 5].map(|index| cluster.get_id(index)).into());
            assert!(
                mesh.log()
                    .read(|register| register.list_authors().is_empty())
            );
        }
    });
}
