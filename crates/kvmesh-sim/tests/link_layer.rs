//! Retries and aggregation on one link of 8 Mbps, where a frame takes 200 µs and 1 µs per byte.

use std::time::Duration;

use bytes::Bytes;
use kvmesh_sim::{LinkConfig, LinkModel, MacConfig, get_node_ip};

const RETRIES: MacConfig = MacConfig {
    has_retries: true,
    has_aggregation: false,
};

fn create_link(config: MacConfig) -> LinkModel {
    let mut model = LinkModel::new(&LinkConfig::flat(2));
    model.set_mac_config(config);
    model
}

/// Queues frames of 1,000 bytes. Returns the index and the arrival time of each that arrives.
fn send_burst(model: &mut LinkModel, packet_count: u8) -> Vec<(u8, u128)> {
    for index in 0..packet_count {
        model.send_packet(0, get_node_ip(1).into(), 0, Bytes::from(vec![index; 972]));
    }
    while let Some(time) = model.get_next_event_time() {
        model.advance_to(time);
    }
    std::iter::from_fn(|| model.pop_delivery())
        .map(|(time, packet)| (packet.payload[0], time.as_micros()))
        .collect()
}

fn degrade_link(model: &mut LinkModel, loss: f64) {
    model.apply_fault(&kvmesh_sim::LinkFault::Degrade {
        nodes: vec![0],
        mbps: 8.0,
        loss,
        corruption: 0.0,
    });
}

#[test]
fn aggregate_pays_one_overhead_and_ends_within_its_time_limit() {
    let config = MacConfig {
        has_retries: false,
        has_aggregation: true,
    };
    // The first frame starts alone. Three more take 3,208 µs, and a fourth would exceed 4,096.
    let expected = [(0, 1200), (1, 4408), (2, 4408), (3, 4408), (4, 5608)];
    assert_eq!(send_burst(&mut create_link(config), 5), expected);
}

#[test]
fn frame_on_a_dead_link_costs_seven_attempts_with_a_doubling_backoff() {
    let mut model = create_link(RETRIES);
    degrade_link(&mut model, 1.0);
    assert_eq!(send_burst(&mut model, 1), []);
    let counters = model.take_counters();
    assert_eq!(counters.lost_frames, 7);
    let backoff_us = 72 * (1 + 3 + 7 + 15 + 31 + 63);
    assert_eq!(
        counters.airtime[0],
        Duration::from_micros(7 * 1200 + backoff_us)
    );
}

#[test]
fn retries_hide_most_loss_and_deliver_no_frame_twice() {
    let count_losses = |config| {
        let mut model = create_link(config);
        degrade_link(&mut model, 0.1);
        let count_burst_losses = |_| {
            let mut indexes: Vec<_> = send_burst(&mut model, 50)
                .iter()
                .map(|item| item.0)
                .collect();
            indexes.sort_unstable();
            assert!(
                indexes.is_sorted_by(|left, right| left < right),
                "indexes are {indexes:?}"
            );
            50 - indexes.len()
        };
        (0..200).map(count_burst_losses).sum::<usize>()
    };
    let plain_count = count_losses(MacConfig::default());
    for has_aggregation in [false, true] {
        let loss_count = count_losses(MacConfig {
            has_aggregation,
            ..RETRIES
        });
        assert!(
            (1..plain_count / 5).contains(&loss_count),
            "loss_count is {loss_count}, and {plain_count} without retries"
        );
    }
}
