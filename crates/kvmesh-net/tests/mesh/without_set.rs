//! What boxes may claim before they know a quorum set, and what proves that a name is absent.

use std::time::Duration;

use kvmesh_log::currency::Currency;
use kvmesh_net::log::names::{NamedTemplate, NamingError};
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};

use crate::cluster::{Cluster, run_with_seeds, sleep_seconds};
use crate::delivery::start_idle_cluster;
use crate::requests::{Response, expect_current_text, request_model, time_request};

async fn start_cluster(seed: u64, box_count: usize) -> Cluster {
    let config = LinkConfig {
        seed,
        ..LinkConfig::flat(box_count)
    };
    let cluster = Cluster::start(config, box_count).await;
    sleep_seconds(60).await;
    cluster
}

/// Asserts that three boxes have saved a command, which only a set could confirm.
#[track_caller]
pub fn assert_saved_without_set<T: std::fmt::Debug>(result: Result<T, NamingError>) {
    let is_saved = matches!(&result, Err(NamingError::Unconfirmed(error))
        if error.is_without_set() && error.reached_count >= 3);
    assert!(is_saved, "result is {result:?}");
}

#[test]
fn boxes_that_missed_the_first_set_answer_soon_but_are_current_only_after_reading_it() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 9).await;
        let late_indices = [6, 7, 8];
        cluster.kill_boxes(&late_indices);
        cluster.publish_template(0, "text").await.unwrap();
        (cluster.network).apply_fault(&LinkFault::Partition(late_indices.into()));
        cluster.start_boxes(&late_indices).await;
        for index in late_indices {
            let (response, wait) = time_request(&cluster.meshes[index]).await;
            assert_eq!(response, Response::NotCurrent);
            assert!(wait < Duration::from_secs(15), "wait is {wait:?}");
        }
        cluster.network.apply_fault(&LinkFault::Heal);
        (cluster.wait_until(late_indices, 90, |mesh| mesh.currency().is_current())).await;
        expect_current_text(&cluster.meshes[8], "text").await;
    });
}

#[test]
fn restarted_boxes_that_missed_a_withdrawal_without_a_set_are_not_current() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 7).await;
        let names = cluster.meshes[6].names().clone();
        let template = NamedTemplate::new("key", "text").unwrap();
        assert_saved_without_set(names.name_template("key", "text", 1).await);
        sleep_seconds(10).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![4, 5, 6]));
        assert_saved_without_set(names.withdraw_template(template.name(), 2).await);
        cluster.start_boxes(&[0, 1, 2, 3]).await;
        for mesh in &cluster.meshes[..4] {
            let response = request_model(mesh, template.name()).await;
            assert_eq!(response, Response::NotCurrent);
        }
    });
}

#[test]
fn first_request_after_the_first_set_is_current() {
    run_with_seeds(async |seed| {
        let cluster = start_cluster(seed, 20).await;
        for mesh in &cluster.meshes {
            assert_eq!(mesh.currency().get_currency(), Currency::WithoutQuorumSet);
        }
        cluster.publish_template(0, "text").await.unwrap();
        sleep_seconds(2).await;
        for mesh in &cluster.meshes {
            let wait = expect_current_text(mesh, "text").await;
            assert!(wait < Duration::from_millis(500), "wait is {wait:?}");
        }
    });
}

#[test]
fn name_with_fewer_than_three_copies_is_confirmed_only_with_a_set() {
    for box_count in [1, 2] {
        run_simulation(async {
            let cluster = start_cluster(1, box_count).await;
            let mesh = &cluster.meshes[0];
            let result = mesh.names().name_template("soup", "text", 1).await;
            let Err(NamingError::Unconfirmed(error)) = result else {
                panic!("result is {result:?}");
            };
            let message = mesh.describe_missing_quorum(&error);
            assert!(message.contains("kvmesh quorum update"), "{message}");
            cluster.operator.update_quorum(mesh).await.unwrap();
            mesh.names().name_template("soup", "text", 2).await.unwrap();
        });
    }
}

/// Bug W871. The first set could consist of the three boxes that are off.
#[test]
fn withdrawal_with_three_copies_is_confirmed_only_with_a_set() {
    run_simulation(async {
        let cluster = start_cluster(1, 6).await;
        let names = cluster.meshes[0].names().clone();
        let name = NamedTemplate::new("key", "text").unwrap().name().to_owned();
        _ = names.name_template("key", "text", 1).await;
        sleep_seconds(10).await;
        cluster.kill_boxes(&[3, 4, 5]);
        let result = names.withdraw_template(&name, 2).await;
        let Err(NamingError::Unconfirmed(error)) = result else {
            panic!("result is {result:?}");
        };
        let message = cluster.meshes[0].describe_missing_quorum(&error);
        assert!(message.contains("kvmesh quorum update"), "{message}");
        cluster.name_quorum_set().await;
        names.withdraw_template(&name, 3).await.unwrap();
    });
}

#[test]
fn three_current_peers_do_not_prove_that_a_name_is_absent() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 10).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![6, 7, 8, 9]));
        let names = cluster.meshes[0].names();
        let template = names.name_template("soup", "text", 1).await.unwrap();
        let mesh = &cluster.meshes[9];
        let response = request_model(mesh, template.name()).await;
        assert_eq!(response, Response::NotCurrent);
        assert!(mesh.currency().is_current());
    });
}

#[test]
fn last_box_does_not_wait_for_a_revoked_join_address() {
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, 3).await;
        cluster.publish_template(2, "text").await.unwrap();
        for index in [1, 0] {
            cluster.revoke_box(2, index).await;
            cluster.network.kill_node(index);
            let mesh = &cluster.meshes[2];
            cluster.operator.update_quorum(mesh).await.unwrap();
        }
        cluster.start_box(2).await;
        let wait = expect_current_text(&cluster.meshes[2], "text").await;
        assert!(wait < Duration::from_secs(3), "wait is {wait:?}");
    });
}
