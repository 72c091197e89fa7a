//! Closures in the log: their import, the revocation gate, and a quorum of strangers.

use std::sync::Arc;

use kvmesh_core::codec::encode;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::roster;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::operator::fetch_snapshot;
use kvmesh_records::{
    Header, KnownMembers, Record, RecordKey, Topic, Urgency, commit_record_file, derive_slot,
    format_segment_path,
};
use kvmesh_sim::{LinkConfig, run_simulation};

use crate::cluster::{Cluster, has_template_text, sleep_seconds};

/// Returns a closure as releases up to 0.7.0 signed it.
pub fn sign_old_closure(
    cluster: &Cluster,
    invitation: PublicKey,
    ids: &[NodeId],
    version: u64,
) -> Arc<Record> {
    let signer = cluster.operator.public_key();
    let header = Header {
        key: RecordKey {
            topic: Topic::InvitationClosure,
            signer,
            slot: derive_slot(&invitation),
        },
        version,
        urgency: Urgency::Immediate,
    };
    let body = encode(&(invitation, ids)).into();
    Record::sign(&signer, cluster.operator.key_pair(), header, body).unwrap()
}

fn count_closures(mesh: &Mesh) -> usize {
    mesh.log()
        .read(|register| roster::iter_entries(register).count())
}

/// Every gate is closed until the boxes have equal closures, so the blob must pass it.
#[test]
fn old_closure_on_one_disk_is_imported_once_and_spreads_after_a_power_cut() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        sleep_seconds(30).await;
        let (invitation, ids) = (
            cluster.invitation.id(),
            [0, 1].map(|index| cluster.get_id(index)),
        );
        let copies = [1, 2].map(|version| sign_old_closure(&cluster, invitation, &ids, version));
        cluster.kill_boxes(&[0, 1, 2, 3]);
        let disk = cluster.network.get_disk(0);
        commit_record_file(&disk, &format_segment_path(100), &copies)
            .await
            .unwrap();
        for indices in [&[0, 1, 2][..], &[1]] {
            cluster.start_boxes(indices).await;
            let is_closed =
                |mesh: &Mesh| count_closures(mesh) == 1 && mesh.get_members().len() == 2;
            cluster.wait_until([0, 1], 10, is_closed).await;
            sleep_seconds(30).await;
            cluster.kill_boxes(indices);
        }
    });
}

#[test]
fn old_card_serves_no_text_to_a_box_that_a_missed_closure_expelled() {
    const STRANGER: usize = 4;
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(5), 5).await;
        sleep_seconds(30).await;
        cluster.kill_boxes(&[STRANGER]);
        cluster.publish_template(0, "secret").await.unwrap();
        cluster.kill_boxes(&[0]);
        let ids = (0..STRANGER).map(|index| cluster.get_id(index)).collect();
        let closure = cluster
            .operator
            .sign_closure_with_boxes(cluster.invitation.id(), ids);
        cluster.meshes[1]
            .confirm_change(&closure.unwrap(), None)
            .await
            .unwrap();

        // The comparisons pass, but not the closure itself.
        let closure_bytes = cluster.meshes[1].log().read(|register| {
            roster::iter_entries(register)
                .next()
                .unwrap()
                .encoded()
                .len()
        });
        cluster.network.set_packet_filter(move |packet| {
            packet.destination != 0
                || packet.source == STRANGER
                || packet.payload.len() < closure_bytes
        });
        cluster.start_boxes(&[0, STRANGER]).await;
        sleep_seconds(120).await;
        assert_eq!(count_closures(&cluster.meshes[0]), 0);
        assert!(!has_template_text(&cluster.meshes[STRANGER], "secret"));

        cluster.network.set_packet_filter(|_| true);
        cluster
            .wait_until([0], 60, |mesh| mesh.get_members().len() == STRANGER)
            .await;
        sleep_seconds(60).await;
        assert!(!has_template_text(&cluster.meshes[STRANGER], "secret"));
    });
}

/// Closes two invitations as 0.6.0 did, and starts the boxes `..3` on cards from before the last box
/// joined. Those get the closures but no record of that box, and all other boxes are off.
async fn start_three_boxes_without_the_last(box_count: usize) -> Cluster {
    let last_index = box_count - 1;
    let mut cluster = Cluster::start(LinkConfig::flat(box_count), last_index).await;
    sleep_seconds(30).await;
    let backups = [0, 1, 2].map(|index| cluster.network.get_disk(index).copy_files(""));
    cluster.start_box(last_index).await;
    sleep_seconds(60).await;
    let ids = Vec::from_iter((0..box_count).map(|index| cluster.get_id(index)));
    let other_invitation = cluster.operator.create_invitation([4; 32]);
    let closures = [
        sign_old_closure(&cluster, cluster.invitation.id(), &ids, 1),
        sign_old_closure(&cluster, other_invitation.id(), &[], 1),
    ];
    let view = fetch_snapshot(&cluster.meshes[0]).await.unwrap();
    cluster.kill_boxes(&Vec::from_iter(0..box_count));
    for (index, backup) in backups.into_iter().enumerate() {
        let disk = cluster.network.get_disk(index);
        disk.delete_files("");
        for (path, content) in backup {
            disk.set_file(&path, content);
        }
        let result = commit_record_file(&disk, &format_segment_path(100), &closures).await;
        result.unwrap();
    }
    cluster.start_boxes(&[0, 1, 2]).await;
    sleep_seconds(30).await;
    // In a larger mesh, the command runs on a computer that has seen no member.
    if box_count == 4 {
        let mut known_members = KnownMembers::default();
        known_members.update(&view.members_view);
        cluster.operator.known_members = known_members.into();
    }
    cluster
}

/// Bug L270. Among four boxes only the operator's computer knows the last, and among five only a
/// box that is off.
#[test]
fn review_of_old_closures_keeps_a_box_that_three_boxes_lack() {
    for box_count in [5, 4] {
        run_simulation(async move {
            let mut cluster = start_three_boxes_without_the_last(box_count).await;
            assert_eq!(cluster.meshes[0].get_members().len(), box_count - 1);
            cluster.publish_template(0, "first").await.unwrap();

            cluster.start_boxes(&Vec::from_iter(3..box_count)).await;
            sleep_seconds(120).await;
            cluster.publish_template(0, "second").await.unwrap();
            sleep_seconds(60).await;
            for mesh in &cluster.meshes {
                assert_eq!(mesh.get_members().len(), box_count);
                assert_eq!(count_closures(mesh), 4, "box_count is {box_count}");
            }
        });
    }
}

/// Bug L270. Neither the operator's computer nor a running box knows the last box.
#[test]
#[should_panic(expected = "the review has expelled the last box")]
fn known_issue_review_of_old_closures_keeps_a_box_that_nobody_lists() {
    run_simulation(async {
        let mut cluster = start_three_boxes_without_the_last(4).await;
        cluster.operator.known_members = Arc::default();
        cluster.publish_template(0, "first").await.unwrap();
        cluster.start_boxes(&[3]).await;
        sleep_seconds(120).await;
        let member = cluster.meshes[0].get_member(&cluster.get_id(3));
        assert!(member.is_some(), "the review has expelled the last box");
    });
}

/// Bug S161. With 7 strangers the others can still be read, and with 11 they cannot.
#[test]
fn first_closure_takes_the_quorum_from_strangers_that_block_it() {
    const BOX_COUNT: usize = 15;
    for honest_count in [8, 4] {
        run_simulation(async move {
            let cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
            cluster.publish_template(0, "old").await.unwrap();
            assert_eq!(cluster.list_quorum_members().len(), BOX_COUNT);
            cluster.kill_boxes(&Vec::from_iter(honest_count..BOX_COUNT));

            let (operator, mesh) = (&cluster.operator, &cluster.meshes[0]);
            let view = fetch_snapshot(mesh).await.unwrap().members_view;
            let honest_ids = Vec::from_iter((0..honest_count).map(|index| cluster.get_id(index)));
            let closure =
                operator.sign_selective_closure(&view, cluster.invitation.id(), |member| {
                    honest_ids.contains(&member.id)
                });
            let confirmation = operator.submit_change(mesh, &closure.unwrap(), None).await;
            assert_eq!(confirmation.unwrap().quorum_error, None);
            assert_eq!(
                cluster.list_quorum_members(),
                Vec::from_iter(0..honest_count)
            );
            assert!(has_template_text(&cluster.meshes[1], "old"));
            cluster.publish_template(1, "new").await.unwrap();
        });
    }
}
