//! Zones and their cables against hand-calculated cases.
//!
//! A full frame takes 1,700 µs on a radio link of 8 Mbps, and 120 µs + 2 ms on a cable.

use bytes::Bytes;
use kvmesh_sim::{HwmpConfig, LinkConfig, LinkFault, LinkModel, Topology, get_node_ip};
use std::time::Duration;

const RADIO_US: u64 = 1700;
const CABLE_US: u64 = 2120;

fn create_estate() -> LinkModel {
    LinkModel::new(&LinkConfig {
        topology: Topology::Estate,
        ..LinkConfig::flat(5000)
    })
}

/// Returns the arrival times in microseconds.
fn deliver_frames(model: &mut LinkModel, pairs: &[(usize, usize)]) -> Vec<u64> {
    for &(source, destination) in pairs {
        model.send_packet(
            source,
            get_node_ip(destination).into(),
            0,
            Bytes::from_static(&[0; 1472]),
        );
    }
    while let Some(time) = model.get_next_event_time() {
        model.advance_to(time);
    }
    let deliveries = std::iter::from_fn(|| model.pop_delivery());
    deliveries
        .map(|(time, _)| time.as_micros() as u64)
        .collect()
}

#[test]
fn zones_share_no_channel() {
    let arrivals_us = deliver_frames(&mut create_estate(), &[(0, 1), (500, 501), (501, 502)]);
    assert_eq!(arrivals_us, [RADIO_US, RADIO_US, 2 * RADIO_US]);
}

#[test]
fn traffic_between_zones_uses_the_nearest_gateways() {
    for (pair, radio_hop_count) in [((0, 4750), 0), ((251, 500), 1), ((1, 4751), 2)] {
        let mut model = create_estate();
        let expected_us = radio_hop_count * RADIO_US;
        assert_eq!(
            deliver_frames(&mut model, &[pair]),
            [expected_us + 2 * CABLE_US]
        );
        let expected_airtime = Duration::from_micros(expected_us);
        assert_eq!(model.get_counters().airtime[0], expected_airtime);
        assert_eq!(
            model.compute_path_airtime(pair.0, pair.1),
            Some(expected_airtime)
        );
    }
}

#[test]
fn a_cable_queues_64_frames_at_100_mbps() {
    let expected: Vec<_> = (0..64).map(|index| 2 * CABLE_US + index * 120).collect();
    assert_eq!(
        deliver_frames(&mut create_estate(), &[(0, 500); 70]),
        expected
    );
}

#[test]
fn a_zone_is_reachable_while_one_gateway_has_power() {
    let mut model = create_estate();
    let pairs = [(0, 501), (501, 0), (501, 502)];
    for (failed_nodes, expected_count) in [(&[500][..], 3), (&[500, 750], 1)] {
        model.apply_fault(&LinkFault::PowerOff(failed_nodes.into()));
        model.advance_to(Duration::from_secs(60 * failed_nodes.len() as u64));
        assert_eq!(deliver_frames(&mut model, &pairs).len(), expected_count);
        let labels = model.label_components(failed_nodes);
        let connected_pairs = pairs.iter().filter(|pair| labels[pair.0] == labels[pair.1]);
        assert_eq!(connected_pairs.count(), expected_count);
    }
}

#[test]
fn each_zone_discovers_its_own_part_of_a_path() {
    let mut model = create_estate();
    model.enable_path_discovery(HwmpConfig::PRESCRIBED);
    assert_eq!(deliver_frames(&mut model, &[(9, 4509)]).len(), 1);
    assert_eq!(model.take_counters().path_floods, 2);
    assert_eq!(deliver_frames(&mut model, &[(9, 500)]).len(), 1);
    assert_eq!(model.take_counters().path_floods, 0);
}
