//! The link model against hand-calculated cases.
//!
//! At 8 Mbps, a full frame of 1,500 bytes takes 200 µs + 1,500 µs. In a building, nodes 0 to 9 form
//! a line with a spacing of 1.

use std::net::Ipv4Addr;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_sim::{LinkConfig, LinkFault, LinkModel, Topology, get_node_ip};

const FRAME_US: u64 = 1700;

fn create_line() -> LinkModel {
    LinkModel::new(&LinkConfig {
        topology: Topology::Building,
        ..LinkConfig::flat(10)
    })
}

fn send_frames(model: &mut LinkModel, source: usize, destination: usize, frame_count: usize) {
    for _ in 0..frame_count {
        model.send_packet(
            source,
            get_node_ip(destination).into(),
            0,
            Bytes::from_static(&[0; 1472]),
        );
    }
}

/// Returns the source and the arrival time in microseconds of each delivery.
fn run_until_idle(model: &mut LinkModel) -> Vec<(usize, u64)> {
    while let Some(time) = model.get_next_event_time() {
        model.advance_to(time);
    }
    let deliveries = std::iter::from_fn(|| model.pop_delivery());
    deliveries
        .map(|(time, packet)| (packet.source, time.as_micros() as u64))
        .collect()
}

#[test]
fn a_queue_holds_64_frames_and_drops_at_the_tail() {
    let mut model = LinkModel::new(&LinkConfig::flat(2));
    send_frames(&mut model, 0, 1, 70);
    let expected: Vec<_> = (1..=64).map(|index| (0, index * FRAME_US)).collect();
    assert_eq!(run_until_idle(&mut model), expected);
    let counters = model.take_counters();
    assert_eq!(
        (counters.tail_drops, counters.count_bytes()),
        (6, 70 * 1500)
    );
    assert_eq!(model.get_counters().count_packets(), 0);
}

#[test]
fn senders_to_one_receiver_alternate_while_a_disjoint_pair_overlaps() {
    let mut model = LinkModel::new(&LinkConfig::flat(5));
    send_frames(&mut model, 0, 2, 2);
    send_frames(&mut model, 1, 2, 2);
    send_frames(&mut model, 3, 4, 1);
    let expected =
        [(0, 1), (3, 1), (1, 2), (0, 3), (1, 4)].map(|(source, slot)| (source, slot * FRAME_US));
    assert_eq!(run_until_idle(&mut model), expected);
}

#[test]
fn the_flat_mesh_saturates_at_its_budget() {
    let mut model = LinkModel::new(&LinkConfig::flat(100));
    (0..50).for_each(|source| send_frames(&mut model, source, source + 50, 60));
    let end_us = run_until_idle(&mut model).last().unwrap().1;
    // 3,000 frames of 1,500 bytes at 3.8 MB/s.
    assert!(end_us.abs_diff(1_184_211) < 5000, "{end_us}");
}

#[test]
fn building_link_rates_follow_the_distance() {
    let mut model = LinkModel::new(&LinkConfig::building(600));
    let mut compute_mbps = |source, destination| {
        let airtime = model.compute_path_airtime(source, destination).unwrap();
        12_000.0 / (airtime.as_secs_f64() * 1e6 - 200.0)
    };
    // Distance 1: the same floor, the next floor, and the next building in the row.
    for (source, destination) in [(0, 1), (0, 10), (9, 100)] {
        assert!((6.2..8.0).contains(&compute_mbps(source, destination)));
    }
    // Distance 2: the same floor, and the next row of buildings.
    for (source, destination) in [(0, 2), (0, 300)] {
        assert!((2.96..4.77).contains(&compute_mbps(source, destination)));
    }
}

#[test]
fn a_packet_pays_for_every_hop_and_counts_once() {
    let mut model = create_line();
    send_frames(&mut model, 0, 4, 1);
    assert_eq!(run_until_idle(&mut model), [(0, 2 * FRAME_US)]);
    let counters = model.get_counters();
    assert_eq!((counters.count_packets(), counters.frames), (1, 2));
    let airtimes_us = counters
        .nodes
        .iter()
        .map(|node| node.airtime_around[0].as_micros() as u64);
    let expected = [2, 2, 2, 2, 2, 1, 1, 0, 0, 0].map(|frame_count| frame_count * FRAME_US);
    assert_eq!(airtimes_us.collect::<Vec<_>>(), expected);
}

#[test]
fn frames_overlap_only_beyond_the_radio_range() {
    for (source, expected_us) in [(3, 2 * FRAME_US), (4, FRAME_US)] {
        let mut model = create_line();
        send_frames(&mut model, 0, 1, 1);
        send_frames(&mut model, source, source + 1, 1);
        assert_eq!(
            run_until_idle(&mut model),
            [(0, FRAME_US), (source, expected_us)]
        );
    }
}

#[test]
fn a_sender_between_two_independent_flows_gets_equal_turns() {
    let mut model = create_line();
    send_frames(&mut model, 0, 1, 60);
    model.advance_to(Duration::from_micros(FRAME_US / 2));
    send_frames(&mut model, 6, 7, 60);
    send_frames(&mut model, 3, 4, 60);
    let deliveries = run_until_idle(&mut model);
    let turn_count = deliveries[..90]
        .iter()
        .filter(|delivery| delivery.0 == 3)
        .count();
    assert!((28..=30).contains(&turn_count), "{turn_count}");
}

#[test]
fn routes_avoid_a_powered_off_node_after_5_s() {
    let mut model = create_line();
    model.apply_fault(&LinkFault::PowerOff(vec![2]));
    model.advance_to(Duration::from_millis(4900));
    send_frames(&mut model, 0, 4, 1);
    assert_eq!(run_until_idle(&mut model), []);
    model.advance_to(Duration::from_secs(5));
    send_frames(&mut model, 0, 4, 1);
    assert_eq!(run_until_idle(&mut model), [(0, 5_000_000 + 3 * FRAME_US)]);
}

#[test]
fn partitions_drop_by_source_and_destination() {
    let mut model = create_line();
    for (fault, expected_sources) in [
        (LinkFault::Partition(vec![0]), vec![]),
        (LinkFault::OneWayPartition(vec![0]), vec![4]),
        // The forwarding node is on the other side, which does not matter.
        (LinkFault::Partition(vec![0, 4]), vec![0, 4]),
        (LinkFault::Heal, vec![0, 4]),
    ] {
        model.apply_fault(&fault);
        send_frames(&mut model, 0, 4, 1);
        send_frames(&mut model, 4, 0, 1);
        let mut sources: Vec<_> = run_until_idle(&mut model)
            .iter()
            .map(|delivery| delivery.0)
            .collect();
        sources.sort_unstable();
        assert_eq!(sources, expected_sources, "{fault:?}");
    }
}

#[test]
fn losses_come_in_bursts_of_10_ms_and_cost_airtime() {
    let mut model = LinkModel::new(&LinkConfig::flat(2));
    model.apply_fault(&LinkFault::Degrade {
        nodes: vec![0],
        mbps: 8.0,
        loss: 0.2,
        corruption: 0.0,
    });
    let (mut burst_count, mut was_lost) = (0, false);
    for _ in 0..1_000_000 {
        // 250 µs of airtime.
        model.send_packet(0, get_node_ip(1).into(), 0, Bytes::from_static(&[0; 22]));
        let is_lost = run_until_idle(&mut model).is_empty();
        burst_count += u32::from(is_lost && !was_lost);
        was_lost = is_lost;
    }
    let counters = model.get_counters();
    assert_eq!(counters.span, Duration::from_secs(250));
    assert!(
        counters.lost_frames.abs_diff(200_000) < 10_000,
        "{}",
        counters.lost_frames
    );
    let mean_burst_ms = counters.lost_frames as f64 * 0.25 / f64::from(burst_count);
    assert!((9.5..10.7).contains(&mean_burst_ms), "{mean_burst_ms}");
}

#[test]
fn a_degraded_link_is_slow_and_flips_one_bit() {
    let mut model = LinkModel::new(&LinkConfig::flat(2));
    model.apply_fault(&LinkFault::Degrade {
        nodes: vec![1],
        mbps: 0.5,
        loss: 0.0,
        corruption: 1.0,
    });
    send_frames(&mut model, 0, 1, 1);
    model.advance_to(Duration::from_secs(1));
    let (time, packet) = model.pop_delivery().unwrap();
    assert_eq!(time, Duration::from_micros(24_200));
    assert_eq!(
        packet
            .payload
            .iter()
            .map(|byte| byte.count_ones())
            .sum::<u32>(),
        1
    );
}

#[test]
fn undeliverable_packets_are_counted_by_cause() {
    let mut model = LinkModel::new(&LinkConfig::flat(2));
    for ip in [
        Ipv4Addr::BROADCAST,
        Ipv4Addr::new(224, 0, 0, 1),
        get_node_ip(2),
    ] {
        model.send_packet(0, ip.into(), 1, Bytes::new());
    }
    model.send_packet(0, get_node_ip(1).into(), 0, Bytes::from_static(&[0; 1473]));
    assert_eq!(run_until_idle(&mut model), []);
    let counters = model.get_counters();
    assert_eq!(counters.broadcast_packets, 2);
    assert_eq!(
        (
            counters.unknown_destination_packets,
            counters.oversized_packets
        ),
        (1, 1)
    );
    assert_eq!(counters.sent.map(|volume| volume.packets), [1, 3]);
}
