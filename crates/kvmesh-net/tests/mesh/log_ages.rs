//! Boxes that are cut off together stop calling their templates current. Bug W403.

use std::time::Duration;

use futures::future::join_all;
use kvmesh_log::currency::MAX_LOG_AGE;
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};
use tokio::time::sleep;

use crate::cluster::{Cluster, has_template_text, run_with_seeds, sleep_seconds};
use crate::delivery::start_idle_cluster;
use crate::requests::{Response, request_model, time_request};

pub async fn expect_responses(
    cluster: &Cluster,
    indices: impl IntoIterator<Item = usize>,
    expected_response: Response,
    max_wait_s: u64,
) {
    for index in indices {
        let (response, wait) = time_request(&cluster.meshes[index]).await;
        assert_eq!(response, expected_response, "index is {index}");
        assert!(wait <= Duration::from_secs(max_wait_s), "wait is {wait:?}");
    }
}

#[test]
fn side_without_a_quorum_flags_its_text_without_a_wait_until_it_reconnects() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 8).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![5, 6, 7]));
        cluster.publish_template(0, "new").await.unwrap();
        sleep(MAX_LOG_AGE).await;
        expect_responses(&cluster, 5..8, Response::NotCurrent, 0).await;
        expect_responses(&cluster, 0..5, Response::Current, 0).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        let is_current = |mesh: &kvmesh_net::mesh::Mesh| mesh.currency().are_templates_current();
        cluster.wait_until(5..8, 90, is_current).await;
        assert!((cluster.meshes.iter()).all(|mesh| has_template_text(mesh, "new")));
    });
}

/// Returns the highest age of any box in half an hour, with an edit every `edit_interval_s`.
async fn measure_max_age_s(box_count: usize, loss: f64, edit_interval_s: u64) -> u16 {
    let config = LinkConfig {
        loss,
        ..LinkConfig::flat(box_count)
    };
    let cluster = Cluster::start(config, box_count).await;
    cluster.set_nearby_groups(10);
    cluster.publish_template(0, "old").await.unwrap();
    sleep_seconds(60 + 2 * box_count as u64).await;
    let mut max_age_s = 0;
    for time_s in (0..1800).step_by(10) {
        if time_s % edit_interval_s == 0 {
            (cluster.publish_template(0, &time_s.to_string()).await).unwrap();
        }
        sleep_seconds(10).await;
        for (index, mesh) in cluster.meshes.iter().enumerate() {
            let currency = mesh.currency();
            assert!(currency.are_templates_current(), "index is {index}");
            max_age_s = max_age_s.max(currency.get_ages().zone_age_s.unwrap());
        }
    }
    max_age_s
}

#[test]
fn ages_of_a_connected_mesh_stay_below_half_of_the_limit() {
    for (box_count, loss) in [(1, 0.0), (2, 0.0), (3, 0.1), (40, 0.1)] {
        run_simulation(async {
            let max_age_s = measure_max_age_s(box_count, loss, 300).await;
            assert!(
                2 * u64::from(max_age_s) < MAX_LOG_AGE.as_secs(),
                "max_age_s is {max_age_s} among {box_count} boxes"
            );
        });
    }
}

/// Real neighborhoods overlap. Here only the ring connects the groups of ten.
#[test]
#[ignore = "takes minutes"]
fn no_log_of_a_large_connected_mesh_expires() {
    run_simulation(async {
        println!("max_age_s is {}", measure_max_age_s(600, 0.02, 600).await);
    });
}

/// Bug W870. The box 1 could have an old card that lacks its handover with the box 2.
#[test]
fn two_members_of_three_flag_their_text_only_after_one_has_restarted() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 3).await;
        cluster.kill_boxes(&[2]);
        sleep(2 * MAX_LOG_AGE).await;
        cluster.start_box(3).await;
        sleep_seconds(30).await;
        expect_responses(&cluster, [0, 1, 3], Response::Current, 1).await;
        let absent_response = request_model(&cluster.meshes[0], "absent").await;
        assert_eq!(absent_response, Response::Current);

        cluster.start_box(1).await;
        expect_responses(&cluster, [1], Response::NotCurrent, 2).await;
        expect_responses(&cluster, [1], Response::NotCurrent, 0).await;
        let absent_response = request_model(&cluster.meshes[0], "absent").await;
        assert_eq!(absent_response, Response::NotCurrent);
        assert!(cluster.meshes[1].currency().is_current(), "rollouts wait");

        sleep_seconds(600).await;
        cluster.start_box(2).await;
        sleep_seconds(60).await;
        expect_responses(&cluster, 0..4, Response::Current, 0).await;
    });
}

/// Bug P941.
#[test]
fn boxes_with_sharing_off_prove_each_absence_with_few_packets() {
    const BOX_COUNT: usize = 60;
    run_simulation(async {
        let cluster = start_idle_cluster(1, BOX_COUNT).await;
        let members = cluster.list_quorum_members();
        let first_member = (members.iter()).min_by_key(|index| cluster.get_id(**index));
        let first_member = *first_member.unwrap();
        let mut indices = Vec::from_iter(BOX_COUNT / 2..BOX_COUNT);
        indices.retain(|index| *index != first_member);
        let measure_packet_rate = async || {
            cluster.take_packet_count();
            sleep_seconds(300).await;
            cluster.take_packet_count() as f64 / 300.0
        };
        let idle_rate = measure_packet_rate().await;
        for index in &indices {
            cluster.meshes[*index].currency().enable_eager_reads();
        }
        let added_rate = measure_packet_rate().await - idle_rate;
        println!("idle_rate is {idle_rate}, added_rate is {added_rate}");
        assert!(
            added_rate < 0.6 * indices.len() as f64,
            "added_rate is {added_rate}"
        );
        for has_dead_member in [false, true] {
            if has_dead_member {
                cluster.kill_boxes(&[first_member]);
                sleep_seconds(30).await;
            }
            let request_names = indices.iter().map(async |index| {
                sleep_seconds(*index as u64).await;
                for _ in 0..10 {
                    let response = request_model(&cluster.meshes[*index], "absent").await;
                    assert_eq!(response, Response::Current, "index is {index}");
                }
            });
            join_all(request_names).await;
        }
    });
}
