//! Which template a request gets after a start or a pause, how long it waits, and what that costs.

use std::time::Duration;

use futures::future::join_all;
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, has_template_text, run_with_seeds, sleep_seconds};
use crate::scale::set_nearest_peers;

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
            platform.spawn(mesh.clone().detect_short_pauses());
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
fn isolated_box_waits_briefly_once_and_checks_again_when_it_hears_a_member() {
    const ISOLATED: usize = 2;
    for box_count in [4, 30, 200] {
        run_simulation(async {
            let mut cluster = start_cluster(1, box_count, 120).await;
            cluster.network.kill_node(ISOLATED);
            (cluster.publish_template(0, &create_new_text()).await).unwrap();
            (cluster.network).apply_fault(&LinkFault::Partition(vec![ISOLATED]));
            cluster.start_box(ISOLATED).await;
            for max_wait_ms in [2100, 0] {
                let start_time = Instant::now();
                cluster.meshes[ISOLATED].wait_for_first_sync().await;
                let wait = start_time.elapsed();
                assert!(wait.as_millis() <= max_wait_ms, "wait is {wait:?}");
            }
            sleep(Duration::from_millis(100)).await;
            cluster.network.apply_fault(&LinkFault::Heal);
            assert!(cluster.meshes[0].ping_peer(cluster.get_id(ISOLATED)).await);
            expect_new_text(&cluster, [ISOLATED]).await;
        });
    }
}

#[test]
fn running_box_neither_waits_nor_sends() {
    run_simulation(async {
        let cluster = start_cluster(1, 8, 120).await;
        cluster.network.take_counters();
        let start_time = Instant::now();
        join_all(cluster.meshes.iter().map(|mesh| mesh.wait_for_first_sync())).await;
        assert_eq!(start_time.elapsed(), Duration::ZERO);
        sleep_seconds(1).await;
        assert_eq!(cluster.network.take_counters().count_packets(), 0);
    });
}

fn measure_outage(running_count: usize, request_count: usize) {
    const BOX_COUNT: usize = 600;
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::building(BOX_COUNT), BOX_COUNT).await;
        set_nearest_peers(&cluster);
        sleep_seconds(120).await;
        let restarted_indices = running_count..BOX_COUNT;
        // With no running box, only the first 20 get the text.
        (running_count.max(20)..BOX_COUNT).for_each(|index| cluster.network.kill_node(index));
        (cluster.publish_template(0, &create_new_text()).await).unwrap();
        for index in restarted_indices.clone() {
            cluster.start_box(index).await;
        }
        set_nearest_peers(&cluster);
        cluster.network.take_counters();
        let start_time = Instant::now();
        let requests = (0..request_count).map(async |request_index| {
            let offset = request_index * restarted_indices.len() / request_count;
            let mesh = &cluster.meshes[running_count + offset];
            mesh.wait_for_first_sync().await;
            (
                start_time.elapsed(),
                has_template_text(mesh, &create_new_text()),
            )
        });
        let (mut results, ()) = tokio::join!(join_all(requests), sleep_seconds(61));
        results.sort();
        println!(
            "running_count {running_count}, request_count {request_count}: {} stale, median {:?}, maximum {:?}, {} packets",
            results.iter().filter(|(_, has_text)| !has_text).count(),
            results.get(request_count / 2).map(|(wait, _)| wait),
            results.last().map(|(wait, _)| wait),
            cluster.network.take_counters().count_packets()
        );
    });
}

#[test]
#[ignore = "a benchmark"]
fn measure_waits_after_an_outage_of_a_building() {
    std::thread::scope(|scope| {
        for (running_count, request_count) in
            [(480, 60), (160, 60), (0, 0), (0, 60), (0, 200), (0, 600)]
        {
            scope.spawn(move || measure_outage(running_count, request_count));
        }
    });
}
