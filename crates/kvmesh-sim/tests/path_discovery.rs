//! 802.11s path discovery on a line of ten nodes, each linked to those one and two positions away.

use std::time::Duration;

use bytes::Bytes;
use kvmesh_sim::{Counters, HwmpConfig, LinkConfig, LinkFault, LinkModel, Topology, get_node_ip};

/// At 8 Mbps, a frame takes 200 µs and 1 µs per byte.
const DATA_US: u128 = 1700;
const REQUEST_US: u128 = 269;
const REPLY_US: u128 = 263;

fn create_line(node_count: usize, config: HwmpConfig) -> LinkModel {
    let mut model = LinkModel::new(&LinkConfig {
        topology: Topology::Building,
        ..LinkConfig::flat(node_count)
    });
    model.enable_path_discovery(config);
    model
}

/// Sends a packet at `time_s`. Returns its delay in microseconds, and the counts until the model is idle.
fn send_packet(
    model: &mut LinkModel,
    time_s: u64,
    source: usize,
    destination: usize,
) -> (Option<u128>, Counters) {
    let start_time = Duration::from_secs(time_s);
    model.advance_to(start_time);
    model.send_packet(
        source,
        get_node_ip(destination).into(),
        0,
        Bytes::from_static(&[0; 1472]),
    );
    while let Some(time) = model.get_next_event_time() {
        model.advance_to(time);
    }
    let delay_us = model
        .pop_delivery()
        .map(|(time, _)| (time - start_time).as_micros());
    (delay_us, model.take_counters())
}

#[test]
fn first_packet_to_a_peer_waits_for_a_request_and_a_reply_unless_nolearn_is_set() {
    let (delay_us, _) = send_packet(&mut create_line(2, HwmpConfig::LINUX_DEFAULTS), 0, 0, 1);
    assert_eq!(delay_us, Some(REQUEST_US + REPLY_US + DATA_US));
    let (delay_us, _) = send_packet(&mut create_line(2, HwmpConfig::PRESCRIBED), 0, 0, 1);
    assert_eq!(delay_us, Some(DATA_US));
}

#[test]
fn every_radio_but_the_target_repeats_a_request_and_learns_the_path_to_its_source() {
    let mut model = create_line(10, HwmpConfig::PRESCRIBED);
    let (_, counters) = send_packet(&mut model, 0, 0, 8);
    assert_eq!(counters.path_floods, 1);
    assert_eq!(
        counters.path_airtime.as_micros(),
        9 * REQUEST_US + 4 * REPLY_US
    );
    let (delay_us, counters) = send_packet(&mut model, 1, 6, 0);
    assert_eq!((delay_us, counters.path_floods), (Some(3 * DATA_US), 0));
}

#[test]
fn expired_path_is_refreshed_in_the_background_until_it_is_deleted() {
    for (config, valid_s) in [
        (HwmpConfig::LINUX_DEFAULTS, 4),
        (HwmpConfig::PRESCRIBED, 66),
    ] {
        let mut model = create_line(10, config);
        send_packet(&mut model, 0, 0, 8);
        for (time_s, expected_flood_count) in [(valid_s, 0), (valid_s + 1, 1), (500, 1)] {
            let (delay_us, counters) = send_packet(&mut model, time_s, 0, 8);
            // The packet waits only for the airtime of the source's request.
            let expected_delay_us = 4 * DATA_US + u128::from(expected_flood_count) * REQUEST_US;
            assert_eq!(
                (delay_us, counters.path_floods),
                (Some(expected_delay_us), expected_flood_count)
            );
        }
        let (delay_us, _) = send_packet(&mut model, 1200, 0, 8);
        assert!(delay_us > Some(4 * DATA_US + 3 * (REQUEST_US + REPLY_US)));
    }
}

#[test]
fn discovery_of_a_radio_that_is_off_ends_after_its_retries() {
    let mut model = create_line(10, HwmpConfig::LINUX_DEFAULTS);
    model.apply_fault(&LinkFault::PowerOff(vec![8]));
    let (delay_us, counters) = send_packet(&mut model, 10, 0, 8);
    assert_eq!(
        (delay_us, counters.path_floods, counters.unreachable_packets),
        (None, 5, 1)
    );
}

#[test]
fn burst_to_new_destinations_floods_once_per_request_interval() {
    for (config, expected_flood_count) in
        [(HwmpConfig::LINUX_DEFAULTS, 6), (HwmpConfig::PRESCRIBED, 2)]
    {
        let mut model = create_line(10, config);
        for destination in 4..10 {
            model.send_packet(0, get_node_ip(destination).into(), 0, Bytes::new());
        }
        model.advance_to(Duration::from_secs(2));
        assert_eq!(model.take_counters().path_floods, expected_flood_count);
    }
}

#[test]
fn radio_discovers_destinations_in_the_order_of_their_packets() {
    let mut model = create_line(10, HwmpConfig::PRESCRIBED);
    let expected_destinations = [9, 5, 8, 4];
    for destination in expected_destinations {
        model.send_packet(0, get_node_ip(destination).into(), 0, Bytes::new());
    }
    model.advance_to(Duration::from_secs(5));
    let deliveries = std::iter::from_fn(|| model.pop_delivery());
    let destinations = Vec::from_iter(deliveries.map(|(_, packet)| packet.destination));
    assert_eq!(destinations, expected_destinations);
}

#[test]
fn repeated_request_waits_behind_the_queued_requests() {
    let mut model = create_line(10, HwmpConfig::PRESCRIBED);
    model.apply_fault(&LinkFault::PowerOff(vec![9]));
    for destination in [9, 5, 8, 4] {
        model.send_packet(0, get_node_ip(destination).into(), 0, Bytes::new());
    }
    model.advance_to(Duration::from_secs(10));
    let deliveries = std::iter::from_fn(|| model.pop_delivery());
    let delivery_times_s = Vec::from_iter(deliveries.map(|(time, _)| time.as_secs()));
    assert_eq!(delivery_times_s, [1, 2, 3]);
    assert_eq!(model.take_counters().path_floods, 5);
}

#[test]
fn radio_forgets_its_paths_when_it_loses_power() {
    let mut model = create_line(10, HwmpConfig::PRESCRIBED);
    send_packet(&mut model, 0, 0, 8);
    model.apply_fault(&LinkFault::PowerOff(vec![0]));
    model.apply_fault(&LinkFault::PowerOn(vec![0]));
    assert_eq!(send_packet(&mut model, 10, 0, 8).1.path_floods, 1);
}
