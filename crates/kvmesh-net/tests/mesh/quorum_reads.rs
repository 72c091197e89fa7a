//! Histories in which a simpler rule than the quorum read inserts a replaced text, or waits in vain.
//! journal/quorum-reads.md lists them.

use std::time::Duration;

use futures::future::join_all;
use kvmesh_log::currency::{Currency, START_TIMEOUT};
use kvmesh_sim::{LinkFault, run_simulation};

use crate::cluster::{Cluster, has_template_text, run_with_seeds, sleep_seconds};
use crate::delivery::start_idle_cluster;
use crate::requests::{MAX_READ_WAIT, Response, expect_current_text, request_model, time_request};

/// Starts the boxes `early_indices`, and all others 25 s later. Each early box gets a request.
async fn expect_wait_for_late_boxes(cluster: &mut Cluster, early_indices: &[usize]) {
    let (early, late): (Vec<_>, Vec<_>) =
        (0..cluster.meshes.len()).partition(|index| early_indices.contains(index));
    cluster.kill_boxes(&late);
    cluster.start_boxes(&early).await;
    let meshes = Vec::from_iter(early.iter().map(|index| cluster.meshes[*index].clone()));
    let requests = meshes.iter().map(|mesh| expect_current_text(mesh, "new"));
    let start_late_boxes = async {
        sleep_seconds(25).await;
        cluster.start_boxes(&late).await;
    };
    for wait in tokio::join!(join_all(requests), start_late_boxes).0 {
        assert!((25..30).contains(&wait.as_secs()), "wait is {wait:?}");
    }
}

/// Confirms "new" while the last two of six boxes are off, and restores the cards of `indices`.
async fn restore_cards_after_an_edit(seed: u64, indices: &[usize]) -> Cluster {
    let cluster = start_idle_cluster(seed, 6).await;
    let disks = Vec::from_iter(indices.iter().map(|index| cluster.network.get_disk(*index)));
    let cards = Vec::from_iter(disks.iter().map(|disk| disk.copy_files("records/")));
    cluster.kill_boxes(&[4, 5]);
    cluster.publish_template(0, "new").await.unwrap();
    cluster.kill_boxes(indices);
    for (disk, files) in disks.iter().zip(cards) {
        disk.delete_files("records/");
        for (path, content) in files {
            disk.set_file(&path, content);
        }
    }
    cluster
}

#[test]
fn boxes_that_missed_a_join_and_an_edit_wait_for_the_holders() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 7).await;
        cluster.kill_boxes(&[5, 6]);
        cluster.start_box(7).await;
        sleep_seconds(30).await;
        cluster.publish_template(7, "new").await.unwrap();
        expect_wait_for_late_boxes(&mut cluster, &[5, 6]).await;
    });
}

#[test]
fn holder_with_a_restored_card_does_not_end_the_wait() {
    run_with_seeds(async |seed| {
        let mut cluster = restore_cards_after_an_edit(seed, &[3]).await;
        expect_wait_for_late_boxes(&mut cluster, &[3, 4, 5]).await;
    });
}

#[test]
fn holder_with_a_blank_card_does_not_complete_a_read_quorum() {
    run_with_seeds(async |seed| {
        let mut cluster = restore_cards_after_an_edit(seed, &[3]).await;
        cluster.network.kill_node(2);
        cluster.network.get_disk(2).delete_files("records/");
        expect_wait_for_late_boxes(&mut cluster, &[2, 3, 4, 5]).await;
    });
}

#[test]
fn read_quorum_of_outdated_boxes_waits_a_round_trip_for_slower_holders() {
    run_with_seeds(async |seed| {
        let mut cluster = restore_cards_after_an_edit(seed, &[2, 3]).await;
        cluster.network.apply_fault(&LinkFault::Degrade {
            nodes: vec![0, 1],
            mbps: 0.3,
            loss: 0.0,
            corruption: 0.0,
        });
        // The holders can deliver the edit only to the box that reads.
        cluster.network.set_packet_filter(|packet| {
            let ends = [packet.source, packet.destination];
            ends.contains(&5) || (ends[0] < 2) == (ends[1] < 2)
        });
        cluster.start_boxes(&[2, 3, 4, 5]).await;
        expect_current_text(&cluster.meshes[5], "new").await;
    });
}

#[test]
fn two_current_peers_behind_a_failed_uplink_do_not_end_the_wait() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 8).await;
        cluster
            .network
            .apply_fault(&LinkFault::Partition(vec![5, 6, 7]));
        cluster.publish_template(0, "new").await.unwrap();
        cluster.start_box(7).await;
        cluster.set_nearby_groups(10);
        assert!(
            cluster.meshes[5..7]
                .iter()
                .all(|mesh| mesh.currency().is_current())
        );
        let connect = async {
            sleep_seconds(20).await;
            cluster.network.apply_fault(&LinkFault::Heal);
        };
        let wait = tokio::join!(expect_current_text(&cluster.meshes[7], "new"), connect).0;
        assert!(wait < Duration::from_secs(30), "wait is {wait:?}");
    });
}

#[test]
fn three_current_peers_end_the_wait_but_do_not_make_the_box_current() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 10).await;
        cluster.network.kill_node(9);
        cluster.publish_template(0, "new").await.unwrap();
        sleep_seconds(5).await;
        cluster.kill_boxes(&[0, 1, 2, 6, 7, 8]);
        cluster.start_box(9).await;
        cluster.set_nearby_groups(10);
        for expected_wait_s in [2, 0] {
            let (response, wait) = time_request(&cluster.meshes[9]).await;
            assert_eq!(
                (response, wait.as_secs()),
                (Response::NotCurrent, expected_wait_s)
            );
            assert!(has_template_text(&cluster.meshes[9], "new"));
        }
        cluster.start_boxes(&[0, 1]).await;
        cluster
            .wait_until([9], 30, |mesh| mesh.currency().is_current())
            .await;
    });
}

#[test]
fn peers_that_have_been_current_for_less_than_a_minute_do_not_end_the_wait() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 10).await;
        cluster.start_boxes(&[3, 4, 5]).await;
        join_all(
            cluster.meshes[3..6]
                .iter()
                .map(|mesh| expect_current_text(mesh, "old")),
        )
        .await;
        cluster.kill_boxes(&[0, 1, 2, 6, 7, 8]);
        sleep_seconds(20).await;
        cluster.start_box(9).await;
        cluster.set_nearby_groups(10);
        let (response, wait) = time_request(&cluster.meshes[9]).await;
        assert_eq!(response, Response::NotCurrent);
        assert!((41..48).contains(&wait.as_secs()), "wait is {wait:?}");
    });
}

/// A documented limit: the status tells of the last read, and is no lease.
#[test]
fn island_that_hears_itself_stays_current_until_a_box_restarts() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 8).await;
        cluster
            .network
            .apply_fault(&LinkFault::Partition(vec![5, 6, 7]));
        cluster.publish_template(0, "new").await.unwrap();
        sleep_seconds(600).await;
        assert_eq!(
            expect_current_text(&cluster.meshes[6], "old").await,
            Duration::ZERO
        );
        cluster.start_box(6).await;
        let expected = (Response::NotCurrent, START_TIMEOUT);
        assert_eq!(time_request(&cluster.meshes[6]).await, expected);
    });
}

/// Bug P427.
#[test]
fn later_requests_of_an_outage_wait_briefly_and_still_notice_its_end() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 6).await;
        let mesh = &cluster.meshes[5];
        cluster.network.apply_fault(&LinkFault::Partition(vec![5]));
        cluster.publish_template(0, "new").await.unwrap();
        for (delay_s, expected_wait_ms) in [(60, 1800), (3, 500), (100, 500)] {
            sleep_seconds(delay_s).await;
            let expected = (
                Response::NotCurrent,
                Duration::from_millis(expected_wait_ms),
            );
            assert_eq!(time_request(mesh).await, expected);
        }
        sleep_seconds(2).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        expect_current_text(mesh, "new").await;
    });
}

#[test]
fn pause_and_outage_clear_the_status_of_a_quorum_member() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 6).await;
        let mesh = &cluster.meshes[5];
        cluster.network.apply_fault(&LinkFault::Partition(vec![5]));
        cluster
            .wait_until([5], 40, |mesh| !mesh.currency().is_current())
            .await;
        assert_eq!(mesh.currency().get_currency(), Currency::AfterOutage);
        cluster.network.apply_fault(&LinkFault::Heal);
        expect_current_text(mesh, "old").await;

        cluster.network.pause_node(5);
        cluster.publish_template(0, "new").await.unwrap();
        sleep_seconds(600).await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![5]));
        cluster.network.resume_node(5);
        sleep_seconds(10).await;
        assert_eq!(mesh.currency().get_currency(), Currency::Resumed);
        let (response, wait) = time_request(mesh).await;
        assert_eq!(
            (response, wait.as_secs_f64().round()),
            (Response::NotCurrent, 50.0)
        );
    });
}

#[test]
fn members_that_stay_off_after_a_power_cut_delay_no_request() {
    for (box_count, dead_count) in [(12, 3), (40, 3), (40, 7)] {
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, box_count).await;
            let dead_indices = cluster.list_quorum_members()[..dead_count].to_vec();
            let mut indices = Vec::from_iter(0..box_count);
            cluster.kill_boxes(&indices);
            indices.retain(|index| !dead_indices.contains(index));
            cluster.start_boxes(&indices).await;
            for index in indices {
                let wait = expect_current_text(&cluster.meshes[index], "old").await;
                assert!(wait < Duration::from_millis(500), "wait is {wait:?}");
            }
        });
    }
}

#[test]
fn request_during_an_outage_waits_for_one_read() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 8).await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![7]));
        let mut responses = Vec::new();
        for _ in 0..20 {
            sleep_seconds(5).await;
            let (response, wait) = time_request(&cluster.meshes[7]).await;
            assert!(wait <= MAX_READ_WAIT, "wait is {wait:?}");
            responses.push(response);
        }
        assert_eq!(responses[8..], [Response::NotCurrent; 12]);
    });
}

#[test]
fn box_that_missed_an_unrelated_name_and_reaches_one_peer_answers() {
    run_simulation(async {
        let mut cluster = start_idle_cluster(1, 5).await;
        cluster.network.kill_node(4);
        cluster.meshes[0]
            .names()
            .name_template("soup", "text", 0)
            .await
            .unwrap();
        cluster.kill_boxes(&[1, 2, 3]);
        cluster.start_boxes(&[0, 4]).await;
        let response = request_model(&cluster.meshes[4], "house").await;
        assert_eq!(response, Response::NotCurrent);
        for _ in 0..10 {
            let expected = (Response::NotCurrent, Duration::ZERO);
            assert_eq!(time_request(&cluster.meshes[4]).await, expected);
            sleep_seconds(45).await;
        }
    });
}

#[test]
fn boxes_without_requests_become_current_within_minutes() {
    run_simulation(async {
        let mut cluster = start_idle_cluster(1, 100).await;
        cluster.start_boxes(&Vec::from_iter(0..100)).await;
        cluster
            .wait_until(0..100, 130, |mesh| mesh.currency().is_current())
            .await;
    });
}

#[test]
fn names_that_a_read_has_found_are_listed_with_their_texts() {
    run_simulation(async {
        let mut cluster = start_idle_cluster(1, 6).await;
        cluster.kill_boxes(&[5]);
        let text = crate::cluster::create_random_text(20_000);
        let names = cluster.meshes[0].names();
        names.name_template("recipes", &text, 1).await.unwrap();
        cluster.start_box(5).await;
        let mesh = &cluster.meshes[5];
        assert_eq!(request_model(mesh, "house").await, Response::Current);
        mesh.wait_for_arriving_texts().await;
        assert_eq!(mesh.names().list_names().len(), 1);
    });
}

#[test]
fn unknown_name_is_not_denied_by_a_box_that_has_yet_to_notice_its_outage() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 8).await;
        let mesh = &cluster.meshes[7];
        assert_eq!(request_model(mesh, "absent").await, Response::Current);
        cluster
            .network
            .apply_fault(&LinkFault::OneWayPartition(vec![7]));
        assert_eq!(request_model(mesh, "absent").await, Response::NotCurrent);
        assert!(mesh.currency().is_current(), "the outage was noticed");
    });
}

#[test]
fn box_that_has_never_joined_confirms_no_revocation_alone() {
    run_simulation(async {
        let mut cluster = start_idle_cluster(1, 4).await;
        cluster.network.apply_fault(&LinkFault::Partition(vec![4]));
        cluster.start_box(4).await;
        let change = cluster.operator.sign_revocation(cluster.get_id(3)).unwrap();
        for _ in 0..2 {
            assert!(
                cluster.meshes[4]
                    .submit_change(&change.encoded)
                    .await
                    .is_err()
            );
        }
    });
}

/// The join address still identifies itself to a revoked box, so each of its joins lasts long.
#[test]
fn box_that_is_cut_off_during_a_join_notices_the_outage() {
    for delay_s in 0..12 {
        run_simulation(async {
            let mut cluster = Cluster::start(kvmesh_sim::LinkConfig::flat(7), 7).await;
            cluster.publish_template(0, "text").await.unwrap();
            let indices = Vec::from_iter(0..7);
            cluster.kill_boxes(&indices);
            cluster.start_boxes(&indices).await;
            expect_current_text(&cluster.meshes[3], "text").await;
            sleep_seconds(delay_s).await;
            cluster.revoke_box(0, 3).await;
            sleep_seconds(50).await;
            assert!(
                !cluster.meshes[3].currency().is_current(),
                "delay of {delay_s} s"
            );
        });
    }
}
