//! Zones and their cables against hand-calculated cases.
//!
//! A full frame takes 1,700 µs on a radio link of 8 Mbps, and 120 µs + 2 ms on a cable.

use std::time::Duration;

use bytes::Bytes;
use kvmesh_sim::{
    HwmpConfig, LinkConfig, LinkFault, LinkModel, Site, Topology, get_node_address, get_node_ip,
};
use rand::RngExt;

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

/// Returns how long a full frame from `source` takes to `destination`, in the zones' own time.
async fn measure_delay(site: &Site, source: usize, destination: usize) -> Duration {
    let receive = site.run_in_zone(destination, move |network| async move {
        let socket = network.start_node(destination).socket;
        std::future::poll_fn(|context| socket.poll_receive(context))
            .await
            .unwrap();
        network.get_elapsed_time()
    });
    let send = async {
        tokio::time::sleep(Duration::from_millis(1001)).await;
        site.call_in_zone(source, move |network| {
            let socket = network.start_node(source).socket;
            socket.send(
                get_node_address(destination),
                Bytes::from_static(&[0; 1472]),
            );
        });
        site.get_elapsed_time()
    };
    let (receive_time, send_time) = futures::join!(receive, send);
    receive_time - send_time
}

#[test]
fn parallel_zones_keep_exact_times_except_for_the_relaxed_cable() {
    let config = LinkConfig {
        topology: Topology::Estate,
        ..LinkConfig::flat(1000)
    };
    let delays = Site::run(config, 7400, async |site| {
        let mut delays = vec![
            measure_delay(&site, 501, 502).await,
            measure_delay(&site, 1, 751).await,
        ];
        site.use_exact_cables();
        delays.push(measure_delay(&site, 1, 751).await);
        let counters = site.get_counters();
        assert_eq!((counters.count_packets(), counters.frames), (3, 5));
        delays
    });
    // A delivery waits for the next millisecond.
    let exact_ms = (2 * RADIO_US + 2 * CABLE_US).div_ceil(1000);
    assert_eq!(
        delays,
        [2, exact_ms + 198, exact_ms].map(Duration::from_millis)
    );
}

#[test]
fn nodes_at_the_same_offset_of_two_zones_draw_different_numbers() {
    let config = LinkConfig {
        topology: Topology::Estate,
        ..LinkConfig::flat(1000)
    };
    Site::run(config, 7400, async |site| {
        let draw_number = |node| {
            site.run_in_zone(node, move |network| async move {
                network.start_node(node).fork_rng().random::<u64>()
            })
        };
        assert_ne!(draw_number(0).await, draw_number(500).await);
    });
}
