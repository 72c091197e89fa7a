//! Which template a request gets after a start or a pause, how long it waits, and what that costs.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::create_random_text;
use crate::cluster::{Cluster, has_template_text, run_with_seeds, sleep_seconds};
use crate::requests::{MAX_READ_WAIT, Response, expect_current_text, request_model, time_request};
use crate::scale::{list_nearest_peers, set_nearest_peers};

/// Every box has the text "old" on flash, and has run for `running_time_s`.
async fn start_cluster(seed: u64, box_count: usize, running_time_s: u64) -> Cluster {
    let config = LinkConfig {
        seed,
        ..LinkConfig::flat(box_count)
    };
    let cluster = Cluster::start(config, box_count).await;
    cluster.publish_template(0, "old").await.unwrap();
    sleep_seconds(running_time_s).await;
    cluster
}

/// Too long for a push, so that a box must download it.
fn create_new_text() -> String {
    create_random_text(4000)
}

/// Sends a request to each box of `indices` at once. Returns the longest wait.
async fn expect_new_text(cluster: &Cluster, indices: impl IntoIterator<Item = usize>) -> Duration {
    let text = create_new_text();
    let requests = indices
        .into_iter()
        .map(|index| expect_current_text(&cluster.meshes[index], &text));
    let wait = join_all(requests).await.into_iter().max().unwrap();
    println!("the longest wait is {wait:?}");
    wait
}

#[test]
fn boxes_that_restart_together_get_the_template_that_they_missed() {
    // Of 30 or 60 boxes, nine are a write quorum.
    for (box_count, restarted_count, running_time_s, max_wait_ms) in [
        (30, 1, 120, 500),
        (30, 21, 120, 5000),
        (30, 21, 15, 5000),
        (60, 51, 120, 7000),
    ] {
        run_with_seeds(async |seed| {
            let mut cluster = start_cluster(seed, box_count, running_time_s).await;
            let (holders, mut restarted_indices) = cluster.split_write_quorum();
            restarted_indices.truncate(restarted_count);
            cluster.kill_boxes(&restarted_indices);
            cluster
                .publish_template(holders[0], &create_new_text())
                .await
                .unwrap();
            cluster.start_boxes(&restarted_indices).await;
            cluster.set_nearby_groups(10);
            let wait = expect_new_text(&cluster, restarted_indices).await;
            assert!(wait.as_millis() < max_wait_ms, "wait is {wait:?}");
        });
    }
}

#[test]
fn power_cut_right_after_a_confirmation_resolves_with_linear_traffic() {
    for box_count in [30, 200] {
        run_with_seeds(async |seed| {
            let mut cluster = start_cluster(seed, box_count, 120).await;
            // Only a write quorum can download the text.
            let (holders, _) = cluster.split_write_quorum();
            let (publisher, holder_count) = (holders[0], holders.len());
            cluster.network.set_packet_filter(move |packet| {
                holders.contains(&packet.destination) || packet.payload.len() < 1000
            });
            cluster
                .publish_template(publisher, &create_new_text())
                .await
                .unwrap();
            sleep_seconds(30).await;
            (0..box_count).for_each(|index| cluster.network.power_off_node(index));
            cluster.network.set_packet_filter(|_| true);
            cluster.network.take_counters();
            for index in 0..box_count {
                cluster.start_box(index).await;
            }
            let holders =
                (cluster.meshes.iter()).filter(|mesh| has_template_text(mesh, &create_new_text()));
            assert_eq!(holders.count(), holder_count);
            cluster.set_nearby_groups(10);
            let wait = expect_new_text(&cluster, 0..box_count).await;
            assert!(wait < Duration::from_secs(10), "wait is {wait:?}");
            let packets_per_box =
                cluster.network.take_counters().count_packets() / box_count as u64;
            println!("packets_per_box is {packets_per_box}");
            assert!(packets_per_box < 150);
        });
    }
}

#[test]
fn resumed_box_gets_the_template_that_it_missed() {
    const PAUSED: usize = 5;
    for pause_s in [1, 6, 20, 600] {
        run_with_seeds(async |seed| {
            let mut cluster = start_cluster(seed, 8, 30).await;
            cluster.network.kill_node(PAUSED);
            let platform = cluster.network.start_node(PAUSED);
            let mesh = (cluster.start_on_platform(&platform, PAUSED, &cluster.invitation)).await;
            platform.spawn(mesh.currency().detect_short_pauses());
            cluster.meshes[PAUSED] = mesh;
            sleep_seconds(120).await;
            cluster.network.pause_node(PAUSED);
            (cluster.publish_template(0, &create_new_text()).await).unwrap();
            sleep_seconds(pause_s).await;
            cluster.network.resume_node(PAUSED);
            let wait = expect_new_text(&cluster, [PAUSED]).await;
            assert!(wait < Duration::from_secs(1), "wait is {wait:?}");
        });
    }
}

#[test]
fn isolated_box_waits_a_minute_once_and_checks_again_when_it_hears_a_member() {
    const ISOLATED: usize = 2;
    for box_count in [4, 30, 200] {
        run_simulation(async {
            let mut cluster = start_cluster(1, box_count, 120).await;
            cluster.network.kill_node(ISOLATED);
            (cluster.publish_template(0, &create_new_text()).await).unwrap();
            (cluster.network).apply_fault(&LinkFault::Partition(vec![ISOLATED]));
            cluster.start_box(ISOLATED).await;
            for max_wait in [Duration::from_secs(60), MAX_READ_WAIT] {
                let (response, wait) = time_request(&cluster.meshes[ISOLATED]).await;
                assert_eq!(response, Response::NotCurrent);
                assert!(wait <= max_wait, "wait is {wait:?}");
            }
            assert!(cluster.meshes[ISOLATED].is_isolated());
            sleep(Duration::from_millis(100)).await;
            cluster.network.apply_fault(&LinkFault::Heal);
            assert!(cluster.meshes[0].ping_peer(cluster.get_id(ISOLATED)).await);
            expect_new_text(&cluster, [ISOLATED]).await;
            assert!(!cluster.meshes[ISOLATED].is_isolated());
        });
    }
}

#[test]
fn running_box_neither_waits_nor_sends() {
    run_simulation(async {
        let cluster = start_cluster(1, 8, 120).await;
        cluster.take_packet_count();
        let start_time = Instant::now();
        join_all(
            cluster
                .meshes
                .iter()
                .map(|mesh| expect_current_text(mesh, "old")),
        )
        .await;
        assert_eq!(start_time.elapsed(), Duration::ZERO);
        sleep_seconds(1).await;
        assert_eq!(cluster.take_packet_count(), 0);
    });
}

/// An outage of all but `running_count` boxes, in a building of 600.
#[derive(Clone, Copy, Debug)]
struct Outage {
    seed: u64,
    running_count: usize,
    /// The boxes that get a request at the instant of their start.
    request_count: usize,
    /// The starts are spread evenly over this time.
    start_period_s: u32,
    /// The boxes that do not start again.
    dead_count: usize,
}

/// Returns the number of requests that get the old text, and the longest wait.
fn measure_outage(outage: Outage) -> (usize, Duration) {
    const BOX_COUNT: usize = 600;
    run_simulation(async {
        let config = LinkConfig {
            seed: outage.seed,
            ..LinkConfig::building(BOX_COUNT)
        };
        let mut cluster = Cluster::start(config, BOX_COUNT).await;
        set_nearest_peers(&cluster);
        sleep_seconds(120).await;
        cluster.publish_template(0, "old").await.unwrap();
        sleep_seconds(30).await;
        let (holders, other_indices) = cluster.split_write_quorum();
        let mut restarted_indices = [holders, other_indices].concat();
        // With no running box, only a write quorum and a few others get the text.
        cluster.kill_boxes(&restarted_indices[outage.running_count.max(20)..]);
        cluster
            .publish_template(restarted_indices[0], &create_new_text())
            .await
            .unwrap();
        restarted_indices.drain(..outage.running_count);
        (restarted_indices.iter()).for_each(|index| cluster.network.kill_node(*index));
        restarted_indices.shuffle(&mut StdRng::seed_from_u64(outage.seed));
        restarted_indices.truncate(restarted_indices.len() - outage.dead_count);
        let start_interval =
            Duration::from_secs(outage.start_period_s.into()) / restarted_indices.len() as u32;
        cluster.network.take_counters();
        let (first_start_time, mut requests) = (Instant::now(), Vec::new());
        for (start_index, index) in (0..).zip(restarted_indices) {
            sleep_until(first_start_time + start_interval * start_index).await;
            cluster.start_box(index).await;
            let (mesh, start_time) = (cluster.meshes[index].clone(), Instant::now());
            mesh.set_nearby_peers(list_nearest_peers(&cluster, index));
            if requests.len() < outage.request_count {
                requests.push(tokio::spawn(async move {
                    request_model(&mesh, "house").await;
                    (
                        start_time.elapsed(),
                        has_template_text(&mesh, &create_new_text()),
                    )
                }));
            }
        }
        let mut results = try_join_all(requests).await.unwrap();
        sleep_until(first_start_time + Duration::from_secs(61)).await;
        results.sort();
        let stale_count = results.iter().filter(|(_, has_text)| !has_text).count();
        let (max_wait, _) = results.last().copied().unwrap_or_default();
        println!(
            "{outage:?}: {stale_count} stale, median {:.1?}, maximum {max_wait:.1?}, {} packets",
            results
                .get(results.len() / 2)
                .copied()
                .unwrap_or_default()
                .0,
            cluster.network.take_counters().count_packets()
        );
        (stale_count, max_wait)
    })
}

#[test]
#[ignore = "takes minutes"]
fn requests_to_all_boxes_of_a_building_after_a_power_cut_get_the_new_text() {
    let (stale_count, max_wait) = measure_outage(Outage {
        seed: 1,
        running_count: 0,
        request_count: 600,
        start_period_s: 0,
        dead_count: 0,
    });
    assert_eq!(stale_count, 0);
    assert!(
        max_wait < Duration::from_secs(30),
        "max_wait is {max_wait:?}"
    );
}

#[test]
fn boxes_that_start_while_a_publication_propagates_get_the_new_text() {
    let (stale_count, _) = measure_outage(Outage {
        seed: 3,
        running_count: 480,
        request_count: 60,
        start_period_s: 0,
        dead_count: 0,
    });
    assert_eq!(stale_count, 0);
}

#[test]
#[ignore = "a benchmark; the variable SEED selects its seed"]
fn measure_waits_after_an_outage_of_a_building() {
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    std::thread::scope(|scope| {
        for (running_count, request_count, start_period_s, dead_count) in [
            (480, 60, 0, 0),
            (160, 60, 0, 0),
            (0, 60, 0, 0),
            (0, 200, 0, 0),
            (0, 600, 0, 0),
            (0, 600, 20, 0),
            (0, 500, 0, 100),
        ] {
            let outage = Outage {
                seed,
                running_count,
                request_count,
                start_period_s,
                dead_count,
            };
            scope.spawn(move || measure_outage(outage));
        }
    });
}
