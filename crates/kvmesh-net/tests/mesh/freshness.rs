//! Which template a request gets after a start or a pause, how long it waits, and what that costs.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{Cluster, has_template_text, run_with_seeds, sleep_seconds};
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
    "new ".repeat(1000)
}

/// Sends a request to each box of `indices` at once. Returns the longest wait.
async fn expect_new_text(cluster: &Cluster, indices: impl IntoIterator<Item = usize>) -> Duration {
    let start_time = Instant::now();
    let requests = indices.into_iter().map(async |index| {
        let mesh = &cluster.meshes[index];
        mesh.wait_for_first_sync().await;
        assert!(
            has_template_text(mesh, &create_new_text()),
            "box {index} has the old text after a wait of {:?}",
            start_time.elapsed()
        );
    });
    join_all(requests).await;
    println!("the longest wait is {:?}", start_time.elapsed());
    start_time.elapsed()
}

#[test]
fn boxes_that_restart_together_get_the_template_that_they_missed() {
    for (box_count, running_count, running_time_s, max_wait_ms) in [
        (30, 29, 120, 500),
        (30, 8, 120, 5000),
        (30, 8, 15, 5000),
        (30, 3, 120, 5000),
        (60, 6, 120, 7000),
    ] {
        run_with_seeds(async |seed| {
            let mut cluster = start_cluster(seed, box_count, running_time_s).await;
            let restarted_indices = running_count..box_count;
            (restarted_indices.clone()).for_each(|index| cluster.network.kill_node(index));
            // Among so many dead boxes, a confirmation can time out.
            while (cluster.publish_template(0, &create_new_text()).await).is_err() {}
            for index in restarted_indices.clone() {
                cluster.start_box(index).await;
            }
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
            // Only three boxes can download the text.
            (cluster.network)
                .set_packet_filter(|packet| packet.destination < 3 || packet.payload.len() < 1200);
            let submission = cluster.publish_template(0, &create_new_text()).await;
            println!("submission is {submission:?}");
            for index in 1..3 {
                cluster.meshes[index].set_nearby_peers(vec![cluster.get_id(0)]);
            }
            sleep_seconds(30).await;
            (0..box_count).for_each(|index| cluster.network.power_off_node(index));
            cluster.network.set_packet_filter(|_| true);
            cluster.network.take_counters();
            for index in 0..box_count {
                cluster.start_box(index).await;
            }
            let holders =
                (cluster.meshes.iter()).filter(|mesh| has_template_text(mesh, &create_new_text()));
            assert_eq!(holders.count(), 3);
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
            for max_wait_ms in [60_000, 0] {
                let start_time = Instant::now();
                cluster.meshes[ISOLATED].wait_for_first_sync().await;
                let wait = start_time.elapsed();
                assert!(wait.as_millis() <= max_wait_ms, "wait is {wait:?}");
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
        join_all(cluster.meshes.iter().map(|mesh| mesh.wait_for_first_sync())).await;
        assert_eq!(start_time.elapsed(), Duration::ZERO);
        sleep_seconds(1).await;
        assert_eq!(cluster.take_packet_count(), 0);
    });
}

/// An outage of the boxes from `running_count` on, in a building of 600.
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
        // With no running box, only the first 20 get the text.
        (outage.running_count.max(20)..BOX_COUNT)
            .for_each(|index| cluster.network.kill_node(index));
        (cluster.publish_template(0, &create_new_text()).await).unwrap();
        let mut restarted_indices = Vec::from_iter(outage.running_count..BOX_COUNT);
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
                    mesh.wait_for_first_sync().await;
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
