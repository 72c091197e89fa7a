//! Joins through an address that is very lossy or dead. `--show-output` prints the figures.

use std::time::Duration;

use kvmesh_sim::{LinkConfig, run_simulation};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, has_revocation, sleep_seconds};

const JOINER: usize = 4;
const SEED_COUNT: u64 = 100;
const PROMISED_DELAY: Duration = Duration::from_secs(60);

/// Returns the sorted times until a joining box has a revocation, if each of its packets arrives
/// with the probability `delivery_share`, unless `is_ignored` drops it.
fn measure_joins(delivery_share: f64, is_ignored: fn(&[u8]) -> bool) -> Vec<Duration> {
    let measure_join = async |seed| {
        let config = LinkConfig {
            seed,
            ..LinkConfig::flat(JOINER + 1)
        };
        let mut cluster = Cluster::start(config, JOINER).await;
        cluster.revoke_box(0, 3).await;
        let mut rng = StdRng::seed_from_u64(seed);
        cluster.network.set_packet_filter(move |packet| {
            ![packet.source, packet.destination].contains(&JOINER)
                || (rng.random_bool(delivery_share) && !is_ignored(&packet.payload))
        });
        cluster.start_box(JOINER).await;
        cluster.wait_until([JOINER], 7200, has_revocation).await
    };
    let mut delays: Vec<_> = (0..SEED_COUNT)
        .map(|seed| run_simulation(measure_join(seed)))
        .collect();
    delays.sort();
    let percentiles = [50, 90, 100].map(|percent| delays[(delays.len() - 1) * percent / 100]);
    println!("delivery_share {delivery_share}: p50, p90, max = {percentiles:.1?}");
    delays
}

/// The join address of a building can be 14 hops away, which together deliver one packet in ten.
#[test]
fn joining_box_gets_a_revocation_in_time_over_a_very_lossy_path() {
    for delivery_share in [0.1, 0.2, 0.4] {
        let max_delay = *measure_joins(delivery_share, |_| false).last().unwrap();
        assert!(
            max_delay < PROMISED_DELAY,
            "max_delay is {max_delay:?} at delivery_share {delivery_share}"
        );
    }
}

/// Fourteen hops that each lose a quarter of the packets deliver one in forty.
#[test]
fn most_joining_boxes_get_a_revocation_in_time_over_a_path_that_delivers_one_packet_in_forty() {
    let delays = measure_joins(0.025, |_| false);
    let late_count = delays
        .iter()
        .filter(|delay| **delay >= PROMISED_DELAY)
        .count();
    assert!(
        late_count <= 5,
        "late_count is {late_count} of {SEED_COUNT}"
    );
}

#[test]
fn box_joins_over_a_lossy_path_through_a_box_that_sends_no_copies() {
    // Loss probes and repeated packets.
    let is_new_packet =
        |payload: &[u8]| payload[0] == 0x18 || (payload[0] == 0x16 && payload.len() > 42);
    let delays = measure_joins(0.4, is_new_packet);
    let p90_delay = delays[delays.len() * 9 / 10];
    assert!(p90_delay < PROMISED_DELAY, "p90_delay is {p90_delay:?}");
}

#[test]
fn dead_join_address_costs_under_one_packet_per_second() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(2), 1).await;
        cluster.network.kill_node(0);
        cluster.network.take_counters();
        cluster.start_box(1).await;
        for hour in 1..=2 {
            sleep_seconds(3600).await;
            let packet_count = cluster.network.take_counters().count_packets();
            println!("hour {hour}: {packet_count} packets");
            assert!(packet_count < 3600, "packet_count is {packet_count}");
        }
        cluster.start_box(0).await;
        (cluster.wait_until(0..2, 5, |mesh| mesh.get_members().len() == 2)).await;
    });
}
