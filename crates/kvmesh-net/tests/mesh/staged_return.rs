//! Splits the waits after a staged return of power at the time from which a read quorum runs. Bug P642.

use std::time::Duration;

use futures::future::try_join_all;
use kvmesh_log::quorum::compute_read_size;
use kvmesh_sim::{HwmpConfig, LinkConfig, run_simulation};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep_until};

use crate::cluster::{Cluster, sleep_seconds};
use crate::requests::{Response, time_request};
use crate::scale::{list_nearest_peers, set_nearest_peers};

const BOX_COUNT: usize = 600;
/// The morning peak, for [`DURATION_S`] from the first start.
const REQUEST_COUNT: usize = 375;
const DURATION_S: f64 = 300.0;

#[test]
#[ignore = "a benchmark; the variable SEED selects its seed, and HWMP adds path discovery"]
fn measure_waits_after_a_staged_return_of_power() {
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    run_simulation(async {
        let config = LinkConfig {
            seed,
            ..LinkConfig::building(BOX_COUNT)
        };
        let mut cluster = Cluster::start(config, BOX_COUNT).await;
        set_nearest_peers(&cluster);
        sleep_seconds(120).await;
        cluster.publish_template(0, "old").await.unwrap();
        sleep_seconds(30).await;
        let members = cluster.list_quorum_members();
        (0..BOX_COUNT).for_each(|index| cluster.network.kill_node(index));
        if std::env::var("HWMP").is_ok() {
            cluster
                .network
                .enable_path_discovery(HwmpConfig::PRESCRIBED);
        }
        let (origin, mut rng) = (Instant::now(), StdRng::seed_from_u64(seed));
        let mut draw_time = |range| origin + Duration::from_secs_f64(rng.random_range(range));
        let start_times = Vec::from_iter((0..BOX_COUNT).map(|index| match 3 * index / BOX_COUNT {
            1 => draw_time(0.0..30.0),
            _ => draw_time(60.0..90.0),
        }));
        let mut member_times = Vec::from_iter(members.iter().map(|index| start_times[*index]));
        member_times.sort();
        let quorum_time = member_times[compute_read_size(members.len()) - 1];
        // Each has its time, its box, and whether it is a request.
        let mut events =
            Vec::from_iter((0..BOX_COUNT).map(|index| (start_times[index], index, false)));
        for _ in 0..REQUEST_COUNT {
            let index = (draw_time(0.0..BOX_COUNT as f64) - origin).as_secs() as usize;
            let time = draw_time(0.0..DURATION_S);
            events.extend((time > start_times[index]).then_some((time, index, true)));
        }
        events.sort();
        cluster.network.take_counters();
        let mut requests = Vec::new();
        for (time, index, is_request) in events {
            sleep_until(time).await;
            if is_request {
                let mesh = cluster.meshes[index].clone();
                requests.push(tokio::spawn(
                    async move { (time, time_request(&mesh).await) },
                ));
            } else {
                cluster.start_box(index).await;
                cluster.meshes[index].set_nearby_peers(list_nearest_peers(&cluster, index));
            }
        }
        let results = try_join_all(requests).await.unwrap();
        println!(
            "seed {seed}: quorum after {:.1?}, {} packets",
            quorum_time - origin,
            cluster.network.take_counters().count_packets()
        );
        for is_early in [true, false] {
            let mut results = results.clone();
            results.retain(|(time, _)| (*time < quorum_time) == is_early);
            let flagged_count = (results.iter())
                .filter(|(_, (response, _))| *response != Response::Current)
                .count();
            println!(
                "is_early {is_early}: {flagged_count} of {} flagged",
                results.len()
            );
            for has_quorum in [false, true] {
                let mut waits = Vec::from_iter(results.iter().map(|(time, (_, wait))| {
                    let early_wait = (quorum_time - *time).min(*wait);
                    if has_quorum {
                        *wait - early_wait
                    } else {
                        early_wait
                    }
                }));
                waits.sort();
                println!(
                    "  has_quorum {has_quorum}: total {:.1?}, median {:.2?}, maximum {:.1?}",
                    waits.iter().sum::<Duration>(),
                    waits.get(waits.len() / 2).copied().unwrap_or_default(),
                    waits.last().copied().unwrap_or_default()
                );
            }
        }
    });
}
