//! Paths that silently drop large packets.

use kvmesh_net::transport::MAX_DATAGRAM_BYTES;
use kvmesh_sim::run_simulation;

use super::*;

/// The simulated network has IPv4 headers, so 1,260 bytes stand for IPv6's 1,280.
const PATH_MTUS_BYTES: [usize; 5] = [1260, 1280, 1400, 1437, 1492];

#[test]
fn first_attempt_of_a_datagram_of_any_size_arrives_once() {
    for mtu_bytes in PATH_MTUS_BYTES {
        for length in (780..=MAX_DATAGRAM_BYTES).step_by(6) {
            run_simulation(async {
                let (network, client, server) = start_pair(LinkConfig::flat(2));
                network.set_path_mtu(mtu_bytes);
                // A datagram that fits the path must not confirm it for a larger one.
                for payload in [vec![9; length], vec![8; MAX_DATAGRAM_BYTES]] {
                    assert_eq!(client.call_echo(1, &payload).await.unwrap(), payload);
                    client.transport.send(get_id(1), Service::Status, &payload);
                    sleep(SECOND).await;
                    assert_eq!(
                        std::mem::take(&mut *server.received_payloads.lock()),
                        [payload]
                    );
                }
            });
        }
    }
}

#[test]
fn first_transfer_succeeds() {
    for mtu_bytes in PATH_MTUS_BYTES {
        for service in [Service::Blocks, Service::Texts] {
            run_simulation(async {
                let (network, client, _server) = start_pair(LinkConfig::flat(2));
                network.set_path_mtu(mtu_bytes);
                client.fetch_slices(1, service, 16).await.unwrap();
                let elapsed = network.get_elapsed_time();
                println!("{service:?}, mtu_bytes {mtu_bytes}: {elapsed:?}");
                assert!(elapsed < 3 * SECOND / 2, "elapsed is {elapsed:?}");
            });
        }
    }
}

#[test]
fn traffic_recovers_after_the_path_mtu_falls_or_the_peer_restarts() {
    run_simulation(async {
        let (network, client, _server) = start_pair(LinkConfig::flat(2));
        let payload = vec![9; MAX_DATAGRAM_BYTES];
        client.call_echo(1, &payload).await.unwrap();
        client.fetch_slices(1, Service::Blocks, 4).await.unwrap();
        network.set_path_mtu(1260);
        let call = (client.transport).call(get_id(1), Service::Status, &payload, 24, 12 * SECOND);
        call.await.unwrap();
        let first_result = client.fetch_slices(1, Service::Blocks, 4).await;
        println!("first_result is {first_result:?}");
        client.fetch_slices(1, Service::Blocks, 4).await.unwrap();

        let _server = TestNode::start_in_pair(&network, 1);
        assert_eq!(client.call_echo(1, &payload).await.unwrap(), payload);
    });
}

#[test]
fn large_datagrams_take_few_extra_packets_once_the_path_carries_them() {
    const CALL_COUNT: u64 = 80;
    run_simulation(async {
        let (network, client, _server) = start_pair(LinkConfig::flat(2));
        let payload = vec![9; MAX_DATAGRAM_BYTES];
        network.set_path_mtu(1400);
        client.call_echo(1, &payload).await.unwrap();
        network.set_path_mtu(1500);
        count_packets(&network).await;
        for _ in 0..CALL_COUNT {
            client.call_echo(1, &payload).await.unwrap();
        }
        assert_eq!(
            count_packets(&network).await,
            2 * (CALL_COUNT + CALL_COUNT / 8)
        );
    });
}
