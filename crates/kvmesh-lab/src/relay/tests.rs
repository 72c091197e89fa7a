use std::net::UdpSocket;

use super::*;
use crate::policy::LabPolicy;
use crate::workload::{Scenario, Topology};

/// Returns a relay with links of 0.1 Mbps, and the sockets of its two nodes.
fn start_relay() -> (Relay, [UdpSocket; 2]) {
    let first = UdpSocket::bind((get_node_ip(0), 0)).unwrap();
    let node_port = first.local_addr().unwrap().port();
    let second = UdpSocket::bind((get_node_ip(1), node_port)).unwrap();
    second
        .set_read_timeout(Some(Duration::from_secs(30)))
        .unwrap();
    let scenario = Scenario {
        name: "relay".into(),
        node_count: 2,
        topology: Topology::Flat,
        zone_size: None,
        link_mbps: [0.1, 0.1],
        loss: 0.0,
        flash_mb: 1.0,
        duration_s: 1.0,
        seed: 1,
    };
    let settings = ClusterSettings {
        node_port,
        ..ClusterSettings::new(scenario, LabPolicy::Default)
    };
    (Relay::start(&settings).unwrap(), [first, second])
}

#[test]
fn concurrent_relays_forward_after_the_airtime_with_the_source_address() {
    for (relay, [sender, receiver]) in &[start_relay(), start_relay()] {
        let start_time = Instant::now();
        sender
            .send_to(&[7; 972], (get_node_ip(1), relay.port()))
            .unwrap();
        let mut buffer = [0; 1500];
        let (size_bytes, source) = receiver.recv_from(&mut buffer).unwrap();
        assert!(start_time.elapsed() >= Duration::from_millis(80));
        assert_eq!(buffer[..size_bytes], [7; 972]);
        assert_eq!(source, (get_node_ip(0), relay.port()).into());
        assert_eq!(relay.get_traffic().nodes[0].sent_bytes, 1000);
    }
}

#[test]
fn a_stalled_relay_reports_that_it_fell_behind() {
    let (relay, [sender, receiver]) = start_relay();
    relay.check_lag().unwrap();
    let state = relay.shared.state.lock();
    sender
        .send_to(b"late", (get_node_ip(1), relay.port()))
        .unwrap();
    std::thread::sleep(Duration::from_millis(200));
    drop(state);
    receiver.recv(&mut [0; 16]).unwrap();
    let error = relay.check_lag().unwrap_err();
    assert!(error.to_string().contains("fell behind"), "{error}");
}
