//! Relabelings of one box, against old disks and closures.

use kvmesh_core::digest::Fingerprint;
use kvmesh_log::legacy::import_closures;
use kvmesh_net::mesh::{Credentials, Invitation, Mesh, MeshConfig, load_view};
use kvmesh_sim::{LinkConfig, get_node_address, run_simulation};

use crate::cluster::{Cluster, create_key_pair, sleep_seconds};
use crate::roster::sign_old_closure;

/// The relabeled box, which is the last of the mesh.
const BOX_INDEX: usize = 3;
const UNIX_TIME_S: u64 = 1_800_000_000;

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(LinkConfig::flat(BOX_INDEX + 1), BOX_INDEX + 1).await;
    let credentials = Credentials::enrol(&cluster.invitation, create_key_pair(BOX_INDEX), "flat 3");
    credentials
        .save(&cluster.network.get_disk(BOX_INDEX))
        .await
        .unwrap();
    cluster.close_invitation().await;
    sleep_seconds(20).await;
    cluster
}

async fn relabel_box(cluster: &Cluster, invitation: &Invitation, label: &str, unix_time_s: u64) {
    cluster.network.kill_node(BOX_INDEX);
    let disk = cluster.network.get_disk(BOX_INDEX);
    let credentials = Credentials::load(&disk).await.unwrap().unwrap();
    let view = load_view(&disk, &credentials).await.unwrap();
    (credentials
        .relabel_box(&disk, &view, invitation, label, unix_time_s)
        .await)
        .unwrap();
}

/// Closes `invitation` without any box. Up to 0.6.0, no revocation accompanied the closure.
async fn expel_as_earlier_release(cluster: &Cluster, invitation: &Invitation) {
    let record = sign_old_closure(cluster, invitation.id(), &[], 1);
    let change = import_closures(&cluster.operator.public_key(), &[record]);
    cluster.meshes[0]
        .confirm_change(&change, None)
        .await
        .unwrap();
}

/// Starts the box with a new `model_index`, and asserts that all list that and `expected_label`.
async fn assert_label_after_start(cluster: &mut Cluster, model_index: u8, expected_label: &str) {
    let (platform, fingerprint) = (
        cluster.network.start_node(BOX_INDEX),
        Fingerprint([model_index; 32]),
    );
    let config = MeshConfig {
        credentials: Credentials::load(&*platform.disk).await.unwrap().unwrap(),
        join_addresses: vec![get_node_address(0)],
        fingerprint,
    };
    cluster.meshes[BOX_INDEX] = Mesh::start(&platform, config).await.unwrap();
    sleep_seconds(120).await;
    for mesh in &cluster.meshes {
        let member = mesh.get_member(&cluster.get_id(BOX_INDEX)).unwrap();
        assert_eq!(
            (&*member.label, member.fingerprint),
            (expected_label, fingerprint)
        );
    }
}

#[test]
fn no_restored_backup_undoes_a_later_relabeling() {
    run_simulation(async {
        let mut cluster = start_cluster().await;
        let disk = cluster.network.get_disk(BOX_INDEX);
        let first_backup = disk.copy_files("");
        relabel_box(&cluster, &cluster.invitation, "2A", UNIX_TIME_S).await;
        let unpublished_backup = disk.copy_files("");
        assert_label_after_start(&mut cluster, 1, "2A").await;
        // The clock was reset.
        relabel_box(&cluster, &cluster.invitation, "7C", 0).await;
        assert_label_after_start(&mut cluster, 2, "7C").await;
        for backup in [first_backup, unpublished_backup] {
            for (is_erased, prefix, model_index) in
                [(false, "", 3), (true, "identity/", 4), (true, "", 5)]
            {
                cluster.network.kill_node(BOX_INDEX);
                if is_erased {
                    disk.delete_files("");
                }
                for (path, content) in backup.iter().filter(|(path, _)| path.starts_with(prefix)) {
                    disk.set_file(path, content.clone());
                }
                assert_label_after_start(&mut cluster, model_index, "7C").await;
            }
        }
    });
}

#[test]
fn relabeling_on_an_old_disk_supersedes_those_that_it_lacks() {
    run_simulation(async {
        let mut cluster = start_cluster().await;
        let disk = cluster.network.get_disk(BOX_INDEX);
        let backup = disk.copy_files("");
        for (index, label) in (1..).zip(["2A", "3A"]) {
            cluster.network.kill_node(BOX_INDEX);
            disk.delete_files("");
            for (path, content) in &backup {
                disk.set_file(path, content.clone());
            }
            relabel_box(
                &cluster,
                &cluster.invitation,
                label,
                UNIX_TIME_S + u64::from(index),
            )
            .await;
            assert_label_after_start(&mut cluster, index, label).await;
            assert_eq!(cluster.meshes[BOX_INDEX].get_overridden_label(), None);
        }
    });
}

#[test]
fn box_returns_to_its_former_label_if_a_closure_omits_its_relabeling() {
    run_simulation(async {
        let mut cluster = start_cluster().await;
        let invitation = cluster.operator.create_invitation([4; 32]);
        let closure = (cluster.operator).sign_closure_with_boxes(invitation.id(), Vec::new());
        relabel_box(&cluster, &invitation, "2C", UNIX_TIME_S).await;
        cluster.meshes[0]
            .confirm_change(&closure.unwrap(), None)
            .await
            .unwrap();
        for model_index in [2, 3] {
            assert_label_after_start(&mut cluster, model_index, "flat 3").await;
            assert_eq!(
                cluster.meshes[BOX_INDEX].get_overridden_label().as_deref(),
                Some("2C")
            );
        }
    });
}

#[test]
fn expelled_box_does_not_return_with_its_former_certificate() {
    run_simulation(async {
        let mut cluster = start_cluster().await;
        let (invitation, id) = (
            cluster.operator.create_invitation([4; 32]),
            cluster.get_id(BOX_INDEX),
        );
        relabel_box(&cluster, &invitation, "stranger", UNIX_TIME_S).await;
        assert_label_after_start(&mut cluster, 1, "stranger").await;
        let (operator, mesh) = (&cluster.operator, &cluster.meshes[0]);
        let view = operator.read_members(mesh).await.unwrap();
        let closure = operator.sign_selective_closure(&view, invitation.id(), |_| false);
        mesh.confirm_change(&closure.unwrap(), None).await.unwrap();
        cluster.network.kill_node(BOX_INDEX);
        cluster.network.get_disk(BOX_INDEX).delete_files("");
        for index in [1, BOX_INDEX] {
            cluster.start_box(index).await;
            sleep_seconds(120).await;
            assert!(
                (cluster.meshes[..BOX_INDEX].iter()).all(|mesh| mesh.get_member(&id).is_none())
            );
        }
    });
}

#[test]
fn closure_of_an_earlier_release_readmits_no_relabeled_box() {
    run_simulation(async {
        let mut cluster = start_cluster().await;
        let invitation = cluster.operator.create_invitation([4; 32]);
        relabel_box(&cluster, &invitation, "stranger", UNIX_TIME_S).await;
        assert_label_after_start(&mut cluster, 1, "stranger").await;
        expel_as_earlier_release(&cluster, &invitation).await;
        relabel_box(&cluster, &cluster.invitation, "flat 3", UNIX_TIME_S + 1).await;
        let platform = cluster.network.start_node(BOX_INDEX);
        let config = MeshConfig {
            credentials: Credentials::load(&*platform.disk).await.unwrap().unwrap(),
            join_addresses: vec![get_node_address(0)],
            fingerprint: Fingerprint([1; 32]),
        };
        cluster.meshes[BOX_INDEX] = Mesh::start(&platform, config).await.unwrap();
        sleep_seconds(120).await;
        let member = cluster.meshes[0].get_member(&cluster.get_id(BOX_INDEX));
        assert!(member.is_none(), "the expelled box is a member");
    });
}

/// Expels the relabeled box as 0.6.0 did, and restarts the others after a compaction of their
/// records. Returns whether the box is listed after a start with its first certificate.
async fn is_readmitted_after_restarts(has_blank_box: bool) -> bool {
    let mut cluster = start_cluster().await;
    let invitation = cluster.operator.create_invitation([4; 32]);
    relabel_box(&cluster, &invitation, "stranger", UNIX_TIME_S).await;
    assert_label_after_start(&mut cluster, 1, "stranger").await;
    cluster.network.kill_node(BOX_INDEX);
    expel_as_earlier_release(&cluster, &invitation).await;
    for index in 0..40 {
        cluster
            .publish_template(0, &index.to_string())
            .await
            .unwrap();
    }
    for index in 0..=BOX_INDEX {
        cluster.network.kill_node(index);
        if index == BOX_INDEX || (index == 0 && has_blank_box) {
            cluster.network.get_disk(index).delete_files("");
        }
        cluster.start_box(index).await;
        sleep_seconds(120).await;
    }
    cluster.meshes[1]
        .get_member(&cluster.get_id(BOX_INDEX))
        .is_some()
}

#[test]
fn expulsion_by_an_earlier_release_outlasts_compactions_and_restarts() {
    assert!(!run_simulation(is_readmitted_after_restarts(false)));
}

#[test]
fn expulsion_by_an_earlier_release_holds_on_a_blank_box_after_a_command() {
    let is_readmitted = run_simulation(is_readmitted_after_restarts(true));
    assert!(!is_readmitted, "the expelled box is a member");
}

#[test]
fn box_that_is_relabeled_during_the_question_of_a_closure_stays_a_member() {
    run_simulation(async {
        let mut cluster = start_cluster().await;
        let (operator, mesh) = (cluster.operator.clone(), cluster.meshes[0].clone());
        let invitation = operator.create_invitation([4; 32]);
        let view = operator.read_members(&mesh).await.unwrap();
        relabel_box(&cluster, &invitation, "2C", UNIX_TIME_S).await;
        assert_label_after_start(&mut cluster, 1, "2C").await;
        let closure = operator.sign_invitation_closure(&view, invitation.id());
        mesh.confirm_change(&closure.unwrap(), None).await.unwrap();
        relabel_box(&cluster, &cluster.invitation, "2C", UNIX_TIME_S + 1).await;
        assert_label_after_start(&mut cluster, 2, "2C").await;
    });
}
