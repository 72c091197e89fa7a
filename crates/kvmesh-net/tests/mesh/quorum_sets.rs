//! Histories in which a set is named, replaced or lost. See journal/quorum.md.

use std::ops::Range;
use std::time::Duration;

use kvmesh_core::identity::KeyPair;
use kvmesh_log::quorum::compute_write_size;
use kvmesh_log::templates::TemplateEdit;
use kvmesh_log::{Change, SetPhase};
use kvmesh_net::mesh::{ChangeError, Mesh, Operator};
use kvmesh_net::operator::{self, ChangeTarget, Request, fetch_snapshot};
use kvmesh_sim::{DiskFaults, LinkConfig, LinkFault, run_simulation};

use crate::cluster::{Cluster, has_template_text, sleep_seconds};
use crate::requests::{MAX_READ_WAIT, Response, expect_current_text, request_model};

async fn start_cluster(box_count: usize) -> Cluster {
    let cluster = Cluster::start(LinkConfig::flat(32), box_count).await;
    cluster.publish_template(0, "old").await.unwrap();
    sleep_seconds(30).await;
    cluster
}

async fn add_boxes(cluster: &mut Cluster, count: usize) {
    let indices = Vec::from_iter((cluster.meshes.len()..).take(count));
    cluster.start_boxes(&indices).await;
    sleep_seconds(60).await;
}

async fn can_read(mesh: &Mesh) -> bool {
    let result = mesh.log().read_quorum(Duration::from_secs(30), true).await;
    result.is_ok()
}

/// Signs an edit without a read, as `--without-quorum` does.
async fn force_publication(cluster: &Cluster, index: usize, text: &str) -> Result<(), ChangeError> {
    let (operator, mesh) = (&cluster.operator, &cluster.meshes[index]);
    let snapshot = fetch_snapshot(mesh).await?;
    let change = operator.sign_edit(&snapshot, "house", TemplateEdit::Publish(text.into()))?;
    operator.submit_change(mesh, &change, None).await.map(drop)
}

/// Reports that every probed box responds, as if their failures began just after the probes.
struct UnprobedTarget<'a>(&'a Mesh);

impl ChangeTarget for UnprobedTarget<'_> {
    async fn send_request(&self, request: Request) -> Result<operator::Response, ChangeError> {
        match request {
            Request::Probe(ids) => Ok(operator::Response::Boxes(ids)),
            request => self.0.send_request(request).await,
        }
    }
}

#[track_caller]
fn assert_unconfirmed(result: Result<(), ChangeError>) {
    assert!(
        matches!(result, Err(ChangeError::Unconfirmed(_))),
        "{result:?}"
    );
}

#[test]
fn read_repeats_with_the_set_that_a_response_reveals() {
    run_simulation(async {
        let mut cluster = start_cluster(22).await;
        let old_members = cluster.list_quorum_members();
        let mut others: Vec<_> = (0..22)
            .filter(|index| !old_members.contains(index))
            .collect();
        let reader = others.pop().unwrap();
        let (kept, replaced) = old_members.split_at(9);
        cluster.kill_boxes(&[replaced, &[reader]].concat());
        cluster
            .operator
            .update_quorum(&cluster.meshes[0])
            .await
            .unwrap();
        assert!(
            others
                .iter()
                .all(|index| cluster.list_quorum_members().contains(index))
        );
        sleep_seconds(30).await;

        // Twelve of the old set miss the edit.
        let (holders, outdated) = kept.split_at(3);
        cluster.kill_boxes(outdated);
        cluster.publish_template(0, "new").await.unwrap();
        cluster.kill_boxes(&[holders, &others].concat());
        cluster
            .start_boxes(&[replaced, outdated, &[reader]].concat())
            .await;
        assert!(!can_read(&cluster.meshes[reader]).await);
        cluster.start_boxes(&others[..2]).await;
        expect_current_text(&cluster.meshes[reader], "new").await;
    });
}

#[test]
fn new_set_needs_a_write_quorum_of_the_new_and_of_the_old_set() {
    run_simulation(async {
        let mut cluster = start_cluster(3).await;
        let set_error_share = |cluster: &Cluster, indices: Range<usize>, write_error_share| {
            for index in indices {
                let faults = DiskFaults {
                    write_error_share,
                    ..DiskFaults::default()
                };
                cluster.network.get_disk(index).set_faults(faults);
            }
        };
        set_error_share(&cluster, 3..12, 1.0);
        add_boxes(&mut cluster, 9).await;
        cluster
            .operator
            .update_quorum(&UnprobedTarget(&cluster.meshes[0]))
            .await
            .unwrap_err();
        assert_eq!(cluster.list_quorum_members(), [0, 1, 2]);

        set_error_share(&cluster, 3..12, 0.0);
        set_error_share(&cluster, 1..3, 1.0);
        cluster
            .operator
            .update_quorum(&UnprobedTarget(&cluster.meshes[0]))
            .await
            .unwrap_err();
        assert_eq!(cluster.meshes[0].log().get_active_sets().sets.len(), 2);
        assert_unconfirmed(force_publication(&cluster, 0, "new").await);

        // The next command finishes the reconfiguration.
        set_error_share(&cluster, 1..3, 0.0);
        cluster.publish_template(0, "newer").await.unwrap();
        let active = cluster.meshes[0].log().get_active_sets();
        assert_eq!(active.get_settled_set().unwrap().members.len(), 12);
        (0..12).for_each(|index| cluster.network.power_off_node(index));
        cluster.start_boxes(&Vec::from_iter(5..12)).await;
        expect_current_text(&cluster.meshes[11], "newer").await;
    });
}

#[test]
fn members_that_cannot_write_are_replaced_until_their_cards_work_again() {
    run_simulation(async {
        let cluster = start_cluster(22).await;
        let mut failing_indices = cluster.list_quorum_members();
        failing_indices.retain(|index| *index != 0);
        // One more than a write of 15 tolerates.
        failing_indices.truncate(7);
        for &index in &failing_indices {
            cluster.network.get_disk(index).set_faults(DiskFaults {
                write_error_share: 1.0,
                ..DiskFaults::default()
            });
            let text = format!("edit {index}");
            cluster.publish_template(0, &text).await.unwrap();
        }
        sleep_seconds(5).await;
        let office = &cluster.meshes[0];
        cluster.operator.update_quorum(office).await.unwrap();
        let members = cluster.list_quorum_members();
        assert_eq!(members.len(), 15);
        assert!(failing_indices.iter().all(|index| !members.contains(index)));

        let repaired_id = cluster.meshes[failing_indices[0]].local_id();
        assert_eq!(office.probe_boxes(&[repaired_id]).await, []);
        let disk = cluster.network.get_disk(failing_indices[0]);
        disk.set_faults(DiskFaults::default());
        sleep_seconds(35).await;
        assert_eq!(office.probe_boxes(&[repaired_id]).await, [repaired_id]);
    });
}

#[test]
fn concurrent_sets_both_count_until_a_command_replaces_them() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(8), 8).await;
        let other_computer = Operator::new(KeyPair::from_seed([2; 32]));
        cluster
            .network
            .apply_fault(&LinkFault::Partition(vec![0, 1, 2, 3]));
        cluster.publish_template(0, "old").await.unwrap();
        other_computer
            .update_quorum(&cluster.meshes[4])
            .await
            .unwrap();
        cluster.network.apply_fault(&LinkFault::Heal);
        let has_both_sets = |mesh: &Mesh| mesh.log().get_active_sets().sets.len() == 2;
        cluster.wait_until(0..8, 120, has_both_sets).await;
        sleep_seconds(1).await;
        for (stopped, reader) in [([0, 1], 4), ([4, 5], 0)] {
            cluster.kill_boxes(&stopped);
            assert!(!can_read(&cluster.meshes[reader]).await);
            cluster.start_boxes(&stopped).await;
        }
        cluster.publish_template(0, "new").await.unwrap();
        cluster.kill_boxes(&[0, 1]);
        expect_current_text(&cluster.meshes[4], "new").await;
        assert!(can_read(&cluster.meshes[4]).await);
    });
}

#[test]
fn boxes_that_join_do_not_replace_a_missing_quorum() {
    run_simulation(async {
        let mut cluster = start_cluster(5).await;
        cluster.kill_boxes(&[2, 3, 4]);
        add_boxes(&mut cluster, 4).await;
        assert_eq!(cluster.meshes[0].get_members().len(), 9);
        assert_unconfirmed(force_publication(&cluster, 0, "new").await);
        assert_eq!(cluster.list_quorum_members(), [0, 1, 2, 3, 4]);
    });
}

#[test]
fn holder_of_an_open_invitation_cannot_block_its_closure() {
    run_simulation(async {
        let mut cluster = start_cluster(5).await;
        cluster.close_invitation().await;
        cluster.invitation = cluster.operator.create_invitation([4; 32]);
        add_boxes(&mut cluster, 20).await;
        cluster.publish_template(0, "new").await.unwrap();
        let members = cluster.list_quorum_members();
        assert!(
            members.len() > 5 && compute_write_size(members.len()) <= 5,
            "{members:?}"
        );

        cluster.kill_boxes(&Vec::from_iter(5..25));
        let (operator, mesh) = (&cluster.operator, &cluster.meshes[0]);
        let view = operator.read_members(mesh).await.unwrap();
        let closure = operator.sign_selective_closure(&view, cluster.invitation.id(), |_| false);
        operator
            .submit_change(mesh, &closure.unwrap(), None)
            .await
            .unwrap();
        assert_eq!(cluster.list_quorum_members(), [0, 1, 2, 3, 4]);
    });
}

#[test]
fn any_three_of_four_boxes_read_and_write_after_an_update_has_seated_an_outsider() {
    for stopped_index in [1, 3] {
        run_simulation(async {
            let mut cluster = start_cluster(3).await;
            cluster.close_invitation().await;
            cluster.invitation = cluster.operator.create_invitation([4; 32]);
            add_boxes(&mut cluster, 1).await;
            cluster.kill_boxes(&[2]);
            let result = cluster.operator.update_quorum(&cluster.meshes[0]).await;
            result.unwrap();
            cluster.start_boxes(&[2]).await;
            sleep_seconds(10).await;
            cluster.kill_boxes(&[0, stopped_index]);
            cluster.start_boxes(&[0]).await;
            expect_current_text(&cluster.meshes[0], "old").await;
            cluster.publish_template(0, "new").await.unwrap();
        });
    }
}

#[test]
fn unconfirmed_revocations_do_not_shrink_the_set() {
    run_simulation(async {
        let mut cluster = start_cluster(5).await;
        add_boxes(&mut cluster, 1).await;
        cluster
            .network
            .apply_fault(&LinkFault::Partition(vec![2, 3, 4]));
        for index in [2, 3] {
            let change = cluster
                .operator
                .sign_revocation(cluster.get_id(index))
                .unwrap();
            assert_unconfirmed(cluster.meshes[0].submit_change(&change.encoded).await);
        }
        // The other side still reads, so this one must confirm nothing.
        assert!(can_read(&cluster.meshes[4]).await);
        assert_unconfirmed(force_publication(&cluster, 0, "new").await);
    });
}

#[test]
fn revocation_of_a_dead_box_of_two_leaves_a_working_set() {
    run_simulation(async {
        let cluster = start_cluster(2).await;
        cluster.kill_boxes(&[1]);
        let change = cluster
            .operator
            .sign_revocation(cluster.get_id(1))
            .unwrap()
            .into();
        let result = cluster
            .operator
            .submit_change(&cluster.meshes[0], &change, None)
            .await;
        assert_eq!(result.unwrap().quorum_error, None);
        cluster.publish_template(0, "new").await.unwrap();
    });
}

#[test]
fn blank_card_votes_only_after_a_read_quorum() {
    run_simulation(async {
        let mut cluster = start_cluster(5).await;
        cluster.kill_boxes(&[4]);
        cluster.publish_template(0, "new").await.unwrap();
        cluster.kill_boxes(&[0, 1, 2, 3]);
        for index in [2, 3] {
            cluster.network.get_disk(index).delete_files("records/");
        }
        // The blank cards learn the set and the old text, and keep those across a restart.
        for _ in 0..2 {
            cluster.kill_boxes(&[2, 3]);
            cluster.start_boxes(&[2, 3, 4]).await;
            cluster
                .wait_until([2, 3], 120, |mesh| has_template_text(mesh, "old"))
                .await;
            assert!(!can_read(&cluster.meshes[4]).await);
            cluster.kill_boxes(&[4]);
        }
        cluster.start_boxes(&[0, 1, 4]).await;
        cluster
            .wait_until([2, 3], 120, |mesh| mesh.log().is_voter())
            .await;
        cluster.kill_boxes(&[0, 1]);
        assert!(can_read(&cluster.meshes[4]).await);
        expect_current_text(&cluster.meshes[4], "new").await;
    });
}

#[test]
fn old_card_that_names_only_itself_is_not_current_at_once() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(6), 2).await;
        let (mesh, members) = (&cluster.meshes[1], vec![cluster.get_id(1)]);
        let set =
            cluster
                .operator
                .sign_set(kvmesh_log::ZoneId::FIRST, &members, SetPhase::Complete, &[]);
        mesh.send_request(Request::Transfer(members)).await.unwrap();
        let change = (&Change::from(set.unwrap())).into();
        mesh.send_request(Request::Submit { change, base: None })
            .await
            .unwrap();
        let disk = cluster.network.get_disk(1);
        let backup = disk.copy_files("");
        add_boxes(&mut cluster, 4).await;
        cluster.publish_template(0, "new").await.unwrap();

        cluster.kill_boxes(&[1]);
        disk.delete_files("");
        for (path, content) in backup {
            disk.set_file(&path, content);
        }
        cluster.network.apply_fault(&LinkFault::Partition(vec![1]));
        cluster.start_box(1).await;
        assert_eq!(
            request_model(&cluster.meshes[1], "house").await,
            Response::NotCurrent
        );
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster
            .wait_until([1], 120, |mesh| has_template_text(mesh, "new"))
            .await;
    });
}

#[test]
fn command_without_a_read_quorum_signs_nothing() {
    run_simulation(async {
        let cluster = start_cluster(7).await;
        cluster
            .network
            .apply_fault(&LinkFault::Partition(vec![4, 5, 6]));
        let result = cluster.publish_template(4, "outdated").await;
        assert!(
            matches!(result, Err(ChangeError::NoQuorum(_))),
            "{result:?}"
        );
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(120).await;
        assert!(
            cluster
                .meshes
                .iter()
                .all(|mesh| has_template_text(mesh, "old"))
        );
    });
}

#[test]
fn recovery_replaces_a_lost_quorum_and_returning_members_follow() {
    run_simulation(async {
        let mut cluster = start_cluster(7).await;
        cluster.kill_boxes(&[3, 4, 5, 6]);
        cluster.publish_template(0, "new").await.unwrap_err();
        cluster
            .operator
            .recover_quorum(&cluster.meshes[0])
            .await
            .unwrap();
        assert_eq!(cluster.list_quorum_members(), [0, 1, 2]);
        cluster.publish_template(0, "new").await.unwrap();
        cluster.start_boxes(&[3, 4, 5, 6]).await;
        cluster
            .wait_until(3..7, 60, |mesh| has_template_text(mesh, "new"))
            .await;
        cluster.publish_template(6, "newer").await.unwrap();
        assert_eq!(
            cluster.meshes[6]
                .log()
                .get_active_sets()
                .collect_members()
                .len(),
            7
        );
    });
}

#[test]
fn set_of_three_confirms_only_with_all_members_and_two_replace_the_third() {
    run_simulation(async {
        let mut cluster = start_cluster(3).await;
        add_boxes(&mut cluster, 1).await;
        cluster.kill_boxes(&[2]);
        let result = cluster.publish_template(0, "new").await;
        let Err(ChangeError::Unconfirmed(message)) = result else {
            panic!("result is {result:?}");
        };
        assert!(message.contains("`kvmesh quorum update`"), "{message}");
        let mesh = &cluster.meshes[0];
        cluster.operator.update_quorum(mesh).await.unwrap();
        assert_eq!(cluster.list_quorum_members(), [0, 1, 3]);
        cluster.publish_template(0, "newer").await.unwrap();
    });
}

#[test]
fn former_members_that_return_together_learn_of_the_recovery_in_their_first_read() {
    run_simulation(async {
        let mut cluster = start_cluster(5).await;
        add_boxes(&mut cluster, 3).await;
        let former_members = Vec::from_iter(0..5);
        cluster.kill_boxes(&former_members);
        let mesh = &cluster.meshes[5];
        cluster.operator.recover_quorum(mesh).await.unwrap();
        cluster.publish_template(5, "new").await.unwrap();
        sleep_seconds(600).await;
        cluster.start_boxes(&former_members).await;
        let meshes = cluster.meshes[..5].iter();
        futures::future::join_all(meshes.map(|mesh| expect_current_text(mesh, "new"))).await;
    });
}

#[test]
fn closure_replaces_the_dead_member_of_a_set_of_three() {
    run_simulation(async {
        let mut cluster = start_cluster(3).await;
        cluster.kill_boxes(&[2]);
        add_boxes(&mut cluster, 1).await;
        let (operator, mesh) = (&cluster.operator, &cluster.meshes[0]);
        let view = operator.read_members(mesh).await.unwrap();
        let closure = operator.sign_invitation_closure(&view, cluster.invitation.id());
        operator
            .submit_change(mesh, &closure.unwrap(), None)
            .await
            .unwrap();
        assert_eq!(cluster.list_quorum_members(), [0, 1, 3]);
    });
}

/// Replaces `quorum/set_of_three_misses_edit`, whose edit must be confirmed while a member is off.
#[test]
fn restored_card_in_a_set_of_three_hides_no_confirmed_edit() {
    for is_third_member_off in [true, false] {
        run_simulation(async {
            let mut cluster = start_cluster(3).await;
            add_boxes(&mut cluster, 3).await;
            let disk = cluster.network.get_disk(1);
            let old_files = disk.copy_files("records/");
            cluster.kill_boxes(&[2, 4, 5][usize::from(!is_third_member_off)..]);
            let is_confirmed = cluster.publish_template(0, "new").await.is_ok();
            assert!(is_confirmed || is_third_member_off);
            cluster.kill_boxes(&[0, 1, 2, 3]);
            disk.delete_files("records/");
            for (path, content) in old_files {
                disk.set_file(&path, content);
            }
            cluster.start_boxes(&[1, 2, 4, 5]).await;
            for mesh in &cluster.meshes[1..3] {
                let is_current = request_model(mesh, "house").await == Response::Current;
                let claims_all_edits = is_current || can_read(mesh).await;
                assert!(!(is_confirmed && claims_all_edits) || has_template_text(mesh, "new"));
            }
        });
    }
}

/// Returns a cluster whose members 0 to 4 and box 5 have missed a recovery and the edit "new".
async fn recover_without_six_boxes() -> Cluster {
    let mut cluster = start_cluster(5).await;
    add_boxes(&mut cluster, 4).await;
    cluster.kill_boxes(&[0, 1, 2, 3, 4, 5]);
    let mesh = &cluster.meshes[6];
    cluster.operator.recover_quorum(mesh).await.unwrap();
    cluster.publish_template(6, "new").await.unwrap();
    sleep_seconds(600).await;
    cluster
}

#[test]
fn box_that_returns_with_the_former_members_learns_of_the_recovery_in_its_first_read() {
    run_simulation(async {
        let mut cluster = recover_without_six_boxes().await;
        cluster.start_boxes(&[0, 1, 2, 3, 4, 5]).await;
        expect_current_text(&cluster.meshes[5], "new").await;
    });
}

/// Bug W1061. The members have already asked their witnesses after their start.
#[test]
fn box_that_resumes_with_the_former_members_learns_of_the_recovery_in_its_first_read() {
    run_simulation(async {
        let mut cluster = start_cluster(5).await;
        add_boxes(&mut cluster, 4).await;
        cluster.start_boxes(&[0, 1, 2, 3, 4, 5]).await;
        expect_current_text(&cluster.meshes[5], "old").await;
        let _tasks = Vec::from_iter((0..6).map(|index| {
            let detection = cluster.meshes[index].currency().detect_short_pauses();
            cluster.network.run_on_node(index, detection)
        }));
        sleep_seconds(60).await;
        (0..6).for_each(|index| cluster.network.pause_node(index));
        (cluster.network).apply_fault(&LinkFault::Partition((0..6).collect()));
        let mesh = &cluster.meshes[6];
        cluster.operator.recover_quorum(mesh).await.unwrap();
        cluster.publish_template(6, "new").await.unwrap();
        sleep_seconds(600).await;
        (0..6).for_each(|index| cluster.network.resume_node(index));
        // The first requests to the new members are lost.
        let heal_partition = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            cluster.network.apply_fault(&LinkFault::Heal);
        };
        tokio::join!(
            expect_current_text(&cluster.meshes[5], "new"),
            heal_partition
        );
    });
}

#[test]
fn former_and_new_members_that_start_together_do_not_wait_for_each_other() {
    run_simulation(async {
        let mut cluster = recover_without_six_boxes().await;
        cluster.start_boxes(&Vec::from_iter(0..9)).await;
        let wait = expect_current_text(&cluster.meshes[5], "new").await;
        assert!(wait < MAX_READ_WAIT, "wait is {wait:?}");
    });
}

#[test]
fn started_members_count_although_their_witnesses_are_silent() {
    run_simulation(async {
        let mut cluster = start_cluster(5).await;
        add_boxes(&mut cluster, 4).await;
        cluster.kill_boxes(&[6, 7, 8]);
        cluster.start_boxes(&[0, 1, 2, 3, 4, 5]).await;
        let wait = expect_current_text(&cluster.meshes[5], "old").await;
        assert!(wait < MAX_READ_WAIT, "wait is {wait:?}");
    });
}
